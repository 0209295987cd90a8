//! Scenarios in which the witness is down, has lost its state, or is replaced by a standby.

use anyhow::Result;

use super::LINK;
use crate::harness::disks::OldDisk;
use crate::harness::{At, Fault, Harness, LAST_LEASE, PAST_ANY_LEASE};
use crate::history::{Rule, Site};

fn witness(harness: &Harness) -> Result<String> {
    Ok(harness.lab.named("witness")?.remove(0))
}

pub(super) fn witness_down(harness: &mut Harness) -> Result<()> {
    let witness = witness(harness)?;
    let began = harness.now();
    for fault in [Fault::Kill(&witness), Fault::Cut("a", "witness")] {
        harness.keeps_serving(harness.inject(fault)?, At::BothSites)?;
        harness.keeps_serving(harness.undo(fault)?, At::BothSites)?;
    }
    harness.expect_since(Rule::NoErrors, began);
    Ok(())
}

/// Takes the witness away and then cuts the link. Neither site may serve.
fn lose_witness_then_link(harness: &Harness, witness: Fault) -> Result<()> {
    harness.inject(witness)?;
    let cut = harness.inject(LINK)?;
    harness.hold(PAST_ANY_LEASE);
    Site::BOTH.into_iter().for_each(|site| harness.expect_since(Rule::Isolated(site), cut.after));
    Ok(())
}

pub(super) fn witness_and_link_down_link_returns(harness: &mut Harness) -> Result<()> {
    let witness = witness(harness)?;
    lose_witness_then_link(harness, Fault::Kill(&witness))?;
    harness.undo(LINK)?;
    harness.await_writes(At::BothSites)?;
    harness.undo(Fault::Kill(&witness)).map(drop)
}

pub(super) fn witness_and_link_down_witness_returns(harness: &mut Harness) -> Result<()> {
    let witness = witness(harness)?;
    lose_witness_then_link(harness, Fault::Kill(&witness))?;
    let back = harness.undo(Fault::Kill(&witness))?;
    harness.await_writes(At::EitherSite)?;
    harness.hold(PAST_ANY_LEASE);
    harness.expect_since(Rule::OneWinner, back.before);
    harness.rejoins(harness.undo(LINK)?)
}

pub(super) fn survivor_loses_witness(harness: &mut Harness) -> Result<()> {
    let cut = harness.inject(LINK)?;
    harness.keeps_serving(cut, At::PreferredSite)?;
    let witness = witness(harness)?;
    for fault in [Fault::Pause(&witness), Fault::Kill(&witness)] {
        let gone = harness.inject(fault)?;
        harness.hold(LAST_LEASE + PAST_ANY_LEASE);
        for site in Site::BOTH {
            harness.expect_since(Rule::Isolated(site), gone.after + LAST_LEASE);
        }
        harness.undo(fault)?;
        harness.await_writes(At::PreferredSite)?;
    }
    harness.expect_since(Rule::OneWinner, cut.after);
    harness.rejoins(harness.undo(LINK)?)
}

pub(super) fn witness_old_disk(harness: &mut Harness) -> Result<()> {
    let witness = witness(harness)?;
    harness.inject(Fault::Kill(&witness))?;
    let old = OldDisk::of(harness.lab.folder_of(&witness)?)?;
    harness.undo(Fault::Kill(&witness))?;
    harness.hold(PAST_ANY_LEASE);
    forget_a_split(harness, &witness, || old.put_back())
}

pub(super) fn witness_empty_disk(harness: &mut Harness) -> Result<()> {
    let witness = witness(harness)?;
    forget_a_split(harness, &witness, || harness.wipe(&witness).map(drop))
}

/// After a split, the witness loses its record of the winners, and then reaches only site b. It
/// must not give site b the groups that site a won.
fn forget_a_split(
    harness: &Harness,
    witness: &str,
    replace_disk: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let cut = harness.inject(LINK)?;
    harness.keeps_serving(cut, At::PreferredSite)?;
    harness.inject(Fault::Kill(witness))?;
    replace_disk()?;
    harness.inject(Fault::Cut("a", "witness"))?;
    harness.undo(Fault::Kill(witness))?;
    harness.hold(2 * PAST_ANY_LEASE);
    harness.undo(Fault::Cut("a", "witness"))?;
    harness.await_writes(At::PreferredSite)?;
    harness.expect_since(Rule::OneWinner, cut.after);
    harness.rejoins(harness.undo(LINK)?)
}

/// Each witness in turn is dead when the link is cut, and returns in the middle of the split.
pub(super) fn standby_witness(harness: &mut Harness) -> Result<()> {
    for witness in &harness.lab.named("witness")? {
        harness.keeps_serving(harness.inject(Fault::Kill(witness))?, At::BothSites)?;
        let cut = harness.inject(LINK)?;
        harness.keeps_serving(cut, At::EitherSite)?;
        harness.keeps_serving(harness.undo(Fault::Kill(witness))?, At::EitherSite)?;
        harness.expect_since(Rule::OneWinner, cut.after);
        harness.rejoins(harness.undo(LINK)?)?;
    }
    Ok(())
}

/// Each site reaches a different witness when the link is cut. It is acceptable for neither site to
/// serve, but never for both to.
pub(super) fn a_witness_for_each_site(harness: &mut Harness) -> Result<()> {
    let witnesses = harness.lab.named("witness")?;
    let cuts = [Fault::Cut("a", &witnesses[0]), Fault::Cut("b", &witnesses[1])];
    cuts.iter().try_for_each(|&cut| harness.inject(cut).map(drop))?;
    harness.hold(PAST_ANY_LEASE);
    let split = harness.inject(LINK)?;
    harness.hold(2 * PAST_ANY_LEASE);
    cuts.iter().try_for_each(|&cut| harness.undo(cut).map(drop))?;
    harness.await_writes(At::EitherSite)?;
    harness.expect_since(Rule::OneWinner, split.after);
    harness.rejoins(harness.undo(LINK)?)
}
