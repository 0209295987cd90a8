//! Checks each [`Expectation`]: what a group must do while particular faults are in force.

use std::ops::Range;

use super::{GroupHistory, PROMISED_STALL, Promise, Violation, exposure, timing};
use crate::history::{Expectation, Rule, State, Time};

pub(super) fn check(
    record: &GroupHistory,
    Expectation { during, rule, .. }: &Expectation,
) -> Option<Violation> {
    let mut ops = record.ops_within(during);
    let (promise, evidence) = match *rule {
        Rule::OneWinner => (Promise::OneWinner, second_winner(record, during)?),
        Rule::Exposed => (Promise::ExposureReported, exposure::misreport(record, during)?),
        Rule::Isolated(site) => {
            let write = ops.find(|op| op.site == site && op.is_acknowledged_write())?;
            (Promise::Isolation, write.to_string())
        }
        Rule::Fenced(site) => {
            let served = ops.find(|op| op.site == site && op.succeeded())?;
            (Promise::StaleSiteIsFenced, served.to_string())
        }
        Rule::Serves(site) => {
            let stall = timing::stall(record, during, site);
            let too_long = stall.end - stall.start > PROMISED_STALL;
            (Promise::ShortStall, too_long.then(|| format!("no writes during {stall:.3?}"))?)
        }
        Rule::Waits => (Promise::Durable, ops.find(|op| op.is_acknowledged_write())?.to_string()),
        Rule::NoErrors => (Promise::Undisturbed, ops.find(|op| !op.succeeded())?.to_string()),
        Rule::NoSplit if unwatched(record, during) => {
            (Promise::Undisturbed, "status never answered".into())
        }
        Rule::NoSplit => {
            let sample = record.samples_within(during).find(|s| s.state != State::InSync)?;
            (Promise::Undisturbed, format!("{:?} at {:.3?}", sample.state, sample.during))
        }
    };
    Some(Violation::of(promise, format!("{rule:?} during {during:.3?}, yet {evidence}")))
}

/// Whether `status` gave no answer during a period so long that it must have been asked.
fn unwatched(record: &GroupHistory, during: &Range<Time>) -> bool {
    during.end > during.start + PROMISED_STALL / 2 && record.samples_within(during).next().is_none()
}

/// Looks for a second winner. Once one site has acknowledged a write during a split, the other may
/// not acknowledge a write, nor answer a read that was issued later.
fn second_winner(record: &GroupHistory, during: &Range<Time>) -> Option<String> {
    let win = record.ops_within(during).find(|op| op.is_acknowledged_write())?;
    let rival = record.ops_within(during).find(|op| {
        op.site != win.site && op.succeeded() && (op.written().is_some() || op.start > win.end)
    })?;
    Some(format!("both {win} and {rival}"))
}
