//! The limits that an operator sets on hosts' requests.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

/// The most that a volume or a group may do through each gateway. Reads and writes count together.
/// Null is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct IoLimit {
    pub requests_per_second: Option<NonZeroU64>,
    pub bytes_per_second: Option<NonZeroU64>,
}

impl IoLimit {
    pub fn is_unlimited(&self) -> bool {
        *self == IoLimit::default()
    }
}

/// The two limits that a volume's requests must meet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeLimits {
    pub own: IoLimit,
    /// It is shared with the group's other volumes.
    pub group: IoLimit,
}

impl VolumeLimits {
    pub fn is_unlimited(&self) -> bool {
        *self == VolumeLimits::default()
    }
}
