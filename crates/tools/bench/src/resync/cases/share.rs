//! Resync beside mirrored writes to other groups, on the same nodes and the same way over the link.
//!
//! It is paused and resumed in turn, so that a noisy machine weighs on both latencies alike.

use std::time::Duration;

use anyhow::ensure;

use crate::engine::Tally;
use crate::resync::finding::{Finding, remark};
use crate::resync::scene::Scene;
use crate::resync::watch::Watch;

const SPARE_SHARE_MIN: f64 = 0.8;
const P99_RATIO_MAX: f64 = 1.25;

const TURNS: u32 = 3;

/// For the order to reach the nodes, and for them to find their speed.
const SETTLE: Duration = Duration::from_millis(1500);

/// The sum of the turns of one kind.
#[derive(Default)]
struct Turns {
    writes: Tally,
    link_bytes: u64,
    time: Duration,
}

pub(super) fn play(scene: &Scene, live: f64) -> anyhow::Result<Vec<Finding>> {
    let turn = scene.args.backlog.mul_f64(0.3);
    // Twice what the turns can copy, so that no pair of nodes runs out.
    let running_time = TURNS * (SETTLE + turn);
    scene.long_cut(2.0 * (1.0 - live) * running_time.div_duration_f64(scene.args.backlog))?;
    scene.testbed.admin("resync pause")?;
    scene.sleep(SETTLE)?;
    let watch = Watch::heal(scene)?;
    scene.create(&scene.bystanders)?;

    let (mut paused, mut running) = (Turns::default(), Turns::default());
    for _ in 0..TURNS {
        paused.take(scene, "pause", live, turn)?;
        running.take(scene, "resume", live, turn)?;
    }
    let lasted = scene.testbed.groups()?.iter().any(|group| group.resync.is_some());
    ensure!(lasted, "the resync ended before the measurement did");
    watch.until_protected()?;
    Ok(judge(&paused, &running, scene.args.link_speed()))
}

fn judge(paused: &Turns, running: &Turns, link_speed: f64) -> Vec<Finding> {
    // Live writes fall due at the same rate in every turn. If they fall behind, the p99 shows it.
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

impl Turns {
    fn take(
        &mut self,
        scene: &Scene,
        order: &str,
        live: f64,
        span: Duration,
    ) -> anyhow::Result<()> {
        scene.testbed.admin(&format!("resync {order}"))?;
        let (writes, (from, to)) = scene.under_load(&scene.bystanders, live, SETTLE, || {
            let from = scene.testbed.read_link()?;
            scene.sleep(span)?;
            Ok((from, scene.testbed.read_link()?))
        })?;
        writes.require_success()?;
        let (bytes, time) = (to.bytes - from.bytes, to.at - from.at);
        remark!(
            "{order:<6} link {:.0}%, p50 {:.2?}, p90 {:.2?}, p99 {:.2?}",
            100.0 * bytes as f64 / time.as_secs_f64() / scene.args.link_speed(),
            writes.latency.quantile(0.5),
            writes.latency.quantile(0.9),
            writes.latency.quantile(0.99),
        );
        self.writes.absorb(writes);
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
