//! Lets all the failing reads of one checkpoint, or of several queries, share one wait.
//!
//! Bad sectors often come in ranges, and the blocks of a range are read one at a time if they are
//! not adjacent in their volume. With a wait for each, one bad MiB would hold up a checkpoint, and
//! so the journal, for more than eight minutes.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use twinsite_protocol::types::extent::BLOCK;

use super::retry::{retry, try_read};
use super::{Disk, DiskError, FileId, Patience, ReadDisk, Wanted};

/// A disk on which the bad blocks read as zeros, and so fail their checksums at once.
pub(crate) struct Tolerant<'a, D> {
    disk: &'a mut D,
    bad: BTreeSet<(FileId, u64)>,
    /// Whether every block that fails is added to `bad`. The result of such a run is used only if
    /// none does.
    is_surveying: bool,
    failed_reads: u64,
}

/// Runs `work` as the first run of [`with_shared_wait`] does. Returns `None` if a read has failed.
pub(crate) fn without_wait<D: ReadDisk, T>(
    disk: &mut D,
    work: impl Fn(&mut Tolerant<D>) -> Result<T, DiskError>,
) -> Result<Option<T>, DiskError> {
    let mut survey = Tolerant { disk, bad: BTreeSet::new(), is_surveying: true, failed_reads: 0 };
    let result = work(&mut survey)?;
    Ok(survey.bad.is_empty().then_some(result))
}

/// Runs `work`, which must read only whole blocks of the store, verify them, and be safe to repeat.
///
/// The first run only notes the blocks that fail. If there are any, they are retried together, and
/// `work` runs again. A block that fails for the first time in that run gets a wait of its own.
pub(crate) fn with_shared_wait<D: ReadDisk, T>(
    disk: &mut D,
    patience: Patience,
    work: impl Fn(&mut Tolerant<D>) -> Result<T, DiskError>,
) -> Result<T, DiskError> {
    let mut survey = Tolerant { disk, bad: BTreeSet::new(), is_surveying: true, failed_reads: 0 };
    let result = work(&mut survey)?;
    let Tolerant { disk, mut bad, .. } = survey;
    if bad.is_empty() {
        return Ok(result);
    }
    drop(result);
    retry(disk, patience, |disk| {
        for (file, offset) in std::mem::take(&mut bad) {
            if !try_read(disk, file, offset, &mut [0; BLOCK as usize])? {
                bad.insert((file, offset));
            }
        }
        Ok(bad.iter().map(|(file, _)| *file).collect())
    })?;
    work(&mut Tolerant { disk, bad, is_surveying: false, failed_reads: 0 })
}

impl<D: ReadDisk> ReadDisk for Tolerant<'_, D> {
    fn read_at(&mut self, file: FileId, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        if try_read(self.disk, file, offset, buffer)? {
            return Ok(());
        }
        let offsets = (offset..).step_by(BLOCK as usize);
        for (block, offset) in buffer.chunks_mut(BLOCK as usize).zip(offsets) {
            if !try_read(self.disk, file, offset, block)? {
                self.failed_reads += 1;
                if !self.is_surveying && !self.bad.contains(&(file, offset)) {
                    return Err(DiskError::Unreadable(file));
                }
                self.bad.insert((file, offset));
                block.fill(0);
            }
        }
        Ok(())
    }

    fn read_all(&mut self, wanted: &[Wanted], depth: usize) -> Vec<Option<Bytes>> {
        self.disk.read_all(wanted, depth)
    }

    fn prefetch(&mut self, file: FileId, offset: u64) {
        self.disk.prefetch(file, offset);
    }

    fn pause(&mut self, length: Duration) {
        self.disk.pause(length);
    }

    fn failed_reads(&self) -> u64 {
        self.failed_reads
    }
}

impl<D: Disk> Disk for Tolerant<'_, D> {
    fn write_at(&mut self, file: FileId, offset: u64, data: &[u8]) -> Result<(), DiskError> {
        self.disk.write_at(file, offset, data)
    }

    fn punch(&mut self, file: FileId, offset: u64, len: u64) -> Result<(), DiskError> {
        self.disk.punch(file, offset, len)
    }

    fn reserve(&mut self, file: FileId, len: u64) -> Result<(), DiskError> {
        self.disk.reserve(file, len)
    }

    fn shorten(&mut self, file: FileId, len: u64) -> Result<(), DiskError> {
        self.disk.shorten(file, len)
    }

    fn sync(&mut self, file: FileId) -> Result<(), DiskError> {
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
