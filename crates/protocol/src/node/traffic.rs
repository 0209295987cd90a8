//! Counts the gateways' requests for each volume, at the cost of one hash lookup for each.

use std::collections::hash_map::Entry;

use super::DurableState;
use crate::types::ids::{GroupId, VolumeId};
use crate::types::time::Instant;
use crate::types::traffic::{RequestCounts, TrafficSample};
use crate::util::prefetch::prefetch;
use crate::util::tables::UnorderedMap;
use crate::wire::message::Request;

pub(super) struct TrafficCounter {
    since: Instant,
    /// Only volumes that the node holds get an entry, which bounds the table.
    counts: UnorderedMap<(GroupId, VolumeId), RequestCounts>,
}

impl TrafficCounter {
    pub(super) fn new(now: Instant) -> TrafficCounter {
        TrafficCounter { since: now, counts: UnorderedMap::default() }
    }

    pub(super) fn count(&mut self, state: &DurableState, group: GroupId, request: &Request) {
        let (volume, read) = match request {
            Request::Write { write, .. } => (write.volume, None),
            Request::Read(volume, extent, _)
            | Request::LocalRead(volume, extent, ..)
            | Request::DatedRead(volume, extent, ..) => (*volume, Some(extent)),
            _ => return,
        };
        let is_held =
            || state.replica(group).is_some_and(|it| it.log.volumes().contains_key(&volume));
        let counts = match self.counts.entry((group, volume)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) if is_held() => entry.insert(RequestCounts::default()),
            Entry::Vacant(_) => return,
        };
        if let Request::Write { write, .. } = request {
            counts.writes += u64::from(write.first);
            counts.written_bytes += write.piece.payload();
        } else if let Some(extent) = read {
            counts.reads += 1;
            // The request has not been validated yet, so its length may be anything.
            counts.read_bytes = counts.read_bytes.saturating_add(extent.len);
        }
    }

    #[inline]
    pub(super) fn prefetch(&self, group: GroupId, volume: VolumeId) {
        self.counts.get(&(group, volume)).inspect(|it| prefetch(*it));
    }

    pub(super) fn take(&mut self, now: Instant) -> TrafficSample {
        let volumes = self.counts.drain().map(|((group, volume), it)| (group, volume, it));
        let span = now.since(std::mem::replace(&mut self.since, now));
        TrafficSample { span, volumes: volumes.collect() }
    }
}
