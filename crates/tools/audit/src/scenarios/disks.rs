//! Scenarios with disks that are old, empty, stuck, slow, full or failing.

use std::time::Duration;

use anyhow::Result;

use super::NODES;
use crate::harness::disks::OldDisk;
use crate::harness::{At, Fault, Harness, PAST_ANY_LEASE};
use crate::history::{Rule, Site, VolumeId};
use crate::record::{BUSY_SECTORS, Client, Request};

pub(super) const STOP_A: Fault = Fault::Kill(NODES[0]);
pub(super) const STOP_B: Fault = Fault::Kill(NODES[1]);

/// Writes data that the load never overwrites, so that only a resync or a repair can restore it.
pub(super) fn write_cold_data(harness: &Harness) -> Result<()> {
    write_cold_data_at(harness, Site::A)
}

pub(super) fn write_cold_data_at(harness: &Harness, site: Site) -> Result<()> {
    volumes(harness).try_for_each(|volume| {
        let cold = BUSY_SECTORS..harness.recorder.volume(volume).sectors;
        harness.recorder.sweep(site, volume, Request::Write, cold).map(drop)
    })
}

pub(super) fn volumes(harness: &Harness) -> impl Iterator<Item = VolumeId> {
    harness.groups.iter().flat_map(|&group| harness.recorder.group(group).volumes.iter().copied())
}

/// Copies site a's disk, and then writes more data. Both nodes stop together for the copy, so that
/// its data becomes old while its configuration stays current.
fn age_disk_of_a(harness: &Harness) -> Result<OldDisk> {
    harness.inject(STOP_A)?;
    harness.inject(STOP_B)?;
    let old = OldDisk::of(harness.lab.folder_of(NODES[0])?)?;
    harness.undo(STOP_A)?;
    harness.undo(STOP_B)?;
    harness.converges()?;
    write_cold_data(harness)?;
    Ok(old)
}

pub(super) fn node_old_disk(harness: &mut Harness) -> Result<()> {
    let old = age_disk_of_a(harness)?;
    let stopped = harness.inject(STOP_A)?;
    old.put_back()?;
    harness.undo(STOP_A)?;
    harness.rejoins(stopped)
}

pub(super) fn node_empty_disk(harness: &mut Harness) -> Result<()> {
    write_cold_data(harness)?;
    for node in NODES {
        let stopped = harness.inject(Fault::Kill(node))?;
        harness.wipe(node)?;
        harness.undo(Fault::Kill(node))?;
        harness.keeps_serving(stopped, At::EitherSite)?;
        harness.rejoins(stopped)?;
    }
    Ok(())
}

pub(super) fn node_old_disk_alone(harness: &mut Harness) -> Result<()> {
    let old = age_disk_of_a(harness)?;
    return_alone(harness, || old.put_back())
}

pub(super) fn node_empty_disk_alone(harness: &mut Harness) -> Result<()> {
    write_cold_data(harness)?;
    return_alone(harness, || harness.wipe(NODES[0]).map(drop))
}

/// The node at site a returns with a replaced disk, while the only node that has newer data is
/// down.
fn return_alone(harness: &Harness, replace_disk: impl FnOnce() -> Result<()>) -> Result<()> {
    harness.inject(STOP_A)?;
    let both_down = harness.inject(STOP_B)?;
    replace_disk()?;
    harness.undo(STOP_A)?;
    harness.hold(2 * PAST_ANY_LEASE);
    harness.expect_since(Rule::Fenced(Site::A), both_down.after);
    harness.undo(STOP_B).map(drop)
}

pub(super) fn hung_disk(harness: &mut Harness) -> Result<()> {
    let fault = Fault::Disk(NODES[0], "hang");
    harness.keeps_serving(harness.inject(fault)?, At::Only(Site::B))?;
    harness.rejoins(harness.undo(fault)?)
}

/// Each disk in turn takes longer than a lease over its writes, but does finish them. That must not
/// cause a split.
pub(super) fn slow_disk(harness: &mut Harness) -> Result<()> {
    let began = harness.now();
    for node in NODES.repeat(3) {
        harness.inject(Fault::Disk(node, "hang"))?;
        harness.hold(Duration::from_millis(1500));
        harness.undo(Fault::Disk(node, "hang"))?;
        harness.await_writes(At::BothSites)?;
    }
    harness.expect_since(Rule::NoSplit, began);
    Ok(())
}

/// Each node's disk hangs in turn. While that node is still a member, neither site may acknowledge
/// a write (P1).
pub(super) fn every_disk_is_waited_for(harness: &mut Harness) -> Result<()> {
    /// The time that a node takes to notice the injected fault.
    const ONSET: Duration = Duration::from_millis(500);
    for node in &harness.lab.named("node")? {
        let hung = harness.inject(Fault::Disk(node, "hang"))?;
        harness.hold(3 * ONSET);
        harness.expect_since(Rule::Waits, hung.after + ONSET);
        harness.undo(Fault::Disk(node, "hang"))?;
        harness.converges()?;
    }
    Ok(())
}

/// Fills one disk and then both. Errors and the removal of a copy are both allowed, but the group
/// must recover once the space is freed.
pub(super) fn full_disk(harness: &mut Harness) -> Result<()> {
    for nodes in [&NODES[..1], &NODES[..]] {
        nodes.iter().try_for_each(|node| harness.inject(Fault::Disk(node, "full")).map(drop))?;
        write_cold_data_once(harness);
        harness.hold(2 * PAST_ANY_LEASE);
        nodes.iter().try_for_each(|node| harness.undo(Fault::Disk(node, "full")).map(drop))?;
        harness.converges()?;
    }
    Ok(())
}

/// Sends writes that need new space, and accepts any result.
fn write_cold_data_once(harness: &Harness) {
    let mut clients: Vec<_> =
        volumes(harness).map(|id| Client::new(&harness.recorder, Site::B, id)).collect();
    let cold = BUSY_SECTORS..2 * BUSY_SECTORS;
    let sent: Vec<_> =
        clients.iter_mut().flat_map(|c| c.send(Request::Write, cold.clone())).collect();
    sent.into_iter().for_each(|request| drop(request.collect()));
}

pub(super) fn failed_sync(harness: &mut Harness) -> Result<()> {
    let fault = Fault::Disk(NODES[0], "fail-sync");
    harness.keeps_serving(harness.inject(fault)?, At::Only(Site::B))?;
    await_copy_out(harness, NODES[0])?;
    // The loss of power discards the writes whose syncs failed.
    harness.inject(Fault::PowerLoss(NODES[0]))?;
    harness.undo(fault)?;
    harness.rejoins(harness.undo(Fault::PowerLoss(NODES[0]))?)
}

fn await_copy_out(harness: &Harness, node: &str) -> Result<()> {
    harness.await_status("the copy to be out of service", |group| {
        !group.copies.iter().any(|copy| copy.node == node && copy.in_sync)
    })
}
