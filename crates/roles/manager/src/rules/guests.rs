//! Who uses a volume now, and whether it could be used in the same way at each site.

use std::collections::BTreeSet;

use twinsite_api::Name;
use twinsite_api::admin::GuestView;
use twinsite_api::sync::GatewayStatus;
use twinsite_api::words::some_of;
use twinsite_protocol::types::fence::{NameHash, Tenant};
use twinsite_protocol::types::ids::{Peer, Site};

use super::fences::{self, Statuses};
use super::{attachments, gateways};
use crate::catalog::{Group, Volume};
use crate::error::Error;
use crate::state::State;

fn holders<'a>(
    statuses: &Statuses<'a>,
    volume: &Volume,
) -> impl Iterator<Item = &'a Tenant> + use<'a> {
    let seats = statuses.get(&volume.spec.id).copied().into_iter().flat_map(|it| &it.seats);
    seats.filter_map(|seat| seat.holder.as_ref())
}

/// The guests that do not work, as the gateways that are heard report them.
pub(crate) fn troubled(state: &State) -> Vec<GuestView> {
    let reports = state.reports.gateway_statuses(state.now);
    let guests = reports.flat_map(|(id, it)| it.status.guests.iter().map(move |guest| (id, guest)));
    Vec::from_iter(guests.map(|(gateway, guest)| GuestView {
        name: guest.name.clone(),
        gateway: state.name_of(Peer::Gateway(gateway)),
        trouble: guest.obstacle.trouble,
        volume: guest.obstacle.volume.clone(),
    }))
}

/// The gateways that report the volume as open.
pub(crate) fn open_at(state: &State, volume: &Volume) -> Vec<String> {
    let open = state
        .reports
        .gateway_statuses(state.now)
        .filter(|(_, it)| it.status.open.contains(&volume.spec.id));
    open.map(|(gateway, _)| state.name_of(Peer::Gateway(gateway))).collect()
}

/// The same, and those at which the log has a guest. Its gateway may be silent, or may have restarted
/// since the guest's last request.
pub(crate) fn in_use_at(state: &State, group: &Group, volume: &Volume) -> Vec<String> {
    let status = fences::statuses(state, group).remove(&volume.spec.id);
    let seats = status.into_iter().flat_map(|it| &it.seats);
    let logged = seats
        .flat_map(|seat| seat.holder.iter().chain(&seat.heir))
        .filter(|tenant| tenant.is_connected)
        .filter_map(|tenant| Some(state.name_of(Peer::Gateway(tenant.client.as_ref()?.gateway))));
    BTreeSet::from_iter(logged.chain(open_at(state, volume))).into_iter().collect()
}

/// The silent gateways at which the volume was open when they were last heard. For a change that
/// `is_final`, also those to which it is attached, since a client may have opened it there.
fn may_be_open_at(state: &State, volume: &Volume, is_final: bool) -> BTreeSet<String> {
    let name = |gateway| state.name_of(Peer::Gateway(gateway));
    let attached = gateways::sites(state).into_keys();
    let attached = attached.filter(|it| is_final && volume.hosts.contains_key(it.as_str()));
    let mut silent = BTreeSet::from_iter(attached);
    silent.extend(state.reports.last_open_at(volume.spec.id).map(name));
    for (heard, _) in state.reports.gateway_statuses(state.now) {
        silent.remove(&name(heard));
    }
    silent
}

/// Fails if the volume is open, or attached other than with its whole group.
pub(crate) fn require_unused(state: &State, name: &Name, is_purge: bool) -> Result<(), Error> {
    let (group, volume) = state.wanted.volume(name)?;
    let gateways = in_use_at(state, group, volume);
    let inherited = attachments::hosts_of_sets(state.host_sets.values(), group.id);
    let hosts = Vec::from_iter(volume.hosts.keys().filter(|host| !inherited.contains(host)));
    let silent = may_be_open_at(state, volume, is_purge);
    let how = if !gateways.is_empty() {
        format!("a client has it open at {}", some_of(gateways.iter().map(String::as_str)))
    } else if !hosts.is_empty() {
        format!("it is attached to {}", some_of(hosts.into_iter().map(Name::as_str)))
    } else if !silent.is_empty() {
        let silent = some_of(silent.iter().map(String::as_str));
        format!("nothing is heard from {silent}, where a client may have it open")
    } else {
        return Ok(());
    };
    Err(Error::VolumeInUse { volume: name.clone(), how })
}

/// The volumes that are attached or have a holder, and whose guest the gateways of some site would
/// all turn away. A site without a gateway is a fault of its own. A host that is not a gateway may
/// be at either site.
pub(crate) fn served_at_one_site(state: &State) -> Vec<Name> {
    let sites = gateways::sites(state);
    let heard = Site::BOTH.map(|site| {
        let all = state.reports.gateway_statuses(state.now).map(|(id, it)| (Peer::Gateway(id), it));
        let there = all.filter(|(peer, _)| state.site_of(*peer) == Some(site));
        Vec::from_iter(there.map(|(peer, it)| (state.name_of(peer), it.status)))
    });
    let mut names = Vec::new();
    for group in state.wanted.groups() {
        let statuses = fences::statuses(state, group);
        for volume in group.live_volumes() {
            if volume.hosts.is_empty() && holders(&statuses, volume).next().is_none() {
                continue;
            }
            let has_host = volume.hosts.keys().any(|it| !sites.contains_key(it.as_str()));
            let needs_socket = holders(&statuses, volume).any(|it| may_use_socket(state, it));
            let serves = |(name, status): &(String, &GatewayStatus)| {
                let was_detached = volume.fence.revoked.last_detachment(NameHash::of(name)).0 > 0;
                let admits = volume.hosts.contains_key(name.as_str())
                    || status.serves_unattached && !was_detached;
                if needs_socket { admits && status.has_socket } else { admits || has_host }
            };
            if heard.iter().any(|there| !there.is_empty() && !there.iter().any(serves)) {
                names.push(volume.name.clone());
            }
        }
    }
    names
}

/// Whether the holder is on its gateway's machine, and that gateway is not known to lack a socket.
fn may_use_socket(state: &State, holder: &Tenant) -> bool {
    holder.client.as_ref().filter(|it| it.host.is_none()).is_some_and(|client| {
        let mut heard = state.reports.gateway_statuses(state.now);
        heard.all(|(gateway, it)| gateway != client.gateway || it.status.has_socket)
    })
}
