//! Keeps a flow's backlog in its own sockets, where it delays nobody else. See `journal/short-queues.md`.
//!
//! Beyond the gateway everything is first in, first out: the sockets, the nodes' threads, the link and
//! the journals. So whatever a flow has queued there, every other group waits behind.
//!
//! A flow may have in flight what its path holds without a queue, and an **allowance** beyond that. The
//! former is its rate times its **base**, which is its shortest recent latency. The rule is the same for
//! every flow at all times. Those with a backlog all queue their allowance, so they get equal rates.
//!
//! Delay that a flow has not caused must not starve it:
//!
//! - A queue of its own changes little from one round trip to the next. The more the latency does change,
//!   the more of it counts as **noise**, and not as a queue.
//! - It may always go on at twice its **usual rate**, which is what it carries while it is within its limit.
//!   So bursts and the backlog of a stall pass, and a flood gains nothing.
//! - Its allowance is at the least only while it dwarfs the lane's other groups.
//! - Flows with a backlog **drain** together once a second, so that none takes another's queue for its base.

#[cfg(test)]
mod tests;

use std::time::Duration;

use crate::types::extent::BLOCK;
use crate::types::time::Instant;

static KNOBS: std::sync::LazyLock<Vec<f64>> = std::sync::LazyLock::new(|| { // KNOB
    let text = std::fs::read_to_string("/tmp/flow-knobs").unwrap_or("96 512 1.1 1.5 0.12".into()); // KNOB
    text.split_whitespace().map(|it| it.parse().unwrap()).collect() // KNOB
}); // KNOB

/// The limit of a flow that has had little in flight. It doubles with each round trip that fills it.
const LIMIT_AT_REST: u64 = 256 << 10;
const LIMIT_MIN: u64 = 32 << 10;

/// An allowance is at most what the flow carries in this time and two bases, which bounds the queue of
/// many flows on a slow path.
const QUEUE_MAX: Duration = Duration::from_millis(50);

/// The time over which rates are averaged.
const RATE_MEMORY: Duration = Duration::from_millis(200);

/// The time in which a flow that is at its limit forgets its usual rate.
const USUAL_MEMORY: Duration = Duration::from_secs(10);

/// Credit is for admissions beyond the limit. It comes at so many times the usual rate, and keeps for so
/// long or for a round.
const CREDIT_IN_USUALS: f64 = 2.0;
const CREDIT_KEEPS: Duration = Duration::from_millis(100);

/// Unsteadiness is the difference of two rounds' latencies over their sum, averaged over so many rounds.
const UNSTEADY_ROUNDS: u8 = 32;

/// A drain divides the limit by this. It lasts for two latencies, and for as long as two gateways' readings
/// of a node's clock may differ.
const DRAIN_DIVISOR: u64 = 4;
const DRAIN_MARGIN: Duration = Duration::from_millis(3);

/// A slow flow leaves out some seconds, so that its drains are at least so many latencies apart.
const PERIOD_IN_LATENCIES: u64 = 40;

const SECOND: u64 = 1_000_000;

/// What a flow knows of its surroundings.
#[derive(Clone, Copy, Default)]
pub(super) struct Surroundings {
    /// The time by a clock that all gateways can read.
    pub(super) common_time: Instant,
    /// The bytes that the lane's other groups have carried so far in flows that kept up.
    pub(super) others: u64,
}

/// A request that has been served.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub(super) bytes: u64,
    pub(super) admitted: Instant,
    /// The part of its latency which no queue causes.
    pub(super) peer_wait: Duration,
}

/// A limit on a flow's bytes in flight. Its times are in microseconds.
pub(super) struct QueueLimit {
    limit: u64,
    usual_rate: f64,
    credit: u64,
    unsteadiness: f64,
    /// How many rounds that is an average of.
    rounds: u8,
    /// The last round's mean.
    latency: f64,
    /// Whether the flow reached its limit in the last round.
    was_full: bool,
    drains_until: Instant,
    is_draining: bool,
    /// The shortest latencies of this period and of the last, without their peer waits.
    shortest: [u64; 2],
    period_began: Instant,
    /// [`Surroundings::others`] at the end of the last round, and how fast it grows.
    others: u64,
    others_rate: f64,
    round: Round,
}

/// It ends when a request that was admitted within it has been served.
#[derive(Default)]
struct Round {
    began: Instant,
    most_in_flight: u64,
    /// These are sums over the requests that have been served.
    count: u64,
    bytes: u64,
    latency: u64,
    peer_wait: u64,
}

fn micros(time: Duration) -> f64 {
    time.as_micros() as f64
}

impl QueueLimit {
    pub(super) fn new() -> QueueLimit {
        QueueLimit {
            limit: LIMIT_AT_REST,
            usual_rate: 0.0,
            credit: 0,
            unsteadiness: 0.0,
            rounds: UNSTEADY_ROUNDS / 8,
            latency: 0.0,
            was_full: false,
            drains_until: Instant(0),
            is_draining: false,
            shortest: [u64::MAX; 2],
            period_began: Instant(0),
            others: 0,
            others_rate: 0.0,
            round: Round::default(),
        }
    }

    pub(super) fn has_room(&self, in_flight: u64) -> bool {
        in_flight < self.limit_now() || self.credit > 0
    }

    pub(super) fn keeps_up(&self) -> bool {
        !self.was_full
    }

    fn limit_now(&self) -> u64 {
        if self.is_draining { self.limit / DRAIN_DIVISOR } else { self.limit }
    }

    /// Notes that `bytes` have been admitted beside those `in_flight`.
    pub(super) fn take(&mut self, in_flight: u64, bytes: u64) {
        if in_flight >= self.limit_now() {
            self.credit = self.credit.saturating_sub(bytes);
        }
        self.round.most_in_flight = self.round.most_in_flight.max(in_flight + bytes);
    }

    /// `in_flight` includes the sample.
    pub(super) fn learn(
        &mut self,
        now: Instant,
        sample: Sample,
        in_flight: u64,
        surroundings: Surroundings,
    ) {
        let latency = now.0.saturating_sub(sample.admitted.0).max(1);
        let peer_wait = latency.min(sample.peer_wait.as_micros() as u64);
        self.shortest[0] = self.shortest[0].min(latency - peer_wait);
        let round = &mut self.round;
        (round.count, round.bytes) = (round.count + 1, round.bytes + sample.bytes);
        (round.latency, round.peer_wait) = (round.latency + latency, round.peer_wait + peer_wait);
        if sample.admitted >= round.began {
            self.note_rates(now, surroundings.others);
            if !self.is_draining {
                self.note_latency();
                self.adjust();
            }
            self.follow_period(now, surroundings.common_time);
            self.round = Round { began: now, most_in_flight: in_flight, ..Round::default() };
        }
    }

    fn note_rates(&mut self, now: Instant, others: u64) {
        let span = now.0.saturating_sub(self.round.began.0).max(1) as f64;
        let follow = |average: &mut f64, bytes: u64, memory: Duration| {
            *average += (span / micros(memory)).min(1.0) * (bytes as f64 / span - *average);
        };
        follow(&mut self.others_rate, others - self.others, RATE_MEMORY);
        (self.others, self.was_full) = (others, self.round.most_in_flight >= self.limit_now());
        match self.was_full {
            true => follow(&mut self.usual_rate, 0, USUAL_MEMORY),
            false => follow(&mut self.usual_rate, self.round.bytes, RATE_MEMORY),
        }
        let credit_for = |time: f64| (CREDIT_IN_USUALS * self.usual_rate * time).ceil() as u64;
        self.credit = credit_for(span.max(micros(CREDIT_KEEPS))).min(self.credit + credit_for(span));
    }

    fn note_latency(&mut self) {
        let latency = self.round.latency as f64 / self.round.count as f64;
        let before = std::mem::replace(&mut self.latency, latency);
        if before > 0.0 {
            self.rounds = UNSTEADY_ROUNDS.min(self.rounds + 1);
            let change = (latency - before).abs() / (latency + before);
            self.unsteadiness += (change - self.unsteadiness) / f64::from(self.rounds);
        }
    }

    /// Moves the limit half of the way to where it would leave just the allowance queued.
    fn adjust(&mut self) {
        let (Round { most_in_flight, count, peer_wait, .. }, latency) = (&self.round, self.latency);
        let most_in_flight = *most_in_flight;
        let base = (self.shortest[0].min(self.shortest[1]) + peer_wait / count) as f64;
        let noise = (latency - base) * (self.unsteadiness / KNOBS[4] - 1.0).clamp(0.0, 1.5);
        let rate = self.limit as f64 / latency;
        let unqueued = rate * (base * KNOBS[2] + noise);
        let is_alone = self.others_rate < BLOCK as f64 / SECOND as f64;
        let allowance = match is_alone {
            true => KNOBS[1] * 1024.0,
            false => KNOBS[3] * self.others_rate * latency - unqueued,
        };
        let allowance = allowance
            .clamp(KNOBS[0] * 1024.0, KNOBS[1] * 1024.0)
            .min(rate * (micros(QUEUE_MAX) + 2.0 * base));
        let limit = self.limit.midpoint((unqueued + allowance) as u64);
        self.limit = limit.clamp(LIMIT_MIN, LIMIT_AT_REST.max(2 * most_in_flight).max(self.limit - self.limit / 16));
        if KNOBS.len() > 5 && most_in_flight > 128 << 10 { use std::io::Write; // KNOB
        let l = format!("{} {:p} t={} limit={} most={} base={base} mean={latency} r={:.2} credit={} others={:.0}\n", std::process::id(), self, self.round.began.0/1000, self.limit>>12, most_in_flight>>12, self.unsteadiness, self.credit>>12, self.others_rate*1e6/4096.0); // KNOB
        std::fs::OpenOptions::new().append(true).create(true).open("/mnt/labs/flow/trace").unwrap().write_all(l.as_bytes()).unwrap(); } // KNOB
    }

    fn follow_period(&mut self, now: Instant, common_time: Instant) {
        let latency = self.round.latency / self.round.count;
        let period = SECOND * (latency * PERIOD_IN_LATENCIES / SECOND + 1).next_power_of_two();
        let began = Instant(now.0.saturating_sub(common_time.0 % period));
        // The readings of the common clock jitter.
        if began.0 > self.period_began.0 + period / 2 {
            (self.period_began, self.shortest) = (began, [u64::MAX, self.shortest[0]]);
            if !self.keeps_up() {
                self.drains_until = now + DRAIN_MARGIN + Duration::from_micros(2 * latency);
            }
        }
        self.is_draining = now < self.drains_until;
    }
}
