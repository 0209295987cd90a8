//! Schedules for snapshots.

use std::fmt;
use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Name;

/// When a schedule takes snapshots, and how many it keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ScheduleRule {
    /// The periods are counted from the start of 1970 in UTC, so a day's begins at midnight.
    pub every_seconds: u64,
    /// How far into each period the groups begin to take their turns.
    #[serde(default)]
    pub offset_seconds: u64,
    pub keep: u16,
    /// How long each snapshot is locked for.
    #[serde(default)]
    pub lock_seconds: u64,
    /// Whether its snapshots are deleted early, the oldest first, while a node has no space free.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub gives_way: bool,
}

impl fmt::Display for ScheduleRule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let span = |seconds| humantime::format_duration(Duration::from_secs(seconds));
        write!(f, "every {}", span(self.every_seconds))?;
        if self.offset_seconds > 0 {
            write!(f, ", offset {}", span(self.offset_seconds))?;
        }
        write!(f, ", keep {}", self.keep)?;
        if self.lock_seconds > 0 {
            write!(f, ", lock for {}", span(self.lock_seconds))?;
        }
        if self.gives_way {
            write!(f, ", gives way")?;
        }
        Ok(())
    }
}

/// A request to set, change or remove a schedule.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[schemars(extend("required" = ["name", "rule"]))]
pub struct SetSchedule {
    pub name: Name,
    /// Null removes the schedule, and leaves its snapshots.
    #[serde(deserialize_with = "Option::deserialize")]
    pub rule: Option<ScheduleRule>,
}

/// One schedule of one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ScheduleView {
    pub name: Name,
    pub group: Name,
    pub rule: ScheduleRule,
    /// How many of its snapshots there are.
    pub snapshots: usize,
    /// When the next is due.
    pub next: String,
    /// Whether that was more than five minutes ago.
    pub late: bool,
}
