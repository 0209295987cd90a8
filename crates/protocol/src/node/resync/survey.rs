//! Building a dirty map by comparing fingerprints, when source and joiner have none in common.

use std::collections::BTreeMap;

use super::DirtyLogStep;
use super::blocks::BlockKind;
use crate::types::extent::{BLOCK, Extent};
use crate::types::ids::VolumeId;
use crate::types::store::{Digests, Query};
use crate::types::time::Instant;

/// Source and joiner both ask their stores this.
pub(super) fn query(volume: VolumeId, from: u64) -> Query {
    Query::Digest { volume, from, limit: 512 }
}

/// One step of the comparison.
pub(super) struct Survey {
    pub(super) volume: VolumeId,
    pub(super) began: Instant,
    pub(super) ours: Option<Digests>,
    pub(super) theirs: Option<Digests>,
}

impl Survey {
    /// The blocks that are not known to be the same at both, once both have answered.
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
            let is_listed = ours.blocks.binary_search_by_key(&block, |(block, _)| *block).is_ok();
            let kind = if is_listed { BlockKind::Data } else { BlockKind::Zeros };
            match differing.last_mut() {
                Some((of, run)) if *of == kind && run.end() == block * BLOCK => run.len += BLOCK,
                _ => differing.push((kind, Extent::of_blocks(block..block + 1))),
            }
        }
        Some(DirtyLogStep::Compared { volume: self.volume, differing, next })
    }
}
