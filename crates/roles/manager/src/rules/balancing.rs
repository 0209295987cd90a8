//! Plans the moves that make room, even out traffic, or fill new lanes. They yield to every other move. All but
//! the first also yield to the resyncs that bring copies back in sync.
//!
//! A gateway finds a copy only where the manager has said that one may be. Nobody has asked for these
//! moves, so each is first announced, and begins only once every gateway knows its destination. A
//! node that is about to be full cannot wait for that.

use twinsite_protocol::types::ids::{GroupId, NodeId};
use twinsite_protocol::types::layout::Placement;

use super::health::GroupHealth;
use super::placement::crowding::{self, Departure};
use super::placement::load::HotSpots;
use super::placement::moves::{Move, MoveReason};
use super::placement::relief::Candidate;
use super::{filling, gateways, relocation, revisions};
use crate::catalog::Group;
use crate::state::State;

/// Returns the next revision of each affected group, with its moves unless it only announces them.
pub(crate) fn moves(state: &State) -> Vec<(Group, Vec<Move>)> {
    let can_announce = state.reports.all_gateways_have(state.orders.directory_version())
        && gateways::missing(state).next().is_none();
    let filling::Plan { moves, is_urgent } = filling::plan(state);
    if is_urgent || can_announce && !moves.is_empty() {
        return revised(state, moves, !is_urgent);
    }
    if can_announce { revised(state, for_load(state), true) } else { Vec::new() }
}

fn for_load(state: &State) -> Vec<(GroupId, Vec<Move>)> {
    let is_catching_up = |id: &_| state.wanted.get(*id).is_some_and(|group| !group.is_moving());
    if !state.load_balancing.enabled
        || state.rebalancing
        || state.resync_control.paused
        || state.meters.keys().any(is_catching_up)
    {
        return Vec::new();
    }
    let departures = departures(state);
    if departures.is_empty() && state.hot_nodes.is_empty() && state.hot_lanes.is_empty() {
        return Vec::new();
    }
    let mut placer = relocation::placer(state);
    let off_nodes = placer.relieve(candidates(state, &state.hot_nodes, NodeId::disk));
    let mut moves = Vec::from_iter(off_nodes.into_iter().map(|(id, step)| (id, vec![step])));
    if moves.is_empty() {
        moves.extend(placer.spread_a_group(&candidates(state, &state.hot_nodes, NodeId::disk)));
    }
    if moves.is_empty() {
        moves = placer.thin_out(&departures);
    }
    if moves.is_empty() {
        moves.extend(placer.relieve_a_lane(&candidates(state, &state.hot_lanes, |lane| lane)));
    }
    moves
}

fn revised(
    state: &State,
    moves: Vec<(GroupId, Vec<Move>)>,
    must_announce: bool,
) -> Vec<(Group, Vec<Move>)> {
    let revise = |(id, steps): (_, Vec<Move>)| {
        let (mut unmoved, config) = (revisions::raised(state.wanted.get(id)?), state.config(id)?);
        let mut group = unmoved.clone();
        for &Move { from, to, reason } in &steps {
            match reason {
                MoveReason::HotLane => relocation::move_placement(&mut group, config, from, to),
                MoveReason::Outgrown => {
                    relocation::move_placement(
                        &mut group,
                        config,
                        from,
                        to.with_lane(from.node.lane()),
                    );
                }
                _ => relocation::start_move(&mut group, config, from.node, to),
            }
        }
        let is_news = |new: &Placement| unmoved.possible_members().all(|known| known != new);
        let news = Vec::from_iter(group.placements.iter().copied().filter(is_news));
        unmoved.cancelled.extend(&news);
        Some(if news.is_empty() || !must_announce { (group, steps) } else { (unmoved, Vec::new()) })
    };
    moves.into_iter().filter_map(revise).collect()
}

/// The copies that may move, of those for which `spot_of` their lane is among the `hot` ones.
fn candidates<'a>(
    state: &'a State,
    hot: &HotSpots,
    spot_of: fn(NodeId) -> NodeId,
) -> Vec<Candidate<'a>> {
    let mut candidates = Vec::new();
    for group in state.wanted.groups() {
        for placement in group.first_placements() {
            let Some(hot_for) = hot.hot_for(state.now, spot_of(placement.node)) else { continue };
            if may_move(state, group) {
                let former = state.reports.former(group).collect();
                candidates.push(Candidate { group, placement, hot_for, former });
            }
        }
    }
    candidates
}

/// The shards that may leave a crowded lane now, each with its bytes of data.
fn departures(state: &State) -> Vec<(Departure<'_>, u64)> {
    let bytes_if_ready = |it: &Departure| {
        let is_free = state.reports.former(it.group).all(|former| former.lane() != it.lane);
        let bytes = state.used_by_copy(it.group.id, it.copies().next()?.node)?;
        (is_free && may_move(state, it.group)).then_some(bytes)
    };
    let groups = Vec::from_iter(state.wanted.groups());
    crowding::departures(&groups, |node| state.reports.lanes(node), bytes_if_ready)
}

pub(super) fn may_move(state: &State, group: &Group) -> bool {
    let is_healthy = |it: GroupHealth| it.is_fully_in_sync() && it.witness_decides();
    !group.is_moving()
        && !group.resync_paused
        && is_healthy(GroupHealth::of(state, group))
        && revisions::is_current(state, group)
}
