//! How far a gateway has had writes acknowledged, which its driver keeps on disk.
//!
//! The point shows a member that its disk has gone back, even if the witness's has too. No write waits
//! for it to be saved, so a gateway that crashes forgets its last second.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::shards::Shards;
use crate::connections::Connections;
use crate::types::config::LogPoint;
use crate::types::ids::{GroupId, NodeId, Peer, ShardIndex};
use crate::types::layout::Placement;
use crate::types::time::Instant;
use crate::wire::message::GroupMessage;

const SAVE_PERIOD: Duration = Duration::from_secs(1);

/// The furthest write of each shard that a gateway has had acknowledged, and by which node.
pub type Acknowledged = BTreeMap<(GroupId, ShardIndex), (LogPoint, NodeId)>;

#[derive(Default)]
pub(super) struct SavedPoints {
    pub(super) all: Acknowledged,
    next_scan: Instant,
    /// The shards whose points an earlier run has saved. Any other is in use, and tells its copies itself.
    inherited: BTreeSet<(GroupId, ShardIndex)>,
    /// Their copies, which are kept connected and are told the points whether or not a host uses them.
    copies: BTreeMap<GroupId, Vec<Placement>>,
}

impl SavedPoints {
    pub(super) fn inheriting(all: Acknowledged) -> SavedPoints {
        SavedPoints { inherited: all.keys().copied().collect(), all, ..SavedPoints::default() }
    }

    pub(super) fn set_placements(
        &mut self,
        now: Instant,
        connections: &mut Connections,
        group: GroupId,
        placements: &[Placement],
    ) {
        let has_point = |it: &Placement| self.inherited.contains(&(group, it.shard));
        let copies = Vec::from_iter(placements.iter().copied().filter(has_point));
        for copy in &copies {
            connections.dial(now, Peer::Node(copy.node));
            self.tell(connections, group, *copy);
        }
        for copy in self.copies.insert(group, copies).unwrap_or_default() {
            connections.release(now, Peer::Node(copy.node));
        }
    }

    /// Called when `node` has connected.
    pub(super) fn greet(&self, connections: &mut Connections, node: NodeId) {
        for (group, copies) in &self.copies {
            for copy in copies.iter().filter(|it| it.node == node) {
                self.tell(connections, *group, *copy);
            }
        }
    }

    fn tell(&self, connections: &mut Connections, group: GroupId, copy: Placement) {
        if let Some(&(point, _)) = self.all.get(&(group, copy.shard)) {
            let message = GroupMessage::Acknowledged(copy.shard, point);
            connections.send(Peer::Node(copy.node), group, message);
        }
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
        let mut has_changed = false;
        for (id, shard) in shards.all().filter(|((group, _), _)| !is_gone(*group)) {
            if let Some(point) = shard.acknowledged() {
                has_changed |= self.all.insert(id, point) != Some(point);
            }
        }
        has_changed.then(|| {
            self.all.retain(|(group, _), _| !is_gone(*group));
            self.all.clone()
        })
    }
}
