//! The start of the journal's file, which says what the folder's other files should hold.
//!
//! No file can show by itself that it has been rolled back. So the journal names the current
//! checkpoint, and recovery compares the two. If no copy of the checkpoint is one that the journal
//! names, either the journal or both copies are old, and records may be missing.
//!
//! The superblock has three slots, each in a block of its own with its own checksum. Recovery needs
//! only one of the first two, unless a crash came in the middle of a checkpoint.

use super::format::{Cursor, Incarnation, ReplayPoint};
use crate::checksum;
use crate::disk::{DIRECT_ALIGN, Disk, DiskError, FileId, Patience, salvage, try_read};

const SLOT_LEN: usize = DIRECT_ALIGN;
pub(super) const SUPERBLOCK_LEN: u64 = 3 * SLOT_LEN as u64;

#[derive(Clone, Copy)]
enum Slot {
    /// Identifies a checkpoint, and is written before either of its copies.
    Begun,
    /// Identifies a checkpoint, and is written once both of its copies are in place.
    Completed,
    /// The length of the spill file, written after each batch that goes there.
    Spilled,
}

/// What a slot holds: an incarnation's salt, and a checkpoint's sequence number or a length in
/// bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct SlotValue {
    pub(super) salt: u64,
    pub(super) count: u64,
}

/// The slots as recovery found them. One that is empty, damaged or unreadable is `None`.
pub(crate) struct Superblock([Option<SlotValue>; 3]);

impl Superblock {
    pub(crate) fn read(disk: &mut impl Disk) -> Result<Superblock, DiskError> {
        let mut bytes = vec![0; SUPERBLOCK_LEN as usize];
        salvage(disk, FileId::Ring, 0, &mut bytes, SLOT_LEN, Patience::Normal)?;
        let slots = [Slot::Begun, Slot::Completed, Slot::Spilled];
        Ok(Superblock(slots.map(|slot| slot.decode(&bytes[slot.offset()..]))))
    }

    /// Whether it can be read, and names no checkpoint at all. Slots are written one at a time, so
    /// another thread may be writing.
    pub(crate) fn is_wiped(disk: &mut impl Disk) -> Result<bool, DiskError> {
        let mut bytes = vec![0; Slot::Spilled.offset()];
        Ok(try_read(disk, FileId::Ring, 0, &mut bytes)?
            && [Slot::Begun, Slot::Completed]
                .iter()
                .all(|it| it.decode(&bytes[it.offset()..]).is_none()))
    }

    /// Whether the superblock names this checkpoint, in which case the two are equally current.
    pub(crate) fn names(&self, point: &ReplayPoint) -> bool {
        [Slot::Begun, Slot::Completed]
            .iter()
            .any(|it| self.0[*it as usize] == Some(point.slot_value()))
    }

    /// Whether this checkpoint follows the last that the journal knows of. The journal is then old.
    pub(crate) fn precedes(&self, point: &ReplayPoint) -> bool {
        self.0[Slot::Begun as usize].is_some_and(|begun| point.follows(begun))
    }

    /// How many bytes an incarnation is known to have made durable in the spill file.
    pub(super) fn spilled(&self, incarnation: &Incarnation) -> u64 {
        let slot_value =
            self.0[Slot::Spilled as usize].filter(|slot_value| slot_value.salt == incarnation.salt);
        slot_value.map_or(0, |slot_value| slot_value.count)
    }

    pub(crate) fn record_begun(disk: &mut impl Disk, point: &ReplayPoint) -> Result<(), DiskError> {
        Slot::Begun.write(disk, point.slot_value())
    }

    pub(crate) fn record_completed(
        disk: &mut impl Disk,
        point: &ReplayPoint,
    ) -> Result<(), DiskError> {
        Slot::Completed.write(disk, point.slot_value())
    }

    pub(super) fn record_spill(
        disk: &mut impl Disk,
        incarnation: &Incarnation,
        end: Cursor,
    ) -> Result<(), DiskError> {
        Slot::Spilled.write(disk, SlotValue { salt: incarnation.salt, count: end.spill })
    }

    /// Clears both checkpoint slots, so that every recovery reports damage until a new checkpoint
    /// has been saved.
    pub(crate) fn erase(disk: &mut impl Disk) -> Result<(), DiskError> {
        disk.write_at(FileId::Ring, 0, &[0; Slot::Spilled.offset()])?;
        disk.sync(FileId::Ring)
    }
}

impl Slot {
    const fn offset(self) -> usize {
        self as usize * SLOT_LEN
    }

    /// Writes and syncs the slot. The value lies within one sector, so a power loss leaves either
    /// the old value or the new.
    fn write(self, disk: &mut impl Disk, slot_value: SlotValue) -> Result<(), DiskError> {
        let (mut block, encoded) = ([0; SLOT_LEN], self.encode(slot_value));
        block[..size_of_val(&encoded)].copy_from_slice(encoded.as_flattened());
        disk.write_at(FileId::Ring, self.offset() as u64, &block)?;
        disk.sync(FileId::Ring)
    }

    /// The checksum depends on the slot, in case a write lands in the wrong one.
    fn encode(self, SlotValue { salt, count }: SlotValue) -> [[u8; 8]; 3] {
        let [salt, count] = [salt, count].map(u64::to_le_bytes);
        [salt, count, checksum::of_bytes(self as u64, [salt, count].as_flattened()).to_le_bytes()]
    }

    fn decode(self, bytes: &[u8]) -> Option<SlotValue> {
        let words: &[[u8; 8]; 3] = bytes.as_chunks().0.first_chunk()?;
        let [salt, count, _] = words.map(u64::from_le_bytes);
        Some(SlotValue { salt, count }).filter(|slot_value| self.encode(*slot_value) == *words)
    }
}
