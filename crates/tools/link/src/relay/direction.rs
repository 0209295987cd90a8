//! One direction of one link, whose queue the link's processes share.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use super::Wire;
use crate::ledger::Ledger;
use crate::settings::Place;

pub(crate) struct Direction {
    wire: Mutex<Wire>,
    ledger: Arc<Ledger>,
    ends: (Place, Place),
}

impl Direction {
    pub(crate) fn new(wire: Wire, ledger: Arc<Ledger>, ends: (Place, Place)) -> Direction {
        Direction { wire: wire.into(), ledger, ends }
    }

    /// Queues a packet that was sent `age` ago. Returns when the queue takes it, and when it arrives.
    pub(super) fn send(&self, bytes: usize, now: Instant, age: Duration) -> (Instant, Instant) {
        let mut wire = self.wire.lock().expect("nothing panics with the lock held");
        let idle_at = &self.ledger.account(self.ends).idle_at;
        loop {
            let before = idle_at.load(Relaxed);
            wire.idle_at = self.ledger.time(before);
            let times = (wire.full_until(now).unwrap_or(now), wire.send(bytes, now, age));
            let after = self.ledger.stamp(wire.idle_at);
            if idle_at.compare_exchange(before, after, Relaxed, Relaxed).is_ok() {
                return times;
            }
        }
    }

    pub(super) fn note_delivered(&self, bytes: usize) {
        self.ledger.account(self.ends).delivered_bytes.fetch_add(bytes as u64, Relaxed);
    }
}
