//! What a seat knows of its grants, beside who holds it and who is to.

use serde::{Deserialize, Serialize};

use crate::types::position::Index;
use crate::types::validate::{Validate, Validity, at_most};

const REPLACED_MAX: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredMarks", into = "StoredMarks")]
pub(super) struct Marks {
    /// When the heir first found the holder there with a lock.
    pub(super) heir_waits_since: Option<Index>,
    pub(super) grants: MarkedGrants,
}

/// It is empty before version 19.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct MarkedGrants {
    /// The last guest that was given the disk while it ran, and so locked it without a claim.
    pub(super) unclaimed: Option<Index>,
    /// The last heir whose source seems to have been a guest that had been replaced.
    pub(super) doubted: Option<Index>,
    /// The last that were replaced while they were connected, and have not left since.
    replaced: Vec<Index>,
}

impl MarkedGrants {
    pub(super) fn add_replaced(&mut self, grant: Index) {
        if self.replaced.len() == REPLACED_MAX {
            self.replaced.remove(0);
        }
        self.replaced.push(grant);
    }

    /// Says whether it had been replaced.
    pub(super) fn take_replaced(&mut self, grant: Index) -> bool {
        self.replaced.extract_if(.., |it| *it == grant).count() > 0
    }
}

/// Version 18 has the first two, as an option.
#[derive(Serialize, Deserialize)]
enum StoredMarks {
    None,
    HeirWaitsSince(Index),
    All(Option<Index>, MarkedGrants),
}

impl From<Marks> for StoredMarks {
    fn from(Marks { heir_waits_since, grants }: Marks) -> StoredMarks {
        match grants == MarkedGrants::default() {
            true => heir_waits_since.map_or(StoredMarks::None, StoredMarks::HeirWaitsSince),
            false => StoredMarks::All(heir_waits_since, grants),
        }
    }
}

impl From<StoredMarks> for Marks {
    fn from(stored: StoredMarks) -> Marks {
        let (heir_waits_since, grants) = match stored {
            StoredMarks::None => Default::default(),
            StoredMarks::HeirWaitsSince(since) => (Some(since), MarkedGrants::default()),
            StoredMarks::All(since, grants) => (since, grants),
        };
        Marks { heir_waits_since, grants }
    }
}

impl Validate for Marks {
    fn validate(&self) -> Validity {
        at_most(self.grants.replaced.len(), REPLACED_MAX)
    }
}
