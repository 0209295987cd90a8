//! Scenarios in which processes and whole sites die, pause or lose power.

use std::time::Duration;

use anyhow::Result;

use super::{LINK, NODES};
use crate::harness::{At, Fault, Harness, PAST_ANY_LEASE, PAST_REPORTING_LAG};
use crate::history::{Rule, Site, State};

pub(super) fn site_loss(harness: &mut Harness) -> Result<()> {
    for (fault, survivor) in [(Fault::Kill("a"), Site::B), (Fault::PowerLoss("b"), Site::A)] {
        let loss = harness.inject(fault)?;
        harness.keeps_serving(loss, At::Only(survivor))?;
        harness.hold(PAST_REPORTING_LAG);
        harness.expect_since(Rule::Exposed, loss.after);
        harness.rejoins(harness.undo(fault)?)?;
    }
    Ok(())
}

/// A node or a site is paused until the other site has taken over. It resumes with old requests in
/// its sockets and expired leases, and must give no stale answer.
pub(super) fn long_pause(harness: &mut Harness) -> Result<()> {
    for (name, survivor) in [(NODES[0], Site::B), ("b", Site::A)] {
        harness.keeps_serving(harness.inject(Fault::Pause(name))?, At::Only(survivor))?;
        harness.rejoins(harness.undo(Fault::Pause(name))?)?;
    }
    Ok(())
}

/// Each site's only node loses power in turn. That site's gateway must forward or refuse requests,
/// as each group's `--when-stale` setting says.
pub(super) fn node_power_loss(harness: &mut Harness) -> Result<()> {
    for (node, site) in NODES.into_iter().zip(Site::BOTH) {
        let loss = harness.inject(Fault::PowerLoss(node))?;
        harness.keeps_serving(loss, At::Only(site.other()))?;
        let all = harness.groups.clone();
        let refuses = |&group: &_| harness.recorder.group(group).name.ends_with("refuse");
        let (refusing, forwarding): (Vec<_>, Vec<_>) = all.iter().copied().partition(refuses);
        harness.groups = forwarding;
        let forwarded = harness.keeps_serving(loss, At::Only(site));
        harness.groups = all;
        forwarded?;
        refusing
            .iter()
            .for_each(|&group| harness.expect_of_group(group, Rule::Fenced(site), loss.after));
        harness.rejoins(harness.undo(Fault::PowerLoss(node))?)?;
    }
    Ok(())
}

/// Each node loses power and restarts at once, before the witness can remove it.
pub(super) fn quick_restarts(harness: &mut Harness) -> Result<()> {
    for node in NODES.repeat(2) {
        let loss = harness.inject(Fault::PowerLoss(node))?;
        harness.undo(Fault::PowerLoss(node))?;
        harness.rejoins(loss)?;
    }
    Ok(())
}

/// Every process loses power: once while the groups are in sync, and once during a split.
pub(super) fn total_power_loss(harness: &mut Harness) -> Result<()> {
    blackout(harness)?;
    harness.converges()?;
    let cut = harness.inject(LINK)?;
    harness.keeps_serving(cut, At::EitherSite)?;
    blackout(harness)?;
    harness.await_writes(At::EitherSite)?;
    harness.expect_since(Rule::OneWinner, cut.after);
    harness.undo(LINK).map(drop)
}

fn blackout(harness: &Harness) -> Result<()> {
    let everything = ["witness", "a", "b"].map(Fault::PowerLoss);
    everything.iter().try_for_each(|&fault| harness.inject(fault).map(drop))?;
    everything.iter().rev().try_for_each(|&fault| harness.undo(fault).map(drop))
}

pub(super) fn gateway_restart(harness: &mut Harness) -> Result<()> {
    for site in Site::BOTH {
        let gateway = format!("{site}-gateway-0");
        for (fault, lasting) in
            [(Fault::Kill(&gateway), Duration::ZERO), (Fault::Pause(&gateway), PAST_ANY_LEASE)]
        {
            let began = harness.inject(fault)?.before;
            harness.hold(lasting);
            harness.undo(fault)?;
            harness.await_writes(At::BothSites)?;
            harness.expect_since(Rule::Serves(Some(site.other())), began);
            harness.expect_since(Rule::NoSplit, began);
        }
    }
    Ok(())
}

/// I/O, failover, restarts and resync all carry on without the manager.
pub(super) fn manager_down(harness: &mut Harness) -> Result<()> {
    let manager = &harness.lab.named("manager")?[0];
    let down = harness.inject(Fault::Kill(manager))?;
    harness.keeps_serving(down, At::BothSites)?;
    harness.expect_since(Rule::NoErrors, down.before);
    harness.keeps_serving(harness.inject(Fault::PowerLoss("a"))?, At::Only(Site::B))?;
    harness.undo(Fault::PowerLoss("a"))?;
    harness.await_writes(At::BothSites)?;
    harness.undo(Fault::Kill(manager)).map(drop)
}

/// With two copies a site, each node is lost in turn, and both sites must keep serving.
pub(super) fn two_copies_lose_each_node(harness: &mut Harness) -> Result<()> {
    for (index, node) in harness.lab.named("node")?.iter().enumerate() {
        harness.keeps_serving(harness.inject(Fault::PowerLoss(node))?, At::BothSites)?;
        harness
            .await_status("all groups to be degraded", |group| group.state == State::Degraded)?;
        if index % 2 == 1 {
            harness.wipe(node)?;
        }
        harness.rejoins(harness.undo(Fault::PowerLoss(node))?)?;
    }
    Ok(())
}

pub(super) fn two_copies_split(harness: &mut Harness) -> Result<()> {
    let faults = [
        (LINK, At::PreferredSite),
        (Fault::Cut("a-node-0", "b-node-1"), At::EitherSite),
        (Fault::Cut("a-node-0", "a-node-1"), At::EitherSite),
        (Fault::PowerLoss("a"), At::Only(Site::B)),
    ];
    for (fault, at) in faults {
        let moment = harness.inject(fault)?;
        harness.keeps_serving(moment, at)?;
        if let At::PreferredSite = at {
            harness.expect_since(Rule::OneWinner, moment.after);
        }
        harness.rejoins(harness.undo(fault)?)?;
    }
    Ok(())
}

/// A site that loses one shard of a group drops out of the whole group, so the other site must win
/// a later split.
pub(super) fn two_shards_move_together(harness: &mut Harness) -> Result<()> {
    let cut = harness.inject(LINK)?;
    harness.keeps_serving(cut, At::PreferredSite)?;
    harness.expect_since(Rule::OneWinner, cut.after);
    harness.rejoins(harness.undo(LINK)?)?;

    harness.keeps_serving(harness.inject(Fault::PowerLoss("a-node-1"))?, At::Only(Site::B))?;
    let cut = harness.inject(LINK)?;
    harness.keeps_serving(cut, At::Only(Site::B))?;
    harness.expect_since(Rule::OneWinner, cut.after);
    harness.undo(LINK)?;
    harness.rejoins(harness.undo(Fault::PowerLoss("a-node-1"))?)?;

    let one_pair = Fault::Cut(NODES[0], NODES[1]);
    harness.keeps_serving(harness.inject(one_pair)?, At::EitherSite)?;
    harness.rejoins(harness.undo(one_pair)?)
}
