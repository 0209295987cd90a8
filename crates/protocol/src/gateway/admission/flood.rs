//! Keeps a flood of requests in its own sockets, where it delays nobody else.
//!
//! Beyond the gateway everything is first in, first out: the sockets, the nodes' threads, the link and
//! the journals. So whatever a flow has queued there, every other group waits behind.
//!
//! A flow is watched only while it has [`HEAVY`] in flight. Its **base** is its shortest latency. It is
//! a **flood** once even its quickest answers have taken [`FLOOD_AT`] times that for [`FLOOD_AFTER`], which
//! neither a burst nor noise causes. After each round its limit is then scaled towards [`TARGET`] times the base.
//!
//! The queue may be somebody else's, or the path may have become slower. So a flood measures its base
//! anew in a **probe**, for which it sends almost nothing. Hence it gives way only for the delay that
//! floods cause. Those of all gateways probe at the wall clock's whole seconds, so that none takes another's
//! queue for the base. If the clocks disagree by over [`PROBE_MIN`], that holds for up to three floods.

#[cfg(test)]
mod tests;

use std::time::Duration;

use crate::types::time::{Instant, WallTime};

/// 64 requests of one block.
pub(super) const HEAVY: u64 = 256 << 10;

/// A flow that is no flood may have the larger of these in flight: so many bytes, or so many times its usual.
const BURST_MIN: u64 = 4 * HEAVY;
const BURST_FACTOR: u64 = 4;

const FLOOD_AT: f64 = 1.5;
const FLOOD_AFTER: Duration = Duration::from_millis(250);
const TARGET: f64 = 1.1;

/// A path whose stages stall needs a queue to stay busy. So this share of the jitter is added to both.
const JITTERS: f64 = 0.3;

/// What each flood may queue beyond the target, which makes their shares equal. It is a probe's limit too.
const STEP: u64 = 32 << 10;

const ROUND: Duration = Duration::from_millis(25);

/// A flood has ended when it has not reached its limit in so many rounds.
const CALM_ROUNDS: u8 = 4;

/// A probe takes about three latencies, and at least this long.
const PROBE_MIN: Duration = Duration::from_millis(8);

/// A slow flow leaves out some seconds, so that its probes are at least so many latencies apart.
const PERIOD_IN_LATENCIES: u32 = 20;

/// How many microseconds the wall clock is ahead of the monotonic one.
#[derive(Clone, Copy, Default)]
pub(super) struct WallOffset(u64);

impl WallOffset {
    pub(super) fn between(now: Instant, wall: WallTime) -> WallOffset {
        WallOffset(wall.0.wrapping_mul(1000).wrapping_sub(now.0))
    }

    /// The time since the wall clock last showed a multiple of so many `seconds`.
    fn since_multiple(self, now: Instant, seconds: u64) -> Duration {
        Duration::from_micros(now.0.wrapping_add(self.0) % (seconds * 1_000_000))
    }
}

/// An answered request.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub(super) bytes: u64,
    pub(super) took: Duration,
    /// The part of that which no queue causes.
    pub(super) peer_wait: Duration,
}

#[derive(Clone, Copy)]
enum Phase {
    Watched,
    Queueing { since: Instant },
    Probing { bytes_left: u64 },
    Flooding { calm_rounds: u8 },
}

/// The limit on a heavy flow's bytes in flight.
pub(super) struct FloodLimit {
    limit: u64,
    phase: Phase,
    /// It leaves out the peer wait.
    base: Duration,
    /// A moving average of the rounds' mean latencies less their shortest.
    jitter: Duration,
    probed_at: Option<Instant>,
    round: Round,
}

#[derive(Default)]
struct Round {
    began: Instant,
    /// The bytes that have been answered since then.
    bytes: u64,
    /// Of the requests that were also admitted since then.
    quickest: Option<Sample>,
    count: u32,
    total: Duration,
    was_full: bool,
}

impl FloodLimit {
    pub(super) fn new(now: Instant) -> FloodLimit {
        FloodLimit {
            limit: BURST_MIN,
            phase: Phase::Watched,
            base: Duration::MAX,
            jitter: Duration::ZERO,
            probed_at: None,
            round: Round { began: now, ..Round::default() },
        }
    }

    pub(super) fn limit(&self) -> u64 {
        if matches!(self.phase, Phase::Probing { .. }) { STEP } else { self.limit }
    }

    pub(super) fn note_in_flight(&mut self, bytes: u64) {
        self.round.was_full |= bytes >= self.limit;
    }

    /// Returns whether the flow is still heavy.
    pub(super) fn learn(&mut self, now: Instant, wall: WallOffset, sample: Sample) -> bool {
        self.base = self.base.min(sample.took.saturating_sub(sample.peer_wait));
        let (admitted, round) = (now.before(sample.took), &mut self.round);
        round.bytes += if now >= round.began { sample.bytes } else { 0 };
        if admitted >= round.began {
            round.quickest = round.quickest.filter(|it| it.took <= sample.took).or(Some(sample));
            (round.count, round.total) = (round.count + 1, round.total + sample.took);
        }
        match (self.phase, self.round.quickest) {
            (Phase::Probing { .. }, _) if admitted < self.round.began => {}
            (Phase::Probing { bytes_left }, _)
                if bytes_left > sample.bytes || now < self.round.began + PROBE_MIN =>
            {
                self.phase = Phase::Probing { bytes_left: bytes_left.saturating_sub(sample.bytes) };
            }
            (Phase::Probing { .. }, _) => {
                self.begin(Phase::Flooding { calm_rounds: 0 }, now + sample.took);
            }
            (Phase::Flooding { .. }, _) if self.is_probe_due(now, wall) => self.probe(now),
            (_, Some(quickest)) if admitted >= self.round.began + ROUND => {
                return self.end_round(now, quickest);
            }
            _ => {}
        }
        true
    }

    fn is_probe_due(&self, now: Instant, wall: WallOffset) -> bool {
        let seconds = ((self.base * PERIOD_IN_LATENCIES).as_secs() + 1).next_power_of_two();
        self.probed_at.is_none_or(|at| now.since(at) > wall.since_multiple(now, seconds))
    }

    fn probe(&mut self, now: Instant) {
        (self.base, self.probed_at) = (Duration::MAX, Some(now));
        self.begin(Phase::Probing { bytes_left: 2 * STEP }, now);
    }

    fn end_round(&mut self, now: Instant, quickest: Sample) -> bool {
        let Round { began, bytes, count, total, was_full, .. } = self.round;
        let usual = (bytes as f64 * quickest.took.div_duration_f64(now.since(began))) as u64;
        // The cap keeps one long stall from counting for many rounds.
        self.jitter =
            (3 * self.jitter + (total / count - quickest.took).min(2 * quickest.took)) / 4;
        let (base, jitter) = (self.base + quickest.peer_wait, self.jitter);
        let allowed = |times: f64| base.mul_f64(times) + jitter.mul_f64(JITTERS);
        let fit = allowed(TARGET).div_duration_f64(quickest.took).min(FLOOD_AT);
        let on_target = |bytes: u64| (bytes as f64 * fit) as u64 + STEP;
        let (phase, limit) = match self.phase {
            Phase::Flooding { .. } if was_full => {
                (Phase::Flooding { calm_rounds: 0 }, on_target(self.limit))
            }
            _ if usual >= HEAVY && quickest.took > allowed(FLOOD_AT) => match self.phase {
                Phase::Watched => (Phase::Queueing { since: now }, self.limit),
                Phase::Queueing { since } if now.since(since) < FLOOD_AFTER => {
                    (self.phase, self.limit)
                }
                _ => (Phase::Flooding { calm_rounds: 0 }, on_target(usual)),
            },
            Phase::Flooding { calm_rounds: rounds @ ..CALM_ROUNDS } => {
                (Phase::Flooding { calm_rounds: rounds + 1 }, self.limit)
            }
            _ if usual < HEAVY / 2 && !was_full => return false,
            _ => (Phase::Watched, BURST_MIN.max(BURST_FACTOR * usual)),
        };
        self.limit = limit;
        // What is admitted at once still meets the queue that the old limit has left.
        self.begin(phase, now + quickest.took);
        true
    }

    fn begin(&mut self, phase: Phase, began: Instant) {
        (self.phase, self.round) = (phase, Round { began, ..Round::default() });
    }
}
