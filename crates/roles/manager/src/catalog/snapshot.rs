//! The catalog's records of a group's snapshots.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinsite_api::Name;
use twinsite_api::sync::SnapshotNames;
use twinsite_protocol::types::config::Timeline;
use twinsite_protocol::types::fence::NameHash;
use twinsite_protocol::types::ids::ShardIndex;
use twinsite_protocol::types::snapshot::{
    Scope, SnapshotId, SnapshotMark, SnapshotOrder, SnapshotOrders,
};
use twinsite_protocol::types::time::WallTime;

use super::{Group, Turn, Volume};
use crate::clock::{Counted, Reading};

/// The longest lock. Nobody can take back a slip of the finger.
pub(crate) const LOCK_MAX: Duration = Duration::from_secs(3660 * 24 * 3600);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub name: Name,
    pub order: SnapshotOrder,
    /// Set if it keeps what a rollback replaces: the snapshot to which that returns.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub before_rollback_to: Option<Name>,
    /// Whether a shard has been seen in service without it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_given_up: bool,
    /// Whether both sites are known to have had it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_mirrored: bool,
    /// Whether it comes from an old record, and no shard has been heard to have it since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unconfirmed: bool,
    /// Whether its schedule comes from an old record, and leaves it until that is set again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_spared: bool,
    /// Whether it was ordered or found while hosts were held for images of different moments, so that it
    /// may have those.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unordered: bool,
    pub ordered_at: WallTime,
    /// The group's revision in which it was ordered.
    pub ordered_in: u64,
    /// The only one in which it may be taken.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeline: Option<Timeline>,
    /// Those that had volumes then.
    pub shards: BTreeSet<ShardIndex>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub locked_until: Option<WallTime>,
    /// The count at which that lock ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lock_ends: Option<Counted>,
    /// The schedule that took it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub schedule: Option<Name>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub turn: Option<Turn>,
    pub phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Phase {
    Ordered,
    /// Every shard has committed it, at this instant.
    Taken(SnapshotId),
    /// Its deletion was ordered in this revision. The record stays until no copy has the snapshot.
    DeletedIn(u64),
}

impl Snapshot {
    /// One that has been ordered, at no known date.
    pub(crate) fn new(
        name: Name,
        order: SnapshotOrder,
        ordered_in: u64,
        shards: BTreeSet<ShardIndex>,
    ) -> Snapshot {
        Snapshot {
            name,
            order,
            before_rollback_to: None,
            is_given_up: false,
            is_mirrored: false,
            unconfirmed: false,
            is_spared: false,
            is_unordered: false,
            ordered_at: WallTime::default(),
            ordered_in,
            timeline: None,
            shards,
            locked_until: None,
            lock_ends: None,
            schedule: None,
            turn: None,
            phase: Phase::Ordered,
        }
    }

    pub(crate) fn mark(&self) -> Option<SnapshotMark> {
        let Phase::Taken(id) = self.phase else { return None };
        Some(SnapshotMark { order: self.order, id })
    }

    fn scope(&self) -> Option<Scope> {
        Some(Scope { shards: self.shards.iter().copied().collect(), timeline: self.timeline? })
    }

    pub(crate) fn is_deleted(&self) -> bool {
        matches!(self.phase, Phase::DeletedIn(_))
    }

    /// If so, the shard has an image of the volume, even of one that was deleted at the time.
    pub(crate) fn is_newer_than(&self, volume: &Volume) -> bool {
        volume.created_in < self.ordered_in
    }

    pub(crate) fn has(&self, volume: &Volume) -> bool {
        self.finds_whole(volume)
            && volume.deleted.as_ref().is_none_or(|it| self.ordered_in <= it.revision)
    }

    /// Locks it until a date that is no earlier than its lock's.
    pub(crate) fn lock_until(&mut self, until: WallTime, now: Reading) {
        self.locked_until = Some(until);
        self.lock_ends = self.lock_ends.max(Some(now.count_at(until)));
    }

    /// When its lock ends or has ended. An order can be withdrawn until it is carried out.
    pub(crate) fn lock_end(&self, group: &Group) -> Option<Reading> {
        let wall = self.locked_until.filter(|_| self.mark().is_some())?;
        Some(Reading { wall, counted: self.lock_ends.unwrap_or_else(|| group.count_at(wall)) })
    }

    /// The date of its lock, unless that has ended.
    pub(crate) fn lock(&self, group: &Group, now: Reading) -> Option<WallTime> {
        self.lock_end(group).filter(|end| !now.has_reached(*end)).map(|end| end.wall)
    }
}

impl Group {
    /// Those that have not been deleted, the oldest first.
    pub(crate) fn kept_snapshots(&self) -> impl Iterator<Item = &Snapshot> + Clone {
        self.snapshots.iter().filter(|snapshot| !snapshot.is_deleted())
    }

    pub(crate) fn ordered_snapshot(&self) -> Option<&Snapshot> {
        self.snapshots.iter().find(|snapshot| snapshot.phase == Phase::Ordered)
    }

    /// The revision must have been raised.
    pub(crate) fn delete_snapshot(&mut self, order: SnapshotOrder) {
        for snapshot in self.snapshots.iter_mut().filter(|it| it.order == order) {
            snapshot.phase = Phase::DeletedIn(self.revision);
        }
        self.restores.forget(|it| it.is_undone && it.is_rollback_with(order));
    }

    /// For a record that is out of date. Its snapshots may have been deleted since, and its schedules
    /// removed or told to keep more.
    pub(crate) fn mark_snapshots_unconfirmed(&mut self) {
        for snapshot in &mut self.snapshots {
            snapshot.unconfirmed = snapshot.mark().is_some() && !snapshot.is_given_up;
            snapshot.is_spared = snapshot.schedule.is_some();
        }
        for schedule in self.schedules.values_mut() {
            schedule.gave_way |= std::mem::take(&mut schedule.rule.gives_way);
        }
    }

    pub(crate) fn snapshot_orders(&self) -> SnapshotOrders {
        let deleted = self.snapshots.iter().filter(|it| it.is_deleted()).map(|it| it.order);
        let is_withdrawn =
            self.rollback_under_way().is_some_and(|it| it.withdrawn_in.is_some() || !it.is_awaited);
        let clones = self.volumes.iter().filter_map(|it| Some((it.spec.id, it.origin?.image())));
        let taken = self.snapshots.iter().filter(|it| it.phase != Phase::Ordered);
        let mut orders = SnapshotOrders {
            rollback: self.last_rollback.as_ref().map(|it| Box::new(it.order.clone())),
            clones: clones.collect(),
            pause: self.pause,
            take: self.ordered_snapshot().map(|it| it.order).filter(|_| !is_withdrawn),
            deleted: deleted.filter(|it| !self.restores.defer_deletion(*it)).collect(),
            locks: taken.filter_map(|it| Some((it.order, it.locked_until?))).collect(),
            scope: self.ordered_snapshot().and_then(Snapshot::scope).map(Box::new),
            schedules: Some(self.schedules.keys().map(|it| NameHash::of(it.as_str())).collect()),
            none_gives_way: !self.schedules.values().any(|it| it.rule.gives_way),
            unfinished: self.unfinished_images(),
            ..SnapshotOrders::default()
        };
        // Of one that was found on the nodes, it is not known which shards have only deleted it.
        let known = self.snapshots.iter().filter(|it| it.ordered_at != WallTime::default());
        let in_use = BTreeSet::from_iter(self.volumes.iter().map(|it| it.spec.shard));
        for (mark, shards) in known.filter_map(|it| Some((it.mark()?, &it.shards))) {
            orders.predating.extend(in_use.difference(shards).map(|shard| (mark.id, *shard)));
        }
        orders
    }

    pub(crate) fn snapshot_names(&self) -> SnapshotNames {
        let names = self.snapshots.iter().filter_map(|it| Some((it.name.clone(), it.mark()?.id)));
        let given_up =
            self.snapshots.iter().filter(|it| it.is_given_up).filter_map(|it| Some(it.mark()?.id));
        SnapshotNames {
            revision: self.revision,
            names: names.collect(),
            given_up: given_up.collect(),
        }
    }
}
