//! Counts the time that passes, and has the catalog save the count for the next manager.

use std::time::Duration;

use twinsite_protocol::types::ids::{NodeId, Site};
use twinsite_protocol::types::time::WallTime;

use super::State;
use crate::catalog::{Edit, Group, Record, Roster};
use crate::clock::{self, Counted, Reading};
use crate::error::Error;

/// How often the count is saved while something waits for it, and otherwise. A manager that stops
/// loses what it has not saved, and data is kept that much longer.
const SAVE_PERIOD: Duration = Duration::from_secs(5);
const IDLE_SAVE_PERIOD: Duration = Duration::from_secs(3600);

/// The manager's own clock counts as right within this many milliseconds, since a call takes a while.
const TOLERANCE_MS: u64 = 500;

/// The same for a caller's, which gives whole seconds.
const CALLERS_TOLERANCE: Duration = Duration::from_secs(2);

/// A clock that is behind makes a lock longer, which nobody can take back. Beyond this it is refused.
const DISAGREEMENT_MAX: Duration = Duration::from_secs(24 * 3600);

/// When this manager started, by a node's clock at its first call and at its latest.
pub(super) struct Start {
    first: WallTime,
    latest: WallTime,
}

impl State {
    pub(crate) fn time(&self) -> Reading {
        let wall = clock::wall_time();
        let counted = self
            .count_at_start
            .map_or_else(|| Counted(self.agreed_date().0), |start| start.after(self.now));
        Reading { wall, counted }
    }

    pub(crate) fn hear_date(&mut self, node: NodeId, date: WallTime) {
        let latest = WallTime(date.0.saturating_sub(self.now.as_millis() as u64));
        self.reports.starts.entry(node).or_insert(Start { first: latest, latest }).latest = latest;
    }

    /// The median of the clocks of this manager and the two sites, so that one wrong clock changes no lock's length.
    pub(crate) fn agreed_date(&self) -> WallTime {
        self.median(clock::wall_time(), |it| it.latest)
    }

    /// The count, with the date from which a lock is measured. That is the middle one of the agreed date,
    /// the same without the steps which this manager has seen, and the count. So it is also right if all
    /// the clocks step together.
    pub(crate) fn steady_time(&self) -> Reading {
        let counted = self.time().counted;
        let without_steps = self.median(clock::after(self.started_at, self.now), |it| it.first);
        let mut dates = [self.agreed_date(), without_steps, WallTime(counted.0)];
        dates.sort();
        Reading { wall: dates[1], counted }
    }

    /// The moment from which a lock is measured that an operator asks for. Most clocks may be ahead, so the
    /// caller's counts if it is earlier. If the caller has given none, the earliest of all does.
    pub(crate) fn start_of_lock(&self, callers: Option<WallTime>) -> Result<Reading, Error> {
        let now = self.steady_time();
        let sites = Site::BOTH.into_iter().filter_map(|site| self.date_at(site, |it| it.latest));
        let earliest = callers.unwrap_or_else(|| sites.fold(clock::wall_time(), Ord::min));
        match Duration::from_millis(now.wall.0.saturating_sub(earliest.0)) {
            behind if behind <= CALLERS_TOLERANCE => Ok(now),
            behind if behind <= DISAGREEMENT_MAX => Ok(Reading { wall: earliest, ..now }),
            _ => Err(Error::Malformed(format!(
                "nothing was changed: a lock could get the wrong length, since most of the deployment's \
                 clocks say {} and {} says {}; correct the clocks",
                clock::rfc3339(now.wall),
                if callers.is_some() { "yours" } else { "one" },
                clock::rfc3339(earliest)
            ))),
        }
    }

    /// A site's clock is the middle one of its nodes'.
    fn date_at(&self, site: Site, start: fn(&Start) -> WallTime) -> Option<WallTime> {
        let nodes = self.fleet.present().filter(|node| node.site == site);
        let starts = nodes.filter_map(|node| self.reports.starts.get(&node.id));
        let mut dates = Vec::from_iter(starts.map(|it| clock::after(start(it), self.now)));
        dates.sort();
        dates.get(dates.len() / 2).copied()
    }

    /// If only one site has been heard, the clock that is
    /// nearer to the count wins.
    fn median(&self, own: WallTime, start: fn(&Start) -> WallTime) -> WallTime {
        let count = self.count_at_start.map_or(own, |it| WallTime(it.after(self.now).0));
        let median = match Site::BOTH.map(|site| self.date_at(site, start)) {
            [Some(a), Some(b)] => own.clamp(a.min(b), a.max(b)),
            [a, b] => {
                std::cmp::min_by_key(own, a.or(b).unwrap_or(own), |it| it.0.abs_diff(count.0))
            }
        };
        if median.0.abs_diff(own.0) <= TOLERANCE_MS { own } else { median }
    }

    /// The moment from which a group counts if it is recovered from a record of this revision. That is
    /// the date of the record's last change, and nothing shows that any time has passed since.
    pub(crate) fn time_as_of(&self, revision: u64) -> Reading {
        let now = self.steady_time();
        Reading { wall: now.wall.min(WallTime(revision)), ..now }
    }

    /// Sets where a catalog that has just been loaded goes on from. One that has no count yet begins at its
    /// last change, or else with its first group.
    pub(super) fn resume_count(&mut self) {
        let counted = self.versions.roster.counted;
        let changed = self.last_revision().map(|revision| {
            let changed = self.time_as_of(revision).wall;
            let event = self.history.events().next_back();
            let event = event.and_then(|it| humantime::parse_rfc3339(&it.at).ok());
            event.map(clock::wall_time_of).unwrap_or_default().max(changed)
        });
        self.count_at_start = counted.or(changed.map(|it| Counted(it.0)));
    }

    fn last_revision(&self) -> Option<u64> {
        self.wanted.groups().map(|it| it.revision).max()
    }

    pub(super) fn set_roster(&mut self, roster: Roster) {
        let at_start = |it: Counted| Counted(it.0.saturating_sub(self.now.as_millis() as u64));
        self.count_at_start = self.count_at_start.or(roster.counted.map(at_start));
        self.versions.roster = roster;
    }

    /// Adds the count to a commit that has a group, whose record may refer to it.
    pub(crate) fn save_count_with(&self, edits: &mut Vec<Edit>) {
        if edits.iter().any(|edit| matches!(edit, Edit::Put(Record::Group(_)))) {
            edits.push(self.with_count(self.roster_after(edits), true));
        }
    }

    pub(super) fn roster_after<'a>(&'a self, edits: &'a [Edit]) -> &'a Roster {
        let edited = edits.iter().rev().find_map(|edit| match edit {
            Edit::Put(Record::Roster(roster)) => Some(roster),
            _ => None,
        });
        edited.unwrap_or(&self.versions.roster)
    }

    /// The edit that saves the count, if it is due.
    pub(crate) fn count_to_save(&self) -> Option<Edit> {
        let saved = self.versions.roster.counted.or(self.count_at_start)?;
        let has_passed = |period| self.time().counted >= saved.after(period);
        let is_awaited = || self.wanted.groups().flat_map(ends).any(|end| end > saved);
        let has_lock_ended = || {
            let mut ends = self.wanted.groups().flat_map(lock_ends);
            ends.any(|end| saved < end.counted && end.counted <= self.time().counted)
        };
        (has_passed(IDLE_SAVE_PERIOD) || has_passed(SAVE_PERIOD) && is_awaited())
            .then(|| self.with_count(&self.versions.roster, has_lock_ended()))
    }

    fn with_count(&self, roster: &Roster, is_change: bool) -> Edit {
        let now = self.steady_time();
        let changed = if is_change { Some(now) } else { roster.changed };
        Edit::Put(Record::Roster(Roster { counted: Some(now.counted), changed, ..roster.clone() }))
    }
}

fn lock_ends(group: &Group) -> impl Iterator<Item = Reading> {
    group.kept_snapshots().filter_map(|it| it.lock_end(group))
}

/// The counts until which the group keeps something.
fn ends(group: &Group) -> impl Iterator<Item = Counted> {
    let days = group.kept_volumes().map(|(_, it)| it.kept_until(group));
    let turns = group.kept_snapshots().filter_map(|snapshot| {
        Some(group.schedules.get(snapshot.schedule.as_ref()?)?.keeps_until(group, snapshot))
    });
    days.chain(lock_ends(group)).map(|end| end.counted).chain(turns)
}

#[cfg(test)]
fn with_four_nodes() -> State {
    let node = |id| twinsite_settings::NodeEntry {
        id: NodeId(id),
        name: String::new(),
        site: if id < 3 { Site::A } else { Site::B },
        address: String::new(),
        rack: None,
        host: None,
    };
    let mut state = State::new(Vec::new(), Vec::new());
    state.fleet = super::Fleet::new((0..4).map(node).collect());
    state
}

#[test]
fn a_lock_is_measured_from_the_callers_clock_or_else_the_earliest() {
    let (now, mut state) = (clock::wall_time(), with_four_nodes());
    let hours_ago = |hours: u64| WallTime(now.0 - hours * 3_600_000);
    (0..)
        .zip([now, now, now, hours_ago(5)])
        .for_each(|(id, date)| state.hear_date(NodeId(id), date));
    let start = |callers: Option<u64>| {
        let start = state.start_of_lock(callers.map(hours_ago)).ok()?;
        Some((now.0 + 1_800_000 - start.wall.0) / 3_600_000)
    };
    assert_eq!([None, Some(0), Some(2), Some(25)].map(start), [Some(5), Some(0), Some(2), None]);
}

#[test]
fn the_clocks_of_one_site_never_decide_the_date() {
    let (began, mut state) = (clock::wall_time(), with_four_nodes());
    state.count_at_start = Some(Counted(began.0));
    for (id, date) in (0..).zip([WallTime(1), WallTime(1), WallTime(1), began]) {
        state.hear_date(NodeId(id), date);
        assert!(state.agreed_date().min(state.steady_time().wall) >= began);
    }
}

#[test]
fn a_catalog_without_a_count_goes_on_from_its_last_change() {
    use twinsite_protocol::types::ids::ShardIndex;

    let (hour, name) = (Duration::from_secs(3600), || "v".parse().unwrap());
    let mut group = Group::new(name(), Site::A, Default::default(), Vec::new());
    let deleted_at = clock::wall_time().0 - 100 * 3_600_000;
    let stored = serde_json::json!({"former_name": "v", "at": deleted_at, "revision": 1});
    group.add_volume(name(), ShardIndex(0), 512).deleted = serde_json::from_value(stored).unwrap();
    group.revision = deleted_at + 20 * 3_600_000;
    let end = group.kept_volumes().next().unwrap().1.kept_until(&group);

    let mut state = State::new(Vec::new(), Vec::new());
    state.apply(group.into());
    state.resume_count();
    let has_ended = [0, 3, 4].map(|hours| {
        state.now = hour * hours;
        state.time().has_reached(end)
    });
    assert_eq!(has_ended, [false, false, true]);
}
