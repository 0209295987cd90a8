//! A process's monotonic clock.

use twinsite_protocol::types::time::Instant;

use crate::agenda::Time;
use crate::rng::Rng;

#[derive(Clone, Copy, Default)]
pub(super) struct Clock {
    offset_us: u64,
    /// Microseconds that it counts in a true second.
    rate: u64,
}

impl Clock {
    /// Leases fail at the edges of the allowed drift, so most clocks run there.
    pub(super) fn incarnation(rng: &mut Rng, now: Time) -> Clock {
        let between = rng.within(990_000..=1_010_000);
        let rate = rng.one_of(&[990_000, 1_010_000, between]);
        let reading = if rng.chance(0.3) { 0 } else { rng.within(0..=1u64 << 40) };
        let from_zero = Clock { offset_us: 0, rate }.read(now).0;
        Clock { offset_us: reading.wrapping_sub(from_zero), rate }
    }

    pub(super) fn read(self, now: Time) -> Instant {
        Instant(self.offset_us.wrapping_add(now.as_micros() as u64 * self.rate / 1_000_000))
    }
}
