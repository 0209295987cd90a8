//! Catching up, and losing the survivor before that is done.

use anyhow::{Result, ensure};

use super::LINK;
use super::disks::write_cold_data;
use crate::history::{AcceptedLoss, GroupId, Rule, Site, VolumeId};
use crate::record::{BUSY_SECTORS, MIB, Request, SECTOR, eventually};
use crate::stage::{At, Fault, Moment, PAST_ANY_LEASE, PAST_REPORTING_LAG, Plan, Stage};

/// One group that prefers site a, with 96 MiB of cold space.
pub(super) const ROOMY: Plan =
    Plan { groups: &[(Site::A, "refuse")], volume_sectors: BUSY_SECTORS + 48 * MIB, ..Plan::USUAL };

/// Copying all the cold space takes eight seconds, which leaves time to interrupt it.
pub(super) const SLOW_LINK: Plan = Plan { lab_options: &["--bandwidth", "100Mbit"], ..ROOMY };

/// With its volumes on different nodes, a group's write order is at its most fragile.
pub(super) const SLOW_LINK_TWO_SHARDS: Plan = Plan {
    lab_options: &["--bandwidth", "100Mbit", "--nodes-per-site", "2"],
    group_options: &["--shards", "2"],
    ..ROOMY
};

pub(super) const TWO_LONE_SHARDS: Plan =
    Plan { lab_options: &["--nodes-per-site", "2"], ..SLOW_LINK_TWO_SHARDS };

const GROUP: GroupId = GroupId(0);
const SURVIVOR_DIES: Fault = Fault::PowerLoss("a");

fn volumes(stage: &Stage) -> Vec<VolumeId> {
    stage.recorder.group(GROUP).volumes.clone()
}

fn fill(stage: &Stage) -> Result<()> {
    volumes(stage).into_iter().try_for_each(|volume| {
        let cold = BUSY_SECTORS..ROOMY.volume_sectors;
        stage.recorder.sweep(Site::A, volume, Request::Write, cold).map(drop)
    })
}

/// One block in every 128 KiB changes, so copying by regions or copying everything would show.
pub(super) fn resync_copies_only_changes(stage: &mut Stage) -> Result<()> {
    /// For heartbeats, and for the writes that were in flight when the load stopped.
    const ALLOWANCE: u64 = 2 << 20;
    fill(stage)?;
    stage.stop_load();
    stage.await_in_sync()?;
    stage.inject(LINK)?;
    let mut changed = 0;
    for volume in volumes(stage) {
        for start in (BUSY_SECTORS..ROOMY.volume_sectors).step_by(256) {
            // A block that changes often must still cross only once.
            for _ in 0..3 {
                stage.recorder.sweep(Site::A, volume, Request::Write, start..start + 8)?;
            }
            changed += 8 * SECTOR as u64;
        }
    }
    stage.await_status("exposure", |group| group.at_risk.is_some())?;
    let before = stage.lab.bytes_sent_by(Site::A)?;
    stage.undo(LINK)?;
    stage.await_in_sync()?;
    let copied = stage.lab.bytes_sent_by(Site::A)? - before;
    let finding = format!("{changed} bytes changed and {copied} crossed the link");
    stage.note(&finding);
    ensure!((changed..=changed * 5 / 4 + ALLOWANCE).contains(&copied), "P8: {finding}");
    stage.start_load();
    Ok(())
}

/// The count outlives a restart of the survivor, its death, and restarts of those who keep it.
pub(super) fn exposure_outlives_restarts(stage: &mut Stage) -> Result<()> {
    let cut = stage.inject(LINK)?;
    stage.rides_out(cut, At::Only(Site::A))?;
    stage.hold(PAST_REPORTING_LAG);
    stage.inject(SURVIVOR_DIES)?;
    stage.undo(SURVIVOR_DIES)?;
    stage.await_writes(At::Only(Site::A))?;
    stage.hold(PAST_REPORTING_LAG);
    stage.inject(SURVIVOR_DIES)?;
    for keeper in ["manager-0", "witness-0", "witness"] {
        stage.inject(Fault::PowerLoss(keeper))?;
        stage.undo(Fault::PowerLoss(keeper))?;
        stage.hold(PAST_ANY_LEASE);
    }
    stage.owed(Rule::Exposed, cut.after);
    stage.owed(Rule::OneWinner, cut.after);
    stage.undo(SURVIVOR_DIES)?;
    stage.undo(LINK).map(drop)
}

/// Splits, dirties all the cold space, and heals. Returns the cut once a resync is under way.
fn begin_long_resync(stage: &Stage) -> Result<Moment> {
    let cut = stage.inject(LINK)?;
    stage.rides_out(cut, At::Only(Site::A))?;
    fill(stage)?;
    stage.undo(LINK)?;
    await_copying(stage)?;
    Ok(cut)
}

fn await_copying(stage: &Stage) -> Result<()> {
    let before = stage.lab.bytes_sent_by(Site::A)?;
    eventually("the resync to get under way", || {
        let copied = stage.lab.bytes_sent_by(Site::A)? - before;
        ensure!(copied > 12 << 20, "{copied} bytes have crossed");
        Ok(())
    })
}

pub(super) fn resync_interrupted(stage: &mut Stage) -> Result<()> {
    let cut = begin_long_resync(stage)?;
    stage.owed(Rule::Exposed, cut.after);
    for fault in [LINK, Fault::PowerLoss("b"), SURVIVOR_DIES] {
        stage.inject(fault)?;
        stage.hold(PAST_ANY_LEASE);
        stage.undo(fault)?;
        await_copying(stage)?;
    }
    Ok(())
}

/// The half-copied site never wins by itself. Promoted, it holds a consistent past.
pub(super) fn survivor_lost_mid_resync(stage: &mut Stage) -> Result<()> {
    let cut = begin_long_resync(stage)?;
    promote_b_then_return_a(stage, cut).map(drop)
}

/// The ex-survivor holds writes that the operator gave up, and must drop them.
pub(super) fn ex_survivor_returns(stage: &mut Stage) -> Result<()> {
    let cut = stage.inject(LINK)?;
    stage.rides_out(cut, At::Only(Site::A))?;
    fill(stage)?;
    let refused = promote_b(stage).is_err();
    ensure!(refused, "P5: site b was promoted while the survivor was serving");
    let returned = promote_b_then_return_a(stage, cut)?;
    stage.owed(Rule::Fenced(Site::A), returned.before);
    stage.undo(LINK).map(drop)
}

/// The moment that `status` says so, the survivor may be lost for good (P1).
pub(super) fn site_destroyed_once_in_sync(stage: &mut Stage) -> Result<()> {
    stage.rides_out(stage.inject(Fault::Kill("b"))?, At::Only(Site::A))?;
    write_cold_data(stage)?;
    stage.await_status("exposure", |group| group.at_risk.is_some())?;
    stage.undo(Fault::Kill("b"))?;
    stage.await_in_sync()?;
    let lost = stage.inject(SURVIVOR_DIES)?;
    stage.wipe("a")?;
    stage.rides_out(lost, At::Only(Site::B))?;
    stage.rejoins(stage.undo(SURVIVOR_DIES)?)
}

/// Each site loses a different shard. Then site a is lost altogether, and site b is made whole again.
fn lose_a_shard_in_each_site_then_site_a(stage: &mut Stage) -> Result<()> {
    let faults = ["a-node-0", "b-node-1"].map(Fault::PowerLoss);
    faults.iter().try_for_each(|&fault| stage.inject(fault).map(drop))?;
    stage.hold(PAST_ANY_LEASE);
    stage.inject(SURVIVOR_DIES)?;
    stage.undo(faults[1])?;
    stage.hold(PAST_REPORTING_LAG);
    stage.stop_load();
    Ok(())
}

/// The group has gone on with both sites, but has taken no writes. So site b still has an ordered image
/// (P4), and its promotion needs no consent to an older one.
pub(super) fn each_site_loses_a_shard_and_goes_on(stage: &mut Stage) -> Result<()> {
    lose_a_shard_in_each_site_then_site_a(stage)?;
    stage.promote_what_is_unavailable(Site::B)?;
    stage.recorder.take_images(&[GROUP], &[Site::B])?;
    stage.start_load();
    stage.undo(SURVIVOR_DIES).map(drop)
}

/// Neither site is whole, and the cut keeps the group from going on with both. The site that is
/// made whole again and promoted keeps the order of writes.
pub(super) fn each_site_loses_a_shard(stage: &mut Stage) -> Result<()> {
    stage.inject(LINK)?;
    lose_a_shard_in_each_site_then_site_a(stage)?;
    stage.undo(LINK)?;
    stage.promote_what_is_unavailable(Site::B)?;
    stage.recorder.take_images(&[GROUP], &[Site::B])?;
    stage.start_load();
    stage.undo(SURVIVOR_DIES).map(drop)
}

fn promote_b(stage: &Stage) -> Result<String> {
    let name = &stage.recorder.group(GROUP).name;
    stage.note("promoting site b");
    stage.lab.admin(&["group", "promote", name, "--site", "b", "--accept-data-loss"])
}

fn promote_b_then_return_a(stage: &mut Stage, cut: Moment) -> Result<Moment> {
    stage.inject(SURVIVOR_DIES)?;
    stage.hold(PAST_REPORTING_LAG);
    stage.stop_load();
    stage.owed(Rule::Exposed, cut.after);
    stage.owed(Rule::Fenced(Site::B), cut.after + PAST_ANY_LEASE);
    let during = cut.before..stage.now();
    stage.recorder.history().accepted_losses.push(AcceptedLoss { group: GROUP, during });
    promote_b(stage)?;
    stage.recorder.take_images(&[GROUP], &[Site::B])?;
    stage.start_load();
    stage.await_writes(At::Only(Site::B))?;
    let returned = stage.undo(SURVIVOR_DIES)?;
    stage.rides_out(returned, At::Only(Site::B))?;
    Ok(returned)
}
