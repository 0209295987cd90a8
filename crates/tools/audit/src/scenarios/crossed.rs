//! Each site loses a different shard of a group, so that the group needs both sites.

use anyhow::{Context, Result};

use super::LINK;
use crate::history::{Rule, Site, State};
use crate::stage::{
    At, Fault, LAST_LEASE, Moment, PAST_ANY_LEASE, PAST_REPORTING_LAG, Plan, Stage,
};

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

/// Returns the nodes, which have lost their disks and are still down, and the moment of the loss.
fn lose_a_shard_in_each_site(stage: &Stage) -> Result<([String; 2], Moment)> {
    let nodes = [node_of(stage, Site::A, 0)?, node_of(stage, Site::B, 1)?];
    let first = stage.inject(Fault::Kill(&nodes[0]))?;
    stage.inject(Fault::Kill(&nodes[1]))?;
    nodes.iter().try_for_each(|node| stage.wipe(node).map(drop))?;
    await_crossed(stage)?;
    Ok((nodes, first))
}

/// The nodes return with empty disks, so neither site has an ordered image that writes could spoil.
/// The group needs both sites for as long as resync stays paused.
fn cross_with_empty_disks(stage: &Stage) -> Result<()> {
    stage.lab.admin(&["resync", "pause"])?;
    let (nodes, _) = lose_a_shard_in_each_site(stage)?;
    stage.undo(Fault::Kill(&nodes[0]))?;
    stage.rides_out(stage.undo(Fault::Kill(&nodes[1]))?, At::BothSites)?;
    stage.await_status("both sites to serve a part", |group| {
        group.state == State::Resyncing && group.serving_sites == Site::BOTH
    })
}

fn resume_resync(stage: &Stage) -> Result<()> {
    let before = stage.now();
    stage.lab.admin(&["resync", "resume"])?;
    stage.rejoins(Moment { before, after: stage.now() })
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

/// Nobody can know that the disks are gone while their nodes are down. So the group takes no writes, and
/// this scenario is expected to fail.
pub(super) fn crossed_shards_at_once(stage: &mut Stage) -> Result<()> {
    let (nodes, lost) = lose_a_shard_in_each_site(stage)?;
    stage.hold(2 * PAST_REPORTING_LAG);
    stage.owed_service(At::BothSites, lost.before);
    restart(stage, &nodes)
}

pub(super) fn crossed_shards_on_empty_disks(stage: &mut Stage) -> Result<()> {
    cross_with_empty_disks(stage)?;
    let since = stage.now();
    stage.hold(PAST_REPORTING_LAG);
    stage.owed(Rule::Exposed, since);
    resume_resync(stage)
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

    stage.inject(Fault::Kill(&second))?;
    stage.wipe(&second)?;
    await_crossed(stage)?;
    stage.rides_out(stage.undo(Fault::Kill(&second))?, At::BothSites)?;
    stage.rejoins(stage.undo(no_rebuild)?)
}

/// If each site served its own shard through a split, both would be taking the group's writes (P5).
pub(super) fn crossed_shards_link_cut(stage: &mut Stage) -> Result<()> {
    cross_with_empty_disks(stage)?;
    let cut = stage.inject(LINK)?;
    stage.hold(LAST_LEASE + PAST_ANY_LEASE);
    stage.await_status("the outage", |group| group.state == State::Unavailable)?;
    // The link has confirmed the cut by then, and each later request needs a round trip over it.
    for site in Site::BOTH {
        stage.owed(Rule::Fenced(site), cut.after);
    }
    stage.rides_out(stage.undo(LINK)?, At::BothSites)?;
    resume_resync(stage)
}

/// The lost nodes stay away, and nobody does anything.
pub(super) fn crossed_shards_are_rebuilt(stage: &mut Stage) -> Result<()> {
    let (nodes, _) = lose_a_shard_in_each_site(stage)?;
    stage.converges()?;
    restart(stage, &nodes)
}
