//! The bytes of a ring, to which points are appended.
//!
//! A ring has two halves, which take turns. Each record begins a sector, so a torn append spoils no other.
//! It carries the number of its turn, and only the last two turns count.

use std::collections::BTreeMap;

use aligned_vec::{AVec, ConstAlign};
use twinsite_protocol::gateway::PointChanges;
use twinsite_protocol::util::codec;
use twinsite_storage::Format;

use crate::checksummed::{self, Unknown};

pub(super) const LEN: usize = 4 << 20;
const HALF: usize = LEN / 2;

/// Every device's sector is a multiple of the first, and divides the second.
pub(super) const SECTOR_MIN: usize = 512;
pub(super) const SECTOR_MAX: usize = 4096;

/// They are aligned for direct I/O.
pub(super) type Bytes = AVec<u8, ConstAlign<SECTOR_MAX>>;

/// The length of the rest of the record follows it.
const MAGIC: [u8; 4] = *b"ring";

type Record = (u64, PointChanges);

/// Where the next record goes.
pub(super) struct Cursor {
    sector: usize,
    turn: u64,
    used: usize,
    /// This is kept only for its memory.
    body: Vec<u8>,
}

impl Cursor {
    pub(super) fn new(sector: usize) -> Cursor {
        Cursor { sector, turn: 0, used: 0, body: Vec::new() }
    }

    /// Puts a record in `bytes` and returns its offset, unless this half has no room for it.
    pub(super) fn encode(&mut self, changes: &PointChanges, bytes: &mut Bytes) -> Option<u64> {
        let body = &mut self.body;
        body.clear();
        codec::append(&(self.turn, changes), body);
        body.extend(checksummed::checksum(Format::CURRENT, body));
        bytes.clear();
        bytes.extend_from_slice([MAGIC, (body.len() as u32).to_le_bytes()].as_flattened());
        bytes.extend_from_slice(body);
        bytes.resize(bytes.len().next_multiple_of(self.sector), 0);
        let end = Some(self.used + bytes.len()).filter(|end| *end <= HALF)?;
        Some(self.turn % 2 * HALF as u64 + std::mem::replace(&mut self.used, end) as u64)
    }

    /// Goes on to the other half, whose records then count no more.
    pub(super) fn turn(&mut self) {
        (self.turn, self.used) = (self.turn + 1, 0);
    }
}

/// The last change of each shard. Whatever is damaged is left out.
pub(super) fn replay(ring: &[u8]) -> Result<PointChanges, Unknown> {
    let mut records = Vec::<Record>::new();
    for bytes in (0..ring.len()).step_by(SECTOR_MIN).filter_map(|at| record(&ring[at..])) {
        if let Some((_, body)) = checksummed::intact(bytes)? {
            records.push(codec::from_bytes(body).map_err(Unknown::Encoding)?);
        }
    }
    records.sort_by_key(|(turn, _)| *turn);
    let last = records.last().map_or(0, |(turn, _)| *turn);
    let counting = records.into_iter().filter(|(turn, _)| last - turn < 2);
    Ok(BTreeMap::from_iter(counting.flat_map(|(_, changes)| changes)).into_iter().collect())
}

fn record(bytes: &[u8]) -> Option<&[u8]> {
    let (len, rest) = bytes.strip_prefix(&MAGIC)?.split_first_chunk()?;
    rest.get(..u32::from_le_bytes(*len) as usize)
}

#[test]
fn the_format_is_pinned() {
    twinsite_formats::pin_stored::<Record>("gateway-ring");
}
