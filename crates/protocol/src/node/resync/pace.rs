//! When a resync is nearly done, and how it is made to end.

use std::time::Duration;

use crate::time::Instant;

/// Little enough to send while the shard stands still.
const NEAR: u64 = 4 << 20;

/// Live writes wait only for a resync that is moving.
const MOVING: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Pace {
    /// What remained when the present pass began.
    pass_began_with: Option<u64>,
    passes: u32,
    /// Set once a pass fails to halve what remains. Live writes wait while more than this does.
    ceiling: Option<u64>,
    last_staged: Instant,
    near: bool,
}

impl Pace {
    pub(super) fn begin(remaining: u64) -> Pace {
        Pace { pass_began_with: Some(remaining), ..Pace::default() }
    }

    pub(super) fn end_pass(&mut self, remaining: u64) {
        self.passes = self.passes.saturating_add(1);
        let began_with = self.pass_began_with.replace(remaining).unwrap_or(u64::MAX);
        if remaining > NEAR.max(began_with / 2) {
            self.ceiling.get_or_insert(remaining);
        }
    }

    /// A quarter of what is copied lowers the ceiling, and the rest makes room for live writes.
    pub(super) fn note_staged(&mut self, now: Instant, bytes: u64) {
        self.last_staged = now;
        self.ceiling = self.ceiling.map(|ceiling| ceiling.saturating_sub(bytes / 4).max(NEAR / 2));
    }

    /// Until when live writes have to wait, if they do.
    pub(super) fn holds_writes_until(&self, remaining: u64) -> Option<Instant> {
        self.ceiling.filter(|ceiling| remaining > *ceiling).map(|_| self.last_staged + MOVING)
    }

    pub(super) fn update(&mut self, remaining: u64, comparing: bool) {
        let limit = if self.near { 4 * NEAR } else { NEAR };
        self.near = self.passes > 0 && !comparing && remaining <= limit;
    }

    pub(super) fn is_near(&self) -> bool {
        self.near
    }
}
