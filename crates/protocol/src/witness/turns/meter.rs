//! The bytes that have been copied in about the last second.

use std::time::Duration;

use crate::types::time::Instant;

const SPAN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub(super) struct Meter {
    bytes: u64,
    as_of: Instant,
}

impl Meter {
    pub(super) fn recent(self, now: Instant) -> u64 {
        (self.bytes as f64 * (-now.since(self.as_of).div_duration_f64(SPAN)).exp()) as u64
    }

    pub(super) fn add(&mut self, now: Instant, bytes: u64) {
        *self = Meter { bytes: self.recent(now).saturating_add(bytes), as_of: now };
    }
}
