//! Which layers make up each volume. A layer that is not named here is garbage.
//!
//! A snapshot **pins** one layer of its volume's stack, and reads the stack up to there. Nothing is
//! folded into a pinned layer. So every layer still lies in one stack, and every block in one layer.
//!
//! After a rollback or a clone, a layer lies on an older one than its predecessor: see [`branches`].

mod branches;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::{GroupId, VolumeId};
use twinsite_protocol::types::store::ImageId;

use self::branches::Branches;
pub(super) use self::branches::Difference;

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
    pins: Pins,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Pins {
    /// Each snapshot's volume, and its last layer.
    snapshots: BTreeMap<ImageId, (VolumeId, LayerId)>,
    /// Those layers again.
    layers: BTreeSet<LayerId>,
    /// What lies between a volume's image and its staged layer, from the bottom up, each layer with
    /// the snapshot that is to pin it.
    staged: BTreeMap<ImageId, Vec<(LayerId, Option<VolumeId>)>>,
    branches: Branches,
}

/// Layers that checkpoints fold into one.
pub(super) struct Folding<'a> {
    pub(super) volume: ImageId,
    /// All of the stack that they lie in.
    pub(super) stack: &'a [LayerId],
    pub(super) layers: &'a [LayerId],
    /// Whether nothing lies beneath them.
    pub(super) is_lowest: bool,
}

impl Stacks {
    /// The layers that a volume or a snapshot reads, from the bottom up.
    pub(super) fn image(&self, volume: ImageId) -> Cow<'_, [LayerId]> {
        self.beneath_last_of(volume.group, self.stack(volume))
    }

    /// A volume's stack, or its part up to a snapshot. The image need not read all of it, nor only that.
    pub(super) fn stack(&self, volume: ImageId) -> &[LayerId] {
        let stack = self.images.get(&volume).map(Vec::as_slice);
        stack.or_else(|| self.snapshot(volume)).unwrap_or_default()
    }

    fn snapshot(&self, snapshot: ImageId) -> Option<&[LayerId]> {
        let &(volume, last) = self.pins.snapshots.get(&snapshot)?;
        let stack = self.images.get(&ImageId { volume, ..snapshot })?;
        Some(&stack[..=stack.iter().position(|layer| *layer == last)?])
    }

    /// Each snapshot, with its volume.
    pub(super) fn snapshots(&self) -> impl Iterator<Item = (ImageId, ImageId)> {
        let all = self.pins.snapshots.iter();
        all.map(|(&snapshot, &(volume, _))| (snapshot, ImageId { volume, ..snapshot }))
    }

    /// The layers of the image that follows a snapshot: the volume's next one, or else the volume.
    pub(super) fn image_after(&self, snapshot: ImageId, volume: ImageId) -> Cow<'_, [LayerId]> {
        let (stack, own) = (self.stack(volume), self.stack(snapshot).len());
        let next = (own..stack.len()).find(|at| self.pins.layers.contains(&stack[*at]));
        self.beneath_last_of(volume.group, next.map_or(stack, |at| &stack[..=at]))
    }

    pub(super) fn images(&self) -> impl Iterator<Item = (ImageId, &[LayerId])> {
        self.images.iter().map(|(volume, stack)| (*volume, stack.as_slice()))
    }

    /// What checkpoints fold: the images between their snapshots and branches, and the layers that have been set aside.
    pub(super) fn folding(&self) -> impl Iterator<Item = Folding<'_>> {
        self.images.iter().chain(&self.set_aside).flat_map(move |(&volume, stack)| {
            let Pins { layers: pinned, branches, .. } = &self.pins;
            let runs = stack.chunk_by(|lower, upper| {
                !pinned.contains(lower) && !branches.is_base(*lower) && !branches.begins_at(*upper)
            });
            runs.map(move |layers| {
                let is_lowest = layers[0] == stack[0] && !branches.begins_at(stack[0]);
                Folding { volume, stack, layers, is_lowest }
            })
        })
    }

    pub(super) fn last_set_aside(&self, volume: ImageId) -> Option<LayerId> {
        self.set_aside.get(&volume)?.last().copied()
    }

    pub(super) fn staged(&self, ImageId { group, volume }: ImageId) -> Option<LayerId> {
        self.staged.get(&group)?.get(&volume).copied()
    }

    pub(super) fn staged_for(&self, volume: ImageId, snapshot: VolumeId) -> Option<LayerId> {
        let mut all = self.pins.staged.get(&volume)?.iter();
        all.find(|(_, pin)| *pin == Some(snapshot)).map(|(layer, _)| *layer)
    }

    fn staged_beneath(&self, volume: ImageId) -> impl Iterator<Item = LayerId> {
        self.pins.staged.get(&volume).into_iter().flatten().map(|(layer, _)| *layer)
    }

    /// The stack that ends with one of [`all_staged`](Stacks::all_staged).
    pub(super) fn up_to_staged(&self, volume: ImageId, last: LayerId) -> Vec<LayerId> {
        let beneath = self.staged_beneath(volume).take_while(|layer| *layer < last);
        self.image(volume).iter().copied().chain(beneath).chain([last]).collect()
    }

    /// The layers that have been set aside, and then the staged ones.
    fn ever_staged(&self, volume: ImageId) -> Vec<LayerId> {
        let set_aside = self.set_aside.get(&volume).into_iter().flatten().copied();
        set_aside.chain(self.staged_beneath(volume)).chain(self.staged(volume)).collect()
    }

    pub(super) fn to_read(&self, volume: ImageId, is_staged: bool) -> Vec<LayerId> {
        if is_staged { self.ever_staged(volume) } else { self.image(volume).into_owned() }
    }

    /// These include the layers that have been set aside.
    pub(super) fn all_staged(&self) -> impl Iterator<Item = (ImageId, LayerId)> {
        let staged = self.staged.iter().flat_map(|(&group, volumes)| {
            volumes.iter().map(move |(&volume, layer)| (ImageId { group, volume }, *layer))
        });
        let beneath = self.pins.staged.iter();
        let staged =
            staged.chain(beneath.flat_map(|(volume, all)| all.iter().map(|it| (*volume, it.0))));
        let set_aside = self.set_aside.iter();
        staged.chain(set_aside.flat_map(|(volume, all)| all.iter().map(|layer| (*volume, *layer))))
    }

    /// The group of each layer, with repeats.
    pub(super) fn groups(&self) -> impl Iterator<Item = GroupId> {
        let staged = self.all_staged().map(|(volume, _)| volume);
        self.images.keys().copied().chain(staged).map(|volume| volume.group)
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

    pub(super) fn pin(&mut self, volume: ImageId, snapshot: VolumeId) {
        let top = self.images.get(&volume).and_then(|stack| stack.last().copied());
        let top = top.unwrap_or_else(|| self.begin_image(volume));
        self.pin_layer(volume, snapshot, top);
        self.last.0 += 1;
        self.images.entry(volume).or_default().push(self.last);
    }

    fn pin_layer(&mut self, volume: ImageId, snapshot: VolumeId, layer: LayerId) {
        let snapshot = ImageId { volume: snapshot, ..volume };
        self.unpin(snapshot);
        self.pins.snapshots.insert(snapshot, (volume.volume, layer));
        self.pins.layers.insert(layer);
    }

    pub(super) fn unpin(&mut self, snapshot: ImageId) {
        if let Some((volume, layer)) = self.pins.snapshots.remove(&snapshot) {
            self.pins.layers.remove(&layer);
            self.prune(ImageId { volume, ..snapshot });
        }
    }

    pub(super) fn pin_staged(&mut self, volume: ImageId, snapshot: VolumeId) {
        let top = self.staged(volume).unwrap_or_else(|| self.begin_staged(volume));
        self.pins.staged.entry(volume).or_default().push((top, Some(snapshot)));
        self.begin_staged(volume);
    }

    pub(super) fn unpin_staged(&mut self, volume: ImageId, snapshot: VolumeId) {
        for (_, pin) in self.pins.staged.get_mut(&volume).into_iter().flatten() {
            pin.take_if(|it| *it == snapshot);
        }
    }

    /// Takes out a group's staged layers with their snapshots, each volume's from the bottom up.
    fn take_staged(&mut self, group: GroupId) -> Vec<(ImageId, LayerId, Option<VolumeId>)> {
        let beneath = self.pins.staged.extract_if(.., |volume, _| volume.group == group);
        let beneath = beneath.flat_map(|(volume, all)| {
            all.into_iter().map(move |(layer, pin)| (volume, layer, pin))
        });
        let tops = self.staged.remove(&group).into_iter().flatten();
        beneath
            .chain(tops.map(|(volume, layer)| (ImageId { group, volume }, layer, None)))
            .collect()
    }

    pub(super) fn admit(&mut self, group: GroupId) {
        for (volume, layer, pin) in self.take_staged(group) {
            self.images.entry(volume).or_default().push(layer);
            pin.into_iter().for_each(|snapshot| self.pin_layer(volume, snapshot, layer));
        }
        self.discard_set_aside(group);
    }

    pub(super) fn discard(&mut self, group: GroupId) {
        self.take_staged(group);
        self.discard_set_aside(group);
    }

    pub(super) fn set_aside(&mut self, group: GroupId) {
        for (volume, layer, _) in self.take_staged(group) {
            self.set_aside.entry(volume).or_default().push(layer);
        }
    }

    fn discard_set_aside(&mut self, group: GroupId) {
        self.set_aside.retain(|volume, _| volume.group != group);
    }

    pub(super) fn drop_volume(&mut self, volume: ImageId) {
        self.drop_stack(volume);
        self.set_aside.remove(&volume);
        self.pins.staged.remove(&volume);
        if let Some(staged) = self.staged.get_mut(&volume.group) {
            staged.remove(&volume.volume);
            if staged.is_empty() {
                self.staged.remove(&volume.group);
            }
        }
    }

    /// Takes out a layer that has been folded away, unless its volume has gone since.
    pub(super) fn remove(&mut self, volume: ImageId, layer: LayerId) {
        let above = self.stack(volume).iter().skip_while(|it| **it != layer).nth(1);
        if let Some(&above) = above {
            self.pins.branches.hand_on(layer, above);
        }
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
            && self.images.values().chain(self.set_aside.values()).all(|stack| !stack.is_empty())
            && self.has_valid_branches()
            && self.pins.snapshots.len() == self.pins.layers.len()
            && self.pins.snapshots.values().all(|(_, layer)| self.pins.layers.contains(layer))
    }
}
