//! Which layers make up each volume. A layer that is not named here is garbage.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::{GroupId, VolumeId};
use twinsite_protocol::util::tables::{Map, SmallVec};

/// Identifies a layer. Ids are never reused, so a volume that is dropped and recreated does not
/// find its old contents.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(super) struct LayerId(u64);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Stacks {
    /// Each volume's layers, from the bottom up. Writes go to the last one.
    images: Map<VolumeId, SmallVec<LayerId>>,
    staged: BTreeMap<GroupId, BTreeMap<VolumeId, LayerId>>,
    last: LayerId,
}

impl Stacks {
    pub(super) fn image(&self, volume: VolumeId) -> &[LayerId] {
        self.images.get(&volume).map_or(&[], SmallVec::as_slice)
    }

    pub(super) fn images(&self) -> impl Iterator<Item = (VolumeId, &[LayerId])> {
        self.images.iter().map(|(volume, stack)| (*volume, stack.as_slice()))
    }

    pub(super) fn staged(&self, group: GroupId, volume: VolumeId) -> Option<LayerId> {
        self.staged.get(&group)?.get(&volume).copied()
    }

    pub(super) fn all_staged(&self) -> impl Iterator<Item = &LayerId> {
        self.staged.values().flat_map(BTreeMap::values)
    }

    pub(super) fn layers(&self) -> impl Iterator<Item = LayerId> {
        self.images.values().flatten().chain(self.all_staged()).copied()
    }

    pub(super) fn begin_image(&mut self, volume: VolumeId) -> LayerId {
        self.last.0 += 1;
        self.images.insert(volume, [self.last].into_iter().collect());
        self.last
    }

    pub(super) fn begin_staged(&mut self, group: GroupId, volume: VolumeId) -> LayerId {
        self.last.0 += 1;
        self.staged.entry(group).or_default().insert(volume, self.last);
        self.last
    }

    pub(super) fn admit(&mut self, group: GroupId) {
        for (volume, layer) in self.staged.remove(&group).unwrap_or_default() {
            self.images.entry(volume).or_default().push(layer);
        }
    }

    pub(super) fn discard(&mut self, group: GroupId) {
        self.staged.remove(&group);
    }

    pub(super) fn drop_volume(&mut self, volume: VolumeId) {
        self.images.swap_remove(&volume);
        self.staged.retain(|_, volumes| {
            volumes.remove(&volume);
            !volumes.is_empty()
        });
    }

    /// Takes out a layer that has been folded away, unless its volume has gone since.
    pub(super) fn remove(&mut self, volume: VolumeId, layer: LayerId) {
        self.images.entry(volume).and_modify(|stack| stack.retain(|it| *it != layer));
    }

    pub(super) fn is_valid(&self) -> bool {
        let mut layers: Vec<_> = self.layers().collect();
        layers.sort_unstable();
        self.last.0 < 1 << 62
            && self.layers().all(|layer| layer <= self.last)
            && layers.is_sorted_by(|one, next| one < next)
            && self.images.values().all(|stack| !stack.is_empty())
    }
}
