//! Opening and leaving views.
//!
//! A member that is ready sends its peers a view nonce, which is good for one view. When all are
//! ready, the one with the newest log opens a view with those nonces, and sends the others the tail
//! of its log. Each member journals that as one record, so it has either its old log or the whole
//! new one. A member that leaves a view, or cannot enter it, sends a new nonce, which ends the view
//! for the others.
//!
//! A member is sent only the entries that it lacks. If every opening carried the whole tail, a few in
//! a row could fill a narrow link, so that each later one arrived too late and caused another.

use super::Replica;
use crate::membership::AcceptorStep;
use crate::node::Step;
use crate::node::peers::PeerReplica;
use crate::node::shared::Cx;
use crate::node::view::OpenView;
use crate::types::config::Config;
use crate::types::ids::NodeId;
use crate::types::position::{Position, View};
use crate::types::validate::encodable;
use crate::wire::message::{GroupMessage, MemberState, Opening, Readiness};

/// The end of a member's log, if it is ready for a view that omits just `omitted`.
fn ready_log(member_state: MemberState, omitted: Option<NodeId>) -> Option<Position> {
    match member_state {
        MemberState::Member { readiness: Readiness::Ready, log_end, omits, .. }
            if omits == omitted =>
        {
            Some(log_end)
        }
        _ => None,
    }
}

impl Replica {
    /// Leaves the current view, if any, and replaces the view nonce even if no view has used it.
    pub(super) fn leave_view(&mut self, cx: &mut Cx) {
        if let Some(view) = self.view.take() {
            self.left_view_unannounced = true;
            view.save_unfinished_repairs(&mut self.unrepaired);
            self.repairing = !self.unrepaired.is_empty();
            // The message that would lift an allowance belongs to the view, and can no longer come.
            self.allowances = Default::default();
            view.close(cx);
        }
        self.view_nonce = cx.shared.new_view_nonce();
        self.omission.promise = None;
        self.request_reconcile();
    }

    fn fit_participants<'a>(&'a self, config: &'a Config) -> impl Iterator<Item = &'a PeerReplica> {
        self.participants(config).filter(|peer| peer.member_state(config) != Some(MemberState::Out))
    }

    fn has_offered_view_nonce(&self) -> bool {
        let offer = self
            .peer_status
            .as_ref()
            .filter(|peer_status| peer_status.view_nonce == self.view_nonce);
        offer.is_some_and(|peer_status| {
            ready_log(peer_status.member_state, self.omission.member).is_some()
        })
    }

    /// If so, the replica is woken when that ends.
    fn waits_for_a_former_run(&self, cx: &mut Cx) -> bool {
        let until = cx.membership().map(|config| self.peers.former_runs_read_until(config));
        !cx.has_passed(until.unwrap_or_default())
    }

    pub(super) fn leave_view_if_over(&mut self, cx: &mut Cx) {
        self.waits_for_a_former_run(cx);
        let unready = self.has_offered_view_nonce()
            && ready_log(self.member_state(cx), self.omission.member).is_none();
        let deserted = cx.membership().filter(|_| self.view.is_some()).is_some_and(|config| {
            self.fit_participants(config).any(|peer| peer.fresh_view_nonce().is_some())
        });
        if unready || deserted {
            self.leave_view(cx);
        }
        // Heartbeats go on giving leases for the view until its end is announced, which is next.
        if std::mem::take(&mut self.left_view_unannounced) {
            self.peers.close_leases(cx);
        }
    }

    pub(super) fn open_view_if_newest(&mut self, cx: &mut Cx) -> Option<()> {
        let config =
            cx.membership().filter(|_| self.view.is_none() && self.has_offered_view_nonce())?;
        let ours = cx.durable.log.end();
        let mut numbers = Vec::from_iter(self.omission.promise.map(|(number, _)| number));
        let mut view_nonces = vec![(cx.shared.id, self.view_nonce)];
        let mut last_entries = Vec::new();
        // Without a member that is out the view cannot serve. But it makes the other members' logs
        // equal, so that they can be vouched for and have that member removed.
        for peer in self.fit_participants(config) {
            let theirs = ready_log(peer.member_state(config)?, self.omission.member)?;
            if (theirs, cx.shared.id) > (ours, peer.placement.node) {
                return None;
            }
            view_nonces.push((peer.placement.node, peer.fresh_view_nonce()?));
            if let Some(MemberState::Member { next_view, last_entry, .. }) =
                peer.member_state(config)
            {
                numbers.extend(next_view);
                last_entries.push((peer.placement.node, last_entry));
            }
        }
        let number = numbers.first().copied().unwrap_or(ours.view.number + 1);
        if number <= ours.view.number || numbers.iter().any(|promised| *promised != number) {
            return None;
        }
        let era = config.era;
        let view = View { number, nonce: cx.shared.rng.next_u32(), era };
        let omitted = cx.durable.omitted.iter().copied().chain(self.omission.member).collect();
        let (committed, suffix) = (cx.durable.log.committed(), cx.durable.log.tail().clone());
        let opening = Opening { view, view_nonces, omitted, committed, suffix };
        for (node, last_entry) in last_entries {
            let suffix = cx.durable.log.suffix_after(last_entry);
            cx.send(node, GroupMessage::Open(Box::new(Opening { suffix, ..opening.clone() })));
        }
        self.handle_opening(cx, opening);
        Some(())
    }

    pub(super) fn handle_opening(&mut self, cx: &mut Cx, opening: Opening) {
        if !self.has_offered_view_nonce()
            || !opening.view_nonces.contains(&(cx.shared.id, self.view_nonce))
        {
            return;
        }
        if self.view.is_some()
            || opening.view <= cx.durable.log.end().view
            || self.waits_for_a_former_run(cx)
        {
            return self.leave_view(cx);
        }
        let Some(tail) = cx.durable.log.complete_tail(opening.committed, opening.suffix) else {
            return self.leave_view(cx);
        };
        // A hostile member may have made the tail too long for one journal record.
        if encodable(&tail).is_err() {
            return;
        }
        // Copies that are promoted together need not have left at quite the same point.
        let outdone = self.promotion.is_some() && !cx.durable.log.is_kept_by(&tail);
        if outdone || !cx.durable.log.contains(tail.base) {
            self.leave_view(cx);
            self.sources.stop(cx);
            return self.proposer_client.persist(cx, AcceptorStep::Resign);
        }
        // The new log lacks entries that are committed here, which takes two old disks. Neither log
        // can be believed, so the shard does not serve.
        if !cx.durable.log.is_kept_by(&tail) {
            return;
        }
        for (node, view_nonce) in &opening.view_nonces {
            if let Some(peer) = self.peers.get_mut(*node) {
                peer.spent = Some(*view_nonce);
            }
        }
        let mut omitted = cx.durable.omitted.clone();
        for node in opening.omitted {
            if node != cx.shared.id && !omitted.contains(&node) {
                omitted.push(node);
            }
        }
        if omitted != cx.durable.omitted {
            cx.record(Step::Omit(omitted));
        }
        self.view = OpenView::enter(cx, opening.view, tail, self.omission.member);
        self.request_reconcile();
    }
}
