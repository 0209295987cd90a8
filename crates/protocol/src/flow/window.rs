//! The congestion window: a limit on bytes in flight that adapts to the latency of the answers.
//!
//! Once a path is busy, its latency is proportional to the bytes in flight. So after each round of
//! answers, the limit is multiplied by the target latency over the measured one, as in FAST TCP.
//!
//! A window that aims at a short queue must know the path's base latency, which changes with the
//! load on the disks. As in BBR, it measures that afresh about once a second, in a **probe** during
//! which its limit is halved. All nodes probe together, so none takes another's queue for the base.

#[cfg(test)]
mod tests;

use std::time::Duration;

use super::rtt::{RttEstimator, Samples};
use super::tuning::{PROBE, QUEUE_TARGET, ROUND_MIN, ROUNDS_PER_PROBE, STEP};
use crate::types::time::Instant;

/// What a window aims for.
pub(crate) enum Target {
    /// Every answer comes within this time. The slowest answer of a round is what counts, because
    /// a fair queue answers most volumes quickly while the queue of a busy one keeps growing.
    Latency(Duration),
    /// The path has only a short standing queue. The quickest answer of a round is what counts,
    /// because only a standing queue delays every answer.
    ShortQueue,
}

/// A window's target, and the bounds of its limit in bytes.
pub(crate) struct WindowTuning {
    pub(super) target: Target,
    pub(super) min: u64,
    /// The limit of a new window.
    pub(super) initial: u64,
    pub(super) max: u64,
}

pub(crate) struct Window {
    tuning: &'static WindowTuning,
    in_flight: u64,
    limit: u64,
    rtt: RttEstimator,
    is_probing: bool,
    /// The rounds that must end before the next probe, so that a slow path is not always probed.
    rounds_until_probe: u32,
    round: Round,
}

/// What has happened since the limit was last adjusted.
#[derive(Default)]
struct Round {
    start: Instant,
    samples: Samples,
    /// The most bytes that were in flight.
    peak: u64,
}

impl Window {
    pub(crate) fn new(tuning: &'static WindowTuning) -> Window {
        let (in_flight, rtt, is_probing, rounds_until_probe, round) = Default::default();
        let limit = tuning.initial;
        Window { tuning, in_flight, limit, rtt, is_probing, rounds_until_probe, round }
    }

    /// Whether a sender that has `held` of the bytes in flight may send more. It may while it holds
    /// less than remains, so no sender can take a shared window from the others. A window's only
    /// sender passes zero.
    pub(crate) fn has_room(&self, held: u64) -> bool {
        self.in_flight + held < if self.is_probing { self.limit / 2 } else { self.limit }
    }

    pub(crate) fn in_flight(&self) -> u64 {
        self.in_flight
    }

    /// Begins a probe, unless there has just been one. It lasts for a round.
    pub(super) fn probe(&mut self, now: Instant) {
        if self.rounds_until_probe == 0 {
            (self.is_probing, self.rounds_until_probe) = (true, ROUNDS_PER_PROBE);
            self.rtt.forget_base();
            self.begin_round(now);
        }
    }

    /// Whether at least half of the limit is in use. Only what is sent then shows the latency that
    /// the limit leads to.
    pub(super) fn is_loaded(&self, held: u64) -> bool {
        2 * (self.in_flight + held) >= self.limit
    }

    pub(crate) fn take(&mut self, bytes: u64) {
        self.in_flight += bytes;
        self.round.peak = self.round.peak.max(self.in_flight);
    }

    /// Releases bytes without taking a sample.
    pub(crate) fn cancel(&mut self, bytes: u64) {
        self.in_flight = self.in_flight.checked_sub(bytes).expect("more bytes released than taken");
    }

    /// Releases bytes that were sent while the window was not loaded. Their latency counts only
    /// towards the base.
    pub(super) fn complete_unloaded(&mut self, now: Instant, bytes: u64, latency: Duration) {
        if self.is_probing {
            return self.complete(now, bytes, latency);
        }
        self.cancel(bytes);
        self.rtt.add(latency);
    }

    /// Releases bytes whose answer took `latency`, and adjusts the limit if that ends a round.
    pub(crate) fn complete(&mut self, now: Instant, bytes: u64, latency: Duration) {
        self.cancel(bytes);
        match self.tuning.target {
            Target::Latency(target) => self.aim_at_latency(now, latency, target),
            Target::ShortQueue => self.aim_at_short_queue(now, latency),
        }
        self.limit = self.limit.clamp(self.tuning.min, self.tuning.max);
    }

    fn aim_at_latency(&mut self, now: Instant, latency: Duration, target: Duration) {
        self.round.samples.add(latency);
        if now < self.round.start + ROUND_MIN {
            return;
        }
        let (longest, peak) = (self.round.samples.longest(), self.round.peak);
        self.limit = match target.div_duration_f64(longest) {
            fit @ ..1.0 => self.limit.min(scaled(peak, fit)),
            fit => scaled(self.limit, fit).min(self.limit.max(self.tuning.initial).max(2 * peak)),
        };
        // The next round lasts long enough for a slow answer to be part of it.
        self.begin_round(now + longest.min(target));
    }

    fn aim_at_short_queue(&mut self, now: Instant, latency: Duration) {
        self.rtt.add(latency);
        // What was sent before this round shows the effect of the previous limit.
        if now.before(latency) < self.round.start {
            return;
        }
        self.round.samples.add(latency);
        let (samples, shortest) = (self.round.samples, self.round.samples.shortest());
        let least = if self.is_probing { PROBE } else { ROUND_MIN };
        if now.since(self.round.start) < least.max(2 * shortest) {
            return;
        }
        if std::mem::take(&mut self.is_probing) {
            // What is sent just after a probe finds the path empty, whatever the limit is.
            return self.begin_round(now + shortest);
        }
        let (queue, target) = self.rtt.end_round(samples);
        let fit = (shortest + target - queue).div_duration_f64(shortest);
        let factor = if queue < QUEUE_TARGET / 2 { 1.5 } else { fit.clamp(0.7, 1.25) };
        // The additive step makes the shares of competing nodes converge.
        self.limit = scaled(self.limit, factor) + STEP;
        self.rounds_until_probe = self.rounds_until_probe.saturating_sub(1);
        self.begin_round(now);
    }

    fn begin_round(&mut self, start: Instant) {
        self.round = Round { start, samples: Samples::default(), peak: self.in_flight };
    }
}

fn scaled(bytes: u64, factor: f64) -> u64 {
    (bytes as f64 * factor) as u64
}
