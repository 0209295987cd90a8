//! A delay-based congestion window for a lane's bulk writes. See `journal/one-way-delay.md`.
//!
//! The link and the disks are first-in, first-out, so a small write waits behind all the bulk that
//! was sent before it. This window admits just enough bulk to keep them busy. The rest waits in the
//! node, where small writes can overtake it.
//!
//! A write's **latency** is its time to become durable everywhere, less half the time for which its
//! acknowledgement queued. So the direction with the longer queue is the one that backs off. Each write
//! moves the limit so as to bring the latency to a target, which lies a little above the [`Base`].

mod base;
#[cfg(test)]
mod tests;

use std::time::Duration;

use self::base::{Base, NOISE_MAX};
use crate::types::class::BULK_PART;
use crate::types::time::Instant;

/// The queueing delay to aim for. A quarter of the base is used if that is longer.
const QUEUE: Duration = Duration::from_micros(700);

const LIMIT_MIN: u64 = 2 * BULK_PART;
const LIMIT_MAX: u64 = 16 << 20;

/// The least limit until a drain has measured the base. Before that, any latency up to [`NOISE_MAX`] may be noise.
const LIMIT_FIRST: u64 = 16 * BULK_PART;

/// A window's worth of writes changes the limit by this share of the latency's relative error.
const GAIN: f64 = 0.25;

/// No error counts as larger, so that a few late writes are not taken for a queue. The second
/// bound is for a latency beyond [`NOISE_MAX`].
const ERROR_MAX: f64 = 0.4;
const ERROR_MAX_LATE: f64 = 3.0;

/// It also adds so many bytes, which makes the shares of competing lanes converge.
const STEP: f64 = 6144.0;

/// The limit, in bytes, once no bulk has crossed the link for [`LINK_MEMORY`].
const LIMIT_LOCAL: u64 = 1 << 20;
const LINK_MEMORY: Duration = Duration::from_secs(3);

/// A window that has admitted nothing for this long, although the link has delivered everything, admits
/// [`EXTRA_BYTES`] beyond its limit. The bytes in flight may belong to a stalled shard, or wait for a slow disk
/// whose syncs take no longer with more data.
const EXTRA_AFTER: Duration = Duration::from_millis(50);
const EXTRA_BYTES: u64 = 16 * BULK_PART;

/// While bulk takes longer than this, it may have as many bytes in flight as small writes have. Those
/// then cause the queue themselves, and backing off would starve bulk.
const LATE: Duration = Duration::from_millis(20);

/// The limit on the bytes of bulk writes that a lane has admitted and not yet committed.
pub(in crate::node) struct BulkWindow {
    in_flight: u64,
    limit: u64,
    base: Base,
    last_taken: Instant,
    /// When the bytes in flight last reached the limit.
    last_full: Instant,
    last_mirrored: Instant,
    /// The bytes that may still be admitted beyond the limit.
    extra: u64,
}

impl BulkWindow {
    pub(super) fn new() -> BulkWindow {
        BulkWindow {
            in_flight: 0,
            limit: LIMIT_FIRST,
            base: Base::new(),
            last_taken: Instant(0),
            last_full: Instant(0),
            last_mirrored: Instant(0),
            extra: 0,
        }
    }

    /// Whether another bulk write may be admitted. `small` is the bytes of small writes in flight.
    pub(in crate::node) fn has_room(&self, now: Instant, small: u64) -> bool {
        self.in_flight < self.limit_at(now)
            || self.base.latest > LATE && self.in_flight < small
            || self.extra > 0
    }

    pub(in crate::node) fn take(&mut self, now: Instant, bytes: u64) {
        self.extra = self.extra.saturating_sub(bytes);
        self.in_flight += bytes;
        self.last_taken = now;
        self.base.note_sent(now);
        if self.in_flight >= self.limit {
            self.last_full = now;
        }
    }

    /// Releases bytes without taking a latency sample.
    pub(in crate::node) fn cancel(&mut self, bytes: u64) {
        self.in_flight = self.in_flight.checked_sub(bytes).expect("more bytes released than taken");
    }

    /// `next_drain` is the time that all lanes have in common for it, if they have one. `is_delivered` tells
    /// whether all that was sent by a given time has left the link.
    pub(in crate::node) fn tick(
        &mut self,
        now: Instant,
        next_drain: Option<Instant>,
        is_delivered: impl FnOnce(Instant) -> bool,
    ) {
        self.base.tick(now, next_drain);
        let is_held_up = (self.limit_at(now)..2 * LIMIT_MAX).contains(&self.in_flight)
            && is_delivered(self.last_taken)
            && now.since(self.last_taken) >= EXTRA_AFTER;
        self.extra = if is_held_up { EXTRA_BYTES } else { 0 };
    }

    /// Notes a small write's latency, which shows the base before any bulk has been sent.
    pub(in crate::node) fn observe(&mut self, took: Duration) {
        self.base.observe(took);
    }

    /// Completes bulk that did not cross the link. Its latency is ignored, since mirrored writes
    /// could never reach such a base. If no mirrored bulk has completed for a while, the limit that
    /// was learnt for the link is dropped.
    pub(in crate::node) fn complete_local(&mut self, now: Instant, bytes: u64) {
        self.cancel(bytes);
        if now.since(self.last_mirrored) > LINK_MEMORY {
            self.limit = LIMIT_LOCAL;
        }
    }

    /// Completes a write whose acknowledgement queued for `inbound_delay`.
    pub(in crate::node) fn complete(
        &mut self,
        now: Instant,
        bytes: u64,
        sent: Instant,
        inbound_delay: Duration,
    ) {
        self.cancel(bytes);
        self.last_mirrored = now;
        let took = now.since(sent).max(Duration::from_micros(1));
        self.observe(took);
        // The bound keeps the queue short even if a clock has jumped.
        let latency = took - (inbound_delay / 2).min(took / 4);
        self.base.note_completed(sent, latency);
        if self.last_full >= sent && !self.base.was_draining(sent) {
            let error = 1.0 - latency.div_duration_f64(self.base.get() + self.queue());
            let worst = if latency > NOISE_MAX { -ERROR_MAX_LATE } else { -ERROR_MAX };
            let rate = GAIN * error.clamp(worst, ERROR_MAX) + STEP / self.limit as f64;
            let limit = self.limit.saturating_add_signed((bytes as f64 * rate) as i64);
            let least = if self.base.is_measured() || latency > NOISE_MAX {
                LIMIT_MIN
            } else {
                LIMIT_FIRST
            };
            self.limit = limit.clamp(least, LIMIT_MAX);
        }
    }

    fn limit_at(&self, now: Instant) -> u64 {
        match self.base.is_draining(now) {
            true if self.base.is_measured() => self.limit / 2,
            // Half of the first limit may still make a queue.
            true => LIMIT_MIN,
            false => self.limit,
        }
    }

    fn queue(&self) -> Duration {
        QUEUE.max(self.base.get() / 4)
    }
}
