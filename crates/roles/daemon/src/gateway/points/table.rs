//! The bytes of the file of points, which is changed in place.
//!
//! Each shard has a slot with two copies of its point, each under a checksum. A write that is torn
//! leaves one of them whole, and changes no byte of another slot. A free slot has checksums too,
//! so one that has been zeroed counts as damaged.

use std::collections::{BTreeSet, HashMap};

use twinsite_protocol::gateway::{Acknowledged, PointChanges};
use twinsite_protocol::types::config::LogPoint;
use twinsite_protocol::types::ids::{GroupId, NodeId, ShardIndex};
use twinsite_storage::Format;

use crate::checksummed::{self, Unknown};

const COPY_LEN: usize = 64;
const SLOT_LEN: usize = 2 * COPY_LEN;
const PAGE_LEN: usize = 4096;

pub(super) type ShardId = (GroupId, ShardIndex);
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
    /// How many slots were damaged when the file was read.
    pub(super) damaged_slots: usize,
}

impl Table {
    /// Returns the points in `bytes` too. Whatever is damaged is left out.
    pub(super) fn decode(mut bytes: Vec<u8>) -> Result<(Table, Acknowledged), Unknown> {
        bytes.resize(bytes.len().next_multiple_of(PAGE_LEN), 0);
        let (mut table, mut points) = (Table { bytes, ..Table::default() }, Acknowledged::new());
        // The free slots of 0.3 are zeros.
        let (mut zeroed, mut is_of_0_3) = (0, false);
        for at in (0..table.bytes.len()).step_by(SLOT_LEN) {
            let slot = &table.bytes[at..][..SLOT_LEN];
            let copy = slot.chunks(COPY_LEN).find_map(|it| checksummed::intact(it).transpose());
            let mut entry = None;
            match copy.transpose()? {
                Some((format, body)) => {
                    is_of_0_3 |= format == Format::OF_0_3;
                    entry = decode_body(format, body).map_err(Unknown::Encoding)?;
                }
                None if *slot == [0; SLOT_LEN] => zeroed += 1,
                None => table.damaged_slots += 1,
            }
            // A shard has two slots if the write that freed one was lost.
            match entry.filter(|(id, point)| points.get(id) < Some(point)) {
                Some((id, point)) => {
                    points.insert(id, point);
                    table.slots.insert(id, at).into_iter().for_each(|old| table.clear(old));
                }
                None => table.clear(at),
            }
        }
        if !is_of_0_3 {
            table.damaged_slots += zeroed;
        }
        Ok((table, points))
    }

    pub(super) fn apply(&mut self, changes: PointChanges) {
        for (id, point) in changes {
            match point {
                Some(point) => {
                    let at = self.slots.get(&id).copied().unwrap_or_else(|| self.allocate(id));
                    self.set(at, &encode_copy(Some((id, point))));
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
            (end..end + PAGE_LEN).step_by(SLOT_LEN).for_each(|at| self.clear(at));
        }
        let at = self.free.pop_first().expect("a page has been added");
        self.slots.insert(id, at);
        at
    }

    fn clear(&mut self, at: usize) {
        self.set(at, &encode_copy(None));
        self.free.insert(at);
    }

    fn set(&mut self, at: usize, copy: &[u8; COPY_LEN]) {
        self.bytes[at..][..SLOT_LEN].chunks_mut(COPY_LEN).for_each(|it| it.copy_from_slice(copy));
        self.dirty.insert(at - at % PAGE_LEN);
    }
}

/// The entry is padded with zeros, so that the checksum comes last.
fn encode_copy(entry: Option<Entry>) -> [u8; COPY_LEN] {
    let mut copy = [0; COPY_LEN];
    let (body, checksum) = copy.split_last_chunk_mut().expect("a copy has room for a checksum");
    postcard::to_slice(&entry, body).expect("the largest entry fits");
    *checksum = checksummed::checksum(Format::CURRENT, body);
    copy
}

fn decode_body(format: Format, body: &[u8]) -> postcard::Result<Option<Entry>> {
    match format {
        Format::OF_0_3 => postcard::from_bytes(body).map(Some),
        _ => postcard::from_bytes(body),
    }
}

#[test]
fn the_format_is_pinned() {
    twinsite_formats::pin_stored::<Entry>("gateway-points");
}
