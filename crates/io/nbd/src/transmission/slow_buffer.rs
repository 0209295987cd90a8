//! Bounds the memory that slow clients hold: replies that they have not read, and payloads that
//! they are slow to send. The backend does not count this memory, so it is limited here, over
//! all connections.
//!
//! While the buffer is full, large requests wait and a client that stalls is disconnected. So are
//! clients that are only slow, once they have kept another waiting for some seconds.
//! Otherwise a client may stall indefinitely. See `journal/gateway-budget.md`.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::ConnectionError;

/// While the buffer is full, a client that exceeds [`OWN_SHARE`] and in this time takes nothing
/// of its replies, or sends less than a quarter of its payload, is disconnected.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Once a connection that is within [`OWN_SHARE`] has waited this long for room, clients whose
/// transfers have lasted as long are disconnected until there is some.
const WAIT_MAX: Duration = Duration::from_secs(3);

/// How often both kinds of connection look at the time while they wait.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The bytes that a connection may hold even when the buffer is full, so that small requests never
/// wait.
const OWN_SHARE: u64 = 256 << 10;

/// How long the server remembers that a slow payload has held up the other clients.
const HOLD_UP_MEMORY: Duration = Duration::from_secs(5);

/// The count of bytes held for all clients. The bytes themselves stay with their connections.
pub(crate) struct SlowClientBuffer {
    limit: u64,
    bytes: Cell<u64>,
    room_freed: Notify,
    /// Until this time some connection is known to have waited for [`WAIT_MAX`].
    demanded_until: Cell<Instant>,
    /// When a client last kept a permit for as long as it may, without sending its payload.
    last_hold_up: Cell<Option<Instant>>,
}

impl SlowClientBuffer {
    pub(crate) fn new(limit: u64) -> Rc<SlowClientBuffer> {
        let (bytes, room_freed) = Default::default();
        Rc::new(SlowClientBuffer {
            limit,
            bytes,
            room_freed,
            demanded_until: Instant::now().into(),
            last_hold_up: Cell::new(None),
        })
    }

    fn is_full(&self) -> bool {
        self.bytes.get() >= self.limit
    }
}

/// One connection's part of the [`SlowClientBuffer`].
pub(super) struct BufferShare {
    slow_buffer: Rc<SlowClientBuffer>,
    bytes: Cell<u64>,
}

impl BufferShare {
    pub(super) fn new(slow_buffer: Rc<SlowClientBuffer>) -> BufferShare {
        BufferShare { slow_buffer, bytes: Cell::new(0) }
    }

    pub(super) fn add(&self, bytes: u64) {
        self.bytes.update(|own| own + bytes);
        self.slow_buffer.bytes.update(|all| all + bytes);
    }

    pub(super) fn remove(&self, bytes: u64) {
        let was_full = self.slow_buffer.is_full();
        self.bytes.update(|own| own - bytes);
        self.slow_buffer.bytes.update(|all| all - bytes);
        if was_full {
            self.slow_buffer.room_freed.notify_waiters();
        }
    }

    pub(super) fn clear(&self) {
        self.remove(self.bytes.get());
    }

    pub(super) fn has_room(&self, bytes: u64) -> bool {
        !self.slow_buffer.is_full() || self.bytes.get() + bytes <= OWN_SHARE
    }

    pub(super) fn note_hold_up(&self) {
        self.slow_buffer.last_hold_up.set(Some(Instant::now()));
    }

    /// Whether any client's payload has lately held up the others.
    pub(super) fn was_held_up(&self) -> bool {
        self.slow_buffer.last_hold_up.get().is_some_and(|at| at.elapsed() < HOLD_UP_MEMORY)
    }

    /// Waits for room for a request that has waited `since`.
    pub(super) async fn room_for(&self, bytes: u64, since: Instant) {
        while !self.has_room(bytes) {
            if since.elapsed() >= WAIT_MAX && self.has_room(0) {
                self.slow_buffer.demanded_until.set(Instant::now() + 2 * POLL_INTERVAL);
            }
            _ = timeout(POLL_INTERVAL, self.slow_buffer.room_freed.notified()).await;
        }
    }

    /// Awaits a read or write that depends on the client, as one step of a transfer that `began`
    /// earlier. Fails if the client is too slow while it holds memory that other connections need.
    pub(super) async fn wait_for_client<T>(
        &self,
        began: Instant,
        step: impl Future<Output = T>,
    ) -> Result<T, ConnectionError> {
        let (mut step, mut stalled_for) = (std::pin::pin!(step), Duration::ZERO);
        loop {
            let is_in_the_way = || {
                began.elapsed() >= WAIT_MAX
                    && Instant::now() < self.slow_buffer.demanded_until.get()
            };
            if !self.has_room(0) && (stalled_for >= STALL_TIMEOUT || is_in_the_way()) {
                return Err(ConnectionError::SlowClient);
            }
            match timeout(POLL_INTERVAL, &mut step).await {
                Ok(done) => return Ok(done),
                Err(_) => stalled_for += POLL_INTERVAL,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::time::sleep;

    use super::super::frames::Frames;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_client_that_reads_slowly_but_steadily_gives_way_to_another() {
        const LEN: usize = 1 << 20;
        let buffer = SlowClientBuffer::new(LEN as u64);
        let (slow, other) = (BufferShare::new(buffer.clone()), BufferShare::new(buffer));
        let ((mut client, mut socket), mut reply) = (tokio::io::duplex(1024), Frames::default());
        reply.data(vec![1; LEN].into());
        slow.add(LEN as u64);
        let deliver = async {
            _ = reply.write_to(&mut socket, &slow, Instant::now()).await;
            slow.clear();
            std::future::pending::<()>().await;
        };
        let read_slowly = async {
            for _ in 0..8 {
                sleep(Duration::from_secs(1)).await;
                _ = timeout(Duration::from_millis(1), client.read_exact(&mut [0; 1024])).await;
            }
        };
        tokio::select! {
            () = other.room_for(LEN as u64, Instant::now()) => {}
            () = deliver => {}
            () = read_slowly => panic!("a slow reader keeps another client's request waiting"),
        }
    }
}
