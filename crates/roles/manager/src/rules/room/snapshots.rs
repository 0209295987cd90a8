//! Chooses the snapshots that are deleted for their space: the oldest of those whose schedules allow it.
//!
//! Nothing tells what a deletion will free, or what another program will take. So it deletes, waits
//! and looks again.

use std::collections::BTreeMap;

use twinsite_api::words::size;
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::types::snapshot::SnapshotMark;

use super::Needed;
use super::shortage::{Copy, Disk, takes_orders};
use crate::catalog::Group;
use crate::rules::capacity::sum;
use crate::rules::schedules;
use crate::state::State;

/// `status` warns once less than one part in so many of a disk is free.
const WARNING_PARTS: u64 = 10;

/// The snapshots of one round. Each round that leaves nothing free is followed by one of twice the
/// size, since writes wait for only a few seconds.
pub(super) type Batch = Vec<(GroupId, SnapshotMark)>;

pub(super) fn choose(disk: &Disk, needed: &mut Needed) {
    if !disk.wants_snapshots() {
        return;
    }
    let state = disk.state;
    let members = || disk.copies.iter().filter(|it| it.is_member && takes_orders(state, it.group));
    let last = state.room.batches.get(&disk.id).and_then(Option::as_deref).unwrap_or_default();
    let has_any_of_last = |Copy { group, placement, .. }: &Copy| {
        let mut marks = last.iter().filter(|it| it.0 == group.id).map(|it| it.1);
        marks.any(|mark| {
            group.snapshot_orders().deleted.contains(&mark.order)
                && state.usage.has_snapshot(placement.node, group.id, mark.id)
        })
    };
    if members().any(has_any_of_last) {
        needed.round.freeing_at.insert(disk.id, state.now);
        return;
    }
    let mut oldest_first =
        Vec::from_iter(members().flat_map(|Copy { group, placement, .. }| {
            let here = schedules::giving_way(state, group)
                .filter(|it| it.shards.contains(&placement.shard));
            here.filter_map(|it| Some((it.ordered_in, group.id, it.mark()?)))
        }));
    oldest_first.sort();
    oldest_first.dedup();
    let chosen = oldest_first.into_iter().take((2 * last.len()).max(1));
    let batch = Batch::from_iter(chosen.map(|(_, group, mark)| (group, mark)));
    for (group, mark) in &batch {
        needed.snapshots.entry(*group).or_default().insert(mark.order, disk.name());
        needed.round.freeing_at.insert(disk.id, state.now);
    }
    needed.round.batches.insert(disk.id, Some(batch));
}

pub(crate) fn warnings(state: &State, group: &Group) -> impl Iterator<Item = String> {
    let config = state.config(group.id).filter(|_| !group.snapshots.is_empty());
    let mut short_disks = BTreeMap::<_, u64>::new();
    for node in config.into_iter().flat_map(|config| &config.members).map(|it| it.node) {
        let disk = state.reports.disk(node.disk()).filter(|_| state.reports.hears(node, state.now));
        if disk.is_some_and(|it| it.free_bytes < it.capacity_bytes / WARNING_PARTS) {
            let marks = group.snapshots.iter().filter_map(|it| it.mark());
            let held = short_disks.entry(node.disk()).or_default();
            *held =
                sum(marks.map(|it| state.usage.of_snapshot(node, group.id, it.id)).chain([*held]));
        }
    }
    let outlook = match group.schedules.values().any(|it| it.rule.gives_way) {
        true => "the oldest that their schedules let give way are deleted",
        false => "writes fail or its copy leaves, since no snapshot gives way",
    };
    short_disks.into_iter().filter(|(_, held)| *held > 0).map(move |(node, held)| {
        format!(
            "{} is short of space, and the group's snapshots hold {} there; once it has none free, \
             {outlook}, so make room, or choose from `twinsite snapshot list`",
            state.fleet.name(node),
            size(held)
        )
    })
}
