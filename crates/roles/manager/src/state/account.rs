//! What one node or witness has said, and when that stops counting.

use std::time::Duration;

use twinsite_api::sync::wire::{Changes, Report, Run};
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::types::status::ReplicaStatus;
use twinsite_protocol::util::tables::Map;

/// The time since the manager started.
pub(crate) type Moment = Duration;

/// A report older than this says nothing about the present.
pub(crate) const SILENCE: Duration = Duration::from_millis(1500);

/// All that one node or witness has said of its groups.
pub(super) struct Account<Status> {
    /// None until a whole report has come.
    run: Option<Run>,
    gathered_after: Moment,
    pub(super) groups: Map<GroupId, Status>,
}

/// What somebody said of a group, which was true at some time after `gathered_after`.
pub(crate) struct Dated<'a, Status> {
    pub status: &'a Status,
    pub gathered_after: Moment,
}

pub(super) fn is_recent(then: Moment, now: Moment) -> bool {
    now.saturating_sub(then) <= SILENCE
}

impl<Status> Dated<'_, Status> {
    pub(crate) fn is_fresh(&self, now: Moment) -> bool {
        is_recent(self.gathered_after, now)
    }
}

impl<Status> Default for Account<Status> {
    fn default() -> Self {
        Account { run: None, gathered_after: Moment::ZERO, groups: Map::default() }
    }
}

impl<Status> Account<Status> {
    pub(super) fn is_from(&self, run: Run) -> bool {
        self.run == Some(run)
    }

    /// Whether the report can be taken, in which case its changes must be merged next. One that
    /// the network held back until a later one came cannot, nor changes to what is not known.
    pub(super) fn admit<News>(&mut self, manager: Run, run: Run, report: &Report<News>) -> bool {
        let stamp = report.gathered_after;
        let admitted = stamp.manager == manager
            && stamp.elapsed > self.gathered_after
            && (report.whole || self.is_from(run));
        if admitted {
            self.run = Some(run);
            self.gathered_after = stamp.elapsed;
            if report.whole {
                self.groups.clear();
            }
        }
        admitted
    }

    /// Returns the groups that it has news of.
    pub(super) fn merge(
        &mut self,
        changes: Changes<Status>,
        group_of: fn(&Status) -> GroupId,
    ) -> Vec<GroupId> {
        for group in &changes.gone {
            self.groups.swap_remove(group);
        }
        let changed = changes.changed.iter().map(group_of).collect();
        self.groups.extend(changes.changed.into_iter().map(|status| (group_of(&status), status)));
        changed
    }

    pub(super) fn is_fresh(&self, now: Moment) -> bool {
        self.run.is_some() && is_recent(self.gathered_after, now)
    }

    pub(super) fn of(&self, group: GroupId) -> Option<Dated<'_, Status>> {
        self.groups.get(&group).map(|status| Dated { status, gathered_after: self.gathered_after })
    }
}

impl Account<ReplicaStatus> {
    /// Such news never stops, even when all is idle.
    pub(super) fn differs_only_in_scrub(&self, new: &ReplicaStatus) -> bool {
        let old = self.groups.get(&new.group);
        let is_rescrubbed =
            |old: &ReplicaStatus| ReplicaStatus { scrub: new.scrub, ..old.clone() } == *new;
        // The state is looked at first, to save a clone for most news.
        old.is_some_and(|old| old.state == new.state && is_rescrubbed(old))
    }
}

#[cfg(test)]
mod tests {
    use twinsite_api::sync::wire::Stamp;

    use super::*;

    const MANAGER: Run = Run(1);

    fn report(manager: Run, seconds: u64, whole: bool) -> Report<()> {
        let gathered_after = Stamp { manager, elapsed: Duration::from_secs(seconds) };
        Report { gathered_after, whole, news: () }
    }

    #[test]
    fn only_reports_that_follow_on_are_admitted() {
        let mut account = Account::<()>::default();
        for (why, run, report, admitted) in [
            ("changes to nothing", 7, report(MANAGER, 1, false), false),
            ("dated by another manager", 7, report(Run(2), 2, true), false),
            ("the first whole one", 7, report(MANAGER, 3, true), true),
            ("changes to it", 7, report(MANAGER, 5, false), true),
            ("overtaken", 7, report(MANAGER, 4, false), false),
            ("changes from a new run", 8, report(MANAGER, 6, false), false),
            ("a new run", 8, report(MANAGER, 7, true), true),
            ("late from the old run", 7, report(MANAGER, 6, true), false),
        ] {
            assert_eq!(account.admit(MANAGER, Run(run), &report), admitted, "{why}");
        }
    }

    #[test]
    fn a_report_is_as_old_as_its_stamp_whenever_it_arrives() {
        let mut account = Account::<()>::default();
        assert!(!account.is_fresh(Duration::ZERO));
        assert!(account.admit(MANAGER, Run(7), &report(MANAGER, 10, true)));
        assert!(account.is_fresh(Duration::from_secs(11)));
        assert!(!account.is_fresh(Duration::from_secs(12)));
    }
}
