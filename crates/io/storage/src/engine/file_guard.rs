//! Keeps a scrub from vouching for files that a restart would not find.
//!
//! A scrub reads through open descriptors, and through a map that is in memory. Both go on working after
//! their files have been deleted, replaced or emptied. So its answers are held back until the files are seen to be
//! in place. Those of the checkpoint are written anew from memory. Any other is **lost**, and only a
//! restart can have it repaired. The node does not stop by itself, since that file may have the last good copy of a block.

use std::sync::{Mutex, OnceLock};
use std::time::SystemTime;

use twinsite_protocol::node::NodeInput;

use super::lock;
use super::threads::Context;
use crate::checkpoint;
use crate::disk::{Disk, DiskError, FileId};
use crate::journal::Superblock;

#[derive(Default)]
pub(super) struct FileGuard {
    /// The checkpoint's files with their least lengths, unless one is being mended.
    saved: Mutex<Option<Vec<(FileId, u64)>>>,
    /// A view asks for no further step until it has its answer.
    held: Mutex<Vec<NodeInput>>,
    /// When each copy of the checkpoint had last been changed when it was found intact.
    intact_as_of: Mutex<[Option<SystemTime>; 2]>,
    pub(super) ring_len: OnceLock<u64>,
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

    fn lost(&self) -> Option<FileId> {
        self.lost.get().copied()
    }
}

impl Context {
    /// Looks for the files, and delivers the answers that are held if all are in place. Returns whether
    /// the journal has forgotten the checkpoint, which the next one mends.
    pub(super) fn check_files(&mut self) -> Result<bool, DiskError> {
        let mut answers = std::mem::take(&mut *lock(&self.files.held));
        let is_cut = self.disk.size(FileId::Ring)? < self.files.ring_len.get().copied();
        if let Some(file) = self.disk.find_displaced()?.or(is_cut.then_some(FileId::Ring))
            && self.files.lost.set(file).is_ok()
        {
            tracing::error!(
                %file,
                "an open file has been deleted or replaced, or cut short; restart the node to have it repaired, but only while its groups are in sync on other nodes"
            );
        }
        if self.files.lost().is_some() {
            return Ok(false);
        }
        let saved = lock(&self.files.saved).clone();
        let is_wiped = Superblock::is_wiped(&mut self.disk)?;
        let mut are_whole =
            saved.is_some() && !is_wiped && (answers.is_empty() || self.has_intact_checkpoint());
        for (file, len) in saved.into_iter().flatten() {
            are_whole &= self.disk.size(file)? >= Some(len);
        }
        match are_whole {
            true => answers.into_iter().for_each(|answer| self.deliver(answer)),
            false => lock(&self.files.held).append(&mut answers),
        }
        Ok(is_wiped)
    }

    fn has_intact_checkpoint(&self) -> bool {
        (0..).zip(&mut *lock(&self.files.intact_as_of)).all(|(copy, seen)| {
            self.disk.read_if_changed(FileId::Checkpoint(copy), *seen).is_none_or(
                |(time, bytes)| {
                    *seen = checkpoint::intact(&bytes).map(|_| time);
                    seen.is_some()
                },
            )
        })
    }
}
