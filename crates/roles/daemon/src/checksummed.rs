//! Stores a value as its postcard encoding, followed by that encoding's CRC-32C.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Damage {
    #[error("it failed its checksum")]
    Checksum,
    #[error("it cannot be decoded: {0}")]
    Encoding(#[from] postcard::Error),
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(value).expect("whatever is stored can be encoded");
    bytes.extend(crc_fast::crc32_iscsi(&bytes).to_le_bytes());
    bytes
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Damage> {
    match bytes.split_last_chunk() {
        Some((body, checksum)) if crc_fast::crc32_iscsi(body).to_le_bytes() == *checksum => {
            Ok(postcard::from_bytes(body)?)
        }
        _ => Err(Damage::Checksum),
    }
}

/// Reads a value that the manager can supply again, so a missing or damaged file counts as empty.
pub(crate) fn load<T: DeserializeOwned + Default>(path: &Path) -> T {
    let loaded = match with_retries(|| fs::read(path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return T::default(),
        read => read.and_then(|bytes| decode(&bytes).map_err(io::Error::other)),
    };
    loaded
        .inspect_err(|error| tracing::warn!(%error, "ignored {}", path.display()))
        .unwrap_or_default()
}

/// Repeats a read that fails for two seconds, since the error may pass.
pub(crate) fn with_retries<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    for pause in (0..8).map(|retry| Duration::from_millis(8 << retry)) {
        match read() {
            Err(error) if error.kind() != io::ErrorKind::NotFound => std::thread::sleep(pause),
            result => return result,
        }
    }
    read()
}

/// Creates or empties a file. A new one can be read only by its owner, since it may hold keys.
pub(crate) fn create_private(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(true).mode(0o600).open(path)
}

/// Replaces the file atomically and durably.
pub(crate) fn save(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let draft = path.with_added_extension("draft");
    let mut file = create_private(&draft)?;
    file.write_all(&encode(value))?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    File::open(path.parent().unwrap_or(path))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_that_fails_in_passing_is_repeated() {
        let mut results = [Err(io::Error::other("once")), Ok(7)].into_iter();
        assert_eq!(with_retries(|| results.next().unwrap()).unwrap(), 7);
    }
}
