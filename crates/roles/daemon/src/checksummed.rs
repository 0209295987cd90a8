//! Stores a value as its encoding, followed by a CRC-32C of that encoding and of its format.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use twinsite_formats::Upgrade;
use twinsite_protocol::util::codec;
use twinsite_storage::Format;

/// A value passes its checksum, so it is no damage, but this version cannot read it. The process
/// must stop, since these values guard against old data and old writers.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Unknown {
    #[error("it has the unknown format {0}; run the release that wrote it")]
    Format(u8),
    #[error("it is intact but of an unknown format ({0}); run the release that wrote it")]
    Encoding(postcard::Error),
}

impl Unknown {
    pub(crate) fn at(self, path: &Path) -> io::Error {
        io::Error::other(format!("cannot read {}: {self}", path.display()))
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_as(Format::CURRENT, value)
}

pub(crate) fn encode_as(format: Format, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = codec::to_vec(value);
    bytes.extend(checksum(format, &bytes));
    bytes
}

pub(crate) fn checksum(format: Format, body: &[u8]) -> [u8; 4] {
    let plain = crc_fast::crc32_iscsi(body).to_le_bytes();
    match format {
        Format::OF_0_3 => plain,
        Format(number) => crc_fast::crc32_iscsi(&[&plain[..], &[number]].concat()).to_le_bytes(),
    }
}

/// The format and the body of a value, or `None` if it is damaged.
pub(crate) fn intact(bytes: &[u8]) -> Result<Option<(Format, &[u8])>, Unknown> {
    // Four zeros are the checksum of nothing, and no value is empty.
    let Some((body @ [_, ..], sum)) = bytes.split_last_chunk() else { return Ok(None) };
    match Format::find(|format| checksum(format, body) == *sum) {
        Some(format) if !format.is_known() => Err(Unknown::Format(format.0)),
        found => Ok(found.map(|format| (format, body))),
    }
}

/// Returns `None` if the value is damaged.
pub(crate) fn decode<T: DeserializeOwned>(
    bytes: &[u8],
    from_0_3: &Upgrade,
) -> Result<Option<T>, Unknown> {
    let decode = |(format, body): (Format, _)| codec::from_bytes(&format.upgraded(body, from_0_3)?);
    intact(bytes)?.map(decode).transpose().map_err(Unknown::Encoding)
}

/// Reads a value. A file that is missing, unreadable or damaged counts as empty.
pub(crate) fn load<T>(path: &Path, from_0_3: &Upgrade) -> io::Result<T>
where
    T: DeserializeOwned + Default,
{
    match with_retries(|| fs::read(path)).map(|bytes| decode(&bytes, from_0_3)) {
        Ok(Ok(Some(value))) => return Ok(value),
        Ok(Err(unknown)) => return Err(unknown.at(path)),
        Ok(Ok(None)) => {
            tracing::warn!(error = %"it failed its checksum", "ignored {}", path.display())
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Err(error) => tracing::warn!(%error, "ignored {}", path.display()),
    }
    Ok(T::default())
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
    fn a_file_that_is_intact_but_unknown_is_not_taken_for_empty() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let load = |bytes| {
            fs::write(&file, bytes).unwrap();
            load::<[u8; 16]>(file.path(), &crate::format_12::DIVERGED_KEY)
        };
        let is_refused = |bytes| load(bytes).unwrap_err().to_string().contains("unknown format");
        for format in Format::KNOWN {
            assert_eq!(load(encode_as(format, &[7u8; 16])).unwrap(), [7; 16]);
            assert!(is_refused(encode_as(format, &[7u8; 15])));
            assert!(is_refused(encode_as(format, &[7u8; 17])));
        }
        assert!(is_refused(encode_as(Format(14), &[7u8; 16])));
    }

    #[test]
    fn a_read_that_fails_in_passing_is_repeated() {
        let mut results = [Err(io::Error::other("once")), Ok(7)].into_iter();
        assert_eq!(with_retries(|| results.next().unwrap()).unwrap(), 7);
    }
}
