//! How long a request may wait for admission before it is failed without being sent.
//!
//! Under sustained overload, every request is admitted just before its timeout. If that leaves too
//! little time to finish, the link is spent on requests that all fail. A flow in which this happens
//! therefore uses a shorter timeout for a while, so that the requests that it admits can finish.

use std::time::Duration;

use crate::types::deadlines::{ADMISSION_DEADLINE, SEND_DEADLINE};
use crate::types::time::Instant;

/// The longest wait for admission under overload, which applies for [`SHORT_FOR`].
const SHORT: Duration = ADMISSION_DEADLINE.checked_div(2).unwrap();
const SHORT_FOR: Duration = Duration::from_secs(10);

/// One flow's timeout for admission.
#[derive(Clone, Copy, Default)]
pub(super) struct QueueTimeout {
    short_until: Option<Instant>,
}

impl QueueTimeout {
    pub(super) fn has_expired(&self, now: Instant, since: Instant) -> bool {
        let short = self.short_until.is_some_and(|until| now < until);
        now.since(since) > if short { SHORT } else { ADMISSION_DEADLINE }
    }

    /// Records that a request has been answered, which arrived at `since` and got its permit at
    /// `admitted`.
    pub(super) fn learn(&mut self, now: Instant, since: Instant, admitted: Instant) {
        if now.since(since) >= SEND_DEADLINE && admitted.since(since) > SHORT {
            self.short_until = Some(now + SHORT_FOR);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_late_admission_shortens_the_timeout_and_only_for_a_while() {
        let (start, mut queue_timeout) = (Instant(0), QueueTimeout::default());
        let at = |seconds| start + Duration::from_secs(seconds);
        queue_timeout.learn(at(9), at(0), at(1));
        queue_timeout.learn(at(9), at(1), at(8));
        assert!(
            !queue_timeout.has_expired(at(10), at(3)) && queue_timeout.has_expired(at(10), at(1))
        );
        queue_timeout.learn(at(10), at(1), at(8));
        assert!(
            queue_timeout.has_expired(at(11), at(6)) && !queue_timeout.has_expired(at(11), at(8))
        );
        assert!(!queue_timeout.has_expired(at(21), at(14)));
    }
}
