//! Bounds the groups that one node can make a witness keep.
//!
//! Anybody can make up a key, and so a group. Each group is therefore charged to the node that first
//! spoke of it. Deciding for a group takes time that is quadratic in its copies, so a large group is
//! also charged that square, to the node that last made it grow. The two charges have separate
//! limits, because an honest node passes on a large configuration that a hostile one has made up.

use super::WitnessLanes;
use crate::types::config::Config;
use crate::types::ids::NodeId;
use crate::util::tables::Map;

/// The most groups that one node may introduce, which is more than a whole deployment has.
const GROUPS_MAX: usize = 1 << 17;

/// A group with at most this many copies is charged only as a group.
const SMALL_COPIES_MAX: usize = 16;

/// The most that the squares of one node's large groups may add up to, on each lane.
const SQUARES_MAX: usize = 1 << 22;

pub(super) struct Quotas {
    groups_max: usize,
    groups: Map<NodeId, usize>,
    squares: Map<NodeId, usize>,
}

/// Who has been charged for one group. Nobody is charged for what was on the disk at the start.
#[derive(Default)]
pub(super) struct Charges {
    introducer: Option<NodeId>,
    square: usize,
    enlarger: Option<NodeId>,
}

fn square_of(config: &Config) -> usize {
    let copies = config.placements().count();
    if copies > SMALL_COPIES_MAX { copies * copies } else { 0 }
}

impl Charges {
    pub(super) fn of_saved(config: &Config) -> Charges {
        Charges { square: square_of(config), ..Charges::default() }
    }
}

impl Quotas {
    pub(super) fn for_one_of(lanes: WitnessLanes) -> Quotas {
        let groups_max = GROUPS_MAX / usize::from(lanes.0.get());
        Quotas { groups_max, groups: Map::default(), squares: Map::default() }
    }

    /// Charges `node` for a new group, unless it has reached its limit.
    pub(super) fn introduce(&mut self, node: NodeId) -> Option<Charges> {
        let groups =
            Some(self.groups.entry(node).or_default()).filter(|it| **it < self.groups_max)?;
        *groups += 1;
        Some(Charges { introducer: Some(node), ..Charges::default() })
    }

    /// Returns whether `node` may tell of `config`, and charges it if that makes the group larger.
    pub(super) fn allow(&mut self, charges: &mut Charges, node: NodeId, config: &Config) -> bool {
        let square = square_of(config);
        if square <= charges.square {
            return true;
        }
        let used = self.squares.entry(node).or_default();
        let refund = if charges.enlarger == Some(node) { charges.square } else { 0 };
        if *used - refund + square > SQUARES_MAX {
            return false;
        }
        *used += square;
        self.refund_square(charges);
        (charges.square, charges.enlarger) = (square, Some(node));
        true
    }

    /// Takes back the charges for a group that has been deleted.
    pub(super) fn refund(&mut self, charges: &Charges) {
        charges.introducer.into_iter().for_each(|node| self.groups[&node] -= 1);
        self.refund_square(charges);
    }

    fn refund_square(&mut self, charges: &Charges) {
        charges.enlarger.into_iter().for_each(|node| self.squares[&node] -= charges.square);
    }
}
