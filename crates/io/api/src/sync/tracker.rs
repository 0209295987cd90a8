//! Tracks which statuses the manager has acknowledged, so that a report carries only the changes.

use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::util::tables::{Map, Set};

use super::wire::Changes;

/// The statuses of a process's groups, either in full or as changes.
#[derive(Clone, Debug)]
pub enum Update<Status> {
    All(Vec<Status>),
    /// The statuses that may have changed since the previous update.
    Since(Changes<Status>),
}

impl<Status> From<Vec<Status>> for Update<Status> {
    fn from(all: Vec<Status>) -> Self {
        Update::All(all)
    }
}

pub(super) struct Tracker<Status> {
    group_of: fn(&Status) -> GroupId,
    latest: Map<GroupId, Status>,
    /// The groups that have changed since the last acknowledged report. A report whose reply was
    /// lost may have been accepted, so a status that has since changed back is still sent.
    unconfirmed: Set<GroupId>,
}

impl<Status: Clone + PartialEq> Tracker<Status> {
    pub(super) fn new(group_of: fn(&Status) -> GroupId) -> Self {
        Tracker { group_of, latest: Map::default(), unconfirmed: Set::default() }
    }

    pub(super) fn changes(
        &mut self,
        update: impl Into<Update<Status>>,
        full: bool,
    ) -> Changes<Status> {
        let Changes { changed, gone } = match update.into() {
            Update::Since(changes) => changes,
            Update::All(changed) => {
                let present: Set<_> = changed.iter().map(self.group_of).collect();
                let gone = self.latest.keys().copied().filter(|group| !present.contains(group));
                Changes { gone: gone.collect(), changed }
            }
        };
        for status in changed {
            let group = (self.group_of)(&status);
            if self.latest.get(&group) != Some(&status) {
                self.unconfirmed.insert(group);
                self.latest.insert(group, status);
            }
        }
        self.unconfirmed
            .extend(gone.into_iter().filter(|group| self.latest.swap_remove(group).is_some()));
        if full {
            self.unconfirmed.extend(self.latest.keys());
        }

        let mut changes = Changes::default();
        for group in &self.unconfirmed {
            changes.note(*group, self.latest.get(group).cloned());
        }
        changes
    }

    pub(super) fn confirm(&mut self) {
        self.unconfirmed = Set::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tracker_knowing(statuses: &[(u64, char)]) -> Tracker<(u64, char)> {
        let mut tracker = Tracker::new(|status: &(u64, char)| GroupId(status.0.into()));
        tracker.changes(statuses.to_vec(), true);
        tracker.confirm();
        tracker
    }

    #[test]
    fn only_differences_are_sent() {
        let mut tracker = tracker_knowing(&[(1, 'a'), (2, 'a'), (3, 'a')]);
        let changes = tracker.changes(vec![(1, 'a'), (2, 'b')], false);
        assert_eq!(changes, Changes { changed: vec![(2, 'b')], gone: vec![GroupId(3)] });
    }

    #[test]
    fn a_change_undone_after_a_lost_reply_is_sent() {
        let mut tracker = tracker_knowing(&[(1, 'a')]);
        tracker.changes(vec![(1, 'b')], false);
        tracker.changes(vec![(1, 'a')], false);
        assert_eq!(tracker.changes(vec![(1, 'a')], false).changed, [(1, 'a')]);
    }

    #[test]
    fn a_whole_report_repeats_what_was_confirmed() {
        let mut tracker = tracker_knowing(&[(1, 'a')]);
        assert_eq!(tracker.changes(vec![(1, 'a')], true).changed, [(1, 'a')]);
    }
}
