//! A report of the groups' statuses. It is gathered in steps, between which writes go on.

use crate::types::ids::GroupId;
use crate::types::status::Changes;
use crate::util::tables::Set;

/// A step takes so many groups, or more if the report would otherwise need over [`STEPS_MAX`]. The
/// turns of a stampede are long, and the manager must still hear from the process.
const STEP_GROUPS: usize = 16;
const STEPS_MAX: usize = 16;

pub(crate) struct Report<Status> {
    groups: indexmap::set::IntoIter<GroupId>,
    step: usize,
    pub(crate) changes: Changes<Status>,
}

impl<Status> Report<Status> {
    pub(crate) fn of(groups: Set<GroupId>) -> Self {
        let step = STEP_GROUPS.max(groups.len().div_ceil(STEPS_MAX));
        Report { groups: groups.into_iter(), step, changes: Changes::default() }
    }

    pub(crate) fn next_step(&mut self) -> Vec<GroupId> {
        self.groups.by_ref().take(self.step).collect()
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.groups.len() == 0
    }
}

#[test]
fn every_group_is_in_one_of_a_few_steps() {
    for (groups, steps) in [(16, 1), (17, 2), (10_001, STEPS_MAX)] {
        let (mut report, mut taken) =
            (Report::<()>::of((0..groups).map(GroupId).collect()), Vec::new());
        while !report.is_complete() {
            taken.push(report.next_step());
        }
        assert_eq!(taken.len(), steps);
        assert!(taken.concat().into_iter().eq((0..groups).map(GroupId)));
    }
}
