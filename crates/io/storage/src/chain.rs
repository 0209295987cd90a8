//! Saves a large store's map incrementally, so that a checkpoint writes only what has changed.
//!
//! The map is the part of a [`Root`] that grows with the data: its index leaves and allocation
//! bitmaps. A **chain** is a full copy of the map followed by each later checkpoint's changes,
//! stored in two identical files. A checkpoint records their length and checksum, so anything that
//! a crash leaves beyond that length is ignored. A chain that has grown too long is replaced by a
//! new full copy in the other pair of files.

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::extent::BLOCK;

use crate::checksum;
use crate::disk::{Disk, DiskError, FileId, STEP, read_in_steps, write_in_steps};
use crate::error::OpenError;
use crate::store::Root;

/// A chain may grow by half of its initial length plus this many bytes.
const SLACK: u64 = 4 * BLOCK;

/// A checkpoint's reference to a chain: which pair of files, their length in bytes and their
/// checksum.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Chain {
    slot: bool,
    pub(crate) len: u64,
    sum: u64,
    /// The length in bytes at which the next save starts a new chain.
    limit: u64,
}

/// Why a copy of a chain cannot be used.
enum Flaw {
    Corrupt,
    Unreadable,
}

impl Chain {
    /// Writes and syncs the map of `new`. The caller must sync the folder, in case files were
    /// created. `last` is the chain that holds the map of `old`, and remains valid.
    pub(crate) fn save(
        disk: &mut impl Disk,
        last: Option<Chain>,
        old: &Root,
        new: &Root,
    ) -> Result<Chain, DiskError> {
        if let Some(chain) = last.filter(|chain| chain.len < chain.limit) {
            return chain.append(disk, old, new);
        }
        Chain::remove_all_but(disk, last)?;
        let slot = last.is_some_and(|last| !last.slot);
        let empty = Chain { slot, len: 0, sum: 0, limit: 0 };
        let chain = empty.append(disk, &new.without_map(), new)?;
        Ok(Chain { limit: chain.len + chain.len / 2 + SLACK, ..chain })
    }

    /// Returns the chain's encoded steps. If one copy is bad, the next save starts a new chain.
    pub(crate) fn load(&mut self, disk: &mut impl Disk) -> Result<Vec<u8>, OpenError> {
        use OpenError::{CorruptCheckpoints, UnreadableCheckpoint};
        let [first, second] = files(self.slot);
        // Only one copy is in memory at a time.
        let second_verdict = self.read(disk, second)?.map(drop);
        match (self.read(disk, first)?, second_verdict) {
            (Ok(steps), _) => Ok(steps),
            (Err(_), Ok(())) => self.read(disk, second)?.map_err(|_| UnreadableCheckpoint),
            (Err(Flaw::Corrupt), Err(Flaw::Corrupt)) => Err(CorruptCheckpoints),
            (Err(_), Err(_)) => Err(UnreadableCheckpoint),
        }
    }

    fn read(
        &mut self,
        disk: &mut impl Disk,
        file: FileId,
    ) -> Result<Result<Vec<u8>, Flaw>, DiskError> {
        let len = self.len.min(disk.size(file)?.unwrap_or(0));
        let flaw = match read_in_steps(disk, file, len)? {
            Some(steps) if len == self.len && checksum::extended(0, &steps) == self.sum => {
                return Ok(Ok(steps));
            }
            Some(_) => Flaw::Corrupt,
            None => Flaw::Unreadable,
        };
        self.limit = 0;
        Ok(Err(flaw))
    }

    pub(crate) fn remove_all_but(
        disk: &mut impl Disk,
        kept: Option<Chain>,
    ) -> Result<(), DiskError> {
        let slots = [false, true].into_iter().filter(|slot| kept.is_none_or(|it| it.slot != *slot));
        slots.flat_map(files).try_for_each(|file| disk.remove(file))
    }

    /// Appends the steps from `old` to `new`. They can be as large as the whole map, so they are
    /// written while they are generated.
    fn append(self, disk: &mut impl Disk, old: &Root, new: &Root) -> Result<Chain, DiskError> {
        let (mut chain, mut steps) = (Ok(self), Vec::new());
        new.steps_from(old, |step| {
            let Ok(so_far) = chain else { return };
            steps.extend_from_slice(step);
            if steps.len() >= STEP {
                chain = so_far.write(disk, &steps[..STEP]);
                steps.drain(..STEP);
            }
        });
        // Pad to a whole block, so that the next append shares no physical sector with this one.
        steps.resize(steps.len().next_multiple_of(BLOCK as usize), 0);
        chain?.write(disk, &steps)
    }

    fn write(self, disk: &mut impl Disk, steps: &[u8]) -> Result<Chain, DiskError> {
        for file in files(self.slot) {
            write_in_steps(disk, file, self.len, steps)?;
        }
        let (len, sum) = (self.len + steps.len() as u64, checksum::extended(self.sum, steps));
        Ok(Chain { len, sum, ..self })
    }
}

fn files(slot: bool) -> [FileId; 2] {
    [0, 1].map(|copy| FileId::Map { slot, copy })
}
