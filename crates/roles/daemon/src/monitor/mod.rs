//! Collects a process's metrics.
//!
//! The metrics are plain counters under the state machine's lock, and are timed with the clock
//! reading that each turn takes anyway. A copy is published every [`POST_PERIOD`]
//! for the manager and for Prometheus.

mod scrape;

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use twinsite_api::sync::{Connectivity, MetricsCell, ProcessMetrics, Requests};
use twinsite_identity::Role;
use twinsite_net::Network;
use twinsite_protocol::Machine;
use twinsite_protocol::types::ids::{Lsn, NodeId, Peer, Site};
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::wire::message::Message;
use twinsite_settings::NodeEntry;

const POST_PERIOD: Duration = Duration::from_millis(250);

/// The most turns whose journal syncs are being timed. Turns beyond that are not measured.
const SYNCS_TIMED_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct Monitor {
    pub metrics: ProcessMetrics,
    metrics_cell: MetricsCell,
    /// When the current turn began.
    now: Instant,
    /// Each node's site, from the settings or, for nodes added since, from their certificates.
    sites: HashMap<NodeId, Site>,
    /// For each turn whose records are not yet durable, its last record and its start time.
    unsynced: VecDeque<(Lsn, Instant)>,
}

/// The statistics of a gateway's requests, which its NBD threads add to.
#[derive(Default)]
pub(crate) struct RequestMetrics {
    reads: Requests,
    writes: Requests,
}

impl RequestMetrics {
    /// Records a finished request. `bytes` is `None` if it failed.
    pub(crate) fn record(&mut self, writes: bool, took: Duration, bytes: Option<u64>) {
        let requests = if writes { &mut self.writes } else { &mut self.reads };
        requests.latency.record(took);
        match bytes {
            Some(bytes) => requests.bytes += bytes,
            None => requests.errors += 1,
        }
    }
}

impl Monitor {
    /// Creates the monitor, and starts serving metrics if `metrics` gives an address.
    pub(crate) fn start(
        role: Role,
        nodes: &[NodeEntry],
        metrics: Option<SocketAddr>,
    ) -> std::io::Result<Monitor> {
        let monitor = Monitor {
            metrics: ProcessMetrics { site: role.site(), ..ProcessMetrics::default() },
            sites: nodes.iter().map(|node| (node.id, node.site)).collect(),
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
        if now >= self.metrics.taken_at + POST_PERIOD {
            self.sample_peers(machine, network);
            self.metrics.taken_at = now;
            self.metrics_cell.post(&self.metrics);
        }
    }

    pub(crate) fn journaled(&mut self, lsn: Lsn) {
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
            self.metrics.syncs.record(self.now.since(turn));
        }
    }

    pub(crate) fn copy_requests(&mut self, requests: &RequestMetrics) {
        self.metrics.reads.clone_from(&requests.reads);
        self.metrics.writes.clone_from(&requests.writes);
    }

    fn sample_peers(&mut self, machine: &impl Machine, network: &mut Network<Message>) {
        let [at_a, at_b] = &mut self.metrics.nodes;
        let mut places = [at_a, at_b, &mut self.metrics.witnesses].map(|reach| {
            *reach = Connectivity { sent_bytes: reach.sent_bytes, ..Connectivity::default() };
            (reach, Vec::new())
        });
        network.sample_peers(|peer, site, sent_bytes| {
            let place = match peer {
                Peer::Node(node) => {
                    self.sites.extend(site.map(|site| (node, site)));
                    self.sites.get(&node).map(|site| site.index())
                }
                Peer::Witness(_) => Some(2),
                Peer::Gateway(_) => None,
            };
            let Some((reach, round_trips)) = place.map(|place| &mut places[place]) else { return };
            reach.sent_bytes += sent_bytes;
            match machine.round_trip(peer) {
                Some(round_trip) => round_trips.push(round_trip),
                None => reach.down += 1,
            }
        });
        for (reach, mut round_trips) in places {
            round_trips.sort_unstable();
            reach.up = round_trips.len() as u32;
            reach.round_trip = round_trips.get(round_trips.len() / 2).copied();
        }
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
            journaled.for_each(|lsn| monitor.journaled(Lsn(lsn)));
        }
        let mut expected = Histogram::default();
        [900, 800].into_iter().for_each(|micros| expected.record(Duration::from_micros(micros)));
        assert_eq!(monitor.metrics.syncs, expected);
    }
}
