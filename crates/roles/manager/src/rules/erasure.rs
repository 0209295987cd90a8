//! The checks that every erasure passes, whether an operator asks for it or not.
//!
//! Each takes a record from [`next_for_erasing`](super::revisions::next_for_erasing), which has the
//! locks and the deletions of the group's logs.

use std::time::Duration;

use twinsite_api::words::some_of;
use twinsite_protocol::types::ids::NodeId;
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};

use super::snapshots;
use crate::catalog::{Group, Snapshot, Volume};
use crate::clock;
use crate::error::Error;
use crate::state::State;

/// Whether a schedule, or a lack of space, may delete the snapshot.
pub(crate) fn may_delete_unasked(state: &State, group: &Group, snapshot: &Snapshot) -> bool {
    snapshot.mark().is_some()
        && !group.restores.need_snapshot(snapshot.order)
        && require_deletable(state, group, snapshot).is_ok()
}

/// Whether the manager may purge the volume by itself.
pub(crate) fn may_purge_unasked(state: &State, group: &Group, volume: &Volume) -> bool {
    volume.fence.presence.is_deleted()
        && !volume.unconfirmed
        && !group.restores.need_volume(volume.spec.id)
        && require_purgeable(state, group, volume).is_ok()
}

pub(crate) fn require_deletable(
    state: &State,
    group: &Group,
    snapshot: &Snapshot,
) -> Result<(), Error> {
    require_unlocked(state, group, [snapshot])?;
    let rollback = group.rollback_under_way().map(|it| &it.order);
    let clones = Vec::from_iter(group.clones_of(snapshot.order).map(|it| it.name.as_str()));
    if rollback.is_some_and(|it| [it.keeps, it.to.order].contains(&snapshot.order)) {
        Err(Error::RollbackUnderWay(group.name.clone()))
    } else if !clones.is_empty() {
        let (group, snapshot) = (group.name.clone(), snapshot.name.clone());
        Err(Error::SnapshotHasClones { group, snapshot, clones: some_of(clones) })
    } else {
        Ok(())
    }
}

/// A purge takes the volume out of every snapshot.
pub(crate) fn require_purgeable(
    state: &State,
    group: &Group,
    volume: &Volume,
) -> Result<(), Error> {
    // The shard would refuse, whatever the record says of the volume's age.
    let serving = snapshots::serving(state, group);
    let logged = serving.iter().filter_map(|copy| copy.lock_of_volume(volume.spec.id)).max();
    let is_logged = |it: &Snapshot| logged > Some(state.time().wall) && it.locked_until >= logged;
    let locked = group.snapshots.iter().filter(|it| it.locked_until.is_some());
    let holders =
        locked.filter(|it| snapshots::may_have(state, group, it, volume) || is_logged(it));
    require_unlocked(state, group, holders)
}

pub(crate) fn require_no_lock(state: &State, group: &Group) -> Result<(), Error> {
    require_unlocked(state, group, &group.snapshots)
}

/// Fails if the node is heard to have a part of a locked snapshot, and no other is heard to serve that.
pub(crate) fn require_locked_elsewhere(state: &State, node: NodeId) -> Result<(), Error> {
    for group in state.wanted.groups() {
        for snapshot in group.snapshots.iter().filter(|it| it.lock(group, state.time()).is_some()) {
            let heard = state.reports.copies(group).filter(|it| it.is_fresh(state.now));
            let holders = heard
                .map(|it| it.status)
                .filter(|it| it.snapshots.iter().any(|it| it.order == snapshot.order));
            let (here, mut others): (Vec<_>, Vec<_>) =
                holders.partition(|it| it.placement.node.disk() == node);
            others.retain(|it| it.state == ReplicaState::Serving);
            let is_last = |copy: &&ReplicaStatus| {
                others.iter().all(|it| it.placement.shard != copy.placement.shard)
            };
            if here.iter().any(is_last) {
                return require_unlocked(state, group, [snapshot]);
            }
        }
    }
    Ok(())
}

/// The error names the lock that lasts longest.
fn require_unlocked<'a>(
    state: &State,
    group: &Group,
    snapshots: impl IntoIterator<Item = &'a Snapshot>,
) -> Result<(), Error> {
    let now = state.time();
    let whole = snapshots.into_iter().filter(|it| !snapshots::is_gone(state, group, it));
    let ends = whole.filter_map(|it| Some((it, it.lock_end(group)?)));
    let last = ends.filter(|(_, end)| !now.has_reached(*end)).max_by_key(|(_, end)| end.wall);
    let Some((snapshot, end)) = last else { return Ok(()) };
    let mut until = clock::rfc3339(end.wall);
    if end.wall <= now.wall {
        let left = Duration::from_secs((end.counted.0 - now.counted.0).div_ceil(1000));
        let left = humantime::format_duration(left);
        until += &format!(" (a manager has yet to see {left} of that time pass)");
    }
    Err(Error::SnapshotLocked { group: group.name.clone(), snapshot: snapshot.name.clone(), until })
}
