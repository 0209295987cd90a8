//! Reads the journal back, and tells a torn tail from damage.
//!
//! A batch is written only once the one before it is durable. So if the header of any later batch
//! is on the disk, the batch at which reading stopped had been durable, and has been damaged.
//! Damage to the very last batch looks like a torn write, which is why an idle journal is
//! [sealed](super::Journal::seal), and why [another file](super::end) says where the journal ends.

use std::ops::Range;

use bytes::{Buf, Bytes};
use twinsite_cipher::{Key, TAG_LEN};
use twinsite_protocol::mutants::{self, Mutant};
use twinsite_protocol::types::ids::Lsn;

use super::end;
use super::format::{Cursor, HEADER_LEN, Header, Incarnation, JournalFile, ReplayPoint};
use super::superblock::{SUPERBLOCK_LEN, Superblock};
use crate::disk::{Disk, DiskError, FileId, Patience, salvage};
use crate::error::{OpenError, Senseless};

/// The bytes read at a time when searching for headers.
const SCAN_STEP: u64 = 4 << 20;

/// Reads the records that follow a checkpoint, in order.
pub(crate) struct Replay {
    incarnation: Incarnation,
    /// The end of the last good batch.
    cursor: Cursor,
    key: Option<Key>,
    /// The last record returned, or else the checkpoint's.
    last: Lsn,
    /// The unread records of the last good batch. `body_after` is the record before the first of
    /// them.
    body: Bytes,
    body_after: Lsn,
    /// Whether no batch has been read yet. Only the first may begin before the checkpoint's record.
    at_start: bool,
    /// Whether the next batch might be in a sector that cannot be read.
    unreadable: bool,
    /// Set if replay has stopped at something that passes its checksum.
    senseless: Option<Senseless>,
}

impl Replay {
    pub(crate) fn new(ReplayPoint { incarnation, cursor, lsn, key, .. }: ReplayPoint) -> Replay {
        Replay {
            incarnation,
            cursor,
            key,
            last: lsn,
            body: Bytes::new(),
            body_after: lsn,
            at_start: true,
            unreadable: false,
            senseless: None,
        }
    }

    pub(crate) fn last(&self) -> Lsn {
        self.last
    }

    /// Replay ends at a record that `decode` refuses, as it does at the end of the journal.
    pub(crate) fn next_record<R>(
        &mut self,
        disk: &mut impl Disk,
        decode: impl Fn(&[u8]) -> Result<R, Senseless>,
    ) -> Result<Option<R>, DiskError> {
        match self.next_encoded(disk)?.map(|encoded| decode(&encoded?)).transpose() {
            Ok(record) => {
                self.last.0 += u64::from(record.is_some());
                Ok(record)
            }
            Err(reason) => {
                self.senseless = Some(reason);
                Ok(None)
            }
        }
    }

    fn next_encoded(
        &mut self,
        disk: &mut impl Disk,
    ) -> Result<Option<Result<Bytes, Senseless>>, DiskError> {
        loop {
            while !self.body.is_empty() {
                let record = self.take_record().ok_or(Senseless::Batch);
                self.body_after.0 += 1;
                // A checkpoint may fall in the middle of a batch.
                if self.body_after > self.last || record.is_err() {
                    return Ok(Some(record));
                }
            }
            self.unreadable = false;
            if !self.load_batch(disk, JournalFile::Ring)?
                && !self.load_batch(disk, JournalFile::Spill)?
            {
                return Ok(None);
            }
            let may_overlap =
                std::mem::take(&mut self.at_start) || mutants::active(Mutant::PredictableSalt);
            if self.body_after > self.last || self.body_after < self.last && !may_overlap {
                return Ok(Some(Err(Senseless::Batch)));
            }
        }
    }

    /// The records in a batch's body, unless that is torn or damaged.
    fn open(&mut self, body: &mut [u8], sum: u64) -> Option<Range<usize>> {
        let Some(mut key) = self.key else {
            return (self.incarnation.checksum(body) == sum).then_some(0..body.len());
        };
        (self.incarnation.checksum(body.get(..TAG_LEN)?) == sum).then_some(())?;
        key.advance().open(body)?;
        self.key = Some(key);
        Some(TAG_LEN..body.len())
    }

    fn take_record(&mut self) -> Option<Bytes> {
        let len = self.body.try_get_u32_le().ok()? as usize;
        (len <= self.body.len()).then(|| self.body.split_to(len))
    }

    /// What has stopped replay, if the records after it may be intact. Call this after the last record.
    pub(crate) fn obstacle(&self) -> Option<OpenError> {
        let after = self.last;
        match self.senseless.clone() {
            Some(reason) => Some(OpenError::SenselessJournal { after, reason }),
            None => self.unreadable.then_some(OpenError::UnreadableJournal { after }),
        }
    }

    /// Whether a record that replay has not reached may have left a copy alone.
    pub(crate) fn rest_may_leave_alone(&self, disk: &mut impl Disk) -> Result<bool, DiskError> {
        Ok(end::read(disk, &self.incarnation)?.is_none_or(|end| end.left_alone > self.last))
    }

    /// Whether replay stopped at damage, rather than at the journal's true end. Call this after the
    /// last record.
    pub(crate) fn stopped_at_damage(
        &self,
        disk: &mut impl Disk,
        superblock: &Superblock,
    ) -> Result<bool, DiskError> {
        let ring_end = SUPERBLOCK_LEN + self.incarnation.geometry.journal_bytes;
        let spill_len = disk.size(FileId::Spill)?.unwrap_or(0);
        Ok(self.obstacle().is_some()
            || end::read(disk, &self.incarnation)?.is_some_and(|end| self.last < end.last && !mutants::active(Mutant::IgnoreJournalEnd))
            || disk.size(FileId::Ring)?.unwrap_or(0) < ring_end
            || self.cursor.spill < superblock.spilled(&self.incarnation)
            // A misplaced write may have left its header in the superblock.
            || self.has_later_header(disk, FileId::Ring, 0, ring_end)?
            || self.has_later_header(disk, FileId::Spill, self.cursor.spill, spill_len)?)
    }

    fn load_batch(&mut self, disk: &mut impl Disk, place: JournalFile) -> Result<bool, DiskError> {
        let mut batch = Vec::new();
        self.read_up_to(disk, place, &mut batch, self.incarnation.geometry.journal_align)?;
        let header = Header::decode(&batch, &self.incarnation);
        let Some(header) = header.filter(|header| header.cursor == self.cursor) else {
            return Ok(false);
        };
        let fits_ring = header.body_len <= self.incarnation.geometry.journal_bytes;
        if !fits_ring && header.body_len > disk.size(FileId::Spill)?.unwrap_or(0) {
            return Ok(false);
        }
        let len = self.incarnation.batch_len(header.body_len);
        self.read_up_to(disk, place, &mut batch, len)?;
        let body = &mut batch[HEADER_LEN..HEADER_LEN + header.body_len as usize];
        let Some(records) = self.open(body, header.body_sum) else { return Ok(false) };
        let body = Bytes::from(batch).slice(HEADER_LEN..).slice(records);
        (self.body, self.body_after) = (body, header.after);
        self.cursor = self.cursor.advanced(place, len);
        Ok(true)
    }

    /// Extends `batch`, the bytes at the cursor, to `len`.
    fn read_up_to(
        &mut self,
        disk: &mut impl Disk,
        place: JournalFile,
        batch: &mut Vec<u8>,
        len: u64,
    ) -> Result<(), DiskError> {
        let had = batch.len();
        batch.resize(len as usize, 0);
        let rest = &mut batch[had..];
        let unit = self.incarnation.geometry.journal_align as usize;
        let from = self.cursor.advanced(place, had as u64);
        for (file, offset, part) in self.incarnation.locate(place, from, rest.len()) {
            let lost = salvage(disk, file, offset, &mut rest[part], unit, Patience::Long)?;
            self.unreadable |= !lost.is_empty();
        }
        Ok(())
    }

    fn has_later_header(
        &self,
        disk: &mut impl Disk,
        file: FileId,
        start: u64,
        end: u64,
    ) -> Result<bool, DiskError> {
        let unit = self.incarnation.geometry.journal_align as usize;
        let mut buffer = Vec::new();
        for offset in (start..end).step_by(SCAN_STEP as usize) {
            buffer.resize(((end - offset).min(SCAN_STEP) as usize).next_multiple_of(unit), 0);
            salvage(disk, file, offset, &mut buffer, unit, Patience::Normal)?;
            let mut headers =
                buffer.chunks(unit).filter_map(|at| Header::decode(at, &self.incarnation));
            if headers.any(|header| header.cursor > self.cursor) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
