//! Lets requests gather in their sockets while a lane is busy, so that they go to its node together.
//!
//! A send costs several times what a request does, and so does the node's turn for it.

use std::time::Duration;

use twinsite_protocol::types::time::Instant;

/// The least time between two rounds of a busy lane's sockets that bring requests. It grows with the
/// requests that are running, so a node that falls behind gets fewer and larger batches.
const PERIOD_MIN: Duration = Duration::from_micros(50);
const PERIOD_MAX: Duration = Duration::from_micros(250);
const PERIOD_FOR_EACH: Duration = Duration::from_nanos(500);

/// A lane with so many requests running gets about one in each period.
const BUSY_DEPTH: usize = 32;

#[derive(Default)]
pub(super) struct Rounds {
    next: Option<Instant>,
}

impl Rounds {
    /// Whether the sockets are to be read now.
    pub(super) fn begin(&mut self, now: Instant) -> bool {
        self.next.take_if(|next| *next <= now);
        self.next.is_none()
    }

    /// The round that `began` then has brought requests, and has left none unread.
    pub(super) fn end(&mut self, began: Instant, running: usize) {
        let period = (PERIOD_FOR_EACH * running as u32).clamp(PERIOD_MIN, PERIOD_MAX);
        self.next = (running >= BUSY_DEPTH).then(|| began + period);
    }

    /// When a round that has been put off is due. Nothing wakes the lane for it.
    pub(super) fn due(&self) -> Option<Instant> {
        self.next
    }
}

#[test]
fn only_a_busy_lane_puts_a_round_off_and_only_once() {
    let mut rounds = Rounds::default();
    rounds.end(Instant(0), 1);
    assert!(rounds.begin(Instant(1)));
    rounds.end(Instant(1), BUSY_DEPTH);
    assert!(!rounds.begin(Instant(50)) && rounds.due() == Some(Instant(51)));
    assert!(rounds.begin(Instant(51)) && rounds.due().is_none());
}

#[test]
fn the_period_grows_with_the_backlog_up_to_a_limit() {
    for (running, period) in [(80, 50), (400, 200), (100_000, 250)] {
        let mut rounds = Rounds::default();
        rounds.end(Instant(0), running);
        assert_eq!(rounds.due(), Some(Instant(period)));
    }
}
