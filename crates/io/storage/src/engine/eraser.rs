//! Has the journal's ring erased once a checkpoint has dropped a volume. The checkpoint's thread writes the
//! zeros, so the journal's does not wait for them.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Sender, channel};

use super::journal_writer::JournalJob;
use crate::disk::{DiskError, FileDisk};

pub(super) struct Eraser {
    journal: Sender<JournalJob>,
    /// An empty file, which has a later start do the erasure again if this run does not finish it.
    reminder: PathBuf,
    /// The store's count of dropped volumes at the last checkpoint.
    drops: u64,
    is_owed: bool,
}

impl Eraser {
    /// Recovery has dropped so many volumes, and has saved a checkpoint since.
    pub(super) fn new(dir: &Path, journal: Sender<JournalJob>, drops: u64) -> Eraser {
        let reminder = dir.join("erase-journal");
        let mut eraser = Eraser { journal, is_owed: reminder.exists(), reminder, drops: 0 };
        if eraser.before_checkpoint(drops) || eraser.is_owed {
            eraser.after_checkpoint();
        }
        eraser
    }

    /// Returns whether the checkpoint drops a volume. It must not wait for a full disk, since it makes room.
    pub(super) fn before_checkpoint(&mut self, drops: u64) -> bool {
        let has_dropped = std::mem::replace(&mut self.drops, drops) != drops;
        if has_dropped && let Err(error) = File::create(&self.reminder) {
            tracing::warn!(%error, "a restart would end the erasure of the journal");
        }
        has_dropped
    }

    pub(super) fn after_checkpoint(&mut self) {
        self.is_owed = true;
        self.journal.send(JournalJob::WantErasure).ok();
    }

    /// Returns `None` if there was nothing to do.
    pub(super) fn step(&mut self, disk: &mut FileDisk) -> Result<Option<()>, DiskError> {
        if !self.is_owed {
            return Ok(None);
        }
        let (to, answer) = channel();
        self.journal.send(JournalJob::BeginErasureStep(to)).ok();
        // The journal's thread has ended if it gives no answer.
        let Ok(step) = answer.recv() else { return Ok(None) };
        let Some(step) = step else {
            self.is_owed = false;
            fs::remove_file(&self.reminder).ok();
            tracing::info!("purged data has been erased from the journal");
            return Ok(None);
        };
        step.write(disk)?;
        self.journal.send(JournalJob::EndErasureStep).ok();
        Ok(Some(()))
    }
}
