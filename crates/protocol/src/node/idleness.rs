//! Tells when a node has so little to do that it can go without ticks. See `journal/idle-wake-ups.md`.

use std::time::Duration;

use super::NodeInput;
use super::shared::Shared;
use crate::Event;
use crate::types::time::Instant;
use crate::wire::message::Message;

/// A node rests only once it has had no work for this long. That is time for its lazy records to be written.
const IDLE_AFTER: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Idleness {
    worked: Instant,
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

    pub(super) fn note_work(&mut self, now: Instant) {
        self.worked = now;
    }

    /// To be called at the end of a poll.
    pub(super) fn rest_if_idle(&self, now: Instant, shared: &mut Shared) {
        if now.since(self.worked) >= IDLE_AFTER
            && shared.journal.pace.is_idle(now)
            && shared.queries.pending.is_empty()
            && shared.writes.waiting.iter().all(|it| it.is_empty())
            && shared.resync.is_idle()
        {
            shared.connections.rest(shared.timers.next_due().min(shared.scrubs.next_due()));
        }
    }
}
