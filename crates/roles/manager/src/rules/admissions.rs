//! Admits registered hosts to volumes, and has the volumes' logs end the registrations that have been replaced.
//!
//! Only a command writes an admission that gets a host anything. A pair that has none, as after a restore, gets
//! the default one, by which the host keeps a grant that the log knows to be sound.

use std::collections::{BTreeSet, HashMap};

use twinsite_api::Name;
use twinsite_api::sync::{Admission, Registration};
use twinsite_protocol::types::fence::{AttachmentEpoch, NameHash};
use twinsite_protocol::types::ids::{GatewayId, GroupId};
use twinsite_protocol::types::position::{Era, Index};
use twinsite_protocol::types::version::Version;

use super::nvme;
use crate::catalog::{Edit, Group, Record, Volume};
use crate::state::State;

/// For a command that has just paired the host with the volume. It ends no fence.
pub(super) fn pair(state: &State, group: GroupId, volume: &mut Volume, host: &Name) {
    // Until the group is promoted, the default one does for a host that is registered later.
    let is_needed = nvme::host(state, host).is_some() || era_of(state, group) > Era(0);
    if is_needed && !volume.admissions.contains_key(host) {
        admit(state, group, volume, host, None);
    }
}

/// For `volume attach`. It ends the fences that the volume's shard has reported.
pub(super) fn readmit(state: &State, group: &Group, volume: &mut Volume, host: &Name) {
    let heard = super::vouchers::last_fence_of(state, group, volume.spec);
    let lifts = (state.versions.in_force.get() >= Version::FACTS).then_some(heard);
    admit(state, group.id, volume, host, lifts);
}

fn admit(state: &State, group: GroupId, volume: &mut Volume, host: &Name, lifts: Option<Index>) {
    if !state.saved_gateways.contains_key(host) {
        let last =
            volume.admissions.get(host).copied().into_iter().chain(remembered(state, volume, host));
        let serial = last
            .map(|it| AttachmentEpoch(it.serial.0.saturating_add(1)))
            .fold(volume.next_epoch(), Ord::max);
        volume
            .admissions
            .insert(host.clone(), Admission { serial, era: era_of(state, group), lifts });
    }
}

fn era_of(state: &State, group: GroupId) -> Era {
    state.config(group).map_or(Era(0), |it| it.era)
}

fn may_serve(state: &State, gateway: GatewayId, host: &Name) -> bool {
    super::scopes::of(state, gateway).serves(host.as_str())
}

/// The latest admission that a gateway had while the catalog did not. That gateway could show it to the log anyway.
fn remembered(state: &State, volume: &Volume, host: &Name) -> Option<Admission> {
    let all = state.directories.admissions(volume.spec.id, host);
    all.filter(|it| may_serve(state, it.0, host)).map(|it| it.1).max_by_key(|it| it.serial)
}

/// The admission that an attached host is to have, unless it has that.
fn due_admission(state: &State, volume: &Volume, host: &Name) -> Option<Admission> {
    let own = volume.admissions.get(host);
    let newer =
        remembered(state, volume, host).filter(|it| own.is_none_or(|own| own.serial < it.serial));
    newer.or_else(|| (own.is_none() && nvme::host(state, host).is_some()).then(Admission::default))
}

/// The revision of an attached host's registration, if the volume's log has yet to be told to end the earlier ones.
fn due_revision(state: &State, volume: &Volume, host: &Name) -> Option<u64> {
    let revision = state.registrations.get(host).filter(|it| it.may_replace)?.revision;
    Some(revision).filter(|it| *it > volume.fence.oldest_registration(NameHash::of(host.as_str())))
}

pub(super) fn is_complete(state: &State, volume: &Volume) -> bool {
    volume.hosts.keys().all(|it| {
        due_admission(state, volume, it).is_none() && due_revision(state, volume, it).is_none()
    })
}

/// A deleted volume keeps its admissions, since an undeletion writes none.
pub(super) fn complete(state: &State, volume: &mut Volume) {
    volume.admissions.retain(|host, _| volume.deleted.is_some() || volume.hosts.contains_key(host));
    for host in Vec::from_iter(volume.hosts.keys().cloned()) {
        if let Some(revision) = due_revision(state, volume, &host) {
            volume.fence.end_registrations_before(NameHash::of(host.as_str()), revision);
            volume.fence_pending = true;
        }
        volume.admissions.extend(due_admission(state, volume, &host).map(|it| (host, it)));
    }
}

/// For each host that has been registered anew, the latest revision that a volume knows of.
pub(crate) fn logged_revisions(state: &State) -> HashMap<NameHash, u64> {
    let mut latest = HashMap::new();
    let volumes = state.wanted.groups().flat_map(|group| &group.volumes);
    for (host, revision) in volumes.flat_map(|it| &it.fence.registrations) {
        latest.insert(*host, latest.get(host).map_or(*revision, |it: &u64| *it.max(revision)));
    }
    latest
}

/// Replaces each registration that a log has ended by the one that the log names, if the gateways that have that
/// agree on it. Until then the host counts as unregistered, so that nobody is told of the old proof.
pub(crate) fn recover_registrations(state: &State) -> Vec<Edit> {
    let logged = logged_revisions(state);
    let remembered = || state.directories.registrations().filter(|it| may_serve(state, it.0, it.1));
    let names = state.registrations.keys().chain(remembered().map(|it| it.1));
    let recover = |name: &Name| {
        let (revision, own) =
            (*logged.get(&NameHash::of(name.as_str()))?, state.registrations.get(name));
        if own.is_some_and(|it| it.revision >= revision) {
            return None;
        }
        let found = Vec::from_iter(
            remembered().filter(|it| it.1 == name && it.2.revision == revision).map(|it| it.2),
        );
        let next = match found.first().filter(|first| found.iter().all(|it| it == *first)) {
            Some(&agreed) => agreed.clone(),
            None => Registration { host: None, ..own.filter(|it| it.host.is_some())?.clone() },
        };
        Some(Edit::Put(Record::Host(name.clone(), next)))
    };
    match logged.is_empty() {
        true => Vec::new(),
        false => BTreeSet::from_iter(names).into_iter().filter_map(recover).collect(),
    }
}
