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
use crate::types::ids::{NodeId, Peer};
use crate::types::scrub::Rescrub;
use crate::types::time::Instant;
use crate::util::prefetch::prefetch;
use crate::wire::message::{GroupMessage, ViewMessage};

/// Whether a message leaves a steady copy steady. The view notices by itself if it logs an entry of its own.
pub(in crate::node) fn is_traffic(message: &GroupMessage) -> bool {
    use ViewMessage::{Append, Forward, Numbered, Reached};
    matches!(
        message,
        GroupMessage::Request(..)
            | GroupMessage::InView(_, Append(..) | Forward(_) | Numbered(..) | Reached(_))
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

    pub(in crate::node) fn is_steady(&self, cx: &Cx) -> bool {
        self.steady_peers(cx.now).is_some()
            && self.view.as_ref().is_some_and(|view| !view.awaits_own_entry(cx))
    }

    /// The peers whose leases a steady copy needs. It needs no others, and none of them is full.
    pub(super) fn steady_peers(&self, now: Instant) -> Option<&[NodeId]> {
        let is_steady = now < self.steady_until && !self.needs_reconcile;
        self.view.as_ref().filter(|_| is_steady).map(OpenView::others)
    }

    /// Handles a message that [is traffic](is_traffic).
    pub(in crate::node) fn handle_traffic(
        &mut self,
        cx: &mut Cx,
        from: Peer,
        message: GroupMessage,
    ) {
        self.view.iter().for_each(prefetch);
        prefetch(&cx.durable.log);
        self.handle_message(cx, from, message);
        cx.shared.touched.push(cx.group);
    }

    /// To be called after a full advance. A timer ends what this begins, so nothing that waits for a
    /// later time need set one meanwhile.
    pub(super) fn settle(&mut self, cx: &mut Cx) {
        if let Some(until) = self.proposer_client.next_report_of_progress(cx)
            && self.is_idle(cx)
        {
            cx.wake_at(until);
            self.steady_until = until;
        }
    }

    fn is_idle(&self, cx: &Cx) -> bool {
        let (Some(config), Some(view)) = (cx.membership(), &self.view) else { return false };
        let mut members = self.peers.members(config);
        config.exposure_of(cx.durable.placement.shard).is_none()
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
        self.advance_fully(cx);
        assert_eq!(
            (self.steady_until, cx.shared.work_done()),
            before,
            "a steady copy had other work"
        );
    }
}
