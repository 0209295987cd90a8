//! Which blocks a joiner's staged layer has, so that a resync asks for no block's room twice.

use serde::{Deserialize, Serialize};

use super::dirty_map::DirtyMap;
use crate::types::extent::Extent;
use crate::types::ids::VolumeId;
use crate::types::validate::{Validate, Validity};

/// It decides only how much room is asked for, and never what is copied.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct StagedBlocks {
    /// The blocks that the layer has with data.
    all: DirtyMap,
    /// Those of them that are to be sent with data again.
    rewritten: DirtyMap,
}

impl StagedBlocks {
    pub(super) fn rewritten_bytes(&self) -> u64 {
        self.rewritten.bytes()
    }

    /// Takes in a change to `extent` of the `dirty` blocks that have data.
    pub(super) fn follow(&mut self, dirty: &DirtyMap, image: VolumeId, extent: Extent) {
        for staged in self.all.within(image, extent) {
            self.rewritten.remove(image, staged);
            dirty.within(image, staged).for_each(|run| self.rewritten.insert(image, run));
        }
    }

    pub(super) fn note_data(&mut self, dirty: &DirtyMap, image: VolumeId, extent: Extent) {
        self.all.insert(image, extent);
        self.follow(dirty, image, extent);
    }

    pub(super) fn note_zeros(&mut self, image: VolumeId, extent: Extent) {
        self.maps_mut().for_each(|map| map.remove(image, extent));
    }

    /// The joiner moves its staged layers in the same way.
    pub(super) fn move_layer(&mut self, from: VolumeId, to: VolumeId) {
        for map in self.maps_mut() {
            let moved = map.take_as(from, to);
            map.insert_all(&moved);
        }
    }

    pub(super) fn remove_volume(&mut self, image: VolumeId) {
        self.maps_mut().for_each(|map| map.remove_volume(image));
    }

    pub(super) fn maps_mut(&mut self) -> impl Iterator<Item = &mut DirtyMap> {
        [&mut self.all, &mut self.rewritten].into_iter()
    }
}

impl Validate for StagedBlocks {
    fn validate(&self) -> Validity {
        let StagedBlocks { all, rewritten } = self;
        all.validate().and(rewritten.validate())
    }
}
