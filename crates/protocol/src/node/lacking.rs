//! The sectors that a copy knows that it cannot read.
//!
//! A sector is **unasked** until every other member has been asked for it. If none has it, it is
//! **unavailable**. A copy that was absent may have it, so it becomes unasked again whenever a copy
//! is admitted. The record is durable, so no restart or change of view ends a repair early.

use serde::{Deserialize, Serialize};

use super::Step;
use super::shared::Cx;
use crate::log::snapshots::{Move, Snapshots};
use crate::types::extent::{BLOCK, Extent, VOLUME_SIZE_MAX};
use crate::types::extent_set::ExtentSet;
use crate::types::ids::VolumeId;
use crate::types::scrub::{LostSectors, Rescrub};
use crate::types::store::Digests;
use crate::types::validate::PART_MAX;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Lacking {
    unasked: ExtentSet,
    unavailable: ExtentSet,
    /// Whether some sectors have been left out, to keep within [`LostSectors::RUNS_MAX`]. Only a
    /// pass of the scrub finds them again.
    overflowed: bool,
    /// Changes whenever sectors are added, so that the witness is told of them.
    #[serde(skip)]
    revision: u64,
}

impl Lacking {
    pub(super) fn is_empty(&self) -> bool {
        self.run_count() == 0 && !self.overflowed
    }

    pub(super) fn has_unasked(&self) -> bool {
        !self.unasked.is_empty()
    }

    /// Changes when sectors are added, and when the last lost one goes, for which a replaced copy may wait.
    pub(super) fn revision(&self) -> u64 {
        2 * self.revision + u64::from(self.unavailable.is_empty())
    }

    pub(super) fn has_overflowed(&self) -> bool {
        self.overflowed
    }

    /// Whether any sector of `extent` is missing from the record.
    pub(super) fn is_news(&self, volume: VolumeId, extent: Extent) -> bool {
        let mut gaps = self.unavailable.gaps(volume, extent).into_iter();
        gaps.any(|gap| !self.unasked.gaps(volume, gap).is_empty())
    }

    pub(super) fn is_unavailable(&self, volume: VolumeId, extent: Extent) -> bool {
        self.unavailable.gaps(volume, extent).is_empty()
            && self.unasked.within(volume, extent).next().is_none()
    }

    /// The sectors that no member could supply.
    pub(super) fn lost(&self) -> LostSectors {
        match self.overflowed {
            true => LostSectors::Unlisted,
            false => LostSectors::Listed(self.unavailable.iter().collect()),
        }
    }

    /// The lost sectors, and those that have yet to be asked for. Those of a snapshot count as its
    /// volume's, which may share them, and which a copy that lacks the snapshot can read too.
    pub(super) fn all(&self, snapshots: &Snapshots) -> LostSectors {
        if self.overflowed {
            return LostSectors::Unlisted;
        }
        let runs = self.unavailable.iter().chain(self.unasked.iter());
        let runs = runs.map(|(image, run)| (snapshots.volume_of(image), run));
        LostSectors::union([&LostSectors::Listed(runs.collect())])
    }

    /// As many unasked sectors as one fetch can ask for.
    pub(super) fn next_unasked(&self) -> Option<(VolumeId, Vec<Extent>)> {
        let (first, _) = self.unasked.iter().next()?;
        let mut left = PART_MAX;
        let extents = self.unasked.iter().map_while(|(volume, run)| {
            let len = run.len.min(left);
            left -= len;
            (volume == first && len > 0).then_some(Extent { len, ..run })
        });
        Some((first, extents.collect()))
    }

    pub(super) fn note_unreadable(&mut self, volume: VolumeId, extent: Extent) {
        self.revision += 1;
        for gap in self.unavailable.gaps(volume, extent) {
            let before = self.run_count();
            self.unasked.insert(volume, gap);
            if self.has_grown_too_large(before) {
                self.unasked.remove(volume, gap);
                self.overflowed = true;
            }
        }
    }

    pub(super) fn note_unavailable(&mut self, volume: VolumeId, extent: Extent) {
        self.revision += u64::from(self.overflowed || self.is_news(volume, extent));
        self.note_readable(volume, extent);
        let before = self.run_count();
        self.unavailable.insert(volume, extent);
        if self.has_grown_too_large(before) {
            self.unavailable.remove(volume, extent);
            self.overflowed = true;
        }
    }

    /// A full record splits no run. It then lists readable sectors too, which costs only a fetch.
    pub(super) fn note_readable(&mut self, volume: VolumeId, extent: Extent) {
        let is_full = self.run_count() >= LostSectors::RUNS_MAX;
        for set in [&mut self.unasked, &mut self.unavailable] {
            let before = set.run_count();
            set.remove(volume, extent);
            if is_full && set.run_count() > before {
                set.insert(volume, extent);
            }
        }
    }

    /// A write to part of a block copies the rest into the volume's own layer, even if that is lost.
    /// A repair of the snapshot that it comes from no longer reaches it there.
    pub(super) fn note_written(&mut self, volume: VolumeId, extent: Extent, snapshots: &Snapshots) {
        if self.run_count() == 0 {
            return;
        }
        self.note_readable(volume, extent);
        for rest in Extent::of_blocks(extent.blocks()).without(extent) {
            for image in snapshots.images_of(volume) {
                let lost =
                    self.unasked.within(image, rest).chain(self.unavailable.within(image, rest));
                Vec::from_iter(lost).into_iter().for_each(|run| self.note_unreadable(volume, run));
            }
        }
    }

    /// A layer that joins another may be hidden by it, so its sectors are asked for again.
    pub(super) fn move_layer(&mut self, Move { volume, from, to }: Move) {
        let whole = Extent { offset: 0, len: VOLUME_SIZE_MAX };
        let [unasked, unavailable] = [&mut self.unasked, &mut self.unavailable].map(|set| {
            let runs = Vec::from_iter(set.within(from, whole));
            set.remove(from, whole);
            runs
        });
        unasked.into_iter().for_each(|run| self.note_unreadable(to, run));
        for run in unavailable {
            match from == volume {
                true => self.unavailable.insert(to, run),
                false => self.note_unreadable(to, run),
            }
        }
    }

    pub(super) fn retain_volumes(&mut self, keeps: impl Fn(VolumeId) -> bool) {
        self.unasked.retain_volumes(&keeps);
        self.unavailable.retain_volumes(&keeps);
    }

    /// Makes every sector unasked again, because the members have changed.
    pub(super) fn ask_again(&mut self) {
        let unavailable = std::mem::take(&mut self.unavailable);
        unavailable.iter().for_each(|(volume, run)| self.unasked.insert(volume, run));
    }

    fn run_count(&self) -> usize {
        self.unasked.run_count() + self.unavailable.run_count()
    }

    fn has_grown_too_large(&self, before: usize) -> bool {
        self.run_count() > before.max(LostSectors::RUNS_MAX)
    }
}

impl Cx<'_> {
    /// Takes out of the record what a step of the scrub, which began at block `from`, could read.
    pub(super) fn note_scrubbed(&mut self, volume: VolumeId, from: u64, digests: &Digests) {
        let end = digests.next.min(VOLUME_SIZE_MAX / BLOCK);
        let mut failed = ExtentSet::default();
        for (block, _) in digests.blocks.iter().filter(|(_, fingerprint)| fingerprint.is_none()) {
            failed.insert(volume, Extent::of_blocks(*block..block + 1));
        }
        let Lacking { unasked, unavailable, .. } = &self.durable.lacking;
        let mut readable = ExtentSet::default();
        for extent in failed.gaps(volume, Extent::of_blocks(from.min(end)..end)) {
            let runs = unasked.within(volume, extent).chain(unavailable.within(volume, extent));
            runs.for_each(|run| readable.insert(volume, run));
        }
        if !readable.is_empty() {
            self.record(Step::Readable(volume, readable.iter().map(|(_, run)| run).collect()));
        }
    }

    /// Records sectors that could not be read, unless they are known or a pass will find them.
    pub(super) fn note_lacking(&mut self, volume: VolumeId, mut lost: Vec<Extent>) {
        let (lacking, rescrub) = (&self.durable.lacking, self.durable.rescrub);
        lost.retain(|extent| lacking.is_news(volume, *extent));
        if !lost.is_empty() && rescrub == Rescrub::NotNeeded && !lacking.has_overflowed() {
            self.record(Step::Lacks(volume, lost));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOLUME: VolumeId = VolumeId(1);

    #[test]
    fn it_stays_bounded_and_says_when_it_has_left_sectors_out() {
        let (mut lacking, runs) = (Lacking::default(), LostSectors::RUNS_MAX as u64);
        let run = |number: u64| Extent::of_blocks(4 * number..4 * number + 3);
        (0..runs).for_each(|number| lacking.note_unavailable(VOLUME, run(number)));
        lacking.note_readable(VOLUME, Extent::of_blocks(1..2));
        assert!(!lacking.has_overflowed());
        lacking.note_unreadable(VOLUME, run(runs));
        assert_eq!(lacking.lost(), LostSectors::Unlisted);
        assert_eq!(lacking.run_count(), LostSectors::RUNS_MAX);
    }
}
