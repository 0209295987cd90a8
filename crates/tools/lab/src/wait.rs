//! Polls for a condition, with a timeout.

use std::time::{Duration, Instant};

const POLL_INTERVAL_MAX: Duration = Duration::from_millis(20);

/// Returns whether `done` came true in time.
pub(crate) fn until(timeout: Duration, mut done: impl FnMut() -> bool) -> bool {
    let start = Instant::now();
    while !done() {
        if start.elapsed() > timeout {
            return false;
        }
        std::thread::sleep(
            (start.elapsed() / 4).clamp(Duration::from_millis(1), POLL_INTERVAL_MAX),
        );
    }
    true
}
