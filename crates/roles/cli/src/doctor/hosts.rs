//! The checks of whether hosts are served now, and could be at the other site.

use twinsite_api::Name;
use twinsite_api::admin::{FaultKind, Status};

use super::Finding;
use super::Verdict::{Failed, Ok};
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
    } else {
        Ok.because("No gateway fails requests for a group that serves at both sites.")
    }
}

pub(super) fn attachments(status: &Status) -> Finding {
    match some_of(status.attached_at_one_site.iter().map(Name::as_str)) {
        names if names.is_empty() => Ok.because("No volume is attached at one site only."),
        names => Failed.because(format!(
            "Attached at one site only: {names}. No host could use them if that site were lost. Run \
             `twinsite volume attach` for a gateway of the other site."
        )),
    }
}
