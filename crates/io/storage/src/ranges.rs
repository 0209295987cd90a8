//! A set of numbers that is small when they come in runs.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A set of numbers, stored as a map from the start of each range to its end. Ranges never overlap
/// or adjoin.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ranges(BTreeMap<u64, u64>);

impl Ranges {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The first range that ends after `number`. It may also start after `number`.
    pub(crate) fn run_from(&self, number: u64) -> Option<Range<u64>> {
        let holding = self.0.range(..=number).next_back().filter(|(_, end)| **end > number);
        holding.or_else(|| self.0.range(number..).next()).map(|(start, end)| *start..*end)
    }

    pub(crate) fn overlaps(&self, range: Range<u64>) -> bool {
        !self.is_empty() && self.run_from(range.start).is_some_and(|run| run.start < range.end)
    }

    pub(crate) fn covers(&self, range: Range<u64>) -> bool {
        self.run_from(range.start)
            .is_some_and(|run| run.start <= range.start && range.end <= run.end)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Range<u64>> + '_ {
        self.0.iter().map(|(start, end)| *start..*end)
    }

    pub(crate) fn insert(&mut self, Range { mut start, mut end }: Range<u64>) {
        while let Some((&from, &to)) =
            self.0.range(..=end).next_back().filter(|run| *run.1 >= start)
        {
            self.0.remove(&from);
            (start, end) = (start.min(from), end.max(to));
        }
        self.0.insert(start, end);
    }

    /// The part of the set that lies in `range`.
    pub(crate) fn within(&self, range: &Range<u64>) -> Ranges {
        let from = self.run_from(range.start).map_or(range.end, |run| run.start.min(range.end));
        let runs = self.0.range(from..range.end);
        Ranges(runs.map(|(start, end)| (range.start.max(*start), range.end.min(*end))).collect())
    }

    pub(crate) fn remove(&mut self, Range { start, end }: Range<u64>) {
        while let Some((&from, &to)) = self.0.range(..end).next_back().filter(|run| *run.1 > start)
        {
            self.0.remove(&from);
            self.0.extend([(from, start), (end, to)].into_iter().filter(|(from, to)| from < to));
        }
    }
}
