//! The arithmetic of a switch port: one FIFO queue, a line speed and a delay. No I/O.

use std::time::{Duration, Instant};

use crate::settings::Bandwidth;

/// The queue holds this much, but on a slow link no more than it can send in [`QUEUE_SPAN`].
const QUEUE_BYTES: usize = 4 << 20;
const QUEUE_SPAN: Duration = Duration::from_millis(20);

/// A packet arrives whole, so its time on the line limits the accuracy. It is also a sender's
/// share when senders take turns at a full queue.
const PACKET_SPAN: Duration = Duration::from_micros(100);
const SMALLEST_PACKET_BYTES: usize = 1500;
const LARGEST_PACKET_BYTES: usize = 256 << 10;

/// How long the delay keeps one value, on average, where it wanders.
const WANDER_SPELL: Duration = Duration::from_millis(4);

pub(crate) struct Wire {
    delay: Duration,
    jitter: Duration,
    /// What is added to the delay, and until when.
    wander: (Duration, Instant),
    last_arrival: Instant,
    bandwidth: Bandwidth,
    queue_span: Duration,
    /// When the last queued bit leaves the near end.
    pub(super) idle_at: Instant,
}

impl Wire {
    pub(crate) fn new(delay: Duration, jitter: Duration, bandwidth: Bandwidth) -> Wire {
        let queue_span = bandwidth.time_for(QUEUE_BYTES).min(QUEUE_SPAN);
        let now = Instant::now();
        let wander = (Duration::ZERO, now);
        Wire { delay, jitter, wander, last_arrival: now, bandwidth, queue_span, idle_at: now }
    }

    /// When the queue takes another packet, or None if it does now.
    pub(super) fn full_until(&self, now: Instant) -> Option<Instant> {
        (self.idle_at > now + self.queue_span).then(|| self.idle_at - self.queue_span)
    }

    /// Queues a packet that was sent `age` ago, and returns when it arrives. Lateness is made up
    /// for out of the delay only, so that a stalled relay does not come back with a long burst.
    pub(super) fn send(&mut self, bytes: usize, now: Instant, age: Duration) -> Instant {
        let sent_at = now - age.min(self.delay);
        self.idle_at = self.idle_at.max(sent_at) + self.bandwidth.time_for(bytes);
        if self.idle_at > self.wander.1 && !self.jitter.is_zero() {
            self.wander = (exponential(self.jitter), self.idle_at + exponential(WANDER_SPELL));
        }
        self.last_arrival = self.last_arrival.max(self.idle_at + self.delay + self.wander.0);
        self.last_arrival
    }
}

pub(super) fn packet_bytes(bandwidth: Bandwidth) -> usize {
    bandwidth.bytes_in(PACKET_SPAN).clamp(SMALLEST_PACKET_BYTES, LARGEST_PACKET_BYTES)
}

fn exponential(mean: Duration) -> Duration {
    mean.mul_f64((1.0 - rand::random::<f64>()).recip().ln())
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn wire(bandwidth: &str) -> (Wire, Instant) {
        (Wire::new(MS, Duration::ZERO, bandwidth.parse().unwrap()), Instant::now() + 1000 * MS)
    }

    #[test]
    fn a_small_packet_waits_behind_a_large_one() {
        let (mut wire, now) = wire("10Gbit");
        assert_eq!(wire.send(2_500_000, now, Duration::ZERO), now + 3 * MS);
        assert_eq!(wire.send(1250, now, Duration::ZERO), now + 3 * MS + MS / 1000);
    }

    #[test]
    fn lateness_is_made_up_for_but_never_by_more_than_the_delay() {
        for (age, left) in [(MS / 4, MS * 3 / 4), (500 * MS, Duration::ZERO)] {
            let (mut wire, now) = wire("10Gbit");
            assert_eq!(wire.send(0, now, age), now + left);
        }
    }

    #[test]
    fn jitter_adds_its_mean_to_the_delay_and_keeps_the_order() {
        let (mut wire, start) = wire("10Gbit");
        wire.jitter = MS;
        let mut send = |now| wire.send(0, now, Duration::ZERO);
        let sparse = (0..10_000).map(|turn| start + turn * 100 * MS);
        let mean = sparse.map(|now| send(now) - now).sum::<Duration>() / 10_000;
        assert!(mean.abs_diff(2 * MS) < MS / 10, "{mean:?}");
        assert!((0..10_000).map(|turn| send(start + 1_000_000 * MS + turn * MS / 10)).is_sorted());
    }

    #[test]
    fn the_queue_is_bounded_in_bytes_and_in_time() {
        for (bandwidth, capacity) in [("10Gbit", QUEUE_BYTES), ("100Mbit", 250_000)] {
            let (mut wire, now) = wire(bandwidth);
            wire.send(capacity, now, Duration::ZERO);
            assert_eq!(wire.full_until(now), None);
            wire.send(1500, now, Duration::ZERO);
            assert_eq!(wire.full_until(now), Some(now + wire.bandwidth.time_for(1500)));
        }
    }
}
