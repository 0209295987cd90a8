//! How far a gateway has had writes acknowledged, which its driver keeps on disk.
//!
//! The point shows a member that its disk has gone back, even if the witness's has too. No write waits
//! for it to be saved, so a gateway that crashes forgets its last second.

use std::collections::BTreeMap;
use std::time::Duration;

use super::shards::Shards;
use crate::types::config::LogPoint;
use crate::types::ids::{GroupId, ShardIndex};
use crate::types::time::Instant;

const SAVE_PERIOD: Duration = Duration::from_secs(1);

/// The furthest write of each shard that a gateway has had acknowledged.
pub type Acknowledged = BTreeMap<(GroupId, ShardIndex), LogPoint>;

#[derive(Default)]
pub(super) struct SavedPoints {
    pub(super) all: Acknowledged,
    next_scan: Instant,
}

impl SavedPoints {
    /// Returns all the points if one has changed, without those of groups that are no longer `known`.
    pub(super) fn scan(
        &mut self,
        now: Instant,
        shards: &mut Shards,
        known: impl Fn(GroupId) -> bool,
    ) -> Option<Acknowledged> {
        if now < self.next_scan {
            return None;
        }
        self.next_scan = now + SAVE_PERIOD;
        let mut has_changed = false;
        for (id, shard) in shards.all() {
            if let Some(point) = shard.acknowledged {
                has_changed |= self.all.insert(id, point) != Some(point);
            }
        }
        has_changed.then(|| {
            self.all.retain(|(group, _), _| known(*group));
            self.all.clone()
        })
    }
}
