//! Checks that `status` reports the writes that only one site holds (P2).
//!
//! Each reported count must lie between a lower and an upper bound, both computed from what the
//! clients saw.

use std::ops::Range;
use std::time::Duration;

use super::GroupHistory;
use crate::history::{Sample, State, Time};

/// The greatest age that the figures in `status` may have.
const REPORTING_LAG: Duration = Duration::from_secs(5);

/// A surviving site under load that acknowledges nothing for this long may have been dead.
const SILENCE: Duration = Duration::from_secs(2);

/// Describes the first wrong report made while new writes reached only one site.
pub(super) fn misreport(record: &GroupHistory, during: &Range<Time>) -> Option<String> {
    let writes = record.ops_within(during).filter(|op| op.is_acknowledged_write());
    let acknowledged: Vec<_> = writes.map(|op| op.end).collect();
    // A node that was already down when the exposure began is not the survivor, so its outage
    // excuses nothing.
    let outages = record.history.node_outages.iter().map(|outage| &outage.during);
    let outages: Vec<_> = outages.filter(|outage| during.contains(&outage.start)).collect();
    let mut samples = record.samples_within(during).peekable();
    if samples.peek().is_none() {
        return Some("status never answered".into());
    }
    samples.find_map(|sample| {
        let Sample { during: asked, state, at_risk, .. } = sample;
        let (least, most) = (least(&acknowledged, &outages, asked.start), most(record, asked));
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

/// Returns the least number of writes that a report requested at `asked` must count. `acknowledged`
/// has the times at which the exposed writes were acknowledged.
fn least(acknowledged: &[Time], outages: &[&Range<Time>], asked: Time) -> u64 {
    let old_by = |time: Time| acknowledged.partition_point(|&end| end + REPORTING_LAG < time);
    // When a survivor dies, the count of its last few seconds is unknown, but the exposure must
    // still be reported. The full count is required again once the survivor has been back for
    // `REPORTING_LAG`.
    let recent = outages.iter().filter(|it| asked.saturating_sub(REPORTING_LAG) < it.end);
    let stopped = recent.map(|outage| outage.start).fold(asked, Time::min);
    // If writes went on, the node that was stopped was not the survivor.
    old_by(stopped.max(last_heard_from(acknowledged, asked))).max(old_by(asked).min(1)) as u64
}

/// Returns the time of the survivor's last acknowledgement. If it has returned from a silence too
/// recently for `status` to know, this is its last acknowledgement before that silence.
fn last_heard_from(acknowledged: &[Time], asked: Time) -> Time {
    let so_far = &acknowledged[..acknowledged.partition_point(|&end| end <= asked)];
    let recent_return =
        |pair: &&[Time]| pair[1] - pair[0] > SILENCE && pair[1] + REPORTING_LAG > asked;
    let before_silence = so_far.windows(2).find(recent_return).map(|pair| pair[0]);
    before_silence.or(so_far.last().copied()).unwrap_or_default()
}

/// Returns the greatest number of writes that a report may count. The report is a lower bound, so
/// it cannot exceed the writes sent since the group was last in sync.
fn most(record: &GroupHistory, asked: &Range<Time>) -> u64 {
    let earlier = record.samples.iter().filter(|sample| sample.during.end < asked.start);
    let in_sync = earlier.filter(|sample| sample.state == State::InSync).map(|s| s.during.start);
    let since = in_sync.max().unwrap_or_default().saturating_sub(REPORTING_LAG);
    let writes = record.ops.iter().filter(|op| op.written().is_some());
    writes.filter(|op| since <= op.end && op.start <= asked.end).count() as u64
}
