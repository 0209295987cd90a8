//! A semaphore that limits how many shards a node freezes at once.
//!
//! If thousands of groups are frozen together, each stays frozen for the work of all. Admitting a
//! few at a time takes as long in total, but freezes each only briefly.

use std::collections::BTreeSet;

use crate::types::ids::GroupId;
use crate::util::ready_queue::ReadyQueue;

const FROZEN_MAX: usize = 128;

/// The groups that are frozen on this node, and those that wait to be.
#[derive(Default)]
pub(in crate::node) struct QuiesceLimiter {
    frozen: BTreeSet<GroupId>,
    waiting: ReadyQueue<GroupId>,
}

impl QuiesceLimiter {
    /// Returns whether the group may freeze. If it may not, it is queued for
    /// [`Self::take_waiting`].
    pub(super) fn try_acquire(&mut self, group: GroupId) -> bool {
        if self.frozen.len() < FROZEN_MAX {
            self.frozen.insert(group);
        }
        let acquired = self.frozen.contains(&group);
        if !acquired {
            self.waiting.push(group);
        }
        acquired
    }

    pub(super) fn is_idle(&self) -> bool {
        self.frozen.is_empty() && self.waiting.is_empty()
    }

    pub(super) fn release(&mut self, group: GroupId) {
        self.frozen.remove(&group);
    }

    /// Dequeues as many waiting groups as could freeze now. The caller wakes them.
    pub(in crate::node) fn take_waiting(&mut self) -> Vec<GroupId> {
        std::iter::from_fn(|| self.waiting.pop()).take(FROZEN_MAX - self.frozen.len()).collect()
    }
}
