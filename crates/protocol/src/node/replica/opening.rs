//! Opening and leaving views.
//!
//! A member that is ready hands its mates a ticket. When all are ready, the one with the newest log
//! opens a view with those tickets and sends its tail round. Each member journals that as one
//! record, so it has either its old log or the whole new one. Whoever leaves a view, or cannot
//! enter it, hands out a new ticket, which ends the view for the others.
//!
//! A member is sent only the entries that it lacks. If every opening carried the whole tail, a few in
//! a row could fill a narrow link, so that each later one arrived too late and caused another.

use super::Replica;
use crate::config::Config;
use crate::ids::NodeId;
use crate::log::{Position, View};
use crate::membership::AcceptorStep;
use crate::message::{Note, Opening, Readiness, Stance};
use crate::node::Step;
use crate::node::host::Cx;
use crate::node::mates::Mate;
use crate::node::view::OpenView;

/// The end of a member's log, if it is ready for a view that omits just `omitted`.
fn ready_log(stance: Stance, omitted: Option<NodeId>) -> Option<Position> {
    match stance {
        Stance::Member { readiness: Readiness::Ready, log_end, omits, .. } if omits == omitted => {
            Some(log_end)
        }
        _ => None,
    }
}

impl Replica {
    /// Also gives up a ticket that has not been used.
    pub(super) fn leave_view(&mut self, cx: &mut Cx) {
        if let Some(view) = self.view.take() {
            self.left_view_unannounced = true;
            view.bequeath_damage(&mut self.unmended);
            self.mending = !self.unmended.is_empty();
            view.close(cx);
        }
        self.ticket = cx.host.new_ticket();
        self.omission.promise = None;
        self.stir();
    }

    fn fit_participants<'a>(&'a self, config: &'a Config) -> impl Iterator<Item = &'a Mate> {
        self.participants(config).filter(|mate| mate.stance(config) != Some(Stance::Out))
    }

    fn has_offered_ticket(&self) -> bool {
        let offer = self.standing.as_ref().filter(|standing| standing.ticket == self.ticket);
        offer.is_some_and(|standing| ready_log(standing.stance, self.omission.member).is_some())
    }

    pub(super) fn leave_view_if_over(&mut self, cx: &mut Cx) {
        let unready =
            self.has_offered_ticket() && ready_log(self.stance(cx), self.omission.member).is_none();
        let deserted = cx.membership().filter(|_| self.view.is_some()).is_some_and(|config| {
            self.fit_participants(config).any(|mate| mate.fresh_ticket().is_some())
        });
        if unready || deserted {
            self.leave_view(cx);
        }
        // Beats go on giving leases for the view until its end is announced, which is next.
        if std::mem::take(&mut self.left_view_unannounced) {
            self.mates.close_leases(cx);
        }
    }

    pub(super) fn open_view_if_newest(&mut self, cx: &mut Cx) -> Option<()> {
        let config =
            cx.membership().filter(|_| self.view.is_none() && self.has_offered_ticket())?;
        let ours = cx.copy.log.end();
        let mut numbers = Vec::from_iter(self.omission.promise.map(|(number, _)| number));
        let mut tickets = vec![(cx.host.id, self.ticket)];
        let mut last_entries = Vec::new();
        // Without a member that is out the view cannot serve. But it levels the others' logs, so
        // that they can be vouched for and have that member removed.
        for mate in self.fit_participants(config) {
            let theirs = ready_log(mate.stance(config)?, self.omission.member)?;
            if (theirs, cx.host.id) > (ours, mate.seat.node) {
                return None;
            }
            tickets.push((mate.seat.node, mate.fresh_ticket()?));
            if let Some(Stance::Member { next_view, last_entry, .. }) = mate.stance(config) {
                numbers.extend(next_view);
                last_entries.push((mate.seat.node, last_entry));
            }
        }
        let number = numbers.first().copied().unwrap_or(ours.view.number + 1);
        if number <= ours.view.number || numbers.iter().any(|promised| *promised != number) {
            return None;
        }
        let view = View { number, nonce: cx.host.dice.narrow() };
        let omitted = cx.copy.omitted.iter().copied().chain(self.omission.member).collect();
        let (committed, suffix) = (cx.copy.log.committed(), cx.copy.log.tail().clone());
        let opening = Opening { view, tickets, omitted, committed, suffix };
        for (node, last_entry) in last_entries {
            let suffix = cx.copy.log.suffix_after(last_entry);
            cx.send(node, Note::Open(Box::new(Opening { suffix, ..opening.clone() })));
        }
        self.handle_opening(cx, opening);
        Some(())
    }

    pub(super) fn handle_opening(&mut self, cx: &mut Cx, opening: Opening) {
        if !self.has_offered_ticket() || !opening.tickets.contains(&(cx.host.id, self.ticket)) {
            return;
        }
        if self.view.is_some() || opening.view <= cx.copy.log.end().view {
            return self.leave_view(cx);
        }
        let Some(tail) = cx.copy.log.complete_tail(opening.committed, opening.suffix) else {
            return self.leave_view(cx);
        };
        // Copies that are promoted together need not have left at quite the same point.
        let outdone = self.promotion.is_some() && !cx.copy.log.is_kept_by(&tail);
        if outdone || !cx.copy.log.contains(tail.base) {
            self.leave_view(cx);
            self.sources.stop(cx);
            return self.proposer_client.persist(cx, AcceptorStep::Resign);
        }
        // This takes two old disks. Neither log can be believed, so the shard stays shut.
        if !cx.copy.log.is_kept_by(&tail) {
            return;
        }
        for (node, ticket) in &opening.tickets {
            if let Some(mate) = self.mates.get_mut(*node) {
                mate.spent = Some(*ticket);
            }
        }
        let mut omitted = cx.copy.omitted.clone();
        for node in opening.omitted {
            if node != cx.host.id && !omitted.contains(&node) {
                omitted.push(node);
            }
        }
        if omitted != cx.copy.omitted {
            cx.record(Step::Omit(omitted));
        }
        self.view = OpenView::enter(cx, opening.view, tail, self.omission.member);
        self.stir();
    }
}
