//! Remembers when a client's socket was last known to be open.
//!
//! A machine acknowledges a reply only while the socket is open. So a busy client shows all the time
//! that it is there, and needs no probe.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// For how long a sighting counts. TCP's retransmission timeout is at least twice as long, and Linux
/// delays an acknowledgement for less than half as long.
pub(super) const RECENT: Duration = Duration::from_millis(100);

/// How many of the moments at which replies were sent in that time are remembered.
const MARKS: usize = 4;

pub(super) struct Sightings {
    last: Instant,
    /// Moments at which replies were sent, each with the bytes that had been sent before.
    marks: VecDeque<(Instant, u64)>,
}

impl Sightings {
    /// The end of the handshake is the first, since the client sends no request before it has that.
    pub(super) fn new(greeted: Instant) -> Sightings {
        Sightings { last: greeted, marks: VecDeque::new() }
    }

    pub(super) fn last(&self) -> Instant {
        self.last
    }

    pub(super) fn is_recent(&self, now: Instant) -> bool {
        now - self.last < RECENT
    }

    pub(super) fn note_seen(&mut self, at: Instant) {
        self.last = self.last.max(at);
    }

    /// Notes that replies are about to follow the bytes that have been `sent` so far.
    pub(super) fn note_sending(&mut self, now: Instant, sent: u64) {
        let marks = &mut self.marks;
        if marks.back().is_none_or(|(at, _)| now - *at >= RECENT / MARKS as u32) {
            if marks.len() == MARKS {
                marks.pop_front();
            }
            marks.push_back((now, sent));
        }
    }

    pub(super) fn note_acknowledged(&mut self, bytes: u64) {
        while let Some((at, _)) = self.marks.pop_front_if(|(_, sent)| *sent < bytes) {
            self.note_seen(at);
        }
    }
}
