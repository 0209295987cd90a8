//! A small file that says how far the journal has been durable.
//!
//! Within the journal, the only evidence that a batch was durable lies directly after it, so one
//! fault can take both. This file is written after each batch is durable and before that is
//! reported. It is therefore never ahead of the journal, and a journal that ends before it has lost
//! records. To keep a batch to one sync, the file is synced only when the journal is sealed. After a
//! power loss it may be behind, and it may also be missing or damaged. It then proves less.
//!
//! It also names the last record that left one of the node's copies as the only member of its shard.
//! That is synced at once, because a recovery that stops before the record must still know of it.

use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::ids::Lsn;

use super::format::Incarnation;
use crate::disk::{Disk, DiskError, FileId, Patience, salvage};

const LEN: usize = 24;

#[derive(Clone, Copy)]
pub(super) struct End {
    /// The last record that is known to have been durable.
    pub(super) last: Lsn,
    /// The last record of this incarnation that left a copy alone, or 0. It may come after `last`.
    pub(super) left_alone: Lsn,
}

/// Creates the file at the start of an incarnation, so that no later write to it needs space.
pub(super) fn create(
    disk: &mut impl Disk,
    incarnation: &Incarnation,
    last: Lsn,
) -> Result<(), DiskError> {
    write(disk, incarnation, End { last, left_alone: Lsn(0) })?;
    disk.sync(FileId::JournalEnd)?;
    disk.sync_folder()
}

pub(super) fn write(
    disk: &mut impl Disk,
    incarnation: &Incarnation,
    end: End,
) -> Result<(), DiskError> {
    // A shorter write would have to read the block first if it had left the cache, and could fail.
    let mut block = [0; BLOCK as usize];
    block[..LEN].copy_from_slice(encode(incarnation, end).as_flattened());
    disk.write_at(FileId::JournalEnd, 0, &block)
}

/// What the file says, if it is intact and belongs to this incarnation.
pub(super) fn read(
    disk: &mut impl Disk,
    incarnation: &Incarnation,
) -> Result<Option<End>, DiskError> {
    let mut words = [[0; 8]; 3];
    salvage(disk, FileId::JournalEnd, 0, words.as_flattened_mut(), LEN, Patience::Normal)?;
    let [last, left_alone, _] = words.map(|word| Lsn(u64::from_le_bytes(word)));
    let end = End { last, left_alone };
    Ok((encode(incarnation, end) == words).then_some(end))
}

/// The checksum depends on the salt, so the file of another incarnation fails it.
fn encode(incarnation: &Incarnation, end: End) -> [[u8; 8]; 3] {
    let fields = [end.last.0, end.left_alone.0].map(u64::to_le_bytes);
    [fields[0], fields[1], incarnation.checksum(fields.as_flattened()).to_le_bytes()]
}
