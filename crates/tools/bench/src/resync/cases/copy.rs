//! Resync with no live traffic: how much it copies, and how fast.

use std::sync::mpsc;
use std::thread;

use super::megabytes;
use crate::engine;
use crate::load::BLOCK;
use crate::resync::finding::{Finding, remark};
use crate::resync::scene::{Backlog, Scene};
use crate::resync::watch::Watch;

const COPIED_MAX: f64 = 1.1;
const LINK_SHARE_MIN: f64 = 0.9;

pub(super) fn plain(scene: &Scene) -> anyhow::Result<Vec<Finding>> {
    write_old_data(scene)?;
    judge(scene, scene.long_cut(1.0)?)
}

/// The surviving nodes are killed under load, halfway through the cut.
pub(super) fn after_crash(scene: &Scene) -> anyhow::Result<Vec<Finding>> {
    write_old_data(scene)?;
    let Backlog { ops, distinct_bytes } = scene.backlog(1.0);
    scene.cut()?;
    let (half, (tell, halfway)) = (ops.len() / 2, mpsc::channel());
    let ops = ops.into_iter().enumerate().map(move |(index, op)| {
        if index == half {
            tell.send(()).ok();
        }
        op
    });
    let tally = thread::scope(|scope| {
        let writer = scope.spawn(|| scene.write(ops));
        let crashed = halfway.recv().map_or(Ok(()), |()| crash_survivors(scene));
        crashed.and(engine::join(writer))
    })?;
    remark!("{} writes failed in the crash, and do not count as written", tally.errors);
    judge(scene, distinct_bytes.saturating_sub(tally.errors * u64::from(BLOCK)))
}

fn crash_survivors(scene: &Scene) -> anyhow::Result<()> {
    for verb in ["power-loss", "start"] {
        for pair in 0..scene.args.pairs {
            scene.testbed.lab(&format!("{verb} a-node-{pair}"))?;
        }
    }
    Ok(())
}

/// So much that copying it again would miss the target.
fn write_old_data(scene: &Scene) -> anyhow::Result<()> {
    scene.write(scene.backlog(0.3).ops.into_iter())?.require_success()
}

fn judge(scene: &Scene, distinct_bytes: u64) -> anyhow::Result<Vec<Finding>> {
    let watch = Watch::heal(scene)?.until_protected()?;
    let ratio = |bytes: u64| bytes as f64 / distinct_bytes as f64;
    let (by_link, by_status) = (ratio(watch.link_bytes()), ratio(watch.status_bytes()));
    let copied = format!(
        "{by_link:.3} times the {:.0} MB changed crossed the link; {by_status:.3} by status",
        megabytes(distinct_bytes)
    );
    // Only the changed blocks count, so that framing and waste cannot fill the link.
    let share = watch.link_rate() / by_link / scene.args.link_speed();
    let speed = format!("{:.1}% of the idle link; {:.1?} in all", 100.0 * share, watch.elapsed());
    Ok(vec![
        Finding::new(1, by_link.max(by_status) <= COPIED_MAX, copied),
        Finding::new(2, share >= LINK_SHARE_MIN, speed),
    ])
}
