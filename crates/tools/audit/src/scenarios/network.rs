//! Scenarios with network cuts: complete, one-way, partial and flapping.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use super::{LINK, NODES};
use crate::harness::{At, Fault, Harness, PAST_ANY_LEASE, PAST_REPORTING_LAG};
use crate::history::{Rule, Site, State};
use crate::record::eventually;

pub(super) fn link_cut(harness: &mut Harness) -> Result<()> {
    let cut = harness.inject(LINK)?;
    harness.keeps_serving(cut, At::PreferredSite)?;
    harness.hold(PAST_REPORTING_LAG);
    harness.await_status("each group to show its winner", |group| {
        let [winner] = group.serving_sites[..] else { return false };
        group.state == State::SingleSite && group.name.starts_with(winner.name())
    })?;
    harness.expect_since(Rule::OneWinner, cut.after);
    harness.expect_since(Rule::Exposed, cut.after);
    harness.rejoins(harness.undo(LINK)?)
}

pub(super) fn one_way_cut(harness: &mut Harness) -> Result<()> {
    for fault in [Fault::OneWayCut("a", "b"), Fault::OneWayCut("b", "a")] {
        let cut = harness.inject(fault)?;
        harness.keeps_serving(cut, At::EitherSite)?;
        harness.expect_since(Rule::OneWinner, cut.after);
        harness.rejoins(harness.undo(fault)?)?;
    }
    Ok(())
}

/// Two processes are cut off from each other, while all the others still reach both.
pub(super) fn partial_cut(harness: &mut Harness) -> Result<()> {
    for fault in [Fault::Cut(NODES[0], NODES[1]), Fault::Cut("a-gateway-0", NODES[0])] {
        harness.keeps_serving(harness.inject(fault)?, At::EitherSite)?;
        harness.rejoins(harness.undo(fault)?)?;
    }
    Ok(())
}

/// The link is cut repeatedly, for less than a lease, about as long, and longer. It heals too
/// briefly in between for a resync to finish.
pub(super) fn flapping_link(harness: &mut Harness) -> Result<()> {
    let began = harness.now();
    for (down, up) in
        [(200, 200), (700, 100), (1000, 300), (1300, 50), (2000, 400), (900, 900), (1500, 150)]
    {
        let cut = harness.inject(LINK)?;
        harness.hold(Duration::from_millis(down));
        harness.expect_since(Rule::OneWinner, cut.after);
        harness.undo(LINK)?;
        harness.hold(Duration::from_millis(up));
    }
    harness.converges()?;
    harness.expect_since(Rule::Serves(None), began);
    Ok(())
}

pub(super) fn site_isolation(harness: &mut Harness) -> Result<()> {
    for site in Site::BOTH {
        let from_witness = Fault::Cut(site.name(), "witness");
        harness.inject(from_witness)?;
        let cut = harness.inject(LINK)?;
        harness.keeps_serving(cut, At::Only(site.other()))?;
        harness.expect_since(Rule::Isolated(site), cut.after);
        harness.expect_since(Rule::OneWinner, cut.after);
        harness.undo(from_witness)?;
        harness.rejoins(harness.undo(LINK)?)?;
    }
    Ok(())
}

pub(super) fn events_name_winner_and_rule(harness: &mut Harness) -> Result<()> {
    harness.keeps_serving(harness.inject(LINK)?, At::PreferredSite)?;
    eventually("an event for each arbitration", || {
        let listing: Value = serde_json::from_str(&harness.lab.admin(&["events", "--json"])?)?;
        let events = listing.get("events").unwrap_or(&listing).as_array().context("no list")?;
        for &group in &harness.groups {
            let (name, winner) = (&harness.recorder.group(group).name, harness.preferred(group));
            let told = events.iter().any(|event| {
                event["group"] == name.as_str()
                    && event["winner"] == winner.name()
                    && event["rule"].as_str().is_some_and(|rule| !rule.is_empty())
            });
            ensure!(told, "none says that {winner} won {name}, and why: {listing}");
        }
        Ok(())
    })?;
    harness.rejoins(harness.undo(LINK)?)
}

/// With manual resume, the site that lost a split must refuse its hosts until the operator resumes
/// it, even once it is in sync. Those hosts may have stale caches.
pub(super) fn manual_resume(harness: &mut Harness) -> Result<()> {
    harness.keeps_serving(harness.inject(LINK)?, At::PreferredSite)?;
    let lost = harness.now();
    harness.undo(LINK)?;
    harness.await_in_sync()?;
    harness.hold(PAST_ANY_LEASE);
    // The site must still be refused after the gateways have restarted.
    for site in Site::BOTH {
        harness.inject(Fault::Kill(&format!("{site}-gateway-0")))?;
        harness.undo(Fault::Kill(&format!("{site}-gateway-0")))?;
    }
    harness.await_writes(At::PreferredSite)?;
    harness.hold(PAST_ANY_LEASE);
    for &group in &harness.groups {
        let (name, loser) = (&harness.recorder.group(group).name, harness.preferred(group).other());
        harness.expect_of_group(group, Rule::Fenced(loser), lost);
        harness.lab.admin(&["group", "resume", name, "--site", loser.name()])?;
    }
    Ok(())
}
