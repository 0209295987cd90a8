//! The console's page of volumes.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use twinsite_api::admin::{Latency, SetLimit, VolumeView};

use super::overview::Page;
use crate::catalog::{Group, Volume};
use crate::ops::{inspect, traffic};
use crate::state::State;

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Order {
    #[default]
    Busiest,
    Largest,
    Name,
}

#[derive(Serialize)]
pub(super) struct Row {
    #[serde(flatten)]
    volume: VolumeView,
    /// Its own limit and that of its group, in words, or empty.
    limits: [String; 2],
    writes_per_s: f64,
    reads_per_s: f64,
    bytes_per_s: f64,
    write_latency: Option<Latency>,
}

/// `is_found` says whether the name of a volume or of its group matches the search.
pub(super) fn page(
    state: &State,
    is_found: impl Fn(&str) -> bool,
    order: Order,
    offset: usize,
) -> Page<Row> {
    let rates = |group: &Group, volume: &Volume| {
        state.traffic.of(state.now, group.id, volume.spec.id).unwrap_or_default()
    };
    let all = state.wanted.groups().flat_map(|it| it.live_volumes().map(move |one| (it, one)));
    let mut matches =
        Vec::from_iter(all.filter(|(group, volume)| {
            is_found(volume.name.as_str()) || is_found(group.name.as_str())
        }));
    matches.sort_by_cached_key(|&(group, volume)| {
        let weight = match order {
            Order::Busiest => {
                let rates = rates(group, volume);
                (rates.writes + rates.reads).round() as u64
            }
            Order::Largest => state.used_by_volume(group, volume).unwrap_or(0),
            Order::Name => 0,
        };
        (Reverse(weight), &volume.name)
    });
    Page::of(&matches, offset, |&(group, volume)| {
        let rates = rates(group, volume);
        Row {
            volume: inspect::volume_of(state, group, volume),
            limits: [volume.limit, group.limit].map(|it| SetLimit::from(it).describe()),
            writes_per_s: rates.writes,
            reads_per_s: rates.reads,
            write_latency: traffic::latency(state, volume, |it| it.writes),
            bytes_per_s: rates.written_bytes + rates.read_bytes,
        }
    })
}
