//! The race between a checkpoint and the journal, which fills its ring meanwhile.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The share of the ring's room that the journal may take before the checkpoint has written
/// anything, and what is kept for the time from its last block to its end.
const HEAD_START: f64 = 0.35;
const RESERVE: f64 = 0.15;

/// The journal's use of what it has been allowed so far.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(super) struct Pressure(f64);

impl Pressure {
    /// Below this the checkpoint has time to rest.
    const EASY: Pressure = Pressure(0.45);
    /// From here the checkpoint hurries, at the cost of the journal's latency.
    const HIGH: Pressure = Pressure(0.75);
    /// From here the journal goes no faster than the checkpoint, so it never has to stop dead.
    pub(super) const FULL: Pressure = Pressure(1.0);

    /// From 0 at [`HIGH`](Pressure::HIGH) to 1 at [`FULL`](Pressure::FULL).
    pub(super) fn hurry(self) -> f64 {
        ((self.0 - Self::HIGH.0) / (Self::FULL.0 - Self::HIGH.0)).clamp(0.0, 1.0)
    }
}

/// Bytes. Its readers may see a change half made, which only sways the pace for a moment.
#[derive(Default)]
pub(super) struct Gauge {
    room: AtomicU64,
    room_at_start: AtomicU64,
    /// The data that the checkpoint has to write, and has written.
    weight: AtomicU64,
    written: AtomicU64,
}

impl Gauge {
    pub(super) fn pressure(&self) -> Pressure {
        let [room, at_start, weight, written] =
            [&self.room, &self.room_at_start, &self.weight, &self.written]
                .map(|bytes| bytes.load(Relaxed) as f64);
        if written >= weight {
            return Pressure(0.0);
        }
        let allowed = HEAD_START + (1.0 - HEAD_START - RESERVE) * written / weight;
        Pressure((at_start - room) / (allowed * at_start).max(1.0))
    }

    pub(super) fn is_ahead(&self) -> bool {
        self.written.load(Relaxed) < self.weight.load(Relaxed) && self.pressure() < Pressure::EASY
    }

    pub(super) fn set_room(&self, room: u64) {
        self.room.store(room, Relaxed);
    }

    pub(super) fn start(&self, weight: u64) {
        self.room_at_start.store(self.room.load(Relaxed), Relaxed);
        self.written.store(0, Relaxed);
        self.weight.store(weight, Relaxed);
    }

    pub(super) fn advance(&self, bytes: u64) {
        self.written.fetch_add(bytes, Relaxed);
    }

    pub(super) fn finish(&self) {
        self.weight.store(0, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_journal_gains_room_as_the_checkpoint_goes_on() {
        let gauge = Gauge::default();
        gauge.set_room(1000);
        gauge.start(100);
        gauge.set_room(680);
        assert!(gauge.pressure().hurry() > 0.5 && gauge.pressure() < Pressure::FULL);
        gauge.set_room(600);
        assert!(gauge.pressure() >= Pressure::FULL);
        gauge.advance(20);
        assert!(gauge.pressure() < Pressure::FULL);
        gauge.set_room(0);
        gauge.finish();
        assert!(gauge.pressure() < Pressure::HIGH);
    }
}
