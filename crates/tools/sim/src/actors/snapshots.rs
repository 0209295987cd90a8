//! An operator who takes and deletes snapshots, and the manager's part in that.

use std::collections::BTreeSet;

use twinsite_protocol::types::ids::{GroupId, NodeId};
use twinsite_protocol::types::snapshot::{Scope, SnapshotMark, SnapshotOrder};
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};
use twinsite_protocol::types::version::Version;

use super::restores;
use crate::agenda::ms;
use crate::evidence::{Evidence, Ordered};
use crate::world::World;

/// About how many snapshots a group comes to have.
const KEPT: usize = 5;

/// Orders a snapshot or deletes one, and returns the group whose layout has changed.
pub(super) fn chore(world: &mut World, evidence: &mut Evidence) -> Option<GroupId> {
    let layout = world.rng.pick(evidence.layouts.iter_mut().filter(|it| it.founded))?;
    let (group, orders, all) =
        (layout.group, &mut layout.snapshots, &mut evidence.snapshots.ordered);
    if let Some(order) = orders.take {
        let asked = evidence.snapshots.rollbacks.get(&order).and_then(|it| it.asked);
        if world.now < asked.map_or(all[&order].at, |(_, arrives)| arrives) + ms(1500) {
            return restores::date(world, evidence, group).then_some(group);
        }
        orders.deleted.extend(orders.take.take());
        return Some(group);
    }
    let kept =
        all.iter().filter(|(order, it)| it.group == group && !orders.deleted.contains(order));
    let kept = Vec::from_iter(kept.map(|(order, _)| *order));
    if world.rng.within(1..=2 * KEPT) <= kept.len() + 1 {
        let order = world.rng.pick(kept)?;
        restores::may_delete(world, evidence, group, order).then_some(())?;
        evidence.layouts[group.0 as usize].snapshots.deleted.push(order);
    } else {
        let (order, volumes) = (SnapshotOrder(world.rng.seed()), layout.volumes.iter());
        let volumes = volumes.map(|volume| volume.id).collect();
        let (holders, released, taken) = Default::default();
        all.insert(order, Ordered { group, at: world.now, volumes, taken, holders, released });
        orders.take = Some(order);
        // Half of the orders are as an earlier version gives them.
        let has_scope = world.in_force() >= Version::TAGGED && order.0 % 2 == 0;
        let shards = BTreeSet::from_iter(layout.volumes.iter().map(|volume| volume.shard));
        let timeline = evidence.membership(group).newest().id.timeline;
        let scope = Scope { shards: shards.into_iter().collect(), timeline };
        evidence.layouts[group.0 as usize].snapshots.scope = has_scope.then(|| scope.into());
    }
    Some(group)
}

/// The copies that serve in the group's timeline.
pub(super) fn serving(evidence: &Evidence, group: GroupId) -> impl Iterator<Item = &ReplicaStatus> {
    let timeline = evidence.membership(group).newest().id.timeline;
    let serves = move |copy: &&ReplicaStatus| {
        copy.group == group
            && copy.state == ReplicaState::Serving
            && copy.config.as_ref().is_some_and(|it| it.id.timeline == timeline)
    };
    evidence.copies.iter().flatten().filter(serves)
}

/// The snapshot that is being taken and a copy of each of its shards, once those all report it.
pub(crate) fn completed(
    evidence: &Evidence,
    group: GroupId,
) -> Option<(SnapshotMark, Vec<NodeId>)> {
    let order = evidence.layout(group).snapshots.take?;
    let serving = || serving(evidence, group);
    let mark = *serving().flat_map(|copy| &copy.snapshots).find(|mark| mark.order == order)?;
    let holder = |volume: &_| {
        let shard = evidence.history.volume(*volume).address.shard;
        let copy = serving().find(|it| it.placement.shard == shard && it.snapshots.contains(&mark));
        copy.map(|copy| copy.placement.node)
    };
    let copies = evidence.snapshots.ordered[&order].volumes.iter().map(holder);
    Some((mark, copies.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty())?))
}
