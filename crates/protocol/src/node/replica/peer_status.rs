//! A replica's part in membership: accepting proposals, and sending its status to its peers and its
//! report to the witness.

use super::Replica;
use super::access::may_exit_cleanly;
use super::omission::Omission;
use super::set_aside::SetAside;
use crate::membership::{AcceptorStep, Fitness, Image, Report, TargetLayout};
use crate::mutants::{self, Mutant};
use crate::node::Step;
use crate::node::shared::Cx;
use crate::node::view::OpenView;
use crate::types::config::{Config, LogPoint, TailLimit};
use crate::types::ids::{NodeId, Peer, Site};
use crate::types::scrub::{LostSectors, Rescrub};
use crate::types::time::{LEASE, with_drift};
use crate::util::tables::SmallVec;
use crate::wire::message::{
    Credit, DiskSpeed, GroupMessage, MemberState, PeerStatus, QuorumState, Readiness,
};

impl Replica {
    /// Takes in that `config` has become active.
    pub(super) fn learn(&mut self, cx: &mut Cx, config: &Config) {
        if self.may_have_outlasted(cx, config) {
            self.proposer_client.postponed = Some(config.clone());
            return self.request_reconcile();
        }
        self.come_under(cx, config);
    }

    pub(super) fn come_under(&mut self, cx: &mut Cx, config: &Config) {
        self.proposer_client.postponed.take_if(|it| it.id <= config.id);
        let Some(step) = cx.durable.acceptor.learn(config) else { return };
        if cx.membership().is_some() && !config.has(cx.shared.id) {
            cx.shared.pauses.note_removal(cx.now);
        }
        self.set_aside = SetAside::No;
        self.leave_view(cx);
        self.sources.stop(cx);
        let acceptor = &cx.durable.acceptor;
        if acceptor.active_config.as_ref().is_none_or(|old| old.members != config.members) {
            self.sources.reset_backoff();
        }
        if acceptor.image != Image::Current {
            // Nothing has been committed since this copy accepted, and its image was complete then.
            let complete = self.accepted == Some(config.id) && !acceptor.is_promotion(config);
            self.trust = if complete { Fitness::Trusted } else { Fitness::Unvouched };
        }
        self.self_vouched &= config.exposure_of(cx.durable.placement.shard).is_some();
        self.joiner.stop(config.has(cx.shared.id));
        self.recorders = Default::default();
        self.peers.turn_over(cx);
        self.proposer_client.persist(cx, step);
        self.meet_peers(cx);
    }

    /// A log that may have gone back, or that the other members have not agreed on, limits no other.
    pub(super) fn tail_limits(&self, cx: &Cx) -> Vec<TailLimit> {
        let is_established = self.view.as_ref().is_some_and(OpenView::is_established);
        match self.trust == Fitness::Trusted && is_established {
            true => cx.durable.log.tail_limits().to_vec(),
            false => Vec::new(),
        }
    }

    /// As a copy that is out, discards what the members never had.
    pub(super) fn limit_tail(&mut self, cx: &mut Cx, limit: TailLimit) {
        if cx.membership().is_none()
            && cx.durable.exceeds(limit)
            && !mutants::active(Mutant::KeepLateWrites)
        {
            cx.record(Step::Truncate(limit));
        }
    }

    /// Whether one more change could leave the group with no site that has every shard.
    fn may_need_other_site(&self, cx: &Cx) -> bool {
        let is_uneven =
            |config: &Config| !config.exposed.is_empty() && config.sole_site().is_none();
        self.suspects_a_peer || cx.membership().is_some_and(is_uneven)
    }

    /// The group's copies at the site other than `ours` that this copy keeps connections to.
    pub(super) fn other_site(&self, ours: Site) -> impl Iterator<Item = Peer> {
        let placements =
            self.peers.iter().map(|peer| peer.placement).chain(self.other_shards.placements());
        placements
            .filter(move |placement| placement.site != ours)
            .map(|placement| Peer::Node(placement.node))
    }

    pub(super) fn handle_peer_status(
        &mut self,
        cx: &mut Cx,
        from: NodeId,
        mut peer_status: PeerStatus,
        asks: bool,
    ) {
        if let Some(config) = &mut peer_status.active_config {
            self.learn(cx, config);
            config.share_with(cx.durable.acceptor.active_config.as_ref());
        }
        if cx.durable.acceptor.active_config.as_ref().is_some_and(|config| config.has(from)) {
            peer_status.tail_limits.iter().for_each(|limit| self.limit_tail(cx, *limit));
        }
        // An old or empty disk may have forgotten a promise that its peers still keep.
        let unvouched = cx.membership().is_none() || self.trust != Fitness::Trusted;
        if let Some(term) =
            peer_status.promised.filter(|term| Some(*term) > cx.durable.acceptor.promised)
            && unvouched
        {
            self.proposer_client.persist(cx, AcceptorStep::Promise(term));
        }
        let Some(peer) =
            self.peers.get_mut(from).filter(|peer| peer.placement == peer_status.placement)
        else {
            return;
        };
        cx.shared.connections.note_incarnation(peer.id(), peer_status.view_nonce.incarnation);
        if peer_status.disk == DiskSpeed::TooSlow {
            cx.shared.journal.pace.compare(cx.now);
        }
        // A copy that asks may be new, and so may never have had our last request.
        if asks {
            self.recorders.lose(peer.id());
        }
        let was_replaced = peer.tells_of_a_later_run(cx.shared, &peer_status);
        // The witness may have confirmed this run, and then let another go on without that member.
        if peer.is_first_met_after_another_run(cx.shared, &peer_status)
            && self.trust != Fitness::Trusted
            && !self.proposer_client.has_witness()
            && cx.membership().is_some_and(|config| config.has(from))
            && !mutants::active(Mutant::KeepConfirmationAfterOtherRun)
        {
            self.proposer_client.drop_confirmation();
        }
        peer.note_former_runs(cx, &peer_status);
        peer.hear(cx.now, peer_status);
        // A clone of this node may have gone on without that member, which need not know. The witness's
        // next announcement will tell, and it sends one at the latest when one of us suspects the other.
        if was_replaced && cx.membership().is_some_and(|config| config.has(from)) {
            self.proposer_client.drop_confirmation();
            self.supersede(cx, 0);
        }
        if asks {
            self.repeat_peer_status(cx, from);
        }
        self.request_reconcile();
    }

    /// The proposal that this copy means to accept. A source admits a joiner only if its log has
    /// not grown since the seal.
    fn proposal<'a>(&'a self, cx: &Cx) -> Option<&'a Config> {
        let acceptor = &cx.durable.acceptor;
        let proposal = acceptor
            .proposal_to_accept(self.proposer_client.announcement()?, cx.shared.incarnation)?;
        let sealed = |joiner| self.sources.seal_of(joiner) == proposal.admission_of(joiner);
        let base = acceptor.active_config.as_ref()?;
        let promotion = acceptor.is_promotion(proposal);
        let is_safe = || {
            proposal.joiners_of(cx.shared.id, base).all(sealed)
                && self.omissions(cx).allow(base, proposal, cx.durable.placement.shard)
                && self.omissions(cx).are_recorded_in(proposal)
        };
        (promotion || is_safe()).then_some(proposal)
    }

    /// Accepts the proposal once whoever it removes can no longer be serving.
    pub(super) fn follow_proposal(&mut self, cx: &mut Cx) {
        let Some(proposal) = self.proposal(cx).cloned() else { return };
        assert!(self.view.is_none(), "a proposal ends the view");
        let mut fenced_at = cx.membership().map(|config| self.peers.fenced_at(config, &proposal));
        if cx.durable.acceptor.is_promotion(&proposal) {
            self.promotion.take_if(|(id, _)| *id != proposal.id);
            let (_, heard) = *self.promotion.get_or_insert((proposal.id, cx.now));
            fenced_at = fenced_at.max(Some(heard + with_drift(LEASE)));
        }
        if cx.has_passed(fenced_at.unwrap_or_default()) || mutants::active(Mutant::SkipLeaseWait) {
            self.accepted = Some(proposal.id);
            if cx.durable.acceptor.accepted.is_some() && !mutants::active(Mutant::SetAsideSecond) {
                self.set_aside = SetAside::Barred;
            }
            self.proposer_client.persist(cx, AcceptorStep::Accept(proposal));
            self.sources.stop(cx);
        }
    }

    fn is_being_promoted(&self, cx: &Cx) -> bool {
        let acceptor = &cx.durable.acceptor;
        let announcement = self.proposer_client.announcement();
        let proposed = announcement.and_then(|announcement| announcement.proposal.as_ref());
        let dropped = announcement.is_some_and(|announcement| announcement.decides);
        let accepted = acceptor.accepted.as_ref().filter(|_| !dropped);
        proposed.into_iter().chain(accepted).any(|config| acceptor.is_promotion(config))
    }

    pub(super) fn member_state(&self, cx: &Cx) -> MemberState {
        let promoting = self.is_being_promoted(cx);
        let Some(config) = cx.membership() else {
            return if promoting { MemberState::Unconfirmed } else { MemberState::Out };
        };
        if !self.proposer_client.is_confirmed() {
            return MemberState::Unconfirmed;
        }
        // Once the witness has dropped the proposal that we accepted, a view may open to make the
        // logs equal, though it commits nothing.
        let dropped = self
            .proposer_client
            .announcement_on(config)
            .is_some_and(|announcement| announcement.proposal.is_none());
        let pending = self.is_bound(cx) && !dropped;
        let changing = promoting || pending || self.proposal(cx).is_some();
        let Omission { suspect, member: omits, is_fenced, promise } = self.omission;
        let is_prepared = (omits.is_none() || is_fenced)
            && promise.is_none_or(|(_, lsn)| cx.is_synced(lsn))
            && cx.now >= self.peers.former_runs_read_until(config);
        let readiness = if changing || self.sources.is_frozen() || !is_prepared {
            Readiness::Busy
        } else if self.participants(config).all(|peer| cx.shared.connections.is_up(peer.id())) {
            Readiness::Ready
        } else {
            Readiness::Blocked
        };
        // Inside a view the log's end never stops moving. The peers need at most to know that this
        // copy has entered the view, in case they had omitted it.
        let (quorum, end) = (cx.durable.quorum(), cx.durable.log.end());
        let (log_end, last_entry) = match self.peer_status.as_ref().filter(|_| self.view.is_some())
        {
            Some(&PeerStatus {
                member_state: MemberState::Member { log_end, last_entry, .. },
                ..
            }) if log_end.view == end.view || quorum == QuorumState::All => (log_end, last_entry),
            _ => (end, cx.durable.log.last_entry()),
        };
        let credit = match self.trust {
            Fitness::Trusted => Credit::Trusted,
            _ if cx.durable.damage.exists() => Credit::Damaged,
            _ if !self.has_heard_recorders(cx) => Credit::Unchecked,
            _ => Credit::Unvouched,
        };
        let next_view = promise.map(|(number, _)| number);
        MemberState::Member {
            readiness,
            credit,
            log_end,
            last_entry,
            quorum,
            suspect,
            omits,
            next_view,
        }
    }

    pub(super) fn publish_peer_status(&mut self, cx: &mut Cx) {
        let peer_status = PeerStatus {
            placement: cx.durable.placement,
            view_nonce: self.view_nonce,
            promised: cx.durable.acceptor.promised,
            active_config: cx.durable.acceptor.active_config.clone(),
            has_accepted: cx.durable.acceptor.accepted.is_some(),
            set_aside: self.proposal_set_aside(cx),
            member_state: self.member_state(cx),
            full: cx.shared.space.full,
            disk: self.disk_speed(cx.durable, cx.shared),
            // Only a shard with two members a site uses this. In any other it is constant, so that
            // the loss of a witness does not make every copy resend its status.
            has_witness: self.proposer_client.has_witness()
                || !cx.membership().is_some_and(|it| it.has_two_a_site(cx.durable.placement.shard)),
            awaits_lanes: self.awaits_lanes,
            tail_limits: self.tail_limits(cx),
            heard_runs: self.peers.iter().flat_map(|peer| peer.runs.iter().copied()).collect(),
        };
        if self.peer_status.as_ref() != Some(&peer_status) {
            self.peer_status = Some(peer_status);
            for peer in self.peers.iter() {
                self.repeat_peer_status(cx, peer.placement.node);
            }
        }
    }

    pub(super) fn repeat_peer_status(&self, cx: &mut Cx, to: NodeId) {
        if cx.shared.connections.is_up(Peer::Node(to))
            && let Some(peer_status) =
                self.peer_status.clone().filter(|last| last.view_nonce == self.view_nonce)
        {
            // The peer may have sent its status before we knew of the group, or of its placement.
            let asks = self.peers.get(to).is_some_and(|peer| peer.peer_status.is_none());
            let message = GroupMessage::PeerStatus { peer_status: Box::new(peer_status), asks };
            cx.shared.connections.revoke(Peer::Node(to), cx.group, message);
        }
    }

    pub(super) fn report(&mut self, cx: &mut Cx) {
        if !cx.is_synced(self.proposer_client.acceptor_lsn()) {
            self.report_due = Some(self.proposer_client.acceptor_lsn());
            return;
        }
        let (suspects, met) = match cx.durable.acceptor.active_config.clone() {
            Some(config) if cx.membership().is_some() => {
                (self.peers.suspects(cx, &config), self.peers.met(&config))
            }
            Some(config) => (self.peers.obstacles(cx, &config), SmallVec::new()),
            None => Default::default(),
        };
        self.suspects_a_peer = cx.membership().is_some() && !suspects.is_empty();
        let confers = cx.durable.layout.snapshots.take.is_some() || cx.durable.may_be_polled;
        self.other_shards.connect(cx, confers, self.may_need_other_site(cx));
        let reaches_other_site = self.may_need_other_site(cx)
            && self
                .other_site(cx.durable.placement.site)
                .any(|peer| cx.shared.connections.is_up(peer));
        let acceptor = &cx.durable.acceptor;
        let target =
            cx.membership().and_then(|config| TargetLayout::unmet(&cx.durable.layout, config));
        let fitness = match acceptor.image {
            Image::Blank => Fitness::Blank,
            Image::Stale => Fitness::Stale,
            Image::Current => self.trust,
        };
        let outside_of = acceptor.active_config.iter().filter(|_| cx.membership().is_none());
        let trusted_members = outside_of.flat_map(|config| self.peers.trusted_in(config)).collect();
        let wanted = cx.durable.layout.placements.iter().filter(|_| cx.membership().is_none());
        let on_disk = wanted.filter(|it| it.node.shares_disk_with(cx.shared.id));
        let hands_over = self.shutting_down || self.leaves_for_lack_of_room(cx);
        // A copy with a slow disk may be removed before it has answered, so its exit is never clean.
        let shutting_down =
            hands_over || self.disk_speed(cx.durable, cx.shared) == DiskSpeed::TooSlow;
        let report = Report {
            placement: cx.durable.placement,
            incarnation: cx.shared.incarnation,
            promised: acceptor.promised,
            has_sole_witness: self.proposer_client.has_sole_witness(cx),
            can_go_back: self.proposer_client.can_go_back(cx),
            unheard_witnesses: self.unheard_former_witnesses(cx),
            cleared_by: self.clearing_witnesses(),
            active_config: acceptor.active_config.clone(),
            accepted: acceptor.accepted.clone(),
            reaccepted: acceptor.reaccepted,
            fitness,
            joined_blank: acceptor.joined_blank,
            omissions: self.omissions(cx),
            log_point: match fitness {
                Fitness::Trusted => self.proposer_client.committed(),
                _ => LogPoint { timeline: cx.durable.timeline, index: cx.durable.log.end().index },
            },
            final_log_end: (fitness == Fitness::Trusted && self.is_bound(cx))
                .then(|| cx.durable.log.end()),
            offered_log_end: self.log_end_to_offer(cx).filter(|_| self.suspects_a_peer),
            sealed: cx.durable.sealed_log_point().filter(|_| acceptor.accepted.is_some()),
            was_sealed: acceptor.was_sealed,
            is_founding: acceptor.promised.is_none() || self.proposer_client.is_founding(),
            damaged: cx.durable.damage.exists() || self.lacks_an_acknowledged_write(cx),
            completeness: self.reported_completeness(cx.durable, cx.shared),
            // A pass finds lost sectors all the time, and nothing relies on them until it has ended.
            lost: match cx.membership().is_some() && cx.durable.rescrub == Rescrub::NotNeeded {
                true => cx.durable.lacking.all(cx.durable.log.snapshots()),
                false => LostSectors::default(),
            },
            is_replaced: cx.membership().is_none() && cx.durable.is_replaced(),
            laps: self.laps.to_report(),
            answered: self.proposer_client.answered(),
            suspects,
            trusted_members,
            reaches_other_site,
            met,
            joiners: self.sources.offers(),
            disk_shards: on_disk.map(|it| it.shard).collect(),
            backlog: self.sources.backlog(),
            shutting_down,
            clean_exit: hands_over && may_exit_cleanly(cx.durable),
            shut_out: self.shut_out_site(cx.durable),
            target: target.filter(|_| !self.needs_every_member(cx.durable)),
        };
        if !self.delays(cx, &report) {
            self.proposer_client.report(cx, &report);
        }
    }
}
