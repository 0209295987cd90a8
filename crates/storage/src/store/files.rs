//! Slots on disk: their sectors in a data file, and a checksum for each in a file beside it.
//!
//! A sector is written without reading anything, so repeating a write repairs it even if a crash
//! kept only its data or only its checksum.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinsite_protocol::extent::{BLOCK, Content, Extent, Piece, SECTOR};
use twinsite_protocol::ids::VolumeId;

use super::mask::Mask;
use super::slots::Slot;
use crate::checksum::{self, POISON};
use crate::disk::{Disk, DiskError, FileId, salvage};
use crate::ranges::Ranges;

const SUM_LEN: u64 = 4;

/// The bytes of data for each byte of checksum.
const DATA_PER_SUM: u64 = SECTOR / SUM_LEN;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Files {
    pub(super) span_blocks: u64,
    pub(super) slots_per_file: u64,
}

/// What to write.
#[derive(Clone, Copy)]
pub(super) enum Source<'a> {
    Data(&'a [u8]),
    Lost,
}

impl Files {
    pub(super) fn span_len(self) -> u64 {
        self.span_blocks * BLOCK
    }

    /// The blocks of the volume that a span covers.
    pub(super) fn blocks_of(self, span: u64) -> Range<u64> {
        span * self.span_blocks..(span + 1) * self.span_blocks
    }

    /// Those of the volume's `blocks` that are in `span`.
    pub(super) fn mask(self, span: u64, blocks: &Range<u64>) -> Mask {
        let within =
            |block: u64| block.saturating_sub(span * self.span_blocks).min(self.span_blocks);
        Mask::of(within(blocks.start)..within(blocks.end))
    }

    /// The runs of a mask, as blocks of the volume.
    pub(super) fn runs(self, span: u64, mask: Mask) -> impl Iterator<Item = Range<u64>> {
        let base = span * self.span_blocks;
        mask.runs().map(move |run| base + run.start..base + run.end)
    }

    /// `extent` lies within one span.
    pub(super) fn write(
        self,
        disk: &mut impl Disk,
        volume: VolumeId,
        slot: Slot,
        extent: Extent,
        source: Source,
    ) -> Result<(), DiskError> {
        let (file, position) = self.locate(slot, extent.offset);
        let sums: Vec<[u8; SUM_LEN as usize]> = match source {
            Source::Lost => vec![POISON.to_le_bytes(); (extent.len / SECTOR) as usize],
            Source::Data(data) => {
                disk.write_at(FileId::Data(file), position, data)?;
                sums_of(volume, extent.offset, data).map(u32::to_le_bytes).collect()
            }
        };
        disk.write_at(FileId::Sums(file), position / DATA_PER_SUM, sums.as_flattened())
    }

    /// `extent` lies within one span, and every sector of it has been written.
    pub(super) fn read(
        self,
        disk: &mut impl Disk,
        volume: VolumeId,
        slot: Slot,
        extent: Extent,
    ) -> Result<Vec<Piece>, DiskError> {
        let (file, position) = self.locate(slot, extent.offset);
        let mut sums = vec![[0; SUM_LEN as usize]; (extent.len / SECTOR) as usize];
        let (at, unit) = (position / DATA_PER_SUM, SUM_LEN as usize);
        salvage(disk, FileId::Sums(file), at, sums.as_flattened_mut(), unit, |_| ())?;
        let mut data = vec![0; extent.len as usize];
        let poison = |sector: usize| sums[sector] = POISON.to_le_bytes();
        salvage(disk, FileId::Data(file), position, &mut data, SECTOR as usize, poison)?;

        let actual = sums_of(volume, extent.offset, &data);
        let intact: Vec<bool> = actual.zip(sums).map(|(a, b)| a == u32::from_le_bytes(b)).collect();
        let (mut data, mut offset) = (Bytes::from(data), extent.offset);
        let pieces = intact.chunk_by(|a, b| a == b).map(|run| {
            let len = run.len() as u64 * SECTOR;
            let bytes = data.split_to(len as usize);
            offset += len;
            let content = if run[0] { Content::Data(bytes) } else { Content::Lost(len) };
            Piece { offset: offset - len, content }
        });
        Ok(pieces.collect())
    }

    /// Gives back the space of some blocks of a slot. Their checksums are too small to matter.
    pub(super) fn punch_blocks(
        self,
        disk: &mut impl Disk,
        slot: Slot,
        blocks: Mask,
    ) -> Result<(), DiskError> {
        blocks.runs().map(Extent::of_blocks).try_for_each(|extent| {
            let (file, position) = self.locate(slot, extent.offset);
            disk.punch(FileId::Data(file), position, extent.len)
        })
    }

    /// Gives back the space of whole slots, as far as `end`.
    pub(super) fn punch_slots(
        self,
        disk: &mut impl Disk,
        slots: &Ranges,
        end: u64,
    ) -> Result<(), DiskError> {
        for mut run in slots.iter().map(|run| run.start..run.end.min(end)) {
            while !run.is_empty() {
                let (file, position) = self.locate(Slot(run.start), 0);
                let stop = run.end.min((run.start + 1).next_multiple_of(self.slots_per_file));
                let len = (stop - run.start) * self.span_len();
                disk.punch(FileId::Data(file), position, len)?;
                disk.punch(FileId::Sums(file), position / DATA_PER_SUM, len / DATA_PER_SUM)?;
                run.start = stop;
            }
        }
        Ok(())
    }

    /// One past the last slot that the data files reach.
    pub(super) fn end_on_disk(self, disk: &mut impl Disk) -> Result<u64, DiskError> {
        let (mut file, mut end) = (0, 0);
        while let Some(len) = disk.size(FileId::Data(file))? {
            end = u64::from(file) * self.slots_per_file + len.div_ceil(self.span_len());
            file += 1;
        }
        Ok(end)
    }

    /// Syncs the slots below `end`.
    pub(super) fn sync(self, disk: &mut impl Disk, end: u64) -> Result<(), DiskError> {
        let numbers = 0..end.div_ceil(self.slots_per_file) as u32;
        let files: Vec<_> = numbers.flat_map(|n| [FileId::Data(n), FileId::Sums(n)]).collect();
        disk.sync_all(&files)
    }

    /// The data file, and the position in it, at which `slot` keeps the volume's byte `offset`.
    fn locate(self, Slot(slot): Slot, offset: u64) -> (u32, u64) {
        let position = slot % self.slots_per_file * self.span_len() + offset % self.span_len();
        ((slot / self.slots_per_file) as u32, position)
    }
}

fn sums_of(volume: VolumeId, offset: u64, data: &[u8]) -> impl Iterator<Item = u32> {
    let sectors = data.chunks(SECTOR as usize).zip((offset..).step_by(SECTOR as usize));
    sectors.map(move |(sector, offset)| checksum::of_sector(volume, offset, sector))
}
