//! Checks that a record can be applied.
//!
//! A checksum shows only that a record is unchanged since its batch was closed. Faulty memory can
//! spoil it before that. Recovery therefore checks each record, and treats one that fails as damage.
//! The running node asserts the same before it journals a record, so no sound record fails there.

use super::durable_state::{DurableReplica, DurableState, Record, Step};
use crate::membership::AcceptorStep;
use crate::mutants::{self, Mutant};
use crate::types::extent::Piece;
use crate::types::position::Index;
use crate::types::validate::{Validate, Validity, in_range, require};

impl DurableState {
    /// Checks what [`apply`](DurableState::apply) and the store assume of a record.
    pub fn check(&self, record: &Record) -> Validity {
        match record {
            Record::Layout(_, layout) => {
                let is_valid =
                    layout.check().is_ok() || mutants::active(Mutant::FollowInvalidLayout);
                require(is_valid, "a layout is invalid")
            }
            Record::Step(group, step) => self.replica(*group).map_or(Ok(()), |it| it.check(step)),
            _ => Ok(()),
        }
    }
}

impl DurableReplica {
    #[inline(always)]
    pub(super) fn check(&self, step: &Step) -> Validity {
        match step {
            Step::Append(_) => Ok(()),
            Step::Commit(index) => self.check_commit(*index),
            _ => self.check_rare(step),
        }
    }

    fn check_rare(&self, step: &Step) -> Validity {
        match step {
            Step::Enter(_, tail) => {
                let meet = self.log.contains(tail.base) && self.log.is_kept_by(tail);
                require(meet, "the logs do not meet")
            }
            Step::Acceptor(step) => match &**step {
                AcceptorStep::Accept(config) | AcceptorStep::Active(config) => config.validate(),
                AcceptorStep::Readmit => {
                    require(self.sealed_log_point().is_some(), "no layer is sealed")
                }
                _ => Ok(()),
            },
            Step::Repair(_, pieces) => in_range(pieces.iter().map(Piece::extent)),
            Step::Lacks(_, extents)
            | Step::LostEverywhere(_, extents)
            | Step::Readable(_, extents) => in_range(extents.iter().copied()),
            Step::DirtyLog(node, step) => step.check(self.dirty_logs.get(node).map(Box::as_ref)),
            Step::Staging(step) => self.check_staging(step),
            Step::Kept(step) => step.check(),
            _ => Ok(()),
        }
    }

    pub(super) fn check_commit(&self, index: Index) -> Validity {
        require(index <= self.log.end().index, "a commit is beyond the log")
    }
}
