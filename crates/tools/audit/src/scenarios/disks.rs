//! Disks that are old, empty, stuck, slow, full or failing.

use std::time::Duration;

use anyhow::Result;

use super::NODES;
use crate::history::{Rule, Site, VolumeId};
use crate::record::{BUSY_SECTORS, Client, Request};
use crate::stage::disks::OldDisk;
use crate::stage::{At, Fault, PAST_ANY_LEASE, Stage};

pub(super) const STOP_A: Fault = Fault::Kill(NODES[0]);
pub(super) const STOP_B: Fault = Fault::Kill(NODES[1]);

/// Data that is written once, so that only a real repair brings it back.
pub(super) fn write_cold_data(stage: &Stage) -> Result<()> {
    write_cold_data_at(stage, Site::A)
}

pub(super) fn write_cold_data_at(stage: &Stage, site: Site) -> Result<()> {
    volumes(stage).try_for_each(|volume| {
        let cold = BUSY_SECTORS..stage.recorder.volume(volume).sectors;
        stage.recorder.sweep(site, volume, Request::Write, cold).map(drop)
    })
}

pub(super) fn volumes(stage: &Stage) -> impl Iterator<Item = VolumeId> {
    stage.groups.iter().flat_map(|&group| stage.recorder.group(group).volumes.iter().copied())
}

/// Both nodes stop together, so that the disk is old without its membership being so.
fn age_disk_of_a(stage: &Stage) -> Result<OldDisk> {
    stage.inject(STOP_A)?;
    stage.inject(STOP_B)?;
    let old = OldDisk::of(stage.lab.folder_of(NODES[0])?)?;
    stage.undo(STOP_A)?;
    stage.undo(STOP_B)?;
    stage.converges()?;
    write_cold_data(stage)?;
    Ok(old)
}

pub(super) fn node_old_disk(stage: &mut Stage) -> Result<()> {
    let old = age_disk_of_a(stage)?;
    let stopped = stage.inject(STOP_A)?;
    old.put_back()?;
    stage.undo(STOP_A)?;
    stage.rejoins(stopped)
}

pub(super) fn node_empty_disk(stage: &mut Stage) -> Result<()> {
    write_cold_data(stage)?;
    for node in NODES {
        let stopped = stage.inject(Fault::Kill(node))?;
        stage.wipe(node)?;
        stage.undo(Fault::Kill(node))?;
        stage.rides_out(stopped, At::EitherSite)?;
        stage.rejoins(stopped)?;
    }
    Ok(())
}

pub(super) fn node_old_disk_alone(stage: &mut Stage) -> Result<()> {
    let old = age_disk_of_a(stage)?;
    return_alone(stage, || old.put_back())
}

pub(super) fn node_empty_disk_alone(stage: &mut Stage) -> Result<()> {
    write_cold_data(stage)?;
    return_alone(stage, || stage.wipe(NODES[0]).map(drop))
}

/// The forgetful node comes back while the only one that could contradict it is down.
fn return_alone(stage: &Stage, forget: impl FnOnce() -> Result<()>) -> Result<()> {
    stage.inject(STOP_A)?;
    let both_down = stage.inject(STOP_B)?;
    forget()?;
    stage.undo(STOP_A)?;
    stage.hold(2 * PAST_ANY_LEASE);
    stage.owed(Rule::Fenced(Site::A), both_down.after);
    stage.undo(STOP_B).map(drop)
}

pub(super) fn hung_disk(stage: &mut Stage) -> Result<()> {
    let fault = Fault::Disk(NODES[0], "hang");
    stage.rides_out(stage.inject(fault)?, At::Only(Site::B))?;
    stage.rejoins(stage.undo(fault)?)
}

/// A disk that takes longer than a lease over its writes, but does finish them.
pub(super) fn slow_disk(stage: &mut Stage) -> Result<()> {
    let began = stage.now();
    for node in NODES.repeat(3) {
        stage.inject(Fault::Disk(node, "hang"))?;
        stage.hold(Duration::from_millis(1500));
        stage.undo(Fault::Disk(node, "hang"))?;
        stage.await_writes(At::BothSites)?;
    }
    stage.owed(Rule::NoSplit, began);
    Ok(())
}

/// Until a member is given up on, no write is acknowledged without it, at either site (P1).
pub(super) fn every_disk_is_waited_for(stage: &mut Stage) -> Result<()> {
    /// For a node to learn of the fault.
    const ONSET: Duration = Duration::from_millis(500);
    for node in &stage.lab.named("node")? {
        let hung = stage.inject(Fault::Disk(node, "hang"))?;
        stage.hold(3 * ONSET);
        stage.owed(Rule::Waits, hung.after + ONSET);
        stage.undo(Fault::Disk(node, "hang"))?;
        stage.converges()?;
    }
    Ok(())
}

/// Errors and a copy taken out are both allowed. Freeing the space must be all the repair needed.
pub(super) fn full_disk(stage: &mut Stage) -> Result<()> {
    for nodes in [&NODES[..1], &NODES[..]] {
        nodes.iter().try_for_each(|node| stage.inject(Fault::Disk(node, "full")).map(drop))?;
        write_cold_data_once(stage);
        stage.hold(2 * PAST_ANY_LEASE);
        nodes.iter().try_for_each(|node| stage.undo(Fault::Disk(node, "full")).map(drop))?;
        stage.converges()?;
    }
    Ok(())
}

/// Asks for fresh space, whatever comes of it.
fn write_cold_data_once(stage: &Stage) {
    let mut clients: Vec<_> =
        volumes(stage).map(|id| Client::new(&stage.recorder, Site::B, id)).collect();
    let cold = BUSY_SECTORS..2 * BUSY_SECTORS;
    let sent: Vec<_> =
        clients.iter_mut().flat_map(|c| c.send(Request::Write, cold.clone())).collect();
    sent.into_iter().for_each(|request| drop(request.collect()));
}

pub(super) fn failed_sync(stage: &mut Stage) -> Result<()> {
    let fault = Fault::Disk(NODES[0], "fail-sync");
    stage.rides_out(stage.inject(fault)?, At::Only(Site::B))?;
    await_copy_out(stage, NODES[0])?;
    // Whatever the failed syncs left unsynced now disappears.
    stage.inject(Fault::PowerLoss(NODES[0]))?;
    stage.undo(fault)?;
    stage.rejoins(stage.undo(Fault::PowerLoss(NODES[0]))?)
}

fn await_copy_out(stage: &Stage, node: &str) -> Result<()> {
    stage.await_status("the copy to be out of service", |group| {
        !group.copies.iter().any(|copy| copy.node == node && copy.in_sync)
    })
}
