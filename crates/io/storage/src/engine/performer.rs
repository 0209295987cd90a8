//! Performs the node's operations on the store, or passes them to the threads that may wait for the disk.

use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex};

use twinsite_protocol::types::store::{Change, StoreOp, Unencoded};

use super::journal_writer::JournalJob;
use super::lock;
use super::readers::Readers;
use crate::store::{FrozenStore, Store};

pub(super) struct Performer {
    /// Shared with the checkpointer, which never holds the lock during I/O.
    pub(super) store: Arc<Mutex<Store>>,
    pub(super) readers: Readers,
    pub(super) journal: Sender<JournalJob>,
    pub(super) checkpointer: Sender<(FrozenStore, Unencoded)>,
}

impl Performer {
    pub(super) fn perform(&self, ops: impl IntoIterator<Item = StoreOp>) {
        let mut store = lock(&self.store);
        for op in ops {
            match op {
                StoreOp::Change(change) => {
                    if matches!(change, Change::Write { .. }) {
                        self.readers.note_host();
                    }
                    store.apply(change);
                }
                StoreOp::Query(id, query, asker) => {
                    self.readers.answer(id, store.read(query).asked_by(asker), asker)
                }
                StoreOp::Checkpoint { lsn, state } => {
                    self.journal.send(JournalJob::BeginCheckpoint(lsn)).ok();
                    self.checkpointer.send((store.begin_checkpoint(), state)).ok();
                }
            }
        }
    }
}
