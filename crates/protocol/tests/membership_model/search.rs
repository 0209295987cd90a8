//! Breadth-first search. Every state is kept whole, so none is skipped for sharing a hash.

use indexmap::IndexMap;
use rustc_hash::{FxBuildHasher, FxHashSet};
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::NodeId;
use twinsite_protocol::types::status::Rule;

use crate::action::{self, Action, Pace};
use crate::check::{self, Landmark, Violation};
use crate::node::NodeDisk;
use crate::scenario::{Bounds, Scenario, slot};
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
            findings.violation = Some((violation, trace(&visited, &actions, next)));
            next += 1;
            break;
        }
        for (number, action) in (0..).zip(&actions) {
            let Some((after, enacted)) = step(&world, *action, scenario) else { continue };
            if after != world && !visited.contains_key(&after) {
                findings.landmarks.extend(check::landmarks(&world, *action, &after, enacted));
                visited.insert(after, (next as u32, number));
            }
        }
        next += 1;
    }
    Findings { states: visited.len(), depth: path(&visited, next - 1).len(), ..findings }
}

/// Takes `action` if the scenario allows it. Also returns why a configuration became active, if one did.
pub(crate) fn step(
    world: &World,
    action: Action,
    scenario: &Scenario,
) -> Option<(World, Option<Rule>)> {
    let suspects_of = |node: NodeId| Some(scenario.restriction?.suspects[slot(node)]);
    let is_ruled_out = match action {
        Action::Report { from, suspects, .. } => suspects_of(from).is_some_and(|it| it != suspects),
        Action::Write { omits: Some(node) } | Action::Readmit(node) => {
            scenario.restriction.is_some_and(|it| it.omittable != node)
        }
        Action::SetQuorum { .. } => scenario.restriction.is_some(),
        Action::RestartNode(node, disk) => world.harmed_lanes(node, disk).any(|lane| {
            let action = Action::RestartNode(lane, disk);
            let forgets_proposal = scenario.asks_witnesses && forgets_newest(world, action);
            scenario.spares_lone_member
                && !forgets_proposal
                && (robs_lone_member(world, action)
                    || scenario.witnesses > 1 && forgets_lone_membership(world, action))
        }),
        _ => false,
    };
    let mut after = (!is_ruled_out).then(|| world.clone())?;
    let mut enacted = after.apply(action)?;
    if let Action::Rule { from: witness, to: node, .. } = action
        && let Some(suspects) = suspects_of(node)
    {
        let answer = Action::Report { from: node, to: witness, suspects, pace: Pace::Prompt };
        enacted = enacted.or(after.apply(answer)?);
    }
    is_within(&after, scenario.bounds).then_some((after, enacted))
}

fn is_within(world: &World, bounds: Bounds) -> bool {
    world.witnesses.iter().filter_map(|witness| witness.announcement(NodeId(0))).all(
        |announcement| {
            announcement.term.counter <= bounds.terms.into()
                && announcement.health_check.0 <= bounds.health_checks.into()
                && announcement
                    .proposal
                    .as_ref()
                    .is_none_or(|proposal| proposal.id.epoch <= bounds.proposals.into())
        },
    )
}

/// Whether `action` rolls a node back to a time when the newest configuration had not been proposed to
/// it, and it was not the only member. The witness that decided is then all that can show the loss.
fn forgets_newest(world: &World, action: Action) -> bool {
    let Action::RestartNode(node, NodeDisk::Old) = action else { return false };
    world.node(node).backup().is_some_and(|backup| {
        let mut known = backup.active_config.iter().chain(&backup.accepted);
        known.all(|it| {
            it.id < world.history.newest().id
                && it.members.iter().any(|it| !it.node.shares_disk_with(node))
                && it.members.len() > 1
        })
    })
}

fn robs_lone_member(world: &World, action: Action) -> bool {
    let Action::RestartNode(node, disk @ (NodeDisk::Old | NodeDisk::Empty)) = action else {
        return false;
    };
    let accepted = world.node(node).acceptor().accepted.iter();
    let restored = world.node(node).backup().filter(|_| disk == NodeDisk::Old);
    let restored = restored.into_iter().flat_map(|it| it.active_config.iter().chain(&it.accepted));
    let restored =
        restored.filter(|config| world.history.chain.iter().any(|it| it.id == config.id));
    let mut configs = accepted.chain([world.history.newest()]).chain(restored);
    configs
        .any(|config| config.members.iter().all(|placement| placement.node.shares_disk_with(node)))
}

/// Whether `action` rolls a node back to before a configuration of which it was the only member,
/// while that is known neither to the members that it removed nor to one of the witnesses. That
/// witness is then a second old disk, and nothing can detect the two together.
fn forgets_lone_membership(world: &World, action: Action) -> bool {
    let Action::RestartNode(node, NodeDisk::Old) = action else { return false };
    let Some(backup) = world.node(node).backup() else { return false };
    let newest_known = backup.active_config.iter().chain(&backup.accepted).map(|it| it.id).max();
    world.history.chain.windows(2).any(|pair| {
        let (base, lone) = (&pair[0], &pair[1]);
        let is_older = |known: Option<&Config>| known.is_none_or(|known| known.id < lone.id);
        let mut removed =
            base.members.iter().filter(|placement| !placement.node.shares_disk_with(node));
        Some(lone.id) > newest_known
            && lone.members.iter().all(|placement| placement.node.shares_disk_with(node))
            && removed.all(|it| is_older(world.node(it.node).acceptor().active_config.as_ref()))
            && world.witnesses.iter().any(|witness| is_older(witness.proposer.active_config()))
    })
}

/// The states after the start, up to `end`.
fn path(visited: &Visited, end: usize) -> Vec<usize> {
    let parent = |state: &usize| Some(visited[*state].0 as usize);
    let ancestry = std::iter::successors(Some(end), parent).take_while(|state| *state > 0);
    ancestry.collect::<Vec<_>>().into_iter().rev().collect()
}

fn trace(visited: &Visited, actions: &[Action], end: usize) -> String {
    let states = path(visited, end).into_iter().filter_map(|it| visited.get_index(it));
    states.map(|(world, (_, action))| trace::show(actions[*action as usize], world)).collect()
}
