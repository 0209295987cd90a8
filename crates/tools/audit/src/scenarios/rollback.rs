//! Scenarios that roll back several disks, so that only one process still knows of the newer state
//! (P9).

use anyhow::Result;

use super::NODES;
use super::disks::{STOP_A, STOP_B, write_cold_data, write_cold_data_at};
use crate::harness::disks::OldDisk;
use crate::harness::{At, Fault, Harness, PAST_ANY_LEASE};
use crate::history::{Rule, Site};

const WITNESS: &str = "witness-0";

/// Both nodes get old disks that agree with each other, and the witness loses power.
pub(super) fn every_node_old_disk(harness: &mut Harness) -> Result<()> {
    let nodes = NODES.map(Fault::Kill);
    let old = while_stopped(harness, &nodes, || copy(harness, &NODES))?;
    harness.converges()?;
    write_cold_data(harness)?;
    harness.hold(PAST_ANY_LEASE);
    serve_nothing_on(harness, &NODES, old, &[nodes[0], nodes[1], Fault::PowerLoss(WITNESS)])
}

/// The survivor gets a disk from earlier in the split. The other site returns, but knows nothing of
/// that period.
pub(super) fn survivor_old_disk(harness: &mut Harness) -> Result<()> {
    harness.keeps_serving(harness.inject(STOP_B)?, At::Only(Site::A))?;
    let old = while_stopped(harness, &[STOP_A], || copy(harness, &NODES[..1]))?;
    write_cold_data(harness)?;
    harness.hold(PAST_ANY_LEASE);
    serve_nothing_on(harness, &NODES[..1], old, &[STOP_A, STOP_B])
}

/// Site a's node is paused while site b goes on alone. Site b then stops and the witness gets an
/// old disk, so nothing that runs knows of the split. Site a must not serve when it resumes.
pub(super) fn frozen_loser_and_old_witness(harness: &mut Harness) -> Result<()> {
    let (witness, frozen) = (Fault::Kill(WITNESS), Fault::Pause(NODES[0]));
    let old = while_stopped(harness, &[witness], || copy(harness, &[WITNESS]))?;
    harness.lab.admin(&["wait", "witness"])?;
    harness.keeps_serving(harness.inject(frozen)?, At::Only(Site::B))?;
    write_cold_data_at(harness, Site::B)?;
    let lost = harness.inject(STOP_B)?;
    while_stopped(harness, &[witness], || put_back(old))?;
    harness.undo(frozen)?;
    harness.hold(2 * PAST_ANY_LEASE);
    harness.expect_since(Rule::Fenced(Site::A), lost.after);
    harness.undo(STOP_B).map(drop)
}

/// Starts `names` on old disks, and expects that neither site serves. It then restores the current
/// disks, after which nothing may be missing.
fn serve_nothing_on(
    harness: &Harness,
    names: &[&str],
    old: Vec<OldDisk>,
    stops: &[Fault],
) -> Result<()> {
    let (since, current) = while_stopped(harness, stops, || {
        let current = copy(harness, names)?;
        put_back(old)?;
        Ok((harness.now(), current))
    })?;
    harness.hold(2 * PAST_ANY_LEASE);
    Site::BOTH.into_iter().for_each(|site| harness.expect_since(Rule::Fenced(site), since));
    while_stopped(harness, stops, || put_back(current))
}

fn while_stopped<T>(
    harness: &Harness,
    stops: &[Fault],
    act: impl FnOnce() -> Result<T>,
) -> Result<T> {
    stops.iter().try_for_each(|&stop| harness.inject(stop).map(drop))?;
    let outcome = act()?;
    stops.iter().try_for_each(|&stop| harness.undo(stop).map(drop))?;
    Ok(outcome)
}

fn copy(harness: &Harness, names: &[&str]) -> Result<Vec<OldDisk>> {
    names.iter().map(|name| OldDisk::of(harness.lab.folder_of(name)?)).collect()
}

fn put_back(disks: Vec<OldDisk>) -> Result<()> {
    disks.into_iter().try_for_each(OldDisk::put_back)
}
