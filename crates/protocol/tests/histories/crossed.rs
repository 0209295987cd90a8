//! Groups of several shards, under faults that are drawn from a seed. The hold on a crossed group's
//! writes must need more than one fault, and must end with them.

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use twinsite_protocol::node::{NodeInput, Record};
use twinsite_protocol::types::ids::{NodeId, Peer, ShardIndex, Site};
use twinsite_protocol::types::layout::{Layout, Placement};
use twinsite_protocol::types::status::ReplicaState;

use crate::cluster::{Cluster, WITNESS};
use crate::common::layout;

const SEEDS: u64 = 60;

struct Scene {
    seed: u64,
    rng: SmallRng,
    cluster: Cluster,
    layout: Layout,
    /// The nodes that are down, each with whether it has lost its disk.
    down: Vec<(Peer, bool)>,
    has_held_writes: bool,
}

impl Scene {
    fn new(seed: u64) -> Scene {
        let (shards, copies) = [(2, 1), (3, 1), (2, 2)][seed as usize % 3];
        let placement = |node: u64| Placement {
            shard: ShardIndex((node / (2 * copies)) as u16),
            site: Site::BOTH[(node / copies % 2) as usize],
            node: NodeId(node),
        };
        let placements = (0..2 * copies * shards).map(placement).collect();
        let layout = Layout { placements, ..layout() };
        let (rng, cluster) = (SmallRng::seed_from_u64(seed), Cluster::new(&layout, 1));
        let mut scene =
            Scene { seed, rng, cluster, layout, down: Vec::new(), has_held_writes: false };
        scene.cluster.run_for(1000);
        scene.layout = Layout { revision: 2, founded: true, ..scene.layout };
        for node in scene.cluster.all_nodes() {
            scene.cluster.tell(node, NodeInput::Layout(scene.layout.clone().into()));
        }
        scene.heal();
        scene
    }

    fn below(&mut self, bound: usize) -> usize {
        self.rng.next_u32() as usize % bound
    }

    fn run_for(&mut self, millis: usize) {
        for _ in 0..millis.div_ceil(10) {
            self.cluster.run_for(10);
            self.has_held_writes |= self.cluster.newest_config().holds_writes();
        }
    }

    fn site(&self, site: Site) -> Vec<Peer> {
        let there = self.layout.placements.iter().filter(|it| it.site == site);
        there.map(|it| Peer::Node(it.node)).collect()
    }

    fn stop(&mut self, node: Peer, is_wiped: bool) {
        self.cluster.stop(node);
        if self.down.iter().all(|(it, _)| *it != node) {
            self.down.push((node, is_wiped));
        }
    }

    fn start_one(&mut self) {
        let Some((node @ Peer::Node(id), is_wiped)) = self.down.pop() else { return };
        let empty = vec![Record::Layout(id, self.layout.clone().into())];
        self.cluster.restart_on(node, if is_wiped { empty } else { self.cluster.disk(node) });
    }

    fn strike(&mut self, may_wipe: bool) {
        let nodes = self.cluster.all_nodes();
        let [node, other] = [(); 2].map(|()| nodes[self.below(nodes.len())]);
        let site = Site::BOTH[self.below(2)];
        match self.below(8) {
            0 | 1 => self.stop(node, false),
            2 => self.stop(node, may_wipe),
            3 => {
                self.cluster.tell(node, NodeInput::Shutdown);
                self.run_for(200);
                self.stop(node, false);
            }
            4 => self.cluster.cut(&[node], &[other]),
            5 => self.cluster.cut(&[node], &self.site(site)),
            6 => self.cluster.cut(&self.site(site), &self.site(site.other())),
            _ => self.cluster.restart_witness(WITNESS, self.cluster.witness_disk(WITNESS)),
        }
    }

    /// Ends every fault, and waits until every copy serves.
    fn heal(&mut self) {
        let nodes = self.cluster.all_nodes();
        self.cluster.heal(&nodes, &nodes);
        while !self.down.is_empty() {
            self.start_one();
            let pause = self.below(1500);
            self.run_for(pause);
        }
        for _ in 0..100 {
            self.run_for(200);
            let config = self.cluster.newest_config();
            let mut statuses = nodes.iter().map(|node| self.cluster.live_status(*node).unwrap());
            let is_whole = config.members.len() == nodes.len() && !config.holds_writes();
            if is_whole && statuses.all(|it| it.state == ReplicaState::Serving) {
                return;
            }
        }
        panic!("seed {} ends with {:?}", self.seed, self.cluster.newest_config());
    }
}

#[test]
fn one_fault_at_a_time_holds_no_writes() {
    for seed in 0..SEEDS {
        let mut scene = Scene::new(seed);
        for _ in 0..3 {
            scene.strike(true);
            let length = scene.below(4000);
            scene.run_for(length);
            scene.heal();
        }
        assert!(!scene.has_held_writes, "seed {seed}");
    }
}

#[test]
fn the_hold_ends_when_the_faults_do() {
    for seed in 0..SEEDS {
        let mut scene = Scene::new(seed);
        let (a, b) = (scene.site(Site::A), scene.site(Site::B));
        let copies = if a.len() == 4 { 2 } else { 1 };
        for nodes in [&a[..copies], &b[copies..2 * copies]] {
            let is_wiped = scene.below(3) == 0;
            nodes.iter().for_each(|node| scene.stop(*node, is_wiped));
        }
        scene.run_for(2500);
        assert!(scene.has_held_writes, "seed {seed}");
        for _ in 0..scene.below(6) {
            match scene.below(2) {
                0 => scene.strike(false),
                _ => scene.start_one(),
            }
            let pause = scene.below(2000);
            scene.run_for(pause);
        }
        scene.heal();
    }
}
