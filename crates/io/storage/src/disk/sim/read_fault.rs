//! Reads that fail although nothing on the disk is damaged.

use std::ops::Range;
use std::time::Duration;

use super::{SECTOR, SimDisk};
use crate::disk::FileId;

/// A fault that passes by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadFault {
    /// One sector fails this many reads, while the rest of the disk works.
    Sector { times: u32 },
    /// Every read fails until the reader has paused for this long in all.
    Outage(Duration),
}

#[derive(Clone, Copy)]
pub(super) struct PendingReadFault {
    fault: ReadFault,
    /// How many more reads succeed before the fault begins.
    spared: u64,
    /// The first sector of the first read that failed.
    sector: Option<(FileId, u64)>,
}

impl SimDisk {
    /// Lets `reads` more reads succeed, and strikes the next. This replaces any earlier such fault.
    pub fn fail_reads_after(&mut self, reads: u64, fault: ReadFault) {
        self.read_fault = Some(PendingReadFault { fault, spared: reads, sector: None });
    }

    /// Makes the sector at `offset` unreadable, or readable again with the contents that it had.
    pub fn set_unreadable(&mut self, file: FileId, offset: u64, unreadable: bool) {
        let sectors = &mut self.file_mut(file).expect("the file exists").unreadable_sectors;
        match unreadable {
            true => sectors.insert(offset / SECTOR as u64),
            false => sectors.remove(&(offset / SECTOR as u64)),
        };
    }

    /// How long readers have paused in all.
    pub fn paused(&self) -> Duration {
        self.paused
    }

    /// Ends the fault, and returns whether it had begun.
    pub fn end_read_fault(&mut self) -> bool {
        self.read_fault.take().is_some_and(|fault| fault.sector.is_some())
    }
}

impl PendingReadFault {
    /// Whether this read fails.
    pub(super) fn strikes(&mut self, file: FileId, sectors: &Range<u64>) -> bool {
        if self.spared > 0 {
            self.spared -= 1;
            return false;
        }
        let (struck_file, sector) = *self.sector.get_or_insert((file, sectors.start));
        match &mut self.fault {
            ReadFault::Outage(left) => !left.is_zero(),
            ReadFault::Sector { times } => {
                let strikes = *times > 0 && struck_file == file && sectors.contains(&sector);
                *times -= u32::from(strikes);
                strikes
            }
        }
    }

    pub(super) fn pause(&mut self, length: Duration) {
        if let (ReadFault::Outage(left), Some(_)) = (&mut self.fault, self.sector) {
            *left = left.saturating_sub(length);
        }
    }
}
