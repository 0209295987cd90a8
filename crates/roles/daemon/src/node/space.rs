//! How much room the node's disk has for staging, and whether it has any for hosts.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use twinsite_api::sync::DiskUse;
use twinsite_protocol::node::NodeInput;
use twinsite_settings::{DiskFaults, NodeSettings};
use twinsite_storage::Geometry;

/// What hosts write in this time comes out of the reserve.
const PERIOD: Duration = Duration::from_millis(100);

/// Staging leaves one part in this many of the file system to the groups that are in service.
const IN_SERVICE_PARTS: u64 = 50;

/// What hosts leave free. Even deleting takes a checkpoint, which must first write out all that the
/// journal holds, with its index pages, and a draft of the store's map.
fn reserve(capacity: u64, journal: u64) -> u64 {
    (2 * journal + capacity / 1000).min(capacity / 4)
}

#[derive(Clone)]
pub(super) struct Space {
    dir: PathBuf,
    journal_bytes: u64,
    faults_file: Option<PathBuf>,
    last_seen: Arc<Mutex<Option<DiskUse>>>,
}

impl Space {
    pub(super) fn new(settings: &NodeSettings) -> Space {
        Space {
            dir: settings.dir.clone(),
            journal_bytes: settings.journal_bytes.unwrap_or(Geometry::PRODUCTION.journal_bytes),
            faults_file: settings.disk_faults_file.clone(),
            last_seen: Arc::default(),
        }
    }

    /// Has a thread report the room now and ever after. Asking a disk that has hung may block.
    pub(super) fn watch(self, report: impl Fn(NodeInput) + Send + 'static) -> io::Result<()> {
        let watch = move || {
            loop {
                match self.measure() {
                    Ok(disk) => self.note(disk, &report),
                    Err(error) => tracing::warn!(%error, "cannot tell how much space is free"),
                }
                std::thread::sleep(PERIOD);
            }
        };
        std::thread::Builder::new().name("space".into()).spawn(watch).map(drop)
    }

    /// Never waits for the disk.
    pub(super) fn last_seen(&self) -> Option<DiskUse> {
        *self.last_seen.lock().expect("nothing panics while it is held")
    }

    /// Fails as a write would, if a test has asked for a full disk.
    pub(super) fn check_not_full(&self) -> io::Result<()> {
        if self.faults().full { Err(rustix::io::Errno::NOSPC.into()) } else { Ok(()) }
    }

    fn note(&self, disk: DiskUse, report: impl Fn(NodeInput)) {
        let before = self.last_seen.lock().expect("nothing panics while it is held").replace(disk);
        report(NodeInput::FreeSpace(disk.free_bytes));
        if before.unwrap_or_default().refuses_writes != disk.refuses_writes {
            match disk.refuses_writes {
                true => tracing::warn!("the disk is nearly full: writes get ENOSPC"),
                false => tracing::info!("the disk has room for writes again"),
            }
            report(NodeInput::NearlyFull(disk.refuses_writes));
        }
    }

    fn measure(&self) -> io::Result<DiskUse> {
        let (stats, faults) = (rustix::fs::statvfs(&self.dir)?, self.faults());
        let capacity_bytes = stats.f_blocks * stats.f_frsize;
        let available = if faults.nearly_full { 0 } else { stats.f_bavail * stats.f_frsize };
        let for_hosts = available.checked_sub(reserve(capacity_bytes, self.journal_bytes));
        let room = for_hosts.unwrap_or(0).saturating_sub(capacity_bytes / IN_SERVICE_PARTS);
        let free_bytes = room.min(faults.free_bytes.unwrap_or(u64::MAX));
        Ok(DiskUse { capacity_bytes, free_bytes, refuses_writes: for_hosts.is_none() })
    }

    fn faults(&self) -> DiskFaults {
        let json = self.faults_file.as_ref().and_then(|path| std::fs::read(path).ok());
        json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default()
    }
}
