//! Sharing a joiner's free space among the sources that send to it.
//!
//! Two sources that were each offered all the free space could fill it between them, and both stop
//! half way. So the space that an earlier source still needs is not offered to a later one.
//! That is done only until version 19 is in force, when [`room`](super::room) takes over.

use std::time::Duration;

use crate::types::ids::NodeId;
use crate::types::time::Instant;

/// A reservation expires after this long without a chunk. Its source has then finished or is
/// blocked.
const RESERVATION_LIFE: Duration = Duration::from_secs(2);

struct Reservation {
    source: NodeId,
    bytes: u64,
    renewed: Instant,
}

/// A node's free space for staging, and the part of it that each source has reserved.
pub(in crate::node) struct SpaceReservations {
    /// The free space, in bytes.
    pub(in crate::node) free: u64,
    /// The reservations, the oldest first.
    reservations: Vec<Reservation>,
}

impl Default for SpaceReservations {
    fn default() -> SpaceReservations {
        SpaceReservations { free: u64::MAX, reservations: Vec::new() }
    }
}

impl SpaceReservations {
    pub(super) fn reserve(&mut self, now: Instant, source: NodeId, bytes: u64) {
        let reservation = Reservation { source, bytes, renewed: now };
        match self.reservations.iter_mut().find(|reservation| reservation.source == source) {
            Some(held) => *held = reservation,
            None => self.reservations.push(reservation),
        }
    }

    pub(in crate::node) fn reserved(&self, now: Instant) -> u64 {
        let live = self.reservations.iter().filter(|it| now.since(it.renewed) < RESERVATION_LIFE);
        live.fold(0, |sum, reservation| sum.saturating_add(reservation.bytes))
    }

    /// The bytes available to `source`: the free space, less the reservations that are older than
    /// its own.
    pub(super) fn available_to(&mut self, now: Instant, source: NodeId) -> u64 {
        self.reservations.retain(|reservation| now.since(reservation.renewed) < RESERVATION_LIFE);
        let earlier =
            self.reservations.iter().take_while(|reservation| reservation.source != source);
        earlier.fold(self.free, |free, reservation| free.saturating_sub(reservation.bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_source_is_offered_what_the_first_will_leave() {
        let (first, second, now) = (NodeId(1), NodeId(2), Instant(0));
        let mut space = SpaceReservations { free: 110, ..SpaceReservations::default() };
        space.reserve(now, first, 100);
        space.reserve(now, second, 100);
        assert_eq!((space.available_to(now, first), space.available_to(now, second)), (110, 10));
        assert_eq!(space.available_to(now + RESERVATION_LIFE, second), 110);
    }
}
