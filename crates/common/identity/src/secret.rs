//! Files that only their owner may read.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::Path;

use crate::Error;

/// Refuses a file that is open to all users. A group is allowed, since that takes a decision.
pub fn read(path: &Path) -> Result<String, Error> {
    let read = || {
        let (mut file, mut bytes) = (File::open(path)?, Vec::new());
        if file.metadata()?.mode() & 0o007 != 0 {
            return Err(Error::Exposed);
        }
        file.read_to_end(&mut bytes)?;
        Ok(encoding_rs::UTF_8.decode(&bytes).0.into_owned())
    };
    read().map_err(|error| error.in_file(path))
}

/// A crash leaves the old contents or the new, and the new once this has returned.
pub fn write(path: &Path, text: &str) -> Result<(), Error> {
    write_as(path, text, None)
}

/// The same for a file that exists. Whoever could read it still can, even if root replaces it.
pub fn replace(path: &Path, text: &str) -> Result<(), Error> {
    let old = path.metadata().map_err(|error| Error::from(error).in_file(path))?;
    write_as(path, text, Some(old))
}

fn write_as(path: &Path, text: &str, like: Option<fs::Metadata>) -> Result<(), Error> {
    let draft = path.with_added_extension("draft");
    let write = || -> io::Result<()> {
        // A leftover would keep its own permissions.
        let _ = fs::remove_file(&draft);
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        if let Some(old) = &like {
            fchown(&file, Some(old.uid()), Some(old.gid()))?;
            file.set_permissions(old.permissions())?;
        }
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()
    };
    write().map_err(|error| Error::from(error).in_file(path))
}
