//! Replays skewed traffic whose hot spot moves, second by second, against the choice of moves.

use std::time::Duration;

use rand::seq::SliceRandom;

use super::super::load::{HotSpots, Rates, ShardTraffic};
use super::super::relief::Candidate;
use super::*;

const THRESHOLD: u64 = 25_000;
const MB: u64 = 1_000_000;
/// The bytes a second that the replay's moves copy, which is fewer than the manager expects.
const COPY_RATE: u64 = 200 * MB;

struct Replay {
    cluster: Cluster,
    rng: SmallRng,
    second: u64,
    /// For each group, its writes a second, which its shards share equally.
    writes: Vec<f64>,
    /// For each group, the bytes of data in each of its shards.
    used_bytes: Vec<u64>,
    /// Every measurement of a shard is off by up to this fraction.
    noise: f64,
    hot_nodes: HotSpots,
    /// The groups that have a move under way, each with the second at which that ends.
    moving: Vec<(usize, u64)>,
    /// Every move so far, with its group.
    moves: Vec<(usize, Move)>,
}

impl Replay {
    fn new(nodes_per_site: u32, copies: u8, groups: Vec<Vec<u64>>, seed: u64) -> Replay {
        let (mut cluster, count) = (Cluster::new(nodes_per_site), groups.len());
        cluster.import(copies, groups);
        Replay {
            cluster,
            rng: SmallRng::seed_from_u64(seed),
            second: 0,
            writes: vec![0.0; count],
            used_bytes: vec![500 * MB; count],
            noise: 0.1,
            hot_nodes: HotSpots::default(),
            moving: Vec::new(),
            moves: Vec::new(),
        }
    }

    /// 600 groups of 20 volumes.
    fn full_size(nodes_per_site: u32, copies: u8, seed: u64) -> Replay {
        Replay::new(nodes_per_site, copies, vec![vec![67 * GIB; 20]; 600], seed)
    }

    /// Ranks the groups anew. The busiest 1% of 600 make 40% of the `total` writes.
    fn move_hot_spot(&mut self, total: f64) {
        let shares = (0..self.writes.len()).map(|rank| ((rank / 2 + 1) as f64).powf(-1.17));
        let sum: f64 = shares.clone().sum();
        self.writes = shares.map(|share| total * share / sum).collect();
        self.writes.shuffle(&mut self.rng);
    }

    fn measure(&mut self, noise: f64) -> Loads {
        let mut shards = Vec::new();
        for (index, group) in self.cluster.groups.iter().enumerate() {
            for shard in group.shards() {
                let error = self.rng.random_range(1.0 - noise..=1.0 + noise);
                let writes = error * self.writes[index] / f64::from(group.options.shards);
                let (reads, mut sites) = (writes / 4.0, [Rates::default(); 2]);
                sites[index % 2] = Rates {
                    writes,
                    written_bytes: writes * 4096.0,
                    reads,
                    read_bytes: reads * 4096.0,
                };
                let traffic = ShardTraffic { sites, used_bytes: self.used_bytes[index] };
                shards.push(((group.id, shard), traffic));
            }
        }
        let groups: HashMap<_, _> = self.cluster.groups.iter().map(|it| (it.id, it)).collect();
        let nodes = self.cluster.infos.iter().filter(|it| it.open).map(|it| (it.node, it.site));
        Loads::new(shards.into_iter().collect(), |id| &groups[&id].placements, nodes, THRESHOLD)
    }

    /// Returns how many moves began.
    fn run(&mut self, seconds: u64) -> usize {
        let before = self.moves.len();
        (0..seconds).for_each(|_| self.step());
        self.moves.len() - before
    }

    fn step(&mut self) {
        self.second += 1;
        let now = Duration::from_secs(self.second);
        for (group, _) in self.moving.extract_if(.., |(_, end)| *end <= self.second) {
            self.cluster.groups[group].vacating.clear();
        }
        self.cluster.loads = self.measure(self.noise);
        self.hot_nodes.update(now, self.cluster.loads.of_nodes());

        let mut placer = Placer::new(self.cluster.infos.clone(), self.cluster.loads.clone());
        let mut candidates = Vec::new();
        for group in &self.cluster.groups {
            let moved = self
                .moves
                .iter()
                .rev()
                .find(|it| group.is_moving() && self.cluster.groups[it.0].id == group.id);
            placer.count(group, |it| moved.is_some_and(|(_, step)| step.to == it.node));
            for &placement in group.placements.iter().filter(|_| !group.is_moving()) {
                let hot_for = self.hot_nodes.hot_for(now, placement.node);
                let candidate = |hot_for| Candidate { group, placement, hot_for, former: vec![] };
                candidates.extend(hot_for.map(candidate));
            }
        }
        for (id, step) in placer.relieve(candidates) {
            let index = self.cluster.groups.iter().position(|group| group.id == id).unwrap();
            let group = &mut self.cluster.groups[index];
            assert!(!group.is_moving(), "a group has one move at a time");
            assert_eq!(Site::BOTH[step.to.0 as usize % 2], step.from.site);
            group.replace_placement(step.from, step.to);
            group.vacating.push(step.from);
            self.moving.push((index, self.second + 2 + self.used_bytes[index] / COPY_RATE));
            self.moves.push((index, step));
        }
    }

    fn highest_load(&mut self) -> f64 {
        let loads = self.measure(0.0);
        self.cluster.infos.iter().filter_map(|it| loads.of_node(it.node)).fold(0.0, f64::max)
    }

    /// The highest load that no placement could avoid: the mean, or that of the hottest copy.
    fn lower_bound(&mut self) -> f64 {
        let (loads, infos) = (self.measure(0.0), &self.cluster.infos);
        let mean =
            infos.iter().filter_map(|it| loads.of_node(it.node)).sum::<f64>() / infos.len() as f64;
        let copies = self.cluster.groups.iter().flat_map(|group| {
            group.placements.iter().map(|it| loads.of_copy(group, it.node).load_at(it.site))
        });
        copies.fold(mean, f64::max)
    }

    /// Whether a copy has returned to a node that it had left, since move number `since`.
    fn has_undone_a_move(&self, since: usize) -> bool {
        let moves = &self.moves[since..];
        moves.iter().enumerate().any(|(at, (group, step))| {
            moves[..at]
                .iter()
                .any(|(other, earlier)| other == group && earlier.from.node == step.to)
        })
    }

    fn place_copy(&mut self, group: usize, node: u32) {
        let group = &mut self.cluster.groups[group];
        let site = Site::BOTH[node as usize % 2];
        let old = *group.placements.iter().find(|placement| placement.site == site).unwrap();
        group.replace_placement(old, NodeId(node.into()));
    }

    /// Three nodes a site, of which node 0 holds every group's copy at site a.
    fn crowded(writes: &[f64]) -> Replay {
        let mut replay = Replay::new(3, 1, alike(writes.len()), 1);
        for group in 0..writes.len() {
            replay.place_copy(group, 0);
        }
        replay.cluster.infos.iter_mut().for_each(|info| info.open = info.site == Site::A);
        replay.writes = writes.to_vec();
        replay
    }

    fn moved_groups(&self) -> Vec<usize> {
        self.moves.iter().map(|(group, _)| *group).collect()
    }
}

#[test]
fn a_moving_hot_spot_is_relieved_within_a_minute_by_few_moves_and_then_nothing_moves() {
    for (nodes, copies) in [(12, 1), (24, 1), (24, 2)] {
        let (mut before, mut after, mut counts) = (Vec::new(), Vec::new(), Vec::new());
        let mut replay = Replay::full_size(nodes, copies, u64::from(nodes));
        for _ in 0..6 {
            replay.move_hot_spot(400_000.0);
            let (first, bound) = (replay.moves.len(), replay.lower_bound());
            before.push(replay.highest_load() / bound);
            let early = replay.run(60);
            after.push(replay.highest_load() / bound);
            counts.push((early, replay.run(60), replay.run(120)));
            assert!(!replay.has_undone_a_move(first));
        }
        let figures = format!(
            "{nodes} nodes, {copies} copies: highest load {before:.2?} times the least possible, \
             then {after:.2?}; moves in the first minute, the second and the next two: {counts:?}"
        );
        println!("{figures}");
        assert!(before.iter().any(|ratio| *ratio > 1.5), "{figures}");
        assert!(after.iter().all(|ratio| *ratio < 1.35), "{figures}");
        let copies_in_all = 1200 * usize::from(copies);
        assert!(counts.iter().all(|(early, ..)| *early < copies_in_all / 15), "{figures}");
        // A node just below the limit may still become hot once, through an error of measurement.
        assert!(counts.iter().all(|(early, _, late)| late * 10 <= *early), "{figures}");
        assert_eq!(replay.cluster.closest(), SharedFailureDomain::Apart);
        assert!(replay.cluster.extremes().2 <= PARTNERS_MAX);
    }
}

#[test]
fn under_steady_traffic_the_moves_end_for_good() {
    for seed in 0..10 {
        let mut replay = Replay::full_size(12, 1, seed);
        replay.noise = 0.0;
        replay.move_hot_spot(400_000.0);
        assert!(replay.run(60) > 0);
        assert_eq!(replay.run(60), 0, "seed {seed}");
    }
}

#[test]
fn a_group_with_a_third_of_all_writes_is_spread_by_its_size_alone() {
    for (nodes, copies) in [(12, 1), (24, 2)] {
        let groups = [vec![vec![56 * GIB; 1000]], vec![vec![67 * GIB; 20]; 550]].concat();
        let mut replay = Replay::new(nodes, copies, groups, 3);
        replay.move_hot_spot(267_000.0);
        replay.writes[0] = 133_000.0;
        replay.run(60);
        let (highest, bound) = (replay.highest_load(), replay.lower_bound());
        println!("{nodes} nodes: {highest:.0} against {bound:.0}, {} moves", replay.moves.len());
        assert!(highest < 60_000.0, "{highest} with {nodes} nodes");
    }
}

#[test]
fn nothing_moves_for_light_load_however_uneven_or_for_a_short_burst() {
    assert_eq!(Replay::crowded(&[4000.0; 5]).run(300), 0);

    let mut replay = Replay::crowded(&[0.0; 5]);
    for _ in 0..10 {
        replay.writes.fill(15_000.0);
        replay.run(8);
        replay.writes.fill(1000.0);
        replay.run(2);
    }
    assert_eq!(replay.moves.len(), 0);
}

#[test]
fn small_warm_shards_leave_and_the_hot_one_and_the_cold_ones_stay() {
    let mut replay = Replay::crowded(&[40_000.0, 5000.0, 5000.0, 100.0, 0.0]);
    replay.used_bytes[1] = 1500 * MB;
    replay.run(300);
    assert_eq!(replay.moved_groups(), [2, 1]);
}

#[test]
fn a_large_shard_moves_only_once_its_node_has_been_hot_for_as_long_as_the_move_takes() {
    let mut replay = Replay::crowded(&[15_000.0, 15_000.0]);
    replay.used_bytes.fill(100_000 * MB);
    assert_eq!([replay.run(200), replay.run(500)], [0, 1]);
}

#[test]
fn a_node_has_one_move_at_a_time_unless_that_one_has_lost_its_destination() {
    let mut replay = Replay::crowded(&[15_000.0; 4]);
    replay.used_bytes.fill(10_000 * MB);
    assert_eq!(replay.run(60), 1);
    let destination = replay.moves[0].1.to;
    replay.cluster.infos[destination.0 as usize].open = false;
    assert_eq!(replay.run(1), 1);
}

#[test]
fn no_copy_moves_to_a_node_that_lacks_room() {
    let mut replay = Replay::crowded(&[15_000.0, 15_000.0]);
    replay.cluster.infos[2].short_of_room = true;
    replay.cluster.infos[4].free_bytes = 600 * MB;
    assert_eq!(replay.run(60), 0);
    replay.cluster.infos[4].free_bytes = TIB;
    assert_eq!(replay.run(60), 1);
}

#[test]
fn new_groups_and_rebalancing_keep_off_a_hot_node() {
    let mut replay = Replay::new(3, 1, alike(30), 1);
    (0..30).for_each(|group| replay.place_copy(group, if group == 0 { 0 } else { 2 }));
    replay.writes[0] = 40_000.0;
    replay.cluster.loads = replay.measure(0.0);
    replay.cluster.import(1, alike(10));
    assert!(replay.cluster.rebalance() > 0);
    assert_eq!(replay.cluster.copies_on(0), 1);
}

#[test]
fn the_old_groups_of_an_upgraded_node_spread_over_its_lanes_and_then_stay() {
    let mut replay = Replay::new(1, 1, alike(150), 1);
    replay.cluster.infos.iter_mut().for_each(|info| info.lanes = 4);
    replay.move_hot_spot(100_000.0);
    let (mut hot_lanes, mut moves) = (HotSpots::default(), Vec::new());
    for second in 0..300 {
        let now = Duration::from_secs(second);
        replay.cluster.loads = replay.measure(0.0);
        hot_lanes.update(now, replay.cluster.loads.of_lanes(|_| 4));
        let copies = replay
            .cluster
            .groups
            .iter()
            .flat_map(|it| it.first_placements().map(move |at| (it, at)));
        let candidates = Vec::from_iter(copies.filter_map(|(group, placement)| {
            let hot_for = hot_lanes.hot_for(now, placement.node)?;
            Some(Candidate { group, placement, hot_for, former: vec![] })
        }));
        let Some((id, steps)) = replay.cluster.placer().relieve_a_lane(&candidates) else {
            continue;
        };
        let group = replay.cluster.groups.iter_mut().find(|group| group.id == id).unwrap();
        steps.iter().for_each(|step| group.replace_placement(step.from, step.to));
        assert_eq!(group.placements[0].node.lane(), group.placements[1].node.lane());
        moves.push(second);
    }
    let loads = replay.measure(0.0);
    let share =
        |lane| loads.of_lane(NodeId::new(0, Lane(lane))) / loads.of_node(NodeId(0)).unwrap();
    let shares = [0, 1, 2, 3].map(share);
    let figures = format!("{} moves, until second {:?}; {shares:.2?}", moves.len(), moves.last());
    println!("{figures}");
    assert!(shares.iter().all(|share| *share < 0.4) && moves.last() < Some(&100), "{figures}");
}

/// Thins out an idle node's first lane, and returns the size of each batch and the shards on each lane.
fn thinned_out(groups: usize, bytes_each: u64) -> (Vec<usize>, [usize; 4]) {
    let Replay { mut cluster, .. } = Replay::new(1, 1, alike(groups), 1);
    for info in &mut cluster.infos {
        (info.lanes, info.free_bytes, info.capacity_bytes) = (4, 1000 * GIB, 4000 * GIB);
    }
    cluster.groups.iter_mut().zip(0..).for_each(|(group, id)| group.id.0 = id);
    let mut batches = Vec::new();
    loop {
        let due =
            crowding::departures(&Vec::from_iter(&cluster.groups), |_| 4, |_| Some(bytes_each));
        let batch = cluster.placer().thin_out(&due);
        if batch.is_empty() {
            let lanes = || cluster.groups.iter().map(|group| group.placements[1].node.lane().0);
            return (batches, [0, 1, 2, 3].map(|lane| lanes().filter(|it| *it == lane).count()));
        }
        batches.push(batch.len());
        for (id, steps) in batch {
            let group = &mut cluster.groups[id.0 as usize];
            steps.iter().for_each(|step| group.replace_placement(step.from, step.to));
        }
    }
}

#[test]
fn idle_groups_leave_a_crowded_lane_in_batches_as_far_as_the_node_has_room() {
    assert_eq!(thinned_out(60, MB), (vec![16, 16, 8], [20, 14, 13, 13]));
    assert_eq!(thinned_out(60, 100 * GIB).0, [1; 40]);
    assert_eq!(thinned_out(60, 300 * GIB).1, [60, 0, 0, 0]);
    assert_eq!(thinned_out(7, MB).1, [7, 0, 0, 0]);
}
