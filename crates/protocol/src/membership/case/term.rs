//! Starting a term, and finding out from the members' oaths what older terms may have done.
//!
//! A configuration comes into force only when all its members have adopted it. So once enough
//! members have sworn to adopt nothing more from an older term that the rest could not have gone on by
//! themselves, their reports show every grant that such a term could still have put in force.

use super::{Case, Circumstances, OATHS_KEPT, Phase, Testimony};
use crate::config::{Config, ProposerId, Term};
use crate::ids::NodeId;
use crate::layout::Seat;
use crate::membership::{Fitness, Poll, Report, Takeover};
use crate::sabotage::{self, Bug};
use crate::status::Rule;

impl Case {
    /// A term that can decide is not given up for one that cannot.
    pub(super) fn needs_term(&self, circumstances: &Circumstances) -> bool {
        let asked = self.testimonies.values().any(|testimony| testimony.live);
        let outranked = self.term.is_none() || self.highest_term_heard(true) > self.term;
        let worthwhile = || match circumstances.proposer {
            // Each oath that it takes is one less for the witness, should that return.
            ProposerId::Member(_) => self.is_quorum_for_member(|node| self.live(node)),
            ProposerId::Witness(_) => {
                self.phase == Phase::Swearing
                    || self.hears_all(circumstances.connected)
                    || self.was_taken_over()
            }
        };
        asked && outranked && worthwhile()
    }

    /// Whether members have left for a member's term, so that too few are left for this one.
    fn was_taken_over(&self) -> bool {
        let Some(in_force) = &self.in_force else { return false };
        let mut sworn = in_force.members.iter().filter_map(|seat| self.live(seat.node)?.sworn);
        sworn.any(|term| Some(term) > self.term && term.is_a_members())
            && !in_force.could_go_on_with(|node| self.present(node).is_some())
    }

    pub(super) fn start_term(&mut self, circumstances: &Circumstances) {
        let highest = self.highest_term_heard(false).max(self.term).unwrap_or_default();
        let (proposer, nonce) = (circumstances.proposer, circumstances.nonce);
        // Only a witness's term is ever returned to.
        let had_decided =
            std::mem::take(&mut self.has_decided) || sabotage::active(Bug::ReturnFromUndecidedTerm);
        let ended = self.term.filter(|term| had_decided && !term.is_a_members());
        self.previous_term = ended.or(self.previous_term);
        self.term = Some(Term { counter: highest.counter.saturating_add(1), proposer, nonce });
        (self.phase, self.poll, self.epoch) = (Phase::Swearing, Poll(0), 0);
        self.deposed = false;
        for testimony in self.testimonies.values_mut() {
            let oaths = std::mem::take(&mut testimony.oaths);
            if ended.is_some() {
                testimony.previous_oaths.retain(|boot| !oaths.contains(boot));
                testimony.previous_oaths.insert_many(0, oaths);
                testimony.previous_oaths.truncate(OATHS_KEPT);
            }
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
        let in_force = self.in_force.as_ref()?;
        let skip = sabotage::active(Bug::SkipOaths)
            && in_force.members.iter().any(|seat| self.oath(seat.node).is_some());
        let has_quorum = match self.term?.proposer {
            ProposerId::Member(_) => {
                self.is_quorum_for_member(|node| self.oath(node)) && !self.has_open_witness_grant()
            }
            ProposerId::Witness(_) => self.has_quorum_for_witness(in_force),
        };
        let open = self.newest_open_grant();
        let inherited = open.filter(|grant| self.is_adopted_by_all(grant)).cloned();
        if !(skip || has_quorum && open.is_some() == inherited.is_some()) {
            return None;
        }
        (self.familiar, self.has_decided) = (true, true);
        self.phase = Phase::Calm;
        self.in_force = Some(inherited?);
        Some(Rule::Inherited)
    }

    /// A witness that lacks some oaths relies on the memories of those that it has. One that has
    /// a memory of its own may count a node that has restarted, as only one of the two can be old.
    ///
    /// A witness that replaces another needs every oath. The other may still be running, and could go
    /// on with the member that never left it and with one old disk.
    fn has_quorum_for_witness(&self, in_force: &Config) -> bool {
        let is_reliable = |report: &Report| {
            (report.fitness == Fitness::Trusted || (self.familiar && !report.is_out()))
                && (report.has_sole_witness || sabotage::active(Bug::StandbySkipsMember))
        };
        let has_returned = |node| self.oath(node).is_some_and(|report| self.has_returned(report));
        in_force.members.iter().all(|seat| self.oath(seat.node).is_some())
            || !in_force.could_go_on_with(|node| !self.oath(node).is_some_and(is_reliable))
            || in_force.could_go_on_with(has_returned)
            || in_force.could_go_on_with(|node| self.continues_previous_term(node))
    }

    /// Notes which runs are trusted in a witness's term that has had its quorum.
    pub(super) fn note_trusted_runs(&mut self) {
        let term = self.term.filter(|term| self.has_decided && !term.is_a_members());
        for Testimony { report, was_trusted, .. } in self.testimonies.values_mut() {
            let is_trusted =
                report.fitness == Fitness::Trusted || sabotage::active(Bug::ContinueUntrusted);
            *was_trusted |= is_trusted && term.is_some() && report.sworn == term;
        }
    }

    /// Whether the present run of `node` was trusted in a term of this run that had its quorum, and no
    /// other witness has had its oath since. Its oath alone is not enough, as an old disk may give that
    /// after the members have decided. If such nodes could go on by themselves, then any quorum in
    /// between contained one of them, however often the members have taken over.
    fn continues_previous_term(&self, node: NodeId) -> bool {
        self.oath(node).zip(self.testimonies.get(node)).is_some_and(|(report, testimony)| {
            (testimony.was_trusted && report.has_sole_witness)
                || sabotage::active(Bug::ContinueForgottenTerm)
        })
    }

    /// Whether a copy went from this run's last term to a member's, and straight back. If so, no other
    /// witness has had a quorum meanwhile, and the copy has heard of whatever the members decided.
    fn has_returned(&self, report: &Report) -> bool {
        let Takeover::Ending(left) = report.takeover else { return false };
        (left.is_some() && left == self.previous_term) || sabotage::active(Bug::ReturnFromAnyTerm)
    }

    /// Only a witness may settle a witness's grant. If a member's term voided it, a node could forget
    /// its oath and let the witness put it in force after all. If a member's term put it in force, as
    /// few as two disks would record that, and none of them the witness's.
    fn has_open_witness_grant(&self) -> bool {
        self.newer_adoptions().any(|grant| !grant.id.term.is_a_members())
            && !sabotage::active(Bug::MemberSettlesWitnessGrant)
    }

    /// A member has no memory of its own, so it counts only the nodes that are trusted. It does
    /// without a member's oath only if that member has already left the witness's term. Otherwise
    /// that member, the witness and one old disk could later go on as if nothing had happened.
    fn is_quorum_for_member<'a>(&'a self, report: impl Fn(NodeId) -> Option<&'a Report>) -> bool {
        let Some(in_force) = self.in_force.as_ref().filter(|it| it.has_spare_member()) else {
            return false;
        };
        let hears_all = in_force.members.iter().all(|seat| report(seat.node).is_some())
            || sabotage::active(Bug::SkipTakeover);
        let is_reliable = |it: &Report| {
            it.fitness == Fitness::Trusted
                && (hears_all || matches!(it.takeover, Takeover::Complete(_)))
        };
        let is_unreliable = |node| !report(node).is_some_and(is_reliable);
        in_force.members.iter().filter(|seat| is_unreliable(seat.node)).count() <= 1
            && !in_force.could_go_on_with(is_unreliable)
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

    /// A member's empty disk may have forgotten a configuration that only it knew, so a witness takes
    /// its oath only if it has a memory of its own. A member's term never relies on such an oath.
    pub(super) fn oath(&self, node: NodeId) -> Option<&Report> {
        let (report, term) = (&self.testimonies.get(node)?.report, self.term?);
        let member = self.in_force.as_ref().is_some_and(|config| config.has(node));
        let counts =
            self.familiar || report.fitness != Fitness::Blank || !member || term.is_a_members();
        (report.sworn == Some(term) && counts).then_some(report)
    }

    /// The grants that members have adopted on top of what is in force. Only members' adoptions count,
    /// because every term is sure to hear of those.
    fn newer_adoptions(&self) -> impl Iterator<Item = &Config> {
        self.in_force.iter().flat_map(|in_force| {
            let reports = in_force.members.iter().filter_map(|seat| self.oath(seat.node));
            let adopted = reports.filter_map(|report| report.adopted.as_ref());
            adopted.filter(|grant| grant.id > in_force.id)
        })
    }

    /// The newest grant that an older term may have put in force.
    fn newest_open_grant(&self) -> Option<&Config> {
        let open =
            self.newer_adoptions().filter(|grant| !self.is_void(grant) && !self.is_bypassed(grant));
        open.max_by_key(|grant| (grant.id.term, grant.id.epoch))
    }

    /// Whether one of its members has sworn without adopting `grant`, and so never will. That member
    /// may have forgotten. No witness's disk records what a member's term has put in force, so such
    /// a grant is void only if nobody is left unheard who might be serving under it.
    fn is_void(&self, grant: &Config) -> bool {
        let oaths = || grant.members.iter().map(|seat| self.oath(seat.node));
        oaths().flatten().any(|report| report.adopted_id() != Some(grant.id))
            && (!grant.id.term.is_a_members()
                || oaths().all(|oath| oath.is_some())
                || sabotage::active(Bug::VoidUnheard))
    }

    /// Whether a witness made `grant` before it heard that a member's term had removed one of its
    /// members. The witness did not put it in force, and that member may have missed writes since.
    fn is_bypassed(&self, grant: &Config) -> bool {
        let Some(in_force) = &self.in_force else { return false };
        let was_removed = |seat: &Seat| {
            in_force.absent.contains(seat)
                && grant.admission_of(seat.node) == in_force.admission_of(seat.node)
        };
        in_force.id.term.is_a_members()
            && !grant.id.term.is_a_members()
            && grant.id.era == in_force.id.era
            && grant.members.iter().any(was_removed)
            && !sabotage::active(Bug::InheritOtherBranch)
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
        let is_continued = winners.iter().all(|seat| self.continues_previous_term(seat.node));
        let may_be_unsworn = |node| {
            let has_sworn = |boot| {
                self.testimonies.get(node).is_some_and(|it| {
                    it.oaths.contains(boot) || is_continued && it.previous_oaths.contains(boot)
                })
            };
            let mut runs_met = reports().flat_map(|it| &it.met).filter(|(met, _)| *met == node);
            winners.iter().all(|seat| seat.node != node)
                && !self.present(node).is_some_and(&answered)
                && runs_met.any(|(_, boot)| !has_sworn(boot))
        };
        sabotage::active(Bug::SkipOaths)
            || (is_continued && sabotage::active(Bug::ContinueForgottenTerm))
            || !in_force.could_go_on_with(may_be_unsworn)
            || reports().all(|report| self.has_returned(report))
    }
}
