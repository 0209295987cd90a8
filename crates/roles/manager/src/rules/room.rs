//! Chooses what gives way when a node is short of space: first deleted volumes, and then snapshots.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use twinsite_api::words::size;
use twinsite_protocol::types::ids::{GroupId, NodeId, VolumeId};
use twinsite_protocol::types::status::ResyncState;

use super::{capacity, deleted, snapshots};
use crate::catalog::{Group, Snapshot};
use crate::state::State;

/// `status` warns once less than one part in so many of a disk is free.
const WARNING_PARTS: u64 = 10;

/// What has to give way, each with the name of the node that needs the space.
#[derive(Default)]
pub(crate) struct Needed {
    pub volumes: HashMap<VolumeId, String>,
    /// The groups that lose their [`first_to_go`].
    pub snapshots: HashMap<GroupId, String>,
}

pub(crate) fn needed(state: &State) -> Needed {
    let volumes = deleted_volumes(state);
    let snapshots = if volumes.is_empty() { groups_giving_way(state) } else { HashMap::new() };
    Needed { volumes, snapshots }
}

/// The deleted volumes with data on a node that is filling, or has no room for a resync. They all go,
/// since whoever deleted them to make room expects all of that room.
fn deleted_volumes(state: &State) -> HashMap<VolumeId, String> {
    let short = std::cell::LazyCell::new(|| short_disks(state));
    let mut needed = HashMap::new();
    for group in state.wanted.groups() {
        for (volume, _) in group.kept_volumes().filter(|(it, _)| deleted::may_purge(group, it)) {
            let (id, shard) = (volume.spec.id, volume.spec.shard);
            let mut copies = group.holders().filter(|it| it.shard == shard).map(|it| it.node);
            let node = copies.find(|node| short.contains(&node.disk()));
            let can_free_space = || {
                state.reports.serving_copies(group.id).any(|it| it.placement.shard == shard)
                    && (state.used_by_volume(group, volume) > Some(0)
                        || group.kept_snapshots().any(|it| it.has(volume)))
            };
            needed.extend(node.filter(|_| can_free_space()).map(|it| (id, state.fleet.name(it))));
        }
    }
    needed
}

fn short_disks(state: &State) -> Vec<NodeId> {
    let nodes = state.fleet.present().zip(capacity::nodes(state));
    let filling = nodes.filter(|(_, it)| it.filling || it.reporting && it.space.free_bytes == 0);
    let filling = filling.map(|(node, _)| node.id).filter(|it| state.reports.disk(*it).is_some());
    let copies = state.wanted.groups().flat_map(|group| state.reports.copies(group));
    let resyncs = copies.filter(|it| it.is_fresh(state.now)).flat_map(|it| &it.status.resyncs);
    let stuck = resyncs.filter(|it| matches!(it.state, ResyncState::NoRoom { .. }));
    filling.chain(stuck.map(|it| it.joiner.disk())).collect()
}

/// The group's oldest snapshot that may be deleted.
pub(crate) fn first_to_go(group: &Group) -> Option<&Snapshot> {
    let mut taken = group.snapshots.iter().filter(|it| it.mark().is_some());
    taken.find(|it| snapshots::require_deletable(group, it).is_ok())
}

/// The members' disks on which the chosen snapshots of the group hold data, with how much.
fn held_on_disks(
    state: &State,
    group: &Group,
    is_short: impl Fn(NodeId) -> bool,
    is_chosen: impl Fn(&Snapshot) -> bool,
) -> BTreeMap<NodeId, u64> {
    let config = state.config(group.id).filter(|_| !group.snapshots.is_empty());
    let members = config.into_iter().flat_map(|config| &config.members).map(|it| it.node);
    let mut disks = BTreeMap::<NodeId, u64>::new();
    for node in
        members.filter(|it| state.reports.hears(it.disk(), state.now) && is_short(it.disk()))
    {
        let marks = group.snapshots.iter().filter(|it| is_chosen(it)).filter_map(Snapshot::mark);
        let held = disks.entry(node.disk()).or_default();
        *held = marks
            .map(|it| state.usage.of_snapshot(node, group.id, it.id))
            .fold(*held, u64::saturating_add);
    }
    disks.retain(|_, held| *held > 0);
    disks
}

pub(super) fn warnings(state: &State, group: &Group) -> impl Iterator<Item = String> {
    let is_short = |node| {
        state.reports.disk(node).is_some_and(|it| it.free_bytes < it.capacity_bytes / WARNING_PARTS)
    };
    held_on_disks(state, group, is_short, |_| true).into_iter().map(|(node, held)| {
        format!(
            "{} is short of space, and the group's snapshots hold {} there; the oldest that are not \
             locked are deleted once it has none free, so make room, or choose from `twinsite \
             snapshot list`",
            state.fleet.name(node),
            size(held)
        )
    })
}

/// For each member's disk that has no space free and is freeing none, the group that holds the most
/// there in snapshots that may be deleted.
fn groups_giving_way(state: &State) -> HashMap<GroupId, String> {
    let is_full = |node: &NodeId| {
        state.reports.disk(*node).is_some_and(|disk| disk.free_bytes == 0)
            && !state.usage.is_freeing(*node)
    };
    let full = Vec::from_iter(state.fleet.present().map(|node| node.id).filter(is_full));
    let mut all = Vec::from_iter(state.wanted.groups().flat_map(|group| {
        let may_go = |it: &Snapshot| snapshots::require_deletable(group, it).is_ok();
        let disks = held_on_disks(state, group, |node| full.contains(&node), may_go);
        disks.into_iter().map(|(node, held)| (node, Reverse(held), group.id))
    }));
    all.sort_unstable();
    all.dedup_by_key(|(node, ..)| *node);
    all.into_iter().map(|(node, _, group)| (group, state.fleet.name(node))).collect()
}
