//! A copy: the real [`Acceptor`], inside a small stand-in for `node::replica`.
//!
//! Where the replica waits for a timer or a log, this one may go ahead at any moment or never.

use std::collections::{BTreeMap, BTreeSet};

use twinsite_protocol::membership::{
    Acceptor, AcceptorStep, Announcement, Fitness, HealthCheck, Image, Omissions, Report,
};
use twinsite_protocol::mutants::Mutant;
use twinsite_protocol::types::config::{Config, ConfigId, Seal, Term};
use twinsite_protocol::types::ids::{Incarnation, NodeId, ShardIndex, WitnessId};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::position::{Index, Position};

use crate::scenario::{Flaw, Scenario, slot};
use crate::shared::{Shared, memo};

/// How many of its past disks a node keeps for a random walk.
pub(crate) const PAST_MAX: u8 = 8;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Disk {
    acceptor: Acceptor,
    /// Whether the image holds every acknowledged write.
    complete: bool,
    /// How many of those it holds, if they are counted.
    length: u64,
    /// Whether it would with the staged layer.
    staged_complete: bool,
    /// Whether its log lets three of four members commit.
    may_be_omitted: bool,
    omitted: BTreeSet<NodeId>,
    former_witnesses: BTreeSet<WitnessId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Node {
    placement: Placement,
    flaw: Option<Flaw>,
    lanes: u8,
    has_standby: bool,
    asks_witnesses: bool,
    watermark_lags: bool,
    /// How many writes have been acknowledged, if they are counted.
    writes: Option<u64>,
    disk: Disk,
    /// What the disk may be rolled back to.
    backup: Option<Disk>,
    /// Its earlier disks, the latest first, if it keeps them.
    past: Option<Vec<Disk>>,
    run: Run,
}

/// What a restart forgets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Run {
    incarnation: Incarnation,
    trusted: bool,
    confirmed: bool,
    witness_has_decided: bool,
    earlier_promise: Option<Term>,
    /// The witnesses that have answered since its last promise or health check.
    heard: BTreeSet<WitnessId>,
    cleared_by: BTreeSet<WitnessId>,
    reconnected: BTreeSet<NodeId>,
    /// The peers that it has heard while they had no proposal accepted.
    heard_unbound: BTreeSet<NodeId>,
    /// Whether a witness's watermark has shown that its log is too short.
    doubtful: bool,
    shutting_down: bool,
    /// Whether it may set aside the proposal on its disk, which it has accepted in this run.
    may_set_aside: bool,
    set_aside: Option<ConfigId>,
    answered: HealthCheck,
    met: BTreeMap<NodeId, Incarnation>,
    /// As a joiner: whether the seal on its disk dates from this run.
    sealed: bool,
    /// As a source: the seals that it has stood still for.
    seals: BTreeMap<NodeId, Seal>,
}

/// What a node finds when it starts again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum NodeDisk {
    Intact,
    Old,
    Empty,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Input {
    Announcement(Shared<Announcement>),
    Accept(Shared<Announcement>),
    PeerStatus(Shared<Node>),
    /// This witness knows of no newer configuration.
    Cleared(WitnessId),
    Learn(Config),
    Doubt,
    Trust,
    /// All its peers have confirmed its configuration.
    Confirm,
    Reconnected(NodeId),
    HeardUnbound(NodeId),
    /// A view gives it the log of this member.
    CatchUp(Shared<Node>),
    /// This source gives it its image, without the witness.
    Readmit(Shared<Node>),
    /// It enters a view that omits this member.
    Omit(NodeId),
    SetQuorum {
        may_omit: bool,
    },
    Resign,
    SetAside,
    Unseal,
    Freeze(NodeId, Seal),
    Thaw,
    Seal(Seal, bool),
    /// A write is acknowledged, with or without this copy.
    Write(bool),
    Shutdown,
    BackUp,
    KeepPastDisks,
    /// The disk that it had so many changes ago becomes its backup.
    Recall(u8),
    Restart(NodeDisk),
}

impl Shared<Node> {
    pub(crate) fn after(&self, input: Input) -> Shared<Node> {
        memo((self.clone(), input), |(node, input)| node.with(|node| node.handle(input)))
    }

    /// `suspects` has a bit for each node.
    pub(crate) fn report(&self, suspects: u8) -> Shared<Report> {
        memo((self.clone(), suspects), |(node, suspects)| Shared::new(node.testify(*suspects)))
    }
}

impl Run {
    fn new(incarnation: Incarnation) -> Run {
        Run { incarnation, ..Run::default() }
    }
}

impl Node {
    pub(crate) fn founder(placement: Placement, first: &Config, scenario: &Scenario) -> Node {
        Node {
            placement,
            flaw: scenario.flaw,
            lanes: scenario.lanes,
            has_standby: scenario.witnesses > 1,
            asks_witnesses: scenario.asks_witnesses,
            watermark_lags: scenario.watermark_lags,
            writes: scenario.counts_writes.then_some(0),
            disk: Disk::new(Acceptor::founder(placement.node, first.clone())),
            backup: None,
            past: None,
            run: Run::new(Incarnation(0)),
        }
    }

    pub(crate) fn id(&self) -> NodeId {
        self.placement.node
    }

    pub(crate) fn shard(&self) -> ShardIndex {
        self.placement.shard
    }

    pub(crate) fn acceptor(&self) -> &Acceptor {
        &self.disk.acceptor
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.disk.complete
    }

    pub(crate) fn may_be_omitted(&self) -> bool {
        self.disk.may_be_omitted
    }

    /// Whether it would take part in a view of three.
    pub(crate) fn may_omit(&self) -> bool {
        let has_four =
            self.member_state().is_some_and(|config| config.has_two_a_site(self.placement.shard));
        self.may_be_omitted() || (has_four && self.has(Flaw::Planted(Mutant::OmitWithoutConsent)))
    }

    pub(crate) fn has_heard_unbound(&self, peer: NodeId) -> bool {
        self.run.heard_unbound.contains(&peer)
    }

    pub(crate) fn is_trusted(&self) -> bool {
        self.run.trusted && self.acceptor().image == Image::Current
    }

    pub(crate) fn is_doubtful(&self) -> bool {
        self.run.doubtful && !self.is_complete()
    }

    pub(crate) fn is_frozen(&self) -> bool {
        !self.run.seals.is_empty()
    }

    pub(crate) fn has_backup(&self) -> bool {
        self.backup.is_some()
    }

    pub(crate) fn backup(&self) -> Option<&Acceptor> {
        self.backup.as_ref().map(|disk| &disk.acceptor)
    }

    pub(crate) fn has_met(&self, peer: &Node) -> bool {
        peer.id() == self.id() || self.run.met.get(&peer.id()) == Some(&peer.run.incarnation)
    }

    /// The configuration that it tells its peers it is a member of.
    pub(crate) fn member_state(&self) -> Option<&Config> {
        let confirmed = self.run.confirmed || self.has(Flaw::ServeUnconfirmed);
        self.acceptor().membership().filter(|_| confirmed)
    }

    pub(crate) fn is_member_of(&self, config: &Config) -> bool {
        self.member_state().is_some_and(|ours| ours.id == config.id)
    }

    pub(crate) fn is_out_of(&self, config: &Config) -> bool {
        let known = self.acceptor().active_config.as_ref().is_some_and(|ours| ours.id == config.id);
        known && self.acceptor().image != Image::Current
    }

    /// Whether it would take part in a view. This is all that is left of the leases.
    pub(crate) fn is_ready_in(&self, config: &Config) -> bool {
        let changing = self.acceptor().accepted.is_some()
            && !self.has_set_aside()
            && !self.has(Flaw::ServeAfterAccepting);
        self.is_member_of(config) && !changing && !self.is_frozen()
    }

    /// The proposal that it could set aside, once the joiners have given up their seals.
    pub(crate) fn proposal_to_set_aside(&self) -> Option<&Config> {
        self.acceptor().accepted.as_ref().filter(|_| self.run.may_set_aside && self.is_trusted())
    }

    /// Whether `proposal` was made to this run of the node.
    pub(crate) fn was_asked_for(&self, proposal: &Config) -> bool {
        proposal.proposed_to.contains(&(self.id(), self.run.incarnation))
    }

    pub(crate) fn has_set_aside(&self) -> bool {
        self.acceptor().accepted.as_ref().is_some_and(|it| Some(it.id) == self.run.set_aside)
    }

    /// Whether its log could end as late as that of `peer`.
    pub(crate) fn may_match(&self, peer: &Node) -> bool {
        self.is_complete() || !peer.is_complete()
    }

    /// The absent copies that it is fit to catch up.
    pub(crate) fn joiners(&self) -> impl Iterator<Item = NodeId> {
        let fit = self.is_trusted() && self.acceptor().accepted.is_none() && !self.may_be_omitted();
        self.member_state().filter(|_| fit).into_iter().flat_map(|config| {
            let ours = |placement: &&Placement| config.source_of(**placement) == Some(self.id());
            config.absent.iter().filter(ours).map(|placement| placement.node)
        })
    }

    pub(crate) fn has_sealed(&self, joiner: NodeId) -> bool {
        self.run.seals.contains_key(&joiner)
    }

    /// Whether it is bound to listen to `announcement`, once it has heard it.
    pub(crate) fn heeds(&self, announcement: &Announcement) -> bool {
        self.acceptor().promised == Some(announcement.term)
    }

    pub(crate) fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// As `Replica::omissions`.
    fn omissions(&self) -> Omissions {
        let reconnected = self.run.reconnected.iter().copied().filter(|_| self.may_be_omitted());
        Omissions {
            may_be_omitted: self.may_be_omitted(),
            omitted: self.disk.omitted.iter().copied().collect(),
            reconnected: reconnected.collect(),
        }
    }

    /// As `Replica::log_end_to_offer`.
    fn log_end_to_offer(&self) -> Option<Position> {
        let is_fit = self.member_state().is_some() && !self.is_doubtful() && !self.may_be_omitted();
        (self.writes.is_some() && is_fit && !self.run.trusted)
            .then(|| Position { index: Index(self.disk.length), ..Position::default() })
    }

    fn testify(&self, suspects: u8) -> Report {
        let Acceptor { promised, active_config, accepted, reaccepted, image, .. } =
            self.acceptor().clone();
        let members =
            self.acceptor().membership().into_iter().flat_map(|it| it.members_of(self.shard()));
        let peers = members.map(|placement| placement.node).filter(|node| *node != self.id());
        Report {
            placement: self.placement,
            incarnation: self.run.incarnation,
            promised,
            active_config,
            accepted,
            reaccepted,
            fitness: match image {
                Image::Blank => Fitness::Blank,
                Image::Stale => Fitness::Stale,
                Image::Current if self.run.trusted => Fitness::Trusted,
                Image::Current => Fitness::Unvouched,
            },
            joined_blank: self.acceptor().joined_blank,
            damaged: false,
            log_point: Default::default(),
            final_log_end: None,
            offered_log_end: self.log_end_to_offer().filter(|_| suspects != 0),
            sealed: None,
            was_sealed: self.acceptor().was_sealed,
            is_founding: self.acceptor().promised.is_none(),
            answered: self.run.answered,
            suspects: peers.clone().filter(|node| suspects >> slot(*node) & 1 == 1).collect(),
            has_sole_witness: self.run.witness_has_decided || !self.has_standby,
            can_go_back: self.run.earlier_promise.is_some(),
            unheard_witnesses: self
                .disk
                .former_witnesses
                .difference(&self.run.heard)
                .copied()
                .collect(),
            cleared_by: self.run.cleared_by.iter().copied().collect(),
            omissions: self.omissions(),
            trusted_members: Default::default(),
            reaches_other_site: self.lanes > 1,
            met: peers.filter_map(|node| Some((node, *self.run.met.get(&node)?))).collect(),
            joiners: self.joiners().map(|it| (it, self.run.seals.get(&it).copied())).collect(),
            disk_shards: (0..self.lanes.into()).map(ShardIndex).collect(),
            backlog: None,
            completeness: Default::default(),
            lost: Default::default(),
            is_replaced: false,
            laps: Default::default(),
            shutting_down: self.run.shutting_down,
            clean_exit: false,
            shut_out: None,
            target: None,
        }
    }

    fn handle(&mut self, input: &Input) {
        let before = self.disk.clone();
        match input {
            Input::Announcement(announcement) => self.hear_announcement(announcement),
            Input::Accept(announcement) => self.follow_proposal(announcement),
            Input::PeerStatus(peer) => self.hear_peer_status(peer),
            Input::Cleared(witness) => {
                self.run.heard.insert(*witness);
                self.run.cleared_by.insert(*witness);
            }
            Input::Learn(config) => self.learn(config),
            Input::Doubt => self.run.doubtful = !self.watermark_lags,
            Input::Trust => self.run.trusted = true,
            Input::Confirm => self.run.confirmed = true,
            Input::Reconnected(peer) => _ = self.run.reconnected.insert(*peer),
            Input::HeardUnbound(peer) => _ = self.run.heard_unbound.insert(*peer),
            Input::CatchUp(peer) => self.take_log_of(peer),
            Input::Readmit(source) => {
                self.persist(AcceptorStep::Readmit);
                self.take_log_of(source);
                self.disk.omitted.clear();
                (self.run.confirmed, self.run.trusted) = (true, false);
            }
            Input::Omit(member) => _ = self.disk.omitted.insert(*member),
            Input::SetQuorum { may_omit } => self.disk.may_be_omitted = *may_omit,
            Input::Resign => self.persist(AcceptorStep::Resign),
            Input::SetAside => {
                self.run.set_aside = self.acceptor().accepted.as_ref().map(|it| it.id)
            }
            Input::Unseal => self.persist(AcceptorStep::Unseal),
            Input::Freeze(joiner, seal) => _ = self.run.seals.insert(*joiner, *seal),
            Input::Thaw => self.run.seals.clear(),
            Input::Seal(seal, complete) => {
                self.disk.acceptor.take_seal(*seal);
                (self.disk.staged_complete, self.run.sealed) = (*complete, true);
            }
            Input::Write(included) => {
                self.writes = self.writes.map(|count| count + 1);
                self.disk.miss_write(*included);
                self.past.iter_mut().for_each(|past| past.insert(0, before.clone()));
                let old_disks = self.backup.iter_mut().chain(self.past.iter_mut().flatten());
                old_disks.for_each(|disk| disk.miss_write(false));
            }
            Input::Shutdown => self.run.shutting_down = true,
            Input::BackUp => self.backup = Some(self.disk.clone()),
            Input::KeepPastDisks => self.past = Some(Vec::new()),
            Input::Recall(age) => {
                self.backup = self.past.iter().flatten().nth(usize::from(*age)).cloned();
            }
            Input::Restart(disk) => self.restart(*disk),
        }
        if self.disk.complete {
            self.disk.length = self.writes.unwrap_or(0);
        }
        if let Some(past) = &mut self.past {
            if self.disk != before && !matches!(input, Input::Write(_)) {
                past.insert(0, before);
            }
            past.dedup();
            past.truncate(PAST_MAX.into());
        }
    }

    fn take_log_of(&mut self, peer: &Node) {
        (self.disk.complete, self.disk.may_be_omitted) =
            (peer.is_complete(), peer.may_be_omitted());
        self.disk.length = peer.disk.length;
        self.disk.omitted.extend(peer.disk.omitted.iter().filter(|it| **it != self.placement.node));
    }

    fn persist(&mut self, step: AcceptorStep) {
        match step {
            AcceptorStep::Promise(term) => {
                (self.run.answered, self.run.earlier_promise) = (HealthCheck(0), None);
                // As `Replica::follow_promise`.
                self.run.confirmed &= self.run.trusted
                    || !self.has_standby
                    || twinsite_protocol::mutants::active(Mutant::KeepOldConfirmation);
                if self.acceptor().promised.is_none_or(|last| last.witness != term.witness) {
                    self.run.witness_has_decided = false;
                    self.run.heard.clear();
                    let former = self.acceptor().promised.filter(|_| self.asks_witnesses);
                    self.disk.former_witnesses.extend(former.map(|term| term.witness));
                }
            }
            _ => self.run.seals.clear(),
        }
        self.disk.acceptor.apply(&step);
    }

    /// As `ProposerClient::hear`.
    fn hear_announcement(&mut self, announcement: &Announcement) {
        let lapse = self.has(Flaw::FollowOlderTerm) && !self.heeds(announcement);
        if let Some(step) = self.acceptor().answer(announcement) {
            let earlier = self.acceptor().promise_before(announcement.term, self.is_trusted());
            self.persist(step);
            self.run.earlier_promise = earlier;
        } else if let Some(step) = self.acceptor().go_back(announcement, self.run.earlier_promise) {
            self.persist(step);
        } else if lapse {
            self.persist(AcceptorStep::Promise(announcement.term));
        }
        if self.heeds(announcement) {
            self.run.confirmed |= announcement.decides;
            self.run.earlier_promise.take_if(|_| announcement.decides);
            self.run.witness_has_decided |= announcement.decides && self.has_standby;
            if announcement.health_check > self.run.answered {
                self.run.answered = announcement.health_check;
                self.run.reconnected.clear();
                self.run.heard.clear();
            }
            if announcement.decides && self.is_trusted() {
                self.disk.former_witnesses.clear();
            }
            announcement.active_config.iter().for_each(|config| self.learn(config));
        }
    }

    /// As `Replica::learn` and `Copy::come_under`.
    fn learn(&mut self, config: &Config) {
        let Some(step) = self.acceptor().learn(config) else { return };
        let admitted = self.acceptor().is_admitted_by(config);
        if self.acceptor().image != Image::Current {
            self.run.trusted = admitted && self.run.sealed;
        }
        if admitted {
            self.disk.complete = std::mem::take(&mut self.disk.staged_complete);
            self.run.sealed = false;
        }
        self.persist(step);
        (self.run.may_set_aside, self.run.set_aside) = (false, None);
        self.disk.omitted.clear();
        self.disk.may_be_omitted &= config.has_two_a_site(self.placement.shard) && !admitted;
    }

    /// As `Replica::follow_proposal`.
    fn follow_proposal(&mut self, announcement: &Announcement) {
        let proposal = self.acceptor().proposal_to_accept(announcement, self.run.incarnation);
        let base = self.acceptor().active_config.clone();
        let Some((proposal, base)) = proposal.zip(base.as_ref()) else {
            return;
        };
        let stood_still = (base.absent.iter())
            .filter(|placement| {
                proposal.has(placement.node) && base.source_of(**placement) == Some(self.id())
            })
            .all(|placement| {
                self.run.seals.get(&placement.node).copied()
                    == proposal.admission_of(placement.node)
            });
        let is_allowed = self.omissions().allow(base, proposal, self.placement.shard);
        if is_allowed && (stood_still || self.has(Flaw::AdmitAfterThaw)) {
            let is_first = self.acceptor().accepted.is_none()
                || self.has(Flaw::Planted(Mutant::SetAsideSecond));
            self.run.may_set_aside = is_first
                && self.acceptor().membership().is_some()
                && base.may_outlast(proposal, self.placement.shard);
            self.persist(AcceptorStep::Accept(proposal.clone()));
        }
    }

    /// As `Replica::handle_peer_status`, `forget_omissions`, and `seek_trust` when one peer is enough.
    fn hear_peer_status(&mut self, peer: &Node) {
        peer.acceptor().active_config.iter().for_each(|config| self.learn(config));
        let unvouched = self.acceptor().membership().is_some() && !self.run.trusted;
        if let Some(term) = peer.acceptor().promised
            && Some(term) > self.acceptor().promised
            && unvouched
        {
            self.persist(AcceptorStep::Promise(term));
        }
        if peer.member_state().is_some() {
            self.run.met.insert(peer.id(), peer.run.incarnation);
        }
        let fellow = self.member_state().is_some_and(|config| peer.is_member_of(config));
        let corroborates = !self.may_be_omitted()
            && (peer.placement.site != self.placement.site
                || self.has(Flaw::Planted(Mutant::TrustSibling)));
        let credible = (!peer.may_be_omitted() && (peer.run.trusted || corroborates))
            || (peer.run.trusted && self.has(Flaw::Planted(Mutant::TrustOmitted)));
        if fellow && peer.may_match(self) {
            self.disk.omitted.remove(&peer.id());
        }
        self.run.trusted |= fellow && credible && self.may_match(peer);
    }

    fn restart(&mut self, disk: NodeDisk) {
        match disk {
            NodeDisk::Intact => {}
            NodeDisk::Old => self.disk = self.backup.take().expect("a backup was made"),
            NodeDisk::Empty => self.disk = Disk::new(Acceptor::blank(self.id())),
        }
        self.run = Run::new(Incarnation(self.run.incarnation.0 + 1));
        self.run.trusted = self.has(Flaw::TrustOwnDisk);
    }
}

impl Disk {
    fn new(acceptor: Acceptor) -> Disk {
        Disk {
            complete: acceptor.image == Image::Current,
            acceptor,
            length: 0,
            staged_complete: false,
            may_be_omitted: false,
            omitted: BTreeSet::new(),
            former_witnesses: BTreeSet::new(),
        }
    }

    fn miss_write(&mut self, in_image: bool) {
        self.complete &= in_image;
        self.staged_complete = false;
    }
}
