//! Where the rules of versions 17 and 18 differ from those of today, apart from the fences.
//!
//! No process runs at those versions. But a log has their rules until it is raised, so that members who
//! were stopped at different entries come to the same state. These rules never change.

use super::Log;
use crate::types::version::Version;

impl Log {
    fn is_before_19(&self) -> bool {
        self.version() < Version::SAFEGUARDS
    }

    /// A rollback also resets the fences of deleted volumes.
    pub(super) fn resets_deleted_volumes(&self) -> bool {
        self.is_before_19()
    }

    /// So a rollback has hidden when a volume was deleted. Only the manager can judge those volumes.
    pub(super) fn misdates_deletions(&self) -> bool {
        self.resets_deleted_volumes() && self.rollbacks.has_any()
    }

    /// After a rollback, or the loss of a clone's origin, a resync compares every volume anew.
    pub(crate) fn restarts_every_comparison(&self) -> bool {
        self.is_before_19()
    }

    /// Nothing records what has been written to a clone, or to a volume since its rollback.
    pub(crate) fn forgets_origins(&self) -> bool {
        self.is_before_19()
    }
}
