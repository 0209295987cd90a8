//! Which layers make up each volume. A layer that is not named here is garbage.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::{GroupId, VolumeId};
use twinsite_protocol::types::store::ImageId;

/// Identifies a layer. Ids are never reused, so a volume that is dropped and recreated does not
/// find its old contents.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub(super) struct LayerId(u64);

impl LayerId {
    pub(super) fn next(self) -> LayerId {
        LayerId(self.0 + 1)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Stacks {
    /// Each volume's layers, from the bottom up. Writes go to the last one.
    images: BTreeMap<ImageId, Vec<LayerId>>,
    staged: BTreeMap<GroupId, BTreeMap<VolumeId, LayerId>>,
    /// Earlier staged layers, the oldest first. Checkpoints fold them into one.
    set_aside: BTreeMap<ImageId, Vec<LayerId>>,
    last: LayerId,
}

impl Stacks {
    pub(super) fn image(&self, volume: ImageId) -> &[LayerId] {
        self.images.get(&volume).map_or(&[], Vec::as_slice)
    }

    pub(super) fn images(&self) -> impl Iterator<Item = (ImageId, &[LayerId])> {
        self.images.iter().map(|(volume, stack)| (*volume, stack.as_slice()))
    }

    /// The stacks that checkpoints fold: the images, and the layers that have been set aside.
    pub(super) fn folding(&self) -> impl Iterator<Item = (ImageId, &[LayerId])> {
        self.images.iter().chain(&self.set_aside).map(|(volume, stack)| (*volume, stack.as_slice()))
    }

    pub(super) fn last_set_aside(&self, volume: ImageId) -> Option<LayerId> {
        self.set_aside.get(&volume)?.last().copied()
    }

    pub(super) fn staged(&self, ImageId { group, volume }: ImageId) -> Option<LayerId> {
        self.staged.get(&group)?.get(&volume).copied()
    }

    /// The layers that have been set aside, and then the staged one.
    fn ever_staged(&self, volume: ImageId) -> Vec<LayerId> {
        let set_aside = self.set_aside.get(&volume).into_iter().flatten().copied();
        set_aside.chain(self.staged(volume)).collect()
    }

    pub(super) fn to_read(&self, volume: ImageId, is_staged: bool) -> Vec<LayerId> {
        if is_staged { self.ever_staged(volume) } else { self.image(volume).to_vec() }
    }

    /// These include the layers that have been set aside.
    pub(super) fn all_staged(&self) -> impl Iterator<Item = (ImageId, LayerId)> {
        let staged = self.staged.iter().flat_map(|(&group, volumes)| {
            volumes.iter().map(move |(&volume, layer)| (ImageId { group, volume }, *layer))
        });
        let set_aside = self.set_aside.iter();
        staged.chain(set_aside.flat_map(|(volume, all)| all.iter().map(|layer| (*volume, *layer))))
    }

    pub(super) fn layers(&self) -> impl Iterator<Item = LayerId> {
        self.images.values().flatten().copied().chain(self.all_staged().map(|(_, layer)| layer))
    }

    pub(super) fn begin_image(&mut self, volume: ImageId) -> LayerId {
        self.last.0 += 1;
        self.images.insert(volume, vec![self.last]);
        self.last
    }

    pub(super) fn begin_staged(&mut self, ImageId { group, volume }: ImageId) -> LayerId {
        self.last.0 += 1;
        self.staged.entry(group).or_default().insert(volume, self.last);
        self.last
    }

    pub(super) fn admit(&mut self, group: GroupId) {
        for (volume, layer) in self.staged.remove(&group).unwrap_or_default() {
            self.images.entry(ImageId { group, volume }).or_default().push(layer);
        }
        self.discard_set_aside(group);
    }

    pub(super) fn discard(&mut self, group: GroupId) {
        self.staged.remove(&group);
        self.discard_set_aside(group);
    }

    pub(super) fn set_aside(&mut self, group: GroupId) {
        for (volume, layer) in self.staged.remove(&group).unwrap_or_default() {
            self.set_aside.entry(ImageId { group, volume }).or_default().push(layer);
        }
    }

    fn discard_set_aside(&mut self, group: GroupId) {
        self.set_aside.retain(|volume, _| volume.group != group);
    }

    pub(super) fn drop_volume(&mut self, volume: ImageId) {
        self.images.remove(&volume);
        self.set_aside.remove(&volume);
        if let Some(staged) = self.staged.get_mut(&volume.group) {
            staged.remove(&volume.volume);
            if staged.is_empty() {
                self.staged.remove(&volume.group);
            }
        }
    }

    /// Takes out a layer that has been folded away, unless its volume has gone since.
    pub(super) fn remove(&mut self, volume: ImageId, layer: LayerId) {
        for stacks in [&mut self.images, &mut self.set_aside] {
            stacks.entry(volume).and_modify(|stack| stack.retain(|it| *it != layer));
        }
    }

    pub(super) fn has_issued(&self, layer: LayerId) -> bool {
        layer <= self.last
    }

    pub(super) fn is_valid(&self) -> bool {
        let mut layers: Vec<_> = self.layers().collect();
        layers.sort_unstable();
        self.last.0 < 1 << 62
            && self.layers().all(|layer| self.has_issued(layer))
            && layers.is_sorted_by(|one, next| one < next)
            && self.folding().all(|(_, stack)| !stack.is_empty())
    }
}
