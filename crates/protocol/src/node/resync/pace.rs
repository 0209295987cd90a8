//! When a resync is nearly done, and how it is made to end.

use std::time::Duration;

use crate::time::Instant;

/// Live writes wait only for a resync that is moving.
const MOVING: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Pace {
    /// Little enough to send while the shard stands still.
    little: u64,
    /// What remained when the present pass began.
    pass_began_with: u64,
    passes: u32,
    /// Set once a pass fails to halve what remains. Live writes wait while more than this does.
    ceiling: Option<u64>,
    last_staged: Instant,
    near: bool,
}

impl Pace {
    pub(super) fn begin(remaining: u64, little: u64) -> Pace {
        Pace { little, pass_began_with: remaining, ..Pace::default() }
    }

    pub(super) fn end_pass(&mut self, remaining: u64) {
        self.passes = self.passes.saturating_add(1);
        let began_with = std::mem::replace(&mut self.pass_began_with, remaining);
        if remaining > self.little.max(began_with / 2) {
            self.ceiling.get_or_insert(remaining);
        }
    }

    /// A quarter of what is copied lowers the ceiling, and the rest makes room for live writes.
    pub(super) fn note_staged(&mut self, now: Instant, bytes: u64) {
        self.last_staged = now;
        self.ceiling = self.ceiling.map(|it| it.saturating_sub(bytes / 4).max(self.little / 2));
    }

    pub(super) fn is_pressing(&self) -> bool {
        self.ceiling.is_some()
    }

    /// The operator has slowed the resync, which live writes must not pay for.
    pub(super) fn relent(&mut self) {
        self.ceiling = None;
    }

    /// Until when live writes have to wait, if they do.
    pub(super) fn holds_writes_until(&self, remaining: u64) -> Option<Instant> {
        self.ceiling.filter(|ceiling| remaining > *ceiling).map(|_| self.last_staged + MOVING)
    }

    pub(super) fn update(&mut self, remaining: u64, little: u64, comparing: bool) {
        self.little = little;
        // Once the witness has been told, it takes more to call it off.
        let limit = if self.near { (4 * little).max(4 << 20) } else { little };
        self.near = self.passes > 0 && !comparing && remaining <= limit;
    }

    pub(super) fn is_near(&self) -> bool {
        self.near
    }
}
