//! Passing the dirty maps of other absent replicas on to a joiner, which may become their source.
//!
//! Without such a map the joiner would have to compare images, and a comparison cannot tell that a
//! block which the source has lost is still current at the absent replica. A small map goes with the
//! seal. A large one is sent in parts before the shard is frozen, and only the blocks that have become
//! dirty since then go with the seal.

use std::collections::{BTreeMap, VecDeque};

use crate::dirty::MapPart;
use crate::dirty::blocks::DirtyBlocks;
use crate::node::durable_state::DurableReplica;
use crate::types::ids::NodeId;
use crate::types::validate::PART_MAX;

/// The most bytes of one encoded dirty map that go with a seal.
pub(super) const SEALED_MAP_MAX: usize = 4 << 20;

/// The source's side of the transfer, for one attempt.
#[derive(Default)]
pub(super) struct MapTransfer {
    /// The maps as they were when their latest parts were made.
    covered: BTreeMap<NodeId, DirtyBlocks>,
    unsent: VecDeque<MapPart>,
    awaits_answer: bool,
    pub(super) has_begun: bool,
}

impl MapTransfer {
    pub(super) fn is_idle(&self) -> bool {
        self.unsent.is_empty() && !self.awaits_answer
    }

    /// Those of the `dirty` blocks of `absent` that no part has covered, if any part has been made.
    pub(super) fn rest_of(&self, absent: NodeId, dirty: &DirtyBlocks) -> Option<DirtyBlocks> {
        self.covered.get(&absent).map(|covered| dirty.without(covered))
    }

    /// Queues parts for each map whose rest is too large to go with a seal.
    pub(super) fn plan(&mut self, durable: &DurableReplica, joiner: NodeId) {
        self.has_begun = true;
        for (&absent, dirty_log) in durable.dirty_logs.iter().filter(|(it, _)| **it != joiner) {
            let rest = self.rest_of(absent, &dirty_log.dirty);
            if rest.as_ref().unwrap_or(&dirty_log.dirty).encoded_len() <= SEALED_MAP_MAX {
                continue;
            }
            let mut is_first = rest.is_none();
            let mut rest = rest.unwrap_or_else(|| dirty_log.dirty.clone());
            while !rest.is_empty() {
                let blocks = rest.take_front(PART_MAX as usize);
                let is_first = std::mem::take(&mut is_first);
                self.unsent.push_back(MapPart { absent, is_first, blocks });
            }
            self.covered.insert(absent, dirty_log.dirty.clone());
        }
    }

    /// The next part to send, once the joiner has stored the last.
    pub(super) fn next_part(&mut self) -> Option<MapPart> {
        let part = self.unsent.pop_front_if(|_| !self.awaits_answer)?;
        self.awaits_answer = true;
        Some(part)
    }

    pub(super) fn handle_stored(&mut self) {
        self.awaits_answer = false;
    }
}
