//! A queue that holds each item at most once.

use std::collections::VecDeque;
use std::hash::Hash;

use rustc_hash::FxHashSet;

/// A first-in, first-out queue that ignores an item that it already holds.
pub(crate) struct ReadyQueue<T> {
    order: VecDeque<T>,
    queued: FxHashSet<T>,
}

impl<T> Default for ReadyQueue<T> {
    fn default() -> ReadyQueue<T> {
        ReadyQueue { order: VecDeque::new(), queued: FxHashSet::default() }
    }
}

impl<T: Copy + Eq + Hash> ReadyQueue<T> {
    pub(crate) fn push(&mut self, item: T) {
        if self.order.back() != Some(&item) && self.queued.insert(item) {
            self.order.push_back(item);
        }
    }

    pub(crate) fn extend(&mut self, items: impl Iterator<Item = T>) {
        items.for_each(|item| self.push(item));
    }

    pub(crate) fn contains(&self, item: T) -> bool {
        self.queued.contains(&item)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub(crate) fn pop(&mut self) -> Option<T> {
        let item = self.order.pop_front()?;
        self.queued.remove(&item);
        Some(item)
    }
}
