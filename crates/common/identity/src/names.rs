//! The names that an authority has given out, as its folder records them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use crate::Identity;

/// The file that has the role of the process that has joined as `name`.
pub fn record(dir: &Path, name: &str) -> PathBuf {
    dir.join(format!("{name}.joined"))
}

/// Whether `twinsite certificates` has left a credential under this name.
pub fn is_issued(dir: &Path, name: &str) -> bool {
    dir.join(name).exists() || dir.join(format!("{name}.pem")).exists()
}

/// Gives a process that joins its name. Fails with `AlreadyExists` if another has joined under it.
pub fn take(dir: &Path, holder: &Identity) -> io::Result<()> {
    let mut file = File::create_new(record(dir, holder.name()))?;
    file.write_all(holder.rights().as_bytes())?;
    file.sync_all()?;
    File::open(dir)?.sync_all()
}

pub(crate) fn has_another_joined_as(dir: &Path, holder: &Identity) -> bool {
    let record = record(dir, holder.name());
    record.exists() && fs::read_to_string(record).ok() != Some(holder.rights())
}
