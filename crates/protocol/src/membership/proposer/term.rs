//! Starting a term, and finding out from the members' promises what older terms may have done. This
//! is the first phase of Paxos.
//!
//! A configuration becomes active only when all its members have accepted it, and a member that has
//! promised this term accepts nothing more from an older one. One disk may be old, and its member may
//! then have forgotten both a promise and an acceptance. A term takes four steps, in this order.
//!
//! 1. **It collects promises** until the members that have not promised are too few to form a
//!    configuration. A witness that may be replacing another needs every member.
//! 2. **It makes sure that they are final,** if it may have a rival. A member that has forgotten its
//!    promise is trusted again only after it hears from a peer, and it adopts that peer's promise.
//!    So the witness runs a health check once it has the promises, and waits for every answer. The
//!    reports then show every proposal that an older term has made active, or still could.
//! 3. **It picks the open proposal with the latest term.** A proposal belongs to the latest term in
//!    which a member accepted it. It is void if a member never accepted it. An old disk may deny what
//!    it did accept, so a denial counts only if it comes from the incarnation that was asked, or if
//!    two disks deny, or if the author knows of nothing newer and nobody has accepted the proposal again.
//!    Until the proposal is known to be void or to have been accepted by all, the witness waits.
//! 4. **It has that proposal accepted again in this term,** and only then makes it active. This is
//!    the second phase of Paxos. It makes every later term pick the same proposal in step 3.
//!
//! A term that has lost a member before it has done anything is **abandoned**, and the other members
//! go back to the witness that they had before.
//!
//! The steps do not cover a rollback of the only member of a configuration. See
//! `journal/two-faults.md` for that, and for the history that each rule prevents.

use super::{Phase, Proposer, Standing, StepContext};
use crate::membership::{Fitness, HealthCheck, Report};
use crate::mutants::{self, Mutant};
use crate::types::config::{Config, ConfigId, Term};
use crate::types::ids::{NodeId, WitnessId};
use crate::types::layout::Placement;
use crate::types::status::Rule;
use crate::util::tables::SmallVec;

impl Proposer {
    /// Whether to start a new term. A term that can decide is given up only if every member is
    /// connected, since the new term might otherwise be unable to decide.
    pub(super) fn needs_term(&self, context: &StepContext) -> bool {
        let outranked = self.term.is_none() || self.highest_term_heard(true) > self.term;
        let can_do_better = match self.hears_all(context.connected) {
            true => outranked || self.standing == Standing::Abandoned,
            false => outranked && self.phase == Phase::Preparing,
        };
        self.is_asked() && can_do_better
    }

    /// Gives up a takeover that waits for a member which is gone, if another member can do better with
    /// its last witness. That witness needs no new term, since this one has changed nothing.
    pub(super) fn abandon_if_stuck(&mut self, context: &StepContext) {
        let is_gone = |node| !(context.connected)(node);
        let is_stuck = || match mutants::active(Mutant::AbandonUsedTerm) {
            true => !self.hears_all(context.connected),
            false => {
                self.standing == Standing::Unused && self.waiting_for().into_iter().any(is_gone)
            }
        };
        let can_go_back = |node| self.present(node).is_some_and(|it| it.can_go_back);
        if self.replicas.keys().any(can_go_back) && is_stuck() {
            self.standing = Standing::Abandoned;
        }
    }

    pub(super) fn start_term(&mut self, context: &StepContext) {
        let highest = self.highest_term_heard(false).max(self.term).unwrap_or_default();
        let (witness, nonce) = (context.witness, context.nonce);
        self.term = Some(Term { counter: highest.counter.saturating_add(1), witness, nonce });
        (self.phase, self.health_check, self.epoch) = (Phase::Preparing, HealthCheck(0), 0);
        (self.deposed, self.rechecking, self.standing) = (false, None, Standing::Unused);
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
    pub(super) fn count_promises(&mut self, context: &StepContext) -> Option<Rule> {
        let active_config = self.active_config.as_ref().filter(|_| self.term.is_some())?;
        let skip = mutants::active(Mutant::SkipPromises)
            && active_config.members.iter().any(|placement| self.promise(placement.node).is_some());
        if !(skip || self.has_quorum(active_config)) {
            return None;
        }
        let to_recheck = self.to_recheck();
        if std::mem::replace(&mut self.rechecking, to_recheck) != to_recheck && to_recheck.is_some()
        {
            self.start_health_check();
        }
        let open = self.newest_open_proposal();
        let inherited = open.filter(|proposal| self.can_inherit(proposal)).cloned();
        if !self.are_promises_final() || (open.is_some() != inherited.is_some() && !skip) {
            return None;
        }
        (self.has_decided, self.standing) = (true, Standing::Used);
        self.phase = Phase::Stable;
        if self.rechecking.take() == Some(None) {
            self.phase = Phase::Checking;
            self.follow_health_check(context);
        }
        self.active_config = Some(inherited?);
        Some(Rule::Inherited)
    }

    /// What the promises show, if a health check has to confirm it.
    fn to_recheck(&self) -> Option<Option<ConfigId>> {
        let open = self.newest_open_proposal().map(|proposal| proposal.id);
        let skips_check = mutants::active(Mutant::RelyOnEarlyPromise)
            || mutants::active(Mutant::VoidOnEarlyDenial)
            || (open.is_some() && mutants::active(Mutant::InheritOnEarlyPromise));
        (self.may_have_rival() && !skips_check).then_some(open)
    }

    fn are_promises_final(&self) -> bool {
        self.rechecking == self.to_recheck() && self.members_to_answer().next().is_none()
    }

    /// Whether another witness may have been deciding while this term got its promises.
    fn may_have_rival(&self) -> bool {
        // No other witness can have a term below the first witness's first.
        let is_lowest = self.term.is_some_and(|it| (it.counter, it.witness) == (1, WitnessId(0)));
        !is_lowest && self.members_promises().any(|report| !report.has_sole_witness)
    }

    fn members_promises(&self) -> impl Iterator<Item = &Report> {
        let members = self.active_config.iter().flat_map(|config| &config.members);
        members.filter_map(|placement| self.promise(placement.node))
    }

    /// The members whose promises are not yet known to be final.
    fn members_to_answer(&self) -> impl Iterator<Item = NodeId> {
        let is_awaited =
            |it: &&Report| self.rechecking.is_some() && it.answered < self.health_check;
        self.members_promises().filter(is_awaited).map(|report| report.placement.node)
    }

    /// Whether this term can make an older term's `proposal` active now.
    fn can_inherit(&self, proposal: &Config) -> bool {
        self.was_accepted_by_all(proposal)
            && (self.members_to_reaccept(proposal).next().is_none()
                || mutants::active(Mutant::InheritUnrecorded))
    }

    /// One reacceptance proves that all had accepted, so a member that denies it has an old disk.
    /// That member resigns when it learns of the configuration.
    fn was_accepted_by_all(&self, proposal: &Config) -> bool {
        self.is_accepted_by_all(proposal)
            || (self.is_reaccepted(proposal) && !self.denials(proposal).is_empty())
    }

    /// The members that report `proposal`, and have not yet accepted it again in this term.
    fn members_to_reaccept(&self, proposal: &Config) -> impl Iterator<Item = NodeId> {
        let awaited = self.acceptances(proposal).filter(|report| report.reaccepted != self.term);
        awaited.map(|report| report.placement.node)
    }

    /// The older term's proposal that its members should now accept again, if any.
    pub(super) fn inheriting(&self) -> Option<ConfigId> {
        let active_config = self.active_config.as_ref()?;
        if self.deposed || self.phase != Phase::Preparing || !self.has_quorum(active_config) {
            return None;
        }
        let open = self.newest_open_proposal()?;
        let is_due = self.are_promises_final() && self.was_accepted_by_all(open);
        (is_due && !mutants::active(Mutant::InheritUnrecorded)).then_some(open.id)
    }

    fn is_ours(&self, proposal: &Config) -> bool {
        self.term.is_some_and(|term| term.witness == proposal.id.term.witness)
    }

    fn is_reaccepted(&self, proposal: &Config) -> bool {
        self.acceptances(proposal).any(|report| report.reaccepted.is_some())
    }

    /// The reports of the members of `proposal` that have promised this term and have accepted it.
    fn acceptances(&self, proposal: &Config) -> impl Iterator<Item = &Report> {
        let promises = proposal.members.iter().filter_map(|placement| self.promise(placement.node));
        promises.filter(|report| report.accepted_id() == Some(proposal.id))
    }

    /// The latest term in which a member is known to have accepted `proposal`.
    fn accepted_in(&self, proposal: &Config) -> Term {
        let again = self.acceptances(proposal).filter_map(|report| report.reaccepted);
        again
            .filter(|_| !mutants::active(Mutant::PreferLaterEpoch))
            .fold(proposal.id.term, Term::max)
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
        let are_enough =
            active_config.members.iter().all(|placement| self.promise(placement.node).is_some())
                || !active_config
                    .could_go_on_with(|node| !self.promise(node).is_some_and(is_reliable));
        are_enough
            && self.standing != Standing::Abandoned
            && !self.may_have_missed_a_split(active_config)
    }

    /// Whether the members that have restarted may have gone on alone under a witness that nobody has
    /// heard since. If their disks are old, a loser that is still trusted would vouch for them.
    /// So would one that has just restarted, since they may still have its last run's status. A member
    /// that is itself in touch with that witness has forgotten nothing of the kind.
    fn may_have_missed_a_split(&self, active_config: &Config) -> bool {
        let is_trusted = |node| self.promise(node).is_some_and(|it| it.fitness == Fitness::Trusted);
        let has_trusted = active_config.members.iter().any(|it| is_trusted(it.node));
        let knows_best = |report: &&Report| !has_trusted || is_trusted(report.placement.node);
        // Denials by copies that have restarted make a proposal void only if at most one disk is old.
        let is_refuted = |proposal: &Config| {
            let was_asked =
                |it: &&Report| proposal.is_proposed_to(it.placement.node, it.incarnation);
            self.denials(proposal).iter().any(was_asked)
                || (self.is_void(proposal) && mutants::active(Mutant::IgnoreDeniedProposal))
        };
        let mut proposals = self.latest_proposals();
        proposals.retain(|it| !is_refuted(it));
        proposals.extend(self.newest_open_proposal());
        proposals.retain(|_| !mutants::active(Mutant::IgnoreForgetfulJoiner));
        let may_have_gone_on = |witness: &WitnessId| {
            let is_cleared = |node| {
                self.promise(node).is_some_and(|report| match report.fitness {
                    _ if !self.is_rechecked(report) => false,
                    Fitness::Trusted => !report.may_have_been_replaced(self.members_promises()),
                    _ => report.cleared_by.contains(witness),
                })
            };
            // The proposal may have become active too, and its joiners may have gone on from there.
            let remembers = |proposal: &Config, node| {
                self.promise(node).is_some_and(|it| proposal.is_proposed_to(node, it.incarnation))
            };
            active_config.could_go_on_with(|node| !is_cleared(node))
                || proposals
                    .iter()
                    .any(|it| it.could_go_on_with(|node| !is_cleared(node) && !remembers(it, node)))
        };
        let reports = self.members_promises().filter(knows_best);
        reports.flat_map(|report| &report.unheard_witnesses).any(may_have_gone_on)
            && !mutants::active(Mutant::IgnoreFormerWitness)
    }

    /// Whether the term cannot begin to decide until some other witness has been heard.
    pub fn awaits_witness(&self) -> bool {
        let active_config = self.active_config.as_ref().filter(|_| self.phase == Phase::Preparing);
        active_config.is_some_and(|config| self.may_have_missed_a_split(config))
    }

    /// The nodes whose promises are missing, while too few have promised.
    pub fn waiting_for(&self) -> Vec<NodeId> {
        if self.decides() {
            return Vec::new();
        }
        let needed = self.active_config.iter().chain(self.newest_open_proposal());
        let mut nodes: Vec<_> = needed.flat_map(|config| &config.members).map(|s| s.node).collect();
        let is_over = self.deposed || self.standing == Standing::Abandoned;
        nodes.retain(|node| is_over || self.promise(*node).is_none());
        nodes.extend(self.members_to_answer());
        let inherited = self.newest_open_proposal().filter(|_| self.inheriting().is_some());
        nodes.extend(inherited.into_iter().flat_map(|it| self.members_to_reaccept(it)));
        nodes.sort();
        nodes.dedup();
        nodes
    }

    /// The report of `node`, if it has promised this term. A member with an empty disk may have
    /// forgotten a configuration that only it knew, so its promise counts only at a witness that
    /// has decided for the group before. One that joined without an image has forgotten nothing.
    pub(super) fn promise(&self, node: NodeId) -> Option<&Report> {
        let report = &*self.replicas.get(node)?.report;
        let member = self.active_config.as_ref().is_some_and(|config| config.has(node));
        let remembers = report.fitness != Fitness::Blank
            || (report.joined_blank
                && report.active_config_id() == self.active_config.as_ref().map(|it| it.id));
        let counts = self.has_decided || remembers || !(member || self.may_have_joined(report));
        (report.promised.is_some() && report.promised == self.term && counts).then_some(report)
    }

    /// Whether this empty copy may have been admitted, and have gone on with the other joiners and the
    /// members that have not promised. It has not if it is the run that was asked, or has had a seal:
    /// no witness seals a copy again before it has settled the admission.
    fn may_have_joined(&self, report: &Report) -> bool {
        let Some(base) = self.active_config.as_ref().filter(|_| !report.was_sealed) else {
            return false;
        };
        let node = report.placement.node;
        let members = base.members.iter().filter_map(|it| self.replicas.get(it.node));
        members.filter_map(|it| it.report.accepted.as_ref()).any(|proposal| {
            proposal.id > base.id
                && proposal.admission_of(node).is_some()
                && !proposal.is_proposed_to(node, report.incarnation)
                && proposal.could_go_on_with(|it| !base.has(it) || self.promise(it).is_none())
                && !mutants::active(Mutant::BelieveEmptyJoiner)
        })
    }

    /// The newest proposal that an older term may have made active.
    fn newest_open_proposal(&self) -> Option<&Config> {
        let open = self.latest_proposals().into_iter().filter(|it| !self.is_void(it));
        open.max_by_key(|it| (self.accepted_in(it), it.id.term, it.id.epoch))
    }

    /// The accepted proposals that no later term has superseded. Only members' acceptances count,
    /// because every term is sure to hear of those.
    fn latest_proposals(&self) -> SmallVec<&Config, 8> {
        let Some(active_config) = self.active_config.as_ref() else { return SmallVec::new() };
        let reports =
            active_config.members.iter().filter_map(|placement| self.promise(placement.node));
        let accepted: SmallVec<_, 8> = reports
            .filter_map(|report| report.accepted.as_ref())
            .filter(|proposal| proposal.id > active_config.id)
            .collect();
        // A term proposes only after it has found every older proposal void. A promotion does not
        // look, but it starts a new timeline.
        let is_superseded = |old: &Config| {
            accepted.iter().any(|new| {
                new.id.timeline == old.id.timeline && self.accepted_in(new) > self.accepted_in(old)
            })
        };
        accepted.iter().copied().filter(|it| !is_superseded(it)).collect()
    }

    /// The reports of the members of `proposal` that have promised this term without accepting it.
    fn denials(&self, proposal: &Config) -> SmallVec<&Report, 4> {
        let promises = proposal.members.iter().filter_map(|placement| self.promise(placement.node));
        promises.filter(|it| it.accepted_id() != Some(proposal.id)).collect()
    }

    /// Whether no witness has made `proposal` active, and none can.
    ///
    /// A denial proves that if it comes from the one incarnation that may accept the proposal. Any
    /// other comes from before the proposal, or may follow a rollback. It is enough only if the witness
    /// that made the proposal is this one, or has told that member that nothing newer is active. In
    /// either case no other witness must have begun to inherit the proposal.
    fn is_void(&self, proposal: &Config) -> bool {
        let is_inherited = self.is_reaccepted(proposal);
        let is_cleared = |report: &Report| {
            report.cleared_by.contains(&proposal.id.term.witness) && self.is_rechecked(report)
        };
        let may_have_forgotten = |report: &Report| {
            !proposal.is_proposed_to(report.placement.node, report.incarnation)
                && !is_cleared(report)
                && !mutants::active(Mutant::StandbyVoidsOnOneWord)
                && !mutants::active(Mutant::VoidOnEarlyDenial)
        };
        // A joiner's report may be from before its removal, and so from before the proposal.
        let is_recent = |it: &&&Report| {
            self.is_rechecked(it)
                || proposal.is_proposed_to(it.placement.node, it.incarnation)
                || (self.live(it.placement.node).is_some()
                    && it.active_config_id() == self.active_config.as_ref().map(|it| it.id))
        };
        let denials = self.denials(proposal);
        let recent = denials.iter().filter(is_recent).copied();
        let deniers = match mutants::active(Mutant::VoidOnOneDisk) {
            true => recent.count(),
            false => Report::count_disks(recent),
        };
        let suffices = |it: &&Report| self.is_ours(proposal) || !may_have_forgotten(it);
        deniers >= 2 || (!is_inherited && denials.iter().any(suffices))
    }

    /// Whether a health check renews what this copy says of its trust and of the witnesses. Only a member
    /// has to answer one, or asks the witnesses. What a joiner says of them is from before its removal.
    fn is_rechecked(&self, report: &Report) -> bool {
        self.active_config.as_ref().is_some_and(|it| it.has(report.placement.node))
            || mutants::active(Mutant::VoidOnJoinersEarlyDenial)
    }

    fn is_accepted_by_all(&self, config: &Config) -> bool {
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
