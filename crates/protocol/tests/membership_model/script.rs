//! Histories that are written by hand, in the model's own actions. They lead to the states at which
//! searches start, and replay counterexamples that lie too deep for a quick search.

use twinsite_protocol::types::ids::{NodeId, WitnessId};

use crate::action::{Action, Pace, Sequel, WitnessDisk};
use crate::check::{self, Violation};
use crate::node::NodeDisk;
use crate::scenario::{Bounds, Scenario, Start, slot};
use crate::view::View;
use crate::witness::Wait;
use crate::world::World;

pub(crate) const WITNESS: WitnessId = WitnessId(0);
pub(crate) const STANDBY: WitnessId = WitnessId(1);

const AMPLE: &str = "seals=250 cuts=99 reboots=60 amnesias=60 restarts=99 wipes=9 rollbacks=9";

/// A script offers actions, and those that are not possible are skipped. So the same script shows a
/// violation if a rule is dropped, and none if the rule is kept.
pub(crate) struct Script {
    scenario: Scenario,
    pub(crate) world: World,
    /// The first that any step has led to.
    pub(crate) violation: Option<Violation>,
}

impl Script {
    /// Gets to the scenario's start, and leaves it the scenario's budget.
    pub(crate) fn start(scenario: &Scenario) -> Script {
        let mut script =
            Script { scenario: *scenario, world: World::founded(scenario), violation: None };
        script.world.budget = Bounds::default().with(AMPLE).budget;
        let all: Vec<_> =
            scenario.placements().iter().map(|placement| slot(placement.node) as u64).collect();
        if !matches!(scenario.start, Start::Founded) {
            script.talk(WITNESS, &all).meet(&all).talk(WITNESS, &all);
        }
        match scenario.start {
            Start::Founded | Start::Serving => {}
            Start::Without(count) => {
                let survivors = &all[..all.len() - count];
                assert!(script.go_on_with(WITNESS, survivors).write().is_serving(survivors));
            }
            Start::After(history) => history(&mut script),
        }
        script.world.budget = scenario.bounds.budget;
        script
    }

    pub(crate) fn offer(&mut self, action: Action) -> &mut Self {
        let mut after = self.world.clone();
        if after.apply(action).is_some() {
            self.world = after;
            self.violation = self.violation.or(check::violation(&self.world, &self.scenario));
        }
        self
    }

    pub(crate) fn id(&self, slot: u64) -> NodeId {
        self.scenario.placements()[slot as usize].node
    }

    fn each(&mut self, nodes: &[u64], action: impl Fn(NodeId) -> Action) -> &mut Self {
        nodes.iter().fold(self, |script, node| script.offer(action(script.id(*node))))
    }

    pub(crate) fn report(&mut self, to: WitnessId, nodes: &[u64], suspects: u8) -> &mut Self {
        self.each(nodes, |from| Action::Report { from, to, suspects, pace: Pace::Prompt })
    }

    pub(crate) fn rule(&mut self, from: WitnessId, nodes: &[u64], then: Sequel) -> &mut Self {
        self.each(nodes, |to| Action::Rule { from, to, then })
    }

    /// The nodes promise the witness if they can, and hear its active configuration.
    pub(crate) fn talk(&mut self, witness: WitnessId, nodes: &[u64]) -> &mut Self {
        for _ in 0..3 {
            self.report(witness, nodes, 0).rule(witness, nodes, Sequel::Nothing);
        }
        self.report(witness, nodes, 0)
    }

    /// The witness talks to the nodes until it has made a proposal active, and tells none of them so.
    pub(crate) fn inherit(&mut self, witness: WitnessId, nodes: &[u64]) -> &mut Self {
        let before = self.world.history.chain.len();
        for _ in 0..5 {
            if self.report(witness, nodes, 0).world.history.chain.len() > before {
                return self;
            }
            self.rule(witness, nodes, Sequel::Nothing);
        }
        panic!("the witness has inherited nothing")
    }

    /// Each of the nodes hears where the others stand, and comes to be trusted if it can.
    pub(crate) fn meet(&mut self, nodes: &[u64]) -> &mut Self {
        for from in nodes {
            let peers: Vec<_> = nodes.iter().copied().filter(|to| to != from).collect();
            let from = self.id(*from);
            self.each(&peers, |to| Action::PeerStatus { from, to });
        }
        self.each(nodes, |with| Action::OpenView { with, resigns: false })
            .each(nodes, Action::Trust)
    }

    /// The nodes complain of all the others and answer a health check, so that the witness may make a proposal.
    pub(crate) fn complain(&mut self, witness: WitnessId, nodes: &[u64]) -> &mut Self {
        let others = !nodes.iter().map(|node| 1 << node).sum::<u8>();
        let is_proposed = |script: &Script| {
            let announcement =
                script.world.witnesses[usize::from(witness.0)].announcement(NodeId(0));
            let proposal = announcement.and_then(|announcement| announcement.proposal.clone());
            proposal.is_some_and(|it| {
                it.members.iter().map(|it| slot(it.node) as u64).eq(nodes.iter().copied())
            })
        };
        // The first round may only end an earlier health check or proposal.
        for _ in 0..2 {
            self.report(witness, nodes, others).rule(witness, nodes, Sequel::Nothing);
            if !is_proposed(self.report(witness, nodes, others)) {
                self.stop_waiting(witness);
            }
            if is_proposed(self) {
                break;
            }
        }
        self
    }

    pub(crate) fn ask(&mut self, to: WitnessId, nodes: &[u64]) -> &mut Self {
        self.each(nodes, |from| Action::Ask { from, to })
    }

    pub(crate) fn disconnect(&mut self, witness: WitnessId, nodes: &[u64]) -> &mut Self {
        self.each(nodes, |node| Action::Disconnect(witness, node))
    }

    pub(crate) fn stop_waiting(&mut self, witness: WitnessId) -> &mut Self {
        self.offer(Action::Step(witness, Wait::TooLong))
    }

    pub(crate) fn accept(&mut self, witness: WitnessId, nodes: &[u64]) -> &mut Self {
        self.rule(witness, nodes, Sequel::Accept).report(witness, nodes, 0)
    }

    /// The nodes have all the others removed, if the witness will do that.
    pub(crate) fn go_on_with(&mut self, witness: WitnessId, nodes: &[u64]) -> &mut Self {
        self.complain(witness, nodes).accept(witness, nodes).talk(witness, nodes).meet(nodes)
    }

    pub(crate) fn write(&mut self) -> &mut Self {
        self.offer(Action::Write { omits: None })
    }

    pub(crate) fn set_aside(&mut self, nodes: &[u64]) -> &mut Self {
        self.each(nodes, Action::SetAside)
    }

    pub(crate) fn allow_omission(&mut self) -> &mut Self {
        self.offer(Action::SetQuorum { may_omit: true })
    }

    pub(crate) fn write_without(&mut self, node: u64) -> &mut Self {
        self.offer(Action::Write { omits: Some(self.id(node)) })
    }

    pub(crate) fn confirm(&mut self, node: u64) -> &mut Self {
        self.offer(Action::Confirm(self.id(node)))
    }

    pub(crate) fn back_up(&mut self, node: u64) -> &mut Self {
        self.offer(Action::BackUp(self.id(node)))
    }

    pub(crate) fn restart(&mut self, nodes: &[u64], disk: NodeDisk) -> &mut Self {
        self.each(nodes, |node| Action::RestartNode(node, disk))
    }

    pub(crate) fn restart_witness(&mut self, disk: WitnessDisk) -> &mut Self {
        self.offer(Action::RestartWitness { witness: WitnessId(0), disk, higher_nonce: true })
    }

    /// Whether exactly these members could acknowledge a write.
    pub(crate) fn is_serving(&self, nodes: &[u64]) -> bool {
        View::serving(&self.world).any(|view| {
            view.members(&self.world).map(|it| slot(it.id()) as u64).eq(nodes.iter().copied())
        })
    }
}
