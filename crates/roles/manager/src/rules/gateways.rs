//! Remembers which attached hosts are gateways. An attachment is only a name, so a manager that has
//! restarted could not otherwise tell a gateway that is down from a host with a certificate.

use std::collections::{BTreeMap, HashMap};

use twinsite_api::Name;
use twinsite_api::admin::RoleView;
use twinsite_protocol::types::ids::{Peer, Site};

use crate::catalog::{Edit, Group, Record};
use crate::state::State;

/// The site of each gateway that has called this manager, by name.
fn heard(state: &State) -> impl Iterator<Item = (String, Site)> {
    let gateways = state.reports.gateways(state.now).map(|(id, _)| Peer::Gateway(id));
    gateways.filter_map(|it| Some((state.name_of(it), state.site_of(it)?)))
}

/// The site of each gateway that this manager or an earlier one has heard, by name.
pub(crate) fn sites(state: &State) -> HashMap<String, Site> {
    let saved = state.saved_gateways.iter().map(|(name, site)| (name.to_string(), *site));
    saved.chain(heard(state)).collect()
}

/// The gateways that only an earlier manager has heard.
pub(crate) fn missing(state: &State) -> impl Iterator<Item = RoleView> {
    let heard: HashMap<_, _> = heard(state).collect();
    let missing = state.saved_gateways.iter().filter(move |it| !heard.contains_key(it.0.as_str()));
    missing.map(|(name, site)| RoleView {
        name: name.to_string(),
        site: Some(*site),
        reachable: false,
    })
}

/// Brings the catalog's record up to date, for the groups as they will be with the `changed` one.
/// A gateway is forgotten once nothing is attached to it.
pub(crate) fn edit(state: &State, changed: Option<&Group>) -> Option<Edit> {
    let (sites, id) = (sites(state), changed.map(|group| group.id));
    let groups = state.wanted.groups().filter(|group| Some(group.id) != id).chain(changed);
    let mut gateways = BTreeMap::<&Name, Site>::new();
    for host in groups.flat_map(|group| &group.volumes).flat_map(|volume| volume.hosts.keys()) {
        gateways.extend(sites.get(host.as_str()).map(|site| (host, *site)));
    }
    let gateways = gateways.into_iter().map(|(name, site)| (name.clone(), site)).collect();
    (gateways != state.saved_gateways).then_some(Edit::Put(Record::Gateways(gateways)))
}
