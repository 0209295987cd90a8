//! A host with several paths gets no error (P13), but for the one that the manual allows.

use super::{GroupRecord, Promise, Violation};
use crate::history::{Op, Outcome};

/// NVMe's Internal Error, with the bit that forbids a retry.
pub(super) const UNSETTLED: Outcome = Outcome::Error(0x4006);

pub(super) fn check(record: &GroupRecord) -> Option<Violation> {
    let mut failed = record.ops.iter().filter(|op| op.paths.is_some() && !op.succeeded());
    let wronged = failed.find(|op| !cannot_be_told_from_a_repeat(record, op))?;
    Some(Violation::of(Promise::PathsCostOnlyTime, wronged.to_string()))
}

/// It lost a path, or was turned away during a fault, and meanwhile another host wrote some of its sectors.
fn cannot_be_told_from_a_repeat(record: &GroupRecord, op: &Op) -> bool {
    let is_rival = |it: &Op| {
        it.written().is_some_and(|value| Some(value) != op.written())
            && (it.start < op.end && op.start < it.end)
            && (it.sectors.start < op.sectors.end && op.sectors.start < it.sectors.end)
    };
    // A gateway's word that it is cut off is no proof of that.
    let met_fault = record.history.faults.iter().any(|it| it.start < op.end && op.start < it.end);
    op.outcome == UNSETTLED
        && op.written().is_some()
        && op.paths.is_some_and(|paths| paths.lost > 0 || paths.turned_away > 0 && met_fault)
        && record.ops_on(op.volume).any(is_rival)
}
