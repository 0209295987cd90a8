//! Limits a flow's bytes in flight to its rate times a delay. Requests beyond the limit stay in their
//! sockets, which slows their hosts down.
//!
//! For most flows that delay is the path's own: see [`QueueLimit`]. Bulk writes queue at the leader, where
//! they are overtaken, so theirs only has to be short enough for an answer within ten seconds.

use std::time::Duration;

use super::queue_limit::{QueueLimit, Sample, Surroundings};
use crate::pace::SYNC_MAX;
use crate::types::time::Instant;

/// The delay for bulk writes. A flow can suddenly become 25 times slower before a request times out.
const BULK_DELAY: Duration = Duration::from_millis(300);

/// The same for a flow that misses that even at the minimum limit, as on a slow disk.
const SLOW_BULK_DELAY: Duration = Duration::from_secs(2);

/// A write waits for the sync that is under way, and then for its own. With the time of a third, the limit can grow
/// on any disk that stays in, until it fills a node's window.
const SYNCS: Duration = SYNC_MAX.saturating_mul(3);
const SYNCS_LIMIT_MAX: u64 = 8 << 20;

/// The limit of bulk writes, in bytes, before the flow's first answer. It never falls below [`BULK_LIMIT_MIN`].
const BULK_LIMIT_FIRST: u64 = 256 << 10;
const BULK_LIMIT_MIN: u64 = 32 << 10;

/// One flow's bytes in flight (`held`), its total of `completed` bytes, and their limit.
pub(super) struct InflightLimit {
    held: u64,
    completed: u64,
    rule: Rule,
}

#[allow(clippy::large_enum_variant, reason = "most flows have the large one")]
enum Rule {
    ShortQueue(QueueLimit),
    BulkWrites { limit: u64, delay: Duration },
}

/// When a request was admitted, and how many bytes its flow had completed by then.
#[derive(Clone, Copy)]
pub(super) struct AdmissionStamp {
    pub(super) at: Instant,
    completed: u64,
    /// Whether the limit was at its minimum, in which case a long delay was not caused by queueing.
    at_min_limit: bool,
    /// How long it then waited for a lease check, a recorder or the gateway's disk, which is not queueing.
    pub(super) peer_wait: Duration,
}

impl InflightLimit {
    pub(super) fn new(is_of_bulk_writes: bool) -> InflightLimit {
        let rule = match is_of_bulk_writes {
            true => Rule::BulkWrites { limit: BULK_LIMIT_FIRST, delay: BULK_DELAY },
            false => Rule::ShortQueue(QueueLimit::new()),
        };
        InflightLimit { held: 0, completed: 0, rule }
    }

    fn limit(&self) -> u64 {
        match &self.rule {
            Rule::ShortQueue(it) => it.limit(),
            Rule::BulkWrites { limit, .. } => *limit,
        }
    }

    pub(super) fn has_room(&self, now: Instant) -> bool {
        match &self.rule {
            Rule::ShortQueue(it) => it.has_room(now, self.held),
            Rule::BulkWrites { limit, .. } => self.held < *limit,
        }
    }

    /// The same for a flow that gets several `shares`. The limit of bulk writes is no share of anything.
    pub(super) fn has_room_in_haste(&self, now: Instant, shares: u64) -> bool {
        matches!(&self.rule, Rule::ShortQueue(it) if it.has_room_in_haste(now, self.held, shares))
    }

    /// Bulk writes never count, since they delay nobody.
    pub(super) fn is_unhindered(&self) -> bool {
        matches!(&self.rule, Rule::ShortQueue(it) if it.is_unhindered())
    }

    pub(super) fn is_filled_by(&self, bytes: u64) -> bool {
        bytes >= self.limit()
    }

    pub(super) fn take(&mut self, now: Instant, bytes: u64) -> AdmissionStamp {
        if let Rule::ShortQueue(it) = &mut self.rule {
            it.take(now, self.held, bytes);
        }
        self.held += bytes;
        AdmissionStamp {
            at: now,
            completed: self.completed,
            at_min_limit: self.limit() == BULK_LIMIT_MIN,
            peer_wait: Duration::ZERO,
        }
    }

    /// Stops counting a request that waits for its host, which says nothing about the flow's throughput.
    pub(super) fn set_aside(&mut self, bytes: u64) {
        self.held -= bytes;
    }

    pub(super) fn take_back(&mut self, bytes: u64) {
        self.held += bytes;
    }

    /// Completes a request and recomputes the limit. There are `surroundings` only if it was served.
    pub(super) fn release(
        &mut self,
        now: Instant,
        surroundings: Option<Surroundings>,
        bytes: u64,
        admitted: AdmissionStamp,
    ) {
        let (took, peer_wait) = (now.since(admitted.at), admitted.peer_wait);
        self.completed += bytes;
        match (&mut self.rule, surroundings) {
            (Rule::ShortQueue(_), None) => {}
            (Rule::ShortQueue(it), Some(surroundings)) => {
                let sample = Sample { bytes, admitted: admitted.at, peer_wait };
                it.learn(now, sample, self.held, surroundings);
            }
            (Rule::BulkWrites { limit, delay }, _) => {
                if took < BULK_DELAY + peer_wait {
                    *delay = BULK_DELAY;
                } else if admitted.at_min_limit {
                    *delay = SLOW_BULK_DELAY;
                }
                // All that was completed meanwhile counts, so a request that overtook others does not
                // inflate the rate.
                let carried = (self.completed - admitted.completed) as f64;
                let fitting = carried * (*delay + peer_wait).div_duration_f64(took);
                // With one write at a time, the link is idle while each commits and the next is read.
                let for_two = if bytes >= BULK_LIMIT_FIRST && fitting as u64 >= bytes / 2 {
                    bytes + 1
                } else {
                    0
                };
                let for_syncs =
                    SYNCS_LIMIT_MAX.min((carried * SYNCS.div_duration_f64(took)) as u64);
                *limit = BULK_LIMIT_MIN.max(fitting as u64).max(for_two).max(for_syncs);
            }
        }
        self.held -= bytes;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const REQUEST: u64 = 4096;

    /// Flows that always have more requests share one queue for 30 s. It answers a request every `gap(now)`,
    /// and none before `trip` has passed. Returns its answers in the second half, and the longest stay.
    fn flood(flows: usize, trip: Duration, gap: fn(Duration) -> Duration) -> (u64, Duration) {
        let mut limits: Vec<InflightLimit> =
            (0..flows).map(|_| InflightLimit::new(false)).collect();
        let (start, mut queue) = (Instant(0), VecDeque::new());
        let (mut now, mut answered, mut longest) = (start, 0, Duration::ZERO);
        while now.since(start) < Duration::from_secs(30) {
            // A socket gives up a few at a time.
            for (flow, inflight_limit) in limits.iter_mut().enumerate() {
                if inflight_limit.has_room(now) {
                    queue.push_back((flow, inflight_limit.take(now, REQUEST)));
                }
            }
            now = now + gap(now.since(start));
            if let Some((flow, stamp)) = queue.pop_front_if(|(_, stamp)| stamp.at + trip <= now) {
                limits[flow].release(
                    now,
                    Some(Surroundings { common_time: now, ..Default::default() }),
                    REQUEST,
                    stamp,
                );
                answered += u64::from(now.since(start).as_secs() >= 15);
                longest = longest.max(now.since(stamp.at));
            }
        }
        (answered, longest)
    }

    #[test]
    fn no_request_runs_out_of_time_when_the_pace_halves() {
        let gap = |now: Duration| Duration::from_micros(if now.as_secs() < 10 { 250 } else { 500 });
        for flows in [2, 10, 50] {
            let (answered, longest) = flood(flows, Duration::from_millis(2), gap);
            assert!(
                answered > 29_900 && longest < 3 * SLOW_BULK_DELAY,
                "{flows}: {answered}, {longest:?}"
            );
        }
    }

    #[test]
    fn a_wait_for_a_distant_witness_does_not_hold_the_limit_down() {
        const MIB: u64 = 1 << 20;
        let peer_wait = Duration::from_millis(320);
        let (mut inflight_limit, mut now) = (InflightLimit::new(true), Instant(0));
        for _ in 0..8 {
            let mut stamps = Vec::new();
            while inflight_limit.has_room(now) {
                stamps.push(inflight_limit.take(now, MIB));
            }
            now = now + peer_wait + Duration::from_millis(5);
            for stamp in stamps {
                inflight_limit.release(
                    now,
                    Some(Surroundings { common_time: now, ..Default::default() }),
                    MIB,
                    AdmissionStamp { peer_wait, ..stamp },
                );
            }
        }
        assert!(inflight_limit.completed > 96 * MIB, "{}", inflight_limit.completed);
    }

    #[test]
    fn a_large_write_is_admitted_beside_another_unless_each_takes_long() {
        for (millis, is_admitted) in [(400, true), (1000, false)] {
            let (mut inflight_limit, now) = (InflightLimit::new(true), Instant(millis * 1000));
            let stamp = inflight_limit.take(Instant(0), 8 << 20);
            inflight_limit.release(now, None, 8 << 20, stamp);
            inflight_limit.take(now, 8 << 20);
            assert_eq!(inflight_limit.has_room(now), is_admitted);
        }
    }

    #[test]
    fn bulk_grows_to_a_nodes_window_although_each_write_waits_for_two_slow_syncs() {
        let (mut inflight_limit, mut now) = (InflightLimit::new(true), Instant(0));
        for _ in 0..6 {
            let admit = || inflight_limit.has_room(now).then(|| inflight_limit.take(now, 1 << 20));
            let stamps = Vec::from_iter(std::iter::from_fn(admit));
            now = now + 2 * SYNC_MAX;
            stamps.into_iter().for_each(|it| inflight_limit.release(now, None, 1 << 20, it));
        }
        assert_eq!(inflight_limit.limit(), 8 << 20);
    }

    #[test]
    fn a_slow_disk_is_still_kept_busy() {
        let (answered, _) = flood(1, Duration::from_secs(1), |_| Duration::from_millis(1));
        assert!(answered > 14_900, "{answered}");
    }
}
