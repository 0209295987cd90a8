//! The volumes' contents, in a copy-on-write store.
//!
//! Changes accumulate in memory, in a **generation**, where rewriting a block replaces its earlier
//! contents. The journal is what makes them durable. A checkpoint freezes the generation and writes
//! it to free space, sorted and in long runs. That turns one [`Root`] into the next.
//!
//! Nothing that a root refers to is ever overwritten. A crash therefore leaves the last
//! checkpoint intact, and a read needs no lock, only references to the root and the generations
//! above it.
//!
//! A volume is a stack of **layers**, and a read takes each block from the topmost layer that has
//! it. Resync stages its data in a separate layer, which is pushed onto the stack when the replica
//! is admitted. Later checkpoints **fold** it into the layer below by merging their index entries.
//! A snapshot pins a layer and pushes an empty one, and a rollback or a clone puts one on a pinned layer.
//! None of these steps moves any data.
//!
//! A `layer`'s index is divided into `zone`s. New entries wait in a zone's `buffer`, until the `schedule`
//! has them written to the pages that `leaf` defines. The `allocator` finds room in a `heap` for
//! data and pages. `edit` writes a new root, `steps` and `saved` encode it, and `lookup` reads through
//! the layers. `overlay` keeps what a checkpoint could not read, and `kept` what a resync could not.

mod allocator;
mod bitmap;
mod block_writer;
mod buffer;
#[cfg(test)]
mod crash_tests;
mod edit;
mod flushed;
mod freeing_note;
mod heap;
mod kept;
mod layer;
mod leaf;
mod leak_search;
mod lookup;
mod mask;
mod max_tree;
mod overlap;
mod overlay;
mod page_cache;
mod pages;
mod patches;
mod query;
mod read_ahead;
mod root;
mod saved;
#[cfg(test)]
mod scale;
mod schedule;
mod shared_bases;
#[cfg(test)]
mod snapshot_tests;
#[cfg(test)]
mod space_tests;
mod stacks;
mod steps;
#[cfg(test)]
mod tests;
mod usage;
mod worn;
mod zone;

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use twinsite_cipher::{Key, KeyId};
use twinsite_protocol::types::extent::{BLOCK, Content, Piece};
use twinsite_protocol::types::store::{Change, ImageId, Query};
use twinsite_protocol::types::summed::Summed;
use twinsite_protocol::util::tables::{Map, UnorderedMap};

pub(crate) use self::allocator::Space;
pub(crate) use self::edit::NewRoot;
use self::flushed::FlushedGeneration;
pub(crate) use self::freeing_note::resume_freeing;
use self::heap::Address;
pub use self::heap::Hole;
use self::kept::{Request, Requests};
use self::patches::Patches;
pub use self::query::PendingRead;
pub(crate) use self::root::Root;
pub(crate) use self::saved::{Refill, SavedRoot};
pub(crate) use self::stacks::Pins;
use self::stacks::{LayerId, Stacks};
pub(crate) use self::steps::{Map as StoreMap, Sweep};
pub use self::usage::Usage;
use crate::chain::Chain;
use crate::disk::{Disk, DiskError, Patience, with_shared_wait};
use crate::encryption::{Sealer, StoreKeys};
use crate::geometry::Shape;
use crate::parts::FiledParts;

/// The store's state in memory. Its methods never touch the disk. They return objects, such as
/// [`PendingRead`] and [`Hole`], that do the I/O on any thread.
pub struct Store {
    stacks: Arc<Stacks>,
    /// The top layers of the volumes that have been written since `stacks` last changed.
    tops: UnorderedMap<ImageId, LayerId>,
    /// The generation that receives new changes.
    active: Generation,
    /// The number of changes since the last checkpoint began.
    unsaved: u64,
    /// Whether one of those changes dropped a volume that held data.
    unsaved_drop: bool,
    /// How many volumes with data have been dropped since it was opened.
    pub(crate) drops: u64,
    /// The generation that a checkpoint is saving.
    frozen: Option<Arc<Generation>>,
    /// The sectors that have been kept or released during each of those two generations.
    keeping: Requests,
    frozen_keeping: Arc<Requests>,
    flushed: FlushedGeneration,
    root: Arc<Root>,
    /// Where the root's map is stored, if it is not in the checkpoint file itself.
    pub(crate) chain: Option<Chain>,
    /// Whether a scrub has found one of the checkpoint's files bad since a checkpoint last began.
    pub(crate) has_damaged_file: bool,
    /// The parts of the durable state that the root's checkpoint has outside its file.
    pub(crate) filed_parts: Arc<FiledParts>,
    /// The previous root, whose blocks a slow read may still need.
    former: Weak<Root>,
    /// A checkpoint has it from its beginning to its end.
    space: Option<Space>,
    /// How many holes that had when the last checkpoint took it.
    frozen_holes: usize,
    /// The blocks in those, or between checkpoints in the hole that is being punched.
    taken_hole_blocks: u64,
    is_short: bool,
    sealer: Option<Sealer>,
    /// The master key of the last checkpoint, and whether it is to have another.
    saved_under: Option<KeyId>,
    has_new_master: bool,
}

type Generation = Map<LayerId, Patches>;

/// The state of the store at the moment that a checkpoint began.
pub(crate) struct FrozenStore {
    pub(crate) drops: u64,
    stacks: Arc<Stacks>,
    generation: Arc<Generation>,
    data_bytes: OnceCell<u64>,
    keeping: Arc<Requests>,
    worn: BTreeSet<Address>,
    is_short: bool,
    pub(crate) sealer: Option<Sealer>,
    /// What the keys of new groups are derived from.
    fresh_key: Option<Key>,
    pub(crate) root: Arc<Root>,
    space: Option<Space>,
    pub(crate) chain: Option<Chain>,
    pub(crate) filed_parts: Arc<FiledParts>,
}

impl Store {
    #[cfg(test)]
    pub(crate) fn empty(shape: Shape) -> Store {
        Store::empty_with(shape, None)
    }

    pub(crate) fn empty_with(shape: Shape, mut sealer: Option<Sealer>) -> Store {
        let mut saved = SavedRoot::empty(shape);
        saved.keys = sealer.as_mut().map(|it| Arc::new(StoreKeys::new(&it.entropy.draw())));
        let (root, space) = saved.open().expect("the shape is valid");
        Store::restore(root, space, None).sealed_by(sealer)
    }

    pub(crate) fn sealed_by(self, sealer: Option<Sealer>) -> Store {
        assert_eq!(sealer.is_some(), self.root.keys.is_some(), "all is encrypted, or nothing");
        Store { sealer, ..self }
    }

    /// Has the next checkpoint of an encrypted store sealed under this key.
    pub fn set_master_key(&mut self, key: Key) {
        self.sealer.as_mut().expect("the store is encrypted").master = key;
        self.has_new_master = self.saved_under != Some(key.id());
    }

    /// The key that both copies of the checkpoint need.
    pub fn master_key_id(&self) -> Option<KeyId> {
        self.saved_under
    }

    pub(crate) fn restore(root: Root, space: Space, chain: Option<Chain>) -> Store {
        Store {
            stacks: root.stacks.clone(),
            tops: UnorderedMap::default(),
            active: Generation::default(),
            unsaved: 0,
            unsaved_drop: false,
            drops: 0,
            frozen: None,
            keeping: Requests::new(),
            frozen_keeping: Arc::default(),
            flushed: FlushedGeneration::default(),
            former: Weak::new(),
            space: Some(space),
            frozen_holes: 0,
            taken_hole_blocks: 0,
            is_short: false,
            sealer: None,
            saved_under: None,
            has_new_master: false,
            root: Arc::new(root),
            chain,
            has_damaged_file: false,
            filed_parts: Arc::default(),
        }
    }

    pub fn apply(&mut self, change: Change) {
        self.unsaved += 1;
        match change {
            Change::Write { volume, piece } => {
                let top = self.tops.get(&volume).copied().unwrap_or_else(|| self.find_top(volume));
                self.patch(top, [piece]);
            }
            Change::Stage { volume, pieces } => {
                let layer = self.stacks.staged(volume);
                let layer = layer.unwrap_or_else(|| self.stacks_mut().begin_staged(volume));
                self.stage(volume, layer, pieces);
            }
            Change::StageSnapshot { volume, snapshot, pieces } => {
                if let Some(layer) = self.stacks.staged_for(volume, snapshot) {
                    self.stage(volume, layer, pieces);
                }
            }
            Change::Pin { volume, snapshot } => self.stacks_mut().pin(volume, snapshot),
            Change::Unpin { snapshot } => {
                self.unsaved_drop = true;
                self.stacks_mut().unpin(snapshot);
            }
            Change::Rebase { volume, snapshot } => self.stacks_mut().rebase(volume, snapshot),
            Change::Restore { volume, snapshot } => self.stacks_mut().restore(volume, snapshot),
            Change::PinStaged { volume, snapshot } => {
                self.stacks_mut().pin_staged(volume, snapshot)
            }
            Change::UnpinStaged { volume, snapshot } => {
                self.stacks_mut().unpin_staged(volume, snapshot)
            }
            Change::AdmitStaged { group } => self.stacks_mut().admit(group),
            Change::DiscardStaged { group } => self.stacks_mut().discard(group),
            Change::SetStagedAside { group } => self.stacks_mut().set_aside(group),
            Change::DropVolume { volume } => {
                let has_data = !self.stacks.stack(volume).is_empty();
                self.unsaved_drop |= has_data;
                self.drops += u64::from(has_data);
                self.stacks_mut().drop_volume(volume);
            }
            Change::Keep { volume, id, staged, extents } => {
                let stack = self.stacks.to_read(volume, staged);
                let gathered = stack.iter().filter_map(|id| self.active.get_key_value(id));
                let patches = gathered.map(|(id, all)| (*id, all.copy_of(&extents))).collect();
                self.keeping.insert((volume, id), Some(Request { extents, stack, patches }));
            }
            Change::Release { volume, id } => _ = self.keeping.insert((volume, id), None),
        }
    }

    /// Captures the state that a query will read. Later changes do not affect the result.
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

    /// Says whether the disk is short of space. While it is, the store keeps no block that it can give back.
    pub fn set_short(&mut self, is_short: bool) {
        self.is_short = is_short;
    }

    /// The same for a store that has so many bytes of the disk's free space to itself. A resync stops before the last
    /// of them are taken, and goes on only once the blocks that it has replaced have been given back.
    pub fn set_free_space(&mut self, bytes: u64) {
        let is_staging = self.root.stacks.all_staged().next().is_some();
        self.set_short(bytes == 0 || bytes < Store::AMPLE_FREE_BYTES && is_staging);
    }

    /// No resync asks for more than this for the blocks that it replaces.
    pub const AMPLE_FREE_BYTES: u64 = 1 << 30;

    /// Whether a checkpoint would fold a layer, merge a zone, mend a page or a file, or give space back, even with nothing unsaved.
    pub fn has_cleanup_work(&self) -> bool {
        self.root.has_cleanup_work()
            || self.is_short && self.root.backlog.hides_blocks
            || self.has_damaged_file
            || self.has_new_master
            || self.chain.is_some_and(|chain| chain.is_damaged())
    }

    /// Whether hosts may be waiting for the space that the next checkpoint frees.
    pub(crate) fn is_freeing_urgently(&self) -> bool {
        self.is_short && (self.unsaved_drop || self.root.is_freeing())
    }

    /// Whether a checkpoint on a short disk may free blocks, even with nothing unsaved.
    pub(crate) fn can_free_blocks(&self) -> bool {
        self.root.is_freeing() || self.root.backlog.hides_blocks
    }

    /// Whether a read still uses the previous root. No checkpoint may be saved meanwhile,
    /// because it could reuse blocks that are being read.
    pub fn has_stale_reads(&self) -> bool {
        self.former.strong_count() > 0
    }

    pub fn has_holes(&self) -> bool {
        self.will_have_holes() && !self.has_stale_reads()
    }

    /// Whether it has any once the stale reads have ended.
    pub(crate) fn will_have_holes(&self) -> bool {
        self.holes() > 0
            || self.is_short && self.space.as_ref().is_some_and(Space::has_spare_blocks)
    }

    /// Whether it has holes that should be punched before the next checkpoint takes more of a short disk.
    pub fn owes_holes(&self) -> bool {
        self.space.as_ref().is_some_and(Space::owes_holes)
    }

    /// Removes from the disk what a checkpoint that never ended has written past the ends of the files.
    pub(crate) fn remove_leftovers(&mut self, disk: &mut impl Disk) -> Result<(), DiskError> {
        let space = self.space.as_ref().expect("no checkpoint has begun");
        space.cut_files(&self.root, disk)?;
        Chain::remove_all_but(disk, self.chain)?;
        self.chain.map_or(Ok(()), |chain| chain.cut_files(disk))
    }

    /// More bytes than a new chain would take.
    pub(crate) fn map_bytes_max(&self) -> u64 {
        let heaps = self.space.iter().flat_map(|space| [&space.data, &space.index]);
        self.root.map_bytes_max() + heaps.map(|it| 50 * it.bitmap().used.len() as u64).sum::<u64>()
    }

    fn holes(&self) -> usize {
        self.space.as_ref().map_or(self.frozen_holes, Space::holes)
    }

    /// Returns one segment's free space, to be given back to the file system. The hole must be
    /// punched before the next checkpoint is saved, or not at all.
    pub fn take_hole(&mut self) -> Option<Hole> {
        let space = self.has_holes().then_some(&mut self.space).and_then(Option::as_mut);
        let hole = space.and_then(|it| it.take_hole(&self.root, self.is_short));
        self.taken_hole_blocks = hole.as_ref().map_or(0, Hole::blocks);
        hole
    }

    /// Takes what remains of the last flushed generation, so that the caller can free it outside
    /// the lock.
    pub(crate) fn take_flushed(&mut self) -> impl Sized + use<> {
        std::mem::take(&mut self.flushed)
    }

    pub(crate) fn begin_checkpoint(&mut self) -> FrozenStore {
        let generation = Arc::new(std::mem::take(&mut self.active));
        assert!(self.frozen.replace(generation.clone()).is_none(), "one checkpoint at a time");
        self.frozen_holes = self.holes();
        self.taken_hole_blocks = self.space.as_ref().map_or(0, Space::hole_blocks);
        (self.unsaved, self.unsaved_drop, self.has_damaged_file) = (0, false, false);
        self.frozen_keeping = Arc::new(std::mem::take(&mut self.keeping));
        let (stacks, root) = (self.stacks.clone(), self.root.clone());
        FrozenStore {
            drops: self.drops,
            stacks,
            generation,
            data_bytes: OnceCell::new(),
            keeping: self.frozen_keeping.clone(),
            worn: root.index.worn.take(),
            is_short: self.is_short,
            sealer: self.sealer.as_mut().map(Sealer::fork),
            fresh_key: self.sealer.as_mut().map(|it| it.entropy.draw()),
            root,
            space: self.space.take(),
            chain: self.chain,
            filed_parts: self.filed_parts.clone(),
        }
    }

    /// Switches to the new root. Both copies of the checkpoint must be durable.
    pub(crate) fn finish_checkpoint(
        &mut self,
        saved: &mut FrozenStore,
        new_root: &NewRoot,
        chain: Option<Chain>,
    ) {
        (self.space, self.chain, self.taken_hole_blocks) = (saved.space.take(), chain, 0);
        self.flushed = FlushedGeneration::new(self.frozen.take());
        self.frozen_keeping = Arc::default();
        let master = |sealer: &Option<Sealer>| sealer.as_ref().map(|it| it.master.id());
        self.saved_under = master(&saved.sealer);
        self.has_new_master = self.saved_under != master(&self.sealer);
        self.former = Arc::downgrade(&self.root);
        self.root = new_root.root.clone();
        for (volume, layer) in &new_root.folded_away {
            self.stacks_mut().remove(*volume, *layer);
        }
    }

    fn find_top(&mut self, volume: ImageId) -> LayerId {
        let top = self.stacks.stack(volume).last().copied();
        let top = top.unwrap_or_else(|| Arc::make_mut(&mut self.stacks).begin_image(volume));
        self.tops.insert(volume, top);
        top
    }

    fn stage(&mut self, volume: ImageId, layer: LayerId, pieces: Vec<Piece>) {
        if let Some(earlier) = self.stacks.last_set_aside(volume) {
            self.patch(earlier, pieces.iter().filter_map(zeros_for_whole_blocks));
        }
        self.patch(layer, pieces);
    }

    fn stacks_mut(&mut self) -> &mut Stacks {
        self.tops.clear();
        Arc::make_mut(&mut self.stacks)
    }

    fn patch(&mut self, layer: LayerId, pieces: impl IntoIterator<Item: Into<Summed>>) {
        let patches = self.active.entry(layer).or_default();
        for piece in pieces.into_iter().map(Into::into) {
            self.flushed.release(piece.payload());
            patches.insert(piece.into());
        }
    }
}

/// The zeros that free the blocks which `piece` hides in a lower layer.
fn zeros_for_whole_blocks(piece: &Piece) -> Option<Piece> {
    let (offset, end) =
        (piece.offset.next_multiple_of(BLOCK), piece.extent().end() / BLOCK * BLOCK);
    (offset < end).then(|| Piece { offset, content: Content::Zero(end - offset) })
}

impl FrozenStore {
    /// Takes over what a scrub has reported since the checkpoint began.
    pub(crate) fn learn_of_damage(&mut self, store: &Store) {
        (self.chain, self.filed_parts) = (store.chain, store.filed_parts.clone());
    }

    /// An estimate of the data bytes that saving it will write.
    pub(crate) fn data_bytes(&self) -> u64 {
        *self.data_bytes.get_or_init(|| self.generation.values().map(Patches::data_bytes).sum())
    }

    /// Writes the generation out, and makes it durable. It may be repeated if the disk is full.
    pub(crate) fn save(
        &mut self,
        disk: &mut impl Disk,
        buffered_max: usize,
    ) -> Result<NewRoot, DiskError> {
        let space = RefCell::new(self.space.take().expect("the checkpoint has not finished"));
        let written = with_shared_wait(disk, Patience::Normal, |disk| {
            NewRoot::write(disk, self, &mut space.borrow_mut(), buffered_max)
        });
        let (space, new) = (self.space.insert(space.into_inner()), written?);
        if new.omits_unreadable {
            let reason = std::io::Error::other(
                "over a thousand places of one volume fail, and nothing has been given up; \
                 mend the disk, or copy the folder to another with zeros for what cannot be read",
            );
            return Err(DiskError::Failed { action: "read", name: "the store".into(), reason });
        }
        space.commit(self.is_short);
        // The last checkpoint and the journal are still whole if the process ends here.
        assert!(
            new.root.is_valid_after(&self.root, space),
            "recovery would refuse this checkpoint"
        );
        Ok(new)
    }

    /// The map of the root that [`save`](FrozenStore::save) has returned.
    pub(crate) fn map_of<'a>(&'a self, root: &'a Root) -> StoreMap<'a> {
        StoreMap { root, space: self.space.as_ref().expect("the checkpoint has not finished") }
    }
}
