//! A file that only takes space, and is deleted when a write finds the disk full.
//!
//! A node stops taking data long before that. But something else can fill its file system, and
//! both deleting a volume and recovering need a little space for a checkpoint.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::FallocateFlags;

/// The ballast is this many times smaller than the journal.
const JOURNAL_PARTS: u64 = 8;

#[derive(Clone)]
pub(super) struct Ballast {
    dir: PathBuf,
    len: u64,
}

impl Ballast {
    pub(super) fn new(dir: &Path, journal_bytes: u64) -> Ballast {
        Ballast { dir: dir.into(), len: journal_bytes / JOURNAL_PARTS }
    }

    fn path(&self) -> PathBuf {
        self.dir.join("ballast")
    }

    pub(super) fn release(&self) {
        if fs::remove_file(self.path()).is_ok() {
            tracing::warn!("the disk has no space left, so the ballast file has been deleted");
        }
    }

    /// Creates the file if it is missing and there is room to spare. The node works without it.
    pub(super) fn restore(&self) {
        if let Err(error) = self.try_restore() {
            tracing::debug!(%error, "cannot create the ballast file");
        }
    }

    fn try_restore(&self) -> io::Result<()> {
        let is_right =
            |file: fs::Metadata| file.len() == self.len && file.blocks() * 512 >= self.len;
        if fs::metadata(self.path()).is_ok_and(is_right) {
            return Ok(());
        }
        let stats = rustix::fs::statvfs(&self.dir)?;
        if stats.f_bavail * stats.f_frsize < 2 * self.len {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let file = File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(self.path())?;
        Ok(rustix::fs::fallocate(file, FallocateFlags::empty(), 0, self.len)?)
    }
}
