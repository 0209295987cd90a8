//! What is left of writes that there is no room to keep: where they went, but not what they wrote.

use std::ops::Range;

use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use super::{Doubt, Kept};
use crate::types::extent::Extent;
use crate::types::position::Index;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Outline {
    /// The oldest path of its writes, and the entries of the first and the last.
    pub(super) path: Index,
    pub(super) first: Index,
    pub(super) last: Index,
    ranges: Ranges,
}

/// Ranges of bytes, each with whether another writer may have overwritten it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64, bool)>", into = "Vec<(u64, u64, bool)>")]
struct Ranges(RangeMap<u64, bool>);

impl Ranges {
    /// What is overwritten stays so.
    fn add(&mut self, range: Range<u64>, is_overwritten: bool) {
        if range.is_empty() {
        } else if is_overwritten {
            self.0.insert(range, true);
        } else {
            for gap in Vec::from_iter(self.0.gaps(&range)) {
                self.0.insert(gap, false);
            }
        }
    }
}

impl From<Vec<(u64, u64, bool)>> for Ranges {
    fn from(stored: Vec<(u64, u64, bool)>) -> Ranges {
        let sound = stored.into_iter().filter(|(start, end, _)| start < end);
        Ranges(sound.map(|(start, end, is_overwritten)| (start..end, is_overwritten)).collect())
    }
}

impl From<Ranges> for Vec<(u64, u64, bool)> {
    fn from(ranges: Ranges) -> Self {
        ranges
            .0
            .into_iter()
            .map(|(it, is_overwritten)| (it.start, it.end, is_overwritten))
            .collect()
    }
}

fn bytes(extent: Extent) -> Range<u64> {
    extent.offset..extent.end()
}

impl Outline {
    /// Of some writes by one path, in the order of their entries.
    pub(super) fn of(writes: &[(Index, Kept)]) -> Outline {
        let ((first, Kept { path, .. }), (last, _)) = (writes[0], writes[writes.len() - 1]);
        let mut ranges = Ranges::default();
        writes.iter().for_each(|(_, it)| ranges.add(bytes(it.extent), it.is_overwritten));
        Outline { path, first, last, ranges }
    }

    /// Of writes up to the entry `last` that may have gone anywhere.
    pub(super) fn whole(path: Index, last: Index, is_overwritten: bool) -> Outline {
        Outline { path, first: last, last, ranges: vec![(0, u64::MAX, is_overwritten)].into() }
    }

    pub(super) fn items(&self) -> usize {
        self.ranges.0.len()
    }

    pub(super) fn is_in(&self, doubt: Doubt) -> bool {
        doubt.covers(self.path, self.first)
    }

    /// Whether none of its writes is sent again, if those in `doubt` have been, and the others up to the entry `read` have been answered.
    pub(super) fn is_over(&self, doubt: Doubt, read: Index) -> bool {
        self.is_in(doubt) && self.last <= read
    }

    /// Whether `extent` meets a range of that kind.
    pub(super) fn has(&self, extent: Extent, is_overwritten: bool) -> bool {
        self.ranges.0.overlapping(bytes(extent)).any(|(_, it)| *it == is_overwritten)
    }

    pub(super) fn overwrite(&mut self, extent: Extent) {
        let within = |it: &Range<u64>| it.start.max(extent.offset)..it.end.min(extent.end());
        for range in Vec::from_iter(self.ranges.0.overlapping(bytes(extent)).map(|it| within(it.0)))
        {
            self.ranges.add(range, true);
        }
    }

    /// Takes `extent` out.
    pub(super) fn cut(&mut self, extent: Extent) {
        if extent.len > 0 {
            self.ranges.0.remove(bytes(extent));
        }
    }

    pub(super) fn absorb(&mut self, other: &Outline) {
        self.path = self.path.min(other.path);
        (self.first, self.last) = (self.first.min(other.first), self.last.max(other.last));
        other.ranges.0.iter().for_each(|(range, it)| self.ranges.add(range.clone(), *it));
    }

    /// Joins each pair of neighbours, with what lies between them.
    pub(super) fn coarsen(&mut self) {
        let all = Vec::from(std::mem::take(&mut self.ranges));
        let join = |pair: &[(u64, u64, bool)]| {
            let (a, b) = (pair[0], pair[pair.len() - 1]);
            (a.0, b.1, a.2 || b.2)
        };
        self.ranges = Vec::from_iter(all.chunks(2).map(join)).into();
    }
}
