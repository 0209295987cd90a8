//! Collects a process's metrics.
//!
//! The metrics are plain counters on the state machine's thread, and are timed with the clock
//! reading that each turn of the event loop takes anyway. The sum over all lanes is published every
//! [`POST_PERIOD`] for the manager and for Prometheus.

mod scrape;
mod sum;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use twinsite_api::sync::{MetricsCell, ProcessMetrics};
use twinsite_identity::Role;
use twinsite_net::Network;
use twinsite_protocol::Machine;
use twinsite_protocol::node::Record;
use twinsite_protocol::types::ids::{Lane, Lsn, NodeId, Peer, Site};
use twinsite_protocol::types::stages::WriteTimes;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::wire::message::Message;
use twinsite_settings::NodeEntry;

use self::sum::{Sample, places, sum};

const POST_PERIOD: Duration = Duration::from_millis(250);

/// How long a node that was added after this process started may take to be reached.
const FIRST_CONTACT: Duration = Duration::from_secs(3);

/// The most turns whose journal syncs are being timed. Turns beyond that are not measured.
const SYNCS_TIMED_MAX: usize = 4096;

/// Counts for one lane.
#[derive(Clone, Default)]
pub(crate) struct Monitor {
    pub vitals: ProcessMetrics,
    me: Option<Peer>,
    lane: u8,
    /// Each lane's latest.
    samples: Arc<Mutex<BTreeMap<u8, Sample>>>,
    metrics_cell: MetricsCell,
    /// When the current turn began.
    now: Instant,
    /// Each node's site, from the settings or, for nodes added since, from the certificates that any lane
    /// has seen. It is locked only while `samples` is.
    sites: Arc<Mutex<HashMap<NodeId, Site>>>,
    /// Since when a node whose site is unknown has been dialled.
    unknown_since: Option<Instant>,
    /// For each turn whose records are not yet durable, its last record and its start time.
    unsynced: VecDeque<(Lsn, Instant)>,
}

impl Monitor {
    /// Creates the monitor, and starts serving metrics if `metrics` gives an address.
    pub(crate) fn start(
        role: Role,
        nodes: &[NodeEntry],
        metrics: Option<SocketAddr>,
    ) -> std::io::Result<Monitor> {
        let monitor = Monitor {
            vitals: ProcessMetrics { site: role.site(), ..ProcessMetrics::default() },
            me: role.peer(),
            sites: Arc::new(Mutex::new(nodes.iter().map(|node| (node.id, node.site)).collect())),
            ..Monitor::default()
        };
        if let Some(address) = metrics {
            scrape::serve(
                address,
                role.peer().expect("only peers are daemons"),
                monitor.metrics_cell(),
            )?;
        }
        Ok(monitor)
    }

    /// Nothing more is published until the new lane has taken a sample.
    pub(crate) fn for_lane(&self, Lane(lane): Lane) -> Monitor {
        let mut samples = self.samples.lock().expect("nothing panics while it is held");
        samples.insert(lane, Sample::default());
        Monitor { lane, ..self.clone() }
    }

    pub(crate) fn metrics_cell(&self) -> MetricsCell {
        self.metrics_cell.clone()
    }

    pub(crate) fn begin_turn(
        &mut self,
        now: Instant,
        machine: &impl Machine,
        network: &mut Network<Message>,
    ) {
        self.now = now;
        let period = |at: Instant| u128::from(at.0) / POST_PERIOD.as_micros();
        if period(now) == period(self.vitals.taken_at) {
            return;
        }
        let samples = self.samples.clone();
        // No lane waits for another. The next turn tries again.
        let Ok(mut samples) = samples.try_lock() else { return };
        self.vitals.taken_at = now;
        samples.insert(self.lane, self.survey(machine, network));
        if samples.values().all(|it| period(it.vitals.taken_at) == period(now)) {
            self.metrics_cell.post(&sum(&Vec::from_iter(samples.values())));
        }
    }

    /// Nothing waits for a lazy record, which may lie in the queue for long, so it is not timed.
    pub(crate) fn journaled(&mut self, lsn: Lsn, record: &Record) {
        if record.is_lazy() {
            return;
        }
        let has_room = self.unsynced.len() < SYNCS_TIMED_MAX;
        match self.unsynced.back_mut() {
            Some((last, turn)) if *turn == self.now => *last = lsn,
            _ if has_room => self.unsynced.push_back((lsn, self.now)),
            _ => {}
        }
    }

    /// The records up to `lsn` were durable when this turn began.
    pub(crate) fn synced(&mut self, lsn: Lsn) {
        while let Some((_, turn)) = self.unsynced.pop_front_if(|(last, _)| *last <= lsn) {
            self.vitals.syncs.record(self.now.since(turn));
        }
    }

    pub(crate) fn timed(&mut self, times: &WriteTimes) {
        self.vitals.write_stages.iter_mut().zip(times).for_each(|(it, took)| it.record(*took));
    }

    /// Records a finished request. `bytes` is `None` if it failed.
    /// Returns how long the request has taken.
    pub(crate) fn answered(
        &mut self,
        writes: bool,
        arrived: Instant,
        bytes: Option<u64>,
    ) -> Duration {
        let took = self.now.since(arrived);
        let requests = if writes { &mut self.vitals.writes } else { &mut self.vitals.reads };
        requests.latency.record(took);
        match bytes {
            Some(bytes) => requests.bytes += bytes,
            None => requests.failed.record(took),
        }
        took
    }

    /// `certified` is given while the node is connected.
    fn site_of(&self, node: NodeId, certified: Option<Site>) -> Option<Site> {
        let mut sites = self.sites.lock().expect("nothing panics while it is held");
        sites.extend(certified.map(|site| (node, site)));
        sites.get(&node).copied()
    }

    fn survey(&mut self, machine: &impl Machine, network: &mut Network<Message>) -> Sample {
        let mut peers = <[Vec<_>; 3]>::default();
        let mut dials_unknown = false;
        network.survey(|peer, site, sent_bytes| {
            let place = match peer.process() {
                process if Some(process) == self.me => None,
                Peer::Node(node) => {
                    let site = self.site_of(node, site);
                    dials_unknown |= site.is_none();
                    site.map(Site::index)
                }
                Peer::Witness(_) => Some(2),
                Peer::Gateway(_) => None,
            };
            let Some(place) = place else { return };
            places(&mut self.vitals)[place].sent_bytes += sent_bytes;
            peers[place].push((peer, machine.round_trip(peer)));
        });
        self.unknown_since = dials_unknown.then(|| self.unknown_since.unwrap_or(self.now));
        self.vitals.misses_unknown_node =
            self.unknown_since.is_some_and(|since| self.now.since(since) >= FIRST_CONTACT);
        self.vitals.troubled_paths = network.troubled_paths();
        Sample { vitals: self.vitals.clone(), peers }
    }
}

#[cfg(test)]
mod tests {
    use twinsite_metrics::Histogram;

    use super::*;

    #[test]
    fn each_turn_is_timed_until_its_last_record_is_durable() {
        let mut monitor = Monitor::default();
        for (micros, synced, journaled) in [(0, 0, 1..=3), (100, 2, 4..=4), (900, 4, 5..=5)] {
            monitor.now = Instant(micros);
            monitor.synced(Lsn(synced));
            journaled.for_each(|lsn| monitor.journaled(Lsn(lsn), &Record::Flush));
        }
        let mut expected = Histogram::default();
        [900, 800].into_iter().for_each(|micros| expected.record(Duration::from_micros(micros)));
        assert_eq!(monitor.vitals.syncs, expected);
    }

    #[test]
    fn a_node_that_one_lane_has_reached_is_unknown_to_no_other() {
        let monitor = Monitor::default();
        let [first, second] = [0, 1].map(|lane| monitor.for_lane(Lane(lane)));
        assert_eq!(second.site_of(NodeId(7), None), None);
        first.site_of(NodeId(7), Some(Site::B));
        assert_eq!(second.site_of(NodeId(7), None), Some(Site::B));
    }

    #[test]
    fn a_lazy_record_is_not_timed() {
        use twinsite_protocol::node::Step;
        use twinsite_protocol::types::ids::GroupId;
        let mut monitor = Monitor::default();
        monitor.journaled(Lsn(1), &Record::Step(GroupId(0), Step::Commit(Default::default())));
        monitor.now = Instant(130_000);
        monitor.synced(Lsn(1));
        assert_eq!(monitor.vitals.syncs.count(), 0);
    }
}
