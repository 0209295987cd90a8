//! Writes a group's [`SnapshotNote`], and mends an old record with the one that a node has kept.

use std::collections::BTreeSet;
use std::sync::Arc;

use twinsite_api::Name;
use twinsite_api::sync::{Expiry, NOTED_MAX, NotedSchedule, NotedSnapshot, SnapshotNote};

use super::{Group, Schedule, Snapshot, Turn, Volume};
use crate::clock::Counted;

/// A note that was as new as the nodes' layout when the record was found to be old.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Recalled {
    pub note: Arc<SnapshotNote>,
    pub at: Counted,
    /// Whether its schedules can be relied on too. What it says of a snapshot never changes.
    pub is_latest: bool,
}

fn noted((name, Schedule { rule, .. }): (&Name, &Schedule)) -> NotedSchedule {
    NotedSchedule { name: name.clone(), every_seconds: rule.every_seconds, keep: rule.keep.into() }
}

impl Group {
    pub(crate) fn snapshot_note(&self) -> Option<SnapshotNote> {
        if self.snapshots.is_empty() && self.schedules.is_empty() {
            return None;
        }
        // The records of deleted snapshots pile up while a site is away.
        let latest = self.snapshots.len().saturating_sub(NOTED_MAX / 2);
        let (earlier, latest) = self.snapshots.split_at(latest);
        let earlier = earlier.iter().filter(|it| !it.is_deleted()).take(NOTED_MAX / 2);
        let snapshots = Vec::from_iter(earlier.chain(latest));
        let turn = |snapshot: &Snapshot| {
            let name = snapshot.schedule.as_ref().filter(|_| !snapshot.is_spared)?;
            let ((_, schedule), index) =
                self.schedules.iter().zip(0..).find(|it| it.0.0 == name)?;
            Some((index, schedule.turn_of(self, snapshot).began))
        };
        let last_turn =
            snapshots.iter().filter_map(|it| Some(turn(it)?.1)).max().unwrap_or_default();
        let describe = |it: &&Snapshot| NotedSnapshot {
            order: it.order,
            ordered_at: it.ordered_at,
            shards: it.shards.clone(),
            expiry: turn(it)
                .map(|(schedule, began)| Expiry { schedule, age_ms: last_turn.0 - began.0 }),
        };
        let lacked = |volume: &Volume| {
            let count = snapshots.iter().take_while(|it| !it.is_newer_than(volume)).count();
            (count > 0).then_some((volume.spec.id, count as u16))
        };
        Some(SnapshotNote {
            group: self.id,
            revision: self.revision,
            schedules: self.schedules.iter().map(noted).collect(),
            snapshots: snapshots.iter().map(describe).collect(),
            newer_volumes: self.volumes.iter().filter_map(lacked).collect(),
            proof: Default::default(),
        })
    }

    /// For a record whose snapshots have just been marked as unconfirmed. Each schedule that is still in
    /// force gets back those that it was to delete.
    pub(crate) fn recall(&mut self, recalled: Option<Recalled>) {
        self.recalled = recalled;
        let mut snapshots = std::mem::take(&mut self.snapshots);
        snapshots.iter_mut().for_each(|it| _ = self.return_to_schedule(it));
        self.snapshots = snapshots;
    }

    /// Whether the nodes have shown that a schedule of an old record is still in force.
    pub(crate) fn recalls_schedule(&self, name: &Name) -> bool {
        let both = self.recalled.as_ref().zip(self.schedules.get_key_value(name));
        both.is_some_and(|(recalled, it)| {
            recalled.is_latest && recalled.note.schedules.contains(&noted(it))
        })
    }

    /// Fills in what the note says of a snapshot that the record has forgotten.
    pub(crate) fn recall_snapshot(&self, snapshot: &mut Snapshot) {
        let Some(Recalled { note, .. }) = &self.recalled else { return };
        let mut all = note.snapshots.iter().zip(0..);
        let Some((noted, index)) = all.find(|it| it.0.order == snapshot.order) else { return };
        let newer = note.newer_volumes.iter().filter(|(_, count)| index < *count);
        snapshot.newer_volumes = BTreeSet::from_iter(newer.map(|(id, _)| *id));
        (snapshot.ordered_at, snapshot.shards) = (noted.ordered_at, noted.shards.clone());
        self.return_to_schedule(snapshot);
    }

    fn return_to_schedule(&self, snapshot: &mut Snapshot) -> Option<()> {
        let Recalled { note, at, .. } = self.recalled.as_ref()?;
        let expiry = note.snapshots.iter().find(|it| it.order == snapshot.order)?.expiry?;
        let schedule = note.schedules.get(usize::from(expiry.schedule));
        let NotedSchedule { name, every_seconds, .. } =
            schedule.filter(|it| self.recalls_schedule(&it.name))?.clone();
        snapshot.turn =
            Some(Turn { began: Counted(at.0.saturating_sub(expiry.age_ms)), every_seconds });
        (snapshot.schedule, snapshot.is_spared) = (Some(name), false);
        Some(())
    }
}
