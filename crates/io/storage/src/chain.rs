//! Saves a large store's map incrementally, so that no checkpoint writes the whole of it.
//!
//! The [`Map`] is the part of a checkpoint that grows with the data. A **chain** is a log of
//! [`Steps`], to which each checkpoint appends its changes. When the log has grown too long, a new
//! one is begun in the other slot, and each checkpoint adds a part of a [`Sweep`] to it as well. Once
//! the sweep has finished, the old log is deleted.
//!
//! Each log is stored in two identical files. A checkpoint records their length and checksum, so
//! anything that a crash leaves beyond that length is ignored.

use serde::{Deserialize, Serialize};
use twinsite_protocol::mutants::{self, Mutant};
use twinsite_protocol::types::extent::BLOCK;

use crate::checksum;
use crate::disk::{Disk, DiskError, FileId, read_in_steps, write_in_steps};
use crate::store::{Map, Snapshot, Steps, Sweep};

/// A log may grow by half of the length at which its sweep finished, plus this many bytes.
const SLACK: u64 = 4 * BLOCK;

/// During a sweep, a checkpoint appends this many times as much as its own changes take.
const SWEEP_FACTOR: usize = 4;

/// A checkpoint's reference to the files that hold its map.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Chain {
    current: Log,
    state: State,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum State {
    /// The current log holds the whole map. A sweep begins once it is `limit` bytes long.
    Whole { limit: u64 },
    /// The current log continues `previous`, which holds the whole map as it was.
    Sweeping { previous: Log, next: Sweep },
}

/// A pair of files, with their length in bytes and their checksum.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Log {
    slot: bool,
    len: u64,
    sum: u64,
}

impl Chain {
    /// Writes and syncs what is needed of `map`. The caller must sync the folder, in case files were
    /// created. `last` is the chain that holds the map of `old`, and remains valid.
    pub(crate) fn save(
        disk: &mut impl Disk,
        last: Option<Chain>,
        old: &Snapshot,
        map: Map,
    ) -> Result<Chain, DiskError> {
        let Some(Chain { current, state }) = last else {
            // The old map was small, so this one is little larger than one checkpoint's changes.
            let mut steps = Steps::default();
            map.sweep(Sweep::default(), &mut steps, usize::MAX);
            return Ok(Chain::whole(Log::create(disk, false)?.append(disk, steps)?));
        };
        let mut steps = map.changes_since(old);
        let (previous, current, next) = match state {
            State::Whole { limit } if current.len < limit => {
                return Ok(Chain { current: current.append(disk, steps)?, state });
            }
            State::Whole { .. } => (current, Log::create(disk, !current.slot)?, Sweep::default()),
            State::Sweeping { previous, next } => (previous, current, next),
        };
        let len = SWEEP_FACTOR * steps.0.len();
        let next = map.sweep(next, &mut steps, len);
        let current = current.append(disk, steps)?;
        Ok(match next.filter(|_| !mutants::active(Mutant::DropMapEarly)) {
            Some(next) => Chain { current, state: State::Sweeping { previous, next } },
            None => Chain::whole(current),
        })
    }

    /// Returns the chain's encoded steps, or `None` if both copies of a log are damaged. If one is
    /// damaged, it is replaced by the other.
    pub(crate) fn load(&self, disk: &mut impl Disk) -> Result<Option<Vec<u8>>, DiskError> {
        let mut all = Vec::new();
        for log in self.logs() {
            match log.load(disk)? {
                Some(steps) if all.is_empty() => all = steps,
                Some(steps) => all.extend(steps),
                None => return Ok(None),
            }
        }
        Ok(Some(all))
    }

    pub(crate) fn remove_all_but(
        disk: &mut impl Disk,
        kept: Option<Chain>,
    ) -> Result<(), DiskError> {
        let is_kept = |slot| kept.iter().flat_map(Chain::logs).any(|log| log.slot == slot);
        let slots = [false, true].into_iter().filter(|slot| !is_kept(*slot));
        slots.flat_map(files).try_for_each(|file| disk.remove(file))
    }

    fn whole(current: Log) -> Chain {
        Chain { current, state: State::Whole { limit: current.len + current.len / 2 + SLACK } }
    }

    /// The logs, the older first.
    fn logs(&self) -> impl Iterator<Item = Log> {
        let previous = match self.state {
            State::Whole { .. } => None,
            State::Sweeping { previous, .. } => Some(previous),
        };
        previous.into_iter().chain([self.current])
    }
}

impl Log {
    fn create(disk: &mut impl Disk, slot: bool) -> Result<Log, DiskError> {
        files(slot).into_iter().try_for_each(|file| disk.remove(file))?;
        Ok(Log { slot, len: 0, sum: 0 })
    }

    fn append(self, disk: &mut impl Disk, Steps(mut steps): Steps) -> Result<Log, DiskError> {
        // Pad to a whole block, so that the next append shares no physical sector with this one.
        steps.resize(steps.len().next_multiple_of(BLOCK as usize), 0);
        for file in files(self.slot) {
            write_in_steps(disk, file, self.len, &steps)?;
        }
        let (len, sum) = (self.len + steps.len() as u64, checksum::extended(self.sum, &steps));
        Ok(Log { len, sum, ..self })
    }

    fn load(self, disk: &mut impl Disk) -> Result<Option<Vec<u8>>, DiskError> {
        let [first, second] = files(self.slot);
        // Only one copy is in memory at a time.
        let second_is_good = self.read(disk, second)?.is_some();
        let (steps, damaged) = match self.read(disk, first)? {
            None => (self.read(disk, second)?, Some(first)),
            steps => (steps, (!second_is_good).then_some(second)),
        };
        if let Some((steps, damaged)) = steps.as_ref().zip(damaged) {
            write_in_steps(disk, damaged, 0, steps)?;
        }
        Ok(steps)
    }

    fn read(self, disk: &mut impl Disk, file: FileId) -> Result<Option<Vec<u8>>, DiskError> {
        // A recovery that was killed may have repaired the file without making that durable.
        disk.sync(file)?;
        let len = self.len.min(disk.size(file)?.unwrap_or(0));
        let steps = read_in_steps(disk, file, len)?;
        let good = steps.len() as u64 == self.len && checksum::extended(0, &steps) == self.sum;
        Ok(good.then_some(steps))
    }
}

fn files(slot: bool) -> [FileId; 2] {
    [0, 1].map(|copy| FileId::Map { slot, copy })
}
