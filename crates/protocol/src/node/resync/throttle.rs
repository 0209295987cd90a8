//! Delay-based congestion control for resync, in the manner of LEDBAT. See
//! `journal/pacing-resync.md` and `journal/lulls.md`.
//!
//! The joiner sends a receipt for each chunk on arrival, before it writes to its disk. So the part
//! of a round trip that exceeds the base RTT of the [`RttEstimator`] is queueing delay on the link.
//! After each round of receipts, the window is scaled to bring that delay to a small target. Resync
//! thus fills an idle link and yields to live writes, down to a floor that lets it finish.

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
use crate::types::validate::PART_MAX;

/// The smallest window, in bytes. One block per round trip from each of 500 nodes would fill the
/// link, so the window can be less than a block. A pacing gap then follows each chunk.
const WINDOW_MIN: u64 = BLOCK / 8;
const WINDOW_MAX: u64 = 8 << 20;
const PACING_GAP_MAX: Duration = Duration::from_millis(50);

/// The rate, in bytes a second, that sets the floor of a resync that writes wait for, however long
/// the link's queue is. It clears what a gateway holds for one group before that times out.
const BLOCKING_WRITES_RATE: f64 = 8e6;

/// The smallest target for queueing delay. Scheduling noise hides a shorter queue.
const TARGET_MIN: Duration = Duration::from_micros(100);

/// On a slow link that is less than a block, and live writes leave so short a queue empty too often. So the target
/// is the time of as many blocks as at 1 Gb/s, as far as a probe pause drains that. See `journal/the-long-cut.md`.
const TARGET_BLOCKS: u32 = 3;
const TARGET_BLOCKS_MAX: Duration = Duration::from_micros(1500);

/// The target for queueing delay when no mirrored write is known to share the link. It keeps the
/// link busy while a process is slow to wake.
const TARGET_NO_FOREGROUND: Duration = Duration::from_micros(1500);

/// A window below this many bytes gets a slightly higher target, and a larger one a lower target.
/// Otherwise a node whose base RTT is a little too low would lose its whole share to the others.
const WINDOW_NEUTRAL: f64 = 65536.0;

/// A round lasts at least two round trips. It then continues until it has this many receipts, or
/// until [`ROUND_TIMEOUT`], since a few cannot tell a standing queue from a burst of live writes.
const ROUND_RECEIPTS: u32 = 16;
const ROUND_TIMEOUT: Duration = Duration::from_millis(100);

/// After more than this many consecutive rounds below the target, or above it, the window changes
/// faster.
const ROUNDS_BELOW_TARGET: u32 = 8;
const ROUNDS_ABOVE_TARGET: u32 = 4;

/// The path counts as full for this long after its queue has last held a chunk back.
const FULL_FOR: Duration = Duration::from_secs(2);

/// A window that stays this long at a block or less has met two probe pauses, which drain any queue of resync.
const STUCK_AFTER: Duration = Duration::from_millis(2100);

const PROBE_GAP: Duration = Duration::from_micros(400);

/// The clock's resolution. Round trips are rounded up to it, which avoids division by zero.
const CLOCK_RESOLUTION: Duration = Duration::from_micros(1);

/// How much hosts depend on a chunk, which sets the floor of the window.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    Background,
    /// Auto-converge makes the group's writes wait for the resync, which therefore competes like
    /// mirrored traffic.
    BlockingWrites,
    /// The shard is frozen until the resync is done.
    Frozen,
}

impl Urgency {
    fn floor(self, round_trip: Duration) -> u64 {
        let bytes = (BLOCKING_WRITES_RATE * round_trip.as_secs_f64()) as u64;
        match self {
            Urgency::Background => WINDOW_MIN,
            Urgency::BlockingWrites => bytes.clamp(32 << 10, 1 << 20),
            Urgency::Frozen => bytes.clamp(256 << 10, 1 << 20),
        }
    }
}

/// The congestion window for the resync traffic to one node.
pub(super) struct Throttle {
    /// Whether no mirrored write is known to share the link.
    pub(super) no_foreground: bool,
    /// Whether hosts are slowed for it if need be, so that it must not leave the link unused.
    pub(super) has_share: bool,
    pub(super) probe_rtt: ProbeRtt,
    /// The chunks and probes that await a receipt, each with the time of sending.
    sent: VecDeque<(Sent, Instant)>,
    in_flight: u64,
    window: u64,
    /// The start and the length of the latest pacing gap.
    pacing_gap: (Instant, Duration),
    next_probe: Instant,
    rtt_estimator: RttEstimator,
    burst_estimator: BurstEstimator,
    /// The shortest round trip of the last round.
    round_trip: Duration,
    round: Round,
    rounds_below_target: u32,
    rounds_above_target: u32,
    last_full: Option<Instant>,
    /// Since when the window has been a block or less, and the shortest round trip of a chunk in that time.
    stuck: Option<(Instant, Duration)>,
}

enum Sent {
    Chunk { bytes: u64 },
    Probe(Phase),
}

/// The receipts since the window was last adjusted.
#[derive(Default)]
struct Round {
    began: Instant,
    receipts: u32,
    /// The shortest round trip. Only a standing queue raises it, and not a thread that was slow to
    /// wake.
    shortest: Option<Duration>,
    /// The most urgent chunk that the window has held back, if any.
    held_back: Option<Urgency>,
}

impl Default for Throttle {
    fn default() -> Throttle {
        Throttle {
            no_foreground: false,
            has_share: false,
            probe_rtt: ProbeRtt::default(),
            sent: VecDeque::new(),
            in_flight: 0,
            window: BLOCK,
            pacing_gap: Default::default(),
            next_probe: Instant::default(),
            rtt_estimator: RttEstimator::default(),
            burst_estimator: BurstEstimator::default(),
            round_trip: Duration::ZERO,
            round: Round::default(),
            rounds_below_target: ROUNDS_BELOW_TARGET,
            rounds_above_target: 0,
            last_full: None,
            stuck: None,
        }
    }
}

impl Throttle {
    fn window(&self, urgency: Urgency) -> u64 {
        self.window.max(urgency.floor(self.round_trip))
    }

    /// The size of the next chunk, in blocks. It is small enough to add little delay to a live
    /// write that is queued behind it.
    pub(super) fn chunk_blocks(&self, urgency: Urgency) -> u64 {
        (self.window(urgency) / 16).clamp(BLOCK, PART_MAX) / BLOCK
    }

    /// The bytes that can be sent in a few tens of milliseconds.
    pub(super) fn short_burst(&self) -> u64 {
        (16 * self.window).clamp(256 << 10, 4 << 20)
    }

    pub(super) fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub(super) fn is_full(&self, now: Instant) -> bool {
        self.last_full.is_some_and(|at| now.since(at) < FULL_FOR)
    }

    pub(super) fn awaits_receipts(&self) -> bool {
        !self.sent.is_empty()
    }

    /// Counts the bytes of live writes that the node has sent over the link since the last call.
    pub(super) fn note_live(&mut self, now: Instant, bytes: u64) {
        self.burst_estimator.note(now, bytes, self.base_rtt());
    }

    /// Returns whether a chunk may be sent now, and if so counts it as sent.
    pub(super) fn admit(&mut self, now: Instant, bytes: u64, urgency: Urgency) -> bool {
        if self.in_flight >= self.allowance(now, urgency) {
            self.round.held_back = self.round.held_back.max(Some(urgency));
            return false;
        }
        self.in_flight += bytes;
        self.sent.push_back((Sent::Chunk { bytes }, now));
        true
    }

    /// Returns whether a probe is due, and if so counts it as sent. During a probe pause something
    /// always awaits a receipt, because a receipt is what wakes the node when the pause ends.
    pub(super) fn admit_probe(&mut self, now: Instant) -> bool {
        let phase = self.probe_rtt.phase(now);
        let due = phase != Phase::Sending && (now >= self.next_probe || !self.awaits_receipts());
        if due {
            self.next_probe = now + PROBE_GAP;
            self.sent.push_back((Sent::Probe(phase), now));
        }
        due
    }

    pub(super) fn handle_receipt(&mut self, now: Instant) {
        let Some((what, sent)) = self.sent.pop_front() else { return };
        let round_trip = now.since(sent).max(CLOCK_RESOLUTION);
        match what {
            Sent::Chunk { bytes } => {
                self.in_flight -= bytes;
                self.rtt_estimator.note_chunk(round_trip);
                self.note_if_stuck(now, round_trip);
                self.add_to_round(now, sent, round_trip);
                let excess = bytes.min(BLOCK).saturating_sub(self.window);
                let pacing_gap = self.base_rtt().mul_f64(excess as f64 / self.window as f64);
                self.pacing_gap = (now, pacing_gap.min(PACING_GAP_MAX));
            }
            Sent::Probe(Phase::Probing) => self.rtt_estimator.note_probe(sent, round_trip),
            Sent::Probe(_) => {}
        }
    }

    fn note_if_stuck(&mut self, now: Instant, round_trip: Duration) {
        let (since, shortest) = self.stuck.take().unwrap_or((now, round_trip));
        // After a longer rest, this chunk says nothing of the window.
        let is_running = now.since(self.pacing_gap.0) < STUCK_AFTER / 2;
        if self.window > BLOCK || !is_running {
            return;
        }
        if now.since(since) < STUCK_AFTER {
            self.stuck = Some((since, shortest.min(round_trip)));
        } else {
            self.rtt_estimator.note_lone_chunks(since, shortest.min(round_trip));
        }
    }

    fn base_rtt(&self) -> Duration {
        self.rtt_estimator.base_rtt().max(CLOCK_RESOLUTION)
    }

    /// The bytes that may be in flight now.
    fn allowance(&self, now: Instant, urgency: Urgency) -> u64 {
        let (window, (gap_began, pacing_gap)) = (self.window(urgency), self.pacing_gap);
        match urgency {
            Urgency::Frozen => window,
            _ if self.probe_rtt.phase(now) != Phase::Sending => 0,
            Urgency::BlockingWrites => window,
            _ if self.probe_rtt.active_time(now, now.since(gap_began)) < pacing_gap => 0,
            _ if self.no_foreground || self.has_share => window,
            Urgency::Background => {
                let window = window as f64 - self.burst_estimator.bytes().max(-(window as f64));
                // After a probe pause the window opens gradually over one round trip, so that the
                // nodes do not all send a burst.
                let open = self
                    .probe_rtt
                    .active_time(now, self.base_rtt())
                    .div_duration_f64(self.base_rtt());
                (window * open).ceil() as u64
            }
        }
    }

    fn add_to_round(&mut self, now: Instant, sent: Instant, round_trip: Duration) {
        // The first chunks after a probe pause find an empty link, whatever the window is.
        if self.probe_rtt.active_time(sent, self.base_rtt()) < self.base_rtt() {
            return;
        }
        let shortest = lower(&mut self.round.shortest, round_trip);
        self.round.receipts += 1;
        let Round { began, receipts, .. } = self.round;
        if sent >= began + self.base_rtt()
            && (receipts >= ROUND_RECEIPTS || now.since(began) >= ROUND_TIMEOUT)
        {
            self.adjust(shortest);
            if self.rounds_above_target > 0 && self.round.held_back.is_some() {
                self.last_full = Some(now);
            }
            self.round = Round { began: now, ..Round::default() };
        }
    }

    fn adjust(&mut self, round_trip: Duration) {
        let fit = (self.base_rtt() + self.target()).div_duration_f64(round_trip);
        (self.rounds_below_target, self.rounds_above_target) = match fit > 1.0 {
            true => (self.rounds_below_target.saturating_add(1), 0),
            false => (0, self.rounds_above_target.saturating_add(1)),
        };
        let gain = match (self.rounds_below_target, self.rounds_above_target) {
            (below, _) if below > ROUNDS_BELOW_TARGET => f64::from(below) / 3.0,
            (_, above) if above > ROUNDS_ABOVE_TARGET => 1.0,
            // The noisier the path is, the less weight a single round gets.
            _ => self.base_rtt().div_duration_f64(32 * self.rtt_estimator.noise()).min(0.5),
        };
        let most = if self.round.held_back.is_some() { 1.25 } else { 1.0 };
        let step = 1.0 + gain * (fit.max(fit.recip()) - 1.0);
        let scale = if fit > 1.0 { step.min(most) } else { step.recip().max(0.5) };
        self.window = ((self.window as f64 * scale) as u64).clamp(WINDOW_MIN, WINDOW_MAX);
        self.round_trip = round_trip;
    }

    /// The target for queueing delay on the link.
    fn target(&self) -> Duration {
        let bias = (WINDOW_NEUTRAL / self.window as f64).sqrt().sqrt().clamp(0.5, 1.3);
        let (base_rtt, noise) = (self.base_rtt(), self.rtt_estimator.noise());
        let least = if self.no_foreground { TARGET_NO_FOREGROUND + 2 * noise } else { TARGET_MIN };
        let blocks = (self.rtt_estimator.block_time() * TARGET_BLOCKS).min(TARGET_BLOCKS_MAX);
        let target = least.max(blocks).max(base_rtt / 20).max(noise).mul_f64(bias);
        match self.round.held_back {
            Some(Urgency::BlockingWrites | Urgency::Frozen) => target.max(base_rtt / 2),
            _ if self.has_share => target.max(base_rtt / 2).max(TARGET_NO_FOREGROUND + 2 * noise),
            Some(Urgency::Background) | None => target,
        }
    }
}

/// Lowers `shortest` to `round_trip` if that is shorter, and returns the result.
fn lower(shortest: &mut Option<Duration>, round_trip: Duration) -> Duration {
    *shortest.insert(shortest.map_or(round_trip, |shortest| shortest.min(round_trip)))
}
