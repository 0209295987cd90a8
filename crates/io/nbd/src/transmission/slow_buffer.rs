//! Bounds the memory that slow clients hold: replies that they have not read, and payloads that
//! they have stopped sending. The backend does not count this memory, so it is limited here, over
//! all the connections of all the server's threads.
//!
//! While the buffer is full, large requests wait and a client that stalls is disconnected.
//! Otherwise a client may stall indefinitely. See `journal/gateway-budget.md`.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::timeout;

use crate::ConnectionError;

/// While the buffer is full, a client that exceeds [`OWN_SHARE`] and transfers nothing for this
/// long is disconnected.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The bytes that a connection may hold even when the buffer is full, so that small requests never
/// wait.
const OWN_SHARE: u64 = 256 << 10;

/// The count of bytes held for all clients. The bytes themselves stay with their connections.
#[derive(Default)]
pub(crate) struct SlowClientBuffer {
    bytes: AtomicU64,
    room_freed: Notify,
}

/// One connection's part of the [`SlowClientBuffer`].
pub(super) struct BufferShare {
    slow_buffer: Arc<SlowClientBuffer>,
    /// The buffer is full when all the connections together hold this many bytes.
    limit: u64,
    bytes: Cell<u64>,
}

impl BufferShare {
    pub(super) fn new(slow_buffer: Arc<SlowClientBuffer>, limit: u64) -> BufferShare {
        BufferShare { slow_buffer, limit, bytes: Cell::new(0) }
    }

    pub(super) fn add(&self, bytes: u64) {
        // The replies to writes hold no data, and so never touch the count that threads share.
        if bytes > 0 {
            self.bytes.update(|own| own + bytes);
            self.slow_buffer.bytes.fetch_add(bytes, SeqCst);
        }
    }

    pub(super) fn remove(&self, bytes: u64) {
        self.bytes.update(|own| own - bytes);
        if bytes > 0 && self.slow_buffer.bytes.fetch_sub(bytes, SeqCst) >= self.limit {
            self.slow_buffer.room_freed.notify_waiters();
        }
    }

    pub(super) fn clear(&self) {
        self.remove(self.bytes.get());
    }

    pub(super) fn has_room(&self, bytes: u64) -> bool {
        self.bytes.get() + bytes <= OWN_SHARE || self.slow_buffer.bytes.load(SeqCst) < self.limit
    }

    pub(super) async fn room_for(&self, bytes: u64) {
        loop {
            // Another thread may free room just after the check, so the wait begins before it.
            let room_freed = self.slow_buffer.room_freed.notified();
            if self.has_room(bytes) {
                return;
            }
            room_freed.await;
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
