//! What a node, a gateway or a witness has measured. It decides nothing.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinsite_metrics::Histogram;
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::time::Instant;

/// Counts run from the start of the process. What a role does not do stays at zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessMetrics {
    /// On the process's own clock.
    pub taken_at: Instant,
    /// None for a witness.
    pub site: Option<Site>,
    /// Towards the nodes of each site.
    pub nodes: [Connectivity; 2],
    pub witnesses: Connectivity,
    /// A gateway's. Zeroing counts as writing, and block status as reading.
    pub reads: Requests,
    pub writes: Requests,
    /// A node's: from handing a batch of records to the journal until it is durable.
    pub syncs: Histogram,
    pub disk_stalled: bool,
    /// A witness's.
    pub arbitrations: u64,
}

/// A process's connections to the peers in one place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Connectivity {
    pub up: u32,
    /// Those that it dials in vain.
    pub down: u32,
    /// The median of each peer's latest heartbeat.
    pub round_trip: Option<Duration>,
    /// Compressed, but not yet encrypted.
    pub sent_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requests {
    /// Of all that have been answered, well or not.
    pub latency: Histogram,
    pub errors: u64,
    /// The data of those that succeeded.
    pub bytes: u64,
}

/// Where a role's thread leaves its latest [`ProcessMetrics`] for other threads.
#[derive(Clone, Debug, Default)]
pub struct MetricsCell(Arc<Mutex<Option<ProcessMetrics>>>);

impl MetricsCell {
    /// Never waits: if somebody is reading, the next call will do.
    pub fn post(&self, metrics: &ProcessMetrics) {
        if let Ok(mut latest) = self.0.try_lock() {
            *latest = Some(metrics.clone());
        }
    }

    /// None until the role is running.
    pub fn latest(&self) -> Option<ProcessMetrics> {
        self.0.lock().expect("nothing panics while it holds the chart").clone()
    }
}
