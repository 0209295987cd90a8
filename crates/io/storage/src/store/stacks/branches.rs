//! Layers that do not lie on their predecessor in the stack.
//!
//! A rollback or a clone pushes an empty layer that begins a **branch**: it lies on a snapshot's layer,
//! its **base**, further down or in another volume's stack. An image reads only the layers on its way down.
//!
//! A layer stays for as long as any image reads it. Once the layers between a branch and its base have
//! gone, it is no branch any more, and the two can be folded. The layers that a dropped volume's clones
//! read go to the stack of one of those.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::{GroupId, VolumeId};
use twinsite_protocol::types::store::ImageId;

use super::{LayerId, Stacks};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Branches {
    /// The first layer of each, with its base and the volume whose stack has that.
    bases: BTreeMap<LayerId, (VolumeId, LayerId)>,
    /// Each base again, with each layer that lies on it.
    users: BTreeSet<(LayerId, LayerId)>,
}

/// Where an image and an older one of its volume can differ.
pub(in crate::store) struct Difference {
    /// How many of the image's layers the older one reads too.
    pub(in crate::store) shared: usize,
    /// The layers that only the older one reads, because a rollback has undone them.
    pub(in crate::store) undone: Vec<LayerId>,
}

impl Branches {
    pub(super) fn begins_at(&self, layer: LayerId) -> bool {
        self.bases.contains_key(&layer)
    }

    pub(super) fn is_base(&self, layer: LayerId) -> bool {
        self.lying_on(layer).next().is_some()
    }

    fn lying_on(&self, base: LayerId) -> impl Iterator<Item = LayerId> {
        self.users.range((base, LayerId(0))..(base.next(), LayerId(0))).map(|(_, layer)| *layer)
    }

    fn insert(&mut self, layer: LayerId, (volume, base): (VolumeId, LayerId)) {
        self.bases.insert(layer, (volume, base));
        self.users.insert((base, layer));
    }

    fn remove(&mut self, layer: LayerId) -> Option<(VolumeId, LayerId)> {
        self.bases.remove(&layer).inspect(|(_, base)| _ = self.users.remove(&(*base, layer)))
    }

    /// `layer` has been folded into the one `above` it.
    pub(super) fn hand_on(&mut self, layer: LayerId, above: LayerId) {
        self.remove(layer).into_iter().for_each(|base| self.insert(above, base));
    }
}

impl Stacks {
    /// The last layer of `stack` and those that it lies on, from the bottom up.
    pub(in crate::store) fn beneath_last_of<'a>(
        &'a self,
        group: GroupId,
        mut stack: &'a [LayerId],
    ) -> Cow<'a, [LayerId]> {
        let (branches, mut runs) = (&self.pins.branches, Vec::new());
        while runs.len() < branches.bases.len()
            && let Some(first) = stack.iter().rposition(|layer| branches.begins_at(*layer))
        {
            runs.push(&stack[first..]);
            let (volume, base) = branches.bases[&stack[first]];
            let all = self.stack(ImageId { group, volume });
            stack = &all[..=all.iter().position(|it| *it == base).expect("a base is in its stack")];
        }
        match runs.is_empty() {
            true => Cow::Borrowed(stack),
            false => stack.iter().chain(runs.into_iter().rev().flatten()).copied().collect(),
        }
    }

    pub(in crate::store) fn difference(&self, image: &[LayerId], older: ImageId) -> Difference {
        let older = self.image(older);
        let shared = image.iter().zip(older.iter()).take_while(|(one, other)| one == other).count();
        Difference { shared, undone: older[shared..].to_vec() }
    }

    pub(in crate::store) fn has_branch_on(&self, snapshot: ImageId) -> bool {
        self.stack(snapshot).last().is_some_and(|layer| self.pins.branches.is_base(*layer))
    }

    /// Whether a branch on the snapshot lies outside the stack of its `volume`.
    pub(in crate::store) fn has_clone_on(&self, snapshot: ImageId, volume: ImageId) -> bool {
        let base = self.stack(snapshot).last().into_iter();
        base.flat_map(|it| self.pins.branches.lying_on(*it))
            .any(|it| !self.stack(volume).contains(&it))
    }

    pub(in crate::store) fn is_base(&self, layer: LayerId) -> bool {
        self.pins.branches.is_base(layer)
    }

    /// Each base that no snapshot pins, with the layers that lie on it. The same for each of those,
    /// unless an image ends there.
    pub(in crate::store) fn lying_on_unpinned(&self) -> BTreeMap<LayerId, Vec<LayerId>> {
        let (branches, mut lying_on) = (&self.pins.branches, BTreeMap::new());
        let bases = branches.users.iter().map(|(base, _)| *base);
        let mut due = Vec::from_iter(bases.filter(|base| !self.pins.layers.contains(base)));
        if due.is_empty() {
            return lying_on;
        }
        let pairs = self.images.values().flat_map(|stack| stack.windows(2));
        let unpinned = pairs.filter(|pair| !self.pins.layers.contains(&pair[0]));
        let mut successors = BTreeMap::from_iter(unpinned.map(|pair| (pair[0], pair[1])));
        while let Some(layer) = due.pop() {
            let Some(next) = successors.remove(&layer) else { continue };
            let next = Some(next).filter(|next| !branches.begins_at(*next));
            let uppers = Vec::from_iter(next.into_iter().chain(branches.lying_on(layer)));
            due.extend(&uppers);
            lying_on.insert(layer, uppers);
        }
        lying_on
    }

    /// How many of a volume's layers another image reads too.
    pub(in crate::store) fn shared_depth(&self, layers: &[LayerId]) -> usize {
        let is_shared = |it| self.pins.layers.contains(it) || self.pins.branches.is_base(*it);
        layers.iter().rposition(is_shared).map_or(0, |at| at + 1)
    }

    pub(in crate::store) fn restore(&mut self, volume: ImageId, snapshot: VolumeId) {
        let snapshot = ImageId { volume: snapshot, ..volume };
        let Some(&base) = self.pins.snapshots.get(&snapshot) else { return };
        if base.0 != volume.volume && !self.stack(volume).is_empty() {
            return;
        }
        self.last.0 += 1;
        self.images.entry(volume).or_default().push(self.last);
        self.pins.branches.insert(self.last, base);
        self.prune(volume);
    }

    pub(in crate::store) fn rebase(&mut self, volume: ImageId, snapshot: VolumeId) {
        let snapshot = ImageId { volume: snapshot, ..volume };
        let Some(&base) = self.pins.snapshots.get(&snapshot) else { return };
        let lowest = self.images.get(&volume).map(|stack| stack[0]);
        let lowest = lowest.unwrap_or_else(|| self.begin_image(volume));
        if !self.pins.branches.begins_at(lowest) && !self.image(snapshot).contains(&lowest) {
            self.pins.branches.insert(lowest, base);
        }
    }

    /// Takes the layers that no image reads out of a stack, and out of those that they lay on.
    pub(super) fn prune(&mut self, volume: ImageId) {
        let mut due = Vec::from_iter((!self.pins.branches.bases.is_empty()).then_some(volume));
        while let Some(volume) = due.pop() {
            let Some(mut stack) = self.images.remove(&volume) else { continue };
            let bases = self.retain_read(&mut stack, true);
            due.extend(bases.into_iter().map(|base| ImageId { volume: base, ..volume }));
            self.images.insert(volume, stack);
        }
    }

    /// Returns the volumes that have the bases of the other layers.
    fn retain_read(&mut self, stack: &mut Vec<LayerId>, is_top_read: bool) -> Vec<VolumeId> {
        let (branches, mut is_read, mut bases) = (&mut self.pins.branches, is_top_read, Vec::new());
        for at in (0..stack.len()).rev() {
            let layer = stack[at];
            is_read |= self.pins.layers.contains(&layer) || branches.is_base(layer);
            if is_read {
                is_read = !branches.begins_at(layer);
            } else {
                bases.extend(branches.remove(stack.remove(at)).map(|(volume, _)| volume));
            }
        }
        for pair in stack.windows(2) {
            if branches.users.contains(&(pair[0], pair[1])) {
                branches.remove(pair[1]);
            }
        }
        bases
    }

    pub(super) fn drop_stack(&mut self, volume: ImageId) {
        let mut stack = self.images.remove(&volume).unwrap_or_default();
        let mut due = self.retain_read(&mut stack, false);
        let branches = &mut self.pins.branches;
        let first = stack.last().and_then(|top| branches.lying_on(*top).next());
        let group = ImageId { volume: VolumeId(0), ..volume }..;
        if let Some(first) = first
            && let Some((heir, layers)) = self.images.range_mut(group).find(|it| it.1[0] == first)
        {
            for &base in &stack {
                for layer in Vec::from_iter(branches.lying_on(base)) {
                    branches.insert(layer, (heir.volume, base));
                }
            }
            layers.splice(0..0, stack);
            due.push(heir.volume);
        }
        due.into_iter().for_each(|other| self.prune(ImageId { volume: other, ..volume }));
    }

    /// Each branch is in a stack, and lies on a layer of its group.
    pub(super) fn has_valid_branches(&self) -> bool {
        let Branches { bases, users } = &self.pins.branches;
        let layers = self.images.iter().flat_map(|(of, all)| all.iter().map(|it| (of.group, *it)));
        let sound = layers.filter(|&(group, layer)| {
            bases.get(&layer).is_some_and(|&(volume, base)| {
                users.contains(&(base, layer))
                    && self
                        .images
                        .get(&ImageId { group, volume })
                        .is_some_and(|it| it.contains(&base))
            })
        });
        bases.len() == users.len() && (bases.is_empty() || sound.count() == bases.len())
    }
}
