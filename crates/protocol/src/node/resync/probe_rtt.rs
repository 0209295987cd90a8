//! The moments in which every resync stands still, so that each can see the path without them.
//!
//! A node that stopped alone would see the others' queue. So all keep time by a witness's clock,
//! which they know from its heartbeats. Nothing but speed depends on their agreeing.

use std::time::Duration;

use crate::types::time::Instant;

/// In microseconds. The period keeps out of step with heartbeats and with whatever happens each second.
const PERIOD: u64 = 1_010_000;
const LULL: u64 = 30_000;

/// The start of a lull, in which the link's queue empties. Beside live writes at 82% of the link,
/// it is enough for 2 ms of queue.
const DRAIN: u64 = 12_000;

/// A clock that seems this far behind is another one, and no slow heartbeat.
const LAG_MAX: i64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Working,
    Draining,
    Quiet,
}

#[derive(Clone, Copy, Default)]
pub(super) struct ProbeRtt {
    /// How far the witness's clock is ahead of ours. Without one there are no lulls.
    lead: Option<i64>,
}

impl ProbeRtt {
    /// A heartbeat that was slow makes the clock look behind, so that is believed only by degrees.
    pub(super) fn follow(&mut self, now: Instant, witness_time: Option<Instant>) {
        let heard = witness_time.map(|time| time.0.wrapping_sub(now.0) as i64);
        self.lead = heard.map(|heard| match self.lead.unwrap_or(heard).saturating_sub(heard) {
            lag @ 0..LAG_MAX => heard + lag - lag / 32,
            _ => heard,
        });
    }

    /// Microseconds since the last lull began.
    fn position(self, now: Instant) -> Option<u64> {
        Some((now.0 % PERIOD + self.lead?.rem_euclid(PERIOD as i64) as u64) % PERIOD)
    }

    pub(super) fn phase(self, now: Instant) -> Phase {
        match self.position(now) {
            Some(..DRAIN) => Phase::Draining,
            Some(DRAIN..LULL) => Phase::Quiet,
            _ => Phase::Working,
        }
    }

    /// How much of the `span` before `now` was not in the last lull.
    pub(super) fn worked(self, now: Instant, span: Duration) -> Duration {
        let Some(position) = self.position(now) else { return span };
        let [began, ended] = [position, position.saturating_sub(LULL)].map(Duration::from_micros);
        span - (began.min(span) - ended.min(span))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn following(ours: u64, witness: u64) -> ProbeRtt {
        let mut probe_rtt = ProbeRtt::default();
        probe_rtt.follow(Instant(ours), Some(Instant(witness)));
        probe_rtt
    }

    #[test]
    fn nodes_agree_whatever_their_own_clocks_say() {
        for ours in [0, 123_456, 1 << 50] {
            let probe_rtt = following(ours, 7 * PERIOD);
            let phases = [0, DRAIN, LULL, PERIOD].map(|on| probe_rtt.phase(Instant(ours + on)));
            assert_eq!(phases, [Phase::Draining, Phase::Quiet, Phase::Working, Phase::Draining]);
        }
    }

    #[test]
    fn a_slow_heartbeat_hardly_moves_them_but_another_clock_does() {
        let mut probe_rtt = following(0, 7 * PERIOD + DRAIN / 2);
        probe_rtt.follow(Instant(0), Some(Instant(7 * PERIOD - LULL)));
        assert_eq!(probe_rtt.phase(Instant(0)), Phase::Draining);
        probe_rtt.follow(Instant(0), Some(Instant(DRAIN)));
        assert_eq!(probe_rtt.phase(Instant(0)), Phase::Quiet);
        probe_rtt.follow(Instant(0), None);
        assert_eq!(probe_rtt.phase(Instant(0)), Phase::Working);
    }

    #[test]
    fn time_in_a_lull_is_not_worked() {
        let probe_rtt = following(0, 0);
        let worked = |at| probe_rtt.worked(Instant(at), 4 * MS);
        let times = [1000, DRAIN, LULL + 1000, 2 * LULL];
        assert_eq!(times.map(worked), [3 * MS, Duration::ZERO, MS, 4 * MS]);
    }
}
