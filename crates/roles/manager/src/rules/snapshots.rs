//! Brings the catalog's snapshots into line with those that the shards report, and says which may
//! be deleted.

use std::collections::BTreeSet;
use std::time::Duration;

use twinsite_api::Name;
use twinsite_api::admin::{SnapshotState, SnapshotView};
use twinsite_protocol::types::ids::{ShardIndex, Site};
use twinsite_protocol::types::snapshot::SnapshotMark;
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};
use twinsite_protocol::types::time::WallTime;

use super::health::GroupHealth;
use super::{restores, revisions};
use crate::catalog::{Group, Phase, Snapshot, Volume};
use crate::clock;
use crate::state::State;

/// An order that has not been carried out after this long is withdrawn. Its command has failed by then.
const ORDER_LIFE: Duration = Duration::from_secs(60);

/// The copies that served in the group's present timeline when they last reported.
pub(super) fn serving<'a>(state: &'a State, group: &'a Group) -> Vec<&'a ReplicaStatus> {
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

/// A catalog that has forgotten when a volume was created takes it to be in every snapshot. The logs know.
pub(crate) fn may_have(state: &State, group: &Group, snapshot: &Snapshot, volume: &Volume) -> bool {
    let lacks_it = |mark| {
        state.reports.copies(group).any(|it| it.status.has_snapshot_without(mark, volume.spec.id))
    };
    snapshot.has(volume) && !snapshot.mark().is_some_and(lacks_it)
}

/// Whether a promotion has left nothing of the snapshot, so that its lock keeps nothing.
pub(super) fn is_gone(state: &State, group: &Group, snapshot: &Snapshot) -> bool {
    let serving = || serving(state, group);
    snapshot.is_given_up
        && snapshot.shards.is_subset(&serving().iter().map(|it| it.placement.shard).collect())
        && first_mark(state, group, snapshot).is_none()
}

/// The date of the snapshot's lock, if that keeps anything.
pub(super) fn lock(state: &State, group: &Group, snapshot: &Snapshot) -> Option<WallTime> {
    snapshot.lock(group, state.time()).filter(|_| !is_gone(state, group, snapshot))
}

/// Whether the volume can be cloned from the snapshot, or returned to it.
pub(crate) fn has_volume(
    state: &State,
    group: &Group,
    snapshot: &Snapshot,
    volume: &Volume,
) -> bool {
    may_have(state, group, snapshot, volume)
        && snapshot.shards.contains(&volume.spec.shard)
        && !restores::is_given_up(state, group, volume)
}

/// The shards that have the snapshot, if others lack it and have none of its volumes left. That is so
/// once a shard has started again without its lost volumes.
fn remaining_shards(
    group: &Group,
    serving: &[&ReplicaStatus],
    snapshot: &Snapshot,
) -> Option<BTreeSet<ShardIndex>> {
    let mark = snapshot.mark().filter(|mark| is_lost(serving, snapshot, *mark))?;
    let has_it = |shard: &ShardIndex| {
        serving.iter().any(|it| it.placement.shard == *shard && it.snapshots.contains(&mark))
    };
    let (remaining, others): (BTreeSet<_>, _) = snapshot.shards.iter().copied().partition(has_it);
    // An old record may have a volume in the wrong shard.
    let may_be_lacked = |it: &Volume| {
        it.unconfirmed || snapshot.is_newer_than(it) && others.contains(&it.spec.shard)
    };
    let is_listed = |id| group.volumes.iter().any(|it| it.spec.id == id);
    let mut held =
        serving.iter().filter(|it| others.contains(&it.placement.shard)).flat_map(|it| &it.volumes);
    let has_none_left = !group.volumes.iter().any(may_be_lacked) && held.all(|it| is_listed(it.0));
    (!remaining.is_empty() && has_none_left).then_some(remaining)
}

/// Whether each site has each shard's part of the snapshot, by its own report or as a member.
fn is_at_both_sites(state: &State, group: &Group, snapshot: &Snapshot) -> bool {
    let Some((mark, config)) = snapshot.mark().zip(state.config(group.id)) else { return false };
    let copies = || state.reports.copies(group).map(|copy| copy.status);
    let has_part = |site, shard| {
        let holders = copies().filter(|it| it.snapshots.contains(&mark)).map(|it| &it.placement);
        config.members.iter().chain(holders).any(|it| (it.site, it.shard) == (site, shard))
    };
    let has_all = |site| snapshot.shards.iter().all(|shard| has_part(site, *shard));
    !snapshot.is_given_up && Site::BOTH.into_iter().all(has_all)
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
    let is_forgotten = |it: &Snapshot| {
        is_forgotten(state, group, it) || it.unconfirmed && is_in_no_shard(group, &serving, it)
    };
    let is_confirmed = |it: &Snapshot| it.unconfirmed && first_mark(state, group, it).is_some();
    let ordered = group.ordered_snapshot();
    let taken = ordered.and_then(|it| {
        first_mark(state, group, it).filter(|mark| is_whole_in(&serving, it, *mark))
    });
    let overdue = ordered.filter(|it| {
        let is_heard = it.shards.is_subset(&serving.iter().map(|it| it.placement.shard).collect());
        let timeline = state.config(group.id).map(|config| config.id.timeline);
        let is_void = is_overdue(it) || it.timeline.is_some_and(|it| Some(it) != timeline);
        taken.is_none() && is_heard && is_void && group.rollback_under_way().is_none()
    });
    let unlisted = unlisted(state, group, &serving);
    let is_given_up = |it: &Snapshot| is_surely_given_up(group, &serving, it);
    let missed_lock = |it: &Snapshot| missed_lock(&serving, it, state.time().wall);
    let has_missed_a_lock = group.snapshots.iter().any(|it| missed_lock(it).is_some());
    let is_newly_mirrored = |it: &Snapshot| !it.is_mirrored && is_at_both_sites(state, group, it);
    let remaining_shards = |it: &Snapshot| remaining_shards(group, &serving, it);
    let is_news = taken.is_some()
        || group.snapshots.iter().any(|it| remaining_shards(it).is_some())
        || group.snapshots.iter().any(is_newly_mirrored)
        || group.snapshots.iter().any(is_confirmed)
        || has_missed_a_lock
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
        if let Some(shards) = remaining_shards(snapshot) {
            snapshot.shards = shards;
        }
        snapshot.is_given_up = is_given_up(snapshot);
        if let Some(mark) = taken.filter(|mark| mark.order == snapshot.order) {
            snapshot.phase = Phase::Taken(mark.id);
            if let Some(schedule) =
                snapshot.schedule.as_ref().and_then(|it| next.schedules.get_mut(it))
            {
                schedule.served_at = snapshot.ordered_at;
            }
        }
        snapshot.unconfirmed &= !is_confirmed(snapshot);
        snapshot.is_mirrored |= is_newly_mirrored(snapshot);
    }
    next.snapshots.retain(|snapshot| !is_forgotten(snapshot));
    let ordered_in = next.revision;
    // Nothing tells whether they are older than a deletion.
    if !unlisted.is_empty() {
        next.missed_restores.iter_mut().for_each(|it| it.listed_by = ordered_in);
        next.volumes
            .iter_mut()
            .flat_map(|it| &mut it.deleted)
            .for_each(|it| it.revision = ordered_in);
    }
    next.snapshots.extend(unlisted.into_iter().map(|it| Snapshot { ordered_in, ..it }));
    let mut names = BTreeSet::from_iter(next.kept_snapshots().map(|it| it.name.clone()));
    for snapshot in &mut next.snapshots {
        if let Some((until, mark)) = missed_lock(snapshot) {
            if snapshot.is_deleted() && !names.insert(snapshot.name.clone()) {
                snapshot.name = found_name(mark);
            }
            // The shards refuse a deletion that was ordered in ignorance of the lock, or in spite of it.
            (snapshot.locked_until, snapshot.phase) = (Some(until), Phase::Taken(mark.id));
            snapshot.lock_ends = snapshot.lock_ends.max(Some(group.count_at(until)));
        }
    }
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

/// Whether each of the snapshot's shards serves under the group's layout, and none has it.
fn is_in_no_shard(group: &Group, serving: &[&ReplicaStatus], snapshot: &Snapshot) -> bool {
    let current = serving.iter().filter(|it| it.layout_revision >= group.revision);
    snapshot.shards.is_subset(&current.map(|it| it.placement.shard).collect())
        && serving.iter().flat_map(|it| &it.snapshots).all(|it| it.order != snapshot.order)
}

/// A report of an older layout may be from before the snapshot.
fn is_surely_given_up(group: &Group, serving: &[&ReplicaStatus], snapshot: &Snapshot) -> bool {
    snapshot.mark().is_some_and(|mark| {
        let current = serving.iter().copied().filter(|it| it.layout_revision >= group.revision);
        !is_whole_in(serving, snapshot, mark)
            && (snapshot.is_given_up || is_lost(&Vec::from_iter(current), snapshot, mark))
    })
}

/// A lock that a log has, if it lasts longer than the catalog's, or the catalog has deleted the snapshot
/// before its date.
fn missed_lock(
    serving: &[&ReplicaStatus],
    snapshot: &Snapshot,
    now: WallTime,
) -> Option<(WallTime, SnapshotMark)> {
    let is_missed = |it| Some(it) > snapshot.locked_until || snapshot.is_deleted() && it > now;
    let logged = serving.iter().filter_map(|copy| {
        let until = copy.locks.get(&snapshot.order).filter(|it| is_missed(**it))?;
        Some((*until, *copy.snapshots.iter().find(|mark| mark.order == snapshot.order)?))
    });
    logged.max()
}

/// Whether each of the snapshot's shards has committed its lock.
pub(crate) fn is_lock_logged(state: &State, group: &Group, snapshot: &Snapshot) -> bool {
    let mut copies = serving(state, group);
    copies.retain(|copy| copy.locks.get(&snapshot.order) >= snapshot.locked_until.as_ref());
    snapshot.mark().is_some_and(|mark| is_whole_in(&copies, snapshot, mark))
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
fn unlisted(state: &State, group: &Group, serving: &[&ReplicaStatus]) -> Vec<Snapshot> {
    if !group.shards().all(|shard| serving.iter().any(|copy| copy.placement.shard == shard)) {
        return Vec::new();
    }
    let mut known = BTreeSet::from_iter(group.snapshots.iter().map(|snapshot| snapshot.order));
    let marks = serving.iter().flat_map(|copy| &copy.snapshots);
    let record = |mark: &SnapshotMark| {
        let shards = super::unlisted::shards_of_snapshot(group, serving, *mark);
        let snapshot = Snapshot::new(found_name(*mark), mark.order, group.revision, shards);
        // It must not be listed as ready before the next report.
        let is_given_up = is_lost(serving, &snapshot, *mark);
        // Nothing says whether it is older than the promotion for which the hosts are held.
        let is_unordered = GroupHealth::of(state, group).is_held_for_order();
        Snapshot { phase: Phase::Taken(mark.id), is_given_up, is_unordered, ..snapshot }
    };
    marks.filter(|mark| known.insert(mark.order)).map(record).collect()
}

fn found_name(mark: SnapshotMark) -> Name {
    format!("found-{:016x}", mark.order.0).parse().expect("the name is valid")
}

/// Whether a copy in service offers the snapshot to hosts.
pub(crate) fn is_served(state: &State, group: &Group, snapshot: &Snapshot) -> bool {
    let withholds = |layout| {
        matches!(snapshot.phase, Phase::DeletedIn(revision) if layout >= revision)
            && group.restores.defer_deletion(snapshot.order)
    };
    state.reports.copies(group).filter(|copy| copy.is_fresh(state.now)).any(|copy| {
        copy.status.state == ReplicaState::Serving
            && copy.status.snapshots.iter().any(|mark| mark.order == snapshot.order)
            && !withholds(copy.status.layout_revision)
    })
}

/// The last report of a copy that has died, or is unheard, may be from before the snapshot.
pub(super) fn is_given_up(state: &State, group: &Group, snapshot: &Snapshot) -> bool {
    let (Some(mark), mut copies) = (snapshot.mark(), serving(state, group)) else { return false };
    if is_whole_in(&copies, snapshot, mark) {
        return false;
    }
    let is_member = |node| state.config(group.id).is_some_and(|config| config.has(node));
    copies.retain(|it| is_member(it.placement.node) && it.layout_revision > snapshot.ordered_in);
    snapshot.is_given_up || is_lost(&copies, snapshot, mark)
}

pub(crate) fn views(state: &State, group: &Group) -> Vec<SnapshotView> {
    let view = |snapshot: &Snapshot| SnapshotView {
        name: snapshot.name.clone(),
        id: snapshot.mark().map(|it| format!("{:016x}", it.id.0)),
        group: group.name.clone(),
        before_rollback_to: snapshot.before_rollback_to.clone(),
        clones: group.clones_of(snapshot.order).map(|it| it.name.clone()).collect(),
        created: Some(snapshot.ordered_at).filter(|at| at.0 > 0).map(clock::rfc3339),
        state: match snapshot.mark() {
            None => SnapshotState::Creating,
            Some(_) if is_given_up(state, group, snapshot) => SnapshotState::GivenUp,
            Some(_) => SnapshotState::Ready,
        },
        locked_until: lock(state, group, snapshot).map(clock::rfc3339),
        schedule: snapshot.schedule.clone(),
        used_bytes: snapshot.mark().map_or(0, |mark| state.used_by_snapshot(group, mark.id)),
    };
    group.kept_snapshots().map(view).collect()
}

/// The snapshots that would be given up if these copies were promoted.
pub(super) fn lacking_from(group: &Group, copies: &[&ReplicaStatus]) -> Vec<Name> {
    let is_lacked = |it: &&Snapshot| it.mark().is_some_and(|mark| !is_whole_in(copies, it, mark));
    group.snapshots.iter().filter(is_lacked).map(|snapshot| snapshot.name.clone()).collect()
}
