//! Secrets, in the form that `nvme gen-dhchap-key` prints and `nvme connect` takes.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use crc_fast::crc32_iso_hdlc;
use ring::hmac;

use super::algorithm;
use crate::Nqn;

/// Its `Debug` form hides it.
#[derive(Clone)]
pub struct Secret {
    bytes: Vec<u8>,
    /// The hash that binds it to its owner's name, or zero.
    hash: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSecret {
    #[error("a secret has the form DHHC-1:00:BASE64:, as `nvme gen-dhchap-key` prints it")]
    Form,
    #[error("a secret has 32, 48 or 64 bytes")]
    Length,
    #[error("the secret does not match its checksum; it may have been mistyped")]
    Checksum,
}

impl Secret {
    pub fn new(random: [u8; 32]) -> Secret {
        Secret { bytes: random.into(), hash: 0 }
    }

    pub fn reveal(&self) -> String {
        let checked = [&self.bytes[..], &crc32_iso_hdlc(&self.bytes).to_le_bytes()].concat();
        format!("DHHC-1:{:02}:{}:", self.hash, BASE64_STANDARD.encode(checked))
    }

    pub(super) fn key(&self, purpose: hmac::Algorithm, owner: &Nqn) -> hmac::Key {
        let Some(binding) = algorithm(self.hash) else {
            return hmac::Key::new(purpose, &self.bytes);
        };
        let text = format!("{owner}NVMe-over-Fabrics");
        let bound = hmac::sign(&hmac::Key::new(binding, &self.bytes), text.as_bytes());
        hmac::Key::new(purpose, bound.as_ref())
    }
}

impl FromStr for Secret {
    type Err = BadSecret;

    fn from_str(text: &str) -> Result<Secret, BadSecret> {
        let fields = Vec::from_iter(text.split(':'));
        let ["DHHC-1", hash @ ("00" | "01" | "02" | "03"), encoded, ""] = fields[..] else {
            return Err(BadSecret::Form);
        };
        let checked = BASE64_STANDARD.decode(encoded).map_err(|_| BadSecret::Form)?;
        let parts = checked.split_last_chunk().filter(|it| matches!(it.0.len(), 32 | 48 | 64));
        let (bytes, checksum) = parts.ok_or(BadSecret::Length)?;
        if crc32_iso_hdlc(bytes).to_le_bytes() != *checksum {
            return Err(BadSecret::Checksum);
        }
        Ok(Secret { bytes: bytes.into(), hash: hash.parse().map_err(|_| BadSecret::Form)? })
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}
