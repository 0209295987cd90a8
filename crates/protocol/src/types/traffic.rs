//! Counts of the hosts' requests, by volume. The manager places copies by them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::types::ids::{GroupId, VolumeId};

/// The requests for one volume that gateways have sent to one node. Each request reaches a single
/// node from its gateway, so the counts of all nodes add up to the volume's traffic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestCounts {
    /// A write that the gateway has cut into parts counts once.
    pub writes: u64,
    pub written_bytes: u64,
    pub reads: u64,
    pub read_bytes: u64,
}

/// The requests that a node has taken since its previous sample. Idle volumes do not appear.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficSample {
    /// The time since the previous sample.
    pub span: Duration,
    pub volumes: Vec<(GroupId, VolumeId, RequestCounts)>,
}
