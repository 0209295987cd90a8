//! A delay-based congestion window for a node's bulk writes.
//!
//! The link and the disks are first-in, first-out, so a small write waits behind all the bulk that
//! was sent before it. This window admits just enough bulk to keep them busy. The rest waits in the
//! node, where small writes can overtake it.
//!
//! The **base** is the shortest commit latency of any write, and latency above it is taken as
//! queueing delay. After each round of a few base latencies, the limit is scaled to bring that
//! delay to a target. While small (foreground) writes pass through the node, the round's mean
//! latency is used. Otherwise only the link is shared with them, and the round's minimum is used,
//! which noise does not raise.
//!
//! Three exceptions keep bulk from starving: a minimum rate, a higher limit while latency is noisy,
//! and an equal share when small writes alone fill the link.

use std::time::Duration;

use crate::types::class::BULK_PART;
use crate::types::time::Instant;

/// The target queueing delay with and without foreground writes. Half the base is used if that is
/// longer.
const TARGET_WITH_FOREGROUND: Duration = Duration::from_micros(1200);
const TARGET_BULK_ONLY: Duration = Duration::from_micros(2500);

/// How long foreground traffic counts as active after the last small write.
const FOREGROUND_HOLD: Duration = Duration::from_secs(1);

const LIMIT_MIN: u64 = 2 * BULK_PART;
const LIMIT_MAX: u64 = 16 << 20;

/// The limit, in bytes, once no bulk has crossed the link for [`LINK_MEMORY`].
const LIMIT_LOCAL: u64 = 1 << 20;
const LINK_MEMORY: Duration = Duration::from_secs(3);

/// A round lasts this many times the base, so that one late batch is not mistaken for a queue.
const ROUND_IN_BASES: u32 = 4;

/// Delay that persists after the limit has been at its minimum this long counts as external.
const EXTERNAL_DELAY_AFTER: Duration = Duration::from_millis(100);

/// The minimum rate. After admitting nothing for this long, the window admits [`MIN_RATE_BYTES`]
/// beyond its limit. The bytes in flight may belong to a stalled shard, or wait for a slow disk
/// whose syncs take no longer with more data.
const MIN_RATE_INTERVAL: Duration = Duration::from_millis(50);
const MIN_RATE_BYTES: u64 = 8 * BULK_PART;

/// When every bulk write has taken longer than this for [`STARVED_AFTER`], bulk may have as many
/// bytes in flight as small writes have. The small writes then cause the queue themselves, and
/// backing off would starve bulk.
const LATE: Duration = Duration::from_millis(20);
const STARVED_AFTER: Duration = Duration::from_millis(100);

/// When the latencies of successive rounds differ by this much on average, a short queue cannot be
/// told from noise, and backing off does not help. The limit is then at least [`LIMIT_IN_NOISE`]
/// for [`NOISE_HOLD`].
const NOISE: Duration = Duration::from_millis(2);
const NOISE_HOLD: Duration = Duration::from_millis(500);
const LIMIT_IN_NOISE: u64 = 16 * BULK_PART;

/// Within this time of a small write, the window keeps its normal limit despite noise.
const RECENT_FOREGROUND: Duration = Duration::from_millis(25);

/// The limit on the bytes of bulk writes that a node has admitted and not yet committed.
pub(in crate::node) struct BulkWindow {
    in_flight: u64,
    limit: u64,
    last_taken: Instant,
    /// The bytes that the minimum rate still allows.
    min_rate_credit: u64,
    base: Duration,
    /// Delay above the base that persisted while this node sent almost nothing. It has another
    /// cause, so it is added to the target.
    external_delay: Duration,
    foreground_until: Instant,
    /// When the limit was last well above its minimum, or held nothing back.
    last_unconstrained: Instant,
    round: Round,
    late_since: Option<Instant>,
    noise: Noise,
}

/// A moving average of the change in latency from one round to the next.
#[derive(Default)]
struct Noise {
    last_round: Option<Duration>,
    level: Duration,
    noisy_until: Instant,
}

impl Noise {
    fn observe(&mut self, now: Instant, round: Duration) {
        let step = round.abs_diff(self.last_round.replace(round).unwrap_or(round));
        // The cap keeps a single long wait, or a step in latency, from counting as noise.
        self.level = (self.level * 7 + step.min(3 * NOISE)) / 8;
        if self.level >= NOISE {
            self.noisy_until = now + NOISE_HOLD;
        }
    }
}

/// The latencies measured since the limit was last adjusted.
#[derive(Default)]
struct Round {
    began: Instant,
    shortest: Option<Duration>,
    total: Duration,
    parts: u32,
    /// Whether the bytes in flight reached the limit.
    window_limited: bool,
}

impl BulkWindow {
    pub(super) fn new() -> BulkWindow {
        let (last_taken, external_delay, foreground_until, last_unconstrained, round) =
            Default::default();
        BulkWindow {
            in_flight: 0,
            limit: 2 * LIMIT_MIN,
            last_taken,
            min_rate_credit: 0,
            base: Duration::MAX,
            external_delay,
            foreground_until,
            last_unconstrained,
            round,
            late_since: None,
            noise: Noise::default(),
        }
    }

    /// Whether another bulk write may be admitted. `small` is the bytes of small writes in flight.
    pub(in crate::node) fn has_room(&self, now: Instant, small: u64) -> bool {
        let starved = self.late_since.is_some_and(|since| now.since(since) > STARVED_AFTER);
        let below_min_rate =
            self.min_rate_credit > 0 || now.since(self.last_taken) >= MIN_RATE_INTERVAL;
        self.in_flight < self.limit
            || self.is_noisy(now) && self.in_flight < LIMIT_IN_NOISE
            || starved && self.in_flight < small
            || below_min_rate && self.in_flight < 2 * LIMIT_MAX
    }

    fn is_noisy(&self, now: Instant) -> bool {
        now < self.noise.noisy_until
            && now + FOREGROUND_HOLD > self.foreground_until + RECENT_FOREGROUND
    }

    pub(in crate::node) fn take(&mut self, now: Instant, bytes: u64) {
        if self.in_flight >= self.limit && now.since(self.last_taken) >= MIN_RATE_INTERVAL {
            self.min_rate_credit = MIN_RATE_BYTES;
        }
        self.min_rate_credit = self.min_rate_credit.saturating_sub(bytes);
        self.in_flight += bytes;
        self.last_taken = now;
        self.round.window_limited |= self.in_flight >= self.limit;
    }

    /// Releases bytes without taking a latency sample.
    pub(in crate::node) fn cancel(&mut self, bytes: u64) {
        self.in_flight = self.in_flight.checked_sub(bytes).expect("more bytes released than taken");
    }

    /// Completes bulk that did not cross the link. Its latency is ignored, since mirrored writes
    /// could never reach such a base. If no mirrored bulk has completed for a while, the limit that
    /// was learnt for the link is dropped.
    pub(in crate::node) fn complete_local(&mut self, now: Instant, bytes: u64) {
        self.cancel(bytes);
        if now.since(self.round.began) > LINK_MEMORY {
            (self.limit, self.late_since) = (LIMIT_LOCAL, None);
            self.round = Round { began: now, ..Round::default() };
        }
    }

    /// Records that a small write has arrived, from a host or from another replica.
    pub(in crate::node) fn on_foreground_write(&mut self, now: Instant) {
        self.foreground_until = now + FOREGROUND_HOLD;
    }

    /// Lowers the base to a write's latency. Small writes are sampled too, since they usually show
    /// the base before bulk has built a queue.
    pub(in crate::node) fn observe(&mut self, took: Duration) {
        self.base = self.base.min(took);
    }

    pub(in crate::node) fn complete(&mut self, now: Instant, bytes: u64, sent: Instant) {
        self.cancel(bytes);
        let took = now.since(sent);
        self.observe(took);
        self.late_since = (took > LATE).then(|| self.late_since.unwrap_or(now));
        // A write sent before this round shows the effect of the previous limit.
        if sent < self.round.began {
            return;
        }
        let shortest = self.round.shortest.map_or(took, |before| before.min(took));
        self.round.shortest = Some(shortest);
        self.round.total += took;
        self.round.parts += 1;
        if now.since(self.round.began) >= self.base * ROUND_IN_BASES {
            let mean = self.round.total / self.round.parts;
            self.noise.observe(now, mean);
            match now < self.foreground_until {
                true => self.adjust(now, mean, TARGET_WITH_FOREGROUND),
                false => self.adjust(now, shortest, TARGET_BULK_ONLY),
            }
            self.round = Round { began: now, ..Round::default() };
        }
    }

    fn adjust(&mut self, now: Instant, took: Duration, queue: Duration) {
        self.external_delay -=
            self.external_delay.saturating_sub(took.saturating_sub(self.base + queue / 2)) / 8;
        let target = self.base + self.external_delay + queue.max(self.base / 2);
        if self.round.window_limited {
            let fit = target.div_duration_f64(took).sqrt().clamp(0.75, 1.25);
            // An additive increase makes the shares of competing nodes converge.
            let limit = (self.limit as f64 * fit) as u64 + BULK_PART / 4;
            self.limit = limit.clamp(LIMIT_MIN, LIMIT_MAX);
        }
        if self.limit > LIMIT_MIN + BULK_PART / 4
            || !self.round.window_limited
            || self.is_noisy(now)
        {
            self.last_unconstrained = now;
        } else if now.since(self.last_unconstrained) > EXTERNAL_DELAY_AFTER {
            // Raise the target only slightly above the measured delay. Otherwise each node takes
            // the others' queue for external delay, and the targets ratchet upward.
            self.external_delay += (took + queue / 2).saturating_sub(target).min(target);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Models senders that always have bulk and share a link for 20 s. `delay` gives the round trip
    /// without queueing, in microseconds. Returns the utilisation of the link and its longest queue
    /// in microseconds, both over the second half.
    fn share_a_link(senders: usize, bytes_per_us: u64, delay: fn(u64) -> u64) -> (f64, u64) {
        share_with_foreground(20, senders, bytes_per_us, delay)
    }

    /// Like `share_a_link`, with a small write every `gap` microseconds.
    fn share_with_foreground(
        gap: u64,
        senders: usize,
        bytes_per_us: u64,
        delay: fn(u64) -> u64,
    ) -> (f64, u64) {
        let mut windows: Vec<_> = (0..senders).map(|_| BulkWindow::new()).collect();
        windows.iter_mut().for_each(|it| it.observe(Duration::from_micros(delay(0))));
        let mut in_flight = VecDeque::<(u64, usize, Instant)>::new();
        let (mut busy_until, mut carried, mut longest) = (0, 0, 0);
        for now in (0..20_000_000).step_by(20) {
            while let Some((_, who, sent)) = in_flight.pop_front_if(|(due, ..)| *due <= now) {
                windows[who].complete(Instant(now), BULK_PART, sent);
            }
            for (who, bulk_window) in windows.iter_mut().enumerate() {
                if now % gap == 0 {
                    bulk_window.on_foreground_write(Instant(now));
                }
                while bulk_window.has_room(Instant(now), 0) {
                    bulk_window.take(Instant(now), BULK_PART);
                    busy_until = now.max(busy_until) + BULK_PART / bytes_per_us;
                    in_flight.push_back((busy_until + delay(now), who, Instant(now)));
                    if now > 10_000_000 {
                        (carried, longest) = (carried + BULK_PART, longest.max(busy_until - now));
                    }
                }
            }
        }
        (carried as f64 / (10e6 * bytes_per_us as f64), longest)
    }

    #[test]
    fn it_fills_the_link_and_keeps_its_queue_short() {
        for (senders, bytes_per_us) in [(1, 1250), (1, 125), (4, 125), (16, 1250)] {
            let (used, queue) = share_a_link(senders, bytes_per_us, |_| 2000);
            assert!(used > 0.95 && queue < 3000, "{senders} at {bytes_per_us}: {used}, {queue}");
        }
    }

    /// One trip in about four is up to 15 ms late.
    fn noisy_delay(now: u64) -> u64 {
        let rng = now.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        2000 + if rng.is_multiple_of(4) { rng / 16 % 15_000 } else { 0 }
    }

    #[test]
    fn noise_does_not_close_the_window() {
        let (used, _) = share_with_foreground(200_000, 1, 250, noisy_delay);
        assert!(used > 0.2, "{used}");
    }

    #[test]
    fn the_queue_is_short_again_after_noise() {
        for (senders, bytes_per_us) in [(1, 125), (2, 125), (16, 1250)] {
            let delay = |now| if now < 4_000_000 { noisy_delay(now) } else { 2000 };
            let (used, queue) = share_with_foreground(200_000, senders, bytes_per_us, delay);
            assert!(used > 0.95 && queue < 3000, "{senders} at {bytes_per_us}: {used}, {queue}");
        }
    }

    /// The link carries 10 bytes in a microsecond, and small writes keep 4 MiB queued on it.
    #[test]
    fn a_flood_of_small_writes_does_not_starve_it() {
        const FLOOD: u64 = 4 << 20;
        let (mut bulk_window, mut in_flight, mut carried) = (BulkWindow::new(), VecDeque::new(), 0);
        bulk_window.take(Instant(0), BULK_PART);
        bulk_window.complete(Instant(2000), BULK_PART, Instant(0));
        for now in (2000..7_000_000).step_by(1000) {
            while let Some((_, sent)) = in_flight.pop_front_if(|(due, _)| *due <= now) {
                bulk_window.complete(Instant(now), BULK_PART, sent);
                carried += BULK_PART;
            }
            while bulk_window.has_room(Instant(now), FLOOD) {
                bulk_window.take(Instant(now), BULK_PART);
                in_flight.push_back((now + (FLOOD + bulk_window.in_flight) / 10, Instant(now)));
            }
        }
        assert!(carried > 70_000_000 / 3, "{carried}");
    }

    #[test]
    fn a_disk_that_turns_slow_still_gets_megabytes_a_second() {
        const SYNC: u64 = 200_000;
        let (mut bulk_window, mut in_flight, mut carried) = (BulkWindow::new(), VecDeque::new(), 0);
        bulk_window.observe(Duration::from_millis(2));
        for now in (0..2_000_000).step_by(1000) {
            while let Some(sent) = in_flight.pop_front_if(|sent| *sent + SYNC <= now) {
                bulk_window.complete(Instant(now), BULK_PART, Instant(sent));
                carried += BULK_PART;
            }
            while bulk_window.has_room(Instant(now), 0) {
                bulk_window.take(Instant(now), BULK_PART);
                in_flight.push_back(now);
            }
        }
        assert!(carried > 6 << 20, "{carried}");
    }

    #[test]
    fn a_survivor_is_not_held_to_the_limit_of_a_link_that_it_has_lost() {
        let mut bulk_window = BulkWindow { limit: LIMIT_MIN, ..BulkWindow::new() };
        let now = Instant(0) + 2 * LINK_MEMORY;
        bulk_window.take(now, LIMIT_LOCAL / 2);
        bulk_window.complete_local(now, BULK_PART);
        assert!(bulk_window.has_room(now, 0));
    }

    #[test]
    fn it_recovers_when_the_path_becomes_slower() {
        let (used, _) = share_a_link(1, 1250, |now| if now < 4_000_000 { 2000 } else { 8000 });
        assert!(used > 0.9, "{used}");
    }
}
