//! The thread that saves checkpoints.

use std::sync::mpsc::{Receiver, Sender};

use twinsite_protocol::store::Unencoded;

use super::journaler::JournalJob;
use super::storekeeper::StoreJob;
use super::threads::Context;
use crate::checkpoint::Checkpoint;
use crate::disk::DiskError;
use crate::journal::Mark;
use crate::store::Snapshot;

pub(super) struct Checkpointer {
    pub(super) marks: Receiver<Mark>,
    pub(super) snapshots: Receiver<(Snapshot, Unencoded)>,
    pub(super) journal: Sender<JournalJob>,
    pub(super) store: Sender<StoreJob>,
}

impl Checkpointer {
    pub(super) fn run(self, mut context: Context) -> Result<(), DiskError> {
        for (mark, (snapshot, state)) in self.marks.iter().zip(&self.snapshots) {
            Checkpoint { mark, snapshot, state: state.encode() }.save(&mut context.cache)?;
            // The store hears first, because the journal may ask for the next one at once.
            self.store.send(StoreJob::FinishCheckpoint).ok();
            self.journal.send(JournalJob::FinishCheckpoint).ok();
        }
        Ok(())
    }
}
