//! Gives volumes the ids of their namespaces, admits registered hosts to them, and keeps the list of the gateways' portals.

use std::collections::{BTreeSet, HashMap, HashSet};

use twinsite_api::Name;
use twinsite_api::sync::{Admission, Portal, Portals, RegisteredHost};
use twinsite_protocol::types::fence::AttachmentEpoch;
use twinsite_protocol::types::ids::{GroupId, Peer};
use twinsite_protocol::types::position::Era;
use twinsite_protocol::types::scope::Scope;
use twinsite_protocol::types::version::Version;

use super::gateways;
use crate::catalog::{Edit, Group, Record, Volume};
use crate::state::State;

pub(crate) fn host<'a>(state: &'a State, name: &Name) -> Option<&'a RegisteredHost> {
    state.registrations.get(name)?.host.as_ref()
}

/// Completes every group that is about to be saved, whatever has given it new volumes or hosts.
pub(crate) fn complete_groups(state: &State, edits: &mut [Edit]) {
    let may_number = may_number(state);
    for edit in edits {
        if let Edit::Put(Record::Group(group)) = edit {
            complete(state, group, may_number);
        }
    }
}

/// Returns the group with the ids and the admissions that it lacks, if there are any.
pub(crate) fn completed(state: &State, group: &Group) -> Option<Group> {
    let lacks_any = |it: &Volume| {
        unadmitted(state, it).next().is_some() || it.namespace.is_none() && may_number(state)
    };
    let mut next = group.volumes.iter().any(lacks_any).then(|| group.clone())?;
    complete(state, &mut next, may_number(state));
    Some(next)
}

fn complete(state: &State, group: &mut Group, may_number: bool) {
    if may_number {
        number(state, group);
    }
    let era = era_of(state, group.id);
    for volume in &mut group.volumes {
        volume.admissions.retain(|host, _| volume.hosts.contains_key(host));
        let new = unadmitted(state, volume)
            .map(|(host, &serial)| (host.clone(), Admission { serial, era }));
        volume.admissions.extend(Vec::from_iter(new));
    }
}

/// A host would see half of a draft, and keep it open, so that it could never get its name.
fn is_for(state: &State, volume: &Volume, name: &Name) -> bool {
    host(state, name).is_some() && !volume.name.is_draft()
}

fn unadmitted<'a>(
    state: &State,
    volume: &'a Volume,
) -> impl Iterator<Item = (&'a Name, &'a AttachmentEpoch)> {
    volume
        .hosts
        .iter()
        .filter(|(name, _)| is_for(state, volume, name) && !volume.admissions.contains_key(*name))
}

/// To attach a registered host again lets it write again after its grant has ended.
pub(super) fn readmit(state: &State, volume: &mut Volume, name: &Name) {
    if let Ok((group, _)) = state.wanted.volume(&volume.name)
        && is_for(state, volume, name)
    {
        let next = volume.admissions.get(name).map_or(0, |it| it.serial.0.saturating_add(1));
        let serial = volume.next_epoch().max(AttachmentEpoch(next));
        volume.admissions.insert(name.clone(), Admission { serial, era: era_of(state, group.id) });
    }
}

fn era_of(state: &State, group: GroupId) -> Era {
    state.config(group).map_or(Era(0), |it| it.era)
}

/// The gateways remember the ids that the catalog has lost.
fn may_number(state: &State) -> bool {
    let mut gateways = state.reports.gateways(state.now);
    state.versions.in_force.get() >= Version::TAGGED
        && gateways.all(|(id, is_heard)| !is_heard || state.directories.has_answered(id))
}

fn number(state: &State, group: &mut Group) {
    let remembered = HashMap::<_, _>::from_iter(state.directories.namespaces(group.id));
    let own = group.volumes.iter().filter_map(|it| it.namespace);
    let mut last = own.chain(remembered.values().copied()).fold(group.last_namespace, u32::max);
    let mut taken = HashSet::new();
    // A volume from a backup may have the id of one that has been created since.
    for volume in &mut group.volumes {
        volume.namespace.take_if(|id| !taken.insert(*id));
    }
    for volume in group.volumes.iter_mut().filter(|it| it.namespace.is_none()) {
        let former = remembered.get(&volume.spec.id).copied().filter(|id| taken.insert(*id));
        last += u32::from(former.is_none());
        volume.namespace = Some(former.unwrap_or(last));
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
