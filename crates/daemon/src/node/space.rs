//! How much room the node's disk has for staging.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use twinsite_api::sync::DiskUse;
use twinsite_settings::{DiskFaults, NodeSettings};

const PERIOD: Duration = Duration::from_millis(500);

/// Staging leaves one part in this many of the file system to the groups that are in service.
const RESERVE_PARTS: u64 = 50;

#[derive(Clone)]
pub(super) struct Space {
    dir: PathBuf,
    faults_file: Option<PathBuf>,
    last_seen: Arc<Mutex<Option<DiskUse>>>,
}

impl Space {
    pub(super) fn new(settings: &NodeSettings) -> Space {
        Space {
            dir: settings.dir.clone(),
            faults_file: settings.disk_faults_file.clone(),
            last_seen: Arc::default(),
        }
    }

    /// Has a thread report the room now and ever after. Asking a disk that has hung may block.
    pub(super) fn watch(self, report: impl Fn(u64) + Send + 'static) -> io::Result<()> {
        let watch = move || {
            loop {
                match self.measure() {
                    Ok(disk) => {
                        *self.last_seen.lock().expect("nothing panics while it is held") =
                            Some(disk);
                        report(disk.free_bytes);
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

    fn measure(&self) -> io::Result<DiskUse> {
        let stats = rustix::fs::statvfs(&self.dir)?;
        let room = stats.f_bavail.saturating_sub(stats.f_blocks / RESERVE_PARTS) * stats.f_frsize;
        let free_bytes = room.min(self.faults().free_bytes.unwrap_or(u64::MAX));
        Ok(DiskUse { capacity_bytes: stats.f_blocks * stats.f_frsize, free_bytes })
    }

    fn faults(&self) -> DiskFaults {
        let json = self.faults_file.as_ref().and_then(|path| std::fs::read(path).ok());
        json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default()
    }
}
