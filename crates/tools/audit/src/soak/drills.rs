//! Episodes that begin with all well, so that it is known exactly what is owed.

use anyhow::Result;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::calm;
use super::cast::{Cast, cut};
use super::storm::{a_while, storm};
use crate::history::{Rule, Site};
use crate::record::eventually;
use crate::stage::disks::{OldDisk, rot_anywhere};
use crate::stage::{At, Fault, PAST_REPORTING_LAG, Stage};

const LINK: Fault = Fault::Cut("a", "b");

pub(super) fn one_fault(stage: &mut Stage, cast: &Cast, rng: &mut StdRng) -> Result<()> {
    calm(stage)?;
    let site = *Site::BOTH.choose(rng).expect("not empty");
    let (node, bystander) = (cast.any(rng, &["node"]), cast.any(rng, &["witness", "manager"]));
    let (fault, at, rules): (_, _, &[_]) = match rng.random_range(0..7) {
        0 | 1 => (cut(rng, "a", "b"), At::EitherSite, &[Rule::OneWinner, Rule::Exposed]),
        2 => (cast.site_loss(rng, site.name()), At::Only(site.other()), &[]),
        3 => (cut(rng, site.name(), "witness"), At::BothSites, &[Rule::NoErrors]),
        4 => (cast.loss(rng, bystander), At::BothSites, &[Rule::NoErrors]),
        _ => (cast.loss(rng, node), At::EitherSite, &[]),
    };
    let moment = stage.inject(fault)?;
    stage.hold(PAST_REPORTING_LAG + a_while(rng));
    stage.rides_out(moment, at)?;
    rules.iter().for_each(|&rule| stage.owed(rule, moment.after));
    stage.rejoins(stage.undo(fault)?)
}

/// A process returns with an old or an empty disk, and faults land on its repair.
pub(super) fn amnesia(stage: &mut Stage, cast: &Cast, rng: &mut StdRng) -> Result<()> {
    let name = &cast.any(rng, &["node", "witness"]).name;
    if !cast.may_stop(name) {
        return Ok(());
    }
    stage.inject(Fault::Kill(name))?;
    let old = OldDisk::of(stage.lab.folder_of(name)?)?;
    stage.undo(Fault::Kill(name))?;
    storm(stage, cast, rng)?;
    calm(stage)?;
    stage.inject(Fault::Kill(name))?;
    stage.note(&format!("{name} gets its old disk"));
    old.put_back()?;
    if rng.random_bool(0.4) {
        stage.wipe(name)?;
    }
    stage.undo(Fault::Kill(name))?;
    storm(stage, cast, rng)?;
    calm(stage)
}

/// A node returns with bits flipped anywhere, and `group verify` mends what it has not noticed.
pub(super) fn rot(stage: &mut Stage, cast: &Cast, rng: &mut StdRng) -> Result<()> {
    let node = cast.any(rng, &["node"]);
    if !cast.may_stop(&node.name) {
        return Ok(());
    }
    calm(stage)?;
    let stopped = stage.inject(Fault::Kill(&node.name))?;
    stage.note(&format!("flipped {} bits", rot_anywhere(&node.dir, rng)?));
    stage.undo(Fault::Kill(&node.name))?;
    stage.rejoins(stopped)?;
    for &group in &stage.groups {
        let name = &stage.recorder.group(group).name;
        eventually("the copies to verify", || stage.lab.admin(&["group", "verify", name]))?;
    }
    calm(stage)
}

/// A site is lost while the other is catching up. What cannot go on there is promoted, must hold a
/// consistent past (P4), and may lack only what `status` showed at risk (P2). Faults then land on
/// the return of the ex-survivor, which may have been only frozen.
pub(super) fn promotion(stage: &mut Stage, cast: &Cast, rng: &mut StdRng) -> Result<()> {
    let lost = *Site::BOTH.choose(rng).expect("not empty");
    let heir = lost.other();
    let losses: Vec<_> = if cast.may_stop(lost.name()) && rng.random_bool(0.7) {
        vec![Fault::PowerLoss(lost.name())]
    } else {
        cast.nodes_of(lost).map(|node| Fault::Pause(&node.name)).collect()
    };
    calm(stage)?;
    stage.lab.admin(&["resync", "cap", ["2MiB/s", "8MiB/s"][rng.random_range(0..2)]])?;
    let split = stage.inject(LINK)?;
    stage.rides_out(split, At::EitherSite)?;
    stage.owed(Rule::OneWinner, split.after);
    stage.undo(LINK)?;
    stage.hold(2 * a_while(rng));
    losses.iter().try_for_each(|&loss| stage.inject(loss).map(drop))?;
    stage.hold(PAST_REPORTING_LAG);
    stage.stop_load();
    if cast.may_stop(heir.name()) && rng.random_bool(0.3) {
        stage.inject(Fault::PowerLoss(heir.name()))?;
        stage.undo(Fault::PowerLoss(heir.name()))?;
        stage.hold(PAST_REPORTING_LAG);
    }
    stage.promote_what_is_unavailable(heir)?;
    stage.recorder.take_images(&stage.groups, &[heir])?;
    stage.lab.admin(&["resync", "cap", "none"])?;
    stage.start_load();
    stage.await_writes(At::Only(heir))?;
    losses.iter().try_for_each(|&loss| stage.undo(loss).map(drop))?;
    storm(stage, cast, rng)?;
    calm(stage)?;
    for &group in &stage.groups {
        let name = &stage.recorder.group(group).name;
        // Most groups gave up nothing, and the rest must not fill the disks.
        let _ = stage.lab.admin(&["group", "diverged", name, "--discard", "--accept-data-loss"]);
    }
    Ok(())
}
