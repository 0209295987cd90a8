//! What a joiner durably knows of its staged layer.
//!
//! The layer is relative to the joiner's store, which only ever holds committed writes. So the
//! joiner's unapplied tail needs no undoing: it is part of the old image, and goes when that does.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::DirtyLog;
use crate::mutants::{self, Mutant};
use crate::node::durable_state::{AtRisk, DurableReplica};
use crate::types::config::{LogPoint, Seal, Timeline};
use crate::types::extent::Piece;
use crate::types::ids::{NodeId, VolumeId};
use crate::types::log::{Index, Log};
use crate::types::scrub::Rescrub;
use crate::types::store::Change;
use crate::wire::message::{ChunkId, ResumePoint, StagingId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StagingStep {
    /// Starts an empty layer, having applied the entries that are now known to be committed.
    Begin {
        id: StagingId,
        committed: Index,
    },
    Chunk {
        at: ResumePoint,
        volume: VolumeId,
        pieces: Vec<Piece>,
    },
    Seal(Seal, Box<ReplicaSnapshot>),
    /// Frees a volume that the members have deleted, in the old image as well as in the layer.
    Delete(VolumeId),
}

/// A source whose resume point is older than this many attempts has to compare the copies instead.
const TRAIL_MAX: usize = 64;

/// A dirty map that would make the seal larger than this is left behind.
const SNAPSHOT_MAP_MAX: usize = 4 << 20;

/// The source's state, which becomes the joiner's if the sealed layer is admitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaSnapshot {
    timeline: Timeline,
    log: Log,
    at_risk: AtRisk,
    /// So that the joiner can go on catching up the copies that are still absent.
    dirty_logs: BTreeMap<NodeId, Box<DirtyLog>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::node) struct Staging {
    pub(super) id: StagingId,
    /// How far each of the latest attempts took it, the oldest first.
    trail: VecDeque<ResumePoint>,
    /// Whether any of it came as lost.
    has_losses: bool,
    volumes: BTreeSet<VolumeId>,
    sealed: Option<Box<ReplicaSnapshot>>,
}

impl Staging {
    /// Whether a source that has counted chunks up to `staged` can go on with this layer. Later ones
    /// may be another source's, and have put lost sectors over what this one takes to be good.
    pub(super) fn can_resume(&self, id: StagingId, staged: Option<ResumePoint>) -> bool {
        let passed = staged.is_none_or(|staged| {
            self.trail.iter().any(|end| end.attempt == staged.attempt && end.chunk >= staged.chunk)
        });
        self.id == id && passed && (self.trail.back() == staged.as_ref() || !self.has_losses)
    }

    pub(super) fn reached(&self) -> ChunkId {
        self.trail.back().map_or(ChunkId(0), |end| end.chunk)
    }

    fn advance_to(&mut self, resume_point: ResumePoint) {
        self.trail.pop_back_if(|end| end.attempt == resume_point.attempt);
        self.trail.push_back(resume_point);
        if self.trail.len() > TRAIL_MAX {
            self.trail.pop_front();
        }
    }
}

impl DurableReplica {
    pub(in crate::node) fn stage(&mut self, step: &StagingStep, changes: &mut Vec<Change>) {
        let group = self.layout.group;
        self.acceptor.seal = None;
        match (step, &mut self.staging) {
            (StagingStep::Begin { id, committed }, _) => {
                self.discard_staged(changes);
                self.commit(*committed, changes);
                let (trail, volumes) = Default::default();
                self.staging =
                    Some(Staging { id: *id, trail, has_losses: false, volumes, sealed: None });
            }
            (StagingStep::Chunk { at, volume, pieces }, Some(staging)) => {
                staging.advance_to(*at);
                staging.sealed = None;
                staging.has_losses |= pieces.iter().any(Piece::is_lost);
                staging.volumes.insert(*volume);
                let (volume, pieces) = (*volume, pieces.clone());
                if mutants::active(Mutant::ResyncInPlace) {
                    return changes
                        .extend(pieces.into_iter().map(|piece| Change::Write { volume, piece }));
                }
                changes.push(Change::Stage { group, volume, pieces });
            }
            (StagingStep::Seal(seal, snapshot), Some(staging)) => {
                staging.sealed = Some(snapshot.clone());
                self.acceptor.seal = Some(*seal);
            }
            (StagingStep::Delete(volume), Some(staging)) => {
                staging.sealed = None;
                staging.volumes.remove(volume);
                if !mutants::active(Mutant::DropUnmarked) {
                    self.log.delete_early(*volume);
                }
                changes.push(Change::DropVolume { volume: *volume });
            }
            (_, None) => unreachable!("staging has not begun"),
        }
    }

    /// Whether the old image or the staged layer may hold something of `volume`.
    pub(super) fn stores(&self, volume: VolumeId) -> bool {
        self.log.volumes().contains_key(&volume)
            || self.staging.as_ref().is_some_and(|staging| staging.volumes.contains(&volume))
    }

    pub(in crate::node) fn sealed_log_point(&self) -> Option<(Seal, LogPoint)> {
        let ReplicaSnapshot { timeline, log, .. } = &**self.staging.as_ref()?.sealed.as_ref()?;
        Some((self.acceptor.seal?, LogPoint { timeline: *timeline, index: log.end().index }))
    }

    pub(in crate::node) fn discard_staged(&mut self, changes: &mut Vec<Change>) {
        if self.staging.take().is_some() {
            changes.push(Change::DiscardStaged { group: self.layout.group });
        }
    }

    pub(in crate::node) fn admit_staged(&mut self, changes: &mut Vec<Change>) {
        let Some(Staging { mut volumes, sealed: Some(snapshot), .. }) = self.staging.take() else {
            unreachable!("a seal without a sealed layer");
        };
        let ReplicaSnapshot { timeline, log, at_risk, dirty_logs } = *snapshot;
        changes.push(Change::AdmitStaged { group: self.layout.group });
        volumes.extend(self.log.volumes().keys());
        let gone = volumes.into_iter().filter(|volume| !log.volumes().contains_key(volume));
        changes.extend(gone.map(|volume| Change::DropVolume { volume }));
        (self.timeline, self.log, self.at_risk, self.dirty_logs) =
            (timeline, log, at_risk, dirty_logs);
        self.damage.start_afresh();
        // The pass went on without this copy.
        if self.rescrub == Rescrub::Running {
            self.rescrub = Rescrub::Wanted;
        }
    }

    pub(in crate::node) fn snapshot(&self, joiner: NodeId) -> ReplicaSnapshot {
        let portable = |node: NodeId, dirty_log: &DirtyLog| {
            node != joiner
                && dirty_log.dirty.encoded_len() + dirty_log.bad_sectors.encoded_len()
                    <= SNAPSHOT_MAP_MAX
        };
        let dirty_logs = self.dirty_logs.iter().filter(|(node, it)| portable(**node, it));
        let dirty_logs = dirty_logs.map(|(node, it)| (*node, it.clone()));
        ReplicaSnapshot {
            timeline: self.timeline,
            log: self.log.clone(),
            at_risk: self.at_risk,
            dirty_logs: dirty_logs.collect(),
        }
    }
}
