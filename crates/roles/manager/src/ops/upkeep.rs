//! What the manager does unasked: it moves placements off nodes that are lost, drained or overloaded.

use std::time::Duration;

use twinsite_api::Name;
use twinsite_api::admin::EventKind;

use crate::catalog::{Edit, Group};
use crate::error::Error;
use crate::manager::Manager;
use crate::rules::placement::moves::{Motive, Move};
use crate::rules::seating;
use crate::state::State;

const PERIOD: Duration = Duration::from_millis(500);

/// Planning rests this many times as long as it worked, since it holds the state meanwhile.
const REST_FACTOR: u32 = 10;

pub(crate) async fn keep_up(manager: Manager, repair_after: Duration) {
    super::inspect::await_introductions(&manager).await;
    loop {
        manager.state().call_roll(repair_after);
        let began = manager.now();
        match manager.edit(|state| Ok(plan(state))).await {
            Ok(round) if round.moves.is_empty() && !round.is_balanced => {}
            Ok(round) => manager.update(|state| conclude(state, round)),
            Err(Error::CatalogDown) => {}
            Err(error) => tracing::error!("{error}"),
        }
        let rest = ((manager.now() - began) * REST_FACTOR).clamp(PERIOD, PERIOD * REST_FACTOR);
        tokio::time::sleep(rest).await;
    }
}

struct Round {
    moves: Vec<(Name, Move)>,
    /// Rebalancing was asked for, and has nothing left to do.
    is_balanced: bool,
}

fn plan(state: &State) -> (Vec<Edit>, Round) {
    let (mut edits, mut moves) = (Vec::new(), Vec::new());
    for (group, steps) in seating::moves(state) {
        moves.extend(steps.into_iter().map(|step| (group.name.clone(), step)));
        edits.push(Edit::from(group));
    }
    let is_balanced =
        state.rebalancing && moves.is_empty() && !state.wanted.groups().any(Group::is_moving);
    (edits, Round { moves, is_balanced })
}

fn conclude(state: &mut State, round: Round) {
    for (group, Move { from, to, motive }) in round.moves {
        let (shard, from, to) = (from.shard.0, state.fleet.name(from.node), state.fleet.name(to));
        let why = match motive {
            Motive::Repair => "is lost",
            Motive::Drain => "is leaving service",
            Motive::NoRoom => "has no room for it",
            Motive::Balance => "is a worse place for it",
        };
        let message = format!("a copy of shard {shard} moves to {to}, because {from} {why}");
        state.record_as(EventKind::Placement, Some(&group), message);
    }
    if round.is_balanced {
        state.rebalancing = false;
        state.record_as(EventKind::Placement, None, "rebalancing has ended".to_owned());
    }
}
