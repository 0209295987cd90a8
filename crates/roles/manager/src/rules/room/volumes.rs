//! Chooses the deleted volumes that are purged for their space.

use twinsite_protocol::types::ids::VolumeId;

use super::Needed;
use super::shortage::{Copy, Disk, takes_orders};
use crate::rules::capacity::sum;
use crate::rules::erasure;

/// Returns whether any of those that are now needed frees space on this disk.
pub(super) fn choose(disk: &Disk, needed: &mut Needed) -> bool {
    let (going, others): (Vec<_>, Vec<_>) =
        candidates(disk).into_iter().partition(|(id, _)| needed.volumes.contains_key(id));
    let offered = sum(going.iter().chain(&others).map(|it| it.1));
    let wanted = if others.is_empty() { 0 } else { disk.wanted_of_volumes(offered) };
    let chosen = fewest(others, wanted.saturating_sub(sum(going.iter().map(|it| it.1))));
    needed.volumes.extend(chosen.iter().map(|id| (*id, disk.name())));
    let has_any = !(going.is_empty() && chosen.is_empty());
    needed.round.freeing_at.extend(has_any.then_some((disk.id, disk.state.now)));
    has_any
}

/// The volumes whose purge makes room on the disk, with how much, the first to be deleted first.
pub(super) fn candidates(disk: &Disk) -> Vec<(VolumeId, u64)> {
    let (state, mut all) = (disk.state, Vec::new());
    for copy @ Copy { group, placement, .. } in &disk.copies {
        for (volume, deleted) in
            group.kept_volumes().filter(|it| it.0.spec.shard == placement.shard)
        {
            let stored = state.usage.freed_by_purge(placement.node, group.id, volume.spec.id);
            let bytes = stored.saturating_add(disk.least_to_stage(copy, volume));
            if bytes > 0
                && !deleted.is_unconfirmed
                && erasure::may_purge_unasked(state, group, volume)
                && takes_orders(state, group)
            {
                all.push((deleted.kept_until(group).counted, volume.spec.id, bytes));
            }
        }
    }
    all.sort();
    all.into_iter().map(|(_, id, bytes)| (id, bytes)).collect()
}

/// Spares each, from the last, without which the rest still add up to `wanted`.
fn fewest(candidates: Vec<(VolumeId, u64)>, wanted: u64) -> Vec<VolumeId> {
    let mut excess = sum(candidates.iter().map(|it| it.1)).saturating_sub(wanted);
    let is_needed = |(_, bytes): &(VolumeId, u64)| {
        excess.checked_sub(*bytes).map(|less| excess = less).is_none()
    };
    candidates.into_iter().rev().filter(is_needed).map(|(id, _)| id).collect()
}

#[test]
fn the_oldest_go_unless_a_later_one_must_and_is_enough() {
    let chosen = |wanted| {
        let all = [2, 3, 50, 60].map(|bytes| (VolumeId(bytes), bytes));
        Vec::from_iter(fewest(all.into(), wanted).into_iter().map(|id| id.0))
    };
    assert_eq!([0, 4, 20, 111].map(chosen), [vec![], vec![3, 2], vec![50], vec![60, 50, 2]]);
}
