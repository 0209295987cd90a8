//! Enforces the operator's limits, by giving each request the time at which it may go on.
//!
//! A request waits only until those before it have been paid for, so one of any size passes. A
//! `bucket` orders them so that connections get about equal shares, on whichever lanes they are.
//!
//! A limit must slow a host down and never fail it, however long its queue. So a request's deadline
//! does not run while a limit `holds` its volume back.

mod bucket;
mod holds;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use self::bucket::{Bucket, Payer};
use self::holds::Holds;
use crate::gateway::VolumeAddress;
use crate::gateway::interface::ConnectionId;
use crate::types::ids::{GroupId, VolumeId};
use crate::types::limit::{IoLimit, VolumeLimits};
use crate::types::time::Instant;
use crate::util::tables::Map;

/// After this long, a request from before the last hold is overdue anyway.
const HOLD_MEMORY: Duration = Duration::from_secs(10);

/// The limit on writes lasts this long after it was last repeated.
const WRITE_LIMIT_LIFE: Duration = Duration::from_secs(2);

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

/// The limit on each volume's writes that gives resync its share of the link.
struct WriteLimit {
    limit: IoLimit,
    until: Instant,
    buckets: Map<VolumeId, Bucket>,
}

/// One lane's limited volumes, and their requests that wait. Without limits, all its tables are empty.
pub(super) struct RateLimits<T> {
    groups: GroupBuckets,
    volumes: Map<VolumeId, Limited>,
    writes: Option<WriteLimit>,
    /// They outlast the limit, as the host's queue does.
    holds: Map<VolumeId, Holds>,
    /// Those of them that the limit on writes has held back.
    slowed: Map<VolumeId, ()>,
    waiting: BTreeMap<(Instant, ConnectionId), (VolumeId, T)>,
}

impl<T> Default for RateLimits<T> {
    fn default() -> RateLimits<T> {
        RateLimits::new(GroupBuckets::default())
    }
}

impl<T> RateLimits<T> {
    pub(super) fn new(groups: GroupBuckets) -> RateLimits<T> {
        let (volumes, holds, slowed, waiting) = Default::default();
        RateLimits { groups, volumes, writes: None, holds, slowed, waiting }
    }

    /// Replaces all limits. The requests that wait for one that has changed are looked at again at once.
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
                self.holds.entry(volume).or_default().cut_short(now);
            }
            self.waiting.insert((start, connection), (volume, item));
        }
        drop(before);
        groups.retain(|_, bucket| Arc::strong_count(bucket) > 1);
    }

    pub(super) fn limit_writes(&mut self, now: Instant, rate: NonZeroU64) {
        let limit = IoLimit { bytes_per_second: Some(rate), ..IoLimit::default() };
        let buckets = self.writes.take().map(|it| it.buckets).unwrap_or_default();
        self.writes = Some(WriteLimit { limit, until: now + WRITE_LIMIT_LIFE, buckets });
    }

    /// Whether the volume has a limit of its own or of its group, or that on writes has lately held it back.
    pub(super) fn has(&self, volume: VolumeId) -> bool {
        self.volumes.contains_key(&volume)
            || self.writes.is_some() && self.holds.contains_key(&volume)
    }

    fn each_bucket(&mut self, volume: VolumeId, writes: bool, mut change: impl FnMut(&mut Bucket)) {
        if let Some(Limited { own, group, .. }) = self.volumes.get_mut(&volume) {
            change(own);
            group.iter().for_each(|it| change(&mut lock(it)));
        }
        if let Some(WriteLimit { limit, buckets, .. }) = self.writes.as_mut().filter(|_| writes) {
            let bucket = buckets.entry(volume).or_default();
            bucket.adjust(*limit);
            change(bucket);
        }
    }

    /// Charges for a request, and returns until when it must wait at least, if it must.
    pub(super) fn charge(
        &mut self,
        now: Instant,
        payer: Payer,
        bytes: u64,
        writes: bool,
    ) -> Option<Instant> {
        self.each_bucket(payer.0, writes, |it| it.charge(now, payer, bytes));
        self.turn(now, payer)
    }

    /// A read follows its connection's last write, which has had its turn.
    fn turn(&mut self, now: Instant, payer: Payer) -> Option<Instant> {
        let mut turn = now;
        self.each_bucket(payer.0, true, |it| turn = turn.max(it.turn(now, payer)));
        (turn > now).then_some(turn)
    }

    pub(super) fn refund(&mut self, payer: Payer, bytes: u64, writes: bool) {
        self.each_bucket(payer.0, writes, |it| it.refund(payer, bytes));
    }

    pub(super) fn hold(&mut self, now: Instant, until: Instant, (volume, who): Payer, item: T) {
        self.holds.entry(volume).or_default().add(now, until);
        self.slowed.extend(self.writes.as_ref().map(|_| (volume, ())));
        self.waiting.insert((until, who), (volume, item));
    }

    /// What hosts have queued under the limit on writes may take the link minutes, and delays other volumes too.
    /// So a volume that is admitted late under that limit counts as held back, until it has caught up.
    pub(super) fn note_admitted(&mut self, now: Instant, volume: VolumeId, since: Instant) {
        if (self.writes.is_some() || self.slowed.contains_key(&volume))
            && holds::is_late(now, since)
        {
            self.slowed.insert(volume, ());
            self.holds.entry(volume).or_default().prolong(now);
        }
    }

    pub(super) fn leave(&mut self, connection: ConnectionId) {
        self.waiting.retain(|(_, it), _| *it != connection);
    }

    /// The next request whose turn has come, or any if the limits `are_suspended`.
    pub(super) fn pop_due(&mut self, now: Instant, are_suspended: bool) -> Option<T> {
        loop {
            let first = self.waiting.first_entry().filter(|it| are_suspended || it.key().0 <= now);
            let ((until, who), (volume, item)) = first?.remove_entry();
            self.holds.entry(volume).or_default().add(until.min(now), now);
            match self.turn(now, (volume, who)).filter(|_| !are_suspended) {
                Some(later) => self.hold(now, later, (volume, who), item),
                None => return Some(item),
            }
        }
    }

    /// The time from which the deadline of a request runs that has waited `since`.
    pub(super) fn excuse(&self, now: Instant, volume: VolumeId, since: Instant) -> Instant {
        self.holds.get(&volume).map_or(since, |it| it.excuse(now, since))
    }

    pub(super) fn tick(&mut self, now: Instant) {
        if self.writes.take_if(|it| now >= it.until).is_some() {
            for ((_, connection), (volume, item)) in std::mem::take(&mut self.waiting) {
                self.holds.entry(volume).or_default().cut_short(now);
                self.waiting.insert((now, connection), (volume, item));
            }
        }
        self.holds.retain(|_, it| now < it.end() + HOLD_MEMORY);
        self.slowed.retain(|volume, ()| self.holds.contains_key(volume));
    }
}
