//! The commands that show, pause and cap resync, and `group set`.

use std::ops::RangeInclusive;

use twinsite_api::admin::{
    ControlResync, GroupResync, GroupState, OrderReceipt, Resyncs, SetGroup,
};
use twinsite_api::{Name, words};
use twinsite_protocol::types::ids::NodeId;
use twinsite_protocol::types::layout::Reads;
use twinsite_protocol::types::version::Version;

use super::preference::await_preference;
use super::{await_members, await_witness, record};
use crate::catalog::{Edit, Record, SCRUB_SECONDS};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::health::GroupHealth;
use crate::rules::{copies, revisions};
use crate::state::State;

/// The lowest cap, in bytes per second. A lower one is probably a mistake, such as a missing unit.
pub(crate) const CAP_MIN: u64 = 64 << 10;

/// The shares that resync may have. Hosts always keep a tenth of the link.
pub(crate) const SHARES: RangeInclusive<u8> = 1..=90;

pub(crate) fn overview(state: &State) -> Resyncs {
    let mut overview =
        Resyncs { control: state.resync_control, groups_behind: 0, groups: Vec::new() };
    for group in state.wanted.groups() {
        let health = GroupHealth::of(state, group);
        overview.groups_behind += usize::from(health.state() != GroupState::InSync);
        let named = |resync| GroupResync { name: group.name.clone(), resync };
        overview.groups.extend(health.resync().map(named));
    }
    overview
}

pub(crate) async fn control(
    manager: Manager,
    request: ControlResync,
) -> Result<OrderReceipt, Error> {
    let message = match request {
        ControlResync::Paused(paused) => pause_message(paused),
        ControlResync::CapBytesPerSecond(None) => "resync is no longer capped".to_owned(),
        ControlResync::CapBytesPerSecond(Some(..CAP_MIN)) => return Err(Error::CapTooLow),
        ControlResync::CapBytesPerSecond(Some(cap)) => {
            format!("resync capped at {}/s each way", words::size(cap))
        }
        ControlResync::SharePercent(None) => "resync no longer has a share of the link".to_owned(),
        ControlResync::SharePercent(Some(percent)) if SHARES.contains(&percent) => {
            format!("resync given {percent}% of the link")
        }
        ControlResync::SharePercent(Some(_)) => return Err(Error::BadShare),
        ControlResync::LinkBytesPerSecond(None) => "the link's rate is no longer set".to_owned(),
        ControlResync::LinkBytesPerSecond(Some(..CAP_MIN)) => return Err(Error::LinkTooSlow),
        ControlResync::LinkBytesPerSecond(Some(rate)) => {
            format!("the link's rate set to {}/s", words::size(rate))
        }
    };
    let change = move |state: &State| {
        let mut control = state.resync_control;
        match request {
            ControlResync::Paused(paused) => control.paused = paused,
            ControlResync::CapBytesPerSecond(cap) => control.cap_bytes_per_second = cap,
            ControlResync::SharePercent(percent) => control.share_percent = percent,
            ControlResync::LinkBytesPerSecond(rate) => control.link_bytes_per_second = rate,
        }
        if control.share_percent.is_some() || control.link_bytes_per_second.is_some() {
            state.versions.require(Version::TAGGED, "a share or a rate of the link")?;
        }
        let nodes = state.fleet.present().map(|node| node.id).collect();
        Ok((vec![Edit::Put(Record::ResyncControl(control))], nodes))
    };
    let nodes = manager.edit(change).await?;
    record(&manager, None, message);
    Ok(await_orders_applied(&manager, nodes).await)
}

pub(crate) async fn set_group(
    manager: Manager,
    name: Name,
    request: SetGroup,
) -> Result<OrderReceipt, Error> {
    if request.scrub_period_seconds.is_some_and(|seconds| !SCRUB_SECONDS.contains(&seconds)) {
        return Err(Error::BadScrubPeriod);
    }
    if request.reads == Some(Reads::Local) {
        manager.state().versions.require(Version::TAGGED, "a group's local reads")?;
    }
    await_members(&manager, &name).await;
    if request.copies_per_site.is_some() {
        await_witness(&manager, &name).await;
    }
    let planned = name.clone();
    let change = move |state: &State| {
        let mut group = revisions::next(state, state.wanted.founded_group(&planned)?)?;
        if let Some(count) = request.copies_per_site {
            copies::set(state, &mut group, count)?;
        }
        group.set_preference(request.prefer.unwrap_or(group.preference()));
        group.reads = request.reads.unwrap_or(group.reads);
        group.priority = request.priority.unwrap_or(group.priority);
        group.resync_paused = request.resync_paused.unwrap_or(group.resync_paused);
        group.scrub_period_seconds = request.scrub_period_seconds.or(group.scrub_period_seconds);
        let nodes = group.holders().map(|placement| placement.node).collect();
        Ok((vec![group.into()], nodes))
    };
    let nodes = manager.edit(change).await?;
    let priority = request.priority.map(|priority| format!("priority set to {priority}"));
    let prefer = request.prefer.map(|it| format!("preference set to {it}"));
    let scrub = request.scrub_period_seconds.map(|it| format!("scrub period set to {it} s"));
    let copies = request.copies_per_site.map(|it| format!("copies a site set to {it}"));
    let reads = request.reads.map(|it| format!("reads set to {it}"));
    for message in
        [prefer, copies, priority, scrub, reads, request.resync_paused.map(pause_message)]
            .into_iter()
            .flatten()
    {
        record(&manager, Some(&name), message);
    }
    if request.prefer.is_some() {
        await_preference(&manager, name).await?;
    }
    Ok(await_orders_applied(&manager, nodes).await)
}

fn pause_message(paused: bool) -> String {
    format!("resync {}", if paused { "paused" } else { "resumed" })
}

/// Waits until each of `nodes` has either applied all its orders so far or fallen silent.
pub(super) async fn await_orders_applied(manager: &Manager, nodes: Vec<NodeId>) -> OrderReceipt {
    let _fast_reports = manager.request_fast_reports();
    let goals: Vec<_> = {
        let state = manager.state();
        nodes.into_iter().map(|node| (node, state.orders.version_for(node))).collect()
    };
    let lagging = |state: &State| -> Vec<NodeId> {
        let lagging =
            goals.iter().filter(|(node, goal)| state.reports.version_applied_by(*node) < *goal);
        lagging.map(|(node, _)| *node).collect()
    };
    let only_silent_nodes_lag = |state: &State| {
        lagging(state).iter().all(|node| !state.reports.hears(*node, state.now)).then_some(())
    };
    manager.wait_until(manager.command_timeout(), only_silent_nodes_lag).await;

    let state = manager.state();
    let paused = state.wanted.groups().filter(|group| group.resync_paused);
    OrderReceipt {
        unheard_by: state.fleet.names(lagging(&state)),
        control: state.resync_control,
        paused_groups: paused.map(|group| group.name.clone()).collect(),
    }
}
