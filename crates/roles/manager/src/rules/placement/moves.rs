//! Chooses the placements that move, and where to.

use twinsite_protocol::types::ids::NodeId;
use twinsite_protocol::types::layout::Placement;

use super::rank::Closeness;
use super::{Placer, Vacancy, shape};
use crate::catalog::Group;

/// The most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Motive {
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
    pub motive: Motive,
}

impl Placer {
    /// Moves a placement of a group that has been counted, unless no node should take it just now.
    /// Placements are best offered node by node: those of one node bring their heir the same partners.
    /// `former` are the nodes that hold a copy of the group without a placement.
    pub(crate) fn relocate(
        &mut self,
        group: &Group,
        from: Placement,
        motive: Motive,
        former: &[NodeId],
    ) -> Option<Move> {
        let (old, mates) = (self.index(from.node), self.mates_among(&group.placements, from));
        if motive == Motive::Balance && !self.is_misplaced(old?, &mates) {
            return None;
        }
        let holders = group.holders().map(|placement| placement.node).chain(former.iter().copied());
        let taken: Vec<_> = holders.filter_map(|node| self.index(node)).collect();
        let weight = shape::weights(group)[usize::from(from.shard.0)];
        let copies_per_site = group.options.copies_per_site;
        let vacancy = Vacancy {
            site: from.site,
            weight,
            mates: &mates,
            copies_per_site,
            motive: Some(motive),
        };

        // The choice is made as if the placement were gone, because the partners that it brings will be.
        old.inspect(|old| self.unseat(*old, &mates, weight));
        let new = self.choose(&vacancy, &taken).filter(|(_, rank)| {
            let improves = |old| rank.improves_on(&self.rank(old, &vacancy));
            !rank.busy && (motive != Motive::Balance || old.is_some_and(improves))
        });
        let new = new.map(|(node, _)| node);
        new.or(old).inspect(|node| self.placement(*node, &mates, weight));
        self.expect(new?, weight);
        Some(Move { from, to: self.tallies[new?].node, motive })
    }

    fn is_misplaced(&self, node: usize, mates: &[usize]) -> bool {
        self.is_overloaded(node)
            || self.has_idle_neighbour(node)
            || self.closeness(node, mates) != Closeness::Apart
    }

    /// One new node among many lowers the mean too little to make any of the others overloaded.
    fn has_idle_neighbour(&self, node: usize) -> bool {
        let mut neighbours = self.sites[self.tallies[node].site.index()].all.iter();
        neighbours.any(|other| self.is_idle(*other) && !self.tallies[*other].is_busy())
    }
}
