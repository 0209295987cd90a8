//! The sectors that a source could not read, and so sent to the joiner as lost.
//!
//! Such a sector is **unconfirmed** until it is repaired or overwritten, which makes it dirty
//! again, or until every other member has been found to lack it too. No layer is sealed while a
//! sector is unconfirmed, so a resync never spreads a loss that could have been repaired.

use std::collections::BTreeMap;
use std::ops::Range;

use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use crate::types::extent::{Extent, SECTOR, VOLUME_SIZE_MAX};
use crate::types::ids::VolumeId;
use crate::types::validate::{PART_MAX, Validate, Validity, require};

/// The sectors that one joiner was sent as lost, by volume.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BadSectors {
    volumes: BTreeMap<VolumeId, Sectors>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Sectors {
    sent: RoaringTreemap,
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

/// It takes time by the runs and not by the sectors, of which a small set can have billions.
fn runs_of(sectors: &RoaringTreemap) -> Vec<Extent> {
    let mut runs = Vec::new();
    for (high, bitmap) in sectors.bitmaps() {
        let offset = |low: &u32| (u64::from(high) << u32::BITS | u64::from(*low)) * SECTOR;
        let mut sectors = bitmap.iter();
        while let Some(run) = sectors.next_range() {
            let (first, last) = (offset(run.start()), offset(run.end()));
            runs.push(Extent { offset: first, len: last + SECTOR - first });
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

    /// Whether any sector of `extent` has been sent as lost.
    pub(crate) fn was_sent(&self, volume: VolumeId, extent: Extent) -> bool {
        let sent = self.volumes.get(&volume).map(|it| &it.sent);
        sent.is_some_and(|sent| sectors(extent).any(|sector| sent.contains(sector)))
    }

    /// As many unconfirmed sectors as one fetch can ask for.
    pub(crate) fn next_unconfirmed(&self) -> Option<(VolumeId, Vec<Extent>)> {
        let (volume, it) = self.volumes.iter().find(|(_, it)| !it.unconfirmed.is_empty())?;
        Some((*volume, runs(it.unconfirmed.iter().take((PART_MAX / SECTOR) as usize))))
    }

    pub(crate) fn encoded_len(&self) -> usize {
        let len = |it: &Sectors| it.sent.serialized_size() + it.unconfirmed.serialized_size();
        self.volumes.values().map(len).sum()
    }

    /// Records sectors as sent. A confirmed sector that is sent again stays confirmed. Otherwise
    /// writes to the rest of its block could prevent every seal.
    pub(crate) fn note_sent(&mut self, volume: VolumeId, extent: Extent) {
        let it = self.volumes.entry(volume).or_default();
        let mut new = RoaringTreemap::new();
        new.insert_range(sectors(extent));
        new -= &it.sent;
        it.sent |= &new;
        it.unconfirmed |= new;
    }

    pub(crate) fn confirm(&mut self, volume: VolumeId, extent: Extent) {
        if let Some(it) = self.volumes.get_mut(&volume) {
            it.unconfirmed.remove_range(sectors(extent));
        }
    }

    pub(crate) fn note_written(&mut self, volume: VolumeId, extent: Extent) {
        let Some(it) = self.volumes.get_mut(&volume) else { return };
        it.unconfirmed.remove_range(sectors(extent));
        it.sent.remove_range(sectors(extent));
        if it.sent.is_empty() {
            self.remove_volume(volume);
        }
    }

    pub(crate) fn remove_volume(&mut self, volume: VolumeId) {
        self.volumes.remove(&volume);
    }

    pub(crate) fn into_extents(self) -> impl Iterator<Item = (VolumeId, Vec<Extent>)> {
        self.volumes.into_iter().map(|(volume, it)| (volume, runs_of(&it.sent)))
    }
}

impl Validate for BadSectors {
    fn validate(&self) -> Validity {
        let BadSectors { volumes } = self;
        let mut sets =
            volumes.values().flat_map(|Sectors { sent, unconfirmed }| [sent, unconfirmed]);
        let is_in_range =
            sets.all(|it| it.max().is_none_or(|last| last < VOLUME_SIZE_MAX / SECTOR));
        require(is_in_range, "a bad sector is out of range")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOLUME: VolumeId = VolumeId(1);

    #[test]
    fn a_confirmed_sector_becomes_unconfirmed_again_only_after_a_write() {
        let (mut bad_sectors, lost) = (BadSectors::default(), Extent { offset: 512, len: 1024 });
        bad_sectors.note_sent(VOLUME, lost);
        assert_eq!(bad_sectors.next_unconfirmed(), Some((VOLUME, vec![lost])));
        bad_sectors.confirm(VOLUME, lost);
        bad_sectors.note_sent(VOLUME, lost);
        assert!(!bad_sectors.has_unconfirmed());

        let written = Extent { offset: 1024, len: 512 };
        bad_sectors.note_written(VOLUME, written);
        bad_sectors.note_sent(VOLUME, lost);
        assert_eq!(bad_sectors.next_unconfirmed(), Some((VOLUME, vec![written])));
    }
}
