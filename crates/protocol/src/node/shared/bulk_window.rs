//! How much bulk a node lets out at a time.
//!
//! The link and the disks serve whatever comes in the order that it comes, so a small write waits
//! behind all the bulk that is ahead of it. The bulk window lets out just enough to keep them busy, and
//! the rest waits here, where small writes can pass it.
//!
//! It goes by how much longer bulk takes to commit than the **base**, the best time of any write.
//! While small writes pass through the node, it holds the mean of that down. Otherwise only the
//! link is shared, and it looks at the quickest of each round, which mere noise does not raise.

use std::time::Duration;

use crate::types::class::BULK_PART;
use crate::types::time::Instant;

/// The queue that it aims for, unless half the base is longer.
const QUEUE_IN_COMPANY: Duration = Duration::from_micros(1200);
const QUEUE_ALONE: Duration = Duration::from_micros(2500);

/// How long it goes on making way after the last small write.
const COMPANY: Duration = Duration::from_secs(1);

const LIMIT_MIN: u64 = 2 * BULK_PART;
const LIMIT_MAX: u64 = 16 << 20;

/// The limit once no bulk has crossed a link for [`LINK_MEMORY`].
const LIMIT_ALONE: u64 = 1 << 20;
const LINK_MEMORY: Duration = Duration::from_secs(3);

/// A round lasts this many times the base, so that one late batch does not pass for a queue.
const ROUND_IN_BASES: u32 = 4;

const AMBIENT_AFTER: Duration = Duration::from_millis(100);

/// After standing shut this long it lets out [`DRIP_BYTES`] whatever is in flight. That may belong to
/// a shard that is stuck, or wait for a slow disk, whose syncs take no longer for carrying more.
const DRIP: Duration = Duration::from_millis(50);
const DRIP_BYTES: u64 = 8 * BULK_PART;

/// When all bulk has taken longer than this for a whole [`CROWDED_AFTER`], it may have as much in
/// flight as small writes have. They are then a queue of their own, and giving way would starve it.
const LATE: Duration = Duration::from_millis(20);
const CROWDED_AFTER: Duration = Duration::from_millis(100);

/// When rounds differ by this much on average, a short queue cannot be told from noise, and backing
/// off cures nothing. For a spell the limit is then at least [`LIMIT_IN_NOISE`].
const NOISE: Duration = Duration::from_millis(2);
const NOISY_SPELL: Duration = Duration::from_millis(500);
const LIMIT_IN_NOISE: u64 = 16 * BULK_PART;

/// Small writes that come more often than this are made way for even in noise.
const CLOSE_COMPANY: Duration = Duration::from_millis(25);

pub(in crate::node) struct BulkWindow {
    in_flight: u64,
    limit: u64,
    last_taken: Instant,
    /// What is left of the last drip.
    drip: u64,
    base: Duration,
    /// Delay that stayed while we sent next to nothing, and so is not ours to cure.
    ambient: Duration,
    company_until: Instant,
    /// When the limit was last well above its least, or held nothing back.
    at_ease: Instant,
    round: Round,
    late_since: Option<Instant>,
    noise: Noise,
}

#[derive(Default)]
struct Noise {
    last_round: Option<Duration>,
    level: Duration,
    spell_until: Instant,
}

impl Noise {
    fn observe(&mut self, now: Instant, round: Duration) {
        let step = round.abs_diff(self.last_round.replace(round).unwrap_or(round));
        // The cap keeps one long wait, or the start and end of a spell, from passing for noise.
        self.level = (self.level * 7 + step.min(3 * NOISE)) / 8;
        if self.level >= NOISE {
            self.spell_until = now + NOISY_SPELL;
        }
    }
}

#[derive(Default)]
struct Round {
    began: Instant,
    quickest: Option<Duration>,
    total: Duration,
    parts: u32,
    /// Whether the limit held anything back.
    pressed: bool,
}

impl BulkWindow {
    pub(super) fn new() -> BulkWindow {
        let (last_taken, ambient, company_until, at_ease, round) = Default::default();
        BulkWindow {
            in_flight: 0,
            limit: 2 * LIMIT_MIN,
            last_taken,
            drip: 0,
            base: Duration::MAX,
            ambient,
            company_until,
            at_ease,
            round,
            late_since: None,
            noise: Noise::default(),
        }
    }

    /// `small` is the bytes of small writes in flight.
    pub(in crate::node) fn has_room(&self, now: Instant, small: u64) -> bool {
        let crowded = self.late_since.is_some_and(|since| now.since(since) > CROWDED_AFTER);
        let dripping = self.drip > 0 || now.since(self.last_taken) >= DRIP;
        self.in_flight < self.limit
            || self.is_noisy(now) && self.in_flight < LIMIT_IN_NOISE
            || crowded && self.in_flight < small
            || dripping && self.in_flight < 2 * LIMIT_MAX
    }

    fn is_noisy(&self, now: Instant) -> bool {
        now < self.noise.spell_until && now + COMPANY > self.company_until + CLOSE_COMPANY
    }

    pub(in crate::node) fn take(&mut self, now: Instant, bytes: u64) {
        if self.in_flight >= self.limit && now.since(self.last_taken) >= DRIP {
            self.drip = DRIP_BYTES;
        }
        self.drip = self.drip.saturating_sub(bytes);
        self.in_flight += bytes;
        self.last_taken = now;
        self.round.pressed |= self.in_flight >= self.limit;
    }

    /// Gives back bytes whose fate says nothing about the queue.
    pub(in crate::node) fn cancel(&mut self, bytes: u64) {
        self.in_flight = self.in_flight.checked_sub(bytes).expect("more given back than taken");
    }

    /// For bulk that crossed no link, whose time would be a base that the rest cannot reach. When
    /// there has been no other for a while, what was learnt of the link no longer holds it back.
    pub(in crate::node) fn complete_alone(&mut self, now: Instant, bytes: u64) {
        self.cancel(bytes);
        if now.since(self.round.began) > LINK_MEMORY {
            (self.limit, self.late_since) = (LIMIT_ALONE, None);
            self.round = Round { began: now, ..Round::default() };
        }
    }

    /// A small write has come, from a host or from another copy.
    pub(in crate::node) fn make_way(&mut self, now: Instant) {
        self.company_until = now + COMPANY;
    }

    /// Small writes show the base too, and mostly before any bulk has come to hide it.
    pub(in crate::node) fn observe(&mut self, took: Duration) {
        self.base = self.base.min(took);
    }

    pub(in crate::node) fn complete(&mut self, now: Instant, bytes: u64, sent: Instant) {
        self.cancel(bytes);
        let took = now.since(sent);
        self.observe(took);
        self.late_since = (took > LATE).then(|| self.late_since.unwrap_or(now));
        // What was sent before this round shows what the last limit did.
        if sent < self.round.began {
            return;
        }
        let quickest = self.round.quickest.map_or(took, |before| before.min(took));
        self.round.quickest = Some(quickest);
        self.round.total += took;
        self.round.parts += 1;
        if now.since(self.round.began) >= self.base * ROUND_IN_BASES {
            let mean = self.round.total / self.round.parts;
            self.noise.observe(now, mean);
            match now < self.company_until {
                true => self.adjust(now, mean, QUEUE_IN_COMPANY),
                false => self.adjust(now, quickest, QUEUE_ALONE),
            }
            self.round = Round { began: now, ..Round::default() };
        }
    }

    fn adjust(&mut self, now: Instant, took: Duration, queue: Duration) {
        self.ambient -= self.ambient.saturating_sub(took.saturating_sub(self.base + queue / 2)) / 8;
        let aim = self.base + self.ambient + queue.max(self.base / 2);
        if self.round.pressed {
            let fit = aim.div_duration_f64(took).sqrt().clamp(0.75, 1.25);
            // The same gift to every node evens out their shares.
            let limit = (self.limit as f64 * fit) as u64 + BULK_PART / 4;
            self.limit = limit.clamp(LIMIT_MIN, LIMIT_MAX);
        }
        if self.limit > LIMIT_MIN + BULK_PART / 4 || !self.round.pressed || self.is_noisy(now) {
            self.at_ease = now;
        } else if now.since(self.at_ease) > AMBIENT_AFTER {
            // Hardly above the present delay. Nodes that each aimed well above it would squeeze the
            // others into doing the same, without end.
            self.ambient += (took + queue / 2).saturating_sub(aim).min(aim);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Senders that always have bulk share a link for 20 s, and one trip takes `delay` at best.
    /// Returns the share of the link that they used and its longest queue, over the second half.
    fn share_a_link(senders: usize, bytes_per_us: u64, delay: fn(u64) -> u64) -> (f64, u64) {
        share_in_company(20, senders, bytes_per_us, delay)
    }

    /// The same, with a small write every `gap` microseconds.
    fn share_in_company(
        gap: u64,
        senders: usize,
        bytes_per_us: u64,
        delay: fn(u64) -> u64,
    ) -> (f64, u64) {
        let mut sluices: Vec<_> = (0..senders).map(|_| BulkWindow::new()).collect();
        sluices.iter_mut().for_each(|it| it.observe(Duration::from_micros(delay(0))));
        let mut flying = VecDeque::<(u64, usize, Instant)>::new();
        let (mut busy_until, mut carried, mut longest) = (0, 0, 0);
        for now in (0..20_000_000).step_by(20) {
            while let Some((_, who, sent)) = flying.pop_front_if(|(due, ..)| *due <= now) {
                sluices[who].complete(Instant(now), BULK_PART, sent);
            }
            for (who, bulk_window) in sluices.iter_mut().enumerate() {
                if now % gap == 0 {
                    bulk_window.make_way(Instant(now));
                }
                while bulk_window.has_room(Instant(now), 0) {
                    bulk_window.take(Instant(now), BULK_PART);
                    busy_until = now.max(busy_until) + BULK_PART / bytes_per_us;
                    flying.push_back((busy_until + delay(now), who, Instant(now)));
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
    fn hiccups(now: u64) -> u64 {
        let rng = now.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        2000 + if rng.is_multiple_of(4) { rng / 16 % 15_000 } else { 0 }
    }

    #[test]
    fn noise_does_not_shut_it() {
        let (used, _) = share_in_company(200_000, 1, 250, hiccups);
        assert!(used > 0.2, "{used}");
    }

    #[test]
    fn the_queue_is_short_again_after_noise() {
        for (senders, bytes_per_us) in [(1, 125), (2, 125), (16, 1250)] {
            let delay = |now| if now < 4_000_000 { hiccups(now) } else { 2000 };
            let (used, queue) = share_in_company(200_000, senders, bytes_per_us, delay);
            assert!(used > 0.95 && queue < 3000, "{senders} at {bytes_per_us}: {used}, {queue}");
        }
    }

    /// The link carries 10 bytes in a microsecond, and small writes keep 4 MiB queued on it.
    #[test]
    fn a_flood_of_small_writes_does_not_starve_it() {
        const FLOOD: u64 = 4 << 20;
        let (mut bulk_window, mut flying, mut carried) = (BulkWindow::new(), VecDeque::new(), 0);
        bulk_window.take(Instant(0), BULK_PART);
        bulk_window.complete(Instant(2000), BULK_PART, Instant(0));
        for now in (2000..7_000_000).step_by(1000) {
            while let Some((_, sent)) = flying.pop_front_if(|(due, _)| *due <= now) {
                bulk_window.complete(Instant(now), BULK_PART, sent);
                carried += BULK_PART;
            }
            while bulk_window.has_room(Instant(now), FLOOD) {
                bulk_window.take(Instant(now), BULK_PART);
                flying.push_back((now + (FLOOD + bulk_window.in_flight) / 10, Instant(now)));
            }
        }
        assert!(carried > 70_000_000 / 3, "{carried}");
    }

    #[test]
    fn a_disk_that_turns_slow_still_gets_megabytes_a_second() {
        const SYNC: u64 = 200_000;
        let (mut bulk_window, mut flying, mut carried) = (BulkWindow::new(), VecDeque::new(), 0);
        bulk_window.observe(Duration::from_millis(2));
        for now in (0..2_000_000).step_by(1000) {
            while let Some(sent) = flying.pop_front_if(|sent| *sent + SYNC <= now) {
                bulk_window.complete(Instant(now), BULK_PART, Instant(sent));
                carried += BULK_PART;
            }
            while bulk_window.has_room(Instant(now), 0) {
                bulk_window.take(Instant(now), BULK_PART);
                flying.push_back(now);
            }
        }
        assert!(carried > 6 << 20, "{carried}");
    }

    #[test]
    fn a_survivor_is_not_held_to_the_limit_of_a_link_that_it_has_lost() {
        let mut bulk_window = BulkWindow { limit: LIMIT_MIN, ..BulkWindow::new() };
        let now = Instant(0) + 2 * LINK_MEMORY;
        bulk_window.take(now, LIMIT_ALONE / 2);
        bulk_window.complete_alone(now, BULK_PART);
        assert!(bulk_window.has_room(now, 0));
    }

    #[test]
    fn it_recovers_when_the_path_becomes_slower() {
        let (used, _) = share_a_link(1, 1250, |now| if now < 4_000_000 { 2000 } else { 8000 });
        assert!(used > 0.9, "{used}");
    }
}
