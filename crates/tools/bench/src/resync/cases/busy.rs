//! Resync while hosts go on writing to the very groups that are being caught up.
//!
//! A group's writes stay off the link until it is admitted, and then take their share of it. If the
//! hosts ask for more than the whole link, the last groups dirty blocks faster than any can be copied.

use std::time::{Duration, Instant};

use crate::resync::finding::{Finding, remark};
use crate::resync::monitor::Monitor;
use crate::resync::scenario::Scenario;

/// This is the longest stall that promise P6 allows.
const STALL_MAX: Duration = Duration::from_secs(10);

/// Only a share of the backlog is written in the cut, because live writes add many times as much.
pub(super) fn run(scenario: &Scenario, live: f64, backlog: f64) -> anyhow::Result<Vec<Finding>> {
    let distinct_bytes = scenario.long_cut(backlog)?;
    let began = Instant::now();
    let resync = || Monitor::heal(scenario)?.until_protected();
    let (writes, monitor) = scenario.under_load(&scenario.stale, live, Duration::ZERO, resync)?;
    let (elapsed, latency) = (monitor.elapsed(), &writes.latency);
    let served =
        writes.carried as f64 / (scenario.write_rate(live) * began.elapsed().as_secs_f64());
    remark!(
        "{:.2} times the backlog crossed the link, which was {:.0}% full; {} writes failed",
        monitor.link_bytes() as f64 / distinct_bytes as f64,
        100.0 * monitor.link_rate() / scenario.args.link_speed(),
        writes.errors,
    );
    let figure = format!(
        "ends in {elapsed:.1?}; writes at {:.0}% of their rate, p50 {:.1?}, p99 {:.0?}, stall {:.0?}",
        100.0 * served,
        latency.quantile(0.5),
        latency.quantile(0.99),
        writes.longest_stall,
    );
    Ok(vec![Finding::new(3, writes.errors == 0 && writes.longest_stall <= STALL_MAX, figure)])
}
