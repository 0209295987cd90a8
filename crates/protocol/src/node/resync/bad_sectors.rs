//! The sectors that a joiner was sent as lost.
//!
//! Each is in **doubt** until it has been repaired or written, so that it is sent again, or until
//! every other member has been found to lack it too. No layer is sealed while one is.

use std::collections::BTreeMap;
use std::ops::Range;

use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use crate::types::extent::{Extent, SECTOR};
use crate::types::ids::VolumeId;
use crate::wire::message::PART_MAX;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::node) struct BadSectors {
    volumes: BTreeMap<VolumeId, Sectors>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Sectors {
    sent: RoaringTreemap,
    in_doubt: RoaringTreemap,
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
    pub(super) fn is_empty(&self) -> bool {
        self.volumes.is_empty()
    }

    pub(in crate::node) fn has_doubts(&self) -> bool {
        self.volumes.values().any(|it| !it.in_doubt.is_empty())
    }

    /// As much of what is in doubt as one fetch can ask for.
    pub(super) fn next_doubt(&self) -> Option<(VolumeId, Vec<Extent>)> {
        let (volume, it) = self.volumes.iter().find(|(_, it)| !it.in_doubt.is_empty())?;
        Some((*volume, runs(it.in_doubt.iter().take((PART_MAX / SECTOR) as usize))))
    }

    pub(super) fn encoded_len(&self) -> usize {
        let len = |it: &Sectors| it.sent.serialized_size() + it.in_doubt.serialized_size();
        self.volumes.values().map(len).sum()
    }

    /// What is sent again raises no new doubt. Else writes to the rest of its block would keep
    /// every freeze from ending in a seal.
    pub(super) fn note_sent(&mut self, volume: VolumeId, extent: Extent) {
        let it = self.volumes.entry(volume).or_default();
        let mut new = RoaringTreemap::new();
        new.insert_range(sectors(extent));
        new -= &it.sent;
        it.sent |= &new;
        it.in_doubt |= new;
    }

    pub(super) fn confirm(&mut self, volume: VolumeId, extent: Extent) {
        if let Some(it) = self.volumes.get_mut(&volume) {
            it.in_doubt.remove_range(sectors(extent));
        }
    }

    pub(super) fn note_written(&mut self, volume: VolumeId, extent: Extent) {
        let Some(it) = self.volumes.get_mut(&volume) else { return };
        it.in_doubt.remove_range(sectors(extent));
        it.sent.remove_range(sectors(extent));
        if it.sent.is_empty() {
            self.remove_volume(volume);
        }
    }

    pub(super) fn remove_volume(&mut self, volume: VolumeId) {
        self.volumes.remove(&volume);
    }

    pub(super) fn into_extents(self) -> impl Iterator<Item = (VolumeId, Vec<Extent>)> {
        self.volumes.into_iter().map(|(volume, it)| (volume, runs(it.sent.iter())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOLUME: VolumeId = VolumeId(1);

    #[test]
    fn a_confirmed_loss_is_doubted_again_only_after_a_write() {
        let (mut bad_sectors, lost) = (BadSectors::default(), Extent { offset: 512, len: 1024 });
        bad_sectors.note_sent(VOLUME, lost);
        assert_eq!(bad_sectors.next_doubt(), Some((VOLUME, vec![lost])));
        bad_sectors.confirm(VOLUME, lost);
        bad_sectors.note_sent(VOLUME, lost);
        assert!(!bad_sectors.has_doubts());

        let written = Extent { offset: 1024, len: 512 };
        bad_sectors.note_written(VOLUME, written);
        bad_sectors.note_sent(VOLUME, lost);
        assert_eq!(bad_sectors.next_doubt(), Some((VOLUME, vec![written])));
    }
}
