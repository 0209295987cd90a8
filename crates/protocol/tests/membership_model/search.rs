//! Breadth-first search. Every state is kept whole, so none is skipped for sharing a hash.

use std::fmt::Write as _;

use indexmap::IndexMap;
use rustc_hash::{FxBuildHasher, FxHashSet};
use twinsite_protocol::config::{Config, Roster};
use twinsite_protocol::ids::{NodeId, WitnessId};

use crate::action::{self, Action, Pace, Sequel};
use crate::check::{self, Landmark, Violation};
use crate::node::NodeDisk;
use crate::scenario::{Bounds, Scenario, Start};
use crate::witness::Wait;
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

/// Runs on a thread of its own, to which the interned values and any planted bug belong.
pub(crate) fn explore(scenario: Scenario) -> Findings {
    let search = move || {
        #[cfg(debug_assertions)]
        if scenario.flaw == Some(crate::scenario::Flaw::SkipOaths) {
            twinsite_protocol::sabotage::plant(Some(twinsite_protocol::sabotage::Bug::SkipOaths));
        }
        search(&scenario)
    };
    std::thread::spawn(search).join().expect("the search panicked")
}

fn search(scenario: &Scenario) -> Findings {
    let actions = action::all(scenario);
    let mut visited = Visited::from_iter([(start(scenario), (0, 0))]);
    let mut findings = Findings::default();
    let mut next = 0;
    while let Some(world) = visited.get_index(next).map(|(world, _)| world.clone()) {
        if let Some(violation) = check::violation(&world, scenario) {
            findings.violation = Some((violation, trace(&visited, &actions, next)));
            next += 1;
            break;
        }
        for (number, action) in (0..).zip(&actions) {
            if scenario.spares_lone_member && robs_lone_member(&world, *action) {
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

fn is_within(world: &World, bounds: Bounds) -> bool {
    world.witnesses.iter().filter_map(|witness| witness.ruling(NodeId(0))).all(|ruling| {
        ruling.term.counter <= bounds.terms.into()
            && ruling.poll.0 <= bounds.polls.into()
            && ruling.grant.as_ref().is_none_or(|grant| grant.id.epoch <= bounds.grants.into())
    })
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
    configs.any(|config| config.members.iter().all(|seat| seat.node == node))
}

/// Gets to the scenario's start by the model's own actions.
fn start(scenario: &Scenario) -> World {
    let nodes: Vec<_> = scenario.seats().iter().map(|seat| seat.node).collect();
    let first = WitnessId(0);
    let report = |from, suspects| Action::Report { from, to: first, suspects, pace: Pace::Prompt };
    let round = |nodes: &[NodeId], suspects, then| -> Vec<_> {
        let reports = nodes.iter().map(|node| report(*node, suspects));
        reports.chain(nodes.iter().map(|to| Action::Rule { from: first, to: *to, then })).collect()
    };
    let mut script = Vec::new();
    if scenario.start != Start::Founded {
        script.extend(round(&nodes, 0, Sequel::Nothing).repeat(2));
        let standings = action::all(scenario).into_iter();
        script.extend(standings.filter(|action| matches!(action, Action::Standing { .. })));
        script.extend(round(&nodes, 0, Sequel::Nothing));
    }
    if let Start::Without(count) = scenario.start {
        let (survivors, lost) = nodes.split_at(nodes.len() - count);
        let lost = lost.iter().map(|node| 1 << node.0).sum();
        script.extend(round(survivors, lost, Sequel::Nothing).repeat(2));
        script.push(Action::Deliberate(first, Wait::TooLong));
        script.extend(round(survivors, lost, Sequel::Adopt));
        script.extend(round(survivors, 0, Sequel::Nothing).repeat(2));
        script.push(Action::Write);
    }
    let mut world = World::founded(scenario);
    for action in script {
        world.apply(action).unwrap_or_else(|| panic!("the start cannot be reached: {action:?}"));
    }
    world
}

/// The states after the start, up to `end`.
fn path(visited: &Visited, end: usize) -> Vec<usize> {
    let parent = |state: &usize| Some(visited[*state].0 as usize);
    let ancestry = std::iter::successors(Some(end), parent).take_while(|state| *state > 0);
    ancestry.collect::<Vec<_>>().into_iter().rev().collect()
}

fn trace(visited: &Visited, actions: &[Action], end: usize) -> String {
    let mut trace = String::new();
    for (world, (_, action)) in
        path(visited, end).into_iter().filter_map(|it| visited.get_index(it))
    {
        _ = writeln!(trace, "{:?}\n        {}", actions[*action as usize], describe(world));
    }
    trace
}

/// A configuration is shown as term.epoch[members], and a term as its counter and witness.
fn describe(world: &World) -> String {
    let name = |config: Option<&Config>| {
        config.map_or("-".to_owned(), |config| {
            let Roster { id, members, .. } = &**config;
            let members: Vec<_> = members.iter().map(|seat| seat.node.0).collect();
            format!("{}w{}.{}{members:?}", id.term.counter, id.term.witness.0, id.epoch)
        })
    };
    let nodes = world.nodes().map(|node| {
        let it = node.allegiance();
        let sworn = it.sworn.unwrap_or_default();
        let (in_force, adopted) = (name(it.in_force.as_ref()), name(it.adopted.as_ref()));
        let (id, term, witness) = (node.id().0, sworn.counter, sworn.witness.0);
        let trust = if node.is_trusted() { " trusted" } else { "" };
        let data = if node.is_complete() { "" } else { " incomplete" };
        format!("n{id} sworn {term}w{witness} in {in_force} adopted {adopted}{trust}{data}")
    });
    let witnesses = world.witnesses.iter().filter_map(|it| it.ruling(NodeId(0))).map(|ruling| {
        let (in_force, grant) = (name(ruling.in_force.as_ref()), name(ruling.grant.as_ref()));
        let (term, witness) = (ruling.term.counter, ruling.term.witness.0);
        format!("{term}w{witness} has {in_force} grants {grant}")
    });
    nodes.chain(witnesses).collect::<Vec<_>>().join(" | ")
}
