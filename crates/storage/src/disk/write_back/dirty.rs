//! Changes to one file that have not been written to it.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

/// What an entry costs besides its data. It also makes many tiny writes count as the work they are.
const ENTRY_WEIGHT: u64 = 128;

#[derive(Clone)]
pub(super) enum Patch {
    Data(Bytes),
    Hole(u64),
}

/// Patches by offset. None overlaps another.
#[derive(Default)]
pub(super) struct Dirty {
    patches: BTreeMap<u64, Patch>,
    weight: u64,
}

impl Patch {
    pub(super) fn len(&self) -> u64 {
        match self {
            Patch::Data(data) => data.len() as u64,
            Patch::Hole(len) => *len,
        }
    }

    /// Roughly the memory that it takes.
    pub(super) fn weight(&self) -> u64 {
        match self {
            Patch::Data(data) => ENTRY_WEIGHT + data.len() as u64,
            Patch::Hole(_) => ENTRY_WEIGHT,
        }
    }

    fn slice(&self, range: Range<u64>) -> Patch {
        match self {
            Patch::Data(data) => Patch::Data(data.slice(range.start as usize..range.end as usize)),
            Patch::Hole(_) => Patch::Hole(range.end - range.start),
        }
    }
}

impl Dirty {
    pub(super) fn weight(&self) -> u64 {
        self.weight
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (u64, &Patch)> {
        self.patches.iter().map(|(offset, patch)| (*offset, patch))
    }

    pub(super) fn insert(&mut self, start: u64, patch: Patch) {
        let end = start + patch.len();
        // A rewrite of the same block is the common case, and needs only one search.
        if let Some(old) = self.patches.get_mut(&start).filter(|old| old.len() == patch.len()) {
            self.weight = self.weight - old.weight() + patch.weight();
            *old = patch;
            return;
        }
        while let Some((from, old)) = self.remove_last_within(start..end) {
            if from + old.len() > end {
                self.put(end, old.slice(end - from..old.len()));
            }
            if from < start {
                self.put(from, old.slice(0..start - from));
            }
            if from <= start {
                break;
            }
        }
        self.put(start, patch);
    }

    /// The parts of patches that lie in `range`, the last first.
    pub(super) fn within(&self, range: Range<u64>) -> impl Iterator<Item = (u64, Patch)> {
        self.overlapping(range.clone()).map(move |(from, patch)| {
            let (start, end) = (from.max(range.start), (from + patch.len()).min(range.end));
            (start, patch.slice(start - from..end - from))
        })
    }

    fn overlapping(&self, range: Range<u64>) -> impl Iterator<Item = (u64, &Patch)> {
        let before_end = self.patches.range(..range.end).rev().map(|(from, patch)| (*from, patch));
        before_end.take_while(move |(from, patch)| from + patch.len() > range.start)
    }

    fn remove_last_within(&mut self, range: Range<u64>) -> Option<(u64, Patch)> {
        let (from, _) = self.overlapping(range).next()?;
        let patch = self.patches.remove(&from)?;
        self.weight -= patch.weight();
        Some((from, patch))
    }

    fn put(&mut self, offset: u64, patch: Patch) {
        self.weight += patch.weight();
        self.patches.insert(offset, patch);
    }
}
