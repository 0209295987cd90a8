//! Resync with no live traffic: how much it copies, and how fast.

use std::sync::mpsc;
use std::thread;

use super::megabytes;
use crate::engine;
use crate::load::BLOCK;
use crate::resync::finding::{Finding, remark};
use crate::resync::monitor::Monitor;
use crate::resync::scenario::{Backlog, Scenario};

const COPIED_MAX: f64 = 1.1;
const LINK_SHARE_MIN: f64 = 0.9;

pub(super) fn plain(scenario: &Scenario) -> anyhow::Result<Vec<Finding>> {
    write_old_data(scenario)?;
    evaluate(scenario, scenario.long_cut(1.0)?)
}

/// The surviving nodes are killed under load, halfway through the cut.
pub(super) fn after_crash(scenario: &Scenario) -> anyhow::Result<Vec<Finding>> {
    write_old_data(scenario)?;
    let Backlog { ops, distinct_bytes } = scenario.backlog(1.0);
    scenario.cut()?;
    let (half, (tell, halfway)) = (ops.len() / 2, mpsc::channel());
    let ops = ops.into_iter().enumerate().map(move |(index, op)| {
        if index == half {
            tell.send(()).ok();
        }
        op
    });
    let stats = thread::scope(|scope| {
        let writer = scope.spawn(|| scenario.write(ops));
        let crashed = halfway.recv().map_or(Ok(()), |()| crash_survivors(scenario));
        crashed.and(engine::join(writer))
    })?;
    remark!("{} writes failed in the crash, and do not count as written", stats.errors);
    evaluate(scenario, distinct_bytes.saturating_sub(stats.errors * u64::from(BLOCK)))
}

fn crash_survivors(scenario: &Scenario) -> anyhow::Result<()> {
    for verb in ["power-loss", "start"] {
        for pair in 0..scenario.args.pairs {
            scenario.testbed.lab(&format!("{verb} a-node-{pair}"))?;
        }
    }
    Ok(())
}

/// Writes so much data before the cut that copying it again would miss the target.
fn write_old_data(scenario: &Scenario) -> anyhow::Result<()> {
    scenario.write(scenario.backlog(0.3).ops.into_iter())?.require_success()
}

fn evaluate(scenario: &Scenario, distinct_bytes: u64) -> anyhow::Result<Vec<Finding>> {
    let monitor = Monitor::heal(scenario)?.until_protected()?;
    let ratio = |bytes: u64| bytes as f64 / distinct_bytes as f64;
    let (by_link, by_status) = (ratio(monitor.link_bytes()), ratio(monitor.status_bytes()));
    let copied = format!(
        "{by_link:.3} times the {:.0} MB changed crossed the link; {by_status:.3} by status",
        megabytes(distinct_bytes)
    );
    // Only the changed blocks count, so that framing and waste cannot fill the link.
    let share = monitor.link_rate() / by_link / scenario.args.link_speed();
    let speed = format!("{:.1}% of the idle link; {:.1?} in all", 100.0 * share, monitor.elapsed());
    Ok(vec![
        Finding::new(1, by_link.max(by_status) <= COPIED_MAX, copied),
        Finding::new(2, share >= LINK_SHARE_MIN, speed),
    ])
}
