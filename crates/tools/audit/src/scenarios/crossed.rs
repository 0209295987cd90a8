//! Each site loses a different shard of a group, so that the group needs both sites.

use std::thread;

use anyhow::{Context, Result};

use super::LINK;
use crate::harness::{At, Fault, Harness, LAST_LEASE, PAST_ANY_LEASE, PAST_REPORTING_LAG, Plan};
use crate::history::{Rule, Site, State};
use crate::record::{Client, Request};

pub(super) const TWO_SHARDS: Plan = Plan {
    lab_options: &["--nodes-per-site", "2"],
    group_options: &["--shards", "2"],
    groups: &[(Site::A, "forward")],
    ..Plan::USUAL
};

pub(super) const WITH_SPARE_NODES: Plan =
    Plan { lab_options: &["--nodes-per-site", "3", "--repair-after", "4s"], ..TWO_SHARDS };

fn node_of(harness: &Harness, site: Site, shard: u16) -> Result<String> {
    let mut copies = harness.lab.status()?.remove(0).copies.into_iter();
    let copy = copies.find(|copy| (copy.site, copy.shard) == (site, shard));
    Ok(copy.context("status lists no such copy")?.node)
}

/// Kills and wipes the node of shard 0 at site a and that of shard 1 at site b. Returns the two
/// nodes, which are still down.
fn lose_a_shard_in_each_site(harness: &Harness) -> Result<[String; 2]> {
    let nodes = [node_of(harness, Site::A, 0)?, node_of(harness, Site::B, 1)?];
    let first = harness.inject(Fault::Kill(&nodes[0]))?;
    harness.inject(Fault::Kill(&nodes[1]))?;
    nodes.iter().try_for_each(|node| harness.wipe(node).map(drop))?;
    harness.keeps_serving(first, At::BothSites)?;
    Ok(nodes)
}

fn await_crossed(harness: &Harness) -> Result<()> {
    harness.await_status("both sites to serve a part", |group| {
        group.state == State::SingleSite && group.serving_sites == Site::BOTH
    })
}

fn restart(harness: &Harness, nodes: &[String; 2]) -> Result<()> {
    let first = harness.undo(Fault::Kill(&nodes[0]))?;
    harness.undo(Fault::Kill(&nodes[1]))?;
    harness.rejoins(first)
}

pub(super) fn crossed_shards_at_once(harness: &mut Harness) -> Result<()> {
    let nodes = lose_a_shard_in_each_site(harness)?;
    await_crossed(harness)?;
    let since = harness.now();
    harness.hold(PAST_REPORTING_LAG);
    harness.expect_since(Rule::Exposed, since);
    restart(harness, &nodes)
}

/// The second disk is lost while the first is still being rebuilt. A cut between the first node and
/// its source keeps that rebuild from ending.
pub(super) fn crossed_shards_apart(harness: &mut Harness) -> Result<()> {
    let (first, source) = (node_of(harness, Site::A, 0)?, node_of(harness, Site::B, 0)?);
    let (sibling, second) = (node_of(harness, Site::A, 1)?, node_of(harness, Site::B, 1)?);
    harness.keeps_serving(harness.inject(Fault::Kill(&first))?, At::BothSites)?;
    harness.wipe(&first)?;
    let no_rebuild = Fault::Cut(&first, &source);
    harness.inject(no_rebuild)?;
    harness.undo(Fault::Kill(&first))?;
    harness.await_status("the other shard to return to site a", |group| {
        group.copies.iter().any(|copy| copy.node == sibling && copy.in_sync)
    })?;

    let lost = harness.inject(Fault::Kill(&second))?;
    harness.wipe(&second)?;
    harness.keeps_serving(lost, At::BothSites)?;
    await_crossed(harness)?;
    harness.undo(no_rebuild)?;
    harness.rejoins(harness.undo(Fault::Kill(&second))?)
}

/// Writes once to each volume from each site, with a separate client for each write. The load's own
/// clients cannot do this: they use every volume in turn, so after a cut they all soon wait for a
/// shard at the other site.
fn write_each_volume_at_each_site(harness: &Harness) {
    let recorder = &*harness.recorder;
    thread::scope(|scope| {
        for &volume in harness.groups.iter().flat_map(|group| &recorder.group(*group).volumes) {
            for site in Site::BOTH {
                scope.spawn(move || Client::new(recorder, site, volume).call(Request::Write, 0..8));
            }
        }
    });
}

/// The link is cut while the group needs both sites. Neither site may serve its own shard, or both
/// would be taking the group's writes (P5).
pub(super) fn crossed_shards_link_cut(harness: &mut Harness) -> Result<()> {
    let nodes = lose_a_shard_in_each_site(harness)?;
    let cut = harness.inject(LINK)?;
    write_each_volume_at_each_site(harness);
    harness.hold(LAST_LEASE + PAST_ANY_LEASE);
    harness.await_status("the outage", |group| group.state == State::Unavailable)?;
    harness.expect_since(Rule::OneWinner, cut.after);
    for site in Site::BOTH {
        harness.expect_since(Rule::Fenced(site), cut.after + LAST_LEASE);
    }
    harness.keeps_serving(harness.undo(LINK)?, At::BothSites)?;
    restart(harness, &nodes)
}

/// The lost nodes stay down, and their copies must be rebuilt on spare nodes with no operator.
pub(super) fn crossed_shards_are_rebuilt(harness: &mut Harness) -> Result<()> {
    let nodes = lose_a_shard_in_each_site(harness)?;
    harness.converges()?;
    restart(harness, &nodes)
}
