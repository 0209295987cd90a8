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
const PATIENCE: Duration = Duration::from_secs(2);

/// What a connection may hoard however full the hoard is, so that ordinary requests never wait.
const OWN_SHARE: u64 = 256 << 10;

pub(crate) struct Hoard {
    limit: u64,
    bytes: Cell<u64>,
    eased: Notify,
}

impl Hoard {
    pub(crate) fn new(limit: u64) -> Rc<Hoard> {
        Rc::new(Hoard { limit, bytes: Cell::new(0), eased: Notify::new() })
    }

    fn is_full(&self) -> bool {
        self.bytes.get() >= self.limit
    }
}

/// One connection's part of the hoard.
pub(super) struct Share {
    hoard: Rc<Hoard>,
    bytes: Cell<u64>,
}

impl Share {
    pub(super) fn new(hoard: Rc<Hoard>) -> Share {
        Share { hoard, bytes: Cell::new(0) }
    }

    pub(super) fn add(&self, bytes: u64) {
        self.bytes.update(|own| own + bytes);
        self.hoard.bytes.update(|all| all + bytes);
    }

    pub(super) fn remove(&self, bytes: u64) {
        let was_full = self.hoard.is_full();
        self.bytes.update(|own| own - bytes);
        self.hoard.bytes.update(|all| all - bytes);
        if was_full {
            self.hoard.eased.notify_waiters();
        }
    }

    pub(super) fn clear(&self) {
        self.remove(self.bytes.get());
    }

    pub(super) fn has_room(&self, bytes: u64) -> bool {
        !self.hoard.is_full() || self.bytes.get() + bytes <= OWN_SHARE
    }

    pub(super) async fn room_for(&self, bytes: u64) {
        while !self.has_room(bytes) {
            self.hoard.eased.notified().await;
        }
    }

    /// Waits for one step that is up to the client, unless it keeps others waiting too.
    pub(super) async fn patiently<T>(
        &self,
        step: impl Future<Output = T>,
    ) -> Result<T, ConnectionError> {
        let mut step = std::pin::pin!(step);
        loop {
            match timeout(PATIENCE, &mut step).await {
                Ok(done) => return Ok(done),
                Err(_) if self.has_room(0) => {}
                Err(_) => return Err(ConnectionError::Hoarding),
            }
        }
    }
}
