//! Scenarios with bits that flip on a stopped node's disk, either in recent writes that the journal
//! still holds or in older ones that only the store holds.

use anyhow::{Result, ensure};

use super::NODES;
use super::disks::{STOP_A, STOP_B, volumes, write_cold_data};
use crate::harness::disks::rot;
use crate::harness::{At, Fault, Harness, Moment, PAST_ANY_LEASE};
use crate::history::{Rule, Site, VolumeId};
use crate::record::{BUSY_SECTORS, Client, Request, eventually};

/// Writes the cold data, and then more than twice the journal's size elsewhere, so that only the
/// store holds the cold data.
fn write_settled_data(harness: &Harness) -> Result<()> {
    write_cold_data(harness)?;
    for volume in (0..10).flat_map(|_| volumes(harness)) {
        harness.recorder.sweep(Site::A, volume, Request::Write, 0..BUSY_SECTORS)?;
    }
    Ok(())
}

/// The sectors to corrupt: a few cold ones of every volume.
fn victims(harness: &Harness) -> Vec<(VolumeId, u64)> {
    let sectors = [3, 1000, 3001].map(|offset| BUSY_SECTORS + offset);
    volumes(harness).flat_map(|volume| sectors.map(|sector| (volume, sector))).collect()
}

fn stop_and_rot(harness: &Harness, node: &str) -> Result<Moment> {
    let stopped = harness.inject(Fault::Kill(node))?;
    let victims = victims(harness).into_iter();
    let marks: Vec<_> =
        victims.map(|(id, sector)| harness.recorder.fingerprint(id, sector)).collect();
    let flipped = rot(&harness.lab.folder_of(node)?, &marks)?;
    harness.note(&format!("flipped {flipped} bits in the files of {node}"));
    ensure!(flipped > 0, "found none of the written sectors in the files of {node}");
    Ok(stopped)
}

fn verify(harness: &Harness) -> Result<()> {
    harness.groups.iter().try_for_each(|&group| {
        let report =
            harness.lab.admin(&["group", "verify", &harness.recorder.group(group).name])?;
        harness.note(report.trim());
        Ok(())
    })
}

pub(super) fn bit_rot_in_recent_writes(harness: &mut Harness) -> Result<()> {
    write_cold_data(harness)?;
    stop_and_rot(harness, NODES[0])?;
    harness.undo(STOP_A).map(drop)
}

/// The corrupt sectors are first read by the final comparison of the copies.
pub(super) fn bit_rot_in_settled_data(harness: &mut Harness) -> Result<()> {
    write_settled_data(harness)?;
    stop_and_rot(harness, NODES[0])?;
    harness.undo(STOP_A).map(drop)
}

/// `group verify` must repair rot. No host reads the corrupt sectors until the good copy is down,
/// so nothing else can have repaired them.
pub(super) fn verify_repairs_bit_rot(harness: &mut Harness) -> Result<()> {
    write_settled_data(harness)?;
    stop_and_rot(harness, NODES[0])?;
    harness.undo(STOP_A)?;
    harness.converges()?;
    eventually("the copies to verify", || verify(harness))?;
    harness.converges()?;
    harness.keeps_serving(harness.inject(STOP_B)?, At::Only(Site::A))?;
    harness.stop_load();
    harness.recorder.take_images(&harness.groups, &[Site::A])?;
    harness.start_load();
    harness.undo(STOP_B).map(drop)
}

pub(super) fn verify_raises_no_false_alarm(harness: &mut Harness) -> Result<()> {
    let began = harness.now();
    (0..5).try_for_each(|_| verify(harness))?;
    harness.await_writes(At::BothSites)?;
    harness.expect_since(Rule::NoErrors, began);
    harness.expect_since(Rule::NoSplit, began);
    Ok(())
}

pub(super) fn bit_rot_in_every_copy(harness: &mut Harness) -> Result<()> {
    write_cold_data(harness)?;
    rot_both_and_read(harness)
}

pub(super) fn bit_rot_in_every_settled_copy(harness: &mut Harness) -> Result<()> {
    write_settled_data(harness)?;
    rot_both_and_read(harness)
}

/// Bits flip in writes that only site a has, so there is no good copy of them.
pub(super) fn bit_rot_on_a_survivor(harness: &mut Harness) -> Result<()> {
    harness.keeps_serving(harness.inject(STOP_B)?, At::Only(Site::A))?;
    write_cold_data(harness)?;
    stop_and_rot(harness, NODES[0])?;
    harness.undo(STOP_A)?;
    read_victims(harness)?;
    harness.undo(STOP_B)?;
    read_victims(harness)
}

fn rot_both_and_read(harness: &Harness) -> Result<()> {
    NODES.iter().try_for_each(|node| stop_and_rot(harness, node).map(drop))?;
    harness.undo(STOP_A)?;
    harness.undo(STOP_B)?;
    read_victims(harness)
}

/// Reads the corrupt sectors at both sites. With no good copy left, the checker accepts an error,
/// but not old data or zeros.
fn read_victims(harness: &Harness) -> Result<()> {
    harness.hold(2 * PAST_ANY_LEASE);
    let victims = victims(harness);
    let mut readers: Vec<_> = (victims.iter())
        .flat_map(|&(id, sector)| {
            Site::BOTH.map(|site| (Client::new(&harness.recorder, site, id), sector))
        })
        .collect();
    let sent = readers.iter_mut().map(|(client, at)| client.send(Request::Read, *at..*at + 1));
    for request in sent.collect::<Result<Vec<_>, _>>()? {
        request.collect();
    }
    Ok(())
}
