//! A value on disk: its postcard encoding, then that encoding's CRC-32C.

use serde::Serialize;
use serde::de::DeserializeOwned;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Damage {
    #[error("it failed its checksum")]
    Checksum,
    #[error("it cannot be decoded: {0}")]
    Encoding(#[from] postcard::Error),
}

pub(crate) fn seal(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(value).expect("whatever is stored can be encoded");
    bytes.extend(crc_fast::crc32_iscsi(&bytes).to_le_bytes());
    bytes
}

pub(crate) fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Damage> {
    match bytes.split_last_chunk() {
        Some((body, checksum)) if crc_fast::crc32_iscsi(body).to_le_bytes() == *checksum => {
            Ok(postcard::from_bytes(body)?)
        }
        _ => Err(Damage::Checksum),
    }
}
