//! The response that the console polls. It holds one page of groups and one of volumes, so its size
//! does not grow with their number.
//!
//! Only the console of the same binary reads it, so it is not part of the stable API.

use serde::{Deserialize, Serialize};
use twinsite_api::admin::{
    Capacity, DeletedVolume, GroupState, GroupView, MaintenanceView, ResyncControl, ScheduleView,
    SnapshotView,
};
use twinsite_protocol::types::time::WallTime;

use super::capture::{StatusCapture, Totals};
use super::map::Map;
use super::{digest, notices, volumes};
use crate::clock;
use crate::manager::Manager;
use crate::state::{Point, State};

const PAGE: usize = 50;

/// The console's query string.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub(crate) struct OverviewQuery {
    state: Option<GroupState>,
    /// Part of the name of a group, or of a node that has a copy of it.
    search: String,
    offset: usize,
    /// Part of the name of a volume, or of its group.
    volume_search: String,
    volume_order: volumes::Order,
    volume_offset: usize,
    /// Part of the name of a snapshot, or of its group.
    snapshot_search: String,
    snapshot_offset: usize,
    schedule_search: String,
    schedule_offset: usize,
    deleted_search: String,
    deleted_offset: usize,
    /// The console already has the traffic history up to this time.
    pub after: WallTime,
}

#[derive(Serialize)]
pub(crate) struct Overview<'a> {
    now: WallTime,
    notices: &'a [notices::Notice],
    map: &'a Map,
    maintenance: &'a [MaintenanceView],
    totals: &'a Totals,
    resync_control: ResyncControl,
    points: Vec<Point>,
    page: Page<&'a GroupView>,
    volumes: Page<volumes::Row>,
    snapshots: Page<SnapshotView>,
    schedules: Page<(ScheduleView, String)>,
    deleted: Page<DeletedVolume>,
    capacity: &'a Capacity,
    events: &'a [digest::Entry],
}

#[derive(Serialize)]
pub(super) struct Page<Row> {
    rows: Vec<Row>,
    offset: usize,
    size: usize,
    matched: usize,
}

impl<Row> Page<Row> {
    pub(super) fn of<T>(matches: &[T], offset: usize, row: impl Fn(&T) -> Row) -> Page<Row> {
        // The filtered list may have shrunk since the last request, so clamp to its last page.
        let offset = offset.min(matches.len().saturating_sub(1)) / PAGE * PAGE;
        let rows = matches[offset..].iter().take(PAGE).map(row).collect();
        Page { rows, offset, size: PAGE, matched: matches.len() }
    }
}

impl<'a> Overview<'a> {
    pub(crate) fn new(
        capture: &'a StatusCapture,
        manager: &Manager,
        query: &OverviewQuery,
    ) -> Self {
        let page = groups(&capture.status.groups, query);
        let (state, is_found) = (manager.state(), search(&query.volume_search));
        Overview {
            now: clock::wall_time(),
            notices: &capture.notices,
            map: &capture.map,
            maintenance: &capture.status.maintenance,
            totals: &capture.totals,
            resync_control: capture.status.resync,
            points: state.metrics.traffic_history.after(query.after),
            page,
            volumes: volumes::page(&state, is_found, query.volume_order, query.volume_offset),
            snapshots: snapshots(&state, query),
            schedules: schedules(&state, query),
            deleted: deleted(&state, query),
            capacity: &capture.capacity,
            events: &capture.events,
        }
    }
}

fn search(text: &str) -> impl Fn(&str) -> bool {
    let sought = text.to_lowercase();
    move |name| sought.is_empty() || name.to_lowercase().contains(&sought)
}

fn groups<'a>(groups: &'a [GroupView], query: &OverviewQuery) -> Page<&'a GroupView> {
    let is_found = search(&query.search);
    let matches = Vec::from_iter(groups.iter().filter(|group| {
        query.state.is_none_or(|state| state == group.state)
            && (is_found(group.name.as_str()) || group.copies.iter().any(|it| is_found(&it.node)))
    }));
    Page::of(&matches, query.offset, |group| *group)
}

fn snapshots(state: &State, query: &OverviewQuery) -> Page<SnapshotView> {
    let is_found = search(&query.snapshot_search);
    let mut all = crate::ops::snapshots::list(state, None).expect("no group is named");
    all.retain(|it| is_found(it.name.as_str()) || is_found(it.group.as_str()));
    all.sort_by(|one, other| other.created.cmp(&one.created));
    Page::of(&all, query.snapshot_offset, Clone::clone)
}

/// Each with its rule in words. Those that are late come first.
fn schedules(state: &State, query: &OverviewQuery) -> Page<(ScheduleView, String)> {
    let is_found = search(&query.schedule_search);
    let mut all = crate::ops::schedules::list(state, None).expect("no group is named");
    all.retain(|it| is_found(it.name.as_str()) || is_found(it.group.as_str()));
    all.sort_by_key(|it| !it.late);
    Page::of(&all, query.schedule_offset, |it| (it.clone(), it.rule.to_string()))
}

fn deleted(state: &State, query: &OverviewQuery) -> Page<DeletedVolume> {
    let is_found = search(&query.deleted_search);
    let mut all = crate::ops::deletion::list(state, None).expect("no group is named");
    all.retain(|it| is_found(it.name.as_str()) || is_found(it.group.as_str()));
    Page::of(&all, query.deleted_offset, Clone::clone)
}
