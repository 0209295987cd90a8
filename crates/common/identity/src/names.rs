//! The names that an authority has given out, as its folder records them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use crate::{Identity, command};

/// The file that has the role of whoever the manager has certified as `name`, and on a second line
/// the end of a certificate that does not renew itself.
pub fn record(dir: &Path, name: &str) -> PathBuf {
    dir.join(format!("{name}.joined"))
}

/// Whether `twinsite certificates` has left a credential under this name.
pub fn is_issued(dir: &Path, name: &str) -> bool {
    dir.join(name).exists() || dir.join(format!("{name}.pem")).exists()
}

/// Gives a holder its name. Fails with `AlreadyExists` if another has joined under it.
pub fn take(dir: &Path, holder: &Identity, expires: Option<SystemTime>) -> io::Result<()> {
    let mut file = File::create_new(record(dir, holder.name()))?;
    let end = expires.map(|at| format!("\n{}", humantime::format_rfc3339_seconds(at)));
    file.write_all((holder.rights() + &end.unwrap_or_default()).as_bytes())?;
    file.sync_all()?;
    File::open(dir)?.sync_all()
}

/// Everybody whom the folder records, with the end of the certificate if that is known.
pub fn holders(dir: &Path) -> Vec<(Identity, Option<SystemTime>)> {
    let files = dir.read_dir().into_iter().flatten().flatten().map(|it| it.file_name());
    let certified = files.filter_map(|file| read(dir, file.to_str()?.strip_suffix(".joined")?));
    let issued = command::issued_in(dir).into_iter().map(|(it, terms)| (it, Some(terms.expires)));
    certified.chain(issued).collect()
}

fn read(dir: &Path, name: &str) -> Option<(Identity, Option<SystemTime>)> {
    let text = fs::read_to_string(record(dir, name)).ok()?;
    let mut lines = text.lines();
    let holder = Identity::with_rights(name, lines.next()?).ok()?;
    Some((holder, lines.next().and_then(|it| humantime::parse_rfc3339(it).ok())))
}

pub(crate) fn has_another_joined_as(dir: &Path, holder: &Identity) -> bool {
    let record = record(dir, holder.name());
    record.exists() && read(dir, holder.name()).is_none_or(|(other, _)| other != *holder)
}
