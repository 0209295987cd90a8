//! How far a gateway has had writes acknowledged, which its driver keeps on disk.
//!
//! The point shows a member that its disk has gone back, even if the witness's has too. No write waits
//! for it to be saved, so a gateway that crashes forgets its last second.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::shards::Shards;
use crate::types::config::LogPoint;
use crate::types::ids::{GroupId, NodeId, ShardIndex};
use crate::types::time::Instant;

const SAVE_PERIOD: Duration = Duration::from_secs(1);

/// The furthest write of each shard that a gateway has had acknowledged, and by which node.
pub type Acknowledged = BTreeMap<(GroupId, ShardIndex), (LogPoint, NodeId)>;

#[derive(Default)]
pub(super) struct SavedPoints {
    pub(super) all: Acknowledged,
    has_changed: bool,
    next_scan: Instant,
}

impl SavedPoints {
    pub(super) fn forget_commits_of(&mut self, removed: &BTreeSet<NodeId>) {
        let count = self.all.len();
        self.all.retain(|_, (_, node)| !removed.contains(node));
        self.has_changed |= self.all.len() < count;
    }

    /// Returns all the points if one has changed, without those of groups that are gone. Nothing is known
    /// of a group that no host has used in this run, so its points stay.
    pub(super) fn scan(
        &mut self,
        now: Instant,
        shards: &mut Shards,
        is_gone: impl Fn(GroupId) -> bool,
    ) -> Option<Acknowledged> {
        if now < self.next_scan {
            return None;
        }
        self.next_scan = now + SAVE_PERIOD;
        for (id, shard) in shards.all().filter(|((group, _), _)| !is_gone(*group)) {
            if let Some(point) = shard.acknowledged() {
                self.has_changed |= self.all.insert(id, point) != Some(point);
            }
        }
        std::mem::take(&mut self.has_changed).then(|| {
            self.all.retain(|(group, _), _| !is_gone(*group));
            self.all.clone()
        })
    }
}
