//! The sectors that have been written to each image's own layer. Nothing is ever taken out of a layer.

use serde::{Deserialize, Serialize};

use super::dirty_map::DirtyMap;
use super::written_sectors::{scaled, unscaled};
use crate::types::extent::{Extent, SECTOR, VOLUME_SIZE_MAX};
use crate::types::ids::VolumeId;
use crate::types::validate::{Validate, Validity};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Writes {
    /// The blocks that one write has covered.
    pub(super) whole: DirtyMap,
    /// The sectors of the writes to parts of blocks.
    sectors: DirtyMap,
}

impl Writes {
    pub(super) fn is_empty(&self) -> bool {
        self.whole.bytes() == 0 && self.sectors.bytes() == 0
    }

    pub(super) fn encoded_len(&self) -> usize {
        self.whole.encoded_len() + self.sectors.encoded_len()
    }

    pub(super) fn insert_sectors(&mut self, image: VolumeId, extent: Extent) {
        self.sectors.insert(image, scaled(extent));
    }

    /// Runs that cover what has been written of `extent`, in no order.
    pub(super) fn within(&self, image: VolumeId, extent: Extent) -> impl Iterator<Item = Extent> {
        let sectors = self.sectors.within(image, scaled(extent)).map(unscaled);
        self.whole.within(image, extent).chain(sectors)
    }

    pub(super) fn add_layer(&mut self, from: VolumeId, to: VolumeId) {
        for map in self.maps_mut() {
            let layer = map.take_as(from, from);
            map.insert_all(&layer.clone().take_as(from, to));
            map.insert_all(&layer);
        }
    }

    pub(super) fn remove_layer(&mut self, image: VolumeId) {
        self.maps_mut().into_iter().for_each(|map| map.remove_volume(image));
    }

    pub(super) fn without(&self, earlier: &Writes) -> Writes {
        let (whole, sectors) = (&earlier.whole, &earlier.sectors);
        Writes { whole: self.whole.without(whole), sectors: self.sectors.without(sectors) }
    }

    pub(super) fn extend(&mut self, later: &Writes) {
        self.whole.insert_all(&later.whole);
        self.sectors.insert_all(&later.sectors);
    }

    /// See [`DirtyMap::take_front`].
    pub(super) fn take_front(&mut self, len: usize) -> Writes {
        match self.whole.bytes() {
            0 => Writes { sectors: self.sectors.take_front(len), ..Writes::default() },
            _ => Writes { whole: self.whole.take_front(len), ..Writes::default() },
        }
    }

    /// See [`DirtyMap::share_with`].
    pub(super) fn share_with(&mut self, other: &Writes, volume: VolumeId, extent: Extent) {
        self.whole.share_with(&other.whole, volume, extent);
        self.sectors.share_with(&other.sectors, volume, scaled(extent));
    }

    pub(super) fn maps_mut(&mut self) -> [&mut DirtyMap; 2] {
        [&mut self.whole, &mut self.sectors]
    }
}

impl Validate for Writes {
    fn validate(&self) -> Validity {
        let Writes { whole, sectors } = self;
        whole.validate().and(sectors.validate_below(VOLUME_SIZE_MAX / SECTOR))
    }
}
