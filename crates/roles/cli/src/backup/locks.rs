//! Keeps the commands that use one folder out of each other's way. Only folders are locked, so a backup
//! can be read where it cannot be written.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use twinsite_api::Name;
use twinsite_extents::create_private_folder;

use super::folder::Folder;

/// For a command that changes the index. There is one at a time.
pub(super) fn to_change(path: &Path, group: &Name) -> Result<(Folder, File)> {
    let name = path.display();
    let lock = create_private_folder(path).and_then(|()| File::open(path));
    let lock = lock.with_context(|| format!("cannot use {name} as a folder"))?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another command is updating {name}"),
        locked => locked.with_context(|| format!("cannot lock {name}"))?,
    }
    let found = Folder::find(path)?;
    ensure!(
        found.is_some() || !Folder::has_files(path)?,
        "{name} holds no backup, and is not empty"
    );
    let folder = found.unwrap_or_else(|| Folder::new(path, group.clone()));
    ensure!(folder.group == *group, "{name} is a backup of group {}", folder.group);
    Ok((folder, lock))
}

/// For a command that reads finished points. It waits for a prune, but not for an update.
pub(super) fn to_read(path: &Path) -> Result<(Folder, Option<File>)> {
    lock_oldest_point(path, File::lock_shared)
}

/// For a command that replaces or deletes finished points. It waits for their readers.
pub(super) fn to_prune(path: &Path) -> Result<(Folder, Option<File>)> {
    lock_oldest_point(path, File::lock)
}

/// Another point becomes the oldest only when a prune has nothing left to do but delete the dropped ones.
fn lock_oldest_point(
    path: &Path,
    lock: fn(&File) -> io::Result<()>,
) -> Result<(Folder, Option<File>)> {
    let mut held = None;
    loop {
        let folder = Folder::open(path)?;
        let open = |number: usize| Some((number, File::open(path.join(number.to_string())).ok()?));
        let Some((oldest, file)) = folder.points.iter().find_map(|it| open(it.number)) else {
            return Ok((folder, None));
        };
        if let Some((_, file)) = held.take().filter(|(number, _)| *number == oldest) {
            return Ok((folder, Some(file)));
        }
        lock(&file).with_context(|| format!("cannot lock {}", path.display()))?;
        held = Some((oldest, file));
    }
}
