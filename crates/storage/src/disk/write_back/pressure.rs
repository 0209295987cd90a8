//! How far the flusher is behind, as one number that every thread can read without a lock.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The weight of unflushed changes at which the pressure is full.
const BACKLOG_FULL: u64 = 192 << 20;

/// The flusher races two things: the cache filling up and, during a checkpoint, the ring filling
/// up. The pressure is how it stands in the closer race. At 1 it is about to lose.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(crate) struct Pressure(f64);

impl Pressure {
    /// Below this there is room for background work.
    pub(crate) const EASY: Pressure = Pressure(0.25);
    /// From here the flusher hurries, at the cost of the journal's latency.
    pub(super) const HIGH: Pressure = Pressure(0.35);
    /// From here the journal goes no faster than the flusher.
    pub(crate) const FULL: Pressure = Pressure(1.0);
    /// From here writes to the cache wait. Only recovery, which has no journal to slow, gets here.
    pub(super) const BURSTING: Pressure = Pressure(2.0);

    /// From 0 at [`HIGH`](Pressure::HIGH) to 1 at [`FULL`](Pressure::FULL).
    pub(super) fn hurry(self) -> f64 {
        ((self.0 - Self::HIGH.0) / (Self::FULL.0 - Self::HIGH.0)).clamp(0.0, 1.0)
    }
}

/// Weights. Its readers may see a change half made, which only sways the pace for a moment.
#[derive(Default)]
pub(crate) struct Gauge {
    /// On its way to the cache.
    queued: AtomicU64,
    /// In the cache, and not yet flushed.
    backlog: AtomicU64,
    /// The part of the backlog that a checkpoint waits for. It is flushed first.
    owed: AtomicU64,
    /// The bytes that the journal can write before it too must wait for that checkpoint.
    ring_room: AtomicU64,
    ring_size: AtomicU64,
}

impl Gauge {
    pub(crate) fn pressure(&self) -> Pressure {
        let backlog = self.queued.load(Relaxed) + self.backlog.load(Relaxed);
        Pressure(self.of_ring().max(backlog as f64 / BACKLOG_FULL as f64))
    }

    /// A checkpoint begins with half the ring free. This is how much of that lead the flusher will
    /// have lost if it pays its debt only as fast as the journal writes.
    fn of_ring(&self) -> f64 {
        let [owed, room, size] =
            [&self.owed, &self.ring_room, &self.ring_size].map(|bytes| bytes.load(Relaxed) as f64);
        if owed == 0.0 { 0.0 } else { 1.0 - (room - owed) / (size / 2.0).max(1.0) }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.backlog.load(Relaxed) == 0
    }

    /// The pressure of the cache alone.
    pub(super) fn cache_pressure(&self) -> Pressure {
        Pressure(self.backlog.load(Relaxed) as f64 / BACKLOG_FULL as f64)
    }

    pub(crate) fn enqueue(&self, bytes: u64) {
        self.queued.fetch_add(bytes, Relaxed);
    }

    pub(crate) fn dequeue(&self, bytes: u64) {
        self.queued.fetch_sub(bytes, Relaxed);
    }

    pub(crate) fn set_ring(&self, room: u64, size: u64) {
        // A checkpoint has a few syncs left to do when the flusher is done.
        self.ring_room.store(room.saturating_sub(size / 32), Relaxed);
        self.ring_size.store(size, Relaxed);
    }

    /// Something in the cache has changed its weight.
    pub(super) fn reweigh(&self, before: u64, after: u64) {
        self.backlog.fetch_add(after.wrapping_sub(before), Relaxed);
    }

    pub(super) fn owe_backlog(&self) {
        self.owed.store(self.backlog.load(Relaxed), Relaxed);
    }

    pub(super) fn forgive(&self) {
        self.owed.store(0, Relaxed);
    }

    pub(super) fn pay(&self, weight: u64) {
        self.backlog.fetch_sub(weight, Relaxed);
        self.owed.fetch_update(Relaxed, Relaxed, |owed| owed.checked_sub(weight).or(Some(0))).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn during_a_checkpoint_the_journal_gains_a_byte_for_each_that_is_flushed() {
        let gauge = Gauge::default();
        gauge.reweigh(0, 1000);
        gauge.set_ring(1100, 3200);
        assert!(gauge.pressure() < Pressure::EASY);
        gauge.owe_backlog();
        assert!(gauge.pressure() >= Pressure::FULL);
        gauge.pay(100);
        gauge.set_ring(1001, 3200);
        assert!(gauge.pressure() < Pressure::FULL);
        gauge.set_ring(1000, 3200);
        assert!(gauge.pressure() >= Pressure::FULL);
    }

    #[test]
    fn the_flusher_hurries_well_before_the_journal_has_to_wait() {
        let gauge = Gauge::default();
        gauge.reweigh(0, 1 << 20);
        gauge.owe_backlog();
        gauge.set_ring(48 << 20, 512 << 20);
        assert!(gauge.pressure().hurry() > 0.5 && gauge.pressure() < Pressure::FULL);
    }

    #[test]
    fn a_full_ring_is_no_pressure_once_nothing_is_owed() {
        let gauge = Gauge::default();
        gauge.reweigh(0, 1000);
        gauge.owe_backlog();
        gauge.reweigh(0, 500);
        gauge.pay(1200);
        assert!(gauge.pressure() < Pressure::EASY);
    }
}
