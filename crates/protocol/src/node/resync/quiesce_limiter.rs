//! Keeps the number of shards that stand still at once small.
//!
//! When thousands of groups are admitted together, each waits for all the others' work. A few at a
//! time, they take as long in all, but each is frozen only briefly.

use std::collections::BTreeSet;

use crate::types::ids::GroupId;
use crate::util::ready_queue::ReadyQueue;

const FROZEN_MAX: usize = 128;

#[derive(Default)]
pub(in crate::node) struct QuiesceLimiter {
    frozen: BTreeSet<GroupId>,
    waiting: ReadyQueue<GroupId>,
}

impl QuiesceLimiter {
    /// Whether the group may freeze. If not, it is called when it might.
    pub(super) fn enter(&mut self, group: GroupId) -> bool {
        if self.frozen.len() < FROZEN_MAX {
            self.frozen.insert(group);
        }
        let entered = self.frozen.contains(&group);
        if !entered {
            self.waiting.push(group);
        }
        entered
    }

    pub(super) fn leave(&mut self, group: GroupId) {
        self.frozen.remove(&group);
    }

    /// As many waiting groups as there is room for.
    pub(in crate::node) fn call(&mut self) -> Vec<GroupId> {
        std::iter::from_fn(|| self.waiting.pop()).take(FROZEN_MAX - self.frozen.len()).collect()
    }
}
