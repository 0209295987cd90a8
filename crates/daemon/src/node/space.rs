//! How much room the node's disk has for staging.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use twinsite_settings::{DiskFaults, NodeSettings};

const PERIOD: Duration = Duration::from_millis(500);

/// Staging leaves one part in this many of the file system to the groups that are in service.
const RESERVE_PARTS: u64 = 50;

#[derive(Clone)]
pub(super) struct Space {
    dir: PathBuf,
    faults_file: Option<PathBuf>,
}

impl Space {
    pub(super) fn new(settings: &NodeSettings) -> Space {
        Space { dir: settings.dir.clone(), faults_file: settings.disk_faults_file.clone() }
    }

    /// Has a thread report the room now and ever after. Asking a disk that has hung may block.
    pub(super) fn watch(self, report: impl Fn(u64) + Send + 'static) -> io::Result<()> {
        let watch = move || {
            loop {
                match self.room() {
                    Ok(bytes) => report(bytes),
                    Err(error) => tracing::warn!(%error, "cannot tell how much space is free"),
                }
                std::thread::sleep(PERIOD);
            }
        };
        std::thread::Builder::new().name("space".into()).spawn(watch).map(drop)
    }

    /// Fails as a write would, if a test has asked for a full disk.
    pub(super) fn check_not_full(&self) -> io::Result<()> {
        if self.faults().full { Err(rustix::io::Errno::NOSPC.into()) } else { Ok(()) }
    }

    fn room(&self) -> io::Result<u64> {
        let stats = rustix::fs::statvfs(&self.dir)?;
        let room = stats.f_bavail.saturating_sub(stats.f_blocks / RESERVE_PARTS) * stats.f_frsize;
        Ok(room.min(self.faults().free_bytes.unwrap_or(u64::MAX)))
    }

    fn faults(&self) -> DiskFaults {
        let json = self.faults_file.as_ref().and_then(|path| std::fs::read(path).ok());
        json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default()
    }
}
