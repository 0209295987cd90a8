//! Paces a checkpoint's writes, so that they add little latency to the journal.
//!
//! A journal write queues behind whatever the disk has been given already. The checkpoint therefore
//! gives the disk one short **burst** at a time, and prepares the next while that one is written.

use std::ops::Range;

use bytes::Bytes;
use twinsite_protocol::types::extent::BLOCK;

use super::backpressure::CheckpointBackpressure;
use super::data_writer::DataWriter;
use crate::disk::{Disk, DiskError, FileDisk, FileId, FileKind, ReadDisk};

/// The extra cost of a non-sequential write. Costs are in units of the time to transfer one block.
const SEEK: u64 = 4;

/// The cost of a burst, in blocks, while pressure is low. It rises to [`BURST_MAX`] at full
/// pressure.
const BURST_MIN: u64 = 32;
const BURST_MAX: u64 = 1024;

/// The writes for which writeback has not been started yet.
#[derive(Default)]
pub(super) struct Burst {
    cost: u64,
    /// The offset at which the burst ends in each file.
    ends: Vec<(FileId, u64)>,
}

impl Burst {
    /// Counts a write that has been made. If that completes the burst, it starts writeback and
    /// returns true. The limit grows geometrically with pressure, so mild pressure adds little
    /// latency.
    pub(super) fn add(
        &mut self,
        disk: &FileDisk,
        backpressure: &CheckpointBackpressure,
        file: FileId,
        bytes: Range<u64>,
    ) -> Result<bool, DiskError> {
        let continued = self.ends.extract_if(.., |(it, _)| *it == file).next();
        let seek = if continued == Some((file, bytes.start)) { 0 } else { SEEK };
        self.cost += (bytes.end - bytes.start) / BLOCK + seek;
        self.ends.push((file, bytes.end));
        let growth = || ((BURST_MAX / BURST_MIN) as f64).powf(backpressure.pressure().urgency());
        if self.cost < BURST_MIN || self.cost < (BURST_MIN as f64 * growth()) as u64 {
            return Ok(false);
        }
        self.cost = 0;
        self.ends.drain(..).try_for_each(|(file, _)| disk.write_behind(file))?;
        Ok(true)
    }
}

/// The [`Disk`] of a checkpoint. It passes data blocks to the [`DataWriter`], and writes the rest
/// in bursts of its own.
pub(super) struct PacedWriter<'a> {
    disk: &'a mut FileDisk,
    backpressure: &'a CheckpointBackpressure,
    data_writer: &'a DataWriter,
    burst: Burst,
}

impl<'a> PacedWriter<'a> {
    pub(super) fn new(
        disk: &'a mut FileDisk,
        backpressure: &'a CheckpointBackpressure,
        data_writer: &'a DataWriter,
    ) -> PacedWriter<'a> {
        PacedWriter { disk, backpressure, data_writer, burst: Burst::default() }
    }
}

impl ReadDisk for PacedWriter<'_> {
    fn read_at(&mut self, file: FileId, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        self.disk.read_at(file, offset, buffer)
    }

    fn can_prefetch(&self) -> bool {
        self.disk.can_prefetch()
    }

    fn prefetch(&mut self, file: FileId, offset: u64, len: u64) {
        self.disk.prefetch(file, offset, len);
    }
}

impl Disk for PacedWriter<'_> {
    fn write_at(&mut self, file: FileId, offset: u64, data: &[u8]) -> Result<(), DiskError> {
        self.disk.write_at(file, offset, data)?;
        let bytes = offset..offset + data.len() as u64;
        self.burst.add(self.disk, self.backpressure, file, bytes).map(drop)
    }

    fn start_write(
        &mut self,
        file: FileId,
        offset: u64,
        blocks: Vec<Bytes>,
    ) -> Result<(), DiskError> {
        self.data_writer.start_write(file, offset, blocks);
        Ok(())
    }

    fn punch(&mut self, file: FileId, offset: u64, len: u64) -> Result<(), DiskError> {
        self.disk.punch(file, offset, len)
    }

    fn reserve(&mut self, file: FileId, len: u64) -> Result<(), DiskError> {
        self.disk.reserve(file, len)
    }

    fn sync(&mut self, file: FileId) -> Result<(), DiskError> {
        if file.kind() == FileKind::Data {
            self.data_writer.wait()?;
        }
        self.burst.ends.retain(|(it, _)| *it != file);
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
