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
            let mut was_nearly_full = false;
            loop {
                match self.measure() {
                    Ok((disk, nearly_full)) => {
                        *self.last_seen.lock().expect("nothing panics while it is held") =
                            Some(disk);
                        report(NodeInput::FreeSpace(disk.free_bytes));
                        if std::mem::replace(&mut was_nearly_full, nearly_full) != nearly_full {
                            match nearly_full {
                                true => {
                                    tracing::warn!("the disk is nearly full: writes get ENOSPC")
                                }
                                false => tracing::info!("the disk has room for writes again"),
                            }
                            report(NodeInput::NearlyFull(nearly_full));
                        }
                    }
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

    /// Also says whether the disk is down to its reserve.
    fn measure(&self) -> io::Result<(DiskUse, bool)> {
        let (stats, faults) = (rustix::fs::statvfs(&self.dir)?, self.faults());
        let capacity_bytes = stats.f_blocks * stats.f_frsize;
        let available = if faults.nearly_full { 0 } else { stats.f_bavail * stats.f_frsize };
        let for_hosts = available.checked_sub(reserve(capacity_bytes, self.journal_bytes));
        let room = for_hosts.unwrap_or(0).saturating_sub(capacity_bytes / IN_SERVICE_PARTS);
        let free_bytes = room.min(faults.free_bytes.unwrap_or(u64::MAX));
        Ok((DiskUse { capacity_bytes, free_bytes }, for_hosts.is_none()))
    }

    fn faults(&self) -> DiskFaults {
        let json = self.faults_file.as_ref().and_then(|path| std::fs::read(path).ok());
        json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default()
    }
}
