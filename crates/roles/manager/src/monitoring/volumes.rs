//! The console's page of volumes.

use std::cmp::Reverse;

use serde::Serialize;
use twinsite_api::admin::{GroupState, SetLimit, VolumeView};

use super::capture::StatusCapture;
use super::figures::{Figures, Order};
use super::groups::Shown;
use super::overview::Page;
use crate::catalog::{Group, Volume};
use crate::ops::inspect;
use crate::state::State;

#[derive(Serialize)]
pub(super) struct Row {
    #[serde(flatten)]
    volume: VolumeView,
    group_state: Shown,
    /// Its own limit and that of its group, in words, or empty.
    limits: [String; 2],
    figures: Figures,
}

pub(super) fn page(
    capture: &StatusCapture,
    state: &State,
    is_wanted: impl Fn(&Group, &Volume) -> bool,
    order: Order,
    offset: usize,
) -> Page<Row> {
    // A group may be newer than the capture.
    let place = |group: &Group| capture.places.get(&group.name).copied();
    let figures = |volume: &Volume| {
        capture.activity.volumes.get(&volume.spec.id).copied().unwrap_or_default()
    };
    let all = state.wanted.groups().flat_map(|it| it.live_volumes().map(move |one| (it, one)));
    let mut matches = Vec::from_iter(all.filter(|(group, volume)| is_wanted(group, volume)));
    matches.sort_by_cached_key(|&(group, volume)| {
        let figures = figures(volume);
        // Among volumes that are equally at risk, the busiest comes first.
        let risk = place(group).filter(|_| order == Order::Risk).map(|place| {
            let it = &capture.status.groups[place];
            let requests = figures.requests_per_s.iter().sum::<f64>().round() as u64;
            let is_down = it.state == GroupState::Unavailable;
            let is_fenced = it.fenced_volumes.contains(&volume.name);
            (is_down, it.at_risk.is_some(), is_fenced, requests)
        });
        let used = (order == Order::Used).then(|| state.used_by_volume(group, volume)).flatten();
        (Reverse(risk), order.key(&figures, used, volume.spec.size), &volume.name)
    });
    Page::of(matches, offset, |(group, volume)| Row {
        volume: inspect::volume_of(state, group, volume),
        group_state: place(group).map_or(Shown::Unknown, |it| capture.shown[it]),
        limits: [volume.limit, group.limit].map(|it| SetLimit::from(it).describe()),
        figures: figures(volume),
    })
}
