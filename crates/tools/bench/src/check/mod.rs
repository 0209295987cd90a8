//! Makes the data of every write, and verifies the data of every read.
//!
//! Volumes are divided into cells, and every request covers whole cells. All threads of both sites
//! share one [`Checker`]. They tell it of a request before sending it and of a reply after
//! receiving it, so the order it sees is one that really held.

mod history;
mod pattern;

use std::collections::hash_map::Entry;
use std::hash::BuildHasher;
use std::sync::{Mutex, MutexGuard};

use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;

use self::history::{History, Snapshot, Version};
use self::pattern::Pattern;
use crate::target::Volumes;

/// With this many tables, threads rarely want the same lock, and one table grows too quickly to
/// delay a request noticeably.
const STRIPES: usize = 16_381;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Place {
    /// An index into the run's volumes.
    pub(crate) volume: u32,
    pub(crate) offset: u64,
}

impl Place {
    pub(crate) fn plus(self, bytes: usize) -> Place {
        Place { offset: self.offset + bytes as u64, ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Fault {
    #[error("stale data: write {} of the block, which write {} had replaced", found.0, expected.0)]
    Stale { found: Version, expected: Version },
    #[error("foreign data, which belongs at offset {} of the run's volume {}", .0.offset, .0.volume)]
    Foreign(Place),
    #[error("torn data: parts of writes {} and {} of the block", .0.0, .1.0)]
    Torn(Version, Version),
    #[error("garbled data, which this run never wrote")]
    Garbled,
}

/// A write in flight. If this is dropped without a reply, a read may return the write at any time.
pub(crate) struct OpenWrite {
    start: Place,
    versions: SmallVec<[Version; 2]>,
}

/// A read in flight.
pub(crate) struct OpenRead {
    start: Place,
    snapshots: SmallVec<[Snapshot; 1]>,
}

/// What a cell may hold before this run first writes to it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Initial {
    Zeros,
    /// Zeros, or intact data that an earlier run wrote to the same place.
    EarlierRuns,
}

/// A [`Place`] in 12 bytes.
type Key = [u32; 3];

/// The cells of one volume that may hold another version than their latest, by offset. Most volumes have
/// one thread, in whose cache this stays. Its lock is held throughout a change to any of their cells.
#[derive(Default)]
#[repr(align(64))]
struct Unsettled(Mutex<FxHashMap<u64, History>>);

pub(crate) struct Checker {
    /// The size of a cell in each volume.
    cell_bytes: Vec<u32>,
    pattern: Pattern,
    /// The latest version of each cell that has been written. A long run has tens of millions of these.
    stripes: Vec<Mutex<FxHashMap<Key, Version>>>,
    unsettled: Vec<Unsettled>,
}

impl Checker {
    pub(crate) fn new(volumes: &Volumes, compressible: f64, initial: Initial) -> Checker {
        Checker {
            cell_bytes: volumes.all.iter().map(|volume| volume.cell).collect(),
            pattern: Pattern::new(compressible, initial),
            stripes: (0..STRIPES).map(|_| Mutex::default()).collect(),
            unsettled: volumes.all.iter().map(|_| Unsettled::default()).collect(),
        }
    }

    pub(crate) fn begin_write(&self, start: Place, payload: &mut [u8]) -> OpenWrite {
        let write = |(place, cell)| {
            let version = self.with(place, History::begin_write);
            self.pattern.fill(cell, place, version);
            version
        };
        let versions =
            self.cells(start).zip(payload.chunks_mut(self.cell(start))).map(write).collect();
        OpenWrite { start, versions }
    }

    pub(crate) fn fill_again(&self, write: &OpenWrite, payload: &mut [u8]) {
        let cells = self.cells(write.start).zip(payload.chunks_mut(self.cell(write.start)));
        cells
            .zip(&write.versions)
            .for_each(|((place, cell), it)| self.pattern.fill(cell, place, *it));
    }

    pub(crate) fn end_write(&self, write: &OpenWrite, acknowledged: bool) {
        let end = if acknowledged { History::write_happened } else { History::write_failed };
        for (place, &version) in self.cells(write.start).zip(&write.versions) {
            self.with(place, |history| end(history, version));
        }
    }

    pub(crate) fn begin_read(&self, start: Place, len: u32) -> OpenRead {
        let cells = self.cells(start).take(len as usize / self.cell(start));
        let snapshots = cells.map(|place| self.with(place, |h| h.begin_read())).collect();
        OpenRead { start, snapshots }
    }

    /// Returns the first cell that is wrong.
    pub(crate) fn end_read(&self, read: &OpenRead, data: &[u8]) -> Result<(), (Place, Fault)> {
        let cells = self.cells(read.start).zip(data.chunks(self.cell(read.start)));
        cells.zip(&read.snapshots).try_for_each(|((place, cell), began)| {
            let found = self.pattern.identify(cell, place);
            found
                .and_then(|found| self.with(place, |history| history.end_read(began, found)))
                .map_err(|fault| (place, fault))
        })
    }

    /// The cells that have been written, in order. If there are more than `limit`, it returns a
    /// sample of that many.
    pub(crate) fn written(&self, limit: usize) -> Vec<Place> {
        let place = |&[volume, high, low]: &Key| Place {
            volume,
            offset: u64::from(high) << 32 | u64::from(low),
        };
        let of_stripe =
            |stripe| lock::<FxHashMap<_, _>>(stripe).keys().map(place).collect::<Vec<_>>();
        let mut places: Vec<_> = self.stripes.iter().flat_map(of_stripe).take(limit).collect();
        places.sort_unstable();
        places
    }

    fn cell(&self, place: Place) -> usize {
        self.cell_bytes[place.volume as usize] as usize
    }

    fn cells(&self, start: Place) -> impl Iterator<Item = Place> {
        (0..).step_by(self.cell(start)).map(move |bytes| start.plus(bytes))
    }

    fn with<T>(&self, place: Place, change: impl FnOnce(&mut History) -> T) -> T {
        let key = [place.volume, (place.offset >> 32) as u32, place.offset as u32];
        let stripe = &self.stripes[FxBuildHasher.hash_one(place) as usize % STRIPES];
        let mut unsettled = lock(&self.unsettled[place.volume as usize].0);
        let mut history = match unsettled.entry(place.offset) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(entry) => {
                let latest = lock(stripe).get(&key).copied().unwrap_or(Version::INITIAL);
                entry.insert_entry(History::settled(latest))
            }
        };
        let before = history.get().latest();
        let result = change(history.get_mut());
        if history.get().latest() != before {
            lock(stripe).insert(key, history.get().latest());
        }
        if history.get().is_settled() {
            history.remove();
        }
        result
    }
}

fn lock<T>(table: &Mutex<T>) -> MutexGuard<'_, T> {
    table.lock().expect("no holder of the lock panics")
}
