//! The rollbacks and clones that one site may lack, and what must be kept for their sake.
//!
//! A rollback or a clone makes it look safe to delete its **origin**. But a promotion can undo it, while
//! a deletion in the layout outlives any promotion. So no layout deletes the origin until both sites have
//! what was made from it. The manager keeps this record, and the simulator follows the same rules.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::mutants::{self, Mutant};
use crate::types::ids::{ShardIndex, VolumeId};
use crate::types::position::Era;
use crate::types::snapshot::{SnapshotMark, SnapshotOrder};
use crate::types::status::ReplicaStatus;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    pub from: SnapshotMark,
    pub made: Made,
    /// Those that carry it out.
    pub shards: BTreeSet<ShardIndex>,
    /// That of its order. A promotion that goes back begins another.
    pub era: Era,
    /// Whether a promotion has undone it. The origin then stays until the operator deletes it anew.
    pub is_undone: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Made {
    Rollback {
        keeps: SnapshotOrder,
    },
    Clone {
        volume: VolumeId,
        of: VolumeId,
    },
    /// Whatever a catalog that is old may have missed: a rollback, or else a clone `of` this volume.
    Unknown {
        of: Option<VolumeId>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Both sites have it.
    Mirrored,
    /// A promotion has undone it, and it will not be made again.
    Undone,
}

impl Restore {
    /// The volume that has been cloned.
    pub fn origin_volume(&self) -> Option<VolumeId> {
        match self.made {
            Made::Clone { of, .. } => Some(of),
            Made::Rollback { .. } => None,
            Made::Unknown { of } => of,
        }
    }

    /// Whether the volume is the clone, or the one that has been cloned.
    pub fn involves(&self, id: VolumeId) -> bool {
        self.origin_volume() == Some(id)
            || matches!(self.made, Made::Clone { volume, .. } if volume == id)
    }

    /// Whether it is a rollback to that snapshot, or one that keeps it.
    pub fn is_rollback_with(&self, order: SnapshotOrder) -> bool {
        matches!(self.made, Made::Rollback { keeps } if [keeps, self.from.order].contains(&order))
    }

    /// Whether the copy reports the clone, or the snapshot that the rollback keeps.
    pub fn is_listed_by(&self, copy: &ReplicaStatus) -> bool {
        match self.made {
            Made::Clone { volume, .. } => copy.volumes.iter().any(|it| it.0 == volume),
            Made::Rollback { keeps } => copy.snapshots.iter().any(|mark| mark.order == keeps),
            Made::Unknown { .. } => false,
        }
    }

    /// What has become of it, if the copies that are `serving` in the group's timeline show that.
    /// `ended_by` is a revision of the layout that was made after the rollback had ended.
    pub fn fate(&self, serving: &[&ReplicaStatus], ended_by: Option<u64>) -> Option<Fate> {
        let is_same_era =
            |copy: &ReplicaStatus| copy.config.as_ref().is_some_and(|it| it.era == self.era);
        let has_volume = |copy: &ReplicaStatus, id| copy.volumes.iter().any(|it| it.0 == id);
        let is_later = |copy: &ReplicaStatus| {
            is_same_era(copy) && ended_by.is_some_and(|it| copy.layout_revision >= it)
        };
        // The snapshot that a rollback keeps may have been deleted.
        let is_clone = matches!(self.made, Made::Clone { .. });
        let has_it = |copy: &ReplicaStatus| self.is_listed_by(copy) || !is_clone && is_later(copy);
        let may_get_it = |copy: &ReplicaStatus| match self.made {
            Made::Clone { of, .. } => has_volume(copy, of) && copy.snapshots.contains(&self.from),
            Made::Rollback { .. } => copy.is_rolling_back,
            Made::Unknown { .. } => false,
        };
        let is_mirrored = |copy: &ReplicaStatus| {
            has_it(copy) && copy.config.as_ref().is_some_and(|it| it.exposed.is_empty())
        };
        let is_undone = |copy| !(is_same_era(copy) || has_it(copy) || may_get_it(copy));
        let of_shard =
            |&shard| serving.iter().copied().filter(move |it| it.placement.shard == shard);
        let mut shards = self.shards.iter().map(of_shard);
        if shards.clone().all(|mut copies| copies.any(is_mirrored)) {
            return Some(Fate::Mirrored);
        }
        (!self.is_undone && shards.any(|mut copies| copies.any(is_undone))).then_some(Fate::Undone)
    }

    fn defers_deletions(&self) -> bool {
        let bug = match self.made {
            Made::Rollback { .. } => Mutant::DeleteRollbacksTarget,
            Made::Clone { .. } | Made::Unknown { .. } => Mutant::DeleteClonesOrigin,
        };
        !self.is_undone && !mutants::active(bug)
    }
}

/// Those of one group, the oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restores(Vec<Restore>);

impl Restores {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Restore> + Clone {
        self.0.iter()
    }

    /// To be called as it is ordered. Of the earlier rollbacks to the same snapshot one record is enough.
    pub fn add(&mut self, from: SnapshotMark, made: Made, shards: BTreeSet<ShardIndex>, era: Era) {
        let is_alike = |it: &Restore| it.from == from && it.origin_volume().is_none();
        let last = self.0.iter().rfind(|it| is_alike(it)).map(|it| it.made);
        self.forget(|it| is_alike(it) && Some(it.made) != last);
        self.0.push(Restore { from, made, shards, era, is_undone: false });
    }

    pub fn forget(&mut self, is_meant: impl Fn(&Restore) -> bool) {
        self.0.retain(|it| !is_meant(it));
    }

    /// A rollback that both sites have also makes up for the earlier ones to its snapshot.
    pub fn note(&mut self, restore: &Restore, fate: Fate) {
        let Some(at) = self.0.iter().position(|it| it == restore) else { return };
        let is_alike = |it: &Restore| it.from == restore.from && it.origin_volume().is_none();
        match (fate, restore.made) {
            (Fate::Mirrored, Made::Clone { .. }) | (_, Made::Unknown { .. }) => {
                _ = self.0.remove(at)
            }
            (Fate::Undone, _) => self.0[at].is_undone = true,
            (Fate::Mirrored, _) => self.0.extract_if(..=at, |it| is_alike(it)).for_each(drop),
        }
    }

    /// Whether the snapshot may be deleted only by the operator.
    pub fn need_snapshot(&self, order: SnapshotOrder) -> bool {
        self.iter().any(|it| it.from.order == order)
    }

    /// Whether the volume may be purged only by the operator.
    pub fn need_volume(&self, volume: VolumeId) -> bool {
        self.iter().any(|it| it.origin_volume() == Some(volume))
    }

    /// Whether even the operator's deletion of the snapshot must stay out of the layout for now.
    pub fn defer_deletion(&self, order: SnapshotOrder) -> bool {
        self.iter().any(|it| it.from.order == order && it.defers_deletions())
    }

    /// The same for the purge of a volume.
    pub fn defer_purge(&self, volume: VolumeId) -> bool {
        self.iter().any(|it| it.origin_volume() == Some(volume) && it.defers_deletions())
    }
}
