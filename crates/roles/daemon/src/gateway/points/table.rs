//! The bytes of the file of points, which is changed in place.
//!
//! Each shard has a slot with two copies of its point, each under a checksum. A write that is torn
//! leaves one of them whole, and changes no byte of another slot. A slot with neither is free.

use std::collections::{BTreeSet, HashMap};

use twinsite_protocol::gateway::{Acknowledged, PointChanges};
use twinsite_protocol::types::config::LogPoint;
use twinsite_protocol::types::ids::{GroupId, NodeId, ShardIndex};

use crate::checksummed;

const COPY_LEN: usize = 64;
const SLOT_LEN: usize = 2 * COPY_LEN;
const PAGE_LEN: usize = 4096;

type ShardId = (GroupId, ShardIndex);
type Entry = (ShardId, (LogPoint, NodeId));

#[derive(Default)]
pub(super) struct Table {
    /// Whole pages.
    bytes: Vec<u8>,
    /// The offset of each shard's slot, and those of the free slots.
    slots: HashMap<ShardId, usize>,
    free: BTreeSet<usize>,
    /// The offsets of the pages that have yet to be written.
    dirty: BTreeSet<usize>,
    /// How many slots were neither empty nor valid when the file was read.
    pub(super) damaged_slots: usize,
}

impl Table {
    /// Returns the points in `bytes` too. Whatever is damaged is left out.
    pub(super) fn decode(mut bytes: Vec<u8>) -> (Table, Acknowledged) {
        if let Some(points) = decode_first_layout(&bytes) {
            let mut table = Table::default();
            table.apply(points.iter().map(|(id, point)| (*id, Some(*point))).collect());
            return (table, points);
        }
        bytes.resize(bytes.len().next_multiple_of(PAGE_LEN), 0);
        let (mut table, mut points) = (Table { bytes, ..Table::default() }, Acknowledged::new());
        for at in (0..table.bytes.len()).step_by(SLOT_LEN) {
            let slot = &table.bytes[at..][..SLOT_LEN];
            let entry = slot.chunks(COPY_LEN).find_map(decode_copy);
            table.damaged_slots += usize::from(entry.is_none() && *slot != [0; SLOT_LEN]);
            // A shard has two slots if the write that freed one was lost.
            match entry.filter(|(id, point)| points.get(id) < Some(point)) {
                Some((id, point)) => {
                    points.insert(id, point);
                    table.slots.insert(id, at).into_iter().for_each(|old| table.clear(old));
                }
                None => table.clear(at),
            }
        }
        (table, points)
    }

    pub(super) fn apply(&mut self, changes: PointChanges) {
        for (id, point) in changes {
            match point {
                Some(point) => {
                    let at = self.slots.get(&id).copied().unwrap_or_else(|| self.allocate(id));
                    self.set(at, &encode_copy((id, point)));
                }
                None => self.slots.remove(&id).into_iter().for_each(|at| self.clear(at)),
            }
        }
    }

    pub(super) fn mark_all_dirty(&mut self) {
        self.dirty.extend((0..self.bytes.len()).step_by(PAGE_LEN));
    }

    /// Returns the pages that have changed, with their offsets.
    pub(super) fn take_dirty(&mut self) -> Vec<(u64, Vec<u8>)> {
        let page = |at: usize| (at as u64, self.bytes[at..][..PAGE_LEN].to_vec());
        std::mem::take(&mut self.dirty).into_iter().map(page).collect()
    }

    fn allocate(&mut self, id: ShardId) -> usize {
        if self.free.is_empty() {
            let end = self.bytes.len();
            self.bytes.resize(end + PAGE_LEN, 0);
            self.free.extend((end..end + PAGE_LEN).step_by(SLOT_LEN));
        }
        let at = self.free.pop_first().expect("a page has been added");
        self.slots.insert(id, at);
        at
    }

    fn clear(&mut self, at: usize) {
        self.set(at, &[0; COPY_LEN]);
        self.free.insert(at);
    }

    fn set(&mut self, at: usize, copy: &[u8; COPY_LEN]) {
        self.bytes[at..][..SLOT_LEN].chunks_mut(COPY_LEN).for_each(|it| it.copy_from_slice(copy));
        self.dirty.insert(at - at % PAGE_LEN);
    }
}

/// The file once held all the points under one checksum. A file that has been cut off after its first
/// copy passes that checksum too, so the points must also encode to the same bytes.
fn decode_first_layout(bytes: &[u8]) -> Option<Acknowledged> {
    checksummed::decode(bytes).ok().filter(|points| checksummed::encode(points) == bytes)
}

/// The entry is padded with zeros, so that the checksum comes last.
fn encode_copy(entry: Entry) -> [u8; COPY_LEN] {
    let mut copy = [0; COPY_LEN];
    let (body, checksum) = copy.split_last_chunk_mut().expect("a copy has room for a checksum");
    postcard::to_slice(&entry, body).expect("the largest entry fits");
    *checksum = crc_fast::crc32_iscsi(body).to_le_bytes();
    copy
}

fn decode_copy(copy: &[u8]) -> Option<Entry> {
    checksummed::decode(copy).ok()
}
