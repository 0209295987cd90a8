//! P11 for rollbacks: one takes effect in all shards at one instant or in none, keeps all that it
//! replaces, undoes no write that is newer than its command, and ends every older connection.
//! The other checkers take it for a write of every sector.

use twinsite_protocol::gateway::ConnectionId;
use twinsite_protocol::types::ids::{GroupId, NodeId};
use twinsite_protocol::types::snapshot::SnapshotMark;
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};

use super::{Verdict, require, unless};
use crate::agenda::NEVER;
use crate::coverage::Mark;
use crate::evidence::sector::{Value, sectors};
use crate::evidence::{Commit, Evidence, Guest, Request};
use crate::world::World;

pub(crate) fn on_copy(world: &mut World, evidence: &mut Evidence, copy: &ReplicaStatus) {
    let timeline = evidence.membership(copy.group).newest().id.timeline;
    for mark in &copy.snapshots {
        let rollback = evidence.snapshots.rollbacks.get_mut(&mark.order);
        if let Some(rollback) = rollback.filter(|it| it.order.config.timeline == timeline) {
            rollback.began.get_or_insert(world.now);
        }
    }
    let is_current = copy.config.as_ref() == Some(evidence.membership(copy.group).newest());
    if !is_current || copy.state != ReplicaState::Serving || copy.is_rolling_back {
        return;
    }
    let own = evidence.snapshots.rollbacks.values_mut().filter(|it| it.group == copy.group);
    for commits in own.filter_map(|it| it.commits.get_mut(&copy.placement.shard)) {
        let fences = copy.fences.iter().map(|(volume, it)| (*volume, it.last_fence));
        commits
            .entry(timeline)
            .or_insert_with(|| Commit { at: world.now, fences: fences.collect() });
    }
}

/// A node has put the end of a rollback into its log.
pub(crate) fn on_decision(
    evidence: &mut Evidence,
    node: NodeId,
    group: GroupId,
    mark: SnapshotMark,
) -> Verdict {
    let shard = evidence.placement(group, node).shard;
    let timeline = evidence.membership(group).newest().id.timeline;
    let rollback = evidence.snapshots.rollbacks.get_mut(&mark.order).expect("it has been ordered");
    let is_first = rollback.commits.is_empty() && rollback.order.config.timeline == timeline;
    rollback.commits.entry(shard).or_default();
    let Some((asked, _)) = rollback.asked.filter(|_| is_first) else { return Ok(()) };
    let newer = evidence.history.writes(group).find(|it| {
        it.issued > asked
            && it.acknowledged_before(NEVER)
            && rollback.volumes.contains(&it.address.volume)
    });
    unless(
        "P11 a rollback undid a write that is newer than its command",
        newer.map(|it| it.to_string()),
    )
}

/// Once one shard has rolled back, no other serves without having done so.
pub(crate) fn on_success(evidence: &mut Evidence, request: &Request) -> Verdict {
    let (group, volume) = (request.address.group, request.address.volume);
    let timeline = evidence.membership(group).newest().id.timeline;
    let all = evidence.snapshots.rollbacks.iter();
    for (order, it) in
        all.filter(|(_, it)| (it.group, it.order.config.timeline) == (group, timeline))
    {
        let began = it.began.filter(|at| *at < request.issued && it.volumes.contains(&volume));
        let Some(began) = began else { continue };
        let ordered = evidence.snapshots.ordered[order].at;
        let host_of = |it: &Request| evidence.connections.guest(it.connection).registered();
        let earlier = evidence.history.requests.iter().find(|other| {
            (other.connection == request.connection
                || host_of(other).is_some_and(|it| Some(it) == host_of(request)))
                && matches!(other.answer, Some((at, Ok(()))) if at < ordered)
        });
        unless(
            "P11 a connection outlived a rollback",
            earlier.map(|it| format!("{it}, and {request}")),
        )?;
        evidence.history.confirm_restore(volume, it.tag, began);
    }
    Ok(())
}

/// The operator is told that the rollback is done. The snapshot that it keeps has every write that was
/// acknowledged to a connection which it has ended.
pub(crate) fn on_completed(
    world: &mut World,
    evidence: &mut Evidence,
    mark: SnapshotMark,
) -> Verdict {
    let Evidence { snapshots, history, memberships, .. } = evidence;
    let Some(rollback) = snapshots.rollbacks.get_mut(&mark.order) else { return Ok(()) };
    world.coverage.count(Mark::new("snapshot", "RolledBack"));
    rollback.ended = Some(world.now);
    for volume in &rollback.volumes {
        history.confirm_restore(*volume, rollback.tag, world.now);
    }
    let rollback = &snapshots.rollbacks[&mark.order];
    if memberships[rollback.group.0 as usize].newest().id.timeline != rollback.order.config.timeline
    {
        return Ok(());
    }
    let ordered = snapshots.ordered[&mark.order].at;
    let is_old = |write: &&Request| {
        history
            .writes(rollback.group)
            .any(|it| it.connection == write.connection && it.acknowledged_before(ordered))
    };
    let late = history
        .writes(rollback.group)
        .filter(|it| it.issued > ordered && it.acknowledged_before(NEVER));
    for write in late.filter(is_old) {
        let Some(kept) = snapshots.seen.get(&mark.id.image_of(write.address.volume)) else {
            continue;
        };
        let is_older = |value: &Value| matches!(value, Value::Written(tag) if history.request(*tag).acknowledged_before(write.issued));
        let mut values = sectors(write.extent).filter_map(|sector| kept.get(sector));
        let has_rivals = snapshots.rollbacks.values().any(|it| it.ended.is_none());
        require!(
            has_rivals || !values.any(is_older),
            "P11 a rollback did not keep a write",
            "{mark:?} {write}"
        );
    }
    Ok(())
}

/// Whether the connection's shard has carried out a rollback since its guest began. A guest with a grant
/// for which the manager has vouched is as old as what that had heard.
pub(crate) fn may_have_ended(evidence: &Evidence, id: ConnectionId) -> bool {
    let connections = &evidence.connections;
    let guest = connections.guest(id);
    let own = connections.all.iter().filter(|it| it.guest == connections.get(id).guest);
    let heard = own.filter_map(|it| it.voucher).next().filter(|_| !guest.is_anonymous());
    let is_later = |commit: &Commit| {
        commit.fences.get(&guest.volume).is_some_and(|fence| {
            commit.at >= guest.started || heard.is_some_and(|it| it.number < *fence)
        })
    };
    let address = evidence.history.volume(guest.volume).address;
    let timeline = evidence.membership(address.group).newest().id.timeline;
    let rollbacks = evidence.snapshots.rollbacks.values().filter(|it| it.group == address.group);
    let mut decided = rollbacks.filter_map(|it| it.commits.get(&address.shard));
    decided.any(|commits| !commits.contains_key(&timeline) || commits.values().any(is_later))
}

/// Whether a node has logged a rollback of the guest's volume since that guest started.
pub(crate) fn has_ended(evidence: &Evidence, guest: &Guest) -> bool {
    let address = evidence.history.volume(guest.volume).address;
    let rollbacks = evidence.snapshots.rollbacks.values().filter(|it| it.group == address.group);
    let decided = rollbacks.filter_map(|it| it.commits.get(&address.shard));
    let mut commits = decided.flat_map(|it| it.values());
    commits.any(|it| it.at >= guest.started && it.fences.contains_key(&guest.volume))
}

/// Only the operator's consent to an older image can leave some shards rolled back and others not.
pub(crate) fn at_end(evidence: &Evidence, group: GroupId) -> Verdict {
    for (order, it) in evidence.snapshots.rollbacks.iter().filter(|(_, it)| it.group == group) {
        let copies = evidence.copies.iter().flatten();
        let copies = copies
            .filter(|copy| copy.group == group && it.order.shards.contains(&copy.placement.shard));
        let mut kept =
            Vec::from_iter(copies.map(|copy| copy.snapshots.iter().find(|it| it.order == *order)));
        kept.dedup();
        require!(
            kept.len() <= 1 || evidence.snapshots.uneven.contains(&group),
            "P11 a rollback reached only some shards",
            "{group:?} {kept:?}"
        );
    }
    Ok(())
}
