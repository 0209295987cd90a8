//! Holds a client's writes back while it leaves its replies unread. Their deadlines do not run meanwhile.
//!
//! - A client whose connection breaks sends again every write whose reply it has not read, and a backend
//!   can recognise only so many.
//! - Over TCP, a check cannot reach a client whose window is closed, and the kernel probes that ever more rarely.

use std::time::Duration;

use tokio::time::Instant;

use super::connection::Connection;
use super::outbox::SLOW_CLIENT_AFTER;
use super::receiver::{Gate, Pending};
use super::turn::Turn;
use crate::Backend;

/// After so many writes the socket is looked at before each, so that a client which keeps up seldom waits.
const UNWATCHED_WRITES: usize = 16;

/// The kernel does not report that a client has read, so the pauses between looks double between these.
const PAUSE_MIN: Duration = Duration::from_micros(50);
const PAUSE_MAX: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Unread {
    /// How many writes have passed since the client had last read every reply.
    writes: usize,
    waits_since: Option<Instant>,
}

impl Unread {
    pub(super) fn holds_a_write(&self) -> bool {
        self.waits_since.is_some()
    }
}

impl<V> Connection<V> {
    /// Whether the next write may pass, which then counts.
    pub(super) fn passes_unread_replies(
        &mut self,
        turn: &mut Turn<'_>,
        backend: &impl Backend<Volume = V>,
    ) -> bool {
        let socket = &self.stream.socket;
        if self.unread.writes >= UNWATCHED_WRITES {
            let limit = backend.writes_past_unread_reply(&self.volume).filter(|_| {
                !socket.is_tcp() && (self.outbox.has_unsent() || socket.has_unacknowledged())
            });
            match limit {
                None => self.unread.writes = 0,
                // A client that cannot finish sending may never come to read.
                Some(limit) if self.unread.writes < limit || self.inbox.read_ahead_ran_out() => {}
                Some(_) => {
                    let waited = turn.now - *self.unread.waits_since.get_or_insert(turn.now);
                    if waited > SLOW_CLIENT_AFTER {
                        self.outbox.note_slow(turn.now);
                        socket.set_leaves_replies_unread(true);
                    }
                    turn.again_at(turn.now + waited.clamp(PAUSE_MIN, PAUSE_MAX));
                    return false;
                }
            }
            self.unread.waits_since = None;
            socket.set_leaves_replies_unread(false);
        }
        self.unread.writes += 1;
        true
    }

    /// Takes a write to [`Gate::Window`] if the check that it waits for would fail for that reason.
    pub(super) fn wait_for_window_if_closed(
        &mut self,
        turn: &Turn<'_>,
        backend: &mut impl Backend<Volume = V>,
        pending: &mut Pending,
    ) {
        let awaits_check = match pending.gate {
            Gate::Sighting(_) => true,
            Gate::Admission => self.probe.is_asked() && pending.request.info().writes,
            _ => false,
        };
        if awaits_check
            && turn.now - pending.request.context.since > SLOW_CLIENT_AFTER
            && self.is_out_of_reach()
        {
            self.withdraw(backend, pending);
            pending.gate = Gate::Window;
        }
    }

    /// Whether a write may leave [`Gate::Window`].
    pub(super) fn passes_window(&mut self, turn: &mut Turn<'_>) -> bool {
        let waits = self.is_out_of_reach();
        self.outbox.note_slow(turn.now);
        self.stream.socket.set_leaves_replies_unread(waits);
        turn.again_at(turn.now + PAUSE_MAX);
        !waits
    }

    fn is_out_of_reach(&self) -> bool {
        let peer = self.stream.socket.peer();
        peer.is_window_closed && peer.silence > SLOW_CLIENT_AFTER
    }
}
