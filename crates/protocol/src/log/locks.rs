//! Which volumes the locks of a log's snapshots keep from being purged.

use super::Log;
use crate::types::ids::VolumeId;
use crate::types::snapshot::{Locks, SnapshotOrder};
use crate::types::time::WallTime;
use crate::types::version::Version;

impl Log {
    /// The latest lock of a snapshot that has the volume, and was taken before that was deleted.
    pub(crate) fn lock_of_volume(&self, volume: VolumeId) -> Option<WallTime> {
        if self.locks.is_empty() {
            return None;
        }
        let deleted_at = self.fences.get(&volume).and_then(|it| it.deleted_at());
        let holders = self.snapshots.holders_of(volume);
        let holders = holders.filter(|(taken_at, _)| deleted_at.is_none_or(|at| *taken_at < at));
        holders.filter_map(|(_, order)| self.locks.get(&order)).max().copied()
    }

    /// The locks of the snapshots and of their volumes. A manager of version 18 takes only the former.
    pub(crate) fn reported_locks(&self) -> Locks {
        let mut locks = self.locks.clone();
        if !locks.is_empty() && self.version() >= Version::SAFEGUARDS {
            let entry = |&it| Some((SnapshotOrder::standing_for(it), self.lock_of_volume(it)?));
            locks.extend(self.volumes.keys().filter_map(entry));
        }
        locks
    }
}
