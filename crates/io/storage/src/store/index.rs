//! The index of every layer, as a snapshot holds it.
//!
//! A layer is divided into [sections](Section) of bounded size. Successive snapshots share the
//! sections that did not change, so a checkpoint's work depends on its writes and not on how much
//! the store holds.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::allocator::Cause;
use super::edit::CheckpointContext;
use super::leaf::BLOCKS_MAX;
use super::pages::{self, Edits};
use super::section::Section;
use super::stacks::LayerId;
use crate::disk::{Disk, DiskError};
use crate::geometry::Shape;

/// A section's layer and first block. The section reaches to the layer's next one.
pub(super) type SectionId = (LayerId, u64);

/// An empty section has no entry.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Index(pub(super) BTreeMap<SectionId, Arc<Section>>);

impl Index {
    /// The section whose range holds `block`, if any.
    pub(super) fn section_at(&self, layer: LayerId, block: u64) -> Option<&Section> {
        let holder = self.0.range(..=(layer, block)).next_back().filter(|(id, _)| id.0 == layer);
        holder.map(|(_, section)| &**section)
    }

    /// The first block of the layer's first section that starts after `block`.
    pub(super) fn start_after(&self, layer: LayerId, block: u64) -> u64 {
        let next = self.0.range((layer, block + 1)..).next().filter(|(id, _)| id.0 == layer);
        next.map_or(BLOCKS_MAX, |(id, _)| id.1.min(BLOCKS_MAX))
    }

    pub(super) fn sections_of(&self, layer: LayerId) -> impl Iterator<Item = &Section> {
        self.0.range(all_of(layer)).map(|(_, section)| &**section)
    }

    /// Whether a layer holds anything but zeros.
    pub(super) fn has_content(&self, layer: LayerId) -> bool {
        self.sections_of(layer).any(Section::has_content)
    }

    pub(super) fn has_layer(&self, layer: LayerId) -> bool {
        self.sections_of(layer).next().is_some()
    }

    /// The number of entries in all the buffers.
    pub(super) fn buffered(&self) -> usize {
        self.0.values().map(|section| section.buffer.len()).sum()
    }

    /// Applies `edits` to a layer. The blocks that their entries replace are freed for `cause`.
    pub(super) fn edit<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
        layer: LayerId,
        edits: &Edits,
        cause: Cause,
    ) -> Result<(), DiskError> {
        let mut next = 0;
        while let Some(block) = edits.first_block_from(next) {
            let holder = self.0.range((layer, 0)..=(layer, block)).next_back();
            let blocks = holder.map_or(0, |(id, _)| id.1)..self.start_after(layer, block);
            let section = Arc::make_mut(self.0.entry((layer, blocks.start)).or_default());
            let (zeros, lost) = (edits.zeros.within(&blocks), edits.lost.within(&blocks));
            if !zeros.is_empty() || !lost.is_empty() {
                section.clear(context, zeros, lost)?;
            }
            if let entries @ [_, ..] = pages::within(&edits.entries, blocks.clone()) {
                section.add(context, entries, cause);
            }
            next = blocks.end;
        }
        Ok(())
    }

    /// Merges the buffers that have the most entries for each page, until [`Shape::merge_pages`]
    /// pages have been written and at most `limit` entries are left in all the buffers.
    pub(super) fn merge_buffers<D: Disk>(
        &mut self,
        context: &mut CheckpointContext<D>,
        limit: usize,
    ) -> Result<(), DiskError> {
        let shape = context.shape();
        let (mut buffered, mut written, mut split_off) = (self.buffered(), 0, Vec::new());
        let mut candidates: Vec<_> =
            self.0.iter_mut().filter(|it| !it.1.buffer.is_empty()).collect();
        candidates.sort_by_cached_key(|(_, section)| {
            Reverse(((section.buffer.len() as u64) << 16) / (section.pages.leaves.len() as u64 + 1))
        });
        for (&(layer, _), section) in candidates {
            if written >= shape.merge_pages && buffered <= limit {
                break;
            }
            buffered -= section.buffer.len();
            written += section.merge_cost(shape);
            let section = Arc::make_mut(section);
            section.merge(context)?;
            let parts = section.split(shape).into_iter();
            split_off.extend(parts.map(|(start, part)| ((layer, start), Arc::new(part))));
        }
        self.0.extend(split_off);
        Ok(())
    }

    pub(super) fn take_first(&mut self, layer: LayerId) -> Option<Section> {
        let (_, section) = self.0.extract_if(all_of(layer), |_, _| true).next()?;
        Some(Arc::unwrap_or_clone(section))
    }

    /// Gives the sections of `from` to `to`, which must have none. Returns how many leaves they have.
    pub(super) fn rename(&mut self, from: LayerId, to: LayerId) -> usize {
        let moved: Vec<_> = self.0.extract_if(all_of(from), |_, _| true).collect();
        let leaves = moved.iter().map(|(_, section)| section.pages.leaves.len()).sum();
        self.0.extend(moved.into_iter().map(|((_, start), section)| ((to, start), section)));
        leaves
    }

    pub(super) fn forget_zeros(&mut self, layer: LayerId) {
        for (_, section) in self.0.range_mut(all_of(layer)) {
            if !section.pages.zeros.is_empty() {
                Arc::make_mut(&mut Arc::make_mut(section).pages).zeros = Default::default();
            }
        }
    }

    pub(super) fn is_valid(&self, shape: Shape) -> bool {
        self.0.iter().all(|(&(layer, start), section)| {
            start < BLOCKS_MAX
                && start.is_multiple_of(shape.zone_blocks)
                && section.is_valid(start..self.start_after(layer, start), shape)
        })
    }
}

fn all_of(layer: LayerId) -> RangeInclusive<SectionId> {
    (layer, 0)..=(layer, u64::MAX)
}
