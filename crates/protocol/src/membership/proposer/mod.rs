//! A witness's side of membership, for one group: the Paxos proposer.
//!
//! A [`Proposer`] keeps each copy's latest [`Report`], and moves between four phases as they
//! change:
//!
//! ```text
//!            a quorum has promised             a member complains
//! Preparing ───────────────────────> Stable ──────────────────────> Checking
//!                                     │  ^                           │  ^
//!                 a joiner is sealed, │  │ all have accepted it,     │  │ the proposal
//!           or the layout has changed v  │ so it is active           │  │ fails
//!                                   Proposed <───────────────────────┘  │
//!                                       └───────────────────────────────┘
//! ```
//!
//! A term that may replace another witness's runs a health check before it leaves `Preparing`.
//! A health check that finds nothing to propose returns to `Stable`. A new term, or news of a newer
//! configuration, leads back to `Preparing` from any phase.
//!
//! `Preparing` is implemented in [`term`], `Stable` in [`stable`], `Checking` in [`health_check`]
//! and `Proposed` in [`proposal`]. [`choice`] picks the members to keep after a health check. A
//! [`promotion`] goes straight to `Proposed`, with the site's [`candidates`]. No term starts before
//! the witness has [`assurance`]. The [`lanes`] of one disk are kept together.

mod assurance;
mod candidates;
mod choice;
mod health_check;
mod lanes;
mod promotion;
mod proposal;
mod stable;
mod term;

use self::assurance::Assurance;
pub(crate) use self::assurance::Voucher;
pub use self::promotion::{Preview, Promotion, PromotionRefused};
use super::{Announcement, DiskTrust, Fitness, GroupBacklog, HealthCheck, Report};
use crate::mutants::{self, Mutant};
use crate::types::config::{Config, ConfigId, LogPoint, Term};
use crate::types::ids::{Incarnation, NodeId, WitnessId};
use crate::types::status::Rule;
use crate::types::time::WallTime;
use crate::util::tables::{SmallMap, SmallVec};

/// For how many of a node's incarnations the proposer remembers a promise of the present term.
const PROMISES_KEPT: usize = 8;

/// Looks up a node's watermark: how far the log of its shard is known to have been committed.
pub type Watermarks<'a> = &'a dyn Fn(NodeId) -> Option<LogPoint>;

/// The inputs to one step of a [`Proposer`], other than the reports.
pub struct StepContext<'a> {
    pub witness: WitnessId,
    /// A fresh random number, used if the step has to start a term.
    pub nonce: u32,
    pub wall: WallTime,
    pub connected: &'a dyn Fn(NodeId) -> bool,
    pub watermarks: Watermarks<'a>,
    pub timeout: Timeout,
}

/// How long the present health check or proposal has been waiting. It affects only liveness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timeout {
    None,
    /// The short wait for a member that others suspect has passed.
    Grace,
    Expired,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    /// Waiting for promises.
    #[default]
    Preparing,
    Stable,
    Checking,
    Proposed(Config, Rule),
}

/// Whether anything may depend on the promises that the present term has been given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Standing {
    /// The term has decided nothing, and has neither made a proposal nor heard of one.
    #[default]
    Unused,
    Used,
    Abandoned,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct ReplicaRecord {
    /// It is boxed, so that a search for one copy does not stride over the reports of the others.
    report: Box<Report>,
    /// Whether the report stands: its connection is open, and it has not been withdrawn.
    live: bool,
    /// The incarnations of this node that have promised the present term.
    promises: SmallVec<Incarnation>,
}

/// A witness's state machine for the membership of one group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Proposer {
    active_config: Option<Config>,
    /// Whether this witness has ever been able to decide for the group.
    has_decided: bool,
    assurance: Assurance,
    term: Option<Term>,
    standing: Standing,
    phase: Phase,
    admissions_held: bool,
    /// Whether a member has promised another witness a higher term, and no member has reported to
    /// this witness since.
    deposed: bool,
    /// Set while `Preparing` waits for the answers to `health_check`. It holds the proposal that the
    /// promises showed when that check began, if any.
    rechecking: Option<Option<ConfigId>>,
    health_check: HealthCheck,
    /// The epoch of the last configuration proposed in this term.
    epoch: u32,
    replicas: SmallMap<NodeId, ReplicaRecord>,
}

/// Makes the announcement for one copy after another.
pub(crate) struct Announcer<'a> {
    proposer: &'a Proposer,
    group_backlog: Option<GroupBacklog>,
    announcement: Announcement,
}

impl Announcer<'_> {
    pub(crate) fn address(&mut self, node: NodeId) -> &Announcement {
        let Announcer { proposer, group_backlog, announcement } = self;
        let is_member = || proposer.active_config.as_ref().is_some_and(|it| it.has(node));
        announcement.decides = proposer.decides() && proposer.present(node).is_some();
        announcement.group_backlog = group_backlog.filter(|_| is_member());
        announcement.lost = proposer.lost_sectors_for(node);
        announcement.laps = proposer.laps_for(node);
        announcement.disk_trust = proposer.disk_trust(node);
        announcement
    }
}

impl Proposer {
    /// A proposer for a group that this witness has decided for before, according to its disk.
    pub fn restored(active_config: Config) -> Proposer {
        Proposer { active_config: Some(active_config), has_decided: true, ..Proposer::default() }
    }

    /// A proposer for a group that this witness has only been told about.
    pub fn learned(active_config: Config) -> Proposer {
        Proposer { active_config: Some(active_config), ..Proposer::default() }
    }

    /// Holds admissions back, or lets them go on. An admission that the witness cannot save would
    /// stop the group.
    pub fn hold_admissions(&mut self, held: bool) {
        self.admissions_held = held;
    }

    pub fn active_config(&self) -> Option<&Config> {
        self.active_config.as_ref()
    }

    /// The active configuration, once this witness has been able to decide for the group.
    pub fn to_remember(&self) -> Option<&Config> {
        self.active_config.as_ref().filter(|_| self.has_decided)
    }

    /// Names the health check or proposal that is being waited for, so that the caller can time it.
    pub fn awaited(&self) -> Option<(Term, HealthCheck, u32)> {
        let waiting = matches!(self.phase, Phase::Checking | Phase::Proposed(..));
        self.term
            .filter(|_| waiting && !self.deposed)
            .map(|term| (term, self.health_check, self.epoch))
    }

    /// Names the health check that a proposal may follow, if one is under way.
    pub(crate) fn checking(&self) -> Option<(Term, HealthCheck)> {
        self.term.filter(|_| self.phase == Phase::Checking).map(|term| (term, self.health_check))
    }

    /// Takes in a configuration that a member sends to every witness. If `config` is news, another
    /// witness now decides for the group, so the reports held here must not start a term that takes
    /// it back.
    pub fn learn_config(&mut self, config: &Config) {
        if self.learn(config) {
            self.replicas.values_mut().for_each(|record| record.live = false);
        }
    }

    /// Notes the term that a member has promised. If that is a higher term of another witness, this
    /// one stops deciding, so that the remaining copies turn to the other too. A member that has
    /// reported the same promise here has turned from that witness, and will not report it again.
    pub fn learn_promise(&mut self, node: NodeId, promised: Option<Term>) {
        let (Some(ours), Some(theirs)) = (self.term, promised) else { return };
        let has_turned_here = self.live(node).is_some_and(|it| it.promised == promised)
            && !mutants::active(Mutant::StayDeposed);
        if theirs > ours && theirs.witness != ours.witness && !has_turned_here {
            self.lose(node);
            let members = self.active_config.iter().flat_map(|config| &config.members);
            let mut reports = members.filter_map(|placement| self.live(placement.node));
            // Had such a report come after this news, it would have ended the deposition.
            self.deposed |= !reports.any(|it| it.promised == promised);
        }
    }

    /// Takes in that `config` has been active, and returns whether that is news.
    pub(crate) fn learn(&mut self, config: &Config) -> bool {
        let news = Some(config.id) > self.active_config.as_ref().map(|known| known.id);
        if news {
            self.active_config = Some(config.clone());
            self.phase = Phase::Preparing;
        }
        news
    }

    pub fn hear(&mut self, node: NodeId, report: impl Into<Box<Report>>) {
        let mut report = report.into();
        if let Some(config) = &mut report.active_config {
            self.learn(config);
            config.share_with(self.active_config.as_ref());
        }
        if let (Some(accepted), Phase::Proposed(proposal, _)) = (&mut report.accepted, &self.phase)
        {
            accepted.share_with(Some(proposal));
        }
        self.deposed &= !self.active_config.as_ref().is_some_and(|config| config.has(node));
        if self.is_outdated_by(&report) {
            self.start_health_check();
        }
        let old = self.replicas.get_mut(node);
        let mut promises = old.map(|old| std::mem::take(&mut old.promises)).unwrap_or_default();
        if report.promised.is_some()
            && report.promised == self.term
            && !promises.contains(&report.incarnation)
        {
            promises.insert(0, report.incarnation);
            promises.truncate(PROMISES_KEPT);
        }
        if self.standing == Standing::Unused
            && report.accepted.is_some()
            && report.promised == self.term
        {
            self.standing = Standing::Used;
        }
        let voucher = Voucher::of(&report);
        self.replicas.insert(node, ReplicaRecord { report, live: true, promises });
        self.note_voucher(node, voucher);
    }

    /// Called before `node` is told what is active. An acceptance from an earlier connection no longer
    /// counts, since the node may have forgotten it, and will take the answer for final.
    pub fn forget_old_acceptance(&mut self, node: NodeId) {
        if let Some(ReplicaRecord { report, live: false, .. }) = self.replicas.get_mut(node)
            && report.accepted.is_some()
            && !mutants::active(Mutant::KeepOldAcceptance)
        {
            report.promised = None;
        }
    }

    /// Notes that the connection to `node` has closed, or that it has withdrawn its report. The
    /// node's promise still counts.
    pub fn lose(&mut self, node: NodeId) {
        if let Some(record) = self.replicas.get_mut(node) {
            record.live = false;
        }
    }

    /// Advances as far as the reports allow. If a configuration became active, returns why it was
    /// chosen.
    pub fn step(&mut self, context: &StepContext) -> Option<Rule> {
        if !self.seek_assurance() || self.deposed {
            return None;
        }
        if self.needs_term(context) {
            self.start_term(context);
        }
        let enacted = match &self.phase {
            Phase::Preparing => self.count_promises(context),
            Phase::Proposed(..) => self.follow_proposal(context),
            Phase::Checking => {
                self.follow_health_check(context);
                None
            }
            Phase::Stable => None,
        };
        if self.phase == Phase::Stable {
            self.look_for_change(context);
        }
        self.abandon_if_stuck(context);
        enacted
    }

    /// The announcement for `node`. The caller adds the watermark.
    pub fn announcement(
        &self,
        node: NodeId,
        connected: &dyn Fn(NodeId) -> bool,
    ) -> Option<Announcement> {
        let mut announcer = self.announcer(connected)?;
        Some(announcer.address(node).clone())
    }

    /// Works out once what the announcements to all the copies have in common.
    pub(crate) fn announcer(&self, connected: &dyn Fn(NodeId) -> bool) -> Option<Announcer<'_>> {
        let proposal = match &self.phase {
            Phase::Proposed(proposal, _) if !self.deposed => Some(proposal.clone()),
            _ => None,
        };
        let announcement = Announcement {
            term: self.term?,
            hears_all: self.hears_all(connected) && self.is_asked(),
            active_config: self.active_config.clone(),
            decides: false,
            is_abandoned: self.standing == Standing::Abandoned,
            health_check: self.health_check,
            sealing: self.sealing().into_iter().map(|(joiner, _)| joiner.node).collect(),
            group_backlog: None,
            lost: None,
            laps: SmallVec::new(),
            disk_trust: DiskTrust::Unknown,
            watermark: None,
            tail_limit: None,
            inherits: self.inheriting(),
            proposal,
        };
        Some(Announcer { proposer: self, group_backlog: self.group_backlog(), announcement })
    }

    /// The copies that should be sent announcements.
    pub fn audience(&self) -> SmallVec<NodeId, 8> {
        let placements =
            self.active_config.iter().flat_map(Config::placements).map(|placement| placement.node);
        let mut nodes: SmallVec<_, 8> = placements.chain(self.replicas.keys()).collect();
        nodes.sort();
        nodes.dedup();
        nodes
    }

    /// The configurations that the next report of `node` is likely to name.
    pub(crate) fn configs_for(&self, node: NodeId) -> impl Iterator<Item = &Config> {
        let reported = self.replicas.get(node).into_iter().flat_map(|it| it.report.configs());
        reported.chain(&self.active_config)
    }

    /// What the last report of `node` had promised, unless that report no longer stands.
    pub(crate) fn promise_of(&self, node: NodeId) -> Option<Term> {
        self.live(node)?.promised
    }

    pub(crate) fn hears_a_trusted_copy(&self) -> bool {
        self.replicas.values().any(|it| it.live && it.report.fitness == Fitness::Trusted)
    }

    pub fn concerns(&self, node: NodeId) -> bool {
        self.replicas.get(node).is_some()
            || self
                .active_config
                .iter()
                .flat_map(Config::placements)
                .any(|placement| placement.node == node)
    }

    pub fn decides(&self) -> bool {
        !self.deposed
            && !matches!(self.phase, Phase::Preparing | Phase::Proposed(_, Rule::Promotion))
    }

    /// The report of `node`, if it is connected now and has promised this term.
    fn present(&self, node: NodeId) -> Option<&Report> {
        self.live(node).filter(|report| report.promised == self.term)
    }

    fn is_asked(&self) -> bool {
        self.replicas.values().any(|record| record.live)
    }

    fn hears_all(&self, connected: &dyn Fn(NodeId) -> bool) -> bool {
        self.active_config
            .iter()
            .flat_map(|config| &config.members)
            .all(|placement| connected(placement.node))
    }

    fn members_present(&self) -> impl Iterator<Item = (NodeId, &Report)> {
        let members = self.active_config.iter().flat_map(|config| &config.members);
        members.filter_map(|placement| Some((placement.node, self.present(placement.node)?)))
    }
}
