//! The journal's side of a [loan](crate::loan).
//!
//! The body of a batch that has placed data consists of [`MARK`], a [`Cuts`], and its records without that data.
//! The data is durable before the batch is written. So if it fails its checksum, it has been damaged.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::ids::Lsn;

use crate::checksum;
use crate::disk::{Disk, DiskError, FileId, Patience, salvage};
use crate::geometry::{Geometry, Shape};
use crate::loan::{Placed, Settlement};

/// It stands where the length of the first record would.
const MARK: [u8; 4] = u32::MAX.to_le_bytes();

/// No entry of the index can hold an address from here on.
const ADDRESS_END: u64 = 1 << 40;

/// What has been cut out of a body.
#[derive(Default, Serialize, Deserialize)]
struct Cuts {
    /// For each, how many bytes of the body precede it since the last, its address and its length in blocks.
    places: Vec<(usize, u64, u16)>,
    sum: u64,
}

/// The segments that the journal has borrowed.
pub(super) struct Borrower {
    geometry: Geometry,
    unused: VecDeque<usize>,
    /// The others, each with the last record of the last batch that has data there.
    used: VecDeque<(Lsn, usize)>,
    /// The addresses that are left in the last of those.
    left: Range<u64>,
    placed: VecDeque<(Lsn, Placed)>,
    /// The bytes that were worth placing since a checkpoint last began.
    demand: u64,
    /// The files whose names are known to be durable.
    named: BTreeSet<FileId>,
}

/// The data that a batch must make durable first.
#[derive(Default)]
pub(super) struct Placement {
    writes: Vec<(FileId, u64, Bytes)>,
    may_create_file: bool,
}

/// A body as replay finds it.
pub(super) enum Restored {
    Whole(Bytes),
    Corrupt,
    Unreadable,
}

impl Borrower {
    pub(super) fn new(geometry: Geometry) -> Borrower {
        let (unused, used, left, placed, demand, named) = Default::default();
        Borrower { geometry, unused, used, left, placed, demand, named }
    }

    /// Places the `large` data of the batch that ends with `last`, each of which is at an offset of its `body`.
    /// Returns the new body, unless that is not worth a second sync or nothing has been lent.
    pub(super) fn place(
        &mut self,
        body: &[u8],
        large: Vec<(usize, Bytes)>,
        last: Lsn,
    ) -> Option<(Vec<u8>, Placement)> {
        let bytes: u64 = large.iter().map(|(_, data)| data.len() as u64).sum();
        self.demand += Some(bytes).filter(|it| *it >= self.geometry.placed_batch_bytes())?;
        let (mut cuts, mut placement) = (Cuts::default(), Placement::default());
        let (mut rest, mut done) = (Vec::new(), 0);
        for (mut at, mut data) in large {
            while let Some(placed) = self.take_front(&mut data, last) {
                let Placed { data, address } = placed.clone();
                rest.extend_from_slice(&body[done..at]);
                cuts.places.push((at - done, address, (data.len() as u64 / BLOCK) as u16));
                cuts.sum = checksum::extended(cuts.sum, &data);
                (at, done) = (at + data.len(), at + data.len());
                let (file, offset) = self.geometry.store.locate(FileId::Data, address);
                placement.may_create_file |= self.named.insert(file);
                placement.writes.push((file, offset, data));
                self.placed.push_back((last, placed));
            }
        }
        let head = postcard::to_extend(&cuts, MARK.to_vec()).expect("cuts can be encoded");
        (done > 0).then(|| ([&head, &rest, &body[done..]].concat(), placement))
    }

    /// Finds room for as much of `data` as fits in one segment.
    fn take_front(&mut self, data: &mut Bytes, last: Lsn) -> Option<Placed> {
        let (blocks, size) = (data.len() as u64 / BLOCK, self.geometry.store.segment_blocks);
        (blocks > 0).then_some(())?;
        if self.left.is_empty() {
            let segment = self.unused.pop_front()?;
            self.used.push_back((last, segment));
            self.left = segment as u64 * size..(segment as u64 + 1) * size;
        }
        self.used.back_mut()?.0 = last;
        let (address, blocks) = (self.left.start, blocks.min(self.left.end - self.left.start));
        self.left.start += blocks;
        Some(Placed { data: data.split_to((blocks * BLOCK) as usize), address })
    }

    /// For a checkpoint of the records up to `lsn`.
    pub(super) fn settle(&mut self, lsn: Lsn) -> Settlement {
        // This loan must last from the end of this checkpoint to the end of the next.
        let (ring, demand) = (self.geometry.journal_bytes, std::mem::take(&mut self.demand));
        let bytes = if demand >= ring / 8 { ring.min(2 * demand) } else { 0 };
        let wanted = bytes.div_ceil(self.geometry.store.segment_blocks * BLOCK) as usize;
        let covered = self.used.partition_point(|(last, _)| *last <= lsn);
        let covered = self.used.drain(..covered).map(|(_, segment)| segment);
        let returned = covered.chain(self.unused.drain(wanted.min(self.unused.len())..)).collect();
        let placed = self.placed.iter().map(|(_, it)| it.clone());
        let settlement = Settlement::new(placed, returned, wanted - self.unused.len());
        self.placed.retain(|(last, _)| *last > lsn);
        self.left = 0..0;
        settlement
    }

    pub(super) fn borrow(&mut self, segments: Vec<usize>) {
        self.unused.extend(segments);
    }
}

impl Placement {
    pub(super) fn write(&self, disk: &mut impl Disk) -> Result<(), DiskError> {
        self.writes.iter().try_for_each(|(file, offset, data)| disk.write_at(*file, *offset, data))?;
        let files = BTreeSet::from_iter(self.writes.iter().map(|(file, ..)| *file));
        files.into_iter().try_for_each(|file| disk.sync(file))?;
        if self.may_create_file { disk.sync_folder() } else { Ok(()) }
    }
}

/// Puts the placed data back into a body that has passed its checksum, and notes the `segments` that it was in.
pub(super) fn restore(
    disk: &mut impl Disk,
    body: Bytes,
    shape: Shape,
    segments: &mut BTreeSet<usize>,
) -> Result<Restored, DiskError> {
    let Some(encoded) = body.strip_prefix(&MARK) else { return Ok(Restored::Whole(body)) };
    let Ok((cuts, mut rest)) = postcard::take_from_bytes::<Cuts>(encoded) else {
        return Ok(Restored::Corrupt);
    };
    let (mut whole, mut sum) = (Vec::new(), 0);
    for (preceding, address, blocks) in cuts.places {
        let ((file, offset), len) = (shape.locate(FileId::Data, address), u64::from(blocks) * BLOCK);
        let is_there = address < ADDRESS_END && disk.size(file)? >= Some(offset + len);
        let Some(kept) = rest.split_off(..preceding).filter(|_| is_there) else {
            return Ok(Restored::Corrupt);
        };
        let mut data = vec![0; len as usize];
        if !salvage(disk, file, offset, &mut data, BLOCK as usize, Patience::Long)?.is_empty() {
            return Ok(Restored::Unreadable);
        }
        sum = checksum::extended(sum, &data);
        whole.extend_from_slice(kept);
        whole.append(&mut data);
        segments.insert((address / shape.segment_blocks) as usize);
    }
    whole.extend_from_slice(rest);
    Ok(if sum == cuts.sum { Restored::Whole(whole.into()) } else { Restored::Corrupt })
}

#[test]
fn the_format_is_pinned() {
    twinsite_formats::pin_stored::<Cuts>("node-batch-cuts");
}
