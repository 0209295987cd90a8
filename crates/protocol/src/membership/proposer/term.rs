//! Starting a term, and finding out from the members' promises what older terms may have done. This
//! is the first phase of Paxos.
//!
//! A configuration becomes active only when all its members have accepted it, and a member that has
//! promised this term accepts nothing more from an older one. The witness waits until the members
//! that have not promised are too few to form a configuration by themselves. The reports then show
//! every proposal that an older term could have made active.
//!
//! Such a proposal is void if its members' promises show that one of them never accepted it. If all
//! accepted it, this term makes it active. Until one or the other is known, the witness waits.

use super::{Phase, Proposer, StepContext};
use crate::membership::{Fitness, HealthCheck, Report};
use crate::mutants::{self, Mutant};
use crate::types::config::{Config, Term};
use crate::types::ids::NodeId;
use crate::types::layout::Placement;
use crate::types::status::Rule;

impl Proposer {
    /// Whether to start a new term. A term that can decide is given up only if every member is
    /// connected, since the new term might otherwise be unable to decide.
    pub(super) fn needs_term(&self, context: &StepContext) -> bool {
        let asked = self.replicas.values().any(|record| record.live);
        let outranked = self.term.is_none() || self.highest_term_heard(true) > self.term;
        asked && outranked && (self.phase == Phase::Preparing || self.hears_all(context.connected))
    }

    pub(super) fn start_term(&mut self, context: &StepContext) {
        let highest = self.highest_term_heard(false).max(self.term).unwrap_or_default();
        let (witness, nonce) = (context.witness, context.nonce);
        self.term = Some(Term { counter: highest.counter.saturating_add(1), witness, nonce });
        (self.phase, self.health_check, self.epoch) = (Phase::Preparing, HealthCheck(0), 0);
        self.deposed = false;
        for record in self.replicas.values_mut() {
            record.promises.clear();
        }
    }

    fn highest_term_heard(&self, live_only: bool) -> Option<Term> {
        let replicas = self.replicas.values().filter(|t| t.live || !live_only);
        let active_config = self.active_config.as_ref().map(|config| config.id.term);
        replicas.filter_map(|record| record.report.promised).chain(active_config).max()
    }

    /// Ends the `Preparing` phase if enough members have promised. If all the members of a proposal
    /// accepted it, an older term may have made it active, so this term must.
    pub(super) fn count_promises(&mut self) -> Option<Rule> {
        let active_config = self.active_config.as_ref().filter(|_| self.term.is_some())?;
        let skip = mutants::active(Mutant::SkipPromises)
            && active_config.members.iter().any(|placement| self.promise(placement.node).is_some());
        let open = self.newest_open_proposal();
        let inherited = open.filter(|proposal| self.is_accepted_by_all(proposal)).cloned();
        if !(skip || self.has_quorum(active_config) && open.is_some() == inherited.is_some()) {
            return None;
        }
        self.has_decided = true;
        self.phase = Phase::Stable;
        self.active_config = Some(inherited?);
        Some(Rule::Inherited)
    }

    /// Whether enough members have promised. A witness that lacks some promises relies on the disks
    /// of the members that did promise. If it has decided for the group before, it may count a node
    /// that has restarted, since at most one of their two disks is old.
    ///
    /// A witness that replaces another needs every promise. The other may still be running, and
    /// could go on with the member that never left it and with one old disk.
    fn has_quorum(&self, active_config: &Config) -> bool {
        let is_reliable = |report: &Report| {
            (report.fitness == Fitness::Trusted || (self.has_decided && !report.is_out()))
                && (report.has_sole_witness || mutants::active(Mutant::StandbySkipsMember))
        };
        active_config.members.iter().all(|placement| self.promise(placement.node).is_some())
            || !active_config.could_go_on_with(|node| !self.promise(node).is_some_and(is_reliable))
    }

    /// The nodes whose promises are missing, while too few have promised.
    pub fn waiting_for(&self) -> Vec<NodeId> {
        if self.decides() {
            return Vec::new();
        }
        let needed = self.active_config.iter().chain(self.newest_open_proposal());
        let mut nodes: Vec<_> = needed.flat_map(|config| &config.members).map(|s| s.node).collect();
        nodes.retain(|node| self.deposed || self.promise(*node).is_none());
        nodes.sort();
        nodes.dedup();
        nodes
    }

    /// The report of `node`, if it has promised this term. A member with an empty disk may have
    /// forgotten a configuration that only it knew, so its promise counts only at a witness that
    /// has decided for the group before.
    pub(super) fn promise(&self, node: NodeId) -> Option<&Report> {
        let report = &self.replicas.get(node)?.report;
        let member = self.active_config.as_ref().is_some_and(|config| config.has(node));
        let counts = self.has_decided || report.fitness != Fitness::Blank || !member;
        (report.promised.is_some() && report.promised == self.term && counts).then_some(report)
    }

    /// The newest proposal that an older term may have made active. Only members' acceptances
    /// count, because every term is sure to hear of those.
    fn newest_open_proposal(&self) -> Option<&Config> {
        let active_config = self.active_config.as_ref()?;
        let reports =
            active_config.members.iter().filter_map(|placement| self.promise(placement.node));
        let accepted = reports.filter_map(|report| report.accepted.as_ref());
        let open =
            accepted.filter(|proposal| proposal.id > active_config.id && !self.is_void(proposal));
        open.max_by_key(|proposal| (proposal.id.term, proposal.id.epoch))
    }

    /// Whether a member of `proposal` has promised this term without accepting it, and so never
    /// will.
    ///
    /// A copy that is not trusted may have accepted it and been rolled back. If the proposal is
    /// another witness's, that witness may still be running and have made it active, so that copy's
    /// report alone is not enough.
    fn is_void(&self, proposal: &Config) -> bool {
        let promises = proposal.members.iter().filter_map(|placement| self.promise(placement.node));
        let denials: Vec<_> = promises.filter(|it| it.accepted_id() != Some(proposal.id)).collect();
        let is_ours = self.term.is_some_and(|term| term.witness == proposal.id.term.witness);
        let may_have_forgotten = |report: &Report| {
            report.fitness != Fitness::Trusted && !mutants::active(Mutant::StandbyVoidsOnOneWord)
        };
        match denials[..] {
            [] => false,
            [only] => is_ours || !may_have_forgotten(only),
            _ => true,
        }
    }

    pub(super) fn is_accepted_by_all(&self, config: &Config) -> bool {
        let accepted = |node| self.promise(node).and_then(Report::accepted_id) == Some(config.id);
        config.members.iter().all(|placement| accepted(placement.node))
    }

    /// Whether the members other than `winners` can no longer go on under an older term. A node
    /// that was rolled back may have forgotten its promise to this term. So the removed members
    /// that have not promised in the incarnation that the winners last worked with must be too few
    /// to go on by themselves.
    pub(super) fn promises_cover(
        &self,
        winners: &[Placement],
        answered: impl Fn(&Report) -> bool,
    ) -> bool {
        let Some(active_config) = &self.active_config else { return false };
        let reports = || winners.iter().filter_map(|placement| self.present(placement.node));
        let may_be_unpromised = |node| {
            let promises = self.replicas.get(node).map_or(&[][..], |it| &it.promises);
            let mut runs_met = reports().flat_map(|it| &it.met).filter(|(met, _)| *met == node);
            winners.iter().all(|placement| placement.node != node)
                && !self.present(node).is_some_and(&answered)
                && runs_met.any(|(_, incarnation)| !promises.contains(incarnation))
        };
        mutants::active(Mutant::SkipPromises) || !active_config.could_go_on_with(may_be_unpromised)
    }
}
