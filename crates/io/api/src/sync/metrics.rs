//! The metrics of a node, gateway or witness. They are for display only, and no decision depends on
//! them.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinsite_metrics::Histogram;
use twinsite_protocol::types::ids::{Peer, Site};
use twinsite_protocol::types::stages::WRITE_STAGES;
use twinsite_protocol::types::status::PathTrouble;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::util::since_20;

/// One sample of a process's metrics. Counts start when the process does, and those that do not
/// apply to its role stay at zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessMetrics {
    /// When the sample was taken, on the process's own clock.
    pub taken_at: Instant,
    /// The site of the process. `None` for a witness.
    pub site: Option<Site>,
    /// The connections to the nodes of each site.
    pub nodes: [Connectivity; 2],
    pub witnesses: Connectivity,
    /// The reads that a gateway has answered, including block status requests. Zeroing counts under
    /// `writes`.
    pub reads: Requests,
    pub writes: Requests,
    /// The time of a sample of those writes in each of the [`WRITE_STAGES`]. The manager is not told.
    #[serde(skip)]
    pub write_stages: [Histogram; WRITE_STAGES.len()],
    /// Of the requests that failed, those that no copy served in time.
    pub unserved: u64,
    /// Whether the process has long been dialling a node whose site it does not know, which
    /// therefore counts in neither of `nodes`.
    pub misses_unknown_node: bool,
    /// A node's journal syncs, each timed from handing a batch of records to the journal until it
    /// is durable. For a gateway, the saves of its points that have had to wait.
    pub syncs: Histogram,
    /// Whether a node has withdrawn, or a gateway has lately stopped waiting for its disk.
    pub disk_stalled: bool,
    /// The number of arbitrations that a witness has made.
    pub arbitrations: u64,
    /// Some of the processes to which the path is in trouble.
    #[serde(default, with = "since_20")]
    pub troubled_paths: Vec<(Peer, PathTrouble)>,
}

/// A process's connections to one set of peers: the nodes of a site, or the witnesses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Connectivity {
    pub up: u32,
    /// The number of peers that the process tries to reach and cannot.
    pub down: u32,
    /// The median, over the peers, of the round-trip time of the latest heartbeat.
    pub round_trip: Option<Duration>,
    /// The bytes sent, counted after compression and before encryption.
    pub sent_bytes: u64,
}

/// The statistics of one kind of request at a gateway.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requests {
    /// The latency of every answered request, whether it succeeded or failed.
    pub latency: Histogram,
    /// The latency of those that failed.
    pub failed: Histogram,
    /// The bytes that the successful requests transferred.
    pub bytes: u64,
}

impl Requests {
    /// The latency of the requests that succeeded.
    pub fn served(&self) -> Histogram {
        self.latency.since(&self.failed)
    }
}

/// The shared cell in which a process's main thread publishes its latest [`ProcessMetrics`].
#[derive(Clone, Debug, Default)]
pub struct MetricsCell(Arc<Mutex<Option<ProcessMetrics>>>);

impl MetricsCell {
    /// Publishes a sample without blocking. If a reader holds the lock, the sample is dropped.
    pub fn post(&self, metrics: &ProcessMetrics) {
        if let Ok(mut latest) = self.0.try_lock() {
            *latest = Some(metrics.clone());
        }
    }

    /// The latest sample, or `None` before the first.
    pub fn latest(&self) -> Option<ProcessMetrics> {
        self.0.lock().expect("nothing panics while it holds the metrics").clone()
    }
}
