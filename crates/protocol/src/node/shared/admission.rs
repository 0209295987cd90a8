//! Admission control for the writes of all a node's replicas.

use super::bulk_window::BulkWindow;
use crate::types::class::Class;
use crate::types::ids::GroupId;
use crate::types::time::Instant;
use crate::util::ready_queue::ReadyQueue;
use crate::window::Window;

/// The limits on the bytes that a node has admitted and not yet committed, and the replicas that
/// wait to admit more.
pub(in crate::node) struct WriteAdmission {
    pub(in crate::node) small: Window,
    pub(in crate::node) bulk: BulkWindow,
    /// The bytes that have left those windows, and have yet to commit.
    pub(in crate::node) unrecorded: u64,
    /// The groups that have writes to admit, indexed by [`Class`].
    pub(in crate::node) waiting: [ReadyQueue<GroupId>; 2],
}

impl WriteAdmission {
    pub(super) fn new() -> WriteAdmission {
        WriteAdmission {
            small: Window::for_requests(),
            bulk: BulkWindow::new(),
            unrecorded: 0,
            waiting: Default::default(),
        }
    }

    pub(in crate::node) fn has_room_for_bulk(&self, now: Instant) -> bool {
        self.bulk.has_room(now, self.small.in_flight())
    }

    /// Dequeues the next group that waits for a window with room. Small writes go first.
    pub(in crate::node) fn next_turn(&mut self, now: Instant) -> Option<(GroupId, Class)> {
        let room = [self.small.has_room(), self.has_room_for_bulk(now)];
        let mut open = Class::BOTH.into_iter().filter(|class| room[*class]);
        open.find_map(|class| Some((self.waiting[class].pop()?, class)))
    }
}
