//! A shard's committed snapshots.
//!
//! Each volume has a **chain** of images: its snapshots, the oldest first, and then the volume itself.
//! An image's **layer** is what has been written since its **parent**, the image before it. Taking or
//! deleting a snapshot only gives layers to other images, and whatever is recorded by image follows
//! the same [`Move`]s: the store, the dirty maps, the lost sectors and a joiner's staged layers.
//!
//! A rollback or a clone leaves the chains as they are. It counts as a write of whatever may differ, which
//! the store carries out by sharing blocks. A resync sends a clone as its difference from its origin.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::types::ids::VolumeId;
use crate::types::layout::SHARDS_MAX;
use crate::types::position::Index;
use crate::types::snapshot::{SNAPSHOTS_MAX, Shards, SnapshotMark, SnapshotOrder};
use crate::types::validate::{self, VOLUMES_MAX, Validate, Validity, at_most, require};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshots {
    /// The oldest first.
    taken: Vec<Arc<Snapshot>>,
    /// The last entry that took, deleted, cloned or returned to one.
    version: Index,
    /// Each clone with its **origin**, the image that it began as, for as long as that exists.
    clones: BTreeMap<VolumeId, VolumeId>,
    /// The last entry that took a clone's origin away.
    orphaned_at: Index,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Snapshot {
    mark: SnapshotMark,
    /// The entry that took it.
    index: Index,
    /// With the sizes that they had then.
    volumes: BTreeMap<VolumeId, u64>,
    /// All that were to take it. It is empty if its entry did not say.
    #[serde(default, with = "crate::util::since_20")]
    shards: Shards,
}

/// The layer of one image of `volume` goes to another, beneath what that has already.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Move {
    pub(crate) volume: VolumeId,
    /// The volume if a snapshot is taken, or else the snapshot that is deleted.
    pub(crate) from: VolumeId,
    pub(crate) to: VolumeId,
}

/// One image of a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Link {
    pub(crate) image: VolumeId,
    pub(crate) parent: Option<VolumeId>,
    /// The entry that took the parent, or zero. A layer keeps its level when it is moved, so a walk
    /// down the levels keeps its place while snapshots come and go.
    pub(crate) level: Index,
}

impl Snapshots {
    pub(crate) fn version(&self) -> Index {
        self.version
    }

    pub(crate) fn marks(&self) -> impl Iterator<Item = SnapshotMark> {
        self.taken.iter().map(|snapshot| snapshot.mark)
    }

    pub(crate) fn has(&self, order: SnapshotOrder) -> bool {
        self.marks().any(|mark| mark.order == order)
    }

    pub(super) fn len(&self) -> usize {
        self.taken.len()
    }

    pub(super) fn shards(&self) -> impl Iterator<Item = (SnapshotOrder, Shards)> {
        let known = self.taken.iter().filter(|it| !it.shards.is_empty());
        known.map(|it| (it.mark.order, it.shards.clone()))
    }

    /// Each of the volumes that is newer than some snapshot, with the last such snapshot.
    pub(super) fn created_after(
        &self,
        volumes: impl Iterator<Item = VolumeId>,
    ) -> BTreeMap<VolumeId, SnapshotOrder> {
        // A volume is in every snapshot from its first on, except those that have been released.
        let filled =
            Vec::from_iter(self.taken.iter().zip(0..).filter(|it| !it.0.volumes.is_empty()));
        let last_without = |volume| {
            let first =
                filled.get(filled.partition_point(|it| !it.0.volumes.contains_key(&volume)));
            let older = &self.taken[..first.map_or(self.taken.len(), |it| it.1)];
            Some((volume, older.last()?.mark.order))
        };
        volumes.take_while(|_| !self.taken.is_empty()).filter_map(last_without).collect()
    }

    /// Each volume of each snapshot with its size, the oldest snapshot first.
    pub fn contents(&self) -> impl Iterator<Item = (SnapshotMark, VolumeId, u64)> {
        let all = self.taken.iter();
        all.flat_map(|it| it.volumes.iter().map(|(volume, size)| (it.mark, *volume, *size)))
    }

    pub(crate) fn images(&self) -> impl Iterator<Item = VolumeId> {
        self.contents().map(|(mark, volume, _)| mark.id.image_of(volume))
    }

    /// Which of the [`contents`](Snapshots::contents) an image is, if any.
    pub(crate) fn find(&self, image: VolumeId) -> Option<(SnapshotMark, VolumeId, u64)> {
        self.taken.iter().find_map(|snapshot| {
            let volume = snapshot.mark.id.volume_of(image);
            Some((snapshot.mark, volume, *snapshot.volumes.get(&volume)?))
        })
    }

    /// The volume in whose chain an image is.
    pub(crate) fn volume_of(&self, image: VolumeId) -> VolumeId {
        self.find(image).map_or(image, |(_, volume, _)| volume)
    }

    pub(crate) fn chain(&self, volume: VolumeId) -> impl Iterator<Item = Link> + Clone {
        let snapshots = self.taken.iter().filter(move |it| it.volumes.contains_key(&volume));
        let images = snapshots.map(move |it| (it.mark.id.image_of(volume), it.index));
        images.chain([(volume, Index(0))]).scan((None, Index(0)), |before, (image, index)| {
            let (parent, level) = std::mem::replace(before, (Some(image), index));
            Some(Link { image, parent, level })
        })
    }

    /// The snapshots that have the volume, each with the entry that took it.
    pub(super) fn holders_of(
        &self,
        volume: VolumeId,
    ) -> impl Iterator<Item = (Index, SnapshotOrder)> {
        let holders = self.taken.iter().filter(move |it| it.volumes.contains_key(&volume));
        holders.map(|it| (it.index, it.mark.order))
    }

    /// The chain without the volume itself.
    pub(crate) fn images_of(&self, volume: VolumeId) -> impl Iterator<Item = VolumeId> {
        self.chain(volume).filter_map(|link| link.parent)
    }

    /// The images whose blocks `image` may share: those before it in its chain, and then a clone's origins.
    pub(crate) fn beneath(&self, image: VolumeId) -> impl Iterator<Item = VolumeId> {
        let origin = |image: &VolumeId| self.clones.get(&self.volume_of(*image)).copied();
        let tops = std::iter::successors(Some(image), origin).take(self.clones.len() + 1);
        let from =
            |top| self.images_of(self.volume_of(top)).take_while(move |it| *it != top).chain([top]);
        tops.flat_map(from).filter(move |it| *it != image)
    }

    /// Whether `older` names the same volume in an earlier snapshot, even one from before its creation.
    pub(crate) fn precedes(&self, older: VolumeId, image: VolumeId) -> bool {
        let volume = self.volume_of(image);
        let images = self.marks().map(|mark| mark.id.image_of(volume));
        images.take_while(|it| *it != image).any(|it| it == older)
    }

    /// The newest link that is not above `level`.
    pub(crate) fn link_at(&self, volume: VolumeId, level: Index) -> Link {
        let links = self.chain(volume).take_while(|link| link.level <= level);
        links.last().expect("the first link has the lowest level")
    }

    pub(super) fn take(
        &mut self,
        index: Index,
        mark: SnapshotMark,
        shards: Shards,
        volumes: &BTreeMap<VolumeId, u64>,
    ) -> Vec<Move> {
        if self.has(mark.order) {
            return Vec::new();
        }
        self.version = index;
        self.taken.push(Arc::new(Snapshot { mark, index, volumes: volumes.clone(), shards }));
        let pin = |&volume| Move { volume, from: volume, to: mark.id.image_of(volume) };
        volumes.keys().map(pin).collect()
    }

    pub(super) fn delete(&mut self, index: Index, order: SnapshotOrder) -> Vec<Move> {
        let Some(at) = self.marks().position(|mark| mark.order == order) else { return Vec::new() };
        self.version = index;
        let moves = self.empty(order);
        self.taken.remove(at);
        if self.forget_origins() {
            self.orphaned_at = index;
        }
        moves
    }

    pub(super) fn note_rollback(&mut self, index: Index) {
        self.version = index;
    }

    pub(super) fn note_clone(&mut self, index: Index, clone: VolumeId, origin: VolumeId) {
        self.version = index;
        if self.find(origin).is_some() {
            self.clones.insert(clone, origin);
        }
    }

    pub(crate) fn clones(&self) -> &BTreeMap<VolumeId, VolumeId> {
        &self.clones
    }

    pub(crate) fn orphaned_at(&self) -> Index {
        self.orphaned_at
    }

    /// Forgets the origins that have gone, and says whether any has.
    fn forget_origins(&mut self) -> bool {
        let mut clones = std::mem::take(&mut self.clones);
        let orphans = clones.extract_if(.., |_, origin| self.find(*origin).is_none()).count();
        self.clones = clones;
        orphans > 0
    }

    pub(crate) fn has_images_of(&self, order: SnapshotOrder) -> bool {
        self.taken.iter().any(|it| it.mark.order == order && !it.volumes.is_empty())
    }

    /// Takes every volume out of a snapshot. A copy may do that ahead of the log, because the entry that
    /// deletes the snapshot still finds it, and leaves all copies alike.
    pub(super) fn release(&mut self, order: SnapshotOrder) -> Vec<Move> {
        let moves = self.empty(order);
        self.forget_origins();
        moves
    }

    fn empty(&mut self, order: SnapshotOrder) -> Vec<Move> {
        let Some(snapshot) = self.taken.iter_mut().find(|it| it.mark.order == order) else {
            return Vec::new();
        };
        let empty = Arc::new(Snapshot {
            volumes: BTreeMap::new(),
            shards: snapshot.shards.clone(),
            ..**snapshot
        });
        let gone = std::mem::replace(snapshot, empty);
        let unpin = |&volume| Move {
            volume,
            from: gone.mark.id.image_of(volume),
            to: self.link_at(volume, gone.index).image,
        };
        gone.volumes.keys().map(unpin).collect()
    }

    pub(super) fn released(&self) -> impl Iterator<Item = SnapshotMark> {
        self.taken.iter().filter(|it| it.volumes.is_empty()).map(|it| it.mark)
    }

    /// Whether `later` has made every move that we have.
    pub(crate) fn lead_to(&self, later: &Snapshots) -> bool {
        self.version <= later.version && !self.released().any(|it| later.has_images_of(it.order))
    }

    /// Takes a volume out of every snapshot, and returns the images that it had there.
    pub(crate) fn remove_volume(&mut self, volume: VolumeId) -> Vec<VolumeId> {
        let images = self.images_of(volume).collect();
        for snapshot in self.taken.iter_mut().filter(|it| it.volumes.contains_key(&volume)) {
            Arc::make_mut(snapshot).volumes.remove(&volume);
        }
        self.clones.remove(&volume);
        self.forget_origins();
        images
    }

    /// The same for the entry that deletes it.
    pub(super) fn delete_volume(&mut self, index: Index, volume: VolumeId) -> Vec<VolumeId> {
        if self.clones.values().any(|origin| self.volume_of(*origin) == volume) {
            (self.version, self.orphaned_at) = (index, index);
        }
        self.remove_volume(volume)
    }

    /// The moves that turn our chains into those of `target`. An image stays only if all that precede
    /// it there do. Any other is deleted, and taken again if `target` has it.
    pub(crate) fn moves_to(&self, target: &Snapshots) -> Vec<Move> {
        let mut volumes = Vec::from_iter(self.contents().chain(target.contents()).map(|it| it.1));
        volumes.sort_unstable();
        volumes.dedup();
        let mut moves = Vec::new();
        for volume in volumes {
            let mut wanted = target.images_of(volume).peekable();
            for Link { image: to, parent, .. } in self.chain(volume) {
                let gone = parent.filter(|parent| wanted.next_if_eq(parent).is_none());
                moves.extend(gone.map(|from| Move { volume, from, to }));
            }
            moves.extend(wanted.map(|to| Move { volume, from: volume, to }));
        }
        moves
    }
}

impl Validate for Snapshots {
    fn validate(&self) -> Validity {
        let Snapshots { taken, version, clones, orphaned_at: _ } = self;
        at_most(clones.len(), VOLUMES_MAX)?;
        version.validate().and(at_most(taken.len(), SNAPSHOTS_MAX))?;
        let indexes = [Index(0)].into_iter().chain(taken.iter().map(|it| it.index));
        let ascend = indexes.chain([version.next()]).is_sorted_by(|one, next| one < next);
        require(ascend, "snapshots are out of order")?;
        for Snapshot { mark: _, index: _, volumes, shards } in taken.iter().map(Arc::as_ref) {
            at_most(shards.len(), SHARDS_MAX.into())?;
            at_most(volumes.len(), VOLUMES_MAX)?;
            volumes.values().try_for_each(|size| validate::volume_size(*size))?;
        }
        Ok(())
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::types::snapshot::SnapshotId;

    pub(crate) const VOLUME: VolumeId = VolumeId(0);

    /// Each has its number as its order, its id, its index and the id of its one image.
    pub(crate) fn table(numbers: &[u64]) -> Snapshots {
        let mut table = Snapshots::default();
        for &number in numbers {
            let mark = SnapshotMark { order: SnapshotOrder(number), id: SnapshotId(number) };
            table.take(Index(number), mark, Shards::new(), &[(VOLUME, 512)].into());
        }
        table
    }

    #[test]
    fn a_snapshot_is_kept_only_if_all_that_precede_it_in_the_target_are() {
        let moves = |ours, theirs| {
            let moves = table(ours).moves_to(&table(theirs));
            Vec::from_iter(moves.iter().map(|it| (it.from.0, it.to.0)))
        };
        assert_eq!(moves(&[1, 2], &[1, 2]), []);
        assert_eq!(moves(&[1, 2, 3], &[2, 4]), [(1, 2), (3, 0), (0, 4)]);
        assert_eq!(moves(&[2], &[1, 2]), [(2, 0), (0, 1), (0, 2)]);
    }

    #[test]
    fn a_released_snapshot_is_deleted_like_any_other_and_cannot_come_back() {
        let (mut early, mut late) = (table(&[1, 2]), table(&[1, 2]));
        let moves = early.release(SnapshotOrder(1));
        assert!(late.lead_to(&early) && !early.lead_to(&late));
        assert_eq!(late.delete(Index(3), SnapshotOrder(1)), moves);
        assert!(early.lead_to(&late));
        assert_eq!(early.delete(Index(3), SnapshotOrder(1)), []);
        assert_eq!(early, late);
    }

    #[test]
    fn a_volume_is_reported_with_the_last_snapshot_that_lacks_it() {
        let (mut table, [late, latest]) = (table(&[1, 2]), [1 << 20, 2 << 20].map(VolumeId));
        let mark = SnapshotMark { order: SnapshotOrder(3), id: SnapshotId(3) };
        table.take(Index(3), mark, Shards::new(), &[(VOLUME, 512), (late, 512)].into());
        let expected = BTreeMap::from([(late, SnapshotOrder(2)), (latest, SnapshotOrder(3))]);
        assert_eq!(table.created_after([VOLUME, late, latest].into_iter()), expected);
        table.remove_volume(VOLUME);
        assert_eq!(table.created_after([late, latest].into_iter()), expected);
    }

    #[test]
    fn a_level_follows_its_layer() {
        let mut table = table(&[1, 2, 3]);
        assert_eq!(table.link_at(VOLUME, Index(1)).image, VolumeId(2));
        let moves = table.delete(Index(4), SnapshotOrder(2));
        assert_eq!(moves, [Move { volume: VOLUME, from: VolumeId(2), to: VolumeId(3) }]);
        assert_eq!(table.link_at(VOLUME, Index(1)).image, VolumeId(3));
    }
}
