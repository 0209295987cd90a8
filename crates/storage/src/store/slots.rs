//! Hands out room in the data files, one span at a time.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::ranges::Ranges;

/// Room for one span. It takes space only where it has been written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Slot(pub(super) u64);

/// A slot that is given up stays out of use until no checkpoint on disk mentions it.
pub(super) struct Slots {
    free: Ranges,
    /// No slot from here on has been used.
    end: u64,
    /// Given up since the last checkpoint began.
    retired: Ranges,
    /// Given up before the checkpoint that is being saved began.
    releasing: Ranges,
    /// Taken for staging since the last checkpoint began, so no checkpoint mentions them.
    fresh: BTreeSet<Slot>,
}

impl Slots {
    pub(super) fn all_but(used: impl Iterator<Item = Slot>) -> Slots {
        let (mut free, mut end) = (Ranges::default(), 0);
        free.insert(0..u64::MAX);
        for Slot(slot) in used {
            assert!(!free.remove(slot..slot + 1).is_empty(), "slot {slot} is used twice");
            end = end.max(slot + 1);
        }
        let (retired, releasing, fresh) = Default::default();
        Slots { free, end, retired, releasing, fresh }
    }

    pub(super) fn free(&self) -> &Ranges {
        &self.free
    }

    pub(super) fn end(&self) -> u64 {
        self.end
    }

    /// The lowest free slot. It is taken only once it has been written, which may fail.
    pub(super) fn next(&self) -> Slot {
        Slot(self.free.first().expect("slots never run out").start)
    }

    /// Does nothing to a slot that is in use already.
    pub(super) fn take(&mut self, Slot(slot): Slot) {
        self.free.remove(slot..slot + 1);
        self.end = self.end.max(slot + 1);
    }

    pub(super) fn take_fresh(&mut self, slot: Slot) {
        self.take(slot);
        self.fresh.insert(slot);
    }

    pub(super) fn is_fresh(&self, slot: Slot) -> bool {
        self.fresh.contains(&slot)
    }

    pub(super) fn retire(&mut self, Slot(slot): Slot) {
        self.retired.insert(slot..slot + 1);
    }

    pub(super) fn has_retired(&self) -> bool {
        !self.retired.is_empty()
    }

    pub(super) fn begin_checkpoint(&mut self) {
        assert!(self.releasing.is_empty(), "one checkpoint at a time");
        self.releasing = std::mem::take(&mut self.retired);
        self.fresh.clear();
    }

    /// Returns the slots that became free.
    pub(super) fn finish_checkpoint(&mut self) -> Ranges {
        self.releasing.iter().for_each(|slots| self.free.insert(slots));
        std::mem::take(&mut self.releasing)
    }
}
