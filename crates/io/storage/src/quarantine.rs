//! Moves a node's files aside when both copies of its checkpoint are corrupt, or need a master key that has been retired.
//!
//! Nothing in the folder can be read without a checkpoint, and the protocol can rebuild an empty
//! disk, so the node starts empty. The old files are kept, because they may hold the only remaining
//! copy of some data.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use crate::disk::{DiskError, FileId};
use crate::folder::Folder;

/// Moves the node's files to a new folder inside its own, and leaves that ready to be formatted.
pub(crate) fn set_aside(folder: &Folder) -> Result<PathBuf, DiskError> {
    let failed = |reason| DiskError::Failed { action: "move", name: "its files".into(), reason };
    move_files(folder.path()).map_err(failed)
}

/// The marker goes last, so after a crash recovery again finds no checkpoint and comes back here.
fn move_files(dir: &Path) -> io::Result<PathBuf> {
    let mut names = (1..=u32::MAX).map(|number| dir.join(format!("quarantine-{number}")));
    let quarantine = names.find(|path| !path.exists()).ok_or(io::ErrorKind::AlreadyExists)?;
    DirBuilder::new().mode(0o700).create(&quarantine)?;
    let marker = dir.join(FileId::Marker.to_string());
    for entry in fs::read_dir(dir)?.collect::<io::Result<Vec<_>>>()? {
        // The mark of the version stands for the other lanes too.
        let is_mark =
            entry.file_name().to_string_lossy().starts_with(twinsite_formats::MARK_PREFIX);
        if entry.file_type()?.is_file() && entry.path() != marker && !is_mark {
            fs::rename(entry.path(), quarantine.join(entry.file_name()))?;
        }
    }
    File::open(&quarantine)?.sync_all()?;
    File::open(dir)?.sync_all()?;
    fs::rename(marker, dir.join(FileId::MarkerDraft.to_string()))?;
    Ok(quarantine)
}
