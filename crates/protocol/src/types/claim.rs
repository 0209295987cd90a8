//! How a recorder tells the run of a member that may serve from the other runs of the same node.
//!
//! A node that hangs may be started elsewhere from a copy of its disk, and then wake. Any one recorder
//! is enough to serve, so the two processes could use different ones. Each run therefore has a
//! numbered **claim**, and a recorder refuses a run once it has saved another's claim with a number that
//! is at least as high. A run that has started needs every recorder to save the same claim, and from
//! then on no earlier run can use any of them.
//!
//! A refusal is never final. The run takes a higher number, and is treated as if it had just started.
//! So no order of restarts and no old disk can lock a node out. Only a hostile peer can take the
//! numbers to their limit, and a claim that has reached it is never refused.

use serde::{Deserialize, Serialize};

use crate::types::config::{ConfigId, Timeline};
use crate::types::ids::{Incarnation, NodeId};
use crate::types::validate::COUNTER_MAX;
use crate::util::tables::SmallMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The timeline, and the configuration since which the shard's members lie in one site.
    pub exposure: (Timeline, ConfigId),
    /// It is 0 for a run that was trusted when that period began.
    pub number: u64,
    pub incarnation: Incarnation,
}

impl Claim {
    /// Whether the claim is to shut out earlier runs, so that it must be durable before it is answered.
    pub(crate) fn supersedes_others(self) -> bool {
        self.number > 0
    }

    pub(crate) fn raise_above(&mut self, rival: u64) {
        self.number = COUNTER_MAX.min(self.number.max(rival) + 1);
    }
}

/// The highest claim that a recorder has heard from each member of a shard.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Claims(SmallMap<NodeId, Claim, 1>);

impl Claims {
    pub(crate) fn get(&self, node: NodeId) -> Option<Claim> {
        self.0.get(node).copied()
    }

    /// The number of another run's claim, if `claim` must be refused because of it.
    pub(crate) fn rival_of(&self, node: NodeId, claim: Claim) -> Option<u64> {
        let held = self.get(node).filter(|it| it.exposure == claim.exposure)?;
        let can_rise = claim.number < COUNTER_MAX;
        (held != claim && held.number >= claim.number && can_rise).then_some(held.number)
    }

    pub(crate) fn insert(&mut self, node: NodeId, claim: Claim) {
        let held = self.0.get_or_insert_with(node, || claim);
        if (claim.exposure, claim.number) > (held.exposure, held.number) {
            *held = claim;
        }
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (NodeId, Claim)> {
        self.0.iter().map(|(node, claim)| (node, *claim))
    }
}
