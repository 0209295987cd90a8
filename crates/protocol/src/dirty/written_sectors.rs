//! Which sectors the joiner lacks of the dirty blocks that were written only in part.
//!
//! A block that has any sector in this set is current at the joiner in all its other sectors. Of a
//! block that has none, nothing is known. So sectors may be added singly, but are taken out only by
//! whole blocks.
//!
//! The joiner completes a block from the layers beneath it, in whichever order they are staged. So an
//! image's sectors include those that the joiner lacks of the same block in older snapshots.

use serde::{Deserialize, Serialize};

use super::dirty_map::DirtyMap;
use crate::types::extent::{BLOCK, Extent, SECTOR, VOLUME_SIZE_MAX};
use crate::types::ids::VolumeId;
use crate::types::validate::{Validate, Validity};

/// The maps have a bit for each sector where others have one for each block.
const SCALE: u64 = BLOCK / SECTOR;

/// The most runs that are looked up one by one when two layers are joined, which holds up the shard.
const JOINED_RUNS_MAX: usize = 1 << 18;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WrittenSectors {
    written: DirtyMap,
    /// It is empty, except in the result of [`changes_since`](WrittenSectors::changes_since).
    removed: DirtyMap,
}

pub(super) fn scaled(extent: Extent) -> Extent {
    Extent { offset: extent.offset * SCALE, len: extent.len * SCALE }
}

pub(super) fn unscaled(run: Extent) -> Extent {
    Extent { offset: run.offset / SCALE, len: run.len / SCALE }
}

impl WrittenSectors {
    pub(crate) fn is_empty(&self) -> bool {
        self.written.bytes() == 0 && self.removed.bytes() == 0
    }

    pub(crate) fn encoded_len(&self) -> usize {
        self.written.encoded_len() + self.removed.encoded_len()
    }

    pub(super) fn within(&self, volume: VolumeId, extent: Extent) -> impl Iterator<Item = Extent> {
        self.written.within(volume, scaled(extent)).map(unscaled)
    }

    /// Records that the joiner lacks `extent`. `lacked` gives the sectors of a block that it lacked until
    /// now, if those are known and take the place of the ones recorded.
    pub(crate) fn note_written(
        &mut self,
        volume: VolumeId,
        extent: Extent,
        lacked: impl Fn(&Self, Extent) -> Option<Vec<Extent>>,
    ) {
        if let Some(whole) = extent.whole_blocks() {
            self.forget(volume, whole);
        }
        for part in extent.parts_of_blocks() {
            let block = Extent::of_blocks(part.blocks());
            let lacked = lacked(self, block);
            if let Some(runs) = &lacked {
                self.forget(volume, block);
                runs.iter().for_each(|run| self.written.insert(volume, scaled(*run)));
            }
            let before: u64 = self.within(volume, block).map(|run| run.len).sum();
            let again: u64 = self.within(volume, part).map(|run| run.len).sum();
            if before - again + part.len == BLOCK {
                self.forget(volume, block);
            } else if before > 0 || lacked.is_some() {
                self.written.insert(volume, scaled(part));
            }
        }
    }

    /// Records that the joiner may lack all of the blocks that `extent` touches.
    pub(crate) fn forget(&mut self, volume: VolumeId, extent: Extent) {
        self.written.remove(volume, scaled(Extent::of_blocks(extent.blocks())));
    }

    /// Forgets the blocks that `is_replaced`, and those that there is no time to ask about.
    pub(crate) fn forget_each(&mut self, volume: VolumeId, is_replaced: impl Fn(Extent) -> bool) {
        let all = self.within(volume, Extent { offset: 0, len: VOLUME_SIZE_MAX });
        let runs = Vec::from_iter(all.take(JOINED_RUNS_MAX + 1));
        if let Some(&Extent { offset, .. }) = runs.get(JOINED_RUNS_MAX) {
            self.forget(volume, Extent { offset, len: VOLUME_SIZE_MAX - offset });
        }
        let blocks = runs.iter().flat_map(|it| it.blocks()).map(|it| Extent::of_blocks(it..it + 1));
        blocks.filter(|it| is_replaced(*it)).for_each(|block| self.forget(volume, block));
    }

    pub(crate) fn remove_volume(&mut self, volume: VolumeId) {
        self.written.remove_volume(volume);
    }

    /// See [`DirtyMap::take_as`].
    pub(crate) fn take_as(&mut self, from: VolumeId, to: VolumeId) -> WrittenSectors {
        WrittenSectors { written: self.written.take_as(from, to), ..Self::default() }
    }

    /// The parts of `extent` that the joiner is known to have, in ascending order.
    pub(crate) fn unwritten(
        &self,
        volume: VolumeId,
        extent: Extent,
    ) -> impl Iterator<Item = Extent> {
        let mut runs = self.within(volume, Extent::of_blocks(extent.blocks())).peekable();
        let mut reached = 0;
        let gaps = std::iter::from_fn(move || {
            let run = runs.next()?;
            let blocks = Extent::of_blocks(run.blocks());
            let before = blocks.offset.max(reached)..run.offset;
            reached = runs.peek().map_or(blocks.end(), |next| next.offset.min(blocks.end()));
            Some([before, run.end()..reached])
        });
        gaps.flatten().filter_map(move |gap| {
            let (offset, end) = (gap.start.max(extent.offset), gap.end.min(extent.end()));
            (offset < end).then(|| Extent { offset, len: end - offset })
        })
    }

    /// What [`apply`](WrittenSectors::apply) needs to turn `earlier` into this set.
    pub(crate) fn changes_since(&self, earlier: &WrittenSectors) -> WrittenSectors {
        let (ours, theirs) = (&self.written, &earlier.written);
        WrittenSectors { written: ours.without(theirs), removed: theirs.without(ours) }
    }

    pub(crate) fn apply(&mut self, changes: &WrittenSectors) {
        self.written.remove_all(&changes.removed);
        self.written.insert_all(&changes.written);
    }

    /// Takes out changes that have about `len` bytes when encoded. The set that they are applied to
    /// is right again only once it has got all of them.
    pub(crate) fn take_front(&mut self, len: usize) -> WrittenSectors {
        match self.removed.bytes() {
            0 => WrittenSectors { written: self.written.take_front(len), ..Self::default() },
            _ => WrittenSectors { removed: self.removed.take_front(len), ..Self::default() },
        }
    }

    /// See [`DirtyMap::share_with`].
    pub(crate) fn share_with(&mut self, other: &WrittenSectors, volume: VolumeId, extent: Extent) {
        self.written.share_with(&other.written, volume, scaled(extent));
    }

    pub(crate) fn maps_mut(&mut self) -> [&mut DirtyMap; 2] {
        [&mut self.written, &mut self.removed]
    }
}

impl Validate for WrittenSectors {
    fn validate(&self) -> Validity {
        let WrittenSectors { written, removed } = self;
        let sectors = VOLUME_SIZE_MAX / SECTOR;
        written.validate_below(sectors).and(removed.validate_below(sectors))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::super::span::SPAN;
    use super::*;

    const VOLUME: VolumeId = VolumeId(1);
    const SECTORS: u64 = 40 * SCALE;
    /// The sectors lie on both sides of the end of a span.
    const FIRST: u64 = SPAN - SECTORS / 2;

    fn any_sectors(rng: &mut SmallRng) -> (std::ops::Range<usize>, Extent) {
        let start = rng.random_range(0..SECTORS);
        let longest = [1, 3, 9, 40][rng.random_range(0..4)];
        let end = SECTORS.min(start + rng.random_range(1..=longest));
        let extent = Extent { offset: (FIRST + start) * SECTOR, len: (end - start) * SECTOR };
        (start as usize..end as usize, extent)
    }

    fn unwritten(set: &WrittenSectors, extent: Extent) -> Vec<usize> {
        let sectors =
            set.unwritten(VOLUME, extent).flat_map(|it| it.offset / SECTOR..it.end() / SECTOR);
        sectors.map(|sector| (sector - FIRST) as usize).collect()
    }

    /// The model has a flag for each sector that the joiner lacks. A block becomes clean when it is sent.
    #[test]
    fn it_knows_exactly_what_the_joiner_has_of_each_dirty_block_and_so_does_its_heir() {
        let all = Extent { offset: FIRST * SECTOR, len: SECTORS * SECTOR };
        for seed in 0..50 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let mut lacks = [false; SECTORS as usize];
            let [mut set, mut covered, mut heir] = [(); 3].map(|()| WrittenSectors::default());
            for _ in 0..300 {
                let (sectors, extent) = any_sectors(rng);
                let block_of = |sector: usize| sector / 8 * 8..sector / 8 * 8 + 8;
                let blocks = block_of(sectors.start).start..block_of(sectors.end - 1).end;
                match rng.random_range(0..10) {
                    0..3 => lacks[blocks].fill(false),
                    3 => {
                        set.forget(VOLUME, extent);
                        lacks[blocks].fill(true);
                    }
                    _ => {
                        let first = |block: Extent| (block.offset / SECTOR - FIRST) as usize;
                        let is_clean = |block| !lacks[block_of(first(block))].contains(&true);
                        set.note_written(VOLUME, extent, |_, it| is_clean(it).then(Vec::new));
                        lacks[sectors].fill(true);
                    }
                }
                let (sectors, extent) = any_sectors(rng);
                let is_dirty = |sector: &usize| lacks[block_of(*sector)].contains(&true);
                let found = unwritten(&set, extent);
                assert!(found.iter().all(|sector| sectors.contains(sector)));
                let has = sectors.filter(is_dirty).filter(|sector| !lacks[*sector]);
                assert!(found.into_iter().filter(is_dirty).eq(has), "seed {seed}");

                if rng.random_bool(0.1) {
                    let mut changes = set.changes_since(&covered);
                    while !changes.is_empty() {
                        let part = changes.take_front(1);
                        part.validate().unwrap();
                        heir.apply(&part);
                    }
                    assert_eq!(unwritten(&heir, all), unwritten(&set, all));
                    covered = set.clone();
                }
            }
        }
    }

    #[test]
    fn the_last_sector_of_the_largest_volume_is_in_range() {
        let mut set = WrittenSectors::default();
        set.note_written(
            VOLUME,
            Extent { offset: VOLUME_SIZE_MAX - SECTOR, len: SECTOR },
            |_, _| Some(Vec::new()),
        );
        assert!(!set.is_empty() && set.validate().is_ok());
    }
}
