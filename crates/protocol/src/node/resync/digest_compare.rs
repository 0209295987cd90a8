//! Rebuilding a dirty log by comparing block digests, when no existing one fits the joiner's disk.
//!
//! Where the joiner has no data, every block of the source differs. The source then lists its blocks
//! from its index, and reads each only once, to send it.
//!
//! Of a volume's [chain](crate::log::snapshots), only the oldest image that the joiner lacks is compared
//! with the joiner's volume. Each later one differs from its parent by its layer, which the source lists
//! from its index. It does those first, the newest first. A deletion can then join two layers at any
//! time, since no block is staged beneath a layer that has yet to be listed.
//! The oldest image of a clone that the joiner lacks is listed too, as its difference from its origin.

use std::collections::{BTreeMap, BTreeSet};

use crate::dirty::DirtyLogStep;
use crate::dirty::blocks::BlockKind;
use crate::log::snapshots::{Link, Snapshots};
use crate::types::extent::{BLOCK, Extent, Run, VOLUME_SIZE_MAX};
use crate::types::ids::VolumeId;
use crate::types::position::Index;
use crate::types::snapshot::Bitmaps;
use crate::types::store::{Digests, Query};
use crate::types::time::Instant;

/// The query that the source and the joiner both send to their stores for one step.
pub(super) fn query(volume: VolumeId, from: u64) -> Query<VolumeId> {
    Query::Digest { volume, from, limit: 512 }
}

/// The next block to compare once a whole layer has been listed.
pub(super) const LAYER_END: u64 = VOLUME_SIZE_MAX / BLOCK;

/// The image to go on with, if the comparison has got to block `from` of the layer at `level`.
/// It has a parent only if the joiner lacks that too.
pub(super) fn next_link(
    snapshots: &Snapshots,
    shared: &BTreeSet<VolumeId>,
    (volume, level, from): (VolumeId, Index, u64),
) -> Link {
    let mut lacked =
        snapshots.chain(volume).skip_while(|it| it.image != volume && shared.contains(&it.image));
    let oldest = lacked.next().expect("a chain ends with its volume");
    let unfinished =
        lacked.take_while(|it| it.level < level || it.level == level && from < LAYER_END);
    unfinished.last().unwrap_or(Link { parent: None, ..oldest })
}

/// One step of the comparison, which covers a range of one image.
pub(super) struct DigestCompare {
    volume: VolumeId,
    from: u64,
    /// Whether the volume is done once this image is.
    is_oldest: bool,
    /// Set while the source has not asked its store, because it expects the joiner to have nothing.
    unasked_from: Option<u64>,
    pub(super) began: Instant,
    pub(super) ours: Option<Digests>,
    theirs: Option<Digests>,
    /// It takes the place of both in a step that lists a layer.
    pub(super) listed: Option<Vec<Run>>,
}

impl DigestCompare {
    /// Returns the step, and the source's query unless that waits for the joiner's answer.
    pub(super) fn begin(
        now: Instant,
        (volume, from): (VolumeId, u64),
        expects_blank: bool,
    ) -> (DigestCompare, Option<Query<VolumeId>>) {
        let unasked_from = expects_blank.then_some(from);
        let step = DigestCompare {
            volume,
            from,
            is_oldest: true,
            unasked_from,
            began: now,
            ours: None,
            theirs: None,
            listed: None,
        };
        (step, (!expects_blank).then(|| query(volume, from)))
    }

    /// The same for a step that lists an image's layer, which the joiner takes no part in.
    pub(super) fn list(
        now: Instant,
        (Link { image: volume, parent, .. }, from): (Link, u64),
        since: VolumeId,
    ) -> (DigestCompare, Option<Query<VolumeId>>) {
        let query = Query::Written {
            volume,
            extent: Extent::of_blocks(from..LAYER_END),
            bitmaps: Bitmaps::since(since),
        };
        let step = DigestCompare::begin(now, (volume, from), false).0;
        (DigestCompare { is_oldest: parent.is_none(), ..step }, Some(query))
    }

    /// Takes the joiner's answer. Returns the source's query, if that has waited for it.
    pub(super) fn hear(&mut self, theirs: Digests) -> Option<Query<VolumeId>> {
        if self.theirs.is_some() {
            return None;
        }
        let (volume, is_blank) = (self.volume, self.theirs.insert(theirs).blocks.is_empty());
        self.unasked_from.take().map(|from| match is_blank {
            true => Query::Inventory { volume, from, limit: 4096 },
            false => query(volume, from),
        })
    }

    /// Once both stores have answered, returns the step that marks every block that is not known to
    /// be equal in both.
    pub(super) fn result(&self) -> Option<DirtyLogStep> {
        if let Some(runs) = &self.listed {
            let (mut differing, mut offset) = (Vec::new(), self.from * BLOCK);
            for &Run { len, hole, written } in runs {
                let kind = if hole { BlockKind::Zeros } else { BlockKind::Data };
                differing.extend((written != 0).then_some((kind, Extent { offset, len })));
                offset += len;
            }
            return Some(DirtyLogStep::Compared {
                volume: self.volume,
                differing,
                next: if self.is_oldest && offset / BLOCK >= LAYER_END {
                    Digests::END
                } else {
                    offset / BLOCK
                },
            });
        }
        let (ours, theirs) = (self.ours.as_ref()?, self.theirs.as_ref()?);
        let next = ours.next.min(theirs.next);
        let mut blocks: BTreeMap<_, _> = ours.blocks.iter().copied().collect();
        for (block, fingerprint) in &theirs.blocks {
            if blocks.insert(*block, None) == Some(*fingerprint) && fingerprint.is_some() {
                blocks.remove(block);
            }
        }
        let mut differing: Vec<(BlockKind, Extent)> = Vec::new();
        for (&block, _) in blocks.range(..next) {
            let listed = ours.blocks.binary_search_by_key(&block, |(block, _)| *block);
            let has_data = listed.is_ok_and(|at| ours.blocks[at].1.is_some());
            let kind = if has_data { BlockKind::Data } else { BlockKind::Zeros };
            match differing.last_mut() {
                Some((of, run)) if *of == kind && run.end() == block * BLOCK => run.len += BLOCK,
                _ => differing.push((kind, Extent::of_blocks(block..block + 1))),
            }
        }
        Some(DirtyLogStep::Compared { volume: self.volume, differing, next })
    }
}
