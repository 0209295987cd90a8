//! Writes the next root. It flushes the frozen generation, and then does a bounded amount of each kind
//! of background work: it folds layers, moves buffered entries to pages, and frees dropped leaves.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use twinsite_cipher::BlockKey;
use twinsite_protocol::types::extent::{BLOCK, Content, Extent};
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::types::store::ImageId;
use twinsite_protocol::types::summed::SummedBlock;

use super::allocator::{Cause, Space};
use super::block_writer::BlockWriter;
use super::heap::{Address, READS_AT_ONCE};
use super::kept::Kept;
use super::layer::{Edits, Layer};
use super::leaf::{Block, Entry, Leaf};
use super::leak_search::Leaks;
use super::lookup::Lookup;
use super::overlay::{Overlays, Room};
use super::patches::{Patch, Patches};
use super::root::{Layers, Root};
use super::schedule::{Backlog, Due};
use super::stacks::{Folding, LayerId, Stacks};
use super::{FrozenStore, schedule};
use crate::checksum;
use crate::disk::{Disk, DiskError, Patience};
use crate::encryption::StoreKeys;
use crate::geometry::Shape;

/// A new root whose blocks are durable, with the layers that it folded away.
pub(crate) struct NewRoot {
    pub(crate) root: Arc<Root>,
    pub(super) folded_away: Vec<(ImageId, LayerId)>,
    /// The groups in which it has found blocks damaged.
    pub(crate) losses: BTreeSet<GroupId>,
    /// Whether it leaves out something that could not be read, and so must not be used.
    pub(super) omits_unreadable: bool,
}

/// The disk and the block allocators of the checkpoint that is being written.
pub(super) struct CheckpointContext<'a, D> {
    pub(super) disk: &'a mut D,
    pub(super) data: BlockWriter<'a>,
    pub(super) index: BlockWriter<'a>,
    pub(super) to_free: Vec<Leaf>,
    /// Whether the volume that is being written has lost blocks to damage that was found just now.
    pub(super) found_loss: bool,
    pub(super) overlay_room: Room,
    /// The pages to rewrite even if nothing changes in them.
    pub(super) worn: &'a BTreeSet<Address>,
    /// How many entries have been added to buffers.
    pub(super) added: usize,
    origins: BTreeMap<LayerId, LayerId>,
    leaks: Leaks,
    kept: Kept,
    keys: Option<Arc<StoreKeys>>,
    /// The group for which `data` has its cipher.
    ciphered_group: Option<GroupId>,
    /// The index pages that `kept` refers to.
    kept_pages: BTreeSet<Address>,
}

impl NewRoot {
    /// It leaves its changes to `space` uncommitted, and first undoes those of an earlier try.
    pub(super) fn write(
        disk: &mut impl Disk,
        frozen: &FrozenStore,
        space: &mut Space,
        buffered_max: usize,
    ) -> Result<NewRoot, DiskError> {
        let FrozenStore { stacks, root: old, .. } = frozen;
        space.begin();
        let mut leaks = Leaks::after(old, space);
        let data = BlockWriter::new(&old.data, &mut space.data);
        let index = BlockWriter::new(&old.index, &mut space.index);
        let kept = Kept::after(disk, old, &frozen.keeping, &mut leaks)?;
        let keys = old.keys.as_ref().map(|keys| {
            let fresh = frozen.fresh_key.as_ref().expect("an encrypted store has a sealer");
            keys.next(stacks.groups().chain(kept.groups()).collect(), fresh)
        });
        let mut context = CheckpointContext {
            disk,
            data,
            index,
            to_free: old.to_free.clone(),
            found_loss: false,
            overlay_room: Room::default(),
            worn: &frozen.worn,
            added: 0,
            origins: BTreeMap::new(),
            leaks,
            kept_pages: kept.pages(),
            kept,
            keys,
            ciphered_group: None,
        };
        let (mut layers, mut losses) = (old.layers.clone(), BTreeSet::new());

        context.take_apart_dropped(stacks, &mut layers);
        let (shape, blocks) = (context.shape(), (frozen.data_bytes() / BLOCK) as usize);
        let due = schedule::before_data(&layers, shape, blocks, buffered_max);
        context.write_out(due, stacks, &mut layers, &mut losses)?;
        // The budget grows with the writes to upper layers, so that folding always outpaces them.
        let mut fold_budget = shape.fold_entries;
        let may_change =
            |id: &LayerId| frozen.generation.contains_key(id) || !frozen.worn.is_empty();
        for (volume, stack) in stacks.images().filter(|(_, stack)| stack.iter().any(may_change)) {
            context.begin_volume(stack, &layers);
            for depth in 1..=stack.len() {
                let read = stacks.beneath_last_of(volume.group, &stack[..depth]);
                let written = context.flush(frozen, volume.group, &read, &mut layers)?;
                if frozen.is_short {
                    context.forget_idle_trims(frozen, volume.group, &read, &mut layers)?;
                }
                fold_budget += if depth > 1 { written } else { 0 };
            }
            losses.extend(context.take_loss(volume));
        }
        for (volume, staged) in stacks.all_staged() {
            let stack = stacks.up_to_staged(volume, staged);
            context.begin_volume(&stack, &layers);
            context.flush(frozen, volume.group, &stack, &mut layers)?;
            losses.extend(context.take_loss(volume));
        }

        let (mut stacks, mut folded_away) = (stacks.clone(), Vec::new());
        for Folding { volume, stack: whole, layers: stack, is_lowest } in frozen.stacks.folding() {
            let has_zeros = |id| layers.get(id).is_some_and(|it| !it.marks.zeros.is_empty());
            if matches!(stack, [only] if !(is_lowest && has_zeros(only))) {
                continue;
            }
            context.begin_volume(whole, &layers);
            let folded = context.fold(stack, is_lowest, &mut layers, &mut fold_budget)?;
            losses.extend(context.take_loss(volume));
            for layer in &stack[..folded] {
                Arc::make_mut(&mut stacks).remove(volume, *layer);
                folded_away.push((volume, *layer));
            }
        }
        let base_lap = old.base_lap.advance(&mut context, frozen, &stacks, &mut layers)?;
        let due = schedule::after_data(&layers, shape, context.added);
        context.write_out(due, &stacks, &mut layers, &mut losses)?;
        let due = schedule::to_free(&layers, shape, frozen.is_short, buffered_max);
        context.write_out(due, &stacks, &mut layers, &mut losses)?;
        layers.retain(|_, layer| !layer.is_empty());
        context.free_dropped_leaves()?;

        let CheckpointContext {
            disk,
            data,
            index,
            to_free,
            mut leaks,
            overlay_room,
            kept,
            keys,
            mut origins,
            ..
        } = context;
        let omits_unreadable = overlay_room.was_short;
        let leaves = layers.values().flat_map(|layer| layer.all_leaves()).chain(&to_free);
        leaks.advance(disk, leaves, &old.index, data.allocator)?;
        data.allocator.keep(&kept.blocks());
        data.finish(disk)?;
        index.finish(disk)?;
        let (data, index, cache) = (old.data.clone(), old.index.clone(), old.cache.clone());
        origins.retain(|to, from| *from < *to && layers.contains_key(to));
        let backlog = Backlog::of(&layers, shape);
        let root = Arc::new(Root {
            stacks,
            layers,
            origins,
            backlog,
            base_lap,
            to_free,
            data,
            index,
            cache,
            leaks,
            kept,
            keys,
        });
        Ok(NewRoot { root, folded_away, losses, omits_unreadable })
    }
}

impl<D: Disk> CheckpointContext<'_, D> {
    pub(super) fn shape(&self) -> Shape {
        self.index.heap.shape
    }

    /// Says that a page will soon be read.
    pub(super) fn announce(&mut self, leaf: &Leaf) {
        self.index.heap.prefetch(self.disk, leaf.page);
    }

    /// A leaf's entries, unless its page is damaged.
    pub(super) fn read_page(&mut self, leaf: &Leaf) -> Result<Option<Vec<Entry>>, DiskError> {
        let entries = leaf.read(self.disk, self.index.heap, Patience::Normal)?;
        if let Some(entries) = &entries
            && self.kept_pages.remove(&leaf.page)
        {
            self.kept.replace_page(leaf, entries);
        }
        Ok(entries)
    }

    /// Frees a leaf's page, given what was [read](CheckpointContext::read_page) from it.
    pub(super) fn free_page(&mut self, leaf: &Leaf, entries: Option<&[Entry]>, cause: Cause) {
        self.index.free(leaf.page, cause);
        self.leaks.note_freed(leaf, entries);
    }

    fn begin_volume(&mut self, stack: &[LayerId], layers: &Layers) {
        let saved = stack.iter().filter_map(|id| layers.get(id));
        self.overlay_room.begin_volume(saved.map(|layer| &layer.marks.overlays));
    }

    fn take_loss(&mut self, volume: ImageId) -> Option<GroupId> {
        std::mem::take(&mut self.found_loss).then_some(volume.group)
    }

    /// Writes the patches of the top layer of `stack`. Returns the number of blocks and of
    /// runs of zeros written.
    fn flush(
        &mut self,
        frozen: &FrozenStore,
        group: GroupId,
        stack: &[LayerId],
        layers: &mut Layers,
    ) -> Result<u64, DiskError> {
        let top = stack[stack.len() - 1];
        let has_worn =
            |it: &Arc<Layer>| it.paged_leaves().any(|leaf| self.worn.contains(&leaf.page));
        let mends = !self.worn.is_empty() && layers.get(&top).is_some_and(has_worn);
        let none = mends.then(Patches::default);
        let Some(patches) = frozen.generation.get(&top).or(none.as_ref()) else { return Ok(0) };
        patches.iter().take(1).for_each(Patch::prefetch);
        if self.ciphered_group.replace(group) != Some(group) {
            let key = self.keys.as_ref().map(|keys| keys.of(group).expect("each layer has a key"));
            self.data.cipher = key.map(BlockKey::encryptor);
        }
        let partial = patches.partial_blocks();
        let to_read = if partial.is_empty() { &[] } else { stack };
        let mut lookup =
            Lookup::new(group, to_read, &[&frozen.generation], &frozen.root, Patience::Normal);
        let layer = layer_mut(layers, top);
        let edits = self.write_blocks(patches, &partial, &mut lookup, &mut layer.marks.overlays)?;
        layer.edit(self, &edits, Cause::Rewritten)?;
        Ok((edits.entries.len() + edits.zeros.run_count()) as u64)
    }

    /// Takes the new trims that hide no data out of the top layer of an image. A full node accepts any
    /// number of those, so it must not keep them.
    fn forget_idle_trims(
        &mut self,
        frozen: &FrozenStore,
        group: GroupId,
        stack: &[LayerId],
        layers: &mut Layers,
    ) -> Result<(), DiskError> {
        let [beneath @ .., top] = stack else { return Ok(()) };
        let Some(patches) = frozen.generation.get(top) else { return Ok(()) };
        let mut lookup =
            Lookup::new(group, beneath, &[&frozen.generation], &frozen.root, Patience::Normal);
        let zeros = &mut layer_mut(layers, *top).marks.zeros;
        for blocks in patches.iter().map(|patch| patch.extent.blocks()) {
            // A trim that has joined others costs nothing more.
            let is_own = |run: &Range<u64>| blocks.start <= run.start && run.end <= blocks.end;
            let Some(run) = zeros.run_from(blocks.start).filter(is_own) else { continue };
            let mut bytes = run.start * BLOCK..run.end * BLOCK;
            while !bytes.is_empty()
                && let span = lookup.span(self.disk, bytes.clone())?
                && span.is_hole()
            {
                bytes.start = span.bytes.end;
            }
            if bytes.is_empty() {
                zeros.remove(run);
            }
        }
        Ok(())
    }

    fn write_blocks(
        &mut self,
        patches: &Patches,
        partial: &[u64],
        lookup: &mut Lookup,
        overlays: &mut Overlays,
    ) -> Result<Edits, DiskError> {
        let mut edits = Edits { entries: Vec::with_capacity(patches.len()), ..Edits::default() };
        let mut ahead = partial.chunks(READS_AT_ONCE).peekable();
        // The first block that has not been dealt with.
        let (mut next, mut following) = (0, patches.iter().skip(1));
        for Patch { extent, write } in patches.iter() {
            following.next().into_iter().for_each(Patch::prefetch);
            let (start, end) = (extent.offset, extent.end());
            let whole = start.div_ceil(BLOCK)..end / BLOCK;
            while let Some(blocks) = ahead.next_if(|blocks| blocks[0] <= end / BLOCK) {
                lookup.prefetch(self.disk, blocks)?;
            }
            if !start.is_multiple_of(BLOCK) && start / BLOCK >= next {
                self.complete(start / BLOCK, patches, lookup, overlays, &mut edits)?;
            }
            match write.content {
                _ if whole.is_empty() => {}
                Content::Zero(_) => edits.zeros.insert(whole.clone()),
                Content::Lost(_) => edits.lost.insert(whole.clone()),
                Content::Data(_) => {
                    for block in write.blocks(Extent::of_blocks(whole.clone())) {
                        edits.entries.push(self.put_whole(&block)?);
                    }
                }
            }
            if !end.is_multiple_of(BLOCK) && whole.end >= whole.start {
                self.complete(whole.end, patches, lookup, overlays, &mut edits)?;
            }
            next = end.div_ceil(BLOCK);
        }
        Ok(edits)
    }

    /// Read-modify-write for a block that no single patch covers. If the read meets damage, the
    /// block stays as it is, beneath an overlay of its patches.
    fn complete(
        &mut self,
        block: u64,
        patches: &Patches,
        lookup: &mut Lookup,
        overlays: &mut Overlays,
        edits: &mut Edits,
    ) -> Result<(), DiskError> {
        lookup.forget_damage();
        let contents = lookup.block(self.disk, block)?;
        if let Some(damage) = lookup.damage() {
            let is_known = overlays.has_sectors_of(block);
            self.found_loss |= !is_known;
            if is_known || self.overlay_room.take(damage) {
                overlays.keep_sectors(block, patches);
                return Ok(());
            }
        }
        let Some((bytes, lost)) = contents else {
            edits.zeros.insert(block..block + 1);
            return Ok(());
        };
        edits.entries.push(self.put(block, &bytes, lost)?);
        if patches.within(block * BLOCK..(block + 1) * BLOCK).all(|it| it.write.payload() == 0) {
            edits.trimmed.insert(block..block + 1);
        }
        Ok(())
    }

    /// A block that has changed in memory keeps the checksum that it should have, as if it had rotted.
    fn put_whole(&mut self, whole: &SummedBlock) -> Result<Entry, DiskError> {
        let bytes = whole.bytes.try_into().expect("the block is whole");
        let (address, sum) =
            (self.data.put(self.disk, whole.bytes)?, checksum::carried(bytes, whole.sum));
        self.found_loss |= !whole.is_intact();
        Ok(Entry { block: whole.block, address, sum, lost: 0 })
    }

    fn put(&mut self, block: u64, bytes: &Block, lost: u8) -> Result<Entry, DiskError> {
        let (address, sum) = (self.data.put(self.disk, bytes)?, checksum::of_block(bytes));
        Ok(Entry { block, address, sum, lost })
    }

    /// Moves up to about `budget` index entries from the upper layers into the bottom one. When an
    /// upper layer is empty, the merged layer takes its id, because new writes are addressed to
    /// that id. Returns how many ids at the bottom of `stack` are no longer in use.
    ///
    /// Unless it `is_lowest`, a snapshot lies beneath `stack`, whose data its zeros must go on hiding.
    fn fold(
        &mut self,
        stack: &[LayerId],
        is_lowest: bool,
        layers: &mut Layers,
        budget: &mut u64,
    ) -> Result<usize, DiskError> {
        let mut bottom = 0;
        while let [lower, upper, ..] = stack[bottom..] {
            if layers.get(&lower).is_some_and(|it| !(is_lowest && it.has_only_zeros())) {
                let edits = layer_mut(layers, upper).take_front(self, budget)?;
                layer_mut(layers, lower).edit(self, &edits, Cause::Dropped)?;
                if !layers[&upper].has_only_overlays() {
                    break;
                }
                let newer = layers[&upper].clone();
                layer_mut(layers, lower).marks.overlays.put_beneath(&newer.marks.overlays);
                layers.insert(upper, layers[&lower].clone());
                let origin = self.origins.remove(&lower).unwrap_or(lower);
                self.origins.insert(upper, origin);
            }
            layers.remove(&lower);
            bottom += 1;
        }
        // The bottom layer needs no ranges of zeros, because there is no data beneath it to hide.
        if let Some(layer) =
            layers.get_mut(&stack[bottom]).filter(|it| is_lowest && !it.marks.zeros.is_empty())
        {
            Arc::make_mut(layer).marks.zeros = Default::default();
        }
        Ok(bottom)
    }

    /// Writes the buffers that are due to pages.
    fn write_out(
        &mut self,
        mut due: Due,
        stacks: &Stacks,
        layers: &mut Layers,
        losses: &mut BTreeSet<GroupId>,
    ) -> Result<(), DiskError> {
        if due.is_empty() {
            return Ok(());
        }
        let images =
            stacks.images().flat_map(|(volume, all)| all.iter().map(move |id| (volume, *id)));
        for (volume, id) in images.chain(stacks.all_staged()) {
            let Some(zones) = due.remove(&id) else { continue };
            let image = stacks.stack(volume).iter().filter(|other| **other != id);
            self.begin_volume(&Vec::from_iter(image.copied().chain([id])), layers);
            layer_mut(layers, id).write_out(self, &zones)?;
            losses.extend(self.take_loss(volume));
        }
        Ok(())
    }

    /// Moves leaves from the layers that no stack names to `to_free`. If any are left, more than this
    /// checkpoint frees have been moved, so that the root has cleanup work.
    fn take_apart_dropped(&mut self, stacks: &Stacks, layers: &mut Layers) {
        let named: BTreeSet<LayerId> = stacks.layers().collect();
        let enough = self.shape().free_leaves.saturating_add(self.kept_pages.len());
        layers.retain(|id, layer| {
            if named.contains(id) || self.to_free.len() > enough {
                return true;
            }
            let Layer { zones, marks } = Arc::make_mut(layer);
            while let Some(zone) = zones.pop_if(|_| self.to_free.len() <= enough) {
                self.to_free.extend(zone.all_leaves());
                zone.buffered().for_each(|entry| self.data.free(entry.address, Cause::Dropped));
            }
            self.to_free.extend(marks.overlays.leaves().filter(|_| zones.is_empty()));
            !zones.is_empty()
        });
    }

    fn free_dropped_leaves(&mut self) -> Result<(), DiskError> {
        // The kept pages go to the front, and stay.
        self.to_free.sort_by_key(|leaf| !self.kept_pages.contains(&leaf.page));
        let kept = self.to_free.partition_point(|leaf| self.kept_pages.contains(&leaf.page));
        let left = self.to_free.len().saturating_sub(self.shape().free_leaves).max(kept);
        let due = self.to_free.split_off(left);
        due.iter().for_each(|leaf| self.announce(leaf));
        for leaf in due {
            let entries = self.read_page(&leaf)?;
            self.free_page(&leaf, entries.as_deref(), Cause::Dropped);
            for entry in entries.unwrap_or_default() {
                self.data.free(entry.address, Cause::Dropped);
            }
        }
        Ok(())
    }
}

pub(super) fn layer_mut(layers: &mut Layers, id: LayerId) -> &mut Layer {
    Arc::make_mut(layers.entry(id).or_default())
}
