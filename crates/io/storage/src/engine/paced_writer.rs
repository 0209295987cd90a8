//! Sends a checkpoint's writes at its [`Pace`], so that they add little latency to the journal.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::pace::Pace;
use crate::disk::{Disk, DiskError, FileDisk, FileId, ReadDisk};

/// A [`Disk`] that sends its writes in bursts, and reports the checkpoint's progress.
pub(super) struct PacedWriter<'a> {
    disk: &'a mut FileDisk,
    pace: Pace<'a>,
    /// The bytes in the current burst, and the files that they go to.
    queued: u64,
    files: BTreeSet<FileId>,
}

impl<'a> PacedWriter<'a> {
    pub(super) fn new(disk: &'a mut FileDisk, pace: Pace<'a>) -> PacedWriter<'a> {
        PacedWriter { disk, pace, queued: 0, files: BTreeSet::new() }
    }

    /// The length that its bursts have reached.
    pub(super) fn burst(&self) -> f64 {
        self.pace.burst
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
        self.pace.backpressure.advance(data.len() as u64);
        self.queued += data.len() as u64;
        self.files.insert(file);
        if self.queued as f64 >= self.pace.burst {
            self.queued = 0;
            while let Some(file) = self.files.pop_first() {
                self.disk.write_behind(file)?;
            }
            std::thread::sleep(self.pace.end_burst(Instant::now()));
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
        self.files.remove(&file);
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
