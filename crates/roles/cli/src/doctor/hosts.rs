//! The checks of whether hosts are served now, and could be at the other site.

use std::collections::HashMap;

use twinsite_api::Name;
use twinsite_api::admin::{FaultKind, Status, VolumeView};
use twinsite_api::advice::ONE_SITE_REMEDY;
use twinsite_protocol::types::fence::Access;

use super::Finding;
use super::Verdict::{Failed, Ok, Warning};
use crate::output::some_of;

pub(super) fn service(status: &Status) -> Finding {
    let names = |kind| Some(some_of(status.with_fault(kind))).filter(|it| !it.is_empty());
    if let Some(names) = names(FaultKind::UnknownNode) {
        Failed.because(format!("The settings of {names} may lack a node that is needed."))
    } else if let Some(names) = names(FaultKind::RequestsFail) {
        Failed.because(format!("Requests keep failing at {names}, although every group serves."))
    } else if !status.full_nodes.is_empty() {
        let names = some_of(status.full_nodes.iter().map(String::as_str));
        Failed.because(format!("Writes are refused for lack of space on {names}."))
    } else if !status.guests.is_empty() {
        Warning.because(
            "Some guests are paused, fenced or yet to start. `twinsite guests` lists them.",
        )
    } else {
        Ok.because("No gateway fails requests for a group that serves at both sites.")
    }
}

pub(super) fn attachments(status: &Status, volumes: &[VolumeView]) -> Finding {
    match some_of(status.attached_at_one_site.iter().map(Name::as_str)) {
        names if names.is_empty() => unknown_hosts(status, volumes),
        names => Failed.because(format!(
            "Attached at one site only: {names}. No host could use them if that site were lost. Run \
             `twinsite volume attach` for a gateway of the other site."
        )),
    }
}

/// Warns of a volume that has gateways at one site, and for the other only names that no gateway has.
fn unknown_hosts(status: &Status, volumes: &[VolumeView]) -> Finding {
    let sites =
        HashMap::<_, _>::from_iter(status.roles.gateways.iter().map(|it| (&*it.name, it.site)));
    let one_sided = volumes.iter().filter(|volume| {
        let mut known = volume.hosts.iter().filter_map(|host| sites.get(host.as_str()));
        known.next().is_some_and(|first| known.all(|site| site == first))
    });
    let hosts = one_sided.clone().flat_map(|volume| &volume.hosts).map(Name::as_str);
    match some_of(hosts.filter(|host| !sites.contains_key(host))) {
        hosts if hosts.is_empty() => Ok.because("No volume is attached at one site only."),
        hosts => Warning.because(format!(
            "At one site only {hosts} could use {}, and no gateway has such a name. See that it is \
             spelt right, and that the host stands there.",
            some_of(one_sided.map(|volume| volume.name.as_str()))
        )),
    }
}

pub(super) fn guests(status: &Status) -> Finding {
    let volumes = status.attached_at_one_site.iter().chain(&status.served_at_one_site);
    match some_of(volumes.map(Name::as_str)) {
        names if names.is_empty() => Ok.because("Neither site's gateways would turn a guest away."),
        names => Failed.because(format!(
            "A guest of {names} could not start at the other site. {ONE_SITE_REMEDY}"
        )),
    }
}

/// It warns only of the volumes for which nobody has chosen that.
pub(super) fn shared_volumes(volumes: &[VolumeView]) -> Finding {
    let [by_default, by_choice] = [true, false].map(|by_default| {
        let shared = volumes.iter().filter(|it| it.access == Access::Shared);
        some_of(shared.filter(|it| it.shared_by_default == by_default).map(|it| it.name.as_str()))
    });
    let by_choice = match by_choice.is_empty() {
        true => "No volume has been made shared.".to_owned(),
        false => format!("Made shared, so that only seats fence a writer: {by_choice}."),
    };
    match by_default.is_empty() {
        true => Ok.because(by_choice),
        false => Warning.because(format!(
            "Shared since before 0.4: {by_default}. A guest that is started twice would damage \
             them. Run `twinsite volume set V --access auto` for each guest's disk, and `--access \
             shared` for a volume that several hosts write at once. {by_choice}"
        )),
    }
}

/// Somebody has chosen that, so it is no warning.
pub(super) fn anonymous_writes(status: &Status) -> Finding {
    match some_of(status.anonymous_writes_at.iter().map(String::as_str)) {
        names if names.is_empty() => Ok.because("No gateway has `anonymous_writes` on."),
        names => Ok.because(format!(
            "`anonymous_writes` is on at {names}, so a plain name writes there over TCP, and nothing \
             fences a client that has been replaced."
        )),
    }
}
