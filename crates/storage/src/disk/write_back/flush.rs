//! Writes one file's patches out, in batches that the journal hardly notices.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::dirty::{Dirty, Patch};
use crate::disk::{Disk, DiskError, FileId};

const PAGE: u64 = 4096;

/// A journal write may queue behind a whole batch, so batches are short. They grow with the
/// backlog, because a longer one spreads its sync over more pages.
const BATCH_PAGES_MIN: u64 = 64;
const BATCH_PAGES_MAX: u64 = 2048;
const BACKLOG_PER_PAGE: u64 = 64 << 10;

/// A hole is punched in steps, so that freeing terabytes is not taken for a hung disk.
const PUNCH_STEP: u64 = 64 << 20;

/// The pages of writing that one punch is reckoned to cost.
const PUNCH_PAGES: u64 = 8;

pub(super) fn flush(
    disk: &mut impl Disk,
    file: FileId,
    dirty: &Dirty,
    backlog: &AtomicU64,
) -> Result<(), DiskError> {
    let mut batch = Batch { disk, file, backlog, run: Vec::new(), end: 0, pages: 0, weight: 0 };
    // Holes go first: on a full disk, they may be what makes room for the data.
    for (offset, patch) in dirty.iter().filter(|(_, patch)| matches!(patch, Patch::Hole(_))) {
        batch.add(offset, patch)?;
    }
    for (offset, patch) in dirty.iter().filter(|(_, patch)| matches!(patch, Patch::Data(_))) {
        batch.add(offset, patch)?;
    }
    batch.finish()
}

struct Batch<'a, D> {
    disk: &'a mut D,
    file: FileId,
    backlog: &'a AtomicU64,
    /// Adjacent patches, not yet written, that reach up to `end`.
    run: Vec<u8>,
    end: u64,
    pages: u64,
    weight: u64,
}

impl<D: Disk> Batch<'_, D> {
    fn add(&mut self, offset: u64, patch: &Patch) -> Result<(), DiskError> {
        match patch {
            Patch::Data(data) => {
                if offset != self.end {
                    self.write_run()?;
                }
                let counted = self.end.div_ceil(PAGE).max(offset / PAGE);
                self.run.extend_from_slice(data);
                self.end = offset + patch.len();
                self.pages += self.end.div_ceil(PAGE) - counted;
            }
            Patch::Hole(len) => {
                for done in (0..*len).step_by(PUNCH_STEP as usize) {
                    self.disk.punch(self.file, offset + done, PUNCH_STEP.min(len - done))?;
                    self.pages += PUNCH_PAGES;
                    self.finish_if_full()?;
                }
            }
        }
        self.weight += patch.weight();
        self.finish_if_full()
    }

    fn finish_if_full(&mut self) -> Result<(), DiskError> {
        let limit = self.backlog.load(Relaxed) / BACKLOG_PER_PAGE;
        if self.pages >= limit.clamp(BATCH_PAGES_MIN, BATCH_PAGES_MAX) {
            self.finish()?;
        }
        Ok(())
    }

    fn finish(&mut self) -> Result<(), DiskError> {
        self.write_run()?;
        self.disk.sync(self.file)?;
        self.backlog.fetch_sub(self.weight, Relaxed);
        (self.pages, self.weight) = (0, 0);
        Ok(())
    }

    fn write_run(&mut self) -> Result<(), DiskError> {
        if !self.run.is_empty() {
            self.disk.write_at(self.file, self.end - self.run.len() as u64, &self.run)?;
            self.run.clear();
        }
        Ok(())
    }
}
