//! Says which schedules are due, and which of their snapshots they no longer keep.

use std::time::Duration;

use twinsite_api::Name;
use twinsite_api::admin::ScheduleView;
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::snapshot::SnapshotOrder;
use twinsite_protocol::types::status::ResyncState;
use twinsite_protocol::types::time::WallTime;

use super::places::{Places, is_from_old_catalog};
use super::{erasure, snapshots};
use crate::catalog::{Group, Schedule, Snapshot};
use crate::clock::{self};
use crate::state::State;

/// A schedule needs one place for its next snapshot, and `backup update` two.
const SPARE_PLACES: usize = 3;

/// A schedule is late once its turn is this long past.
const GRACE: Duration = Duration::from_secs(300);

/// Each snapshot ends an attempt at a resync, so a schedule waits this long during one.
const PERIOD_MIN_IN_RESYNC: Duration = Duration::from_secs(120);

/// The schedule that has waited longest, with its turn.
pub(crate) fn due<'a>(state: &State, group: &'a Group) -> Option<(WallTime, &'a Name)> {
    let now = clock::wall_time();
    let is_resyncing = || {
        let mut resyncs = state.reports.copies(group).flat_map(|it| &it.status.resyncs);
        resyncs.any(|it| matches!(it.state, ResyncState::Comparing | ResyncState::Copying))
    };
    let rests = |it: &Schedule| {
        (it.served_at..clock::after(it.served_at, PERIOD_MIN_IN_RESYNC)).contains(&now)
            && is_resyncing()
    };
    let awake = group.schedules.iter().filter(|(_, it)| !rests(it));
    let turns = awake.map(|(name, it)| (it.next_turn(group.id, now), name));
    let has_room = |name| {
        let free = Places::of(state, group).free();
        !(leaves_last_places(group, name, free)
            || free <= SPARE_PLACES && awaits_uncounted_time(state, group, name))
    };
    turns.filter(|(turn, name)| *turn <= now && has_room(name)).min()
}

/// Whether the schedule would fill the group, because an old catalog has left snapshots
/// that it may not delete. It then stops a little sooner, so that backups and rollbacks go on.
fn leaves_last_places(group: &Group, name: &Name, free: usize) -> bool {
    let deletable = taken_by(group, name).filter(|it| !it.is_spared).count();
    free <= SPARE_PLACES
        && deletable + free <= usize::from(group.schedules[name].rule.keep)
        && group.kept_snapshots().any(is_from_old_catalog)
}

/// Whether locks that outlast their dates keep the schedule from pruning. One is usual after a restart.
fn awaits_uncounted_time(state: &State, group: &Group, name: &Name) -> bool {
    let (keep, now) = (usize::from(group.schedules[name].rule.keep), state.time());
    let locks = taken_by(group, name).rev().skip(keep).filter_map(|it| it.lock(group, now));
    locks.filter(|date| *date < now.wall).count() > 1
}

/// Such as `hourly-20260131T120412Z`.
pub(crate) fn snapshot_name(schedule: &Name, at: WallTime) -> Result<Name, twinsite_api::BadName> {
    let digits = clock::rfc3339(at)[.."0000-00-00T00:00:00".len()].replace(['-', ':'], "");
    format!("{schedule}-{digits}Z").parse()
}

fn taken_by<'a>(group: &'a Group, name: &Name) -> impl DoubleEndedIterator<Item = &'a Snapshot> {
    group
        .snapshots
        .iter()
        .filter(move |it| it.mark().is_some() && it.schedule.as_ref() == Some(name))
}

/// The schedule's newest snapshot that a promotion of either site would leave. Version 18 recorded neither
/// that nor a turn, and of its snapshots the oldest is the likeliest.
fn last_mirrored(group: &Group, name: &Name) -> Option<SnapshotOrder> {
    let sound = || taken_by(group, name).filter(|it| !it.is_given_up);
    let known = sound().rfind(|it| it.is_mirrored);
    Some(known.or_else(|| sound().find(|it| it.turn.is_none()))?.order)
}

/// The snapshots that their schedules delete now. Each schedule's [`last_mirrored`] stays, or only the
/// newest of those if the group has no places for more.
pub(crate) fn surplus(state: &State, group: &Group) -> Vec<SnapshotOrder> {
    let mut surplus = outdated(state, group);
    if surplus.is_empty() {
        return surplus;
    }
    let passing = surplus.len() + group.ordered_snapshot().iter().count();
    let Places { most, taken, .. } = Places::of(state, group);
    let places = (most - SPARE_PLACES).saturating_sub(taken.saturating_sub(passing)).max(1);
    let all = Vec::from_iter(group.schedules.keys().filter_map(|name| last_mirrored(group, name)));
    let newest_first =
        group.snapshots.iter().rev().map(|it| it.order).filter(|it| all.contains(it));
    let for_promotion = Vec::from_iter(newest_first.take(places));
    surplus.retain(|it| !for_promotion.contains(it));
    surplus
}

/// The snapshots that may be deleted for their space. The one that is kept for an absent site stays.
pub(super) fn giving_way<'a>(
    state: &'a State,
    group: &'a Group,
) -> impl Iterator<Item = &'a Snapshot> {
    let allowing = group.schedules.iter().filter(|(_, it)| it.rule.gives_way);
    allowing.flat_map(move |(name, _)| {
        let members = state.config(group.id).map_or(&[][..], |it| &it.members);
        let is_out = |site| {
            group
                .shards()
                .any(|shard| !members.iter().any(|it| (it.site, it.shard) == (site, shard)))
        };
        let for_promotion =
            last_mirrored(group, name).filter(|_| Site::BOTH.into_iter().any(is_out));
        taken_by(group, name).filter(move |it| {
            !it.is_spared
                && Some(it.order) != for_promotion
                && erasure::may_delete_unasked(state, group, it)
        })
    })
}

/// The snapshots that are older than all those that their schedule keeps. One that a promotion has given
/// up takes no good one's place.
fn outdated(state: &State, group: &Group) -> Vec<SnapshotOrder> {
    let mut surplus = Vec::new();
    for (name, schedule) in &group.schedules {
        let mut wanted = usize::from(schedule.rule.keep);
        if taken_by(group, name).count() <= wanted {
            continue;
        }
        for snapshot in taken_by(group, name).rev() {
            if wanted > 0 {
                wanted -= usize::from(!snapshots::is_given_up(state, group, snapshot));
            } else if !snapshot.is_spared
                && schedule.keeps_until(group, snapshot) <= state.time().counted
                && erasure::may_delete_unasked(state, group, snapshot)
            {
                surplus.push(snapshot.order);
            }
        }
    }
    surplus
}

pub(crate) fn views(group: &Group) -> impl Iterator<Item = ScheduleView> {
    let now = clock::wall_time();
    group.schedules.iter().map(move |(name, schedule)| {
        let next = schedule.next_turn(group.id, now);
        ScheduleView {
            name: name.clone(),
            group: group.name.clone(),
            rule: schedule.rule,
            snapshots: taken_by(group, name).count(),
            next: clock::rfc3339(next),
            late: clock::after(next, GRACE) < now,
        }
    })
}

pub(super) fn warnings(state: &State, group: &Group) -> impl Iterator<Item = String> {
    let late = views(group).filter(|it| it.late).map(|ScheduleView { name, group, next, .. }| {
        format!(
            "schedule {name} has not taken the snapshot that was due at {next}; `twinsite snapshot \
             create NAME --group {group}` says what stands in the way"
        )
    });
    let sparing = (group.schedules.iter())
        .filter(|(name, it)| it.gave_way || taken_by(group, name).any(|it| it.is_spared));
    let free = if group.schedules.is_empty() { 0 } else { Places::of(state, group).free() };
    let stopped = group.schedules.keys().filter(move |name| leaves_last_places(group, name, free));
    let stopped = stopped.map(|name| {
        format!(
            "schedule {name} takes no snapshots, since it cannot delete its old ones, and backups and \
             rollbacks need the last of the group's places; delete some snapshots"
        )
    });
    late.chain(sparing.map(|(name, schedule)| describe_restored(name, schedule))).chain(stopped)
}

pub(crate) fn describe_restored(name: &Name, Schedule { rule, .. }: &Schedule) -> String {
    format!(
        "schedule {name} ({rule}) comes from an old catalog, so it deletes none of its earlier \
         snapshots, and lets none give way; confirm it with `twinsite snapshot schedule set`, or remove it"
    )
}

#[test]
fn what_is_kept_for_an_absent_site_leaves_a_place_for_the_next_snapshot() {
    use twinsite_api::admin::ScheduleRule;
    use twinsite_protocol::types::snapshot::SnapshotId;

    use crate::catalog::Phase;

    let name = |text: &str| text.parse::<Name>().unwrap();
    let deleted_beside = |by_hand: usize| {
        let mut group = Group::new(name("g"), Site::A, Default::default(), Vec::new());
        let rule = ScheduleRule {
            every_seconds: 1,
            offset_seconds: 0,
            keep: 2,
            lock_seconds: 0,
            gives_way: false,
        };
        let schedule = Schedule { rule, served_at: WallTime(0), set_in: 0, gave_way: false };
        group.schedules.extend(["x", "y"].map(|it| (name(it), schedule)));
        let takers = ["x", "y"].repeat(3).into_iter().map(Some).chain(vec![None; by_hand]);
        group.snapshots.extend(takers.zip(0..).map(|(schedule, number)| Snapshot {
            schedule: schedule.map(name),
            is_mirrored: number < 2,
            phase: Phase::Taken(SnapshotId(number)),
            ..Snapshot::new(name("s"), SnapshotOrder(number), 1, Default::default())
        }));
        surplus(&State::new(Vec::new(), Vec::new()), &group)
    };
    assert_eq!([247, 250].map(deleted_beside), [vec![], vec![SnapshotOrder(0)]]);
}

/// A manager whose count is 100 hours behind the dates of 42 hourly snapshots, each locked for an hour.
/// Their schedule keeps 40.
#[cfg(test)]
fn after_100_uncounted_hours() -> (State, Group) {
    use twinsite_api::admin::ScheduleRule;
    use twinsite_protocol::types::ids::{NodeId, ShardIndex};
    use twinsite_protocol::types::layout::Placement;
    use twinsite_protocol::types::snapshot::SnapshotId;

    use crate::catalog::{Phase, Record, Roster};

    let (name, now) = (|text: &str| text.parse::<Name>().unwrap(), clock::wall_time());
    let hour = |number: u64| WallTime(now.0 + number * 3_600_000 - 100 * 3_600_000);
    let place =
        |site: Site| Placement { shard: ShardIndex(0), site, node: NodeId(site.index() as u64) };
    let mut group =
        Group::new(name("g"), Site::A, Default::default(), Site::BOTH.map(place).into());
    (group.founded, group.revision) = (true, now.0);
    let roster = Roster { counted: Some(clock::Counted(hour(0).0)), ..Roster::default() };
    let state = State::new(Vec::new(), vec![Record::Roster(roster), Record::Group(group.clone())]);

    let lock_seconds = 3600;
    let rule = ScheduleRule {
        every_seconds: 3600,
        offset_seconds: 0,
        keep: 40,
        lock_seconds,
        gives_way: false,
    };
    group
        .schedules
        .insert(name("x"), Schedule { rule, served_at: WallTime(0), set_in: 0, gave_way: false });
    group.snapshots.extend((0..42).zip(59..).map(|(number, at)| Snapshot {
        schedule: Some(name("x")),
        is_mirrored: true,
        ordered_at: hour(at),
        locked_until: Some(hour(at + 1)),
        phase: Phase::Taken(SnapshotId(number)),
        ..Snapshot::new(name("s"), SnapshotOrder(number), 1, Default::default())
    }));
    (state, group)
}

#[test]
fn locks_that_outlast_their_date_stay_but_leave_the_last_places_free() {
    let (state, mut group) = after_100_uncounted_hours();
    assert_eq!(surplus(&state, &group), []);
    let by_hand = Snapshot { schedule: None, ..group.snapshots[0].clone() };
    let is_due = [252, 253].map(|taken| {
        group.snapshots.resize(taken, by_hand.clone());
        due(&state, &group).is_some()
    });
    assert_eq!(is_due, [true, false]);
}
