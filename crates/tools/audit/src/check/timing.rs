//! Checks how long clients waited, both for any answer and for a write to succeed (P6).

use std::ops::Range;
use std::time::Duration;

use super::{GroupHistory, PROMISED_STALL, Promise, Violation};
use crate::history::{Op, Outcome, Rule, Site, Time};

/// Checks that a running gateway answered every request in time and closed no connection.
pub(super) fn check_answers(record: &GroupHistory) -> Option<Violation> {
    let was_down = |op: &Op, since: Time| {
        let mut outages = record.history.outages.iter().filter(|outage| outage.site == op.site);
        outages.any(|outage| outage.during.start < op.end && since < outage.during.end)
    };
    let neglected = record.ops.iter().find(|op| match op.outcome {
        Outcome::Disconnected(opened) => !was_down(op, opened),
        _ => op.end - op.start > PROMISED_STALL && !was_down(op, op.start),
    })?;
    Some(Violation::of(Promise::EveryRequestAnswered, neglected.to_string()))
}

pub(super) fn longest_stall(record: &GroupHistory) -> Duration {
    let stalls = record.expectations.iter().filter_map(|expectation| match expectation.rule {
        Rule::Serves(site) => Some(stall(record, &expectation.during, site)),
        _ => None,
    });
    stalls.map(|stall| stall.end - stall.start).max().unwrap_or_default()
}

/// The longest part of `during` in which some volume acknowledged no write, at `site` if given.
pub(super) fn stall(
    record: &GroupHistory,
    during: &Range<Time>,
    site: Option<Site>,
) -> Range<Time> {
    let gaps = record.group.volumes.iter().flat_map(|&volume| {
        let writes = record.ops_on(volume).filter(|op| op.is_acknowledged_write());
        let here = writes.filter(move |op| site.is_none_or(|site| site == op.site));
        let ends = here.map(|op| op.end).filter(|end| during.contains(end)).chain([during.end]);
        ends.scan(during.start, |last, end| Some(std::mem::replace(last, end)..end))
    });
    gaps.max_by_key(|gap| gap.end - gap.start).unwrap_or_default()
}
