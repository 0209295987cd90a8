//! The request and reply bodies of the commands that show traffic, and that control load balancing.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::limit::IoLimit;

use crate::Name;

/// One volume's traffic from both sites, as a moving average over about five seconds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct VolumeTraffic {
    pub name: Name,
    pub group: Name,
    pub writes_per_s: f64,
    pub reads_per_s: f64,
    pub written_bytes_per_s: u64,
    pub read_bytes_per_s: u64,
    /// Over a recent five seconds, at the gateway where its p99 was highest. Null if it had none then.
    pub write_latency: Option<Latency>,
    pub read_latency: Option<Latency>,
    pub used_bytes: Option<u64>,
    /// Its own limit, at each gateway.
    pub limit: IoLimit,
    pub group_limit: IoLimit,
    /// The gateways at which a client has it open.
    pub open_at: Vec<String>,
}

/// How long requests took from their arrival at a gateway to their success.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Latency {
    pub p50_seconds: f64,
    pub p99_seconds: f64,
}

/// The operator's settings for moving copies off hot nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LoadBalancing {
    pub enabled: bool,
    /// A node whose load is at most this is never hot. A load of 1 is one write of 4 KiB a second.
    pub threshold: u64,
}

impl Default for LoadBalancing {
    /// The threshold is about a quarter of what a node with eight cores carries.
    fn default() -> LoadBalancing {
        LoadBalancing { enabled: true, threshold: 25_000 }
    }
}

/// A change to [`LoadBalancing`]. A field that is absent keeps its value.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SetLoadBalancing {
    pub enabled: Option<bool>,
    pub threshold: Option<u64>,
}
