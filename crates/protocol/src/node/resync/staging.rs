//! What a joiner durably knows of its staged layer.
//!
//! The layer is relative to the joiner's store, which only ever holds committed writes. So the
//! joiner's unsettled tail needs no undoing: it is part of the old image, and goes when that does.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::config::{Era, Seal};
use crate::extent::Piece;
use crate::ids::VolumeId;
use crate::log::{Index, Log};
use crate::message::{ChunkId, StagingId};
use crate::node::ledger::Copy;
use crate::sabotage::{self, Bug};
use crate::store::Change;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StagingStep {
    /// Starts an empty layer, having settled the entries that are now known to be committed.
    Begin {
        id: StagingId,
        committed: Index,
    },
    Chunk {
        id: ChunkId,
        volume: VolumeId,
        pieces: Vec<Piece>,
    },
    Seal {
        seal: Seal,
        era: Era,
        log: Box<Log>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::node) struct Staging {
    pub(super) id: StagingId,
    pub(super) reached: ChunkId,
    volumes: BTreeSet<VolumeId>,
    /// The log that replaces ours if the sealed layer is admitted.
    sealed: Option<(Era, Log)>,
}

impl Copy {
    pub(in crate::node) fn stage(&mut self, step: &StagingStep, changes: &mut Vec<Change>) {
        let group = self.layout.group;
        self.allegiance.seal = None;
        match (step, &mut self.staging) {
            (StagingStep::Begin { id, committed }, _) => {
                self.discard_staged(changes);
                self.commit(*committed, changes);
                let (reached, volumes) = (ChunkId(0), BTreeSet::new());
                self.staging = Some(Staging { id: *id, reached, volumes, sealed: None });
            }
            (StagingStep::Chunk { id, volume, pieces }, Some(staging)) => {
                (staging.reached, staging.sealed) = (*id, None);
                staging.volumes.insert(*volume);
                let (volume, pieces) = (*volume, pieces.clone());
                if sabotage::active(Bug::ResyncInPlace) {
                    return changes
                        .extend(pieces.into_iter().map(|piece| Change::Write { volume, piece }));
                }
                changes.push(Change::Stage { group, volume, pieces });
            }
            (StagingStep::Seal { seal, era, log }, Some(staging)) => {
                staging.sealed = Some((*era, Log::clone(log)));
                self.allegiance.seal = Some(*seal);
            }
            (_, None) => unreachable!("staging has not begun"),
        }
    }

    pub(in crate::node) fn discard_staged(&mut self, changes: &mut Vec<Change>) {
        if self.staging.take().is_some() {
            changes.push(Change::DiscardStaged { group: self.layout.group });
        }
    }

    pub(in crate::node) fn admit_staged(&mut self, changes: &mut Vec<Change>) {
        let Some(Staging { mut volumes, sealed: Some((era, log)), .. }) = self.staging.take()
        else {
            unreachable!("a seal without a sealed layer");
        };
        changes.push(Change::AdmitStaged { group: self.layout.group });
        volumes.extend(self.log.volumes().keys());
        let gone = volumes.into_iter().filter(|volume| !log.volumes().contains_key(volume));
        changes.extend(gone.map(|volume| Change::DropVolume { volume }));
        (self.era, self.log, self.damaged) = (era, log, false);
    }
}
