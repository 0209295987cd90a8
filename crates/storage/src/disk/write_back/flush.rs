//! Writes a generation out, in batches that the journal hardly notices.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::Generation;
use super::dirty::{Dirty, Patch};
use crate::disk::{Disk, DiskError, FileId};

const PAGE: u64 = 4096;

/// A journal write may queue behind a whole batch, so batches are short. They grow only when the
/// flusher falls behind, because a longer one spreads its sync over more pages.
const BATCH_PAGES_MIN: u64 = 32;
const BATCH_PAGES_MAX: u64 = 512;
const BACKLOG_EASY: u64 = 48 << 20;
const BACKLOG_PER_PAGE: u64 = 256 << 10;

/// A hole is punched in steps, so that freeing terabytes is not taken for a hung disk.
const PUNCH_STEP: u64 = 64 << 20;

/// The pages of writing that one punch is reckoned to cost.
const PUNCH_PAGES: u64 = 4;

pub(super) fn flush(
    disk: &mut impl Disk,
    generation: &Generation,
    backlog: &AtomicU64,
) -> Result<(), DiskError> {
    let mut debt = Debt {
        backlog,
        weight: generation.values().map(Dirty::weight).sum(),
        pages: generation.values().flat_map(steps).map(|step| step.pages).sum(),
    };
    for (file, dirty) in generation {
        let mut batch = Batch { disk, file: *file, run: Vec::new(), end: 0, pages: 0 };
        for step in steps(dirty) {
            batch.add(step)?;
            if batch.pages >= debt.batch_pages() {
                debt.pay(batch.finish()?);
            }
        }
        debt.pay(batch.finish()?);
    }
    Ok(())
}

/// What is left of a generation. The backlog falls with the work done, not with the bytes written:
/// otherwise a journal that is held back would stand still for as long as the checksums take.
struct Debt<'a> {
    backlog: &'a AtomicU64,
    weight: u64,
    pages: u64,
}

struct Step<'a> {
    offset: u64,
    action: Action<'a>,
    /// The pages that it dirties and the step before it did not.
    pages: u64,
}

enum Action<'a> {
    Punch(u64),
    Write(&'a [u8]),
}

struct Batch<'a, D> {
    disk: &'a mut D,
    file: FileId,
    /// Adjacent writes, joined into one, that reach up to `end`.
    run: Vec<u8>,
    end: u64,
    pages: u64,
}

/// Holes go first: on a full disk, they may be what makes room for the data.
fn steps(dirty: &Dirty) -> impl Iterator<Item = Step<'_>> {
    let holes = dirty.iter().filter(|(_, patch)| matches!(patch, Patch::Hole(_)));
    let punches = holes.flat_map(|(start, hole)| {
        (0..hole.len()).step_by(PUNCH_STEP as usize).map(move |done| Step {
            offset: start + done,
            action: Action::Punch(PUNCH_STEP.min(hole.len() - done)),
            pages: PUNCH_PAGES,
        })
    });
    let mut next_page = 0;
    let writes = dirty.iter().filter_map(move |(offset, patch)| {
        let Patch::Data(data) = patch else { return None };
        let first_new = next_page.max(offset / PAGE);
        next_page = (offset + patch.len()).div_ceil(PAGE);
        Some(Step { offset, action: Action::Write(data), pages: next_page - first_new })
    });
    punches.chain(writes)
}

impl Debt<'_> {
    fn batch_pages(&self) -> u64 {
        let excess = self.backlog.load(Relaxed).saturating_sub(BACKLOG_EASY);
        BATCH_PAGES_MAX.min(BATCH_PAGES_MIN + excess / BACKLOG_PER_PAGE)
    }

    fn pay(&mut self, pages: u64) {
        let share = (self.weight * pages).checked_div(self.pages).unwrap_or(self.weight);
        self.backlog.fetch_sub(share, Relaxed);
        self.weight -= share;
        self.pages -= pages;
    }
}

impl<D: Disk> Batch<'_, D> {
    fn add(&mut self, Step { offset, action, pages }: Step) -> Result<(), DiskError> {
        self.pages += pages;
        let data = match action {
            Action::Punch(len) => return self.disk.punch(self.file, offset, len),
            Action::Write(data) => data,
        };
        if offset != self.end {
            self.write_run()?;
        }
        self.run.extend_from_slice(data);
        self.end = offset + data.len() as u64;
        Ok(())
    }

    /// Makes the batch durable, and returns its pages.
    fn finish(&mut self) -> Result<u64, DiskError> {
        self.write_run()?;
        self.disk.sync(self.file)?;
        Ok(std::mem::take(&mut self.pages))
    }

    fn write_run(&mut self) -> Result<(), DiskError> {
        if !self.run.is_empty() {
            self.disk.write_at(self.file, self.end - self.run.len() as u64, &self.run)?;
            self.run.clear();
        }
        Ok(())
    }
}
