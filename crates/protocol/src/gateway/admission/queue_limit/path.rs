//! Measures what a flow's path holds when the flow itself queues nothing there.
//!
//! That is its best recent rate times the sum of two delays. The **base** is about the shortest latency. A disk
//! or a disturbed machine usually takes far longer, and to send less would not help. That **noise** shows in
//! sudden falls of the latency, which a queue that is kept filled does not have.
//!
//! A flow with a standing queue never sees the base, so it **drains** once in each period: it lets nearly
//! all that it has in flight be answered. Periods begin at the whole seconds of a clock that all gateways
//! read. So flows drain together, and none takes another's queue for the path.

use std::time::Duration;

use super::micros;
use crate::types::time::Instant;

/// The base is so many times the shortest latency. The margin lets a flow find out that its path can take more.
const BASE_MARGIN: f64 = 1.1;

/// A round's fall is what either of the two before it took beyond 1.75 times its own latency. The noise is
/// so many times the average fall of so many rounds.
const NOISE_IN_FALLS: f64 = 5.0;
const FALL_ROUNDS: u8 = 128;

/// Two readings of the common clock differ by less. A drain waits for this long and nearly a latency, and goes
/// on for this long after its next admission.
const DRAIN_MARGIN: Duration = Duration::from_millis(3);

/// A slow flow leaves out some seconds, so that its period is at least so many latencies.
const PERIOD_IN_LATENCIES: u64 = 32;

/// A flow with a longer base never drains. Its deadlines already keep its queue to a few bases.
const DRAINED_BASE_MAX: Duration = Duration::from_millis(500);

const SECOND: u64 = 1_000_000;

/// Its latencies are in microseconds, and leave out the peer wait.
#[derive(Default)]
pub(super) struct Path {
    /// The present one comes first.
    periods: [Period; 2],
    period_began: Instant,
    /// When the last drain had emptied the queue.
    drained_at: Instant,
    drain_ends: Instant,
    /// Whether the flow has reached its limit in this round or the last.
    pub(super) is_full: bool,
    /// The means of the last two rounds, with the peer wait.
    latencies: [u64; 2],
    /// The average fall, and how many rounds it is of.
    fall: f64,
    rounds: u8,
}

#[derive(Clone, Copy)]
struct Period {
    shortest: u64,
    best_rate: f64,
    has_standing_queue: bool,
}

impl Default for Period {
    fn default() -> Period {
        Period { shortest: u64::MAX, best_rate: 0.0, has_standing_queue: true }
    }
}

impl Path {
    pub(super) fn is_draining(&self, now: Instant) -> bool {
        now < self.drain_ends
    }

    /// Whether a request may have met a queue that was drained, by this flow or by one whose reading of the
    /// clock differs.
    pub(super) fn is_near_drain(&self, admitted: Instant, common_time: Instant) -> bool {
        admitted < self.drain_ends + DRAIN_MARGIN
            || common_time.0 % SECOND + micros(DRAIN_MARGIN) > SECOND + self.shortest()
    }

    pub(super) fn note_admitted(&mut self, now: Instant, is_full: bool) {
        self.is_full |= is_full;
        if now >= self.drained_at {
            self.drain_ends = self.drain_ends.min(now + DRAIN_MARGIN);
        }
    }

    pub(super) fn note_served(&mut self, latency: u64) {
        self.periods[0].shortest = self.periods[0].shortest.min(latency);
    }

    pub(super) fn note_round(&mut self, latency: u64, rate: f64, is_full: bool, has_queue: bool) {
        self.periods[0].best_rate = self.periods[0].best_rate.max(rate);
        let fall = self.latencies[0].max(self.latencies[1]).saturating_sub(latency * 7 / 4) as f64;
        self.rounds = (self.rounds + 1).clamp(FALL_ROUNDS / 8, FALL_ROUNDS);
        self.fall += (fall - self.fall) / f64::from(self.rounds);
        (self.is_full, self.latencies) = (is_full, [latency, self.latencies[0]]);
        self.periods[0].has_standing_queue &= is_full || has_queue;
    }

    fn has_queue(&self) -> bool {
        self.is_full || self.periods.iter().all(|it| it.has_standing_queue)
    }

    pub(super) fn follow_periods(&mut self, now: Instant, common_time: Instant) {
        // The readings of the common clock jitter.
        if self.rounds == 0
            || now.0.saturating_sub(common_time.0 % SECOND) < self.period_began.0 + SECOND / 2
        {
            return;
        }
        let latency = self.shortest() + 2 * self.noise() as u64;
        let seconds = (latency * PERIOD_IN_LATENCIES / SECOND + 1).next_power_of_two();
        let began = Instant(now.0.saturating_sub(common_time.0 % (seconds * SECOND)));
        if began.0 >= self.period_began.0 + SECOND / 2 {
            self.periods.rotate_right(1);
            self.periods[0] = Period::default();
            self.period_began = began;
            if self.has_queue() && self.shortest() < micros(DRAINED_BASE_MAX) {
                let latency = Duration::from_micros(self.latencies[0].min(self.latencies[1]));
                let queue = latency.saturating_sub(Duration::from_micros(self.shortest() / 2));
                self.drained_at = began.max(now.before(latency)) + queue + DRAIN_MARGIN;
                self.drain_ends = self.drained_at + latency + DRAIN_MARGIN;
            }
        }
    }

    fn shortest(&self) -> u64 {
        self.periods[0].shortest.min(self.periods[1].shortest)
    }

    /// The base for a request with this peer wait. A request must have been served.
    pub(super) fn base(&self, peer_wait: u64) -> f64 {
        (self.shortest() + peer_wait) as f64 * BASE_MARGIN
    }

    fn noise(&self) -> f64 {
        NOISE_IN_FALLS * self.fall
    }

    /// Whether this latency is so near the shortest that the path can take much more.
    pub(super) fn is_empty(&self, latency: u64, peer_wait: u64) -> bool {
        (latency as f64) < (self.shortest() + peer_wait) as f64 * BASE_MARGIN.sqrt()
    }

    /// The bytes of so many microseconds, at the flow's best recent rate.
    pub(super) fn carries_in(&self, time: f64) -> u64 {
        (self.periods[0].best_rate.max(self.periods[1].best_rate) * time) as u64
    }

    /// The bytes that the path holds without a queue.
    pub(super) fn capacity(&self, peer_wait: u64) -> u64 {
        self.carries_in(self.base(peer_wait) + self.noise())
    }
}
