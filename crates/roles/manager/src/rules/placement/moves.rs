//! Chooses the placements that move, and where to.

use twinsite_protocol::types::ids::NodeId;
use twinsite_protocol::types::layout::Placement;

use super::rank::SharedFailureDomain;
use super::{PlacementRequest, Placer, shape};
use crate::catalog::Group;

/// The most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum MoveReason {
    Repair,
    Drain,
    /// The placement's node has no room for the copy, and the node that it replaces can take it back.
    NoRoom,
    /// The placement moves only if that is an improvement.
    Balance,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Move {
    pub from: Placement,
    pub to: NodeId,
    pub reason: MoveReason,
}

impl Placer {
    /// Moves a placement of a group that has been counted, unless no node should take it just now.
    /// Placements are best offered node by node: those of one node bring their heir the same partners.
    /// `former` are the nodes that hold a copy of the group without a placement.
    pub(crate) fn relocate(
        &mut self,
        group: &Group,
        from: Placement,
        reason: MoveReason,
        former: &[NodeId],
    ) -> Option<Move> {
        let (old, peers) = (self.index(from.node), self.peers_among(&group.placements, from));
        if reason == MoveReason::Balance && !self.is_misplaced(old?, &peers) {
            return None;
        }
        let holders = group.holders().map(|placement| placement.node).chain(former.iter().copied());
        let taken: Vec<_> = holders.filter_map(|node| self.index(node)).collect();
        let weight = shape::weights(group)[usize::from(from.shard.0)];
        let copies_per_site = group.options.copies_per_site;
        let request = PlacementRequest {
            site: from.site,
            weight,
            peers: &peers,
            copies_per_site,
            reason: Some(reason),
        };

        // The choice is made as if the placement were gone, because the partners that it brings will be.
        old.inspect(|old| self.remove_placement(*old, &peers, weight));
        let new = self.choose(&request, &taken).filter(|(_, rank)| {
            let improves = |old| rank.improves_on(&self.rank(old, &request));
            !rank.busy && (reason != MoveReason::Balance || old.is_some_and(improves))
        });
        let new = new.map(|(node, _)| node);
        new.or(old).inspect(|node| self.add_placement(*node, &peers, weight));
        self.add_incoming(new?, weight);
        Some(Move { from, to: self.nodes[new?].node, reason })
    }

    fn is_misplaced(&self, node: usize, peers: &[usize]) -> bool {
        self.is_overloaded(node)
            || self.has_idle_neighbour(node)
            || self.shared_domain(node, peers) != SharedFailureDomain::Apart
    }

    /// One new node among many lowers the mean too little to make any of the others overloaded.
    fn has_idle_neighbour(&self, node: usize) -> bool {
        let mut neighbours = self.sites[self.nodes[node].site.index()].all.iter();
        neighbours.any(|other| self.is_idle(*other) && !self.nodes[*other].is_busy())
    }
}
