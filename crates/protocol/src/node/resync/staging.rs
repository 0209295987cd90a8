//! The joiner's durable record of its staged layer.
//!
//! The layer holds changes relative to the joiner's store, which contains only committed writes. So
//! the unapplied tail of the joiner's log needs no undoing: it is discarded with the old log at
//! admission.
//!
//! A layer that cannot be resumed is set aside. It may have the only readable copy of a sector,
//! which shows only when the source reads that sector again. So each of its blocks is kept until it
//! has been staged again, or else until the admission.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::map_transfer::{MapTransfer, SEALED_MAP_MAX};
use super::staged_snapshots::StagedSnapshots;
use crate::dirty::blocks::DirtyBlocks;
use crate::dirty::{DirtyMap, MapPart, SealedState};
use crate::log::Log;
use crate::log::fence::LastWritesEdit;
use crate::log::snapshots::Snapshots;
use crate::mutants::{self, Mutant};
use crate::node::durable_state::DurableReplica;
use crate::node::lacking::Lacking;
use crate::types::config::{LogPoint, Seal};
use crate::types::extent::Piece;
use crate::types::extent_set::ExtentSet;
use crate::types::ids::{GroupId, NodeId, VolumeId};
use crate::types::position::{Index, Position};
use crate::types::resync::{Attempt, ChunkId, ResumePoint, StagingId};
use crate::types::scrub::Rescrub;
use crate::types::snapshot::SnapshotOrder;
use crate::types::store::{Change, ImageId};
use crate::types::validate::{Validate, Validity, in_range, require};
use crate::wire::message::ResyncMessage;

/// A journalled change to the staged layer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StagingStep {
    /// Applies the log up to `committed`, sets any layer aside, and starts an empty one.
    Begin { id: StagingId, committed: Index },
    /// Adds a chunk to the layer, which invalidates any seal.
    Chunk { source: NodeId, at: ResumePoint, volume: VolumeId, pieces: Vec<Piece> },
    /// Stores part of the dirty map of another absent replica.
    MapPart(Box<MapPart>),
    /// Marks the layer as complete, as of the source's sealed state.
    Seal(Seal, Box<SealedState>),
    /// Frees a volume that the members have deleted, in the old image as well as in the layer.
    Delete(VolumeId),
    /// Frees a layer that a promotion has abandoned, or whose room another group needs.
    Discard,
    /// Moves the staged layers to match the source's snapshots, which invalidates any seal.
    Follow(Snapshots),
    /// Frees a snapshot of the old image that has been deleted.
    Release(SnapshotOrder),
    /// Stores some of the last writes of the source's log. The first of an attempt replaces all earlier ones.
    LastWrites { is_first: bool, edits: Vec<LastWritesEdit> },
    /// Like `Seal`, for a state whose log is to get the last writes that have been stored.
    SealWithLastWrites(Seal, Box<SealedState>),
}

/// How many attempts' resume points a layer remembers. A source with an older resume point must
/// compare digests instead.
const RESUME_POINTS_MAX: usize = 64;

/// What a joiner knows of its staged layer. The blocks themselves are in the store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::node) struct Staging {
    /// A layer that a promotion has abandoned has none, so that no source resumes it.
    pub(super) id: Option<StagingId>,
    /// The last chunk of each recent attempt, the oldest attempt first.
    resume_points: VecDeque<ResumePoint>,
    /// The sources that have sent lost sectors.
    lost_from: BTreeSet<NodeId>,
    /// The source of the last chunk, if that was staged under the active configuration.
    pub(in crate::node) fed_by: Option<NodeId>,
    /// What the copy will lack once the layer has been admitted.
    pub(in crate::node) lacking: Lacking,
    /// The volumes that have chunks or snapshots in this layer, or in one that was set aside.
    volumes: BTreeSet<VolumeId>,
    /// If layers have been set aside, the attempt that last added to one.
    set_aside: Option<Attempt>,
    /// The bytes of data that have been added to this layer.
    bytes: u64,
    /// The same for the largest layer that was set aside. It estimates the space that staging frees.
    pub(super) set_aside_bytes: u64,
    /// The parts of other replicas' dirty maps that have arrived.
    inherited: BTreeMap<NodeId, DirtyBlocks>,
    /// Before a seal, its log holds the last writes that have arrived, and nothing else.
    sealed: Option<Box<SealedState>>,
    pub(super) snapshots: StagedSnapshots,
    /// The sectors of the image that the [search](super::abandoned) of an abandoned layer is reading,
    /// without those that have been written since the read began.
    #[serde(skip)]
    pub(in crate::node) unchanged: ExtentSet,
}

impl Staging {
    /// Whether `source`, whose resume point is `staged`, may continue with this layer. The layer
    /// must hold every chunk up to that point. If it also holds later chunks, it must have no lost
    /// sectors from another source, which may have sent them in place of data that this source
    /// counts as copied. What this source itself sent after that point, it sends again.
    ///
    /// Nor may the last chunk be from another source of the same configuration. One of the two has
    /// been omitted, and if that is `source`, it would stage old blocks that the other counts as copied.
    pub(super) fn can_resume(
        &self,
        source: NodeId,
        id: StagingId,
        staged: Option<ResumePoint>,
    ) -> bool {
        let passed = staged.is_none_or(|staged| {
            self.resume_points
                .iter()
                .any(|end| end.attempt == staged.attempt && end.chunk >= staged.chunk)
        });
        self.id == Some(id)
            && passed
            && (self.resume_points.back() == staged.as_ref()
                || self.lost_from.iter().chain(&self.fed_by).all(|it| *it == source))
    }

    /// The attempt that staged the last chunk, and the volumes that have chunks.
    pub(super) fn contents(&self) -> Option<(Attempt, &BTreeSet<VolumeId>)> {
        Some((self.resume_points.back().map(|it| it.attempt).or(self.set_aside)?, &self.volumes))
    }

    pub(super) fn is_abandoned(&self) -> bool {
        self.id.is_none()
    }

    pub(super) fn reached(&self) -> ChunkId {
        self.resume_points.back().map_or(ChunkId(0), |end| end.chunk)
    }

    fn follow(&mut self, snapshots: &Snapshots, group: GroupId, changes: &mut Vec<Change>) {
        if self.snapshots.followed != *snapshots {
            self.snapshots.follow(snapshots, group, &mut self.lacking, changes);
            self.volumes.extend(snapshots.contents().map(|(_, volume, _)| volume));
        }
    }

    fn unseal(&mut self) {
        self.sealed.take_if(|state| !state.log.has_only_last_writes());
    }

    fn take_last_writes(&mut self) -> Log {
        self.unseal();
        self.sealed.take().map(|state| state.log).unwrap_or_default()
    }

    fn advance_to(&mut self, resume_point: ResumePoint) {
        self.resume_points.pop_back_if(|end| end.attempt == resume_point.attempt);
        self.resume_points.push_back(resume_point);
        if self.resume_points.len() > RESUME_POINTS_MAX {
            self.resume_points.pop_front();
        }
    }
}

impl DurableReplica {
    pub(in crate::node) fn check_staging(&self, step: &StagingStep) -> Validity {
        match step {
            StagingStep::Begin { committed, .. } => return self.check_commit(*committed),
            StagingStep::Chunk { pieces, .. } => in_range(pieces.iter().map(Piece::extent))?,
            StagingStep::MapPart(part) => part.validate()?,
            StagingStep::Follow(snapshots) => snapshots.validate()?,
            StagingStep::Seal(_, state) | StagingStep::SealWithLastWrites(_, state) => {
                state.validate()?
            }
            StagingStep::LastWrites { edits, .. } => {
                edits.iter().try_for_each(Validate::validate)?
            }
            StagingStep::Delete(_) | StagingStep::Discard | StagingStep::Release(_) => {}
        }
        require(self.staging.is_some(), "staging has not begun")
    }

    pub(in crate::node) fn stage(&mut self, step: &StagingStep, changes: &mut Vec<Change>) {
        let group = self.layout.group;
        let image = |volume: &VolumeId| ImageId { group, volume: *volume };
        self.acceptor.seal = None;
        match (step, &mut self.staging) {
            (StagingStep::Begin { id, committed }, _) => {
                self.begin_layer(Some(*id), *committed, changes)
            }
            (StagingStep::Discard, _) => self.discard_staged(changes),
            (StagingStep::Release(order), _) => {
                let applied = self.log.release_snapshot(*order);
                self.note_applied(applied, changes);
            }
            (StagingStep::Chunk { source, at, volume, pieces }, Some(staging)) => {
                staging.advance_to(*at);
                staging.fed_by = Some(*source);
                staging.unseal();
                staging.lost_from.extend(pieces.iter().any(Piece::is_lost).then_some(*source));
                for piece in pieces {
                    staging.bytes = staging.bytes.saturating_add(piece.payload());
                    match piece.is_lost() {
                        true => staging.lacking.note_unreadable(*volume, piece.extent()),
                        false => staging.lacking.note_readable(*volume, piece.extent()),
                    }
                }
                staging.volumes.insert(staging.snapshots.followed.volume_of(*volume));
                let (volume, pieces) = (image(volume), pieces.clone());
                if mutants::active(Mutant::ResyncInPlace) {
                    return changes.extend(
                        pieces
                            .into_iter()
                            .map(|piece| Change::Write { volume, piece: piece.into() }),
                    );
                }
                changes.push(staging.snapshots.stage(volume, pieces));
            }
            (StagingStep::Follow(snapshots), Some(staging)) => {
                staging.unseal();
                staging.follow(snapshots, group, changes);
            }
            (StagingStep::MapPart(part), Some(staging)) => {
                staging.unseal();
                if part.is_first {
                    staging.inherited.remove(&part.absent);
                    let placement = self.layout.placement_of(part.absent);
                    staging.inherited.extend(placement.map(|it| (it.node, DirtyBlocks::default())));
                }
                staging.inherited.entry(part.absent).and_modify(|it| it.extend(&part.blocks));
            }
            (StagingStep::LastWrites { is_first, edits }, Some(staging)) => {
                let mut log = if *is_first { Log::default() } else { staging.take_last_writes() };
                log.edit_last_writes(edits);
                let (timeline, (at_risk, dirty_logs, partial)) =
                    (self.timeline, Default::default());
                staging.sealed =
                    Some(Box::new(SealedState { timeline, log, at_risk, dirty_logs, partial }));
            }
            (
                StagingStep::Seal(seal, state) | StagingStep::SealWithLastWrites(seal, state),
                Some(staging),
            ) => {
                staging.follow(state.log.snapshots(), group, changes);
                let mut state = state.clone();
                if matches!(step, StagingStep::SealWithLastWrites(..)) {
                    state.log.take_last_writes_from(staging.take_last_writes());
                }
                staging.sealed = Some(state);
                self.acceptor.take_seal(*seal);
            }
            (StagingStep::Delete(volume), Some(staging)) => {
                staging.unseal();
                staging.volumes.remove(volume);
                staging.snapshots.remove_volume(*volume);
                let snapshots = self.log.snapshots().images_of(*volume);
                changes.extend(snapshots.map(|it| Change::Unpin { snapshot: image(&it) }));
                if !mutants::active(Mutant::DropUnmarked) {
                    self.log.delete_early(*volume);
                }
                changes.push(Change::DropVolume { volume: image(volume) });
            }
            (_, None) => unreachable!("staging has not begun"),
        }
    }

    /// The bitmaps of all the replica's dirty maps, in an order that encoding it does not change.
    pub(in crate::node) fn bitmaps_mut(&mut self) -> impl Iterator<Item = &mut Arc<RoaringBitmap>> {
        let staged = self.staging.iter_mut().flat_map(|Staging { inherited, sealed, .. }| {
            let sealed = sealed.iter_mut().flat_map(|it| it.dirty_logs.values_mut());
            let inherited = inherited.values_mut().flat_map(DirtyBlocks::maps_mut);
            inherited.chain(sealed.flat_map(|it| it.maps_mut()))
        });
        let own = self.dirty_logs.values_mut().flat_map(|it| it.maps_mut());
        let maps = own.chain(staged).chain(self.restores.maps_mut());
        maps.flat_map(DirtyMap::bitmaps_mut)
    }

    /// The layer, if the source that has sent `begin` [can resume](Staging::can_resume) it. The store beneath
    /// a layer never changes, so it must have all the entries that it may have to supply.
    pub(super) fn layer_to_resume(
        &self,
        source: NodeId,
        begin: &ResyncMessage,
    ) -> Option<&Staging> {
        let ResyncMessage::Begin { staging: id, staged, snapshots, .. } = begin else {
            return None;
        };
        self.staging.as_ref().filter(|it| {
            it.can_resume(source, *id, *staged)
                && it.snapshots.can_follow(self.log.snapshots(), snapshots)
                && self.last_agreed(begin).is_none()
        })
    }

    /// The last entry of the tail that was in flight as this copy left, and that the source has committed.
    pub(super) fn last_agreed(&self, begin: &ResyncMessage) -> Option<Position> {
        let ResyncMessage::Begin { config, lineage, .. } = begin else { return None };
        let known = &lineage.as_ref().filter(|_| config.timeline == self.timeline)?.committed;
        let is_committed = |at: &Position| known.iter().any(|it| it.view == at.view && it >= at);
        self.log.unapplied().map(|(at, _)| at).rfind(is_committed)
    }

    /// A snapshot that the layout deletes, and the source has no longer. A step would withdraw a seal.
    /// One that has any of the `needed` images stays.
    pub(super) fn snapshot_to_release(&self, needed: &BTreeSet<VolumeId>) -> Option<SnapshotOrder> {
        let staging = self.staging.as_ref().filter(|_| self.acceptor.seal.is_none())?;
        let images = needed.iter().filter_map(|image| self.log.snapshots().find(*image));
        let found = |order| images.clone().any(|(mark, ..)| mark.order == order);
        self.layout.snapshots.deleted.iter().copied().find(|&order| {
            self.log.snapshots().has_images_of(order)
                && !staging.snapshots.followed.has(order)
                && !self.log.will_restore_from(order)
                && !found(order)
        })
    }

    /// The source's clones that the old image lacks, each with its origin.
    pub(super) fn new_clones(
        &self,
        source: &Snapshots,
    ) -> impl Iterator<Item = (VolumeId, VolumeId)> {
        let clones = source.clones().iter().map(|(clone, origin)| (*clone, *origin));
        clones.filter(|(clone, _)| !self.log.volumes().contains_key(clone))
    }

    /// Whether the old image or the staged layer may hold something of `volume`.
    pub(super) fn stores(&self, volume: VolumeId) -> bool {
        self.log.volumes().contains_key(&volume)
            || self.staging.as_ref().is_some_and(|staging| staging.volumes.contains(&volume))
    }

    /// The last entry that the store has.
    pub(super) fn store_at(&self) -> LogPoint {
        LogPoint { timeline: self.timeline, index: self.log.committed().index }
    }

    pub(in crate::node) fn sealed_log_point(&self) -> Option<(Seal, LogPoint)> {
        let SealedState { timeline, log, .. } = &**self.staging.as_ref()?.sealed.as_ref()?;
        Some((self.acceptor.seal?, LogPoint { timeline: *timeline, index: log.end().index }))
    }

    /// Sets any layer aside, applies the log up to `committed`, and starts an empty layer.
    fn begin_layer(&mut self, id: Option<StagingId>, committed: Index, changes: &mut Vec<Change>) {
        let old = self.staging.take();
        let set_aside = old.as_ref().and_then(Staging::contents).map(|(it, _)| it);
        if set_aside.is_some() || old.as_ref().is_some_and(|it| !it.volumes.is_empty()) {
            changes.push(Change::SetStagedAside { group: self.layout.group });
        }
        self.commit(committed, changes);
        self.staging = Some(Staging {
            id,
            resume_points: VecDeque::new(),
            lost_from: BTreeSet::new(),
            fed_by: None,
            inherited: BTreeMap::new(),
            lacking: self.lacking.clone(),
            bytes: 0,
            set_aside_bytes: old.as_ref().map_or(0, |it| it.bytes.max(it.set_aside_bytes)),
            volumes: old.map(|it| it.volumes).unwrap_or_default(),
            set_aside,
            sealed: None,
            snapshots: StagedSnapshots::begin(self.log.snapshots()),
            unchanged: ExtentSet::default(),
        });
    }

    /// Sets the layer aside until it has been [searched](super::abandoned), unless it is empty.
    pub(in crate::node) fn abandon_staged(&mut self, changes: &mut Vec<Change>) {
        match self.staging.as_ref().and_then(Staging::contents) {
            Some(_) => self.begin_layer(None, self.log.committed().index, changes),
            None => self.discard_staged(changes),
        }
    }

    fn discard_staged(&mut self, changes: &mut Vec<Change>) {
        if self.staging.take().is_some() {
            changes.push(Change::DiscardStaged { group: self.layout.group });
        }
    }

    /// Makes the sealed layer part of the image, and replaces the log with the source's sealed state.
    pub(in crate::node) fn admit_staged(&mut self, changes: &mut Vec<Change>) {
        let Some(Staging {
            mut volumes,
            lacking,
            mut inherited,
            sealed: Some(state),
            snapshots,
            ..
        }) = self.staging.take()
        else {
            unreachable!("a seal without a sealed layer");
        };
        let SealedState { timeline, log, at_risk, mut dirty_logs, partial } = *state;
        for absent in partial {
            let both = dirty_logs.remove(&absent).zip(inherited.remove(&absent));
            let Some((mut dirty_log, mut blocks)) = both else { continue };
            blocks.extend(&dirty_log.dirty);
            log.deleted().iter().for_each(|volume| blocks.remove_volume(*volume));
            dirty_log.dirty = blocks;
            dirty_logs.insert(absent, dirty_log);
        }
        let replaced = self.log.snapshots().images().filter(|it| !snapshots.shared.contains(it));
        changes.extend(replaced.map(|it| Change::Unpin { snapshot: self.image(it) }));
        changes.push(Change::AdmitStaged { group: self.layout.group });
        let clones =
            self.new_clones(log.snapshots()).filter(|(clone, _)| log.volumes().contains_key(clone));
        changes.extend(
            clones.map(|(clone, snapshot)| Change::Rebase { volume: self.image(clone), snapshot }),
        );
        volumes.extend(self.log.volumes().keys());
        let gone = volumes.into_iter().filter(|volume| !log.volumes().contains_key(volume));
        changes.extend(gone.map(|volume| Change::DropVolume { volume: self.image(volume) }));
        (self.timeline, self.log, self.at_risk, self.dirty_logs) =
            (timeline, log, at_risk, dirty_logs);
        (self.lacking, self.restores) = (lacking, Default::default());
        self.ask_again();
        self.damage.start_afresh();
        // The scrub continued while this replica was absent, so the replica needs a new pass.
        if self.rescrub == Rescrub::Running {
            self.rescrub = Rescrub::Wanted;
        }
    }

    /// The sealed state for a joiner that has been sent no [`MapPart`].
    #[cfg(test)]
    pub(in crate::node) fn sealed_state(&self, joiner: NodeId) -> SealedState {
        self.sealed_state_after(joiner, &MapTransfer::default())
    }

    /// The sealed state for a joiner that has stored all the parts of `transfer`.
    pub(super) fn sealed_state_after(&self, joiner: NodeId, transfer: &MapTransfer) -> SealedState {
        let (mut dirty_logs, mut partial) = (self.dirty_logs_in_format(), Vec::new());
        dirty_logs
            .retain(|node, it| *node != joiner && it.bad_sectors.encoded_len() <= SEALED_MAP_MAX);
        for (absent, dirty_log) in &mut dirty_logs {
            dirty_log.forget_staged_blocks();
            if let Some(rest) = transfer.rest_of(*absent, &dirty_log.dirty) {
                dirty_log.dirty = rest;
                partial.push(*absent);
            }
        }
        let (timeline, mut log, at_risk) = (self.timeline, self.log.clone(), self.at_risk.clone());
        if transfer.has_last_writes() {
            log.take_last_writes_from(Log::default());
        }
        SealedState { timeline, log, at_risk, dirty_logs, partial }
    }
}
