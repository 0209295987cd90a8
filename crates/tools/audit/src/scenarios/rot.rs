//! Bits that flip on a stopped node's disk: in recent writes, which a journal still holds, and in
//! old ones that have settled.

use anyhow::{Result, ensure};

use super::NODES;
use super::disks::{STOP_A, STOP_B, volumes, write_cold_data};
use crate::history::{Rule, Site, VolumeId};
use crate::record::{BUSY_SECTORS, Client, Request, eventually};
use crate::stage::disks::{rot, rot_blindly};
use crate::stage::{At, Fault, Moment, PAST_ANY_LEASE, Stage};

/// Writes the cold data, then more than twice the journal's size elsewhere.
fn write_settled_data(stage: &Stage) -> Result<()> {
    write_cold_data(stage)?;
    for volume in (0..10).flat_map(|_| volumes(stage)) {
        stage.recorder.sweep(Site::A, volume, Request::Write, 0..BUSY_SECTORS)?;
    }
    Ok(())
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
    let folder = stage.lab.folder_of(node)?;
    let mut flipped = rot(&folder, &marks)?;
    if stage.lab.encrypts(node) {
        ensure!(flipped == 0, "{node} encrypts, but its files show written sectors");
        flipped = rot_blindly(&folder)?;
    }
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

pub(super) fn bit_rot_in_recent_writes(stage: &mut Stage) -> Result<()> {
    write_cold_data(stage)?;
    stop_and_rot(stage, NODES[0])?;
    stage.undo(STOP_A).map(drop)
}

/// The final comparison of the copies stumbles on the rot.
pub(super) fn bit_rot_in_settled_data(stage: &mut Stage) -> Result<()> {
    write_settled_data(stage)?;
    stop_and_rot(stage, NODES[0])?;
    stage.undo(STOP_A).map(drop)
}

/// Nothing reads the rot until the good copy is gone, so only `verify` can have repaired it.
pub(super) fn verify_repairs_bit_rot(stage: &mut Stage) -> Result<()> {
    write_settled_data(stage)?;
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

pub(super) fn bit_rot_in_every_copy(stage: &mut Stage) -> Result<()> {
    write_cold_data(stage)?;
    rot_both_and_read(stage)
}

pub(super) fn bit_rot_in_every_settled_copy(stage: &mut Stage) -> Result<()> {
    write_settled_data(stage)?;
    rot_both_and_read(stage)
}

/// Site a alone has the writes that rot.
pub(super) fn bit_rot_on_a_survivor(stage: &mut Stage) -> Result<()> {
    stage.rides_out(stage.inject(STOP_B)?, At::Only(Site::A))?;
    write_cold_data(stage)?;
    stop_and_rot(stage, NODES[0])?;
    stage.undo(STOP_A)?;
    read_victims(stage)?;
    stage.undo(STOP_B)?;
    read_victims(stage)
}

fn rot_both_and_read(stage: &Stage) -> Result<()> {
    NODES.iter().try_for_each(|node| stop_and_rot(stage, node).map(drop))?;
    stage.undo(STOP_A)?;
    stage.undo(STOP_B)?;
    read_victims(stage)
}

/// With no good copy left an error is the right answer; old data and zeros are not.
fn read_victims(stage: &Stage) -> Result<()> {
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
