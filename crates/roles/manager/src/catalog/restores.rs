//! The catalog's records of rollbacks and clones.

use serde::{Deserialize, Serialize};
use twinsite_api::Name;
use twinsite_api::admin::Outcome;
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::VolumeId;
use twinsite_protocol::types::position::Era;
use twinsite_protocol::types::restores::{Made, Restore};
use twinsite_protocol::types::snapshot::{
    RollbackOrder, SnapshotId, SnapshotMark, SnapshotOrder, SnapshotOrders,
};

use super::{Group, Phase, Snapshot, Volume};

/// It is under way for as long as the snapshot that it keeps is [ordered](super::Phase::Ordered).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rollback {
    pub order: RollbackOrder,
    /// The revision from which no shard begins it. One that has begun may still finish it.
    pub withdrawn_in: Option<u64>,
    /// Whether this manager ordered it. If not, its command has failed, and the guests may be running again.
    #[serde(skip)]
    pub is_awaited: bool,
    /// The id of the command that ordered it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub command: Option<Name>,
    /// Whether every shard has been heard to have done without it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_given_up: bool,
    /// Whether it was under way in a record that has turned out to be old. The shards may then have
    /// carried it out, and deleted its snapshot since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_in_doubt: bool,
    /// The commands that ordered earlier ones and did not see them end, with their outcomes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier: Vec<(Name, Outcome)>,
}

impl Rollback {
    /// What has become of one that has ended, and whose snapshot is not listed, if that is known.
    pub(crate) fn verdict(&self) -> Option<Outcome> {
        (!self.is_in_doubt).then_some(if self.is_given_up { Outcome::Void } else { Outcome::Done })
    }
}

/// What a clone was made from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub volume: VolumeId,
    pub snapshot: SnapshotMark,
}

impl Origin {
    /// For a volume that may be a clone. It names no snapshot, so a log that lacks the volume never creates it.
    pub(crate) fn unknown(volume: VolumeId) -> Origin {
        Origin { volume, snapshot: SnapshotMark { order: SnapshotOrder(0), id: SnapshotId(0) } }
    }

    pub(super) fn image(self) -> VolumeId {
        self.snapshot.id.image_of(self.volume)
    }
}

/// The catalog has turned out to be old during a split, so it may have missed rollbacks and clones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MissedRestores {
    pub era: Era,
    /// They were made from snapshots that the catalog had listed by this revision.
    pub listed_by: u64,
}

impl Group {
    /// To be called when the nodes turn out to have a newer layout.
    pub(crate) fn note_missed_restores(&mut self, config: &Config) {
        let missed = MissedRestores { era: config.era, listed_by: self.revision };
        self.missed_restores = (!config.exposed.is_empty()).then_some(missed);
    }

    /// Records the restore that the catalog may have missed, before the operator deletes its origin. That is
    /// the newest of the snapshots that are meant, or else the volume `of` that snapshot.
    pub(crate) fn assume_restore(
        &mut self,
        of: Option<VolumeId>,
        is_meant: impl Fn(&Snapshot) -> bool,
    ) {
        let Some(MissedRestores { era, listed_by }) = self.missed_restores else { return };
        let mut meant =
            self.snapshots.iter().rev().filter(|it| it.ordered_in <= listed_by && is_meant(it));
        if let Some(from) = meant.find_map(Snapshot::mark) {
            self.restores.add(from, Made::Unknown { of }, self.shards().collect(), era);
        }
    }

    pub(crate) fn rollback_under_way(&self) -> Option<&Rollback> {
        let ordered = self.ordered_snapshot()?.order;
        self.last_rollback.as_deref().filter(|it| it.order.keeps == ordered)
    }

    pub(crate) fn withdraw_rollback(&mut self) {
        if let Some(rollback) = &mut self.last_rollback {
            rollback.withdrawn_in.get_or_insert(self.revision);
        }
    }

    /// The deleted snapshots that no copy is told to erase yet.
    pub(crate) fn deferred_snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.snapshots.iter().filter(|it| it.is_deleted() && self.restores.defer_deletion(it.order))
    }

    /// A gateway that has missed their deletion would otherwise serve them, even under a reused name.
    pub(super) fn withholding_deferred(&self, mut orders: SnapshotOrders) -> SnapshotOrders {
        let origins = self.restores.iter().map(|it| it.from);
        for mark in
            origins.filter(|mark| self.deferred_snapshots().any(|it| it.order == mark.order))
        {
            orders.withheld.insert(mark.id);
        }
        orders
    }

    /// Whether a deletion or a purge waits for both sites to have `restore`.
    pub(crate) fn has_deferred_for(&self, restore: &Restore) -> bool {
        let is_origin = |it: &Volume| restore.origin_volume() == Some(it.spec.id);
        self.deferred_snapshots().any(|it| it.order == restore.from.order)
            || self.volumes.iter().any(|it| it.is_purge_deferred && is_origin(it))
    }

    /// Takes back the deletions that relied on what a promotion has undone. The snapshot leaves its schedule.
    pub(crate) fn keep_origin(&mut self, restore: &Restore, has_snapshot: bool) {
        for volume in &mut self.volumes {
            volume.is_purge_deferred &= restore.origin_volume() != Some(volume.spec.id);
        }
        let SnapshotMark { order, id } = restore.from;
        let Some(at) = self.snapshots.iter().position(|it| it.order == order) else { return };
        let name = &self.snapshots[at].name;
        let is_reused = self.kept_snapshots().any(|it| it.name == *name && it.order != order);
        let snapshot = &mut self.snapshots[at];
        if has_snapshot {
            (snapshot.phase, snapshot.schedule) = (Phase::Taken(id), None);
            if is_reused {
                snapshot.name =
                    format!("found-{:016x}", order.0).parse().expect("the name is valid");
            }
        } else if snapshot.is_deleted() {
            self.delete_snapshot(order);
        }
    }

    /// What a clone was made from, unless that has gone.
    pub(crate) fn origin_of(&self, clone: &Volume) -> Option<(&Volume, &Snapshot)> {
        let origin = clone.origin?;
        let volume =
            self.volumes.iter().find(|it| it.spec.id == origin.volume && !it.is_purge_deferred);
        volume.zip(self.kept_snapshots().find(|it| it.order == origin.snapshot.order))
    }

    pub(crate) fn clones_of(&self, order: SnapshotOrder) -> impl Iterator<Item = &Volume> {
        self.live_volumes().filter(move |it| {
            it.origin.is_some_and(|origin| origin.snapshot.order == order)
                && !it.is_being_deleted()
                && self.origin_of(it).is_some()
        })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};
    use twinsite_protocol::types::ids::Site;

    use super::*;

    #[test]
    fn the_next_manager_does_not_send_the_order_for_a_rollback() {
        let mut group = Group::new("g".parse().unwrap(), Site::A, Default::default(), Vec::new());
        let kept = json!({
            "name": "kept", "order": 2, "ordered_at": 0, "ordered_in": 0, "shards": [], "phase": "ordered"
        });
        group.snapshots.push(from_value(kept).unwrap());
        let order = RollbackOrder {
            dates: Vec::new(),
            keeps: SnapshotOrder(2),
            to: SnapshotMark { order: SnapshotOrder(1), id: SnapshotId(1) },
            shards: Default::default(),
            holders: Default::default(),
            spared: Default::default(),
            revision: group.revision,
            config: Default::default(),
        };
        group.last_rollback = Some(Box::new(Rollback {
            order,
            withdrawn_in: None,
            is_awaited: true,
            command: None,
            is_given_up: false,
            is_in_doubt: false,
            earlier: Vec::new(),
        }));
        assert_eq!(group.layout().snapshots.take, Some(SnapshotOrder(2)));
        let loaded: Group = serde_json::from_slice(&serde_json::to_vec(&group).unwrap()).unwrap();
        assert_eq!(loaded.layout().snapshots.take, None);
    }
}
