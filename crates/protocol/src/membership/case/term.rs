//! Starting a term, and finding out from the members' oaths what older terms may have done.
//!
//! A configuration comes into force only when all its members have adopted it, and one of those was
//! a member of the one before. So once every member has sworn to adopt nothing more from an older
//! term, their reports show the only grant that such a term could still have put in force.

use super::{Case, Circumstances, Phase};
use crate::config::{Config, Term};
use crate::ids::NodeId;
use crate::layout::Seat;
use crate::membership::{Fitness, Poll, Report};
use crate::sabotage::{self, Bug};
use crate::status::Rule;

impl Case {
    /// A term that can decide is not given up for one that cannot.
    pub(super) fn needs_term(&self, circumstances: &Circumstances) -> bool {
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

    fn highest_term_heard(&self, live_only: bool) -> Option<Term> {
        let testimonies = self.testimonies.values().filter(|t| t.live || !live_only);
        let in_force = self.in_force.as_ref().map(|config| config.id.term);
        testimonies.filter_map(|testimony| testimony.report.sworn).chain(in_force).max()
    }

    /// If all its members adopted the newest grant, an older term may have put it in force, so we
    /// must. If one did not, it has now sworn never to, and the grant is dead.
    pub(super) fn count_oaths(&mut self) -> Option<Rule> {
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

    /// A member's empty disk may have forgotten a configuration that only it knew, so its oath is taken
    /// only by a witness with a memory of its own.
    pub(super) fn oath(&self, node: NodeId) -> Option<&Report> {
        let report = &self.testimonies.get(node)?.report;
        let member = self.in_force.as_ref().is_some_and(|config| config.has(node));
        let counts = self.familiar || report.fitness != Fitness::Blank || !member;
        (report.sworn.is_some() && report.sworn == self.term && counts).then_some(report)
    }

    /// Only members' adoptions count, because every term is sure to hear of those.
    fn newest_adopted(&self) -> Option<&Config> {
        let in_force = self.in_force.as_ref()?;
        let reports = in_force.members.iter().filter_map(|seat| self.oath(seat.node));
        let adopted = reports.filter_map(|report| report.adopted.as_ref());
        let newer = adopted.filter(|config| config.id > in_force.id);
        newer.max_by_key(|config| (config.id.term, config.id.epoch))
    }

    pub(super) fn is_adopted_by_all(&self, config: &Config) -> bool {
        let adopted = |node| self.oath(node).and_then(Report::adopted_id) == Some(config.id);
        config.members.iter().all(|seat| adopted(seat.node))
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
                    || self.testimonies.get(*node).is_some_and(|t| t.oaths.contains(boot))
            })
    }
}
