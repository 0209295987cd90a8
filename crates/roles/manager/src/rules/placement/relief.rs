//! Chooses the copies that move off hot nodes.
//!
//! A move copies the shard's data within its site, and that competes with the hosts. So the moves
//! that relieve the most load for each second of copying go first, and a copy moves only after its
//! node has been hot for as long as the copying will take. A short burst therefore moves only small
//! shards, or none. A node takes part in one such move at a time, since several would share its
//! spare capacity, and each would then be more likely to have to slow its hosts down.
//!
//! Every move leaves its destination well below the load that its source had. That lowers the sum
//! of the squares of the loads, so under steady traffic the moves end, and none is ever undone.

use std::ops::RangeInclusive;
use std::time::Duration;

use twinsite_protocol::types::ids::{GroupId, NodeId};
use twinsite_protocol::types::layout::Placement;

use super::Placer;
use super::load::{HOT_FOR_MIN, ShardTraffic};
use super::moves::{Move, MoveReason};
use super::rank::PARTNERS_MAX;
use crate::catalog::Group;

/// The bytes a second that a move is expected to copy. It is about half of what a resync reaches
/// between idle nodes.
const COPY_RATE: f64 = 500e6;
/// The seconds that a move takes even with no data, for its two changes of configuration.
const MOVE_OVERHEAD_SECONDS: f64 = 1.0;
/// A copy moves only if it makes this share of its node's load. A smaller one is not worth a move.
/// A larger one would take the problem with it, and its hosts would feel the move the most.
const SHARE_OF_LOAD: RangeInclusive<f64> = 0.02..=0.6;
/// After a move, the destination's load is at most this fraction of what the source's was.
const DESTINATION_MAX: f64 = 0.85;

/// A copy on a hot node, in a group that is healthy and has no move under way.
pub(crate) struct Candidate<'a> {
    pub group: &'a Group,
    pub placement: Placement,
    pub hot_for: Duration,
    /// The nodes that still hold a copy of the group without a placement.
    pub former: Vec<NodeId>,
}

/// A candidate that is due to move, with its best destination.
struct Relief {
    candidate: usize,
    from: usize,
    to: usize,
    /// By how much the higher of the two nodes' loads falls, for each second of copying.
    worth: f64,
}

impl Placer {
    /// Returns the moves to start now, at most one for each group, and updates the loads.
    pub(crate) fn relieve(&mut self, mut candidates: Vec<Candidate>) -> Vec<(GroupId, Move)> {
        let mut moves = Vec::new();
        loop {
            let options = candidates.iter().enumerate().filter_map(|(at, it)| self.relief(at, it));
            let Some(best) = options.max_by(|one, other| one.worth.total_cmp(&other.worth)) else {
                return moves;
            };
            let Candidate { group, placement, .. } = candidates[best.candidate];
            moves.push((group.id, self.begin(group, placement, &best)));
            candidates.retain(|candidate| candidate.group.id != group.id);
        }
    }

    fn relief(&self, index: usize, candidate: &Candidate) -> Option<Relief> {
        let Candidate { group, placement, hot_for, .. } = *candidate;
        let (from, traffic) =
            (self.index(placement.node)?, self.loads.of_shard(group.id, placement.shard));
        let (source, load) = (self.load(from), traffic.load_at(placement.site));
        let seconds = copy_seconds(&traffic)?;
        if source <= self.loads.target(placement.site)
            || !SHARE_OF_LOAD.contains(&(load / source))
            || self.nodes[from].has_a_move()
            || hot_for.as_secs_f64() < HOT_FOR_MIN.as_secs_f64().max(seconds)
        {
            return None;
        }
        let to = self.coolest_destination(candidate, from, traffic.used_bytes)?;
        let destination = self.load(to) + load;
        let worth = load.min(source - destination) / seconds;
        (destination <= DESTINATION_MAX * source).then_some(Relief {
            candidate: index,
            from,
            to,
            worth,
        })
    }

    /// The least loaded node that is as good a place for the copy as its present one, and has room.
    fn coolest_destination(&self, copy: &Candidate, from: usize, used_bytes: u64) -> Option<usize> {
        let site = copy.placement.site;
        let peers = self.peers_among(&copy.group.placements, copy.placement);
        let is_suitable = |&to: &usize| {
            let node = &self.nodes[to];
            !node.has_a_move()
                && self.load(to) < self.loads.target(site)
                && copy.group.holders().all(|holder| holder.node != node.node)
                && !copy.former.contains(&node.node)
                && node.short_of_room <= self.nodes[from].short_of_room
                && used_bytes < node.free_bytes / 2
                && self.shared_domain(to, &peers) <= self.shared_domain(from, &peers)
        };
        let rank = |to: usize| (self.partners_over(PARTNERS_MAX, to, &peers), self.load(to));
        let suitable = self.sites[site.index()].all.iter().copied().filter(is_suitable);
        suitable.reduce(|best, next| if rank(next) < rank(best) { next } else { best })
    }

    fn begin(&mut self, group: &Group, placement: Placement, relief: &Relief) -> Move {
        let Relief { from, to, .. } = *relief;
        let traffic = self.loads.of_shard(group.id, placement.shard);
        let load = traffic.load_at(placement.site);
        let reason = MoveReason::Hot {
            used_bytes: traffic.used_bytes,
            node_load: self.load(from) as u64,
            copy_load: load as u64,
            destination_load: self.load(to) as u64,
        };
        let peers = self.peers_among(&group.placements, placement);
        let weight = super::shape::weights(group)[usize::from(placement.shard.0)];
        self.remove_placement(from, &peers, weight);
        self.add_placement(to, &peers, weight);
        self.add_incoming(to, weight);
        self.nodes[from].is_vacating = true;
        self.loads.shift(placement.node, self.nodes[to].node, load);
        Move { from: placement, to: self.nodes[to].node, reason }
    }
}

/// How long a move of the shard should take. `None` if its hosts write at over half the rate of the
/// copying, because the resync would then have to slow them down in order to end.
fn copy_seconds(traffic: &ShardTraffic) -> Option<f64> {
    let written = traffic.total().written_bytes;
    (written < COPY_RATE / 2.0)
        .then(|| MOVE_OVERHEAD_SECONDS + traffic.used_bytes as f64 / (COPY_RATE - written))
}
