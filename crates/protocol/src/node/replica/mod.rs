//! The volatile state of one copy, which ties membership, views and resync together.
//!
//! Requests and acknowledgements take a short path through the open view. Any other event, such as
//! an announcement, a peer's status or a lost connection, sets `needs_reconcile`. The replica then
//! works out its whole position again from its current state, in `reconcile`, and sends whatever
//! has changed. It serves nothing while that flag is set. One that is [`steady`] only serves.

mod access;
mod cuts;
mod laps;
mod muster;
mod omission;
mod opening;
mod peer_status;
mod recording;
mod set_aside;
mod slowness;
mod space;
mod steady;
mod trust;
mod watermark;

pub(super) use self::access::is_of_held_host;
use self::laps::Laps;
use self::omission::Omission;
use self::recording::Recording;
use self::set_aside::SetAside;
use self::slowness::Dispute;
use self::space::WritePolicy;
pub(super) use self::steady::is_traffic;
use self::watermark::Recorders;
use super::durable_state::DurableReplica;
use super::other_shards::OtherShards;
use super::peers::{PeerReplica, PeerReplicas};
use super::proposer_client::ProposerClient;
use super::resync::{Allowances, Joiner, SourceQuery, Sources};
use super::shared::{Cx, Shared, Written};
use super::view::{ClientQuery, Damage, OpenView, ViewQuery};
use crate::connections::Change;
use crate::membership::Fitness;
use crate::types::claim::Claim;
use crate::types::class::Class;
use crate::types::config::{Config, ConfigId, LogPoint};
use crate::types::ids::{GatewayId, Lsn, NodeId, Peer, Site, WitnessId};
use crate::types::position::{RequestId, View};
use crate::types::resync::Attempt;
use crate::types::scrub::{Completeness, Rescrub};
use crate::types::status::Exposure;
use crate::types::store::{Answer, KeptId};
use crate::types::time::{Instant, TICK};
use crate::util::tables::{SmallMap, SmallVec};
use crate::wire::message::{
    Absence, GroupMessage, MemberState, PeerStatus, Progress, Reply, Request, ResyncMessage, Route,
    ViewMessage, ViewNonce,
};

/// How often a copy may work out its position again with no new event. A few rounds settle it. Two
/// rules that undid each other would go on, and queue messages until the machine had no memory left.
const ROUNDS_MAX: u32 = 1000;

/// Why a query was sent to the store, which decides who handles the answer.
pub(super) enum Purpose {
    Client(ClientQuery),
    View(View, ViewQuery),
    Source(NodeId, Attempt, SourceQuery),
    Survey(Attempt),
    DivergedExport(Attempt),
    BlockSearch(Attempt),
    /// A read of the image, where an abandoned layer has data.
    LayerSearch(Attempt),
}

impl Purpose {
    pub(super) fn is_traffic(&self) -> bool {
        matches!(self, Purpose::Client(_))
    }

    pub(super) fn is_scrub_step(&self) -> bool {
        matches!(self, Purpose::View(_, ViewQuery::Compare(..)))
    }

    pub(super) fn begins_verify(&self) -> bool {
        matches!(self, Purpose::View(_, ViewQuery::Compare(.., true)))
    }
}

/// What a request needs comes first, so that it lies in few lines of the cache.
#[repr(C)]
pub(super) struct Replica {
    steady_until: Instant,
    /// Whether something has happened that is not part of the steady flow of requests.
    needs_reconcile: bool,
    /// Whether a peer has said how far it has got, since a steady advance last looked.
    has_new_ack: bool,
    /// Whether the node knows that the status may have changed.
    pub(super) is_listed_as_changed: bool,
    /// The route that is announced to the gateways of each site.
    routes: [Route; 2],
    peers: PeerReplicas,
    allowances: Allowances,
    view: Option<OpenView>,
    /// The journal record that must be durable before the next report to the witness.
    report_due: Option<Lsn>,
    /// Whether this copy's last report named a suspect.
    suspects_a_peer: bool,
    dispute: Dispute,
    other_shards: OtherShards,
    proposer_client: ProposerClient,
    recorders: Recorders,
    /// This run's claim, while it is a member of a shard whose members lie in one site.
    claim: Option<Claim>,
    recording: Recording,
    /// See [`Report::cleared_by`](crate::membership::Report::cleared_by).
    cleared_by: SmallVec<WitnessId>,
    /// The furthest write that each gateway has said was acknowledged.
    acknowledged: SmallMap<GatewayId, LogPoint, 1>,
    /// Until then the status says that a promotion has given up one of those unawares.
    reports_loss_until: Instant,
    omission: Omission,
    /// As a member: [`Fitness::Unvouched`], [`Fitness::Doubtful`] or [`Fitness::Trusted`].
    trust: Fitness,
    /// Whether that trust rests on nothing but the copy's own disk.
    self_vouched: bool,
    /// When a survivor that is not yet trusted had heard all its recorders.
    informed_since: Option<Instant>,
    /// Whether the copy is trusted, but does not know that of the other members on its disk.
    awaits_lanes: bool,
    view_nonce: ViewNonce,
    /// The status that was last sent to the peers.
    peer_status: Option<PeerStatus>,
    left_view_unannounced: bool,
    /// Whether the tail that this run began with has yet to be applied by a view. A write is
    /// answered before its commit is durable, so any write in that tail may have been acknowledged.
    tail_in_doubt: bool,
    /// A promotion that has been proposed to this copy, and when the copy first heard of it.
    promotion: Option<(ConfigId, Instant)>,
    /// The last proposal accepted in this run. The disk cannot have been swapped since.
    accepted: Option<ConfigId>,
    set_aside: SetAside,
    /// Since when this copy has had neither its peers nor a witness.
    isolated_since: Option<Instant>,
    /// An absent site whose hosts have been cut off from this copy, and in which absence.
    shut_out: Option<(Site, Absence)>,
    unlogged_cuts: cuts::UnloggedCuts,
    muster: muster::MusterTimer,
    /// When acknowledgements were due as it became steady. Only debug assertions keep and use that.
    acks_due_at_settling: Option<Instant>,
    /// Whether the node is shutting down, and it is this copy's turn to say so.
    shutting_down: bool,
    /// Whether it makes its lane attend the witnesses.
    is_uneasy: bool,
    sources: Sources,
    joiner: Joiner,
    laps: Laps,
    /// The damage that earlier views had no time to repair.
    unrepaired: Vec<Damage>,
    /// Whether this copy may need another member's sectors, so that no member must be retired.
    repairing: bool,
    /// The copy's completeness, and the revision of what it lacks, when it last reconciled.
    reconciled_lack: (Completeness, u64),
    repaired_bytes: u64,
}

impl Replica {
    pub(super) fn new(shared: &mut Shared, shutting_down: bool) -> Replica {
        Replica {
            steady_until: Instant(0),
            needs_reconcile: true,
            has_new_ack: false,
            is_listed_as_changed: false,
            report_due: None,
            peers: PeerReplicas::default(),
            suspects_a_peer: false,
            dispute: Dispute::default(),
            other_shards: OtherShards::default(),
            proposer_client: ProposerClient::new(),
            recorders: Recorders::default(),
            claim: None,
            recording: Recording::default(),
            cleared_by: SmallVec::new(),
            acknowledged: SmallMap::default(),
            reports_loss_until: Instant::default(),
            omission: Omission::default(),
            trust: Fitness::Unvouched,
            self_vouched: false,
            informed_since: None,
            awaits_lanes: false,
            view_nonce: shared.new_view_nonce(),
            peer_status: None,
            view: None,
            left_view_unannounced: false,
            tail_in_doubt: true,
            promotion: None,
            accepted: None,
            set_aside: SetAside::No,
            isolated_since: None,
            shut_out: None,
            unlogged_cuts: Default::default(),
            muster: Default::default(),
            acks_due_at_settling: None,
            shutting_down,
            routes: [Route::Soon; 2],
            is_uneasy: false,
            sources: Sources::default(),
            allowances: Allowances::default(),
            joiner: Joiner::default(),
            laps: Laps::default(),
            unrepaired: Vec::new(),
            repairing: false,
            reconciled_lack: (Completeness::Whole, 0),
            repaired_bytes: 0,
        }
    }

    pub(super) fn request_reconcile(&mut self) {
        self.needs_reconcile = true;
    }

    pub(super) fn begin_shutdown(&mut self) {
        self.shutting_down = true;
        self.request_reconcile();
    }

    /// Returns whether the copy is steady afterwards.
    pub(super) fn advance(&mut self, cx: &mut Cx) -> bool {
        if self.is_steady(cx) {
            self.advance_steadily(cx);
        }
        if !self.is_steady(cx) {
            self.advance_fully(cx);
            return self.is_steady(cx);
        }
        if cfg!(debug_assertions) {
            self.check_steadiness(cx);
        }
        true
    }

    #[inline(never)]
    fn advance_fully(&mut self, cx: &mut Cx) {
        self.unsettle();
        self.needs_reconcile |= self.report_due.take_if(|lsn| cx.is_synced(*lsn)).is_some();
        for round in 0.. {
            assert!(round < ROUNDS_MAX, "a copy does not settle on a position");
            if std::mem::take(&mut self.needs_reconcile) {
                self.reconcile(cx);
            }
            self.advance_view(cx);
            self.needs_reconcile |= self.sources.advance(cx);
            self.needs_reconcile |= self.laps.advance(cx.durable);
            self.needs_reconcile |= self.lack(cx.durable) != self.reconciled_lack;
            if !self.needs_reconcile {
                break;
            }
        }
        if let Some((view, allowance)) = self.view.as_ref().zip(self.sources.take_allowance(cx)) {
            view.tell_others(cx, &allowance);
        }
        self.joiner.advance(cx);
        let at_risk = self.at_risk(cx.durable);
        let is_known = !self.tail_in_doubt && self.recorders.have_informed_witnesses(cx);
        self.proposer_client.report_progress(cx, self.trust == Fitness::Trusted, at_risk, is_known);
        self.proposer_client.report_tail_limits(cx, self.tail_limits(cx));
        if let Some((config, at_risk)) =
            cx.durable.recorded_count.filter(|_| cx.membership().is_none())
        {
            self.proposer_client.pass_on_count(cx, Progress { config, committed: None, at_risk });
        }
        self.ask_recorders(cx);
        self.recording.send_answers(cx);
        self.settle(cx);
    }

    fn completeness(&self, durable: &DurableReplica) -> Completeness {
        if durable.rescrub != Rescrub::NotNeeded {
            Completeness::Unscrubbed
        } else if self.repairing || durable.lacking.has_unasked() {
            Completeness::Repairing
        } else {
            Completeness::Whole
        }
    }

    /// A copy that has lost a file can still supply every block, but nobody may rely on it alone.
    fn reported_completeness(&self, durable: &DurableReplica, shared: &Shared) -> Completeness {
        let most = if shared.has_lost_file { Completeness::Repairing } else { Completeness::Whole };
        self.completeness(durable).min(most)
    }

    fn lack(&self, durable: &DurableReplica) -> (Completeness, u64) {
        (self.completeness(durable), durable.lacking.revision())
    }

    /// Whether a member that is retired now might have had sectors that this copy needs.
    fn needs_every_member(&self, durable: &DurableReplica) -> bool {
        let stays = durable.layout.wants(durable.placement.node);
        self.repairing || stays && self.completeness(durable) != Completeness::Whole
    }

    fn at_risk(&self, durable: &DurableReplica) -> Exposure {
        if self.tail_in_doubt {
            durable.at_risk.with_tail_of(&durable.log, durable.log.end().index)
        } else {
            durable.at_risk.total()
        }
    }

    /// Works out the copy's position again from its current state, and sends any changes to its
    /// peers, the witnesses and the gateways.
    fn reconcile(&mut self, cx: &mut Cx) {
        self.follow_promise(cx);
        self.seek_confirmation(cx);
        self.seek_trust(cx);
        self.follow_lanes(cx);
        self.forget_former_witnesses(cx);
        self.forget_omissions(cx);
        self.choose_omission(cx);
        self.set_proposal_aside(cx);
        self.plan_resyncs(cx);
        self.leave_view_if_over(cx);
        self.learn_once_fenced(cx);
        self.fence_omitted(cx);
        self.promise_view(cx);
        self.follow_proposal(cx);
        self.publish_peer_status(cx);
        self.open_view_if_newest(cx);
        self.follow_witnesses(cx);
        self.laps.follow(cx, self.proposer_client.announcement().map_or(&[], |it| &it.laps));
        self.reconciled_lack = self.lack(cx.durable);
        self.report(cx);
        self.update_routes(cx);
        self.peers.await_first_contact(cx);
    }

    fn plan_resyncs(&mut self, cx: &mut Cx) {
        let Some(config) = self.config_for_resync(cx) else { return self.sources.stop(cx) };
        // With leases from the view's other members, this copy has every committed entry.
        let is_current = self.sources.is_frozen() || self.holds_leases(cx);
        let readmits = self.omission.member.filter(|_| is_current);
        self.sources.plan(
            cx,
            &config,
            &self.peers,
            self.proposer_client.announcement_on(&config),
            readmits,
        );
    }

    fn advance_view(&mut self, cx: &mut Cx) {
        self.check_leases(cx);
        let may_serve = self.may_serve(cx);
        // A copy that has accepted a proposal commits nothing until a newer configuration is
        // active, or it has set the proposal aside.
        let bound = self.is_bound(cx);
        let Some(view) = self.view.as_mut().filter(|_| !bound) else { return };
        let was_established = view.is_established();
        let quorum = cx.durable.log.quorums().next();
        let recorded = self.recorders.commit_limit(cx, may_serve);
        let everywhere = view.commit(cx, &self.peers, recorded, Instant(0));
        self.recorders.note_durable_everywhere(everywhere);
        self.needs_reconcile |= view.is_established() != was_established;
        if view.is_established() && !was_established {
            self.peers.forget_rival_runs(self.omission.member);
        }
        self.needs_reconcile |= cx.durable.log.quorums().next() != quorum;
        self.serve_and_tend_view(cx, may_serve);
        self.await_others_if_needed(cx, false);
        if may_serve {
            self.admit_from_reserve(cx);
        }
    }

    /// A shard with no small write in flight does not wait for room in the node's window.
    #[inline]
    fn admit_from_reserve(&mut self, cx: &mut Cx) {
        if !cx.shared.writes.small.has_room()
            && self.view.as_ref().is_some_and(OpenView::has_no_small_write_in_flight)
        {
            self.admit_writes(cx, Class::Small);
        }
    }

    fn serve_and_tend_view(&mut self, cx: &mut Cx, may_serve: bool) {
        let Some(view) = &mut self.view else { return };
        if self.tail_in_doubt && view.is_established() {
            let next = cx.durable.log.unapplied().next();
            self.tail_in_doubt = next.is_some_and(|(position, _)| position.view < view.id());
        }
        view.follow_pause(cx);
        view.end_overdue_hold(cx);
        view.serve(cx, Some(may_serve));
        view.forget_in_time(cx);
        view.repair_in_background(cx, |cx| {
            self.unrepaired.pop().or_else(|| self.sources.next_unconfirmed(cx))
        });
        let repairing = view.has_background_repair() || !self.unrepaired.is_empty();
        self.needs_reconcile |= std::mem::replace(&mut self.repairing, repairing) != repairing;
        if may_serve {
            view.poll_shards(cx);
            view.follow_layout(cx);
            view.lead_snapshot(cx);
        }
        self.needs_reconcile |= self.unlogged_cuts.advance(cx, view, may_serve);
        self.muster.advance(cx, view, may_serve);
        view.verify(cx, may_serve, self.laps.is_running());
    }

    /// Takes this shard's turn at the node's write window, or at its bulk window.
    pub(super) fn admit_writes(&mut self, cx: &mut Cx, class: Class) {
        if !self.may_serve(cx) {
            return cx.wake_at(cx.now + TICK);
        }
        let policy = self.write_policy(cx);
        if policy == WritePolicy::Wait || self.allowances.block_writes(cx) {
            return;
        }
        let is_steady = self.steady_peers(cx.now).is_some();
        if let Some(view) = self
            .view
            .as_mut()
            .filter(|view| is_steady || !self.sources.blocks_writes(cx, view.uncommitted()))
        {
            let before = view.uncommitted();
            view.admit_writes(cx, class, policy == WritePolicy::RefuseData);
            self.allowances.spend(view.uncommitted() - before);
        }
        if policy == WritePolicy::RefuseData {
            self.check_leases(cx);
        }
    }

    pub(super) fn take_resync_turn(&mut self, cx: &mut Cx) {
        self.sources.take_turn(cx);
    }

    pub(super) fn give_up_unsaved(&mut self, cx: &mut Cx, below: KeptId) {
        self.joiner.give_up_unsaved(cx, below);
    }

    pub(super) fn view_mut(&mut self) -> Option<&mut OpenView> {
        self.view.as_mut()
    }

    pub(super) fn handle_diverged_saved(&mut self, attempt: Attempt) {
        self.joiner.handle_diverged_saved(attempt);
    }

    /// Takes the step of the background scrub that has come due.
    pub(super) fn scrub(&mut self, cx: &mut Cx) {
        let may_serve = self.may_serve(cx);
        if let Some(view) = &mut self.view {
            view.scrub(cx, may_serve);
        }
    }

    pub(super) fn handle_layout(&mut self, cx: &mut Cx) {
        // The manager is told of a founding copy only once that copy is durable.
        self.proposer_client.probe(cx);
        self.meet_peers(cx);
        self.sources.drop_unwanted(cx);
        self.follow_layout_again();
    }

    /// The view then also logs a new version, and asks for a scrub that is owed.
    pub(super) fn follow_layout_again(&mut self) {
        if let Some(view) = &mut self.view {
            view.layout_changed();
        }
    }

    pub(super) fn meet_peers(&mut self, cx: &mut Cx) {
        for newcomer in self.peers.refresh(cx) {
            self.repeat_peer_status(cx, newcomer);
        }
    }

    /// Whether the group has no use for the copy, and all that only this copy holds has been saved.
    pub(super) fn may_be_dropped(&mut self, cx: &mut Cx) -> bool {
        let announcement =
            self.proposer_client.announcement().filter(|_| self.is_redundant(cx.durable));
        let Some(lost) = announcement.and_then(|it| it.lost.as_ref()) else { return false };
        self.joiner.save_before_drop(cx, lost)
    }

    /// Whether the copy has lost its placement, and the witness agrees that the group has no use for it.
    fn is_redundant(&self, durable: &DurableReplica) -> bool {
        let (me, active_config) = (durable.placement, durable.acceptor.active_config.as_ref());
        let unneeded = |config: &Config| {
            let proposal = self
                .proposer_client
                .announcement_on(config)
                .map(|announcement| announcement.proposal.as_ref());
            !config.has(me.node)
                && !config.falls_back_on(me.node)
                && proposal
                    .is_some_and(|proposal| !proposal.is_some_and(|proposal| proposal.has(me.node)))
        };
        durable.is_replaced() && active_config.is_some_and(unneeded)
    }

    /// Whether a node that is shutting down should wait for this copy's handover. It should only if
    /// a witness can decide and another member can take over.
    pub(super) fn awaits_handover(&self, durable: &DurableReplica) -> bool {
        durable.acceptor.membership().is_some_and(|config| {
            let staying = |peer: &PeerReplica| {
                matches!(peer.member_state(config), Some(MemberState::Member { .. }))
            };
            self.proposer_client.announcement_on(config).is_some()
                && self.peers.members(config).any(staying)
        })
    }

    /// Closes the copy's view, resyncs, connections and routes, and withdraws its reports, just before
    /// it is dropped.
    pub(super) fn dissolve(&mut self, cx: &mut Cx) {
        self.leave_view(cx);
        self.sources.stop(cx);
        self.other_shards.connect(cx, false, false);
        self.peers.part_with(cx, |_| true);
        self.proposer_client.withdraw(cx);
        cx.shared.vigil.note_copy(&mut self.is_uneasy, false);
        cx.shared.announce_routes(cx.group, None, |_| (Route::Closed, None));
        cx.shared.clients.attend(cx.now, &mut cx.shared.connections, cx.group, false);
    }

    /// Returns whether the change concerns this replica.
    pub(super) fn handle_change(&mut self, cx: &mut Cx, change: Change) -> bool {
        if let Change::Down(peer) = change {
            self.recorders.lose(peer);
        }
        match change {
            Change::Up(Peer::Witness(_)) => self.proposer_client.repeat_progress(),
            Change::Down(Peer::Witness(witness)) => self.proposer_client.lose(witness),
            Change::Up(Peer::Node(node)) if self.peers.get(node).is_some() => {
                self.proposer_client.note_reconnection(node);
                self.repeat_peer_status(cx, node);
            }
            Change::Up(Peer::Node(node)) | Change::Down(Peer::Node(node))
                if self.other_shards.has(node) && self.peers.get(node).is_none() => {}
            Change::Down(Peer::Node(node)) => {
                let Some(peer) = self.peers.get_mut(node) else { return false };
                peer.lose();
                self.sources.lose(cx, node);
                let is_member = cx.membership().is_some_and(|config| config.has(node));
                if is_member && self.omission.member != Some(node) {
                    self.leave_view(cx);
                    self.sources.recheck_bad_sectors(cx);
                }
            }
            Change::Up(_) | Change::Down(_) => return false,
        }
        self.request_reconcile();
        true
    }

    #[inline(always)]
    fn handle_request(&mut self, cx: &mut Cx, gateway: GatewayId, id: RequestId, request: Request) {
        let Some(caller) = cx.shared.clients.caller(gateway, id) else { return };
        let is_held = matches!(request, Request::Write { .. })
            && self.steady_peers(cx.now).is_none()
            && access::holds_writes(cx);
        let open = matches!(self.routes[caller.site.index()], Route::Open(_)) && !is_held;
        let is_checked = access::date_of_local_read(cx, &request)
            .is_some_and(|clock| self.was_leased_at(cx, gateway, clock));
        match self.view.as_mut().filter(|view| open && view.is_established()) {
            Some(view) => view.accept(cx, caller, request, is_checked),
            None => cx.reply(caller, Reply::Retry),
        }
    }

    #[inline(always)]
    fn handle_in_view(&mut self, cx: &mut Cx, from: NodeId, view: View, message: ViewMessage) {
        let Some(peer) = self.peers.get_mut(from) else { return };
        match (message, self.view.as_mut().filter(|open| open.id() == view)) {
            // This may overtake the opening of its view, which comes from a third member.
            (ViewMessage::Reached(reached), _) => {
                (peer.reached, self.has_new_ack) = (Some((view, reached)), true)
            }
            (_, None) => {}
            (ViewMessage::Await, Some(open)) => {
                open.note_awaiting(cx.now, from);
                self.has_new_ack = true;
            }
            (ViewMessage::Allowance(bytes), _) => self.allowances.hear(cx.now, from, bytes),
            (ViewMessage::Fetched(id, pieces), Some(open)) => {
                self.repaired_bytes += open.repair(cx, from, id, pieces)
            }
            (message, Some(open)) => {
                if open.handle_message(cx, from, message).is_err() {
                    self.leave_view(cx);
                }
            }
        }
    }

    /// Takes any message that [is no traffic](is_traffic).
    pub(super) fn handle_message(&mut self, cx: &mut Cx, from: Peer, message: GroupMessage) {
        match (from, message) {
            (Peer::Node(node), GroupMessage::InView(view, message)) => {
                self.handle_in_view(cx, node, view, message)
            }
            (Peer::Gateway(gateway), GroupMessage::Answer(question, is_yes)) => {
                if let Some(view) = &mut self.view {
                    view.handle_gateways_answer(cx, gateway, question, is_yes);
                }
            }
            (Peer::Gateway(gateway), GroupMessage::Acknowledged(shard, point))
                if shard == cx.durable.placement.shard =>
            {
                self.hear_point(cx, gateway, point);
            }
            (Peer::Witness(witness), GroupMessage::Repeat) => {
                self.proposer_client.repeat_report(cx, witness);
            }
            (Peer::Witness(witness), GroupMessage::Announcement(mut announcement, named)) => {
                if !self.proposer_client.complete(cx, &mut announcement, named) {
                    return self.request_reconcile();
                }
                let (answered, limit) = (self.proposer_client.answered(), announcement.tail_limit);
                let is_trusted = self.trust == Fitness::Trusted && cx.membership().is_some();
                if let Some(active_config) =
                    self.proposer_client.hear(cx, witness, *announcement, is_trusted)
                {
                    self.learn(cx, &active_config);
                }
                limit.into_iter().for_each(|limit| self.limit_tail(cx, limit));
                if self.proposer_client.answered() != answered {
                    self.ask_former_witnesses_again(cx);
                }
                self.request_reconcile();
            }
            (Peer::Witness(witness), GroupMessage::Turn(joiner, turn)) => {
                self.sources.hear_turn(witness, joiner, turn)
            }
            (_, GroupMessage::Watermark(answer)) => self.handle_watermark(cx, from, *answer),
            (Peer::Node(node), GroupMessage::Snapshot(timeline, mark, message)) => {
                let is_ours = self.other_shards.has(node) && timeline == cx.durable.timeline;
                if let Some(view) = self.view.as_mut().filter(|_| is_ours) {
                    view.handle_snapshot_message(cx, node, mark, message);
                }
            }
            (Peer::Node(node), message) if self.peers.get(node).is_some() => {
                self.handle_peer(cx, node, message);
            }
            _ => {}
        }
    }

    fn handle_peer(&mut self, cx: &mut Cx, from: NodeId, message: GroupMessage) {
        match message {
            GroupMessage::PeerStatus { peer_status, asks } => {
                self.handle_peer_status(cx, from, *peer_status, asks)
            }
            GroupMessage::AskWatermark(_, request) => self.recording.hear(cx, from, *request),
            GroupMessage::Open(opening) => self.handle_opening(cx, *opening),
            GroupMessage::Resync(attempt, message) => match *message {
                ResyncMessage::Readmit(seal) if self.joiner.is_current_attempt(from, attempt) => {
                    self.handle_readmission(cx, seal);
                }
                message @ (ResyncMessage::Begin { .. }
                | ResyncMessage::AskRoom
                | ResyncMessage::Reserve(_)
                | ResyncMessage::LacksRoom
                | ResyncMessage::GiveBack
                | ResyncMessage::LastWrites(_)
                | ResyncMessage::Deleted(_)
                | ResyncMessage::Survey { .. }
                | ResyncMessage::Chunk { .. }
                | ResyncMessage::MapPart(_)
                | ResyncMessage::Seal(..)) => {
                    self.joiner.handle_message(cx, from, attempt, message)
                }
                message => self.sources.handle_message(cx, from, attempt, message),
            },
            _ => {}
        }
    }

    pub(super) fn handle_answer(
        &mut self,
        cx: &mut Cx,
        purpose: Purpose,
        answer: Answer,
        written: &Written,
    ) {
        match purpose {
            Purpose::Client(query) => {
                super::view::answer_caller(cx, self.view.as_mut(), query, answer, written);
            }
            Purpose::View(view, query) => {
                if let Some(open) = self.view.as_mut().filter(|open| open.id() == view) {
                    open.handle_answer(cx, query, answer, written);
                }
            }
            Purpose::Source(joiner, attempt, query) => {
                let rescrub = cx.durable.rescrub;
                self.sources.handle_answer(cx, joiner, attempt, query, answer);
                if cx.durable.rescrub != rescrub {
                    self.follow_layout_again();
                }
            }
            Purpose::BlockSearch(id) => self.joiner.handle_search_answer(cx, id, answer),
            Purpose::Survey(attempt)
            | Purpose::DivergedExport(attempt)
            | Purpose::LayerSearch(attempt) => self.joiner.handle_answer(cx, attempt, answer),
        }
    }
}
