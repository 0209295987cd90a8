//! The journal's format on disk.
//!
//! A batch consists of a [`Header`], records that are each prefixed by a 4-byte length, and
//! padding. It starts at the [`Cursor`] where the previous batch ended, in the ring or else in the
//! spill file. The ring follows the [superblock](super::superblock) in its file.
//!
//! In an encrypted folder a tag precedes the records, and stands in for them in the checksum.
//!
//! The header contains that cursor and is checksummed with the [`Incarnation`]'s salt. A batch from
//! an earlier lap of the ring or from another incarnation is therefore never mistaken for a current
//! one. The salt is random, because one derived from the checkpoint would be reused if the
//! checkpoint were rolled back.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use twinsite_cipher::Key;
use twinsite_protocol::mutants::{self, Mutant};
use twinsite_protocol::types::ids::{Lsn, NodeId};

use super::superblock::{SUPERBLOCK_LEN, SlotValue};
use crate::checksum;
use crate::disk::FileId;
use crate::geometry::Geometry;

pub(super) const HEADER_LEN: usize = 56;
pub(super) const LENGTH_LEN: usize = 4;

/// Over how many restarts a checkpoint can show that a journal is older than itself.
const EARLIER_RUNS: usize = 32;

/// A position in the journal: the total bytes that this incarnation has written to each file. Later
/// cursors compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Cursor {
    pub(super) ring: u64,
    pub(super) spill: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum JournalFile {
    Ring,
    Spill,
}

/// The parameters of the journal from one recovery to the next.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Incarnation {
    pub(super) geometry: Geometry,
    #[serde(with = "postcard::fixint::le")]
    pub(super) salt: u64,
}

/// The journal's part of a checkpoint. Replay finds the records after `lsn` from `cursor` onwards.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ReplayPoint {
    /// The salts of the runs that led to this one, the latest first. The folder's first run also fills
    /// the places that are left. A copy from before the folder was restored or formatted has others.
    pub(super) earlier_runs: [[u8; 8]; EARLIER_RUNS],
    pub(super) incarnation: Incarnation,
    pub(super) cursor: Cursor,
    pub(crate) lsn: Lsn,
    /// How many checkpoints came before this one.
    pub(crate) sequence: u64,
    pub(crate) node: NodeId,
    /// In an encrypted folder, the [key](super::keys) of the batch at `cursor`.
    #[serde(skip)]
    pub(crate) key: Option<Key>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Header {
    pub(super) cursor: Cursor,
    /// The last record before this batch.
    pub(super) after: Lsn,
    pub(super) body_len: u64,
    pub(super) body_sum: u64,
}

impl ReplayPoint {
    pub(crate) fn geometry(&self) -> Geometry {
        self.incarnation.geometry
    }

    pub(crate) fn first(geometry: Geometry, node: NodeId, salt: u64) -> ReplayPoint {
        let incarnation = Incarnation { geometry, salt };
        let earlier_runs = [salt.to_le_bytes(); EARLIER_RUNS];
        ReplayPoint {
            earlier_runs,
            incarnation,
            cursor: Cursor::default(),
            lsn: Lsn(0),
            sequence: 0,
            node,
            key: None,
        }
    }

    /// Whether replay can start here without its counters overflowing.
    pub(crate) fn is_valid(&self) -> bool {
        let counters = [self.cursor.ring, self.cursor.spill, self.lsn.0, self.sequence];
        self.incarnation.geometry.is_valid() && counters.iter().all(|count| *count < 1 << 62)
    }

    /// The replay point of the checkpoint that ends a recovery and starts a new incarnation. `seed`
    /// must be random.
    pub(crate) fn next_incarnation(self, geometry: Geometry, lsn: Lsn, seed: u64) -> ReplayPoint {
        let salt = match mutants::active(Mutant::PredictableSalt) {
            true => self.incarnation.salt.wrapping_add(1),
            false => checksum::of_bytes(seed, &self.incarnation.salt.to_le_bytes()),
        };
        let mut earlier_runs = self.earlier_runs;
        earlier_runs.rotate_right(1);
        earlier_runs[0] = self.incarnation.salt.to_le_bytes();
        let sequence = self.sequence + 1;
        ReplayPoint { earlier_runs, lsn, sequence, ..ReplayPoint::first(geometry, self.node, salt) }
    }

    /// Whether this checkpoint came after the one with that stamp, in its run or in a run that followed.
    pub(super) fn follows(&self, earlier: SlotValue) -> bool {
        earlier.count < self.sequence
            && (earlier.salt == self.incarnation.salt
                || self.earlier_runs.contains(&earlier.salt.to_le_bytes()))
    }

    /// The value that identifies this checkpoint in the superblock. It is unique, even among
    /// folders.
    pub(super) fn slot_value(&self) -> SlotValue {
        SlotValue { salt: self.incarnation.salt, count: self.sequence }
    }
}

impl Cursor {
    pub(super) fn advanced(self, place: JournalFile, len: u64) -> Cursor {
        match place {
            JournalFile::Ring => Cursor { ring: self.ring + len, ..self },
            JournalFile::Spill => Cursor { spill: self.spill + len, ..self },
        }
    }
}

impl Incarnation {
    pub(super) fn batch_len(&self, body_len: u64) -> u64 {
        (HEADER_LEN as u64 + body_len).next_multiple_of(self.geometry.journal_align)
    }

    /// Where `len` bytes at a cursor lie, as (file, offset, which of the bytes). They are in two
    /// parts if they wrap round the ring.
    pub(super) fn locate(
        &self,
        place: JournalFile,
        cursor: Cursor,
        len: usize,
    ) -> impl Iterator<Item = (FileId, u64, Range<usize>)> + use<> {
        let size = self.geometry.journal_bytes;
        let (file, offset, room) = match place {
            JournalFile::Ring => {
                (FileId::Ring, SUPERBLOCK_LEN + cursor.ring % size, size - cursor.ring % size)
            }
            JournalFile::Spill => (FileId::Spill, cursor.spill, u64::MAX),
        };
        let cut = room.min(len as u64) as usize;
        [(file, offset, 0..cut), (file, SUPERBLOCK_LEN, cut..len)]
            .into_iter()
            .filter(|part| !part.2.is_empty())
    }

    pub(super) fn checksum(&self, bytes: &[u8]) -> u64 {
        checksum::of_bytes(self.salt, bytes)
    }
}

impl Header {
    pub(super) fn encode(&self, incarnation: &Incarnation) -> [u8; HEADER_LEN] {
        let Header { cursor, after, body_len, body_sum } = *self;
        let words = [incarnation.salt, cursor.ring, cursor.spill, after.0, body_len, body_sum];
        let mut encoded = [0; HEADER_LEN];
        let (fields, sum) = encoded.split_at_mut(HEADER_LEN - size_of::<u64>());
        fields.copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        sum.copy_from_slice(&incarnation.checksum(fields).to_le_bytes());
        encoded
    }

    pub(super) fn decode(bytes: &[u8], incarnation: &Incarnation) -> Option<Header> {
        let encoded = bytes.get(..HEADER_LEN)?;
        let word = |index: usize| u64::from_le_bytes(encoded.as_chunks().0[index]);
        let header = Header {
            cursor: Cursor { ring: word(1), spill: word(2) },
            after: Lsn(word(3)),
            body_len: word(4),
            body_sum: word(5),
        };
        (word(0) == incarnation.salt && header.encode(incarnation) == encoded).then_some(header)
    }
}
