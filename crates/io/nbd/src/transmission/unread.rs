//! Holds a client's writes back while it leaves its replies unread, if the backend asks for that.
//!
//! A client whose connection breaks sends again every write whose reply it has not read, and a backend
//! can recognise only so many.

use std::time::Duration;

use tokio::time::Instant;

use super::connection::Connection;
use super::outbox::SLOW_CLIENT_AFTER;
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
}
