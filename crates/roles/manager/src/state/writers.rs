//! Notices the groups that are written only at the site which they do not prefer.

use std::time::Duration;

use twinsite_protocol::types::ids::{GroupId, Site};
use twinsite_protocol::util::tables::Map;

use super::Moment;
use crate::catalog::Group;

/// The first and the last write of a streak must be this far apart, so one burst counts for nothing.
const STREAK_MIN: Duration = Duration::from_secs(60);

/// The same for a guest that has moved, whose writes need only show that it runs.
const STREAK_MIN_AFTER_A_MOVE: Duration = Duration::from_secs(1);

/// After so long without a write, the guest is taken to have stopped.
const SILENCE_MAX: Duration = Duration::from_secs(15 * 60);

#[derive(Default)]
pub(crate) struct Writers(Map<GroupId, Streak>);

/// Writes at one site, with none at the other in between.
struct Streak {
    site: Site,
    first: Moment,
    last: Moment,
    /// Whether it follows writes at the other site.
    has_moved: bool,
}

impl Writers {
    pub(super) fn note_write(&mut self, now: Moment, group: &Group, site: Site) {
        match self.0.get_mut(&group.id) {
            Some(streak) if streak.site == site => streak.last = now,
            before => {
                let has_moved = before.is_some();
                self.0.insert(group.id, Streak { site, first: now, last: now, has_moved });
            }
        }
    }

    pub(crate) fn are_elsewhere(&self, group: &Group) -> bool {
        let streak = self.0.get(&group.id);
        streak.is_some_and(|it| it.site != group.prefer && it.last - it.first >= STREAK_MIN)
    }

    pub(crate) fn are_at_home(&self, group: &Group) -> bool {
        self.0.get(&group.id).is_some_and(|it| it.site == group.prefer)
    }

    /// Whether the writes have gone from the preferred site to the other, however lately.
    pub(crate) fn have_moved_away(&self, group: &Group) -> bool {
        let streak = self.0.get(&group.id).filter(|it| it.has_moved && it.site != group.prefer);
        streak.is_some_and(|it| it.last - it.first >= STREAK_MIN_AFTER_A_MOVE)
    }

    pub(crate) fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.0.keys().copied()
    }

    pub(crate) fn forget(&mut self, group: GroupId) {
        self.0.swap_remove(&group);
    }

    pub(crate) fn forget_silent(&mut self, now: Moment) {
        self.0.retain(|_, streak| now - streak.last < SILENCE_MAX);
    }
}

#[cfg(test)]
mod tests {
    use twinsite_protocol::types::ids::Site::{A, B};

    use super::*;

    #[test]
    fn only_an_unbroken_minute_of_writes_at_the_other_site_counts() {
        let group = Group::new("g".parse().unwrap(), A, Default::default(), Vec::new());
        let are_elsewhere = |writes: &[(u64, Site)], now| {
            let mut writers = Writers::default();
            for &(at, site) in writes {
                writers.note_write(Moment::from_secs(at), &group, site);
            }
            writers.forget_silent(Moment::from_secs(now));
            writers.are_elsewhere(&group)
        };
        assert!(are_elsewhere(&[(0, A), (1, B), (61, B)], 61));
        assert!(!are_elsewhere(&[(1, B), (60, B)], 600));
        assert!(!are_elsewhere(&[(1, B), (30, A), (31, B), (90, B)], 90));
        assert!(!are_elsewhere(&[(1, B), (61, B), (62, A)], 62));
        assert!(!are_elsewhere(&[(1, B), (61, B)], 1000));
    }

    #[test]
    fn writes_have_moved_only_if_the_preferred_site_had_them_before() {
        let group = Group::new("g".parse().unwrap(), A, Default::default(), Vec::new());
        let have_moved = |sites: &[Site]| {
            let mut writers = Writers::default();
            for (at, site) in (0..).zip(sites) {
                writers.note_write(Moment::from_secs(at), &group, *site);
            }
            writers.have_moved_away(&group)
        };
        assert_eq!(
            [&[A, B, B][..], &[B, B], &[A, B], &[B, A, A]].map(have_moved),
            [true, false, false, false]
        );
    }
}
