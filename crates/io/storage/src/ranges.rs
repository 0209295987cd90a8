//! A set of numbers that is small when they come in runs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::ser::SerializeMap;
use serde::{Deserialize, Serialize, Serializer};

/// The most ranges in a chunk.
const CHUNK_MAX: usize = 128;

/// A set of numbers, as ascending ranges that never overlap or adjoin. A layer can have millions,
/// so a clone shares the chunks that it does not change. No chunk is empty.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "SavedRanges<BTreeMap<u64, u64>>")]
pub(crate) struct Ranges(Vec<Arc<Vec<Range<u64>>>>);

/// A map from the start of each range to its end.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Ranges")]
struct SavedRanges<M>(M);

impl Ranges {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn run_count(&self) -> usize {
        self.0.iter().map(|chunk| chunk.len()).sum()
    }

    /// The first range that ends after `number`. It may also start after `number`.
    pub(crate) fn run_from(&self, number: u64) -> Option<Range<u64>> {
        self.find(|run| run.end <= number).map(|(chunk, at)| self.0[chunk][at].clone())
    }

    pub(crate) fn overlaps(&self, range: Range<u64>) -> bool {
        self.run_from(range.start).is_some_and(|run| run.start < range.end)
    }

    pub(crate) fn covers(&self, range: Range<u64>) -> bool {
        self.run_from(range.start)
            .is_some_and(|run| run.start <= range.start && range.end <= run.end)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Range<u64>> + '_ {
        self.0.iter().flat_map(|chunk| chunk.iter().cloned())
    }

    pub(crate) fn common_with(&self, other: &Ranges) -> Ranges {
        let mut common = Ranges::default();
        for Range { mut start, end } in self.iter() {
            while let Some(run) = other.run_from(start).filter(|run| run.start < end && start < end)
            {
                common.put(run.start.max(start)..run.end.min(end));
                start = run.end;
            }
        }
        common
    }

    pub(crate) fn insert(&mut self, Range { mut start, mut end }: Range<u64>) {
        while let Some(run) = self.take_first(|run| run.end < start, |run| run.start <= end) {
            (start, end) = (start.min(run.start), end.max(run.end));
        }
        self.put(start..end);
    }

    /// Removes `range`, and returns the parts of it that were in the set.
    pub(crate) fn remove(&mut self, Range { start, end }: Range<u64>) -> Vec<Range<u64>> {
        let mut removed = Vec::new();
        while let Some(run) = self.take_first(|run| run.end <= start, |run| run.start < end) {
            self.put(run.start..start);
            self.put(end..run.end);
            removed.push(run.start.max(start)..run.end.min(end));
        }
        removed
    }

    /// The chunk of the first range for which `is_before` does not hold, and its place there.
    fn find(&self, is_before: impl Fn(&Range<u64>) -> bool) -> Option<(usize, usize)> {
        let chunk = self.0.partition_point(|chunk| is_before(&chunk[chunk.len() - 1]));
        Some((chunk, self.0.get(chunk)?.partition_point(is_before)))
    }

    /// Removes that range, if it `is_wanted`.
    fn take_first(
        &mut self,
        is_before: impl Fn(&Range<u64>) -> bool,
        is_wanted: impl Fn(&Range<u64>) -> bool,
    ) -> Option<Range<u64>> {
        let (chunk, at) = self.find(is_before).filter(|it| is_wanted(&self.0[it.0][it.1]))?;
        let run = Arc::make_mut(&mut self.0[chunk]).remove(at);
        if self.0[chunk].is_empty() {
            self.0.remove(chunk);
        }
        Some(run)
    }

    /// Adds a range that touches no other.
    fn put(&mut self, new: Range<u64>) {
        if new.is_empty() {
            return;
        }
        let last = self.0.last().filter(|last| last.len() < CHUNK_MAX);
        let end = last.map(|last| (self.0.len() - 1, last.len()));
        let Some((chunk, mut at)) = self.find(|run| run.end <= new.start).or(end) else {
            return self.0.push(Arc::new(vec![new]));
        };
        let mut runs = Arc::make_mut(&mut self.0[chunk]);
        if runs.len() == CHUNK_MAX {
            let upper = runs.split_off(CHUNK_MAX / 2);
            self.0.insert(chunk + 1, Arc::new(upper));
            runs = Arc::make_mut(&mut self.0[chunk + at / (CHUNK_MAX / 2)]);
            at %= CHUNK_MAX / 2;
        }
        runs.insert(at, new);
    }
}

impl From<SavedRanges<BTreeMap<u64, u64>>> for Ranges {
    fn from(SavedRanges(saved): SavedRanges<BTreeMap<u64, u64>>) -> Ranges {
        let mut runs = saved.into_iter().map(|(start, end)| start..end);
        let chunks = std::iter::repeat_with(|| Vec::from_iter(runs.by_ref().take(CHUNK_MAX)));
        Ranges(chunks.take_while(|chunk| !chunk.is_empty()).map(Arc::new).collect())
    }
}

impl Serialize for Ranges {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        SavedRanges(AsMap(self)).serialize(serializer)
    }
}

struct AsMap<'a>(&'a Ranges);

impl Serialize for AsMap<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.0.run_count()))?;
        self.0.iter().try_for_each(|run| map.serialize_entry(&run.start, &run.end))?;
        map.end()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(50))]
        #[test]
        fn it_agrees_with_a_set(changes in vec((0..3u8, 0..4000u64, 1..9u64, 0..200u8), 1..900)) {
            let (mut ranges, mut set) = (Ranges::default(), BTreeSet::new());
            for (kind, start, len, is_short) in changes {
                let range = start..start + if is_short > 0 { len } else { 200 * len };
                let (earlier, had) = (ranges.clone(), set.clone());
                if kind > 0 {
                    ranges.insert(range.clone());
                    set.extend(range);
                } else {
                    let removed = ranges.remove(range.clone()).into_iter().flatten();
                    prop_assert!(removed.eq(set.extract_if(range, |_| true)));
                }
                prop_assert!(earlier.iter().flatten().eq(had));
                let edges = ranges.iter().flat_map(|run| [run.start, run.end]);
                prop_assert!(edges.is_sorted_by(|edge, next| edge < next));
            }
            let encoded = postcard::to_stdvec(&ranges).unwrap();
            let ranges: Ranges = postcard::from_bytes(&encoded).unwrap();
            prop_assert!((0..4300).all(|it| ranges.covers(it..it + 1) == set.contains(&it)));
        }
    }
}
