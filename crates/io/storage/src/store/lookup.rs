//! Reads a volume by searching its layers from the top down.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece, SECTOR};
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::types::store::{ImageId, KeptId, LostSum};

use super::Generation;
use super::heap::decrypt;
use super::kept::{Place, Source};
use super::layer::Layer;
use super::leaf::{Block, Entry, Leaf};
use super::overlay::Overlay;
use super::pages::leaf_from;
use super::patches::{Patch, Patches};
use super::root::Root;
use super::stacks::LayerId;
use super::zone::{Tier, Zone};
use crate::checksum;
use crate::disk::{DiskError, FileId, Patience, ReadDisk, salvage};
use crate::ranges::Ranges;

/// A reader of one volume, which caches the last index page of each layer.
pub(super) struct Lookup<'a> {
    /// The places to search, with the topmost and newest first.
    sources: Vec<LayerSource<'a>>,
    root: &'a Root,
    group: GroupId,
    patience: Patience,
    /// What was wrong with the blocks and index pages that it has read. Sectors that were already
    /// recorded as lost do not count.
    damage: Option<Damage>,
    /// If it is set, it gets the checksums of the blocks that fail when they are fetched.
    pub(super) lost_sums: Option<Vec<LostSum>>,
}

/// Why a block or an index page gave no data. Of several, the greatest counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Damage {
    /// It was read, and failed its checksum.
    Corrupt,
    /// It could not be read, and may be intact.
    Unreadable,
}

impl Damage {
    /// Explains a failure, given what [`ReadDisk::failed_reads`] was before the read.
    pub(super) fn since(disk: &impl ReadDisk, failed_reads: u64) -> Damage {
        if disk.failed_reads() > failed_reads { Damage::Unreadable } else { Damage::Corrupt }
    }
}

/// The part of one layer that is in a generation or in the root.
enum LayerSource<'a> {
    Patches(&'a Patches),
    KeptPage {
        leaf: &'a Leaf,
        blocks: &'a Ranges,
        open: Option<OpenLeaf>,
    },
    /// The zeros, the lost blocks and the buffered entries.
    Saved(&'a Layer),
    Pages {
        layer: &'a Layer,
        tier: Tier,
        open: Option<OpenLeaf>,
    },
    /// Sectors that are kept apart from every layer. All others read as lost.
    Places {
        places: &'a [Place],
        open: Option<OpenLeaf>,
    },
}

/// The last page that was read.
struct OpenLeaf {
    leaf: Leaf,
    entries: Result<Arc<[Entry]>, Damage>,
    is_copy_checked: bool,
}

/// A range of bytes in a volume that all come from one place.
pub(super) struct Span {
    pub(super) bytes: Range<u64>,
    found: Found,
}

enum Found {
    Content(Content),
    /// Data in memory, which has yet to be verified.
    Patch(Patch),
    DamagedPage(Leaf, Damage),
    /// Blocks that are adjacent both in the volume and on disk.
    Blocks(Vec<Entry>),
}

impl Span {
    pub(super) fn is_hole(&self) -> bool {
        matches!(self.found, Found::Content(Content::Zero(_)))
    }

    /// Its blocks, if they are on the disk.
    pub(super) fn entries(&self) -> &[Entry] {
        if let Found::Blocks(entries) = &self.found { entries } else { &[] }
    }
}

impl<'a> Lookup<'a> {
    /// Creates a reader for `stack`. `generations` must be ordered from newest to oldest.
    pub(super) fn new(
        group: GroupId,
        stack: &[LayerId],
        generations: &[&'a Generation],
        root: &'a Root,
        patience: Patience,
    ) -> Lookup<'a> {
        let mut sources = Vec::with_capacity(generations.len() + 1 + Tier::ALL.len());
        for id in stack.iter().rev() {
            sources
                .extend(generations.iter().filter_map(|it| it.get(id)).map(LayerSource::Patches));
            let Some(layer) = root.layers.get(id) else { continue };
            sources.extend(layer.marks.overlays.iter().map(|overlay| match overlay {
                Overlay::Page { leaf, blocks } => {
                    LayerSource::KeptPage { leaf, blocks, open: None }
                }
                Overlay::Sectors { patches, .. } => LayerSource::Patches(patches),
            }));
            sources.push(LayerSource::Saved(layer));
            sources.extend(Tier::ALL.map(|tier| LayerSource::Pages { layer, tier, open: None }));
        }
        Lookup { sources, root, group, patience, damage: None, lost_sums: None }
    }

    pub(super) fn of_kept(
        key: (ImageId, KeptId),
        root: &'a Root,
        patience: Patience,
    ) -> Lookup<'a> {
        let sources = vec![LayerSource::Places { places: root.kept.places(key), open: None }];
        Lookup { sources, root, group: key.0.group, patience, damage: None, lost_sums: None }
    }

    pub(super) fn damage(&self) -> Option<Damage> {
        self.damage
    }

    pub(super) fn lost_sum_count(&self) -> u64 {
        self.lost_sums.as_ref().map_or(0, |sums| sums.len() as u64)
    }

    pub(super) fn forget_damage(&mut self) {
        self.damage = None;
    }

    /// Finds the span at the start of `bytes`. It reads index pages, but no data.
    pub(super) fn span(
        &mut self,
        disk: &mut impl ReadDisk,
        mut bytes: Range<u64>,
    ) -> Result<Span, DiskError> {
        let span = self.find(disk, &mut bytes)?;
        let found = Found::Content(Content::Zero(bytes.end - bytes.start));
        Ok(span.unwrap_or(Span { bytes, found }))
    }

    /// The same, unless no layer has the start of `bytes`. It shortens `bytes` to the range for which
    /// its answer holds.
    pub(super) fn find(
        &mut self,
        disk: &mut impl ReadDisk,
        bytes: &mut Range<u64>,
    ) -> Result<Option<Span>, DiskError> {
        for source in &mut self.sources {
            if let Some(found) = source.probe(disk, self.root, self.patience, bytes)? {
                if let Found::DamagedPage(_, damage) = found {
                    self.damage = self.damage.max(Some(damage));
                }
                return Ok(Some(Span { bytes: bytes.clone(), found }));
            }
        }
        Ok(None)
    }

    /// Where the span's blocks start, if they are on the disk.
    pub(super) fn locate(&self, span: &Span) -> Option<(FileId, u64)> {
        span.entries().first().map(|first| self.root.data.locate(first.address))
    }

    /// Reads the second copies of the pages that the last span was looked up in.
    pub(super) fn check_copies(&mut self, disk: &mut impl ReadDisk) -> Result<(), DiskError> {
        for source in &mut self.sources {
            if let LayerSource::Pages { open: Some(page), .. } = source
                && page.entries.is_ok()
                && !std::mem::replace(&mut page.is_copy_checked, true)
            {
                page.leaf.check_copy(disk, &self.root.index, self.patience)?;
            }
        }
        Ok(())
    }

    /// Finds where the start of `bytes` is stored. It goes on beneath a page that it cannot read, since
    /// the page may have no entry for some blocks.
    pub(super) fn place(
        &mut self,
        disk: &mut impl ReadDisk,
        mut bytes: Range<u64>,
    ) -> Result<Place, DiskError> {
        let (mut sources, mut last) = (Vec::new(), None);
        for source in &mut self.sources {
            match source.probe(disk, self.root, self.patience, &mut bytes)? {
                None => continue,
                Some(Found::DamagedPage(leaf, _)) => {
                    sources.push(Source::Page(leaf));
                    continue;
                }
                Some(Found::Blocks(entries)) => last = Some(Source::Entries(entries)),
                Some(Found::Patch(patch)) => {
                    let first = patch.verified().swap_remove(0);
                    bytes.end = first.extent().end();
                    last = Some(Source::Content(first.content));
                }
                Some(Found::Content(content)) => last = Some(Source::Content(content)),
            }
            break;
        }
        let extent = Extent { offset: bytes.start, len: bytes.end - bytes.start };
        sources.push(last.unwrap_or(Source::Content(Content::Zero(extent.len))));
        Ok(Place { extent, sources })
    }

    /// Reads a span up to the byte offset `end`, and appends the result to `pieces`.
    pub(super) fn fetch(
        &mut self,
        disk: &mut impl ReadDisk,
        span: Span,
        end: u64,
        pieces: &mut Vec<Piece>,
    ) -> Result<(), DiskError> {
        let (start, end) = (span.bytes.start, span.bytes.end.min(end));
        let mut entries = match span.found {
            Found::Blocks(entries) => entries,
            Found::Content(content) => {
                pieces.push(Piece { offset: start, content: content.slice(0..end - start) });
                return Ok(());
            }
            Found::Patch(patch) => {
                let verified = patch.clip(start..end).verified();
                let damage = verified.iter().any(Piece::is_lost).then_some(Damage::Corrupt);
                self.damage = self.damage.max(damage);
                pieces.extend(verified);
                return Ok(());
            }
            Found::DamagedPage(..) => {
                pieces.push(Piece { offset: start, content: Content::Lost(end - start) });
                return Ok(());
            }
        };
        entries.retain(|entry| entry.block * BLOCK < end);
        // The checksum of a block that was stored with lost sectors does not cover what those had.
        let were_whole =
            self.lost_sums.is_some().then(|| Vec::from_iter(entries.iter().map(|it| it.lost == 0)));
        let data = self.read_blocks(disk, &mut entries)?;
        if let Some((sums, were_whole)) = self.lost_sums.as_mut().zip(were_whole) {
            for (entry, _) in
                entries.iter().zip(were_whole).filter(|(it, was)| *was && it.lost != 0)
            {
                let offset = start.max(entry.block * BLOCK);
                let extent = Extent { offset, len: end.min((entry.block + 1) * BLOCK) - offset };
                let at = ((entry.block - entries[0].block) * BLOCK) as usize;
                let rotten = data.slice(at..at + BLOCK as usize);
                sums.push(LostSum { extent, sum: entry.sum, rotten });
            }
        }
        let base = entries[0].block * BLOCK;
        let is_lost = |offset: u64| {
            entries[((offset - base) / BLOCK) as usize].lost >> (offset % BLOCK / SECTOR) & 1 == 1
        };
        let mut offset = start;
        while offset < end {
            let mut rest = (offset..end).step_by(SECTOR as usize);
            let stop = rest.find(|next| is_lost(*next) != is_lost(offset)).unwrap_or(end);
            let content = match is_lost(offset) {
                true => Content::Lost(stop - offset),
                false => {
                    Content::Data(data.slice((offset - base) as usize..(stop - base) as usize))
                }
            };
            pieces.push(Piece { offset, content });
            offset = stop;
        }
        Ok(())
    }

    /// One block's bytes, and a bit for each sector of it that is lost. `None` for a hole.
    pub(super) fn block(
        &mut self,
        disk: &mut impl ReadDisk,
        block: u64,
    ) -> Result<Option<(Block, u8)>, DiskError> {
        let (mut offset, end, mut pieces) = (block * BLOCK, (block + 1) * BLOCK, Vec::new());
        while offset < end {
            let span = self.span(disk, offset..end)?;
            offset = span.bytes.end;
            if !span.is_hole() {
                self.fetch(disk, span, end, &mut pieces)?;
            }
        }
        let (mut bytes, mut lost): (Block, u8) = ([0; _], 0);
        for Piece { offset, content } in &pieces {
            let (from, to) = (offset % BLOCK, offset % BLOCK + content.len());
            match content {
                Content::Data(data) => bytes[from as usize..to as usize].copy_from_slice(data),
                _ => (from / SECTOR..to / SECTOR).for_each(|sector| lost |= 1 << sector),
            }
        }
        Ok((!pieces.is_empty()).then_some((bytes, lost)))
    }

    /// Prefetches the index pages and the data that [`block`](Lookup::block) will read for
    /// `blocks`.
    pub(super) fn prefetch(
        &mut self,
        disk: &mut impl ReadDisk,
        blocks: &[u64],
    ) -> Result<(), DiskError> {
        for source in &self.sources {
            let LayerSource::Pages { layer, tier, .. } = source else { continue };
            let holder = |block: &u64| {
                leaf_at(layer, *tier, self.root, &mut (block * BLOCK..(block + 1) * BLOCK))
            };
            for leaf in blocks.iter().filter_map(holder) {
                self.root.index.prefetch(disk, leaf.page);
            }
        }
        for block in blocks {
            let (mut offset, end) = (block * BLOCK, (block + 1) * BLOCK);
            while offset < end {
                let Span { bytes, found } = self.span(disk, offset..end)?;
                if let Found::Blocks(entries) = found {
                    self.root.data.prefetch(disk, entries[0].address);
                    break;
                }
                offset = bytes.end;
            }
        }
        Ok(())
    }

    /// Reads adjacent blocks, and marks those that fail their checksum as lost.
    fn read_blocks(
        &mut self,
        disk: &mut impl ReadDisk,
        entries: &mut [Entry],
    ) -> Result<Bytes, DiskError> {
        let (file, position) = self.root.data.locate(entries[0].address);
        // The allocator keeps megabytes in each reading thread for each size that it has served.
        let mut data = vec![0; entries.len().next_power_of_two() * BLOCK as usize];
        data.truncate(entries.len() * BLOCK as usize);
        let failed_reads = disk.failed_reads();
        // What cannot be read is left as zeros, which pass the checksum only if the block had zeros.
        salvage(disk, file, position, &mut data, BLOCK as usize, self.patience)?;
        let key = self.root.keys.as_ref().and_then(|keys| keys.of(self.group));
        decrypt(key, entries[0].address, &mut data);
        for (entry, bytes) in entries.iter_mut().zip(data.as_chunks().0) {
            if checksum::of_block(bytes) != entry.sum {
                entry.lost = u8::MAX;
                self.damage = self.damage.max(Some(Damage::since(disk, failed_reads)));
            }
        }
        Ok(data.into())
    }
}

impl LayerSource<'_> {
    /// Returns what this source holds at the start of `bytes`, if anything. It shortens `bytes` to
    /// the range for which that answer holds.
    fn probe(
        &mut self,
        disk: &mut impl ReadDisk,
        root: &Root,
        patience: Patience,
        bytes: &mut Range<u64>,
    ) -> Result<Option<Found>, DiskError> {
        let first = bytes.start / BLOCK;
        let (leaf, open) = match self {
            LayerSource::Patches(patches) => return Ok(probe_patches(patches, bytes)),
            LayerSource::Places { places, open } => {
                return probe_places(places, open, disk, root, patience, bytes).map(Some);
            }
            LayerSource::KeptPage { leaf, blocks, open } => {
                (reaches(blocks.run_from(first), bytes).then_some(*leaf), open)
            }
            LayerSource::Saved(layer) => {
                if reaches(layer.marks.zeros.run_from(first), bytes) {
                    return Ok(Some(Found::Content(Content::Zero(bytes.end - bytes.start))));
                }
                if reaches(layer.marks.lost.run_from(first), bytes) {
                    return Ok(Some(Found::Content(Content::Lost(bytes.end - bytes.start))));
                }
                let Some(zone) = zone_at(layer, root, bytes) else { return Ok(None) };
                let run = zone.buffered_run(first..bytes.end.div_ceil(BLOCK));
                return Ok(probe_entries(&run, root, bytes));
            }
            LayerSource::Pages { layer, tier, open } => (leaf_at(layer, *tier, root, bytes), open),
        };
        let Some(leaf) = leaf else { return Ok(None) };
        Ok(OpenLeaf::of(open, disk, root, patience, leaf)?.probe(root, bytes))
    }
}

/// The zone that holds the start of `bytes`, if any. It shortens `bytes` as [`reaches`] does.
fn zone_at<'a>(layer: &'a Layer, root: &Root, bytes: &mut Range<u64>) -> Option<&'a Zone> {
    let shape = root.shape();
    let zone = layer.zones_from(shape.zone_of(bytes.start / BLOCK).start).first()?;
    reaches(Some(shape.zone_of(zone.start)), bytes).then_some(zone)
}

/// The same for a leaf.
fn leaf_at<'a>(
    layer: &'a Layer,
    tier: Tier,
    root: &Root,
    bytes: &mut Range<u64>,
) -> Option<&'a Leaf> {
    let leaves = zone_at(layer, root, bytes)?.leaves(tier);
    leaf_from(leaves, bytes.start / BLOCK).filter(|leaf| reaches(Some(leaf.blocks()), bytes))
}

fn probe_entries(entries: &[Entry], root: &Root, bytes: &mut Range<u64>) -> Option<Found> {
    let from = entries.partition_point(|entry| entry.block < bytes.start / BLOCK);
    let to = entries.partition_point(|entry| entry.block * BLOCK < bytes.end);
    let mut runs = entries[from..to].chunk_by(|one, next| {
        one.block + 1 == next.block && root.data.adjoin(one.address, next.address)
    });
    let run = runs.next();
    let blocks = run.map(|run| run[0].block..run[0].block + run.len() as u64);
    run.filter(|_| reaches(blocks, bytes)).map(|run| Found::Blocks(run.to_vec()))
}

fn probe_places(
    places: &[Place],
    open: &mut Option<OpenLeaf>,
    disk: &mut impl ReadDisk,
    root: &Root,
    patience: Patience,
    bytes: &mut Range<u64>,
) -> Result<Found, DiskError> {
    let next = places.get(places.partition_point(|place| place.extent.end() <= bytes.start));
    if let Some(Place { extent, sources }) = next.filter(|it| it.extent.offset <= bytes.start) {
        bytes.end = bytes.end.min(extent.end());
        for source in sources {
            let found = match source {
                Source::Page(leaf) => {
                    OpenLeaf::of(open, disk, root, patience, leaf)?.probe(root, bytes)
                }
                Source::Entries(entries) => probe_entries(entries, root, bytes),
                Source::Content(content) => {
                    let part = bytes.start - extent.offset..bytes.end - extent.offset;
                    Some(Found::Content(content.slice(part)))
                }
            };
            if let Some(found) = found {
                return Ok(found);
            }
        }
    } else if let Some(next) = next {
        bytes.end = bytes.end.min(next.extent.offset);
    }
    Ok(Found::Content(Content::Lost(bytes.end - bytes.start)))
}

impl OpenLeaf {
    fn probe(&self, root: &Root, bytes: &mut Range<u64>) -> Option<Found> {
        match &self.entries {
            Ok(entries) => probe_entries(entries, root, bytes),
            Err(damage) => Some(Found::DamagedPage(self.leaf, *damage)),
        }
    }

    fn of<'a>(
        open: &'a mut Option<OpenLeaf>,
        disk: &mut impl ReadDisk,
        root: &Root,
        patience: Patience,
        leaf: &Leaf,
    ) -> Result<&'a OpenLeaf, DiskError> {
        let page = match open.take().filter(|open| open.leaf == *leaf) {
            Some(page) => page,
            None => {
                let entries = OpenLeaf::read(disk, root, patience, leaf)?;
                OpenLeaf { leaf: *leaf, is_copy_checked: false, entries }
            }
        };
        Ok(open.insert(page))
    }

    /// Only a reader that cannot wait uses the cache. The others are there to find damage, or would
    /// sweep it clean.
    fn read(
        disk: &mut impl ReadDisk,
        root: &Root,
        patience: Patience,
        leaf: &Leaf,
    ) -> Result<Result<Arc<[Entry]>, Damage>, DiskError> {
        let cache = matches!(patience, Patience::Brief).then_some(&root.cache);
        if let Some(entries) = cache.and_then(|cache| cache.get(leaf)) {
            return Ok(Ok(entries));
        }
        let failed_reads = disk.failed_reads();
        let Some(entries) = leaf.read(disk, &root.index, patience)?.map(Arc::<[Entry]>::from)
        else {
            return Ok(Err(Damage::since(disk, failed_reads)));
        };
        cache.inspect(|cache| cache.insert(leaf, entries.clone()));
        Ok(Ok(entries))
    }
}

fn probe_patches(patches: &Patches, bytes: &mut Range<u64>) -> Option<Found> {
    let patch = patches.within(bytes.clone()).next()?;
    if patch.extent.offset > bytes.start {
        bytes.end = patch.extent.offset;
        return None;
    }
    bytes.end = patch.extent.end();
    Some(match &patch.write.content {
        Content::Data(_) => Found::Patch(patch),
        uniform => Found::Content(uniform.slice(0..patch.extent.len)),
    })
}

/// Returns whether `blocks` contains the start of `bytes`. It shortens `bytes` to the end of
/// `blocks` if so, and otherwise to their start.
fn reaches(blocks: Option<Range<u64>>, bytes: &mut Range<u64>) -> bool {
    let Some(blocks) = blocks else { return false };
    let inside = blocks.start * BLOCK <= bytes.start;
    bytes.end = bytes.end.min(if inside { blocks.end } else { blocks.start } * BLOCK);
    inside
}
