//! A set of sectors, kept as runs.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::types::extent::{Extent, VOLUME_SIZE_MAX};
use crate::types::ids::VolumeId;
use crate::types::validate::{Validate, Validity, require};

/// Runs of sectors in several volumes. No two runs overlap or adjoin.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExtentSet {
    /// The end of each run, by its volume and its start.
    runs: BTreeMap<(VolumeId, u64), u64>,
}

fn between(offset: u64, end: u64) -> Extent {
    Extent { offset, len: end - offset }
}

impl ExtentSet {
    pub(crate) fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub(crate) fn run_count(&self) -> usize {
        self.runs.len()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (VolumeId, Extent)> {
        self.runs.iter().map(|((volume, start), end)| (*volume, between(*start, *end)))
    }

    /// The parts of `extent` that are in the set, in ascending order.
    pub(crate) fn within(&self, volume: VolumeId, extent: Extent) -> impl Iterator<Item = Extent> {
        let before = self.runs.range((volume, 0)..(volume, extent.offset)).next_back();
        let inside = self.runs.range((volume, extent.offset)..(volume, extent.end()));
        before.into_iter().chain(inside).filter_map(move |((_, start), end)| {
            let (start, end) = (extent.offset.max(*start), extent.end().min(*end));
            (start < end).then(|| between(start, end))
        })
    }

    /// The parts of `extent` that are not in the set, in ascending order.
    pub fn gaps(&self, volume: VolumeId, extent: Extent) -> Vec<Extent> {
        let (mut gaps, mut next) = (Vec::new(), extent.offset);
        for run in self.within(volume, extent).chain([between(extent.end(), extent.end())]) {
            gaps.extend((next < run.offset).then(|| between(next, run.offset)));
            next = run.end();
        }
        gaps
    }

    pub fn insert(&mut self, volume: VolumeId, extent: Extent) {
        if extent.len == 0 {
            return;
        }
        let (mut start, mut end) = (extent.offset, extent.end());
        while let Some((&key, &to)) = self.runs.range((volume, 0)..=(volume, end)).next_back()
            && to >= start
        {
            self.runs.remove(&key);
            (start, end) = (start.min(key.1), end.max(to));
        }
        self.runs.insert((volume, start), end);
    }

    pub(crate) fn remove(&mut self, volume: VolumeId, extent: Extent) {
        while extent.len > 0
            && let Some((&key, &to)) =
                self.runs.range((volume, 0)..(volume, extent.end())).next_back()
            && to > extent.offset
        {
            self.runs.remove(&key);
            let rest = between(key.1, to).without(extent);
            self.runs.extend(rest.map(|run| ((volume, run.offset), run.end())));
        }
    }

    pub(crate) fn retain_volumes(&mut self, keeps: impl Fn(VolumeId) -> bool) {
        self.runs.retain(|(volume, _), _| keeps(*volume));
    }
}

impl Validate for ExtentSet {
    fn validate(&self) -> Validity {
        let mut last = None;
        for (&(volume, start), &end) in &self.runs {
            let fits = start < end && between(start, end).fits(VOLUME_SIZE_MAX);
            require(fits && last < Some((volume, start)), "a run of sectors is out of place")?;
            last = Some((volume, end));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::util::rng::Rng;

    #[test]
    fn it_agrees_with_a_plain_bitmap() {
        let (mut set, mut bits, mut rng) = (ExtentSet::default(), [[false; 40]; 2], Rng::new(1));
        for _ in 0..5000 {
            let mut below = |limit| rng.next_u64() % limit;
            let (volume, extent) = (below(2), Extent { offset: below(32), len: below(8) });
            let (bits, volume) = (&mut bits[volume as usize], VolumeId(volume));
            let bytes = |extent: Extent| extent.offset as usize..extent.end() as usize;
            let found = Vec::from_iter(set.within(volume, extent).flat_map(bytes));
            assert_eq!(found, Vec::from_iter(bytes(extent).filter(|at| bits[*at])));
            let gaps = Vec::from_iter(set.gaps(volume, extent).into_iter().flat_map(bytes));
            assert_eq!(gaps, Vec::from_iter(bytes(extent).filter(|at| !bits[*at])));

            let inserts = below(2) == 0;
            bits[bytes(extent)].fill(inserts);
            match inserts {
                true => set.insert(volume, extent),
                false => set.remove(volume, extent),
            }
            let runs = bits.chunk_by(|one, next| one == next).filter(|run| run[0]).count();
            assert_eq!(set.iter().filter(|(of, _)| *of == volume).count(), runs);
        }
    }
}
