//! The response that the console polls. It holds one page of groups, so its size does not grow with
//! their number.
//!
//! Only the console of the same binary reads it, so it is not part of the stable API.

use serde::{Deserialize, Serialize};
use twinsite_api::admin::{GroupState, GroupView, ResyncControl};
use twinsite_protocol::types::time::WallTime;

use super::capture::{StatusCapture, Totals};
use super::map::Map;
use super::{digest, notices};
use crate::clock;
use crate::state::Point;

const PAGE: usize = 50;

/// The console's query string.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub(crate) struct OverviewQuery {
    state: Option<GroupState>,
    /// Part of the name of a group, or of a node that has a copy of it.
    search: String,
    offset: usize,
    /// The console already has the traffic history up to this time.
    pub after: WallTime,
}

#[derive(Serialize)]
pub(crate) struct Overview<'a> {
    now: WallTime,
    notices: &'a [notices::Notice],
    map: &'a Map,
    totals: &'a Totals,
    resync_control: ResyncControl,
    points: Vec<Point>,
    page: GroupPage<'a>,
    events: &'a [digest::Entry],
}

#[derive(Serialize)]
struct GroupPage<'a> {
    groups: Vec<&'a GroupView>,
    offset: usize,
    size: usize,
    matched: usize,
}

impl<'a> Overview<'a> {
    pub(crate) fn new(
        capture: &'a StatusCapture,
        points: Vec<Point>,
        query: &OverviewQuery,
    ) -> Overview<'a> {
        Overview {
            now: clock::wall_time(),
            notices: &capture.notices,
            map: &capture.map,
            totals: &capture.totals,
            resync_control: capture.status.resync,
            points,
            page: page(&capture.status.groups, query),
            events: &capture.events,
        }
    }
}

fn page<'a>(groups: &'a [GroupView], query: &OverviewQuery) -> GroupPage<'a> {
    let sought = query.search.to_lowercase();
    let is_found = |name: &str| sought.is_empty() || name.to_lowercase().contains(&sought);
    let matches = Vec::from_iter(groups.iter().filter(|group| {
        query.state.is_none_or(|state| state == group.state)
            && (is_found(group.name.as_str()) || group.copies.iter().any(|it| is_found(&it.node)))
    }));
    // The filtered list may have shrunk since the last request, so clamp to its last page.
    let offset = query.offset.min(matches.len().saturating_sub(1)) / PAGE * PAGE;
    let groups = matches[offset..].iter().copied().take(PAGE).collect();
    GroupPage { groups, offset, size: PAGE, matched: matches.len() }
}
