//! Bounds the memory that slow clients hold: replies that they have not read, and payloads that
//! they are slow to send. The backend does not count this memory, so it is limited here, over
//! all connections.
//!
//! While the buffer is full, large requests wait and a client that stalls is disconnected.
//! Otherwise a client may stall indefinitely. See `journal/gateway-budget.md`.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::timeout;

use crate::ConnectionError;

/// While the buffer is full, a client that exceeds [`OWN_SHARE`] and in this time takes nothing
/// of its replies, or sends less than a quarter of its payload, is disconnected.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The bytes that a connection may hold even when the buffer is full, so that small requests never
/// wait.
const OWN_SHARE: u64 = 256 << 10;

/// The count of bytes held for all clients. The bytes themselves stay with their connections.
pub(crate) struct SlowClientBuffer {
    limit: u64,
    bytes: Cell<u64>,
    room_freed: Notify,
}

impl SlowClientBuffer {
    pub(crate) fn new(limit: u64) -> Rc<SlowClientBuffer> {
        Rc::new(SlowClientBuffer { limit, bytes: Cell::new(0), room_freed: Notify::new() })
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

    pub(super) async fn room_for(&self, bytes: u64) {
        while !self.has_room(bytes) {
            self.slow_buffer.room_freed.notified().await;
        }
    }

    /// Awaits a read or write that depends on the client. Fails if the client stalls while it holds
    /// memory that other connections need.
    pub(super) async fn wait_for_client<T>(
        &self,
        step: impl Future<Output = T>,
    ) -> Result<T, ConnectionError> {
        let mut step = std::pin::pin!(step);
        loop {
            match timeout(STALL_TIMEOUT, &mut step).await {
                Ok(done) => return Ok(done),
                Err(_) if self.has_room(0) => {}
                Err(_) => return Err(ConnectionError::SlowClient),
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

    /// See `journal/bugs/H7-slow-host-fails-others.md`.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a slow reader keeps another client's request waiting")]
    async fn known_issue_a_client_that_reads_slowly_but_steadily_keeps_the_buffer_full() {
        const LEN: usize = 1 << 20;
        let buffer = SlowClientBuffer::new(LEN as u64);
        let (slow, other) = (BufferShare::new(buffer.clone()), BufferShare::new(buffer));
        let ((mut client, mut socket), mut reply) = (tokio::io::duplex(1024), Frames::default());
        reply.data(vec![1; LEN].into());
        slow.add(LEN as u64);
        let deliver = async {
            _ = reply.write_to(&mut socket, &slow).await;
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
            () = other.room_for(LEN as u64) => {}
            () = deliver => {}
            () = read_slowly => panic!("a slow reader keeps another client's request waiting"),
        }
    }
}
