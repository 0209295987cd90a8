//! How fast each shard's data grows, over several spans of time, and which disks keep a resync waiting.

use std::time::Duration;

use twinsite_protocol::types::ids::{GroupId, NodeId, ShardIndex};
use twinsite_protocol::util::tables::Map;

use super::{Moment, State};
use crate::catalog::Group;
use crate::rules::health::GroupHealth;

/// The time constants of the moving averages, in seconds. The last is about a week.
const SPANS: [f64; 6] = [5.0, 50.0, 500.0, 5e3, 5e4, 5e5];

/// A forecast rests on a span of at most this share of its own length.
const SPAN_SHARE: f64 = 0.25;

/// A trend needs a longer acquaintance than this.
const TREND_AGE_MIN: Duration = Duration::from_secs(10);

/// Deleted volumes and other resyncs have this long to give a resync its room.
const STARVED_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Growth {
    shards: Map<(GroupId, ShardIndex), Averages>,
    /// Since when each disk has had a resync without room, and none that goes on.
    starved_since: Map<NodeId, Moment>,
}

#[derive(Clone, Copy)]
struct Averages {
    began: Moment,
    updated: Moment,
    bytes: u64,
    /// In bytes a second, for each of the [`SPANS`].
    rates: [f64; SPANS.len()],
}

impl Averages {
    fn new(now: Moment, bytes: u64) -> Averages {
        Averages { began: now, updated: now, bytes, rates: Default::default() }
    }

    fn with(mut self, now: Moment, bytes: u64) -> Averages {
        let seconds = (now - self.updated).as_secs_f64();
        if seconds > 0.0 {
            let latest = (bytes as f64 - self.bytes as f64) / seconds;
            for (rate, span) in self.rates.iter_mut().zip(SPANS) {
                *rate += (latest - *rate) * weight(seconds, span);
            }
            (self.updated, self.bytes) = (now, bytes);
        }
        self
    }

    /// A burst that is short beside `seconds` counts for little.
    fn rate_for(&self, seconds: f64) -> f64 {
        let index = SPANS.iter().rposition(|span| *span <= SPAN_SHARE * seconds);
        self.rates[index.unwrap_or(0)].max(0.0)
    }

    fn trend(&self) -> f64 {
        let (age, last) = (self.updated - self.began, SPANS.len() - 1);
        match age > TREND_AGE_MIN {
            true => self.rates[last] / weight(age.as_secs_f64(), SPANS[last]),
            false => 0.0,
        }
    }
}

/// The share of an average over `span` that the last `seconds` make up.
fn weight(seconds: f64, span: f64) -> f64 {
    -(-seconds / span).exp_m1()
}

impl Growth {
    /// The bytes a second by which the shard should grow in the next `seconds`.
    pub(crate) fn rate_for(&self, group: GroupId, shard: ShardIndex, seconds: f64) -> f64 {
        self.shards.get(&(group, shard)).map_or(0.0, |it| it.rate_for(seconds))
    }

    /// The bytes a second by which it has grown or shrunk, for as long as it has been watched.
    pub(crate) fn trend(&self, group: GroupId, shard: ShardIndex) -> f64 {
        self.shards.get(&(group, shard)).map_or(0.0, Averages::trend)
    }

    pub(crate) fn is_starved(&self, now: Moment, node: NodeId) -> bool {
        self.starved_since.get(&node.disk()).is_some_and(|since| now - *since >= STARVED_AFTER)
    }
}

impl State {
    /// It must be called regularly.
    pub(crate) fn review_growth(&mut self) {
        let (now, mut shards) = (self.now, Map::default());
        let mut is_starving = Map::<NodeId, bool>::default();
        for group in self.wanted.groups() {
            for key in group.shards().map(|shard| (group.id, shard)) {
                let averages = match (self.growth.shards.get(&key), self.counted_bytes(key)) {
                    (Some(before), Some(bytes)) => Some(before.with(now, bytes)),
                    (None, Some(bytes)) => Some(Averages::new(now, bytes)),
                    (before, None) => before.copied(),
                };
                shards.extend(averages.map(|it| (key, it)));
            }
            for (disk, lacks_room) in self.joining_disks(group) {
                *is_starving.entry(disk).or_insert(true) &= lacks_room;
            }
        }
        let since = |disk| self.growth.starved_since.get(&disk).copied().unwrap_or(now);
        let starving = is_starving.into_iter().filter(|(_, is_starving)| *is_starving);
        let starved_since = starving.map(|(disk, _)| (disk, since(disk))).collect();
        self.growth = Growth { shards, starved_since };
    }

    fn counted_bytes(&self, (group, shard): (GroupId, ShardIndex)) -> Option<u64> {
        let members = self.config(group)?.members_of(shard);
        members.filter_map(|it| self.used_by_copy(group, it.node)).max()
    }

    /// The disks on which the group catches up or lacks the room to, with whether it lacks that.
    fn joining_disks(&self, group: &Group) -> Vec<(NodeId, bool)> {
        let is_out = |node| self.config(group.id).is_some_and(|config| !config.has(node));
        if !group.placements.iter().any(|it| is_out(it.node)) {
            return Vec::new();
        }
        let health = GroupHealth::of(self, group);
        let joining = group.first_placements().filter_map(|it| {
            let lacks_room = health.room_wanted_on(it.node).is_some();
            (lacks_room || health.is_catching_up_on(it.node))
                .then_some((it.node.disk(), lacks_room))
        });
        joining.collect()
    }
}

#[test]
fn a_burst_counts_for_the_next_minute_and_not_for_the_next_day() {
    let at = Duration::from_secs;
    let steady = (1..=3600).fold(Averages::new(at(0), 0), |it, n| it.with(at(n), 10 * n));
    assert!((steady.trend() - 10.0).abs() < 0.01 && (steady.rate_for(60.0) - 10.0).abs() < 0.01);
    let burst = (1..=20).fold(steady, |it, n| it.with(at(3600 + n), 36_000 + 1000 * n));
    assert!(burst.rate_for(60.0) > 900.0 && burst.rate_for(86_400.0) < 15.0);
    let purged = burst.with(at(3621), 0);
    assert!(purged.rate_for(60.0) == 0.0 && purged.trend() < 0.1);
}
