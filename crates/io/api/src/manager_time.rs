//! The manager's wall clock. With it, a lock ends in time even at a node whose own clock is behind.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use twinsite_protocol::types::time::WallTime;

/// Each reply has it, in milliseconds since 1970.
pub const TIME_HEADER: &str = "twinsite-time";

static LAST_HEARD: AtomicU64 = AtomicU64::new(0);

/// The time of the manager's last reply to this process, or else zero.
pub fn manager_time() -> WallTime {
    WallTime(LAST_HEARD.load(SeqCst))
}

pub(super) fn note(headers: &ureq::http::HeaderMap) {
    if let Some(time) = headers.get(TIME_HEADER).and_then(|it| it.to_str().ok()?.parse().ok()) {
        LAST_HEARD.store(time, SeqCst);
    }
}
