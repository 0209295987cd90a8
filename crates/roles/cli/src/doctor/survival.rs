//! What would go on serving, unaided, if a site were lost now.

use twinsite_api::admin::{GroupState, GroupView, Status};
use twinsite_protocol::ids::Site;

use super::Finding;
use super::Verdict::{Failed, Ok};
use crate::output::{count, some_of};

pub(super) fn losing_site(lost: Site, status: &Status) -> Finding {
    let left = lost.other();
    let (current, behind): (Vec<_>, Vec<_>) =
        status.groups.iter().partition(|group| group.is_wholly_served_at(left));
    let could_win = |group: &GroupView| {
        let mut members = group.copies.iter().filter(|copy| copy.site == left && copy.in_sync);
        group.witness_ready && members.all(|copy| copy.heard_by_witness)
    };
    let unjudged: Vec<_> = current.into_iter().filter(|group| !could_win(group)).collect();
    let holdings = behind.iter().filter_map(|group| group.at_risk.as_ref());
    let writes: u64 = holdings.filter(|risk| risk.site == lost).map(|risk| risk.writes).sum();
    let has_gateway = status.roles.gateways.iter().any(|it| it.site == Some(left) && it.reachable);

    let complaints = [
        stop(&behind).map(|groups| format!("{groups}, which site {left} does not serve.")),
        (writes > 0).then(|| format!("At least {} would be lost with it.", count(writes, "write"))),
        stop(&unjudged)
            .map(|groups| format!("{groups}, for want of a witness that hears site {left}.")),
        (!has_gateway).then(|| format!("No gateway reports from site {left}.")),
    ];
    match Vec::from_iter(complaints.into_iter().flatten()).join(" ") {
        text if text.is_empty() => {
            Ok.because(format!("Every group would carry on at site {left}."))
        }
        text => Failed.because(text),
    }
}

/// A site that runs alone needs a lease from the witness, unless it reaches the other site.
pub(super) fn losing_witness(groups: &[GroupView]) -> Finding {
    let alone = Vec::from_iter(groups.iter().filter(|it| it.state >= GroupState::SingleSite));
    match stop(&alone) {
        Some(groups) => Failed.because(format!("{groups}, with the sites out of touch.")),
        None => Ok.because("Every group would carry on, though with no failure to spare."),
    }
}

fn stop(groups: &[&GroupView]) -> Option<String> {
    let names = some_of(groups.iter().map(|group| group.name.as_str()));
    (!groups.is_empty()).then(|| format!("Nobody would serve {names}"))
}
