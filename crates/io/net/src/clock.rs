//! The clocks whose readings are passed to the state machines.

use std::time::{SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};
use twinsite_protocol::types::time::{Instant, WallTime};

/// The monotonic time. It keeps counting while the computer is suspended, so a lease also expires
/// during a suspend.
pub fn now() -> Instant {
    let time = clock_gettime(ClockId::Boottime);
    Instant(time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000)
}

pub fn wall_time() -> WallTime {
    let since_1970 = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    WallTime(since_1970.as_millis() as u64)
}
