//! One state of the model, and the steps out of it.

use twinsite_protocol::config::{Config, Seal};
use twinsite_protocol::ids::{GroupId, NodeId, Site, WitnessId};
use twinsite_protocol::layout::{Layout, Resume, WhenStale};
use twinsite_protocol::membership::{Case, Ruling};
use twinsite_protocol::status::Rule;

use crate::action::{Action, Pace, Sequel, WitnessDisk};
use crate::check::History;
use crate::in_flight::InFlight;
use crate::node::{Input, Node, NodeDisk};
use crate::scenario::{Budget, NODES_MAX, Scenario};
use crate::shared::{Shared, memo};
use crate::witness::{Link, Wait, Witness};

/// The nonce of each witness's first run. Later runs lie on either side of it.
const FIRST_NONCE: u8 = 128;

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct World {
    nodes: [Option<Shared<Node>>; NODES_MAX],
    pub(crate) witnesses: [Witness; 2],
    in_flight: Shared<InFlight>,
    /// Known only to the checks.
    pub(crate) history: Shared<History>,
    budget: Budget,
}

/// `None` if the action is not possible. Otherwise why a configuration came into force, if one did.
type Outcome = Option<Option<Rule>>;

impl World {
    pub(crate) fn founded(scenario: &Scenario) -> World {
        let seats = scenario.seats();
        let first = Config::first(&Layout {
            group: GroupId(0),
            key: Default::default(),
            revision: 0,
            prefer: Site::A,
            when_stale: WhenStale::Forward,
            resume: Resume::Auto,
            seats: seats.clone(),
            founded: false,
            volumes: Vec::new(),
            deleted_volumes: Vec::new(),
            verify: 0,
            fences: Vec::new(),
            scrub_period: twinsite_protocol::scrub::DEFAULT_PERIOD,
            vacating: Vec::new(),
            resync: Default::default(),
        });
        let founder = |seat: &_| Shared::new(Node::founder(*seat, &first, scenario.flaw));
        World {
            nodes: std::array::from_fn(|index| seats.get(index).map(founder)),
            witnesses: [0, 1].map(|id| Witness::new(WitnessId(id), FIRST_NONCE, Case::default())),
            in_flight: Shared::new(InFlight::default()),
            history: Shared::new(History { chain: vec![first], forked: false }),
            budget: scenario.bounds.budget,
        }
    }

    pub(crate) fn nodes(&self) -> impl Iterator<Item = &Shared<Node>> + Clone {
        self.nodes.iter().flatten()
    }

    pub(crate) fn node(&self, id: NodeId) -> &Shared<Node> {
        self.nodes[id.0 as usize].as_ref().expect("the node has a seat")
    }

    pub(crate) fn members<'a>(
        &'a self,
        config: &'a Config,
    ) -> impl Iterator<Item = &'a Shared<Node>> + Clone {
        config.members.iter().map(|seat| self.node(seat.node))
    }

    /// The configurations whose members could open a view, each once for each member.
    fn viable(&self) -> impl Iterator<Item = &Config> {
        self.nodes().filter_map(|node| node.stance()).filter(|config| {
            let members = self.members(config);
            let has_met_all = |node: &Node| members.clone().all(|mate| node.has_met(mate));
            members.clone().all(|node| node.is_ready_in(config) && has_met_all(node))
        })
    }

    /// Those of them that could acknowledge a write. A view has made their logs the same.
    pub(crate) fn serving(&self) -> impl Iterator<Item = &Config> {
        self.viable().filter(|config| {
            let complete = self.members(config).filter(|node| node.is_complete()).count();
            self.members(config).any(|node| node.is_trusted())
                && (complete == 0 || complete == config.members.len())
        })
    }

    /// If it returns `None`, the world is no longer of any use.
    pub(crate) fn apply(&mut self, action: Action) -> Outcome {
        match action {
            Action::Report { from, to, suspects, pace } => {
                return self.report(from, to, suspects, pace);
            }
            Action::DeliverReport { from, to } => return self.deliver_report(from, to),
            Action::Rule { from, to, then } => return self.rule(from, to, then),
            Action::Announce { from, to } => return self.announce(from, to),
            Action::Deliberate(witness, wait) => return Some(self.deliberate(witness, wait)),
            Action::Disconnect(witness, node) => return self.disconnect(witness, node),
            Action::DelayRuling { from, to } => self.delay_ruling(from, to)?,
            Action::RestartWitness { witness, disk, higher_nonce } => {
                self.restart_witness(witness, disk, higher_nonce)?;
            }
            Action::Standing { from, to } => {
                self.tell(to, Input::Standing(self.node(from).clone()))
            }
            Action::OpenView { with, resigns } => self.open_view(with, resigns)?,
            Action::Trust(node) => self.trust_unrivalled(node)?,
            Action::Thaw(node) => self.tell(node, Input::Thaw),
            Action::Write => self.write()?,
            Action::Depart(node) => {
                spend(&mut self.budget.departures)?;
                self.tell(node, Input::Depart);
            }
            Action::BackUp(node) => {
                let backups = self.nodes().filter(|node| node.has_backup()).count();
                require(backups < self.budget.rollbacks.into() && !self.node(node).has_backup())?;
                self.tell(node, Input::BackUp);
            }
            Action::RestartNode(node, disk) => self.restart_node(node, disk)?,
        }
        Some(None)
    }

    fn tell(&mut self, node: NodeId, input: Input) {
        self.nodes[node.0 as usize] = Some(self.node(node).after(input));
    }

    fn witness(&mut self, id: WitnessId) -> &mut Witness {
        &mut self.witnesses[usize::from(id.0)]
    }

    fn link(&mut self, witness: WitnessId, node: NodeId) -> &mut Link {
        &mut self.witness(witness).links[node.0 as usize]
    }

    fn deliberate(&mut self, id: WitnessId, wait: Wait) -> Option<Rule> {
        let before = self.witness(id).case.clone();
        let rule = self.witness(id).deliberate(wait)?;
        let key = (self.history.clone(), before, self.witness(id).case.clone());
        self.history = memo(key, |(history, before, after)| {
            history.with(|history| history.enact(before.in_force(), after.in_force()))
        });
        Some(rule)
    }

    fn report(&mut self, from: NodeId, to: WitnessId, suspects: u8, pace: Pace) -> Outcome {
        if pace != Pace::Prompt {
            spend(&mut self.budget.delays)?;
        }
        require(self.in_flight.report(to, from).is_none())?;
        let report = self.node(from).report(suspects);
        require(report.suspects.len() == suspects.count_ones() as usize)?;
        if pace == Pace::Delayed {
            require(*self.link(to, from) == Link::Up)?;
            self.in_flight = self.in_flight.with_report(to, from, Some(report));
            return Some(None);
        }
        *self.link(to, from) = Link::Up;
        self.witness(to).hear(from, report);
        Some(if pace == Pace::Prompt { self.deliberate(to, Wait::None) } else { None })
    }

    fn deliver_report(&mut self, from: NodeId, to: WitnessId) -> Outcome {
        let report = self.in_flight.report(to, from)?;
        self.in_flight = self.in_flight.with_report(to, from, None);
        self.witness(to).hear(from, report);
        Some(self.deliberate(to, Wait::None))
    }

    fn announce(&mut self, from: NodeId, to: WitnessId) -> Outcome {
        require(*self.link(to, from) == Link::Up && self.in_flight.report(to, from).is_none())?;
        let node = self.node(from).clone();
        let known = self.witness(to).case.in_force().map(|config| config.id);
        self.witness(to).learn(node.allegiance().membership().filter(|it| Some(it.id) > known)?);
        Some(self.deliberate(to, Wait::None))
    }

    fn delay_ruling(&mut self, from: WitnessId, to: NodeId) -> Option<()> {
        spend(&mut self.budget.delays)?;
        require(*self.link(from, to) == Link::Up && self.in_flight.ruling(from, to).is_none())?;
        let ruling = self.witness(from).ruling(to)?;
        self.in_flight = self.in_flight.with_ruling(from, to, Some(ruling));
        Some(())
    }

    fn rule(&mut self, from: WitnessId, to: NodeId, then: Sequel) -> Outcome {
        let mut enacted = None;
        let ruling = if let Some(delayed) = self.in_flight.ruling(from, to) {
            self.in_flight = self.in_flight.with_ruling(from, to, None);
            delayed
        } else {
            if *self.link(from, to) != Link::Up {
                enacted = self.relink(from, to, Link::Up);
            }
            self.witness(from).ruling(to)?
        };
        self.tell(to, Input::Ruling(ruling.clone()));
        self.compare_voucher(from, to, &ruling);
        match then {
            Sequel::Nothing => {}
            Sequel::Adopt => {
                require(ruling.grant.is_some())?;
                self.tell(to, Input::Adopt(ruling));
            }
            Sequel::Seal(joiner) => self.seal(to, joiner, &ruling)?,
        }
        Some(enacted)
    }

    /// As `Petition::ruling_on`: the node's configuration, if `ruling` stands behind it.
    fn backed(&self, node: NodeId, ruling: &Ruling) -> Option<&Config> {
        let (node, in_force) = (self.node(node), ruling.in_force.as_ref()?);
        node.stance().filter(|ours| node.heeds(ruling) && ruling.decides && ours.id == in_force.id)
    }

    /// A witness is taken to know how far the log has come if it knows the newest configuration,
    /// and to know nothing otherwise.
    fn compare_voucher(&mut self, witness: WitnessId, id: NodeId, ruling: &Ruling) {
        let known = self.witness(witness).case.in_force().map(|config| config.id);
        let node = self.node(id);
        let informed = known == Some(self.history.newest().id) && node.heeds(ruling);
        if informed && ruling.decides && node.stance().is_some() && !node.is_complete() {
            self.tell(id, Input::Doubt);
        }
    }

    /// As `Replica::seek_trust` with `Evidence::Unrivalled`.
    fn trust_unrivalled(&mut self, id: NodeId) -> Option<()> {
        let node = self.node(id);
        let config = node.stance().filter(|_| !node.is_trusted() && !node.is_doubtful())?;
        require(self.members(config).all(|mate| {
            let behind = mate.is_member_of(config) && node.has_met(mate) && node.may_match(mate);
            let heard = mate.allegiance().sworn <= node.allegiance().sworn;
            heard && (behind || mate.is_out_of(config))
        }))?;
        self.tell(id, Input::Trust);
        Some(())
    }

    fn seal(&mut self, source: NodeId, joiner: NodeId, ruling: &Ruling) -> Option<()> {
        require(ruling.sealing.contains(&joiner))?;
        let (config, node) = (self.backed(source, ruling)?, self.node(source));
        require(node.joiners().any(|ours| ours == joiner) && !node.has_sealed(joiner))?;
        require(self.node(joiner).is_out_of(config))?;
        let complete = node.is_complete();
        let seal = Seal(spend(&mut self.budget.seals)?.into());
        self.tell(source, Input::Freeze(joiner, seal));
        self.tell(joiner, Input::Seal(seal, complete));
        Some(())
    }

    fn open_view(&mut self, id: NodeId, resigns: bool) -> Option<()> {
        let config = self.node(id).stance().filter(|_| !self.node(id).is_complete())?;
        require(self.viable().any(|viable| viable.id == config.id))?;
        require(self.members(config).any(|mate| mate.is_complete()))?;
        self.tell(id, if resigns { Input::Resign } else { Input::CatchUp });
        Some(())
    }

    fn write(&mut self) -> Option<()> {
        let config = self.serving().next()?;
        let write = |node: &Shared<Node>| node.after(Input::Write(config.has(node.id())));
        self.nodes = self.nodes.each_ref().map(|node| node.as_ref().map(write));
        Some(())
    }

    /// A ruling that is in flight outlives this, because the node may be slower to notice.
    fn relink(&mut self, witness: WitnessId, node: NodeId, link: Link) -> Option<Rule> {
        self.in_flight = self.in_flight.with_report(witness, node, None);
        self.witness(witness).relink(node, link);
        self.deliberate(witness, Wait::None)
    }

    fn disconnect(&mut self, witness: WitnessId, node: NodeId) -> Outcome {
        match *self.link(witness, node) {
            Link::Up => _ = spend(&mut self.budget.cuts)?,
            Link::HalfOpen => {}
            Link::Down => return None,
        }
        Some(self.relink(witness, node, Link::Down))
    }

    fn restart_witness(&mut self, id: WitnessId, disk: WitnessDisk, higher: bool) -> Option<()> {
        // An intact disk is the milder fault, so it may be paid for with either.
        match disk == WitnessDisk::Intact && self.budget.reboots > 0 {
            true => spend(&mut self.budget.reboots)?,
            false => spend(&mut self.budget.amnesias)?,
        };
        let case = self.reopen(id, disk)?;
        // The step shrinks with each restart, so no nonce comes twice.
        let step = 1 + self.budget.reboots + self.budget.amnesias;
        let nonce = if higher { FIRST_NONCE + step } else { FIRST_NONCE - step };
        *self.witness(id) = Witness::new(id, nonce, case);
        self.in_flight = self.in_flight.without_reports_to(id);
        Some(())
    }

    /// As `Docket::reopen`.
    fn reopen(&self, id: WitnessId, disk: WitnessDisk) -> Option<Case> {
        let case = &self.witnesses[usize::from(id.0)].case;
        let (config, familiar) = match (disk, case.in_force()) {
            (WitnessDisk::Empty, _) | (_, None) => return Some(Case::default()),
            (WitnessDisk::Intact, Some(own)) => (own, case.to_remember().is_some()),
            (WitnessDisk::Old { index, familiar }, Some(own)) => {
                let old = self.history.chain.get(usize::from(index))?;
                require(old.id <= own.id && (!familiar || case.to_remember().is_some()))?;
                (old, familiar)
            }
        };
        let reopen = if familiar { Case::remembered } else { Case::overheard };
        Some(reopen(config.clone()))
    }

    fn restart_node(&mut self, node: NodeId, disk: NodeDisk) -> Option<()> {
        require(disk != NodeDisk::Old || self.node(node).has_backup())?;
        spend(match disk {
            NodeDisk::Intact => &mut self.budget.restarts,
            NodeDisk::Old => &mut self.budget.rollbacks,
            NodeDisk::Empty => &mut self.budget.wipes,
        })?;
        self.tell(node, Input::Restart(disk));
        for witness in [0, 1].map(WitnessId) {
            self.in_flight = self.in_flight.with_ruling(witness, node, None);
            if *self.link(witness, node) == Link::Up {
                *self.link(witness, node) = Link::HalfOpen;
            }
        }
        Some(())
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// Returns how much is left.
fn spend(allowance: &mut u8) -> Option<u8> {
    *allowance = allowance.checked_sub(1)?;
    Some(*allowance)
}
