//! Remembers when a client's socket was last known to be open.
//!
//! A machine acknowledges a reply only while the socket is open. So a busy client shows all the time
//! that it is there, and needs no probe.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// For how long a sighting counts. TCP's retransmission timeout is at least twice as long, and Linux
/// delays an acknowledgement for less than half as long.
pub(super) const RECENT: Duration = Duration::from_millis(100);

/// How many of the moments at which replies were sent in that time are remembered.
const MARKS: usize = 4;

pub(super) struct Sightings {
    last: Cell<Instant>,
    /// Moments at which replies were sent, each with the bytes that had been sent before.
    marks: RefCell<VecDeque<(Instant, u64)>>,
}

impl Sightings {
    /// The end of the handshake is the first, since the client sends no request before it has that.
    pub(super) fn new() -> Sightings {
        Sightings { last: Cell::new(Instant::now()), marks: RefCell::default() }
    }

    pub(super) fn last(&self) -> Instant {
        self.last.get()
    }

    pub(super) fn is_recent(&self) -> bool {
        self.last().elapsed() < RECENT
    }

    pub(super) fn note_seen(&self, at: Instant) {
        self.last.update(|last| last.max(at));
    }

    /// Notes that replies are about to follow the bytes that have been `sent` so far.
    pub(super) fn note_sending(&self, now: Instant, sent: u64) {
        let mut marks = self.marks.borrow_mut();
        if marks.back().is_none_or(|(at, _)| now - *at >= RECENT / MARKS as u32) {
            if marks.len() == MARKS {
                marks.pop_front();
            }
            marks.push_back((now, sent));
        }
    }

    pub(super) fn note_acknowledged(&self, bytes: u64) {
        while let Some((at, _)) = self.marks.borrow_mut().pop_front_if(|(_, sent)| *sent < bytes) {
            self.note_seen(at);
        }
    }
}
