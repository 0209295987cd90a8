//! The counters that all the processes of one link share, so that they have one queue in each direction.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::time::{ClockId, clock_gettime};

use crate::settings::Place;

pub(crate) struct Ledger {
    file: File,
    map: MmapRaw,
    /// One moment, by this process's clock and by the machine's.
    epoch: (Instant, Duration),
}

#[repr(C)]
pub(crate) struct Counters {
    /// By the places of the sender and the receiver.
    directions: [[Account; 3]; 3],
    /// Not zero while the first process has no files left for a connection.
    pub(crate) is_first_full: AtomicU64,
}

#[repr(C, align(64))]
pub(crate) struct Account {
    /// When the last queued bit leaves the near end, as a [`Ledger::stamp`].
    pub(crate) idle_at: AtomicU64,
    pub(crate) delivered_bytes: AtomicU64,
}

impl Ledger {
    pub(crate) fn create() -> io::Result<Ledger> {
        Ledger::map(memfd_create("link", MemfdFlags::CLOEXEC)?.into())
    }

    /// Opens the ledger that has this [`Ledger::path`].
    pub(crate) fn open(path: &Path) -> io::Result<Ledger> {
        let file = File::options().read(true).write(true).open(path)?;
        if file.metadata()?.len() != size_of::<Counters>() as u64 {
            return Err(io::Error::other("that is not the ledger of a link"));
        }
        Ledger::map(file)
    }

    fn map(file: File) -> io::Result<Ledger> {
        file.set_len(size_of::<Counters>() as u64)?;
        let since_boot = clock_gettime(ClockId::Monotonic).try_into().map_err(io::Error::other)?;
        let epoch = (Instant::now(), since_boot);
        Ok(Ledger { map: MmapRaw::map_raw(&file)?, file, epoch })
    }

    pub(crate) fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd()).into()
    }

    #[allow(unsafe_code)]
    pub(crate) fn counters(&self) -> &Counters {
        // SAFETY: The map is aligned to a page, has this size, and lives as long as `self`. Any bytes are
        // valid counters, and every process changes them only atomically.
        unsafe { &*self.map.as_ptr().cast() }
    }

    pub(crate) fn account(&self, (from, to): (Place, Place)) -> &Account {
        &self.counters().directions[from as usize][to as usize]
    }

    /// A time as a number that means the same to every process.
    pub(crate) fn stamp(&self, time: Instant) -> u64 {
        (self.epoch.1 + time.saturating_duration_since(self.epoch.0)).as_nanos() as u64
    }

    /// A stamp from before this process began counts as of then.
    pub(crate) fn time(&self, stamp: u64) -> Instant {
        self.epoch.0 + Duration::from_nanos(stamp).saturating_sub(self.epoch.1)
    }
}
