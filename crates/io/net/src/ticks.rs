//! Says when a state machine is due a tick, and wakes its event loop for that.

use std::io;
use std::task::Context;

use twinsite_protocol::types::time::{Instant, TICK};

use crate::alarm::Alarm;
use crate::clock;

/// The runtime's timers would not do: a long one wakes the thread twice, and so does one that is put off.
#[derive(Default)]
pub(crate) struct Ticks {
    due: Instant,
    alarm: Alarm,
    rings_at: Instant,
}

impl Ticks {
    pub(crate) fn take_if_due(&mut self, rests_until: Instant) -> bool {
        let now = clock::now();
        let is_due = now >= self.due.max(rests_until);
        if is_due {
            self.due = now + TICK;
        }
        is_due
    }

    /// The next alarm will be one of the current runtime.
    pub(crate) fn forget_alarm(&mut self) {
        *self = Ticks { due: self.due, ..Ticks::default() };
    }

    /// Wakes `cx` for the next tick, but not before the machine's rest ends.
    pub(crate) fn wake(&mut self, cx: &mut Context<'_>, rests_until: Instant) -> io::Result<()> {
        let at = self.due.max(rests_until);
        if at != self.rings_at {
            self.alarm.set(cx, at.since(clock::now()))?;
            self.rings_at = at;
        }
        Ok(())
    }
}
