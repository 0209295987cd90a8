//! Chooses the copies that move off hot nodes and hot lanes.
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

use twinsite_protocol::types::ids::{GroupId, Lane, NodeId};
use twinsite_protocol::types::layout::Placement;

use super::Placer;
use super::crowding::Departure;
use super::load::{HOT_FOR_MIN, ShardTraffic};
use super::moves::{Move, MoveReason};
use super::rank::PARTNERS_MAX;
use super::shape::Weights;
use crate::catalog::Group;

/// The bytes a second that a move is expected to copy. It is about half of what a resync reaches
/// between idle nodes.
pub(crate) const COPY_RATE: f64 = 500e6;
/// The seconds that a move takes even with no data, for its two changes of configuration.
const MOVE_OVERHEAD_SECONDS: f64 = 1.0;
/// A copy moves only if it makes this share of its node's load. A smaller one is not worth a move.
/// A larger one would take the problem with it, and its hosts would feel the move the most.
const SHARE_OF_LOAD: RangeInclusive<f64> = 0.02..=0.6;
/// A group that spreads takes at most this share of its node's load along.
const SPREAD_SHARE: f64 = 0.55;
/// After a move, the destination's load is at most this fraction of what the source's was.
const DESTINATION_MAX: f64 = 0.85;

/// A copy on a hot node or lane, in a group that is healthy and has no move under way.
pub(crate) struct Candidate<'a> {
    pub group: &'a Group,
    pub placement: Placement,
    pub hot_for: Duration,
    /// The lanes that still hold a copy of the group without a placement.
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

    /// Returns the best move of some lanes of a group that makes too much of a node's load to move whole.
    pub(crate) fn spread_a_group(&self, candidates: &[Candidate]) -> Option<(GroupId, Vec<Move>)> {
        let options = candidates.iter().filter_map(|it| Some((it.group.id, self.spreading(it)?)));
        let (id, (moves, _)) = options.max_by(|(_, one), (_, other)| one.1.total_cmp(&other.1))?;
        Some((id, moves))
    }

    /// The moves that take about half of the node's load away, and their worth.
    fn spreading(&self, candidate: &Candidate) -> Option<(Vec<Move>, f64)> {
        let Candidate { group, placement: Placement { node, site, .. }, hot_for, .. } = *candidate;
        let from = self.index(node)?;
        let source = self.load(from);
        if self.loads.of_copy(group, node).load_at(site) <= SHARE_OF_LOAD.end() * source
            || source <= self.loads.target(site)
            || self.nodes[from].has_a_move()
            || !self.may_spread(group, candidate.placement)
        {
            return None;
        }
        let load =
            |lanes: &[Placement]| self.loads.of_shards(group, lanes.iter().copied()).load_at(site);
        let mut lanes = Vec::from_iter(group.placements_on(node).filter(|it| load(&[*it]) > 0.0));
        lanes.sort_by(|one, other| load(&[*other]).total_cmp(&load(&[*one])));
        let mut part = Vec::new();
        for lane in lanes {
            if load(&part) + load(&[lane]) <= SPREAD_SHARE * source {
                part.push(lane);
            }
        }
        let (traffic, load) = (self.loads.of_shards(group, part.iter().copied()), load(&part));
        let seconds = due_move_seconds(&traffic, load / source, hot_for)?;
        let to = self.coolest_destination(candidate, from, traffic.used_bytes)?;
        let worth = relief_of(load, source, self.load(to) + load)? / seconds;
        let step = |from| Move { from, to: self.nodes[to].node, reason: MoveReason::Outgrown };
        Some((part.into_iter().map(step).collect(), worth))
    }

    /// Returns the best change of lane, as the moves of all the copies of one shard.
    pub(crate) fn relieve_a_lane(&self, candidates: &[Candidate]) -> Option<(GroupId, Vec<Move>)> {
        let options = candidates.iter().filter_map(|it| Some((it, self.cooler_lane(it)?)));
        let (Candidate { group, placement, .. }, (lane, _)) =
            options.max_by(|(_, one), (_, other)| one.1.total_cmp(&other.1))?;
        Some(Departure { group, shard: placement.shard, lane }.moves())
    }

    /// The coolest lane that is free for the candidate's shard on all its nodes, and the move's worth.
    fn cooler_lane(&self, candidate: &Candidate) -> Option<(Lane, f64)> {
        let Candidate { group, placement, hot_for, ref former } = *candidate;
        let copies = || group.placements.iter().filter(|it| it.shard == placement.shard);
        let traffic = self.loads.of_copy(group, placement.node);
        let (source, load) = (self.loads.of_lane(placement.node), traffic.load_at(placement.site));
        let seconds = due_move_seconds(&traffic, load / source, hot_for)?;
        let mut lanes = usize::MAX;
        for copy in copies() {
            let node = &self.nodes[self.index(copy.node)?];
            // A group with several lanes of the node is spread already.
            if group.placements_on(copy.node).count() > 1
                || !node.can_copy_within(traffic.used_bytes)
            {
                return None;
            }
            lanes = lanes.min(node.starts.len());
        }
        let on = |lane| copies().map(move |copy| copy.node.with_lane(lane));
        let is_free =
            |lane: &Lane| on(*lane).all(|it| !group.has_holder(it) && !former.contains(&it));
        let load_after =
            |lane| on(lane).map(|it| self.loads.of_lane(it)).fold(0.0, f64::max) + load;
        let free = (0..lanes as u8).map(Lane).filter(is_free).map(|it| (it, load_after(it)));
        let (lane, destination) = free.min_by(|one, other| one.1.total_cmp(&other.1))?;
        Some((lane, relief_of(load, source, destination)? / seconds))
    }

    fn relief(&self, index: usize, candidate: &Candidate) -> Option<Relief> {
        let Candidate { group, placement, hot_for, .. } = *candidate;
        let (from, traffic) =
            (self.index(placement.node)?, self.loads.of_copy(group, placement.node));
        let (source, load) = (self.load(from), traffic.load_at(placement.site));
        let seconds = due_move_seconds(&traffic, load / source, hot_for)?;
        if source <= self.loads.target(placement.site) || self.nodes[from].has_a_move() {
            return None;
        }
        let to = self.coolest_destination(candidate, from, traffic.used_bytes)?;
        let worth = relief_of(load, source, self.load(to) + load)? / seconds;
        Some(Relief { candidate: index, from, to, worth })
    }

    /// The least loaded node that is as good a place for the copy as its present one, and has room.
    fn coolest_destination(&self, copy: &Candidate, from: usize, used_bytes: u64) -> Option<usize> {
        let site = copy.placement.site;
        let peers = self.peers(copy.group, copy.placement.node);
        let is_suitable = |&to: &usize| {
            let node = &self.nodes[to];
            self.load(to) < self.loads.target(site)
                && node.tenths_too_full(used_bytes) == 0
                && node.short_of_room <= self.nodes[from].short_of_room
                && used_bytes < node.free_bytes / 2
                && self.could_take(copy.group, &copy.former, &peers, from, to)
        };
        let rank = |to: usize| (self.partners_over(PARTNERS_MAX, to, &peers), self.load(to));
        let suitable = self.sites[site.index()].all.iter().copied().filter(is_suitable);
        suitable.reduce(|best, next| if rank(next) < rank(best) { next } else { best })
    }

    fn begin(&mut self, group: &Group, placement: Placement, relief: &Relief) -> Move {
        let Relief { from, to, .. } = *relief;
        let traffic = self.loads.of_copy(group, placement.node);
        let load = traffic.load_at(placement.site);
        let peers = self.peers(group, placement.node);
        let weight = Weights::of(group).on(placement.node);
        self.remove_placement(from, &peers, weight);
        self.add_placement(to, &peers, weight);
        self.add_incoming(to, weight);
        self.nodes[from].is_vacating = true;
        self.loads.shift(placement.node, self.nodes[to].node, load);
        Move { from: placement, to: self.nodes[to].node, reason: MoveReason::HotNode }
    }
}

/// By how much the higher of two loads falls, if the move of `load` leaves its destination low enough.
fn relief_of(load: f64, source: f64, destination: f64) -> Option<f64> {
    (destination <= DESTINATION_MAX * source).then(|| load.min(source - destination))
}

/// How long a move should take, if the copy makes a fitting share of a load that has been hot for long enough.
fn due_move_seconds(traffic: &ShardTraffic, share: f64, hot_for: Duration) -> Option<f64> {
    let is_due = |seconds: &f64| hot_for.as_secs_f64() >= HOT_FOR_MIN.as_secs_f64().max(*seconds);
    copy_seconds(traffic).filter(is_due).filter(|_| SHARE_OF_LOAD.contains(&share))
}

/// How long a move of the shard should take. `None` if its hosts write at over half the rate of the
/// copying, because the resync would then have to slow them down in order to end.
pub(super) fn copy_seconds(traffic: &ShardTraffic) -> Option<f64> {
    let written = traffic.total().written_bytes;
    (written < COPY_RATE / 2.0)
        .then(|| MOVE_OVERHEAD_SECONDS + traffic.used_bytes as f64 / (COPY_RATE - written))
}
