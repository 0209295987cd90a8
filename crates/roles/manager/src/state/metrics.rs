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
const SYNC_WINDOW: Duration = Duration::from_secs(60);

/// A host whose requests all fail has one fail at least this often.
const FAILURE_GAP: Duration = Duration::from_secs(12);

/// Enough time to connect to a node that has just been placed or started.
const CONNECT_TIME: Duration = Duration::from_secs(2);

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
    /// The histogram of journal syncs at the start of the previous window, and at the start of the
    /// current one.
    earlier_syncs: [Histogram; 2],
    /// Likewise, of the writes that succeeded.
    earlier_writes: [Histogram; 2],
    window_began: Moment,
    /// The count of unserved requests when they were last looked into, and when that was.
    examined: (u64, Moment),
    /// The last two times at which there were new ones that no group's state explained.
    unexplained: [Option<Moment>; 2],
    /// When the process last had every connection that it wants to the nodes of its own site.
    reached_own_site: Moment,
    /// Likewise, to all nodes and witnesses.
    reached_all: Moment,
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

    /// Whether `peer` has failed more requests, and they are due to be looked into.
    pub(crate) fn has_new_failures(&self, now: Moment, peer: Peer) -> bool {
        self.processes.get(&peer).is_some_and(|it| {
            it.latest.unserved > it.examined.0 && now - it.examined.1 >= POINT_PERIOD
        })
    }

    /// Takes note of those failures. They are `explained` if some group does not serve at both sites.
    pub(crate) fn note_failures(&mut self, now: Moment, peer: Peer, explained: bool) {
        if let Some(it) = self.processes.get_mut(&peer) {
            it.examined = (it.latest.unserved, now);
            it.unexplained = if explained { [None; 2] } else { [it.unexplained[1], Some(now)] };
        }
    }

    pub(super) fn forget(&mut self, peer: Peer) {
        self.processes.remove(&peer);
    }

    pub(crate) fn of(&self, peer: Peer) -> Option<&Measured> {
        self.processes.get(&peer)
    }

    pub(crate) fn processes(&self) -> impl Iterator<Item = (Peer, &Measured)> {
        self.processes.iter().map(|(peer, process)| (*peer, process))
    }
}

impl Measured {
    fn new(now: Moment, run: RunId, latest: ProcessMetrics) -> Measured {
        let (plotted, earlier_syncs) = (latest.clone(), Default::default());
        let (examined, unexplained) = ((latest.unserved, now), [None; 2]);
        Measured {
            latest,
            plotted,
            run,
            heard_at: now,
            earlier_syncs,
            earlier_writes: Default::default(),
            window_began: now,
            examined,
            unexplained,
            reached_own_site: now,
            reached_all: now,
        }
    }

    /// Takes a new sample. One that arrives out of order, or that a stuck process repeats, is
    /// ignored.
    fn hear(&mut self, now: Moment, metrics: ProcessMetrics) {
        if metrics.taken_at <= self.latest.taken_at {
            return;
        }
        if now - self.window_began >= SYNC_WINDOW {
            self.earlier_syncs.swap(0, 1);
            self.earlier_syncs[1] = self.latest.syncs.clone();
            self.earlier_writes.swap(0, 1);
            self.earlier_writes[1] = self.latest.writes.served();
            self.window_began = now;
        }
        if metrics.site.is_none_or(|site| metrics.nodes[site.index()].down == 0) {
            self.reached_own_site = now;
        }
        if metrics.nodes.iter().chain([&metrics.witnesses]).all(|peers| peers.down == 0) {
            self.reached_all = now;
        }
        (self.latest, self.heard_at) = (metrics, now);
    }

    pub(crate) fn misses_a_peer(&self) -> bool {
        self.heard_at - self.reached_all > CONNECT_TIME
    }

    pub(crate) fn misses_own_site(&self) -> bool {
        self.heard_at - self.reached_own_site > CONNECT_TIME
    }

    /// Whether requests keep failing for no reason that the groups show. One batch of failures is
    /// not enough, since the last ones of an outage may be reported after its end.
    pub(crate) fn fails_requests(&self, now: Moment) -> bool {
        matches!(self.unexplained, [Some(before), Some(last)]
            if last - before <= FAILURE_GAP && now - last <= FAILURE_GAP)
    }

    pub(crate) fn is_fresh(&self, now: Moment) -> bool {
        now - self.heard_at <= REPORT_TTL
    }

    pub(crate) fn recent_writes(&self) -> Histogram {
        self.latest.writes.served().since(&self.earlier_writes[0])
    }

    /// The journal syncs of the last one or two windows or, if there were none, all since the
    /// process started.
    pub(crate) fn recent_syncs(&self) -> Histogram {
        let recent = self.latest.syncs.since(&self.earlier_syncs[0]);
        if recent.count() > 0 { recent } else { self.latest.syncs.clone() }
    }
}

#[cfg(test)]
mod tests {
    use twinsite_protocol::types::ids::GatewayId;
    use twinsite_protocol::types::time::Instant;

    use super::*;

    #[test]
    fn a_gateway_is_failing_while_errors_recur_that_no_group_explains() {
        let (mut all, peer, run) = (Measurements::default(), Peer::Gateway(GatewayId(0)), RunId(0));
        let mut is_failing = |second: u64, unserved, explained| {
            let now = Moment::from_secs(second);
            let metrics =
                ProcessMetrics { taken_at: Instant(second), unserved, ..Default::default() };
            all.hear(now, peer, run, metrics);
            if all.has_new_failures(now, peer) {
                all.note_failures(now, peer, explained);
            }
            all.processes[&peer].fails_requests(now)
        };
        let steps = [(0, 0, false), (2, 5, true), (4, 6, false), (13, 7, false), (26, 7, false)];
        let seen =
            steps.map(|(second, unserved, explained)| is_failing(second, unserved, explained));
        assert_eq!(seen, [false, false, false, true, false]);
    }
}
