//! Everything that can happen next. [`World::apply`] says whether it really can.
//!
//! Reports and announcements state a position, so an exchange is one step that carries the sender's
//! present one. It may come at any moment or never, which loses and postpones messages for free.
//! Only a message that arrives after its sender has moved on has to be held in the world.

use twinsite_protocol::types::ids::{NodeId, WitnessId};

use crate::node::NodeDisk;
use crate::scenario::{NODES_MAX, Scenario, slot};
use crate::witness::Wait;

/// A witness may be rolled back to any of the first so many configurations.
const OLD_DISKS_MAX: u8 = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// `suspects` has a bit for each node. Anybody may be suspected at any time.
    Report {
        from: NodeId,
        to: WitnessId,
        suspects: u8,
        pace: Pace,
    },
    /// The announcement that is in flight arrives, or else the present one does.
    Rule {
        from: WitnessId,
        to: NodeId,
        then: Sequel,
    },
    DelayAnnouncement {
        from: WitnessId,
        to: NodeId,
    },
    DeliverReport {
        from: NodeId,
        to: WitnessId,
    },
    /// A member tells any witness what is active, without turning to it.
    Announce {
        from: NodeId,
        to: WitnessId,
    },
    /// A member asks any witness what is active, without turning to it.
    Ask {
        from: NodeId,
        to: WitnessId,
    },
    Step(WitnessId, Wait),
    /// A catalog that knows the newest configuration vouches for a witness that is unsure.
    HearCatalog(WitnessId),
    Disconnect(WitnessId, NodeId),
    RestartWitness {
        witness: WitnessId,
        disk: WitnessDisk,
        higher_nonce: bool,
    },
    PeerStatus {
        from: NodeId,
        to: NodeId,
    },
    /// A view brings a rolled-back member up to date, unless it is too far behind.
    OpenView {
        with: NodeId,
        resigns: bool,
    },
    /// A restarted member finds that no other has a newer log, or that two others have none.
    Trust(NodeId),
    /// The peers of a restarted member confirm its configuration.
    Confirm(NodeId),
    /// A view of three gives the fourth member an image.
    Readmit(NodeId),
    /// A view of four commits a change of quorum.
    SetQuorum {
        may_omit: bool,
    },
    /// A member gives up waiting for a proposal, once its joiners have given up their seals.
    SetAside(NodeId),
    Thaw(NodeId),
    Write {
        omits: Option<NodeId>,
    },
    WriteToSecondShard,
    /// It asks the others to go on without it.
    Shutdown(NodeId),
    BackUp(NodeId),
    /// As if the node had been backed up so many changes ago. Only a random walk does this.
    Recall(NodeId, u8),
    /// Its other lane restarts too, and goes back with it if that has a backup.
    RestartNode(NodeId, NodeDisk),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Pace {
    Prompt,
    /// The witness hears something else before it deliberates.
    Batched,
    Delayed,
}

/// What a node does on the strength of an announcement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sequel {
    Nothing,
    Accept,
    Seal(NodeId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WitnessDisk {
    Intact,
    /// With one of the configurations that have been active, and whether it had decided yet.
    Old {
        index: u8,
        has_decided: bool,
    },
    Empty,
}

pub(crate) fn all(scenario: &Scenario) -> Vec<Action> {
    let nodes: Vec<_> = scenario.placements().iter().map(|placement| placement.node).collect();
    let mut actions = vec![Action::Write { omits: None }];
    actions.extend((scenario.lanes > 1).then_some(Action::WriteToSecondShard));
    if scenario.sites.len() == NODES_MAX {
        actions.extend([false, true].map(|may_omit| Action::SetQuorum { may_omit }));
        for node in nodes.iter().copied() {
            let omits = Some(node);
            actions.extend([Action::Write { omits }, Action::Confirm(node), Action::Readmit(node)]);
        }
    }
    for witness in (0..scenario.witnesses).map(WitnessId) {
        actions.extend(of_witness(witness, scenario));
        actions.extend(nodes.iter().flat_map(|node| between(*node, witness, &nodes)));
        let askers = nodes.iter().filter(|_| scenario.asks_witnesses);
        actions.extend(askers.map(|node| Action::Ask { from: *node, to: witness }));
    }
    actions.extend(nodes.iter().flat_map(|node| of_node(*node, &nodes)));
    actions
}

fn of_witness(witness: WitnessId, scenario: &Scenario) -> Vec<Action> {
    let waits = [Wait::None, Wait::HeadStart, Wait::TooLong];
    let mut actions = waits.map(|wait| Action::Step(witness, wait)).to_vec();
    actions.extend(scenario.waiting.map(|_| Action::HearCatalog(witness)));
    let indices =
        0..=scenario.bounds.terms.saturating_mul(scenario.bounds.proposals).min(OLD_DISKS_MAX);
    let old = indices
        .flat_map(|index| [false, true].map(|has_decided| WitnessDisk::Old { index, has_decided }));
    for disk in old.chain([WitnessDisk::Intact, WitnessDisk::Empty]) {
        let restart = |higher_nonce| Action::RestartWitness { witness, disk, higher_nonce };
        actions.extend([false, true].map(restart));
    }
    actions
}

/// The other copies of its shard.
fn peers_of(node: NodeId, nodes: &[NodeId]) -> impl Iterator<Item = &NodeId> {
    nodes.iter().filter(move |peer| **peer != node && peer.lane() == node.lane())
}

fn between(node: NodeId, witness: WitnessId, nodes: &[NodeId]) -> Vec<Action> {
    let mut actions = vec![
        Action::DelayAnnouncement { from: witness, to: node },
        Action::DeliverReport { from: node, to: witness },
        Action::Announce { from: node, to: witness },
        Action::Disconnect(witness, node),
    ];
    let all: u8 = peers_of(node, nodes).map(|peer| 1 << slot(*peer)).sum();
    for suspects in (0..=all).filter(|suspects| suspects & !all == 0) {
        let report = |pace| Action::Report { from: node, to: witness, suspects, pace };
        actions.extend([Pace::Prompt, Pace::Batched, Pace::Delayed].map(report));
    }
    let seals = peers_of(node, nodes).map(|peer| Sequel::Seal(*peer));
    let sequels = [Sequel::Nothing, Sequel::Accept].into_iter().chain(seals);
    actions.extend(sequels.map(|then| Action::Rule { from: witness, to: node, then }));
    actions
}

fn of_node(node: NodeId, nodes: &[NodeId]) -> Vec<Action> {
    let mut actions =
        vec![Action::Trust(node), Action::Thaw(node), Action::Shutdown(node), Action::BackUp(node)];
    actions.push(Action::SetAside(node));
    let peers = peers_of(node, nodes);
    actions.extend(peers.map(|peer| Action::PeerStatus { from: *peer, to: node }));
    actions.extend([false, true].map(|resigns| Action::OpenView { with: node, resigns }));
    let disks = [NodeDisk::Intact, NodeDisk::Old, NodeDisk::Empty];
    actions.extend(disks.map(|disk| Action::RestartNode(node, disk)));
    actions
}
