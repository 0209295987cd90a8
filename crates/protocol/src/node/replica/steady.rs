//! Tells when a copy has nothing to do but serve, so that a request need not ask all the rest.
//!
//! A copy is **steady** if it is in sync and nothing is pending: no change of membership, resync, repair,
//! scrub or snapshot. A full advance finds that out. It then holds for as long as only the hosts' traffic
//! reaches the copy, and at most until its next report of progress. Any other event ends it, so a new kind of
//! event is safe by default. New work that waits for a commit or a sync must be named in [`Replica::is_idle`].
//!
//! With debug assertions, as in the simulator, half of the steady advances are followed by a full one, which
//! must find nothing to do. See `journal/a-steady-path.md`.

use super::Replica;
use crate::membership::Fitness;
use crate::node::durable_state::DurableReplica;
use crate::node::shared::Cx;
use crate::node::view::OpenView;
use crate::types::ids::{NodeId, Peer, VolumeId};
use crate::types::position::Index;
use crate::types::scrub::Rescrub;
use crate::types::time::Instant;
use crate::util::prefetch::prefetch_start;
use crate::wire::message::{GroupMessage, ViewMessage};

/// Whether a message leaves a steady copy steady. The view notices by itself if it logs an entry of its own.
pub(in crate::node) fn is_traffic(message: &GroupMessage) -> bool {
    use ViewMessage::{Append, Await, Forward, Numbered, Reached};
    matches!(
        message,
        GroupMessage::Request(..)
            | GroupMessage::InView(_, Append(..) | Forward(_) | Numbered(..) | Reached(_) | Await)
    )
}

fn is_whole(durable: &DurableReplica) -> bool {
    durable.acceptor.accepted.is_none()
        && durable.former_witnesses.is_empty()
        && durable.dirty_logs.is_empty()
        && durable.lacking.is_empty()
        && durable.staging.is_none()
        && durable.kept.is_empty()
        && durable.rescrub == Rescrub::NotNeeded
        && !durable.at_risk.is_exposed()
        && !durable.is_replaced()
}

impl Replica {
    pub(in crate::node) fn unsettle(&mut self) {
        self.steady_until = Instant(0);
    }

    #[inline]
    pub(in crate::node) fn is_steady(&self, cx: &Cx) -> bool {
        self.steady_peers(cx.now).is_some()
            && self.view.as_ref().is_some_and(|view| !view.awaits_own_entry(cx))
    }

    /// The peers whose leases a steady copy needs. It needs no others, and none of them is full.
    #[inline]
    pub(super) fn steady_peers(&self, now: Instant) -> Option<&[NodeId]> {
        let is_steady = now < self.steady_until && !self.needs_reconcile;
        self.view.as_ref().filter(|_| is_steady).map(OpenView::others)
    }

    /// Starts to load what the hosts' traffic needs of it.
    #[inline]
    pub(in crate::node) fn prefetch(&self) {
        prefetch_start(self, std::mem::offset_of!(Replica, view) + OpenView::HOT_LEN);
    }

    /// The same for what that points to.
    #[inline]
    pub(in crate::node) fn prefetch_queues(&self) {
        self.peers.iter().next().inspect(|it| prefetch_start(*it, 1));
        self.view.iter().for_each(OpenView::prefetch_queues);
    }

    #[inline]
    pub(in crate::node) fn prefetch_writers(&self, volume: VolumeId) {
        self.view.iter().for_each(|view| view.prefetch_writers(volume));
    }

    /// Handles a message that [is traffic](is_traffic).
    #[inline(always)]
    pub(in crate::node) fn handle_traffic(
        &mut self,
        cx: &mut Cx,
        from: Peer,
        message: GroupMessage,
    ) {
        match (from, message) {
            (Peer::Gateway(gateway), GroupMessage::Request(id, request)) => {
                self.handle_request(cx, gateway, id, request)
            }
            (Peer::Node(node), GroupMessage::InView(view, message)) => {
                self.handle_in_view(cx, node, view, message)
            }
            _ => unreachable!("the message has been validated"),
        }
        cx.shared.touched.push(cx.slot);
    }

    /// Does what a full advance would. It commits only after a sync or an acknowledgement, and looks at
    /// its leases only for a new request.
    #[inline]
    pub(super) fn advance_steadily(&mut self, cx: &mut Cx) {
        self.check_leases(cx);
        let has_request = self.view.as_ref().is_some_and(OpenView::has_new_request);
        let may_serve = has_request.then(|| self.may_serve(cx));
        let Some(view) = &mut self.view else { return };
        if std::mem::take(&mut self.has_new_ack) || view.has_new_sync(cx) {
            // Its configuration has no recorders.
            view.commit(cx, &self.peers, Index(u64::MAX), self.steady_until);
        }
        view.serve(cx, may_serve);
        self.await_others_if_needed(cx, true);
        if may_serve == Some(true) {
            self.admit_from_reserve(cx);
        }
    }

    /// To be called after a full advance. A timer ends what this begins, so nothing that waits for a
    /// later time need set one meanwhile.
    pub(super) fn settle(&mut self, cx: &mut Cx) {
        if let Some(until) = self.proposer_client.next_report_of_progress(cx)
            && self.is_idle(cx)
        {
            // A witness that connects anew puts the next report off, and not the acknowledgements.
            let acks_due = self.view.as_ref().and_then(OpenView::acks_due);
            if cfg!(debug_assertions) {
                self.acks_due_at_settling = acks_due;
            }
            let until = acks_due.map_or(until, |due| due.min(until));
            cx.wake_at(until);
            self.steady_until = until;
        }
    }

    /// Asks to hear of commits at once, if anything but the store waits for them here.
    #[inline]
    pub(super) fn await_others_if_needed(&mut self, cx: &mut Cx, is_steady: bool) {
        let has_work =
            || !is_steady && cx.durable.log.unapplied().next().is_some() && !self.is_idle(cx);
        if self
            .view
            .as_ref()
            .is_some_and(|it| it.may_hear_late(cx) && (it.has_waiters() || has_work()))
        {
            self.view.iter_mut().for_each(|it| it.await_others(cx));
        }
    }

    fn is_idle(&self, cx: &Cx) -> bool {
        let (Some(config), Some(view)) = (cx.membership(), &self.view) else { return false };
        let mut members = self.peers.members(config);
        config.exposure_of(cx.durable.placement.shard).is_none()
            && !config.holds_writes()
            && is_whole(cx.durable)
            && view.is_idle(cx)
            && self.trust == Fitness::Trusted
            && !(self.awaits_lanes || self.tail_in_doubt || self.repairing || self.shutting_down)
            && self.report_due.is_none()
            && self.omission.member.is_none()
            && self.peers.members(config).count() == view.others().len()
            && members
                .all(|it| it.full_since.is_none() && view.others().contains(&it.placement.node))
            && self.sources.is_idle()
            && self.joiner.is_idle()
            && self.laps.is_idle()
            && self.unlogged_cuts.is_idle()
            && cx.durable.log.open_muster().is_none()
            && self.recording.is_idle()
    }

    pub(super) fn check_steadiness(&mut self, cx: &mut Cx) {
        // Writes that wait for their order may get further in any advance.
        if cx.now.0.is_multiple_of(2)
            || self.view.as_ref().is_some_and(OpenView::holds_writes_in_order)
        {
            return;
        }
        let before = (self.steady_until, cx.shared.work_done());
        let acks_were_due = self.acks_due_at_settling;
        self.advance_fully(cx);
        // Acknowledgements that ended it early may have been sent since. A steady advance keeps that end.
        self.acks_due_at_settling = acks_were_due;
        self.steady_until = acks_were_due.map_or(self.steady_until, |it| it.min(self.steady_until));
        assert_eq!(
            (self.steady_until, cx.shared.work_done()),
            before,
            "a steady copy had other work"
        );
    }
}
