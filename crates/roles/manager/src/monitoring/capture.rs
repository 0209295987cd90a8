//! A cached capture of the cluster's status, which all scrapes and console sessions share.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use serde::Serialize;
use twinsite_api::Name;
use twinsite_api::admin::{
    Capacity, GroupState, GroupView, NodeSpace, NodeView, ResyncPhase, Status,
};
use twinsite_protocol::types::ids::Site;

use super::figures::{self, Activity, Peaks};
use super::groups::{self, Shown};
use super::map::Map;
use super::overview::Page;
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
    /// The state that the console shows for each of those groups.
    pub(super) shown: Vec<Shown>,
    pub(super) activity: Activity,
    pub(super) used_by_group: HashMap<Name, u64>,
    /// Each group's place in `status.groups`.
    pub(super) places: HashMap<Name, usize>,
    pub totals: Totals,
    pub nodes: Vec<NodeView>,
    /// Of the nodes and the groups, only the fullest and the largest.
    pub capacity: Capacity,
    pub map: Map,
    pub notices: Vec<notices::Notice>,
    /// The first page.
    pub(super) events: Page<digest::Entry>,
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
    /// The size of the largest disk at each site, which no volume can outgrow.
    pub largest_node_bytes: [Option<u64>; 2],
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
    /// This one too, and after `kept`.
    peaks: Mutex<Peaks>,
    /// Overviews are made one at a time, since each holds the state's lock. A request that is given up
    /// while it waits then costs nothing.
    pub overview_turn: Arc<tokio::sync::Mutex<()>>,
}

impl CaptureCache {
    pub(crate) fn new(manager: Manager) -> Arc<CaptureCache> {
        let (kept, peaks, overview_turn) = Default::default();
        Arc::new(CaptureCache { manager, kept, peaks, overview_turn })
    }

    /// Notes the volumes' latencies between captures, so that a slow moment shows in the next scrape.
    pub(crate) async fn keep_sampling(self: Arc<Self>) {
        loop {
            tokio::time::sleep(figures::SAMPLE_PERIOD).await;
            // A capture that is being taken notes them itself.
            if let Ok(mut peaks) = self.peaks.try_lock() {
                peaks.sample(&self.manager.state());
            }
        }
    }

    /// Returns a capture that is less than a second old.
    pub(crate) fn capture(&self) -> Arc<StatusCapture> {
        let mut kept = self.kept.lock().expect("nothing panics while it holds the capture");
        kept.take_if(|(taken, _)| taken.elapsed() > CAPTURE_TTL);
        let take = || {
            let mut peaks = self.peaks.lock().expect("nothing panics while it holds the peaks");
            (Instant::now(), StatusCapture::take(&self.manager, &mut peaks).into())
        };
        kept.get_or_insert_with(take).1.clone()
    }
}

impl StatusCapture {
    fn take(manager: &Manager, peaks: &mut Peaks) -> StatusCapture {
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
        let events = digest::page(state.history.events().rev(), |_| true, 0);
        let activity = Activity::of(&state, peaks);
        let mut capacity = capacity::of(&state);
        drop(state);

        let fullness =
            |it: &NodeSpace| it.space.used_bytes as f64 / it.space.usable_bytes().max(1) as f64;
        capacity.nodes.sort_by(|one, other| {
            other.filling.cmp(&one.filling).then(fullness(other).total_cmp(&fullness(one)))
        });
        capacity.nodes.truncate(CAPACITY_ROWS);
        let used_by_group = capacity.groups.iter().map(|it| (it.name.clone(), it.used_bytes));
        let used_by_group = used_by_group.collect();
        capacity.groups.truncate(CAPACITY_ROWS);
        status.groups.sort_by_cached_key(|it| (groups::rank(it), it.name.clone()));
        totals.largest_node_bytes = Site::BOTH.map(|site| {
            nodes.iter().filter(|it| it.site == site).filter_map(|it| it.capacity_bytes).max()
        });
        totals.states.extend(STATES.map(|state| (state, 0)));
        status.groups.iter().for_each(|group| totals.add(group));
        totals.resync.seconds_left = seconds_left(&totals.resync, &status.groups);
        let capture = StatusCapture {
            map: Map::draw(&nodes, &status.roles, &metrics),
            shown: Shown::of_all(&status),
            places: status.groups.iter().map(|it| it.name.clone()).zip(0..).collect(),
            notices: Vec::new(),
            status,
            activity,
            used_by_group,
            totals,
            nodes,
            capacity,
            events,
        };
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
