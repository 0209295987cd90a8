//! The limits that operators set: on a volume's or a group's requests, and on resync.

use std::num::NonZeroU64;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::types::time::Instant;

/// A limit on the requests that a volume or a group may make through each gateway. Reads and writes
/// count together.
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

    /// Changes the rates that are given. A rate of zero removes that limit.
    pub fn set(&mut self, requests_per_second: Option<u64>, bytes_per_second: Option<u64>) {
        self.requests_per_second =
            requests_per_second.map_or(self.requests_per_second, NonZeroU64::new);
        self.bytes_per_second = bytes_per_second.map_or(self.bytes_per_second, NonZeroU64::new);
    }
}

/// A token bucket that may go into debt, so that a request of any size passes in the end.
#[derive(Default)]
pub(crate) struct TokenBucket {
    tokens: f64,
    as_of: Instant,
}

impl TokenBucket {
    /// Adds `rate` tokens for each second since the last call, up to those of `depth`. Returns how
    /// long it will take to pay off the debt. Without a rate there is no debt.
    pub(crate) fn refill(&mut self, now: Instant, rate: Option<u64>, depth: Duration) -> Duration {
        let passed = now.since(std::mem::replace(&mut self.as_of, now));
        let Some(rate) = rate.map(|rate| rate as f64) else {
            self.tokens = 0.0;
            return Duration::ZERO;
        };
        self.tokens = (self.tokens + rate * passed.as_secs_f64()).min(rate * depth.as_secs_f64());
        match self.tokens > 0.0 {
            true => Duration::ZERO,
            false => Duration::try_from_secs_f64(-self.tokens / rate).unwrap_or(Duration::MAX),
        }
    }

    /// Takes tokens, or gives them back if the number is negative.
    pub(crate) fn take(&mut self, tokens: i64) {
        self.tokens -= tokens as f64;
    }
}
