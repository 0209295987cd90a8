//! Chooses what gives way when a node is short of space: first deleted volumes, and then snapshots.

use std::collections::{BTreeMap, BinaryHeap, HashMap};

use twinsite_api::words::size;
use twinsite_protocol::types::ids::{GroupId, NodeId, VolumeId};
use twinsite_protocol::types::snapshot::SnapshotOrder;
use twinsite_protocol::types::status::ResyncState;

use super::health::GroupHealth;
use super::{capacity, erasure};
use crate::catalog::Group;
use crate::state::State;

/// `status` warns once less than one part in so many of a disk is free.
const WARNING_PARTS: u64 = 10;

/// What has to give way, each with the name of the node that needs the space.
#[derive(Default)]
pub(crate) struct Needed {
    pub volumes: HashMap<VolumeId, String>,
    pub snapshots: HashMap<GroupId, BTreeMap<SnapshotOrder, String>>,
}

pub(crate) fn needed(state: &State) -> Needed {
    let volumes = deleted_volumes(state);
    let snapshots = if volumes.is_empty() { snapshots_giving_way(state) } else { HashMap::new() };
    Needed { volumes, snapshots }
}

/// The deleted volumes with data on a node that is filling, or has no room for a resync. They all go,
/// since whoever deleted them to make room expects all of that room.
fn deleted_volumes(state: &State) -> HashMap<VolumeId, String> {
    let short = std::cell::LazyCell::new(|| short_disks(state));
    let mut needed = HashMap::new();
    for group in state.wanted.groups() {
        for (volume, _) in group.kept_volumes().filter(|(it, _)| erasure::may_purge_unasked(state, group, it)) {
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

/// The members' disks that are short of space, with how much each snapshot of the group holds there.
fn held_on_disks(
    state: &State,
    group: &Group,
    is_short: impl Fn(NodeId) -> bool,
) -> BTreeMap<NodeId, Vec<u64>> {
    let config = state.config(group.id).filter(|_| !group.snapshots.is_empty());
    let members = config.into_iter().flat_map(|config| &config.members).map(|it| it.node);
    let mut disks = BTreeMap::new();
    for node in
        members.filter(|it| is_short(it.disk()) && state.reports.hears(it.disk(), state.now))
    {
        let sums = disks.entry(node.disk()).or_insert_with(|| vec![0_u64; group.snapshots.len()]);
        for (sum, snapshot) in sums.iter_mut().zip(&group.snapshots) {
            let held =
                snapshot.mark().map_or(0, |it| state.usage.of_snapshot(node, group.id, it.id));
            *sum = sum.saturating_add(held);
        }
    }
    disks.retain(|_, sums| sums.iter().any(|held| *held > 0));
    disks
}

pub(super) fn warnings(state: &State, group: &Group) -> impl Iterator<Item = String> {
    let is_short = |node| {
        state.reports.disk(node).is_some_and(|it| it.free_bytes < it.capacity_bytes / WARNING_PARTS)
    };
    held_on_disks(state, group, is_short).into_iter().map(|(node, held)| {
        format!(
            "{} is short of space, and the group's snapshots hold {} there; the oldest that are not \
             locked are deleted once it has none free, so make room, or choose from `twinsite \
             snapshot list`",
            state.fleet.name(node),
            size(held.into_iter().fold(0, u64::saturating_add))
        )
    })
}

/// How much a full disk is to get back at once: the 2% that hosts could still write, and some more.
fn wanted_bytes(capacity: u64) -> u64 {
    capacity / 50 + (capacity / 25).min(16 << 30)
}

/// On each member's disk that has no space free and is freeing none, the group whose snapshots hold the
/// most there loses its oldest, until they add up to enough. Only those count that may be deleted.
fn snapshots_giving_way(state: &State) -> HashMap<GroupId, BTreeMap<SnapshotOrder, String>> {
    let mut chosen = HashMap::<_, BTreeMap<_, _>>::new();
    for node in state.fleet.present() {
        let full = state
            .reports
            .disk(node.id)
            .filter(|it| it.free_bytes == 0 && !state.usage.is_freeing(node.id));
        let Some(mut wanted) = full.map(|disk| wanted_bytes(disk.capacity_bytes)) else { continue };
        let mut groups = BinaryHeap::from_iter(state.wanted.groups().filter_map(|group| {
            let held = held_on_disks(state, group, |it| it == node.id).remove(&node.id)?;
            let newest_first = group.snapshots.iter().zip(held).rev();
            let may_go = newest_first.filter(|(it, _)| {
                erasure::may_delete_unasked(state, group, it)
            });
            let may_go = Vec::from_iter(may_go.map(|(it, held)| (it.order, held)));
            let total = may_go.iter().map(|(_, held)| *held).fold(0, u64::saturating_add);
            GroupHealth::of(state, group).serves().then_some((total, group.id, may_go))
        }));
        while let Some((total, group, mut may_go)) =
            groups.pop().filter(|it| it.0 > 0 && wanted > 0)
        {
            let (oldest, held) = may_go.pop().expect("they hold something");
            chosen.entry(group).or_default().insert(oldest, node.name.clone());
            wanted = wanted.saturating_sub(held);
            groups.push((total.saturating_sub(held), group, may_go));
        }
    }
    chosen
}

/// Whether a node that has run out of space has yet to free some of what has been deleted.
pub(crate) fn is_being_made(state: &State) -> bool {
    state.fleet.present().any(|node| {
        state.reports.disk(node.id).is_some_and(|it| it.free_bytes == 0)
            && (state.usage.is_freeing(node.id) || state.usage.has_unwanted(node.id, state))
    })
}
