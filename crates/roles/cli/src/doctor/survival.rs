//! The checks of whether every group would keep serving, with no operator, if a site or the witness
//! were lost now.

use std::collections::{HashMap, HashSet};

use twinsite_api::admin::{GroupState, GroupView, NodeView, Status};
use twinsite_protocol::types::ids::Site;

use super::Finding;
use super::Verdict::{Failed, Ok, Warning};
use crate::output::{count, some_of};

pub(super) fn losing_site(lost: Site, status: &Status) -> Finding {
    let left = lost.other();
    let (current, behind): (Vec<_>, Vec<_>) =
        status.groups.iter().partition(|group| group.is_wholly_served_at(left));
    let could_win = |group: &GroupView| {
        let mut members = group.copies.iter().filter(|copy| copy.site == left && copy.in_sync);
        group.witness_decides && members.all(|copy| copy.heard_by_witness)
    };
    let without_witness: Vec<_> = current.into_iter().filter(|group| !could_win(group)).collect();
    let lacking = status.groups.iter().filter(|group| group.lacks_blocks_at(left));
    let lacking = Vec::from_iter(lacking.map(|group| group.name.as_str()));
    let holdings = behind.iter().filter_map(|group| group.at_risk_at(lost));
    let writes: u64 = holdings.map(|risk| risk.writes).sum();
    let has_gateway = status.roles.gateways.iter().any(|it| it.site == Some(left) && it.reachable);

    let problems = [
        stop(&behind).map(|groups| format!("{groups}, which site {left} does not serve.")),
        (writes > 0).then(|| format!("At least {} would be lost with it.", count(writes, "write"))),
        stop(&without_witness)
            .map(|groups| format!("{groups}, for want of a sound witness that hears site {left}.")),
        (!lacking.is_empty()).then(|| {
            format!("Site {left} may lack blocks of {} until it is refilled.", some_of(lacking))
        }),
        (!has_gateway).then(|| format!("No gateway reports from site {left}.")),
    ];
    match Vec::from_iter(problems.into_iter().flatten()).join(" ") {
        text if text.is_empty() => {
            Ok.because(format!("Every group would carry on at site {left}."))
        }
        text => Failed.because(text),
    }
}

/// A site that runs alone needs a lease from the witness, unless it reaches the other site.
pub(super) fn losing_witness(groups: &[GroupView]) -> Finding {
    let relies_on_witness = |group: &&GroupView| match group.state {
        GroupState::SingleSite => !group.needs_both_sites,
        state => state == GroupState::Unavailable,
    };
    match stop(&Vec::from_iter(groups.iter().filter(relies_on_witness))) {
        Some(groups) => Failed.because(format!("{groups}, with the sites out of touch.")),
        None if !groups.is_empty()
            && groups.iter().all(GroupView::survives_a_node_without_witness) =>
        {
            Ok.because("Every group would carry on, and could then still lose any one node.")
        }
        None => Ok.because("Every group would carry on, though with no failure to spare."),
    }
}

/// A site's two copies of a shard are parted as soon as another machine can take one.
pub(super) fn machines(groups: &[GroupView], nodes: &[NodeView]) -> Finding {
    let hosts: HashMap<_, _> =
        nodes.iter().filter_map(|node| Some((&node.name, node.host.as_ref()?))).collect();
    let shares_a_machine = |group: &&GroupView| {
        let mut seen = HashSet::new();
        let copies = group.copies.iter().filter(|copy| !copy.leaving);
        let mut places = copies.filter_map(|it| Some((it.shard, it.site, *hosts.get(&it.node)?)));
        places.any(|place| !seen.insert(place))
    };
    match some_of(groups.iter().filter(shares_a_machine).map(|group| group.name.as_str())) {
        names if names.is_empty() => {
            Ok.because("No site's two copies are known to share a machine.")
        }
        names => Warning.because(format!(
            "A site's two copies of {names} share a machine. Start or add a node on another."
        )),
    }
}

fn stop(groups: &[&GroupView]) -> Option<String> {
    let names = some_of(groups.iter().map(|group| group.name.as_str()));
    (!groups.is_empty()).then(|| format!("Nobody would serve {names}"))
}
