//! How long a request may wait for its turn before it is failed unsent.
//!
//! In an overload that lasts, every request is let in at the last moment. If that is too late for
//! it to finish, the link is spent on requests that all fail. So a line in which that has happened
//! gives up on its requests sooner for a while, and those that it lets in have time.

use std::time::{Duration, Instant};

use twinsite_protocol::gateway::SEND_DEADLINE;

/// It leaves a request twice the time in which its ration should be cleared.
const NORMAL: Duration = Duration::from_secs(8);

const SHORT: Duration = Duration::from_secs(4);
const SHORT_FOR: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default)]
pub(super) struct QueueTimeout {
    short_until: Option<Instant>,
}

impl QueueTimeout {
    pub(super) fn has_expired(&self, now: Instant, since: Instant) -> bool {
        let short = self.short_until.is_some_and(|until| now < until);
        now - since > if short { SHORT } else { NORMAL }
    }

    /// A request that came at `since`, and was let in at `admitted`, has been answered.
    pub(super) fn learn(&mut self, now: Instant, since: Instant, admitted: Instant) {
        if now - since >= SEND_DEADLINE && admitted - since > SHORT {
            self.short_until = Some(now + SHORT_FOR);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_request_that_was_let_in_too_late_shortens_it_and_only_for_a_while() {
        let (start, mut queue_timeout) = (Instant::now(), QueueTimeout::default());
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
