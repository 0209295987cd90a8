//! Starting a term, and finding out from the members' oaths what older terms may have done.
//!
//! A configuration comes into force only when all its members have adopted it. So once enough
//! members have sworn to adopt nothing more from an older term that the rest could not have gone on by
//! themselves, their reports show every grant that such a term could still have put in force.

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

    /// Ends the swearing if it can. If all its members adopted a grant, an older term may have put it
    /// in force, so this one must.
    pub(super) fn count_oaths(&mut self) -> Option<Rule> {
        let in_force = self.in_force.as_ref().filter(|_| self.term.is_some())?;
        let skip = sabotage::active(Bug::SkipOaths)
            && in_force.members.iter().any(|seat| self.oath(seat.node).is_some());
        let open = self.newest_open_grant();
        let inherited = open.filter(|grant| self.is_adopted_by_all(grant)).cloned();
        if !(skip || self.has_quorum(in_force) && open.is_some() == inherited.is_some()) {
            return None;
        }
        self.familiar = true;
        self.phase = Phase::Calm;
        self.in_force = Some(inherited?);
        Some(Rule::Inherited)
    }

    /// A witness that lacks some oaths relies on the memories of those that it has. One that has
    /// a memory of its own may count a node that has restarted, as only one of the two can be old.
    ///
    /// A witness that replaces another needs every oath. The other may still be running, and could go
    /// on with the member that never left it and with one old disk.
    fn has_quorum(&self, in_force: &Config) -> bool {
        let is_reliable = |report: &Report| {
            (report.fitness == Fitness::Trusted || (self.familiar && !report.is_out()))
                && (report.has_sole_witness || sabotage::active(Bug::StandbySkipsMember))
        };
        in_force.members.iter().all(|seat| self.oath(seat.node).is_some())
            || !in_force.could_go_on_with(|node| !self.oath(node).is_some_and(is_reliable))
    }

    /// The nodes whose oaths are missing, while too few have sworn.
    pub fn waiting_for(&self) -> Vec<NodeId> {
        if self.decides() {
            return Vec::new();
        }
        let needed = self.in_force.iter().chain(self.newest_open_grant());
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

    /// The newest grant that an older term may have put in force. Only members' adoptions count,
    /// because every term is sure to hear of those.
    fn newest_open_grant(&self) -> Option<&Config> {
        let in_force = self.in_force.as_ref()?;
        let reports = in_force.members.iter().filter_map(|seat| self.oath(seat.node));
        let adopted = reports.filter_map(|report| report.adopted.as_ref());
        let open = adopted.filter(|grant| grant.id > in_force.id && !self.is_void(grant));
        open.max_by_key(|grant| (grant.id.term, grant.id.epoch))
    }

    /// Whether one of its members has sworn without adopting `grant`, and so never will.
    ///
    /// A copy that is not trusted may have adopted it and been rolled back. If the grant is another
    /// witness's, that witness may be running with it in force, so that copy's word alone is not enough.
    fn is_void(&self, grant: &Config) -> bool {
        let oaths = grant.members.iter().filter_map(|seat| self.oath(seat.node));
        let denials: Vec<_> = oaths.filter(|it| it.adopted_id() != Some(grant.id)).collect();
        let is_ours = self.term.is_some_and(|term| term.witness == grant.id.term.witness);
        let may_have_forgotten = |report: &Report| {
            report.fitness != Fitness::Trusted && !sabotage::active(Bug::StandbyVoidsOnOneWord)
        };
        match denials[..] {
            [] => false,
            [only] => is_ours || !may_have_forgotten(only),
            _ => true,
        }
    }

    pub(super) fn is_adopted_by_all(&self, config: &Config) -> bool {
        let adopted = |node| self.oath(node).and_then(Report::adopted_id) == Some(config.id);
        config.members.iter().all(|seat| adopted(seat.node))
    }

    /// A node that was rolled back may have forgotten its oath to us and be working with an older
    /// term. So those who are removed, and have not sworn in the run that the winners last worked
    /// with, must be too few to go on by themselves.
    pub(super) fn oaths_cover(&self, winners: &[Seat], answered: impl Fn(&Report) -> bool) -> bool {
        let Some(in_force) = &self.in_force else { return false };
        let reports = || winners.iter().filter_map(|seat| self.present(seat.node));
        let may_be_unsworn = |node| {
            let oaths = self.testimonies.get(node).map_or(&[][..], |it| &it.oaths);
            let mut runs_met = reports().flat_map(|it| &it.met).filter(|(met, _)| *met == node);
            winners.iter().all(|seat| seat.node != node)
                && !self.present(node).is_some_and(&answered)
                && runs_met.any(|(_, boot)| !oaths.contains(boot))
        };
        sabotage::active(Bug::SkipOaths) || !in_force.could_go_on_with(may_be_unsworn)
    }
}
