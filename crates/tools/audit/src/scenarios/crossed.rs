//! Each site loses a different shard of a group, so that the group needs both sites.

use anyhow::{Context, Result};

use super::LINK;
use crate::history::{Rule, Site, State};
use crate::stage::{At, Fault, LAST_LEASE, PAST_ANY_LEASE, PAST_REPORTING_LAG, Plan, Stage};

pub(super) const TWO_SHARDS: Plan = Plan {
    lab_options: &["--nodes-per-site", "2"],
    group_options: &["--shards", "2"],
    groups: &[(Site::A, "forward")],
    ..Plan::USUAL
};

pub(super) const WITH_SPARE_NODES: Plan =
    Plan { lab_options: &["--nodes-per-site", "3", "--repair-after", "4s"], ..TWO_SHARDS };

fn node_of(stage: &Stage, site: Site, shard: u16) -> Result<String> {
    let mut copies = stage.lab.status()?.remove(0).copies.into_iter();
    let copy = copies.find(|copy| (copy.site, copy.shard) == (site, shard));
    Ok(copy.context("status lists no such copy")?.node)
}

/// Returns the nodes, which have lost their disks and are still down.
fn lose_a_shard_in_each_site(stage: &Stage) -> Result<[String; 2]> {
    let nodes = [node_of(stage, Site::A, 0)?, node_of(stage, Site::B, 1)?];
    let first = stage.inject(Fault::Kill(&nodes[0]))?;
    stage.inject(Fault::Kill(&nodes[1]))?;
    nodes.iter().try_for_each(|node| stage.wipe(node).map(drop))?;
    stage.rides_out(first, At::BothSites)?;
    Ok(nodes)
}

fn await_crossed(stage: &Stage) -> Result<()> {
    stage.await_status("both sites to serve a part", |group| {
        group.state == State::SingleSite && group.serving_sites == Site::BOTH
    })
}

fn restart(stage: &Stage, nodes: &[String; 2]) -> Result<()> {
    let first = stage.undo(Fault::Kill(&nodes[0]))?;
    stage.undo(Fault::Kill(&nodes[1]))?;
    stage.rejoins(first)
}

pub(super) fn crossed_shards_at_once(stage: &mut Stage) -> Result<()> {
    let nodes = lose_a_shard_in_each_site(stage)?;
    await_crossed(stage)?;
    let since = stage.now();
    stage.hold(PAST_REPORTING_LAG);
    stage.owed(Rule::Exposed, since);
    restart(stage, &nodes)
}

/// The second disk is lost while the first is still being rebuilt, which a cut makes last for ever.
pub(super) fn crossed_shards_apart(stage: &mut Stage) -> Result<()> {
    let (first, source) = (node_of(stage, Site::A, 0)?, node_of(stage, Site::B, 0)?);
    let (sibling, second) = (node_of(stage, Site::A, 1)?, node_of(stage, Site::B, 1)?);
    stage.rides_out(stage.inject(Fault::Kill(&first))?, At::BothSites)?;
    stage.wipe(&first)?;
    let no_rebuild = Fault::Cut(&first, &source);
    stage.inject(no_rebuild)?;
    stage.undo(Fault::Kill(&first))?;
    stage.await_status("the other shard to return to site a", |group| {
        group.copies.iter().any(|copy| copy.node == sibling && copy.in_sync)
    })?;

    let lost = stage.inject(Fault::Kill(&second))?;
    stage.wipe(&second)?;
    stage.rides_out(lost, At::BothSites)?;
    await_crossed(stage)?;
    stage.undo(no_rebuild)?;
    stage.rejoins(stage.undo(Fault::Kill(&second))?)
}

/// If each site served its own shard through a split, both would be taking the group's writes (P5).
pub(super) fn crossed_shards_link_cut(stage: &mut Stage) -> Result<()> {
    let nodes = lose_a_shard_in_each_site(stage)?;
    let cut = stage.inject(LINK)?;
    stage.hold(LAST_LEASE + PAST_ANY_LEASE);
    stage.await_status("the outage", |group| group.state == State::Unavailable)?;
    // The link has confirmed the cut by then, and each later request needs a round trip over it.
    for site in Site::BOTH {
        stage.owed(Rule::Fenced(site), cut.after);
    }
    stage.rides_out(stage.undo(LINK)?, At::BothSites)?;
    restart(stage, &nodes)
}

/// The lost nodes stay away, and nobody does anything.
pub(super) fn crossed_shards_are_rebuilt(stage: &mut Stage) -> Result<()> {
    let nodes = lose_a_shard_in_each_site(stage)?;
    stage.converges()?;
    restart(stage, &nodes)
}
