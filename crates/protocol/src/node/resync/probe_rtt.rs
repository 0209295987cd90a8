//! Probe pauses: about once a second every resync stops briefly, so that each can measure its base
//! RTT, as in BBR's ProbeRTT.
//!
//! A node that paused alone would measure the queue of the others. So all nodes time the pauses by
//! a witness's clock, which they learn from its heartbeats. If they disagree, only speed suffers.

use std::time::Duration;

use crate::types::time::Instant;

/// The time from one pause to the next, in microseconds. It is chosen to drift against heartbeats
/// and against anything that happens once a second.
const PERIOD: u64 = 1_010_000;
/// The length of a pause, in microseconds.
const PAUSE: u64 = 30_000;

/// The first part of a pause, in microseconds, in which the link's queue drains. With live writes
/// at 82% of the link, it drains 2 ms of queue.
const DRAIN: u64 = 12_000;

/// If the witness's clock seems to fall behind by this many microseconds, the cause is taken to be
/// a different clock and not a slow heartbeat.
const LAG_MAX: i64 = 1_000_000;

/// Where a moment lies in the cycle of probe pauses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Sending,
    /// The pause has begun, and the link's queue is draining.
    Draining,
    /// The rest of the pause, in which probes measure the base RTT.
    Probing,
}

/// The schedule of probe pauses.
#[derive(Clone, Copy, Default)]
pub(super) struct ProbeRtt {
    /// How far the witness's clock is ahead of ours, in microseconds. Without a witness there are
    /// no pauses.
    clock_offset: Option<i64>,
}

impl ProbeRtt {
    /// Updates the clock offset. A slow heartbeat makes the witness's clock seem behind, so the
    /// offset decreases only gradually.
    pub(super) fn sync_clock(&mut self, now: Instant, witness_time: Option<Instant>) {
        let measured = witness_time.map(|time| time.0.wrapping_sub(now.0) as i64);
        self.clock_offset = measured.map(|measured| {
            match self.clock_offset.unwrap_or(measured).saturating_sub(measured) {
                lag @ 0..LAG_MAX => measured + lag - lag / 32,
                _ => measured,
            }
        });
    }

    /// The microseconds since the last pause began.
    fn position(self, now: Instant) -> Option<u64> {
        Some((now.0 % PERIOD + self.clock_offset?.rem_euclid(PERIOD as i64) as u64) % PERIOD)
    }

    /// The next moment that lies halfway between the starts of two pauses.
    pub(super) fn next_midpoint(self, now: Instant) -> Option<Instant> {
        let since_last = (self.position(now)? + PERIOD / 2) % PERIOD;
        Some(now + Duration::from_micros(PERIOD - since_last))
    }

    pub(super) fn phase(self, now: Instant) -> Phase {
        match self.position(now) {
            Some(..DRAIN) => Phase::Draining,
            Some(DRAIN..PAUSE) => Phase::Probing,
            _ => Phase::Sending,
        }
    }

    /// How much of the `span` before `now` lies outside the last pause.
    pub(super) fn active_time(self, now: Instant, span: Duration) -> Duration {
        let Some(position) = self.position(now) else { return span };
        let [began, ended] = [position, position.saturating_sub(PAUSE)].map(Duration::from_micros);
        span - (began.min(span) - ended.min(span))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn following(ours: u64, witness: u64) -> ProbeRtt {
        let mut probe_rtt = ProbeRtt::default();
        probe_rtt.sync_clock(Instant(ours), Some(Instant(witness)));
        probe_rtt
    }

    #[test]
    fn nodes_agree_whatever_their_own_clocks_say() {
        for ours in [0, 123_456, 1 << 50] {
            let probe_rtt = following(ours, 7 * PERIOD);
            let phases = [0, DRAIN, PAUSE, PERIOD].map(|on| probe_rtt.phase(Instant(ours + on)));
            assert_eq!(phases, [Phase::Draining, Phase::Probing, Phase::Sending, Phase::Draining]);
        }
    }

    #[test]
    fn a_slow_heartbeat_hardly_moves_the_pauses_but_another_clock_does() {
        let mut probe_rtt = following(0, 7 * PERIOD + DRAIN / 2);
        probe_rtt.sync_clock(Instant(0), Some(Instant(7 * PERIOD - PAUSE)));
        assert_eq!(probe_rtt.phase(Instant(0)), Phase::Draining);
        probe_rtt.sync_clock(Instant(0), Some(Instant(DRAIN)));
        assert_eq!(probe_rtt.phase(Instant(0)), Phase::Probing);
        probe_rtt.sync_clock(Instant(0), None);
        assert_eq!(probe_rtt.phase(Instant(0)), Phase::Sending);
    }

    #[test]
    fn time_in_a_pause_is_not_active() {
        let probe_rtt = following(0, 0);
        let active_time = |at| probe_rtt.active_time(Instant(at), 4 * MS);
        let times = [1000, DRAIN, PAUSE + 1000, 2 * PAUSE];
        assert_eq!(times.map(active_time), [3 * MS, Duration::ZERO, MS, 4 * MS]);
    }
}
