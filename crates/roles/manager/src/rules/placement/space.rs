//! Chooses the copies that move off nodes that are filling.
//!
//! A node's *outlook* is the share of its room that it will have used at its site's horizon, if its shards go
//! on growing as they do. Every move lowers the higher of two outlooks, so the moves end while growth is
//! steady. Near the end the horizon is the time at which the whole site is full, so its nodes fill together.

use twinsite_protocol::types::ids::{GroupId, NodeId};
use twinsite_protocol::types::layout::Placement;

use super::moves::{Move, MoveReason};
use super::rank::PARTNERS_MAX;
use super::{Placer, shape};
use crate::catalog::Group;

/// A node is relieved above the first outlook, and a move that takes it below the second is large enough.
pub(crate) const FILLING: f64 = 0.75;
const ROOMY: f64 = 0.6;

/// A move must lower the higher of the two outlooks by this much, or by this share of one that is above 1.
const GAIN_MIN: f64 = 0.03;

/// A copy brings its index and its freed blocks along, which show only as less room where it is now. So one
/// that is most of its node's data counts as one part in this many larger at a node that is hardly larger, or it would
/// circle among equal nodes. For a smaller one the error is within [`GAIN_MIN`].
const OVERHEAD_PARTS: u64 = 8;

/// What a shard, or several, will take on a node.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Size {
    pub now: u64,
    /// At the horizon.
    pub then: u64,
}

impl std::iter::Sum for Size {
    fn sum<I: Iterator<Item = Size>>(sizes: I) -> Size {
        sizes.fold(Size::default(), |sum, it| Size {
            now: sum.now.saturating_add(it.now),
            then: sum.then.saturating_add(it.then),
        })
    }
}

/// One node's room, and what its placements take of it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Forecast {
    pub usable_bytes: u64,
    pub taken: Size,
    /// Nodes with the same one gain nothing by giving each other copies.
    pub file_system: Option<u64>,
}

impl Forecast {
    pub(crate) fn outlook(&self) -> f64 {
        self.share(self.taken.then)
    }

    fn share(&self, bytes: u64) -> f64 {
        bytes as f64 / self.usable_bytes.max(1) as f64
    }
}

/// A group's placements on a filling node, which may move.
pub(crate) struct Holding<'a> {
    pub group: &'a Group,
    pub shards: Vec<(Placement, Size)>,
    /// The lanes that still hold a copy of the group without a placement.
    pub former: Vec<NodeId>,
}

struct Choice<'a> {
    holding: &'a Holding<'a>,
    shards: Vec<(Placement, Size)>,
    to: usize,
    /// The lowest wins.
    cost: (usize, f64, u64),
}

impl Placer {
    /// Returns the moves to start now. Each node and each group takes part in one at most. `holdings` are
    /// in the order of their nodes, the most urgent first.
    pub(crate) fn make_room(
        &mut self,
        holdings: &[Holding],
        forecast_of: impl Fn(NodeId) -> Forecast,
    ) -> Vec<(GroupId, Vec<Move>)> {
        let mut moves = Vec::<(GroupId, Vec<Move>)>::new();
        let disk = |it: &Holding| it.shards[0].0.node.disk();
        for on_node in holdings.chunk_by(|one, next| disk(one) == disk(next)) {
            let Some(from) = self.index(disk(&on_node[0])) else { continue };
            let unmoved =
                || on_node.iter().filter(|it| moves.iter().all(|(id, _)| *id != it.group.id));
            let choose = |holding, shards| self.roomiest(holding, shards, from, &forecast_of);
            let whole = unmoved().filter_map(|it| choose(it, it.shards.clone()));
            // A group on more nodes stalls whenever any of them fails, so it is the last resort.
            let parts = unmoved().filter(|it| self.may_spread(it.group, it.shards[0].0));
            let parts =
                parts.flat_map(|it| parts_of(&it.shards).filter_map(move |part| choose(it, part)));
            let best = cheapest(whole).or_else(|| cheapest(parts));
            if let Some(choice) = best.filter(|_| !self.nodes[from].has_a_move()) {
                moves.push((choice.holding.group.id, self.begin_making_room(from, &choice)));
            }
        }
        moves
    }

    /// Whether the site would still have a node without the group, on which a lost copy can be rebuilt.
    pub(super) fn may_spread(&self, group: &Group, copy: Placement) -> bool {
        let open = self.sites[copy.site.index()].all.iter();
        open.filter(|it| !group.is_placed_on(self.nodes[**it].node)).count() >= 2
    }

    fn roomiest<'a>(
        &self,
        holding: &'a Holding<'a>,
        shards: Vec<(Placement, Size)>,
        from: usize,
        forecast_of: &impl Fn(NodeId) -> Forecast,
    ) -> Option<Choice<'a>> {
        let (first, size) = (shards[0].0, shards.iter().map(|(_, size)| *size).sum::<Size>());
        let (source, peers) =
            (forecast_of(first.node.disk()), self.peers(holding.group, first.node));
        let left = source.share(source.taken.then.saturating_sub(size.then));
        let is_most = size.then > source.taken.then / 2;
        let cost = |to: usize| {
            let (node, forecast) = (&self.nodes[to], forecast_of(self.nodes[to].node));
            let is_larger = forecast.usable_bytes
                > source.usable_bytes.saturating_add(source.usable_bytes / OVERHEAD_PARTS);
            let overhead = if is_most && !is_larger { size.then / OVERHEAD_PARTS } else { 0 };
            let arriving = size.then.saturating_add(overhead);
            let higher = forecast.share(forecast.taken.then.saturating_add(arriving)).max(left);
            let is_suitable = higher + GAIN_MIN * source.outlook().max(1.0) <= source.outlook()
                && size.now < node.free_bytes - node.free_bytes / 10
                && (forecast.file_system.is_none() || forecast.file_system != source.file_system)
                && self.could_take(holding.group, &holding.former, &peers, from, to);
            let partners = || self.partners_over(PARTNERS_MAX, to, &peers);
            is_suitable.then(|| (to, (partners(), higher.max(ROOMY), size.now), forecast.outlook()))
        };
        let open = self.sites[first.site.index()].all.iter().copied().filter_map(cost);
        let (to, cost, _) =
            open.reduce(|best, it| if (it.1, it.2) < (best.1, best.2) { it } else { best })?;
        Some(Choice { holding, shards, to, cost })
    }

    fn begin_making_room(&mut self, from: usize, choice: &Choice) -> Vec<Move> {
        let (Choice { holding, shards, .. }, to) = (choice, self.nodes[choice.to].node);
        self.add_incoming(choice.to, shape::Weights::of(holding.group).on(shards[0].0.node));
        self.nodes[from].is_vacating = true;
        if shards.len() == holding.shards.len() {
            return vec![Move { from: shards[0].0, to, reason: MoveReason::Filling }];
        }
        shards
            .iter()
            .map(|(from, _)| Move { from: *from, to, reason: MoveReason::Outgrown })
            .collect()
    }
}

fn cheapest<'a>(choices: impl Iterator<Item = Choice<'a>>) -> Option<Choice<'a>> {
    choices.reduce(|best, next| if next.cost < best.cost { next } else { best })
}

/// Each shard alone, and each number of the smallest ones, but never all.
fn parts_of(shards: &[(Placement, Size)]) -> impl Iterator<Item = Vec<(Placement, Size)>> {
    let mut sorted = shards.to_vec();
    sorted.sort_by_key(|(_, size)| size.then);
    let alone = shards.iter().filter(|_| shards.len() > 1).map(|it| vec![*it]);
    alone.chain((2..sorted.len()).map(move |count| sorted[..count].to_vec()))
}
