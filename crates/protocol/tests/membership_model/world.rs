//! One state of the model, and the steps out of it.

use twinsite_protocol::config::{Config, ProposerId, Seal};
use twinsite_protocol::ids::{GroupId, NodeId, ShardIndex, Site, WitnessId};
use twinsite_protocol::layout::{Layout, Resume, WhenStale};
use twinsite_protocol::membership::{Case, Ruling};
use twinsite_protocol::status::Rule;

use crate::action::{Action, Pace, Sequel, WitnessDisk};
use crate::check::History;
use crate::in_flight::InFlight;
use crate::node::{Input, Node, NodeDisk};
use crate::proposer::{FIRST_NONCE, Link, Proposer, Wait};
use crate::scenario::{Budget, Flaw, NODES_MAX, PROPOSERS_MAX, Scenario};
use crate::shared::{Shared, memo};

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct World {
    nodes: [Option<Shared<Node>>; NODES_MAX],
    proposers: [Option<Shared<Proposer>>; PROPOSERS_MAX],
    in_flight: Shared<InFlight>,
    /// Known only to the checks.
    pub(crate) history: Shared<History>,
    pub(crate) budget: Budget,
    watermark_lags: bool,
    /// Whether the history records where writes were acknowledged. Only a fork makes that matter.
    records_writes: bool,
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
            fences: Vec::new(),
            verify: 0,
            scrub_period: twinsite_protocol::scrub::DEFAULT_PERIOD,
            vacating: Vec::new(),
            resync: Default::default(),
        });
        let founder = |seat: &_| Shared::new(Node::founder(*seat, &first, scenario));
        let (proposers, new) =
            (scenario.proposers(), |id: &_| Proposer::new(*id, FIRST_NONCE, Case::default()));
        assert!(seats.len() <= NODES_MAX && proposers.len() <= PROPOSERS_MAX);
        World {
            nodes: std::array::from_fn(|index| seats.get(index).map(founder)),
            proposers: std::array::from_fn(|index| proposers.get(index).map(new)),
            in_flight: Shared::new(InFlight::default()),
            history: Shared::new(History::new(first)),
            budget: scenario.bounds.budget,
            watermark_lags: scenario.watermark_lags,
            records_writes: scenario.overlooks_forks,
        }
    }

    pub(crate) fn nodes(&self) -> impl Iterator<Item = &Shared<Node>> + Clone {
        self.nodes.iter().flatten()
    }

    pub(crate) fn node(&self, id: NodeId) -> &Shared<Node> {
        self.nodes[id.0 as usize].as_ref().expect("the node has a seat")
    }

    pub(crate) fn proposers(&self) -> impl Iterator<Item = &Shared<Proposer>> {
        self.proposers.iter().flatten()
    }

    pub(crate) fn proposer(&self, id: ProposerId) -> &Shared<Proposer> {
        self.proposers().find(|it| it.id == id).expect("the scenario has this proposer")
    }

    fn members<'a>(
        &'a self,
        config: &'a Config,
        shard: ShardIndex,
    ) -> impl Iterator<Item = &'a Shared<Node>> + Clone {
        let seats = config.members.iter().filter(move |seat| seat.shard == shard);
        seats.map(|seat| self.node(seat.node))
    }

    /// Whether the members of a shard could open a view.
    fn is_viable(&self, config: &Config, shard: ShardIndex) -> bool {
        let members = self.members(config, shard);
        let has_met_all = |node: &Node| members.clone().all(|mate| node.has_met(mate));
        members.clone().all(|node| node.is_ready_in(config) && has_met_all(node))
    }

    /// The shards that could acknowledge a write, with their configurations, each once for each
    /// trusted member. A view has made their logs the same.
    pub(crate) fn serving(&self) -> impl Iterator<Item = (&Config, ShardIndex)> {
        let trusted = self.nodes().filter(|node| node.is_trusted());
        trusted.filter_map(|node| Some((node.stance()?, node.seat().shard))).filter(
            |(config, shard)| {
                let mut complete = self.members(config, *shard).map(|node| node.is_complete());
                let first = complete.next();
                complete.all(|it| Some(it) == first) && self.is_viable(config, *shard)
            },
        )
    }

    /// If it returns `None`, the world is no longer of any use.
    pub(crate) fn apply(&mut self, action: Action) -> Outcome {
        match action {
            Action::Report { from, to, suspects, pace } => {
                return self.report(from, to, suspects, pace);
            }
            Action::DeliverReport { from, to } => return self.deliver_report(from, to),
            Action::Rule { from, to, then } => {
                if let Some(left) = &mut self.budget.unanswered {
                    spend(left)?;
                }
                return self.rule(from, to, then);
            }
            Action::Exchange { from, to, then, suspects } => {
                let first = self.rule(from, to, then)?;
                // A copy that has just learned of a smaller configuration may not answer a member.
                let is_silent = !self.may_talk(to, from);
                let second =
                    if is_silent { None } else { self.report(to, from, suspects, Pace::Prompt)? };
                return Some(second.or(first));
            }
            Action::Announce { from, to } => return self.announce(from, to),
            Action::Deliberate(id, wait) => return Some(self.deliberate(id, wait)),
            Action::Disconnect(id, node) => return self.disconnect(id, node),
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
            Action::Write(shard) => self.write(shard)?,
            Action::Depart(node) => {
                spend(&mut self.budget.departures)?;
                self.tell(node, Input::Depart);
            }
            Action::BackUp(node) => {
                let backups = self.nodes().filter(|node| node.has_backup()).count();
                require(backups < self.budget.rollbacks.into() && !self.node(node).has_backup())?;
                self.tell(node, Input::BackUp);
            }
            Action::Recall(node, age) => {
                require(self.budget.rollbacks > 0)?;
                self.tell(node, Input::Recall(age));
            }
            Action::RestartNode(node, disk) => self.restart_node(node, disk)?,
        }
        Some(None)
    }

    pub(crate) fn keep_past_disks(&mut self) {
        self.nodes.iter_mut().flatten().for_each(|node| *node = node.after(Input::KeepPast));
    }

    fn tell(&mut self, node: NodeId, input: Input) {
        self.nodes[node.0 as usize] = Some(self.node(node).after(input));
    }

    fn replace(&mut self, new: Shared<Proposer>) {
        let slot = self.proposers.iter_mut().flatten().find(|it| it.id == new.id);
        *slot.expect("the scenario has this proposer") = new;
    }

    fn is_up(&self, proposer: ProposerId, node: NodeId) -> bool {
        self.proposer(proposer).link(node) == Link::Up
    }

    /// As `Petition::best_member`, except that any member will do.
    fn may_talk(&self, node: NodeId, proposer: ProposerId) -> bool {
        let (node, ProposerId::Member(member)) = (self.node(node), proposer) else { return true };
        node.may_turn_to_member()
            && node.allegiance().in_force.as_ref().is_some_and(|config| config.has(member))
    }

    fn deliberate(&mut self, id: ProposerId, wait: Wait) -> Option<Rule> {
        let before = self.proposer(id).case.clone();
        let (after, rule) = self.proposer(id).deliberate(wait);
        if rule.is_some() {
            let key = (self.history.clone(), before, after.case.clone());
            self.history = memo(key, |(history, before, after)| {
                history.with(|history| history.enact(before.in_force(), after.in_force()))
            });
        }
        self.replace(after);
        rule
    }

    fn report(&mut self, from: NodeId, to: ProposerId, suspects: u8, pace: Pace) -> Outcome {
        if pace != Pace::Prompt {
            spend(&mut self.budget.delays)?;
        }
        require(self.may_talk(from, to) && !self.in_flight.reports.contains_key(&(to, from)))?;
        let report = self.node(from).report(suspects);
        if pace == Pace::Delayed {
            require(self.is_up(to, from))?;
            self.in_flight = self.in_flight.with(|it| _ = it.reports.insert((to, from), report));
            return Some(None);
        }
        self.replace(self.proposer(to).hear(from, report));
        Some(if pace == Pace::Prompt { self.deliberate(to, Wait::None) } else { None })
    }

    fn deliver_report(&mut self, from: NodeId, to: ProposerId) -> Outcome {
        let report = self.in_flight.take_report(to, from)?;
        let link = self.proposer(to).link(from);
        let proposer = self.proposer(to).hear(from, report);
        self.replace(if link == Link::HalfOpen { proposer.relink(from, link) } else { proposer });
        Some(self.deliberate(to, Wait::None))
    }

    fn announce(&mut self, from: NodeId, to: ProposerId) -> Outcome {
        require(self.is_up(to, from) && !self.in_flight.reports.contains_key(&(to, from)))?;
        let known = self.proposer(to).case.in_force().map(|config| config.id);
        let news = self.node(from).allegiance().membership().filter(|it| Some(it.id) > known)?;
        self.replace(self.proposer(to).learn(news));
        Some(self.deliberate(to, Wait::None))
    }

    fn delay_ruling(&mut self, from: ProposerId, to: NodeId) -> Option<()> {
        spend(&mut self.budget.delays)?;
        require(self.is_up(from, to) && !self.in_flight.rulings.contains_key(&(from, to)))?;
        let ruling = self.proposer(from).ruling(to)?;
        self.in_flight = self.in_flight.with(|it| _ = it.rulings.insert((from, to), ruling));
        Some(())
    }

    fn rule(&mut self, from: ProposerId, to: NodeId, then: Sequel) -> Outcome {
        require(self.may_talk(to, from))?;
        let mut enacted = None;
        let ruling = if let Some(delayed) = self.in_flight.take_ruling(from, to) {
            delayed
        } else {
            if !self.is_up(from, to) {
                // A member speaks only to the copies that have reported to it.
                from.witness()?;
                enacted = self.relink(from, to, Link::Up);
            }
            self.proposer(from).ruling(to)?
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

    /// Unless its watermark lags, a witness is taken to know how far the log has come if it knows the
    /// newest configuration, and to know nothing otherwise.
    fn compare_voucher(&mut self, proposer: ProposerId, id: NodeId, ruling: &Ruling) {
        if self.watermark_lags || proposer.witness().is_none() {
            return;
        }
        let known = self.proposer(proposer).case.in_force().map(|config| config.id);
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
        require(node.has_voucher())?;
        let needs_nobody = node.has(Flaw::TrustLoneDisk);
        require(
            needs_nobody
                || self.members(config, node.seat().shard).all(|mate| {
                    let behind =
                        mate.is_member_of(config) && node.has_met(mate) && node.may_match(mate);
                    let heard = mate.allegiance().sworn <= node.allegiance().sworn;
                    heard && (behind || mate.is_out_of(config))
                }),
        )?;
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
        let shard = self.node(id).seat().shard;
        require(self.is_viable(config, shard))?;
        require(self.members(config, shard).any(|mate| mate.is_complete()))?;
        self.tell(id, if resigns { Input::Resign } else { Input::CatchUp });
        Some(())
    }

    fn write(&mut self, shard: ShardIndex) -> Option<()> {
        let config = self.serving().find(|(_, serving)| *serving == shard)?.0.clone();
        for node in self.nodes.iter_mut().flatten().filter(|node| node.seat().shard == shard) {
            *node = node.after(Input::Write(config.has(node.id())));
        }
        if self.records_writes && self.history.last_written != config.id {
            self.history = self.history.with(|history| history.last_written = config.id);
        }
        Some(())
    }

    /// A ruling that is in flight outlives this, because the node may be slower to notice.
    fn relink(&mut self, proposer: ProposerId, node: NodeId, link: Link) -> Option<Rule> {
        self.in_flight.take_report(proposer, node);
        self.replace(self.proposer(proposer).relink(node, link));
        self.deliberate(proposer, Wait::None)
    }

    fn disconnect(&mut self, proposer: ProposerId, node: NodeId) -> Outcome {
        match self.proposer(proposer).link(node) {
            Link::Up => _ = spend(&mut self.budget.cuts)?,
            Link::HalfOpen => {}
            Link::Down => return None,
        }
        Some(self.relink(proposer, node, Link::Down))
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
        self.replace(Proposer::new(ProposerId::Witness(id), nonce, case));
        self.in_flight.drop_reports_to(ProposerId::Witness(id));
        Some(())
    }

    /// As `Docket::reopen`.
    fn reopen(&self, id: WitnessId, disk: WitnessDisk) -> Option<Case> {
        let case = &self.proposer(ProposerId::Witness(id)).case;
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
        for proposer in self.proposers.iter_mut().flatten() {
            self.in_flight.take_ruling(proposer.id, node);
            if proposer.id == ProposerId::Member(node) {
                self.in_flight.drop_reports_to(proposer.id);
                *proposer = proposer.reset();
            } else if proposer.link(node) == Link::Up {
                *proposer = proposer.relink(node, Link::HalfOpen);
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
