//! Processes and whole sites that die, freeze or lose power.

use std::time::Duration;

use anyhow::Result;

use super::{LINK, NODES};
use crate::history::{Rule, Site, State};
use crate::stage::{At, Fault, PAST_ANY_LEASE, PAST_REPORTING_LAG, Stage};

pub(super) fn site_loss(stage: &mut Stage) -> Result<()> {
    for (fault, survivor) in [(Fault::Kill("a"), Site::B), (Fault::PowerLoss("b"), Site::A)] {
        let loss = stage.inject(fault)?;
        stage.rides_out(loss, At::Only(survivor))?;
        stage.hold(PAST_REPORTING_LAG);
        stage.owed(Rule::Exposed, loss.after);
        stage.rejoins(stage.undo(fault)?)?;
    }
    Ok(())
}

/// A frozen node wakes with requests in its sockets and leases it believes in.
pub(super) fn long_pause(stage: &mut Stage) -> Result<()> {
    for (name, survivor) in [(NODES[0], Site::B), ("b", Site::A)] {
        stage.rides_out(stage.inject(Fault::Pause(name))?, At::Only(survivor))?;
        stage.rejoins(stage.undo(Fault::Pause(name))?)?;
    }
    Ok(())
}

/// A site without a current copy forwards or refuses, as each group was told to.
pub(super) fn node_power_loss(stage: &mut Stage) -> Result<()> {
    for (node, site) in NODES.into_iter().zip(Site::BOTH) {
        let loss = stage.inject(Fault::PowerLoss(node))?;
        stage.rides_out(loss, At::Only(site.other()))?;
        let all = stage.groups.clone();
        let refuses = |&group: &_| stage.recorder.group(group).name.ends_with("refuse");
        let (refusing, forwarding): (Vec<_>, Vec<_>) = all.iter().copied().partition(refuses);
        stage.groups = forwarding;
        let forwarded = stage.rides_out(loss, At::Only(site));
        stage.groups = all;
        forwarded?;
        refusing.iter().for_each(|&group| stage.owed_by(group, Rule::Fenced(site), loss.after));
        stage.rejoins(stage.undo(Fault::PowerLoss(node))?)?;
    }
    Ok(())
}

/// The node is back before anybody has given up on it.
pub(super) fn quick_restarts(stage: &mut Stage) -> Result<()> {
    for node in NODES.repeat(2) {
        let loss = stage.inject(Fault::PowerLoss(node))?;
        stage.undo(Fault::PowerLoss(node))?;
        stage.rejoins(loss)?;
    }
    Ok(())
}

/// Once in sync, and once with each group on a lone survivor.
pub(super) fn total_power_loss(stage: &mut Stage) -> Result<()> {
    blackout(stage)?;
    stage.converges()?;
    let cut = stage.inject(LINK)?;
    stage.rides_out(cut, At::EitherSite)?;
    blackout(stage)?;
    stage.await_writes(At::EitherSite)?;
    stage.owed(Rule::OneWinner, cut.after);
    stage.undo(LINK).map(drop)
}

fn blackout(stage: &Stage) -> Result<()> {
    let everything = ["witness", "a", "b"].map(Fault::PowerLoss);
    everything.iter().try_for_each(|&fault| stage.inject(fault).map(drop))?;
    everything.iter().rev().try_for_each(|&fault| stage.undo(fault).map(drop))
}

pub(super) fn gateway_restart(stage: &mut Stage) -> Result<()> {
    for site in Site::BOTH {
        let gateway = format!("{site}-gateway-0");
        for (fault, lasting) in
            [(Fault::Kill(&gateway), Duration::ZERO), (Fault::Pause(&gateway), PAST_ANY_LEASE)]
        {
            let began = stage.inject(fault)?.before;
            stage.hold(lasting);
            stage.undo(fault)?;
            stage.await_writes(At::BothSites)?;
            stage.owed(Rule::Serves(Some(site.other())), began);
            stage.owed(Rule::NoSplit, began);
        }
    }
    Ok(())
}

/// I/O, failover, restarts and resync all carry on without the manager.
pub(super) fn manager_down(stage: &mut Stage) -> Result<()> {
    let manager = &stage.lab.named("manager")?[0];
    let down = stage.inject(Fault::Kill(manager))?;
    stage.rides_out(down, At::BothSites)?;
    stage.owed(Rule::NoErrors, down.before);
    stage.rides_out(stage.inject(Fault::PowerLoss("a"))?, At::Only(Site::B))?;
    stage.undo(Fault::PowerLoss("a"))?;
    stage.await_writes(At::BothSites)?;
    stage.undo(Fault::Kill(manager)).map(drop)
}

/// Losing one of a site's two copies costs neither site its service.
pub(super) fn two_copies_lose_each_node(stage: &mut Stage) -> Result<()> {
    for (index, node) in stage.lab.named("node")?.iter().enumerate() {
        stage.rides_out(stage.inject(Fault::PowerLoss(node))?, At::BothSites)?;
        stage.await_status("all groups to be degraded", |group| group.state == State::Degraded)?;
        if index % 2 == 1 {
            stage.wipe(node)?;
        }
        stage.rejoins(stage.undo(Fault::PowerLoss(node))?)?;
    }
    Ok(())
}

pub(super) fn two_copies_split(stage: &mut Stage) -> Result<()> {
    let faults = [
        (LINK, At::PreferredSite),
        (Fault::Cut("a-node-0", "b-node-1"), At::EitherSite),
        (Fault::Cut("a-node-0", "a-node-1"), At::EitherSite),
        (Fault::PowerLoss("a"), At::Only(Site::B)),
    ];
    for (fault, at) in faults {
        let moment = stage.inject(fault)?;
        stage.rides_out(moment, at)?;
        if let At::PreferredSite = at {
            stage.owed(Rule::OneWinner, moment.after);
        }
        stage.rejoins(stage.undo(fault)?)?;
    }
    Ok(())
}

/// A site that loses one shard of a group has lost the group.
pub(super) fn two_shards_move_together(stage: &mut Stage) -> Result<()> {
    let cut = stage.inject(LINK)?;
    stage.rides_out(cut, At::PreferredSite)?;
    stage.owed(Rule::OneWinner, cut.after);
    stage.rejoins(stage.undo(LINK)?)?;

    stage.rides_out(stage.inject(Fault::PowerLoss("a-node-1"))?, At::Only(Site::B))?;
    let cut = stage.inject(LINK)?;
    stage.rides_out(cut, At::Only(Site::B))?;
    stage.owed(Rule::OneWinner, cut.after);
    stage.undo(LINK)?;
    stage.rejoins(stage.undo(Fault::PowerLoss("a-node-1"))?)?;

    let one_pair = Fault::Cut(NODES[0], NODES[1]);
    stage.rides_out(stage.inject(one_pair)?, At::EitherSite)?;
    stage.rejoins(stage.undo(one_pair)?)
}
