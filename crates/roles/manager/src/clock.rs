//! Wall-clock time, for display and for counters that must keep rising even if the catalog is lost.

use std::time::{Duration, SystemTime};

use twinsite_protocol::types::time::WallTime;

/// The end of the year 9999, which is the last moment that RFC 3339 can express.
const WALL_TIME_MAX: WallTime = WallTime(253_402_300_799_999);

pub(crate) fn wall_time() -> WallTime {
    wall_time_of(SystemTime::now())
}

pub(crate) fn wall_time_of(time: SystemTime) -> WallTime {
    WallTime(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
}

pub(crate) fn after(time: WallTime, span: Duration) -> WallTime {
    WallTime(time.0.saturating_add(span.as_millis().try_into().unwrap_or(u64::MAX)))
}

pub(crate) fn rfc3339(time: WallTime) -> String {
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(time.min(WALL_TIME_MAX).0);
    humantime::format_rfc3339_millis(time).to_string()
}
