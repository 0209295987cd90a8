//! A witness's side of membership, for one group.

use std::collections::BTreeMap;

use super::choice::{self, Choice};
use super::{Fitness, Poll, Report, Ruling};
use crate::config::{Config, ConfigId, Seal, Term};
use crate::ids::{Boot, NodeId, WitnessId};
use crate::layout::Seat;
use crate::sabotage::{self, Bug};
use crate::status::Rule;
use crate::tables::Few;
use crate::time::WallTime;

/// How many of a node's runs a term remembers the oaths of.
const OATHS_KEPT: usize = 8;

/// What the witness knows beyond the reports.
pub struct Circumstances<'a> {
    pub witness: WitnessId,
    /// Fresh, in case a term has to be started.
    pub nonce: u32,
    pub wall: WallTime,
    pub connected: &'a dyn Fn(NodeId) -> bool,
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
pub(super) enum Phase {
    /// Waiting for oaths.
    #[default]
    Swearing,
    Calm,
    Polling,
    Granted(Config, Rule),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Testimony {
    pub(super) report: Report,
    /// Whether the connection that it came on is still open.
    pub(super) live: bool,
    /// The runs of this node that have sworn to the present term.
    oaths: Few<Boot>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Case {
    pub(super) in_force: Option<Config>,
    /// Whether this witness has ever been able to decide for the group.
    familiar: bool,
    pub(super) term: Option<Term>,
    pub(super) phase: Phase,
    admissions_held: bool,
    /// Whether a member has gone to another witness, and none has turned to this one since.
    deposed: bool,
    poll: Poll,
    /// The last epoch granted in this term.
    epoch: u32,
    pub(super) testimonies: BTreeMap<NodeId, Box<Testimony>>,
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

    pub fn hear(&mut self, node: NodeId, report: Report) {
        if let Some(config) = &report.in_force {
            self.learn(config);
        }
        self.deposed &= !self.in_force.as_ref().is_some_and(|config| config.has(node));
        let mut oaths = self.testimonies.remove(&node).map(|old| old.oaths).unwrap_or_default();
        if report.sworn.is_some() && report.sworn == self.term && !oaths.contains(&report.boot) {
            oaths.insert(0, report.boot);
            oaths.truncate(OATHS_KEPT);
        }
        self.testimonies.insert(node, Box::new(Testimony { report, live: true, oaths }));
    }

    /// The connection to `node` has closed. Its oath stands.
    pub fn lose(&mut self, node: NodeId) {
        if let Some(testimony) = self.testimonies.get_mut(&node) {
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
            voucher: None,
            grant,
        })
    }

    /// The copies that should be told of rulings.
    pub fn audience(&self) -> Few<NodeId, 8> {
        let seats = self.in_force.iter().flat_map(Config::seats).map(|seat| seat.node);
        let mut nodes: Few<_, 8> = seats.chain(self.testimonies.keys().copied()).collect();
        nodes.sort();
        nodes.dedup();
        nodes
    }

    pub fn concerns(&self, node: NodeId) -> bool {
        self.testimonies.contains_key(&node)
            || self.in_force.iter().flat_map(Config::seats).any(|seat| seat.node == node)
    }

    pub fn decides(&self) -> bool {
        !self.deposed && !matches!(self.phase, Phase::Swearing | Phase::Granted(_, Rule::Promotion))
    }

    /// The nodes whose oaths are missing.
    pub fn waiting_for(&self) -> Vec<NodeId> {
        if self.decides() {
            return Vec::new();
        }
        let needed = self.in_force.iter().chain(self.newest_adopted());
        let mut nodes: Vec<_> = needed.flat_map(|config| &config.members).map(|s| s.node).collect();
        nodes.retain(|node| self.deposed || self.oath(*node).is_none());
        nodes.sort();
        nodes.dedup();
        nodes
    }

    /// The report of a copy that is connected now and sworn to this term.
    pub(super) fn present(&self, node: NodeId) -> Option<&Report> {
        let testimony = self.testimonies.get(&node).filter(|testimony| testimony.live)?;
        Some(&testimony.report).filter(|report| report.sworn == self.term)
    }

    /// A member's empty disk may have forgotten a configuration that only it knew, so its oath is taken
    /// only by a witness with a memory of its own.
    fn oath(&self, node: NodeId) -> Option<&Report> {
        let report = &self.testimonies.get(&node)?.report;
        let member = self.in_force.as_ref().is_some_and(|config| config.has(node));
        let counts = self.familiar || report.fitness != Fitness::Blank || !member;
        (report.sworn.is_some() && report.sworn == self.term && counts).then_some(report)
    }

    fn hears_all(&self, connected: &dyn Fn(NodeId) -> bool) -> bool {
        self.in_force.iter().flat_map(|config| &config.members).all(|seat| connected(seat.node))
    }

    fn highest_term_heard(&self, live_only: bool) -> Option<Term> {
        let testimonies = self.testimonies.values().filter(|t| t.live || !live_only);
        let in_force = self.in_force.as_ref().map(|config| config.id.term);
        testimonies.filter_map(|testimony| testimony.report.sworn).chain(in_force).max()
    }

    /// A term that can decide is not given up for one that cannot.
    fn needs_term(&self, circumstances: &Circumstances) -> bool {
        let asked = self.testimonies.values().any(|testimony| testimony.live);
        let outranked = self.term.is_none() || self.highest_term_heard(true) > self.term;
        asked
            && outranked
            && (self.phase == Phase::Swearing || self.hears_all(circumstances.connected))
    }

    pub(super) fn start_term(&mut self, circumstances: &Circumstances) {
        let highest = self.highest_term_heard(false).max(self.term).unwrap_or_default();
        let (witness, nonce) = (circumstances.witness, circumstances.nonce);
        self.term = Some(Term { counter: highest.counter.saturating_add(1), witness, nonce });
        (self.phase, self.poll, self.epoch) = (Phase::Swearing, Poll(0), 0);
        self.deposed = false;
        for testimony in self.testimonies.values_mut() {
            testimony.oaths.clear();
        }
    }

    /// Only members' adoptions count, because every term is sure to hear of those.
    fn newest_adopted(&self) -> Option<&Config> {
        let in_force = self.in_force.as_ref()?;
        let reports = in_force.members.iter().filter_map(|seat| self.oath(seat.node));
        let adopted = reports.filter_map(|report| report.adopted.as_ref());
        let newer = adopted.filter(|config| config.id > in_force.id);
        newer.max_by_key(|config| (config.id.term, config.id.epoch))
    }

    fn is_adopted_by_all(&self, config: &Config) -> bool {
        let adopted = |node| self.oath(node).and_then(Report::adopted_id) == Some(config.id);
        config.members.iter().all(|seat| adopted(seat.node))
    }

    /// If all its members adopted the newest grant, an older term may have put it in force, so we
    /// must. If one did not, it has now sworn never to, and the grant is dead.
    fn count_oaths(&mut self) -> Option<Rule> {
        let in_force = self.in_force.as_ref()?;
        let skip = sabotage::active(Bug::SkipOaths)
            && in_force.members.iter().any(|seat| self.oath(seat.node).is_some());
        if self.term.is_none() || !(self.waiting_for().is_empty() || skip) {
            return None;
        }
        self.familiar = true;
        self.phase = Phase::Calm;
        let inherited = self.newest_adopted().filter(|config| self.is_adopted_by_all(config))?;
        self.in_force = Some(inherited.clone());
        Some(Rule::Inherited)
    }

    fn follow_grant(&mut self, circumstances: &Circumstances) -> Option<Rule> {
        let Phase::Granted(grant, rule) = &self.phase else { return None };
        let rule = *rule;
        if self.is_adopted_by_all(grant) {
            self.in_force = Some(grant.clone());
            (self.phase, self.familiar) = (Phase::Calm, true);
            return Some(rule);
        }
        let gone = |node| match self.present(node) {
            Some(report) => self.has_backed_out(node, report, grant),
            None => rule != Rule::Promotion || !(circumstances.connected)(node),
        };
        if circumstances.patience == Patience::Spent || grant.members.iter().any(|s| gone(s.node)) {
            match rule {
                Rule::Promotion => self.phase = Phase::Swearing,
                _ => self.start_poll(),
            }
        }
        None
    }

    /// Whether a member will never adopt `grant`: its disk has turned out to be old, or it is a
    /// source that has not stood still since the seal.
    fn has_backed_out(&self, node: NodeId, report: &Report, grant: &Config) -> bool {
        let Some(base) = self.in_force.as_ref().filter(|base| base.id.era == grant.id.era) else {
            return false;
        };
        let mut joiners = grant.joiners_of(node, base);
        report.adopted_id() != Some(grant.id)
            && ((base.has(node) && report.is_out())
                || joiners.any(|j| !report.joiners.contains(&(j, grant.admission_of(j)))))
    }

    fn start_poll(&mut self) {
        self.poll.0 += 1;
        self.phase = Phase::Polling;
    }

    fn look_for_change(&mut self, circumstances: &Circumstances) {
        if self.is_troubled() {
            // A poll costs every member a disk write, so none is held that could not help.
            if self.choose(|_| true).is_some_and(|choice| self.is_worth_granting(&choice)) {
                self.start_poll();
            }
            return;
        }
        let sealed = self.sealing().into_iter().map(|(seat, seal)| Some((seat, seal?)));
        let (Some(base), Some(sealed)) = (&self.in_force, sealed.collect::<Option<Vec<_>>>())
        else {
            return;
        };
        let next = match sealed.is_empty() {
            false => Some((base.admitting(&sealed), Rule::Admission)),
            true => self.rearrangement(base),
        };
        if let Some((config, rule)) = next {
            self.grant(config, rule, circumstances);
        }
    }

    /// A step towards the layout, if every member is well and has the same one.
    fn rearrangement(&self, base: &Config) -> Option<(Config, Rule)> {
        let wish = self.present(base.members.first()?.node)?.wish.as_ref()?;
        let current = |node| self.present(node).filter(|it| it.in_force_id() == Some(base.id));
        let agrees = |it: &Report| it.fitness == Fitness::Trusted && it.wish.as_ref() == Some(wish);
        let agreed = base.members.iter().all(|seat| current(seat.node).is_some_and(agrees));
        let founds = |seat, it: &Report| it.seat == seat && it.fitness == Fitness::Blank;
        let founder =
            |seat: Seat| current(seat.node).is_some_and(|it| founds(seat, it) && it.is_sociable());
        wish.next_step(base, founder).filter(|_| agreed && !self.admissions_held)
    }

    fn members_present(&self) -> impl Iterator<Item = (NodeId, &Report)> {
        let members = self.in_force.iter().flat_map(|config| &config.members);
        members.filter_map(|seat| Some((seat.node, self.present(seat.node)?)))
    }

    fn is_troubled(&self) -> bool {
        let Some(in_force) = &self.in_force else { return false };
        self.members_present().any(|(_, report)| {
            report.in_force_id() == Some(in_force.id)
                && (report.is_out() || !report.is_sociable() || report.adopted.is_some())
        })
    }

    /// A member that adopted a dead grant is stuck until a newer one is in force.
    fn is_worth_granting(&self, choice: &Choice) -> bool {
        choice.rule != Rule::Reissue || self.members_present().any(|(_, r)| r.adopted.is_some())
    }

    fn follow_poll(&mut self, circumstances: &Circumstances) {
        let answered = |report: &Report| report.answered == self.poll;
        let suspected =
            |node| self.members_present().any(|(_, r)| answered(r) && r.suspects.contains(&node));
        let excused = |node| match circumstances.patience {
            Patience::Fresh => false,
            Patience::Thin => suspected(node),
            Patience::Spent => true,
        };
        let mut members = self.in_force.iter().flat_map(|config| &config.members).map(|s| s.node);
        let awaited = |node| (circumstances.connected)(node) && !excused(node);
        if members.any(|node| !self.present(node).is_some_and(answered) && awaited(node)) {
            return;
        }
        let choice = self.choose(answered).filter(|choice| {
            self.is_troubled()
                && self.is_worth_granting(choice)
                && self.oaths_cover(&choice.members, answered)
        });
        match (choice, &self.in_force) {
            (Some(choice), Some(base)) => {
                let mut kept = base.keeping(choice.members);
                // An image that was rolled back does not go with those of the other shards.
                let sharded = base.members.iter().any(|seat| seat.shard != base.members[0].shard);
                let knows = |report: &Report| report.in_force_id() == Some(base.id);
                let unfit = |node| {
                    base.has(node) && self.oath(node).is_some_and(|it| knows(it) && it.is_out())
                };
                kept.fallback.retain(|node| !(sharded && unfit(*node)));
                self.grant(kept, choice.rule, circumstances);
            }
            // Waiting out the poll keeps a hopeless case from being polled without pause.
            _ if self.is_troubled() && circumstances.patience == Patience::Fresh => {}
            _ => self.phase = Phase::Calm,
        }
    }

    fn choose(&self, counts: impl Fn(&Report) -> bool) -> Option<Choice> {
        let in_force = self.in_force.as_ref()?;
        let current = |report: &&Report| report.in_force_id() == Some(in_force.id);
        choice::choose(in_force, |node| self.present(node).filter(current).filter(|r| counts(r)))
    }

    /// A node that was rolled back may have forgotten its oath to us and be working with an older
    /// term. So whoever is removed must have sworn in the run that the winners last worked with.
    pub(super) fn oaths_cover(&self, winners: &[Seat], answered: impl Fn(&Report) -> bool) -> bool {
        let kept = |node| winners.iter().any(|seat| seat.node == node);
        let reports = winners.iter().filter_map(|seat| self.present(seat.node));
        sabotage::active(Bug::SkipOaths)
            || reports.flat_map(|report| &report.met).all(|(node, boot)| {
                kept(*node)
                    || self.present(*node).is_some_and(&answered)
                    || self.testimonies.get(node).is_some_and(|t| t.oaths.contains(boot))
            })
    }

    /// The joiners that could be admitted together, with the seals that they have so far.
    fn sealing(&self) -> Vec<(Seat, Option<Seal>)> {
        let Some(in_force) = self.in_force.as_ref() else {
            return Vec::new();
        };
        let open = matches!(self.phase, Phase::Calm | Phase::Granted(_, Rule::Admission))
            && !self.admissions_held
            && !(self.phase == Phase::Calm && self.is_troubled());
        let current = |(_, report): &(NodeId, &Report)| report.in_force_id() == Some(in_force.id);
        if !open || self.members_present().filter(current).count() < in_force.members.len() {
            return Vec::new();
        }
        let offers = self.members_present().flat_map(|(source, report)| {
            report.joiners.iter().filter_map(move |(joiner, seal)| {
                let seat = self.present(*joiner).filter(|it| it.is_sociable())?.seat;
                let fed = !in_force.has(*joiner) && in_force.source_of(seat) == Some(source);
                fed.then_some((seat, *seal))
            })
        });
        choice::admissible(in_force, offers.collect())
    }

    pub(super) fn grant(&mut self, mut config: Config, rule: Rule, circumstances: &Circumstances) {
        self.epoch += 1;
        let term = self.term.expect("a grant without a term");
        config.id = ConfigId { era: config.id.era, term, epoch: self.epoch };
        config.exposed_since =
            config.sole_site().map(|_| config.exposed_since.unwrap_or(circumstances.wall));
        self.phase = Phase::Granted(config, rule);
    }
}
