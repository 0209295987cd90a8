//! Breadth-first search. Every state is kept whole, so none is skipped for sharing a hash.

use indexmap::IndexMap;
use rustc_hash::{FxBuildHasher, FxHashSet};
use twinsite_protocol::ids::NodeId;

use crate::action::{self, Action};
use crate::check::{self, Landmark, Violation};
use crate::node::NodeDisk;
use crate::scenario::{Bounds, Scenario};
use crate::script::Script;
use crate::trace;
use crate::world::World;

#[derive(Default)]
pub(crate) struct Findings {
    pub(crate) states: usize,
    /// The longest of the shortest ways to a state.
    pub(crate) depth: usize,
    pub(crate) landmarks: FxHashSet<Landmark>,
    /// With a shortest trace that leads to it.
    pub(crate) violation: Option<(Violation, String)>,
}

/// Each state, with the index of the state and of the action that first led to it.
type Visited = IndexMap<World, (u32, u32), FxBuildHasher>;

pub(crate) fn explore(scenario: Scenario) -> Findings {
    scenario.run(|| search(&scenario))
}

fn search(scenario: &Scenario) -> Findings {
    let actions = action::all(scenario);
    let mut visited = Visited::from_iter([(Script::start(scenario).world, (0, 0))]);
    let mut findings = Findings::default();
    let mut next = 0;
    while let Some(world) = visited.get_index(next).map(|(world, _)| world.clone()) {
        if let Some(violation) = check::violation(&world, scenario) {
            let steps = path(&visited, next).into_iter().map(|it| actions[visited[it].1 as usize]);
            findings.violation =
                Some((violation, trace::show(Script::start(scenario).world, steps)));
            next += 1;
            break;
        }
        for (number, action) in (0..).zip(&actions) {
            if is_ruled_out(&world, *action, scenario) {
                continue;
            }
            let mut after = world.clone();
            let Some(enacted) = after.apply(*action) else { continue };
            if after != world && !visited.contains_key(&after) && is_within(&after, scenario.bounds)
            {
                findings.landmarks.extend(check::landmarks(&world, *action, &after, enacted));
                visited.insert(after, (next as u32, number));
            }
        }
        next += 1;
    }
    Findings { states: visited.len(), depth: path(&visited, next - 1).len(), ..findings }
}

pub(crate) fn is_within(world: &World, bounds: Bounds) -> bool {
    world.proposers().filter_map(|proposer| proposer.ruling(NodeId(0))).all(|ruling| {
        ruling.term.counter <= bounds.terms.into()
            && ruling.poll.0 <= bounds.polls.into()
            && ruling.grant.as_ref().is_none_or(|grant| grant.id.epoch <= bounds.grants.into())
    })
}

pub(crate) fn is_ruled_out(world: &World, action: Action, scenario: &Scenario) -> bool {
    scenario.spares_lone_member && robs_lone_member(world, action)
}

fn robs_lone_member(world: &World, action: Action) -> bool {
    let Action::RestartNode(node, disk @ (NodeDisk::Old | NodeDisk::Empty)) = action else {
        return false;
    };
    let adopted = world.node(node).allegiance().adopted.iter();
    let restored = world.node(node).backup().filter(|_| disk == NodeDisk::Old);
    let restored = restored.into_iter().flat_map(|it| it.in_force.iter().chain(&it.adopted));
    let restored =
        restored.filter(|config| world.history.chain.iter().any(|it| it.id == config.id));
    let mut configs = adopted.chain([world.history.newest()]).chain(restored);
    let shard = world.node(node).seat().shard;
    configs.any(|config| config.members_of(shard).all(|seat| seat.node == node))
}

/// The states after the start, up to `end`.
fn path(visited: &Visited, end: usize) -> Vec<usize> {
    let parent = |state: &usize| Some(visited[*state].0 as usize);
    let ancestry = std::iter::successors(Some(end), parent).take_while(|state| *state > 0);
    ancestry.collect::<Vec<_>>().into_iter().rev().collect()
}
