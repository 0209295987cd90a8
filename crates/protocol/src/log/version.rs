//! The version by whose rules a log applies its entries. Every member switches at the same entry.

use serde::{Deserialize, Serialize};

use super::Log;
use crate::types::version::Version;

/// A version that gives a log further state adds a variant to hold it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub enum LogVersion {
    #[default]
    First,
    Raised(Version),
}

impl Log {
    /// The committed version.
    pub(crate) fn version(&self) -> Version {
        match self.version {
            LogVersion::First => Version::FIRST,
            LogVersion::Raised(version) => version,
        }
    }
}
