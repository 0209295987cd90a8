//! Scenarios with two ordinary faults, in groups that have two copies a site.

use anyhow::{Result, ensure};

use super::disks::write_cold_data;
use crate::harness::disks::OldDisk;
use crate::harness::{At, Fault, Harness, PAST_ANY_LEASE};
use crate::history::{Site, State};
use crate::record::eventually;

const WITNESS_DOWN: Fault = Fault::Kill("witness-0");

fn await_degraded(harness: &Harness) -> Result<()> {
    harness.await_status("all groups to be degraded", |group| group.state == State::Degraded)
}

/// A node is killed, and the witness restarts before it can remove that node. The restarted witness
/// never hears from the node, and must still remove it.
pub(super) fn witness_restarts_as_node_fails(harness: &mut Harness) -> Result<()> {
    let node = Fault::Kill("b-node-0");
    let lost = harness.inject(node)?;
    harness.inject(WITNESS_DOWN)?;
    harness.undo(WITNESS_DOWN)?;
    harness.keeps_serving(lost, At::BothSites)?;
    await_degraded(harness)?;
    harness.rejoins(harness.undo(node)?)
}

pub(super) fn witness_down_node_restart(harness: &mut Harness) -> Result<()> {
    harness.keeps_serving(harness.inject(WITNESS_DOWN)?, At::BothSites)?;
    for node in [Fault::Stop("b-node-0"), Fault::PowerLoss("a-node-0")] {
        let stopped = harness.inject(node)?;
        harness.undo(node)?;
        harness.keeps_serving(stopped, At::BothSites)?;
        harness.converges()?;
    }
    harness.undo(WITNESS_DOWN).map(drop)
}

pub(super) fn witness_then_node_lost(harness: &mut Harness) -> Result<()> {
    let node = Fault::PowerLoss("a-node-0");
    harness.keeps_serving(harness.inject(WITNESS_DOWN)?, At::BothSites)?;
    harness.keeps_serving(harness.inject(node)?, At::BothSites)?;
    await_degraded(harness)?;
    eventually("an event to tell of the omission", || {
        let events = harness.lab.admin(&["events", "--json"])?;
        ensure!(events.contains("no-witness"), "the events are {events}");
        Ok(())
    })?;
    harness.keeps_serving(harness.undo(WITNESS_DOWN)?, At::BothSites)?;
    harness.rejoins(harness.undo(node)?)
}

pub(super) fn node_then_witness_lost(harness: &mut Harness) -> Result<()> {
    let node = Fault::PowerLoss("b-node-1");
    harness.keeps_serving(harness.inject(node)?, At::BothSites)?;
    harness.keeps_serving(harness.inject(WITNESS_DOWN)?, At::BothSites)?;
    // The witness has removed the node, and only a witness can admit it again.
    harness.keeps_serving(harness.undo(node)?, At::BothSites)?;
    harness.rejoins(harness.undo(WITNESS_DOWN)?)
}

/// The witness and a node fail together, so the members cannot agree to omit the node, and may
/// wait. Service must resume when the node alone returns.
pub(super) fn witness_and_node_lost_node_returns(harness: &mut Harness) -> Result<()> {
    for node in ["b-node-0", "a-node-0"].map(Fault::Kill) {
        harness.inject(node)?;
        harness.inject(WITNESS_DOWN)?;
        harness.hold(PAST_ANY_LEASE);
        harness.keeps_serving(harness.undo(node)?, At::BothSites)?;
        harness.undo(WITNESS_DOWN)?;
        harness.converges()?;
        harness.lab.admin(&["wait", "witness"])?;
    }
    Ok(())
}

/// Cuts the power of both sites. They are paused first, so that neither has time to go on alone.
fn both_sites_lose_power(harness: &Harness) -> Result<()> {
    let faults = [["a", "b"].map(Fault::Pause), ["a", "b"].map(Fault::PowerLoss)];
    faults.concat().into_iter().try_for_each(|fault| harness.inject(fault).map(drop))
}

pub(super) fn both_sites_dip_one_returns(harness: &mut Harness) -> Result<()> {
    both_sites_lose_power(harness)?;
    harness.keeps_serving(harness.undo(Fault::PowerLoss("b"))?, At::Only(Site::B))?;
    harness.rejoins(harness.undo(Fault::PowerLoss("a"))?)
}

/// Both sites lose power, and site a returns first, with one old disk. It need not serve, but
/// whatever it answers is checked like any other answer (P9).
pub(super) fn both_sites_dip_one_returns_on_an_old_disk(harness: &mut Harness) -> Result<()> {
    let name = "a-node-0";
    harness.inject(Fault::Kill(name))?;
    let old = OldDisk::of(harness.lab.folder_of(name)?)?;
    harness.rejoins(harness.undo(Fault::Kill(name))?)?;
    write_cold_data(harness)?;
    harness.hold(PAST_ANY_LEASE);

    both_sites_lose_power(harness)?;
    old.put_back()?;
    harness.undo(Fault::PowerLoss("a"))?;
    harness.hold(2 * PAST_ANY_LEASE);
    harness.undo(Fault::PowerLoss("b")).map(drop)
}
