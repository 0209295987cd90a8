//! Keeps a scrub from vouching for files that a restart would not find.
//!
//! A scrub reads through open descriptors, and through a map that is in memory. Both go on working after
//! their files have been deleted, replaced or emptied. So its answers are held back until the files are seen to be
//! in place. Those of the checkpoint are written anew from memory. Any other is **lost**, and only a
//! restart can have it repaired. The node is told so before it gets the answers. It does not stop by itself, and its scrub
//! goes on, since that file may have the last good copy of a block.
//!
//! Only reading a map shows that it has been overwritten in place. So for `group verify` the answers also wait for
//! a whole lap of the [`FileScrub`](crate::FileScrub) that began after the request.

use std::sync::{Mutex, OnceLock};
use std::time::SystemTime;

use twinsite_protocol::node::NodeInput;

use super::lock;
use super::threads::Context;
use crate::checkpoint;
use crate::disk::{Disk, DiskError, FileDisk, FileId};
use crate::journal::Superblock;

#[derive(Default)]
pub(super) struct FileGuard {
    /// The checkpoint's files with their least lengths, unless one is being mended.
    saved: Mutex<Option<Vec<(FileId, u64)>>>,
    /// Each with the lap that it waits for. A view asks for no further step until it has its answer.
    held: Mutex<Vec<(u64, NodeInput)>>,
    laps: Mutex<Laps>,
    /// When each copy of the checkpoint had last been changed when it was found intact.
    intact_as_of: Mutex<[Option<SystemTime>; 2]>,
    pub(super) ring_len: OnceLock<u64>,
    loss: Mutex<Loss>,
}

/// The numbers of the last laps that have been asked for, begun and ended. Other laps are not counted.
#[derive(Default)]
struct Laps {
    wanted: u64,
    begun: u64,
    ended: u64,
}

#[derive(Default)]
struct Loss {
    /// What the node has last been told.
    is_reported: bool,
    /// Whether the journal has ever been cut short. It grows again, but without its records.
    is_ring_cut: bool,
}

impl FileGuard {
    pub(super) fn set_saved(&self, files: Option<Vec<(FileId, u64)>>) {
        *lock(&self.saved) = files;
    }

    pub(super) fn hold(&self, answer: NodeInput) {
        let lap = lock(&self.laps).wanted;
        lock(&self.held).push((lap, answer));
    }

    pub(super) fn want_lap(&self) {
        let mut laps = lock(&self.laps);
        laps.wanted = laps.begun + 1;
    }

    /// Returns whether a lap that has been asked for is to begin now.
    pub(super) fn begin_lap(&self) -> bool {
        let mut laps = lock(&self.laps);
        let is_due = laps.begun == laps.ended && laps.wanted > laps.begun;
        laps.begun += u64::from(is_due);
        is_due
    }

    pub(super) fn end_lap(&self) {
        let mut laps = lock(&self.laps);
        laps.ended = laps.begun;
    }

    pub(super) fn owes_lap(&self) -> bool {
        let laps = lock(&self.laps);
        laps.wanted > laps.ended
    }

    pub(super) fn holds_any(&self) -> bool {
        !lock(&self.held).is_empty()
    }
}

impl Context {
    /// Looks for the files, and delivers the answers that are held unless one is being mended. Returns whether
    /// the journal has forgotten the checkpoint, which the next one mends.
    pub(super) fn check_files(&mut self) -> Result<bool, DiskError> {
        let ended = lock(&self.files.laps).ended;
        let mut answers = Vec::from_iter(lock(&self.files.held).extract_if(.., |it| it.0 <= ended));
        if self.report_lost_file(&mut self.disk.clone())? {
            answers.into_iter().for_each(|(_, answer)| self.deliver(answer));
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
            true => answers.into_iter().for_each(|(_, answer)| self.deliver(answer)),
            false => lock(&self.files.held).append(&mut answers),
        }
        Ok(is_wiped)
    }

    /// Looks for a lost file on a disk that may be idle. It is no test of the disk, so errors are left to the next lap.
    pub(super) fn glance_at_files(&self) {
        _ = self.report_lost_file(&mut self.disk.unwatched());
    }

    /// Returns whether a file is lost, having told the node if that has changed.
    fn report_lost_file(&self, disk: &mut FileDisk) -> Result<bool, DiskError> {
        let mut loss = lock(&self.files.loss);
        let is_cut = disk.size(FileId::Ring)? < self.files.ring_len.get().copied();
        let displaced = disk.find_displaced()?;
        loss.is_ring_cut |= is_cut && displaced != Some(FileId::Ring);
        let lost = displaced.or(loss.is_ring_cut.then_some(FileId::Ring));
        if std::mem::replace(&mut loss.is_reported, lost.is_some()) != lost.is_some() {
            self.deliver(NodeInput::FileLost(lost.is_some()));
            match lost {
                Some(file) => tracing::error!(
                    %file,
                    "an open file has been deleted or replaced, or cut short; restart the node to have it repaired, but only while other nodes serve all its groups and none of them is being refilled"
                ),
                None => tracing::info!("all open files are in their places again"),
            }
        }
        Ok(lost.is_some())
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
