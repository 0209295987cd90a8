//! A copy: the real [`Allegiance`], inside a small stand-in for `node::replica`.
//!
//! Where the replica waits for a timer or a log, this one may go ahead at any moment or never.

use std::collections::BTreeMap;
use std::rc::Rc;

use twinsite_protocol::config::{Config, ConfigId, Seal, Term};
use twinsite_protocol::ids::{Boot, NodeId};
use twinsite_protocol::layout::Seat;
use twinsite_protocol::membership::{
    Allegiance, Fitness, Image, Pledge, Poll, Report, Ruling, Takeover,
};

use crate::scenario::{Flaw, Scenario};
use crate::shared::{Shared, memo};

/// How many of its past disks a node keeps in a walk.
pub(crate) const PAST_MAX: u8 = 10;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Disk {
    allegiance: Allegiance,
    /// Whether the image holds every acknowledged write.
    complete: bool,
    /// Whether it would with the staged layer.
    staged_complete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Node {
    seat: Seat,
    flaw: Option<Flaw>,
    has_standby: bool,
    disk: Disk,
    /// What the disk may be rolled back to.
    backup: Option<Disk>,
    /// In a walk: its disk before each of its last few pledges and writes, the newest first.
    past: Option<Rc<Vec<Disk>>>,
    run: Run,
}

/// What a restart forgets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Run {
    boot: Boot,
    trusted: bool,
    confirmed: bool,
    /// Whether a witness has confirmed it, and so given it the commit watermark.
    has_voucher: bool,
    /// A configuration in which a mate's log was no newer than its own, and whether that mate was
    /// trusted. It is kept until it can be acted on, by which time the mate may have moved on.
    evidence: Option<(ConfigId, bool)>,
    takeover: Takeover,
    /// As in `Petition`. It is set only if there is a standby, since it makes no other difference.
    witness_has_decided: bool,
    /// Whether a witness's voucher has shown that its log is too short.
    doubtful: bool,
    departing: bool,
    answered: Poll,
    met: BTreeMap<NodeId, Boot>,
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
    Ruling(Shared<Ruling>),
    Adopt(Shared<Ruling>),
    Standing(Shared<Node>),
    Doubt,
    Trust,
    CatchUp,
    Resign,
    Freeze(NodeId, Seal),
    Thaw,
    Seal(Seal, bool),
    /// A write is acknowledged, with or without this copy.
    Write(bool),
    Depart,
    BackUp,
    KeepPast,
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
    fn new(boot: Boot) -> Run {
        Run { boot, ..Run::default() }
    }
}

impl Node {
    pub(crate) fn founder(seat: Seat, first: &Config, scenario: &Scenario) -> Node {
        let (flaw, has_standby) = (scenario.flaw, scenario.witnesses > 1);
        let allegiance = Allegiance::founder(seat.node, first.clone());
        let disk = Disk { allegiance, complete: true, staged_complete: false };
        Node { seat, flaw, has_standby, disk, backup: None, past: None, run: Run::new(Boot(0)) }
    }

    pub(crate) fn id(&self) -> NodeId {
        self.seat.node
    }

    pub(crate) fn seat(&self) -> Seat {
        self.seat
    }

    pub(crate) fn takeover(&self) -> Takeover {
        self.run.takeover
    }

    pub(crate) fn has_voucher(&self) -> bool {
        self.run.has_voucher
    }

    /// As `Petition::needs_member`. Whether it can reach a witness is left open.
    pub(crate) fn may_turn_to_member(&self) -> bool {
        (self.run.confirmed || self.allegiance().sworn.is_some_and(Term::is_a_members))
            && self.allegiance().in_force.as_ref().is_some_and(Config::has_spare_member)
    }

    pub(crate) fn allegiance(&self) -> &Allegiance {
        &self.disk.allegiance
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.disk.complete
    }

    pub(crate) fn is_trusted(&self) -> bool {
        self.run.trusted && self.allegiance().image == Image::Current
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

    pub(crate) fn backup(&self) -> Option<&Allegiance> {
        self.backup.as_ref().map(|disk| &disk.allegiance)
    }

    pub(crate) fn has_met(&self, mate: &Node) -> bool {
        mate.id() == self.id() || self.run.met.get(&mate.id()) == Some(&mate.run.boot)
    }

    /// The configuration that it tells its mates it is a member of.
    pub(crate) fn stance(&self) -> Option<&Config> {
        let confirmed = self.run.confirmed || self.has(Flaw::ServeUnconfirmed);
        self.allegiance().membership().filter(|_| confirmed)
    }

    pub(crate) fn is_member_of(&self, config: &Config) -> bool {
        self.stance().is_some_and(|ours| ours.id == config.id)
    }

    pub(crate) fn is_out_of(&self, config: &Config) -> bool {
        let known = self.allegiance().in_force.as_ref().is_some_and(|ours| ours.id == config.id);
        known && self.allegiance().image != Image::Current
    }

    /// Whether it would take part in a view. This is all that is left of the leases.
    pub(crate) fn is_ready_in(&self, config: &Config) -> bool {
        let changing = self.allegiance().adopted.is_some() && !self.has(Flaw::ServeAfterAdopting);
        self.is_member_of(config) && !changing && !self.is_frozen()
    }

    /// Whether its log could end as late as that of `mate`.
    pub(crate) fn may_match(&self, mate: &Node) -> bool {
        self.is_complete() || !mate.is_complete()
    }

    /// The absent copies that it is fit to catch up.
    pub(crate) fn joiners(&self) -> impl Iterator<Item = NodeId> {
        let fit = self.is_trusted() && self.allegiance().adopted.is_none();
        self.stance().filter(|_| fit).into_iter().flat_map(|config| {
            let ours = |seat: &&Seat| config.source_of(**seat) == Some(self.id());
            config.absent.iter().filter(ours).map(|seat| seat.node)
        })
    }

    pub(crate) fn has_sealed(&self, joiner: NodeId) -> bool {
        self.run.seals.contains_key(&joiner)
    }

    /// Whether it is bound to listen to `ruling`, once it has heard it.
    pub(crate) fn heeds(&self, ruling: &Ruling) -> bool {
        self.allegiance().sworn == Some(ruling.term)
    }

    pub(crate) fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn testify(&self, suspects: u8) -> Report {
        let Allegiance { sworn, in_force, adopted, image, .. } = self.allegiance().clone();
        let members = self.allegiance().membership().into_iter().flat_map(|it| &it.members);
        let members = members.filter(|seat| seat.shard == self.seat.shard);
        let mates = members.map(|seat| seat.node).filter(|node| *node != self.id());
        Report {
            seat: self.seat,
            boot: self.run.boot,
            sworn,
            takeover: self.run.takeover,
            has_sole_witness: self.run.witness_has_decided || !self.has_standby,
            in_force,
            adopted,
            fitness: match image {
                Image::Blank => Fitness::Blank,
                Image::Stale => Fitness::Stale,
                Image::Current if self.run.trusted => Fitness::Trusted,
                Image::Current => Fitness::Unvouched,
            },
            damaged: false,
            reach: Default::default(),
            sealed: None,
            answered: self.run.answered,
            suspects: mates.clone().filter(|node| suspects >> node.0 & 1 == 1).collect(),
            reaches_other_site: true,
            met: mates.filter_map(|node| Some((node, *self.run.met.get(&node)?))).collect(),
            joiners: self.joiners().map(|it| (it, self.run.seals.get(&it).copied())).collect(),
            backlog: None,
            departing: self.run.departing,
            harmless: false,
            wish: None,
        }
    }

    fn handle(&mut self, input: &Input) {
        match input {
            Input::Ruling(ruling) => self.hear_ruling(ruling),
            Input::Adopt(ruling) => self.follow_grant(ruling),
            Input::Standing(mate) => self.hear_standing(mate),
            Input::Doubt => self.run.doubtful = true,
            Input::Trust => (self.run.trusted, self.run.evidence) = (true, None),
            Input::CatchUp => self.disk.complete = true,
            Input::Resign => self.pledge(Pledge::Resign),
            Input::Freeze(joiner, seal) => _ = self.run.seals.insert(*joiner, *seal),
            Input::Thaw => self.run.seals.clear(),
            Input::Seal(seal, complete) => {
                self.disk.allegiance.seal = Some(*seal);
                (self.disk.staged_complete, self.run.sealed) = (*complete, true);
            }
            Input::Write(included) => {
                if *included {
                    self.remember();
                }
                self.past.iter_mut().flat_map(Rc::make_mut).for_each(|disk| disk.miss_write(false));
                self.disk.miss_write(*included);
                self.backup.iter_mut().for_each(|backup| backup.miss_write(false));
            }
            Input::Depart => self.run.departing = true,
            Input::BackUp => self.backup = Some(self.disk.clone()),
            Input::KeepPast => self.past = Some(Rc::default()),
            Input::Recall(age) => {
                self.backup =
                    self.past.iter().flat_map(|past| past.iter()).nth(usize::from(*age)).cloned()
            }
            Input::Restart(disk) => self.restart(*disk),
        }
    }

    fn remember(&mut self) {
        if let Some(past) = self.past.as_mut().map(Rc::make_mut) {
            past.retain(|disk| disk.allegiance != self.disk.allegiance);
            past.insert(0, self.disk.clone());
            past.truncate(PAST_MAX.into());
        }
    }

    fn pledge(&mut self, pledge: Pledge) {
        self.remember();
        match pledge {
            Pledge::Swear(term) => {
                self.run.answered = Poll(0);
                self.run.witness_has_decided &= !self.allegiance().is_change_of_witness(term);
                self.run.takeover = self.run.takeover.after_oath(term);
            }
            _ => self.run.seals.clear(),
        }
        self.disk.allegiance.apply(&pledge);
    }

    /// As `Petition::hear`.
    fn hear_ruling(&mut self, ruling: &Ruling) {
        let lapse = self.has(Flaw::FollowOlderTerm) && !self.heeds(ruling);
        if let Some(oath) = self.allegiance().swear(ruling) {
            self.pledge(oath);
        } else if lapse {
            self.pledge(Pledge::Swear(ruling.term));
        }
        if self.heeds(ruling) {
            self.run.answered = self.run.answered.max(ruling.poll);
            let confirms = self.allegiance().is_confirmed_by(ruling);
            if confirms {
                self.run.confirmed = true;
                match ruling.term.is_a_members() {
                    true => self.run.takeover = Takeover::Complete(self.allegiance().witness_term),
                    false => {
                        self.run.has_voucher = true;
                        self.run.witness_has_decided = self.has_standby;
                    }
                }
            }
            ruling.in_force.iter().for_each(|config| self.learn(config, confirms));
            self.seek_trust();
        }
    }

    /// As `Replica::learn` and `Copy::come_under`.
    fn learn(&mut self, config: &Config, is_confirmed: bool) {
        let Some(pledge) = self.allegiance().learn(config) else { return };
        let admitted = self.allegiance().is_admitted_by(config);
        if self.allegiance().image != Image::Current {
            self.run.trusted = admitted && self.run.sealed;
        }
        if admitted {
            self.disk.complete = std::mem::take(&mut self.disk.staged_complete);
            self.run.sealed = false;
        }
        if self.allegiance().needs_confirmation_of(config) && !is_confirmed {
            self.run.confirmed = false;
        }
        self.run.evidence = None;
        self.pledge(pledge);
    }

    /// As `Replica::follow_grant`.
    fn follow_grant(&mut self, ruling: &Ruling) {
        let grant = self.allegiance().grant_to_adopt(ruling);
        let Some((grant, base)) = grant.zip(self.allegiance().in_force.as_ref()) else { return };
        let stood_still = (base.absent.iter())
            .filter(|seat| grant.has(seat.node) && base.source_of(**seat) == Some(self.id()))
            .all(|seat| self.run.seals.get(&seat.node).copied() == grant.admission_of(seat.node));
        if stood_still || self.has(Flaw::AdmitAfterThaw) {
            self.pledge(Pledge::Adopt(grant.clone()));
        }
    }

    /// As `Replica::handle_standing`.
    fn hear_standing(&mut self, mate: &Node) {
        mate.allegiance().in_force.iter().for_each(|config| self.learn(config, false));
        let unvouched = !self.is_trusted();
        if let Some(term) = mate.allegiance().sworn
            && Some(term) > self.allegiance().sworn
            && unvouched
        {
            self.pledge(Pledge::Swear(term));
        }
        if mate.stance().is_some() {
            self.run.met.insert(mate.id(), mate.run.boot);
        }
        let shared = self.allegiance().membership().filter(|config| mate.is_member_of(config));
        if let Some(config) = shared.filter(|_| self.may_match(mate)) {
            self.run.evidence = self.run.evidence.max(Some((config.id, mate.run.trusted)));
        }
        self.seek_trust();
    }

    /// As `Replica::seek_trust`, when a mate vouches or corroborates. The real code asks more of a
    /// sibling, and of both logs that they meet the watermark, so this trusts at least as often.
    fn seek_trust(&mut self) {
        if let Some((_, mate_was_trusted)) = self.run.evidence.filter(|_| self.stance().is_some()) {
            self.run.trusted |= mate_was_trusted || self.run.has_voucher;
        }
        self.run.evidence.take_if(|_| self.run.trusted);
    }

    fn restart(&mut self, disk: NodeDisk) {
        match disk {
            NodeDisk::Intact => {}
            NodeDisk::Old => self.disk = self.backup.take().expect("a backup was made"),
            NodeDisk::Empty => {
                let allegiance = Allegiance::blank(self.id());
                self.disk = Disk { allegiance, complete: false, staged_complete: false };
            }
        }
        self.run = Run::new(Boot(self.run.boot.0 + 1));
        self.run.trusted = self.has(Flaw::TrustOwnDisk);
    }
}

impl Disk {
    fn miss_write(&mut self, in_image: bool) {
        self.complete &= in_image;
        self.staged_complete = false;
    }
}
