//! Remembers the gateways. A manager that has restarted could not otherwise miss one that is down,
//! nor tell its attachments from those of a host with a certificate.

use std::collections::HashMap;

use twinsite_api::Name;
use twinsite_api::admin::RoleView;
use twinsite_protocol::types::ids::{Peer, Site};

use crate::catalog::{Edit, Record};
use crate::error::Error;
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

/// The gateway that `host` is probably a misspelling of. Another number or site makes another gateway,
/// which may have yet to start.
pub(crate) fn misspelt_as(state: &State, host: &Name) -> Option<String> {
    nearest(host.as_str(), &Vec::from_iter(sites(state).keys().map(String::as_str))).map(Into::into)
}

fn nearest<'a>(host: &str, gateways: &[&'a str]) -> Option<&'a str> {
    let stem = |name: &str| {
        let words = name.split_inclusive(|it: char| !it.is_alphabetic());
        let is_site =
            |word: &&str| word.trim_matches(|it: char| !it.is_alphabetic()).parse::<Site>().is_ok();
        String::from_iter(words.filter(|it| !is_site(it))).replace(char::is_numeric, "")
    };
    if gateways.iter().any(|gateway| stem(gateway) == stem(host)) {
        return None;
    }
    let distance = |it: &str| strsim::osa_distance(&it.to_lowercase(), &host.to_lowercase());
    let (slips, gateway) = gateways.iter().map(|it| (distance(it), *it)).min()?;
    (slips <= (host.len() / 5).min(2)).then_some(gateway)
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

/// Adds to the catalog's record the gateways that it lacks.
pub(crate) fn edit(state: &State) -> Option<Edit> {
    let mut gateways = state.saved_gateways.clone();
    gateways.extend(heard(state).filter_map(|(name, site)| Some((name.parse().ok()?, site))));
    (gateways != state.saved_gateways).then_some(Edit::Put(Record::Gateways(gateways)))
}

/// Takes a gateway out of the record, until it calls again.
pub(crate) fn forget(state: &State, name: &Name) -> Result<Edit, Error> {
    let mut gateways = state.saved_gateways.clone();
    gateways.remove(name).ok_or_else(|| Error::NoSuchGateway(name.clone()))?;
    let mut calls = state.reports.gateways(state.now);
    let mut volumes = state.wanted.groups().flat_map(|group| &group.volumes);
    if calls.any(|(id, is_heard)| is_heard && state.name_of(Peer::Gateway(id)) == name.as_str())
        || volumes.any(|volume| volume.hosts.contains_key(name))
    {
        return Err(Error::GatewayInUse(name.clone()));
    }
    Ok(Edit::Put(Record::Gateways(gateways)))
}

#[test]
fn only_a_slip_in_the_letters_is_a_misspelling() {
    let nearest = |host| nearest(host, &["a-gateway-1", "hv-1"]);
    for typo in ["a-gatway-1", "a-gatway-2", "a-gaetway-1", "A-Gateway-1", "a_gateway_1"] {
        assert_eq!(nearest(typo), Some("a-gateway-1"), "{typo}");
    }
    for other in ["a-gateway-1", "a-gateway-12", "b-gateway-2", "vm-1", "hv-2"] {
        assert_eq!(nearest(other), None, "{other}");
    }
}
