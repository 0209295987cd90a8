//! One process's exclusive hold on its folder.

use std::fs::{DirBuilder, File, TryLockError};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use twinsite_protocol::types::ids::Lane;

use crate::disk::{DiskError, FileDisk};
use crate::error::OpenError;
use crate::format::Format;
use crate::marker;
use crate::owner::Owner;

pub(crate) const LANE_PREFIX: &str = "lane-";

/// Where a lane keeps its files. The first lane's lie in the node's folder itself.
pub fn lane_folder(node_folder: &Path, lane: Lane) -> PathBuf {
    match lane {
        Lane(0) => node_folder.into(),
        Lane(lane) => node_folder.join(format!("{LANE_PREFIX}{lane}")),
    }
}

/// An exclusive lock on a folder, held until it is dropped or the process ends.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    /// The lock is on the directory itself, so no lock file can go stale or be deleted.
    lock: File,
}

/// A folder could not be locked, checked or recovered.
#[derive(Debug, thiserror::Error)]
#[error("cannot use the folder {}: {reason}", path.display())]
pub struct ClaimError {
    pub path: PathBuf,
    pub reason: OpenError,
}

impl Folder {
    /// Creates the folder if need be, locks it, and checks that it is `owner`'s or marks it so.
    /// From then on an older release refuses it.
    ///
    /// A node's folder is claimed by [`crate::Engine::open`] instead.
    pub fn claim(path: &Path, owner: Owner) -> Result<Folder, ClaimError> {
        let claim = || {
            let folder = Folder::lock(path)?;
            let disk = &mut FileDisk::new(path);
            let copy = marker::read_copy(disk, owner)?;
            if copy.is_some() && marker::is_lost(disk, owner)?
                || marker::check_or_format(disk, owner, |_| Ok(()))? != Format::CURRENT
            {
                marker::write(disk, owner)?;
            }
            if copy != Some(Format::CURRENT) {
                marker::write_copy(disk, owner)?;
            }
            Ok(folder)
        };
        claim().map_err(|reason| ClaimError { path: path.into(), reason })
    }

    /// Whether the folder is known to be `owner`'s, and needs no upgrade. It takes no lock.
    pub fn is_marked_for(path: &Path, owner: Owner) -> bool {
        marker::is_current(&mut FileDisk::new(path), owner).unwrap_or(false)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn lock(path: &Path) -> Result<Folder, OpenError> {
        let failed = |action, reason| DiskError::Failed { action, name: "it".into(), reason };
        create_durably(path).map_err(|reason| failed("create", reason))?;
        let lock = File::open(path).map_err(|reason| failed("open", reason))?;
        match lock.try_lock() {
            Ok(()) => Ok(Folder { path: path.into(), lock }),
            Err(TryLockError::WouldBlock) => Err(OpenError::InUse),
            Err(TryLockError::Error(reason)) => Err(failed("lock", reason).into()),
        }
    }
}

impl Drop for Folder {
    /// Closing is not enough, since a child process that is being started has the descriptor too.
    fn drop(&mut self) {
        _ = self.lock.unlock();
    }
}

/// Only its owner may enter a folder that this creates, since it will hold data or keys.
fn create_durably(path: &Path) -> std::io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|folder| !folder.is_dir()).count();
    path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    path.ancestors().skip(1).take(missing).try_for_each(|parent| File::open(parent)?.sync_all())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_free_once_dropped_although_a_child_process_has_its_descriptor() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = Folder::lock(scratch.path()).unwrap();
        let _inherited = folder.lock.try_clone().unwrap();
        drop(folder);
        Folder::lock(scratch.path()).unwrap();
    }
}
