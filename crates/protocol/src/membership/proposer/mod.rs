//! A witness's side of membership, for one group.
//!
//! A [`Proposer`] keeps each copy's latest [`Report`], and moves between four phases as they change:
//!
//! ```text
//!            a quorum has promised              a member complains
//! Promising ────────────────────────> Calm ──────────────────────> Polling
//!                                    │  ^                          │  ^
//!                a joiner is sealed, │  │ all have accepted it,     │  │ it does not
//!            or the layout has moved v  │ so it is active        │  │ go through
//!                                   Granted <──────────────────────┘  │
//!                                      └──────────────────────────────┘
//! ```
//!
//! A new term, or news of a newer configuration, leads back to `Preparing` from anywhere. Each phase
//! has its module: [`term`], [`stable`], [`health_check`] and [`proposal`]. A [`promotion`] skips to `Proposed`,
//! with the site's [`candidates`].

mod candidates;
mod choice;
mod health_check;
mod promotion;
mod proposal;
mod stable;
mod term;

pub use self::promotion::{Promotion, PromotionRefused};
use super::{Announcement, HealthCheck, Report};
use crate::types::config::{Config, LogPoint, Term};
use crate::types::ids::{Incarnation, NodeId, WitnessId};
use crate::types::status::Rule;
use crate::types::time::WallTime;
use crate::util::tables::{SmallMap, SmallVec};

/// How many of a node's runs a term remembers the promises of.
const PROMISES_KEPT: usize = 8;

/// How far the log of a copy's shard is known to have got.
pub type Watermarks<'a> = &'a dyn Fn(NodeId) -> Option<LogPoint>;

/// What the witness knows beyond the reports.
pub struct StepContext<'a> {
    pub witness: WitnessId,
    /// Fresh, in case a term has to be started.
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
    /// A member that others complain of has had its head start.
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

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct ReplicaRecord {
    report: Report,
    /// Whether the connection that it came on is still open.
    live: bool,
    /// The runs of this node that have promised the present term.
    promises: SmallVec<Incarnation>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Proposer {
    active_config: Option<Config>,
    /// Whether this witness has ever been able to decide for the group.
    has_decided: bool,
    term: Option<Term>,
    phase: Phase,
    admissions_held: bool,
    /// Whether a member has gone to another witness, and none has turned to this one since.
    deposed: bool,
    health_check: HealthCheck,
    /// The last epoch granted in this term.
    epoch: u32,
    replicas: SmallMap<NodeId, ReplicaRecord>,
}

impl Proposer {
    /// Reopens a case from the witness's disk.
    pub fn restored(active_config: Config) -> Proposer {
        Proposer { active_config: Some(active_config), has_decided: true, ..Proposer::default() }
    }

    /// Reopens a case that this witness has only been told about.
    pub fn learned(active_config: Config) -> Proposer {
        Proposer { active_config: Some(active_config), ..Proposer::default() }
    }

    /// Holds admissions back, or lets them go on. One that cannot be saved would stop the group.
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

    /// Takes the word of a copy that is not asking for anything. If `config` is news, the group
    /// has gone to another witness, and what its copies once said here is no reason to call it back.
    pub fn learn_config(&mut self, config: &Config) {
        if self.learn(config) {
            self.replicas.values_mut().for_each(|record| record.live = false);
        }
    }

    /// A member says whom it is promised to. If that is another witness, the copies that are still
    /// with us had better follow it.
    pub fn learn_promise(&mut self, node: NodeId, promised: Option<Term>) {
        let (Some(ours), Some(theirs)) = (self.term, promised) else { return };
        if theirs > ours && theirs.witness != ours.witness {
            self.lose(node);
            self.deposed = true;
        }
    }

    fn learn(&mut self, config: &Config) -> bool {
        let news = Some(config.id) > self.active_config.as_ref().map(|known| known.id);
        if news {
            self.active_config = Some(config.clone());
            self.phase = Phase::Preparing;
        }
        news
    }

    pub fn hear(&mut self, node: NodeId, mut report: Report) {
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
        self.replicas.insert(node, ReplicaRecord { report, live: true, promises });
    }

    /// The connection to `node` has closed. Its promise stands.
    pub fn lose(&mut self, node: NodeId) {
        if let Some(record) = self.replicas.get_mut(node) {
            record.live = false;
        }
    }

    /// Goes as far as the reports allow. Returns why, if a configuration became active.
    pub fn step(&mut self, context: &StepContext) -> Option<Rule> {
        if self.deposed {
            return None;
        }
        if self.needs_term(context) {
            self.start_term(context);
        }
        let enacted = match &self.phase {
            Phase::Preparing => self.count_promises(),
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
        enacted
    }

    /// The announcement for `node`. The caller adds the watermark.
    pub fn announcement(
        &self,
        node: NodeId,
        connected: &dyn Fn(NodeId) -> bool,
    ) -> Option<Announcement> {
        let proposal = match &self.phase {
            Phase::Proposed(proposal, _) if !self.deposed => Some(proposal.clone()),
            _ => None,
        };
        Some(Announcement {
            term: self.term?,
            hears_all: self.hears_all(connected),
            active_config: self.active_config.clone(),
            decides: self.decides() && self.present(node).is_some(),
            health_check: self.health_check,
            sealing: self.sealing().into_iter().map(|(joiner, _)| joiner.node).collect(),
            group_backlog: self.group_backlog(node),
            watermark: None,
            proposal,
        })
    }

    /// The copies that should be told of announcements.
    pub fn audience(&self) -> SmallVec<NodeId, 8> {
        let placements =
            self.active_config.iter().flat_map(Config::placements).map(|placement| placement.node);
        let mut nodes: SmallVec<_, 8> = placements.chain(self.replicas.keys()).collect();
        nodes.sort();
        nodes.dedup();
        nodes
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

    /// The report of a copy that is connected now and promised this term.
    fn present(&self, node: NodeId) -> Option<&Report> {
        self.live(node).filter(|report| report.promised == self.term)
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
