//! Rebuilding a dirty log by comparing block digests, when no existing one fits the joiner's disk.
//!
//! Where the joiner has no data, every block of the source differs. The source then lists its blocks
//! from its index, and reads each only once, to send it.

use std::collections::BTreeMap;

use crate::dirty::DirtyLogStep;
use crate::dirty::blocks::BlockKind;
use crate::types::extent::{BLOCK, Extent};
use crate::types::ids::VolumeId;
use crate::types::store::{Digests, Query};
use crate::types::time::Instant;

/// The query that the source and the joiner both send to their stores for one step.
pub(super) fn query(volume: VolumeId, from: u64) -> Query<VolumeId> {
    Query::Digest { volume, from, limit: 512 }
}

/// One step of the comparison, which covers a range of one volume.
pub(super) struct DigestCompare {
    volume: VolumeId,
    /// Set while the source has not asked its store, because it expects the joiner to have nothing.
    unasked_from: Option<u64>,
    pub(super) began: Instant,
    pub(super) ours: Option<Digests>,
    theirs: Option<Digests>,
}

impl DigestCompare {
    /// Returns the step, and the source's query unless that waits for the joiner's answer.
    pub(super) fn begin(
        now: Instant,
        (volume, from): (VolumeId, u64),
        expects_blank: bool,
    ) -> (DigestCompare, Option<Query<VolumeId>>) {
        let unasked_from = expects_blank.then_some(from);
        let step = DigestCompare { volume, unasked_from, began: now, ours: None, theirs: None };
        (step, (!expects_blank).then(|| query(volume, from)))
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
