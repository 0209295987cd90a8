//! How much of the link resync takes. See `journal/pacing-resync.md`.
//!
//! The joiner sends a receipt for each chunk as it arrives, before its disk has any part in it, so
//! the round trip above the least ever seen is time spent in a queue. After each round of receipts
//! the window is scaled to bring that to a small target. Resync thus fills an idle link and makes
//! way for live writes, down to a floor that lets it end.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use crate::extent::BLOCK;
use crate::message::PART_MAX;
use crate::time::Instant;

/// A block in every round trip from each of 500 nodes would fill the link. So the window can be
/// less than a block, which means a rest after each.
const WINDOW_MIN: u64 = BLOCK / 8;
const WINDOW_MAX: u64 = 8 << 20;
const REST_MAX: Duration = Duration::from_millis(50);

/// Bytes a second for a resync that writes wait for, however long the link's queue is. It lets
/// through what a gateway holds for one group before that times out.
const PRESSING_RATE: f64 = 8e6;

/// Below this, scheduling noise hides the queue.
const TARGET_MIN: Duration = Duration::from_micros(150);

/// The target where no mirrored write is known to be in the way. Between virtual machines, whose
/// round trips wander by more than the least target, that one let a twentieth of the link through.
const TARGET_UNOPPOSED: Duration = Duration::from_millis(1);

/// A round lasts two round trips. If they bring too few receipts to tell a standing queue from a
/// burst of live writes, it waits for more.
const ROUND_RECEIPTS: u32 = 16;
const ROUND_PATIENCE: Duration = Duration::from_millis(100);

/// After so many rounds in a row below the target there is much to spare, and the window grows faster.
const CALM_ROUNDS: u32 = 8;

/// A delay that stays while we send next to nothing is not ours: the route has changed.
const REBASE_AFTER: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    Background,
    /// The group's own writes wait for it, so it stands in for mirrored traffic.
    Pressing,
    /// The shard stands still until it is done.
    Frozen,
}

impl Urgency {
    fn floor(self, round_trip: Duration) -> u64 {
        let pressing = (PRESSING_RATE * round_trip.as_secs_f64()) as u64;
        match self {
            Urgency::Background => WINDOW_MIN,
            Urgency::Pressing => pressing.clamp(32 << 10, 1 << 20),
            Urgency::Frozen => pressing.clamp(256 << 10, 1 << 20),
        }
    }

    /// The queueing delay to aim for. Where round trips vary anyway, as between busy hosts, a
    /// target below that would starve resync and gain live writes little.
    fn target(self, base: Duration, jitter: Duration) -> Duration {
        let share = if self == Urgency::Background { base / 10 } else { base / 2 };
        share.max(jitter * 3 / 5)
    }
}

pub(super) struct Throttle {
    pub(super) unopposed: bool,
    sent: VecDeque<(u64, Instant)>,
    in_flight: u64,
    window: u64,
    resting_until: Instant,
    base: Duration,
    /// As the last round found it.
    round_trip: Duration,
    /// How far a round's mean is above its shortest, smoothed. A standing queue adds nothing to it.
    jitter: Duration,
    round: Round,
    calm_rounds: u32,
    floored_since: Option<Instant>,
}

#[derive(Default)]
struct Round {
    began: Instant,
    receipts: u32,
    sum_of_round_trips: Duration,
    /// The shortest round trip shows a standing queue, and not a thread that was slow to wake.
    shortest: Option<Duration>,
    /// The most urgent chunk that the window has held back, if any.
    held_back: Option<Urgency>,
}

impl Default for Throttle {
    fn default() -> Throttle {
        Throttle {
            unopposed: false,
            sent: VecDeque::new(),
            in_flight: 0,
            window: BLOCK,
            resting_until: Instant::default(),
            base: Duration::MAX,
            round_trip: Duration::ZERO,
            jitter: Duration::ZERO,
            round: Round::default(),
            calm_rounds: CALM_ROUNDS,
            floored_since: None,
        }
    }
}

impl Throttle {
    fn window(&self, urgency: Urgency) -> u64 {
        self.window.max(urgency.floor(self.round_trip))
    }

    /// Small enough that a live write behind one chunk hardly notices.
    pub(super) fn chunk_blocks(&self, urgency: Urgency) -> u64 {
        (self.window(urgency) / 16).clamp(BLOCK, PART_MAX) / BLOCK
    }

    /// What can be sent in a few tens of milliseconds.
    pub(super) fn short_burst(&self) -> u64 {
        (16 * self.window).clamp(256 << 10, 4 << 20)
    }

    pub(super) fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Says whether a chunk may go now, and if so counts it as sent.
    pub(super) fn admit(&mut self, now: Instant, bytes: u64, urgency: Urgency) -> bool {
        let resting = urgency == Urgency::Background && now < self.resting_until;
        if resting || self.in_flight >= self.window(urgency) {
            self.round.held_back = self.round.held_back.max(Some(urgency));
            return false;
        }
        self.in_flight += bytes;
        self.sent.push_back((bytes, now));
        true
    }

    pub(super) fn handle_receipt(&mut self, now: Instant) {
        let Some((bytes, sent)) = self.sent.pop_front() else { return };
        self.in_flight -= bytes;
        let round_trip = now.since(sent).max(Duration::from_micros(1));
        let shortest = round_trip.min(self.round.shortest.unwrap_or(Duration::MAX));
        (self.base, self.round.shortest) = (self.base.min(round_trip), Some(shortest));
        self.round.receipts += 1;
        self.round.sum_of_round_trips += round_trip;
        let Round { began, receipts, .. } = self.round;
        if sent >= began + self.base
            && (receipts >= ROUND_RECEIPTS || now.since(began) >= ROUND_PATIENCE)
        {
            self.adjust(now, shortest);
            self.round = Round { began: now, ..Round::default() };
        }
        let excess = bytes.min(BLOCK).saturating_sub(self.window);
        let rest = self.base.mul_f64(excess as f64 / self.window as f64);
        self.resting_until = now + rest.min(REST_MAX);
    }

    fn adjust(&mut self, now: Instant, round_trip: Duration) {
        let urgency = self.round.held_back.unwrap_or(Urgency::Background);
        let spread = self.round.sum_of_round_trips / self.round.receipts - round_trip;
        self.jitter = (self.jitter * 15 + spread) / 16;
        let least = if self.unopposed { TARGET_UNOPPOSED } else { TARGET_MIN };
        let wanted = self.base + urgency.target(self.base, self.jitter).max(least);
        let fit = wanted.div_duration_f64(round_trip);
        self.calm_rounds = if fit > 1.0 { self.calm_rounds.saturating_add(1) } else { 0 };
        let gain = if self.calm_rounds > CALM_ROUNDS { 3 } else { 1 };
        let most = if self.round.held_back.is_some() { 1.25 } else { 1.0 };
        let scale = fit.powi(gain).clamp(0.5, most);
        self.window = ((self.window as f64 * scale) as u64).clamp(WINDOW_MIN, WINDOW_MAX);
        self.round_trip = round_trip;

        if self.window > WINDOW_MIN || scale >= 1.0 {
            self.floored_since = None;
        } else if now.since(*self.floored_since.get_or_insert(now)) > REBASE_AFTER {
            (self.base, self.floored_since) = (round_trip, None);
        }
    }
}
