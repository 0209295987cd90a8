//! Gives volumes the ids of their namespaces, and keeps the list of the gateways' portals.

use std::collections::{BTreeSet, HashMap, HashSet};

use twinsite_api::Name;
use twinsite_api::sync::{Portal, Portals, RegisteredHost};
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::scope::Scope;
use twinsite_protocol::types::version::Version;

use super::{admissions, fences, gateways};
use crate::catalog::{Edit, Group, Record, Volume};
use crate::state::State;

pub(crate) fn host<'a>(state: &'a State, name: &Name) -> Option<&'a RegisteredHost> {
    state.registrations.get(name)?.host.as_ref()
}

/// Completes every group that is about to be saved, whatever has given it new volumes or hosts.
pub(crate) fn complete_groups(state: &State, edits: &mut [Edit]) {
    for edit in edits {
        if let Edit::Put(Record::Group(group)) = edit {
            complete(state, group);
        }
    }
}

/// Returns the group with what its namespaces and its registered hosts lack, if anything.
pub(crate) fn completed(state: &State, group: &Group) -> Option<Group> {
    let logs_ids = logs_ids(state);
    let is_complete = |it: &Volume| {
        let is_numbered =
            it.namespace.is_some() && (it.fence.namespace == it.namespace || !logs_ids);
        is_numbered && admissions::is_complete(state, it)
    };
    let mut next = (!group.volumes.iter().all(is_complete)).then(|| group.clone())?;
    complete(state, &mut next);
    (next != *group).then(|| fences::revised(state, group, next))
}

fn complete(state: &State, group: &mut Group) {
    number(state, group);
    group.volumes.iter_mut().for_each(|it| admissions::complete(state, it));
}

fn logs_ids(state: &State) -> bool {
    state.versions.in_force.get() >= Version::FACTS
}

/// Only the gateways remember the ids of purged volumes, and those that no log has yet.
fn have_gateways_answered(state: &State) -> bool {
    let mut gateways = state.reports.gateways(state.now);
    !state.directories.are_unknown()
        && gateways.all(|(id, is_heard)| !is_heard || state.directories.has_answered(id))
}

/// A volume has the id that its log has. It gets one only once its shard has confirmed it, and so would have said that.
fn number(state: &State, group: &mut Group) {
    let remembered = HashMap::<_, _>::from_iter(state.directories.namespaces(group.id));
    let logged = fences::statuses(state, group)
        .into_iter()
        .filter_map(|(id, it)| Some((id, it.policy.namespace?)));
    let mut logged = HashMap::<_, _>::from_iter(logged);
    for volume in &group.volumes {
        volume
            .fence
            .namespace
            .into_iter()
            .for_each(|id| _ = logged.entry(volume.spec.id).or_insert(id));
    }
    let own = group.volumes.iter().filter_map(|it| it.namespace);
    let known = own.chain(remembered.values().chain(logged.values()).copied());
    let mut last = known.fold(group.last_namespace, u32::max);
    let mut taken = HashSet::<_>::from_iter(logged.values().copied());
    // A volume from a backup may have the id of one that has been created since.
    for volume in &mut group.volumes {
        let unlogged = || volume.namespace.filter(|id| taken.insert(*id));
        volume.namespace = logged.get(&volume.spec.id).copied().or_else(unlogged);
    }
    let may_number = have_gateways_answered(state);
    for volume in group.volumes.iter_mut().filter(|it| !it.unconfirmed) {
        if volume.namespace.is_none() && may_number {
            let former = remembered.get(&volume.spec.id).copied().filter(|id| taken.insert(*id));
            last += u32::from(former.is_none());
            volume.namespace = Some(former.unwrap_or(last));
        }
        if logs_ids(state) {
            volume.fence.namespace = volume.namespace;
        }
    }
    group.last_namespace = last;
}

/// Follows what the gateways say of their listeners. One that is silent keeps its portal until it is forgotten.
pub(crate) fn portals(state: &State) -> Option<Edit> {
    let (sites, mut portals) = (gateways::sites(state), state.portals.clone());
    portals.retain(|name, _| sites.contains_key(name.as_str()));
    let taken = BTreeSet::from_iter(portals.values().map(|it| it.number));
    let mut free = (0..u16::MAX).filter(|it| !taken.contains(it));
    for (id, report) in state.reports.gateway_statuses(state.now) {
        let Ok(name) = state.name_of(Peer::Gateway(id)).parse::<Name>() else { continue };
        let known = portals.remove(&name);
        if let Some((address, &site)) = report.status.nvme.zip(sites.get(name.as_str()))
            && let Some(number) = known.map(|it| it.number).or_else(|| free.next())
        {
            let scope =
                Some(super::scopes::of(state, id)).filter(|it| **it != Scope::Everything).cloned();
            portals.insert(name, Portal { number, site, address, scope });
        }
    }
    let is_due =
        |it: &Portals| *it != state.portals && state.versions.in_force.get() >= Version::TAGGED;
    is_due(&portals).then_some(Edit::Put(Record::Portals(portals)))
}
