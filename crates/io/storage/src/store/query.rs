//! Answers the node's queries: reads, maps of holes, and digests for scrubbing.

use std::ops::Range;
use std::sync::Arc;

use twinsite_protocol::types::extent::{
    BLOCK, Content, Extent, Piece, Run, SECTOR, VOLUME_SIZE_MAX,
};
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::types::snapshot::Bitmaps;
use twinsite_protocol::types::store::{
    Answer, Asker, Digests, Fingerprint, ImageId, KeptId, Query,
};
use twinsite_protocol::types::validate::PART_MAX;

use super::lookup::{Damage, Lookup};
use super::patches::Patches;
use super::read_ahead::{Plan, ReadAhead};
use super::root::Root;
use super::stacks::{Difference, LayerId};
use super::{Generation, Store};
use crate::checksum;
use crate::disk::{DiskError, Patience, ReadDisk, with_shared_wait, without_wait};

/// The most spans that one `Query::Map` examines.
const MAP_STEPS_MAX: usize = 4096;

/// The most patches of one layer that a query copies. A host's read never has so many.
const PATCHES_MAX: usize = 2 * (PART_MAX / SECTOR) as usize;

/// A query, with a view of the store as it was when the query was made. It can be answered on any
/// thread.
pub struct PendingRead {
    kind: QueryKind,
    /// The extents to read. They are shortened if they contain more than [`PATCHES_MAX`] patches.
    extents: Vec<Extent>,
    group: GroupId,
    stack: Vec<LayerId>,
    /// For each snapshot since which it asks what has been written, how its layers differ.
    since: Vec<Difference>,
    /// A copy of the part of the active generation that lies in `extents`.
    active: Generation,
    frozen: Option<Arc<Generation>>,
    root: Arc<Root>,
    /// Set if it reads kept sectors that the root has, in place of `stack`.
    kept: Option<(ImageId, KeptId)>,
    asker: Asker,
}

enum QueryKind {
    Read {
        budget: u64,
    },
    Map,
    Digest {
        limit: u32,
    },
    Inventory {
        limit: u32,
    },
    Written {
        extent: Extent,
        has_all_holes: bool,
    },
    /// So many lowest layers are shared. The extents are the split blocks, and then the whole ones.
    Shared {
        depth: usize,
    },
}

impl PendingRead {
    pub(super) fn new(store: &Store, query: Query) -> PendingRead {
        let is_staged = matches!(query, Query::ReadStaged { .. });
        let (mut kept, end) = (None, VOLUME_SIZE_MAX / BLOCK);
        let rest = |from: u64| vec![Extent::of_blocks(from.min(end)..end)];
        let mut older = Vec::new();
        let (volume, mut extents, kind) = match query {
            Query::Read { volume, extents, budget }
            | Query::ReadStaged { volume, extents, budget } => {
                (volume, extents, QueryKind::Read { budget })
            }
            Query::ReadKept { volume, id, extents, budget } => {
                kept = Some((volume, id));
                (volume, extents, QueryKind::Read { budget })
            }
            Query::Map { volume, extent } => (volume, vec![extent], QueryKind::Map),
            Query::Written { volume, extent, bitmaps: Bitmaps { since, has_all_holes } } => {
                older = since;
                let kind = QueryKind::Written { extent, has_all_holes };
                (volume, vec![Extent::of_blocks(extent.blocks())], kind)
            }
            Query::SplitsShared { volume, extent } => {
                let edges = [extent.offset, extent.end()].into_iter();
                let blocks = edges.filter(|it| !it.is_multiple_of(BLOCK)).map(|it| it / BLOCK);
                let depth = store.stacks.shared_depth(&store.stacks.image(volume));
                let extents = blocks.map(|block| Extent::of_blocks(block..block + 1));
                let first = extent.offset.div_ceil(BLOCK);
                let whole = Extent::of_blocks(first..first.max(extent.end() / BLOCK));
                (volume, extents.chain([whole]).collect(), QueryKind::Shared { depth })
            }
            Query::Digest { volume, from, limit } => {
                (volume, rest(from), QueryKind::Digest { limit })
            }
            Query::DigestWritten { volume, since, from, limit } => {
                older.push(since);
                (volume, rest(from), QueryKind::Digest { limit })
            }
            Query::Inventory { volume, from, limit } => {
                (volume, rest(from), QueryKind::Inventory { limit })
            }
        };
        let (mut stack, mut patches) = (store.stacks.to_read(volume, is_staged), &store.active);
        let mut frozen = store.frozen.clone();
        if let Some(key) = kept {
            // A request sees only the generations before its own.
            frozen.take_if(|_| !store.keeping.contains_key(&key));
            if let Some(Some(request)) = store.keeping.get(&key).or(store.frozen_keeping.get(&key))
            {
                (stack, patches, kept) = (request.stack.clone(), &request.patches, None);
            } else {
                stack.clear();
            }
        }
        let difference =
            |older| store.stacks.difference(&stack, ImageId { volume: older, ..volume });
        let mut since = Vec::from_iter(older.into_iter().map(difference));
        // The snapshot beneath a rollback may be deleted before a scrub has come to it.
        if matches!(kind, QueryKind::Digest { .. }) {
            since.retain(|it| it.undone.is_empty());
        }
        let all = stack.iter().chain(since.iter().flat_map(|it| &it.undone));
        let gathered = all.filter_map(|id| patches.get_key_value(id));
        let active = gathered.map(|(id, all)| (*id, copy_patches(all, &mut extents))).collect();
        let (root, group, asker) = (store.root.clone(), volume.group, Asker::Node);
        PendingRead { kind, extents, group, stack, since, active, frozen, root, kept, asker }
    }

    /// Says whom the answer is for. A host's read gives up sooner on a block that cannot be read.
    pub fn asked_by(self, asker: Asker) -> PendingRead {
        PendingRead { asker, ..self }
    }

    pub(crate) fn asker(&self) -> Asker {
        self.asker
    }

    fn patience(&self) -> Patience {
        if self.asker == Asker::Host { Patience::Brief } else { Patience::Normal }
    }

    /// The total length of the query's extents, in bytes.
    pub fn reach(&self) -> u64 {
        self.extents.iter().map(|extent| extent.len).sum()
    }

    /// About the most bytes of data that the answer takes from the disk.
    pub(crate) fn cost(&self) -> u64 {
        match self.kind {
            QueryKind::Read { budget } => budget.min(self.reach()),
            QueryKind::Digest { limit } => u64::from(limit) * BLOCK,
            QueryKind::Map
            | QueryKind::Inventory { .. }
            | QueryKind::Written { .. }
            | QueryKind::Shared { .. } => 0,
        }
    }

    /// Fetches what these queries will read, with up to `depth` reads in flight. Returns the disk from
    /// which to answer them.
    pub(crate) fn read_ahead<'a, 'b, D: ReadDisk>(
        all: impl Iterator<Item = &'b PendingRead>,
        disk: &'a mut D,
        depth: usize,
    ) -> ReadAhead<'a, D> {
        let plans = all.filter(|it| it.cost() > 0).map(|it| Plan {
            lookup: it.lookup(it.since.first().map_or(0, |it| it.shared)),
            extents: it.extents.clone(),
            budget: it.cost(),
            checks_copies: matches!(it.kind, QueryKind::Digest { .. }),
        });
        ReadAhead::fetch(disk, plans.collect(), depth)
    }

    pub fn answer(&self, disk: &mut impl ReadDisk) -> Result<Answer, DiskError> {
        with_shared_wait(disk, self.patience(), |disk| self.look_up(disk))
    }

    /// Like [`answer`](PendingRead::answer), but returns `None` at once if a read fails.
    pub(crate) fn try_answer(&self, disk: &mut impl ReadDisk) -> Result<Option<Answer>, DiskError> {
        without_wait(disk, |disk| self.look_up(disk))
    }

    /// Answers queries of one asker, with one wait for all their reads that fail.
    pub(crate) fn answer_all(
        all: &[PendingRead],
        disk: &mut impl ReadDisk,
    ) -> Result<Vec<Answer>, DiskError> {
        let patience = all.first().map_or(Patience::Normal, PendingRead::patience);
        with_shared_wait(disk, patience, |disk| all.iter().map(|it| it.look_up(disk)).collect())
    }

    /// It leaves out the `lowest` layers.
    fn lookup(&self, lowest: usize) -> Lookup<'_> {
        self.lookup_in(self.stack.get(lowest..).unwrap_or_default())
    }

    fn lookup_in(&self, stack: &[LayerId]) -> Lookup<'_> {
        let generations: Vec<_> =
            [&self.active].into_iter().chain(self.frozen.as_deref()).collect();
        match self.kept {
            Some(key) => Lookup::of_kept(key, &self.root, self.patience()),
            None => Lookup::new(self.group, stack, &generations, &self.root, self.patience()),
        }
    }

    fn look_up(&self, disk: &mut impl ReadDisk) -> Result<Answer, DiskError> {
        let lookup = &mut self.lookup(0);
        let mut upper = self.since.iter().map(|it| self.lookup(it.shared));
        match self.kind {
            QueryKind::Read { budget } => {
                lookup.lost_sums = (self.asker == Asker::Source).then(Vec::new);
                let pieces = read(disk, lookup, &self.extents, budget)?;
                if let Some(sums) = lookup.lost_sums.take().filter(|sums| !sums.is_empty()) {
                    return Ok(Answer::ReadWithSums(pieces, sums));
                }
                Ok(match (self.asker, lookup.damage()) {
                    (Asker::Export, Some(Damage::Unreadable)) => Answer::ReadInPart(pieces),
                    _ => Answer::Read(pieces),
                })
            }
            QueryKind::Map => holes(disk, lookup, self.extents[0]).map(Answer::Map),
            QueryKind::Shared { depth } => {
                let (mut own, mut shared) = (self.lookup(depth), Vec::new());
                let (whole, split) = self.extents.split_last().expect("one extent always stays");
                for block in split.iter().map(|it| it.offset..it.end()) {
                    let mut unwritten = block.clone();
                    if own.find(disk, &mut unwritten)?.is_none()
                        && unwritten == block
                        && !lookup.span(disk, block)?.is_hole()
                    {
                        shared.push(Run { len: BLOCK, hole: false, written: 0 });
                    }
                }
                if !shared.is_empty() {
                    let runs = holes(disk, &mut own, *whole)?;
                    let freed: u64 =
                        runs.iter().filter(|run| !run.hole).map(|run| run.len / BLOCK).sum();
                    shared.truncate(shared.len().saturating_sub(freed as usize));
                }
                Ok(Answer::Map(shared))
            }
            QueryKind::Written { extent, has_all_holes } => {
                let bytes = extent.offset..extent.end().min(self.extents[0].end());
                let undone = self.since.iter().enumerate().filter(|(_, it)| !it.undone.is_empty());
                let mut uppers =
                    Vec::from_iter(undone.map(|(bit, it)| (bit, self.lookup_in(&it.undone))));
                // A layer that has been undone says nothing of what the image has there.
                let whole = (has_all_holes || !uppers.is_empty()).then_some(lookup);
                uppers.extend(upper.enumerate());
                written(disk, whole, uppers, bytes).map(Answer::Map)
            }
            QueryKind::Digest { limit } | QueryKind::Inventory { limit } => {
                let trusts_index = matches!(self.kind, QueryKind::Inventory { .. });
                digest(disk, lookup, upper.next(), self.extents[0], limit, trusts_index)
                    .map(Answer::Digest)
            }
        }
    }
}

/// Copies the patches in `extents`. If those are too many, it ends `extents` at an earlier block.
fn copy_patches(patches: &Patches, extents: &mut Vec<Extent>) -> Patches {
    let (mut copy, mut count) = (Patches::default(), 0);
    for (index, extent) in extents.iter_mut().enumerate() {
        for patch in patches.within(extent.offset..extent.end()) {
            if count == PATCHES_MAX {
                extent.len = (patch.extent.blocks().start * BLOCK).saturating_sub(extent.offset);
                extents.truncate(index + 1);
                return copy;
            }
            copy.insert(patch);
            count += 1;
        }
    }
    copy
}

fn read(
    disk: &mut impl ReadDisk,
    lookup: &mut Lookup,
    extents: &[Extent],
    mut budget: u64,
) -> Result<Vec<Piece>, DiskError> {
    let mut pieces: Vec<Piece> = Vec::new();
    for extent in extents {
        let mut offset = extent.offset;
        while offset < extent.end() {
            let at_boundary = |last: &Piece| last.extent().end().is_multiple_of(BLOCK);
            if budget == 0 && pieces.last().is_some_and(at_boundary) {
                return Ok(pieces);
            }
            let span = lookup.span(disk, offset..extent.end())?;
            let mut end = span.bytes.end;
            if !span.is_hole() || budget == 0 {
                end = end.min((offset + budget.clamp(1, end - offset)).next_multiple_of(BLOCK));
            }
            let (had, had_sums) = (pieces.len(), lookup.lost_sum_count());
            lookup.fetch(disk, span, end, &mut pieces)?;
            budget = budget.saturating_sub(pieces[had..].iter().map(Piece::payload).sum());
            budget = budget.saturating_sub((lookup.lost_sum_count() - had_sums) * BLOCK);
            offset = end;
        }
    }
    Ok(pieces)
}

fn holes(
    disk: &mut impl ReadDisk,
    lookup: &mut Lookup,
    extent: Extent,
) -> Result<Vec<Run>, DiskError> {
    let (mut runs, mut offset) = (Vec::<Run>::new(), extent.offset);
    for _ in 0..MAP_STEPS_MAX {
        if offset == extent.end() {
            break;
        }
        let span = lookup.span(disk, offset..extent.end())?;
        let (len, hole) = (span.bytes.end - offset, span.is_hole());
        add_run(&mut runs, Run { len, hole, written: 0 });
        offset += len;
    }
    Ok(runs)
}

/// Each of `uppers` reads layers in which the snapshot with that bit differs. Every block of a page that cannot be read counts
/// as written.
fn written(
    disk: &mut impl ReadDisk,
    mut whole: Option<&mut Lookup>,
    mut uppers: Vec<(usize, Lookup)>,
    Range { start: mut offset, end }: Range<u64>,
) -> Result<Vec<Run>, DiskError> {
    let mut runs = Vec::new();
    for _ in 0..MAP_STEPS_MAX {
        if offset == end {
            break;
        }
        let (block, mut stop, mut hole, mut written) = (offset / BLOCK * BLOCK, end, false, 0);
        for (bit, upper) in &mut uppers {
            let mut bytes = block..stop.next_multiple_of(BLOCK);
            let span = upper.find(disk, &mut bytes)?;
            // Only a write ends a span inside a block.
            let is_partial = bytes.end < block + BLOCK;
            written |= u8::from(is_partial || span.is_some()) << *bit;
            hole |= !is_partial && span.is_some_and(|it| it.is_hole());
            stop = stop.min((bytes.end / BLOCK * BLOCK).max(block + BLOCK));
        }
        if let Some(whole) = &mut whole {
            let span = whole.span(disk, offset..stop)?;
            (stop, hole) = (span.bytes.end, span.is_hole());
        }
        add_run(&mut runs, Run { len: stop - offset, hole, written });
        offset = stop;
    }
    Ok(runs)
}

fn add_run(runs: &mut Vec<Run>, run: Run) {
    match runs.last_mut() {
        Some(last) if (last.hole, last.written) == (run.hole, run.written) => last.len += run.len,
        _ => runs.push(run),
    }
}

/// With `upper`, it skips the blocks of which those layers have nothing.
fn digest(
    disk: &mut impl ReadDisk,
    lookup: &mut Lookup,
    mut upper: Option<Lookup>,
    extent: Extent,
    limit: u32,
    trusts_index: bool,
) -> Result<Digests, DiskError> {
    // Only a block with this checksum can be all zeros, which takes a read to tell.
    let zero_sum = checksum::of_block(&[0; BLOCK as usize]);
    let (mut blocks, mut offset) = (Vec::new(), extent.offset);
    let mut left = u64::from(limit.max(1));
    while offset < extent.end() && left > 0 {
        let mut bytes = offset..extent.end();
        if let Some(upper) = &mut upper
            && upper.find(disk, &mut bytes)?.is_none()
            && bytes.end >= offset + BLOCK
        {
            offset = bytes.end / BLOCK * BLOCK;
            continue;
        }
        let span = lookup.span(disk, offset..extent.end())?;
        lookup.check_copies(disk)?;
        let (first, end) = (offset / BLOCK, span.bytes.end / BLOCK);
        if end == first {
            // This block consists of several spans.
            if let Some((bytes, lost)) = lookup.block(disk, first)? {
                blocks.extend(if lost == 0 {
                    fingerprint(first, &bytes)
                } else {
                    Some((first, None))
                });
            }
            (offset, left) = (offset + BLOCK, left - 1);
        } else if span.is_hole() {
            offset = end * BLOCK;
        } else {
            let (end, mut pieces) = (end.min(first + left), Vec::new());
            let entries = span.entries().iter().take_while(|it| it.block < end);
            if trusts_index
                && !span.entries().is_empty()
                && entries.clone().all(|it| it.sum != zero_sum)
            {
                blocks.extend(entries.map(|it| (it.block, (it.lost == 0).then_some([0; _]))));
            } else {
                lookup.fetch(disk, span, end * BLOCK, &mut pieces)?;
            }
            pieces.iter().for_each(|piece| fingerprint_all(piece, &mut blocks));
            (offset, left) = (end * BLOCK, left - (end - first));
        }
    }
    // Skip the holes that follow, so that the caller needs no further query if the volume has no
    // more data.
    while offset < extent.end() {
        let span = lookup.span(disk, offset..extent.end())?;
        if !span.is_hole() || !span.bytes.end.is_multiple_of(BLOCK) {
            break;
        }
        offset = span.bytes.end;
    }
    let next = if offset == VOLUME_SIZE_MAX { Digests::END } else { offset / BLOCK };
    Ok(Digests { blocks, next })
}

/// Appends the fingerprints of a piece's blocks. A block that a data piece covers only partly has a
/// lost sector, and is reported with the adjacent lost piece.
fn fingerprint_all(piece: &Piece, blocks: &mut Vec<(u64, Option<Fingerprint>)>) {
    let Content::Data(data) = &piece.content else {
        let known = blocks.last().map(|(block, _)| *block);
        let lost = piece.extent().blocks().filter(|block| Some(*block) != known);
        return blocks.extend(lost.map(|block| (block, None)));
    };
    let first = piece.offset.div_ceil(BLOCK);
    let whole = data.get((first * BLOCK - piece.offset) as usize..).unwrap_or_default();
    let numbered = whole.as_chunks().0.iter().zip(first..);
    blocks.extend(numbered.filter_map(|(bytes, block)| fingerprint(block, bytes)));
}

fn fingerprint(block: u64, bytes: &[u8; BLOCK as usize]) -> Option<(u64, Option<Fingerprint>)> {
    (*bytes != [0; _]).then(|| (block, blake3::hash(bytes).as_bytes().first_chunk().copied()))
}
