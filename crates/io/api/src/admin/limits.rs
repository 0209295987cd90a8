//! Limits on the requests and bytes a second of a volume or a group.

use std::num::NonZeroU64;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::limit::IoLimit;

use crate::words::size;

/// The lowest limit on bytes a second. Below it, one large request would hold its volume up for minutes.
pub const BANDWIDTH_LIMIT_MIN: u64 = 1 << 20;

/// A request to change a limit, which applies at each gateway. It must name a rate. One that is left
/// out stays as it is, and zero removes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SetLimit {
    pub requests_per_second: Option<u64>,
    /// At least 1048576, or zero.
    pub bytes_per_second: Option<u64>,
}

impl SetLimit {
    pub fn apply_to(self, limit: &mut IoLimit) {
        let IoLimit { requests_per_second: requests, bytes_per_second: bytes } = limit;
        *requests = self.requests_per_second.map_or(*requests, NonZeroU64::new);
        *bytes = self.bytes_per_second.map_or(*bytes, NonZeroU64::new);
    }

    /// Such as "500 IOPS and any bandwidth". It is empty if no rate is named.
    pub fn describe(self) -> String {
        let requests = self.requests_per_second.map(|rate| match rate {
            0 => "any IOPS".to_owned(),
            _ => format!("{rate} IOPS"),
        });
        let bytes = self.bytes_per_second.map(|rate| match rate {
            0 => "any bandwidth".to_owned(),
            _ => format!("{}/s", size(rate)),
        });
        Vec::from_iter(requests.into_iter().chain(bytes)).join(" and ")
    }
}

impl From<IoLimit> for SetLimit {
    fn from(IoLimit { requests_per_second, bytes_per_second }: IoLimit) -> SetLimit {
        SetLimit {
            requests_per_second: requests_per_second.map(NonZeroU64::get),
            bytes_per_second: bytes_per_second.map(NonZeroU64::get),
        }
    }
}
