//! The invariants of a replica's log and durable state, which are asserted in every build.
//!
//! A node that breaks one has a bug, and it is safer for it to stop than to go on, since the other
//! members survive its loss. The checks run before the step's record is queued for the journal, so
//! a bad step never becomes durable, and a restart does not meet it again.
//!
//! Each invariant must follow from this node's own checks alone, whatever its peers send and
//! however old its disk is. Otherwise one faulty peer could stop a node and all its other groups.
//! For the same reason, recovery replays the journal without these checks. `journal/assertions.md`
//! lists the invariants that are therefore not asserted.

use super::durable_state::{DurableReplica, Step};
use crate::membership::AcceptorStep;
use crate::types::store::Change;

impl DurableReplica {
    /// Applies a step that the running node has just decided on.
    pub(super) fn apply_checked(&mut self, step: &Step, changes: &mut Vec<Change>) {
        self.assert_allows(step);
        let committed = self.log.committed().index;
        let takes_snapshot = matches!(step, Step::Acceptor(_)) && self.acceptor.seal.is_some();
        self.apply(step, changes);
        assert!(
            self.log.committed().index >= committed || takes_snapshot,
            "the commit index goes back only when an admission replaces the log"
        );
        if matches!(step, Step::Acceptor(_) | Step::Staging(_)) {
            assert!(
                self.acceptor.seal.is_none() || self.sealed_log_point().is_some(),
                "a replica has a seal only while it has the sealed layer"
            );
        }
        if let Step::Acceptor(step) = step
            && let AcceptorStep::Active(config) = &**step
            && self.acceptor.disk_state.is_member()
        {
            assert!(config.has(self.placement.node), "a member is named in its configuration");
            assert_eq!(
                self.timeline, config.id.timeline,
                "a member's log is in the active timeline"
            );
        }
    }

    fn assert_allows(&self, step: &Step) {
        let is_member = self.acceptor.disk_state.is_member();
        match step {
            Step::Append(_) => assert!(is_member, "only a member appends to its log"),
            Step::Commit(index) => {
                assert!(*index <= self.log.end().index, "only entries in the log are committed");
            }
            Step::Enter(view, _) => {
                assert!(is_member, "only a member enters a view");
                assert!(*view > self.log.end().view, "a log enters views in ascending order");
            }
            Step::Acceptor(step) => self.acceptor.assert_allows(step),
            Step::Repair(..) => assert!(is_member, "only a member's image is repaired in place"),
            Step::Staging(_) => assert!(!is_member, "a member's image is never resynced"),
            Step::Omit(members) => {
                assert!(!members.contains(&self.placement.node), "a member never omits itself");
            }
            Step::Probe
            | Step::Vouched
            | Step::FellShort
            | Step::LostEverywhere(..)
            | Step::DirtyLog(..)
            | Step::PromiseView(_) => {}
        }
    }
}
