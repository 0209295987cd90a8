//! Chooses the nodes that hold copies. The algorithm is greedy, and knows nothing of reports or
//! time.
//!
//! New shards, repair, draining and rebalancing all use one ranking of nodes, [`Rank`]. A node's
//! *partners* are the nodes with which it shares a shard. Connections, leases and batches are per
//! partner, so few partners are cheaper. But a lost node is rebuilt from its partners, so more of
//! them repair faster. The ranking therefore aims at a fixed number of partners.
//!
//! A shard's *weight* estimates its size in bytes: see [`shape`]. Placement evens out weight, but keeps
//! copies off nodes that their traffic would make hot: see [`load`]. [`relief`] moves copies off the
//! nodes and lanes that become hot anyway, [`space`] off those that fill, and [`crowding`] off the first lane of an upgraded node.
//!
//! The placer deals in whole nodes. A shard has the same lane on each of its nodes, and keeps it when
//! it moves, so that a lane talks to only one lane of each partner.

pub(crate) mod crowding;
pub(crate) mod lanes;
pub(crate) mod load;
pub(crate) mod moves;
mod rank;
pub(crate) mod relief;
pub(crate) mod shape;
pub(crate) mod space;
#[cfg(test)]
mod tests;

use std::collections::HashMap;

use twinsite_protocol::types::ids::{Lane, NodeId, ShardIndex, Site};
use twinsite_protocol::types::layout::Placement;

use self::load::Loads;
use self::moves::MoveReason;
use self::rank::Rank;
use crate::catalog::Group;

/// A node is overweight only above this multiple of its site's mean weight. The slack lets new shards
/// go to nodes that are partners already.
const SLACK: f64 = 1.08;
/// The most copies, and the most weight, that may be moving to one node at a time. A single move
/// may exceed the weight.
const INCOMING_MOVES_MAX: u32 = 32;
const INCOMING_WEIGHT_MAX: f64 = (4u64 << 40) as f64;

/// The facts about a node that placement takes as input.
#[derive(Clone, Debug)]
pub(crate) struct NodeInfo<'a> {
    pub node: NodeId,
    pub site: Site,
    pub rack: Option<&'a str>,
    pub host: Option<&'a str>,
    pub lanes: u8,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// What its copies hold.
    pub used_bytes: u64,
    pub short_of_room: bool,
    pub encrypts: bool,
    /// Whether the node is unused, and some other node has failed to connect to it.
    pub unreached: bool,
    /// Whether the node may be given new placements.
    pub open: bool,
}

/// Tracks the load and the partners of every node, and chooses nodes for new placements.
pub(crate) struct Placer {
    /// The nodes in order of id. In this module, a node is named by its index in this list.
    nodes: Vec<NodeLoad>,
    /// The number of groups that each pair of nodes shares, as a matrix in row-major order.
    shared: Vec<u32>,
    sites: [OpenNodes; 2],
    loads: Loads,
    /// For each site, whether new shards go only to nodes that encrypt.
    pub encrypts_new_shards: [bool; 2],
    /// The groups whose copies go only to such nodes.
    pub encrypted: std::collections::HashSet<twinsite_protocol::types::ids::GroupId>,
}

/// One node's failure domains and capacity, and the load that it has been given.
struct NodeLoad {
    node: NodeId,
    site: Site,
    rack: Option<usize>,
    host: Option<usize>,
    capacity: f64,
    free_bytes: u64,
    usable_bytes: u64,
    short_of_room: bool,
    encrypts: bool,
    unreached: bool,
    open: bool,
    weight: f64,
    partners: usize,
    /// For each lane that the node runs, how many groups start there, and so put their first volumes
    /// on it.
    starts: Vec<u32>,
    incoming_moves: u32,
    incoming_weight: f64,
    /// Whether a copy is being moved off the node.
    is_vacating: bool,
}

/// The nodes of one site that may be given placements, with their total capacity and weight.
#[derive(Default)]
struct OpenNodes {
    all: Vec<usize>,
    capacity: f64,
    weight: f64,
}

/// A placement that needs a node.
struct PlacementRequest<'a> {
    site: Site,
    weight: f64,
    load: f64,
    /// The data that has to be copied.
    bytes: u64,
    /// The nodes that hold the shard's other copies.
    peers: &'a [usize],
    copies_per_site: u8,
    /// Why the copy moves. `None` if it replaces none.
    reason: Option<MoveReason>,
    must_encrypt: bool,
}

impl Placer {
    pub(crate) fn new(mut infos: Vec<NodeInfo>, loads: Loads) -> Placer {
        infos.sort_by_key(|info| info.node);
        let mut labels = HashMap::new();
        let mut number = |label| {
            let next = labels.len();
            *labels.entry(label).or_insert(next)
        };
        let mut placer = Placer {
            nodes: Vec::new(),
            shared: vec![0; infos.len() * infos.len()],
            sites: Default::default(),
            loads,
            encrypts_new_shards: [false; 2],
            encrypted: Default::default(),
        };
        for (index, info) in infos.into_iter().enumerate() {
            let capacity = info.capacity_bytes.max(1) as f64;
            if info.open {
                placer.sites[info.site.index()].all.push(index);
                placer.sites[info.site.index()].capacity += capacity;
            }
            placer.nodes.push(NodeLoad {
                node: info.node,
                site: info.site,
                rack: info.rack.map(&mut number),
                host: info.host.map(&mut number),
                capacity,
                free_bytes: info.free_bytes,
                usable_bytes: info.free_bytes.saturating_add(info.used_bytes),
                short_of_room: info.short_of_room,
                encrypts: info.encrypts,
                unreached: info.unreached,
                open: info.open,
                weight: 0.0,
                partners: 0,
                starts: vec![0; info.lanes.into()],
                incoming_moves: 0,
                incoming_weight: 0.0,
                is_vacating: false,
            });
        }
        placer
    }

    /// Adds an existing group's placements to the nodes' loads. `is_incoming` selects the
    /// placements whose data has yet to be copied.
    pub(crate) fn count(&mut self, group: &Group, is_incoming: impl Fn(Placement) -> bool) {
        let weights = shape::Weights::of(group);
        for first in group.first_placements() {
            let Some(node) = self.index(first.node) else { continue };
            let (weight, mut peers) = (weights.on(first.node), self.peers(group, first.node));
            // Each pair counts once.
            peers.retain(|peer| *peer < node);
            self.add_placement(node, &peers, weight);
            self.add_start(node, first.node.lane());
            if group.placements_on(first.node).any(&is_incoming) {
                self.add_incoming(node, weight);
            }
        }
        // A move whose destination has failed copies nothing, and must not hold up others.
        for old in &group.vacating {
            let is_open =
                |it: &Placement| self.index(it.node).is_some_and(|it| self.nodes[it].open);
            let mut new =
                group.placements.iter().filter(|it| (it.shard, it.site) == (old.shard, old.site));
            if let (Some(node), true) = (self.index(old.node), new.all(is_open)) {
                self.nodes[node].is_vacating = true;
            }
        }
    }

    /// Places new shards, each expected to weigh `weight`, on nodes that are not `taken`. Stops at
    /// the first shard for which a site has too few nodes.
    pub(crate) fn place(
        &mut self,
        shards: impl Iterator<Item = ShardIndex>,
        copies_per_site: u8,
        weight: f64,
        taken: &[NodeId],
    ) -> Vec<Placement> {
        let mut taken: Vec<_> = taken.iter().filter_map(|node| self.index(*node)).collect();
        let mut placements = Vec::new();
        for shard in shards {
            let Some(replica_set) = self.choose_replica_set(copies_per_site, weight, &taken) else {
                break;
            };
            let lane = self.choose_lane(&replica_set);
            for (index, &node) in replica_set.iter().enumerate() {
                self.add_start(node, lane);
                self.add_placement(node, &replica_set[..index], weight);
                let NodeLoad { node, site, .. } = self.nodes[node];
                placements.push(Placement { shard, site, node: node.with_lane(lane) });
            }
            taken.extend(replica_set);
        }
        placements.sort();
        placements
    }

    fn choose_replica_set(
        &self,
        copies_per_site: u8,
        weight: f64,
        taken: &[usize],
    ) -> Option<Vec<usize>> {
        let mut replica_set = Vec::new();
        for site in (0..copies_per_site).flat_map(|_| Site::BOTH) {
            let request = PlacementRequest {
                site,
                weight,
                load: 0.0,
                bytes: 0,
                peers: &replica_set,
                copies_per_site,
                reason: None,
                must_encrypt: self.encrypts_new_shards[site.index()],
            };
            replica_set.push(self.choose(&request, taken)?.0);
        }
        Some(replica_set)
    }

    /// Of the lanes that all these nodes run, the one at which the fewest groups start.
    fn choose_lane(&self, nodes: &[usize]) -> Lane {
        let starts = (0..=u8::MAX).map_while(|lane| {
            let each = nodes.iter().map(|node| self.nodes[*node].starts.get(usize::from(lane)));
            Some((each.sum::<Option<u32>>()?, Lane(lane)))
        });
        starts.min().expect("every node runs a lane").1
    }

    fn add_start(&mut self, node: usize, lane: Lane) {
        if let Some(starts) = self.nodes[node].starts.get_mut(usize::from(lane.0)) {
            *starts += 1;
        }
    }

    fn choose(&self, request: &PlacementRequest, taken: &[usize]) -> Option<(usize, Rank)> {
        let open = self.sites[request.site.index()].all.iter().copied();
        open.filter(|node| !taken.contains(node) && !request.peers.contains(node))
            .filter(|node| self.nodes[*node].encrypts >= request.must_encrypt)
            .map(|node| (node, self.rank(node, request)))
            .reduce(|best, next| if next.1 < best.1 { next } else { best })
    }

    /// Whether a copy that replaces or doubles the one on `from` needs a node that encrypts.
    fn must_encrypt(&self, group: &Group, from: Option<usize>) -> bool {
        self.encrypted.contains(&group.id) || from.is_some_and(|it| self.nodes[it].encrypts)
    }

    /// Whether `to` is free to take a copy that nobody has asked to move, and keeps the copies as far apart.
    fn could_take(
        &self,
        group: &Group,
        former: &[NodeId],
        peers: &[usize],
        from: usize,
        to: usize,
    ) -> bool {
        let node = &self.nodes[to];
        let mut lanes = group.holders().map(|it| it.node).chain(former.iter().copied());
        !node.has_a_move()
            && !node.unreached
            && node.encrypts >= self.must_encrypt(group, Some(from))
            && lanes.all(|lane| lane.disk() != node.node)
            && self.shared_domain(to, peers) <= self.shared_domain(from, peers)
    }

    /// The node's weight per byte of capacity, as a multiple of its site's mean.
    fn share(&self, node: usize) -> f64 {
        let usage = &self.nodes[node];
        let site = &self.sites[usage.site.index()];
        usage.weight * site.capacity / (site.weight.max(1.0) * usage.capacity)
    }

    fn load(&self, node: usize) -> f64 {
        self.loads.of_node(self.nodes[node].node).unwrap_or_default()
    }

    fn is_overweight(&self, node: usize) -> bool {
        self.share(node) > SLACK
    }

    fn is_idle(&self, node: usize) -> bool {
        self.share(node) * SLACK < 1.0
    }

    fn add_placement(&mut self, node: usize, peers: &[usize], weight: f64) {
        self.weigh(node, weight);
        for (one, other) in peers.iter().flat_map(|&peer| [(node, peer), (peer, node)]) {
            let pair = self.pair(one, other);
            self.nodes[one].partners += usize::from(self.shared[pair] == 0);
            self.shared[pair] += 1;
        }
    }

    fn remove_placement(&mut self, node: usize, peers: &[usize], weight: f64) {
        self.weigh(node, -weight);
        for (one, other) in peers.iter().flat_map(|&peer| [(node, peer), (peer, node)]) {
            let pair = self.pair(one, other);
            self.shared[pair] -= 1;
            self.nodes[one].partners -= usize::from(self.shared[pair] == 0);
        }
    }

    fn weigh(&mut self, node: usize, weight: f64) {
        let usage = &mut self.nodes[node];
        usage.weight += weight;
        if usage.open {
            self.sites[usage.site.index()].weight += weight;
        }
    }

    fn add_incoming(&mut self, node: usize, weight: f64) {
        self.nodes[node].incoming_moves += 1;
        self.nodes[node].incoming_weight += weight;
    }

    /// The other nodes that hold any of the shards of `group` that `node` does.
    fn peers(&self, group: &Group, node: NodeId) -> Vec<usize> {
        let shards = Vec::from_iter(group.placements_on(node).map(|placement| placement.shard));
        let peers = (group.placements.iter())
            .filter(|it| shards.contains(&it.shard) && !it.node.shares_disk_with(node));
        let mut peers = Vec::from_iter(peers.filter_map(|placement| self.index(placement.node)));
        peers.sort();
        peers.dedup();
        peers
    }

    /// The node's index, or `None` if the manager no longer knows the node.
    fn index(&self, node: NodeId) -> Option<usize> {
        self.nodes.binary_search_by_key(&node.disk(), |usage| usage.node).ok()
    }

    fn pair(&self, one: usize, other: usize) -> usize {
        one * self.nodes.len() + other
    }
}

impl NodeLoad {
    fn has_a_move(&self) -> bool {
        self.incoming_moves > 0 || self.is_vacating
    }

    /// Whether the node may begin to copy so much from one of its lanes to others. That must leave a
    /// fifth of its disk free, so that no deleted volume gives way, unless it takes little of what is free.
    fn can_copy_within(&self, bytes: u64) -> bool {
        let spare = self.free_bytes.saturating_sub(self.capacity as u64 / 5);
        let room = spare.clamp(self.free_bytes / 20, self.free_bytes / 2);
        self.open && !self.has_a_move() && bytes < room
    }

    /// By how many tenths of its room the node would be past [`space::FILLING`] with so many `bytes` more.
    fn tenths_too_full(&self, bytes: u64) -> u8 {
        let used = (self.usable_bytes - self.free_bytes).saturating_add(bytes);
        ((used as f64 / self.usable_bytes.max(1) as f64 - space::FILLING) * 10.0).ceil() as u8
    }

    fn is_busy(&self) -> bool {
        self.incoming_moves >= INCOMING_MOVES_MAX || self.incoming_weight >= INCOMING_WEIGHT_MAX
    }
}
