//! Writes a generation's data out, in a trickle that the journal hardly notices.
//!
//! A journal write queues behind whatever the disk has been given already. So the disk is given one
//! short **burst** at a time, and the next is prepared while it works on that.

use super::dirty::{Dirty, Patch};
use super::{Gauge, Generation};
use crate::disk::{Disk, DiskError, FileDisk, FileId};

const PAGE: u64 = 4096;

/// Work is reckoned in the time that the disk takes to transfer a page. Starting somewhere new
/// costs it this much more.
const SEEK: u64 = 3;

/// The work in a burst: 8 scattered blocks, and up to 512 when the flusher has to hurry.
const BURST_MIN: u64 = 8 * (SEEK + 1);
const BURST_MAX: u64 = 512 * (SEEK + 1);

/// A burst that brings the unsynced work to this is synced, so the kernel never holds much of it.
const SYNC_EVERY: u64 = 256 * (SEEK + 1);

/// Long writes are cut to fit a burst.
const WRITE_STEP: usize = (BURST_MIN * PAGE) as usize;

pub(super) fn flush(
    disk: &mut FileDisk,
    generation: &Generation,
    gauge: &Gauge,
) -> Result<(), DiskError> {
    let mut debt = Debt {
        gauge,
        weight: generation.values().map(Dirty::weight).sum(),
        work: generation.values().flat_map(steps).map(|step| step.work).sum(),
    };
    for (file, dirty) in generation {
        let mut writer = Writer { disk, file: *file, run: Vec::new(), end: 0, unsynced: 0 };
        let mut burst = 0;
        for step in steps(dirty) {
            // A step that is no work shares its page with the one before, so it shares its burst.
            if step.work > 0 && burst >= debt.burst() {
                writer.end_burst()?;
                debt.pay(std::mem::take(&mut burst));
            }
            burst += step.work;
            writer.add(step)?;
        }
        writer.sync()?;
        debt.pay(burst);
    }
    Ok(())
}

/// What is left of a generation. The backlog falls with the work done, not with the bytes written:
/// otherwise a journal that is held back would stand still for as long as the checksums take.
struct Debt<'a> {
    gauge: &'a Gauge,
    weight: u64,
    work: u64,
}

struct Step<'a> {
    offset: u64,
    data: &'a [u8],
    /// What it adds to that of the step before it.
    work: u64,
}

struct Writer<'a> {
    disk: &'a mut FileDisk,
    file: FileId,
    /// Adjacent writes, joined into one, that reach up to `end`.
    run: Vec<u8>,
    end: u64,
    /// The work since the last sync.
    unsynced: u64,
}

fn steps(dirty: &Dirty) -> impl Iterator<Item = Step<'_>> {
    let parts = dirty.iter().flat_map(|(start, patch)| {
        let data = if let Patch::Data(data) = patch { &data[..] } else { &[] };
        (start..).step_by(WRITE_STEP).zip(data.chunks(WRITE_STEP))
    });
    let mut next_page = 0;
    parts.map(move |(offset, data)| {
        let seek = if offset / PAGE > next_page { SEEK } else { 0 };
        let first_new = next_page.max(offset / PAGE);
        next_page = (offset + data.len() as u64).div_ceil(PAGE);
        Step { offset, data, work: seek + next_page - first_new }
    })
}

impl Debt<'_> {
    /// Grows geometrically, so that a little pressure costs the journal little.
    fn burst(&self) -> u64 {
        let growth = ((BURST_MAX / BURST_MIN) as f64).powf(self.gauge.pressure().hurry());
        (BURST_MIN as f64 * growth) as u64
    }

    fn pay(&mut self, work: u64) {
        let share = (self.weight * work).checked_div(self.work).unwrap_or(self.weight);
        self.gauge.pay(share);
        self.weight -= share;
        self.work -= work;
    }
}

impl Writer<'_> {
    fn add(&mut self, Step { offset, data, work }: Step) -> Result<(), DiskError> {
        self.unsynced += work;
        if offset != self.end {
            self.write_run()?;
        }
        self.run.extend_from_slice(data);
        self.end = offset + data.len() as u64;
        Ok(())
    }

    fn end_burst(&mut self) -> Result<(), DiskError> {
        self.write_run()?;
        self.disk.write_behind(self.file)?;
        if self.unsynced >= SYNC_EVERY { self.sync() } else { Ok(()) }
    }

    fn sync(&mut self) -> Result<(), DiskError> {
        self.write_run()?;
        self.unsynced = 0;
        self.disk.sync(self.file)
    }

    fn write_run(&mut self) -> Result<(), DiskError> {
        if !self.run.is_empty() {
            self.disk.write_at(self.file, self.end - self.run.len() as u64, &self.run)?;
            self.run.clear();
        }
        Ok(())
    }
}
