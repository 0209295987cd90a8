//! The node's wall clock. All that it decides is to put off the deletion of what is locked.

use crate::types::time::WallTime;

#[derive(Default)]
pub(in crate::node) struct Calendar {
    /// The last reading, which may be old.
    now: WallTime,
    /// The earliest date for which a deletion waits.
    pub(in crate::node) awaited: Option<WallTime>,
}

impl Calendar {
    /// Whether the lock, if there is one, has ended. If not, its date is awaited.
    pub(in crate::node) fn has_ended(&mut self, lock: Option<WallTime>) -> bool {
        let ahead = lock.filter(|date| *date > self.now);
        self.awaited = self.awaited.into_iter().chain(ahead).min();
        ahead.is_none()
    }

    /// Returns whether the awaited date has come. Whoever still waits must then ask again.
    pub(in crate::node) fn set(&mut self, now: WallTime) -> bool {
        self.now = now;
        self.awaited.take_if(|date| *date <= now).is_some()
    }
}
