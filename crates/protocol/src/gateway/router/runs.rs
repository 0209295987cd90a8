//! How much a queue of small requests sends in one turn, even if that fills the window. See `journal/haste.md`.
//!
//! Requests that go together share the cost of visiting their shard, here and at the nodes.

use std::time::Duration;

use crate::gateway::haste;
use crate::window::Window;

/// A window holds so many runs at least, so that a run delays the other queues little on any path.
const RUNS_IN_WINDOW: u64 = 256;
const HASTY_RUNS_IN_WINDOW: u64 = 64;
const RUN_MAX: u64 = 64 << 10;

/// The usual haste is a mean of about so many runs.
const RUNS_REMEMBERED: f64 = 32.0;

#[derive(Default)]
pub(super) struct Runs {
    /// The shares beyond the first. If all queues are old, longer runs would only keep the light ones waiting.
    usual_haste: f64,
}

impl Runs {
    /// The bytes of a run whose first request has `waited` so long.
    pub(super) fn begin(&mut self, window: &Window, waited: Duration) -> u64 {
        let shares = haste::shares(waited) as f64;
        self.usual_haste += (shares - 1.0 - self.usual_haste) / RUNS_REMEMBERED;
        let factor = if window.has_room() { shares / (1.0 + self.usual_haste) } else { 1.0 };
        let run = RUN_MAX.min(window.limit() / RUNS_IN_WINDOW) as f64 * factor.max(1.0);
        (run as u64).min(window.limit() / HASTY_RUNS_IN_WINDOW)
    }
}
