//! Rebuilding a dirty log by comparing block digests, when no existing one fits the joiner's disk.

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
    pub(super) volume: VolumeId,
    pub(super) began: Instant,
    pub(super) ours: Option<Digests>,
    pub(super) theirs: Option<Digests>,
}

impl DigestCompare {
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
