//! The manager's Prometheus metrics. None has a label for a group or a volume, which bounds their
//! number.

use twinsite_api::admin::{FaultKind, ResyncPhase};
use twinsite_api::advice::{self, ClusterContext};
use twinsite_metrics::Page;
use twinsite_protocol::types::ids::Site;

use super::capture::{StatusCapture, Totals};

impl StatusCapture {
    pub(crate) fn describe(&self, page: &mut Page) {
        groups(page, &self.totals);
        exposure(page, &self.totals);
        resync(page, &self.totals);
        processes(page, self);
    }
}

fn groups(page: &mut Page, totals: &Totals) {
    for (state, count) in &totals.states {
        page.gauge("groups", "By state.").set(&[("state", &state.to_string())], *count as f64);
    }
    for site in Site::BOTH {
        page.gauge("groups_serving", "Those that have a current copy in service at the site.")
            .set(&[("site", &site.to_string())], totals.serving[site.index()] as f64);
    }
    page.gauge("groups_with_warnings", "Those that have lost or given up data, or may have.")
        .set(&[], totals.with_warnings as f64);
    page.gauge("groups_held", "Those that keep a site's hosts out until `group resume`.")
        .set(&[], totals.held as f64);
    page.gauge("groups_needing_both_sites", "Those of which each site has only some shards.")
        .set(&[], totals.needing_both_sites as f64);
    page.gauge("groups_without_witness", "Those for which no witness could arbitrate now.")
        .set(&[], totals.without_witness as f64);
    page.gauge("volumes", "How many there are.").set(&[], totals.volumes as f64);
    page.gauge("provisioned_bytes", "The sizes of all volumes.").set(&[], totals.size_bytes as f64);
    page.gauge("clones", "The volumes that were made from snapshots.")
        .set(&[], totals.clones as f64);
    page.gauge("rollbacks", "Those that have been ordered and have yet to end.")
        .set(&[], totals.rollbacks as f64);
    page.gauge("snapshots", "How many there are.").set(&[], totals.snapshots as f64);
    page.gauge("snapshot_bytes", "An estimate of what only snapshots hold, in all copies.")
        .set(&[], totals.snapshot_bytes as f64);
    page.gauge("locked_snapshots", "Those that nobody can delete now.")
        .set(&[], totals.locked_snapshots as f64);
    page.gauge("schedules", "How many the groups have between them.")
        .set(&[], totals.schedules as f64);
    page.gauge("late_schedules", "Those whose snapshot has been due for five minutes.")
        .set(&[], totals.late_schedules as f64);
    page.gauge("deleted_volumes", "Those that can still be undeleted.")
        .set(&[], totals.deleted_volumes as f64);
    page.gauge("deleted_volume_bytes", "An estimate of their data, in one copy of each.")
        .set(&[], totals.deleted_bytes as f64);
    page.gauge(
        "scrubbed_bytes",
        "How much of the volumes the scrub's current passes have covered.",
    )
    .set(&[], totals.scrubbed_bytes as f64);
    page.gauge("scrub_lag_seconds", "How far the slowest group's scrub is behind its schedule.")
        .set(&[], totals.scrub_lag_seconds as f64);
}

fn exposure(page: &mut Page, totals: &Totals) {
    for (site, risk) in Site::BOTH.iter().zip(&totals.at_risk) {
        let site = [("site", &*site.to_string())];
        page.gauge("at_risk_groups", "Groups whose newest writes only this site may hold.")
            .set(&site, risk.groups as f64);
        page.gauge("at_risk_writes", "Acknowledged writes that only this site holds, at least.")
            .set(&site, risk.writes as f64);
        page.gauge("at_risk_bytes", "Their data.").set(&site, risk.bytes as f64);
        let since = risk.since.as_ref().and_then(|since| humantime::parse_rfc3339(since).ok());
        let age = since.and_then(|since| since.elapsed().ok()).unwrap_or_default();
        page.gauge("at_risk_age_seconds", "Since the earliest split that left writes at risk.")
            .set(&site, age.as_secs_f64());
    }
}

fn resync(page: &mut Page, Totals { resync, .. }: &Totals) {
    for (phase, name) in [
        (ResyncPhase::Queued, "queued"),
        (ResyncPhase::Paused, "paused"),
        (ResyncPhase::Copying, "copying"),
        (ResyncPhase::Comparing, "comparing"),
        (ResyncPhase::NoRoom, "no-room"),
    ] {
        page.gauge("resyncs", "Groups that are catching up, by phase.")
            .set(&[("phase", name)], resync.in_phase(phase) as f64);
    }
    page.gauge("resync_remaining_bytes", "What is known to remain.")
        .set(&[], resync.remaining_bytes as f64);
    page.gauge("resync_bytes_per_second", "Over the last few seconds.")
        .set(&[], resync.bytes_per_second as f64);
}

fn processes(page: &mut Page, capture: &StatusCapture) {
    let mut advice = advice::of(&capture.status, ClusterContext::of(&capture.status));
    advice.retain(|it| it.headline != advice::UNDER_MAINTENANCE);
    page.gauge("advice", "The pieces of advice in `status`, which is not OK while there are any.")
        .set(&[], advice.len() as f64);
    let expired = capture.status.with_fault(FaultKind::CertificateExpired).count();
    page.gauge("expiring_certificates", "Those of running processes that end soon, or have ended.")
        .set(&[], (capture.status.expiring_certificates.len() + expired) as f64);
    let roles = &capture.status.roles;
    let lists =
        [("node", &roles.nodes), ("gateway", &roles.gateways), ("witness", &roles.witnesses)];
    for (role, process) in lists.iter().flat_map(|(role, all)| all.iter().map(|it| (*role, it))) {
        page.gauge("reporting", "Whether the manager has heard from the process just now.")
            .set(&[("role", role), ("name", &process.name)], process.reachable.into());
        page.gauge("under_maintenance", "Whether the absence of the process is planned.").set(
            &[("role", role), ("name", &process.name)],
            capture.status.is_under_maintenance(&process.name).into(),
        );
    }
    for node in &capture.nodes {
        let Some((free, capacity)) = node.free_bytes.zip(node.capacity_bytes) else { continue };
        let labels = [("name", &*node.name), ("site", &node.site.to_string())];
        page.gauge("node_free_bytes", "What the node may yet take.").set(&labels, free as f64);
        page.gauge("node_capacity_bytes", "Of its file system.").set(&labels, capacity as f64);
    }
}
