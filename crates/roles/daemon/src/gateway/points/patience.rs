//! Limits how long writes wait for the gateway's own disk, whose failure must not stop them.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// A wait of this length is always allowed.
pub(super) const FREE_WAIT: Duration = Duration::from_millis(10);

/// Longer waits use up a credit of at most this much. A save may wait twice, for the sync and then for
/// the write, and the two together must end well within a lease.
pub(super) const CREDIT_MAX: Duration = Duration::from_millis(200);

/// The credit grows by one part in so many of the time that passes.
const REFILL_DIVISOR: u32 = 10;

const WARNING_PERIOD: Duration = Duration::from_secs(60);

/// Waits for one step of each save: for the write, or for the sync.
pub(super) struct Patience {
    /// The number of the last save that has taken the step.
    done: watch::Receiver<u64>,
    /// The last save that took too long. None is waited for until that one has taken the step.
    overdue: u64,
    credit: Duration,
    refilled_at: Instant,
    warning: &'static str,
    next_warning: Instant,
}

impl Patience {
    pub(super) fn new(done: watch::Receiver<u64>, warning: &'static str) -> Patience {
        let now = Instant::now();
        Patience {
            done,
            overdue: 0,
            credit: CREDIT_MAX,
            refilled_at: now,
            warning,
            next_warning: now,
        }
    }

    /// Returns whether `save` has taken the step in time.
    pub(super) async fn wait_for(&mut self, save: u64) -> bool {
        let began = Instant::now();
        let refill = (began - std::mem::replace(&mut self.refilled_at, began)) / REFILL_DIVISOR;
        self.credit = CREDIT_MAX.min(self.credit + refill);
        if *self.done.borrow() >= self.overdue {
            let _ = timeout(FREE_WAIT + self.credit, self.done.wait_for(|it| *it >= save)).await;
            self.credit = self.credit.saturating_sub(began.elapsed().saturating_sub(FREE_WAIT));
            self.overdue = save;
        }
        let is_done = *self.done.borrow() >= save;
        if !is_done && began >= self.next_warning {
            self.next_warning = began + WARNING_PERIOD;
            tracing::warn!("{}", self.warning);
        }
        is_done
    }

    #[cfg(test)]
    pub(super) async fn until_done(&mut self, save: u64) {
        self.done.wait_for(|it| *it >= save).await.expect("the thread runs");
    }
}
