//! What a seat knows of its grants, beside who holds it and who is to.

use serde::{Deserialize, Serialize};

use crate::types::position::Index;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredMarks", into = "StoredMarks")]
pub(super) struct Marks {
    /// When the heir first found the holder there with a lock.
    pub(super) heir_waits_since: Option<Index>,
    /// The last guest that was given the disk while it ran, and so locked it without a claim. There is
    /// none before version 19.
    pub(super) unclaimed: Option<Index>,
}

/// Version 18 has the first two, as an option.
#[derive(Serialize, Deserialize)]
enum StoredMarks {
    None,
    HeirWaitsSince(Index),
    All(Option<Index>, Index),
}

impl From<Marks> for StoredMarks {
    fn from(Marks { heir_waits_since, unclaimed }: Marks) -> StoredMarks {
        match unclaimed {
            None => heir_waits_since.map_or(StoredMarks::None, StoredMarks::HeirWaitsSince),
            Some(grant) => StoredMarks::All(heir_waits_since, grant),
        }
    }
}

impl From<StoredMarks> for Marks {
    fn from(stored: StoredMarks) -> Marks {
        let (heir_waits_since, unclaimed) = match stored {
            StoredMarks::None => Default::default(),
            StoredMarks::HeirWaitsSince(since) => (Some(since), None),
            StoredMarks::All(since, grant) => (since, Some(grant)),
        };
        Marks { heir_waits_since, unclaimed }
    }
}
