//! Episodes that begin with all well, so that it is known exactly what is owed.

use anyhow::{Result, ensure};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::calm;
use super::cast::{Cast, cut};
use super::storm::{a_while, storm};
use crate::history::{AcceptedLoss, GroupId, Rule, Site, State};
use crate::stage::disks::OldDisk;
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

/// A site is lost while the other is catching up. What cannot go on there is promoted, and must
/// hold a consistent past (P4). Faults then land on the return of the ex-survivor.
pub(super) fn promotion(stage: &mut Stage, cast: &Cast, rng: &mut StdRng) -> Result<()> {
    let sites: Vec<_> = Site::BOTH.into_iter().filter(|site| cast.may_stop(site.name())).collect();
    let Some(&lost) = sites.choose(rng) else { return Ok(()) };
    let (heir, loss) = (lost.other(), Fault::PowerLoss(lost.name()));
    calm(stage)?;
    stage.lab.admin(&["resync", "cap", ["2MiB/s", "8MiB/s"][rng.random_range(0..2)]])?;
    let split = stage.inject(LINK)?;
    stage.rides_out(split, At::EitherSite)?;
    stage.owed(Rule::OneWinner, split.after);
    stage.undo(LINK)?;
    stage.hold(2 * a_while(rng));
    let died = stage.inject(loss)?;
    stage.hold(PAST_REPORTING_LAG);
    stage.stop_load();
    for group in unavailable(stage)? {
        stage.owed_by(group, Rule::Fenced(heir), died.after + PAST_REPORTING_LAG / 2);
        let during = split.before..stage.now();
        stage.recorder.history().accepted_losses.push(AcceptedLoss { group, during });
        let name = &stage.recorder.group(group).name;
        stage.note(&format!("promoting {name} at {heir}"));
        stage.lab.admin(&[
            "group",
            "promote",
            name,
            "--site",
            heir.name(),
            "--accept-data-loss",
        ])?;
    }
    stage.recorder.take_images(&stage.groups, &[heir])?;
    stage.lab.admin(&["resync", "cap", "none"])?;
    stage.start_load();
    stage.await_writes(At::Only(heir))?;
    stage.undo(loss)?;
    storm(stage, cast, rng)?;
    calm(stage)?;
    for &group in &stage.groups {
        let name = &stage.recorder.group(group).name;
        // Most groups gave up nothing, and the rest must not fill the disks.
        let _ = stage.lab.admin(&["group", "given-up", name, "--discard"]);
    }
    Ok(())
}

fn unavailable(stage: &Stage) -> Result<Vec<GroupId>> {
    let statuses = stage.lab.status()?;
    ensure!(statuses.len() == stage.groups.len(), "status lists {} groups", statuses.len());
    let is_down = |&group: &GroupId| {
        let name = &stage.recorder.group(group).name;
        statuses.iter().any(|status| status.name == *name && status.state == State::Unavailable)
    };
    Ok(stage.groups.iter().copied().filter(is_down).collect())
}
