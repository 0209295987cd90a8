//! How far a gateway has had writes acknowledged, which its driver keeps on disk.
//!
//! The point shows a member that its disk has gone back, even if the witness's has too. So a commit is
//! held until the driver has answered a save that covers it. A save begins at once, unless
//! [`SAVES_MAX`] are under way. The driver answers them in order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::ShardId;
use super::shard::{Context, Shard};
use super::shards::{Shards, Slot};
use crate::types::config::{LogPoint, Timeline};
use crate::types::ids::{GroupId, NodeId, Peer, ShardIndex};
use crate::types::layout::Placement;
use crate::types::position::RequestId;
use crate::types::stages::NodeTimes;
use crate::types::time::Instant;
use crate::util::prefetch::prefetch;
use crate::util::tables::Map;
use crate::wire::message::GroupMessage;

/// The most saves that are under way at a time. The driver joins them, so one that waits here loses a turn of the disk.
const SAVES_MAX: usize = 64;

/// Most saves cover no more commits than this.
const BATCH_USUAL: usize = 8;

/// The furthest write of each shard that a gateway has had acknowledged, and by which node.
pub type Acknowledged = BTreeMap<(GroupId, ShardIndex), (LogPoint, NodeId)>;

/// Changes to [`Acknowledged`]. `None` drops a shard's point.
pub type PointChanges = Vec<((GroupId, ShardIndex), Option<(LogPoint, NodeId)>)>;

/// A node's word that a part has committed. The part stays pending until the commit is released.
pub(super) struct Commit {
    pub(super) shard: Slot,
    pub(super) request: RequestId,
    pub(super) timeline: Timeline,
    pub(super) arrived: Instant,
    /// The end of the node's lease as it was then. A later heartbeat says nothing about this commit.
    pub(super) leased_until: Instant,
    /// From the last sending of the part until then.
    pub(super) took: Duration,
    pub(super) times: NodeTimes,
}

#[derive(Default)]
pub(super) struct SavedPoints {
    /// What the driver has been told to save.
    pub(super) all: Map<ShardId, (LogPoint, NodeId)>,
    /// The shards whose points may differ from those.
    changed: Vec<Slot>,
    /// The groups that have been seen to lose their last volume. Their points go with the next save.
    /// Nothing is known of a group that no host has used in this run, so its points stay.
    emptied: BTreeSet<GroupId>,
    /// The commits that each save under way covers, and those that wait for the next. The driver's
    /// bound on requests bounds both.
    saving: VecDeque<Vec<Commit>>,
    unsaved: Vec<Commit>,
    /// The shards whose points an earlier run has saved. Any other is in use, and tells its copies itself.
    inherited: BTreeSet<ShardId>,
    /// Their copies, which are kept connected and are told the points whether or not a host uses them.
    copies: BTreeMap<GroupId, Vec<Placement>>,
}

impl SavedPoints {
    pub(super) fn inheriting(all: Acknowledged) -> SavedPoints {
        let inherited = all.keys().copied().collect();
        SavedPoints { inherited, all: all.into_iter().collect(), ..SavedPoints::default() }
    }

    pub(super) fn set_placements(
        &mut self,
        now: Instant,
        context: &mut Context,
        group: GroupId,
        placements: &[Placement],
    ) {
        match placements.is_empty() {
            true => self.emptied.insert(group),
            false => self.emptied.remove(&group),
        };
        let has_point = |it: &Placement| self.inherited.contains(&(group, it.shard));
        let copies = Vec::from_iter(placements.iter().copied().filter(has_point));
        for copy in &copies {
            context.connections.dial_calmly(now, Peer::Node(copy.node));
            self.tell(context, group, *copy);
        }
        for copy in self.copies.insert(group, copies).unwrap_or_default() {
            context.connections.release_calmly(now, Peer::Node(copy.node));
        }
    }

    /// Called when `node` has connected.
    pub(super) fn greet(&self, context: &mut Context, node: NodeId) {
        for (group, copies) in &self.copies {
            for copy in copies.iter().filter(|it| it.node == node) {
                self.tell(context, *group, *copy);
            }
        }
    }

    fn tell(&self, context: &mut Context, group: GroupId, copy: Placement) {
        if let Some(&(point, _)) = self.all.get(&(group, copy.shard)) {
            let message = GroupMessage::Acknowledged(copy.shard, point);
            context.passes.show_all(&mut context.connections, copy.node, (group, copy.shard));
            context.connections.send(Peer::Node(copy.node), group, message);
        }
    }

    pub(super) fn hold(&mut self, shard: &mut Shard, commit: Commit) {
        self.note_change(shard);
        self.unsaved.push(commit);
    }

    pub(super) fn note_change(&mut self, shard: &mut Shard) {
        if !std::mem::replace(&mut shard.marks.has_new_point, true) {
            self.changed.push(shard.marks.slot);
            if let Some((id, point)) = self.all.get_index(shard.marks.point) {
                prefetch(id);
                prefetch(point);
            }
        }
    }

    /// Returns what the driver is to save, unless too many saves are under way or nothing waits for one.
    pub(super) fn start_save(&mut self, shards: &mut Shards) -> Option<PointChanges> {
        if self.saving.len() == SAVES_MAX || self.changed.is_empty() {
            return None;
        }
        let mut changes = PointChanges::with_capacity(self.changed.len());
        for slot in self.changed.drain(..) {
            let shard = &mut shards[slot];
            shard.marks.has_new_point = false;
            let (id, Some(point)) = (shard.id(), shard.acknowledged()) else { continue };
            let before;
            (shard.marks.point, before) = match self.all.get_index_mut(shard.marks.point) {
                Some((of, it)) if *of == id => {
                    (shard.marks.point, Some(std::mem::replace(it, point)))
                }
                _ => self.all.insert_full(id, point),
            };
            if before != Some(point) {
                changes.push((id, Some(point)));
            }
        }
        if changes.is_empty() && self.unsaved.is_empty() {
            return None;
        }
        if !self.emptied.is_empty() {
            let emptied = std::mem::take(&mut self.emptied);
            let dropped = self.all.extract_if(.., |(group, _), _| emptied.contains(group));
            changes.extend(dropped.map(|(id, _)| (id, None)));
        }
        let next = Vec::with_capacity(BATCH_USUAL);
        self.saving.push_back(std::mem::replace(&mut self.unsaved, next));
        Some(changes)
    }

    /// Returns the commits that the oldest save has covered.
    pub(super) fn finish_save(&mut self) -> Vec<Commit> {
        self.saving.pop_front().expect("the driver answers each save once")
    }
}
