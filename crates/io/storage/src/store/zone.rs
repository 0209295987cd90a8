//! The part of a layer's index that covers one zone.
//!
//! A scattered write would cost a page if its entry went to its page at once. So entries pass through
//! three tiers, each of which hides those beneath it:
//!
//! 1. The **buffer** is in memory, and is saved with the map, at a few bytes for each write.
//! 2. The **spill** is a few pages. It takes a buffer that must make room while it has too few entries
//!    for each page of the base. Only a large store needs it.
//! 3. The **base** is the pages that hold the rest.
//!
//! Every entry owns its data block, which is freed when a newer entry reaches the same tier.

use std::mem::take;
use std::ops::Range;

use super::allocator::Cause;
use super::buffer::{self, Buffer, Leaves};
use super::edit::CheckpointContext;
use super::layer::{self, Marks};
use super::leaf::{Entry, Leaf};
use super::pages;
use crate::disk::{Disk, DiskError};
use crate::geometry::Shape;
use crate::ranges::Ranges;

#[derive(Clone, Default)]
pub(super) struct Zone {
    /// Its first block.
    pub(super) start: u64,
    pub(super) buffer: Buffer,
    pub(super) spill: Leaves,
    pub(super) base: Leaves,
    /// Whether a fold has hidden blocks, whose space should go back to the file system.
    pub(super) hides_dropped: bool,
}

/// A tier of pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Tier {
    Spill,
    Base,
}

impl Tier {
    /// The newer comes first.
    pub(super) const ALL: [Tier; 2] = [Tier::Spill, Tier::Base];
}

impl Zone {
    /// From its first entry to its last.
    pub(super) fn span(&self) -> Range<u64> {
        let ends = Tier::ALL.map(|tier| [self.leaves(tier).first(), self.leaves(tier).last()]);
        let paged = ends.into_iter().flatten().flatten().map(Leaf::blocks);
        let buffered = [self.buffer.0.first(), self.buffer.0.last()].into_iter().flatten();
        let buffered = buffered.map(|it| self.start + buffer::offset(it)).map(|it| it..it + 1);
        let all = paged.chain(buffered);
        all.reduce(|one, other| one.start.min(other.start)..one.end.max(other.end)).unwrap_or(0..0)
    }

    pub(super) fn new(start: u64) -> Zone {
        Zone { start, ..Zone::default() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.is_merged() && self.base.is_empty()
    }

    /// Whether the base has all its entries.
    pub(super) fn is_merged(&self) -> bool {
        self.buffer.len() == 0 && self.spill.is_empty()
    }

    /// Whether it has entries in several tiers, so that some may hide others.
    pub(super) fn may_hide_blocks(&self) -> bool {
        let tiers = [self.buffer.len(), self.spill.len(), self.base.len()];
        tiers.into_iter().filter(|len| *len > 0).count() > 1
    }

    /// The number of entries that have not reached the base.
    pub(super) fn waiting(&self) -> usize {
        self.buffer.len() + self.spill.entries as usize
    }

    /// The number of entries in all tiers, and so of the data blocks that the zone owns.
    pub(super) fn entries(&self) -> u64 {
        self.waiting() as u64 + u64::from(self.base.entries)
    }

    pub(super) fn leaves(&self, tier: Tier) -> &Leaves {
        match tier {
            Tier::Spill => &self.spill,
            Tier::Base => &self.base,
        }
    }

    pub(super) fn all_leaves(&self) -> impl Iterator<Item = &Leaf> {
        self.spill.iter().chain(self.base.iter())
    }

    pub(super) fn buffered(&self) -> impl Iterator<Item = Entry> {
        self.buffer.entries(self.start)
    }

    /// The first buffered entry in `blocks`, and some of those that follow it without a gap.
    pub(super) fn buffered_run(&self, blocks: Range<u64>) -> Vec<Entry> {
        self.buffer.run_in(self.start, blocks)
    }

    /// Buffers entries, which are in block order. The blocks that they replace are freed for `cause`.
    pub(super) fn add<D>(
        &mut self,
        context: &mut CheckpointContext<D>,
        new: &[Entry],
        cause: Cause,
    ) {
        context.added += new.len();
        self.buffer.add(self.start, new, |gone| context.data.free(gone.address, cause));
        self.hides_dropped |= cause == Cause::Dropped && self.may_hide_blocks();
    }

    /// Removes the `cleared` blocks from the buffer and the `unpaged` ones from the pages, so that their
    /// space is returned promptly, and rewrites the pages that are worn. `marks` or the buffer must
    /// have those blocks already.
    pub(super) fn clear<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
        marks: &mut Marks,
        cleared: &Ranges,
        unpaged: &Ranges,
    ) -> Result<(), DiskError> {
        let kept = pages::merge(self.buffered().collect(), &[], cleared, |gone, _| {
            context.data.free(gone.address, Cause::Dropped);
        });
        if kept.len() < self.buffer.len() {
            self.buffer = Buffer::of(self.start, &kept);
        }
        let damaged = pages::rewrite(context, &mut self.spill, &[], unpaged, Cause::Dropped)?;
        marks.note_damage(context, damaged, &kept);
        let damaged = pages::rewrite(context, &mut self.base, &[], unpaged, Cause::Dropped)?;
        if !damaged.is_empty() {
            // Only the spill's entries can say for which blocks those pages still count.
            let newer = self.take_waiting(context, marks)?;
            marks.note_damage(context, damaged, &newer);
            self.buffer = Buffer::of(self.start, &newer);
        }
        Ok(())
    }

    /// Moves the entries of the tiers above `tier` into it.
    pub(super) fn write_out<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
        marks: &mut Marks,
        tier: Tier,
    ) -> Result<(), DiskError> {
        let cause = self.cause();
        let (newer, leaves) = match tier {
            Tier::Spill => (take(&mut self.buffer).entries(self.start).collect(), &mut self.spill),
            Tier::Base => (self.take_waiting(context, marks)?, &mut self.base),
        };
        let damaged = pages::rewrite(context, leaves, &newer, &Ranges::default(), cause)?;
        marks.note_damage(context, damaged, &newer);
        self.hides_dropped &= tier != Tier::Base;
        Ok(())
    }

    /// Frees the pages, and returns the newest entry of each block.
    pub(super) fn into_entries<D: Disk>(
        mut self,
        context: &mut CheckpointContext<D>,
        marks: &mut Marks,
    ) -> Result<Vec<Entry>, DiskError> {
        let newer = self.take_waiting(context, marks)?;
        unpack_beneath(context, marks, &self.base, &newer, Cause::Dropped)
    }

    /// Empties the buffer and the spill.
    fn take_waiting<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
        marks: &mut Marks,
    ) -> Result<Vec<Entry>, DiskError> {
        let newer = Vec::from_iter(take(&mut self.buffer).entries(self.start));
        unpack_beneath(context, marks, &take(&mut self.spill), &newer, self.cause())
    }

    fn cause(&self) -> Cause {
        if self.hides_dropped { Cause::Dropped } else { Cause::Rewritten }
    }

    /// It does not check the lists that it shares with `valid`.
    pub(super) fn is_valid_after(&self, valid: &Zone, shape: Shape) -> bool {
        let are_valid = |leaves: &[Leaf]| {
            let is_inside = |leaf: &Leaf| shape.zone_of(leaf.first()).start == self.start;
            leaves.iter().all(|leaf| layer::is_valid(leaf.blocks(), shape) && is_inside(leaf))
                && leaves.is_sorted_by(|one, next| one.blocks().end <= next.blocks().start)
        };
        let offsets = self.buffer.0.iter().map(buffer::offset).chain([shape.zone_blocks]);
        self.start < layer::BLOCKS_MAX
            && (self.buffer.0.is(&valid.buffer.0) || offsets.is_sorted_by(|one, next| one < next))
            && (self.spill.is(&valid.spill) || are_valid(&self.spill))
            && (self.base.is(&valid.base) || are_valid(&self.base))
    }
}

/// Frees the pages of `leaves`, and merges the `newer` entries into theirs.
fn unpack_beneath<D: Disk>(
    context: &mut CheckpointContext<D>,
    marks: &mut Marks,
    leaves: &[Leaf],
    newer: &[Entry],
    cause: Cause,
) -> Result<Vec<Entry>, DiskError> {
    let (older, damaged) = pages::unpack(context, leaves, cause)?;
    marks.note_damage(context, damaged, newer);
    let free = |gone: Entry, _| context.data.free(gone.address, cause);
    Ok(pages::merge(older, newer, &Ranges::default(), free))
}
