//! A process's monotonic clock.

use twinsite_protocol::types::time::{Instant, LEASE};

use crate::agenda::Time;
use crate::rng::Rng;

#[derive(Clone, Copy, Default)]
pub(super) struct Clock {
    offset_us: u64,
    /// Microseconds that it counts in a true second.
    rate: u64,
    stopped_at: Option<Time>,
    /// Until it shows this, a lease from before it last stopped may seem to run.
    misleads_until: Option<Instant>,
}

impl Clock {
    /// Leases fail at the edges of the allowed drift, so most clocks run there.
    pub(super) fn incarnation(rng: &mut Rng, now: Time) -> Clock {
        let between = rng.within(990_000..=1_010_000);
        let rate = rng.one_of(&[990_000, 1_010_000, between]);
        let reading = if rng.chance(0.3) { 0 } else { rng.within(0..=1u64 << 40) };
        let from_zero = Clock { rate, ..Clock::default() }.read(now).0;
        Clock { offset_us: reading.wrapping_sub(from_zero), rate, ..Clock::default() }
    }

    pub(super) fn stop(&mut self, now: Time) {
        self.stopped_at.get_or_insert(now);
        self.misleads_until = Some(self.read(now) + LEASE);
    }

    /// It goes on from where it stood.
    pub(super) fn resume(&mut self, now: Time) {
        let stood = self.read(now);
        self.stopped_at = None;
        self.offset_us = self.offset_us.wrapping_sub(self.read(now).0.wrapping_sub(stood.0));
    }

    /// The time for which to ask a node's status. A node whose clock has stood still cannot know that
    /// its leases are over, so they are taken to be. Its answers to hosts are judged as they are.
    pub(super) fn read_for_status(self, now: Time) -> Instant {
        let reading = self.read(now);
        if self.misleads_until.is_some_and(|it| reading <= it) {
            reading + 2 * LEASE
        } else {
            reading
        }
    }

    pub(super) fn read(self, now: Time) -> Instant {
        let now = self.stopped_at.unwrap_or(now);
        Instant(self.offset_us.wrapping_add(now.as_micros() as u64 * self.rate / 1_000_000))
    }
}
