//! Reading the image.

use std::ops::Range;

use twinsite_protocol::extent::{BLOCK, Content, Extent, Piece, Run, VOLUME_SIZE_MAX};
use twinsite_protocol::ids::VolumeId;
use twinsite_protocol::store::{Answer, Digests, Fingerprint, Query};

use super::Store;
use super::slots::Slot;
use crate::disk::{Disk, DiskError};

/// The most stretches of data that one `Query::Map` looks at.
const MAP_STEPS_MAX: usize = 4096;

impl Store {
    pub fn answer(&mut self, disk: &mut impl Disk, query: &Query) -> Result<Answer, DiskError> {
        match *query {
            Query::Read { volume, ref extents, budget } => {
                self.read(disk, volume, extents, budget).map(Answer::Read)
            }
            Query::Map { volume, extent } => self.holes(disk, volume, extent).map(Answer::Map),
            Query::Digest { volume, from, limit } => {
                self.digest(disk, volume, from, limit).map(Answer::Digest)
            }
        }
    }

    fn read(
        &mut self,
        disk: &mut impl Disk,
        volume: VolumeId,
        extents: &[Extent],
        mut budget: u64,
    ) -> Result<Vec<Piece>, DiskError> {
        let mut pieces: Vec<Piece> = Vec::new();
        for extent in extents {
            let mut offset = extent.offset;
            while offset < extent.end() {
                let at_boundary = |last: &Piece| last.extent().end().is_multiple_of(BLOCK);
                if budget == 0 && pieces.last().is_some_and(at_boundary) {
                    return Ok(pieces);
                }
                let (slot, mut end) = self.stretch(disk, volume, offset..extent.end())?;
                if let Some(slot) = slot {
                    end = end.min((offset + budget.clamp(1, end - offset)).next_multiple_of(BLOCK));
                    let extent = Extent { offset, len: end - offset };
                    let read = self.files.read(disk, volume, slot, extent)?;
                    budget = budget.saturating_sub(read.iter().map(Piece::payload).sum());
                    pieces.extend(read);
                } else {
                    pieces.push(Piece { offset, content: Content::Zero(end - offset) });
                }
                offset = end;
            }
        }
        Ok(pieces)
    }

    fn holes(
        &mut self,
        disk: &mut impl Disk,
        volume: VolumeId,
        extent: Extent,
    ) -> Result<Vec<Run>, DiskError> {
        let mut runs: Vec<Run> = Vec::new();
        let mut offset = extent.offset;
        for _ in 0..MAP_STEPS_MAX {
            if offset == extent.end() {
                break;
            }
            let (slot, end) = self.stretch(disk, volume, offset..extent.end())?;
            match runs.last_mut() {
                Some(last) if last.hole == slot.is_none() => last.len += end - offset,
                _ => runs.push(Run { len: end - offset, hole: slot.is_none() }),
            }
            offset = end;
        }
        Ok(runs)
    }

    fn digest(
        &mut self,
        disk: &mut impl Disk,
        volume: VolumeId,
        mut from: u64,
        limit: u32,
    ) -> Result<Digests, DiskError> {
        let mut blocks = Vec::new();
        let mut left = u64::from(limit.max(1));
        while let Some((slot, run)) = self.next_held(disk, volume, from..VOLUME_SIZE_MAX / BLOCK)? {
            if left == 0 {
                return Ok(Digests { blocks, next: from });
            }
            let run = run.start..run.end.min(run.start + left);
            (from, left) = (run.end, left - (run.end - run.start));
            for piece in self.files.read(disk, volume, slot, Extent::of_blocks(run))? {
                fingerprint(&piece, &mut blocks);
            }
        }
        Ok(Digests { blocks, next: Digests::END })
    }

    /// The slot that holds the first of `bytes`, or none for a hole, and how far that goes on.
    fn stretch(
        &mut self,
        disk: &mut impl Disk,
        volume: VolumeId,
        bytes: Range<u64>,
    ) -> Result<(Option<Slot>, u64), DiskError> {
        let blocks = bytes.start / BLOCK..bytes.end.div_ceil(BLOCK);
        Ok(match self.next_held(disk, volume, blocks.clone())? {
            None => (None, bytes.end),
            Some((_, run)) if run.start > blocks.start => (None, run.start * BLOCK),
            Some((slot, run)) => (Some(slot), bytes.end.min(run.end * BLOCK)),
        })
    }

    /// The first run of `blocks` that one slot holds.
    fn next_held(
        &mut self,
        disk: &mut impl Disk,
        volume: VolumeId,
        mut blocks: Range<u64>,
    ) -> Result<Option<(Slot, Range<u64>)>, DiskError> {
        while let Some(span) = self.next_span_within(volume, blocks.clone()) {
            self.fold(disk, volume, span)?;
            let wanted = self.files.mask(span, &blocks);
            let first = (self.map.image(volume, span).iter())
                .filter_map(|held| {
                    Some((held.slot, self.files.runs(span, held.blocks & wanted).next()?))
                })
                .min_by_key(|(_, run)| run.start);
            if first.is_some() {
                return Ok(first);
            }
            blocks.start = self.files.blocks_of(span).end;
        }
        Ok(None)
    }
}

/// A block that a piece of data covers only partly has a lost sector, and a lost piece names it.
fn fingerprint(piece: &Piece, blocks: &mut Vec<(u64, Option<Fingerprint>)>) {
    let Content::Data(data) = &piece.content else {
        let known = blocks.last().map(|(block, _)| *block);
        let lost = piece.extent().blocks().filter(|block| Some(*block) != known);
        return blocks.extend(lost.map(|block| (block, None)));
    };
    let first = piece.offset.div_ceil(BLOCK);
    let whole = data.get((first * BLOCK - piece.offset) as usize..).unwrap_or_default();
    for (bytes, block) in whole.as_chunks::<{ BLOCK as usize }>().0.iter().zip(first..) {
        if *bytes != [0; BLOCK as usize] {
            blocks.push((block, blake3::hash(bytes).as_bytes().first_chunk().copied()));
        }
    }
}
