//! Makes a ring's file, and appends to it durably.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, OFlags, StatxFlags};
use tempfile::NamedTempFile;

use super::ring;

/// The rest of a ring's name is random.
pub(super) const PREFIX: &str = "acknowledged-ring-";

/// A ring's file. It stays on the disk when this is dropped.
pub(in crate::gateway) trait Device: Send + Sync {
    /// Offsets and lengths must be multiples of this.
    fn sector(&self) -> usize;
    /// Returns once the record is durable.
    fn append(&self, offset: u64, record: &ring::Bytes) -> io::Result<()>;
    fn delete(&self);
}

/// Writes a new ring in full, so that no append has to allocate. This waits for the disk.
pub(in crate::gateway) fn create(dir: &Path) -> io::Result<Box<dyn Device>> {
    let draft = NamedTempFile::with_prefix_in(PREFIX, dir)?;
    draft.as_file().write_all_at(&vec![0; ring::LEN], 0)?;
    draft.as_file().sync_all()?;
    File::open(dir)?.sync_all()?;
    let durably = twinsite_storage::disk::SYNC_DATA.bits().cast_signed();
    let file = File::options().write(true).custom_flags(durably).open(&draft)?;
    let is_small =
        twinsite_settings::is_in_memory(dir) || bypass_cache(&file) == Some(ring::SECTOR_MIN);
    let sector = if is_small { ring::SECTOR_MIN } else { ring::SECTOR_MAX };
    Ok(Box::new(RingFile { file, path: draft.keep()?.1, sector }))
}

/// Returns the alignment that the file then needs, unless the file system refuses.
fn bypass_cache(file: &File) -> Option<usize> {
    rustix::fs::fcntl_setfl(file, OFlags::DIRECT).ok()?;
    let status = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok()?;
    Some(status.stx_dio_offset_align as usize)
}

struct RingFile {
    file: File,
    path: PathBuf,
    sector: usize,
}

impl Device for RingFile {
    fn sector(&self) -> usize {
        self.sector
    }

    fn append(&self, offset: u64, record: &ring::Bytes) -> io::Result<()> {
        self.file.write_all_at(record, offset)?;
        // This asks for no times, because the next write would then have to change them.
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        match rustix::fs::statx(&self.file, "", flags, StatxFlags::NLINK)?.stx_nlink {
            0 => Err(io::ErrorKind::NotFound.into()),
            _ => Ok(()),
        }
    }

    fn delete(&self) {
        let _ = std::fs::remove_file(&self.path);
    }
}
