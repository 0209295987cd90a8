//! One state of the model, and the steps out of it.

use twinsite_protocol::membership::{Announcement, Proposer};
use twinsite_protocol::mutants::Mutant;
use twinsite_protocol::types::config::{Config, Seal};
use twinsite_protocol::types::ids::{GroupId, NodeId, ShardIndex, Site, WitnessId};
use twinsite_protocol::types::layout::{Layout, Resume, WhenStale};
use twinsite_protocol::types::status::Rule;

use crate::action::{Action, Pace, Sequel, WitnessDisk};
use crate::check::History;
use crate::in_flight::InFlight;
use crate::node::{Input, Node, NodeDisk};
use crate::scenario::{Budget, Flaw, NODES_MAX, Scenario, Waiting, slot};
use crate::shared::{Shared, memo};
use crate::view::View;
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
    pub(crate) budget: Budget,
    waiting: Option<Waiting>,
}

/// `None` if the action is not possible. Otherwise why a configuration became active, if one did.
type Outcome = Option<Option<Rule>>;

impl World {
    pub(crate) fn founded(scenario: &Scenario) -> World {
        let placements = scenario.placements();
        let first = Config::first(&Layout {
            group: GroupId(0),
            key: Default::default(),
            revision: 0,
            prefer: Site::A,
            when_stale: WhenStale::Forward,
            resume: Resume::Auto,
            placements: placements.clone(),
            founded: false,
            birth: None,
            volumes: Vec::new(),
            deleted_volumes: Vec::new(),
            given_up_volumes: Vec::new(),
            snapshots: Default::default(),
            verify: 0,
            fences: Vec::new(),
            reads: Default::default(),
            scrub_period: twinsite_protocol::types::scrub::DEFAULT_PERIOD,
            vacating: Vec::new(),
            resync: Default::default(),
        });
        let founder = |placement: &_| Shared::new(Node::founder(*placement, &first, scenario));
        World {
            nodes: std::array::from_fn(|index| placements.get(index).map(founder)),
            witnesses: [0, 1].map(|id| {
                Witness::new(WitnessId(id), FIRST_NONCE, Proposer::default(), scenario.waiting)
            }),
            in_flight: Shared::new(InFlight::default()),
            history: Shared::new(History { chain: vec![first], forked: false }),
            budget: scenario.bounds.budget,
            waiting: scenario.waiting,
        }
    }

    pub(crate) fn nodes(&self) -> impl Iterator<Item = &Shared<Node>> + Clone {
        self.nodes.iter().flatten()
    }

    pub(crate) fn node(&self, id: NodeId) -> &Shared<Node> {
        self.nodes[slot(id)].as_ref().expect("the node has a placement")
    }

    pub(crate) fn members<'a>(
        &'a self,
        config: &'a Config,
    ) -> impl Iterator<Item = &'a Shared<Node>> + Clone {
        config.members.iter().map(|placement| self.node(placement.node))
    }

    pub(crate) fn keep_past_disks(&mut self) {
        self.nodes = self.nodes.each_ref().map(|it| Some(it.as_ref()?.after(Input::KeepPastDisks)));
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
            Action::Ask { from, to } => return self.ask(from, to),
            Action::Step(witness, wait) => return Some(self.step(witness, wait)),
            Action::HearCatalog(witness) => self.hear_catalog(witness)?,
            Action::Disconnect(witness, node) => return self.disconnect(witness, node),
            Action::DelayAnnouncement { from, to } => self.delay_announcement(from, to)?,
            Action::RestartWitness { witness, disk, higher_nonce } => {
                self.restart_witness(witness, disk, higher_nonce)?;
            }
            Action::PeerStatus { from, to } => {
                require(from.lane() == to.lane())?;
                self.connect(from, to);
                self.tell(to, Input::PeerStatus(self.node(from).clone()));
            }
            Action::OpenView { with, resigns } => self.open_view(with, resigns)?,
            Action::Trust(node) => self.trust(node)?,
            Action::Confirm(node) => self.confirm(node)?,
            Action::Readmit(node) => self.readmit(node)?,
            Action::SetQuorum { may_omit } => self.set_quorum(may_omit)?,
            Action::Recall(node, age) => self.tell(node, Input::Recall(age)),
            Action::SetAside(node) => self.set_aside(node)?,
            Action::Thaw(node) => self.tell(node, Input::Thaw),
            Action::Write { omits } => _ = self.write(omits)?,
            Action::WriteToSecondShard => _ = self.write_to(ShardIndex(1), None)?,
            Action::Shutdown(node) => {
                spend(&mut self.budget.shutdowns)?;
                self.tell(node, Input::Shutdown);
            }
            Action::BackUp(node) => {
                let backups = self
                    .nodes()
                    .filter(|it| it.has_backup() && !it.id().shares_disk_with(node))
                    .count();
                require(backups < self.budget.rollbacks.into() && !self.node(node).has_backup())?;
                self.tell(node, Input::BackUp);
            }
            Action::RestartNode(node, disk) => self.restart_node(node, disk)?,
        }
        Some(None)
    }

    fn tell(&mut self, node: NodeId, input: Input) {
        self.nodes[slot(node)] = Some(self.node(node).after(input));
    }

    fn witness(&mut self, id: WitnessId) -> &mut Witness {
        &mut self.witnesses[usize::from(id.0)]
    }

    fn link(&mut self, witness: WitnessId, node: NodeId) -> &mut Link {
        &mut self.witness(witness).links[slot(node)]
    }

    fn step(&mut self, id: WitnessId, wait: Wait) -> Option<Rule> {
        let before = self.witness(id).proposer.clone();
        let rule = self.witness(id).step(wait)?;
        let key = (self.history.clone(), before, self.witness(id).proposer.clone());
        self.history = memo(key, |(history, before, after)| {
            history.with(|history| history.enact(before.active_config(), after.active_config()))
        });
        Some(rule)
    }

    fn report(&mut self, from: NodeId, to: WitnessId, suspects: u8, pace: Pace) -> Outcome {
        if pace != Pace::Prompt {
            spend(&mut self.budget.delays)?;
        }
        require(self.in_flight.report(to, from).is_none())?;
        let report = self.node(from).report(suspects);
        if pace == Pace::Delayed {
            require(*self.link(to, from) == Link::Up)?;
            self.in_flight = self.in_flight.with_report(to, from, Some(report));
            return Some(None);
        }
        *self.link(to, from) = Link::Up;
        self.witness(to).hear(from, report);
        Some(if pace == Pace::Prompt { self.step(to, Wait::None) } else { None })
    }

    fn deliver_report(&mut self, from: NodeId, to: WitnessId) -> Outcome {
        let report = self.in_flight.report(to, from)?;
        self.in_flight = self.in_flight.with_report(to, from, None);
        self.witness(to).hear(from, report);
        Some(self.step(to, Wait::None))
    }

    fn announce(&mut self, from: NodeId, to: WitnessId) -> Outcome {
        require(*self.link(to, from) == Link::Up && self.in_flight.report(to, from).is_none())?;
        let node = self.node(from).clone();
        let known = self.witness(to).proposer.active_config().map(|config| config.id);
        self.witness(to).learn(node.acceptor().membership().filter(|it| Some(it.id) > known)?);
        Some(self.step(to, Wait::None))
    }

    /// As `Replica::ask_recorders` and `handle_watermark`.
    fn ask(&mut self, from: NodeId, to: WitnessId) -> Outcome {
        let ours = self.node(from).acceptor().membership()?.id;
        let is_connected = *self.link(to, from) == Link::Up;
        let enacted = if is_connected { None } else { self.relink(to, from, Link::Up) };
        require(self.in_flight.report(to, from).is_none())?;
        let witness = self.witness(to);
        witness.proposer = witness.proposer.with(|it| it.forget_old_acceptance(from));
        let newer = witness.proposer.active_config().filter(|it| it.id > ours).cloned();
        self.tell(from, newer.map_or(Input::Cleared(to), Input::Learn));
        Some(enacted)
    }

    fn delay_announcement(&mut self, from: WitnessId, to: NodeId) -> Option<()> {
        spend(&mut self.budget.delays)?;
        require(
            *self.link(from, to) == Link::Up && self.in_flight.announcement(from, to).is_none(),
        )?;
        let announcement = self.witness(from).announcement(to)?;
        self.in_flight = self.in_flight.with_announcement(from, to, Some(announcement));
        Some(())
    }

    fn rule(&mut self, from: WitnessId, to: NodeId, then: Sequel) -> Outcome {
        let mut enacted = None;
        let announcement = if let Some(delayed) = self.in_flight.announcement(from, to) {
            self.in_flight = self.in_flight.with_announcement(from, to, None);
            delayed
        } else {
            if *self.link(from, to) != Link::Up {
                enacted = self.relink(from, to, Link::Up);
            }
            self.witness(from).announcement(to)?
        };
        self.tell(to, Input::Announcement(announcement.clone()));
        self.compare_watermark(from, to, &announcement);
        match then {
            Sequel::Nothing => {}
            Sequel::Accept => {
                require(announcement.proposal.is_some())?;
                self.tell(to, Input::Accept(announcement));
            }
            Sequel::Seal(joiner) => self.seal(to, joiner, &announcement)?,
        }
        Some(enacted)
    }

    /// As `ProposerClient::announcement_on`: the node's configuration, if `announcement` stands behind it.
    fn backed(&self, node: NodeId, announcement: &Announcement) -> Option<&Config> {
        let (node, active_config) = (self.node(node), announcement.active_config.as_ref()?);
        node.member_state().filter(|ours| {
            node.heeds(announcement) && announcement.decides && ours.id == active_config.id
        })
    }

    /// A witness is taken to know how far the log has come if it knows the newest configuration,
    /// and to know nothing otherwise.
    fn compare_watermark(&mut self, witness: WitnessId, id: NodeId, announcement: &Announcement) {
        let known = self.witness(witness).proposer.active_config().map(|config| config.id);
        let node = self.node(id);
        let informed = known == Some(self.history.newest().id) && node.heeds(announcement);
        if informed && announcement.decides && node.member_state().is_some() && !node.is_complete()
        {
            self.tell(id, Input::Doubt);
        }
    }

    /// As `Replica::seek_trust`, where one peer is not enough.
    fn trust(&mut self, id: NodeId) -> Option<()> {
        let node = self.node(id);
        let config = node.member_state().filter(|_| !node.is_trusted() && !node.is_doubtful())?;
        let peers = self.members(config).filter(|it| it.id() != id && it.shard() == node.shard());
        let heard = peers.filter(|peer| peer.acceptor().promised <= node.acceptor().promised);
        let is_behind =
            |it: &Node| it.is_member_of(config) && node.has_met(it) && node.may_match(it);
        let behind = heard.clone().filter(|peer| is_behind(peer)).count();
        let out = heard.filter(|peer| peer.is_out_of(config)).count();
        let is_unrivalled = behind + out + 1 == config.members_of(node.shard()).count();
        require(match node.may_be_omitted() {
            true => behind >= 2 || (behind == 1 && is_unrivalled),
            false => behind >= 2 || is_unrivalled || node.has(Flaw::Planted(Mutant::TrustLoneDisk)),
        })?;
        self.tell(id, Input::Trust);
        Some(())
    }

    /// What a standing from one node to another means for omission, which takes four nodes.
    fn connect(&mut self, from: NodeId, to: NodeId) {
        let is_unbound = self.node(from).acceptor().accepted.is_none();
        let has_four = self.nodes().filter(|it| it.id().lane() == to.lane()).count() == NODES_MAX;
        if has_four && is_unbound && !self.node(to).has_heard_unbound(from) {
            self.tell(from, Input::Reconnected(to));
            self.tell(to, Input::HeardUnbound(from));
        }
    }

    /// As `Replica::seek_confirmation`. The peers need not have heard the node's standing.
    fn confirm(&mut self, id: NodeId) -> Option<()> {
        let node = self.node(id).clone();
        let config = node.acceptor().membership().filter(|_| node.member_state().is_none())?;
        let is_hasty = node.has(Flaw::Planted(Mutant::ConfirmByOnePeer));
        let confirms = |peer: &&Shared<Node>| {
            let is_heard = peer.acceptor().promised <= node.acceptor().promised;
            let is_unbound =
                !peer.has_set_aside() || node.has(Flaw::Planted(Mutant::ConfirmBesideProposal));
            let consents =
                is_unbound && peer.is_ready_in(config) && config.has_two_a_site(node.shard());
            is_heard && (consents || (is_hasty && peer.is_member_of(config)))
        };
        let peers: Vec<_> = self.members(config).filter(confirms).map(|peer| peer.id()).collect();
        require(peers.len() >= if is_hasty { 1 } else { 3 })?;
        peers.into_iter().for_each(|peer| self.connect(peer, id));
        self.tell(id, Input::Confirm);
        Some(())
    }

    fn seal(&mut self, source: NodeId, joiner: NodeId, announcement: &Announcement) -> Option<()> {
        require(announcement.sealing.contains(&joiner))?;
        let (config, node) = (self.backed(source, announcement)?, self.node(source));
        require(node.joiners().any(|ours| ours == joiner) && !node.has_sealed(joiner))?;
        require(self.node(joiner).is_out_of(config))?;
        let complete = node.is_complete();
        let seal = Seal(spend(&mut self.budget.seals)?.into());
        self.tell(source, Input::Freeze(joiner, seal));
        self.tell(joiner, Input::Seal(seal, complete));
        Some(())
    }

    /// As `Replica::set_proposal_aside` and `give_up_seal`.
    fn set_aside(&mut self, id: NodeId) -> Option<()> {
        let node = self.node(id).clone();
        let (config, proposal) = node.member_state().zip(node.proposal_to_set_aside())?;
        let joiners = proposal.members.iter().filter(|it| !config.has(it.node));
        for joiner in joiners.filter(|_| !node.has(Flaw::Planted(Mutant::SetAsideSealed))) {
            require(self.node(joiner.node).is_out_of(config))?;
            let is_trusting = node.has(Flaw::Planted(Mutant::SetAsideForgotten));
            require(self.node(joiner.node).was_asked_for(proposal) || is_trusting)?;
            self.tell(joiner.node, Input::Unseal);
        }
        self.tell(id, Input::SetAside);
        Some(())
    }

    fn open_view(&mut self, id: NodeId, resigns: bool) -> Option<()> {
        require(!self.node(id).is_complete())?;
        let views = View::possible(self).filter(|view| view.has(id));
        let newest = views.flat_map(|view| view.members(self)).find(|it| it.is_complete())?.clone();
        self.tell(id, if resigns { Input::Resign } else { Input::CatchUp(newest) });
        Some(())
    }

    /// Returns the members that have the write.
    fn write(&mut self, omits: Option<NodeId>) -> Option<Vec<NodeId>> {
        self.write_to(ShardIndex(0), omits)
    }

    fn write_to(&mut self, shard: ShardIndex, omits: Option<NodeId>) -> Option<Vec<NodeId>> {
        let view = View::serving(self).find(|view| (view.shard, view.omits) == (shard, omits))?;
        let members: Vec<_> = view.members(self).map(|node| node.id()).collect();
        for node in self.nodes.iter_mut().flatten().filter(|it| it.shard() == shard) {
            let is_included = members.contains(&node.id());
            if let Some(omitted) = omits.filter(|_| is_included) {
                *node = node.after(Input::Omit(omitted));
            }
            *node = node.after(Input::Write(is_included));
        }
        Some(members)
    }

    fn set_quorum(&mut self, may_omit: bool) -> Option<()> {
        let view = View::serving(self).find(|view| view.members(self).count() == NODES_MAX)?;
        require(view.members(self).all(|node| node.may_be_omitted() != may_omit))?;
        for node in self.nodes.iter_mut().flatten() {
            *node = node.after(Input::SetQuorum { may_omit });
        }
        // The entry makes the log longer than any earlier one.
        self.write(None).map(drop)
    }

    fn readmit(&mut self, id: NodeId) -> Option<()> {
        let source = self.write(Some(id))?[0];
        let (source, node) = (self.node(source).clone(), self.node(id));
        require(node.is_out_of(source.member_state()?) && node.acceptor().accepted.is_none())?;
        self.tell(id, Input::PeerStatus(source.clone()));
        self.tell(id, Input::Readmit(source));
        Some(())
    }

    /// An announcement that is in flight outlives this, because the node may be slower to notice.
    fn relink(&mut self, witness: WitnessId, node: NodeId, link: Link) -> Option<Rule> {
        self.in_flight = self.in_flight.with_report(witness, node, None);
        self.witness(witness).relink(node, link);
        self.step(witness, Wait::None)
    }

    fn disconnect(&mut self, witness: WitnessId, node: NodeId) -> Outcome {
        match *self.link(witness, node) {
            Link::Up => _ = spend(&mut self.budget.cuts)?,
            Link::HalfOpen => {}
            Link::Down => return None,
        }
        Some(self.relink(witness, node, Link::Down))
    }

    /// As `Witness::recall`.
    fn hear_catalog(&mut self, id: WitnessId) -> Option<()> {
        let newest = self.history.newest().clone();
        let witness = self.witness(id);
        require(witness.proposer.is_unsure())?;
        witness.learn(&newest);
        witness.proposer = witness.proposer.with(Proposer::vouch);
        Some(())
    }

    fn restart_witness(&mut self, id: WitnessId, disk: WitnessDisk, higher: bool) -> Option<()> {
        if disk != WitnessDisk::Intact && self.waiting.is_some_and(|it| !it.loser_runs_on) {
            require(self.nodes().all(|it| !it.is_trusted() || self.history.newest().has(it.id())))?;
        }
        // An intact disk is the milder fault, so it may be paid for with either.
        match disk == WitnessDisk::Intact && self.budget.reboots > 0 {
            true => spend(&mut self.budget.reboots)?,
            false => spend(&mut self.budget.amnesias)?,
        };
        let proposer = self.reopen(id, disk)?;
        // The step shrinks with each restart, so no nonce comes twice.
        let step = 1 + self.budget.reboots + self.budget.amnesias;
        let nonce = if higher { FIRST_NONCE + step } else { FIRST_NONCE - step };
        *self.witness(id) = Witness::new(id, nonce, proposer, self.waiting);
        self.in_flight = self.in_flight.without_reports_to(id);
        Some(())
    }

    /// As `GroupRecord::reopen`.
    fn reopen(&self, id: WitnessId, disk: WitnessDisk) -> Option<Proposer> {
        let proposer = &self.witnesses[usize::from(id.0)].proposer;
        let (config, has_decided) = match (disk, proposer.active_config()) {
            (WitnessDisk::Empty, _) | (_, None) => return Some(Proposer::default()),
            (WitnessDisk::Intact, Some(own)) => (own, proposer.to_remember().is_some()),
            (WitnessDisk::Old { index, has_decided }, Some(own)) => {
                let old = self.history.chain.get(usize::from(index))?;
                require(old.id <= own.id && (!has_decided || proposer.to_remember().is_some()))?;
                (old, has_decided)
            }
        };
        let reopen = if has_decided { Proposer::restored } else { Proposer::learned };
        Some(reopen(config.clone()))
    }

    fn restart_node(&mut self, node: NodeId, disk: NodeDisk) -> Option<()> {
        if disk == NodeDisk::Intact && self.waiting.is_some_and(|it| !it.members_restart) {
            require(!self.history.newest().has(node))?;
        }
        require(disk != NodeDisk::Old || self.node(node).has_backup())?;
        spend(match disk {
            NodeDisk::Intact => &mut self.budget.restarts,
            NodeDisk::Old => &mut self.budget.rollbacks,
            NodeDisk::Empty => &mut self.budget.wipes,
        })?;
        let lanes = self.nodes().filter(|it| it.id().shares_disk_with(node));
        let harmed = Vec::from_iter(self.harmed_lanes(node, disk));
        for lane in Vec::from_iter(lanes.map(|it| it.id())) {
            self.restart_lane(lane, if harmed.contains(&lane) { disk } else { NodeDisk::Intact });
        }
        Some(())
    }

    /// The lanes that find `disk` when `node` does.
    pub(crate) fn harmed_lanes(
        &self,
        node: NodeId,
        disk: NodeDisk,
    ) -> impl Iterator<Item = NodeId> {
        let lanes = self.nodes().filter(move |it| it.id().shares_disk_with(node));
        let harmed =
            lanes.filter(move |it| it.id() == node || (disk == NodeDisk::Old && it.has_backup()));
        harmed.map(|it| it.id())
    }

    fn restart_lane(&mut self, node: NodeId, disk: NodeDisk) {
        self.tell(node, Input::Restart(disk));
        for witness in [0, 1].map(WitnessId) {
            self.in_flight = self.in_flight.with_announcement(witness, node, None);
            if *self.link(witness, node) == Link::Up {
                *self.link(witness, node) = Link::HalfOpen;
            }
        }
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
