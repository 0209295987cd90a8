//! A small file that says how far the journal has been durable.
//!
//! Within the journal, the only evidence that a batch was durable lies directly after it, so one
//! fault can take both. This file is written after each batch is durable and before that is
//! reported. It is therefore never ahead of the journal, and a journal that ends before it has lost
//! records. To keep a batch to one sync, the file is synced only when the journal is sealed. After a
//! power loss it may be behind, and it may also be missing or damaged. It then proves less.

use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::ids::Lsn;

use super::format::Incarnation;
use crate::disk::{Disk, DiskError, FileId, Patience, salvage};

const LEN: usize = 16;

/// Creates the file at the start of an incarnation, so that no later write to it needs space.
pub(super) fn create(
    disk: &mut impl Disk,
    incarnation: &Incarnation,
    last: Lsn,
) -> Result<(), DiskError> {
    write(disk, incarnation, last)?;
    disk.sync(FileId::JournalEnd)?;
    disk.sync_folder()
}

pub(super) fn write(
    disk: &mut impl Disk,
    incarnation: &Incarnation,
    last: Lsn,
) -> Result<(), DiskError> {
    // A shorter write would have to read the block first if it had left the cache, and could fail.
    let mut block = [0; BLOCK as usize];
    block[..LEN].copy_from_slice(encode(incarnation, last).as_flattened());
    disk.write_at(FileId::JournalEnd, 0, &block)
}

/// The last record that this incarnation is known to have made durable, if the file names one.
pub(super) fn read(
    disk: &mut impl Disk,
    incarnation: &Incarnation,
) -> Result<Option<Lsn>, DiskError> {
    let mut words = [[0; 8]; 2];
    salvage(disk, FileId::JournalEnd, 0, words.as_flattened_mut(), LEN, Patience::Normal)?;
    let last = Lsn(u64::from_le_bytes(words[0]));
    Ok((encode(incarnation, last) == words).then_some(last))
}

/// The checksum depends on the salt, so the file of another incarnation fails it.
fn encode(incarnation: &Incarnation, last: Lsn) -> [[u8; 8]; 2] {
    [last.0, incarnation.checksum(&last.0.to_le_bytes())].map(u64::to_le_bytes)
}
