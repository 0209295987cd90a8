//! The simulation's true time, and a queue of events ordered by it.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::time::Duration;

/// True time since the run began. No process can read it, and no two events share an instant.
pub(crate) type Time = Duration;

/// Later than anything that happens.
pub(crate) const NEVER: Time = Duration::MAX;

pub(crate) const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub(crate) const fn us(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

/// A queue of items in order of time. Items with equal times keep the order in which they were
/// added.
pub(crate) struct EventQueue<T> {
    heap: BinaryHeap<Slot<T>>,
    added: u64,
}

struct Slot<T> {
    key: (Time, u64),
    item: T,
}

impl<T> EventQueue<T> {
    pub(crate) fn add(&mut self, at: Time, item: T) {
        self.added += 1;
        self.heap.push(Slot { key: (at, self.added), item });
    }

    pub(crate) fn next_at(&self) -> Time {
        self.heap.peek().map_or(NEVER, |slot| slot.key.0)
    }

    pub(crate) fn pop(&mut self) -> Option<T> {
        self.heap.pop().map(|slot| slot.item)
    }
}

impl<T> Default for EventQueue<T> {
    fn default() -> Self {
        EventQueue { heap: BinaryHeap::new(), added: 0 }
    }
}

impl<T> Ord for Slot<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.key.cmp(&self.key)
    }
}

impl<T> PartialOrd for Slot<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Slot<T> {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl<T> Eq for Slot<T> {}
