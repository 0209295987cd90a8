//! Ranks the candidate nodes for a placement.

use super::moves::MoveReason;
use super::{NodeLoad, PlacementRequest, Placer};

/// A node gets more partners than this only if every other choice shares a failure domain or is
/// short of space.
pub(super) const PARTNERS_MAX: usize = 32;
/// The number of partners that a node aims for, per other copy in a shard.
pub(super) const SCATTER_WIDTH: usize = 4;
/// Rebalancing moves a copy only if the new node's fullness would be lower than the old one's by this
/// factor.
const GAIN_MIN: f64 = 1.02;

/// The penalties of one candidate node. Ranks compare field by field in this order, and the lowest
/// wins.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(super) struct Rank {
    unreached: bool,
    shared_domain: SharedFailureDomain,
    short_of_room: bool,
    partners_over_max: usize,
    pub busy: bool,
    tenths_too_full: u8,
    /// By how much the node's load would exceed the level at which a hot node is left alone.
    excess_load: f64,
    /// The node's fullness if it is overweight, and otherwise zero.
    overweight: f64,
    /// True during rebalancing for a node that is not idle, so that idle nodes win whatever
    /// partners they gain.
    is_not_idle: bool,
    /// The new partners beyond the scatter width, plus the missed chances to gain one while below
    /// it.
    off_scatter: usize,
    /// The node's weight for each byte of capacity, with the new copy.
    fullness: f64,
}

/// The smallest failure domain that a copy would share with another copy of its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SharedFailureDomain {
    Apart,
    SameRack,
    SameHost,
}

impl Rank {
    pub(super) fn has_own_host(&self) -> bool {
        self.shared_domain != SharedFailureDomain::SameHost
    }

    /// Whether a move from `old` to this node is worthwhile. Each such move either separates two
    /// copies or lowers the higher fullness of the two nodes, so rebalancing terminates. None makes
    /// a node hot or too full, so none is undone.
    pub(super) fn improves_on(&self, old: &Rank) -> bool {
        let levels = self.shared_domain == old.shared_domain
            && self.partners_over_max == 0
            && self.tenths_too_full == 0
            && self.excess_load == 0.0
            && self.fullness * GAIN_MIN < old.fullness;
        !self.unreached
            && self.short_of_room <= old.short_of_room
            && (self.shared_domain < old.shared_domain || levels)
    }
}

impl Placer {
    pub(super) fn rank(&self, node: usize, request: &PlacementRequest) -> Rank {
        let usage = &self.nodes[node];
        let fullness = (usage.weight + request.weight) / usage.capacity;
        let scatter = SCATTER_WIDTH * (2 * usize::from(request.copies_per_site) - 1);
        Rank {
            unreached: usage.unreached,
            shared_domain: self.shared_domain(node, request.peers),
            short_of_room: usage.short_of_room || usage.free_bytes < request.bytes,
            partners_over_max: self.partners_over(PARTNERS_MAX, node, request.peers),
            busy: request.reason.is_some() && usage.is_busy(),
            tenths_too_full: usage.tenths_too_full(request.bytes),
            excess_load: (self.load(node) + request.load - self.loads.target(request.site))
                .max(0.0),
            overweight: if self.is_overweight(node) { fullness } else { 0.0 },
            is_not_idle: request.reason == Some(MoveReason::Balance) && !self.is_idle(node),
            off_scatter: self.partners_over(scatter, node, request.peers)
                + self.repeats_under(scatter, node, request.peers),
            fullness,
        }
    }

    pub(super) fn shared_domain(&self, node: usize, peers: &[usize]) -> SharedFailureDomain {
        let me = &self.nodes[node];
        let local = peers.iter().map(|peer| &self.nodes[*peer]).filter(|it| it.site == me.site);
        let shared_domain = |peer: &NodeLoad| match (peer.host, peer.rack) {
            (Some(_), _) if peer.host == me.host => SharedFailureDomain::SameHost,
            (_, Some(_)) if peer.rack == me.rack => SharedFailureDomain::SameRack,
            _ => SharedFailureDomain::Apart,
        };
        local.map(shared_domain).max().unwrap_or(SharedFailureDomain::Apart)
    }

    /// Counts the new partners that `node` and `peers` would gain beyond `limit` each, if they
    /// shared a shard.
    pub(super) fn partners_over(&self, limit: usize, node: usize, peers: &[usize]) -> usize {
        let (mut mine, mut over) = (self.nodes[node].partners, 0);
        for &peer in peers.iter().filter(|peer| self.shared[self.pair(**peer, node)] == 0) {
            over += usize::from(mine >= limit) + usize::from(self.nodes[peer].partners >= limit);
            mine += 1;
        }
        over
    }

    /// How many of `peers` are the node's partners already, though both have fewer than `limit`.
    fn repeats_under(&self, limit: usize, node: usize, peers: &[usize]) -> usize {
        let is_under = |node: usize| self.nodes[node].partners < limit;
        let repeats = peers.iter().filter(|peer| self.shared[self.pair(**peer, node)] > 0);
        repeats.filter(|peer| is_under(node) && is_under(**peer)).count()
    }
}
