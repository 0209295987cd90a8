//! The checks of disks and certificates.

use std::time::{Duration, SystemTime};

use twinsite_api::admin::{
    CertificateView, GroupView, MetricsView, NodeView, RENEW_SOON, RoleKind,
};

use super::Verdict::{Failed, Ok, Unknown, Warning};
use super::{Finding, milliseconds};
use crate::output::some_of;
use crate::resync::words;
use crate::size;

/// The p99 sync latency above which a disk gets a warning. An SSD with power-loss protection takes
/// a hundredth of this, and a spinning disk about this long.
const SYNC_SECONDS_MAX: f64 = 0.020;

/// A node should have this fraction (one in so many) of its disk free, to stage the resync after a
/// long split.
const FREE_PARTS: u64 = 10;

const DAY: Duration = Duration::from_secs(24 * 3600);
const RENEW_NOW: Duration = DAY.saturating_mul(7);

pub(super) fn sync_latency(processes: &[MetricsView]) -> Finding {
    let [nodes, gateways] = [RoleKind::Node, RoleKind::Gateway].map(|role| {
        some_of(
            processes.iter().filter(|it| it.disk_stalled && it.role == role).map(|it| &*it.name),
        )
    });
    if !nodes.is_empty() {
        return Failed.because(format!("The disk of {nodes} does not answer. See its log."));
    }
    if !gateways.is_empty() {
        return Warning.because(format!(
            "The disk of {gateways} is slow or failing, so writes have stopped waiting for it. After a \
             loss of power, a rollback of both sites could go unnoticed. Put `dir` on a faster disk."
        ));
    }
    let measured = processes.iter();
    let measured = measured.filter_map(|it| Some((it, it.sync_p50_seconds?, it.sync_p99_seconds?)));
    let Some((node, p50, p99)) = measured.max_by(|one, other| one.2.total_cmp(&other.2)) else {
        return Unknown.because("Not measured: no node has written anything yet.");
    };
    let (name, median, tail) = (&node.name, milliseconds(p50), milliseconds(p99));
    let found = format!("The slowest disk is {name}'s: {median} at p50, {tail} at p99.");
    if p99 > SYNC_SECONDS_MAX {
        Warning.because(found + " Every write waits for it. See what else uses that disk.")
    } else {
        Ok.because(found)
    }
}

pub(super) fn staging_space(nodes: &[NodeView], groups: &[GroupView]) -> Finding {
    let resyncs = groups.iter().filter_map(|group| group.resync.as_ref());
    if let Some(shortage) = resyncs.flat_map(|resync| &resync.short_of_space).next() {
        return Failed.because(format!("A resync waits: {}.", words::shortage(shortage)));
    }
    let disks = || nodes.iter().filter_map(|it| Some((it, it.free_bytes?, it.capacity_bytes?)));
    let Some((least, free, _)) = disks().min_by_key(|(_, free, _)| *free) else {
        return Unknown.because("Not measured: no node has reported its disk.");
    };
    let found = format!("{} has the least room: {}.", least.name, size::show(free));
    // A resync never stages more than the size of the node's volumes.
    let short_of_space =
        disks().filter(|(node, free, all)| *free < (all / FREE_PARTS).min(node.provisioned_bytes));
    match some_of(short_of_space.map(|(node, ..)| &*node.name)) {
        names if names.is_empty() => Ok.because(found),
        names => Warning.because(format!(
            "{found} A long cut may change more than {names} could stage. Free a tenth of the \
             disk, or add nodes and `twinsite rebalance`."
        )),
    }
}

pub(super) fn certificates(all: &[CertificateView]) -> Finding {
    if let Some(mismatch) = all.iter().find_map(|it| it.wrong_site.as_ref()) {
        return Failed.because(format!("The manager refuses a node: {mismatch}."));
    }
    let Some(first) = all.iter().min_by_key(|it| &it.expires) else {
        return Unknown.because("No process has reported its certificate.");
    };
    let ends_within = |span| {
        let limit = SystemTime::now() + span;
        let is_ending = |it: &&CertificateView| {
            humantime::parse_rfc3339(&it.expires).is_ok_and(|expires| expires < limit)
        };
        Some(some_of(all.iter().filter(is_ending).map(|it| &*it.name))).filter(|it| !it.is_empty())
    };
    let day = first.expires.split('T').next().unwrap_or_default();
    let found = format!("The first of {} to end is {}'s, on {day}.", all.len(), first.name);
    let Some(names) = ends_within(RENEW_SOON) else { return Ok.because(found) };
    let verdict = if ends_within(RENEW_NOW).is_some() { Failed } else { Warning };
    verdict.because(format!("{found} Run `twinsite certificates --renew` for {names}."))
}
