//! True time, and the things that are due to happen in it.

use std::cmp::Reverse;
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

/// Items in order of time, and among equals in the order added.
pub(crate) struct Agenda<T> {
    /// Each key is the time in nanoseconds, then the count of items added, then the place in `items`.
    /// One number is much quicker to sort than its three parts.
    heap: BinaryHeap<Reverse<u128>>,
    items: Vec<Option<T>>,
    free: Vec<u32>,
    added: u32,
}

impl<T> Agenda<T> {
    pub(crate) fn add(&mut self, at: Time, item: T) {
        self.added = self.added.checked_add(1).expect("a run has far fewer events");
        let place = self.free.pop().unwrap_or_else(|| {
            self.items.push(None);
            self.items.len() as u32 - 1
        });
        self.items[place as usize] = Some(item);
        let nanos = at.as_nanos().min(u64::MAX.into());
        self.heap.push(Reverse(nanos << 64 | u128::from(self.added) << 32 | u128::from(place)));
    }

    pub(crate) fn next_at(&self) -> Time {
        self.heap.peek().map_or(NEVER, |Reverse(key)| Time::from_nanos((key >> 64) as u64))
    }

    pub(crate) fn pop(&mut self) -> Option<T> {
        let place = self.heap.pop()?.0 as u32;
        self.free.push(place);
        self.items[place as usize].take()
    }
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Agenda { heap: BinaryHeap::new(), items: Vec::new(), free: Vec::new(), added: 0 }
    }
}
