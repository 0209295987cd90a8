//! Tells the other members how far this one's log is durable: at once if they wait for that, and else within a second.
//!
//! Four members that all tell one another send twelve messages for a lone write, and only three of those hold it up.
//! So a steady member with a short tail tells only the sequencer at once, and those whom it sends entries anyway. The
//! others learn of a commit from the next such message. One that has a use for it sooner says that it **awaits** them.
//!
//! This only delays messages, as any network may. See `journal/fewer-wake-ups.md`.

use std::time::Duration;

use super::OpenView;
use crate::node::shared::Cx;
use crate::types::ids::NodeId;
use crate::types::position::Index;
use crate::types::time::Instant;
use crate::types::version::Version;
use crate::util::tables::SmallVec;
use crate::wire::message::{Reached, ViewMessage};

/// How long a member's word that it awaits the others holds. It is renewed after half of that.
const AWAITED_FOR: Duration = Duration::from_secs(4);

/// With a longer tail everybody is told at once, so that no member's grows much beyond the windows.
const SHORT_TAIL: usize = 16;

pub(super) struct Acks {
    /// One for each of the view's other members.
    listeners: SmallVec<Listener>,
    /// When those that have been put off must be sent.
    due: Option<Instant>,
    renew_at: Instant,
}

#[derive(Clone, Copy, Default)]
struct Listener {
    awaits_until: Instant,
    is_owed: bool,
}

impl Acks {
    pub(super) fn new(others: usize) -> Acks {
        let listeners = std::iter::repeat_n(Listener::default(), others).collect();
        Acks { listeners, due: None, renew_at: Instant(0) }
    }
}

impl OpenView {
    /// `has_news` if more has just become durable here. The copy is woken at `steady_until` in any case.
    #[inline]
    pub(super) fn acknowledge(&mut self, cx: &mut Cx, has_news: bool, steady_until: Instant) {
        match (&self.others[..], self.durable) {
            (&[other], Some(durable)) if has_news => {
                let reached = Reached { durable, committed: cx.durable.log.committed().index };
                self.send(cx, other, ViewMessage::Reached(reached));
            }
            ([_, _, ..], Some(durable)) if has_news || self.acks.due.is_some() => {
                self.acknowledge_to_several(cx, durable, has_news, steady_until)
            }
            _ => {}
        }
    }

    fn acknowledge_to_several(
        &mut self,
        cx: &mut Cx,
        durable: Index,
        has_news: bool,
        steady_until: Instant,
    ) {
        let due = self.acks.due.take().unwrap_or(steady_until);
        let is_plain = || {
            cx.shared.in_force >= Version::FACTS
                && cx.durable.log.tail().entries.len() <= SHORT_TAIL
                && !self.awaits_own_entry(cx)
        };
        let may_put_off = cx.now < due && (!has_news || is_plain());
        let reached = Reached { durable, committed: cx.durable.log.committed().index };
        for (at, node) in self.others.iter().enumerate() {
            let Listener { awaits_until, is_owed } = self.acks.listeners[at];
            if !(has_news || is_owed) {
                continue;
            }
            let is_put_off = may_put_off
                && cx.now >= awaits_until
                && *node != self.sequencer
                && !self.downstream.contains(node);
            self.acks.listeners[at].is_owed = is_put_off;
            match is_put_off {
                true => self.acks.due = Some(due),
                false => self.send(cx, *node, ViewMessage::Reached(reached)),
            }
        }
        self.acks.due.into_iter().for_each(|due| cx.wake_at(due));
    }

    /// When what has been put off must be sent.
    pub(in crate::node) fn acks_due(&self) -> Option<Instant> {
        self.acks.due
    }

    pub(in crate::node) fn note_awaiting(&mut self, now: Instant, node: NodeId) {
        if let Some(at) = self.others.iter().position(|it| *it == node) {
            self.acks.listeners[at].awaits_until = now + AWAITED_FOR;
        }
    }

    /// Whether this member may be told late, and has not asked otherwise.
    #[inline]
    pub(in crate::node) fn may_hear_late(&self, cx: &Cx) -> bool {
        self.others.len() > 1
            && self.sequencer != cx.shared.id
            && cx.now >= self.acks.renew_at
            && self.established
            && cx.shared.in_force >= Version::FACTS
    }

    /// Whether a gateway or another member waits for something to commit here.
    pub(in crate::node) fn has_waiters(&self) -> bool {
        self.uncommitted() > 0 || self.reads.len() > 0
    }

    #[inline]
    pub(in crate::node) fn await_others(&mut self, cx: &mut Cx) {
        if self.may_hear_late(cx) {
            self.acks.renew_at = cx.now + AWAITED_FOR / 2;
            self.tell_others(cx, &ViewMessage::Await);
        }
    }
}
