//! A sparse set of block addresses.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::span::{SPAN, Span};
use crate::types::extent::{BLOCK, Extent, VOLUME_SIZE_MAX};
use crate::types::ids::VolumeId;
use crate::types::validate::{Validate, Validity, require};

/// A volume and a block in it.
pub(crate) type Address = (VolumeId, u64);

/// A set of blocks, kept as spans that are shared copy-on-write with checkpoints.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DirtyMap {
    spans: BTreeMap<(VolumeId, u64), Arc<Span>>,
    blocks: u64,
}

/// Cuts a range of blocks where it crosses from one span to the next.
fn by_span(blocks: Range<u64>) -> impl Iterator<Item = (u64, Range<u32>)> {
    (blocks.start / SPAN..blocks.end.div_ceil(SPAN)).map(move |span| (span, in_span(span, &blocks)))
}

fn in_span(span: u64, blocks: &Range<u64>) -> Range<u32> {
    let within = |block: u64| block.saturating_sub(span * SPAN).min(SPAN) as u32;
    within(blocks.start)..within(blocks.end)
}

impl DirtyMap {
    pub fn bytes(&self) -> u64 {
        self.blocks * BLOCK
    }

    pub fn encoded_len(&self) -> usize {
        self.spans.values().map(|span| size_of::<Address>() + span.encoded_len()).sum()
    }

    pub fn insert(&mut self, volume: VolumeId, extent: Extent) {
        for (number, blocks) in by_span(extent.blocks()).filter(|(_, it)| !it.is_empty()) {
            let span = self.spans.entry((volume, number)).or_default();
            let added = blocks.len() as u64 - span.count(&blocks);
            if added > 0 {
                Arc::make_mut(span).set(blocks, true);
                self.blocks += added;
            }
        }
    }

    pub(crate) fn remove(&mut self, volume: VolumeId, extent: Extent) {
        for (number, blocks) in by_span(extent.blocks()) {
            let Some(span) = self.spans.get_mut(&(volume, number)) else { continue };
            let removed = span.count(&blocks);
            if removed == span.len() {
                self.spans.remove(&(volume, number));
            } else if removed > 0 {
                Arc::make_mut(span).set(blocks, false);
            }
            self.blocks -= removed;
        }
    }

    /// Like [`DirtyMap::remove`] for each, but many long extents replace a span's bitmap only once.
    pub(crate) fn remove_each(&mut self, volume: VolumeId, extents: &[Extent]) {
        let runs = Vec::from_iter(extents.iter().flat_map(|extent| by_span(extent.blocks())));
        for runs in runs.chunk_by(|one, next| one.0 == next.0) {
            let key = (volume, runs[0].0);
            let Some(mut span) = self.take(key) else { continue };
            let runs = runs.iter().map(|(_, blocks)| blocks.clone());
            let runs = Vec::from_iter(runs.filter(|blocks| span.count(blocks) > 0));
            if !runs.is_empty() {
                Arc::make_mut(&mut span).remove_each(runs);
            }
            self.put(key, span);
        }
    }

    /// Drops the new bitmaps around `extent` that `other` has too, and uses those of `other`. The
    /// set does not change.
    pub(crate) fn share_with(&mut self, other: &DirtyMap, volume: VolumeId, extent: Extent) {
        for key in by_span(extent.blocks()).map(|(number, _)| (volume, number)) {
            if let Some((ours, theirs)) = self.spans.get_mut(&key).zip(other.spans.get(&key))
                && ours.duplicates(theirs)
            {
                *ours = theirs.clone();
            }
        }
    }

    /// The spans' bitmaps, in an order that encoding the map does not change.
    pub(crate) fn bitmaps_mut(&mut self) -> impl Iterator<Item = &mut Arc<RoaringBitmap>> {
        self.spans.values_mut().map(|span| Arc::make_mut(span).base_mut())
    }

    /// The runs of blocks in the map among those that `extent` touches.
    pub(crate) fn within(&self, volume: VolumeId, extent: Extent) -> impl Iterator<Item = Extent> {
        let blocks = extent.blocks();
        let numbers = (volume, blocks.start / SPAN)..(volume, blocks.end.div_ceil(SPAN));
        let spans = self
            .spans
            .range(numbers)
            .map(move |(&(_, number), span)| (number, span.runs(in_span(number, &blocks))));
        spans.flat_map(|(number, runs)| {
            let at = move |block: u32| number * SPAN + u64::from(block);
            runs.map(move |run| Extent::of_blocks(at(run.start)..at(run.end)))
        })
    }

    pub(crate) fn remove_volume(&mut self, volume: VolumeId) {
        let spans = self.spans.extract_if((volume, 0)..=(volume, u64::MAX), |_, _| true);
        self.blocks -= spans.map(|(_, span)| span.len()).sum::<u64>();
    }

    /// Takes out the blocks of one volume, and returns them as those of another.
    pub(crate) fn take_as(&mut self, from: VolumeId, to: VolumeId) -> DirtyMap {
        let mut taken = DirtyMap::default();
        for ((_, number), span) in self.spans.extract_if((from, 0)..=(from, u64::MAX), |_, _| true)
        {
            taken.put((to, number), span);
        }
        self.blocks -= taken.blocks;
        taken
    }

    /// The number of runs of blocks, unless it is above `limit`.
    pub(crate) fn run_count(&self, limit: usize) -> Option<usize> {
        let runs = self.spans.values().flat_map(|span| span.runs(0..SPAN as u32));
        Some(runs.take(limit + 1).count()).filter(|count| *count <= limit)
    }

    /// The blocks of this map that are not in `other`.
    pub(crate) fn without(&self, other: &DirtyMap) -> DirtyMap {
        let mut rest = DirtyMap::default();
        for (key, ours) in &self.spans {
            match other.spans.get(key) {
                None => rest.put(*key, ours.clone()),
                Some(theirs) if Arc::ptr_eq(ours, theirs) => {}
                Some(theirs) => rest.put(*key, Arc::new(ours.without(theirs))),
            }
        }
        rest
    }

    pub(crate) fn insert_all(&mut self, other: &DirtyMap) {
        for (key, theirs) in &other.spans {
            let union = self
                .take(*key)
                .map(|ours| Arc::new((ours.to_bitmap() | theirs.to_bitmap()).into()));
            self.put(*key, union.unwrap_or_else(|| theirs.clone()));
        }
    }

    pub(crate) fn remove_all(&mut self, other: &DirtyMap) {
        for (key, theirs) in &other.spans {
            if let Some(ours) = self.take(*key) {
                self.put(*key, Arc::new(ours.without(theirs)));
            }
        }
    }

    /// Takes spans from the front until they have at least `len` bytes when encoded.
    pub(crate) fn take_front(&mut self, mut len: usize) -> DirtyMap {
        let mut front = DirtyMap::default();
        while len > 0
            && let Some((key, span)) = self.spans.pop_first()
        {
            self.blocks -= span.len();
            len = len.saturating_sub(size_of::<Address>() + span.encoded_len());
            front.put(key, span);
        }
        front
    }

    fn take(&mut self, key: (VolumeId, u64)) -> Option<Arc<Span>> {
        self.spans.remove(&key).inspect(|span| self.blocks -= span.len())
    }

    /// Adds a span that the map does not have.
    fn put(&mut self, key: (VolumeId, u64), span: Arc<Span>) {
        if span.len() > 0 {
            self.blocks += span.len();
            self.spans.insert(key, span);
        }
    }

    /// Up to `limit` blocks in up to `runs` extents, at or after `from` and all in one volume.
    pub(crate) fn next(
        &self,
        from: Address,
        limit: u64,
        runs: u64,
    ) -> Option<(VolumeId, Vec<Extent>)> {
        let first = (from.0, from.1 / SPAN);
        self.spans.range(first..).find_map(|(key @ (volume, number), span)| {
            let skipped = if *key == first { (from.1 % SPAN) as u32 } else { 0 };
            let mut found = span.runs(skipped..SPAN as u32);
            let (mut extents, mut left) = (Vec::new(), limit);
            while left > 0
                && (extents.len() as u64) < runs
                && let Some(run) = found.next()
            {
                let start = number * SPAN + u64::from(run.start);
                let len = left.min(run.len() as u64);
                extents.push(Extent::of_blocks(start..start + len));
                left -= len;
            }
            (!extents.is_empty()).then_some((*volume, extents))
        })
    }
}

impl Validate for DirtyMap {
    fn validate(&self) -> Validity {
        self.validate_below(VOLUME_SIZE_MAX / BLOCK)
    }
}

impl DirtyMap {
    /// Validates a map whose numbers must be less than `end`.
    pub(crate) fn validate_below(&self, end: u64) -> Validity {
        let DirtyMap { spans, blocks } = self;
        let is_in_range = spans.keys().all(|(_, number)| *number < end / SPAN);
        require(is_in_range, "a dirty block is out of range")?;
        spans.values().try_for_each(|span| span.validate())?;
        let counted: u64 = spans.values().map(|span| span.len()).sum();
        require(counted == *blocks, "a dirty map miscounts its blocks")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    const VOLUME: VolumeId = VolumeId(1);

    type Model = BTreeSet<u64>;

    /// Blocks near the ends of a span and of one of its bitmap's containers.
    fn any_blocks(rng: &mut SmallRng, width: u64) -> Range<u64> {
        let middle = [width, 1 << 16, SPAN][rng.random_range(0..3)];
        let start = middle - width + rng.random_range(0..2 * width);
        let longest = if rng.random_bool(0.01) { width } else { [1, 1, 8][rng.random_range(0..3)] };
        start..start + rng.random_range(1..=longest)
    }

    fn runs_of<'a>(blocks: impl IntoIterator<Item = &'a u64>) -> Vec<Extent> {
        let blocks = Vec::from_iter(blocks.into_iter().copied());
        let runs = blocks.chunk_by(|a, b| a + 1 == *b && b % SPAN != 0);
        runs.map(|run| Extent::of_blocks(run[0]..run[run.len() - 1] + 1)).collect()
    }

    fn check(map: &DirtyMap, model: &Model) {
        let encoded = postcard::to_stdvec(map).unwrap();
        assert!(encoded.len() <= map.encoded_len() + 8);
        let map: DirtyMap = postcard::from_bytes(&encoded).unwrap();
        map.validate().unwrap();
        assert_eq!(map.bytes(), model.len() as u64 * BLOCK);
        let runs = runs_of(model);
        assert_eq!(Vec::from_iter(map.within(VOLUME, Extent::of_blocks(0..2 * SPAN))), runs);
        assert_eq!(map.run_count(runs.len()), Some(runs.len()));
        let (mut found, mut from) = (Model::new(), 0);
        while let Some((_, extents)) = map.next((VOLUME, from), 100, 7) {
            found.extend(extents.iter().flat_map(|extent| extent.blocks()));
            from = found.last().unwrap() + 1;
        }
        assert_eq!(&found, model);
    }

    #[test]
    fn many_extents_are_removed_at_once_as_they_would_be_singly() {
        let mut map = DirtyMap::default();
        let (all, mut model) = (SPAN - 20_000..SPAN + 20_000, Model::new());
        map.insert(VOLUME, Extent::of_blocks(all.clone()));
        model.extend(all.clone());
        for (step, len) in [(9000, 2), (700, 300), (90, 80), (40_000, 50_000)] {
            let runs = all.clone().step_by(step).map(|start| start..start + len);
            map.remove_each(VOLUME, &Vec::from_iter(runs.clone().map(Extent::of_blocks)));
            runs.flatten().for_each(|block| _ = model.remove(&block));
            check(&map, &model);
        }
        assert!(map.spans.is_empty());
    }

    /// `docs/dev/limits.md` allows 256 MiB for each TB that a node stores.
    #[test]
    #[should_panic(expected = "MiB for each TB")]
    fn known_issue_a_map_of_scattered_blocks_outgrows_the_memory_allowed_for_their_data() {
        let mut map = DirtyMap::default();
        (0..SPAN).step_by(80).for_each(|at| map.insert(VOLUME, Extent::of_blocks(at..at + 1)));
        let per_tb = (map.encoded_len() as u64 * 1_000_000_000_000 / map.bytes()) >> 20;
        assert!(per_tb <= 256, "{per_tb} MiB for each TB");
    }

    #[test]
    fn a_map_is_a_set_of_blocks() {
        for seed in 0..24 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let width = [20, 1000, 20_000][seed as usize % 3];
            let (mut map, mut model) = (DirtyMap::default(), Model::new());
            let mut earlier = (map.clone(), model.clone());
            for _ in 0..30 {
                let inserts = rng.random_range(0.2..1.0);
                for _ in 0..[3, 300, 1000][rng.random_range(0..3)] {
                    let blocks = any_blocks(rng, width);
                    if rng.random_bool(inserts) {
                        map.insert(VOLUME, Extent::of_blocks(blocks.clone()));
                        model.extend(blocks);
                    } else {
                        map.remove(VOLUME, Extent::of_blocks(blocks.clone()));
                        model.extract_if(blocks, |_| true).for_each(drop);
                    }
                    let blocks = any_blocks(rng, width);
                    let within = map.within(VOLUME, Extent::of_blocks(blocks.clone()));
                    assert_eq!(Vec::from_iter(within), runs_of(model.range(blocks)));
                }
                check(&map, &model);
                check(&earlier.0, &earlier.1);
                check(&map.without(&earlier.0), &(&model - &earlier.1));
                let (mut union, mut difference) = (earlier.0.clone(), earlier.0.clone());
                union.insert_all(&map);
                check(&union, &(&model | &earlier.1));
                difference.remove_all(&map);
                check(&difference, &(&earlier.1 - &model));
                earlier = (map.clone(), model.clone());
            }
        }
    }

    /// One flag for each block of the first two spans.
    fn assert_is(map: &DirtyMap, flags: &[bool]) {
        let encoded = postcard::to_stdvec(map).unwrap();
        assert!(encoded.len() <= map.encoded_len() + 8);
        for map in [map, &postcard::from_bytes(&encoded).unwrap()] {
            map.validate().unwrap();
            let mut found = vec![false; flags.len()];
            for run in map.within(VOLUME, Extent::of_blocks(0..2 * SPAN)).map(|it| it.blocks()) {
                found[run.start as usize..run.end as usize].fill(true);
            }
            assert!(found == flags, "the map has other blocks");
        }
    }

    /// Long trims and combs of short ones give a bitmap every kind of container, and turn each kind
    /// into the others. The two maps mostly get the same changes, as those of absent copies do.
    #[test]
    fn maps_that_share_bitmaps_stay_right_through_long_ranges_and_when_they_diverge() {
        let mut shared = 0;
        for seed in 0..12 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let mut maps = [(); 2].map(|()| (DirtyMap::default(), vec![false; 2 * SPAN as usize]));
            for _ in 0..40 {
                let len: u64 = [1, 3, 600, 4096, 70_000, 200_000][rng.random_range(0..6)];
                let len = rng.random_range(len.div_ceil(2)..=len);
                let (start, step) = (SPAN - rng.random_range(0..200_000), rng.random_range(1..20));
                let start = if rng.random_bool(0.2) { start >> 16 << 16 } else { start };
                let count = rng.random_range(1..=(10_000 / len).max(1));
                let (is_in, skipped) = (rng.random_bool(0.6), rng.random_range(0..30));
                for first in (0..count).map(|it| start + it * (len + step)) {
                    let extent = Extent::of_blocks(first..first + len);
                    for (_, (map, flags)) in (0..).zip(&mut maps).filter(|it| it.0 != skipped) {
                        flags[first as usize..(first + len) as usize].fill(is_in);
                        match is_in {
                            true => map.insert(VOLUME, extent),
                            false => map.remove(VOLUME, extent),
                        }
                    }
                    let [(first, _), (second, _)] = &mut maps;
                    second.share_with(first, VOLUME, extent);
                }
                maps.iter().for_each(|(map, flags)| assert_is(map, flags));
                let spans = maps[0].0.spans.values().zip(maps[1].0.spans.values());
                shared += spans.filter(|(ours, theirs)| Arc::ptr_eq(ours, theirs)).count();
            }
            let [(ours, our_flags), (theirs, their_flags)] = &maps;
            let only_ours = our_flags.iter().zip(their_flags).map(|(a, b)| *a && !*b);
            let mut rest = ours.without(theirs);
            assert_is(&rest, &Vec::from_iter(only_ours));
            let mut unsent = theirs.clone();
            while unsent.bytes() > 0 {
                rest.insert_all(&unsent.take_front(1));
            }
            let either = our_flags.iter().zip(their_flags).map(|(a, b)| *a || *b);
            assert_is(&rest, &Vec::from_iter(either));
        }
        assert!(shared > 0);
    }

    #[test]
    fn maps_with_equally_many_blocks_share_no_bitmap_unless_those_are_the_same() {
        let extents = [0..1000, 1..1001].map(Extent::of_blocks);
        let [mut ours, mut theirs] = [(); 2].map(|()| DirtyMap::default());
        ours.insert(VOLUME, extents[0]);
        theirs.insert(VOLUME, extents[1]);
        ours.share_with(&theirs, VOLUME, extents[0]);
        check(&ours, &extents[0].blocks().collect());
    }

    #[test]
    fn a_forged_map_is_refused_or_behaves_like_a_set() {
        let mut genuine = DirtyMap::default();
        genuine.insert(VOLUME, Extent::of_blocks(SPAN - 70_000..SPAN + 5));
        for at in [3, 9, SPAN - 66_000, SPAN - 1, SPAN + 7].map(|it| Extent::of_blocks(it..it + 1))
        {
            match genuine.within(VOLUME, at).count() {
                0 => genuine.insert(VOLUME, at),
                _ => genuine.remove(VOLUME, at),
            }
        }
        let (encoded, mut accepted) = (postcard::to_stdvec(&genuine).unwrap(), 0);
        let rng = &mut SmallRng::seed_from_u64(0);
        for _ in 0..20_000 {
            let mut forged = encoded.clone();
            for _ in 0..rng.random_range(1..4) {
                // The middle is plain bits, and all else is near the ends.
                let at = rng.random_range(0..60);
                let at = if rng.random() { at } else { forged.len() - 1 - at };
                forged[at] = [0, 0xff, forged[at] ^ 1, rng.random()][rng.random_range(0..4)];
            }
            let Ok(mut map) = postcard::from_bytes::<DirtyMap>(&forged) else { continue };
            if map.validate().is_err() {
                continue;
            }
            accepted += 1;
            map.remove_all(&genuine);
            map.insert_all(&genuine);
            map.validate().unwrap();
            while let Some((volume, runs)) = map.next((VolumeId(0), 0), u64::MAX, 3) {
                runs.into_iter().for_each(|run| map.remove(volume, run));
                map.validate().unwrap();
            }
            assert_eq!(map.bytes(), 0);
        }
        assert!(accepted > 0);
    }

    /// Long ranges have the bitmaps compacted, so that containers of every kind meet each other.
    #[test]
    fn long_and_scattered_ranges_lose_no_block() {
        const BLOCKS: u64 = 3 << 16;
        let check = |map: &DirtyMap, model: &[bool]| {
            let map: DirtyMap = postcard::from_bytes(&postcard::to_stdvec(map).unwrap()).unwrap();
            map.validate().unwrap();
            let mut found = vec![false; model.len()];
            for run in map.within(VOLUME, Extent::of_blocks(0..SPAN)).map(|run| run.blocks()) {
                found[run.start as usize..run.end as usize].fill(true);
            }
            assert!(found == model);
        };
        for seed in 0..24 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let mut sets = [(); 2].map(|()| (DirtyMap::default(), vec![false; BLOCKS as usize]));
            for _ in 0..40 {
                sets.reverse();
                let [(map, model), (other, other_model)] = &mut sets;
                let (count, longest) =
                    *[(3, BLOCKS), (10, 5000), (50, 700), (3000, 3)].choose(rng).unwrap();
                let inserts = rng.random_range(0.0..1.0);
                for _ in 0..count {
                    let start = rng.random_range(0..BLOCKS);
                    let end = BLOCKS.min(start + rng.random_range(1..=longest));
                    let (extent, is_in) = (Extent::of_blocks(start..end), rng.random_bool(inserts));
                    match is_in {
                        true => map.insert(VOLUME, extent),
                        false => map.remove(VOLUME, extent),
                    }
                    model[start as usize..end as usize].fill(is_in);
                    map.share_with(other, VOLUME, extent);
                }
                check(map, model);
                let both = model.iter_mut().zip(&*other_model);
                match rng.random_range(0..4) {
                    0 => {
                        map.insert_all(other);
                        both.for_each(|(ours, theirs)| *ours |= theirs);
                    }
                    1 => {
                        map.remove_all(other);
                        both.for_each(|(ours, theirs)| *ours &= !theirs);
                    }
                    _ => continue,
                }
                check(map, model);
            }
        }
    }
}
