//! Admission control for the writes of all a node's replicas.

use std::time::Duration;

use super::bulk_window::BulkWindow;
use crate::node::slots::{Slot, SlotQueue};
use crate::types::class::Class;
use crate::types::time::Instant;
use crate::window::{Window, cost};

/// Once the window of small writes is this large, it is kept to a round trip and [`DEEP_QUEUE`].
///
/// Each checkpoint saves every uncommitted write twice. A longer queue would so take a disk's time just
/// when it has none to spare, and keep a backlog from clearing. See `journal/yielding-the-disk.md`.
/// A disk that is slow enough to [fail](crate::pace::DiskPace) never has so large a window.
const DEEP: u64 = 5 << 19;
const DEEP_QUEUE: Duration = Duration::from_millis(25);

/// The limits on the bytes that a node has admitted and not yet committed, and the replicas that
/// wait to admit more.
pub(in crate::node) struct WriteAdmission {
    pub(in crate::node) small: Window,
    pub(in crate::node) bulk: BulkWindow,
    /// The bytes that have left those windows, and have yet to commit.
    pub(in crate::node) unrecorded: u64,
    /// The replicas that have writes to admit, indexed by [`Class`].
    pub(in crate::node) waiting: [SlotQueue; 2],
}

impl WriteAdmission {
    pub(super) fn new() -> WriteAdmission {
        WriteAdmission {
            small: Window::for_requests(),
            bulk: BulkWindow::new(),
            unrecorded: 0,
            waiting: Default::default(),
        }
    }

    /// Releases a small write that every member had after `took`. `round_trip` is that to the farthest.
    pub(in crate::node) fn complete_small(
        &mut self,
        bytes: u64,
        took: Duration,
        round_trip: impl FnOnce() -> Duration,
    ) {
        match took > DEEP_QUEUE && self.small.limit() > DEEP {
            true => self.small.complete_within(bytes, took, DEEP_QUEUE + round_trip()),
            false => self.small.complete(bytes, took),
        }
    }

    pub(in crate::node) fn has_room_for_bulk(&self, now: Instant) -> bool {
        self.bulk.has_room(now)
    }

    /// Notes that the lane has logged a small write, wherever that was admitted.
    pub(in crate::node) fn note_small_write(&mut self, now: Instant, payload: u64) {
        self.bulk.note_small_write(now, cost(payload), !self.waiting[Class::Bulk].is_empty());
    }

    /// Dequeues the next replica that waits for a window with room. Small writes go first.
    pub(in crate::node) fn next_turn(&mut self, now: Instant) -> Option<(Slot, Class)> {
        let room = [self.small.has_room(), self.has_room_for_bulk(now)];
        let mut open = Class::BOTH.into_iter().filter(|class| room[*class]);
        open.find_map(|class| Some((self.waiting[class].pop()?, class)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bytes in flight once a flood has settled, on a disk that writes `speed` bytes a second.
    fn settled(speed: f64, round_trip: Duration) -> f64 {
        const WRITE: u64 = 4096;
        let mut writes = WriteAdmission::new();
        for _ in 0..100_000 {
            while writes.small.has_room() {
                writes.small.take(WRITE);
            }
            let took = Duration::from_secs_f64(writes.small.in_flight() as f64 / speed);
            writes.complete_small(WRITE, took.max(round_trip), || round_trip);
        }
        writes.small.in_flight() as f64
    }

    #[test]
    fn a_flood_leaves_a_checkpoint_few_uncommitted_writes_and_still_fills_a_long_link() {
        assert!(settled(200e6, Duration::from_millis(2)) < 6e6);
        assert!(settled(200e6, Duration::from_millis(60)) > 200e6 * 0.06);
    }

    #[test]
    fn a_slow_disk_is_given_enough_to_show_that_it_is_slow() {
        assert!(settled(16e6, Duration::from_millis(2)) > 16e6 * 0.149);
    }
}
