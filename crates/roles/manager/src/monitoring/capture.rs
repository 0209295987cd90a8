//! A cached capture of the cluster's status, which all scrapes and console sessions share.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use serde::Serialize;
use twinsite_api::admin::{
    Capacity, GroupState, GroupView, NodeSpace, NodeView, ResyncPhase, Status,
};
use twinsite_protocol::types::ids::Site;

use super::map::Map;
use super::{digest, notices};
use crate::manager::Manager;
use crate::ops::{inspect, nodes};
use crate::rules::{capacity, deleted, schedules};

/// How long a capture is reused. Building one holds the state's lock and so delays reports.
const CAPTURE_TTL: Duration = Duration::from_millis(900);

const CAPACITY_ROWS: usize = 10;

const STATES: [GroupState; 5] = {
    use GroupState::*;
    [Unavailable, SingleSite, Resyncing, Degraded, InSync]
};

pub(crate) struct StatusCapture {
    /// The status, with the least healthy groups first.
    pub status: Status,
    pub totals: Totals,
    pub nodes: Vec<NodeView>,
    /// Of the nodes and the groups, only the fullest and the largest.
    pub capacity: Capacity,
    pub map: Map,
    pub notices: Vec<notices::Notice>,
    pub events: Vec<digest::Entry>,
}

/// Sums over all groups. Arrays of two are indexed by site.
#[derive(Debug, Default, Serialize)]
pub(crate) struct Totals {
    pub groups: usize,
    pub states: BTreeMap<GroupState, usize>,
    pub serving: [usize; 2],
    /// The writes at risk, by the site that alone holds them.
    pub at_risk: [Risk; 2],
    pub resync: Resyncs,
    pub with_warnings: usize,
    pub held: usize,
    pub needing_both_sites: usize,
    pub without_witness: usize,
    pub volumes: usize,
    pub size_bytes: u64,
    pub clones: usize,
    pub rollbacks: usize,
    pub snapshots: usize,
    /// In all copies together.
    pub snapshot_bytes: u64,
    pub locked_snapshots: usize,
    pub schedules: usize,
    pub late_schedules: usize,
    pub deleted_volumes: usize,
    /// In one copy of each.
    pub deleted_bytes: u64,
    pub scrubbed_bytes: u64,
    /// The lag of the group whose scrub is furthest behind.
    pub scrub_lag_seconds: u64,
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct Risk {
    pub groups: usize,
    pub writes: u64,
    pub bytes: u64,
    /// When the earliest of these exposures began.
    pub since: Option<String>,
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct Resyncs {
    pub phases: BTreeMap<ResyncPhase, usize>,
    pub remaining_bytes: u64,
    pub copied_bytes: u64,
    pub bytes_per_second: u64,
    pub seconds_left: Option<u64>,
}

/// Holds the latest [`StatusCapture`] of one manager.
pub(crate) struct CaptureCache {
    pub manager: Manager,
    /// This lock must be taken before the manager's state.
    kept: Mutex<Option<(Instant, Arc<StatusCapture>)>>,
}

impl CaptureCache {
    pub(crate) fn new(manager: Manager) -> Arc<CaptureCache> {
        Arc::new(CaptureCache { manager, kept: Mutex::default() })
    }

    /// Returns a capture that is less than a second old.
    pub(crate) fn capture(&self) -> Arc<StatusCapture> {
        let mut kept = self.kept.lock().expect("nothing panics while it holds the capture");
        kept.take_if(|(taken, _)| taken.elapsed() > CAPTURE_TTL);
        kept.get_or_insert_with(|| (Instant::now(), StatusCapture::take(&self.manager).into()))
            .1
            .clone()
    }
}

impl StatusCapture {
    fn take(manager: &Manager) -> StatusCapture {
        let state = manager.state();
        let (mut status, metrics) = (inspect::status(&state), inspect::metrics(&state));
        let nodes = nodes::list(&state).nodes;
        let groups = || state.wanted.groups();
        let schedules = Vec::from_iter(groups().flat_map(schedules::views));
        let deleted = Vec::from_iter(groups().flat_map(|group| deleted::views(&state, group)));
        let mut totals = Totals {
            locked_snapshots: groups()
                .flat_map(|group| {
                    group.snapshots.iter().filter_map(|it| it.lock(group, state.time()))
                })
                .count(),
            clones: groups().flat_map(|it| it.live_volumes()).filter_map(|it| it.origin).count(),
            rollbacks: groups().filter_map(|it| it.rollback_under_way()).count(),
            schedules: schedules.len(),
            late_schedules: schedules.iter().filter(|it| it.late).count(),
            deleted_volumes: deleted.len(),
            deleted_bytes: deleted
                .iter()
                .filter_map(|it| it.used_bytes)
                .fold(0, u64::saturating_add),
            snapshots: state.wanted.groups().map(|group| group.kept_snapshots().count()).sum(),
            snapshot_bytes: state.usage.of_all_snapshots(),
            ..Totals::default()
        };
        let events = digest::of(state.history.events().rev());
        let mut capacity = capacity::of(&state);
        drop(state);

        let fullness =
            |it: &NodeSpace| it.space.used_bytes as f64 / it.space.usable_bytes().max(1) as f64;
        capacity.nodes.sort_by(|one, other| {
            other.filling.cmp(&one.filling).then(fullness(other).total_cmp(&fullness(one)))
        });
        capacity.nodes.truncate(CAPACITY_ROWS);
        capacity.groups.truncate(CAPACITY_ROWS);
        let rank = |group: &GroupView| {
            Reverse((group.state, !group.warnings.is_empty(), group.at_risk.is_some()))
        };
        status.groups.sort_by(|one, other| (rank(one), &one.name).cmp(&(rank(other), &other.name)));
        totals.states.extend(STATES.map(|state| (state, 0)));
        status.groups.iter().for_each(|group| totals.add(group));
        totals.resync.seconds_left = seconds_left(&totals.resync, &status.groups);
        let map = Map::draw(&nodes, &metrics);
        let capture =
            StatusCapture { status, totals, nodes, capacity, map, notices: Vec::new(), events };
        StatusCapture { notices: notices::of(&capture), ..capture }
    }
}

/// Estimates the seconds until all resyncs end: the larger of the slowest group's estimate and the
/// time that all remaining bytes take at the total rate. `None` if any resync is not advancing.
fn seconds_left(all: &Resyncs, groups: &[GroupView]) -> Option<u64> {
    let slowest = groups.iter().filter_map(|group| group.resync.as_ref()?.seconds_left).max()?;
    let at_this_pace = all.remaining_bytes.checked_div(all.bytes_per_second)?;
    let all_can_finish =
        !groups.iter().filter_map(|group| group.resync.as_ref()).any(|it| it.has_no_end_in_sight());
    all_can_finish.then_some(slowest.max(at_this_pace))
}

impl Totals {
    fn add(&mut self, group: &GroupView) {
        let grow = |sum: &mut u64, by| *sum = sum.saturating_add(by);
        self.groups += 1;
        *self.states.entry(group.state).or_default() += 1;
        for site in Site::BOTH {
            self.serving[site.index()] += usize::from(group.is_wholly_served_at(site));
        }
        self.with_warnings += usize::from(!group.warnings.is_empty());
        self.held += usize::from(!group.held_sites.is_empty());
        self.needing_both_sites += usize::from(group.needs_both_sites);
        self.without_witness += usize::from(!group.witness_ready);
        self.volumes += group.volumes;
        grow(&mut self.size_bytes, group.size_bytes);
        grow(&mut self.scrubbed_bytes, group.scrub.scrubbed_bytes);
        self.scrub_lag_seconds = self.scrub_lag_seconds.max(group.scrub.lag_seconds);
        for (site, risk) in Site::BOTH.into_iter().zip(&mut self.at_risk) {
            let Some(at_risk) = group.at_risk_at(site) else { continue };
            risk.groups += 1;
            grow(&mut risk.writes, at_risk.writes);
            grow(&mut risk.bytes, at_risk.bytes);
            if risk.since.as_ref().is_none_or(|since| at_risk.since < *since) {
                risk.since = Some(at_risk.since.clone());
            }
        }
        if let Some(resync) = &group.resync {
            *self.resync.phases.entry(resync.state).or_default() += 1;
            grow(&mut self.resync.remaining_bytes, resync.remaining_bytes);
            grow(&mut self.resync.copied_bytes, resync.copied_bytes);
            grow(&mut self.resync.bytes_per_second, resync.bytes_per_second.unwrap_or(0));
        }
    }
}

impl Resyncs {
    pub(crate) fn in_phase(&self, phase: ResyncPhase) -> usize {
        self.phases.get(&phase).copied().unwrap_or(0)
    }
}
