//! How the time in which a host is promised an answer is divided.
//!
//! A deadline counts from a request's arrival. A fault that begins at that moment must be noticed and
//! left behind, and the queue that it has caused must be cleared, before the first of them.

use std::time::Duration;

use super::time::{DISK_TIMEOUT, LEASE};

/// Every request is answered within this time.
const ANSWER_TIME: Duration = Duration::from_secs(10);

/// An unanswered request fails. The rest is for its write to expire, and for the error to reach the host.
pub const DEADLINE: Duration = ANSWER_TIME.saturating_sub(Duration::from_millis(800));

/// No part of a request is sent later. The rest is for the last part to commit.
pub const SEND_DEADLINE: Duration = DEADLINE.saturating_sub(Duration::from_millis(500));

/// No request is admitted later. The rest is about twice the delay that a flow's limit aims for.
pub const ADMISSION_DEADLINE: Duration = SEND_DEADLINE.saturating_sub(Duration::from_millis(700));

/// By then a fault has been left behind. The rest is for the sound copies to clear the queue.
pub const OUTAGE_MAX: Duration = ADMISSION_DEADLINE.saturating_sub(Duration::from_secs(2));

/// By then a disk or a path that holds requests up has been found to have failed.
pub const DETECTION_MAX: Duration = OUTAGE_MAX.saturating_sub(ARBITRATION);

/// From then until the others serve without it.
const ARBITRATION: Duration = Duration::from_secs(2);

/// Whether each of these times is at most as long as the next.
pub(crate) const fn are_in_order(times: &[Duration]) -> bool {
    match times {
        [first, rest @ ..] if !rest.is_empty() => {
            first.as_micros() <= rest[0].as_micros() && are_in_order(rest)
        }
        _ => true,
    }
}

const _: () = assert!(are_in_order(&[LEASE.saturating_mul(2), ARBITRATION]));
const _: () = assert!(are_in_order(&[
    DISK_TIMEOUT,
    DETECTION_MAX,
    OUTAGE_MAX,
    ADMISSION_DEADLINE,
    SEND_DEADLINE,
    DEADLINE,
    ANSWER_TIME,
]));
