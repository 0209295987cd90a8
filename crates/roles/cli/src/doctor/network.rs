//! The checks of connectivity and round-trip times.

use std::collections::{BTreeMap, BTreeSet};

use twinsite_api::admin::{
    CatalogState, ConnectivityView, FaultKind, MetricsView, RoleKind, Roles, Status,
};
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::time::LEASE;

use super::Verdict::{Failed, Ok, Unknown, Warning};
use super::{Finding, milliseconds};
use crate::output::some_of;

/// The round-trip time above which the link gets a warning. It is that of 1,000 km of fibre, so
/// more means queueing or too great a distance.
const LINK_SECONDS_MAX: f64 = 0.010;

/// The number of round trips to the witness that should fit in one lease, so that a renewal
/// survives a lost packet or two.
const ROUND_TRIPS_PER_LEASE: u32 = 5;

const UNMEASURED: &str = "Not measured: no such connection is up.";

pub(super) fn reporting(roles: &Roles) -> Finding {
    let all = || roles.nodes.iter().chain(&roles.gateways).chain(&roles.witnesses);
    let silent = all().filter(|role| !role.reachable).map(|role| &*role.name);
    let silent = some_of(silent.chain(roles.witnesses.is_empty().then_some("the witness")));
    let mut names = BTreeSet::new();
    if let Some(twin) = roles.gateways.iter().find(|it| it.reachable && !names.insert(&it.name)) {
        Failed.because(format!(
            "Several gateways are called {}, so each serves what is attached to the others. Give all but one another name.",
            twin.name
        ))
    } else if !silent.is_empty() {
        Failed.because(format!("No word from {silent}. See `twinsite status`."))
    } else if roles.catalog == CatalogState::Down {
        Failed.because("The catalog is down. See `twinsite status`.")
    } else {
        Ok.because(format!("All {} processes report to the manager.", all().count()))
    }
}

pub(super) fn reachability(processes: &[MetricsView]) -> Finding {
    let mut problems = Vec::new();
    let mut check_path = |whom: &str, of: fn(&MetricsView) -> ConnectivityView| {
        let names = some_of(processes.iter().filter(|it| of(it).down > 0).map(|it| &*it.name));
        problems.extend((!names.is_empty()).then(|| format!("{names} cannot reach {whom}.")));
    };
    check_path("a node of site a", |it| it.to_a);
    check_path("a node of site b", |it| it.to_b);
    check_path("a witness", |it| it.to_witnesses);
    if !problems.is_empty() {
        Failed
            .because(problems.join(" ") + " Check the network, and the addresses in the settings.")
    } else if processes.iter().any(|it| it.to_a.up + it.to_b.up > 0) {
        Ok.because("Every connection that a process needs is up.")
    } else {
        Unknown.because(UNMEASURED)
    }
}

pub(super) fn paths(status: &Status) -> Finding {
    let paths = |kind| Some(status.paths_with_fault(kind)).filter(|it| !it.is_empty());
    if let Some(paths) = paths(FaultKind::PathWouldFail) {
        Failed.because(format!(
            "Large messages or new connections do not get through {paths}, so a failover could fail. \
             Check the MTU and the firewalls."
        ))
    } else if let Some(paths) = paths(FaultKind::PathLosesPackets) {
        Warning
            .because(format!("At least one packet in twenty is lost {paths}. Check the network."))
    } else {
        Ok.because("No path has been found to drop large messages, or to lose many packets.")
    }
}

pub(super) fn link(samples: &[Vec<MetricsView>]) -> Finding {
    let across =
        |node: &MetricsView| if node.site == Some(Site::A) { node.to_b } else { node.to_a };
    let Some((node, seconds)) = slowest(samples, across) else {
        return Unknown.because(UNMEASURED);
    };
    let found = format!("A round trip takes up to {}, from {node}.", milliseconds(seconds));
    if seconds > LINK_SECONDS_MAX {
        Warning.because(found + " Every write waits for one. See whether the link is full.")
    } else {
        Ok.because(found)
    }
}

pub(super) fn witness_path(samples: &[Vec<MetricsView>]) -> Finding {
    let Some((node, seconds)) = slowest(samples, |node| node.to_witnesses) else {
        return Unknown.because(UNMEASURED);
    };
    let found = format!("A round trip takes up to {}, from {node}.", milliseconds(seconds));
    if seconds > (LEASE / ROUND_TRIPS_PER_LEASE).as_secs_f64() {
        Warning.because(found + " A survivor could lose its lease. Bring the witness nearer.")
    } else {
        Ok.because(found)
    }
}

/// Returns the node whose best round trip over the samples is the longest, with that time in
/// seconds.
fn slowest(
    samples: &[Vec<MetricsView>],
    towards: impl Fn(&MetricsView) -> ConnectivityView,
) -> Option<(&str, f64)> {
    let mut best = BTreeMap::new();
    for node in samples.iter().flatten().filter(|it| it.role == RoleKind::Node) {
        if let Some(seconds) = towards(node).round_trip_seconds {
            let least = best.entry(&*node.name).or_insert(seconds);
            *least = seconds.min(*least);
        }
    }
    best.into_iter().max_by(|one, other| one.1.total_cmp(&other.1))
}
