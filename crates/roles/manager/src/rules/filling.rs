//! Forecasts how full each node will be, and plans the moves off those that fill before their site does.

use std::collections::HashMap;

use twinsite_api::sync::Figure;
use twinsite_protocol::types::ids::{GroupId, NodeId, ShardIndex, Site};

use super::capacity::sum;
use super::placement::moves::Move;
use super::placement::relief::COPY_RATE;
use super::placement::space::{FILLING, Forecast, Holding, Size};
use super::{balancing, relocation};
use crate::catalog::Group;
use crate::state::State;

/// A forecast reaches this many seconds ahead, and as long as so many moves of the site's largest copy take.
const LEAD_SECONDS: f64 = 60.0;
const LEAD_MOVES: f64 = 3.0;

/// The horizon of a site that is all but full.
const HORIZON_SECONDS_MIN: f64 = 5.0;

/// A node whose volumes can never take this share of its room needs no relief.
const SAFE_SHARE: f64 = 0.95;

/// Above this outlook a move does not wait until the gateways have heard of its destination.
const URGENT: f64 = 0.9;

pub(crate) struct Plan {
    pub moves: Vec<(GroupId, Vec<Move>)>,
    pub is_urgent: bool,
}

pub(crate) fn plan(state: &State) -> Plan {
    let mut plan = Plan { moves: Vec::new(), is_urgent: false };
    if state.resync_control.paused {
        return plan;
    }
    for site in Site::BOTH {
        let outlook = Outlook::of(state, site);
        let holdings = outlook.movable_holdings();
        if !holdings.is_empty() {
            let forecast_of = |node: NodeId| {
                outlook.nodes.get(&node.disk()).map(|it| it.forecast).unwrap_or_default()
            };
            let mut moves = relocation::placer(state).make_room(&holdings, forecast_of);
            moves.retain(|(id, _)| plan.moves.iter().all(|(other, _)| other != id));
            plan.is_urgent |=
                moves.iter().any(|(_, it)| forecast_of(it[0].from.node).outlook() > URGENT);
            plan.moves.extend(moves);
        }
    }
    plan
}

/// The forecasts of one site's open nodes.
struct Outlook<'a> {
    state: &'a State,
    lead: f64,
    horizon: f64,
    nodes: HashMap<NodeId, Node>,
}

#[derive(Default)]
struct Node {
    forecast: Forecast,
    /// The most that its placements could ever take.
    bytes_max: u64,
}

impl<'a> Outlook<'a> {
    fn of(state: &'a State, site: Site) -> Outlook<'a> {
        let open = state.fleet.in_service(site).filter(|node| state.is_open(node.id));
        let empty = |id| {
            let disk = state.reports.disk(id)?;
            let (usable_bytes, file_system) = (disk.free_bytes, disk.file_system);
            let forecast = Forecast { usable_bytes, file_system, taken: Size::default() };
            Some((id, Node { forecast, bytes_max: 0 }))
        };
        let mut nodes = HashMap::from_iter(open.filter_map(|node| empty(node.id)));
        let (mut largest, mut placed) = (0, Vec::new());
        for group in state.wanted.groups() {
            for lane in group.holders().map(|it| it.node).chain(state.reports.former(group)) {
                let Some(Node { forecast, .. }) = nodes.get_mut(&lane.disk()) else { continue };
                let figures = [Figure::Staged, Figure::Returning].into_iter();
                let held = figures.filter_map(|it| state.usage.figure(lane, group.id, it));
                forecast.usable_bytes =
                    sum(held.chain([state.usage.of_copy(lane, group.id), forecast.usable_bytes]));
            }
            for first in group.first_placements().filter(|it| it.site == site) {
                largest = largest.max(state.used_by_placements(group, first.node));
            }
            let here = group.placements.iter().filter(|it| it.site == site);
            placed.extend(
                here.filter(|it| nodes.contains_key(&it.node.disk())).map(|it| (group, *it)),
            );
        }
        let lead = LEAD_SECONDS + LEAD_MOVES * largest as f64 / COPY_RATE;
        let rate = placed.iter().map(|(group, it)| state.growth.rate_for(group.id, it.shard, lead));
        let used = placed.iter().map(|(group, it)| state.used_by_shard(group.id, it.shard));
        let room = sum(nodes.values().map(|it| it.forecast.usable_bytes)).saturating_sub(sum(used));
        let horizon = (room as f64 / rate.sum::<f64>().max(1.0)).clamp(HORIZON_SECONDS_MIN, lead);
        let mut outlook = Outlook { state, lead, horizon, nodes };
        for (group, placement) in placed {
            let (size, bytes_max) = outlook.size(group, placement.shard);
            let node =
                outlook.nodes.get_mut(&placement.node.disk()).expect("the others are left out");
            node.forecast.taken = [node.forecast.taken, size].into_iter().sum();
            node.bytes_max = node.bytes_max.saturating_add(bytes_max);
        }
        outlook.add_resyncs();
        outlook
    }

    /// A copy that returns holds what it has missed beside its old image, until it is admitted.
    fn add_resyncs(&mut self) {
        for group in self.state.wanted.groups() {
            let Some(config) = self.state.config(group.id).filter(|it| !it.absent.is_empty())
            else {
                continue;
            };
            for (lane, bytes) in super::capacity::resync_needs(self.state, group) {
                let is_returning = config.absent.iter().any(|it| it.node == lane);
                if let Some(node) = self.nodes.get_mut(&lane.disk()).filter(|_| is_returning) {
                    node.forecast.taken.then = node.forecast.taken.then.saturating_add(bytes);
                    node.bytes_max = node.bytes_max.saturating_add(bytes);
                }
            }
        }
    }

    /// Also returns the most that the shard could ever take. Beside a snapshot even an overwrite takes room.
    fn size(&self, group: &Group, shard: ShardIndex) -> (Size, u64) {
        let now = self.state.used_by_shard(group.id, shard);
        let volumes = group.volumes.iter().filter(|it| it.spec.shard == shard);
        let most = match group.snapshots.is_empty() && group.schedules.is_empty() {
            true => sum(volumes.map(|it| it.spec.size)).max(now),
            false => u64::MAX,
        };
        let more = self.state.growth.rate_for(group.id, shard, self.lead) * self.horizon;
        (Size { now, then: now.saturating_add(more as u64).min(most) }, most)
    }

    /// Those of the filling nodes, in the order of their outlooks.
    fn movable_holdings(&self) -> Vec<Holding<'a>> {
        let state = self.state;
        let filling = self.nodes.iter().filter(|(_, Node { forecast, bytes_max })| {
            forecast.outlook() > FILLING
                && *bytes_max as f64 > SAFE_SHARE * forecast.usable_bytes as f64
        });
        let mut filling = Vec::from_iter(filling.map(|(id, node)| (*id, node.forecast.outlook())));
        filling.sort_by(|one, other| other.1.total_cmp(&one.1).then(one.0.cmp(&other.0)));
        let on = |(node, _)| {
            let groups = state.wanted.groups().filter(move |it| it.is_placed_on(node));
            groups.filter(|it| balancing::may_move(state, it)).map(move |group| {
                let shards = group.placements_on(node).map(|it| (it, self.size(group, it.shard).0));
                Holding {
                    group,
                    shards: shards.collect(),
                    former: state.reports.former(group).collect(),
                }
            })
        };
        filling.into_iter().flat_map(on).collect()
    }
}
