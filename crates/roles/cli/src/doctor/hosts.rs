//! The checks of whether hosts are served now, and could be at the other site.

use twinsite_api::admin::{FaultKind, Roles, Status, VolumeView};
use twinsite_protocol::types::ids::Site;

use super::Finding;
use super::Verdict::{Failed, Ok};
use crate::output::some_of;

pub(super) fn service(status: &Status) -> Finding {
    let names = |kind| Some(some_of(status.with_fault(kind))).filter(|it| !it.is_empty());
    if let Some(names) = names(FaultKind::UnknownNode) {
        Failed.because(format!("The settings of {names} may lack a node that is needed."))
    } else if let Some(names) = names(FaultKind::RequestsFail) {
        Failed.because(format!("Requests keep failing at {names}, although every group serves."))
    } else {
        Ok.because("No gateway fails requests for a group that serves at both sites.")
    }
}

/// An attachment needs the manager and its catalog, which may be lost with the same site. The site
/// of a host that is not a gateway is unknown, so such a host counts for both.
pub(super) fn attachments(volumes: &[VolumeView], roles: &Roles) -> Finding {
    let is_at =
        |name: &str, site| roles.gateways.iter().any(|it| it.name == name && it.site == Some(site));
    let is_one_sided = |volume: &&VolumeView| {
        let are_all_at = |site| volume.hosts.iter().all(|host| is_at(host.as_str(), site));
        !volume.hosts.is_empty() && Site::BOTH.into_iter().any(are_all_at)
    };
    match some_of(volumes.iter().filter(is_one_sided).map(|it| it.name.as_str())) {
        names if names.is_empty() => Ok.because("No volume is attached at one site only."),
        names => Failed.because(format!(
            "Attached at one site only: {names}. No host could use them if that site were lost. Run \
             `twinsite volume attach` for a gateway of the other site."
        )),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn a_volume_that_is_attached_at_one_site_only_is_named() {
        let gateways = ["a", "b"].map(|it| json!({"name": it, "site": it, "reachable": true}));
        let roles = json!({"nodes": [], "gateways": gateways, "witnesses": [], "catalog": "up"});
        let roles = from_value(roles).unwrap();
        let verdict = |hosts: &[&str]| {
            let volume = json!({
                "name": "v", "group": "g", "shard": 0, "size_bytes": 0, "hosts": hosts,
                "access": "shared", "fenced": [], "pending": false,
            });
            attachments(&[from_value(volume).unwrap()], &roles).verdict
        };
        assert_eq!([&["a"][..], &["a", "b"], &[]].map(verdict), [Failed, Ok, Ok]);
    }
}
