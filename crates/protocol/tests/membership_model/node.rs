//! A copy: the real [`Allegiance`], inside a small stand-in for `node::replica`.
//!
//! Where the replica waits for a timer or a log, this one may go ahead at any moment or never.

use std::collections::BTreeMap;

use twinsite_protocol::config::{Config, Seal};
use twinsite_protocol::ids::{Boot, NodeId};
use twinsite_protocol::layout::Seat;
use twinsite_protocol::membership::{Allegiance, Fitness, Image, Pledge, Poll, Report, Ruling};

use crate::scenario::Flaw;
use crate::shared::{Shared, memo};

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
    disk: Disk,
    /// What the disk may be rolled back to.
    backup: Option<Disk>,
    run: Run,
}

/// What a restart forgets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Run {
    boot: Boot,
    trusted: bool,
    confirmed: bool,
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
    pub(crate) fn founder(seat: Seat, first: &Config, flaw: Option<Flaw>) -> Node {
        let allegiance = Allegiance::founder(seat.node, first.clone());
        let disk = Disk { allegiance, complete: true, staged_complete: false };
        Node { seat, flaw, disk, backup: None, run: Run::new(Boot(0)) }
    }

    pub(crate) fn id(&self) -> NodeId {
        self.seat.node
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

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn testify(&self, suspects: u8) -> Report {
        let Allegiance { sworn, in_force, adopted, image, .. } = self.allegiance().clone();
        let members = self.allegiance().membership().into_iter().flat_map(|it| &it.members);
        let mates = members.map(|seat| seat.node).filter(|node| *node != self.id());
        Report {
            seat: self.seat,
            boot: self.run.boot,
            sworn,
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
            has_sole_witness: true,
            omissions: Default::default(),
            reaches_other_site: false,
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
            Input::Trust => self.run.trusted = true,
            Input::CatchUp => self.disk.complete = true,
            Input::Resign => self.pledge(Pledge::Resign),
            Input::Freeze(joiner, seal) => _ = self.run.seals.insert(*joiner, *seal),
            Input::Thaw => self.run.seals.clear(),
            Input::Seal(seal, complete) => {
                self.disk.allegiance.seal = Some(*seal);
                (self.disk.staged_complete, self.run.sealed) = (*complete, true);
            }
            Input::Write(included) => {
                self.disk.miss_write(*included);
                self.backup.iter_mut().for_each(|backup| backup.miss_write(false));
            }
            Input::Depart => self.run.departing = true,
            Input::BackUp => self.backup = Some(self.disk.clone()),
            Input::Restart(disk) => self.restart(*disk),
        }
    }

    fn pledge(&mut self, pledge: Pledge) {
        match pledge {
            Pledge::Swear(_) => self.run.answered = Poll(0),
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
            self.run.confirmed |= ruling.decides;
            self.run.answered = self.run.answered.max(ruling.poll);
            ruling.in_force.iter().for_each(|config| self.learn(config));
        }
    }

    /// As `Replica::learn` and `Copy::come_under`.
    fn learn(&mut self, config: &Config) {
        let Some(pledge) = self.allegiance().learn(config) else { return };
        let admitted = self.allegiance().is_admitted_by(config);
        if self.allegiance().image != Image::Current {
            self.run.trusted = admitted && self.run.sealed;
        }
        if admitted {
            self.disk.complete = std::mem::take(&mut self.disk.staged_complete);
            self.run.sealed = false;
        }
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

    /// As `Replica::handle_standing`, and `seek_trust` when a mate vouches or corroborates.
    fn hear_standing(&mut self, mate: &Node) {
        mate.allegiance().in_force.iter().for_each(|config| self.learn(config));
        let unvouched = self.allegiance().membership().is_some() && !self.run.trusted;
        if let Some(term) = mate.allegiance().sworn
            && Some(term) > self.allegiance().sworn
            && unvouched
        {
            self.pledge(Pledge::Swear(term));
        }
        if mate.stance().is_some() {
            self.run.met.insert(mate.id(), mate.run.boot);
        }
        let fellow = self.stance().is_some_and(|config| mate.is_member_of(config));
        let credible = mate.run.trusted || mate.seat.site != self.seat.site;
        self.run.trusted |= fellow && credible && self.may_match(mate);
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
