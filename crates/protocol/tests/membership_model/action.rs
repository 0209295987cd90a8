//! Everything that can happen next. [`World::apply`] says whether it really can.
//!
//! Reports and rulings state a position, so an exchange is one step that carries the sender's
//! present one. It may come at any moment or never, which loses and postpones messages for free.
//! Only a message that arrives after its sender has moved on has to be held in the world.

use twinsite_protocol::config::ProposerId;
use twinsite_protocol::ids::{NodeId, ShardIndex, WitnessId};
use twinsite_protocol::layout::Seat;

use crate::node::NodeDisk;
use crate::proposer::Wait;
use crate::scenario::{Bounds, Scenario};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// `suspects` has a bit for each node. Anybody may be suspected at any time.
    Report {
        from: NodeId,
        to: ProposerId,
        suspects: u8,
        pace: Pace,
    },
    /// The ruling that is in flight arrives, or else the present one does.
    Rule {
        from: ProposerId,
        to: NodeId,
        then: Sequel,
    },
    /// A [`Action::Rule`] and the report that answers it, as one step.
    Exchange {
        from: ProposerId,
        to: NodeId,
        then: Sequel,
        suspects: u8,
    },
    DelayRuling {
        from: ProposerId,
        to: NodeId,
    },
    DeliverReport {
        from: NodeId,
        to: ProposerId,
    },
    /// A member tells any witness what is in force, without turning to it.
    Announce {
        from: NodeId,
        to: ProposerId,
    },
    Deliberate(ProposerId, Wait),
    Disconnect(ProposerId, NodeId),
    RestartWitness {
        witness: WitnessId,
        disk: WitnessDisk,
        higher_nonce: bool,
    },
    Standing {
        from: NodeId,
        to: NodeId,
    },
    /// A view brings a rolled-back member up to date, unless it is too far behind.
    OpenView {
        with: NodeId,
        resigns: bool,
    },
    /// A restarted member finds that no other has a newer log.
    Trust(NodeId),
    Thaw(NodeId),
    Write(ShardIndex),
    /// It asks the others to go on without it.
    Depart(NodeId),
    BackUp(NodeId),
    /// A walk need not guess when to back a node up. It makes the backup of a past disk, of this age.
    Recall(NodeId, u8),
    RestartNode(NodeId, NodeDisk),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Pace {
    Prompt,
    /// The proposer hears something else before it deliberates.
    Batched,
    Delayed,
}

/// What a node does on the strength of a ruling.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sequel {
    Nothing,
    Adopt,
    Seal(NodeId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WitnessDisk {
    Intact,
    /// With one of the configurations that have been in force, and whether it had decided yet.
    Old {
        index: u8,
        familiar: bool,
    },
    Empty,
}

/// A witness's old disk holds one of the first so many configurations.
const OLD_DISKS_MAX: u8 = 9;

pub(crate) fn all(scenario: &Scenario) -> Vec<Action> {
    let seats = scenario.seats();
    let mates = |of: Seat| -> Vec<_> {
        let mates = seats.iter().filter(|seat| seat.shard == of.shard && **seat != of);
        mates.map(|seat| seat.node).collect()
    };
    let shards = (0..scenario.shards).map(|shard| ShardIndex(shard.into()));
    let mut actions: Vec<_> = shards.map(Action::Write).collect();
    for proposer in scenario.proposers() {
        let waits = [Wait::None, Wait::HeadStart, Wait::TooLong];
        actions.extend(waits.map(|wait| Action::Deliberate(proposer, wait)));
        actions.extend(proposer.witness().into_iter().flat_map(|it| restarts(it, scenario)));
        actions
            .extend(seats.iter().flat_map(|it| between(it.node, proposer, &mates(*it), scenario)));
    }
    actions.extend(seats.iter().flat_map(|seat| of_node(seat.node, &mates(*seat), scenario)));
    actions
}

fn restarts(witness: WitnessId, scenario: &Scenario) -> Vec<Action> {
    let Bounds { terms, grants, budget, .. } = scenario.bounds;
    let old = (0..=terms.saturating_mul(grants).min(OLD_DISKS_MAX))
        .flat_map(|index| [false, true].map(|familiar| WitnessDisk::Old { index, familiar }));
    let lost = old.chain([WitnessDisk::Empty]).filter(|_| budget.amnesias > 0);
    let restart = |disk| {
        [false, true].map(|higher_nonce| Action::RestartWitness { witness, disk, higher_nonce })
    };
    lost.chain([WitnessDisk::Intact]).flat_map(restart).collect()
}

/// The sets that `node` may suspect.
fn suspicions(node: NodeId, mates: &[NodeId], scenario: &Scenario) -> Vec<u8> {
    let Some(listed) = scenario.suspicions else {
        let all: u8 = mates.iter().map(|mate| 1 << mate.0).sum();
        return (0..=all).filter(|suspects| suspects & !all == 0).collect();
    };
    let own: Vec<_> = listed.iter().filter(|it| it.0 == node.0).map(|it| it.1).collect();
    if own.is_empty() { vec![0] } else { own }
}

fn between(
    node: NodeId,
    proposer: ProposerId,
    mates: &[NodeId],
    scenario: &Scenario,
) -> Vec<Action> {
    let budget = scenario.bounds.budget;
    let seals = mates.iter().filter(|_| budget.seals > 0).map(|mate| Sequel::Seal(*mate));
    let sequels = [Sequel::Nothing, Sequel::Adopt].into_iter().chain(seals);
    let mut actions = vec![Action::Disconnect(proposer, node)];
    actions.extend(proposer.witness().map(|_| Action::Announce { from: node, to: proposer }));
    actions.extend(sequels.clone().map(|then| Action::Rule { from: proposer, to: node, then }));
    if budget.delays > 0 {
        actions.push(Action::DelayRuling { from: proposer, to: node });
        actions.push(Action::DeliverReport { from: node, to: proposer });
    }
    for suspects in suspicions(node, mates, scenario) {
        let report = |pace| Action::Report { from: node, to: proposer, suspects, pace };
        actions.push(report(Pace::Prompt));
        if budget.delays > 0 {
            actions.extend([Pace::Batched, Pace::Delayed].map(report));
        }
        if budget.unanswered.is_some() {
            let exchange = |then| Action::Exchange { from: proposer, to: node, then, suspects };
            actions.extend(sequels.clone().map(exchange));
        }
    }
    actions
}

fn of_node(node: NodeId, mates: &[NodeId], scenario: &Scenario) -> Vec<Action> {
    let mut actions = vec![Action::Trust(node), Action::Thaw(node), Action::Depart(node)];
    actions.extend(mates.iter().map(|mate| Action::Standing { from: *mate, to: node }));
    actions.extend([false, true].map(|resigns| Action::OpenView { with: node, resigns }));
    if scenario.failing >> node.0 & 1 == 1 {
        let disks = [NodeDisk::Intact, NodeDisk::Old, NodeDisk::Empty];
        actions.push(Action::BackUp(node));
        actions.extend(disks.map(|disk| Action::RestartNode(node, disk)));
    }
    actions
}
