//! Attaches volumes to hosts, and says which hosts a new volume inherits.

use std::collections::{BTreeSet, HashMap};

use twinsite_api::Name;
use twinsite_protocol::types::fence::{NameHash, Revocations};
use twinsite_protocol::types::ids::{GroupId, Peer, Site};

use super::admissions;
use super::scopes::Bearer;
use crate::catalog::{Group, HostSet, Volume};
use crate::state::State;

/// Does what `volume attach` does, which alone lets a registered host write again after its grant has ended.
pub(crate) fn attach(state: &State, group: &Group, volume: &mut Volume, host: &Name) {
    pair(state, group.id, volume, host);
    admissions::readmit(state, group, volume, host);
}

/// Attaches `host` unless it is attached already.
pub(crate) fn pair(state: &State, group: GroupId, volume: &mut Volume, host: &Name) {
    follow_gateways(state, volume, host);
    if !volume.hosts.contains_key(host) {
        volume.attach(host.clone());
        admissions::pair(state, group, volume, host);
    }
}

/// Returns false if `host` is neither attached nor being detached.
pub(crate) fn detach(
    state: &State,
    gateways: &HashMap<String, Site>,
    volume: &mut Volume,
    host: &Name,
) -> bool {
    follow_gateways(state, volume, host);
    let was_attached = volume.detach(host);
    volume.fence.has_detached_host |= was_attached && !gateways.contains_key(host.as_str());
    was_attached
}

/// A gateway dates an attachment by the host's last detachment, and the log refuses a date that it
/// lacks. So a detachment that only a gateway remembers is sent to the log, and the next follows it.
fn follow_gateways(state: &State, volume: &mut Volume, host: &Name) {
    let name = NameHash::of(host.as_str());
    let counts = |id| {
        Some(Bearer::new(state, id)).is_some_and(|it| it.is_unlimited() || it.stands_for(host))
    };
    let heard = state.directories.last_detachment(volume.spec.id, name, counts);
    if heard > volume.fence.revoked.last_detachment(name) {
        volume.fence.revoked.merge(&Revocations::of_detachment(name, heard));
        volume.fence_pending = true;
    }
}

/// Returns the group with the attachments that only gateways remember, if there are any. The logs must have
/// said which have ended. One gateway's word counts only for its own attachment.
pub(super) fn recover(state: &State, group: &Group) -> Option<Group> {
    with_remembered(state, group).filter(|_| super::revisions::is_current(state, group))
}

/// The same, whether or not the record may be saved yet.
pub(crate) fn with_remembered(state: &State, group: &Group) -> Option<Group> {
    let mut found = Vec::new();
    for (at, volume) in group.volumes.iter().enumerate().filter(|(_, it)| !it.unconfirmed) {
        let answers = || state.directories.attached(volume.spec.id);
        for (gateway, (hosts, pass)) in answers() {
            let bearer = Bearer::new(state, gateway);
            let shown = bearer.believed((group.key, volume.spec.id), hosts, pass.as_ref());
            let forgotten = shown.filter(|(host, epoch)| {
                let name = NameHash::of(host.as_str());
                let heard = state.directories.last_detachment(volume.spec.id, name, |_| true);
                volume.has_forgotten(host, *epoch)
                    && !volume.hosts.contains_key(*host)
                    && volume.fence.revoked.last_detachment(name) <= heard
            });
            let believed = forgotten.filter(|(host, epoch)| {
                state.name_of(Peer::Gateway(gateway)) == host.as_str()
                    || answers().filter(|(_, it)| it.0.get(*host) == Some(epoch)).count() > 1
            });
            found.extend(believed.map(|(host, epoch)| (at, host.clone(), epoch)));
        }
    }
    let mut next = (!found.is_empty()).then(|| group.clone())?;
    found.into_iter().for_each(|(at, host, epoch)| _ = next.volumes[at].hosts.insert(host, epoch));
    Some(next)
}

/// The hosts of those of `sets` that cover the group.
pub(crate) fn hosts_of_sets<'a>(
    sets: impl IntoIterator<Item = &'a HostSet>,
    group: GroupId,
) -> BTreeSet<&'a Name> {
    sets.into_iter().filter(|set| set.covers(group)).flat_map(HostSet::admitted).collect()
}

/// The sets that have to shut out a further host, because it is detached from all that they cover.
/// Each change of the catalog saves these first, since it may remove the volumes that show it.
///
/// It goes by the volumes and not by commands. A set may be from a backup that is older than a host's
/// removal, which the volumes' logs still know of.
pub(crate) fn unsaved_exclusions(state: &State) -> impl Iterator<Item = HostSet> {
    state.host_sets.values().filter_map(|set| Some(current(state, set)).filter(|it| it != set))
}

/// The set with its unsaved exclusions.
pub(crate) fn current(state: &State, set: &HostSet) -> HostSet {
    let volumes =
        || state.wanted.groups().filter(|group| set.covers(group.id)).flat_map(Group::live_volumes);
    let is_detached = |host: &&Name| {
        !volumes().any(|volume| volume.hosts.contains_key(*host))
            && volumes().any(|volume| volume.was_ever_detached_from(host))
    };
    let mut current = set.clone();
    current.shut_out.extend(set.admitted().filter(is_detached).cloned());
    current
}

/// The sets as new volumes inherit them.
pub(crate) struct Inheritance<'a>(&'a State, Vec<HostSet>);

impl Inheritance<'_> {
    pub(crate) fn of(state: &State) -> Inheritance<'_> {
        Inheritance(state, state.host_sets.values().map(|set| current(state, set)).collect())
    }

    /// A deleted volume does not return to a host that was detached from it, and admits no host anew.
    pub(crate) fn pass_to(&self, group: GroupId, volume: &mut Volume) {
        for host in hosts_of_sets(&self.1, group) {
            let was_attached =
                volume.deleted.as_ref().is_none_or(|it| it.reattached.contains(host));
            if was_attached || !volume.was_ever_detached_from(host) {
                volume.attach(host.clone());
                if volume.deleted.is_none() {
                    admissions::pair(self.0, group, volume, host);
                }
            }
        }
    }
}
