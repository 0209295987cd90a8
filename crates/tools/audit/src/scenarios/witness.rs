//! A witness that is away, forgetful or replaced.

use anyhow::Result;

use super::LINK;
use crate::history::{Rule, Site};
use crate::stage::disks::OldDisk;
use crate::stage::{At, Fault, LAST_LEASE, PAST_ANY_LEASE, Stage};

fn witness(stage: &Stage) -> Result<String> {
    Ok(stage.lab.named("witness")?.remove(0))
}

pub(super) fn witness_down(stage: &mut Stage) -> Result<()> {
    let witness = witness(stage)?;
    let began = stage.now();
    for fault in [Fault::Kill(&witness), Fault::Cut("a", "witness")] {
        stage.rides_out(stage.inject(fault)?, At::BothSites)?;
        stage.rides_out(stage.undo(fault)?, At::BothSites)?;
    }
    stage.owed(Rule::NoErrors, began);
    Ok(())
}

/// Both sites refuse while they have neither the witness nor each other.
fn lose_witness_then_link(stage: &Stage, witness: Fault) -> Result<()> {
    stage.inject(witness)?;
    let cut = stage.inject(LINK)?;
    stage.hold(PAST_ANY_LEASE);
    Site::BOTH.into_iter().for_each(|site| stage.owed(Rule::Isolated(site), cut.after));
    Ok(())
}

pub(super) fn witness_and_link_down_link_returns(stage: &mut Stage) -> Result<()> {
    let witness = witness(stage)?;
    lose_witness_then_link(stage, Fault::Kill(&witness))?;
    stage.undo(LINK)?;
    stage.await_writes(At::BothSites)?;
    stage.undo(Fault::Kill(&witness)).map(drop)
}

pub(super) fn witness_and_link_down_witness_returns(stage: &mut Stage) -> Result<()> {
    let witness = witness(stage)?;
    lose_witness_then_link(stage, Fault::Kill(&witness))?;
    let back = stage.undo(Fault::Kill(&witness))?;
    stage.await_writes(At::EitherSite)?;
    stage.hold(PAST_ANY_LEASE);
    stage.owed(Rule::OneWinner, back.before);
    stage.rejoins(stage.undo(LINK)?)
}

pub(super) fn survivor_loses_witness(stage: &mut Stage) -> Result<()> {
    let cut = stage.inject(LINK)?;
    stage.rides_out(cut, At::PreferredSite)?;
    let witness = witness(stage)?;
    for fault in [Fault::Pause(&witness), Fault::Kill(&witness)] {
        let gone = stage.inject(fault)?;
        stage.hold(LAST_LEASE + PAST_ANY_LEASE);
        for site in Site::BOTH {
            stage.owed(Rule::Isolated(site), gone.after + LAST_LEASE);
        }
        stage.undo(fault)?;
        stage.await_writes(At::PreferredSite)?;
    }
    stage.owed(Rule::OneWinner, cut.after);
    stage.rejoins(stage.undo(LINK)?)
}

pub(super) fn witness_old_disk(stage: &mut Stage) -> Result<()> {
    let witness = witness(stage)?;
    stage.inject(Fault::Kill(&witness))?;
    let old = OldDisk::of(stage.lab.folder_of(&witness)?)?;
    stage.undo(Fault::Kill(&witness))?;
    stage.hold(PAST_ANY_LEASE);
    forget_a_split(stage, &witness, || old.put_back())
}

pub(super) fn witness_empty_disk(stage: &mut Stage) -> Result<()> {
    let witness = witness(stage)?;
    forget_a_split(stage, &witness, || stage.wipe(&witness).map(drop))
}

/// The witness forgets who won, and then hears only from site b, which lost half the groups.
fn forget_a_split(stage: &Stage, witness: &str, forget: impl FnOnce() -> Result<()>) -> Result<()> {
    let cut = stage.inject(LINK)?;
    stage.rides_out(cut, At::PreferredSite)?;
    stage.inject(Fault::Kill(witness))?;
    forget()?;
    stage.inject(Fault::Cut("a", "witness"))?;
    stage.undo(Fault::Kill(witness))?;
    stage.hold(2 * PAST_ANY_LEASE);
    stage.undo(Fault::Cut("a", "witness"))?;
    stage.await_writes(At::PreferredSite)?;
    stage.owed(Rule::OneWinner, cut.after);
    stage.rejoins(stage.undo(LINK)?)
}

/// Each witness in turn is dead when the link is cut, and returns in the middle of the split.
pub(super) fn standby_witness(stage: &mut Stage) -> Result<()> {
    for witness in &stage.lab.named("witness")? {
        stage.rides_out(stage.inject(Fault::Kill(witness))?, At::BothSites)?;
        let cut = stage.inject(LINK)?;
        stage.rides_out(cut, At::EitherSite)?;
        stage.rides_out(stage.undo(Fault::Kill(witness))?, At::EitherSite)?;
        stage.owed(Rule::OneWinner, cut.after);
        stage.rejoins(stage.undo(LINK)?)?;
    }
    Ok(())
}

/// Each site has a witness all to itself. Nobody need win, but never both.
pub(super) fn a_witness_for_each_site(stage: &mut Stage) -> Result<()> {
    let witnesses = stage.lab.named("witness")?;
    let cuts = [Fault::Cut("a", &witnesses[0]), Fault::Cut("b", &witnesses[1])];
    cuts.iter().try_for_each(|&cut| stage.inject(cut).map(drop))?;
    stage.hold(PAST_ANY_LEASE);
    let split = stage.inject(LINK)?;
    stage.hold(2 * PAST_ANY_LEASE);
    cuts.iter().try_for_each(|&cut| stage.undo(cut).map(drop))?;
    stage.await_writes(At::EitherSite)?;
    stage.owed(Rule::OneWinner, split.after);
    stage.rejoins(stage.undo(LINK)?)
}
