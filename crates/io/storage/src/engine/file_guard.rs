//! Keeps a scrub from vouching for files that a restart would not find.
//!
//! A scrub reads through open descriptors, and through a map that is in memory. Both go on working after
//! their files have been deleted or replaced. So its answers are held back until the files are seen to be
//! in place. Those of the checkpoint are written anew from memory. Any other is **lost**, and only a
//! restart can have it repaired.

use std::sync::{Mutex, OnceLock};

use twinsite_protocol::node::NodeInput;

use super::lock;
use super::threads::Context;
use crate::disk::{Disk, DiskError, FileId};

#[derive(Default)]
pub(super) struct FileGuard {
    /// The checkpoint's files with their least lengths, unless one is being mended.
    saved: Mutex<Option<Vec<(FileId, u64)>>>,
    /// A view asks for no further step until it has its answer.
    held: Mutex<Vec<NodeInput>>,
    lost: OnceLock<FileId>,
}

impl FileGuard {
    pub(super) fn set_saved(&self, files: Option<Vec<(FileId, u64)>>) {
        *lock(&self.saved) = files;
    }

    pub(super) fn hold(&self, answer: NodeInput) {
        lock(&self.held).extend(self.lost().is_none().then_some(answer));
    }

    pub(super) fn holds_any(&self) -> bool {
        !lock(&self.held).is_empty()
    }

    pub(super) fn lost(&self) -> Option<FileId> {
        self.lost.get().copied()
    }
}

impl Context {
    /// Looks for the files, and delivers the answers that are held if all are in place.
    pub(super) fn check_files(&mut self) -> Result<(), DiskError> {
        let mut answers = std::mem::take(&mut *lock(&self.files.held));
        if let Some(file) = self.disk.find_displaced()? {
            self.files.lost.get_or_init(|| file);
        }
        if self.files.lost().is_some() {
            return Ok(());
        }
        let saved = lock(&self.files.saved).clone();
        let mut are_whole = saved.is_some();
        for (file, len) in saved.into_iter().flatten() {
            are_whole &= self.disk.size(file)? >= Some(len);
        }
        match are_whole {
            true => answers.into_iter().for_each(|answer| self.deliver(answer)),
            false => lock(&self.files.held).append(&mut answers),
        }
        Ok(())
    }
}
