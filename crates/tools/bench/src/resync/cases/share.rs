//! Resync beside mirrored writes to other groups, on the same nodes and the same way over the link.
//!
//! Resync is paused and resumed in turn, so that a noisy machine affects both latencies equally.

use std::time::Duration;

use anyhow::ensure;

use crate::engine::Stats;
use crate::resync::finding::{Finding, remark};
use crate::resync::monitor::Monitor;
use crate::resync::scenario::Scenario;

const SPARE_SHARE_MIN: f64 = 0.8;
const P99_RATIO_MAX: f64 = 1.25;

const INTERVALS: u32 = 3;

/// The time that is allowed for a command to reach the nodes, and for resync to reach its speed.
const RAMP_UP: Duration = Duration::from_millis(1500);

/// The totals of all intervals in which resync ran, or of all in which it was paused.
#[derive(Default)]
struct Intervals {
    writes: Stats,
    link_bytes: u64,
    time: Duration,
}

pub(super) fn run(scenario: &Scenario, live: f64) -> anyhow::Result<Vec<Finding>> {
    let interval = scenario.args.backlog.mul_f64(0.3);
    // The backlog is twice what the intervals can copy, so that no pair of nodes finishes early.
    let running_time = INTERVALS * (RAMP_UP + interval);
    scenario.long_cut(2.0 * (1.0 - live) * running_time.div_duration_f64(scenario.args.backlog))?;
    scenario.testbed.admin("resync pause")?;
    scenario.sleep(RAMP_UP)?;
    let monitor = Monitor::heal(scenario)?;
    scenario.create(&scenario.bystanders)?;

    let (mut paused, mut running) = (Intervals::default(), Intervals::default());
    for _ in 0..INTERVALS {
        paused.take(scenario, "pause", live, interval)?;
        running.take(scenario, "resume", live, interval)?;
    }
    let lasted = scenario.testbed.groups()?.iter().any(|group| group.resync.is_some());
    ensure!(lasted, "the resync ended before the measurement did");
    monitor.until_protected()?;
    Ok(evaluate(&paused, &running, scenario.args.link_speed()))
}

fn evaluate(paused: &Intervals, running: &Intervals, link_speed: f64) -> Vec<Finding> {
    // Live writes fall due at the same rate in every interval. If they lag, the p99 shows it.
    let (live, both) = (paused.link_rate() / link_speed, running.link_rate() / link_speed);
    let spare_share = (both - live) / (1.0 - live);
    let share = format!(
        "{:.0}% of what is spare beside live writes at {:.0}%",
        100.0 * spare_share,
        100.0 * live
    );
    let (with, without) = (running.quantile(0.99), paused.quantile(0.99));
    let ratio = with.div_duration_f64(without);
    let latency = format!(
        "live p99 {ratio:.2} times: {with:.1?}, paused {without:.1?} (p50 {:.1?}, {:.1?})",
        running.quantile(0.5),
        paused.quantile(0.5)
    );
    vec![
        Finding::new(2, spare_share >= SPARE_SHARE_MIN, share),
        Finding::new(2, ratio <= P99_RATIO_MAX, latency),
    ]
}

impl Intervals {
    fn take(
        &mut self,
        scenario: &Scenario,
        command: &str,
        live: f64,
        span: Duration,
    ) -> anyhow::Result<()> {
        scenario.testbed.admin(&format!("resync {command}"))?;
        let (writes, (from, to)) =
            scenario.under_load(&scenario.bystanders, live, RAMP_UP, || {
                let from = scenario.testbed.read_link()?;
                scenario.sleep(span)?;
                Ok((from, scenario.testbed.read_link()?))
            })?;
        writes.require_success()?;
        let (bytes, time) = (to.bytes - from.bytes, to.at - from.at);
        remark!(
            "{command:<6} link {:.0}%, p50 {:.2?}, p90 {:.2?}, p99 {:.2?}",
            100.0 * bytes as f64 / time.as_secs_f64() / scenario.args.link_speed(),
            writes.latency.quantile(0.5),
            writes.latency.quantile(0.9),
            writes.latency.quantile(0.99),
        );
        self.writes.add(&writes);
        self.link_bytes += bytes;
        self.time += time;
        Ok(())
    }

    fn link_rate(&self) -> f64 {
        self.link_bytes as f64 / self.time.as_secs_f64()
    }

    fn quantile(&self, quantile: f64) -> Duration {
        self.writes.latency.quantile(quantile)
    }
}
