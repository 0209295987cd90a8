//! Counts the time that passes, and has the catalog save the count for the next manager.

use std::time::Duration;

use twinsite_protocol::types::time::WallTime;

use super::State;
use crate::catalog::{Edit, Group, Record, Roster};
use crate::clock::{self, Counted, Reading};

/// How often the count is saved while something waits for it, and otherwise. A manager that stops
/// loses what it has not saved, and data is kept that much longer.
const SAVE_PERIOD: Duration = Duration::from_secs(5);
const IDLE_SAVE_PERIOD: Duration = Duration::from_secs(3600);

impl State {
    pub(crate) fn time(&self) -> Reading {
        let wall = clock::wall_time();
        let counted = self.count_at_start.map_or(Counted(wall.0), |start| start.after(self.now));
        Reading { wall, counted }
    }

    /// The same with the middle one of three dates: the wall clock's, that without the steps which this
    /// manager has seen, and the count. So one that is wrong neither shortens nor lengthens a lock.
    pub(crate) fn steady_time(&self) -> Reading {
        let now = self.time();
        let mut dates =
            [now.wall, clock::after(self.started_at, self.now), WallTime(now.counted.0)];
        dates.sort();
        Reading { wall: dates[1], ..now }
    }

    /// The moment from which a group counts if it is recovered from a record of this revision. That is
    /// the date of the record's last change, and nothing shows that any time has passed since.
    pub(crate) fn time_as_of(&self, revision: u64) -> Reading {
        let now = self.time();
        Reading { wall: now.wall.min(WallTime(revision)), ..now }
    }

    /// Where a catalog that has just been loaded goes on from. One that has no count yet begins at its
    /// last change, or else with its first group.
    pub(super) fn loaded_count(&self) -> Option<Counted> {
        self.versions.roster.counted.or_else(|| {
            let changed = self.time_as_of(self.wanted.groups().map(|it| it.revision).max()?).wall;
            let event = self.history.events().next_back();
            let event = event.and_then(|it| humantime::parse_rfc3339(&it.at).ok());
            Some(Counted(event.map(clock::wall_time_of).unwrap_or_default().max(changed).0))
        })
    }

    pub(super) fn set_roster(&mut self, roster: Roster) {
        let at_start = |it: Counted| Counted(it.0.saturating_sub(self.now.as_millis() as u64));
        self.count_at_start = self.count_at_start.or(roster.counted.map(at_start));
        self.versions.roster = roster;
    }

    /// Adds the count to a commit that has a group, whose record may refer to it.
    pub(crate) fn save_count_with(&self, edits: &mut Vec<Edit>) {
        if edits.iter().any(|it| matches!(it, Edit::Put(Record::Group(_)))) {
            let edited = edits.iter().rev().find_map(|edit| match edit {
                Edit::Put(Record::Roster(roster)) => Some(roster),
                _ => None,
            });
            edits.push(self.with_count(edited.unwrap_or(&self.versions.roster)));
        }
    }

    /// The edit that saves the count, if it is due.
    pub(crate) fn count_to_save(&self) -> Option<Edit> {
        let saved = self.versions.roster.counted.or(self.count_at_start)?;
        let has_passed = |period| self.time().counted >= saved.after(period);
        let is_awaited = || self.wanted.groups().flat_map(ends).any(|end| end > saved);
        (has_passed(IDLE_SAVE_PERIOD) || has_passed(SAVE_PERIOD) && is_awaited())
            .then(|| self.with_count(&self.versions.roster))
    }

    fn with_count(&self, roster: &Roster) -> Edit {
        Edit::Put(Record::Roster(Roster { counted: Some(self.time().counted), ..roster.clone() }))
    }
}

/// The counts until which the group keeps something.
fn ends(group: &Group) -> impl Iterator<Item = Counted> {
    let days = group.kept_volumes().map(|(_, it)| it.kept_until(group));
    let locks = group.kept_snapshots().filter_map(|it| it.lock_end(group));
    let turns = group.kept_snapshots().filter_map(|snapshot| {
        Some(group.schedules.get(snapshot.schedule.as_ref()?)?.keeps_until(group, snapshot))
    });
    days.chain(locks).map(|end| end.counted).chain(turns)
}

#[test]
fn a_catalog_without_a_count_goes_on_from_its_last_change() {
    use twinsite_protocol::types::ids::{ShardIndex, Site};

    let (hour, name) = (Duration::from_secs(3600), || "v".parse().unwrap());
    let mut group = Group::new(name(), Site::A, Default::default(), Vec::new());
    let deleted_at = clock::wall_time().0 - 100 * 3_600_000;
    let stored = serde_json::json!({"former_name": "v", "at": deleted_at, "revision": 1});
    group.add_volume(name(), ShardIndex(0), 512).deleted = serde_json::from_value(stored).unwrap();
    group.revision = deleted_at + 20 * 3_600_000;
    let end = group.kept_volumes().next().unwrap().1.kept_until(&group);

    let mut state = State::new(Vec::new(), Vec::new());
    state.apply(group.into());
    state.count_at_start = state.loaded_count();
    let has_ended = [0, 3, 4].map(|hours| {
        state.now = hour * hours;
        state.time().has_reached(end)
    });
    assert_eq!(has_ended, [false, false, true]);
}
