//! The manager's two kinds of time that outlive a process.
//!
//! Wall-clock time is for display, for the turns of schedules, and for counters that must keep rising
//! even if the catalog is lost. It can be wrong by any amount, so it never suffices to erase anything.
//! That takes [`Counted`] time too.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::time::WallTime;

/// The end of the year 9999, which is the last moment that RFC 3339 can express.
const WALL_TIME_MAX: WallTime = WallTime(253_402_300_799_999);

/// A count of the milliseconds that a catalog's managers have seen pass on their monotonic clocks. It
/// begins at a date, and stands still while no manager runs, so the true date is never earlier.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Counted(pub u64);

impl Counted {
    pub(crate) fn after(self, span: Duration) -> Counted {
        Counted(after(WallTime(self.0), span).0)
    }
}

/// One moment on both clocks. The default says only what holds of every count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub wall: WallTime,
    pub counted: Counted,
}

impl Reading {
    /// The count that is as far from this moment as `date` is.
    pub(crate) fn count_at(self, date: WallTime) -> Counted {
        Counted(self.counted.0.saturating_add(date.0).saturating_sub(self.wall.0))
    }

    pub(crate) fn has_reached(self, end: Reading) -> bool {
        self.wall >= end.wall && self.counted >= end.counted
    }
}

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
