//! Makes the data of every write, and judges the data of every read.
//!
//! Volumes are divided into cells, which no request of the run divides. All threads of both sites
//! share one [`Checker`]. They tell it of a request before sending it and of a reply after
//! receiving it, so the order it sees is one that really held.

mod history;
mod pattern;

use std::hash::BuildHasher;
use std::sync::{Mutex, MutexGuard};

use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;

use self::history::{History, Snapshot, Version};
use self::pattern::Pattern;

/// So many that threads rarely meet, and that growing one table is too brief to show in a tail.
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

/// A write in flight. If its fate is never learned, dropping this leaves it possible for ever.
pub(crate) struct OpenWrite {
    start: Place,
    versions: SmallVec<[Version; 2]>,
}

/// A read in flight.
pub(crate) struct OpenRead {
    start: Place,
    snapshots: SmallVec<[Snapshot; 1]>,
}

type Stripe = FxHashMap<Place, History>;

pub(crate) struct Checker {
    cell: usize,
    pattern: Pattern,
    stripes: Vec<Mutex<Stripe>>,
}

impl Checker {
    /// Takes every volume to start as zeros.
    pub(crate) fn new(cell: u32, compressible: f64) -> Checker {
        let stripes = (0..STRIPES).map(|_| Mutex::default()).collect();
        Checker { cell: cell as usize, pattern: Pattern::new(compressible), stripes }
    }

    pub(crate) fn begin_write(&self, start: Place, payload: &mut [u8]) -> OpenWrite {
        let write = |(place, cell)| {
            let version = self.with(place, History::begin_write);
            self.pattern.fill(cell, place, version);
            version
        };
        let versions = self.cells(start).zip(payload.chunks_mut(self.cell)).map(write).collect();
        OpenWrite { start, versions }
    }

    pub(crate) fn end_write(&self, write: &OpenWrite, acknowledged: bool) {
        let end = if acknowledged { History::write_happened } else { History::write_failed };
        for (place, &version) in self.cells(write.start).zip(&write.versions) {
            self.with(place, |history| end(history, version));
        }
    }

    pub(crate) fn begin_read(&self, start: Place, len: u32) -> OpenRead {
        let cells = self.cells(start).take(len as usize / self.cell);
        let snapshots = cells.map(|place| self.with(place, |h| h.begin_read())).collect();
        OpenRead { start, snapshots }
    }

    /// Returns the first cell that is wrong.
    pub(crate) fn end_read(&self, read: &OpenRead, data: &[u8]) -> Result<(), (Place, Fault)> {
        let cells = self.cells(read.start).zip(data.chunks(self.cell));
        cells.zip(&read.snapshots).try_for_each(|((place, cell), began)| {
            let found = self.pattern.identify(cell, place);
            found
                .and_then(|found| self.with(place, |history| history.end_read(began, found)))
                .map_err(|fault| (place, fault))
        })
    }

    /// Every cell that has been written or read, in order.
    pub(crate) fn touched(&self) -> Vec<Place> {
        let mut places = Vec::new();
        self.stripes.iter().for_each(|stripe| places.extend(lock(stripe).keys()));
        places.sort_unstable();
        places
    }

    fn cells(&self, start: Place) -> impl Iterator<Item = Place> {
        (0..).step_by(self.cell).map(move |bytes| start.plus(bytes))
    }

    fn with<T>(&self, place: Place, change: impl FnOnce(&mut History) -> T) -> T {
        let stripe = &self.stripes[FxBuildHasher.hash_one(place) as usize % STRIPES];
        change(lock(stripe).entry(place).or_default())
    }
}

fn lock(stripe: &Mutex<Stripe>) -> MutexGuard<'_, Stripe> {
    stripe.lock().expect("no holder of the lock panics")
}
