//! Presents a process's metrics and health over HTTP.

use std::net::SocketAddr;
use std::time::Duration;

use twinsite_api::sync::{MetricsCell, ProcessMetrics};
use twinsite_metrics::{Health, MetricsSource, Page};
use twinsite_net::clock;
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::stages::WRITE_STAGES;

/// An event loop that has published nothing for this long is reported as stuck. Its peers will have
/// timed out long before.
const STUCK_AFTER: Duration = Duration::from_secs(10);

struct Process {
    me: Peer,
    metrics_cell: MetricsCell,
}

pub(super) fn serve(
    address: SocketAddr,
    me: Peer,
    metrics_cell: MetricsCell,
) -> std::io::Result<()> {
    let role = match me {
        Peer::Node(_) => "node",
        Peer::Gateway(_) => "gateway",
        Peer::Witness(_) => "witness",
    };
    twinsite_metrics::serve(address, role, Process { me, metrics_cell })
}

impl MetricsSource for Process {
    fn health(&self) -> Health {
        match self.metrics_cell.latest() {
            None => Health::Unready("it is starting"),
            Some(vitals) if clock::now().since(vitals.taken_at) > STUCK_AFTER => Health::Stuck,
            Some(vitals) if vitals.disk_stalled && matches!(self.me, Peer::Node(_)) => {
                Health::Unready("its disk is full or has hung")
            }
            Some(_) => Health::Ready,
        }
    }

    fn describe(&self, page: &mut Page) {
        let Some(vitals) = self.metrics_cell.latest() else { return };
        peers(page, &vitals);
        match self.me {
            Peer::Node(_) => disk(page, &vitals),
            Peer::Gateway(_) => requests(page, &vitals),
            Peer::Witness(_) => page
                .counter("arbitrations", "Configurations that this witness has put in force.")
                .set(&[], vitals.arbitrations as f64),
        }
    }
}

fn peers(page: &mut Page, vitals: &ProcessMetrics) {
    let from = vitals.site.map_or("witness".into(), |site| site.to_string());
    page.gauge("troubled_paths", "Paths that fail a rehearsal or lose many packets, up to 16.")
        .set(&[], vitals.troubled_paths.len() as f64);
    let [at_a, at_b] = vitals.nodes;
    for (to, reach) in [("a", at_a), ("b", at_b), ("witness", vitals.witnesses)] {
        let path = [("from", from.as_str()), ("to", to)];
        page.gauge("peers_up", "Nodes or witnesses there that answer heartbeats.")
            .set(&path, reach.up.into());
        page.gauge("peers_down", "Nodes or witnesses there that are dialled in vain.")
            .set(&path, reach.down.into());
        page.counter("sent_bytes", "To nodes or witnesses there, after compression.")
            .set(&path, reach.sent_bytes as f64);
        if let Some(round_trip) = reach.round_trip {
            page.gauge("round_trip_seconds", "Of heartbeats: the median over the peers there.")
                .set(&path, round_trip.as_secs_f64());
        }
    }
}

fn disk(page: &mut Page, vitals: &ProcessMetrics) {
    let help = "From handing a batch of records to the journal until it is durable.";
    page.histogram("journal_sync_seconds", help, &[], &vitals.syncs);
    page.gauge("disk_stalled", "Whether the node has withdrawn, as its disk is full or has hung.")
        .set(&[], vitals.disk_stalled.into());
}

fn requests(page: &mut Page, vitals: &ProcessMetrics) {
    let site = vitals.site.map(|site| site.to_string()).unwrap_or_default();
    for (op, requests) in [("read", &vitals.reads), ("write", &vitals.writes)] {
        let labels = [("site", site.as_str()), ("op", op)];
        let help = "From reading a host's request until its answer is known, good or bad.";
        page.histogram("request_seconds", help, &labels, &requests.latency);
        page.counter("request_errors", "Requests that failed.")
            .set(&labels, requests.failed.count() as f64);
        page.counter("request_bytes", "Data that hosts have read or written.")
            .set(&labels, requests.bytes as f64);
    }
    for (stage, durations) in WRITE_STAGES.into_iter().zip(&vitals.write_stages) {
        let help =
            "Where the time of a sample of the writes went. The other stages add up to total.";
        page.fine_histogram(
            "write_stage_seconds",
            help,
            &[("site", &site), ("stage", stage)],
            durations,
        );
    }
}
