//! The past returns in more than one place, so that only one party is left who knows better (P9).

use anyhow::Result;

use super::NODES;
use super::disks::{STOP_A, STOP_B, write_cold_data, write_cold_data_at};
use crate::history::{Rule, Site};
use crate::stage::disks::OldDisk;
use crate::stage::{At, Fault, PAST_ANY_LEASE, Stage};

const WITNESS: &str = "witness-0";

/// The two agree with each other, and the witness has lost power too.
pub(super) fn every_node_old_disk(stage: &mut Stage) -> Result<()> {
    let nodes = NODES.map(Fault::Kill);
    let old = while_stopped(stage, &nodes, || copy(stage, &NODES))?;
    stage.converges()?;
    write_cold_data(stage)?;
    stage.hold(PAST_ANY_LEASE);
    serve_nothing_on(stage, &NODES, old, &[nodes[0], nodes[1], Fault::PowerLoss(WITNESS)])
}

/// Its disk is from within the split, and the other site is back but knows nothing of that time.
pub(super) fn survivor_old_disk(stage: &mut Stage) -> Result<()> {
    stage.rides_out(stage.inject(STOP_B)?, At::Only(Site::A))?;
    let old = while_stopped(stage, &[STOP_A], || copy(stage, &NODES[..1]))?;
    write_cold_data(stage)?;
    stage.hold(PAST_ANY_LEASE);
    serve_nothing_on(stage, &NODES[..1], old, &[STOP_A, STOP_B])
}

/// Site a has not restarted, and it and the witness both remember a time before b went on alone.
pub(super) fn frozen_loser_and_old_witness(stage: &mut Stage) -> Result<()> {
    let (witness, frozen) = (Fault::Kill(WITNESS), Fault::Pause(NODES[0]));
    let old = while_stopped(stage, &[witness], || copy(stage, &[WITNESS]))?;
    stage.lab.admin(&["wait", "witness"])?;
    stage.rides_out(stage.inject(frozen)?, At::Only(Site::B))?;
    write_cold_data_at(stage, Site::B)?;
    let lost = stage.inject(STOP_B)?;
    while_stopped(stage, &[witness], || put_back(old))?;
    stage.undo(frozen)?;
    stage.hold(2 * PAST_ANY_LEASE);
    stage.owed(Rule::Fenced(Site::A), lost.after);
    stage.undo(STOP_B).map(drop)
}

/// Starts `names` on old disks. Once they get their true ones back, nothing may be missing.
fn serve_nothing_on(
    stage: &Stage,
    names: &[&str],
    old: Vec<OldDisk>,
    stops: &[Fault],
) -> Result<()> {
    let (since, current) = while_stopped(stage, stops, || {
        let current = copy(stage, names)?;
        put_back(old)?;
        Ok((stage.now(), current))
    })?;
    stage.hold(2 * PAST_ANY_LEASE);
    Site::BOTH.into_iter().for_each(|site| stage.owed(Rule::Fenced(site), since));
    while_stopped(stage, stops, || put_back(current))
}

fn while_stopped<T>(stage: &Stage, stops: &[Fault], act: impl FnOnce() -> Result<T>) -> Result<T> {
    stops.iter().try_for_each(|&stop| stage.inject(stop).map(drop))?;
    let outcome = act()?;
    stops.iter().try_for_each(|&stop| stage.undo(stop).map(drop))?;
    Ok(outcome)
}

fn copy(stage: &Stage, names: &[&str]) -> Result<Vec<OldDisk>> {
    names.iter().map(|name| OldDisk::of(stage.lab.folder_of(name)?)).collect()
}

fn put_back(disks: Vec<OldDisk>) -> Result<()> {
    disks.into_iter().try_for_each(OldDisk::put_back)
}
