//! Attaches volumes to hosts, and says which hosts a new volume inherits.

use std::collections::{BTreeSet, HashMap};

use twinsite_api::Name;
use twinsite_protocol::types::fence::{NameHash, Revocations};
use twinsite_protocol::types::ids::{GroupId, Site};

use crate::catalog::{Group, HostSet, Volume};
use crate::state::State;

pub(crate) fn attach(state: &State, volume: &mut Volume, host: &Name) {
    follow_gateways(state, volume, host);
    volume.attach(host.clone());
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
    let heard = state.directories.last_detachment(volume.spec.id, name);
    if heard > volume.fence.revoked.last_detachment(name) {
        volume.fence.revoked.merge(&Revocations::of_detachment(name, heard));
        volume.fence_pending = true;
    }
}

/// The hosts of those of `sets` that cover the group.
pub(crate) fn hosts_of_sets<'a>(
    sets: impl IntoIterator<Item = &'a HostSet>,
    group: GroupId,
) -> BTreeSet<&'a Name> {
    sets.into_iter().filter(|set| set.covers(group)).flat_map(|set| &set.hosts).collect()
}

/// The sets as new volumes inherit them.
pub(crate) struct Inheritance(Vec<HostSet>);

impl Inheritance {
    /// It leaves out a host that has been detached from all that its set covers. The set may be from
    /// a backup that is older than the host's removal, which the volumes' logs still know of.
    pub(crate) fn of(state: &State) -> Inheritance {
        let current = |set: &HostSet| {
            let groups = state.wanted.groups().filter(|group| set.covers(group.id));
            let volumes = Vec::from_iter(groups.flat_map(Group::live_volumes));
            let mut set = set.clone();
            set.hosts.retain(|host| {
                let name = NameHash::of(host.as_str());
                volumes.iter().any(|volume| volume.hosts.contains_key(host))
                    || volumes.iter().all(|it| it.fence.revoked.last_detachment(name).0 == 0)
            });
            set
        };
        Inheritance(state.host_sets.values().map(current).collect())
    }

    pub(crate) fn pass_to(&self, group: GroupId, volume: &mut Volume) {
        hosts_of_sets(&self.0, group).into_iter().for_each(|host| volume.attach(host.clone()));
    }
}
