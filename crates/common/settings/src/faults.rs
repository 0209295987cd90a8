//! The files by which a lab stages faults in a running process.

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::Peer;

/// What a `cuts_file` holds, as JSON. The lab uses it to cut two processes of one site apart,
/// because their traffic does not pass through its link. A missing file means no cuts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cuts {
    /// Nothing is sent to these peers.
    pub muted: Vec<Peer>,
}

/// What a `disk_faults_file` holds, as JSON. Tests use it to break a running node's disk without
/// root. It is read 20 times a second, and a missing file means no faults.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DiskFaults {
    /// No operation returns.
    pub hang: bool,
    /// Every write fails with ENOSPC.
    pub full: bool,
    /// Only the reserve is left.
    pub nearly_full: bool,
    /// Every sync fails with EIO.
    pub fail_sync: bool,
    /// Staging is told of no more room than this.
    pub free_bytes: Option<u64>,
    /// The node takes its folder for a file system of this size.
    pub capacity_bytes: Option<u64>,
}
