//! The write-ahead journal, which makes many records durable with one write.
//!
//! Batches are written to a preallocated ring, so a sync changes no file metadata. A batch is
//! written only after the previous one is durable. When the ring is 40% full the journal requests
//! a checkpoint, which frees the space of the records that it covers.
//!
//! The work of a checkpoint or a replay depends on the number of blocks touched, not on the bytes.
//! A write that is small for the work that it causes is therefore also charged a **replay cost**,
//! which counts as used space although nothing is written there.
//!
//! When the ring is full, the journal waits for a checkpoint that has begun. It cannot wait for one
//! that has not, because that checkpoint may itself be waiting for the queued records. Those go to
//! the spill file, which is slow but unbounded, so no size of ring, record or queue can deadlock.

mod end;
mod erasure;
mod format;
mod keys;
mod replay;
mod superblock;

use std::collections::VecDeque;

use aligned_vec::{AVec, ConstAlign};
use serde::Serialize;
use twinsite_cipher::TAG_LEN;
use twinsite_protocol::node::Record;
use twinsite_protocol::types::extent::Piece;
use twinsite_protocol::types::ids::Lsn;
use twinsite_protocol::util::codec;

use self::end::End;
use self::erasure::Erasure;
pub(crate) use self::erasure::ErasureStep;
pub(crate) use self::format::ReplayPoint;
use self::format::{Cursor, HEADER_LEN, Header, Incarnation, JournalFile, LENGTH_LEN};
use self::keys::BatchKeys;
pub(crate) use self::replay::Replay;
use self::superblock::SUPERBLOCK_LEN;
pub(crate) use self::superblock::Superblock;
use crate::disk::{DIRECT_ALIGN, Disk, DiskError, FileId};
use crate::geometry::Geometry;

/// A buffer that is aligned for direct I/O, so that it can be written without a copy.
type Buffer = AVec<u8, ConstAlign<DIRECT_ALIGN>>;

const SPARES_MAX: usize = 2;

/// A batch behind a full or a slow one may be so many times as long, if the ring holds enough of those.
/// A disk that is slow to sync could otherwise never clear a backlog, however fast it writes.
const BACKLOG_FACTOR: u64 = 3;
const BATCHES_IN_RING: u64 = 10;

/// A checkpoint is due when the ring is this full. It is paced to take as much of the ring again, so under
/// load each follows the last at once, and the disk's load is even.
const CHECKPOINT_PERCENT: u64 = 40;

/// The journal's state in memory.
///
/// A driver [`append`](Journal::append)s records, and for each [`next_batch`](Journal::next_batch)
/// calls [`Batch::write`], [`Batch::sync`] and [`synced`](Journal::synced). After any of these it
/// calls [`take_checkpoint_due`](Journal::take_checkpoint_due).
pub struct Journal {
    incarnation: Incarnation,
    /// The replay point of the last checkpoint that has begun.
    point: ReplayPoint,
    /// Where the last checkpoint's replay starts. The ring is in use from here to `head`.
    tail: Cursor,
    /// The end of the last durable batch.
    head: Cursor,
    /// The last record, the end and the replay cost of each durable batch after `tail`.
    history: VecDeque<(Lsn, Cursor, u64)>,
    /// The total replay cost, in bytes, of the batches from `tail` to `head`.
    replay_cost: u64,
    queue: VecDeque<OpenBatch>,
    appended: Lsn,
    durable: Lsn,
    /// The last record that must be written promptly. Lazy records after it may stay in the queue.
    urgent: Lsn,
    /// The last record that left a copy as the only member of its shard, or 0.
    left_alone: Lsn,
    batch_in_flight: bool,
    /// Whether the driver found the last batch slow to sync.
    pub was_slow: bool,
    /// Whether the last batch holds records, so that nothing after it shows that it was durable.
    unsealed: bool,
    checkpoint: Progress,
    erasure: Erasure,
    keys: Option<BatchKeys>,
    /// The buffers of earlier batches, kept for the next.
    spares: Vec<Buffer>,
}

/// A batch that is still taking records.
struct OpenBatch {
    /// The encoded records, after space for the header.
    bytes: Buffer,
    last: Lsn,
    replay_cost: u64,
}

/// How far the next checkpoint has come: not needed, needed, requested from the node, or being
/// saved. `Saving` holds the tail that it will set and the replay cost that it will release.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Idle,
    Wanted,
    Asked,
    Saving { tail: Cursor, replay_cost: u64 },
}

/// Records that are ready to be written. Only one batch is in flight at a time.
pub struct Batch {
    incarnation: Incarnation,
    place: JournalFile,
    cursor: Cursor,
    bytes: Buffer,
    last: Lsn,
    /// Whether the batch holds no record.
    is_seal: bool,
    left_alone: Lsn,
    /// Whether that record is in this batch or a later one.
    leaves_alone: bool,
    replay_cost: u64,
}

impl Journal {
    /// Gives the journal's file its full length, so that no later write to it needs space.
    pub(crate) fn reserve(disk: &mut impl Disk, geometry: Geometry) -> Result<(), DiskError> {
        disk.reserve(FileId::Ring, Journal::file_len(geometry))?;
        disk.sync(FileId::Ring)
    }

    pub(crate) fn file_len(geometry: Geometry) -> u64 {
        SUPERBLOCK_LEN + geometry.journal_bytes
    }

    /// Starts the journal of a new incarnation, whose first checkpoint has been saved.
    pub(crate) fn start(disk: &mut impl Disk, point: ReplayPoint) -> Result<Journal, DiskError> {
        disk.remove(FileId::Spill)?;
        end::create(disk, &point.incarnation, point.lsn)?;
        Ok(Journal {
            incarnation: point.incarnation,
            point,
            tail: point.cursor,
            head: point.cursor,
            history: VecDeque::new(),
            replay_cost: 0,
            queue: VecDeque::new(),
            appended: point.lsn,
            durable: point.lsn,
            urgent: point.lsn,
            left_alone: Lsn(0),
            batch_in_flight: false,
            was_slow: false,
            unsealed: false,
            checkpoint: Progress::Idle,
            erasure: Erasure::default(),
            keys: point.key.map(BatchKeys::new),
            spares: Vec::new(),
        })
    }

    pub fn append(&mut self, lsn: Lsn, record: &Record) {
        if record.leaves_alone(self.point.node) {
            self.left_alone = lsn;
        }
        self.append_any(lsn, record, record.write(), record.is_lazy());
    }

    /// [`append`](Journal::append) for any kind of record, which may hold a host's `write`. A lazy
    /// one starts no batch by itself.
    pub fn append_any(
        &mut self,
        lsn: Lsn,
        record: &impl Serialize,
        write: Option<&Piece>,
        lazy: bool,
    ) {
        assert_eq!(lsn.0, self.appended.0 + 1, "records are numbered without gaps");
        self.appended = lsn;
        let batch_bytes = self.incarnation.geometry.batch_bytes as usize;
        if self.queue.back().is_none_or(|batch| batch.bytes.len() as u64 >= self.batch_limit()) {
            self.open_batch();
        }
        let batch = self.queue.back_mut().expect("a draft is open");
        batch.push(lsn, record);
        batch.replay_cost += write.map_or(0, |write| self.incarnation.geometry.replay_cost(write));
        if !lazy || batch.bytes.len() >= batch_bytes {
            self.urgent = lsn;
        }
    }

    /// The length at which the last batch takes no further record.
    fn batch_limit(&self) -> u64 {
        let geometry = &self.incarnation.geometry;
        match self.queue.len() {
            0 | 1 if !self.was_slow => geometry.batch_bytes,
            _ => (geometry.journal_bytes / BATCHES_IN_RING)
                .clamp(geometry.batch_bytes, BACKLOG_FACTOR * geometry.batch_bytes),
        }
    }

    /// Seals an idle journal: queues its lazy records for writing or, if there are none, an empty
    /// batch. A batch after the last record proves that the record was durable, so recovery can
    /// tell damage from a torn write. Returns whether there is anything to write.
    pub fn seal(&mut self) -> bool {
        if self.queue.is_empty() && self.unsealed && !self.batch_in_flight {
            self.open_batch();
        }
        self.urgent = self.appended;
        !self.queue.is_empty()
    }

    /// Whether [`next_batch`](Journal::next_batch) would give one.
    pub fn has_batch(&self) -> bool {
        self.next_place().is_some()
    }

    /// Whether that batch needs no new space on the disk, and no others wait behind it.
    pub(crate) fn has_batch_for_ring(&self) -> bool {
        self.queue.len() == 1 && self.next_place() == Some(JournalFile::Ring)
    }

    pub fn next_batch(&mut self) -> Option<Batch> {
        let place = self.next_place()?;
        let OpenBatch { mut bytes, last, replay_cost } = self.queue.pop_front()?;
        let body = &mut bytes[HEADER_LEN..];
        let body_len = body.len() as u64;
        let body_sum = self.incarnation.checksum(match &mut self.keys {
            Some(keys) => keys.seal(self.head, body),
            None => body,
        });
        let header = Header { cursor: self.head, after: self.durable, body_len, body_sum };
        bytes[..HEADER_LEN].copy_from_slice(&header.encode(&self.incarnation));
        bytes.resize(self.incarnation.batch_len(body_len) as usize, 0);
        self.batch_in_flight = true;
        Some(Batch {
            incarnation: self.incarnation,
            place,
            cursor: self.head,
            bytes,
            last,
            is_seal: last == self.durable,
            left_alone: self.left_alone,
            leaves_alone: self.left_alone > self.durable,
            replay_cost,
        })
    }

    /// Records that `batch` has been written and synced, and returns the last durable record.
    pub fn synced(&mut self, batch: Batch) -> Lsn {
        assert!(self.batch_in_flight && batch.cursor == self.head, "not the batch in flight");
        self.batch_in_flight = false;
        self.unsealed = batch.last > self.durable;
        self.durable = batch.last;
        self.head = self.head.advanced(batch.place, batch.bytes.len() as u64);
        self.history.push_back((self.durable, self.head, batch.replay_cost));
        self.replay_cost += batch.replay_cost;
        if batch.bytes.capacity() as u64 <= 4 * self.incarnation.geometry.batch_bytes
            && self.spares.len() < SPARES_MAX
        {
            self.spares.push(batch.bytes);
        }
        self.durable
    }

    /// The free space in bytes, after subtracting replay costs.
    pub(crate) fn room(&self) -> u64 {
        self.room_in_ring().saturating_sub(self.replay_cost)
    }

    fn room_in_ring(&self) -> u64 {
        self.incarnation.geometry.journal_bytes - (self.head.ring - self.tail.ring)
    }

    /// Makes a checkpoint due however empty the ring is, unless one is under way.
    pub fn want_checkpoint(&mut self) {
        if self.checkpoint == Progress::Idle {
            self.checkpoint = Progress::Wanted;
        }
    }

    /// Whether to tell the node `CheckpointDue`. True once for each checkpoint.
    pub fn take_checkpoint_due(&mut self) -> bool {
        let queued: u64 =
            self.queue.iter().map(|batch| batch.bytes.len() as u64 + batch.replay_cost).sum();
        let used = (self.head.ring - self.tail.ring) + (self.head.spill - self.tail.spill);
        let ring = self.incarnation.geometry.journal_bytes;
        if used + self.replay_cost + queued >= ring * CHECKPOINT_PERCENT / 100 {
            self.want_checkpoint();
        }
        let due = self.checkpoint == Progress::Wanted;
        if due {
            self.checkpoint = Progress::Asked;
        }
        due
    }

    pub(crate) fn begin_checkpoint(&mut self, lsn: Lsn) -> ReplayPoint {
        assert!(lsn <= self.durable, "a checkpoint covers only durable records");
        assert!(!matches!(self.checkpoint, Progress::Saving { .. }), "one checkpoint at a time");
        let covered = self.history.partition_point(|(last, ..)| *last <= lsn);
        let covered = self.history.drain(..covered);
        let (tail, replay_cost) = covered
            .fold((self.tail, 0), |(_, sum), (_, end, replay_cost)| (end, sum + replay_cost));
        self.checkpoint = Progress::Saving { tail, replay_cost };
        self.point =
            ReplayPoint { cursor: tail, lsn, sequence: self.point.sequence + 1, ..self.point };
        self.point.key = self.keys.as_mut().map(|keys| keys.keep_from(tail));
        self.point
    }

    pub(crate) fn finish_checkpoint(&mut self, disk: &mut impl Disk) -> Result<(), DiskError> {
        let Progress::Saving { tail, replay_cost } = self.checkpoint else {
            panic!("no checkpoint has begun")
        };
        if tail.spill > self.tail.spill {
            disk.punch(FileId::Spill, self.tail.spill, tail.spill - self.tail.spill)?;
        }
        self.tail = tail;
        self.replay_cost -= replay_cost;
        self.checkpoint = Progress::Idle;
        Ok(())
    }

    fn open_batch(&mut self) {
        let mut bytes = self.spares.pop().unwrap_or_else(|| Buffer::new(0));
        bytes.clear();
        bytes.resize(HEADER_LEN + self.keys.as_ref().map_or(0, |_| TAG_LEN), 0);
        self.queue.push_back(OpenBatch { bytes, last: self.appended, replay_cost: 0 });
    }

    /// The file for the first queued batch, or `None` if it should not be written yet.
    fn next_place(&self) -> Option<JournalFile> {
        let batch = self.queue.front().filter(|_| !self.batch_in_flight)?;
        let is_seal = batch.last == self.durable;
        // A checkpoint that was asked for may be waiting for lazy records.
        if self.urgent <= self.durable && !is_seal && self.checkpoint != Progress::Asked {
            return None;
        }
        let len = self.incarnation.batch_len((batch.bytes.len() - HEADER_LEN) as u64);
        match self.checkpoint {
            Progress::Saving { .. } if len + batch.replay_cost > self.room() => None,
            _ if self.erasure.is_before(self.head.ring + len) => None,
            _ if len <= self.room_in_ring() => Some(JournalFile::Ring),
            _ => Some(JournalFile::Spill),
        }
    }
}

impl codec::Buffer for OpenBatch {
    fn end(&self) -> usize {
        self.bytes.len()
    }

    fn add(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    fn cut(&mut self, end: usize) {
        self.bytes.truncate(end);
    }
}

impl OpenBatch {
    fn push(&mut self, lsn: Lsn, record: &impl Serialize) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[0; LENGTH_LEN]);
        codec::append(record, self);
        let len = u32::try_from(self.bytes.len() - start - LENGTH_LEN).expect("records are short");
        self.bytes[start..start + LENGTH_LEN].copy_from_slice(&len.to_le_bytes());
        self.last = lsn;
    }
}

impl Batch {
    pub(crate) fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn write(&self, disk: &mut impl Disk) -> Result<(), DiskError> {
        self.incarnation
            .locate(self.place, self.cursor, self.bytes.len())
            .try_for_each(|(file, offset, part)| disk.write_at(file, offset, &self.bytes[part]))
    }

    /// Makes the batch durable, and then notes that in the file that holds the journal's end.
    pub fn sync(&self, disk: &mut impl Disk) -> Result<(), DiskError> {
        self.sync_bytes(disk)?;
        if !self.is_seal {
            let end = End { last: self.last, left_alone: self.left_alone };
            end::write(disk, &self.incarnation, end)?;
        }
        match self.is_seal || self.leaves_alone {
            true => disk.sync(FileId::JournalEnd),
            false => Ok(()),
        }
    }

    fn sync_bytes(&self, disk: &mut impl Disk) -> Result<(), DiskError> {
        if self.place == JournalFile::Ring {
            return disk.sync(FileId::Ring);
        }
        disk.sync(FileId::Spill)?;
        if self.cursor.spill == 0 {
            disk.sync_folder()?;
        }
        let end = self.cursor.advanced(JournalFile::Spill, self.bytes.len() as u64);
        Superblock::record_spill(disk, &self.incarnation, end)
    }
}
