//! Disks that are old, empty, stuck, full, failing or rotten.

use anyhow::{Result, ensure};

use super::NODES;
use crate::history::{Rule, Site, VolumeId};
use crate::record::{BUSY_SECTORS, Client, Request, eventually};
use crate::stage::disks::{OldDisk, rot};
use crate::stage::{At, Fault, Moment, PAST_ANY_LEASE, Stage};

const STOP_A: Fault = Fault::Kill(NODES[0]);
const STOP_B: Fault = Fault::Kill(NODES[1]);

/// Data that is written once, so that only a real repair brings it back.
fn write_cold_data(stage: &Stage) -> Result<()> {
    volumes(stage).try_for_each(|volume| {
        let cold = BUSY_SECTORS..stage.recorder.volume(volume).sectors;
        stage.recorder.sweep(Site::A, volume, Request::Write, cold).map(drop)
    })
}

fn volumes(stage: &Stage) -> impl Iterator<Item = VolumeId> {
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

/// A few cold sectors of every volume.
fn victims(stage: &Stage) -> Vec<(VolumeId, u64)> {
    let sectors = [3, 1000, 3001].map(|offset| BUSY_SECTORS + offset);
    volumes(stage).flat_map(|volume| sectors.map(|sector| (volume, sector))).collect()
}

fn stop_and_rot(stage: &Stage, node: &str) -> Result<Moment> {
    let stopped = stage.inject(Fault::Kill(node))?;
    let victims = victims(stage).into_iter();
    let marks: Vec<_> =
        victims.map(|(id, sector)| stage.recorder.fingerprint(id, sector)).collect();
    let flipped = rot(&stage.lab.folder_of(node)?, &marks)?;
    stage.note(&format!("flipped {flipped} bits in the files of {node}"));
    ensure!(flipped > 0, "found none of the written sectors in the files of {node}");
    Ok(stopped)
}

fn verify(stage: &Stage) -> Result<()> {
    stage.groups.iter().try_for_each(|&group| {
        let report = stage.lab.admin(&["group", "verify", &stage.recorder.group(group).name])?;
        stage.note(report.trim());
        Ok(())
    })
}

/// Reads stumble on the rot.
pub(super) fn bit_rot_is_never_returned(stage: &mut Stage) -> Result<()> {
    write_cold_data(stage)?;
    stop_and_rot(stage, NODES[0])?;
    stage.undo(STOP_A).map(drop)
}

/// Nothing reads the rot until the good copy is gone, so only `verify` can have repaired it.
pub(super) fn verify_repairs_bit_rot(stage: &mut Stage) -> Result<()> {
    write_cold_data(stage)?;
    stop_and_rot(stage, NODES[0])?;
    stage.undo(STOP_A)?;
    stage.converges()?;
    eventually("the copies to verify", || verify(stage))?;
    stage.converges()?;
    stage.rides_out(stage.inject(STOP_B)?, At::Only(Site::A))?;
    stage.stop_load();
    stage.recorder.take_images(&stage.groups, &[Site::A])?;
    stage.start_load();
    stage.undo(STOP_B).map(drop)
}

pub(super) fn verify_raises_no_false_alarm(stage: &mut Stage) -> Result<()> {
    let began = stage.now();
    (0..5).try_for_each(|_| verify(stage))?;
    stage.await_writes(At::BothSites)?;
    stage.owed(Rule::NoErrors, began);
    stage.owed(Rule::NoSplit, began);
    Ok(())
}

/// With no good copy left an error is the right answer; old data and zeros are not.
pub(super) fn bit_rot_in_every_copy(stage: &mut Stage) -> Result<()> {
    write_cold_data(stage)?;
    NODES.iter().try_for_each(|node| stop_and_rot(stage, node).map(drop))?;
    stage.undo(STOP_A)?;
    stage.undo(STOP_B)?;
    stage.hold(2 * PAST_ANY_LEASE);
    let victims = victims(stage);
    let mut readers: Vec<_> = (victims.iter())
        .flat_map(|&(id, sector)| {
            Site::BOTH.map(|site| (Client::new(&stage.recorder, site, id), sector))
        })
        .collect();
    let sent = readers.iter_mut().map(|(client, at)| client.send(Request::Read, *at..*at + 1));
    for request in sent.collect::<Result<Vec<_>, _>>()? {
        request.collect();
    }
    Ok(())
}
