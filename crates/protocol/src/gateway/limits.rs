//! Enforces operators' limits, by giving each request the earliest time at which it may start.
//!
//! The time is set when the request arrives, so reads and writes of all sizes and shards get the
//! limited rate in their order of arrival.

use std::num::NonZeroU64;

use rustc_hash::FxHashMap;

use super::{LimitScope, VolumeAddress};
use crate::flow::tuning::{BURST, START_DEADLINE};
use crate::flow::{IoLimit, TokenBucket};
use crate::types::time::Instant;

/// The volumes and groups that have a limit, each with its buckets for requests and for bytes.
#[derive(Default)]
pub(super) struct Limits(FxHashMap<LimitScope, (IoLimit, [TokenBucket; 2])>);

impl Limits {
    pub(super) fn set(&mut self, scope: LimitScope, limit: IoLimit) {
        if limit.is_unlimited() {
            self.0.remove(&scope);
        } else if self.0.get(&scope).is_none_or(|(known, _)| *known != limit) {
            self.0.insert(scope, (limit, Default::default()));
        }
    }

    /// Returns when a request may start, or the time at which to fail it if that would be too late.
    pub(super) fn reserve(
        &mut self,
        now: Instant,
        arrived: Instant,
        address: VolumeAddress,
        payload: u64,
    ) -> Result<Instant, Instant> {
        if self.0.is_empty() {
            return Ok(now);
        }
        let scopes = [LimitScope::Volume(address.volume), LimitScope::Group(address.group)];
        let mut limited = self.0.get_disjoint_mut(scopes.each_ref());
        let mut start = now;
        for (limit, buckets) in limited.iter_mut().flatten() {
            let rates = [limit.requests_per_second, limit.bytes_per_second];
            for (bucket, rate) in buckets.iter_mut().zip(rates) {
                let wait = bucket.refill(now, rate.map(NonZeroU64::get), BURST);
                start = start.max(now + wait.min(2 * START_DEADLINE));
            }
        }
        // The margin lets the tick that finds the request ready come before its deadline.
        let latest = now.max(arrived + (START_DEADLINE - BURST));
        if start > latest {
            return Err(latest);
        }
        for (_, [requests, bytes]) in limited.into_iter().flatten() {
            requests.take(1);
            bytes.take(payload as i64);
        }
        Ok(start)
    }
}
