//! The last quarter of an hour of each site's traffic, for the console's plots.

use std::collections::VecDeque;

use serde::Serialize;
use twinsite_api::sync::ProcessMetrics;
use twinsite_metrics::Histogram;
use twinsite_protocol::types::time::WallTime;

/// The most points that are kept. One is added about every second.
const POINTS_MAX: usize = 900;

#[derive(Default)]
pub(crate) struct TrafficHistory(VecDeque<Point>);

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Point {
    at: WallTime,
    /// The traffic of each site. `None` for a site from which no process reported.
    sites: [Option<Traffic>; 2],
}

/// One site's traffic. The counts of requests and bytes are per second.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
struct Traffic {
    served: f32,
    failed: f32,
    written_bytes: f32,
    read_bytes: f32,
    /// The bytes sent to the other site.
    link_bytes: f32,
    write_p50_seconds: Option<f32>,
    write_p99_seconds: Option<f32>,
}

impl TrafficHistory {
    /// Adds a point, given two successive samples of each process's metrics. Rates are computed on
    /// each process's own clock, since reports arrive at irregular times.
    pub(super) fn add<'a>(
        &mut self,
        at: WallTime,
        steps: impl Iterator<Item = (&'a ProcessMetrics, &'a ProcessMetrics)>,
    ) {
        let mut sites: [Option<(Traffic, Histogram)>; 2] = Default::default();
        for (earlier, later) in steps.filter(|(earlier, later)| earlier.taken_at < later.taken_at) {
            let Some(site) = later.site else { continue };
            let seconds = later.taken_at.since(earlier.taken_at).as_secs_f32();
            let rate = |count: &dyn Fn(&ProcessMetrics) -> u64| {
                count(later).saturating_sub(count(earlier)) as f32 / seconds
            };
            let (traffic, writes) = sites[site.index()].get_or_insert_default();
            let failed = rate(&|it| it.reads.failed.count()) + rate(&|it| it.writes.failed.count());
            let all = rate(&|it| it.reads.latency.count()) + rate(&|it| it.writes.latency.count());
            traffic.served += all - failed;
            traffic.failed += failed;
            traffic.written_bytes += rate(&|it| it.writes.bytes);
            traffic.read_bytes += rate(&|it| it.reads.bytes);
            traffic.link_bytes += rate(&|it| it.nodes[site.other().index()].sent_bytes);
            *writes = writes.plus(&later.writes.served().since(&earlier.writes.served()));
        }
        let finish = |(traffic, writes): (Traffic, Histogram)| Traffic {
            write_p50_seconds: writes.quantile(0.5).map(|it| it.as_secs_f32()),
            write_p99_seconds: writes.quantile(0.99).map(|it| it.as_secs_f32()),
            ..traffic
        };
        // The time of day may have been set back.
        self.0.retain(|point| point.at < at);
        if self.0.len() == POINTS_MAX {
            self.0.pop_front();
        }
        self.0.push_back(Point { at, sites: sites.map(|site| site.map(finish)) });
    }

    pub(crate) fn after(&self, time: WallTime) -> Vec<Point> {
        self.0.range(self.0.partition_point(|point| point.at <= time)..).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use twinsite_protocol::types::ids::Site;
    use twinsite_protocol::types::time::Instant;

    use super::*;

    fn gateway(millis: u64, writes: u64, errors: u64) -> ProcessMetrics {
        let mut metrics = ProcessMetrics {
            taken_at: Instant(millis * 1000),
            site: Some(Site::A),
            ..ProcessMetrics::default()
        };
        (0..writes).for_each(|_| metrics.writes.latency.record(Duration::from_micros(2048)));
        (0..errors).for_each(|_| metrics.writes.failed.record(Duration::from_micros(2048)));
        metrics
    }

    #[test]
    fn each_process_counts_by_its_own_clock() {
        let steps = [
            (gateway(0, 7, 0), gateway(500, 57, 0)),
            (gateway(9000, 0, 0), gateway(11_000, 30, 10)),
            (gateway(100, 5, 5), gateway(100, 5, 5)),
        ];
        let mut traffic_history = TrafficHistory::default();
        traffic_history.add(WallTime(1), steps.iter().map(|(earlier, later)| (earlier, later)));
        let [Some(a), None] = &traffic_history.after(WallTime(0))[0].sites else { panic!() };
        assert_eq!((a.served, a.failed), (110.0, 5.0));
        assert!((0.0018..=0.0021).contains(&a.write_p99_seconds.unwrap()));
    }

    #[test]
    fn a_site_that_fails_every_write_has_no_latency() {
        let mut history = TrafficHistory::default();
        history.add(WallTime(1), [(&gateway(0, 5, 0), &gateway(1000, 15, 10))].into_iter());
        assert_eq!(
            history.after(WallTime(0))[0].sites[0].as_ref().unwrap().write_p99_seconds,
            None
        );
    }

    #[test]
    fn only_the_latest_points_are_kept() {
        let mut traffic_history = TrafficHistory::default();
        (1..=2000).for_each(|at| traffic_history.add(WallTime(at), std::iter::empty()));
        assert_eq!(traffic_history.after(WallTime(0)).len(), POINTS_MAX);
        assert_eq!(traffic_history.after(WallTime(1998)).len(), 2);
    }
}
