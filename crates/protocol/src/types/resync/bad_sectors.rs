//! Sectors that a replica is known to lack, and whether the other members have been asked for them.
//!
//! Such a sector is **unconfirmed** until it is repaired or overwritten, or until every other member
//! has been found to lack it too. There are two kinds of record.
//!
//! - A source records what it could not read, and so sent to a joiner as lost. No layer is sealed
//!   while a sector is unconfirmed, so a resync never spreads a loss that could have been repaired.
//! - A replica records what it lacks itself, because no member could supply it. It asks again in
//!   each view, since a replica that was absent may have the sectors.

use std::collections::BTreeMap;
use std::ops::Range;

use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use crate::types::extent::{Extent, PART_MAX, SECTOR};
use crate::types::ids::VolumeId;
use crate::types::log::Log;

/// A replica records about this many of its own sectors at most, which bounds the work of each view.
/// Any more are left to the scrub.
const OWN_SECTORS_MAX: u64 = (256 << 20) / SECTOR;

/// The sectors that one replica lacks, by volume.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BadSectors {
    volumes: BTreeMap<VolumeId, Sectors>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Sectors {
    lost: RoaringTreemap,
    unconfirmed: RoaringTreemap,
}

fn sectors(extent: Extent) -> Range<u64> {
    extent.offset / SECTOR..extent.end() / SECTOR
}

fn runs(ascending: impl Iterator<Item = u64>) -> Vec<Extent> {
    let mut runs: Vec<Extent> = Vec::new();
    for offset in ascending.map(|sector| sector * SECTOR) {
        match runs.last_mut() {
            Some(run) if run.end() == offset => run.len += SECTOR,
            _ => runs.push(Extent { offset, len: SECTOR }),
        }
    }
    runs
}

impl BadSectors {
    pub(crate) fn is_empty(&self) -> bool {
        self.volumes.is_empty()
    }

    pub(crate) fn has_unconfirmed(&self) -> bool {
        self.volumes.values().any(|it| !it.unconfirmed.is_empty())
    }

    /// As many unconfirmed sectors as one fetch can ask for.
    pub(crate) fn next_unconfirmed(&self) -> Option<(VolumeId, Vec<Extent>)> {
        let (volume, it) = self.volumes.iter().find(|(_, it)| !it.unconfirmed.is_empty())?;
        Some((*volume, runs(it.unconfirmed.iter().take((PART_MAX / SECTOR) as usize))))
    }

    pub(crate) fn encoded_len(&self) -> usize {
        let len = |it: &Sectors| it.lost.serialized_size() + it.unconfirmed.serialized_size();
        self.volumes.values().map(len).sum()
    }

    /// Records sectors as lost. A confirmed sector that is sent again stays confirmed. Otherwise
    /// writes to the rest of its block could prevent every seal.
    pub(crate) fn note_lost(&mut self, volume: VolumeId, extent: Extent) {
        let it = self.volumes.entry(volume).or_default();
        let mut new = RoaringTreemap::new();
        new.insert_range(sectors(extent));
        new -= &it.lost;
        it.lost |= &new;
        it.unconfirmed |= new;
    }

    pub(crate) fn confirm(&mut self, volume: VolumeId, extent: Extent) {
        if let Some(it) = self.volumes.get_mut(&volume) {
            it.unconfirmed.remove_range(sectors(extent));
        }
    }

    /// Records sectors as lost in a replica's own record, if that has room.
    pub(crate) fn note_own_loss(&mut self, volume: VolumeId, extents: &[Extent]) {
        if self.has_room() {
            extents.iter().for_each(|extent| self.note_lost(volume, *extent));
        }
    }

    fn has_room(&self) -> bool {
        self.volumes.values().map(|it| it.lost.len()).sum::<u64>() < OWN_SECTORS_MAX
    }

    /// Whether a replica's own record may change if these sectors are found to be lost everywhere.
    pub(crate) fn is_news(&self, volume: VolumeId, extents: &[Extent]) -> bool {
        let is_listed = |at| self.volumes.get(&volume).is_some_and(|it| it.lost.contains(at));
        let mut all = extents.iter().flat_map(|extent| sectors(*extent));
        self.has_unconfirmed() || (self.has_room() && !all.all(is_listed))
    }

    /// Makes every sector unconfirmed, and forgets those of volumes that the log does not have.
    pub(crate) fn ask_again(&mut self, log: &Log) {
        self.volumes.retain(|volume, _| log.volumes().contains_key(volume));
        self.volumes.values_mut().for_each(|it| it.unconfirmed.clone_from(&it.lost));
    }

    pub(crate) fn note_written(&mut self, volume: VolumeId, extent: Extent) {
        let Some(it) = self.volumes.get_mut(&volume) else { return };
        it.unconfirmed.remove_range(sectors(extent));
        it.lost.remove_range(sectors(extent));
        if it.lost.is_empty() {
            self.remove_volume(volume);
        }
    }

    pub(crate) fn remove_volume(&mut self, volume: VolumeId) {
        self.volumes.remove(&volume);
    }

    pub(crate) fn into_extents(self) -> impl Iterator<Item = (VolumeId, Vec<Extent>)> {
        self.volumes.into_iter().map(|(volume, it)| (volume, runs(it.lost.iter())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOLUME: VolumeId = VolumeId(1);

    #[test]
    fn a_full_record_takes_no_more_but_still_confirms_what_it_has() {
        let (mut own, lost) =
            (BadSectors::default(), Extent { offset: 0, len: OWN_SECTORS_MAX * SECTOR });
        let more = [Extent { offset: lost.end(), len: SECTOR }];
        assert!(own.is_news(VOLUME, &more));
        own.note_own_loss(VOLUME, &[lost]);
        own.note_own_loss(VOLUME, &more);
        assert!(own.is_news(VOLUME, &[lost]));
        own.confirm(VOLUME, lost);
        assert!(!own.has_unconfirmed() && !own.is_news(VOLUME, &more));
    }

    #[test]
    fn a_confirmed_sector_becomes_unconfirmed_again_only_after_a_write() {
        let (mut bad_sectors, lost) = (BadSectors::default(), Extent { offset: 512, len: 1024 });
        bad_sectors.note_lost(VOLUME, lost);
        assert_eq!(bad_sectors.next_unconfirmed(), Some((VOLUME, vec![lost])));
        bad_sectors.confirm(VOLUME, lost);
        bad_sectors.note_lost(VOLUME, lost);
        assert!(!bad_sectors.has_unconfirmed());

        let written = Extent { offset: 1024, len: 512 };
        bad_sectors.note_written(VOLUME, written);
        bad_sectors.note_lost(VOLUME, lost);
        assert_eq!(bad_sectors.next_unconfirmed(), Some((VOLUME, vec![written])));
    }
}
