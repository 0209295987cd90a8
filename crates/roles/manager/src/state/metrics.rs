//! The latest metrics that each process has reported.

use std::collections::BTreeMap;
use std::time::Duration;

use twinsite_api::sync::ProcessMetrics;
use twinsite_api::sync::wire::RunId;
use twinsite_metrics::Histogram;
use twinsite_protocol::types::ids::Peer;

use super::traffic_history::TrafficHistory;
use super::{Moment, REPORT_TTL};
use crate::clock;

const POINT_PERIOD: Duration = Duration::from_secs(1);
const RECENT_WINDOW: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Measurements {
    processes: BTreeMap<Peer, Measured>,
    pub traffic_history: TrafficHistory,
    plotted_at: Moment,
}

/// The metrics of one run of one process.
pub(crate) struct Measured {
    pub latest: ProcessMetrics,
    /// The metrics as they were at the latest point of the traffic history.
    plotted: ProcessMetrics,
    run: RunId,
    heard_at: Moment,
    /// The metrics at the start of the previous window, and at the start of the current one.
    earlier: [ProcessMetrics; 2],
    window_began: Moment,
}

impl Measurements {
    pub(crate) fn hear(&mut self, now: Moment, peer: Peer, run: RunId, metrics: ProcessMetrics) {
        match self.processes.get_mut(&peer).filter(|known| known.run == run) {
            Some(known) => known.hear(now, metrics),
            None => drop(self.processes.insert(peer, Measured::new(now, run, metrics))),
        }
        if now - self.plotted_at >= POINT_PERIOD {
            self.plotted_at = now;
            let steps = self.processes.values().map(|it| (&it.plotted, &it.latest));
            self.traffic_history.add(clock::wall_time(), steps);
            self.processes.values_mut().for_each(|it| it.plotted.clone_from(&it.latest));
        }
    }

    pub(crate) fn processes(&self) -> impl Iterator<Item = (Peer, &Measured)> {
        self.processes.iter().map(|(peer, process)| (*peer, process))
    }
}

impl Measured {
    fn new(now: Moment, run: RunId, latest: ProcessMetrics) -> Measured {
        let (plotted, earlier) = (latest.clone(), Default::default());
        Measured { latest, plotted, run, heard_at: now, earlier, window_began: now }
    }

    /// Takes a new sample. One that arrives out of order, or that a stuck process repeats, is
    /// ignored.
    fn hear(&mut self, now: Moment, metrics: ProcessMetrics) {
        if metrics.taken_at <= self.latest.taken_at {
            return;
        }
        if now - self.window_began >= RECENT_WINDOW {
            self.earlier.swap(0, 1);
            self.earlier[1] = self.latest.clone();
            self.window_began = now;
        }
        (self.latest, self.heard_at) = (metrics, now);
    }

    pub(crate) fn is_fresh(&self, now: Moment) -> bool {
        now - self.heard_at <= REPORT_TTL
    }

    /// The journal syncs of the last one or two windows or, if there were none, all since the
    /// process started.
    pub(crate) fn recent_syncs(&self) -> Histogram {
        let recent = self.latest.syncs.since(&self.earlier[0].syncs);
        if recent.count() > 0 { recent } else { self.latest.syncs.clone() }
    }

    /// The times of writes by stage in the last one or two windows.
    pub(crate) fn recent_write_stages(&self) -> impl Iterator<Item = (&'static str, Histogram)> {
        let pairs = self.latest.write_stages.named().zip(self.earlier[0].write_stages.named());
        pairs.map(|((stage, latest), (_, earlier))| (stage, latest.since(earlier)))
    }
}
