//! Cuts of every shape.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use super::{LINK, NODES};
use crate::history::{Rule, Site, State};
use crate::record::eventually;
use crate::stage::{At, Fault, PAST_ANY_LEASE, PAST_REPORTING_LAG, Stage};

pub(super) fn link_cut(stage: &mut Stage) -> Result<()> {
    let cut = stage.inject(LINK)?;
    stage.rides_out(cut, At::PreferredSite)?;
    stage.hold(PAST_REPORTING_LAG);
    stage.await_status("each group to show its winner", |group| {
        let [winner] = group.serving_sites[..] else { return false };
        group.state == State::SingleSite && group.name.starts_with(winner.name())
    })?;
    stage.owed(Rule::OneWinner, cut.after);
    stage.owed(Rule::Exposed, cut.after);
    stage.rejoins(stage.undo(LINK)?)
}

pub(super) fn one_way_cut(stage: &mut Stage) -> Result<()> {
    for fault in [Fault::OneWayCut("a", "b"), Fault::OneWayCut("b", "a")] {
        let cut = stage.inject(fault)?;
        stage.rides_out(cut, At::EitherSite)?;
        stage.owed(Rule::OneWinner, cut.after);
        stage.rejoins(stage.undo(fault)?)?;
    }
    Ok(())
}

/// One pair loses touch while everybody else hears both.
pub(super) fn partial_cut(stage: &mut Stage) -> Result<()> {
    for fault in [Fault::Cut(NODES[0], NODES[1]), Fault::Cut("a-gateway-0", NODES[0])] {
        stage.rides_out(stage.inject(fault)?, At::EitherSite)?;
        stage.rejoins(stage.undo(fault)?)?;
    }
    Ok(())
}

/// Cuts shorter than a lease, about as long, and longer; heals too short for a resync.
pub(super) fn flapping_link(stage: &mut Stage) -> Result<()> {
    let began = stage.now();
    for (down, up) in
        [(200, 200), (700, 100), (1000, 300), (1300, 50), (2000, 400), (900, 900), (1500, 150)]
    {
        let cut = stage.inject(LINK)?;
        stage.hold(Duration::from_millis(down));
        stage.owed(Rule::OneWinner, cut.after);
        stage.undo(LINK)?;
        stage.hold(Duration::from_millis(up));
    }
    stage.converges()?;
    stage.owed(Rule::Serves(None), began);
    Ok(())
}

pub(super) fn site_isolation(stage: &mut Stage) -> Result<()> {
    for site in Site::BOTH {
        let from_witness = Fault::Cut(site.name(), "witness");
        stage.inject(from_witness)?;
        let cut = stage.inject(LINK)?;
        stage.rides_out(cut, At::Only(site.other()))?;
        stage.owed(Rule::Isolated(site), cut.after);
        stage.owed(Rule::OneWinner, cut.after);
        stage.undo(from_witness)?;
        stage.rejoins(stage.undo(LINK)?)?;
    }
    Ok(())
}

pub(super) fn events_name_winner_and_rule(stage: &mut Stage) -> Result<()> {
    stage.rides_out(stage.inject(LINK)?, At::PreferredSite)?;
    eventually("an event for each arbitration", || {
        let listing: Value = serde_json::from_str(&stage.lab.admin(&["events", "--json"])?)?;
        let events = listing.get("events").unwrap_or(&listing).as_array().context("no list")?;
        for &group in &stage.groups {
            let (name, winner) = (&stage.recorder.group(group).name, stage.preferred(group));
            let told = events.iter().any(|event| {
                event["group"] == name.as_str()
                    && event["winner"] == winner.name()
                    && event["rule"].as_str().is_some_and(|rule| !rule.is_empty())
            });
            ensure!(told, "none says that {winner} won {name}, and why: {listing}");
        }
        Ok(())
    })?;
    stage.rejoins(stage.undo(LINK)?)
}

/// The losing site's hosts may hold stale caches, so it waits for the operator even when current.
pub(super) fn manual_resume(stage: &mut Stage) -> Result<()> {
    stage.rides_out(stage.inject(LINK)?, At::PreferredSite)?;
    let lost = stage.now();
    stage.undo(LINK)?;
    stage.await_in_sync()?;
    stage.hold(PAST_ANY_LEASE);
    // The hold must outlive the processes that enforce it.
    for site in Site::BOTH {
        stage.inject(Fault::Kill(&format!("{site}-gateway-0")))?;
        stage.undo(Fault::Kill(&format!("{site}-gateway-0")))?;
    }
    stage.await_writes(At::PreferredSite)?;
    stage.hold(PAST_ANY_LEASE);
    for &group in &stage.groups {
        let (name, loser) = (&stage.recorder.group(group).name, stage.preferred(group).other());
        stage.owed_by(group, Rule::Fenced(loser), lost);
        stage.lab.admin(&["group", "resume", name, "--site", loser.name()])?;
    }
    Ok(())
}
