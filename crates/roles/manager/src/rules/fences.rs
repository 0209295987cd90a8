//! Merges the fence policies that shards have committed into the catalog.
//!
//! A policy only moves forwards, so merging is always safe. It repairs a stale catalog, and it
//! preserves each takeover for a copy that missed it and may later be promoted.

use std::collections::HashMap;

use twinsite_api::Name;
use twinsite_api::admin::CatalogState;
use twinsite_protocol::types::fence::{Access, FenceStatus, NameHash, Revocations};
use twinsite_protocol::types::ids::VolumeId;
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};

use super::revisions;
use crate::catalog::{Group, Volume};
use crate::state::State;

/// The latest reports of the group's members, however old. Reports from a timeline that a promotion
/// has abandoned are skipped, because their takeovers would fence the hosts of the new timeline.
fn members<'a>(state: &'a State, group: &'a Group) -> impl Iterator<Item = &'a ReplicaStatus> {
    let timeline = state.config(group.id).map(|config| config.id.timeline);
    state.reports.copies(group).map(|copy| copy.status).filter(move |copy| {
        copy.state != ReplicaState::Out
            && copy.config.as_ref().map(|config| config.id.timeline) == timeline
    })
}

/// Returns the group with the reported fence policies merged in, or `None` if that changes nothing.
pub(crate) fn follow(state: &State, group: &Group) -> Option<Group> {
    let mut changed: Option<Group> = None;
    let mut indexes: Option<HashMap<VolumeId, usize>> = None;
    for copy in members(state, group) {
        for (id, FenceStatus { policy, .. }) in &copy.fences {
            let indexes = indexes.get_or_insert_with(|| {
                group.volumes.iter().enumerate().map(|(at, it)| (it.spec.id, at)).collect()
            });
            let Some(&at) = indexes.get(id) else { continue };
            let volume = &changed.as_ref().unwrap_or(group).volumes[at];
            let confirms = volume.fence_pending
                && copy.state == ReplicaState::Serving
                && policy.includes(&volume.fence);
            if !confirms && volume.fence.includes(policy) {
                continue;
            }
            let Volume { fence, fence_pending, hosts, detaching, .. } =
                &mut changed.get_or_insert_with(|| group.clone()).volumes[at];
            // The log may have an earlier detachment of the same name, which the catalog had forgotten.
            let names = detaching.iter().filter(|name| !hosts.contains_key(*name));
            let outranked =
                Vec::from_iter(names.map(|name| NameHash::of(name.as_str())).filter(|name| {
                    policy.revoked.last_detachment(*name) > fence.revoked.last_detachment(*name)
                }));
            fence.merge(policy);
            outranked.into_iter().for_each(|name| fence.revoked.add_detachment(name));
            hosts.retain(|_, epoch| !fence.revoked.contains(*epoch));
            if !detaching.is_empty() {
                // The log may spare an attachment that was unknown when the detachment was recorded.
                let bound = fence.revoked.bound();
                fence.revoked.merge(&Revocations::below(bound, hosts.values().copied()));
            }
            if confirms && policy.includes(fence) {
                *fence_pending = false;
                detaching.clear();
            }
        }
    }
    changed.map(|changed| revised(state, group, changed))
}

/// A gateway may know that an exclusive volume was shared later, although a promotion has given that
/// up and the catalog has forgotten it. Its hosts would fence nobody, so the volume gets a later epoch.
pub(crate) fn pass_given_up_epochs(state: &State, group: &Group) -> Option<Group> {
    let mut changed: Option<Group> = None;
    for (at, Volume { spec, fence, .. }) in group.volumes.iter().enumerate() {
        if fence.access.access() == Access::Exclusive
            && let Some(shared) = state.directories.shared_since(spec.id)
            && shared > fence.access
            && members(state, group).any(|copy| {
                copy.state == ReplicaState::Serving && copy.placement.shard == spec.shard
            })
        {
            changed.get_or_insert_with(|| group.clone()).volumes[at].fence.access =
                shared.with(Access::Exclusive);
        }
    }
    changed.map(|changed| revised(state, group, changed))
}

/// Gives `changed` a new revision if its fences differ from those of `before`. A record that is not
/// known to be current keeps its revision. Nodes with that same revision still take the fences, and
/// nodes with a newer layout are not overridden.
pub(crate) fn revised(state: &State, before: &Group, changed: Group) -> Group {
    let has_changed = changed.layout().fences != before.layout().fences;
    if has_changed && revisions::is_current(state, before) {
        revisions::raised(&changed)
    } else {
        changed
    }
}

/// Returns each volume's fence status from the member that has seen the most takeovers, preferring
/// members that are reporting now.
pub(crate) fn statuses<'a>(
    state: &'a State,
    group: &'a Group,
) -> HashMap<VolumeId, &'a FenceStatus> {
    let reported = members(state, group).flat_map(|copy| {
        let is_heard = state.reports.hears(copy.placement.node, state.now);
        copy.fences.iter().map(move |(volume, status)| (is_heard, *volume, status))
    });
    let mut reported = Vec::from_iter(reported);
    reported.sort_by_key(|(is_heard, _, status)| {
        (*is_heard, status.policy.takeover.as_ref().map(|last| last.number))
    });
    reported.into_iter().map(|(_, volume, status)| (volume, status)).collect()
}

/// Names the volumes that would fence some client's new connection, according to `copies`.
pub(crate) fn with_fenced_clients(group: &Group, copies: &[&ReplicaStatus]) -> Vec<Name> {
    let serving = copies.iter().filter(|copy| copy.state == ReplicaState::Serving);
    let with_fenced_clients =
        serving.flat_map(|copy| &copy.fences).filter(|(_, status)| status.bars_a_client);
    let ids = Vec::from_iter(with_fenced_clients.map(|(volume, _)| *volume));
    let volumes = group.volumes.iter().filter(|volume| ids.contains(&volume.spec.id));
    volumes.map(|volume| volume.name.clone()).collect()
}

/// Whether a reported fence policy has yet to be saved. Always false while the catalog is down, so
/// that a promotion does not wait for it.
pub(crate) fn is_unsaved(state: &State, group: &Group) -> bool {
    state.catalog() != CatalogState::Down && follow(state, group).is_some()
}
