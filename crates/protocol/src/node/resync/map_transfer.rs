//! Passing the dirty maps of other absent replicas on to a joiner, which may become their source.
//!
//! Without such a map the joiner would have to compare images, and a comparison cannot tell that a
//! block which the source has lost is still current at the absent replica. A small map goes with the
//! seal. A large one is sent in parts before the shard is frozen, and only the blocks that have become
//! dirty since then go with the seal.
//!
//! The log's last writes of shared volumes grow with use too, and are passed on in the same way.

use std::collections::{BTreeMap, VecDeque};

use crate::dirty::MapPart;
use crate::dirty::blocks::DirtyBlocks;
use crate::log::Log;
use crate::log::fence::LastWritesEdit;
use crate::node::durable_state::DurableReplica;
use crate::types::ids::NodeId;
use crate::types::validate::PART_MAX;
use crate::wire::message::ResyncMessage;

/// The most bytes of one encoded dirty map that go with a seal.
pub(super) const SEALED_MAP_MAX: usize = 4 << 20;

/// The most items of last writes that are sent while the shard is frozen, and in one part before that.
const SEALED_ITEMS_MAX: usize = 1 << 18;
const PART_ITEMS: usize = 1 << 14;

/// The source's side of the transfer, for one attempt.
#[derive(Default)]
pub(super) struct MapTransfer {
    /// The maps as they were when their latest parts were made.
    covered: BTreeMap<NodeId, DirtyBlocks>,
    /// The last writes as they were when their latest parts were made.
    last_writes: Option<Box<Log>>,
    unsent: VecDeque<ResyncMessage>,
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
        let dirty_logs = durable.dirty_logs_in_format();
        for (&absent, dirty_log) in dirty_logs.iter().filter(|(it, _)| **it != joiner) {
            let rest = self.rest_of(absent, &dirty_log.dirty);
            if rest.as_ref().unwrap_or(&dirty_log.dirty).encoded_len() <= SEALED_MAP_MAX {
                continue;
            }
            let mut is_first = rest.is_none();
            let mut rest = rest.unwrap_or_else(|| dirty_log.dirty.clone());
            while !rest.is_empty() {
                let blocks = rest.take_front(PART_MAX as usize);
                let is_first = std::mem::take(&mut is_first);
                let part = Box::new(MapPart { absent, is_first, blocks });
                self.unsent.push_back(ResyncMessage::MapPart(part));
            }
            self.covered.insert(absent, dirty_log.dirty.clone());
        }
    }

    /// Queues parts for the last writes of `log`, if too many have changed to go with a seal.
    pub(super) fn plan_last_writes(&mut self, log: &Log) {
        let edits = log.last_writes_beyond(self.last_writes.as_deref().unwrap_or(&Log::default()));
        if edits.iter().map(LastWritesEdit::items).sum::<usize>() <= SEALED_ITEMS_MAX {
            return;
        }
        self.last_writes.get_or_insert_default().edit_last_writes(&edits);
        let (mut edits, mut part, mut items) = (edits.into_iter(), Vec::new(), 0);
        while let Some(edit) = edits.next() {
            items += edit.items();
            part.push(edit);
            if items >= PART_ITEMS || edits.len() == 0 {
                items = 0;
                self.unsent.push_back(ResyncMessage::LastWrites(std::mem::take(&mut part)));
            }
        }
    }

    pub(super) fn has_last_writes(&self) -> bool {
        self.last_writes.is_some()
    }

    /// What must be sent just before the seal, if last writes have been sent in parts.
    pub(super) fn rest_of_last_writes(&self, log: &Log) -> Option<ResyncMessage> {
        Some(ResyncMessage::LastWrites(log.last_writes_beyond(self.last_writes.as_ref()?)))
    }

    /// The next part to send, once the joiner has stored the last.
    pub(super) fn next_part(&mut self) -> Option<ResyncMessage> {
        let part = self.unsent.pop_front_if(|_| !self.awaits_answer)?;
        self.awaits_answer = true;
        Some(part)
    }

    pub(super) fn handle_stored(&mut self) {
        self.awaits_answer = false;
    }
}
