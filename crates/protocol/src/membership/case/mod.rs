//! A witness's side of membership, for one group.
//!
//! A [`Case`] keeps each copy's latest [`Report`], and moves between four phases as they change:
//!
//! ```text
//!            a quorum has sworn              a member complains
//! Swearing ────────────────────────> Calm ──────────────────────> Polling
//!                                    │  ^                          │  ^
//!                a joiner is sealed, │  │ all have adopted it,     │  │ it does not
//!            or the layout has moved v  │ so it is in force        │  │ go through
//!                                   Granted <──────────────────────┘  │
//!                                      └──────────────────────────────┘
//! ```
//!
//! A new term, or news of a newer configuration, leads back to `Swearing` from anywhere. Each phase
//! has its module: [`term`], [`calm`], [`poll`] and [`grant`]. A [`promotion`] skips to `Granted`,
//! with the site's [`heirs`].

mod calm;
mod choice;
mod grant;
mod heirs;
mod poll;
mod promotion;
mod term;

pub use self::promotion::{Promotion, PromotionRefused};
use super::{Poll, Report, Ruling};
use crate::config::{Config, Reach, Term};
use crate::ids::{Boot, NodeId, WitnessId};
use crate::status::Rule;
use crate::tables::{Few, FewMap};
use crate::time::WallTime;

/// How many of a node's runs a term remembers the oaths of.
const OATHS_KEPT: usize = 8;

/// How far the log of a copy's shard is known to have got.
pub type Vouchers<'a> = &'a dyn Fn(NodeId) -> Option<Reach>;

/// What the witness knows beyond the reports.
pub struct Circumstances<'a> {
    pub witness: WitnessId,
    /// Fresh, in case a term has to be started.
    pub nonce: u32,
    pub wall: WallTime,
    pub connected: &'a dyn Fn(NodeId) -> bool,
    pub vouchers: Vouchers<'a>,
    pub patience: Patience,
}

/// How long the present poll or grant has been waiting. It affects only liveness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Patience {
    Fresh,
    /// A member that others complain of has had its head start.
    Thin,
    Spent,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    /// Waiting for oaths.
    #[default]
    Swearing,
    Calm,
    Polling,
    Granted(Config, Rule),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Testimony {
    report: Report,
    /// Whether the connection that it came on is still open.
    live: bool,
    /// The runs of this node that have sworn to the present term.
    oaths: Few<Boot>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Case {
    in_force: Option<Config>,
    /// Whether this witness has ever been able to decide for the group.
    familiar: bool,
    term: Option<Term>,
    phase: Phase,
    admissions_held: bool,
    /// Whether a member has gone to another witness, and none has turned to this one since.
    deposed: bool,
    poll: Poll,
    /// The last epoch granted in this term.
    epoch: u32,
    testimonies: FewMap<NodeId, Testimony>,
}

impl Case {
    /// Reopens a case from the witness's disk.
    pub fn remembered(in_force: Config) -> Case {
        Case { in_force: Some(in_force), familiar: true, ..Case::default() }
    }

    /// Reopens a case that this witness has only been told about.
    pub fn overheard(in_force: Config) -> Case {
        Case { in_force: Some(in_force), ..Case::default() }
    }

    /// Holds admissions back, or lets them go on. One that cannot be saved would stop the group.
    pub fn hold_admissions(&mut self, held: bool) {
        self.admissions_held = held;
    }

    pub fn in_force(&self) -> Option<&Config> {
        self.in_force.as_ref()
    }

    /// The configuration in force, once this witness has been able to decide for the group.
    pub fn to_remember(&self) -> Option<&Config> {
        self.in_force.as_ref().filter(|_| self.familiar)
    }

    /// Names the poll or grant that is being waited for, so that the caller can time it.
    pub fn awaited(&self) -> Option<(Term, Poll, u32)> {
        let waiting = matches!(self.phase, Phase::Polling | Phase::Granted(..));
        self.term.filter(|_| waiting && !self.deposed).map(|term| (term, self.poll, self.epoch))
    }

    /// Takes the word of a copy that is not asking for anything. If `config` is news, the group
    /// has gone to another witness, and what its copies once said here is no reason to call it back.
    pub fn overhear(&mut self, config: &Config) {
        if self.learn(config) {
            self.testimonies.values_mut().for_each(|testimony| testimony.live = false);
        }
    }

    /// A member says whom it is sworn to. If that is another witness, the copies that are still
    /// with us had better follow it.
    pub fn overhear_oath(&mut self, node: NodeId, sworn: Option<Term>) {
        let (Some(ours), Some(theirs)) = (self.term, sworn) else { return };
        if theirs > ours && theirs.witness != ours.witness {
            self.lose(node);
            self.deposed = true;
        }
    }

    fn learn(&mut self, config: &Config) -> bool {
        let news = Some(config.id) > self.in_force.as_ref().map(|known| known.id);
        if news {
            self.in_force = Some(config.clone());
            self.phase = Phase::Swearing;
        }
        news
    }

    pub fn hear(&mut self, node: NodeId, mut report: Report) {
        if let Some(config) = &mut report.in_force {
            self.learn(config);
            config.share_with(self.in_force.as_ref());
        }
        if let (Some(adopted), Phase::Granted(grant, _)) = (&mut report.adopted, &self.phase) {
            adopted.share_with(Some(grant));
        }
        self.deposed &= !self.in_force.as_ref().is_some_and(|config| config.has(node));
        if self.is_outdated_by(&report) {
            self.start_poll();
        }
        let old = self.testimonies.get_mut(node);
        let mut oaths = old.map(|old| std::mem::take(&mut old.oaths)).unwrap_or_default();
        if report.sworn.is_some() && report.sworn == self.term && !oaths.contains(&report.boot) {
            oaths.insert(0, report.boot);
            oaths.truncate(OATHS_KEPT);
        }
        self.testimonies.insert(node, Testimony { report, live: true, oaths });
    }

    /// The connection to `node` has closed. Its oath stands.
    pub fn lose(&mut self, node: NodeId) {
        if let Some(testimony) = self.testimonies.get_mut(node) {
            testimony.live = false;
        }
    }

    /// Goes as far as the reports allow. Returns why, if a configuration came into force.
    pub fn deliberate(&mut self, circumstances: &Circumstances) -> Option<Rule> {
        if self.deposed {
            return None;
        }
        if self.needs_term(circumstances) {
            self.start_term(circumstances);
        }
        let enacted = match &self.phase {
            Phase::Swearing => self.count_oaths(),
            Phase::Granted(..) => self.follow_grant(circumstances),
            Phase::Polling => {
                self.follow_poll(circumstances);
                None
            }
            Phase::Calm => None,
        };
        if self.phase == Phase::Calm {
            self.look_for_change(circumstances);
        }
        enacted
    }

    /// The ruling for `node`. The caller adds the voucher.
    pub fn ruling(&self, node: NodeId, connected: &dyn Fn(NodeId) -> bool) -> Option<Ruling> {
        let grant = match &self.phase {
            Phase::Granted(grant, _) if !self.deposed => Some(grant.clone()),
            _ => None,
        };
        Some(Ruling {
            term: self.term?,
            hears_all: self.hears_all(connected),
            in_force: self.in_force.clone(),
            decides: self.decides() && self.present(node).is_some(),
            poll: self.poll,
            sealing: self.sealing().into_iter().map(|(joiner, _)| joiner.node).collect(),
            convoy: self.convoy(node),
            voucher: None,
            grant,
        })
    }

    /// The copies that should be told of rulings.
    pub fn audience(&self) -> Few<NodeId, 8> {
        let seats = self.in_force.iter().flat_map(Config::seats).map(|seat| seat.node);
        let mut nodes: Few<_, 8> = seats.chain(self.testimonies.keys()).collect();
        nodes.sort();
        nodes.dedup();
        nodes
    }

    pub fn concerns(&self, node: NodeId) -> bool {
        self.testimonies.get(node).is_some()
            || self.in_force.iter().flat_map(Config::seats).any(|seat| seat.node == node)
    }

    pub fn decides(&self) -> bool {
        !self.deposed && !matches!(self.phase, Phase::Swearing | Phase::Granted(_, Rule::Promotion))
    }

    /// The report of a copy that is connected now and sworn to this term.
    fn present(&self, node: NodeId) -> Option<&Report> {
        self.live(node).filter(|report| report.sworn == self.term)
    }

    fn hears_all(&self, connected: &dyn Fn(NodeId) -> bool) -> bool {
        self.in_force.iter().flat_map(|config| &config.members).all(|seat| connected(seat.node))
    }

    fn members_present(&self) -> impl Iterator<Item = (NodeId, &Report)> {
        let members = self.in_force.iter().flat_map(|config| &config.members);
        members.filter_map(|seat| Some((seat.node, self.present(seat.node)?)))
    }
}
