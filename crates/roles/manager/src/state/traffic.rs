//! The traffic of each volume, as an exponentially weighted moving average of the nodes' samples.
//!
//! The average is linear, so the samples of all nodes are simply added to it, and a volume keeps its
//! history when its copies move. An idle volume has no entry.

use std::time::Duration;

use twinsite_api::sync::wire::LONG_POLL_MAX;
use twinsite_protocol::types::ids::{GroupId, NodeId, ShardIndex, Site, VolumeId};
use twinsite_protocol::types::traffic::{RequestCounts, TrafficSample};
use twinsite_protocol::util::tables::Map;

use super::{Moment, State};
use crate::rules::placement::load::{Loads, Rates, ShardTraffic};

/// The time constant of the average.
const SMOOTHING: Duration = Duration::from_secs(5);

/// A volume is forgotten once it has had no request for this long.
const IDLE_AFTER: Duration = Duration::from_secs(30);

/// This bounds the work that one sample can cause.
const SAMPLED_VOLUMES_MAX: usize = 1 << 15;

#[derive(Default)]
pub(crate) struct Traffic {
    volumes: Map<(GroupId, VolumeId), MovingAverage>,
}

/// One volume's rates at the nodes of each site.
struct MovingAverage {
    shard: ShardIndex,
    sites: [Rates; 2],
    updated: Moment,
}

impl MovingAverage {
    fn add(&mut self, now: Moment, site: Site, counts: RequestCounts, span: Duration) {
        let kept = decay(now - std::mem::replace(&mut self.updated, now));
        self.sites = self.sites.map(|rates| rates * kept);
        // The requests are taken to be spread evenly over the span, which after an outage of the
        // manager may be hours.
        let span = span.max(Duration::from_millis(1));
        self.sites[site.index()] +=
            Rates::from(counts) * ((1.0 - decay(span)) / span.as_secs_f64());
    }

    /// The rates do not decay while the next sample may still be on its way.
    fn at(&self, now: Moment) -> [Rates; 2] {
        let kept = decay((now - self.updated).saturating_sub(LONG_POLL_MAX));
        self.sites.map(|rates| rates * kept)
    }
}

pub(super) fn decay(elapsed: Duration) -> f64 {
    (-elapsed.div_duration_f64(SMOOTHING)).exp()
}

impl Traffic {
    /// The rates of a volume over both sites. `None` if it is idle.
    pub(crate) fn of(&self, now: Moment, group: GroupId, volume: VolumeId) -> Option<Rates> {
        let [at_a, at_b] = self.volumes.get(&(group, volume))?.at(now);
        Some(at_a + at_b)
    }

    /// The rates of each volume at each site, with its group.
    pub(super) fn by_site(&self, now: Moment) -> impl Iterator<Item = (GroupId, [Rates; 2])> {
        self.volumes.iter().map(move |((group, _), average)| (*group, average.at(now)))
    }

    fn by_shard(&self, now: Moment) -> Map<(GroupId, ShardIndex), ShardTraffic> {
        let mut shards = Map::<_, ShardTraffic>::default();
        for ((group, _), average) in &self.volumes {
            let shard = shards.entry((*group, average.shard)).or_default();
            shard.sites.iter_mut().zip(average.at(now)).for_each(|(sum, rates)| *sum += rates);
        }
        shards
    }
}

impl State {
    /// Adds a lane's sample. A lane is believed only about the shards that are placed on it.
    pub(super) fn hear_traffic(&mut self, node: NodeId, sample: TrafficSample) {
        let placed = |id| {
            let group = self.wanted.get(id)?;
            Some((group, *group.holders().find(|placement| placement.node == node)?))
        };
        for (id, volume, counts) in sample.volumes.into_iter().take(SAMPLED_VOLUMES_MAX) {
            let Some((group, placement)) = placed(id) else { continue };
            let shard = placement.shard;
            let is_new = !self.traffic.volumes.contains_key(&(id, volume));
            if is_new
                && !group.volumes.iter().any(|it| (it.spec.id, it.spec.shard) == (volume, shard))
            {
                continue;
            }
            if counts.writes > 0 {
                self.writers.note_write(self.now, group, placement.site);
            }
            let idle = MovingAverage { shard, sites: Default::default(), updated: self.now };
            let average = self.traffic.volumes.entry((id, volume)).or_insert(idle);
            average.add(self.now, placement.site, counts, sample.span);
        }
    }

    /// The loads that the nodes will have once the moves that are under way have ended.
    pub(crate) fn loads(&self) -> Loads {
        let open = self.fleet.nodes().iter().filter(|node| self.is_open(node.id));
        let mut shards = self.traffic.by_shard(self.now);
        for ((group, shard), traffic) in &mut shards {
            traffic.used_bytes = self.used_by_shard(*group, *shard);
        }
        Loads::new(
            shards,
            |group| self.wanted.get(group).map_or(&[], |group| &group.placements),
            open.map(|node| (node.id, node.site)),
            self.load_balancing.threshold,
        )
    }

    /// Forgets the idle volumes, and notes which nodes are hot. It must be called regularly.
    pub(crate) fn review_traffic(&mut self) {
        let now = self.now;
        self.traffic.volumes.retain(|_, average| now - average.updated < IDLE_AFTER);
        let loads = self.loads();
        self.hot_nodes.update(now, loads.of_nodes());
        self.hot_lanes.update(now, loads.of_lanes(|node| self.reports.lanes(node)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn writes(count: u64) -> RequestCounts {
        RequestCounts { writes: count, ..RequestCounts::default() }
    }

    fn idle() -> MovingAverage {
        MovingAverage { shard: ShardIndex(0), sites: Default::default(), updated: Duration::ZERO }
    }

    #[test]
    fn the_average_reaches_the_rate_however_often_the_nodes_report() {
        for millis in [10, 400, 2000] {
            let (mut average, span) = (idle(), Duration::from_millis(millis));
            let reports = (30_000 / millis) as u32;
            (1..=reports).for_each(|n| average.add(span * n, Site::B, writes(millis), span));
            let [at_a, at_b] = average.at(span * reports);
            assert!(at_a.writes == 0.0 && (at_b.writes - 1000.0).abs() < 10.0, "{at_b:?}");
            assert!(average.at(span * reports + IDLE_AFTER)[1].writes < 5.0);
        }
    }

    #[test]
    fn a_sample_that_covers_an_hour_is_not_a_burst() {
        let (mut average, hour) = (idle(), Duration::from_secs(3600));
        average.add(hour, Site::A, writes(3_600_000), hour);
        assert!((average.at(hour)[0].writes - 1000.0).abs() < 1.0);
    }
}
