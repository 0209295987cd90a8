//! Resync that is interrupted after each quarter.

use std::time::Duration;

use super::megabytes;
use crate::resync::finding::Finding;
use crate::resync::monitor::Monitor;
use crate::resync::scenario::Scenario;

const INTERRUPTIONS: u64 = 3;

/// The most that all interruptions together may cause to be copied again, in seconds of the link.
const REPEATED_MAX: f64 = 2.0;

/// A fault lasts long enough for each site to declare the other failed.
const OUTAGE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(in crate::resync) enum Fault {
    /// Every process of this site loses its power.
    Kill(&'static str),
    Cut,
}

pub(super) fn run(scenario: &Scenario, fault: Fault) -> anyhow::Result<Vec<Finding>> {
    let distinct_bytes = scenario.long_cut(1.0)?;
    let mut monitor = Monitor::heal(scenario)?;
    for count in 1..=INTERRUPTIONS {
        monitor.until_carried(distinct_bytes * count / (INTERRUPTIONS + 1))?;
        fault.inject(scenario)?;
    }
    // This figure includes the framing of all that was copied, so it is an upper bound.
    let excess = monitor.until_protected()?.link_bytes().saturating_sub(distinct_bytes);
    let seconds = excess as f64 / scenario.args.link_speed();
    let figure = format!(
        "{INTERRUPTIONS} interruptions repeat at most {:.1} MB, or {seconds:.2}s of the link",
        megabytes(excess)
    );
    Ok(vec![Finding::new(4, seconds <= REPEATED_MAX, figure)])
}

impl Fault {
    fn inject(self, scenario: &Scenario) -> anyhow::Result<()> {
        let (harm, cure) = match self {
            Fault::Kill(site) => (format!("power-loss {site}"), format!("start {site}")),
            Fault::Cut => ("cut a b".to_owned(), "heal".to_owned()),
        };
        scenario.testbed.lab(&harm)?;
        scenario.sleep(OUTAGE)?;
        scenario.testbed.lab(&cure).map(drop)
    }
}
