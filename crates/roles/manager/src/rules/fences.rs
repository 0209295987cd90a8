//! Merges the fence policies that shards have committed into the catalog.
//!
//! A policy only moves forwards, so merging is always safe. It repairs a stale catalog, and it
//! preserves each change for a copy that missed it and may later be promoted.

use std::collections::HashMap;

use twinsite_api::Name;
use twinsite_api::admin::CatalogState;
use twinsite_api::sync::follow_revocations;
use twinsite_protocol::types::fence::{FenceStatus, Fenced, NameHash, Refusal, Revocations};
use twinsite_protocol::types::ids::{ShardIndex, VolumeId};
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};

use super::{deleted, revisions, unlisted};
use crate::catalog::{Group, Volume};
use crate::state::{Moment, State, Timestamped};

pub(crate) type Statuses<'a> = HashMap<VolumeId, &'a FenceStatus>;

/// The latest reports of the group's members, however old. Reports from a timeline that a promotion
/// has abandoned are skipped, because their holders have lost their grants.
fn members<'a>(
    state: &'a State,
    group: &'a Group,
) -> impl Iterator<Item = Timestamped<'a, ReplicaStatus>> {
    let timeline = state.config(group.id).map(|config| config.id.timeline);
    state.reports.copies(group).filter(move |Timestamped { status: copy, .. }| {
        copy.state != ReplicaState::Out
            && copy.config.as_ref().map(|config| config.id.timeline) == timeline
    })
}

/// Returns the group with the reported fence policies merged in, or `None` if that changes nothing.
pub(crate) fn follow(state: &State, group: &Group) -> Option<Group> {
    let mut changed: Option<Group> = None;
    let mut indexes: Option<HashMap<VolumeId, usize>> = None;
    for Timestamped { status: copy, .. } in members(state, group) {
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
            let volume = &mut changed.get_or_insert_with(|| group.clone()).volumes[at];
            // The log keeps no name for a deleted volume, and the catalog's is not its last.
            let has_missed_a_name =
                policy.revoked.last_renaming() > volume.fence.revoked.last_renaming();
            if has_missed_a_name
                && policy.presence.is_deleted()
                && policy.presence > volume.fence.presence
            {
                (volume.name, volume.deleted) = (unlisted::volume_name(volume.spec.id), None);
                volume.make_whole(group);
            }
            deleted::follow(state, group, volume, policy.presence);
            let Volume { fence, fence_pending, hosts, detaching, former_names, .. } = volume;
            // The log may have an earlier detachment of the same name, which the catalog had forgotten.
            let names = detaching.iter().filter(|name| !hosts.contains_key(*name));
            let outranked =
                Vec::from_iter(names.map(|name| NameHash::of(name.as_str())).filter(|name| {
                    policy.revoked.last_detachment(*name) > fence.revoked.last_detachment(*name)
                }));
            fence.merge(policy);
            outranked.into_iter().for_each(|name| fence.revoked.add_detachment(name));
            follow_revocations(hosts, &fence.revoked);
            if !detaching.is_empty() {
                // The log may spare an attachment that was unknown when the detachment was recorded.
                let bound = fence.revoked.bound();
                fence.revoked.merge(&Revocations::below(bound, hosts.values().copied()));
            }
            if confirms && policy.includes(fence) {
                *fence_pending = false;
                detaching.clear();
                former_names.clear();
            }
        }
    }
    changed.map(|changed| revised(state, group, changed))
}

/// Returns the group after `edit` has changed its volumes. That sees the fence policies that the
/// shards have committed, which a stale catalog may lack.
pub(crate) fn edited<E>(
    state: &State,
    before: &Group,
    edit: impl FnOnce(&mut [Volume]) -> Result<(), E>,
) -> Result<Group, E> {
    let mut group = follow(state, before).unwrap_or_else(|| before.clone());
    edit(&mut group.volumes)?;
    Ok(revised(state, before, group))
}

/// Gives `changed` a new revision if its fences differ from those of `before`. A record that is not
/// known to be current keeps its revision. Nodes with that same revision still take the fences, and
/// nodes with a newer layout are not overridden.
pub(super) fn revised(state: &State, before: &Group, changed: Group) -> Group {
    let has_changed = changed.layout().fences != before.layout().fences;
    if has_changed && revisions::is_current(state, before) {
        revisions::raised(&changed)
    } else {
        changed
    }
}

/// Returns each volume's fence status, preferring the latest report of a member that serves.
pub(crate) fn statuses<'a>(state: &'a State, group: &'a Group) -> Statuses<'a> {
    let mut copies = Vec::from_iter(members(state, group));
    copies.sort_by_key(|it| {
        (it.is_fresh(state.now), it.status.state == ReplicaState::Serving, it.gathered_after)
    });
    let reported = copies.into_iter().flat_map(|copy| &copy.status.fences);
    reported.map(|(volume, status)| (*volume, status)).collect()
}

/// Whether a member that serves the shard has reported since `moment`.
pub(crate) fn is_reported_since(
    state: &State,
    group: &Group,
    shard: ShardIndex,
    moment: Moment,
) -> bool {
    members(state, group).any(|it| {
        it.gathered_after > moment
            && (it.status.placement.shard, &it.status.state) == (shard, &ReplicaState::Serving)
    })
}

/// Names the volumes of which a writer has been fenced, according to `copies`.
pub(crate) fn with_fenced_writers(group: &Group, copies: &[&ReplicaStatus]) -> Vec<Name> {
    let serving = copies.iter().filter(|copy| copy.state == ReplicaState::Serving);
    let refusing = serving
        .flat_map(|copy| &copy.fences)
        .filter(|(_, it)| it.refused.is_some_and(needs_attention));
    let ids = Vec::from_iter(refusing.map(|(volume, _)| *volume));
    let volumes = group.live_volumes().filter(|volume| ids.contains(&volume.spec.id));
    volumes.map(|volume| volume.name.clone()).collect()
}

/// That two writers have met matters even after one has left. The operator knows of the other causes.
fn needs_attention(refusal: Refusal) -> bool {
    refusal.is_connected
        || !matches!(refusal.reason, Fenced::Detached | Fenced::Promoted | Fenced::Ended)
}

/// Whether a reported fence policy has yet to be saved. Always false while the catalog is down, so
/// that a promotion does not wait for it.
pub(crate) fn is_unsaved(state: &State, group: &Group) -> bool {
    state.catalog() != CatalogState::Down && follow(state, group).is_some()
}
