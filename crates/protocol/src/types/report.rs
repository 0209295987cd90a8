//! A report of the groups' statuses. It is gathered in steps, between which writes go on.

use std::time::Duration;

use crate::types::ids::GroupId;
use crate::types::status::Changes;
use crate::types::time::Instant;
use crate::util::tables::Set;

/// A step takes so many groups, so that it hardly delays a write.
const STEP_GROUPS: usize = 2;

/// It takes more if the report would otherwise need longer than this, up to one in [`STEPS_MIN`] of them. The
/// turns of a stampede are long, and the manager must still hear from the process.
const SPAN: Duration = Duration::from_millis(200);
const STEPS_MIN: usize = 16;

pub(crate) struct Report<Status> {
    groups: indexmap::set::IntoIter<GroupId>,
    total: usize,
    last_step: Instant,
    pub(crate) changes: Changes<Status>,
}

impl<Status> Report<Status> {
    pub(crate) fn of(now: Instant, groups: Set<GroupId>) -> Self {
        let (total, groups) = (groups.len(), groups.into_iter());
        Report { groups, total, last_step: now, changes: Changes::default() }
    }

    pub(crate) fn next_step(&mut self, now: Instant) -> Vec<GroupId> {
        let share = now.since(std::mem::replace(&mut self.last_step, now)).div_duration_f64(SPAN);
        let due = ((self.total as f64 * share) as usize).min(self.total / STEPS_MIN);
        self.groups.by_ref().take(due.max(STEP_GROUPS)).collect()
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.groups.len() == 0
    }
}

#[test]
fn steps_are_short_unless_the_turns_between_them_are_long() {
    for (groups, turn, steps) in [(2, 0, 1), (3, 0, 2), (16_000, 20, 8000), (16_000, 50_000, 17)] {
        let mut report = Report::<()>::of(Instant(0), (0..groups).map(GroupId).collect());
        let mut taken = Vec::new();
        while !report.is_complete() {
            taken.push(report.next_step(Instant(turn * taken.len() as u64)));
        }
        assert_eq!(taken.len(), steps);
        assert!(taken.concat().into_iter().eq((0..groups).map(GroupId)));
    }
}
