//! Finding in the joiner's own store the blocks that its source cannot read.
//!
//! The source's index usually still has the checksum of such a block, and the chunk carries it. The
//! joiner looks for a block with that checksum at the same address: in what it has ever staged, in
//! its image, in its image with the tail of its log, and in the snapshots from which a rollback or a clone
//! may have taken it. It stages what it finds in place of the lost sectors.
//! That is the test which the source's own read would have had to pass, so nothing depends
//! on how old the joiner's block is, or on the timeline that it comes from.
//!
//! The source's block may have been written in part since. So the chunk also carries what the source's
//! disk gave for it, and the joiner tries every mix of those sectors with its own.
//!
//! No mix fits if a written sector has rotted. The joiner then reads the sectors that the source
//! [knows to be unchanged](crate::dirty::ancestry), in the image that the chunk names.

use bytes::Bytes;

use super::diverged_export::{READ_BUDGET, REPEAT_PAUSE, has_tail, unapplied_writes};
use super::{fill_lost, unread_extents};
use crate::mutants::{self, Mutant};
use crate::node::replica::Purpose;
use crate::node::shared::Cx;
use crate::types::extent::{BLOCK, Content, Extent, Piece, SECTOR};
use crate::types::extent_set::ExtentSet;
use crate::types::ids::VolumeId;
use crate::types::resync::{Attempt, Unchanged};
use crate::types::store::{LostSum, Query, block_sum};
use crate::types::time::Instant;

/// The search for the lost sectors of one chunk.
pub(super) struct BlockSearch {
    /// Identifies this search's reads.
    pub(super) id: Attempt,
    volume: VolumeId,
    /// What has yet to be found.
    wanted: Vec<LostSum>,
    /// These are read last.
    unchanged: Option<Unchanged>,
    /// Set once they are, to those that have yet to be found.
    missing: Option<ExtentSet>,
    found: Vec<Piece>,
    /// The blocks that have yet to be read in `image`, or before the first in the staged layer.
    unread: Vec<Extent>,
    image: Option<VolumeId>,
    further_images: std::vec::IntoIter<VolumeId>,
    is_reading: bool,
    /// When the pause after a failed read ends.
    not_before: Instant,
}

fn block_of(extent: Extent) -> Extent {
    Extent::of_blocks(extent.blocks())
}

/// The bytes of `block`, if any can be read. The others are zeros. Later pieces lie on top of earlier ones.
fn contents<'a>(
    block: Extent,
    pieces: impl Iterator<Item = &'a Piece>,
) -> Option<[u8; BLOCK as usize]> {
    let (mut bytes, mut is_read) = ([0; BLOCK as usize], [false; BLOCK as usize]);
    for piece in pieces.filter_map(|piece| piece.clip(block)) {
        let place =
            (piece.offset - block.offset) as usize..(piece.extent().end() - block.offset) as usize;
        is_read[place.clone()].fill(!piece.is_lost());
        match &piece.content {
            Content::Data(data) => bytes[place].copy_from_slice(data),
            _ => bytes[place].fill(0),
        }
    }
    is_read.contains(&true).then_some(bytes)
}

/// Takes sectors of the rotten block into `bytes` until that has the checksum, if any choice does.
fn mix(mut bytes: [u8; BLOCK as usize], wanted: &LostSum) -> Option<[u8; BLOCK as usize]> {
    let mut others: [u8; BLOCK as usize] = wanted.rotten[..].try_into().ok()?;
    let sectors = (0..BLOCK as usize).step_by(SECTOR as usize).map(|at| at..at + SECTOR as usize);
    let differing = Vec::from_iter(sectors.filter(|it| bytes[it.clone()] != others[it.clone()]));
    // In the order of a Gray code, each choice differs from the last in one sector.
    let mut step = 0_u32;
    while block_sum(&bytes) != wanted.sum {
        step += 1;
        let sector = differing.get(step.trailing_zeros() as usize)?;
        bytes[sector.clone()].swap_with_slice(&mut others[sector.clone()]);
    }
    Some(bytes)
}

/// The `wanted` sectors, if `pieces` and the rotten block make up one that has their checksum.
pub(super) fn matching<'a>(
    wanted: &LostSum,
    pieces: impl Iterator<Item = &'a Piece>,
) -> Option<Piece> {
    let block = block_of(wanted.extent);
    let bytes = mix(contents(block, pieces)?, wanted)?;
    let content = Content::Data(Bytes::copy_from_slice(&bytes));
    Piece { offset: block.offset, content }.clip(wanted.extent)
}

/// The joiner's images that may have a block of the source's `volume`, the likeliest first.
fn related_images(cx: &Cx, volume: VolumeId) -> Vec<VolumeId> {
    if mutants::active(Mutant::SearchOnlyVolumes) {
        return vec![volume];
    }
    let chain = |volume| Vec::from_iter(cx.durable.log.snapshots().chain(volume)).into_iter().rev();
    lineage(cx, volume).into_iter().flat_map(chain).map(|link| link.image).collect()
}

/// The volume, the one that it was cloned from, and so forth.
pub(super) fn lineage(cx: &Cx, volume: VolumeId) -> Vec<VolumeId> {
    let (own, layout) = (cx.durable.log.snapshots(), &cx.durable.layout);
    let theirs = cx.durable.staging.as_ref().map_or(own, |it| &it.snapshots.followed);
    let cloned_from = |clone| {
        let origin = theirs.clones().get(&clone).or(layout.snapshots.clones.get(&clone))?;
        Some(theirs.find(*origin).or(own.find(*origin))?.1)
    };
    let (mut volumes, mut next) = (Vec::new(), Some(volume));
    while let Some(volume) = next.filter(|it| !volumes.contains(it)) {
        volumes.push(volume);
        next = cloned_from(volume);
    }
    volumes
}

impl BlockSearch {
    pub(super) fn new(
        cx: &mut Cx,
        volume: VolumeId,
        wanted: Vec<LostSum>,
        unchanged: Option<Unchanged>,
    ) -> BlockSearch {
        let id = Attempt(cx.shared.rng.next_u32());
        let (found, unread) = Default::default();
        let mut search = BlockSearch {
            id,
            volume,
            wanted,
            unchanged,
            missing: None,
            found,
            unread,
            image: None,
            further_images: related_images(cx, volume).into_iter(),
            is_reading: false,
            not_before: cx.now,
        };
        search.unread = search.wanted_blocks();
        search
    }

    fn wanted_blocks(&self) -> Vec<Extent> {
        let mut blocks = self.missing.clone().unwrap_or_default();
        self.wanted.iter().for_each(|it| blocks.insert(self.volume, block_of(it.extent)));
        blocks.iter().map(|(_, run)| run).collect()
    }

    /// Reads more, and returns whether the search has ended.
    pub(super) fn advance(&mut self, cx: &mut Cx) -> bool {
        if self.unread.is_empty()
            && let Some(image) = self.further_images.next()
        {
            (self.unread, self.image) = (self.wanted_blocks(), Some(image));
        }
        if let Some(Unchanged { image, at, extents }) = &self.unchanged {
            if self.unread.is_empty() && self.missing.is_none() {
                let missing = self.missing.insert(ExtentSet::default());
                extents.iter().for_each(|it| missing.insert(self.volume, *it));
                self.found.iter().for_each(|it| missing.remove(self.volume, it.extent()));
                (self.wanted, self.further_images) = Default::default();
                (self.unread, self.image) = (self.wanted_blocks(), Some(*image));
            }
            // An image that has been freed reads as zeros.
            let is_there = cx.durable.store_at() == *at
                && cx.durable.log.has_image(*image)
                && (*image == self.volume || !mutants::active(Mutant::SearchOnlyVolumes));
            if self.missing.is_some() && !is_there {
                self.unread.clear();
            }
        }
        if !self.is_reading && !self.unread.is_empty() && cx.has_passed(self.not_before) {
            let (volume, extents, budget) = (self.volume, self.unread.clone(), READ_BUDGET);
            let read = match self.image {
                Some(volume) => Query::Read { volume, extents, budget },
                None => Query::ReadStaged { volume, extents, budget },
            };
            cx.query(read, Purpose::BlockSearch(self.id));
            self.is_reading = true;
        }
        self.unread.is_empty()
    }

    pub(super) fn handle_read(&mut self, cx: &Cx, pieces: &[Piece]) {
        (self.unread, self.is_reading) = (unread_extents(&self.unread, pieces), false);
        if let Some(missing) = &mut self.missing {
            for piece in pieces.iter().filter(|it| !it.is_lost()) {
                let wanted = missing.within(self.volume, piece.extent());
                self.found.extend(wanted.filter_map(|it| piece.clip(it)));
                missing.remove(self.volume, piece.extent());
            }
            return;
        }
        self.take_matches(pieces, &[]);
        if let Some(image) = self.image.filter(|_| has_tail(cx)) {
            self.take_matches(pieces, &unapplied_writes(&cx.durable.log, image, pieces));
        }
    }

    /// After a read that the disk has failed in part, goes back to the blocks that are still wanted, if
    /// it has failed for any of them. Returns whether it has.
    pub(super) fn repeat_failed(&mut self, cx: &Cx, pieces: &[Piece]) -> bool {
        let wanted = self.wanted_blocks();
        let mut failed = pieces.iter().filter(|piece| piece.is_lost()).map(Piece::extent);
        let repeats = failed.any(|failed| wanted.iter().any(|it| it.overlaps(failed)));
        if repeats {
            (self.unread, self.not_before) = (wanted, cx.now + REPEAT_PAUSE);
        }
        repeats
    }

    fn take_matches(&mut self, pieces: &[Piece], on_top: &[Piece]) {
        self.wanted.retain(|wanted| {
            let found = matching(wanted, pieces.iter().chain(on_top));
            let is_missing = found.is_none();
            self.found.extend(found);
            is_missing
        });
    }

    /// Puts what has been found in place of the lost sectors of `pieces`.
    pub(super) fn fill(self, pieces: Vec<Piece>) -> Vec<Piece> {
        fill_lost(pieces, self.found)
    }
}
