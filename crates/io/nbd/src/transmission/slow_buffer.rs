//! The memory that waits on clients: replies that they have not taken, and payloads that they have
//! stopped sending. The backend no longer counts it, so it is bounded here, for all of them together.
//!
//! While the hoard is full, large requests wait and a client that stalls is cut off. Otherwise a
//! client may stall for as long as it likes. See `journal/gateway-budget.md`.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::timeout;

use crate::ConnectionError;

/// How long a client may keep others waiting without moving a byte.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// What a connection may hoard however full the hoard is, so that ordinary requests never wait.
const OWN_SHARE: u64 = 256 << 10;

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

/// One connection's part of the hoard.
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

    /// Waits for one step that is up to the client, unless it keeps others waiting too.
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
