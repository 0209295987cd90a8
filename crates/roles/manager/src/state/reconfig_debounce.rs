//! Keeps `status` from showing a group as unavailable or degraded during a routine reconfiguration.
//!
//! Admitting a copy pauses service for milliseconds, but a report that was gathered during the
//! pause stays in effect until the next report.

use std::time::Duration;

use twinsite_protocol::types::config::ConfigId;
use twinsite_protocol::types::ids::{GroupId, Site};
use twinsite_protocol::util::tables::Map;

use super::Moment;

/// How long a pause is hidden. It is enough for every member to report again.
const GRACE: Duration = Duration::from_secs(2);

/// Where each group last served. It tracks only groups that were not fully in sync, since only
/// those expect a reconfiguration.
#[derive(Default)]
pub(crate) struct ReconfigDebounce {
    service: Map<GroupId, LastService>,
    /// The groups that had all their copies during a move, each with the time since which it has not.
    all_copies: Map<GroupId, Option<Moment>>,
    /// What each group that does not serve has been waiting for, and since when.
    waits: Map<GroupId, (Awaited, Moment)>,
}

/// A configuration, and the names of what its members wait for.
pub(super) type Awaited = (Option<ConfigId>, Vec<String>);

struct LastService {
    sites: Vec<Site>,
    ended: Option<Moment>,
}

impl ReconfigDebounce {
    /// Records the sites at which the group serves now. An empty list starts the grace period.
    pub(super) fn see(&mut self, group: GroupId, sites: Vec<Site>, now: Moment) {
        if !sites.is_empty() {
            self.service.insert(group, LastService { sites, ended: None });
        } else if let Some(last) = self.service.get_mut(&group) {
            last.ended.get_or_insert(now);
        }
    }

    pub(super) fn forget(&mut self, group: GroupId) {
        self.service.swap_remove(&group);
        self.all_copies.swap_remove(&group);
        self.waits.swap_remove(&group);
    }

    /// Any progress begins a new wait, so that a group which was long down gets its time to recover.
    pub(super) fn see_wait(&mut self, group: GroupId, awaited: Option<Awaited>, now: Moment) {
        match awaited {
            None => drop(self.waits.swap_remove(&group)),
            Some(awaited) if self.waits.get(&group).is_some_and(|it| it.0 == awaited) => {}
            Some(awaited) => drop(self.waits.insert(group, (awaited, now))),
        }
    }

    /// For how long the group has been waiting for just these.
    pub(crate) fn has_waited(&self, group: GroupId, names: &[String], now: Moment) -> Duration {
        let wait = self.waits.get(&group).filter(|((_, awaited), _)| awaited == names);
        wait.map_or(Duration::ZERO, |(_, since)| now.saturating_sub(*since))
    }

    pub(super) fn see_copies(&mut self, group: GroupId, has_all: bool, now: Moment) {
        if has_all {
            self.all_copies.insert(group, None);
        } else if let Some(ended) = self.all_copies.get_mut(&group) {
            ended.get_or_insert(now);
        }
    }

    pub(crate) fn just_had_all_copies(&self, group: GroupId, now: Moment) -> bool {
        matches!(self.all_copies.get(&group), Some(Some(ended)) if now < *ended + GRACE)
    }

    /// The sites at which the group served until a moment ago.
    pub(crate) fn just_served(&self, group: GroupId, now: Moment) -> &[Site] {
        let is_recent = |last: &&LastService| last.ended.is_some_and(|ended| now < ended + GRACE);
        self.service.get(&group).filter(is_recent).map_or(&[], |last| &last.sites)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_group_that_had_all_its_copies_is_excused() {
        let (mut debounce, group, at) =
            (ReconfigDebounce::default(), GroupId(1), Duration::from_secs);
        let excused =
            [(0, false), (1, true), (2, false), (3, false), (4, false)].map(|(now, has_all)| {
                debounce.see_copies(group, has_all, at(now));
                debounce.just_had_all_copies(group, at(now))
            });
        assert_eq!(excused, [false, false, true, true, false]);
    }

    #[test]
    fn a_wait_is_timed_from_its_last_change() {
        let (mut debounce, group, at) =
            (ReconfigDebounce::default(), GroupId(1), Duration::from_secs);
        let seen = [
            (0, Some("n")),
            (20, Some("n")),
            (21, Some("witness")),
            (25, Some("witness")),
            (26, None),
        ];
        let waited = seen.map(|(now, name)| {
            let names = Vec::from_iter(name.map(str::to_owned));
            debounce.see_wait(group, name.map(|_| (None, names.clone())), at(now));
            debounce.has_waited(group, &names, at(now)).as_secs()
        });
        assert_eq!(waited, [0, 20, 0, 4, 0]);
    }

    #[test]
    fn the_grace_runs_from_the_first_sight_of_a_group_that_had_served() {
        let (mut reconfig_debounce, group, at) =
            (ReconfigDebounce::default(), GroupId(1), Duration::from_secs);
        reconfig_debounce.see(group, vec![], at(0));
        assert_eq!(reconfig_debounce.just_served(group, at(0)), []);
        reconfig_debounce.see(group, vec![Site::A], at(1));
        reconfig_debounce.see(group, vec![], at(10));
        reconfig_debounce.see(group, vec![], at(11));
        assert_eq!(reconfig_debounce.just_served(group, at(11)), [Site::A]);
        assert_eq!(reconfig_debounce.just_served(group, at(12)), []);
    }
}
