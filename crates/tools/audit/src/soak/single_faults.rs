//! Soak episodes that start from a healthy deployment, so that the expected behaviour is known
//! exactly.

use anyhow::Result;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::await_healthy;
use super::overlapping_faults::{overlapping_faults, random_duration};
use super::processes::{Processes, cut};
use crate::harness::disks::{OldDisk, rot_anywhere};
use crate::harness::{At, Fault, Harness, PAST_REPORTING_LAG};
use crate::history::{Rule, Site};
use crate::record::eventually;

const LINK: Fault = Fault::Cut("a", "b");

pub(super) fn one_fault(
    harness: &mut Harness,
    targets: &Processes,
    rng: &mut StdRng,
) -> Result<()> {
    await_healthy(harness)?;
    let site = *Site::BOTH.choose(rng).expect("not empty");
    let (node, bystander) =
        (targets.any(rng, &["node"]), targets.any(rng, &["witness", "manager"]));
    let (fault, at, rules): (_, _, &[_]) = match rng.random_range(0..7) {
        0 | 1 => (cut(rng, "a", "b"), At::EitherSite, &[Rule::OneWinner, Rule::Exposed]),
        2 => (targets.site_loss(rng, site.name()), At::Only(site.other()), &[]),
        3 => (cut(rng, site.name(), "witness"), At::BothSites, &[Rule::NoErrors]),
        4 => (targets.loss(rng, bystander), At::BothSites, &[Rule::NoErrors]),
        _ => (targets.loss(rng, node), At::EitherSite, &[]),
    };
    let moment = harness.inject(fault)?;
    harness.hold(PAST_REPORTING_LAG + random_duration(rng));
    harness.keeps_serving(moment, at)?;
    rules.iter().for_each(|&rule| harness.expect_since(rule, moment.after));
    harness.rejoins(harness.undo(fault)?)
}

/// A process returns with an old or an empty disk, and faults land on its repair.
pub(super) fn amnesia(harness: &mut Harness, targets: &Processes, rng: &mut StdRng) -> Result<()> {
    let name = &targets.any(rng, &["node", "witness"]).name;
    if !targets.may_stop(name) {
        return Ok(());
    }
    harness.inject(Fault::Kill(name))?;
    let old = OldDisk::of(harness.lab.folder_of(name)?)?;
    harness.undo(Fault::Kill(name))?;
    overlapping_faults(harness, targets, rng)?;
    await_healthy(harness)?;
    harness.inject(Fault::Kill(name))?;
    harness.note(&format!("{name} gets its old disk"));
    old.put_back()?;
    if rng.random_bool(0.4) {
        harness.wipe(name)?;
    }
    harness.undo(Fault::Kill(name))?;
    overlapping_faults(harness, targets, rng)?;
    await_healthy(harness)
}

/// A node returns with bits flipped anywhere, and `group verify` repairs what it has not noticed.
pub(super) fn rot(harness: &mut Harness, targets: &Processes, rng: &mut StdRng) -> Result<()> {
    let node = targets.any(rng, &["node"]);
    if !targets.may_stop(&node.name) {
        return Ok(());
    }
    await_healthy(harness)?;
    let stopped = harness.inject(Fault::Kill(&node.name))?;
    harness.note(&format!("flipped {} bits", rot_anywhere(&node.dir, rng)?));
    harness.undo(Fault::Kill(&node.name))?;
    harness.rejoins(stopped)?;
    for &group in &harness.groups {
        let name = &harness.recorder.group(group).name;
        eventually("the copies to verify", || harness.lab.admin(&["group", "verify", name]))?;
    }
    await_healthy(harness)
}

/// A site is lost while the other is catching up. Each group that is then unavailable is promoted.
/// It must hold a consistent past (P4), and may lack only what `status` showed at risk (P2). More
/// faults are injected while the lost site returns, which may have been only paused.
pub(super) fn promotion(
    harness: &mut Harness,
    targets: &Processes,
    rng: &mut StdRng,
) -> Result<()> {
    let lost = *Site::BOTH.choose(rng).expect("not empty");
    let candidate = lost.other();
    let losses: Vec<_> = if targets.may_stop(lost.name()) && rng.random_bool(0.7) {
        vec![Fault::PowerLoss(lost.name())]
    } else {
        targets.nodes_of(lost).map(|node| Fault::Pause(&node.name)).collect()
    };
    await_healthy(harness)?;
    harness.lab.admin(&["resync", "cap", ["2MiB/s", "8MiB/s"][rng.random_range(0..2)]])?;
    let split = harness.inject(LINK)?;
    harness.keeps_serving(split, At::EitherSite)?;
    harness.expect_since(Rule::OneWinner, split.after);
    harness.undo(LINK)?;
    harness.hold(2 * random_duration(rng));
    losses.iter().try_for_each(|&loss| harness.inject(loss).map(drop))?;
    harness.hold(PAST_REPORTING_LAG);
    harness.stop_load();
    if targets.may_stop(candidate.name()) && rng.random_bool(0.3) {
        harness.inject(Fault::PowerLoss(candidate.name()))?;
        harness.undo(Fault::PowerLoss(candidate.name()))?;
        harness.hold(PAST_REPORTING_LAG);
    }
    harness.promote_what_is_unavailable(candidate)?;
    harness.recorder.take_images(&harness.groups, &[candidate])?;
    harness.lab.admin(&["resync", "cap", "none"])?;
    harness.start_load();
    harness.await_writes(At::Only(candidate))?;
    losses.iter().try_for_each(|&loss| harness.undo(loss).map(drop))?;
    overlapping_faults(harness, targets, rng)?;
    await_healthy(harness)?;
    for &group in &harness.groups {
        let name = &harness.recorder.group(group).name;
        // Most groups gave up nothing, and the rest must not fill the disks.
        let _ = harness.lab.admin(&["group", "diverged", name, "--discard"]);
    }
    Ok(())
}
