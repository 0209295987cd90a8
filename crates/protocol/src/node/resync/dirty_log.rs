//! What a member durably knows of what an absent copy lacks.
//!
//! It is derived from entries as they apply and saved with each checkpoint, so a write pays
//! nothing for it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::bad_sectors::BadSectors;
use super::blocks::{BlockKind, DirtyBlocks};
use crate::mutants::{self, Mutant};
use crate::types::extent::{Extent, Piece};
use crate::types::ids::VolumeId;
use crate::types::log::{Applied, Log};
use crate::types::store::Digests;
use crate::wire::message::{Basis, ChunkId, ResumePoint, StagingId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DirtyLogStep {
    /// Names the staged layer that the map is about to be copied into.
    Name(StagingId),
    /// Forgets the map. It is built anew by comparing every volume.
    Compare(StagingId),
    Compared {
        volume: VolumeId,
        differing: Vec<(BlockKind, Extent)>,
        next: u64,
    },
    Sent {
        id: ChunkId,
        kind: BlockKind,
        volume: VolumeId,
        extents: Vec<Extent>,
    },
    /// These did not fit in their chunk after all.
    Unsent {
        id: ChunkId,
        volume: VolumeId,
        extents: Vec<Extent>,
    },
    /// The chunks up to this one are durable at the joiner.
    Staged {
        upto: ResumePoint,
        payload: u64,
    },
    /// The chunks in flight may have been lost, and what no member had, a new one may have.
    Recall,
    /// These failed their checksum as they were read for a chunk.
    SentLost(VolumeId, Vec<Extent>),
    /// Every other member lacks these too.
    LostEverywhere(VolumeId, Vec<Extent>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::node) struct DirtyLog {
    /// What the map is relative to, if an empty staged layer would do.
    pub(super) basis: Option<Basis>,
    /// Otherwise it is relative to this layer, from the time that it held `staged`.
    pub(super) staging: Option<StagingId>,
    pub(super) staged: Option<ResumePoint>,
    pub(super) dirty: DirtyBlocks,
    in_flight: BTreeMap<ChunkId, InFlight>,
    /// By [`BlockKind`].
    in_flight_bytes: [u64; 2],
    pub(in crate::node) bad_sectors: BadSectors,
    /// Whether the map comes from comparing, and the block that each volume has got to.
    pub(super) uncompared: Option<BTreeMap<VolumeId, u64>>,
    pub(super) copied_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct InFlight {
    kind: BlockKind,
    volume: VolumeId,
    extents: Vec<Extent>,
    bytes: u64,
}

fn total(extents: &[Extent]) -> u64 {
    extents.iter().map(|extent| extent.len).sum()
}

impl DirtyLogStep {
    /// Losing one only means copying again. Now and then one is synced, to keep that short.
    pub(in crate::node) fn is_lazy(&self) -> bool {
        match self {
            DirtyLogStep::Sent { .. } | DirtyLogStep::Unsent { .. } => true,
            DirtyLogStep::SentLost(..) | DirtyLogStep::LostEverywhere(..) => true,
            DirtyLogStep::Staged { upto, .. } => !upto.chunk.0.is_multiple_of(32),
            _ => false,
        }
    }
}

impl DirtyLog {
    pub(in crate::node) fn since(basis: Basis) -> DirtyLog {
        DirtyLog { basis: Some(basis), ..DirtyLog::default() }
    }

    pub(super) fn remaining_bytes(&self) -> u64 {
        self.dirty.bytes() + self.in_flight_bytes.iter().sum::<u64>()
    }

    /// The space that staging the rest will take.
    pub(super) fn data_bytes(&self) -> u64 {
        self.dirty.of(BlockKind::Data).bytes() + self.in_flight_bytes[BlockKind::Data as usize]
    }

    pub(super) fn next_to_compare(&self) -> Option<(VolumeId, u64)> {
        self.uncompared.as_ref()?.first_key_value().map(|(volume, from)| (*volume, *from))
    }

    pub(in crate::node) fn note(&mut self, applied: &Applied) {
        match applied {
            Applied::Write(_, write) => {
                self.dirty.note_written(write.volume, &write.piece);
                self.bad_sectors.note_written(write.volume, write.piece.extent());
            }
            // A copy from another history may know this volume already, with other contents.
            Applied::Created(volume) => {
                _ = self.uncompared.as_mut().map(|it| it.insert(*volume, 0))
            }
            Applied::Deleted(volume) => {
                self.dirty.remove_volume(*volume);
                self.bad_sectors.remove_volume(*volume);
                self.uncompared.as_mut().map(|it| it.remove(volume));
            }
            Applied::Refused(_) | Applied::Rescrub(_) => {}
        }
    }

    /// The absent copy may have been sent these as lost.
    pub(in crate::node) fn note_repaired(&mut self, volume: VolumeId, pieces: &[Piece]) {
        for piece in pieces.iter().filter(|_| self.staging.is_some()) {
            self.dirty.note_written(volume, piece);
            self.bad_sectors.note_written(volume, piece.extent());
        }
    }

    pub(in crate::node) fn apply(&mut self, step: &DirtyLogStep, log: &Log) {
        match step {
            DirtyLogStep::Name(staging) => self.staging = Some(*staging),
            DirtyLogStep::Compare(staging) => {
                *self = DirtyLog::since(Basis::Store);
                self.staging = Some(*staging);
                self.uncompared = Some(log.volumes().keys().map(|volume| (*volume, 0)).collect());
            }
            DirtyLogStep::Compared { volume, differing, next } => {
                self.basis = None;
                differing.iter().for_each(|(kind, run)| self.dirty.add(*kind, *volume, *run));
                let uncompared = self.uncompared.get_or_insert_default();
                if uncompared.remove(volume).is_some() && *next != Digests::END {
                    uncompared.insert(*volume, *next);
                }
            }
            DirtyLogStep::Sent { id, kind, volume, extents } => {
                extents.iter().for_each(|extent| self.dirty.remove(*volume, *extent));
                let (kind, volume, bytes) = (*kind, *volume, total(extents));
                self.in_flight_bytes[kind as usize] += bytes;
                self.in_flight
                    .insert(*id, InFlight { kind, volume, extents: extents.clone(), bytes });
            }
            DirtyLogStep::Unsent { id, volume, extents } => {
                let chunk = self.in_flight.get_mut(id).expect("the chunk is in flight");
                let kind = chunk.kind;
                chunk.bytes -= total(extents);
                self.in_flight_bytes[kind as usize] -= total(extents);
                self.mark(kind, *volume, extents, log);
            }
            DirtyLogStep::Staged { upto, payload } => {
                self.copied_bytes += payload;
                (self.basis, self.staged) = (None, Some(*upto));
                for (_, chunk) in self.in_flight.extract_if(..=upto.chunk, |_, _| true) {
                    self.in_flight_bytes[chunk.kind as usize] -= chunk.bytes;
                    if mutants::active(Mutant::ForgetRedirtied) {
                        chunk.extents.iter().for_each(|it| self.dirty.remove(chunk.volume, *it));
                    }
                }
            }
            DirtyLogStep::Recall => {
                self.in_flight_bytes = [0; 2];
                // The newest chunk with a block in it knows best what kind of block that is.
                for chunk in std::mem::take(&mut self.in_flight).into_values().rev() {
                    self.mark(chunk.kind, chunk.volume, &chunk.extents, log);
                }
                for (volume, extents) in std::mem::take(&mut self.bad_sectors).into_extents() {
                    self.mark(BlockKind::Data, volume, &extents, log);
                }
            }
            DirtyLogStep::SentLost(volume, extents) => {
                for extent in extents.iter().filter(|_| log.volumes().contains_key(volume)) {
                    self.bad_sectors.note_sent(*volume, *extent);
                }
            }
            DirtyLogStep::LostEverywhere(volume, extents) => {
                extents.iter().for_each(|extent| self.bad_sectors.confirm(*volume, *extent));
            }
        }
    }

    /// Makes blocks dirty again, unless their volume has been deleted since.
    fn mark(&mut self, kind: BlockKind, volume: VolumeId, extents: &[Extent], log: &Log) {
        for extent in extents.iter().filter(|_| !log.is_deleted(volume)) {
            self.dirty.add(kind, volume, *extent);
        }
    }
}
