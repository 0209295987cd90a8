//! Whether a name is free for a new process, host or person. Attachments and revocations go by names alone,
//! so no two parties may have one.

use std::path::Path;

use twinsite_api::Name;
use twinsite_identity::names;

use super::{gateways, nvme};
use crate::state::State;

/// Whether the folder of the `authority` records that name. It blocks.
pub(crate) fn is_certified(authority: Option<&Path>, name: &Name) -> bool {
    let folder = authority.map(|it| it.with_file_name("."));
    folder.is_some_and(|it| {
        names::is_issued(&it, name.as_str()) || names::record(&it, name.as_str()).exists()
    })
}

/// Why the name cannot be given out, if it cannot.
pub(crate) fn obstacle(state: &State, name: &Name, is_certified: bool) -> Option<&'static str> {
    let (versions, text) = (&state.versions, name.as_str());
    let managers =
        versions.roster.managers.iter().chain(versions.other_managers.iter().map(|it| &it.0));
    let mut others = (versions.roster.witnesses.values().chain(managers))
        .chain([&versions.own_name])
        .map(String::as_str)
        .chain(state.fleet.nodes().iter().map(|it| it.name.as_str()))
        .chain(state.reports.certificates.values().map(|it| it.holder.name()));
    if state.revoked.contains(text) {
        Some("that name has been revoked")
    } else if nvme::host(state, name).is_some() {
        Some("a registered host has that name")
    } else if gateways::sites(state).contains_key(text) {
        Some("a gateway has that name")
    } else if others.any(|it| it == text) {
        Some("a process has that name")
    } else {
        is_certified.then_some("that name has a credential already")
    }
}
