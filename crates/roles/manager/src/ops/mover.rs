//! The background task that moves copies off nodes that are lost, draining, overfull or hot.

use std::time::Duration;

use twinsite_api::Name;
use twinsite_api::admin::EventKind;

use crate::catalog::{Edit, Group};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::placement::moves::{Move, MoveReason};
use crate::rules::{balancing, relocation};
use crate::state::State;

const PERIOD: Duration = Duration::from_millis(500);

/// The task sleeps this many times as long as planning took, because planning holds the state's
/// lock.
const IDLE_FACTOR: u32 = 10;

pub(crate) async fn run(manager: Manager, repair_after: Duration) {
    super::inspect::await_first_reports(&manager).await;
    loop {
        if manager.state().detect_lost_nodes(repair_after) {
            manager.reconcile_soon();
        }
        let began = manager.now();
        manager.state().review_traffic();
        manager.state().review_growth();
        manager.state().review_link();
        manager.state().review_cut_pairs();
        manager.state().order_probes();
        match manager.edit(|state| Ok(plan(state))).await {
            Ok(planned) if planned.moves.is_empty() && !planned.is_balanced => {}
            Ok(planned) => manager.update(|state| record_moves(state, planned)),
            Err(Error::CatalogDown) => {}
            Err(error) => tracing::error!("{error}"),
        }
        let rest = ((manager.now() - began) * IDLE_FACTOR).clamp(PERIOD, PERIOD * IDLE_FACTOR);
        tokio::time::sleep(rest).await;
    }
}

/// The outcome of one planning pass.
struct MovePlan {
    /// Each move, with its group and its bundle.
    moves: Vec<(Name, u16, Move)>,
    /// True if rebalancing was requested and has nothing left to move.
    is_balanced: bool,
}

fn plan(state: &State) -> (Vec<Edit>, MovePlan) {
    let (mut edits, mut moves) = (Vec::new(), Vec::new());
    let mut planned = relocation::moves(state);
    if planned.is_empty() {
        planned = balancing::moves(state);
    }
    for (group, mut steps) in planned {
        steps.dedup_by(|one, other| one.reason == MoveReason::Outgrown && one.to == other.to);
        let bundles = group.bundles();
        moves.extend(
            steps.into_iter().map(|it| (group.name.clone(), bundles.of(it.from.shard), it)),
        );
        edits.push(Edit::from(group));
    }
    let is_balanced =
        state.rebalancing && moves.is_empty() && !state.wanted.groups().any(Group::is_moving);
    (edits, MovePlan { moves, is_balanced })
}

fn record_moves(state: &mut State, planned: MovePlan) {
    for (group, bundle, Move { from, to, reason }) in planned.moves {
        let whither = if to.shares_disk_with(from.node) { "within" } else { "to" };
        let (from, to) = (state.fleet.name(from.node), state.fleet.name(to));
        let why = match reason {
            MoveReason::Repair => "is lost",
            MoveReason::Drain => "is leaving service",
            MoveReason::NoRoom => "has no room for it",
            MoveReason::CutOff => "cannot reach the other site's copy",
            MoveReason::SharedHost => "is on the same machine as the site's other copy",
            MoveReason::LostBlocks => "would not get the blocks that the members have lost",
            MoveReason::Balance => "is a worse place for it",
            MoveReason::HotNode => "is hot",
            MoveReason::Filling => "is filling up",
            MoveReason::Outgrown => {
                "cannot carry all of the group, which spreads over one more node"
            }
            MoveReason::HotLane => "uses its cores unevenly",
        };
        let message =
            format!("a copy of shard {bundle} moves {whither} {to}, because {from} {why}");
        state.record_as(EventKind::Placement, Some(&group), message);
    }
    if planned.is_balanced {
        state.rebalancing = false;
        state.record_as(EventKind::Placement, None, "rebalancing has ended".to_owned());
    }
}
