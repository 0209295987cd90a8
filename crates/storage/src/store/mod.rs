//! The volumes' contents, written in place.
//!
//! A volume is cut into **spans**. A span that holds data has a **slot** in one of a few big
//! sparse files, and a mask of the blocks that the slot holds. Every other block is zeros, whatever
//! the file has there. This map lives in memory and is saved whole by each checkpoint.
//!
//! Staged blocks get slots of their own. Admission only moves their map over the image's. Each span
//! is **folded** in when it is next touched, which moves no data but may leave it in several
//! slots. [`Store::tidy`] folds the rest and gathers such spans into one slot again.
//!
//! # Why replay works
//!
//! After a crash the map is the checkpoint's, but the files may hold any later write. Replay still
//! gives the right image, because **a sector that the checkpoint's map refers to is changed only if
//! replay will overwrite it or drop it**:
//!
//! - A write, a zero, a drop, a discard and an admission are all repeated.
//! - A `Stage` may not be, so it writes only to slots that no checkpoint mentions.
//! - Gathering is not, so it only fills places that the map does not use, and leaves its sources.
//! - A slot is reused only after a checkpoint that is free of it.

mod files;
mod fold;
mod layer;
mod mask;
mod query;
mod slots;
mod soundness;
mod write;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use twinsite_protocol::ids::{GroupId, VolumeId};
use twinsite_protocol::store::Change;

use self::files::Files;
use self::layer::{Layer, Overlay};
use self::slots::Slots;
use crate::disk::{Disk, DiskError};
use crate::geometry::Geometry;
use crate::ranges::Ranges;

/// A call that fails with [`DiskError::Full`] may be repeated. Any other error is the end.
pub struct Store {
    files: Files,
    map: Map,
    slots: Slots,
    /// The spans of images that lie in more than one slot.
    scattered: BTreeSet<(VolumeId, u64)>,
}

/// A volume that holds nothing has no entry.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Map {
    images: BTreeMap<VolumeId, Layer>,
    /// Part of the image, but not yet folded into it. The oldest is first.
    admitted: BTreeMap<VolumeId, VecDeque<Overlay>>,
    staged: BTreeMap<GroupId, BTreeMap<VolumeId, Overlay>>,
}

/// The store's part of a checkpoint.
#[derive(Serialize, Deserialize)]
pub(crate) struct Snapshot {
    files: Files,
    map: Map,
    slots_end: u64,
}

impl Store {
    pub(crate) fn new(geometry: Geometry) -> Store {
        let Geometry { span_blocks, slots_per_file, .. } = geometry;
        Store::with_map(
            Files { span_blocks, slots_per_file: slots_per_file.into() },
            Map::default(),
        )
    }

    /// Goes back to a checkpoint, and frees the space of the slots that were taken since.
    pub(crate) fn restore(disk: &mut impl Disk, snapshot: Snapshot) -> Result<Store, DiskError> {
        let store = Store::with_map(snapshot.files, snapshot.map);
        let end = store.files.end_on_disk(disk)?;
        store.files.punch_slots(disk, store.slots.free(), end)?;
        Ok(store)
    }

    fn with_map(files: Files, map: Map) -> Store {
        let slots = Slots::all_but(map.layers().flat_map(Layer::fragments).map(|held| held.slot));
        let mut scattered = BTreeSet::new();
        for (volume, image) in &map.images {
            let neighbours = image.fragments().zip(image.fragments().skip(1));
            let shared = neighbours.filter(|(one, next)| one.span == next.span);
            scattered.extend(shared.map(|(one, _)| (*volume, one.span)));
        }
        Store { files, map, slots, scattered }
    }

    pub fn apply(&mut self, disk: &mut impl Disk, change: &Change) -> Result<(), DiskError> {
        match change {
            Change::Write { volume, piece } => self.write(disk, *volume, piece),
            Change::DropVolume { volume } => self.drop_volume(disk, *volume),
            Change::Stage { group, volume, pieces } => {
                pieces.iter().try_for_each(|piece| self.stage(disk, *group, *volume, piece))
            }
            Change::AdmitStaged { group } => {
                for (volume, overlay) in self.map.staged.remove(group).unwrap_or_default() {
                    self.map.admitted.entry(volume).or_default().push_back(overlay);
                }
                Ok(())
            }
            Change::DiscardStaged { group } => {
                let overlays = self.map.staged.remove(group).unwrap_or_default();
                self.drop_layers(disk, overlays.into_values().map(|overlay| overlay.layer))
            }
        }
    }

    /// Whether a checkpoint would give space back.
    pub fn wants_checkpoint(&self) -> bool {
        self.slots.has_retired()
    }

    pub(crate) fn begin_checkpoint(&mut self) -> Snapshot {
        self.slots.begin_checkpoint();
        let snapshot =
            Snapshot { files: self.files, map: self.map.clone(), slots_end: self.slots.end() };
        debug_assert!(snapshot.is_sound(), "recovery would refuse this checkpoint");
        snapshot
    }

    pub(crate) fn finish_checkpoint(&mut self, disk: &mut impl Disk) -> Result<(), DiskError> {
        self.files.punch_slots(disk, &self.slots.finish_checkpoint(), u64::MAX)
    }

    fn drop_volume(&mut self, disk: &mut impl Disk, volume: VolumeId) -> Result<(), DiskError> {
        let mut overlays = self.map.admitted.remove(&volume).unwrap_or_default();
        self.map.staged.retain(|_, volumes| {
            overlays.extend(volumes.remove(&volume));
            !volumes.is_empty()
        });
        let image = self.map.images.remove(&volume);
        self.drop_layers(disk, overlays.into_iter().map(|overlay| overlay.layer).chain(image))
    }

    fn drop_layers(
        &mut self,
        disk: &mut impl Disk,
        layers: impl Iterator<Item = Layer>,
    ) -> Result<(), DiskError> {
        let mut dropped = Ranges::default();
        for layer in layers {
            for fragment in layer.fragments() {
                self.slots.retire(fragment.slot);
                dropped.insert(fragment.slot.0..fragment.slot.0 + 1);
            }
        }
        self.files.punch_slots(disk, &dropped, u64::MAX)
    }
}

impl Map {
    fn overlays(&self) -> impl Iterator<Item = &Overlay> {
        self.admitted.values().flatten().chain(self.staged.values().flat_map(BTreeMap::values))
    }

    fn layers(&self) -> impl Iterator<Item = &Layer> {
        self.images.values().chain(self.overlays().map(|overlay| &overlay.layer))
    }

    fn image(&self, volume: VolumeId, span: u64) -> &[layer::Fragment] {
        self.images.get(&volume).map_or(&[], |image| image.get(span))
    }

    /// The first span from `from` on in which the image may hold data.
    fn next_span(&self, volume: VolumeId, from: u64) -> Option<u64> {
        let admitted = self.admitted.get(&volume).into_iter().flatten();
        let layers = admitted.map(|overlay| &overlay.layer).chain(self.images.get(&volume));
        layers.filter_map(|layer| layer.next_span(from)).min()
    }
}

impl Snapshot {
    /// Makes the slots that it refers to durable.
    pub(crate) fn sync(&self, disk: &mut impl Disk) -> Result<(), DiskError> {
        self.files.sync(disk, self.slots_end)
    }
}
