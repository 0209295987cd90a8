//! Measures the node's free disk space, and derives how much resync may stage and whether hosts may
//! write.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::thread::Thread;
use std::time::Duration;

use twinsite_api::sync::DiskUse;
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::ids::Lane;
use twinsite_settings::{DiskFaults, LANES_MAX, NodeSettings};
use twinsite_storage::lane_folder;

use super::disk_probe::DiskProbe;

/// The free space is measured this often, and also whenever one part in `JOURNAL_PARTS` of the
/// journal has been written. What is written between two measurements comes out of the reserve.
const PERIOD: Duration = Duration::from_millis(100);
const JOURNAL_PARTS: u64 = 8;

/// Staging leaves one part in this many of the file system to the groups that are in service.
const IN_SERVICE_PARTS: u64 = 50;

/// The bytes that must stay free even for writes from the other site. Deleting a volume or
/// restarting needs a checkpoint, which must first write everything in the journal, two copies of
/// its index pages, and a new copy of the store's map.
fn reserve(capacity: u64, journal: u64) -> u64 {
    (3 * journal + capacity / 1000).min(capacity / 4)
}

/// The bytes that must stay free for writes from this site's hosts. This exceeds [`reserve`] by up
/// to the journal's size, so that replicas which fill together refuse new writes before either is
/// full and has to leave its groups.
fn reserve_for_own_hosts(capacity: u64, journal: u64) -> u64 {
    reserve(capacity, journal) + journal.min(capacity / 8)
}

/// Wakes the thread that measures the free space when much has been written.
#[derive(Clone)]
pub(super) struct WriteCounter {
    watcher: Thread,
    bytes: u64,
    limit: u64,
}

impl WriteCounter {
    pub(super) fn add(&mut self, bytes: u64) {
        self.bytes += bytes;
        if self.bytes >= self.limit {
            self.bytes = 0;
            self.watcher.unpark();
        }
    }
}

/// Measures the file system that holds the node's folder. Clones share the last measurement.
#[derive(Clone)]
pub(super) struct Space {
    dir: PathBuf,
    journal_bytes: u64,
    faults_file: Option<PathBuf>,
    last_seen: Arc<Mutex<Option<DiskUse>>>,
    probe: DiskProbe,
}

impl Space {
    pub(super) fn new(settings: &NodeSettings) -> Space {
        Space {
            dir: settings.dir.clone(),
            journal_bytes: super::lanes::journal_bytes(settings),
            faults_file: settings.disk_faults_file.clone(),
            last_seen: Arc::default(),
            probe: DiskProbe::default(),
        }
    }

    /// Starts a thread that measures the free space periodically and reports it. It needs a thread
    /// because `statvfs` may block on a hung disk. Each lane takes a clone of the counter.
    pub(super) fn watch(
        self,
        lanes: u8,
        report: impl Fn(&dyn Fn() -> NodeInput) + Send + 'static,
    ) -> io::Result<WriteCounter> {
        let for_probe = self.clone();
        self.probe.start(&self.dir, move || for_probe.faults())?;
        let limit = self.journal_bytes / JOURNAL_PARTS / u64::from(lanes);
        let watch = move || {
            let mut was_full = false;
            loop {
                match self.measure() {
                    Ok((disk, full)) => {
                        self.note(disk, &report);
                        if std::mem::replace(&mut was_full, full) != full {
                            match full {
                                true => {
                                    tracing::warn!("the disk is full: the node leaves its groups")
                                }
                                false => tracing::info!("the disk is no longer full"),
                            }
                            report(&|| NodeInput::Full(full));
                        }
                    }
                    Err(error) => tracing::warn!(%error, "cannot tell how much space is free"),
                }
                std::thread::park_timeout(PERIOD);
            }
        };
        let watcher = std::thread::Builder::new().name("space".into()).spawn(watch)?;
        Ok(WriteCounter { watcher: watcher.thread().clone(), bytes: 0, limit })
    }

    /// The latest measurement. This never waits for the disk.
    pub(super) fn last_seen(&self) -> Option<DiskUse> {
        let disk = *self.last_seen.lock().expect("nothing panics while it is held");
        disk.map(|disk| DiskUse { is_slow: self.probe.is_slow(), ..disk })
    }

    /// Fails as a write would if `bytes` more would not leave the reserves free, or if a test has asked
    /// for a full disk. It measures afresh, so it may wait for the disk.
    pub(super) fn check_room_for(&self, bytes: u64) -> io::Result<()> {
        let full = self.faults().full || self.measure()?.0.free_bytes < bytes;
        if full { Err(rustix::io::Errno::NOSPC.into()) } else { Ok(()) }
    }

    fn note(&self, disk: DiskUse, report: impl Fn(&dyn Fn() -> NodeInput)) {
        let before = self.last_seen.lock().expect("nothing panics while it is held").replace(disk);
        report(&|| NodeInput::FreeSpace(disk.free_bytes));
        if before.unwrap_or_default().refuses_writes != disk.refuses_writes {
            match disk.refuses_writes {
                true => tracing::warn!("the disk is nearly full: writes get ENOSPC"),
                false => tracing::info!("the disk has room for writes again"),
            }
            report(&|| NodeInput::NearlyFull(disk.refuses_writes));
        }
    }

    /// Returns the disk's usage, and whether it is full, which means that less than the reserve is
    /// left.
    fn measure(&self) -> io::Result<(DiskUse, bool)> {
        let (stats, faults) = (rustix::fs::statvfs(&self.dir)?, self.faults());
        let (capacity_bytes, mut available) = match faults.capacity_bytes {
            Some(capacity) => (capacity, capacity.saturating_sub(self.used_bytes()?)),
            None => (stats.f_blocks * stats.f_frsize, stats.f_bavail * stats.f_frsize),
        };
        let reserve = reserve(capacity_bytes, self.journal_bytes);
        if faults.nearly_full {
            available = available.min(reserve);
        }
        let for_hosts =
            available.checked_sub(reserve_for_own_hosts(capacity_bytes, self.journal_bytes));
        let room = for_hosts.unwrap_or(0).saturating_sub(capacity_bytes / IN_SERVICE_PARTS);
        let free_bytes = room.min(faults.free_bytes.unwrap_or(u64::MAX));
        let disk = DiskUse {
            capacity_bytes,
            free_bytes,
            refuses_writes: for_hosts.is_none(),
            is_slow: false,
        };
        Ok((disk, available < reserve))
    }

    /// The space that the files directly in the lanes' folders take.
    fn used_bytes(&self) -> io::Result<u64> {
        let list = |lane| std::fs::read_dir(lane_folder(&self.dir, Lane(lane)));
        let entries = list(0)?.chain((1..LANES_MAX).map_while(|lane| list(lane).ok()).flatten());
        let files = entries.filter_map(|file| file.ok()?.metadata().ok());
        Ok(files.map(|file| file.blocks() * 512).sum())
    }

    fn faults(&self) -> DiskFaults {
        let json = self.faults_file.as_ref().and_then(|path| std::fs::read(path).ok());
        json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_is_measured_when_it_is_asked_for() {
        let folder = tempfile::tempdir().unwrap();
        let faults_file = folder.path().join("faults.json");
        let faults = DiskFaults { capacity_bytes: Some(16 << 20), ..DiskFaults::default() };
        std::fs::write(&faults_file, serde_json::to_vec(&faults).unwrap()).unwrap();
        let (dir, faults_file) = (folder.path().to_owned(), Some(faults_file));
        let space = Space {
            dir,
            journal_bytes: 1 << 20,
            faults_file,
            last_seen: Arc::default(),
            probe: DiskProbe::default(),
        };
        assert!(space.check_room_for(8 << 20).is_ok());
        assert!(space.check_room_for(14 << 20).is_err());
    }
}
