//! Times the log's muster, and has the sequencer end it.
//!
//! Only the time in which the copy serves counts, since no answer can be logged at any other.

use std::time::Duration;

use crate::node::shared::Cx;
use crate::node::view::OpenView;
use crate::types::fence::MUSTER;
use crate::types::position::Index;
use crate::types::time::{Instant, LEASE, TICK};

/// No more of the time between two looks counts, since the node may have been paused.
const STEP_MAX: Duration = TICK.saturating_mul(4);

#[derive(Clone, Copy)]
struct Wait {
    loss: Index,
    waited: Duration,
    looked_at: Instant,
    /// When its end may next be logged. A change of view may drop the entry.
    log_at: Instant,
}

#[derive(Default)]
pub(super) struct MusterTimer(Option<Wait>);

impl MusterTimer {
    pub(super) fn advance(&mut self, cx: &mut Cx, view: &mut OpenView, may_serve: bool) {
        let open = cx.durable.log.open_muster();
        self.0.take_if(|it| Some(it.loss) != open);
        let Some(loss) = open else { return };
        let begun = Wait { loss, waited: Duration::ZERO, looked_at: cx.now, log_at: cx.now };
        let wait = self.0.get_or_insert(begun);
        let step = cx.now.since(std::mem::replace(&mut wait.looked_at, cx.now)).min(STEP_MAX);
        if may_serve {
            wait.waited += step;
            if cx.now >= wait.log_at
                && wait.waited >= MUSTER
                && wait.waited >= cx.durable.log.length_of_muster()
            {
                wait.log_at = cx.now + LEASE;
                view.log_end_of_muster(cx, loss);
            }
        }
        cx.wake_at(cx.now + TICK);
    }
}
