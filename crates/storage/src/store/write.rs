//! Writing to an image or to a staged layer. The map changes only after the disk has.

use std::ops::Range;

use twinsite_protocol::extent::{BLOCK, Content, Extent, Piece};
use twinsite_protocol::ids::{GroupId, VolumeId};

use super::Store;
use super::files::{Files, Source};
use super::layer::Fragment;
use super::mask::Mask;
use super::slots::Slot;
use crate::disk::{Disk, DiskError};

static ZEROS: [u8; BLOCK as usize] = [0; BLOCK as usize];

/// Part of a write that lies within one span.
#[derive(Clone, Copy)]
struct Part<'a> {
    volume: VolumeId,
    span: u64,
    extent: Extent,
    source: Source<'a>,
}

impl Store {
    pub(super) fn write(
        &mut self,
        disk: &mut impl Disk,
        volume: VolumeId,
        piece: &Piece,
    ) -> Result<(), DiskError> {
        let (parts, zeros) = split(self.files, volume, piece);
        for part in parts {
            self.fold(disk, volume, part.span)?;
            self.write_part(disk, part, matches!(piece.content, Content::Zero(_)))?;
        }
        let mut from = zeros.start;
        while let Some(span) = self.next_span_within(volume, from..zeros.end) {
            self.fold(disk, volume, span)?;
            self.erase(disk, volume, span, self.files.mask(span, &zeros))?;
            from = self.files.blocks_of(span).end;
        }
        Ok(())
    }

    pub(super) fn next_span_within(&self, volume: VolumeId, blocks: Range<u64>) -> Option<u64> {
        if blocks.is_empty() {
            return None;
        }
        let span = self.map.next_span(volume, blocks.start / self.files.span_blocks)?;
        (self.files.blocks_of(span).start < blocks.end).then_some(span)
    }

    /// Blocks stay in the slot that has them. New ones join the span's first slot.
    fn write_part(
        &mut self,
        disk: &mut impl Disk,
        part: Part,
        is_zero: bool,
    ) -> Result<(), DiskError> {
        let fragments = self.map.image(part.volume, part.span);
        let mut new = self.files.mask(part.span, &part.extent.blocks());
        for held in fragments {
            part.write(disk, self.files, held.slot, new & held.blocks)?;
            new = new - held.blocks;
        }
        if new.is_empty() || is_zero {
            return Ok(());
        }
        let slot = fragments.first().map_or_else(|| self.slots.next(), |held| held.slot);
        part.pad(disk, self.files, slot, new)?;
        part.write(disk, self.files, slot, new)?;
        self.slots.take(slot);
        let image = self.map.images.entry(part.volume).or_default();
        image.add(Fragment { span: part.span, slot, blocks: new });
        Ok(())
    }

    /// Makes zeros of some blocks of a folded span, and gives their space back.
    pub(super) fn erase(
        &mut self,
        disk: &mut impl Disk,
        volume: VolumeId,
        span: u64,
        blocks: Mask,
    ) -> Result<(), DiskError> {
        let Some(image) = self.map.images.get_mut(&volume) else { return Ok(()) };
        let losses = image.remove(span, blocks);
        if image.is_empty() {
            self.map.images.remove(&volume);
        }
        for loss in losses {
            let mut unused = loss.lost.blocks;
            if loss.emptied {
                self.slots.retire(loss.lost.slot);
                unused = Mask::of(0..self.files.span_blocks);
            }
            self.files.punch_blocks(disk, loss.lost.slot, unused)?;
        }
        Ok(())
    }

    pub(super) fn stage(
        &mut self,
        disk: &mut impl Disk,
        group: GroupId,
        volume: VolumeId,
        piece: &Piece,
    ) -> Result<(), DiskError> {
        let (files, slots) = (self.files, &mut self.slots);
        let overlay = self.map.staged.entry(group).or_default().entry(volume).or_default();
        let (parts, zeros) = split(files, volume, piece);
        for part in parts {
            let fresh = overlay.layer.get(part.span).iter().find(|held| slots.is_fresh(held.slot));
            let (slot, had) = fresh.map_or((slots.next(), Mask::default()), |f| (f.slot, f.blocks));
            let blocks = files.mask(part.span, &part.extent.blocks());
            let new = blocks - had;
            part.pad(disk, files, slot, new)?;
            part.write(disk, files, slot, blocks)?;
            slots.take_fresh(slot);
            let losses = overlay.layer.remove(part.span, new);
            losses.iter().filter(|loss| loss.emptied).for_each(|loss| slots.retire(loss.lost.slot));
            overlay.layer.add(Fragment { span: part.span, slot, blocks: new });
        }
        if zeros.is_empty() {
            return Ok(());
        }
        let mut spans = zeros.start / files.span_blocks..zeros.end.div_ceil(files.span_blocks);
        while let Some(span) = overlay.layer.next_span(spans.start).filter(|s| spans.contains(s)) {
            let losses = overlay.layer.remove(span, files.mask(span, &zeros));
            losses.iter().filter(|loss| loss.emptied).for_each(|loss| slots.retire(loss.lost.slot));
            spans.start = span + 1;
        }
        overlay.zeros.insert(zeros);
        Ok(())
    }
}

impl Part<'_> {
    /// Writes as much of the part as falls in `blocks`.
    fn write(
        &self,
        disk: &mut impl Disk,
        files: Files,
        slot: Slot,
        blocks: Mask,
    ) -> Result<(), DiskError> {
        files.runs(self.span, blocks).try_for_each(|run| {
            let Part { extent, source, .. } = self.clip(run.start * BLOCK..run.end * BLOCK);
            files.write(disk, self.volume, slot, extent, source)
        })
    }

    /// Writes zeros to the rest of those `new` blocks that the part covers only partly.
    fn pad(
        &self,
        disk: &mut impl Disk,
        files: Files,
        slot: Slot,
        new: Mask,
    ) -> Result<(), DiskError> {
        let (start, end) = (self.extent.offset, self.extent.end());
        for gap in [start - start % BLOCK..start, end..end.next_multiple_of(BLOCK)] {
            if !gap.is_empty() && new.contains(gap.start / BLOCK % files.span_blocks) {
                let extent = Extent { offset: gap.start, len: gap.end - gap.start };
                let zeros = Source::Data(&ZEROS[..extent.len as usize]);
                files.write(disk, self.volume, slot, extent, zeros)?;
            }
        }
        Ok(())
    }

    fn clip(self, bytes: Range<u64>) -> Self {
        let offset = bytes.start.max(self.extent.offset);
        let len = bytes.end.min(self.extent.end()) - offset;
        let source = match self.source {
            Source::Data(data) => {
                Source::Data(&data[(offset - self.extent.offset) as usize..][..len as usize])
            }
            Source::Lost => Source::Lost,
        };
        Part { extent: Extent { offset, len }, source, ..self }
    }
}

/// Splits a piece into what has to be written, and the whole blocks that become zeros.
fn split(files: Files, volume: VolumeId, piece: &Piece) -> (Vec<Part<'_>>, Range<u64>) {
    let (extent, span_len) = (piece.extent(), files.span_len());
    let (start, end) = (extent.offset, extent.end());
    let source = match &piece.content {
        _ if extent.len == 0 => return (Vec::new(), 0..0),
        Content::Data(data) => Source::Data(data),
        Content::Lost(_) => Source::Lost,
        Content::Zero(_) => {
            let head_end = start.next_multiple_of(BLOCK).min(end);
            let tail_start = (end - end % BLOCK).max(head_end);
            let edges = [start..head_end, tail_start..end].into_iter();
            let parts = edges.filter(|edge| !edge.is_empty()).map(|edge| {
                let extent = Extent { offset: edge.start, len: edge.end - edge.start };
                let source = Source::Data(&ZEROS[..extent.len as usize]);
                Part { volume, span: edge.start / span_len, extent, source }
            });
            return (parts.collect(), head_end / BLOCK..tail_start / BLOCK);
        }
    };
    let parts = (start / span_len..end.div_ceil(span_len)).map(|span| {
        Part { volume, span, extent, source }.clip(span * span_len..(span + 1) * span_len)
    });
    (parts.collect(), 0..0)
}
