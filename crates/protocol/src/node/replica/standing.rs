//! A replica's part in membership: accepting proposals, and saying where it stands.

use super::Replica;
use super::access::may_exit_cleanly;
use super::omission::Omission;
use crate::config::{Config, LogPoint};
use crate::ids::{NodeId, Peer, Site};
use crate::membership::{AcceptorStep, Fitness, Image, Report, TargetLayout};
use crate::message::{Credit, Note, QuorumState, Readiness, Stance, Standing};
use crate::node::host::Cx;
use crate::sabotage::{self, Bug};
use crate::tables::Few;
use crate::time::{LEASE, with_drift};

impl Replica {
    /// Takes in that `config` has become active.
    pub(super) fn learn(&mut self, cx: &mut Cx, config: &Config) {
        let Some(step) = cx.copy.acceptor.learn(config) else { return };
        self.leave_view(cx);
        self.sources.stop(cx);
        let acceptor = &cx.copy.acceptor;
        if acceptor.image != Image::Current {
            // Nothing has been committed since it accepted, and what it had then was complete.
            let complete = self.accepted == Some(config.id) && !acceptor.is_promotion(config);
            self.trust = if complete { Fitness::Trusted } else { Fitness::Unvouched };
        }
        self.self_vouched &= config.exposure_of(cx.copy.seat.shard).is_some();
        self.joiner.stop();
        self.mates.turn_over(cx);
        self.proposer_client.persist(cx, step);
        self.meet_mates(cx);
    }

    /// Whether one more change could leave the group with no site that has every shard.
    fn may_need_other_site(&self, cx: &Cx) -> bool {
        let is_uneven =
            |config: &Config| !config.exposed.is_empty() && config.sole_site().is_none();
        self.suspects_a_mate || cx.membership().is_some_and(is_uneven)
    }

    /// The group's copies at the site other than `ours` that this copy keeps connections to.
    pub(super) fn other_site(&self, ours: Site) -> impl Iterator<Item = Peer> {
        let seats = self.mates.iter().map(|mate| mate.seat).chain(self.other_shards.seats());
        seats.filter(move |seat| seat.site != ours).map(|seat| Peer::Node(seat.node))
    }

    pub(super) fn handle_standing(
        &mut self,
        cx: &mut Cx,
        from: NodeId,
        mut standing: Standing,
        asks: bool,
    ) {
        if let Some(config) = &mut standing.active_config {
            self.learn(cx, config);
            config.share_with(cx.copy.acceptor.active_config.as_ref());
        }
        // An old or empty disk may have forgotten an promise that its mates still keep.
        let unvouched = cx.membership().is_none() || self.trust != Fitness::Trusted;
        if let Some(term) = standing.promised.filter(|term| Some(*term) > cx.copy.acceptor.promised)
            && unvouched
        {
            self.proposer_client.persist(cx, AcceptorStep::Promise(term));
        }
        let Some(mate) = self.mates.get_mut(from).filter(|mate| mate.seat == standing.seat) else {
            return;
        };
        mate.hear(cx.now, standing);
        if asks {
            self.repeat_standing(cx, from);
        }
        self.stir();
    }

    /// The proposal that we mean to accept. A source admits a joiner only if its log has stood still.
    fn proposal<'a>(&'a self, cx: &Cx) -> Option<&'a Config> {
        let acceptor = &cx.copy.acceptor;
        let proposal = acceptor.proposal_to_accept(self.proposer_client.announcement()?)?;
        let sealed = |joiner| self.sources.seal_of(joiner) == proposal.admission_of(joiner);
        let base = acceptor.active_config.as_ref()?;
        let promotion = acceptor.is_promotion(proposal);
        let is_safe = || {
            proposal.joiners_of(cx.host.id, base).all(sealed)
                && self.omissions(cx).allow(base, proposal, cx.copy.seat.shard)
                && self.omissions(cx).are_recorded_in(proposal)
        };
        (promotion || is_safe()).then_some(proposal)
    }

    /// Accepts the proposal once whoever it removes can no longer be serving.
    pub(super) fn follow_proposal(&mut self, cx: &mut Cx) {
        let Some(proposal) = self.proposal(cx).cloned() else { return };
        assert!(self.view.is_none(), "a proposal ends the view");
        let mut fenced_at = cx.membership().map(|config| self.mates.fenced_at(config, &proposal));
        if cx.copy.acceptor.is_promotion(&proposal) {
            self.promotion.take_if(|(id, _)| *id != proposal.id);
            let (_, heard) = *self.promotion.get_or_insert((proposal.id, cx.now));
            fenced_at = fenced_at.max(Some(heard + with_drift(LEASE)));
        }
        if cx.has_passed(fenced_at.unwrap_or_default()) || sabotage::active(Bug::SkipLeaseWait) {
            self.accepted = Some(proposal.id);
            self.proposer_client.persist(cx, AcceptorStep::Accept(proposal));
            self.sources.stop(cx);
        }
    }

    fn is_being_promoted(&self, cx: &Cx) -> bool {
        let acceptor = &cx.copy.acceptor;
        let announcement = self.proposer_client.announcement();
        let proposed = announcement.and_then(|announcement| announcement.proposal.as_ref());
        let dropped = announcement.is_some_and(|announcement| announcement.decides);
        let accepted = acceptor.accepted.as_ref().filter(|_| !dropped);
        proposed.into_iter().chain(accepted).any(|config| acceptor.is_promotion(config))
    }

    pub(super) fn stance(&self, cx: &Cx) -> Stance {
        let promoting = self.is_being_promoted(cx);
        let Some(config) = cx.membership() else {
            return if promoting { Stance::Unconfirmed } else { Stance::Out };
        };
        if !self.proposer_client.is_confirmed() {
            return Stance::Unconfirmed;
        }
        // Once the witness has dropped what we accepted, a view may level the logs, though no more.
        let dropped = self
            .proposer_client
            .announcement_on(config)
            .is_some_and(|announcement| announcement.proposal.is_none());
        let pending = cx.copy.acceptor.accepted.is_some() && !dropped;
        let changing = promoting || pending || self.proposal(cx).is_some();
        let Omission { suspect, member: omits, is_fenced, promise } = self.omission;
        let is_prepared =
            (omits.is_none() || is_fenced) && promise.is_none_or(|(_, lsn)| cx.is_synced(lsn));
        let readiness = if changing || self.sources.is_frozen() || !is_prepared {
            Readiness::Busy
        } else if self.participants(config).all(|mate| cx.host.sessions.is_up(mate.peer())) {
            Readiness::Ready
        } else {
            Readiness::Blocked
        };
        // Inside a view the log's end never stops moving. The mates need at most to know that this
        // copy has entered the view, in case they had omitted it.
        let (quorum, end) = (cx.copy.quorum(), cx.copy.log.end());
        let (log_end, last_entry) = match self.standing.as_ref().filter(|_| self.view.is_some()) {
            Some(&Standing { stance: Stance::Member { log_end, last_entry, .. }, .. })
                if log_end.view == end.view || quorum == QuorumState::All =>
            {
                (log_end, last_entry)
            }
            _ => (end, cx.copy.log.last_entry()),
        };
        let credit = match self.trust {
            Fitness::Trusted => Credit::Trusted,
            _ if cx.copy.damage.exists() => Credit::Damaged,
            _ => Credit::Unvouched,
        };
        let next_view = promise.map(|(number, _)| number);
        Stance::Member { readiness, credit, log_end, last_entry, quorum, suspect, omits, next_view }
    }

    pub(super) fn publish_standing(&mut self, cx: &mut Cx) {
        let standing = Standing {
            seat: cx.copy.seat,
            ticket: self.ticket,
            promised: cx.copy.acceptor.promised,
            active_config: cx.copy.acceptor.active_config.clone(),
            has_accepted: cx.copy.acceptor.accepted.is_some(),
            stance: self.stance(cx),
            full: cx.host.full,
            // Other shards have no use for it, and would only repeat their standings.
            has_witness: self.proposer_client.has_witness()
                || !cx.membership().is_some_and(|it| it.has_two_a_site(cx.copy.seat.shard)),
        };
        if self.standing.as_ref() != Some(&standing) {
            self.standing = Some(standing);
            for mate in self.mates.iter() {
                self.repeat_standing(cx, mate.seat.node);
            }
        }
    }

    pub(super) fn repeat_standing(&self, cx: &mut Cx, to: NodeId) {
        if let Some(standing) = self.standing.clone().filter(|last| last.ticket == self.ticket) {
            // It may have spoken before we knew of the group, or of its seat.
            let asks = self.mates.get(to).is_some_and(|mate| mate.standing.is_none());
            let note = Note::Standing { standing: Box::new(standing), asks };
            cx.host.sessions.revoke(Peer::Node(to), cx.group, note);
        }
    }

    pub(super) fn report(&mut self, cx: &mut Cx) {
        if !cx.is_synced(self.proposer_client.acceptor_lsn()) {
            self.report_due = Some(self.proposer_client.acceptor_lsn());
            return;
        }
        let (suspects, met) = match cx.copy.acceptor.active_config.clone() {
            Some(config) if cx.membership().is_some() => {
                (self.mates.suspects(cx, &config), self.mates.met(&config))
            }
            Some(config) => (self.mates.unreachable(cx, &config), Few::new()),
            None => Default::default(),
        };
        self.suspects_a_mate = cx.membership().is_some() && !suspects.is_empty();
        self.other_shards.connect(cx, self.may_need_other_site(cx));
        let reaches_other_site = self.may_need_other_site(cx)
            && self.other_site(cx.copy.seat.site).any(|peer| cx.host.sessions.is_up(peer));
        let acceptor = &cx.copy.acceptor;
        let target =
            cx.membership().and_then(|config| TargetLayout::unmet(&cx.copy.layout, config));
        let fitness = match acceptor.image {
            Image::Blank => Fitness::Blank,
            Image::Stale => Fitness::Stale,
            Image::Current => self.trust,
        };
        let departing = self.departing || self.leaves_for_lack_of_room(cx);
        let report = Report {
            seat: cx.copy.seat,
            incarnation: cx.host.incarnation,
            promised: acceptor.promised,
            has_sole_witness: self.proposer_client.has_sole_witness(cx),
            active_config: acceptor.active_config.clone(),
            accepted: acceptor.accepted.clone(),
            fitness,
            omissions: self.omissions(cx),
            log_point: match fitness {
                Fitness::Trusted => self.proposer_client.committed(),
                _ => LogPoint { timeline: cx.copy.timeline, index: cx.copy.log.end().index },
            },
            sealed: cx.copy.sealed_log_point().filter(|_| acceptor.accepted.is_some()),
            damaged: cx.copy.damage.exists(),
            answered: self.proposer_client.answered(),
            suspects,
            reaches_other_site,
            met,
            joiners: self.sources.offers(),
            backlog: self.sources.backlog(),
            departing,
            clean_exit: departing && may_exit_cleanly(cx.copy),
            target: target.filter(|_| !self.mending),
        };
        self.proposer_client.report(cx, &report);
    }
}
