//! Seeded random walks, for bounds that no search could exhaust.
//!
//! A fork among four nodes takes some fifty particular steps, which a uniform walk would never take.
//! So the walks are short, and each starts from a state that an earlier one reached. A state is kept
//! for that only if it is the first with its [`outline`], and rare kinds of state are chosen as often
//! as common ones.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::mem::discriminant;
use std::ops::Range;

use indexmap::IndexMap;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rustc_hash::{FxBuildHasher, FxHashSet};
use twinsite_protocol::membership::Acceptor;
use twinsite_protocol::types::config::{Config, Term};
use twinsite_protocol::types::ids::{NodeId, WitnessId};
use twinsite_protocol::types::layout::Placement;

use crate::action::{self, Action, Pace, Sequel};
use crate::check::{self, Violation};
use crate::node::{Node, NodeDisk, PAST_MAX};
use crate::scenario::{Budget, Scenario, slot};
use crate::script::Script;
use crate::search::{Findings, step};
use crate::shared::Shared;
use crate::witness::{Link, Wait};
use crate::world::World;
use crate::{shared, trace};

/// Overrides the seeds, as in `MODEL_SEEDS=100..200`.
const SEEDS: &str = "MODEL_SEEDS";

/// Each seed starts afresh and takes this many steps, which bounds the memory.
const STEPS: usize = 200_000;

/// A state that walks may start from.
struct Origin {
    world: World,
    /// The index of the origin that it was reached from, and the actions that led from there.
    parent: usize,
    actions: Vec<Action>,
}

type Groups<T> = IndexMap<u64, T, FxBuildHasher>;

struct Walker<'a> {
    scenario: &'a Scenario,
    rng: SmallRng,
    /// Every action, grouped by kind.
    actions: Vec<Vec<Action>>,
    origins: Vec<Origin>,
    outlines: FxHashSet<u64>,
    /// The indices of the origins, grouped by [`stage`] and then by [`outline`] up to symmetry.
    stages: Groups<Groups<Vec<usize>>>,
}

/// In the findings, `states` counts the outlines of each seed, and `depth` is the longest history.
pub(crate) fn explore(scenario: Scenario, seeds: Range<u64>) -> Findings {
    let seeds = std::env::var(SEEDS).map_or(seeds, |seeds| {
        let (first, end) = seeds.split_once("..").expect("seeds are written first..end");
        first.parse().expect("a seed is a number")..end.parse().expect("a seed is a number")
    });
    scenario.run(|| {
        shared::stop_interning();
        let mut findings = Findings::default();
        for seed in seeds {
            if let Some((violation, actions)) = Walker::new(&scenario, seed).run(&mut findings) {
                let mut world = start(&scenario);
                let show = |action| {
                    world.apply(action).expect("the action was possible before");
                    trace::show(action, &world)
                };
                let trace: String =
                    shorten(&scenario, violation, actions).into_iter().map(show).collect();
                findings.violation = Some((violation, format!("{trace}(seed {seed})")));
                break;
            }
        }
        findings
    })
}

impl Walker<'_> {
    fn new(scenario: &Scenario, seed: u64) -> Walker<'_> {
        let mut actions = IndexMap::<_, Vec<_>>::new();
        for action in
            action::all(scenario).into_iter().filter(|it| !matches!(it, Action::BackUp(_)))
        {
            actions.entry(discriminant(&action)).or_default().push(action);
        }
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut world = start(scenario);
        // Each seed does without some kinds of fault, which would otherwise drown the rest.
        let Budget { seals, delays, cuts, reboots, restarts, .. } = &mut world.budget;
        for allowance in [seals, delays, cuts, reboots, restarts] {
            *allowance = *pick(&mut rng, &[0, 0, 1.min(*allowance), *allowance]);
        }
        Walker {
            scenario,
            rng,
            actions: actions.into_values().collect(),
            outlines: FxHashSet::default(),
            stages: Groups::from_iter([(stage(&world), Groups::from_iter([(0, vec![0])]))]),
            origins: vec![Origin { world, parent: 0, actions: Vec::new() }],
        }
    }

    fn run(mut self, findings: &mut Findings) -> Option<(Violation, Vec<Action>)> {
        let mut steps = 0;
        while steps < STEPS {
            let stage = &self.stages[below(&mut self.rng, self.stages.len())];
            // Those that were found first are the simplest, so they are chosen most often.
            let alike = &stage[((stage.len() + 1) as f64).powf(self.rng.random()) as usize - 1];
            let mut origin = *pick(&mut self.rng, alike);
            let (mut world, mut taken) = (self.origins[origin].world.clone(), Vec::new());
            for _ in 0..self.rng.random_range(1..=6) {
                for action in self.plan(&world).concat() {
                    let changed = step(&world, action, self.scenario).filter(|it| it.0 != world);
                    let Some((after, enacted)) = changed else { continue };
                    findings.landmarks.extend(check::landmarks(&world, action, &after, enacted));
                    (world, steps) = (after, steps + 1);
                    taken.push(action);
                    if let Some(violation) = check::violation(&world, self.scenario) {
                        return Some((violation, [self.path(origin), taken].concat()));
                    }
                    origin = self.keep_if_new(&world, origin, &mut taken);
                }
            }
        }
        findings.depth = findings.depth.max(self.path(self.origins.len() - 1).len());
        findings.states += self.origins.len();
        None
    }

    /// Returns the origin that the walk now goes on from.
    fn keep_if_new(&mut self, world: &World, parent: usize, taken: &mut Vec<Action>) -> usize {
        let (outline, symmetric) = outline(world);
        if !self.outlines.insert(outline) {
            return parent;
        }
        let (index, actions) = (self.origins.len(), std::mem::take(taken));
        self.origins.push(Origin { world: world.clone(), parent, actions });
        self.stages.entry(stage(world)).or_default().entry(symmetric).or_default().push(index);
        index
    }

    /// The next move, in rounds of actions.
    fn plan(&mut self, world: &World) -> Vec<Vec<Action>> {
        let placements = self.scenario.placements();
        let newest = Some(world.history.newest());
        let is_behind = |placement: &Placement| {
            world.node(placement.node).acceptor().active_config.as_ref() != newest
        };
        let (mut behind, informed): (Vec<_>, Vec<_>) =
            placements.iter().partition(|it| is_behind(it));
        let victim = *pick(&mut self.rng, &placements);
        match below(&mut self.rng, 14) {
            9 => {
                let all = placements.iter().map(|it| Action::SetAside(it.node));
                vec![all.chain([Action::Write { omits: None }]).collect()]
            }
            0 | 1 => self.conversation(placements, true),
            2 if !informed.is_empty() => self.conversation(informed, true),
            // The nodes that lack the newest configuration try to go on without the others.
            3 if !behind.is_empty() => self.conversation(behind, false),
            4 if world.budget.rollbacks > 0 && !behind.contains(&victim) => {
                behind.push(victim);
                [vec![self.rollback(victim.node)], self.conversation(behind, false)].concat()
            }
            6 => vec![vec![Action::SetQuorum { may_omit: true }]],
            7 => self.without_witness(&placements),
            8 if world.budget.rollbacks > 0 => {
                [vec![self.rollback(victim.node)], self.without_witness(&placements)].concat()
            }
            5 if world.budget.rollbacks > 0 => vec![self.rollback(victim.node)],
            _ => {
                let kind = pick(&mut self.rng, &self.actions);
                vec![vec![*pick(&mut self.rng, kind)]]
            }
        }
    }

    /// All the nodes but one try to go on by themselves, and may then let that one catch up.
    fn without_witness(&mut self, placements: &[Placement]) -> Vec<Vec<Action>> {
        let omitted = pick(&mut self.rng, placements).node;
        let nodes =
            || placements.iter().map(|placement| placement.node).filter(|node| *node != omitted);
        let mut round = Vec::new();
        for to in nodes() {
            round
                .extend(nodes().filter(|it| *it != to).map(|from| Action::PeerStatus { from, to }));
            let level = Action::OpenView { with: to, resigns: false };
            round.extend([Action::Confirm(to), level, Action::Trust(to)]);
        }
        round.push(Action::Write { omits: Some(omitted) });
        round.extend(self.rng.random_bool(0.2).then_some(Action::Readmit(omitted)));
        vec![round; 3]
    }

    /// The node restarts on the oldest disk that it has, up to a random age.
    fn rollback(&mut self, node: NodeId) -> Vec<Action> {
        let ages = (0..=self.rng.random_range(0..PAST_MAX)).rev();
        let restart = Action::RestartNode(node, NodeDisk::Old);
        ages.flat_map(|age| [Action::Recall(node, age), restart]).collect()
    }

    /// The nodes work with one witness and with one another. If the conversation `is_faulty`, some
    /// may be absent, one's reports may stop, and it may break off at any point.
    fn conversation(
        &mut self,
        mut placements: Vec<Placement>,
        is_faulty: bool,
    ) -> Vec<Vec<Action>> {
        let rng = &mut self.rng;
        let witness = WitnessId(rng.random_range(0..self.scenario.witnesses));
        while placements.len() > 1 && rng.random_bool(if is_faulty { 0.5 } else { 0.2 }) {
            placements.swap_remove(below(rng, placements.len()));
        }
        let others = !placements.iter().map(|placement| 1 << slot(placement.node)).sum::<u8>();
        let suspects = if is_faulty && rng.random_bool(0.3) { 0 } else { others };
        let meets = !is_faulty || rng.random();
        let mute = (is_faulty && rng.random_bool(0.3)).then(|| pick(rng, &placements).node);
        let muted_from = below(rng, 6);
        let mut rounds = Vec::new();
        for round in 0..8 {
            let mut actions = Vec::new();
            placements.shuffle(rng);
            for placement in &placements {
                let (node, peer) = (placement.node, pick(rng, &placements));
                let sequels = [Sequel::Nothing, Sequel::Accept, Sequel::Seal(peer.node)];
                actions.extend(sequels.map(|then| Action::Rule { from: witness, to: node, then }));
                if meets && peer != placement {
                    actions.push(Action::PeerStatus { from: peer.node, to: node });
                }
                if self.scenario.asks_witnesses && rng.random_bool(0.2) {
                    actions.push(Action::Ask { from: node, to: WitnessId(1 - witness.0) });
                }
                if mute != Some(node) || round < muted_from {
                    let pace = Pace::Prompt;
                    actions.push(Action::Report { from: node, to: witness, suspects, pace });
                }
            }
            if rng.random() {
                actions.push(Action::Step(witness, Wait::TooLong));
            }
            actions.push(Action::Write { omits: None });
            rounds.push(actions);
        }
        if is_faulty && self.scenario.witnesses > 1 && rng.random_bool(0.3) {
            let lost = pick(rng, &self.scenario.placements()).node;
            rounds[below(rng, 4)].push(Action::Disconnect(witness, lost));
        }
        if is_faulty && rng.random() {
            rounds.truncate(rng.random_range(1..=6));
            rounds.last_mut().into_iter().for_each(|last| last.truncate(below(rng, last.len())));
        }
        rounds
    }

    fn path(&self, end: usize) -> Vec<Action> {
        let parent = |index: &usize| (*index > 0).then(|| self.origins[*index].parent);
        let ancestry: Vec<_> = std::iter::successors(Some(end), parent).collect();
        ancestry.into_iter().rev().flat_map(|index| &self.origins[index].actions).copied().collect()
    }
}

fn start(scenario: &Scenario) -> World {
    let mut world = Script::start(scenario).world;
    if world.budget.rollbacks > 0 {
        world.keep_past_disks();
    }
    world
}

fn below(rng: &mut SmallRng, bound: usize) -> usize {
    rng.random_range(0..bound)
}

fn pick<'a, T>(rng: &mut SmallRng, items: &'a [T]) -> &'a T {
    &items[below(rng, items.len())]
}

/// Leaves actions out for as long as the rest still lead to the violation.
fn shorten(scenario: &Scenario, violation: Violation, mut actions: Vec<Action>) -> Vec<Action> {
    let start = start(scenario);
    let replay = |actions: &[Action]| {
        let (mut world, mut taken) = (start.clone(), Vec::new());
        for action in actions {
            let Some((after, _)) = step(&world, *action, scenario) else { continue };
            world = after;
            taken.push(*action);
            if let Some(found) = check::violation(&world, scenario) {
                return (found == violation).then_some(taken);
            }
        }
        None
    };
    for width in [32, 8, 3, 2, 1, 4, 2, 1, 1] {
        for first in (0..actions.len()).rev() {
            let Some(rest) = actions.get(first + width..) else { continue };
            actions = replay(&[&actions[..first], rest].concat()).unwrap_or(actions);
        }
    }
    actions
}

fn size(config: &Config) -> usize {
    config.members.len()
}

/// What sort of thing has happened so far, whichever nodes it happened to.
fn stage(world: &World) -> u64 {
    let deciding = world
        .witnesses
        .iter()
        .filter(|it| it.proposer.decides())
        .map(|it| it.proposer.active_config() == Some(world.history.newest()));
    let mut deciding: Vec<_> = deciding.collect();
    deciding.sort();
    deciding.dedup();
    let may_omit = world.nodes().any(|node| node.may_be_omitted());
    let disks = (world.budget.rollbacks, world.budget.wipes, world.budget.amnesias);
    let newest = size(world.history.newest());
    FxBuildHasher.hash_one((newest, world.history.forked, deciding, disks, may_omit))
}

/// Hashes the state without its counters, and without what the witnesses have been told. The second
/// hash is also the same whichever node is in which position.
fn outline(world: &World) -> (u64, u64) {
    let highest = world.nodes().filter_map(|node| node.acceptor().promised).max();
    let term = |term: Term| Some(term) >= highest;
    let node = |node: &Shared<Node>| {
        let disk = |it: &Acceptor| {
            let configs = [&it.active_config, &it.accepted].map(|config| config.as_ref().map(size));
            (it.promised.map(term), configs, it.image)
        };
        let run = (
            node.member_state().is_some(),
            node.is_trusted(),
            node.may_be_omitted(),
            node.has_set_aside(),
        );
        let has_restarted =
            world.witnesses.iter().any(|it| it.links[slot(node.id())] == Link::HalfOpen);
        let disks = (disk(node.acceptor()), node.is_complete());
        FxBuildHasher.hash_one((disks, run, has_restarted))
    };
    let announcements = world.witnesses.iter().filter_map(|it| it.announcement(NodeId(0)));
    let announcements = announcements.map(|it| (term(it.term), it.proposal.as_ref().map(size)));
    let shared = (stage(world), announcements.collect::<BTreeSet<_>>());
    let mut nodes: Vec<_> = world.nodes().map(node).collect();
    let exact = FxBuildHasher.hash_one((&shared, &nodes));
    nodes.sort();
    (exact, FxBuildHasher.hash_one((&shared, &nodes)))
}
