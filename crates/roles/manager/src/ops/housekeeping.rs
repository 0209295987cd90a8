//! The background task that follows schedules, purges deleted volumes, and makes room on full nodes.
//!
//! It only records orders, and reconciliation sees them through. So another manager can take over
//! at any moment, and it asks for no faster reports.

use std::time::Duration;

use twinsite_api::Name;
use twinsite_api::admin::EventKind;
use twinsite_protocol::types::ids::{GroupId, VolumeId};

use super::deletion::{edit_volume, order_purge};
use super::snapshots::add_order;
use crate::catalog::{Edit, Group};
use crate::clock::{self, Reading};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::places::Taker;
use crate::rules::room::{self, Needed, Rounds};
use crate::rules::{deleted, erasure, revisions, schedules};
use crate::state::State;

const PERIOD: Duration = Duration::from_millis(250);

/// The task sleeps at least this many times as long as it has held the state's lock.
const IDLE_FACTOR: u32 = 10;

/// The most groups whose schedules act in one pass. More are due only after an outage.
const GROUPS_AT_ONCE: usize = 8;

#[derive(Default)]
struct Done {
    events: Vec<(EventKind, Name, String)>,
    /// The handles of the volumes that are being purged.
    purged: Vec<Name>,
    round: Rounds,
}

pub(crate) async fn run(manager: Manager) {
    super::inspect::await_first_reports(&manager).await;
    loop {
        let timed = |state: &State| {
            let began = std::time::Instant::now();
            let (edits, done) = plan(state);
            Ok((edits, (done, began.elapsed())))
        };
        let mut rest = PERIOD;
        match manager.edit(timed).await {
            Ok((done, worked)) => {
                rest = rest.max(worked * IDLE_FACTOR);
                done.record(&manager);
            }
            Err(Error::CatalogDown) => {}
            Err(error) => tracing::error!("{error}"),
        }
        tokio::time::sleep(rest).await;
    }
}

/// Orders the purges that are due in a group that has just deleted a volume, and returns the volumes' handles.
pub(super) async fn purge_now(
    manager: &Manager,
    group: GroupId,
    deleted: VolumeId,
) -> Result<Vec<Name>, Error> {
    let plan = move |state: &State| {
        let mut done = Done::default();
        let next = state.wanted.get(group).map(|it| revisions::next_for_erasing(state, it));
        let Some(Ok(mut next)) = next else { return Ok((Vec::new(), done)) };
        let has_changed = done.purge(state, &mut next, &room::needed_of(state, deleted));
        // The task may have come first.
        let purging =
            next.volumes.iter().filter(|it| it.deleted.is_some() && it.is_being_deleted());
        done.purged = purging.map(|it| it.name.clone()).collect();
        Ok((Vec::from_iter(has_changed.then(|| next.into())), done))
    };
    Ok(manager.edit(plan).await?.record(manager))
}

fn plan(state: &State) -> (Vec<Edit>, Done) {
    let needed = room::needed(state);
    let (mut edits, mut done, mut turns_left) = (Vec::new(), Done::default(), GROUPS_AT_ONCE);
    let turn =
        |it: &Group| Some(schedules::due(state, it).filter(|_| it.ordered_snapshot().is_none())?.0);
    let mut groups = Vec::from_iter(state.wanted.groups().map(|group| (turn(group), group)));
    groups.sort_by_key(|(turn, _)| *turn);
    for (turn, known) in groups {
        let has_turn =
            turns_left > 0 && (turn.is_some() || !schedules::surplus(state, known).is_empty());
        if !has_turn
            && !needed.snapshots.contains_key(&known.id)
            && deleted::due(state, known, &needed).is_empty()
        {
            continue;
        }
        let Ok(mut group) = revisions::next_for_erasing(state, known) else { continue };
        let has_erased =
            done.purge(state, &mut group, &needed) | done.give_way(state, &mut group, &needed);
        let has_acted = has_turn && follow_schedules(state, &mut group);
        turns_left -= usize::from(has_acted);
        edits.extend((has_erased || has_acted).then(|| group.into()));
    }
    edits.extend(state.count_to_save());
    (edits, Done { round: needed.round, ..done })
}

/// Returns whether it has changed the group. It records no event, since thousands a day would push all
/// others out of the history. `status` shows a schedule that is late.
fn follow_schedules(state: &State, group: &mut Group) -> bool {
    let surplus = schedules::surplus(state, group);
    surplus.iter().for_each(|order| group.delete_snapshot(*order));
    take_due_snapshot(state, group).is_some() || !surplus.is_empty()
}

fn take_due_snapshot(state: &State, group: &mut Group) -> Option<()> {
    let (schedule, now) = (schedules::due(state, group)?.1.clone(), state.time());
    let lock = Duration::from_secs(group.schedules[&schedule].rule.lock_seconds);
    let turn = group.schedules[&schedule].turn_at(group.id, now);
    let snapshot = add_order(
        state,
        group,
        schedules::snapshot_name(&schedule, now.wall).ok()?,
        Taker::Schedule,
    )
    .ok()?;
    if !lock.is_zero() {
        let wall = state.agreed_date();
        snapshot.lock_until(clock::after(wall, lock), Reading { wall, ..now });
    }
    (snapshot.schedule, snapshot.turn) = (Some(schedule), Some(turn));
    Some(())
}

impl Done {
    /// Returns whether it has changed the group.
    fn purge(&mut self, state: &State, group: &mut Group, needed: &Needed) -> bool {
        let before = self.events.len();
        for (id, event) in deleted::due(state, group, needed) {
            let at =
                group.volumes.iter().position(|it| it.spec.id == id).expect("it is the group's");
            if edit_volume(group, at, |group, it| order_purge(state, group, it)).is_ok() {
                let is_early = needed.volumes.contains_key(&id);
                let kind = if is_early { EventKind::Warning } else { EventKind::Administration };
                self.events.push((kind, group.name.clone(), event));
            }
        }
        self.events.len() > before
    }

    /// Returns whether it has changed the group.
    fn give_way(&mut self, state: &State, group: &mut Group, needed: &Needed) -> bool {
        let Some(chosen) = needed.snapshots.get(&group.id) else { return false };
        let before = self.events.len();
        for snapshot in group.snapshots.clone() {
            if let Some(node) = chosen.get(&snapshot.order)
                && erasure::may_delete_unasked(state, group, &snapshot)
            {
                let event =
                    format!("snapshot {} deleted, because {node} had no space free", snapshot.name);
                self.events.push((EventKind::Warning, group.name.clone(), event));
                group.delete_snapshot(snapshot.order);
            }
        }
        self.events.len() > before
    }

    fn record(self, manager: &Manager) -> Vec<Name> {
        room::remember(&mut manager.state(), self.round);
        if !self.events.is_empty() {
            manager.update(|state| {
                for (kind, group, event) in self.events {
                    state.record_as(kind, Some(&group), event);
                }
            });
        }
        self.purged
    }
}
