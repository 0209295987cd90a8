//! Caches the per-group statuses that one node or witness has reported, and tracks their age.
//!
//! A report carries the stamp of the manager's previous reply, and was gathered after that reply.
//! Its age is measured from the stamp, on the manager's own clock, so a report that the network
//! delayed never looks fresher than it is.

use std::cell::LazyCell;
use std::hash::Hash;
use std::time::Duration;

use serde::Serialize;
use twinsite_api::sync::wire::{Changes, Report, RunId};
use twinsite_protocol::types::ids::{GroupId, Lane};
use twinsite_protocol::types::status::ReplicaStatus;
use twinsite_protocol::util::codec;
use twinsite_protocol::util::tables::Map;

use super::empty_nodes::EmptyStart;
use crate::catalog::Group;
use crate::error::Error;

/// The time since the manager started.
pub(crate) type Moment = Duration;

/// How long a report counts as fresh. A process with no fresher report is *silent*.
pub(crate) const REPORT_TTL: Duration = twinsite_api::sync::wire::REPORT_TTL;

/// The most that the statuses of one process may weigh beyond its [`allowance`]. Anybody can make up
/// groups to report.
const WEIGHT_MAX: usize = 256 << 20;

/// What a status may weigh, and how much more for each placement, volume and snapshot of its group.
const STATUS_ALLOWANCE: usize = 64 << 10;
const ITEM_ALLOWANCE: usize = 4 << 10;

/// What the statuses may weigh that the catalog calls for, if there are so many `of` each group.
pub(super) fn allowance<'a>(
    groups: impl Iterator<Item = &'a Group>,
    of: impl Fn(&Group) -> usize,
) -> usize {
    let items = |it: &Group| it.holders().count() + it.volumes.len() + it.snapshots.len();
    groups.map(|it| of(it) * (STATUS_ALLOWANCE + ITEM_ALLOWANCE * items(it))).sum()
}

/// About how many bytes a status takes in memory, at most.
pub(super) fn weight<Status: Serialize>(status: &Status) -> usize {
    size_of::<Status>() + 8 * codec::len_without_names(status)
}

pub(super) fn too_much() -> Error {
    Error::Malformed("the caller has reported more than one process can hold".to_owned())
}

/// The latest status of each group from one witness, or of each copy from one node.
pub(super) struct ReportCache<Status, Key = GroupId> {
    /// The run of the process that sent the statuses. `None` until a full report has arrived.
    run: Option<RunId>,
    gathered_after: Moment,
    pub(super) groups: Map<Key, Status>,
    /// The sum of the statuses' [weights](weight).
    weight: usize,
    /// Only a node has one.
    pub(super) empty_start: Option<EmptyStart>,
}

/// A reported status, which was true at some time after `gathered_after`.
pub(crate) struct Timestamped<'a, Status> {
    pub status: &'a Status,
    pub gathered_after: Moment,
}

pub(super) fn is_recent(then: Moment, now: Moment) -> bool {
    now.saturating_sub(then) <= REPORT_TTL
}

impl<Status> Timestamped<'_, Status> {
    pub(crate) fn is_fresh(&self, now: Moment) -> bool {
        is_recent(self.gathered_after, now)
    }
}

impl<Status, Key> Default for ReportCache<Status, Key> {
    fn default() -> Self {
        ReportCache {
            run: None,
            gathered_after: Moment::ZERO,
            groups: Map::default(),
            weight: 0,
            empty_start: None,
        }
    }
}

impl<Status, Key: Eq + Hash> ReportCache<Status, Key> {
    pub(super) fn is_from(&self, run: RunId) -> bool {
        self.run == Some(run)
    }

    /// Returns whether to accept a report, in which case the caller must merge its changes next. A
    /// report is rejected if it answers another run of the manager, if a later one has overtaken
    /// it, or if it is incremental and its base is unknown.
    pub(super) fn admit<Body>(
        &mut self,
        manager: RunId,
        run: RunId,
        report: &Report<Body>,
    ) -> bool {
        let stamp = report.gathered_after;
        let admitted = stamp.manager == manager
            && stamp.elapsed > self.gathered_after
            && (report.full || self.is_from(run));
        if admitted {
            self.run = Some(run);
            self.gathered_after = stamp.elapsed;
            if report.full {
                self.groups.clear();
                self.weight = 0;
            }
        }
        admitted
    }

    /// Applies the changes of an accepted report, and returns the groups that have a new status.
    pub(super) fn merge(
        &mut self,
        changes: Changes<Status>,
        group_of: fn(&Status) -> GroupId,
        key: impl Fn(GroupId) -> Key,
        allowance: &LazyCell<usize, impl FnOnce() -> usize>,
    ) -> Result<Vec<GroupId>, Error>
    where
        Status: Serialize,
    {
        for group in &changes.gone {
            self.weight -= self.groups.swap_remove(&key(*group)).as_ref().map_or(0, weight);
        }
        let changed = changes.changed.iter().map(group_of).collect();
        for status in changes.changed {
            self.weight += weight(&status);
            self.weight -=
                self.groups.insert(key(group_of(&status)), status).as_ref().map_or(0, weight);
            if self.weight > WEIGHT_MAX && self.weight - WEIGHT_MAX > **allowance {
                *self = ReportCache::default();
                return Err(too_much());
            }
        }
        Ok(changed)
    }

    pub(super) fn is_fresh(&self, now: Moment) -> bool {
        self.run.is_some() && is_recent(self.gathered_after, now)
    }

    pub(super) fn of(&self, key: Key) -> Option<Timestamped<'_, Status>> {
        self.groups
            .get(&key)
            .map(|status| Timestamped { status, gathered_after: self.gathered_after })
    }
}

/// The copies in all the lanes of one node.
pub(super) type NodeCache = ReportCache<ReplicaStatus, (GroupId, Lane)>;

impl NodeCache {
    /// Whether only the scrub's progress has changed. It changes constantly, even in an idle
    /// cluster.
    pub(super) fn differs_only_in_scrub(&self, new: &ReplicaStatus) -> bool {
        let old = self.groups.get(&(new.group, new.placement.node.lane()));
        let is_same_but_for_scrub =
            |old: &ReplicaStatus| ReplicaStatus { scrub: new.scrub, ..old.clone() } == *new;
        // Compare the state first, which avoids the clone for most changes.
        old.is_some_and(|old| old.state == new.state && is_same_but_for_scrub(old))
    }
}

#[cfg(test)]
mod tests {
    use twinsite_api::sync::wire::Stamp;

    use super::*;

    const MANAGER: RunId = RunId(1);

    fn report(manager: RunId, seconds: u64, full: bool) -> Report<()> {
        let gathered_after = Stamp { manager, elapsed: Duration::from_secs(seconds) };
        Report { gathered_after, full, body: () }
    }

    #[test]
    fn only_reports_that_follow_on_are_admitted() {
        let mut report_cache = ReportCache::<()>::default();
        for (why, run, report, admitted) in [
            ("changes to nothing", 7, report(MANAGER, 1, false), false),
            ("dated by another manager", 7, report(RunId(2), 2, true), false),
            ("the first whole one", 7, report(MANAGER, 3, true), true),
            ("changes to it", 7, report(MANAGER, 5, false), true),
            ("overtaken", 7, report(MANAGER, 4, false), false),
            ("changes from a new run", 8, report(MANAGER, 6, false), false),
            ("a new run", 8, report(MANAGER, 7, true), true),
            ("late from the old run", 7, report(MANAGER, 6, true), false),
        ] {
            assert_eq!(report_cache.admit(MANAGER, RunId(run), &report), admitted, "{why}");
        }
    }

    #[test]
    fn one_process_can_add_what_the_catalog_calls_for_but_not_groups_without_end() {
        let mut report_cache = ReportCache::default();
        let mut add = |group, allowed: usize| {
            let changed = vec![(GroupId(group), "x".repeat(1 << 20))];
            let (changes, allowed) =
                (Changes { changed, gone: Vec::new() }, LazyCell::new(|| allowed));
            report_cache.merge(changes, |status| status.0, |it| it, &allowed).is_ok()
        };
        assert!((0..100).all(|_| add(0, 0)));
        assert!(!(0..100).all(|it| add(it, 0)));
        assert!((0..100).all(|it| add(it, 800 << 20)));
        assert!(!(100..200).all(|it| add(it, 800 << 20)));
    }

    #[test]
    fn the_names_of_fields_weigh_nothing() {
        #[derive(Serialize)]
        struct Status {
            #[serde(with = "twinsite_protocol::util::since_20")]
            a_field_that_only_the_tagged_encoding_has: u8,
        }
        let weigh =
            |it| weight(&[0; 32].map(|_| Status { a_field_that_only_the_tagged_encoding_has: it }));
        assert!(weigh(1) <= weigh(0) + 32 * 32);
    }

    #[test]
    fn a_report_is_as_old_as_its_stamp_whenever_it_arrives() {
        let mut report_cache = ReportCache::<()>::default();
        assert!(!report_cache.is_fresh(Duration::ZERO));
        assert!(report_cache.admit(MANAGER, RunId(7), &report(MANAGER, 10, true)));
        assert!(report_cache.is_fresh(Duration::from_secs(11)));
        assert!(!report_cache.is_fresh(Duration::from_secs(12)));
    }
}
