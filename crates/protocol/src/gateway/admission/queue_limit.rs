//! Keeps a flow's backlog in its own sockets, where it delays nobody else. See `journal/short-queues.md`.
//!
//! Beyond the gateway everything is first in, first out: the sockets, the nodes' threads, the link and
//! the journals. So whatever a flow has queued there, every other group waits behind.
//!
//! A flow may have in flight what its [`Path`] holds without a queue, and an **allowance** beyond that.
//! The rule is the same for every flow at all times. Those with a backlog all queue their allowance, so
//! they get equal rates.
//!
//! A flow may also go on at twice its **usual rate**, which is what it carries while it is within its
//! limit. So its bursts and the backlog of a stall pass, and a flood gains nothing. Nor is the busiest
//! group of a busy lane made to pay for the queue of all the others.

mod path;
#[cfg(test)]
mod tests;

use std::time::Duration;

use self::path::Path;
use crate::types::time::Instant;

/// The allowances. The second buys larger batches, where no other group is known to pay for them.
const ALLOWANCE: u64 = 32 << 10;
const ALLOWANCE_ALONE: u64 = 512 << 10;

/// The flows that wait may together have so many times as much in flight as the lane's unhindered flows, up to
/// a bound. If each might, their queue would raise what those have in flight, and so itself.
const LIMIT_IN_UNHINDERED: u64 = 2;
const MINORITY_LIMIT_MAX: u64 = 2 << 20;

/// If more flows wait, they are not just the lane's busiest, and the bound is halved.
const MINORITY_FLOWS_MAX: u64 = 8;

/// The least limit of a flow that does not reach it.
const LIMIT_AT_REST: u64 = 256 << 10;

/// Whatever else holds, a flow queues only what it carries in this time, so that no request runs out of its own.
const STAY_MAX: Duration = Duration::from_secs(2);

/// A drain divides the limit by this.
const DRAIN_DIVISOR: u64 = 16;

/// The usual rate is an average over the first time. A flow that is at its limit forgets it in the second.
const USUAL_LEARNT_IN: Duration = Duration::from_millis(200);
const USUAL_FORGOTTEN_IN: Duration = Duration::from_secs(5);

/// Credit pays for admissions beyond the limit. It comes at so many times the usual rate, and keeps for so
/// long, or for a round.
const CREDIT_IN_USUALS: f64 = 2.0;
const CREDIT_KEEPS: Duration = Duration::from_millis(100);

/// What a flow knows of its surroundings.
#[derive(Clone, Copy, Default)]
pub(super) struct Surroundings {
    /// The time by a clock that all gateways can read.
    pub(super) common_time: Instant,
    /// Whether no other group has used the lane lately.
    pub(super) is_alone: bool,
    /// The bytes in flight of the lane's other flows that are within their limits.
    pub(super) unhindered: u64,
    /// How many of the lane's flows have lately had a request wait.
    pub(super) waiting_flows: u64,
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
    round: Round,
    path: Path,
}

/// It ends when a request that was admitted within it has been served.
#[derive(Default)]
struct Round {
    began: Instant,
    most_in_flight: u64,
    /// Such a round says nothing about the queue.
    is_near_drain: bool,
    /// These are sums over the requests that have been served.
    count: u64,
    bytes: u64,
    latency: u64,
    peer_wait: u64,
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

impl QueueLimit {
    pub(super) fn new() -> QueueLimit {
        let (usual_rate, credit, round, path) = Default::default();
        QueueLimit { limit: LIMIT_AT_REST, usual_rate, credit, round, path }
    }

    pub(super) fn has_room(&self, now: Instant, in_flight: u64) -> bool {
        match self.path.is_draining(now) {
            true => in_flight < self.limit / DRAIN_DIVISOR,
            false => in_flight < self.limit || self.credit > 0,
        }
    }

    pub(super) fn has_room_in_haste(&self, now: Instant, in_flight: u64, shares: u64) -> bool {
        in_flight < shares * self.limit
            && in_flight < self.path.carries_in(micros(STAY_MAX) as f64)
            && !self.path.is_draining(now)
    }

    pub(super) fn is_unhindered(&self) -> bool {
        !self.path.is_full
    }

    pub(super) fn limit(&self) -> u64 {
        self.limit
    }

    /// Notes that `bytes` have been admitted beside those `in_flight`.
    pub(super) fn take(&mut self, now: Instant, in_flight: u64, bytes: u64) {
        if in_flight >= self.limit {
            self.credit = self.credit.saturating_sub(bytes);
        }
        self.round.most_in_flight = self.round.most_in_flight.max(in_flight + bytes);
        self.path.note_admitted(now, in_flight + bytes >= self.limit);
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
        let peer_wait = latency.min(micros(sample.peer_wait));
        self.path.note_served(latency - peer_wait);
        let round = &mut self.round;
        (round.count, round.bytes) = (round.count + 1, round.bytes + sample.bytes);
        (round.latency, round.peer_wait) = (round.latency + latency, round.peer_wait + peer_wait);
        round.is_near_drain |= self.path.is_near_drain(sample.admitted, surroundings.common_time);
        if sample.admitted >= round.began {
            if !round.is_near_drain {
                self.earn_credit(now);
                self.adjust(now, surroundings);
            }
            self.path.follow_periods(now, surroundings.common_time);
            self.round = Round { began: now, most_in_flight: in_flight, ..Round::default() };
        }
    }

    fn earn_credit(&mut self, now: Instant) {
        let span = now.0.saturating_sub(self.round.began.0).max(1);
        let (rate, memory) = match self.round.most_in_flight < self.limit {
            true => (self.round.bytes as f64 / span as f64, USUAL_LEARNT_IN),
            false => (0.0, USUAL_FORGOTTEN_IN),
        };
        let weight = (span as f64 / micros(memory) as f64).min(1.0);
        self.usual_rate += weight * (rate - self.usual_rate);
        let credit_for = |time: u64| (CREDIT_IN_USUALS * self.usual_rate * time as f64) as u64;
        self.credit =
            credit_for(span.max(micros(CREDIT_KEEPS))).min(self.credit + credit_for(span));
    }

    /// Moves the limit half of the way to what the path holds and the allowance.
    fn adjust(&mut self, now: Instant, surroundings: Surroundings) {
        let Surroundings { is_alone, unhindered, waiting_flows, .. } = surroundings;
        let Round { began, most_in_flight, count, bytes, latency, peer_wait, .. } = self.round;
        let (latency, peer_wait) = (latency / count, peer_wait / count);
        let rate = bytes as f64 / latency.max(micros(now.since(began))) as f64;
        let queued = most_in_flight as f64 * (1.0 - self.path.base(peer_wait) / latency as f64);
        let is_full = most_in_flight >= self.limit;
        self.path.note_round(latency, rate, is_full, queued > ALLOWANCE as f64);
        let allowance = if is_alone { ALLOWANCE_ALONE } else { ALLOWANCE };
        let together_max = MINORITY_LIMIT_MAX >> u8::from(waiting_flows > MINORITY_FLOWS_MAX);
        let wanted = (self.path.capacity(peer_wait) + allowance)
            .max((LIMIT_IN_UNHINDERED * unhindered).min(together_max) / waiting_flows.max(1))
            .min(self.path.carries_in((micros(STAY_MAX) + peer_wait) as f64) + ALLOWANCE);
        let least = match is_full {
            false => LIMIT_AT_REST,
            true if self.path.is_empty(latency, peer_wait) => 2 * self.limit,
            true => 0,
        };
        self.limit = self.limit.midpoint(wanted.max(least));
    }
}
