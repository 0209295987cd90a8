//! Bounds the memory that slow clients hold: replies that they have not read, and payloads that
//! they are slow to send. The backend does not count this memory, so it is limited here, over
//! all connections.
//!
//! While the buffer is full, large requests wait and a client that stalls is disconnected. So are
//! clients that are only slow, once they have kept another waiting for some seconds.
//! Otherwise a client may stall indefinitely. See `journal/gateway-budget.md`.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Poll;
use std::time::Duration;

use tokio::time::Instant;

use super::turn::Turn;
use crate::ConnectionError;

/// While the buffer is full, a client that exceeds [`OWN_SHARE`] and in this time takes nothing
/// of its replies, or sends less than a quarter of its payload, is disconnected.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Once a connection that is within [`OWN_SHARE`] has waited this long for room, clients whose
/// transfers have lasted as long are disconnected until there is some.
const WAIT_MAX: Duration = Duration::from_secs(3);

/// The longest time between two looks at the buffer, for both kinds of connection.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The bytes that a connection may hold even when the buffer is full, so that small requests never
/// wait.
const OWN_SHARE: u64 = 256 << 10;

/// How long the server remembers that a slow payload has held up the other clients.
const HOLD_UP_MEMORY: Duration = Duration::from_secs(5);

/// The count of bytes held for all clients. The bytes themselves stay with their connections.
pub(super) struct SlowClientBuffer {
    limit: u64,
    bytes: AtomicU64,
    times: Mutex<Times>,
}

#[derive(Default)]
struct Times {
    /// Until this time some connection is known to have waited for [`WAIT_MAX`].
    demanded_until: Option<Instant>,
    /// When a client last kept its admission for as long as it may, without sending its payload.
    last_hold_up: Option<Instant>,
}

impl SlowClientBuffer {
    pub(super) fn new(limit: u64) -> Arc<SlowClientBuffer> {
        Arc::new(SlowClientBuffer { limit, bytes: AtomicU64::new(0), times: Mutex::default() })
    }

    fn times(&self) -> MutexGuard<'_, Times> {
        self.times.lock().expect("nothing panics under this lock")
    }

    fn set(&self, part: &mut u64, bytes: u64) {
        if *part != bytes {
            self.bytes.fetch_add(bytes.wrapping_sub(std::mem::replace(part, bytes)), Relaxed);
        }
    }
}

/// A batch of replies, or a payload, that waits for the client.
#[derive(Clone, Copy)]
pub(super) struct Transfer {
    pub(super) began: Instant,
    progressed: Instant,
}

impl Transfer {
    pub(super) fn new(began: Instant) -> Transfer {
        Transfer { began, progressed: began }
    }

    pub(super) fn note_progress(&mut self, now: Instant) {
        self.progressed = now;
    }
}

/// One connection's part of the [`SlowClientBuffer`].
pub(super) struct BufferShare {
    buffer: Arc<SlowClientBuffer>,
    replies: u64,
    payload: u64,
}

impl BufferShare {
    pub(super) fn new(buffer: Arc<SlowClientBuffer>) -> BufferShare {
        BufferShare { buffer, replies: 0, payload: 0 }
    }

    pub(super) fn set_replies(&mut self, bytes: u64) {
        self.buffer.set(&mut self.replies, bytes);
    }

    pub(super) fn set_payload(&mut self, bytes: u64) {
        self.buffer.set(&mut self.payload, bytes);
    }

    pub(super) fn has_room(&self, bytes: u64) -> bool {
        self.replies + self.payload + bytes <= OWN_SHARE
            || self.buffer.bytes.load(Relaxed) < self.buffer.limit
    }

    pub(super) fn note_hold_up(&self, now: Instant) {
        self.buffer.times().last_hold_up = Some(now);
    }

    /// Whether any client's payload has lately held up the others.
    pub(super) fn was_held_up(&self, now: Instant) -> bool {
        self.buffer.times().last_hold_up.is_some_and(|at| now - at < HOLD_UP_MEMORY)
    }

    /// It is ready when there is room for a request that has waited `since`.
    pub(super) fn poll_room(&self, turn: &mut Turn<'_>, bytes: u64, since: Instant) -> Poll<()> {
        if self.has_room(bytes) {
            return Poll::Ready(());
        }
        let waited = turn.now - since;
        if waited >= WAIT_MAX && self.has_room(0) {
            self.buffer.times().demanded_until = Some(turn.now + 2 * POLL_INTERVAL);
        }
        // Another thread may be the one to make room.
        turn.again_at(turn.now + waited.clamp(Duration::from_millis(1), POLL_INTERVAL / 5));
        Poll::Pending
    }

    /// Fails if the client is too slow while it holds memory that other connections need.
    pub(super) fn watch(
        &self,
        turn: &mut Turn<'_>,
        Transfer { began, progressed }: Transfer,
    ) -> Result<(), ConnectionError> {
        let now = turn.now;
        let is_in_the_way =
            || now - began >= WAIT_MAX && Some(now) < self.buffer.times().demanded_until;
        if !self.has_room(0) && (now - progressed >= STALL_TIMEOUT || is_in_the_way()) {
            return Err(ConnectionError::SlowClient);
        }
        turn.again_at(now + POLL_INTERVAL);
        Ok(())
    }
}

impl Drop for BufferShare {
    fn drop(&mut self) {
        self.set_replies(0);
        self.set_payload(0);
    }
}
