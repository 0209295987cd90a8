//! Enforces the operator's limits, by giving each request the time at which it may go on.
//!
//! A request waits only until those before it have been paid for, so one of any size passes. A
//! connection announces one request at a time, so connections take turns, on whichever lanes they are.
//!
//! A limit must slow a host down and never fail it, however long its queue. So a request's deadline
//! does not run while a limit holds its volume back.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use crate::gateway::VolumeAddress;
use crate::gateway::interface::ConnectionId;
use crate::types::ids::{GroupId, VolumeId};
use crate::types::limit::{IoLimit, VolumeLimits};
use crate::types::time::Instant;
use crate::util::tables::Map;

/// How much unused time may be saved up. It is several ticks, since only a tick is sure to end a wait.
const BURST: Duration = Duration::from_millis(100);

/// A request that has been held back still counts as this old, so the host of a write is checked
/// as after any other wait.
const AGE_KEPT: Duration = Duration::from_secs(1);

/// After this long, a request from before the last hold is overdue anyway.
const HOLD_MEMORY: Duration = Duration::from_secs(10);

/// One limit's account.
#[derive(Default)]
struct Bucket {
    limit: IoLimit,
    /// Until when the requests and the bytes so far take, in nanoseconds.
    paid_at: [u64; 2],
}

impl Bucket {
    /// A debt was run up at the old rate, so a new limit begins without it.
    fn set(&mut self, limit: IoLimit) {
        if self.limit != limit {
            *self = Bucket { limit, ..Bucket::default() };
        }
    }

    fn prices(&self, bytes: u64) -> [u64; 2] {
        [(1, self.limit.requests_per_second), (bytes, self.limit.bytes_per_second)]
            .map(|(units, rate)| rate.map_or(0, |rate| units.saturating_mul(1_000_000_000) / rate))
    }

    /// Returns when the request may go on.
    fn charge(&mut self, now: Instant, bytes: u64) -> Instant {
        let start = Instant(self.paid_at[0].max(self.paid_at[1]) / 1000);
        for (price, paid_at) in self.prices(bytes).into_iter().zip(&mut self.paid_at) {
            *paid_at = (now.before(BURST).0 * 1000).max(*paid_at).saturating_add(price);
        }
        start
    }

    fn refund(&mut self, bytes: u64) {
        for (price, paid_at) in self.prices(bytes).into_iter().zip(&mut self.paid_at) {
            *paid_at = paid_at.saturating_sub(price);
        }
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("a panic ends the process")
}

/// The buckets of the groups that have a limit, which a process's lanes share. Clones share them.
#[derive(Clone, Default)]
pub(in crate::gateway) struct GroupBuckets(Arc<Mutex<Map<GroupId, Arc<Mutex<Bucket>>>>>);

struct Limited {
    limits: VolumeLimits,
    own: Bucket,
    group: Option<Arc<Mutex<Bucket>>>,
}

/// One lane's limited volumes, and their requests that wait. Without limits, all its tables are empty.
pub(super) struct RateLimits<T> {
    groups: GroupBuckets,
    volumes: Map<VolumeId, Limited>,
    /// Until when a limit has last held each volume back. It outlasts the limit, as the host's queue does.
    held_until: Map<VolumeId, Instant>,
    waiting: BTreeMap<(Instant, ConnectionId), (VolumeId, T)>,
}

impl<T> Default for RateLimits<T> {
    fn default() -> RateLimits<T> {
        RateLimits::new(GroupBuckets::default())
    }
}

impl<T> RateLimits<T> {
    pub(super) fn new(groups: GroupBuckets) -> RateLimits<T> {
        let (volumes, held_until, waiting) = Default::default();
        RateLimits { groups, volumes, held_until, waiting }
    }

    /// Replaces all limits. The requests that wait for one that has changed are due at once.
    pub(super) fn set(&mut self, now: Instant, limited: Vec<(VolumeAddress, VolumeLimits)>) {
        let (mut before, mut groups) = (std::mem::take(&mut self.volumes), lock(&self.groups.0));
        for (address, limits) in limited {
            let own = before.get_mut(&address.volume).map(|it| std::mem::take(&mut it.own));
            let mut own = own.unwrap_or_default();
            own.set(limits.own);
            let group = (!limits.group.is_unlimited())
                .then(|| groups.entry(address.group).or_default().clone())
                .inspect(|bucket| lock(bucket).set(limits.group));
            self.volumes.insert(address.volume, Limited { limits, own, group });
        }
        for ((mut start, connection), (volume, item)) in std::mem::take(&mut self.waiting) {
            let limits = |table: &Map<VolumeId, Limited>| table.get(&volume).map(|it| it.limits);
            if limits(&before) != limits(&self.volumes) {
                start = now;
                self.held_until.insert(volume, now);
            }
            self.waiting.insert((start, connection), (volume, item));
        }
        drop(before);
        groups.retain(|_, bucket| Arc::strong_count(bucket) > 1);
    }

    pub(super) fn has(&self, volume: VolumeId) -> bool {
        self.volumes.contains_key(&volume)
    }

    /// Charges for a request, and returns until when it must wait, if it must.
    pub(super) fn charge(&mut self, now: Instant, volume: VolumeId, bytes: u64) -> Option<Instant> {
        let Limited { own, group, .. } = self.volumes.get_mut(&volume)?;
        let of_group = group.as_ref().map_or(now, |it| lock(it).charge(now, bytes));
        Some(own.charge(now, bytes).max(of_group)).filter(|start| *start > now)
    }

    pub(super) fn refund(&mut self, volume: VolumeId, bytes: u64) {
        if let Some(Limited { own, group, .. }) = self.volumes.get_mut(&volume) {
            own.refund(bytes);
            group.iter().for_each(|it| lock(it).refund(bytes));
        }
    }

    pub(super) fn hold(&mut self, until: Instant, who: ConnectionId, volume: VolumeId, item: T) {
        let held_until = self.held_until.entry(volume).or_default();
        *held_until = until.max(*held_until);
        self.waiting.insert((until, who), (volume, item));
    }

    pub(super) fn leave(&mut self, connection: ConnectionId) {
        self.waiting.retain(|(_, it), _| *it != connection);
    }

    pub(super) fn pop_due(&mut self, by: Instant) -> Option<T> {
        Some(self.waiting.first_entry().filter(|it| it.key().0 <= by)?.remove().1)
    }

    /// The time from which the deadline of a request runs that has waited `since`.
    pub(super) fn excuse(&self, now: Instant, volume: VolumeId, since: Instant) -> Instant {
        let held_until = self.held_until.get(&volume);
        held_until.map_or(since, |until| now.min(*until).before(AGE_KEPT).max(since))
    }

    pub(super) fn tick(&mut self, now: Instant) {
        self.held_until.retain(|_, until| now < *until + HOLD_MEMORY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "more than the hold"]
    fn known_issue_a_short_hold_excuses_the_outage_before_it() {
        let (mut limits, volume) = (RateLimits::default(), VolumeId(0));
        let at = |millis: u64| Instant(millis * 1000);
        // The request has waited for 3 s when the limit holds its volume back for 20 ms.
        limits.hold(at(20_020), ConnectionId(0), volume, ());
        assert!(limits.excuse(at(25_000), volume, at(17_000)) <= at(17_020), "more than the hold");
    }
}
