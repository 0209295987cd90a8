//! The response that the console polls. It holds one page of each list, so its size does not grow with
//! the deployment.
//!
//! Only the console of the same binary reads it, so it is not part of the stable API.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use twinsite_api::admin::{
    Capacity, DeletedVolume, MaintenanceView, ResyncControl, ScheduleView, SnapshotView,
};
use twinsite_protocol::types::time::WallTime;

use super::capture::{StatusCapture, Totals};
use super::figures::Order;
use super::groups::{self, Shown};
use super::map::Map;
use super::{digest, notices, volumes};
use crate::clock;
use crate::manager::Manager;
use crate::state::{Point, State};

pub(super) const PAGE: usize = 50;

/// The console's query string.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub(crate) struct OverviewQuery {
    state: Option<Shown>,
    /// Part of the name of a group, or of a node that has a copy of it.
    search: String,
    order: Order,
    offset: usize,
    /// Part of the name of a volume, or of its group.
    volume_search: String,
    volume_order: Order,
    volume_offset: usize,
    /// Part of the name of a snapshot, or of its group.
    snapshot_search: String,
    snapshot_offset: usize,
    schedule_search: String,
    schedule_offset: usize,
    deleted_search: String,
    deleted_offset: usize,
    /// Part of an event's group, message or operator.
    event_search: String,
    event_offset: usize,
    /// The group or the volume whose details are open.
    open_group: Option<String>,
    open_volume: Option<String>,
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
    /// How many groups are shown in each state.
    states: BTreeMap<Shown, usize>,
    resync_control: ResyncControl,
    points: Vec<Point>,
    page: Page<groups::Row<'a>>,
    volumes: Page<volumes::Row>,
    snapshots: Page<SnapshotView>,
    schedules: Page<(ScheduleView, String)>,
    deleted: Page<DeletedVolume>,
    capacity: &'a Capacity,
    events: Page<digest::Entry>,
    /// Null if none are open, or if their group or volume does not exist.
    details: Option<Details<'a>>,
}

#[derive(Serialize)]
struct Details<'a> {
    group: groups::Row<'a>,
    /// The one that is open, or else the group's.
    volumes: Page<volumes::Row>,
    snapshots: Page<SnapshotView>,
}

#[derive(Clone, Serialize)]
pub(super) struct Page<Row> {
    rows: Vec<Row>,
    offset: usize,
    size: usize,
    matched: usize,
}

impl<Row> Page<Row> {
    pub(super) fn of<T>(matches: Vec<T>, offset: usize, row: impl Fn(T) -> Row) -> Page<Row> {
        let matched = matches.len();
        // The filtered list may have shrunk since the last request, so clamp to its last page.
        let offset = offset.min(matched.saturating_sub(1)) / PAGE * PAGE;
        let rows = matches.into_iter().skip(offset).take(PAGE).map(row).collect();
        Page { rows, offset, size: PAGE, matched }
    }
}

impl<'a> Overview<'a> {
    pub(crate) fn new(
        capture: &'a StatusCapture,
        manager: &Manager,
        query: &OverviewQuery,
    ) -> Self {
        let mut states = BTreeMap::new();
        capture.shown.iter().for_each(|it| *states.entry(*it).or_default() += 1);
        let page =
            groups::page(capture, query.state, search(&query.search), query.order, query.offset);
        let state = manager.state();
        let (has_volume, has_snapshot) =
            (search(&query.volume_search), search(&query.snapshot_search));
        Overview {
            now: clock::wall_time(),
            notices: &capture.notices,
            map: &capture.map,
            maintenance: &capture.status.maintenance,
            totals: &capture.totals,
            states,
            resync_control: capture.status.resync,
            points: state.metrics.traffic_history.after(query.after),
            page,
            volumes: volumes::page(
                capture,
                &state,
                |group, it| has_volume(it.name.as_str()) || has_volume(group.name.as_str()),
                query.volume_order,
                query.volume_offset,
            ),
            snapshots: snapshots(
                &state,
                |it| has_snapshot(it.name.as_str()) || has_snapshot(it.group.as_str()),
                query.snapshot_offset,
            ),
            schedules: schedules(&state, query),
            deleted: deleted(&state, query),
            capacity: &capture.capacity,
            events: match (&*query.event_search, query.event_offset) {
                ("", 0) => capture.events.clone(),
                (text, offset) => digest::page(state.history.events().rev(), search(text), offset),
            },
            details: details(capture, &state, query),
        }
    }
}

fn search(text: &str) -> impl Fn(&str) -> bool + use<> {
    let sought = text.to_lowercase();
    move |name| sought.is_empty() || name.to_lowercase().contains(&sought)
}

fn details<'a>(
    capture: &'a StatusCapture,
    state: &State,
    OverviewQuery { open_group, open_volume, .. }: &OverviewQuery,
) -> Option<Details<'a>> {
    let name = match open_volume {
        Some(volume) => state.wanted.volume(&volume.parse().ok()?).ok()?.0.name.as_str(),
        None => open_group.as_ref()?,
    };
    let is_open = |volume: &str| open_volume.as_ref().is_none_or(|it| it == volume);
    Some(Details {
        group: groups::rows(capture).find(|it| it.group.name.as_str() == name)?,
        volumes: volumes::page(
            capture,
            state,
            |group, volume| group.name.as_str() == name && is_open(volume.name.as_str()),
            Order::Risk,
            0,
        ),
        snapshots: snapshots(state, |it| it.group.as_str() == name, 0),
    })
}

fn snapshots(
    state: &State,
    is_wanted: impl Fn(&SnapshotView) -> bool,
    offset: usize,
) -> Page<SnapshotView> {
    let mut all = crate::ops::snapshots::list(state, None).expect("no group is named");
    all.retain(is_wanted);
    all.sort_by(|one, other| other.created.cmp(&one.created));
    Page::of(all, offset, |it| it)
}

/// Each with its rule in words. Those that are late come first.
fn schedules(state: &State, query: &OverviewQuery) -> Page<(ScheduleView, String)> {
    let is_found = search(&query.schedule_search);
    let mut all = crate::ops::schedules::list(state, None).expect("no group is named");
    all.retain(|it| is_found(it.name.as_str()) || is_found(it.group.as_str()));
    all.sort_by_key(|it| !it.late);
    Page::of(all, query.schedule_offset, |it| {
        let rule = it.rule.to_string();
        (it, rule)
    })
}

fn deleted(state: &State, query: &OverviewQuery) -> Page<DeletedVolume> {
    let is_found = search(&query.deleted_search);
    let mut all = crate::ops::deletion::list(state, None).expect("no group is named");
    all.retain(|it| is_found(it.name.as_str()) || is_found(it.group.as_str()));
    Page::of(all, query.deleted_offset, |it| it)
}
