//! The version by whose rules a log applies its entries. Every member switches at the same entry.

use serde::{Deserialize, Serialize};

use super::Log;
use super::authors::Authors;
use crate::types::validate::{Validate, Validity};
use crate::types::version::Version;

/// A version that gives a log further state adds a variant to hold it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum LogVersion {
    #[default]
    First,
    Raised(Version),
    WithAuthors(Version, Authors),
}

impl Validate for LogVersion {
    fn validate(&self) -> Validity {
        match self {
            LogVersion::First => Ok(()),
            LogVersion::Raised(version) => version.validate(),
            LogVersion::WithAuthors(version, authors) => version.validate().and(authors.validate()),
        }
    }
}

impl LogVersion {
    pub(super) fn number(&self) -> Version {
        match *self {
            LogVersion::First => Version::FIRST,
            LogVersion::Raised(version) | LogVersion::WithAuthors(version, _) => version,
        }
    }
}

impl Log {
    /// The committed version.
    pub(crate) fn version(&self) -> Version {
        self.version.number()
    }

    /// Applies the entry that has just been committed.
    pub(super) fn raise_version(&mut self, to: Version) {
        let to = self.version().max(to);
        if to >= Version::SAFEGUARDS && self.misdates_deletions() {
            self.fences.values_mut().for_each(|it| it.forget_when_deleted());
        }
        if to >= Version::TAGGED {
            let now = self.committed().index;
            self.fences.values_mut().for_each(|it| it.convert_last_writes(now));
        }
        self.version = match std::mem::take(&mut self.version) {
            LogVersion::WithAuthors(_, authors) => LogVersion::WithAuthors(to, authors),
            _ if to < Version::SAFEGUARDS => LogVersion::Raised(to),
            _ => LogVersion::WithAuthors(to, Authors::after(self.committed().index)),
        };
        self.raise_fences();
    }
}
