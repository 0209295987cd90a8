//! The checks of whether every group would keep serving, with no operator, if a site or the witness
//! were lost now.

use std::collections::{HashMap, HashSet};

use twinsite_api::admin::{Condition, FaultKind, GroupState, GroupView, NodeView, Status};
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
    let copies = status.groups.iter().flat_map(|group| &group.copies);
    let slow_disks: HashSet<_> = status.with_fault(FaultKind::SlowDisk).collect();
    let members = copies.filter(|copy| copy.site == left && copy.in_sync);
    let slow = members.filter(|copy| copy.too_slow || slow_disks.contains(&*copy.node));
    let slow = some_of(slow.map(|copy| &*copy.node));
    let holdings = behind.iter().filter_map(|group| group.at_risk_at(lost));
    let writes: u64 = holdings.map(|risk| risk.writes).sum();
    let gateways = || status.roles.gateways.iter().filter(|it| it.site == Some(left));
    let has_gateway = gateways().any(|it| it.reachable);
    let cut_off = status.with_fault(FaultKind::OwnSiteUnreachable);
    let cut_off = some_of(cut_off.filter(|name| gateways().any(|it| it.name == *name)));
    let nodes = status.roles.nodes.iter().filter(|it| it.site == Some(left));
    let full = some_of(
        nodes.map(|it| &it.name).filter(|it| status.full_nodes.contains(it)).map(String::as_str),
    );

    let problems = [
        stop(&behind).map(|groups| format!("{groups}, which site {left} does not serve.")),
        (writes > 0).then(|| format!("At least {} would be lost with it.", count(writes, "write"))),
        stop(&without_witness)
            .map(|groups| format!("{groups}, for want of a sound witness that hears site {left}.")),
        (!lacking.is_empty()).then(|| {
            format!("Site {left} may lack blocks of {} until it is refilled.", some_of(lacking))
        }),
        (!slow.is_empty()).then(|| format!("{slow} may be too slow to take over.")),
        (!has_gateway).then(|| format!("No gateway reports from site {left}.")),
        (!cut_off.is_empty()).then(|| format!("{cut_off} cannot reach a node of site {left}.")),
        (!full.is_empty()).then(|| format!("{full} would refuse writes for lack of space.")),
    ];
    match Vec::from_iter(problems.into_iter().flatten()).join(" ") {
        text if text.is_empty() => {
            Ok.because(format!("Every group would carry on at site {left}."))
        }
        text => Failed.because(text),
    }
}

/// A promotion, an attachment and a repair all need a manager, and its record of the group.
pub(super) fn catalog(status: &Status) -> Finding {
    let names = |kind| Some(some_of(status.with_fault(kind))).filter(|it| !it.is_empty());
    if status.catalog_is_incomplete {
        Failed.because("The nodes hold groups or volumes that the catalog does not list.")
    } else if let Some(names) = names(FaultKind::CatalogMemberDown) {
        Failed.because(format!("No answer from etcd at {names}. It may not outlive a site."))
    } else if let Some(names) = names(FaultKind::CatalogTooSmall) {
        Failed.because(format!("{names} uses too few members of etcd to have one in each site."))
    } else if let Some(names) = names(FaultKind::NoOtherManager) {
        Failed.because(format!("No manager would be left if the site of {names} were lost."))
    } else {
        Ok.because("It lists all that the nodes hold, and no part of it is known to be down.")
    }
}

pub(super) fn witness_wait(groups: &[GroupView]) -> Finding {
    let waiting = groups.iter().filter(|it| it.waiting_for.iter().any(|whom| whom == "catalog"));
    match some_of(waiting.map(|group| group.name.as_str())) {
        names if names.is_empty() => Ok.because("No group waits for the catalog."),
        names => Failed.because(format!(
            "The witness waits for a catalog that knows {names}. Restore a backup, or see \
             `twinsite witness waiting --config FILE` on the witness's machine."
        )),
    }
}

/// A shard that is current at one site needs a lease from the witness, unless it reaches its own copy
/// at the other site. That holds in a group that needs both sites too.
pub(super) fn losing_witness(groups: &[GroupView]) -> Finding {
    let relies_on_witness = |group: &&GroupView| match group.state {
        GroupState::Resyncing => !has_every_shard_in_touch(group),
        state => matches!(state, GroupState::SingleSite | GroupState::Unavailable),
    };
    match stop(&Vec::from_iter(groups.iter().filter(relies_on_witness))) {
        Some(groups) => Failed.because(format!("{groups}, with a shard's copies out of touch.")),
        None if !groups.is_empty()
            && groups.iter().all(GroupView::survives_a_node_without_witness) =>
        {
            Ok.because("Every group would carry on, and could then still lose any one node.")
        }
        None => Ok.because("Every group would carry on, though with no failure to spare."),
    }
}

/// Whether each shard has, at each site, a copy that serves or that a current copy reaches. One copy
/// that catches up makes the whole group count as resyncing.
fn has_every_shard_in_touch(group: &GroupView) -> bool {
    use Condition::{CatchingUp, Refilling, Serving};
    let copies = || group.copies.iter();
    let in_touch = copies().filter(|it| matches!(it.condition, Serving | Refilling | CatchingUp));
    let in_touch: HashSet<_> = in_touch.map(|it| (it.shard, it.site)).collect();
    let mut active = copies().filter(|it| it.shard < group.options.shards);
    active.all(|it| in_touch.contains(&(it.shard, it.site)))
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

#[cfg(test)]
mod tests {
    use twinsite_api::admin::Condition::{CatchingUp, Serving, Silent};
    use twinsite_api::admin::CopyView;

    use super::*;
    use crate::status::tests::{deployment, group};

    #[test]
    fn a_site_whose_member_is_too_slow_is_not_counted_on() {
        let mut status = deployment([group(0, GroupState::InSync, [Serving; 2])]).status;
        status.groups[0].copies[Site::B.index()].too_slow = true;
        assert_eq!(Site::BOTH.map(|lost| losing_site(lost, &status).verdict), [Failed, Ok]);
    }

    #[test]
    fn a_resyncing_group_needs_the_witness_if_any_shard_has_no_stale_copy_in_reach() {
        let verdict = |condition| {
            let [mut both, second] =
                [CatchingUp, condition].map(|it| group(0, GroupState::Resyncing, [Serving, it]));
            both.copies.extend(second.copies.into_iter().map(|it| CopyView { shard: 1, ..it }));
            both.options.shards = 2;
            losing_witness(&[both]).verdict
        };
        assert_eq!([CatchingUp, Silent].map(verdict), [Ok, Failed]);
    }

    #[test]
    fn so_does_a_group_that_has_lost_a_different_shard_in_each_site() {
        let verdict = |(state, first, second)| {
            let [mut both, second] =
                [[Serving, first], [second, Serving]].map(|it| group(0, state, it));
            both.copies.extend(second.copies.into_iter().map(|it| CopyView { shard: 1, ..it }));
            (both.options.shards, both.needs_both_sites) = (2, true);
            losing_witness(&[both]).verdict
        };
        let cases = [
            (GroupState::SingleSite, Silent, Silent),
            (GroupState::Resyncing, CatchingUp, Silent),
            (GroupState::Resyncing, CatchingUp, CatchingUp),
        ];
        assert_eq!(cases.map(verdict), [Failed, Failed, Ok]);
    }
}
