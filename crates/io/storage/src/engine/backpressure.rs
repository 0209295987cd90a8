//! Paces a checkpoint and the journal against each other.
//!
//! The journal keeps filling its ring while a checkpoint is saved, and gets space back only when
//! the checkpoint ends. To avoid a full stop, the journal is allowed a share of the free space that
//! grows with the checkpoint's progress. [`Pressure`] is the fraction of that share in use. High
//! pressure makes the checkpoint hurry, and full pressure makes the journal wait.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The fraction of the free space that the journal may use before the checkpoint has written
/// anything.
const HEAD_START: f64 = 0.35;
/// The fraction that is kept for the time between the checkpoint's last write and its end.
const RESERVE: f64 = 0.15;
/// The fraction by which a checkpoint aims to have written its blocks.
const AIM: f64 = 0.7;
/// With less free space than this, the journal may be waiting because its next batch does not fit.
const ROOM_MIN: u64 = 4 << 20;

/// The space that the journal has used during this checkpoint, as a fraction of what it is allowed
/// so far.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(super) struct Pressure(f64);

impl Pressure {
    /// Above this, the checkpoint writes as fast as it can.
    const HIGH: Pressure = Pressure(0.9);
    /// At this level the journal waits for the checkpoint to make progress.
    pub(super) const FULL: Pressure = Pressure(1.0);
}

/// The journal's free space and the checkpoint's progress, in bytes. A reader may see a partial
/// update, which affects only the pace, and only briefly.
#[derive(Default)]
pub(super) struct CheckpointBackpressure {
    room: AtomicU64,
    room_at_start: AtomicU64,
    /// An estimate of the bytes that the checkpoint must write, of which `written` are done.
    total: AtomicU64,
    written: AtomicU64,
}

impl CheckpointBackpressure {
    /// The pressure on the journal. It may use the reserve once the estimate has been written.
    pub(super) fn pressure(&self) -> Pressure {
        let is_writing = self.written.load(Relaxed) < self.total.load(Relaxed);
        if is_writing { self.lag() } else { Pressure(0.0) }
    }

    /// The pressure on the checkpoint, which lasts until it has ended.
    fn lag(&self) -> Pressure {
        let [room, at_start, total, written] =
            [&self.room, &self.room_at_start, &self.total, &self.written]
                .map(|bytes| bytes.load(Relaxed) as f64);
        let progress = (written / total.max(1.0)).min(1.0);
        let allowed = HEAD_START + (1.0 - HEAD_START - RESERVE) * progress;
        Pressure((at_start - room) / (allowed * at_start).max(1.0))
    }

    pub(super) fn total(&self) -> u64 {
        self.total.load(Relaxed)
    }

    pub(super) fn written(&self) -> u64 {
        self.written.load(Relaxed)
    }

    pub(super) fn is_urgent(&self) -> bool {
        self.lag() >= Pressure::HIGH || self.room() < ROOM_MIN
    }

    /// The bytes to write for each that the journal takes, so as to spread the rest evenly. There is no such
    /// rate once the estimate has been written, or the aim has been missed.
    pub(super) fn even_rate(&self) -> Option<f64> {
        let work = self.total.load(Relaxed).saturating_sub(self.written()) as f64;
        let room = self.room() as f64 - (1.0 - AIM) * self.room_at_start.load(Relaxed) as f64;
        (work > 0.0 && room > 0.0).then(|| work / room)
    }

    pub(super) fn room(&self) -> u64 {
        self.room.load(Relaxed)
    }

    pub(super) fn set_room(&self, room: u64) {
        self.room.store(room, Relaxed);
    }

    pub(super) fn start(&self, total: u64) {
        self.room_at_start.store(self.room.load(Relaxed), Relaxed);
        self.written.store(0, Relaxed);
        self.total.store(total, Relaxed);
    }

    pub(super) fn advance(&self, bytes: u64) {
        self.written.fetch_add(bytes, Relaxed);
    }

    pub(super) fn finish(&self) {
        self.total.store(0, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_journal_gains_room_as_the_checkpoint_goes_on() {
        let backpressure = CheckpointBackpressure::default();
        backpressure.set_room(1000);
        backpressure.start(100);
        backpressure.set_room(680);
        assert!(backpressure.is_urgent() && backpressure.pressure() < Pressure::FULL);
        backpressure.set_room(600);
        assert!(backpressure.pressure() >= Pressure::FULL);
        backpressure.advance(20);
        assert!(backpressure.pressure() < Pressure::FULL);
        backpressure.set_room(0);
        backpressure.finish();
        assert!(backpressure.pressure() < Pressure::HIGH);
    }
}
