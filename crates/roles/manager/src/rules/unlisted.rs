//! Finds the groups and volumes that the nodes hold and the catalog does not list, because it was
//! lost or is old.
//!
//! They are described from the reports alone, so that they count in `status`, in `wait` and in what
//! a node holds. Nothing is ordered for them until a backup is restored or the operator adopts
//! them: any node can invent a group, so a report alone never changes the catalog.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use twinsite_api::Name;
use twinsite_api::admin::{AdminState, GroupOptions, GroupView};
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GroupId, GroupKey, NodeId, Peer, ShardIndex, VolumeId};
use twinsite_protocol::types::layout::VolumeSpec;
use twinsite_protocol::types::snapshot::SnapshotMark;
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};

use super::health::GroupHealth;
use super::{revisions, warnings};
use crate::catalog::{Group, LastKnown, Origin, Volume};
use crate::error::Error;
use crate::state::{Moment, State};

/// A group that has neither a record nor a tombstone, and that holds data or may.
pub(crate) struct UnlistedGroup {
    /// The record that the reports add up to. It is not in the catalog.
    pub group: Group,
    pub last_known: LastKnown,
}

impl UnlistedGroup {
    /// The group's health, by the node reports that were gathered after `moment`.
    pub(crate) fn health<'a>(&'a self, state: &'a State, moment: Moment) -> GroupHealth<'a> {
        GroupHealth::gathered_after(state, &self.group, moment).with_last_known(&self.last_known)
    }

    pub(crate) fn view(&self, state: &State) -> GroupView {
        let mut view = self.health(state, Moment::ZERO).view();
        view.warnings.push(warnings::unlisted_group());
        view
    }
}

/// The name of a group whose own name has been lost.
pub(crate) fn group_name(id: GroupId) -> Name {
    format!("group-{id}").parse().expect("that is a plain name")
}

/// The name of a volume whose own name has been lost.
pub(crate) fn volume_name(id: VolumeId) -> Name {
    format!("volume-{:016x}", id.0).parse().expect("that is a plain name")
}

/// The unlisted groups, in order of id.
pub(crate) fn groups(state: &State) -> Vec<UnlistedGroup> {
    let unknown = state.reports.groups().filter(|id| state.wanted.get(*id).is_none());
    let unknown = BTreeSet::from_iter(unknown).into_iter().filter(|id| !state.is_deleted(*id));
    unknown.filter_map(|id| describe(state, id)).collect()
}

fn describe(state: &State, id: GroupId) -> Option<UnlistedGroup> {
    let config = state.reports.newest_config(id)?;
    let mut group = from_config(id, config);
    let newest = copies(state, id).max_by_key(|copy| copy.layout_revision);
    if let Some(copy) = newest {
        group.key = copy.key;
        group = revisions::with_layout_of(&group, copy, config).unwrap_or(group);
    }
    group.volumes = volumes_under(state, &group, config);

    let keeps_diverged_data =
        state.reports.diverged(&group).any(|(at, it)| is_present(state, at) && !it.sets.is_empty())
            || state.reports.unsaved(id).any(|(at, _)| is_present(state, at));
    let has_unheard_member = !state.wanted.is_abandoned(id)
        && !state.was_deleted_empty(id)
        && config.members.iter().any(|member| has_yet_to_report(state, member.node));
    if group.volumes.is_empty() && !keeps_diverged_data && !has_unheard_member {
        return None;
    }
    let mut last_known = LastKnown::new(config);
    state.reports.count_writes_at_risk(&group, &mut last_known);
    Some(UnlistedGroup { group, last_known })
}

/// Describes a group of which only a witness has reported. It has no key, so it cannot be adopted.
fn from_config(id: GroupId, config: &Config) -> Group {
    let mut placements = Vec::from_iter(config.placements());
    placements.sort();
    let last_shard = config.members.iter().map(|member| member.shard.0).max().unwrap_or_default();
    let options = GroupOptions { shards: last_shard.saturating_add(1), ..GroupOptions::default() };
    let group = Group::new(group_name(id), config.prefer, options, placements);
    Group { id, key: GroupKey::default(), founded: true, ..group }
}

/// The volumes that the copies of a listed group hold and that its record neither lists nor ignores.
pub(crate) fn volumes(state: &State, group: &Group) -> Vec<Volume> {
    let mut volumes = volumes_even_if_ignored(state, group);
    volumes.retain(|volume| !group.ignored.contains(&volume.spec.id));
    volumes
}

pub(crate) fn volumes_even_if_ignored(state: &State, group: &Group) -> Vec<Volume> {
    state.config(group.id).map_or(Vec::new(), |config| volumes_under(state, group, config))
}

fn volumes_under(state: &State, group: &Group, config: &Config) -> Vec<Volume> {
    let is_current = |copy: &ReplicaStatus| {
        config.has(copy.placement.node)
            && copy.state != ReplicaState::Out
            && copy.config.as_ref().is_some_and(|it| it.id.timeline == config.id.timeline)
    };
    let current = copies(state, group.id).filter(|copy| is_current(copy));
    let current_shards: BTreeSet<ShardIndex> = current.map(|copy| copy.placement.shard).collect();
    let listed = group.volumes.iter().map(|volume| volume.spec.id);
    let known: HashSet<_> = listed.chain(group.deleted_volumes.iter().map(|it| it.0)).collect();

    let mut found = BTreeMap::new();
    // A copy that is behind may hold deleted volumes, so it counts only if its shard has no better.
    for copy in copies(state, group.id) {
        let shard = copy.placement.shard;
        if is_current(copy) || !current_shards.contains(&shard) {
            for &(id, size) in copy.volumes.iter().filter(|(id, _)| !known.contains(id)) {
                let spec = found.entry(id).or_insert(VolumeSpec { id, shard, size });
                spec.size = spec.size.max(size);
            }
        }
    }
    // A promotion would create a volume that its images lack, and a clone must not begin as zeros.
    let may_be_new_clone = |shard| {
        config.exposure_of(shard).is_some()
            && copies(state, group.id)
                .any(|it| it.placement.shard == shard && !it.snapshots.is_empty())
    };
    let volume = |spec: VolumeSpec| Volume {
        origin: may_be_new_clone(spec.shard).then(|| Origin::unknown(spec.id)),
        committed: Some(spec.size),
        ..Volume::new(volume_name(spec.id), spec)
    };
    found.into_values().map(volume).collect()
}

/// The shards that took a snapshot which the catalog has forgotten. Some may have deleted it since. If it is
/// from before version 20, one that lacks it is taken to have had it if the catalog remembers any of its volumes.
pub(super) fn shards_of_snapshot(
    group: &Group,
    serving: &[&ReplicaStatus],
    mark: SnapshotMark,
) -> BTreeSet<ShardIndex> {
    let holders = serving.iter().filter(|copy| copy.snapshots.contains(&mark));
    let logged = holders.clone().flat_map(|it| &it.contents.shards).filter(|it| it.0 == mark.order);
    let logged = BTreeSet::from_iter(logged.flat_map(|it| it.1.iter().copied()));
    if !logged.is_empty() {
        return logged;
    }
    let remembered = group.volumes.iter().filter(|it| it.created_in > 0 && it.committed.is_some());
    holders.map(|copy| copy.placement.shard).chain(remembered.map(|it| it.spec.shard)).collect()
}

/// Fails if the nodes hold anything that the catalog does not list. The catalog then does not know
/// which names are in use, and a backup of it would be incomplete.
pub(crate) fn require_none(state: &State) -> Result<(), Error> {
    let lacks_volumes = |group: &&Group| !volumes(state, group).is_empty();
    let listed = state.wanted.groups().find(lacks_volumes).map(|group| group.name.clone());
    match listed.or_else(|| groups(state).pop().map(|unlisted| unlisted.group.name)) {
        Some(group) => Err(Error::UnlistedVolumes(group)),
        None => Ok(()),
    }
}

/// The latest status from each node that has not been removed.
fn copies(state: &State, id: GroupId) -> impl Iterator<Item = &ReplicaStatus> {
    state.reports.all_copies(id).filter(|(node, _)| is_present(state, *node)).map(|(_, copy)| copy)
}

fn is_present(state: &State, node: NodeId) -> bool {
    state.fleet.duty(node) != AdminState::Removed
}

/// Whether the node exists, and has not told this manager what it holds. A node that the catalog has
/// forgotten is known by its calls, which are refused.
fn has_yet_to_report(state: &State, node: NodeId) -> bool {
    let exists = state.fleet.get(node).is_some()
        || state.reports.certificates.contains_key(&Peer::Node(node.disk()));
    exists && is_present(state, node) && !state.reports.has_heard(node)
}
