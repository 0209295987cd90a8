//! Two ordinary faults in groups that have two copies a site.

use anyhow::{Result, ensure};

use super::disks::write_cold_data;
use crate::history::{Site, State};
use crate::record::eventually;
use crate::stage::disks::OldDisk;
use crate::stage::{At, Fault, PAST_ANY_LEASE, Stage};

const WITNESS_DOWN: Fault = Fault::Kill("witness-0");

fn await_degraded(stage: &Stage) -> Result<()> {
    stage.await_status("all groups to be degraded", |group| group.state == State::Degraded)
}

/// The witness goes before it can remove the node, and its next run never hears from that node.
pub(super) fn witness_restarts_as_node_fails(stage: &mut Stage) -> Result<()> {
    let node = Fault::Kill("b-node-0");
    let lost = stage.inject(node)?;
    stage.inject(WITNESS_DOWN)?;
    stage.undo(WITNESS_DOWN)?;
    stage.rides_out(lost, At::BothSites)?;
    await_degraded(stage)?;
    stage.rejoins(stage.undo(node)?)
}

pub(super) fn witness_down_node_restart(stage: &mut Stage) -> Result<()> {
    stage.rides_out(stage.inject(WITNESS_DOWN)?, At::BothSites)?;
    for node in [Fault::Stop("b-node-0"), Fault::PowerLoss("a-node-0")] {
        let stopped = stage.inject(node)?;
        stage.undo(node)?;
        stage.rides_out(stopped, At::BothSites)?;
        stage.converges()?;
    }
    stage.undo(WITNESS_DOWN).map(drop)
}

pub(super) fn witness_then_node_lost(stage: &mut Stage) -> Result<()> {
    let node = Fault::PowerLoss("a-node-0");
    stage.rides_out(stage.inject(WITNESS_DOWN)?, At::BothSites)?;
    stage.rides_out(stage.inject(node)?, At::BothSites)?;
    await_degraded(stage)?;
    eventually("an event to tell of the omission", || {
        let events = stage.lab.admin(&["events", "--json"])?;
        ensure!(events.contains("no-witness"), "the events are {events}");
        Ok(())
    })?;
    stage.rides_out(stage.undo(WITNESS_DOWN)?, At::BothSites)?;
    stage.rejoins(stage.undo(node)?)
}

pub(super) fn node_then_witness_lost(stage: &mut Stage) -> Result<()> {
    let node = Fault::PowerLoss("b-node-1");
    stage.rides_out(stage.inject(node)?, At::BothSites)?;
    stage.rides_out(stage.inject(WITNESS_DOWN)?, At::BothSites)?;
    // The witness has removed the node, and only a witness can admit it again.
    stage.rides_out(stage.undo(node)?, At::BothSites)?;
    stage.rejoins(stage.undo(WITNESS_DOWN)?)
}

/// The members had no time to agree to go on without one of them, so they may wait. The node is enough.
pub(super) fn witness_and_node_lost_node_returns(stage: &mut Stage) -> Result<()> {
    for node in ["b-node-0", "a-node-0"].map(Fault::Kill) {
        stage.inject(node)?;
        stage.inject(WITNESS_DOWN)?;
        stage.hold(PAST_ANY_LEASE);
        stage.rides_out(stage.undo(node)?, At::BothSites)?;
        stage.undo(WITNESS_DOWN)?;
        stage.converges()?;
        stage.lab.admin(&["wait", "witness"])?;
    }
    Ok(())
}

/// The sites are frozen first, so that neither has time to go on alone.
fn both_sites_lose_power(stage: &Stage) -> Result<()> {
    let faults = [["a", "b"].map(Fault::Pause), ["a", "b"].map(Fault::PowerLoss)];
    faults.concat().into_iter().try_for_each(|fault| stage.inject(fault).map(drop))
}

pub(super) fn both_sites_dip_one_returns(stage: &mut Stage) -> Result<()> {
    both_sites_lose_power(stage)?;
    // The check reports a stall from the record. The other site's return is tested in either case.
    _ = stage.rides_out(stage.undo(Fault::PowerLoss("b"))?, At::Only(Site::B));
    stage.rejoins(stage.undo(Fault::PowerLoss("a"))?)
}

/// The site need not serve, but whatever it answers is checked like any other answer (P9).
pub(super) fn both_sites_dip_one_returns_on_an_old_disk(stage: &mut Stage) -> Result<()> {
    let name = "a-node-0";
    stage.inject(Fault::Kill(name))?;
    let old = OldDisk::of(stage.lab.folder_of(name)?)?;
    stage.rejoins(stage.undo(Fault::Kill(name))?)?;
    write_cold_data(stage)?;
    stage.hold(PAST_ANY_LEASE);

    both_sites_lose_power(stage)?;
    old.put_back()?;
    stage.undo(Fault::PowerLoss("a"))?;
    stage.hold(2 * PAST_ANY_LEASE);
    stage.undo(Fault::PowerLoss("b")).map(drop)
}
