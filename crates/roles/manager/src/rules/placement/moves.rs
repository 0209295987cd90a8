//! Chooses the destination of a copy that should move.

use twinsite_protocol::types::ids::NodeId;
use twinsite_protocol::types::layout::Placement;

use super::rank::SharedFailureDomain;
use super::{PlacementRequest, Placer, shape};
use crate::catalog::Group;

/// Why a copy moves. The variants are ordered with the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum MoveReason {
    Repair,
    Drain,
    /// The node has no room for the copy to catch up. The node that it was to replace takes it back, or
    /// else one with more room takes it.
    NoRoom,
    /// The node cannot reach the other site's copy, which it should catch up.
    CutOff,
    /// The site's other copy is on the same machine. The copy moves only if that parts them.
    SharedHost,
    /// The members have lost blocks, which the node that the new one was to replace may have.
    LostBlocks,
    /// The operator asked for rebalancing. The copy moves only if another node ranks better.
    Balance,
    /// The copy's node is hot.
    HotNode,
    /// The copy's lane is hot or crowded, so it moves to another lane of the same node.
    HotLane,
    /// The copy's node will be full before its site is.
    Filling,
    /// The group is too large or too busy for the node, so some of its lanes move to one more node.
    Outgrown,
}

/// The decision to move a placement, and those on the other lanes of its node, to another node in the
/// same site. For [`MoveReason::HotLane`] and [`MoveReason::Outgrown`] the other lanes stay.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Move {
    pub from: Placement,
    pub to: NodeId,
    pub reason: MoveReason,
}

impl Placer {
    /// Chooses a new node for a placement of a group that has been counted, and updates the loads.
    /// Returns `None` if no node should take it now. `former` are the nodes that still hold a copy
    /// of the group without a placement. A node with room for its `bytes` of data comes first.
    ///
    /// Callers should pass all of one node's placements in a row, because those tend to give their
    /// destination the same partners.
    pub(crate) fn relocate(
        &mut self,
        group: &Group,
        from: Placement,
        reason: MoveReason,
        bytes: u64,
        former: &[NodeId],
    ) -> Option<Move> {
        let (old, peers) = (self.index(from.node), self.peers(group, from.node));
        if reason == MoveReason::Balance && !self.is_misplaced(old?, &peers) {
            return None;
        }
        if reason == MoveReason::SharedHost
            && self.shared_domain(old?, &peers) != SharedFailureDomain::SameHost
        {
            return None;
        }
        let holders = group.holders().map(|placement| placement.node).chain(former.iter().copied());
        let taken: Vec<_> = holders.filter_map(|node| self.index(node)).collect();
        let weight = shape::Weights::of(group).on(from.node);
        let copies_per_site = group.options.copies_per_site;
        let load = self.loads.of_copy(group, from.node).load_at(from.site);
        let request = PlacementRequest {
            site: from.site,
            weight,
            load,
            bytes,
            peers: &peers,
            copies_per_site,
            reason: Some(reason),
            must_encrypt: self.must_encrypt(group, old),
        };

        // Rank the nodes without the old placement, because its partnerships will end with the
        // move.
        old.inspect(|old| self.remove_placement(*old, &peers, weight));
        let new = self.choose(&request, &taken).filter(|(_, rank)| {
            let improves = |old| rank.improves_on(&self.rank(old, &request));
            let is_worthwhile = match reason {
                MoveReason::Balance => old.is_some_and(improves),
                MoveReason::SharedHost => rank.has_own_host() && old.is_some_and(improves),
                _ => true,
            };
            !rank.busy && is_worthwhile
        });
        let new = new.map(|(node, _)| node);
        new.or(old).inspect(|node| self.add_placement(*node, &peers, weight));
        self.add_incoming(new?, weight);
        self.nodes[new?].free_bytes = self.nodes[new?].free_bytes.saturating_sub(bytes);
        self.loads.shift(from.node, self.nodes[new?].node, load);
        Some(Move { from, to: self.nodes[new?].node, reason })
    }

    /// The same for a new copy whose node cannot hold its `bytes`. The next node must have that much
    /// more room, so that the copy never moves in a circle.
    pub(crate) fn relocate_for_room(
        &mut self,
        group: &Group,
        from: Placement,
        bytes: u64,
        former: &[NodeId],
    ) -> Option<Move> {
        let least = self.nodes[self.index(from.node)?].free_bytes.saturating_add(bytes);
        let tight = self.nodes.iter().filter(|it| it.free_bytes <= least).map(|it| it.node);
        let barred = Vec::from_iter(tight.chain(former.iter().copied()));
        self.relocate(group, from, MoveReason::NoRoom, bytes, &barred)
    }

    /// The same for a returning copy that has no room beside its old image. All its `bytes` are copied anew.
    pub(crate) fn rebuild(
        &mut self,
        group: &Group,
        from: Placement,
        bytes: u64,
        former: &[NodeId],
    ) -> Option<Move> {
        let tight = self.nodes.iter().filter(|it| it.free_bytes - it.free_bytes / 10 <= bytes);
        let barred = Vec::from_iter(tight.map(|it| it.node).chain(former.iter().copied()));
        self.relocate(group, from, MoveReason::NoRoom, bytes, &barred)
    }

    /// Chooses a node with room for a second copy, in the same site, of what `first`'s node holds.
    pub(crate) fn place_sibling(
        &mut self,
        group: &Group,
        first: Placement,
        bytes: u64,
        former: &[NodeId],
    ) -> Option<NodeId> {
        let peers = [self.peers(group, first.node), vec![self.index(first.node)?]].concat();
        let tight = self.nodes.iter().filter(|it| it.free_bytes < bytes).map(|it| it.node);
        let barred = group.holders().map(|it| it.node).chain(former.iter().copied()).chain(tight);
        let taken = Vec::from_iter(barred.filter_map(|node| self.index(node)));
        let weight = shape::Weights::of(group).on(first.node);
        let load = self.loads.of_copy(group, first.node).load_at(first.site);
        let request = PlacementRequest {
            site: first.site,
            weight,
            load,
            bytes,
            peers: &peers,
            copies_per_site: 2,
            reason: None,
            must_encrypt: self.must_encrypt(group, self.index(first.node)),
        };
        let (new, _) = self.choose(&request, &taken)?;
        self.add_placement(new, &peers, weight);
        Some(self.nodes[new].node)
    }

    /// The copy whose node is best able to keep it.
    pub(crate) fn least_burdened<'a>(
        &self,
        copies: impl Iterator<Item = &'a Placement>,
    ) -> Option<&'a Placement> {
        let burden = |node: usize| {
            (!self.nodes[node].open, self.nodes[node].short_of_room, self.share(node))
        };
        let ranked = copies.filter_map(|copy| Some((burden(self.index(copy.node)?), copy)));
        Some(ranked.reduce(|best, next| if next.0 < best.0 { next } else { best })?.1)
    }

    /// Updates the loads for a placement that goes back to the node that it was to replace.
    pub(crate) fn give_back(&mut self, group: &Group, from: Placement, to: NodeId) {
        let peers = self.peers(group, from.node);
        let weight = shape::Weights::of(group).on(from.node);
        self.index(from.node).inspect(|old| self.remove_placement(*old, &peers, weight));
        self.index(to).inspect(|new| self.add_placement(*new, &peers, weight));
    }

    fn is_misplaced(&self, node: usize, peers: &[usize]) -> bool {
        self.is_overweight(node)
            || self.has_idle_neighbour(node)
            || self.shared_domain(node, peers) != SharedFailureDomain::Apart
    }

    /// Whether the node's site has an idle node that can take a move. Overload alone is not enough
    /// of a test, because one new node among many barely lowers the mean.
    fn has_idle_neighbour(&self, node: usize) -> bool {
        let mut neighbours = self.sites[self.nodes[node].site.index()].all.iter();
        neighbours.any(|other| self.is_idle(*other) && !self.nodes[*other].is_busy())
    }
}
