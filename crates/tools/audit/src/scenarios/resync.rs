//! Scenarios of resync, including the loss of the surviving site before the resync ends.

use anyhow::{Result, ensure};

use super::LINK;
use super::disks::write_cold_data;
use crate::harness::{At, Fault, Harness, Moment, PAST_ANY_LEASE, PAST_REPORTING_LAG, Plan};
use crate::history::{AcceptedLoss, GroupId, Rule, Site, VolumeId};
use crate::record::{BUSY_SECTORS, MIB, Request, SECTOR, eventually};

/// One group that prefers site a, with 96 MiB of cold space, which the ordinary load never writes.
pub(super) const WITH_COLD_SPACE: Plan =
    Plan { groups: &[(Site::A, "refuse")], volume_sectors: BUSY_SECTORS + 48 * MIB, ..Plan::USUAL };

/// A link on which copying all the cold space takes eight seconds, which leaves time to interrupt
/// it.
pub(super) const SLOW_LINK: Plan =
    Plan { lab_options: &["--bandwidth", "100Mbit"], ..WITH_COLD_SPACE };

/// A slow link, and a group of two shards. No single log then orders the group's writes, so a fault
/// is most likely to break their order.
pub(super) const SLOW_LINK_TWO_SHARDS: Plan = Plan {
    lab_options: &["--bandwidth", "100Mbit", "--nodes-per-site", "2"],
    group_options: &["--shards", "2"],
    ..WITH_COLD_SPACE
};

pub(super) const TWO_LONE_SHARDS: Plan =
    Plan { lab_options: &["--nodes-per-site", "2"], ..SLOW_LINK_TWO_SHARDS };

const GROUP: GroupId = GroupId(0);
const SURVIVOR_DIES: Fault = Fault::PowerLoss("a");

fn volumes(harness: &Harness) -> Vec<VolumeId> {
    harness.recorder.group(GROUP).volumes.clone()
}

fn fill(harness: &Harness) -> Result<()> {
    volumes(harness).into_iter().try_for_each(|volume| {
        let cold = BUSY_SECTORS..WITH_COLD_SPACE.volume_sectors;
        harness.recorder.sweep(Site::A, volume, Request::Write, cold).map(drop)
    })
}

/// A resync must copy only the blocks that changed. One block in every 128 KiB changes, so copying
/// whole regions would exceed the limit.
pub(super) fn resync_copies_only_changes(harness: &mut Harness) -> Result<()> {
    /// The extra bytes that may cross the link, for heartbeats and for the writes that were in
    /// flight when the load stopped.
    const ALLOWANCE: u64 = 2 << 20;
    fill(harness)?;
    harness.stop_load();
    harness.await_in_sync()?;
    harness.inject(LINK)?;
    let mut changed = 0;
    for volume in volumes(harness) {
        for start in (BUSY_SECTORS..WITH_COLD_SPACE.volume_sectors).step_by(256) {
            // A block that changes often must still cross only once.
            for _ in 0..3 {
                harness.recorder.sweep(Site::A, volume, Request::Write, start..start + 8)?;
            }
            changed += 8 * SECTOR as u64;
        }
    }
    harness.await_status("exposure", |group| group.at_risk.is_some())?;
    let before = harness.lab.bytes_sent_by(Site::A)?;
    harness.undo(LINK)?;
    harness.await_in_sync()?;
    let copied = harness.lab.bytes_sent_by(Site::A)? - before;
    let finding = format!("{changed} bytes changed and {copied} crossed the link");
    harness.note(&finding);
    ensure!((changed..=changed * 5 / 4 + ALLOWANCE).contains(&copied), "P8: {finding}");
    harness.start_load();
    Ok(())
}

/// The count of writes at risk must survive a restart of the survivor, the loss of the survivor,
/// and then restarts of the manager and the witness.
pub(super) fn exposure_outlives_restarts(harness: &mut Harness) -> Result<()> {
    let cut = harness.inject(LINK)?;
    harness.keeps_serving(cut, At::Only(Site::A))?;
    harness.hold(PAST_REPORTING_LAG);
    harness.inject(SURVIVOR_DIES)?;
    harness.undo(SURVIVOR_DIES)?;
    harness.await_writes(At::Only(Site::A))?;
    harness.hold(PAST_REPORTING_LAG);
    harness.inject(SURVIVOR_DIES)?;
    for process in ["manager-0", "witness-0", "witness"] {
        harness.inject(Fault::PowerLoss(process))?;
        harness.undo(Fault::PowerLoss(process))?;
        harness.hold(PAST_ANY_LEASE);
    }
    harness.expect_since(Rule::Exposed, cut.after);
    harness.expect_since(Rule::OneWinner, cut.after);
    harness.undo(SURVIVOR_DIES)?;
    harness.undo(LINK).map(drop)
}

/// Splits, dirties all the cold space, and heals. Returns the cut once a resync is under way.
fn begin_long_resync(harness: &Harness) -> Result<Moment> {
    let cut = harness.inject(LINK)?;
    harness.keeps_serving(cut, At::Only(Site::A))?;
    fill(harness)?;
    harness.undo(LINK)?;
    await_copying(harness)?;
    Ok(cut)
}

fn await_copying(harness: &Harness) -> Result<()> {
    let before = harness.lab.bytes_sent_by(Site::A)?;
    eventually("the resync to get under way", || {
        let copied = harness.lab.bytes_sent_by(Site::A)? - before;
        ensure!(copied > 12 << 20, "{copied} bytes have crossed");
        Ok(())
    })
}

pub(super) fn resync_interrupted(harness: &mut Harness) -> Result<()> {
    let cut = begin_long_resync(harness)?;
    harness.expect_since(Rule::Exposed, cut.after);
    for fault in [LINK, Fault::PowerLoss("b"), SURVIVOR_DIES] {
        harness.inject(fault)?;
        harness.hold(PAST_ANY_LEASE);
        harness.undo(fault)?;
        await_copying(harness)?;
    }
    Ok(())
}

/// The survivor is lost in the middle of a resync. The other site must not serve until it is
/// promoted, and must then have a consistent older image.
pub(super) fn survivor_lost_mid_resync(harness: &mut Harness) -> Result<()> {
    let cut = begin_long_resync(harness)?;
    promote_b_then_return_a(harness, cut).map(drop)
}

/// The former survivor returns after a promotion. It has writes that the operator gave up, and must
/// not serve them.
pub(super) fn ex_survivor_returns(harness: &mut Harness) -> Result<()> {
    let cut = harness.inject(LINK)?;
    harness.keeps_serving(cut, At::Only(Site::A))?;
    fill(harness)?;
    let refused = promote_b(harness).is_err();
    ensure!(refused, "P5: site b was promoted while the survivor was serving");
    let returned = promote_b_then_return_a(harness, cut)?;
    harness.expect_since(Rule::Fenced(Site::A), returned.before);
    harness.undo(LINK).map(drop)
}

/// As soon as `status` says in-sync, the former survivor is destroyed, and nothing may be lost
/// (P1).
pub(super) fn site_destroyed_once_in_sync(harness: &mut Harness) -> Result<()> {
    harness.keeps_serving(harness.inject(Fault::Kill("b"))?, At::Only(Site::A))?;
    write_cold_data(harness)?;
    harness.await_status("exposure", |group| group.at_risk.is_some())?;
    harness.undo(Fault::Kill("b"))?;
    harness.await_in_sync()?;
    let lost = harness.inject(SURVIVOR_DIES)?;
    harness.wipe("a")?;
    harness.keeps_serving(lost, At::Only(Site::B))?;
    harness.rejoins(harness.undo(SURVIVOR_DIES)?)
}

/// Each site loses a different shard. Then site a is lost altogether, and site b is made whole again.
fn lose_a_shard_in_each_site_then_site_a(harness: &mut Harness) -> Result<()> {
    let faults = ["a-node-0", "b-node-1"].map(Fault::PowerLoss);
    faults.iter().try_for_each(|&fault| harness.inject(fault).map(drop))?;
    harness.hold(PAST_ANY_LEASE);
    harness.inject(SURVIVOR_DIES)?;
    harness.undo(faults[1])?;
    harness.hold(PAST_REPORTING_LAG);
    harness.stop_load();
    Ok(())
}

/// Each site loses a different shard and the group goes on, so site b's images of the shards are
/// from different moments. Site a is then lost. A plain promotion of site b must be refused (P4),
/// and nothing may be missing once site a is back.
pub(super) fn each_site_loses_a_shard_and_goes_on(harness: &mut Harness) -> Result<()> {
    lose_a_shard_in_each_site_then_site_a(harness)?;
    let answer = promote_b(harness).map_err(|error| error.to_string());
    let is_refused = answer.as_ref().is_err_and(|text| text.contains("--accept-older-image"));
    ensure!(is_refused, "P4: the promotion of images from different moments gave {answer:?}");
    harness.start_load();
    harness.undo(SURVIVOR_DIES).map(drop)
}

/// Each site loses a different shard during a cut, so the group cannot go on. Site b gets its lost
/// node back and is promoted, and its images must keep the order of writes.
pub(super) fn each_site_loses_a_shard(harness: &mut Harness) -> Result<()> {
    harness.inject(LINK)?;
    lose_a_shard_in_each_site_then_site_a(harness)?;
    harness.undo(LINK)?;
    harness.promote_what_is_unavailable(Site::B)?;
    harness.recorder.take_images(&[GROUP], &[Site::B])?;
    harness.start_load();
    harness.undo(SURVIVOR_DIES).map(drop)
}

fn promote_b(harness: &Harness) -> Result<String> {
    let name = &harness.recorder.group(GROUP).name;
    harness.note("promoting site b");
    harness.lab.admin(&["group", "promote", name, "--site", "b", "--accept-data-loss"])
}

fn promote_b_then_return_a(harness: &mut Harness, cut: Moment) -> Result<Moment> {
    harness.inject(SURVIVOR_DIES)?;
    harness.hold(PAST_REPORTING_LAG);
    harness.stop_load();
    harness.expect_since(Rule::Exposed, cut.after);
    harness.expect_since(Rule::Fenced(Site::B), cut.after + PAST_ANY_LEASE);
    let during = cut.before..harness.now();
    harness.recorder.history().accepted_losses.push(AcceptedLoss { group: GROUP, during });
    promote_b(harness)?;
    harness.recorder.take_images(&[GROUP], &[Site::B])?;
    harness.start_load();
    harness.await_writes(At::Only(Site::B))?;
    let returned = harness.undo(SURVIVOR_DIES)?;
    harness.keeps_serving(returned, At::Only(Site::B))?;
    Ok(returned)
}
