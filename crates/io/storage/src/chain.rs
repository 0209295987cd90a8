//! Saves a large store's map incrementally, so that a checkpoint writes only what has changed.
//!
//! The map is what grows with the data: the leaves, the buffered entries and the allocation bitmaps.
//! A **chain** is a full copy of the map and each later checkpoint's changes, stored in two identical
//! files. A checkpoint records their length and checksum, so anything that a crash leaves beyond that
//! length is ignored.
//!
//! A chain that has grown too long gets a **successor** in the other pair of files. Each checkpoint
//! appends its changes to both, and a part of the map to the successor. No checkpoint refers to that
//! until it has the whole map, so a restart simply begins it again.

use serde::{Deserialize, Serialize};
use twinsite_cipher::{BlockKey, Xts};
use twinsite_protocol::types::extent::BLOCK;

use crate::checksum;
use crate::disk::{Disk, DiskError, FileId, Patience, STEP, salvage, try_read, write_in_steps};
use crate::error::OpenError;
use crate::store::{Refill, Root, SavedRoot, Space, StoreMap, Sweep};

/// A chain may grow by half of its initial length plus this many bytes.
const SLACK: u64 = 4 * BLOCK;

/// A successor gets this many times as much of the map as a checkpoint's changes take.
const SWEEP_FACTOR: usize = 8;

/// The successor of a damaged chain takes about this many checkpoints at most, however little they change.
const MENDING_CHECKPOINTS: usize = 64;

/// A start leaves the second copy of a longer chain to the scrub.
const CHECKED_TWICE_MAX: u64 = 64 << 20;

/// A checkpoint's reference to a chain: which pair of files, their length in bytes and their
/// checksum.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Chain {
    slot: bool,
    pub(crate) len: u64,
    sum: u64,
    /// The length in bytes at which a successor is begun. At twice that, it is written at once.
    limit: u64,
    #[serde(skip)]
    successor: Option<Successor>,
    /// Whether a scrub has found a copy bad, so that it needs a successor however short it is.
    #[serde(skip)]
    is_damaged: bool,
}

/// How far a scrub has read a chain.
#[derive(Clone, Copy, Default)]
pub(crate) struct ChainPosition {
    /// The chain as it was when the scrub began.
    goal: Option<Chain>,
    is_in_successor: bool,
    len: u64,
    sums: [u64; 2],
}

#[derive(Clone, Copy, Default)]
struct Successor {
    len: u64,
    sum: u64,
    next: Sweep,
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
        new: StoreMap,
    ) -> Result<Chain, DiskError> {
        let slot = last.is_some_and(|last| !last.slot);
        let Some(last) = last.filter(|last| last.len / 2 < last.limit) else {
            Chain::remove_all_but(disk, last.map(|last| Chain { successor: None, ..last }))?;
            let mut successor = Successor::default();
            loop {
                if let Some(whole) = successor.extend(disk, slot, Vec::new(), new, STEP)? {
                    return Ok(whole);
                }
            }
        };
        let changes = new.changes_since(old);
        let part = SWEEP_FACTOR * changes.len().max(old.shape().page_bytes());
        let part = part.max(usize::from(last.is_damaged) * last.len as usize / MENDING_CHECKPOINTS);
        let mut successor = last.successor;
        if successor.is_none() && (last.len >= last.limit || last.is_damaged) {
            Chain::remove_all_but(disk, Some(last))?;
            successor = Some(Successor::default());
        }
        if let Some(successor) = &mut successor {
            let changes = if last.successor.is_some() { changes.clone() } else { Vec::new() };
            if let Some(whole) = successor.extend(disk, slot, changes, new, part)? {
                return Ok(whole);
            }
        }
        let (len, sum) = append(disk, new.root, last.slot, (last.len, last.sum), changes)?;
        Ok(Chain { len, sum, successor, ..last })
    }

    /// Applies the chain to `root`. If a copy turns out bad, the next save starts a new chain.
    pub(crate) fn load(
        &mut self,
        disk: &mut impl Disk,
        root: &SavedRoot,
    ) -> Result<(Root, Space), OpenError> {
        use OpenError::{CorruptCheckpoints, NoCheckpoint, UnreadableCheckpoint};
        let ([first, second], len) = (files(self.slot), self.len as usize);
        let open = |more: Refill| root.clone().open_with(len, more);
        let good = match self.read(disk, first, None, |_| ())? {
            Ok(()) if self.len > CHECKED_TWICE_MAX => first,
            Ok(()) => self.read(disk, second, None, |_| ()).map(|_| first)?,
            Err(flaw) => match (flaw, self.read(disk, second, None, |_| ())?) {
                (_, Ok(())) => second,
                (Flaw::Corrupt, Err(Flaw::Corrupt)) => return Err(CorruptCheckpoints),
                (_, Err(_)) => return Err(UnreadableCheckpoint),
            },
        };
        // Only now is it decoded, since a rotten step could ask for any amount of memory.
        self.read(disk, good, root.keys.as_ref().map(|it| &it.chain), open)?
            .map_err(|_| UnreadableCheckpoint)?
            .ok_or(NoCheckpoint)
    }

    /// Passes a copy to `decode` a part at a time, so that it is never in memory as a whole. The result
    /// counts only if the copy then passes its checksum.
    fn read<T>(
        &mut self,
        disk: &mut impl Disk,
        file: FileId,
        key: Option<&BlockKey>,
        decode: impl FnOnce(Refill) -> T,
    ) -> Result<Result<T, Flaw>, DiskError> {
        let len = self.len.min(disk.size(file)?.unwrap_or(0));
        let (mut offset, mut sum, mut is_readable) = (0, 0, Ok(true));
        let (slot, mut cipher) = (self.slot, key.map(BlockKey::decryptor));
        let mut refill = |buffer: &mut Vec<u8>| {
            let had = buffer.len();
            let more = (len - offset).min(had.max(1).next_multiple_of(STEP) as u64);
            if more == 0 || !matches!(is_readable, Ok(true)) {
                return false;
            }
            buffer.resize(had + more as usize, 0);
            let lost = salvage(disk, file, offset, &mut buffer[had..], STEP, Patience::Normal);
            is_readable = lost.map(|lost| lost.is_empty());
            sum = checksum::extended(sum, &buffer[had..]);
            apply(&mut cipher, slot, offset, &mut buffer[had..]);
            offset += more;
            disk.prefetch(file, offset);
            true
        };
        let decoded = decode(&mut refill);
        while refill(&mut Vec::new()) {}
        let flaw = match is_readable? {
            true if (len, sum) == (self.len, self.sum) => return Ok(Ok(decoded)),
            true => Flaw::Corrupt,
            false => Flaw::Unreadable,
        };
        self.limit = 0;
        Ok(Err(flaw))
    }

    pub(crate) fn lengths(&self) -> [(FileId, u64); 2] {
        files(self.slot).map(|file| (file, self.len))
    }

    pub(crate) fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    /// Reads about `bytes` more of each copy, and then of the successor's. Returns `None` once there is a
    /// verdict, or another chain.
    pub(crate) fn scrub(
        &mut self,
        disk: &mut impl Disk,
        mut at: ChainPosition,
        bytes: u64,
    ) -> Result<Option<ChainPosition>, DiskError> {
        let goal = *at.goal.get_or_insert(*self);
        if (goal.slot, goal.limit) != (self.slot, self.limit) {
            return Ok(None);
        }
        let successor = goal.successor.filter(|it| it.len > 0);
        let (slot, len, sum, least_len) = match successor.filter(|_| at.is_in_successor) {
            Some(it) => (!goal.slot, it.len, it.sum, it.len),
            None => (goal.slot, goal.len, goal.sum, self.len),
        };
        let mut buffer = vec![0; bytes.next_multiple_of(BLOCK).min(len - at.len) as usize];
        for (file, sum) in files(slot).into_iter().zip(&mut at.sums) {
            disk.forget_cached(file);
            self.is_damaged |=
                disk.size(file)? < Some(least_len) || !try_read(disk, file, at.len, &mut buffer)?;
            *sum = checksum::extended(*sum, &buffer);
        }
        at.len += buffer.len() as u64;
        self.is_damaged |= at.len == len && at.sums != [sum; 2];
        if self.is_damaged {
            // Whatever has harmed one pair of files may have harmed the other, so the mending starts afresh.
            self.successor = None;
            return Ok(None);
        } else if at.len < len {
            return Ok(Some(at));
        }
        let next = ChainPosition { goal: at.goal, is_in_successor: true, ..Default::default() };
        Ok((successor.is_some() && !at.is_in_successor).then_some(next))
    }

    /// Cuts off what a checkpoint that never ended has appended.
    pub(crate) fn cut_files(&self, disk: &mut impl Disk) -> Result<(), DiskError> {
        files(self.slot).into_iter().try_for_each(|file| disk.shorten(file, self.len))
    }

    /// Has the next save start a new chain if this one is far longer than its map, as release 0.4 could
    /// leave it. Returns whether it is.
    pub(crate) fn end_if_bloated(&mut self, map_bytes_max: u64) -> bool {
        let is_bloated = self.len > 2 * map_bytes_max + STEP as u64;
        self.limit = if is_bloated { 0 } else { self.limit };
        is_bloated
    }

    /// Makes room for its own replacement, unless the first copy is bad.
    pub(crate) fn remove_second_copy(&mut self, disk: &mut impl Disk) -> Result<(), DiskError> {
        let [first, second] = files(self.slot);
        if self.read(disk, first, None, |_| ())?.is_ok() { disk.remove(second) } else { Ok(()) }
    }

    pub(crate) fn remove_all_but(
        disk: &mut impl Disk,
        kept: Option<Chain>,
    ) -> Result<(), DiskError> {
        let is_kept = |slot| kept.is_some_and(|it| it.slot == slot || it.successor.is_some());
        let slots = [false, true].into_iter().filter(|slot| !is_kept(*slot));
        slots.flat_map(files).try_for_each(|file| disk.remove(file))
    }
}

impl Successor {
    /// Appends `steps`, and about `part` bytes of `map`. Returns the chain if that completes it.
    fn extend(
        &mut self,
        disk: &mut impl Disk,
        slot: bool,
        mut steps: Vec<u8>,
        map: StoreMap,
        part: usize,
    ) -> Result<Option<Chain>, DiskError> {
        let next = map.sweep(self.next, &mut steps, part);
        let (len, sum) = append(disk, map.root, slot, (self.len, self.sum), steps)?;
        *self = Successor { len, sum, next: next.unwrap_or_default() };
        let limit = len + len / 2 + SLACK;
        let whole = Chain { slot, len, sum, limit, successor: None, is_damaged: false };
        Ok(next.is_none().then_some(whole))
    }
}

/// Appends to a pair of files, given their length and checksum, and returns the new ones.
fn append(
    disk: &mut impl Disk,
    root: &Root,
    slot: bool,
    (len, sum): (u64, u64),
    mut steps: Vec<u8>,
) -> Result<(u64, u64), DiskError> {
    // Pad to a whole block, so that the next append shares no physical sector with this one.
    steps.resize(steps.len().next_multiple_of(BLOCK as usize), 0);
    apply(&mut root.keys.as_ref().map(|it| it.chain.encryptor()), slot, len, &mut steps);
    files(slot).into_iter().try_for_each(|file| write_in_steps(disk, file, len, &steps))?;
    Ok((len + steps.len() as u64, checksum::extended(sum, &steps)))
}

/// Encrypts or decrypts the blocks at `offset`. The checksum is that of the ciphertext.
fn apply(cipher: &mut Option<Xts>, slot: bool, offset: u64, blocks: &mut [u8]) {
    let first = u128::from(slot) << 64 | u128::from(offset / BLOCK);
    cipher.iter_mut().for_each(|cipher| cipher.apply(first, BLOCK as usize, blocks));
}

fn files(slot: bool) -> [FileId; 2] {
    [0, 1].map(|copy| FileId::Map { slot, copy })
}
