//! Which volumes the locks of a log's snapshots keep from being purged, and what a copy reports of both.

use super::Log;
use crate::types::ids::VolumeId;
use crate::types::snapshot::{Locks, SnapshotContents, SnapshotOrder};
use crate::types::time::WallTime;
use crate::types::version::Version;

impl Log {
    /// The latest lock of a snapshot that has the volume, and was taken before that was deleted.
    pub(crate) fn lock_of_volume(&self, volume: VolumeId) -> Option<WallTime> {
        if self.locks.is_empty() {
            return None;
        }
        let deleted_at = self.fences.get(&volume).and_then(|it| it.deleted_at());
        if deleted_at.is_some() && self.misdates_deletions() {
            return None;
        }
        let holders = self.snapshots.holders_of(volume);
        let holders = holders.filter(|(taken_at, _)| deleted_at.is_none_or(|at| *taken_at < at));
        holders.filter_map(|(_, order)| self.locks.get(&order)).max().copied()
    }

    fn volume_locks(&self) -> impl Iterator<Item = (VolumeId, WallTime)> {
        let volumes = self.volumes.keys().take_while(|_| !self.locks.is_empty());
        volumes.filter_map(|&it| Some((it, self.lock_of_volume(it)?)))
    }

    /// The locks of the snapshots. Version 19 has no other place for those of the volumes.
    pub(crate) fn reported_locks(&self) -> Locks {
        let mut locks = self.locks.clone();
        if self.version() == Version::SAFEGUARDS {
            locks.extend(
                self.volume_locks().map(|(it, end)| (SnapshotOrder::standing_for(it), end)),
            );
        }
        locks
    }

    pub(crate) fn reported_contents(&self, in_force: Version) -> SnapshotContents {
        if in_force.max(self.version()) < Version::TAGGED {
            return SnapshotContents::default();
        }
        SnapshotContents {
            shards: self.snapshots.shards().collect(),
            created_after: self.snapshots.created_after(self.volumes.keys().copied()),
            volume_locks: self.volume_locks().collect(),
            kept_until: None,
        }
    }
}

#[test]
fn a_lock_keeps_no_volume_that_was_deleted_before_its_snapshot_even_after_a_rollback() {
    use super::Entry;
    use super::rollback::{Rollback, RollbackStep};
    use crate::types::fence::{FencePolicy, Presence};
    use crate::types::snapshot::{SnapshotId, SnapshotMark};

    let [to, keeps] =
        [2, 4].map(|it| SnapshotMark { order: SnapshotOrder(it), id: SnapshotId(it) });
    let (volume, presence) = (VolumeId(0), Presence { serial: 1, named: None });
    for version in [Version::SNAPSHOTS, Version::SAFEGUARDS] {
        let (mut log, shards) = (Log::default(), Default::default());
        let rollback = Rollback { keeps, to, shards, revision: 1, volumes: vec![volume] };
        for entry in [
            Entry::Version(version),
            Entry::Resize { volume, size: 4096 },
            Entry::Fence {
                volume,
                policy: Box::new(FencePolicy { presence, ..Default::default() }),
            },
            Entry::Snapshot(to),
            Entry::LockSnapshot(to.order, WallTime(9)),
            Entry::Rollback(RollbackStep::Prepare(Box::new(rollback))),
            Entry::Rollback(RollbackStep::Commit(keeps)),
            Entry::Version(Version::SAFEGUARDS),
        ] {
            log.append(entry);
            log.apply_next();
            assert_eq!(log.lock_of_volume(volume), None);
        }
        assert!(log.rollbacks.has_any() && !log.locks.is_empty());
    }
}
