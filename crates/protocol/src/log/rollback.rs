//! A shard's part in a group's rollback, which all shards carry out or none.
//!
//! A shard first **prepares**: it takes a snapshot of what will be replaced, and closes its volumes to
//! reads and writes. It **commits** once every shard has prepared, and **aborts** once one has logged
//! that it never will. So no host sees one shard rolled back and another not, and the logs alone
//! decide the outcome. `node/view/rollback.rs` carries the votes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Applied, Entry, Log};
use crate::log::fence::Fences;
use crate::mutants::{self, Mutant};
use crate::types::ids::{ShardIndex, VolumeId};
use crate::types::layout::SHARDS_MAX;
use crate::types::snapshot::{SnapshotMark, SnapshotOrder};
use crate::types::validate::{VOLUMES_MAX, Validate, Validity, at_most};
use crate::types::version::Version;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RollbackStep {
    Prepare(Box<Rollback>),
    Commit(SnapshotMark),
    Abort(SnapshotMark),
}

/// One try to carry out a [`RollbackOrder`](crate::types::snapshot::RollbackOrder).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rollback {
    /// The snapshot of what it replaces, which also names the try.
    pub(crate) keeps: SnapshotMark,
    pub(crate) to: SnapshotMark,
    pub(crate) shards: BTreeSet<ShardIndex>,
    pub(crate) revision: u64,
    /// Those of this shard that `to` has.
    pub(crate) volumes: Vec<VolumeId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Rollbacks {
    prepared: Option<Box<Rollback>>,
    /// The last that was committed, with its revision. No shard prepares another until all have ended it.
    committed: Option<(SnapshotMark, u64)>,
    aborted: Option<SnapshotMark>,
}

impl Rollback {
    fn needs(&self, order: SnapshotOrder) -> bool {
        order == self.keeps.order || order == self.to.order
    }
}

impl Rollbacks {
    pub(crate) fn prepared(&self) -> Option<&Rollback> {
        self.prepared.as_deref()
    }

    pub(super) fn closes_volumes(&self) -> bool {
        self.prepared.is_some() && !mutants::active(Mutant::ServeWhilePrepared)
    }

    /// Whether this shard has prepared the try or never will, once either is certain.
    pub(crate) fn vote_on(&self, mark: SnapshotMark) -> Option<bool> {
        let has_prepared = self.prepared().is_some_and(|it| it.keeps == mark)
            || self.committed.is_some_and(|(committed, _)| committed == mark);
        (has_prepared || self.aborted == Some(mark)).then_some(has_prepared)
    }

    pub(crate) fn has_any(&self) -> bool {
        self.committed.is_some()
    }

    pub(crate) fn is_news(&self, revision: u64) -> bool {
        self.committed.is_none_or(|(_, last)| revision > last)
    }

    /// Whether the snapshot must stay until the prepared rollback has ended.
    pub(super) fn need(&self, order: SnapshotOrder) -> bool {
        self.prepared().is_some_and(|it| it.needs(order))
    }
}

impl Log {
    pub(crate) fn rollbacks(&self) -> &Rollbacks {
        &self.rollbacks
    }

    pub(crate) fn has_rollback_in_tail(&self) -> bool {
        self.unapplied().any(|(_, entry)| matches!(entry, Entry::Rollback(_)))
    }

    pub(crate) fn is_rolling_back(&self) -> bool {
        self.rollbacks.prepared.is_some() || self.has_rollback_in_tail()
    }

    /// Whether a rollback or a clone in this log has yet to use the snapshot.
    pub(crate) fn will_restore_from(&self, order: SnapshotOrder) -> bool {
        self.rollbacks.need(order)
            || self.unapplied().any(|(_, entry)| match entry {
                Entry::Rollback(RollbackStep::Prepare(it)) => it.needs(order),
                Entry::Clone { origin, .. } => {
                    self.snapshots.find(*origin).is_some_and(|(mark, ..)| mark.order == order)
                }
                _ => false,
            })
    }

    /// Whether a clone in this log's tail has yet to be made from the volume.
    pub(crate) fn will_clone(&self, volume: VolumeId) -> bool {
        self.unapplied().any(|(_, entry)| {
            matches!(entry, Entry::Clone { origin, .. } if self.is_image_of(*origin, volume))
        })
    }

    /// Whether `image` is the volume's in a snapshot that has been committed, or that the tail takes.
    fn is_image_of(&self, image: VolumeId, volume: VolumeId) -> bool {
        let pending = self.unapplied().filter_map(|(_, entry)| match entry {
            Entry::Snapshot(mark) | Entry::GroupSnapshot(mark, _) => Some(*mark),
            Entry::Rollback(RollbackStep::Prepare(it)) => Some(it.keeps),
            _ => None,
        });
        self.snapshots.marks().chain(pending).any(|mark| mark.id.image_of(volume) == image)
    }

    /// The size of a snapshot's image. The manager may have heard of it while it is still in our tail.
    pub(crate) fn size_of_origin(&self, image: VolumeId) -> Option<u64> {
        let takes_it = |(_, entry): &(_, &Entry)| {
            matches!(entry, Entry::Snapshot(_) | Entry::GroupSnapshot(..) | Entry::Rollback(_))
        };
        self.snapshots.find(image).map(|it| it.2).or_else(|| {
            let (last, _) = self.unapplied().rfind(takes_it)?;
            let mut ahead = self.clone();
            while ahead.committed().index < last.index {
                ahead.apply_next();
            }
            Some(ahead.snapshots.find(image)?.2)
        })
    }

    /// The snapshots to report. That of a rollback is among them only once it has been committed.
    pub(crate) fn settled_snapshots(&self) -> impl Iterator<Item = SnapshotMark> {
        let unsettled = self.rollbacks.prepared().map(|it| it.keeps);
        self.snapshots.marks().filter(move |mark| Some(*mark) != unsettled)
    }

    pub(super) fn apply_rollback(&mut self, step: RollbackStep) -> Option<Applied> {
        let (has_place, version) = (self.has_place_for_snapshot(), self.version());
        let (index, state) = (self.tail.base.index, &mut self.rollbacks);
        self.last_void = index;
        match step {
            RollbackStep::Prepare(it) => {
                let mark = it.keeps;
                if state.prepared.is_some()
                    || state.vote_on(mark).is_some()
                    || !state.is_news(it.revision)
                    || !it.volumes.is_empty() && self.snapshots.marks().all(|mark| mark != it.to)
                    || self.snapshots.has(mark.order)
                    || !has_place
                {
                    return None;
                }
                let shards =
                    it.shards.iter().copied().filter(|_| version >= Version::TAGGED).collect();
                state.prepared = Some(it);
                Some(Applied::Moved(self.snapshots.take(index, mark, shards, &self.volumes)))
            }
            RollbackStep::Abort(mark) => {
                state.aborted = Some(mark);
                state.prepared.take_if(|it| it.keeps == mark)?;
                if mutants::active(Mutant::EndOnAbort) {
                    self.fences.values_mut().for_each(|it| it.end_all(index));
                }
                Some(Applied::Moved(self.snapshots.delete(index, mark.order)))
            }
            RollbackStep::Commit(mark) => {
                let it = state.prepared.take_if(|it| it.keeps == mark)?;
                state.committed = Some((mark, it.revision));
                self.snapshots.note_rollback(index);
                let spares_deleted = !self.resets_deleted_volumes();
                for volume in
                    self.volumes.keys().filter(|_| !mutants::active(Mutant::OutliveRollback))
                {
                    // A deleted volume has no token left, and must keep the index of its deletion.
                    let fences = Fences::of(
                        &mut self.fences,
                        *volume,
                        (self.version.number(), &self.splits),
                    );
                    if !(spares_deleted && fences.policy().presence.is_deleted()) {
                        fences.end_all(index);
                    }
                }
                let volumes = it.volumes.iter().filter(|volume| self.volumes.contains_key(volume));
                Some(Applied::RolledBack(volumes.map(|&of| (of, it.to.id.image_of(of))).collect()))
            }
        }
    }

    /// A clone whose origin is gone is not created, so that it never reads as zeros instead.
    pub(super) fn apply_clone(
        &mut self,
        volume: VolumeId,
        origin: VolumeId,
        size: u64,
    ) -> Option<Applied> {
        let has_origin = self.snapshots.find(origin).is_some() || self.has_released(origin);
        has_origin.then(|| {
            self.volumes.insert(volume, size);
            self.snapshots.note_clone(self.tail.base.index, volume, origin);
            Applied::Cloned(volume, origin)
        })
    }
}

impl Validate for Rollback {
    fn validate(&self) -> Validity {
        let Rollback { keeps: _, to: _, shards, revision: _, volumes } = self;
        at_most(shards.len(), SHARDS_MAX.into()).and(at_most(volumes.len(), VOLUMES_MAX))
    }
}
