//! A member's durable record of the blocks that an absent replica lacks.
//!
//! The record is derived from log entries as they are applied, and is saved with each checkpoint,
//! so it adds no I/O to a write. A block is dirty until it is read for a chunk, and then in flight
//! until the joiner has stored that chunk. A write in the meantime makes the block dirty again, and
//! so does the start of a new attempt.
//!
//! A write to part of a block makes the whole block dirty, but the joiner still has the rest. If the
//! source loses that rest, it must not send it as lost, so the log also records which sectors
//! were [written](super::written_sectors). That is relative to what has been staged. What the joiner had when it
//! left is known from the [ancestry](super::ancestry).
//!
//! With snapshots, a block is dirty in the image whose [layer](crate::log::snapshots) has it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::ancestry::Ancestry;
use super::bad_sectors::BadSectors;
use super::blocks::{BlockKind, DirtyBlocks};
use super::dirty_map::DirtyMap;
use super::staged_blocks::StagedBlocks;
use super::written_sectors::WrittenSectors;
use crate::log::snapshots::Snapshots;
use crate::log::{Applied, Log};
use crate::mutants::{self, Mutant};
use crate::types::config::{LogPoint, Timeline};
use crate::types::extent::{BLOCK, Content, Extent, Piece, SECTOR};
use crate::types::ids::{NodeId, VolumeId};
use crate::types::position::{Index, Position};
use crate::types::resync::{Basis, ChunkId, Lineage, ResumePoint, StagingId};
use crate::types::store::Digests;
use crate::types::validate::{self, SPAN_MAX, Validate, Validity, in_range, require};
use crate::types::version::Version;
use crate::util::tables::SmallVec;
use crate::util::{since_20, since_21};

/// About how many bytes a range of zeros takes in a chunk.
const RANGE_BYTES: u64 = 16;

/// A journalled change to a dirty log, other than those that follow from applied entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DirtyLogStep {
    /// Records the id of the staged layer that the dirty blocks will be copied into.
    Name(StagingId),
    /// Clears the dirty log, which is then rebuilt by comparing every volume.
    Compare(StagingId),
    /// A step of the comparison has found these blocks to differ. The next starts at block `next`.
    Compared { volume: VolumeId, differing: Vec<(BlockKind, Extent)>, next: u64 },
    /// These blocks are being read for a chunk, and are now in flight.
    Sent { id: ChunkId, kind: BlockKind, volume: VolumeId, extents: Vec<Extent> },
    /// These blocks did not fit in their chunk, and are dirty again.
    Unsent { id: ChunkId, volume: VolumeId, extents: Vec<Extent> },
    /// The chunks up to this one are durable at the joiner.
    Staged { upto: ResumePoint, payload: u64 },
    /// A new attempt begins. Blocks in flight become dirty again, since they may not have arrived.
    /// So do bad sectors, since a new member may have them.
    Requeue,
    /// These sectors failed their checksum when they were read for a chunk.
    SentLost(VolumeId, Vec<Extent>),
    /// The comparison of a volume goes on at the start of the layer that has this level.
    CompareLevel(VolumeId, Index),
}

/// The blocks that one absent replica lacks, and the state of its disk that they are relative to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DirtyLog {
    /// The image that the dirty blocks are relative to, as long as a resync could start from an
    /// empty staged layer.
    pub(crate) basis: Option<Basis>,
    /// Otherwise they are relative to this staged layer, as of the resume point `staged`.
    pub(crate) staging: Option<StagingId>,
    pub(crate) staged: Option<ResumePoint>,
    pub(crate) dirty: DirtyBlocks,
    in_flight: BTreeMap<ChunkId, InFlight>,
    /// The bytes in flight, indexed by [`BlockKind`].
    in_flight_bytes: [u64; 2],
    pub(crate) bad_sectors: BadSectors,
    /// Set if the dirty blocks come from a comparison. It holds the next block to compare in each
    /// unfinished volume.
    pub(crate) uncompared: Option<BTreeMap<VolumeId, u64>>,
    pub(crate) copied_bytes: u64,
    /// For the unfinished volumes that had snapshots, the level of the layer that is being compared.
    /// Those above it are done.
    levels: BTreeMap<VolumeId, Index>,
    #[serde(default, with = "since_20")]
    ancestry: Option<Ancestry>,
    /// What this member has staged in the layer `staging`.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    staged_blocks: StagedBlocks,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct InFlight {
    kind: BlockKind,
    volume: VolumeId,
    extents: Vec<Extent>,
    bytes: u64,
}

impl InFlight {
    /// Notes the blocks that were sent. Those that did not fit are the last of its extents.
    fn note_in(&self, staged: &mut StagedBlocks, dirty: &DirtyMap) {
        let mut left = self.bytes;
        for extent in &self.extents {
            let sent = Extent { len: extent.len.min(left), ..*extent };
            left -= sent.len;
            match self.kind {
                _ if sent.len == 0 => {}
                BlockKind::Data => staged.note_data(dirty, self.volume, sent),
                BlockKind::Zeros => staged.note_zeros(self.volume, sent),
            }
        }
    }
}

/// An older log is raised before it serves, and its ancestry is then recalled.
fn keeps_ancestry(log: &Log) -> bool {
    log.version() >= Version::SAFEGUARDS
}

fn total(extents: &[Extent]) -> u64 {
    extents.iter().map(|extent| extent.len).sum()
}

impl DirtyLogStep {
    /// Checks that the step can be applied to a dirty log, or to a new one.
    pub(crate) fn check(&self, dirty_log: Option<&DirtyLog>) -> Validity {
        match self {
            DirtyLogStep::Compared { differing, .. } => in_range(differing.iter().map(|it| it.1)),
            DirtyLogStep::Sent { extents, .. } | DirtyLogStep::SentLost(_, extents) => {
                in_range(extents.iter().copied())
            }
            DirtyLogStep::Unsent { id, extents, .. } => {
                in_range(extents.iter().copied())?;
                let chunk = dirty_log.and_then(|it| it.in_flight.get(id));
                let was_sent = chunk.is_some_and(|chunk| total(extents) <= chunk.bytes);
                require(was_sent, "the blocks are not in flight")
            }
            DirtyLogStep::Staged { payload, .. } => {
                require(*payload <= SPAN_MAX, "a chunk has too much data")
            }
            _ => Ok(()),
        }
    }

    /// Whether the step may be journalled without a sync. Losing such a step only causes blocks to
    /// be copied again. Every 32nd chunk is synced, to limit how many.
    pub(crate) fn is_lazy(&self) -> bool {
        match self {
            DirtyLogStep::Sent { .. } | DirtyLogStep::Unsent { .. } => true,
            DirtyLogStep::SentLost(..) => true,
            DirtyLogStep::Staged { upto, .. } => !upto.chunk.0.is_multiple_of(32),
            _ => false,
        }
    }
}

impl DirtyLog {
    /// The log of a replica that has all that `log` has committed.
    pub(crate) fn since(timeline: Timeline, log: &Log) -> DirtyLog {
        let basis = Some(Basis::Log(timeline, log.committed()));
        let ancestry = keeps_ancestry(log).then(|| Ancestry::begin(timeline, log));
        DirtyLog { basis, ancestry, ..DirtyLog::default() }
    }

    /// The log as it may be stored and passed on.
    pub(crate) fn in_format_of(&self, log: &Log) -> DirtyLog {
        let mut copy = self.clone();
        if log.version() < Version::TAGGED {
            (copy.dirty.writes, copy.ancestry) = Default::default();
        }
        copy
    }

    /// Makes up for an ancestry that version 19 has not stored, unless a resync has cleaned some blocks.
    pub(crate) fn recall_ancestry(&mut self, log: &Log) {
        let (None, Some(Basis::Log(timeline, at))) = (&self.ancestry, self.basis) else { return };
        if !keeps_ancestry(log) {
            return;
        }
        let sent = self.in_flight.values().filter(|chunk| log.has_image(chunk.volume));
        let sent = sent.flat_map(|chunk| chunk.extents.iter().map(|it| (chunk.volume, *it)));
        let is_restored = |it| self.uncompared.as_ref().is_some_and(|all| all.contains_key(&it));
        self.ancestry =
            Some(Ancestry::recall((timeline, at), log, &mut self.dirty, sent, is_restored));
    }

    fn compare_all(&mut self, log: &Log) {
        let DirtyLog { dirty, ancestry, .. } = std::mem::take(self);
        (self.dirty.writes, self.ancestry) = (dirty.writes, ancestry);
        (self.basis, self.uncompared) = (Some(Basis::Store), Some(BTreeMap::new()));
        log.volumes().keys().for_each(|volume| self.compare_anew(*volume, log.snapshots()));
    }

    /// See [`Ancestry::detach`]. What is left of the ancestry is small enough to go with a seal.
    pub(crate) fn detach_ancestry(&mut self) {
        self.ancestry.iter_mut().for_each(|it| it.detach(&mut self.dirty));
    }

    fn ancestry_to_tell(&self, log: &Log) -> Option<&Ancestry> {
        self.ancestry.as_ref().filter(|_| log.version() >= Version::TAGGED)
    }

    pub(crate) fn lineage(&self, log: &Log) -> Option<Lineage> {
        self.ancestry_to_tell(log).map(Ancestry::lineage)
    }

    /// It changes when a joiner must be told the lineage again, so that it can supply all that it has.
    pub(crate) fn lineage_mark(&self, log: &Log) -> Option<Position> {
        self.ancestry_to_tell(log).map(|it| it.last_in_flight(log).unwrap_or_default())
    }

    /// See [`Ancestry::unchanged`].
    pub(crate) fn unchanged(
        &self,
        image: VolumeId,
        lost: &[Extent],
        theirs: LogPoint,
        log: &Log,
    ) -> Option<(VolumeId, Vec<Extent>)> {
        self.ancestry.as_ref()?.unchanged((image, lost), theirs, (log, &self.dirty))
    }

    pub(crate) fn maps_mut(&mut self) -> impl Iterator<Item = &mut DirtyMap> {
        let ancestry = self.ancestry.as_mut().and_then(Ancestry::map_mut);
        self.dirty.maps_mut().chain(ancestry).chain(self.staged_blocks.maps_mut())
    }

    /// The record is too large to go with a seal. A member without it asks for more room than it needs.
    pub(crate) fn forget_staged_blocks(&mut self) {
        self.staged_blocks = StagedBlocks::default();
    }

    /// Leaves it to a comparison to find the dirty blocks of a volume of which nothing has been staged.
    /// Its snapshots have not changed, so they keep their written sectors.
    fn compare_anew(&mut self, volume: VolumeId, snapshots: &Snapshots) {
        self.dirty.remove_volume(volume);
        let sectors = std::mem::take(&mut self.dirty.sectors);
        snapshots.images_of(volume).for_each(|image| self.dirty.remove_volume(image));
        self.dirty.sectors = sectors;
        self.uncompared.get_or_insert_default().insert(volume, 0);
        let top = snapshots.link_at(volume, snapshots.version()).level;
        self.levels.extend((top > Index(0)).then_some((volume, top)));
    }

    pub(crate) fn remaining_bytes(&self) -> u64 {
        self.dirty.bytes() + self.in_flight_bytes.iter().sum::<u64>()
    }

    /// The bytes of data that remain to be staged, which excludes zeros.
    pub(crate) fn data_bytes(&self) -> u64 {
        self.dirty.of(BlockKind::Data).bytes() + self.in_flight_bytes[BlockKind::Data as usize]
    }

    /// The part of that data which only replaces blocks that have been staged already.
    pub(crate) fn rewritten_bytes(&self) -> u64 {
        self.staged_blocks.rewritten_bytes().min(self.data_bytes())
    }

    /// About how many bytes it takes to send what remains. Zeros are sent as ranges without data.
    pub(crate) fn bytes_to_send(&self) -> u64 {
        let zeros = self.dirty.of(BlockKind::Zeros);
        // At worst each block is a range. Counting them is worth its time only for large trims.
        let worst = zeros.bytes() / BLOCK;
        let counted = (1 << 12..1 << 24).contains(&worst).then(|| zeros.run_count(64)).flatten();
        let in_flight = self.in_flight.values().filter(|chunk| chunk.kind == BlockKind::Zeros);
        let in_flight: usize = in_flight.map(|chunk| chunk.extents.len()).sum();
        let ranges = counted.map_or(worst, |runs| runs as u64) + in_flight as u64;
        self.data_bytes() + ranges * RANGE_BYTES
    }

    pub(crate) fn next_to_compare(&self) -> Option<(VolumeId, u64)> {
        self.uncompared.as_ref()?.first_key_value().map(|(volume, from)| (*volume, *from))
    }

    pub(crate) fn level_to_compare(&self, volume: VolumeId) -> Index {
        self.levels.get(&volume).copied().unwrap_or_default()
    }

    /// Whether a resync has begun. Until then, a comparison would only lose the record of single sectors.
    fn may_have_staged(&self) -> bool {
        self.staging.is_some() || !matches!(self.basis, Some(Basis::Log(..)))
    }

    /// Updates the dirty blocks for an entry that has been applied to `log`.
    pub(super) fn note_applied(&mut self, applied: &Applied, log: &Log) {
        if let Some(ancestry) = &mut self.ancestry {
            ancestry.note_applied(applied, log, &mut self.dirty);
        }
        match applied {
            Applied::Write(..) | Applied::Grown(..) => {
                for (volume, piece) in applied.pieces() {
                    if let Some(ancestry) = &mut self.ancestry {
                        let written = (volume, piece.extent());
                        ancestry.note_written(log.committed(), written, &mut self.dirty);
                    }
                    self.track_sectors(volume, piece.extent(), log.snapshots());
                    self.dirty.note_written(volume, &piece);
                    self.bad_sectors.note_written(volume, piece.extent());
                    self.follow_staged(volume, piece.extent());
                }
            }
            // A replica from another timeline may already have this volume, with other contents.
            Applied::Created(volume) => {
                _ = self.uncompared.as_mut().map(|it| it.insert(*volume, 0))
            }
            Applied::Cloned(..) if mutants::active(Mutant::ResyncMissesClone) => {}
            Applied::Cloned(volume, _) => {
                _ = self.uncompared.get_or_insert_default().insert(*volume, 0)
            }
            Applied::RolledBack(_) if mutants::active(Mutant::ResyncMissesRollback) => {}
            Applied::RolledBack(all)
                if !self.may_have_staged() && !log.restarts_every_comparison() =>
            {
                all.iter().for_each(|(volume, _)| self.compare_anew(*volume, log.snapshots()))
            }
            // Only the store knows which blocks have changed, and what has been staged of them must not
            // show through. This ends the attempt too.
            Applied::RolledBack(_) => self.compare_all(log),
            // A clone that the joiner lacks may have been staged as its difference from that origin.
            Applied::Deleted(..) | Applied::Moved(_)
                if self.uncompared.is_some()
                    && log.snapshots().orphaned_at() == log.committed().index
                    && (self.may_have_staged() || log.restarts_every_comparison())
                    && !mutants::active(Mutant::ResyncMissesOrphan) =>
            {
                self.compare_all(log)
            }
            Applied::Deleted(volume, images) => {
                for image in images.iter().chain([volume]) {
                    self.dirty.remove_volume(*image);
                    self.bad_sectors.remove_volume(*image);
                    self.staged_blocks.remove_volume(*image);
                }
                self.uncompared.as_mut().map(|it| it.remove(volume));
                self.levels.remove(volume);
            }
            Applied::Moved(moves) if moves.is_empty() => {}
            // This ends the attempt, so its chunks need not be followed.
            Applied::Moved(moves) => {
                self.requeue(|image| {
                    log.has_image(image) || moves.iter().any(|it| it.from == image)
                });
                for it in moves {
                    // Nothing says yet which of its blocks the later layer has replaced.
                    if it.from != it.volume && self.levels.contains_key(&it.volume) {
                        self.dirty.sectors.remove_volume(it.from);
                    }
                    if it.from != it.volume && mutants::active(Mutant::ForgetDeletedLayer) {
                        self.dirty.remove_volume(it.from);
                    }
                    if it.from != it.volume || !mutants::active(Mutant::ResyncOnlyVolumes) {
                        self.dirty.move_layer(it.from, it.to);
                    }
                    self.staged_blocks.move_layer(it.from, it.to);
                }
            }
            Applied::Repeat(..)
            | Applied::Refused(_)
            | Applied::Described(_)
            | Applied::RollCall(..)
            | Applied::Muster(_)
            | Applied::Inquiry(..)
            | Applied::Aborted(_)
            | Applied::Rescrub(_) => {}
        }
    }

    /// Updates all of a replica's dirty logs for an entry that has been applied. Replicas that left
    /// together lack the same blocks, so their logs share their bitmaps.
    pub(crate) fn note_applied_in_all(
        dirty_logs: &mut BTreeMap<NodeId, Box<DirtyLog>>,
        applied: &Applied,
        log: &Log,
    ) {
        let mut earlier: SmallVec<&DirtyLog> = SmallVec::new();
        for dirty_log in dirty_logs.values_mut() {
            dirty_log.note_applied(applied, log);
            if let Applied::Write(_, write, _) = applied {
                for other in &earlier {
                    dirty_log.dirty.share_with(&other.dirty, write.volume, write.piece.extent());
                }
            }
            earlier.push(dirty_log);
        }
    }

    /// Accounts for a write whose blocks have yet to be marked as dirty.
    fn track_sectors(&mut self, volume: VolumeId, written: Extent, snapshots: &Snapshots) {
        let mut sectors = std::mem::take(&mut self.dirty.sectors);
        sectors.note_written(volume, written, |sectors, block| {
            self.lacked_beneath(sectors, (volume, block), snapshots)
        });
        self.dirty.sectors = sectors;
    }

    /// The sectors of `block` that the joiner lacks in the snapshots before `image`, if it is known to have all
    /// the others, in its image or in its staged layers.
    fn lacked_beneath(
        &self,
        sectors: &WrittenSectors,
        (image, block): (VolumeId, Extent),
        snapshots: &Snapshots,
    ) -> Option<Vec<Extent>> {
        let volume = snapshots.volume_of(image);
        let uncompared = self.uncompared.as_ref().and_then(|it| it.get(&volume));
        let is_pending =
            |image| self.dirty.touches(image, block) || self.is_in_flight(image, block);
        // A new clone has nothing beneath it until the admission. It is uncompared until copying begins.
        let may_be_new_clone = self.uncompared.is_some()
            && self.basis.is_none()
            && snapshots.clones().contains_key(&volume);
        if uncompared.is_some_and(|from| block.blocks().end > *from)
            || self.levels.contains_key(&volume)
            || may_be_new_clone
            || is_pending(image)
        {
            return None;
        }
        let mut lacked = Vec::new();
        for image in snapshots.images_of(volume).take_while(|it| *it != image) {
            if is_pending(image) {
                let mut written = sectors.within(image, block).peekable();
                written.peek().filter(|_| !mutants::active(Mutant::ForgetSectorsAtSnapshot))?;
                lacked.extend(written);
            }
            if self.bad_sectors.was_sent(image, block) {
                let offsets = (block.offset..block.end()).step_by(SECTOR as usize);
                let all = offsets.map(|offset| Extent { offset, len: SECTOR });
                lacked.extend(all.filter(|it| self.bad_sectors.was_sent(image, *it)));
            }
        }
        Some(lacked)
    }

    fn is_in_flight(&self, volume: VolumeId, extent: Extent) -> bool {
        self.in_flight.values().filter(|chunk| chunk.volume == volume).any(|chunk| {
            let first = chunk.extents.partition_point(|it| it.end() <= extent.offset);
            chunk.extents.get(first).is_some_and(|it| it.overlaps(extent))
        })
    }

    /// Cuts the lost sectors that the joiner is known to have out of a read. Returns each piece with
    /// whether the joiner needs it.
    pub(crate) fn mark_needed(
        &self,
        volume: VolumeId,
        pieces: Vec<Piece>,
    ) -> impl Iterator<Item = (Piece, bool)> {
        pieces.into_iter().flat_map(move |piece| {
            let Extent { mut offset, len } = piece.extent();
            let had = piece.is_lost().then(|| self.dirty.sectors.unwritten(volume, piece.extent()));
            let had = had.into_iter().flatten().chain([Extent { offset: offset + len, len: 0 }]);
            let parts = had.flat_map(move |had| {
                let needed = Extent { offset, len: had.offset - offset };
                offset = had.end();
                [(needed, true), (had, false)]
            });
            parts.filter_map(move |(part, is_needed)| Some((piece.clip(part)?, is_needed)))
        })
    }

    /// Whether the joiner may get `extent` of `image` only from an older image, whose block may be lost.
    fn may_lack_beneath(&self, image: VolumeId, extent: Extent, snapshots: &Snapshots) -> bool {
        // A comparison has yet to say what is dirty. It skips the snapshots that the joiner has.
        let is_volume = snapshots.find(image).is_none();
        snapshots.beneath(image).any(|older| {
            self.dirty.touches(older, extent)
                || self.is_in_flight(older, extent)
                || self.bad_sectors.was_sent(older, extent)
                || is_volume && self.levels.contains_key(&snapshots.volume_of(older))
        })
    }

    /// Marks repaired sectors dirty if the joiner may have been sent them as lost. So it does in the later
    /// images of the chain, which may share them. Those are read again, since they may also have their own.
    ///
    /// A repair gives the image its own copy of a block that it shared, and leaves the rotten one beneath.
    /// If the joiner has yet to get that one, the repair therefore counts as a write.
    pub(crate) fn note_repaired(
        &mut self,
        repaired: VolumeId,
        pieces: &[Piece],
        snapshots: &Snapshots,
    ) {
        let chain = snapshots.chain(snapshots.volume_of(repaired)).map(|link| link.image);
        for image in chain.skip_while(|it| *it != repaired) {
            for piece in pieces {
                let extent = piece.extent();
                if self.bad_sectors.was_sent(image, extent) || self.is_in_flight(image, extent) {
                    let unknown =
                        Piece { offset: extent.offset, content: Content::Lost(extent.len) };
                    self.dirty
                        .note_written(image, if image == repaired { piece } else { &unknown });
                    self.bad_sectors.note_written(image, extent);
                } else if image == repaired && self.may_lack_beneath(image, extent, snapshots) {
                    self.track_sectors(image, extent, snapshots);
                    self.dirty.note_written(image, piece);
                }
            }
        }
    }

    pub(crate) fn apply(&mut self, step: &DirtyLogStep, log: &Log) {
        self.detach_ancestry();
        match step {
            DirtyLogStep::Name(staging) => self.staging = Some(*staging),
            DirtyLogStep::Compare(staging) => {
                self.compare_all(log);
                self.staging = Some(*staging);
            }
            DirtyLogStep::Compared { volume, differing, next } => {
                self.basis = None;
                let is_snapshot = log.snapshots().find(*volume).is_some();
                for (kind, run) in differing {
                    if !is_snapshot {
                        self.dirty.sectors.forget(*volume, *run);
                    }
                    self.dirty.add(*kind, *volume, *run);
                }
                let uncompared = self.uncompared.get_or_insert_default();
                let volume = log.snapshots().volume_of(*volume);
                if uncompared.remove(&volume).is_some() && *next != Digests::END {
                    uncompared.insert(volume, *next);
                } else {
                    self.levels.remove(&volume);
                }
            }
            DirtyLogStep::CompareLevel(volume, level) => {
                if let Some(from) = self.uncompared.as_mut().and_then(|it| it.get_mut(volume)) {
                    *from = 0;
                    self.levels.insert(*volume, *level);
                }
            }
            DirtyLogStep::Sent { id, kind, volume, extents } => {
                self.dirty.remove_each(*volume, extents);
                extents.iter().for_each(|extent| self.follow_staged(*volume, *extent));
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
                if log.has_image(*volume) {
                    self.mark(kind, *volume, extents);
                }
            }
            DirtyLogStep::Staged { upto, payload } => {
                self.copied_bytes += payload;
                (self.basis, self.staged) = (None, Some(*upto));
                for (_, chunk) in self.in_flight.extract_if(..=upto.chunk, |_, _| true) {
                    self.in_flight_bytes[chunk.kind as usize] -= chunk.bytes;
                    if log.version() >= Version::FACTS && log.has_image(chunk.volume) {
                        chunk.note_in(&mut self.staged_blocks, self.dirty.of(BlockKind::Data));
                    }
                    if mutants::active(Mutant::ForgetRedirtied) {
                        chunk.extents.iter().for_each(|it| self.dirty.remove(chunk.volume, *it));
                    }
                }
            }
            DirtyLogStep::Requeue => self.requeue(|image| log.has_image(image)),
            DirtyLogStep::SentLost(volume, extents) => {
                for extent in extents.iter().filter(|_| log.has_image(*volume)) {
                    self.bad_sectors.note_sent(*volume, *extent);
                }
            }
        }
    }

    fn requeue(&mut self, exists: impl Fn(VolumeId) -> bool) {
        self.in_flight_bytes = [0; 2];
        // The newest chunk that contains a block has its current kind, so it goes first.
        let chunks = std::mem::take(&mut self.in_flight).into_values().rev();
        for chunk in chunks.filter(|chunk| exists(chunk.volume)) {
            self.mark(chunk.kind, chunk.volume, &chunk.extents);
        }
        let bad = std::mem::take(&mut self.bad_sectors).into_extents();
        for (volume, extents) in bad.filter(|(volume, _)| exists(*volume)) {
            for extent in &extents {
                self.dirty.sectors.note_written(volume, *extent, |_, _| None);
            }
            self.mark(BlockKind::Zeros, volume, &extents);
        }
    }

    fn mark(&mut self, kind: BlockKind, volume: VolumeId, extents: &[Extent]) {
        for extent in extents {
            self.dirty.add(kind, volume, *extent);
            self.follow_staged(volume, *extent);
        }
    }

    fn follow_staged(&mut self, image: VolumeId, extent: Extent) {
        self.staged_blocks.follow(self.dirty.of(BlockKind::Data), image, extent);
    }
}

impl Validate for DirtyLog {
    fn validate(&self) -> Validity {
        let DirtyLog {
            basis,
            staging: _,
            staged,
            dirty,
            in_flight,
            in_flight_bytes,
            bad_sectors,
            uncompared,
            copied_bytes,
            levels: _,
            ancestry,
            staged_blocks,
        } = self;
        staged_blocks.validate()?;
        basis.validate().and(staged.validate()).and(validate::counters([*copied_bytes]))?;
        dirty.validate().and(bad_sectors.validate()).and(ancestry.validate())?;
        uncompared.iter().flatten().try_for_each(|(_, from)| validate::block_or_end(*from))?;
        let mut sums = [0; 2];
        for InFlight { kind, volume: _, extents, bytes } in in_flight.values() {
            validate::extents(extents.iter().copied(), SPAN_MAX)?;
            require(*bytes <= total(extents), "a chunk is longer than its extents")?;
            sums[*kind as usize] += bytes;
        }
        require(sums == *in_flight_bytes, "a dirty log miscounts its chunks")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::Entry;
    use crate::log::snapshots::tests::{VOLUME, table};
    use crate::types::snapshot::{SnapshotId, SnapshotMark, SnapshotOrder};

    #[test]
    fn a_clone_that_loses_its_origin_before_the_resync_costs_no_volume_its_written_sectors() {
        let mark = SnapshotMark { order: SnapshotOrder(8), id: SnapshotId(8) };
        let mut log = Log::default();
        let mut dirty_log = DirtyLog::since(Timeline::default(), &log);
        let (bystander, sector) = (VolumeId(2), Extent { offset: 0, len: SECTOR });
        dirty_log.track_sectors(bystander, sector, log.snapshots());
        for entry in [
            Entry::Version(Version::SAFEGUARDS),
            Entry::Resize { volume: VOLUME, size: BLOCK },
            Entry::Snapshot(mark),
            Entry::Clone { volume: VolumeId(1), origin: mark.id.image_of(VOLUME), size: BLOCK },
            Entry::Delete { volume: VOLUME },
        ] {
            log.append(entry);
            log.apply_next().inspect(|applied| dirty_log.note_applied(applied, &log));
        }
        assert_eq!(dirty_log.next_to_compare(), Some((VolumeId(1), 0)));
        assert!(dirty_log.dirty.sectors.within(bystander, sector).eq([sector]));
    }

    #[test]
    fn a_rollback_during_a_resync_costs_no_other_volume_its_unwritten_sectors() {
        let (mut log, bystander) = (Log::default(), VolumeId(2));
        log.append(Entry::Version(Version::TAGGED));
        log.apply_next();
        let mut dirty_log = DirtyLog::since(Timeline::default(), &log);
        let theirs = LogPoint { timeline: Timeline::default(), index: log.committed().index };
        log.append(Entry::Resize { volume: VOLUME, size: BLOCK });
        log.apply_next();
        let sector = Piece { offset: 0, content: Content::Zero(SECTOR) };
        dirty_log.note_applied(&Applied::Grown(bystander, sector.into()), &log);
        dirty_log.apply(&DirtyLogStep::Name(StagingId(1)), &log);
        dirty_log.note_applied(&Applied::RolledBack(vec![(VOLUME, VolumeId(1))]), &log);
        let rest = vec![Extent { offset: SECTOR, len: BLOCK - SECTOR }];
        let found = dirty_log.unchanged(bystander, &[Extent::of_blocks(0..1)], theirs, &log);
        assert_eq!(found, Some((bystander, rest)));
    }

    #[test]
    fn a_repair_above_a_block_that_the_joiner_has_yet_to_get_is_copied_too() {
        let (snapshots, block) = (table(&[1, 2]), |at| Extent::of_blocks(at..at + 1));
        let piece = |at| Piece { offset: at * BLOCK, content: Content::Zero(BLOCK) };
        for repaired in [VOLUME, VolumeId(2)] {
            let mut log = DirtyLog::default();
            log.dirty.add(BlockKind::Data, VolumeId(1), block(0));
            log.bad_sectors.note_sent(VolumeId(1), block(1));
            log.note_repaired(repaired, &[0, 1, 2].map(piece), &snapshots);
            assert_eq!(
                [0, 1, 2].map(|at| log.dirty.touches(repaired, block(at))),
                [true, true, false]
            );
        }
    }
}
