//! The volumes' contents, copied on write.
//!
//! Changes gather in memory, in a **generation**, where a block that is written many times costs
//! one write. The journal is what makes them durable. A checkpoint seals the generation and writes
//! it out, sorted, to free space, in long runs. That turns one [`Snapshot`] into the next.
//!
//! Nothing that a snapshot refers to is ever overwritten. So a crash leaves the last checkpoint
//! exactly as it was, and a read needs no lock, only the snapshot and the generations above it.
//!
//! A volume is a stack of **layers**. Resync stages into a layer of its own, admission puts that on
//! the stack, and later checkpoints **fold** it into the one below. None of it moves any data.

mod edit;
mod flushed;
mod heap;
mod layer;
mod leaf;
mod lookup;
mod mask;
mod patches;
mod query;
#[cfg(test)]
mod scale;
mod snapshot;
mod stacks;
mod steps;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use twinsite_protocol::types::extent::Piece;
use twinsite_protocol::types::store::{Change, Query};

pub(crate) use self::edit::NewSnapshot;
use self::flushed::FlushedGeneration;
pub use self::heap::Hole;
use self::heap::SegmentsToPunch;
use self::patches::Patches;
pub use self::query::PendingRead;
pub(crate) use self::snapshot::Snapshot;
use self::stacks::{LayerId, Stacks};
use crate::chain::Chain;
use crate::disk::{Disk, DiskError};

/// No method of it touches the disk. They hand out the work that does, to be done on any thread.
pub struct Store {
    stacks: Arc<Stacks>,
    active: Generation,
    /// The changes since the last checkpoint began.
    unsaved: u64,
    /// Whether one of those dropped a volume that held something.
    unsaved_drop: bool,
    /// The generation that a checkpoint is saving.
    frozen: Option<Arc<Generation>>,
    flushed: FlushedGeneration,
    snapshot: Arc<Snapshot>,
    /// Where its map is kept, if not in the checkpoint itself.
    chain: Option<Chain>,
    /// The snapshot before it, whose blocks a slow reading may still want.
    former: Weak<Snapshot>,
    to_punch: SegmentsToPunch,
}

type Generation = BTreeMap<LayerId, Patches>;

/// The store as a checkpoint found it.
pub(crate) struct FrozenStore {
    stacks: Arc<Stacks>,
    generation: Arc<Generation>,
    pub(crate) snapshot: Arc<Snapshot>,
    pub(crate) chain: Option<Chain>,
}

impl Store {
    pub(crate) fn restore(snapshot: Snapshot, chain: Option<Chain>) -> Store {
        Store {
            stacks: snapshot.stacks.clone(),
            active: Generation::new(),
            unsaved: 0,
            unsaved_drop: false,
            frozen: None,
            flushed: FlushedGeneration::default(),
            former: Weak::new(),
            to_punch: snapshot.empty_segments(),
            snapshot: Arc::new(snapshot),
            chain,
        }
    }

    pub fn apply(&mut self, change: Change) {
        self.unsaved += 1;
        match change {
            Change::Write { volume, piece } => {
                let top = self.stacks.image(volume).last().copied();
                let top = top.unwrap_or_else(|| self.stacks_mut().begin_image(volume));
                self.patch(top, [piece]);
            }
            Change::Stage { group, volume, pieces } => {
                let layer = self.stacks.staged(group, volume);
                let layer = layer.unwrap_or_else(|| self.stacks_mut().begin_staged(group, volume));
                self.patch(layer, pieces);
            }
            Change::AdmitStaged { group } => self.stacks_mut().admit(group),
            Change::DiscardStaged { group } => self.stacks_mut().discard(group),
            Change::DropVolume { volume } => {
                self.unsaved_drop |= !self.stacks.image(volume).is_empty();
                self.stacks_mut().drop_volume(volume);
            }
        }
    }

    /// Fixes what a query will see. Later changes do not reach it.
    pub fn read(&self, query: Query) -> PendingRead {
        PendingRead::new(self, query)
    }

    /// How many changes only the journal holds, and no checkpoint has begun to save.
    pub fn unsaved(&self) -> u64 {
        self.unsaved
    }

    /// Whether a volume has been dropped whose space only the next checkpoint can begin to free.
    pub(crate) fn has_unsaved_drop(&self) -> bool {
        self.unsaved_drop
    }

    /// Whether a checkpoint would fold a layer or give space back, even with nothing unsaved.
    pub fn has_cleanup_work(&self) -> bool {
        self.snapshot.has_cleanup_work()
    }

    /// While this is so, no checkpoint may be saved: it would reuse blocks that are being read.
    pub fn has_stale_reads(&self) -> bool {
        self.former.strong_count() > 0
    }

    pub fn has_holes(&self) -> bool {
        !self.to_punch.is_empty() && self.frozen.is_none() && !self.has_stale_reads()
    }

    /// A little space to give back. That must be done, if at all, before the next save begins.
    pub fn take_hole(&mut self) -> Option<Hole> {
        let (kind, segment) = self.has_holes().then(|| self.to_punch.pop_first())??;
        Some(self.snapshot.heap(kind).hole(segment))
    }

    /// Memory that new changes have not yet claimed, for the caller to drop.
    pub(crate) fn take_flushed(&mut self) -> impl Sized + use<> {
        std::mem::take(&mut self.flushed)
    }

    pub(crate) fn begin_checkpoint(&mut self) -> FrozenStore {
        let generation = Arc::new(std::mem::take(&mut self.active));
        assert!(self.frozen.replace(generation.clone()).is_none(), "one checkpoint at a time");
        (self.unsaved, self.unsaved_drop) = (0, false);
        let (stacks, snapshot) = (self.stacks.clone(), self.snapshot.clone());
        FrozenStore { stacks, generation, snapshot, chain: self.chain }
    }

    /// Both copies of the checkpoint are in place.
    pub(crate) fn finish_checkpoint(&mut self, new_snapshot: &NewSnapshot, chain: Option<Chain>) {
        self.chain = chain;
        self.flushed = FlushedGeneration::new(self.frozen.take());
        self.former = Arc::downgrade(&self.snapshot);
        self.snapshot = new_snapshot.snapshot.clone();
        self.to_punch.extend(&new_snapshot.to_punch);
        for (volume, layer) in &new_snapshot.folded_away {
            self.stacks_mut().remove(*volume, *layer);
        }
    }

    fn stacks_mut(&mut self) -> &mut Stacks {
        Arc::make_mut(&mut self.stacks)
    }

    fn patch(&mut self, layer: LayerId, pieces: impl IntoIterator<Item = Piece>) {
        let patches = self.active.entry(layer).or_default();
        for piece in pieces {
            self.flushed.release(piece.payload());
            patches.insert(piece);
        }
    }
}

impl FrozenStore {
    /// About how many bytes of data saving it writes.
    pub(crate) fn data_bytes(&self) -> u64 {
        self.generation.values().map(Patches::data_bytes).sum()
    }

    /// Writes the generation out, and makes it durable. It may be repeated if the disk is full.
    pub(crate) fn save(&self, disk: &mut impl Disk) -> Result<NewSnapshot, DiskError> {
        NewSnapshot::write(disk, self)
    }
}
