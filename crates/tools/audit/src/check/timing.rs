//! How long clients waited: for any answer, and for a write to succeed (P6).

use std::ops::Range;
use std::time::Duration;

use super::{GroupRecord, PROMISED_STALL, Promise, Violation};
use crate::history::{Op, Outcome, Rule, Site, Time};

/// A gateway that is running answers in time and keeps its connections open.
pub(super) fn check_answers(record: &GroupRecord) -> Option<Violation> {
    // When the last outage of the request's gateway ended, of those between `since` and its answer.
    let last_down = |op: &Op, since: Time| {
        let outages = record.history.outages.iter().filter(|outage| outage.site == op.site);
        let during = outages.map(|outage| &outage.during);
        during.filter(|it| it.start < op.end && since < it.end).map(|it| it.end).max()
    };
    // A host that has paths waits for as long as none of them serves.
    let neglected =
        record.ops.iter().filter(|op| op.paths.is_none()).find(|op| match op.outcome {
            Outcome::Disconnected(opened) => last_down(op, opened).is_none(),
            _ => {
                op.end.saturating_sub(last_down(op, op.start).unwrap_or(op.start)) > PROMISED_STALL
            }
        })?;
    Some(Violation::of(Promise::EveryRequestAnswered, neglected.to_string()))
}

pub(super) fn longest_stall(record: &GroupRecord) -> Duration {
    let stalls = record.duties.iter().filter_map(|duty| match duty.rule {
        Rule::Serves(site) => Some(stall(record, &duty.during, site)),
        _ => None,
    });
    stalls.map(|stall| stall.end - stall.start).max().unwrap_or_default()
}

/// The longest part of `during` in which some volume acknowledged no write, at `site` if given.
pub(super) fn stall(record: &GroupRecord, during: &Range<Time>, site: Option<Site>) -> Range<Time> {
    let gaps = record.group.volumes.iter().flat_map(|&volume| {
        let writes = record.ops_on(volume).filter(|op| op.is_acknowledged_write());
        let here = writes.filter(move |op| site.is_none_or(|site| site == op.site));
        let ends = here.map(|op| op.end).filter(|end| during.contains(end)).chain([during.end]);
        ends.scan(during.start, |last, end| Some(std::mem::replace(last, end)..end))
    });
    gaps.max_by_key(|gap| gap.end - gap.start).unwrap_or_default()
}
