//! Tells when a node has so little to do that it can go without ticks. See `journal/fewer-wake-ups.md`.

use std::time::Duration;

use super::NodeInput;
use super::shared::Shared;
use crate::Event;
use crate::types::time::Instant;
use crate::wire::message::Message;

/// A node that has so many events within that span does not rest for the next. Its ticks cost it little.
const BUSY_EVENTS: u32 = 100;
const SPAN: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Idleness {
    events: u32,
    /// When the count of those began.
    counted_from: Instant,
    busy_until: Instant,
}

impl Idleness {
    pub(super) fn note_event(&mut self, now: Instant, event: &Event<NodeInput>) {
        match event {
            Event::Tick
            | Event::Message(_, Message::Heartbeat(_) | Message::CalmHeartbeat { .. })
            | Event::Local(NodeInput::FreeSpace(_) | NodeInput::OtherLanes(_)) => {}
            _ => self.note_work(now),
        }
    }

    #[inline]
    pub(super) fn note_work(&mut self, now: Instant) {
        self.events += 1;
        if self.events == BUSY_EVENTS {
            if now < self.counted_from + SPAN {
                self.keep_ticking(now);
            }
            (self.events, self.counted_from) = (0, now);
        }
    }

    pub(super) fn keep_ticking(&mut self, now: Instant) {
        self.busy_until = now + SPAN;
    }

    /// To be called at the end of a poll.
    pub(super) fn rest_if_idle(&self, now: Instant, shared: &mut Shared) {
        if now >= self.busy_until
            && shared.touched.is_empty()
            && shared.journal.pace.is_idle(now)
            && shared.queries.pending.is_empty()
            && shared.writes.waiting.iter().all(|it| it.is_empty())
            && shared.writes.bulk.is_empty()
            && shared.resync.is_idle()
        {
            shared.connections.rest(shared.timers.next_due().min(shared.scrubs.next_due()));
        }
    }
}
