//! Turns the traffic of shards into the load of nodes and lanes, and says which are hot.
//!
//! A **load** of 1 is the work of one write of 4 KiB a second. A copy is charged for all of its
//! shard's writes, and for the reads of its own site. With two copies a site that overstates the
//! work of the one that does not lead, but any move or failure may make it the leader.

use std::collections::BTreeMap;
use std::ops::{Add, AddAssign, Mul};
use std::time::Duration;

use twinsite_protocol::types::ids::{GroupId, NodeId, ShardIndex, Site};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::traffic::RequestCounts;
use twinsite_protocol::util::tables::Map;

use crate::catalog::Group;

/// A request costs as much as this many bytes of payload, on top of its own.
const REQUEST_OVERHEAD_BYTES: f64 = 12.0 * 1024.0;
/// The cost of a read, as a fraction of that of a write of the same size.
const READ_COST: f64 = 0.5;

/// A node becomes hot above this multiple of its site's mean load, unless it is below the operator's
/// threshold. The higher of the two is the site's **limit**.
const IMBALANCE_MAX: f64 = 1.25;
/// No copy moves before its node's load has been above the limit for this long.
pub(super) const HOT_FOR_MIN: Duration = Duration::from_secs(10);
/// From then on, the node stays hot until its load is below this fraction of the limit.
const HYSTERESIS: f64 = 0.9;

/// Requests and bytes a second.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Rates {
    pub writes: f64,
    pub written_bytes: f64,
    pub reads: f64,
    pub read_bytes: f64,
}

/// The requests that the nodes of each site take for one shard, and the shard's bytes of data.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ShardTraffic {
    pub sites: [Rates; 2],
    pub used_bytes: u64,
}

impl ShardTraffic {
    /// The load of one copy at `site`.
    pub(crate) fn load_at(&self, site: Site) -> f64 {
        let load = |requests: f64, bytes: f64| {
            (requests * REQUEST_OVERHEAD_BYTES + bytes) / (REQUEST_OVERHEAD_BYTES + 4096.0)
        };
        let (all, local) = (self.total(), self.sites[site.index()]);
        load(all.writes, all.written_bytes) + READ_COST * load(local.reads, local.read_bytes)
    }

    pub(super) fn total(&self) -> Rates {
        self.sites[0] + self.sites[1]
    }
}

/// The loads of the shards that have traffic, and of the nodes that may be given placements.
#[derive(Clone, Default)]
pub(crate) struct Loads {
    shards: Map<(GroupId, ShardIndex), ShardTraffic>,
    nodes: Map<NodeId, (Site, f64)>,
    lanes: Map<NodeId, f64>,
    limits: [f64; 2],
    threshold: f64,
}

impl Loads {
    pub(crate) fn new<'a>(
        shards: Map<(GroupId, ShardIndex), ShardTraffic>,
        placements_of: impl Fn(GroupId) -> &'a [Placement],
        open_nodes: impl Iterator<Item = (NodeId, Site)>,
        threshold: u64,
    ) -> Loads {
        let mut nodes: Map<_, _> = open_nodes.map(|(node, site)| (node, (site, 0.0))).collect();
        let mut lanes = Map::default();
        for ((group, shard), traffic) in &shards {
            for placement in placements_of(*group).iter().filter(|it| it.shard == *shard) {
                let Some((site, sum)) = nodes.get_mut(&placement.node.disk()) else { continue };
                let load = traffic.load_at(*site);
                *sum += load;
                *lanes.entry(placement.node).or_default() += load;
            }
        }
        let limits = Site::BOTH.map(|site| {
            let loads = || nodes.values().filter(|(at, _)| *at == site).map(|(_, load)| *load);
            let mean = loads().sum::<f64>() / loads().count().max(1) as f64;
            (IMBALANCE_MAX * mean).max(threshold as f64)
        });
        Loads { shards, nodes, lanes, limits, threshold: threshold as f64 }
    }

    /// The node's load, unless it is draining or silent.
    pub(crate) fn of_node(&self, node: NodeId) -> Option<f64> {
        self.nodes.get(&node).map(|(_, load)| *load)
    }

    pub(super) fn of_lane(&self, lane: NodeId) -> f64 {
        self.lanes.get(&lane).copied().unwrap_or_default()
    }

    /// The load below which one of so many lanes is never hot.
    pub(super) fn lane_threshold(&self, lanes: usize) -> f64 {
        HYSTERESIS * self.threshold / lanes as f64
    }

    /// The traffic of all the group's shards on the node.
    pub(super) fn of_copy(&self, group: &Group, node: NodeId) -> ShardTraffic {
        self.of_shards(group, group.placements_on(node))
    }

    pub(super) fn of_shards(
        &self,
        group: &Group,
        copies: impl Iterator<Item = Placement>,
    ) -> ShardTraffic {
        let shards = copies.filter_map(|it| self.shards.get(&(group.id, it.shard)));
        shards.fold(ShardTraffic::default(), |sum, shard| ShardTraffic {
            sites: [0, 1].map(|site| sum.sites[site] + shard.sites[site]),
            used_bytes: sum.used_bytes.saturating_add(shard.used_bytes),
        })
    }

    pub(crate) fn of_nodes(&self) -> impl Iterator<Item = Gauge> {
        self.nodes.iter().map(|(&id, &(site, load))| Gauge { id, load, limit: self.limit(site) })
    }

    /// A lane is to its node what a node is to its site, and has an equal share of the threshold.
    pub(crate) fn of_lanes(&self, lanes_of: impl Fn(NodeId) -> u8) -> impl Iterator<Item = Gauge> {
        self.lanes.iter().map(move |(&id, &load)| {
            let of_node = (IMBALANCE_MAX * self.nodes[&id.disk()].1).max(self.threshold);
            Gauge { id, load, limit: of_node / f64::from(lanes_of(id)) }
        })
    }

    /// The load above which a node of `site` becomes hot.
    fn limit(&self, site: Site) -> f64 {
        self.limits[site.index()]
    }

    /// The load down to which a hot node of `site` is relieved.
    pub(super) fn target(&self, site: Site) -> f64 {
        HYSTERESIS * self.limit(site)
    }

    /// Accounts for the move of a copy.
    pub(super) fn shift(&mut self, from: NodeId, to: NodeId, load: f64) {
        self.nodes.entry(from.disk()).and_modify(|(_, sum)| *sum -= load);
        self.nodes.entry(to.disk()).and_modify(|(_, sum)| *sum += load);
    }
}

/// The load of a node or of one lane, and the limit above which it becomes hot.
pub(crate) struct Gauge {
    id: NodeId,
    load: f64,
    limit: f64,
}

/// The hot nodes or the hot lanes, each with the time at which it became hot.
#[derive(Default)]
pub(crate) struct HotSpots(BTreeMap<NodeId, Duration>);

impl HotSpots {
    pub(crate) fn update(&mut self, now: Duration, gauges: impl Iterator<Item = Gauge>) {
        let hot_since = |Gauge { id, load, limit }| {
            let since = self.0.get(&id).copied().unwrap_or(now);
            let level = if now - since > HOT_FOR_MIN { HYSTERESIS * limit } else { limit };
            (load > level).then_some((id, since))
        };
        self.0 = gauges.filter_map(hot_since).collect();
    }

    /// For how long it has been hot, if it is.
    pub(crate) fn hot_for(&self, now: Duration, node: NodeId) -> Option<Duration> {
        self.0.get(&node).map(|since| now - *since)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl From<RequestCounts> for Rates {
    fn from(counts: RequestCounts) -> Rates {
        Rates {
            writes: counts.writes as f64,
            written_bytes: counts.written_bytes as f64,
            reads: counts.reads as f64,
            read_bytes: counts.read_bytes as f64,
        }
    }
}

impl Add for Rates {
    type Output = Rates;

    fn add(self, other: Rates) -> Rates {
        Rates {
            writes: self.writes + other.writes,
            written_bytes: self.written_bytes + other.written_bytes,
            reads: self.reads + other.reads,
            read_bytes: self.read_bytes + other.read_bytes,
        }
    }
}

impl AddAssign for Rates {
    fn add_assign(&mut self, other: Rates) {
        *self = *self + other;
    }
}

impl Mul<f64> for Rates {
    type Output = Rates;

    fn mul(self, factor: f64) -> Rates {
        Rates {
            writes: self.writes * factor,
            written_bytes: self.written_bytes * factor,
            reads: self.reads * factor,
            read_bytes: self.read_bytes * factor,
        }
    }
}
