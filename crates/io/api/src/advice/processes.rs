//! Advice about processes and sites, regardless of the state of their groups.

use twinsite_protocol::types::ids::Site;

use super::Advice;
use crate::Name;
use crate::admin::{
    CatalogState, Condition, CopyView, FaultKind, GroupState, GroupView, RoleKind, RoleView, Status,
};
use crate::words::some_of;

const NO_WITNESS: &str = "Start the witness, or mend the network to it, and restart nothing else: \
    without it some groups survive no other failure.";

const NO_WITNESS_WITH_SPARE_COPIES: &str = "Start the witness, or mend the network to it: without \
    it no group survives a cut link or a lost site. One node at a time may fail or be restarted.";

/// A trim reaches only the copies that are members, so it is no remedy for a node that has none.
pub(super) fn full_nodes(status: &Status) -> impl Iterator<Item = Advice> {
    let is_out =
        |copy: &CopyView| copy.condition == Condition::CatchingUp || copy.condition.is_behind();
    let (out, members): (Vec<_>, Vec<_>) =
        status.full_nodes.iter().map(String::as_str).partition(|name| {
            let copies = status.groups.iter().flat_map(|group| &group.copies);
            copies.filter(|copy| copy.node == *name).all(is_out)
        });
    let members = (!members.is_empty()).then(|| {
        let text = format!(
            "Free space on {}: writes there get ENOSPC. Delete a volume, trim one that is in sync \
             there, or enlarge the disk.",
            some_of(members.iter().copied())
        );
        Advice::urgent("Writes are refused for lack of space", text)
    });
    let out = (!out.is_empty()).then(|| {
        let text = format!(
            "Free space on {}: no copy there is in sync. Delete a volume, or enlarge the disk.",
            some_of(out.iter().copied())
        );
        Advice::urgent("A node is out of space", text)
    });
    members.into_iter().chain(out)
}

pub(super) fn filling_nodes(status: &Status) -> Option<Advice> {
    let names = some_of(status.filling_nodes.iter().map(String::as_str));
    let text = format!(
        "Make room on {names} before writes or a resync fail there: trim or delete volumes, delete \
         snapshots, enlarge the disk, or add nodes and `twinsite rebalance`. `twinsite capacity` \
         shows what uses it."
    );
    (!names.is_empty()).then(|| Advice::non_urgent("A node is running out of space", text))
}

pub(super) fn faults(status: &Status) -> impl Iterator<Item = Advice> {
    let kinds = [
        FaultKind::RunsTwice,
        FaultKind::CertificateExpired,
        FaultKind::UnknownNode,
        FaultKind::BeyondScope,
        FaultKind::RequestsFail,
        FaultKind::OwnSiteUnreachable,
        FaultKind::SlowDisk,
        FaultKind::PathWouldFail,
        FaultKind::PathLosesPackets,
    ];
    let names = some_of(status.expiring_certificates.iter().map(String::as_str));
    let expiring = (!names.is_empty()).then(|| {
        let text = format!(
            "Run `twinsite certificates --renew` for {names} before their certificates end, or if they \
             renew their own, read in their logs why they cannot. `twinsite doctor` shows the first date."
        );
        Advice::non_urgent("A certificate ends soon", text)
    });
    advise(status, kinds).chain(expiring)
}

/// Advice about what stops nothing now, and would once a site is lost.
pub(super) fn lack_of_redundancy(status: &Status) -> impl Iterator<Item = Advice> {
    let volumes = some_of(status.attached_at_one_site.iter().map(Name::as_str));
    let attachments = (!volumes.is_empty()).then(|| {
        let text = format!(
            "Attach {volumes} to a gateway of the other site too: no host could use them if one site \
             were lost."
        );
        Advice::non_urgent("A volume is attached at one site only", text)
    });
    let kinds =
        [FaultKind::CatalogMemberDown, FaultKind::CatalogTooSmall, FaultKind::NoOtherManager];
    let is_catalog_up = status.roles.catalog == CatalogState::Up;
    advise(status, kinds).filter(move |_| is_catalog_up).chain(attachments)
}

pub(super) fn advise<const N: usize>(
    status: &Status,
    kinds: [FaultKind; N],
) -> impl Iterator<Item = Advice> {
    kinds.into_iter().filter_map(|kind| {
        let names = Some(some_of(status.with_fault(kind))).filter(|it| !it.is_empty())?;
        Some(match kind {
            FaultKind::CertificateExpired => Advice::urgent(
                "A certificate has expired",
                format!(
                    "Run `twinsite certificates --renew` for {names}: with an expired certificate, \
                     a connection that is lost cannot be made again."
                ),
            ),
            FaultKind::BeyondScope => Advice::urgent(
                "A gateway offers volumes that it may not reach",
                format!(
                    "The settings of {names} have `serve_unattached`, but the nodes refuse the volumes \
                     that are not attached. Turn that off, or run `twinsite credential allow NAME --all-volumes`."
                ),
            ),
            FaultKind::RunsTwice => Advice::urgent(
                "A process runs twice",
                format!(
                    "Two processes use the credential of {names}, as on a machine that has been \
                     cloned. Stop one, and give it a name of its own with `twinsite join`."
                ),
            ),
            FaultKind::UnknownNode => Advice::urgent(
                "A node's address is missing",
                format!(
                    "See that the settings of {names} list every node: one that is needed there \
                     has never been reached. If they do, check its address and the network."
                ),
            ),
            FaultKind::RequestsFail => Advice::urgent(
                "Hosts get errors",
                format!(
                    "Hosts of {names} get errors, although their groups serve. `twinsite doctor` \
                     shows whether a node is out of reach. If none is, the link or a disk is \
                     overloaded."
                ),
            ),
            FaultKind::OwnSiteUnreachable => Advice::non_urgent(
                "A gateway cannot reach its own site's nodes",
                format!(
                    "Mend the network between {names} and the nodes of the same site: hosts there \
                     depend on the other site."
                ),
            ),
            FaultKind::SlowDisk => Advice::urgent(
                "A disk is too slow",
                format!(
                    "Mend the disk of {names}: it could not take over from a lost site in time."
                ),
            ),
            FaultKind::PeerUnreachable => Advice::non_urgent(
                "A path is broken",
                format!(
                    "Check the network of {names}: `twinsite doctor` says what is out of reach."
                ),
            ),
            FaultKind::PathWouldFail => Advice::urgent(
                "A path would fail when it is needed",
                format!(
                    "Check the MTU and the firewalls {}: heartbeats pass there, but large messages or \
                     new connections do not, and a failover needs both.",
                    status.paths_with_fault(kind)
                ),
            ),
            FaultKind::PathLosesPackets => Advice::non_urgent(
                "A path loses many packets",
                format!(
                    "Check the network {}: at least one packet in twenty is lost, which delays requests.",
                    status.paths_with_fault(kind)
                ),
            ),
            FaultKind::CatalogMemberDown => Advice::non_urgent(
                "A member of etcd is down",
                format!("Bring back etcd at {names}, or mend its network: the catalog may not outlive a site."),
            ),
            FaultKind::CatalogTooSmall => Advice::non_urgent(
                "etcd has too few members",
                format!("Run etcd in all three sites, and list every member for {names}."),
            ),
            FaultKind::NoOtherManager => Advice::non_urgent(
                "Only one manager runs",
                format!("Start the other managers: no command would work without {names}."),
            ),
        })
    })
}

/// Advice about processes that do not report. If a whole site is silent, the advice names the site.
pub(super) fn silent_processes(status: &Status) -> Vec<Advice> {
    let roles = &status.roles;
    let is_silent = |site| roles.nodes.iter().all(|it| it.site != Some(site) || !it.reachable);
    let is_absent = |role: &RoleView| !role.reachable && !status.is_under_maintenance(&role.name);
    let (mut advice, mut silent) = (Vec::new(), Vec::new());
    for site in Site::BOTH {
        let is_missed = |role: &&RoleView| role.site == Some(site) && is_absent(role);
        let mut gateways = roles.gateways.iter().filter(|it| it.site == Some(site));
        if is_silent(site) && !gateways.any(|gateway| gateway.reachable) {
            let mut missed = roles.nodes.iter().chain(&roles.gateways).filter(is_missed);
            advice.extend(missed.next().map(|_| silent_site(site, &status.groups)));
        } else {
            silent.extend(roles.nodes.iter().chain(&roles.gateways).filter(is_missed));
            // A gateway that no manager has heard is not listed.
            if !status.groups.is_empty() && roles.gateways.iter().all(|it| it.site != Some(site)) {
                let text = format!("Start a gateway at site {site}: none has reported from there.");
                advice.push(Advice::non_urgent(format!("No gateway at site {site}"), text));
            }
        }
    }
    if roles.witnesses.iter().any(|witness| witness.reachable) {
        silent.extend(roles.witnesses.iter().filter(|witness| is_absent(witness)));
    } else if roles.witnesses.iter().any(is_absent)
        || status.maintenance.iter().all(|it| it.role != RoleKind::Witness)
    {
        let has_spares = status.groups.iter().all(GroupView::survives_a_node_without_witness);
        let text = if has_spares { NO_WITNESS_WITH_SPARE_COPIES } else { NO_WITNESS };
        advice.insert(0, Advice::urgent("No witness", text));
    }
    if !silent.is_empty() {
        let names = some_of(silent.iter().map(|role| &*role.name));
        let text = format!("Start {names}, or mend the network: not reporting.");
        advice.push(Advice::non_urgent(format!("Silent: {names}"), text));
    }
    advice
}

/// Advice about a silent site. It never assumes that the site is off, because a host that runs at
/// both sites at once corrupts its file systems.
fn silent_site(site: Site, groups: &[GroupView]) -> Advice {
    // A degraded group has members at both sites, and could not serve without leases from this one.
    let still_counts_on_it = |group: &GroupView| group.state == GroupState::Degraded;
    if groups.iter().any(still_counts_on_it) {
        let text = format!(
            "Mend the manager's path to site {site}. Nothing there reports, but its copies have not \
             been voted out. Unless that changes in seconds it is serving, so leave its hosts be."
        );
        Advice::non_urgent(format!("The manager does not hear from site {site}"), text)
    } else {
        let text = format!(
            "Bring back site {site}, or the network to it: nothing there reports. Once its hosts are \
             surely off, they can be started at site {}, for the groups that serve there.",
            site.other()
        );
        Advice::urgent(format!("Site {site} is down or cut off"), text)
    }
}
