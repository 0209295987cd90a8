//! Waiting for things that give no notice.

use std::time::{Duration, Instant};

const LONGEST_NAP: Duration = Duration::from_millis(20);

/// Returns whether `done` came true in time.
pub(crate) fn until(patience: Duration, mut done: impl FnMut() -> bool) -> bool {
    let start = Instant::now();
    while !done() {
        if start.elapsed() > patience {
            return false;
        }
        std::thread::sleep((start.elapsed() / 4).clamp(Duration::from_millis(1), LONGEST_NAP));
    }
    true
}
