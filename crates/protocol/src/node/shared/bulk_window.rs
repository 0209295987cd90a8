//! A delay-based congestion window for a lane's bulk writes. See `journal/two-queues.md`.
//!
//! The link and the disks are first-in, first-out, so a small write waits behind all the bulk that
//! was sent before it. This window admits just enough bulk to keep them busy. The rest waits in the
//! node, where small writes can overtake it.
//!
//! Bulk can queue in two places. Each completed write moves the limit by whichever is further above its target.
//!
//! - **The link** is everyone's, so its [`StandingQueue`] is always kept short. Heartbeats that travel with
//!   the bulk measure it, in this direction alone.
//! - **The shard's lanes and their journals** delay only their own writes. A write's **latency** is its time to
//!   become durable everywhere, less half the time for which its acknowledgement queued. That is kept near
//!   the [`Base`] only while the lane has small writes.
//!
//! A smaller window does not shorten a delay that bulk has not caused, and would only make its requests time
//! out. So bulk keeps a least rate on disks that are slow to sync, and a share beside small writes.

mod base;
mod standing_queue;
#[cfg(test)]
mod tests;

use std::time::Duration;

use self::base::{Base, NOISE_MAX};
use self::standing_queue::StandingQueue;
use crate::connections::queueing::Queueing;
use crate::pace::time_for;
use crate::types::class::BULK_PART;
use crate::types::time::Instant;

/// The standing queue to aim for, and one that is too long to be noise.
const LINK_QUEUE: Duration = Duration::from_micros(700);
const LINK_QUEUE_LONG: Duration = Duration::from_millis(10);

/// The latency to aim for beside small writes, above the base. A quarter of the base is used if that is longer.
const LANE_QUEUE: Duration = Duration::from_micros(700);

/// The same once the lane has logged no small write for [`SMALL_MEMORY`].
const LANE_QUEUE_ALONE: Duration = Duration::from_millis(20);
const SMALL_MEMORY: Duration = Duration::from_millis(200);

const LIMIT_MIN: u64 = 2 * BULK_PART;
const LIMIT_FIRST: u64 = 4 * BULK_PART;
const LIMIT_MAX: u64 = 16 << 20;

/// About one batch of a journal. Without small writes, only the link takes the limit below this.
const LIMIT_BATCH: u64 = 1 << 20;

/// A delay that bulk has not caused counts from this length, if it lasts for a round or is too long to be noise.
const FOREIGN_MIN: Duration = Duration::from_millis(3);

/// The limit then grows quickly until it carries so many bytes a second, beside small writes and without them.
const LEAST_RATE: u64 = 16 << 20;
const LEAST_RATE_ALONE: u64 = 64 << 20;

/// It does so only up to here, which one shard can fill by itself.
const LEAST_RATE_LIMIT: u64 = 5 << 20;

/// Each sync releases a burst, so the link is full only if that may queue for as long as the disks take, up to this.
const BURST_QUEUE_MAX: Duration = Duration::from_millis(50);

/// Only a latency that is at most this far above the heartbeats' round trip is put down to other lanes.
/// On a narrow link, bulk's own queue outlasts a drain too.
const FOREIGN_UNSEEN_MAX: Duration = Duration::from_millis(25);

/// A turn of the lane admits about this many bytes at most. So it stays short, and the far lane works on one part
/// of a window while this one works on the next.
const TURN_BYTES: u64 = 4 * BULK_PART;

/// A window's worth of writes changes the limit by this share of the latency's relative error.
const GAIN: f64 = 0.25;

/// No error counts as larger, so that a few late writes are not taken for a queue. The second
/// bound is for a delay that cannot be noise.
const ERROR_MAX: f64 = 0.4;
const ERROR_MAX_LATE: f64 = 3.0;

/// It also adds so many bytes, which makes the shares of competing lanes converge.
const STEP: f64 = 6144.0;

/// What has been learnt of the link is dropped once no bulk has crossed it for this long.
const LINK_MEMORY: Duration = Duration::from_secs(3);

/// A window that has neither admitted nor completed anything for this long, although the link has delivered
/// everything, admits its limit again, up to [`EXTRA_MAX`]. The bytes in flight may belong to a stalled shard.
const EXTRA_AFTER: Duration = Duration::from_millis(50);
const EXTRA_MAX: u64 = 16 * BULK_PART;

/// Whatever the limit, bulk that waits may send one byte for so many that small writes log. Once its delay is
/// [`LINK_QUEUE_LONG`] it may send as many as they do, since they then have no short latency to lose.
const SMALL_BYTES_PER_BULK: u64 = 4;

/// The limit on the bytes of bulk writes that a lane has admitted and not yet committed.
pub(in crate::node) struct BulkWindow {
    in_flight: u64,
    limit: u64,
    base: Base,
    link_queue: StandingQueue,
    /// The same for the delay that is not the link's.
    disk_delay: StandingQueue,
    taken_in_turn: u64,
    last_small: Instant,
    last_taken: Instant,
    /// When the bytes in flight last reached the limit.
    last_full: Instant,
    last_mirrored: Instant,
    /// The bytes that may still be admitted beyond the limit.
    extra: u64,
    /// The bytes by which bulk is behind its share beside small writes.
    owed: u64,
}

impl BulkWindow {
    pub(super) fn new() -> BulkWindow {
        BulkWindow {
            in_flight: 0,
            limit: LIMIT_FIRST,
            base: Base::new(),
            link_queue: StandingQueue::default(),
            disk_delay: StandingQueue::default(),
            taken_in_turn: 0,
            last_small: Instant(0),
            last_taken: Instant(0),
            last_full: Instant(0),
            last_mirrored: Instant(0),
            extra: 0,
            owed: 0,
        }
    }

    /// Whether another bulk write may be admitted.
    pub(in crate::node) fn has_room(&self, now: Instant) -> bool {
        let has_room = self.in_flight < self.limit_at(now)
            || self.owed >= BULK_PART && self.in_flight < LIMIT_MAX
            || self.extra > 0;
        has_room && !self.has_used_its_turn()
    }

    pub(in crate::node) fn begin_turn(&mut self) {
        self.taken_in_turn = 0;
    }

    pub(in crate::node) fn has_used_its_turn(&self) -> bool {
        self.taken_in_turn >= TURN_BYTES
    }

    pub(super) fn note_small_write(&mut self, now: Instant, bytes: u64, is_bulk_waiting: bool) {
        self.last_small = now;
        let is_late = self.base.latest.saturating_sub(self.base.shortest) > LINK_QUEUE_LONG;
        let share = if is_late { bytes } else { bytes / SMALL_BYTES_PER_BULK };
        self.owed = if is_bulk_waiting { LIMIT_BATCH.min(self.owed + share) } else { 0 };
    }

    pub(in crate::node) fn take(&mut self, now: Instant, bytes: u64) {
        self.extra = self.extra.saturating_sub(bytes);
        self.owed = self.owed.saturating_sub(bytes);
        self.in_flight += bytes;
        self.taken_in_turn += bytes;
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
            && now.since(self.last_taken.max(self.last_mirrored)) >= EXTRA_AFTER;
        self.extra = if is_held_up { self.limit.min(EXTRA_MAX) } else { 0 };
    }

    pub(in crate::node) fn is_empty(&self) -> bool {
        self.in_flight == 0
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
            self.limit = LIMIT_BATCH;
        }
    }

    pub(in crate::node) fn complete(
        &mut self,
        now: Instant,
        bytes: u64,
        sent: Instant,
        Queueing { outbound, inbound, round_trip }: Queueing,
    ) {
        self.cancel(bytes);
        self.last_mirrored = now;
        let took = now.since(sent).max(Duration::from_micros(1));
        self.observe(took);
        // The bounds keep the queue short even if a clock has jumped.
        let latency = took - (inbound / 2).min(took / 4);
        self.base.note_completed(sent, latency);
        let outbound = outbound.min(took);
        let standing = self.link_queue.note(now, sent, outbound);
        let rest = took.saturating_sub(self.base.shortest + outbound + inbound.min(took));
        let lasting = self.disk_delay.note(now, sent, rest);
        // A limit that slow disks have raised may never be reached once they are quick again.
        let is_oversized = self.limit > LIMIT_BATCH && standing > LINK_QUEUE_LONG;
        if (self.last_full >= sent || is_oversized) && !self.base.was_draining(sent) {
            let noise = if self.is_alone(now) { LANE_QUEUE_ALONE } else { NOISE_MAX };
            let disk_delay = if rest > noise { rest } else { lasting };
            // Bulk then waits in its socket too. Heartbeats pass that queue, so it looks like a slow disk.
            let is_link_full =
                standing + round_trip.saturating_sub(self.base.shortest) >= LINK_QUEUE_LONG;
            let awaits_disks = !is_link_full
                && disk_delay > FOREIGN_MIN
                && outbound < disk_delay.min(BURST_QUEUE_MAX);
            let is_starved = (awaits_disks || self.awaits_others(latency, round_trip))
                && self.last_full >= sent
                && self.is_below_least_rate(latency, awaits_disks && self.is_alone(now));
            let error = match is_starved {
                true => ERROR_MAX_LATE,
                false => self.error(now, standing, latency),
            };
            let rate = GAIN * error + STEP / self.limit as f64;
            let limit = self.limit.saturating_add_signed((bytes as f64 * rate) as i64);
            self.limit = limit.clamp(LIMIT_MIN, LIMIT_MAX);
        }
    }

    fn error(&self, now: Instant, standing: Duration, latency: Duration) -> f64 {
        let base = self.base.get();
        let link = error(base + standing, base + LINK_QUEUE, standing > LINK_QUEUE_LONG);
        let lane = |target| match latency > NOISE_MAX {
            // Until a drain has measured the base, any such latency may be noise.
            false if !self.base.is_measured() && self.limit < LIMIT_BATCH / 2 => ERROR_MAX,
            is_beyond_noise => error(latency, target, is_beyond_noise),
        };
        if self.is_alone(now) {
            let lane = lane(self.base.shortest + LANE_QUEUE_ALONE);
            return if self.limit < LIMIT_BATCH { link } else { link.min(lane) };
        }
        // This target covers the link too, so a short queue there must not slow the recovery from late writes.
        let lane = lane(base + LANE_QUEUE.max(base / 4));
        if link < 0.0 { link.min(lane) } else { lane }
    }

    /// Whether most of the delay outlasts a drain, as the queue of another lane's small writes does.
    fn awaits_others(&self, latency: Duration, round_trip: Duration) -> bool {
        let base = self.base.get();
        let foreign = base.saturating_sub(self.base.shortest);
        foreign > FOREIGN_MIN && latency < (base + foreign / 3).min(round_trip + FOREIGN_UNSEEN_MAX)
    }

    fn is_below_least_rate(&self, latency: Duration, delays_nobody: bool) -> bool {
        let rate = if delays_nobody { LEAST_RATE_ALONE } else { LEAST_RATE };
        time_for(self.limit, rate) < latency && self.limit < LEAST_RATE_LIMIT
    }

    fn is_alone(&self, now: Instant) -> bool {
        now.since(self.last_small) >= SMALL_MEMORY
    }

    fn limit_at(&self, now: Instant) -> u64 {
        match self.base.is_draining(now) {
            true if self.base.is_measured() => self.limit / 2,
            // Half of the first limit may still make a queue.
            true => LIMIT_MIN,
            false => self.limit,
        }
    }
}

/// By what share a delay is below its target.
fn error(delay: Duration, target: Duration, is_beyond_noise: bool) -> f64 {
    let worst = if is_beyond_noise { ERROR_MAX_LATE } else { ERROR_MAX };
    (1.0 - delay.div_duration_f64(target)).clamp(-worst, ERROR_MAX)
}
