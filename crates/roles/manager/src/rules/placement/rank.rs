//! How well a node suits a placement.

use super::moves::Motive;
use super::{Placer, Tally, Vacancy};

/// A node is given more partners than this only if no other choice keeps its copies apart.
pub(super) const PARTNERS_MAX: usize = 32;
/// New partners are sought until a node has this many for each other copy in a shard.
pub(super) const SCATTER: usize = 4;
/// A placement moves for balance only to a node whose load is then lower by this factor.
const GAIN_MIN: f64 = 1.02;

/// What speaks against a node, the gravest first.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(super) struct Rank {
    closeness: Closeness,
    short_of_room: bool,
    partners_over_max: usize,
    pub busy: bool,
    /// Zero within the slack.
    overload: f64,
    /// Only rebalancing seeks out idle nodes, whatever partners that brings.
    has_its_share: bool,
    /// Partners beyond the scatter, and chances missed to come up to it.
    off_scatter: usize,
    load: f64,
}

/// What one failure could take from a shard, besides this copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Closeness {
    Apart,
    SameRack,
    SameHost,
}

impl Rank {
    /// Every such move parts two copies, or else lowers the higher load of its two nodes, so
    /// rebalancing comes to an end.
    pub(super) fn improves_on(&self, old: &Rank) -> bool {
        let levels = self.closeness == old.closeness
            && self.partners_over_max == 0
            && self.load * GAIN_MIN < old.load;
        self.short_of_room <= old.short_of_room && (self.closeness < old.closeness || levels)
    }
}

impl Placer {
    pub(super) fn rank(&self, node: usize, vacancy: &Vacancy) -> Rank {
        let tally = &self.tallies[node];
        let load = (tally.weight + vacancy.weight) / tally.capacity;
        let scatter = SCATTER * (2 * usize::from(vacancy.copies_per_site) - 1);
        Rank {
            closeness: self.closeness(node, vacancy.mates),
            short_of_room: tally.short_of_room,
            partners_over_max: self.partners_over(PARTNERS_MAX, node, vacancy.mates),
            busy: vacancy.motive.is_some() && tally.is_busy(),
            overload: if self.is_overloaded(node) { load } else { 0.0 },
            has_its_share: vacancy.motive == Some(Motive::Balance) && !self.is_idle(node),
            off_scatter: self.partners_over(scatter, node, vacancy.mates)
                + self.repeats_under(scatter, node, vacancy.mates),
            load,
        }
    }

    pub(super) fn closeness(&self, node: usize, mates: &[usize]) -> Closeness {
        let me = &self.tallies[node];
        let local = mates.iter().map(|mate| &self.tallies[*mate]).filter(|it| it.site == me.site);
        let closeness = |mate: &Tally| match (mate.host, mate.rack) {
            (Some(_), _) if mate.host == me.host => Closeness::SameHost,
            (_, Some(_)) if mate.rack == me.rack => Closeness::SameRack,
            _ => Closeness::Apart,
        };
        local.map(closeness).max().unwrap_or(Closeness::Apart)
    }

    /// How many ends of the partnerships that joining `mates` would begin are beyond `limit`.
    fn partners_over(&self, limit: usize, node: usize, mates: &[usize]) -> usize {
        let (mut mine, mut over) = (self.tallies[node].partners, 0);
        for &mate in mates.iter().filter(|mate| self.shared[self.pair(**mate, node)] == 0) {
            over += usize::from(mine >= limit) + usize::from(self.tallies[mate].partners >= limit);
            mine += 1;
        }
        over
    }

    /// How many of `mates` are the node's partners already, though both have fewer than `limit`.
    fn repeats_under(&self, limit: usize, node: usize, mates: &[usize]) -> usize {
        let is_under = |node: usize| self.tallies[node].partners < limit;
        let repeats = mates.iter().filter(|mate| self.shared[self.pair(**mate, node)] > 0);
        repeats.filter(|mate| is_under(node) && is_under(**mate)).count()
    }
}
