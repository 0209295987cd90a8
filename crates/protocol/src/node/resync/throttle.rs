//! How much of the link resync takes. See `journal/pacing-resync.md` and `journal/lulls.md`.
//!
//! The joiner sends a receipt for each chunk as it arrives, before its disk has any part in it, so
//! the round trip above the [`RttEstimator`] one is time spent in a queue. After each round of receipts
//! the window is scaled to bring that to a small target. Resync thus fills an idle link and makes
//! way for live writes, down to a floor that lets it end.

mod burst_estimator;
mod rtt_estimator;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use self::burst_estimator::BurstEstimator;
use self::rtt_estimator::RttEstimator;
use super::probe_rtt::{Phase, ProbeRtt};
use crate::types::extent::BLOCK;
use crate::types::time::Instant;
use crate::wire::message::PART_MAX;

/// A block in every round trip from each of 500 nodes would fill the link. So the window can be
/// less than a block, which means a rest after each.
const WINDOW_MIN: u64 = BLOCK / 8;
const WINDOW_MAX: u64 = 8 << 20;
const REST_MAX: Duration = Duration::from_millis(50);

/// Bytes a second for a resync that writes wait for, however long the link's queue is. It lets
/// through what a gateway holds for one group before that times out.
const PRESSING_RATE: f64 = 8e6;

/// Below this, scheduling noise hides the queue.
const TARGET_MIN: Duration = Duration::from_micros(100);

/// The target where no mirrored write is known to be in the way. It keeps the link busy while a
/// host is slow to wake.
const TARGET_UNOPPOSED: Duration = Duration::from_micros(1500);

/// Smaller windows than this aim a little higher, and larger ones lower. Otherwise the node whose
/// ambient round trip is a little too low would lose its whole share to the others.
const WINDOW_MIDDLING: f64 = 65536.0;

/// A round lasts two round trips. If they bring too few receipts to tell a standing queue from a
/// burst of live writes, it waits for more.
const ROUND_RECEIPTS: u32 = 16;
const ROUND_PATIENCE: Duration = Duration::from_millis(100);

/// So many rounds in a row below the target, or above it, are no chance, and the window moves faster.
const CALM_ROUNDS: u32 = 8;
const LATE_ROUNDS: u32 = 4;

const PROBE_GAP: Duration = Duration::from_micros(400);

/// The clock's step. No round trip is taken to be shorter, so that each can be divided by.
const MOMENT: Duration = Duration::from_micros(1);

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
}

pub(super) struct Throttle {
    pub(super) unopposed: bool,
    pub(super) probe_rtt: ProbeRtt,
    /// What awaits a receipt, and when it was sent.
    sent: VecDeque<(Sent, Instant)>,
    in_flight: u64,
    window: u64,
    /// When its last rest began, and how long that is.
    rest: (Instant, Duration),
    next_probe: Instant,
    rtt_estimator: RttEstimator,
    burst_estimator: BurstEstimator,
    /// As the last round found it.
    round_trip: Duration,
    round: Round,
    calm_rounds: u32,
    late_rounds: u32,
}

enum Sent {
    Chunk { bytes: u64 },
    Probe(Phase),
}

#[derive(Default)]
struct Round {
    began: Instant,
    receipts: u32,
    /// The shortest round trip shows a standing queue, and not a thread that was slow to wake.
    shortest: Option<Duration>,
    /// The most urgent chunk that the window has held back, if any.
    held_back: Option<Urgency>,
}

impl Default for Throttle {
    fn default() -> Throttle {
        Throttle {
            unopposed: false,
            probe_rtt: ProbeRtt::default(),
            sent: VecDeque::new(),
            in_flight: 0,
            window: BLOCK,
            rest: Default::default(),
            next_probe: Instant::default(),
            rtt_estimator: RttEstimator::default(),
            burst_estimator: BurstEstimator::default(),
            round_trip: Duration::ZERO,
            round: Round::default(),
            calm_rounds: CALM_ROUNDS,
            late_rounds: 0,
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

    pub(super) fn awaits_receipts(&self) -> bool {
        !self.sent.is_empty()
    }

    /// Takes message of live writes that the node has sent over the link since the last call.
    pub(super) fn note_live(&mut self, now: Instant, bytes: u64) {
        self.burst_estimator.note(now, bytes, self.level());
    }

    /// Says whether a chunk may go now, and if so counts it as sent.
    pub(super) fn admit(&mut self, now: Instant, bytes: u64, urgency: Urgency) -> bool {
        if self.in_flight >= self.allowance(now, urgency) {
            self.round.held_back = self.round.held_back.max(Some(urgency));
            return false;
        }
        self.in_flight += bytes;
        self.sent.push_back((Sent::Chunk { bytes }, now));
        true
    }

    /// Says whether a probe is to go now, and if so counts it as sent. One is always under way in a
    /// lull, since its receipt is what wakes the node when the lull is over.
    pub(super) fn admit_probe(&mut self, now: Instant) -> bool {
        let phase = self.probe_rtt.phase(now);
        let due = phase != Phase::Working && (now >= self.next_probe || !self.awaits_receipts());
        if due {
            self.next_probe = now + PROBE_GAP;
            self.sent.push_back((Sent::Probe(phase), now));
        }
        due
    }

    pub(super) fn handle_receipt(&mut self, now: Instant) {
        let Some((what, sent)) = self.sent.pop_front() else { return };
        let round_trip = now.since(sent).max(MOMENT);
        match what {
            Sent::Chunk { bytes } => {
                self.in_flight -= bytes;
                self.rtt_estimator.note_chunk(round_trip);
                self.add_to_round(now, sent, round_trip);
                let excess = bytes.min(BLOCK).saturating_sub(self.window);
                let rest = self.level().mul_f64(excess as f64 / self.window as f64);
                self.rest = (now, rest.min(REST_MAX));
            }
            Sent::Probe(Phase::Quiet) => self.rtt_estimator.note_probe(sent, round_trip),
            Sent::Probe(_) => {}
        }
    }

    fn level(&self) -> Duration {
        self.rtt_estimator.level().max(MOMENT)
    }

    /// What may be in flight at this moment.
    fn allowance(&self, now: Instant, urgency: Urgency) -> u64 {
        let (window, (rest_began, rest)) = (self.window(urgency), self.rest);
        match urgency {
            Urgency::Frozen => window,
            _ if self.probe_rtt.phase(now) != Phase::Working => 0,
            Urgency::Pressing => window,
            _ if self.probe_rtt.worked(now, now.since(rest_began)) < rest => 0,
            _ if self.unopposed => window,
            Urgency::Background => {
                let window = window as f64 - self.burst_estimator.bytes().max(-(window as f64));
                // After a lull it opens over a round trip, so that the nodes do not all burst.
                let open = self.probe_rtt.worked(now, self.level()).div_duration_f64(self.level());
                (window * open).ceil() as u64
            }
        }
    }

    fn add_to_round(&mut self, now: Instant, sent: Instant, round_trip: Duration) {
        // The first chunks after a lull find an empty link, however large the window is.
        if self.probe_rtt.worked(sent, self.level()) < self.level() {
            return;
        }
        let shortest = lower(&mut self.round.shortest, round_trip);
        self.round.receipts += 1;
        let Round { began, receipts, .. } = self.round;
        if sent >= began + self.level()
            && (receipts >= ROUND_RECEIPTS || now.since(began) >= ROUND_PATIENCE)
        {
            self.adjust(shortest);
            self.round = Round { began: now, ..Round::default() };
        }
    }

    fn adjust(&mut self, round_trip: Duration) {
        let fit = (self.level() + self.target()).div_duration_f64(round_trip);
        (self.calm_rounds, self.late_rounds) = match fit > 1.0 {
            true => (self.calm_rounds.saturating_add(1), 0),
            false => (0, self.late_rounds.saturating_add(1)),
        };
        let gain = match (self.calm_rounds, self.late_rounds) {
            (calm, _) if calm > CALM_ROUNDS => f64::from(calm) / 3.0,
            (_, late) if late > LATE_ROUNDS => 1.0,
            // The noisier the path, the less one round says.
            _ => self.level().div_duration_f64(32 * self.rtt_estimator.noise()).min(0.5),
        };
        let most = if self.round.held_back.is_some() { 1.25 } else { 1.0 };
        let step = 1.0 + gain * (fit.max(fit.recip()) - 1.0);
        let scale = if fit > 1.0 { step.min(most) } else { step.recip().max(0.5) };
        self.window = ((self.window as f64 * scale) as u64).clamp(WINDOW_MIN, WINDOW_MAX);
        self.round_trip = round_trip;
    }

    /// The time in the link's queue to aim for.
    fn target(&self) -> Duration {
        let lean = (WINDOW_MIDDLING / self.window as f64).sqrt().sqrt().clamp(0.5, 1.3);
        let (level, noise) = (self.level(), self.rtt_estimator.noise());
        let least = if self.unopposed { TARGET_UNOPPOSED + 2 * noise } else { TARGET_MIN };
        let target = least.max(level / 20).max(noise).mul_f64(lean);
        match self.round.held_back {
            Some(Urgency::Pressing | Urgency::Frozen) => target.max(level / 2),
            Some(Urgency::Background) | None => target,
        }
    }
}

/// Keeps the shortest of some round trips, and returns it.
fn lower(shortest: &mut Option<Duration>, round_trip: Duration) -> Duration {
    *shortest.insert(shortest.map_or(round_trip, |shortest| shortest.min(round_trip)))
}
