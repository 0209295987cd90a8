//! Resync that is interrupted after each quarter.

use std::time::Duration;

use super::megabytes;
use crate::resync::finding::Finding;
use crate::resync::scene::Scene;
use crate::resync::watch::Watch;

const INTERRUPTIONS: u64 = 3;

/// For all of them together, in seconds of the link.
const REPEATED_MAX: f64 = 2.0;

/// Long enough for each side to give the other up.
const OUTAGE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(in crate::resync) enum Fault {
    /// Every process of this site loses its power.
    Kill(&'static str),
    Cut,
}

pub(super) fn play(scene: &Scene, fault: Fault) -> anyhow::Result<Vec<Finding>> {
    let distinct_bytes = scene.long_cut(1.0)?;
    let mut watch = Watch::heal(scene)?;
    for count in 1..=INTERRUPTIONS {
        watch.until_carried(distinct_bytes * count / (INTERRUPTIONS + 1))?;
        fault.inflict(scene)?;
    }
    // The framing of all that was copied is in this too, so it is an upper bound.
    let excess = watch.until_protected()?.link_bytes().saturating_sub(distinct_bytes);
    let seconds = excess as f64 / scene.args.link_speed();
    let figure = format!(
        "{INTERRUPTIONS} interruptions repeat at most {:.1} MB, or {seconds:.2}s of the link",
        megabytes(excess)
    );
    Ok(vec![Finding::new(4, seconds <= REPEATED_MAX, figure)])
}

impl Fault {
    fn inflict(self, scene: &Scene) -> anyhow::Result<()> {
        let (harm, cure) = match self {
            Fault::Kill(site) => (format!("power-loss {site}"), format!("start {site}")),
            Fault::Cut => ("cut a b".to_owned(), "heal".to_owned()),
        };
        scene.testbed.lab(&harm)?;
        scene.sleep(OUTAGE)?;
        scene.testbed.lab(&cure).map(drop)
    }
}
