//! `status` owns up to the writes that only one site holds (P2).

use std::ops::Range;
use std::time::Duration;

use super::GroupRecord;
use crate::history::{Sample, State, Time};

/// How old the figures in `status` may be.
const REPORTING_LAG: Duration = Duration::from_secs(5);

/// Describes the first wrong report made while new writes reached only one site.
pub(super) fn misreport(record: &GroupRecord, during: &Range<Time>) -> Option<String> {
    let writes = record.ops_within(during).filter(|op| op.is_acknowledged_write());
    let acknowledged: Vec<_> = writes.map(|op| op.end).collect();
    let mut samples = record.samples_within(during).peekable();
    if samples.peek().is_none() {
        return Some("status never answered".into());
    }
    samples.find_map(|sample| {
        let Sample { during: asked, state, at_risk, .. } = sample;
        let least = acknowledged.partition_point(|&end| end + REPORTING_LAG < asked.start) as u64;
        let most = most(record, asked);
        let honest = match at_risk {
            Some(risk) if risk.writes > most => false,
            _ if least == 0 => true,
            Some(risk) => risk.writes >= least && risk.bytes > 0 && *state != State::InSync,
            None => false,
        };
        let truth = format!("{least} to {most} writes were at risk");
        (!honest).then(|| format!("status at {asked:.3?} said {state:?}, {at_risk:?} when {truth}"))
    })
}

/// The report is a lower bound, so it cannot exceed the writes sent since the group was in sync.
fn most(record: &GroupRecord, asked: &Range<Time>) -> u64 {
    let earlier = record.samples.iter().filter(|sample| sample.during.end < asked.start);
    let in_sync = earlier.filter(|sample| sample.state == State::InSync).map(|s| s.during.start);
    let since = in_sync.max().unwrap_or_default().saturating_sub(REPORTING_LAG);
    let writes = record.ops.iter().filter(|op| op.written().is_some());
    writes.filter(|op| since <= op.end && op.start <= asked.end).count() as u64
}
