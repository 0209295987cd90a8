//! What the manager wants a group to be. Nodes and gateways keep a copy on disk.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::{GroupId, GroupKey, NodeId, ShardIndex, Site, VolumeId};

/// The place of one copy. A node holds at most one copy in a group, so the node names the copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seat {
    pub shard: ShardIndex,
    pub site: Site,
    pub node: NodeId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub group: GroupId,
    pub key: GroupKey,
    /// Rises with every change. A node ignores a layout older than the one it has.
    pub revision: u64,
    pub prefer: Site,
    pub when_stale: WhenStale,
    pub resume: Resume,
    /// Every shard has at least one seat in each site. Seats may be replaced and shards added at
    /// any time. A member gives up its seat only when all who replace it have been admitted.
    pub seats: Vec<Seat>,
    /// Seats that are no longer wanted but may still be members. A node drops its copy once it is
    /// in neither list and the group no longer needs it.
    pub vacating: Vec<Seat>,
    /// False only until every seat has reported the first configuration. Until then the group has
    /// no volumes. Afterwards, a node that does not know the group has lost its disk.
    pub founded: bool,
    /// Volumes to create or grow. Absence from this list deletes nothing.
    pub volumes: Vec<VolumeSpec>,
    pub deleted_volumes: Vec<VolumeId>,
    /// Raised to have the copies compared.
    pub verify: u64,
    /// How long the background scrub takes for one pass over the group.
    pub scrub_period: Duration,
    pub resync: ResyncPolicy,
}

/// The operator's wishes for one group's resync.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResyncPolicy {
    /// Higher goes first.
    pub priority: i32,
    pub paused: bool,
}

/// The operator's wishes for all the resyncs that one node feeds. Under a cap, live writes never
/// wait for a resync, so one that they outrun does not end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResyncLimit {
    pub paused: bool,
    pub bytes_per_second: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeSpec {
    pub id: VolumeId,
    pub shard: ShardIndex,
    /// A multiple of the sector size.
    pub size: u64,
}

/// What a gateway does when only the other site has a current copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "lowercase")]
pub enum WhenStale {
    Forward,
    Refuse,
}

/// When the hosts of a site that lost may use the group again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Resume {
    Auto,
    /// A site is held while [`crate::config::Config::last_defeat`] exceeds what the operator has
    /// acknowledged for it.
    Manual {
        acknowledged: [u32; 2],
    },
}

impl Layout {
    pub fn seat_of(&self, node: NodeId) -> Option<Seat> {
        self.seats.iter().chain(&self.vacating).copied().find(|seat| seat.node == node)
    }

    /// Whether `node` is meant to hold a copy.
    pub fn wants(&self, node: NodeId) -> bool {
        self.seats.iter().any(|seat| seat.node == node)
    }

    pub fn seats_in(&self, shard: ShardIndex) -> impl Iterator<Item = Seat> + '_ {
        self.seats.iter().copied().filter(move |seat| seat.shard == shard)
    }
}
