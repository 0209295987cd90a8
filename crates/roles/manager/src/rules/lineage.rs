//! Bounds what clones cost: their chains, and the deleted snapshots that are kept for them.
//!
//! A read looks through a layer for each origin. The store folds an origin into its clone once nothing else reads it. So only the origins at which
//! another volume still branches off count.

use twinsite_protocol::types::snapshot::SnapshotOrder;

use crate::catalog::{Group, Origin, Volume};
use crate::state::State;

/// At this depth a read takes the node about two and a half times the CPU time. See `journal/chains-of-clones.md`.
pub(crate) const DEPTH_MAX: usize = 64;

/// The most places of a group that deleted snapshots take for their clones' sake.
const KEPT_MAX: usize = 64;

/// They are not kept on a disk of which less than one part in so many is free.
const FREE_PARTS: u64 = 50;

/// The deleted snapshots that are no longer kept for their clones. A clone keeps its data without its
/// snapshot, and only shares less in a new copy. So they go when their places or their space are needed.
pub(crate) fn released(state: &State, group: &Group) -> Vec<SnapshotOrder> {
    let is_short = || {
        let mut disks = group.holders().filter_map(|it| state.reports.disk(it.node.disk()));
        disks.any(|it| it.free_bytes < it.capacity_bytes / FREE_PARTS)
    };
    let kept = group.snapshots.iter().filter(|it| it.kept_for_clones.is_some()).map(|it| it.order);
    let (used, mut released): (Vec<_>, Vec<_>) =
        kept.partition(|it| group.clones_of(*it).next().is_some());
    let stay = if !used.is_empty() && is_short() { 0 } else { KEPT_MAX };
    released.extend(&used[..used.len().saturating_sub(stay)]);
    released
}

/// Its origins, the oldest first.
fn of(volume: &Volume) -> impl Iterator<Item = &Origin> + Clone {
    volume.earlier_origins.iter().chain(&volume.origin)
}

/// The origins that a new clone of the volume has before its own, unless they are too many.
pub(crate) fn inherited(group: &Group, volume: &Volume) -> Option<Vec<Origin>> {
    let nexts = of(volume).skip(1).map(Some).chain([None]);
    let branches = of(volume).zip(nexts).filter(|&(origin, next)| {
        group.volumes.iter().filter(|it| it.spec.id != volume.spec.id).any(|other| {
            let has = |wanted| of(other).any(|it| it == wanted);
            other.spec.id == origin.volume || has(origin) && !next.is_some_and(has)
        })
    });
    Some(Vec::from_iter(branches.map(|(origin, _)| *origin))).filter(|it| it.len() < DEPTH_MAX)
}

#[test]
fn only_the_origins_that_others_still_read_count() {
    use twinsite_protocol::types::ids::{ShardIndex, Site};

    // Each version is a clone of the one before, which is purged.
    let versions_made = |keeps_guests: bool| {
        let name = || "v".parse().unwrap();
        let mut group = Group::new(name(), Site::A, Default::default(), Vec::new());
        group.add_volume(name(), ShardIndex(0), 512);
        (0..200)
            .take_while(|_| {
                let old = group.volumes.last().unwrap().clone();
                let Some(earlier) = inherited(&group, &old) else { return false };
                group.volumes.pop();
                for _ in 0..1 + u8::from(keeps_guests) {
                    let clone = group.add_volume(name(), ShardIndex(0), 512);
                    (clone.origin, clone.earlier_origins) =
                        (Some(Origin::unknown(old.spec.id)), earlier.clone());
                }
                true
            })
            .count()
    };
    assert_eq!([versions_made(true), versions_made(false)], [DEPTH_MAX, 200]);
}

#[test]
fn only_the_newest_deleted_snapshots_with_clones_are_kept() {
    use twinsite_protocol::types::ids::{ShardIndex, Site};
    use twinsite_protocol::types::snapshot::{SnapshotId, SnapshotMark};

    use crate::catalog::{Phase, Snapshot};

    let name = || "v".parse().unwrap();
    let mut group = Group::new(name(), Site::A, Default::default(), Vec::new());
    let volume = group.add_volume(name(), ShardIndex(0), 512).spec.id;
    for number in 0..KEPT_MAX as u64 + 3 {
        let snapshot = SnapshotMark { order: SnapshotOrder(number), id: SnapshotId(number) };
        let taken = Snapshot::new(name(), snapshot.order, 1, Default::default());
        group.snapshots.push(Snapshot { phase: Phase::Taken(snapshot.id), ..taken });
        group.add_volume(name(), ShardIndex(0), 512).origin = Some(Origin { volume, snapshot });
        group.delete_snapshot(snapshot.order);
    }
    group.volumes.remove(11);
    assert_eq!(
        released(&State::new(Vec::new(), Vec::new()), &group),
        [10, 0, 1].map(SnapshotOrder)
    );
}
