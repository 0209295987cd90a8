//! Paces a checkpoint's writes, so that they add little latency to the journal.
//!
//! A journal write queues behind whatever the disk has been given already. The checkpoint therefore
//! gives the disk one short **burst** at a time.

use std::time::Duration;

use twinsite_protocol::types::extent::BLOCK;

use super::backpressure::CheckpointBackpressure;
use crate::disk::{Disk, DiskError, FileDisk, FileId, ReadDisk};

/// The extra cost of a non-sequential write. Costs are in units of the time to transfer one block.
const SEEK: u64 = 4;

/// The cost of a burst, in blocks, while pressure is low. It rises to [`BURST_MAX`] at full
/// pressure.
const BURST_MIN: u64 = 32;
const BURST_MAX: u64 = 1024;

/// The pause after each burst while the checkpoint is ahead of the journal.
const REST: Duration = Duration::from_micros(500);

/// A [`Disk`] that sends its writes in bursts, and reports the checkpoint's progress.
pub(super) struct PacedWriter<'a> {
    disk: &'a mut FileDisk,
    backpressure: &'a CheckpointBackpressure,
    /// The cost of the current burst so far. `ends` holds the offset at which it ends in each file.
    work: u64,
    ends: Vec<(FileId, u64)>,
}

impl<'a> PacedWriter<'a> {
    pub(super) fn new(
        disk: &'a mut FileDisk,
        backpressure: &'a CheckpointBackpressure,
    ) -> PacedWriter<'a> {
        PacedWriter { disk, backpressure, work: 0, ends: Vec::new() }
    }

    /// The cost at which a burst ends. It grows geometrically with pressure, so mild pressure adds
    /// little latency.
    fn burst(&self) -> u64 {
        let growth = ((BURST_MAX / BURST_MIN) as f64).powf(self.backpressure.lag().urgency());
        (BURST_MIN as f64 * growth) as u64
    }
}

impl ReadDisk for PacedWriter<'_> {
    fn read_at(&mut self, file: FileId, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        self.disk.read_at(file, offset, buffer)
    }

    fn prefetch(&mut self, file: FileId, offset: u64) {
        self.disk.prefetch(file, offset);
    }

    fn pause(&mut self, length: Duration) {
        self.disk.pause(length);
    }
}

impl Disk for PacedWriter<'_> {
    fn write_at(&mut self, file: FileId, offset: u64, data: &[u8]) -> Result<(), DiskError> {
        self.disk.write_at(file, offset, data)?;
        let len = data.len() as u64;
        self.backpressure.advance(len);
        let continued = self.ends.extract_if(.., |(it, _)| *it == file).next();
        self.work += len / BLOCK + if continued == Some((file, offset)) { 0 } else { SEEK };
        self.ends.push((file, offset + len));
        if self.work >= self.burst() {
            self.work = 0;
            self.ends.drain(..).try_for_each(|(file, _)| self.disk.write_behind(file))?;
            if self.backpressure.is_ahead() {
                std::thread::sleep(REST);
            }
        }
        Ok(())
    }

    fn punch(&mut self, file: FileId, offset: u64, len: u64) -> Result<(), DiskError> {
        self.disk.punch(file, offset, len)
    }

    fn reserve(&mut self, file: FileId, len: u64) -> Result<(), DiskError> {
        self.disk.reserve(file, len)
    }

    fn sync(&mut self, file: FileId) -> Result<(), DiskError> {
        self.ends.retain(|(it, _)| *it != file);
        self.disk.sync(file)
    }

    fn size(&mut self, file: FileId) -> Result<Option<u64>, DiskError> {
        self.disk.size(file)
    }

    fn rename(&mut self, from: FileId, to: FileId) -> Result<(), DiskError> {
        self.disk.rename(from, to)
    }

    fn remove(&mut self, file: FileId) -> Result<(), DiskError> {
        self.disk.remove(file)
    }

    fn sync_folder(&mut self) -> Result<(), DiskError> {
        self.disk.sync_folder()
    }

    fn any_name(&mut self) -> Result<Option<String>, DiskError> {
        self.disk.any_name()
    }
}
