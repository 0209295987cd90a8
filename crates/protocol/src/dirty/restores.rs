//! Which sectors of a clone, or of a volume that was rolled back, are still those of its snapshot.
//!
//! A write to part of a block stores the whole block anew, under one checksum. If that block rots, the
//! snapshot still has the sectors that nobody wrote. An absent copy has them in no image of its own that
//! a staged layer would lie on, so a source [reads them there](crate::node::resync) and sends them.
//!
//! The record follows from the log alone, and so outlasts any resync that begins again. It is kept only
//! for what is restored while a copy is absent, and until none is.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::dirty_map::DirtyMap;
use super::written_sectors::WrittenSectors;
use crate::log::{Applied, Log};
use crate::types::extent::Extent;
use crate::types::ids::VolumeId;
use crate::types::position::Index;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restores {
    /// Each restored volume, with the image that it was given and the entry that did so.
    origins: BTreeMap<VolumeId, (VolumeId, Index)>,
    /// The blocks that have been written since, in whichever layer.
    blocks: DirtyMap,
    sectors: WrittenSectors,
}

impl Restores {
    pub(crate) fn is_empty(&self) -> bool {
        self.origins.is_empty()
    }

    pub(crate) fn maps_mut(&mut self) -> impl Iterator<Item = &mut DirtyMap> {
        [&mut self.blocks].into_iter().chain(self.sectors.maps_mut())
    }

    /// It must be told of every entry that `log` applies.
    pub(crate) fn note_applied(&mut self, applied: &Applied, log: &Log) {
        match applied {
            Applied::Cloned(volume, image) => self.begin(*volume, *image, log),
            Applied::RolledBack(all) => all.iter().for_each(|it| self.begin(it.0, it.1, log)),
            Applied::Deleted(volume, _) => self.remove_volume(*volume),
            _ if self.is_empty() => {}
            _ => applied.pieces().for_each(|(volume, it)| self.note_written(volume, it.extent())),
        }
    }

    fn begin(&mut self, volume: VolumeId, image: VolumeId, log: &Log) {
        self.remove_volume(volume);
        if !log.forgets_origins() {
            self.origins.insert(volume, (image, log.committed().index));
        }
    }

    fn remove_volume(&mut self, volume: VolumeId) {
        self.origins.remove(&volume);
        self.blocks.remove_volume(volume);
        self.sectors.remove_volume(volume);
    }

    fn note_written(&mut self, volume: VolumeId, extent: Extent) {
        if self.origins.contains_key(&volume) {
            let is_untouched = |block| self.blocks.within(volume, block).next().is_none();
            self.sectors.note_written(volume, extent, |_, it| is_untouched(it).then(Vec::new));
            self.blocks.insert(volume, extent);
        }
    }

    /// The image that `image` was restored from, if that still exists.
    pub(crate) fn origin_of(&self, image: VolumeId, log: &Log) -> Option<VolumeId> {
        let (snapshots, volume) = (log.snapshots(), log.snapshots().volume_of(image));
        let &(origin, restored) = self.origins.get(&volume)?;
        let mut earlier = snapshots.chain(volume).filter(|link| link.level < restored);
        (earlier.all(|link| link.parent != Some(image)) && log.has_image(origin)).then_some(origin)
    }

    /// The parts of `extent` that are the origin's, in the blocks of `volume` that were written in part.
    pub(crate) fn unwritten(
        &self,
        volume: VolumeId,
        extent: Extent,
    ) -> impl Iterator<Item = Extent> {
        self.sectors.unwritten(volume, extent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::Entry;
    use crate::types::extent::{BLOCK, SECTOR};
    use crate::types::snapshot::{SnapshotId, SnapshotMark, SnapshotOrder};
    use crate::types::version::Version;

    const VOLUME: VolumeId = VolumeId(1);

    fn mark(number: u64) -> SnapshotMark {
        SnapshotMark { order: SnapshotOrder(number), id: SnapshotId(number << 8) }
    }

    fn apply(log: &mut Log, entry: Entry) {
        log.append(entry);
        log.apply_next();
    }

    /// The volume has two snapshots, and has been rolled back to the first.
    fn rolled_back() -> (Log, Restores) {
        let (mut log, mut restores) = (Log::default(), Restores::default());
        apply(&mut log, Entry::Resize { volume: VOLUME, size: 4 * BLOCK });
        [1, 2].into_iter().for_each(|it| apply(&mut log, Entry::Snapshot(mark(it))));
        apply(&mut log, Entry::Version(Version::SAFEGUARDS));
        restores.begin(VOLUME, mark(1).id.image_of(VOLUME), &log);
        (log, restores)
    }

    #[test]
    fn only_the_images_since_a_rollback_have_its_origin_and_only_while_that_exists() {
        let (mut log, restores) = rolled_back();
        apply(&mut log, Entry::Snapshot(mark(3)));
        let [first, second, third] = [1, 2, 3].map(|it| mark(it).id.image_of(VOLUME));
        let origins = [first, second, third, VOLUME].map(|it| restores.origin_of(it, &log));
        assert_eq!(origins, [None, None, Some(first), Some(first)]);
        log.release_snapshot(mark(1).order);
        assert_eq!(restores.origin_of(VOLUME, &log), None);
    }

    #[test]
    fn a_sector_is_the_origins_only_if_no_write_since_the_last_rollback_has_covered_it() {
        let (log, mut restores) = rolled_back();
        let sectors = |first, count| Extent { offset: first * SECTOR, len: count * SECTOR };
        for extent in [sectors(0, 9), sectors(1, 1), sectors(15, 1)] {
            restores.note_written(VOLUME, extent);
        }
        assert!(restores.unwritten(VOLUME, sectors(0, 32)).eq([sectors(9, 6)]));
        restores.begin(VOLUME, mark(2).id.image_of(VOLUME), &log);
        restores.note_written(VOLUME, sectors(0, 1));
        assert!(restores.unwritten(VOLUME, sectors(0, 32)).eq([sectors(1, 7)]));
    }
}
