//! Limits how long writes wait for the gateway's own disk, whose failure must not stop them.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// A wait of this length is always allowed.
pub(super) const FREE_WAIT: Duration = Duration::from_millis(10);

/// Longer waits use up a credit of at most this much. A save may wait twice, for the sync and then for
/// the write, and the two together must end well within a lease.
pub(super) const CREDIT_MAX: Duration = Duration::from_millis(200);

/// The credit grows by one part in so many of the time that passes.
const REFILL_DIVISOR: u32 = 10;

const WARNING_PERIOD: Duration = Duration::from_secs(60);

/// Waits for one step of each save: for the write, or for the sync.
#[derive(Clone)]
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

    /// Waits for a step that `began` then, unless it takes too long.
    pub(super) async fn spend_on<T>(
        &mut self,
        step: impl Future<Output = T>,
        began: Instant,
    ) -> Option<T> {
        let now = Instant::now();
        let refill = (now - std::mem::replace(&mut self.refilled_at, now)) / REFILL_DIVISOR;
        self.credit = CREDIT_MAX.min(self.credit + refill);
        let free_until = now.max(began + FREE_WAIT);
        let outcome = timeout_at(free_until + self.credit, step).await;
        self.credit = self.credit.saturating_sub(free_until.elapsed());
        outcome.ok()
    }

    /// Nothing more is waited for until `save` has taken the step.
    pub(super) fn give_up(&mut self, save: u64) {
        self.overdue = save;
    }

    pub(super) fn done(&self) -> u64 {
        *self.done.borrow()
    }

    /// Returns whether `save` has taken the step in time.
    pub(super) async fn wait_for(&mut self, save: u64, began: Instant) -> bool {
        if self.done() >= self.overdue {
            self.spend_on(self.done.clone().wait_for(|it| *it >= save), began).await;
            self.give_up(save);
        }
        let is_done = self.done() >= save;
        if !is_done && began >= self.next_warning {
            self.next_warning = began + WARNING_PERIOD;
            tracing::warn!("{}", self.warning);
        }
        is_done
    }

    pub(super) async fn until_done(&mut self, save: u64) {
        self.done.wait_for(|it| *it >= save).await.expect("the thread runs");
    }
}
