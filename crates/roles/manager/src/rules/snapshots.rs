//! Brings the catalog's snapshots into line with those that the shards report, and chooses the one that
//! gives way when a node runs out of space.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinsite_api::Name;
use twinsite_api::admin::{SnapshotState, SnapshotView};
use twinsite_api::words::{size, some_of};
use twinsite_protocol::types::ids::NodeId;
use twinsite_protocol::types::snapshot::SnapshotMark;
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};

use super::revisions;
use crate::catalog::{Group, Phase, Snapshot};
use crate::clock;
use crate::error::Error;
use crate::state::State;

/// An order that has not been carried out after this long is withdrawn. Its command has failed by then.
const ORDER_LIFE: Duration = Duration::from_secs(60);

/// `status` warns once less than one part in so many of a disk is free.
const WARNING_PARTS: u64 = 10;

/// The copies that served in the group's present timeline when they last reported.
fn serving<'a>(state: &'a State, group: &'a Group) -> Vec<&'a ReplicaStatus> {
    let timeline = state.config(group.id).map(|config| config.id.timeline);
    let is_current = |copy: &&ReplicaStatus| {
        copy.state == ReplicaState::Serving
            && copy.config.as_ref().map(|it| it.id.timeline) == timeline
    };
    state.reports.copies(group).map(|copy| copy.status).filter(is_current).collect()
}

/// Whether each of the snapshot's shards has it in one of these copies.
fn is_whole_in(copies: &[&ReplicaStatus], snapshot: &Snapshot, mark: SnapshotMark) -> bool {
    let holders = copies.iter().filter(|copy| copy.snapshots.contains(&mark));
    snapshot.shards.is_subset(&holders.map(|copy| copy.placement.shard).collect())
}

/// The instant at which any shard has carried the order out.
pub(crate) fn first_mark(
    state: &State,
    group: &Group,
    snapshot: &Snapshot,
) -> Option<SnapshotMark> {
    let mut marks = serving(state, group).into_iter().flat_map(|copy| &copy.snapshots);
    marks.find(|mark| mark.order == snapshot.order).copied()
}

/// Returns the group's next record, if the reports call for one.
pub(super) fn follow(state: &State, group: &Group) -> Option<Group> {
    let mut copies = state.reports.copies(group);
    if group.snapshots.is_empty() && copies.all(|copy| copy.status.snapshots.is_empty()) {
        return None;
    }
    let serving = serving(state, group);
    let is_forgotten = |snapshot: &Snapshot| is_forgotten(state, group, snapshot);
    let ordered = group.ordered_snapshot();
    let taken = ordered.and_then(|it| {
        first_mark(state, group, it).filter(|mark| is_whole_in(&serving, it, *mark))
    });
    let overdue = ordered.filter(|it| {
        let is_heard = it.shards.is_subset(&serving.iter().map(|it| it.placement.shard).collect());
        taken.is_none() && is_heard && is_overdue(it) && group.rollback_under_way().is_none()
    });
    let unlisted = unlisted(group, &serving);
    let is_given_up = |it: &Snapshot| is_given_up(group, &serving, it);
    let is_news = taken.is_some()
        || overdue.is_some()
        || !unlisted.is_empty()
        || group.snapshots.iter().any(|it| it.is_given_up != is_given_up(it));
    if !(is_news || group.snapshots.iter().any(is_forgotten))
        || !revisions::is_current(state, group)
    {
        return None;
    }
    let mut next = revisions::raised(group);
    overdue.into_iter().for_each(|snapshot| next.delete_snapshot(snapshot.order));
    for snapshot in &mut next.snapshots {
        snapshot.is_given_up = is_given_up(snapshot);
        if let Some(mark) = taken.filter(|mark| mark.order == snapshot.order) {
            snapshot.phase = Phase::Taken(mark.id);
        }
    }
    next.snapshots.retain(|snapshot| !is_forgotten(snapshot));
    let ordered_in = next.revision;
    next.snapshots.extend(unlisted.into_iter().map(|it| Snapshot { ordered_in, ..it }));
    Some(next)
}

pub(super) fn is_overdue(snapshot: &Snapshot) -> bool {
    Duration::from_millis(clock::wall_time().0.abs_diff(snapshot.ordered_at.0)) > ORDER_LIFE
}

/// Whether some shard of the snapshot has copies among these, and none that has it.
fn is_lost(copies: &[&ReplicaStatus], snapshot: &Snapshot, mark: SnapshotMark) -> bool {
    snapshot.shards.iter().any(|shard| {
        let mut copies = copies.iter().filter(|it| it.placement.shard == *shard).peekable();
        copies.peek().is_some() && copies.all(|copy| !copy.snapshots.contains(&mark))
    })
}

/// A report of an older layout may be from before the snapshot.
fn is_given_up(group: &Group, serving: &[&ReplicaStatus], snapshot: &Snapshot) -> bool {
    snapshot.mark().is_some_and(|mark| {
        let current = serving.iter().copied().filter(|it| it.layout_revision >= group.revision);
        !is_whole_in(serving, snapshot, mark)
            && (snapshot.is_given_up || is_lost(&Vec::from_iter(current), snapshot, mark))
    })
}

/// Whether every copy has been told of the snapshot's deletion, and none has it.
fn is_forgotten(state: &State, group: &Group, snapshot: &Snapshot) -> bool {
    let Phase::DeletedIn(revision) = snapshot.phase else { return false };
    let copies = state.reports.copies(group).map(|copy| copy.status).filter(|copy| {
        copy.layout_revision >= revision
            && copy.state == ReplicaState::Serving
            && copy.snapshots.iter().all(|mark| mark.order != snapshot.order)
    });
    copies.count() == group.holders().count()
}

/// Records for the snapshots that the shards have and the catalog has forgotten. Nodes know no names.
fn unlisted(group: &Group, serving: &[&ReplicaStatus]) -> Vec<Snapshot> {
    if !group.shards().all(|shard| serving.iter().any(|copy| copy.placement.shard == shard)) {
        return Vec::new();
    }
    let mut known = BTreeSet::from_iter(group.snapshots.iter().map(|snapshot| snapshot.order));
    let marks = serving.iter().flat_map(|copy| &copy.snapshots);
    let record = |mark: &SnapshotMark| {
        let holders = serving.iter().filter(|copy| copy.snapshots.contains(mark));
        Snapshot {
            name: format!("found-{:016x}", mark.order.0).parse().expect("the name is valid"),
            order: mark.order,
            before_rollback_to: None,
            is_given_up: false,
            ordered_at: Default::default(),
            ordered_in: group.revision,
            shards: holders.map(|copy| copy.placement.shard).collect(),
            phase: Phase::Taken(mark.id),
        }
    };
    marks.filter(|mark| known.insert(mark.order)).map(record).collect()
}

/// Whether a copy in service has the snapshot.
pub(crate) fn is_served(state: &State, group: &Group, snapshot: &Snapshot) -> bool {
    state.reports.copies(group).filter(|copy| copy.is_fresh(state.now)).any(|copy| {
        copy.status.state == ReplicaState::Serving
            && copy.status.snapshots.iter().any(|mark| mark.order == snapshot.order)
    })
}

pub(crate) fn views(state: &State, group: &Group) -> Vec<SnapshotView> {
    let serving = serving(state, group);
    let view = |snapshot: &Snapshot| SnapshotView {
        name: snapshot.name.clone(),
        group: group.name.clone(),
        before_rollback_to: snapshot.before_rollback_to.clone(),
        clones: group.clones_of(snapshot.order).map(|it| it.name.clone()).collect(),
        created: Some(snapshot.ordered_at).filter(|at| at.0 > 0).map(clock::rfc3339),
        state: match snapshot.mark() {
            None => SnapshotState::Creating,
            Some(mark) if is_lost(&serving, snapshot, mark) => SnapshotState::GivenUp,
            Some(_) => SnapshotState::Ready,
        },
        used_bytes: snapshot.mark().map_or(0, |mark| state.used_by_snapshot(group, mark.id)),
    };
    group.kept_snapshots().map(view).collect()
}

/// The snapshots that would be given up if these copies were promoted.
pub(super) fn lacking_from(group: &Group, copies: &[&ReplicaStatus]) -> Vec<Name> {
    let is_lacked = |it: &&Snapshot| it.mark().is_some_and(|mark| !is_whole_in(copies, it, mark));
    group.snapshots.iter().filter(is_lacked).map(|snapshot| snapshot.name.clone()).collect()
}

pub(crate) fn require_deletable(group: &Group, snapshot: &Snapshot) -> Result<(), Error> {
    let rollback = group.rollback_under_way().map(|it| &it.order);
    let clones = Vec::from_iter(group.clones_of(snapshot.order).map(|it| it.name.as_str()));
    if rollback.is_some_and(|it| [it.keeps, it.to.order].contains(&snapshot.order)) {
        Err(Error::RollbackUnderWay(group.name.clone()))
    } else if !clones.is_empty() {
        let (group, snapshot) = (group.name.clone(), snapshot.name.clone());
        Err(Error::SnapshotHasClones { group, snapshot, clones: some_of(clones.into_iter()) })
    } else {
        Ok(())
    }
}

pub(crate) fn oldest_deletable(group: &Group) -> Option<&Snapshot> {
    group.kept_snapshots().find(|it| require_deletable(group, it).is_ok())
}

/// The members' disks on which the group's snapshots hold data, with how much.
fn held_on_disks(state: &State, group: &Group) -> impl Iterator<Item = (NodeId, u64)> {
    let members = state.config(group.id).filter(|_| oldest_deletable(group).is_some());
    let mut disks = BTreeMap::<NodeId, u64>::new();
    for member in members.into_iter().flat_map(|config| &config.members) {
        let held = disks.entry(member.node.disk()).or_default();
        *held = held.saturating_add(state.usage.of_snapshots(member.node, group.id));
    }
    disks.into_iter().filter(|(disk, held)| *held > 0 && state.reports.hears(*disk, state.now))
}

pub(super) fn warnings(state: &State, group: &Group) -> impl Iterator<Item = String> {
    let is_short = |(node, _): &(NodeId, u64)| {
        state
            .reports
            .disk(*node)
            .is_some_and(|it| it.free_bytes < it.capacity_bytes / WARNING_PARTS)
    };
    held_on_disks(state, group).filter(is_short).map(|(node, held)| {
        format!(
            "{} is short of space, and the group's snapshots hold {} there; the oldest are deleted \
             once it has none free, so make room, or choose from `twinsite snapshot list`",
            state.fleet.name(node),
            size(held)
        )
    })
}

/// For each member's disk that has no space free and is freeing none, the group whose snapshots hold
/// the most there.
pub(crate) fn giving_way(state: &State) -> Vec<(NodeId, &Group)> {
    let is_full = |node: NodeId| {
        state.reports.disk(node).is_some_and(|disk| disk.free_bytes == 0)
            && !state.usage.is_freeing(node)
    };
    let mut all = Vec::from_iter(state.wanted.groups().flat_map(|group| {
        held_on_disks(state, group).filter(|(node, _)| is_full(*node)).map(move |it| (it, group))
    }));
    all.sort_by_key(|&((node, held), _)| (node, Reverse(held)));
    all.dedup_by_key(|((node, _), _)| *node);
    all.into_iter().map(|((node, _), group)| (node, group)).collect()
}
