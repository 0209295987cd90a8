mod filling;
mod hot_spots;

use std::collections::BTreeSet;
use std::time::Instant;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use twinsite_api::admin::GroupOptions;

use super::moves::{Move, MoveReason};
use super::rank::{PARTNERS_MAX, SCATTER_WIDTH, SharedFailureDomain};
use super::shape::{VolumeTotals, next_shard};
use super::*;

const GIB: u64 = 1 << 30;
const TIB: u64 = 1 << 40;
const RACKS: [&str; 5] = ["r0", "r1", "r2", "r3", "r4"];

struct Cluster {
    infos: Vec<NodeInfo<'static>>,
    groups: Vec<Group>,
    loads: Loads,
}

impl Cluster {
    /// Even ids are in site a.
    fn new(nodes_per_site: u32) -> Cluster {
        let mut cluster =
            Cluster { infos: Vec::new(), groups: Vec::new(), loads: Loads::default() };
        cluster.add_nodes(nodes_per_site);
        cluster
    }

    fn add_nodes(&mut self, per_site: u32) {
        let first = self.infos.len() as u32;
        self.infos.extend((first..first + 2 * per_site).map(|id| NodeInfo {
            node: NodeId(id.into()),
            site: Site::BOTH[id as usize % 2],
            rack: Some(RACKS[id as usize / 2 % RACKS.len()]),
            host: None,
            lanes: 1,
            capacity_bytes: 100 * TIB,
            free_bytes: 50 * TIB,
            used_bytes: 0,
            short_of_room: false,
            encrypts: false,
            unreached: false,
            open: true,
        }));
    }

    fn placer(&self) -> Placer {
        let mut placer = Placer::new(self.infos.clone(), self.loads.clone());
        self.groups.iter().for_each(|group| placer.count(group, |_| false));
        placer
    }

    /// Takes the sizes of each group's volumes.
    fn import(&mut self, copies_per_site: u8, groups: Vec<Vec<u64>>) {
        let mut placer = self.placer();
        for sizes in groups {
            let totals = sizes.iter().copied().fold(VolumeTotals::default(), VolumeTotals::with);
            let shards = totals.bundles(copies_per_site, self.infos.len() / 2);
            let indices = (0..shards).map(ShardIndex);
            let placements = placer.place(indices, copies_per_site, totals.weight_per(shards), &[]);
            let options = GroupOptions { copies_per_site, shards, ..GroupOptions::default() };
            let mut group = Group::new("g".parse().unwrap(), Site::A, options, placements);
            for size in sizes {
                group.add_volume("v".parse().unwrap(), next_shard(&group), size);
            }
            self.groups.push(group);
        }
    }

    /// Plans one round, and has it carried out.
    fn round(&mut self, reason: MoveReason, picks: impl Fn(Placement) -> bool) -> Vec<Move> {
        let (mut placer, mut moves) = (self.placer(), Vec::new());
        let groups = self.groups.iter().enumerate();
        let placements =
            groups.flat_map(|(index, group)| group.placements.iter().map(move |it| (*it, index)));
        let mut placements: Vec<_> =
            placements.filter(|(placement, _)| picks(*placement)).collect();
        placements.sort_by_key(|(placement, _)| placement.node);
        for (placement, index) in placements {
            let Some(step) = placer.relocate(&self.groups[index], placement, reason, 0, &[]) else {
                continue;
            };
            self.groups[index].replace_placement(placement, step.to);
            moves.push(step);
        }
        moves
    }

    /// Returns how many placements moved.
    fn rebalance(&mut self) -> usize {
        let rounds = (0..100).map(|_| self.round(MoveReason::Balance, |_| true).len());
        let moves: Vec<_> = rounds.take_while(|moves| *moves > 0).collect();
        assert!(moves.len() < 100, "rebalancing does not end");
        moves.into_iter().sum()
    }

    fn copies_on(&self, node: u32) -> usize {
        self.groups.iter().filter(|group| group.wants(NodeId(node.into()))).count()
    }

    /// The lowest and highest load as shares of the mean, and the most partners.
    fn extremes(&self) -> (f64, f64, usize) {
        let nodes: Vec<_> = self.placer().nodes.into_iter().filter(|it| it.open).collect();
        let loads = || nodes.iter().map(|usage| usage.weight / usage.capacity);
        let mean = loads().sum::<f64>() / nodes.len() as f64;
        let partners = nodes.iter().map(|usage| usage.partners).max().unwrap();
        (loads().fold(mean, f64::min) / mean, loads().fold(mean, f64::max) / mean, partners)
    }

    fn closest(&self) -> SharedFailureDomain {
        let placer = self.placer();
        let mut closest = SharedFailureDomain::Apart;
        for group in &self.groups {
            let nodes: BTreeSet<_> =
                group.placements.iter().map(|placement| placement.node).collect();
            let GroupOptions { copies_per_site, shards, .. } = group.options;
            assert_eq!(nodes.len(), 2 * usize::from(copies_per_site) * usize::from(shards));
            for placement in &group.placements {
                let peers = placer.peers(group, placement.node);
                closest = closest
                    .max(placer.shared_domain(placer.index(placement.node).unwrap(), &peers));
            }
        }
        closest
    }
}

fn alike(groups: usize) -> Vec<Vec<u64>> {
    vec![vec![GIB]; groups]
}

/// 12,000 volumes of about 800 TB. One group has 1,000 of them, and the others up to `most`.
fn full_size(most: usize) -> Vec<Vec<u64>> {
    let mut rng = SmallRng::seed_from_u64(5);
    let (mut groups, mut left) = (vec![vec![56 * GIB; 1000]], 11_000);
    while left > 0 {
        let volumes = rng.random_range(1..=most).min(left);
        groups.push((0..volumes).map(|_| rng.random_range(1..125) * GIB).collect());
        left -= volumes;
    }
    groups[1..].sort_by_key(|sizes| std::cmp::Reverse(sizes.iter().sum::<u64>()));
    groups
}

#[test]
fn load_is_even_and_partners_are_bounded_at_every_size() {
    for (per_site, copies, most) in
        [(5, 2, 1), (50, 2, 1), (500, 2, 1), (500, 1, 1), (50, 2, 8), (500, 2, 8)]
    {
        let (mut cluster, began) = (Cluster::new(per_site), Instant::now());
        cluster.import(copies, full_size(most));
        let (took, (low, high, partners)) = (began.elapsed(), cluster.extremes());
        let figures = format!(
            "{per_site} nodes a site, {copies} copies, {} groups: {took:?}, \
             load {low:.2} to {high:.2}, {partners} partners",
            cluster.groups.len()
        );
        println!("{figures}");
        assert!(partners <= PARTNERS_MAX, "{figures}");
        // With 500 nodes, one shard of the big group is more than twice a node's fair share.
        let shard = shape::Weights::of(&cluster.groups[0]).on(cluster.groups[0].placements[0].node);
        let placer = cluster.placer();
        let mean = placer.sites[0].weight / f64::from(per_site);
        let light = placer.nodes.iter().filter(|it| !cluster.groups[0].wants(it.node));
        assert!(light.map(|it| it.weight).all(|weight| weight < 1.25 * mean), "{figures}");
        assert!(high < (1.05 * shard / mean).max(1.25) && low > 0.7, "{figures}");
        assert_eq!(cluster.closest(), SharedFailureDomain::Apart);
    }
}

#[test]
fn a_lost_node_is_rebuilt_from_many_nodes_onto_many() {
    let mut cluster = Cluster::new(500);
    cluster.import(2, full_size(1));
    let lost = NodeId(600);
    let held: Vec<_> = cluster.groups.iter().filter(|group| group.wants(lost)).collect();
    let beside = held
        .iter()
        .flat_map(|group| &group.placements)
        .filter(|placement| placement.site == Site::A);
    let sources = BTreeSet::from_iter(beside.map(|placement| placement.node)).len() - 1;
    let copies = held.len();

    cluster.infos[600].open = false;
    let moves = cluster.round(MoveReason::Repair, |placement| placement.node == lost);
    let targets = BTreeSet::from_iter(moves.iter().map(|step| step.to)).len();
    println!("{copies} copies, from {sources} nodes to {targets}; {:?}", cluster.extremes());
    assert_eq!((moves.len(), cluster.copies_on(600)), (copies, 0));
    assert!(sources >= SCATTER_WIDTH && targets >= SCATTER_WIDTH, "{sources} to {targets}");
    assert!(cluster.extremes().2 <= PARTNERS_MAX);
    assert_eq!(cluster.closest(), SharedFailureDomain::Apart);
}

#[test]
fn moves_under_way_to_one_node_are_bounded() {
    let mut cluster = Cluster::new(3);
    cluster.import(1, alike(600));
    cluster.infos[0].open = false;
    let moves = cluster.round(MoveReason::Drain, |placement| placement.node == NodeId(0));
    assert_eq!(moves.len(), 2 * INCOMING_MOVES_MAX as usize);
}

#[test]
fn rebalancing_fills_new_nodes_and_then_stops() {
    for (per_site, more) in [(4, 1), (50, 50), (10, 1), (50, 1), (500, 1)] {
        let mut cluster = Cluster::new(per_site);
        cluster.import(2, alike(3000));
        cluster.add_nodes(more);
        let (moved, (low, high, partners)) = (cluster.rebalance(), cluster.extremes());
        let least = (12_000 * more / (per_site + more)) as usize;
        let figures = format!(
            "{per_site} + {more}: {moved} moves for {least}, load {low:.2} to {high:.2}, \
             {partners} partners"
        );
        println!("{figures}");
        assert!(low > 0.9 && high < 1.15 && moved < 4 * least, "{figures}");
        assert!(partners <= PARTNERS_MAX, "{figures}");
        assert_eq!(cluster.closest(), SharedFailureDomain::Apart);
    }
}

#[test]
fn load_follows_capacity_and_spares_a_full_node() {
    let mut cluster = Cluster::new(3);
    cluster.infos[0].capacity_bytes *= 3;
    cluster.infos[4].short_of_room = true;
    cluster.import(1, alike(400));
    assert!(cluster.copies_on(0).abs_diff(300) < 15, "{}", cluster.copies_on(0));
    assert_eq!(cluster.copies_on(4), 0);
}

#[test]
fn copies_share_a_rack_before_a_host_and_part_when_they_can() {
    let mut cluster = Cluster::new(4);
    for (index, info) in cluster.infos.iter_mut().enumerate() {
        (info.rack, info.host) = (Some("only"), Some(["one", "other"][index / 4]));
    }
    cluster.import(2, alike(50));
    assert_eq!(cluster.closest(), SharedFailureDomain::SameRack);
    cluster.add_nodes(2);
    cluster.rebalance();
    assert_eq!(cluster.closest(), SharedFailureDomain::Apart);
}

#[test]
fn no_node_gets_a_second_placement_or_one_where_it_has_a_former_copy() {
    let mut cluster = Cluster::new(3);
    cluster.import(2, alike(1));
    let group = &cluster.groups[0];
    let spare = [0, 2, 4].map(NodeId).into_iter().find(|node| !group.wants(*node)).unwrap();
    let target = |former: &[NodeId]| {
        cluster
            .placer()
            .relocate(group, group.placements[0], MoveReason::Repair, 0, former)
            .map(|it| it.to)
    };
    assert_eq!([target(&[]), target(&[spare])], [Some(spare), None]);
    assert_eq!(Cluster::new(3).placer().place((0..2).map(ShardIndex), 2, 1.0, &[]).len(), 4);
}

#[test]
fn shards_follow_size_and_number_as_far_as_the_nodes_allow() {
    for (volumes, size, copies, nodes, shards) in [
        (0, 0, 1, 9, 1),
        (64, GIB, 1, 9, 1),
        (65, GIB, 1, 9, 2),
        (3, 3 * TIB, 1, 9, 3),
        (1, 60 * TIB, 1, 9, 1),
        (1000, 56 * GIB, 2, 500, 16),
        (1000, 56 * GIB, 2, 10, 4),
        (1000, 56 * GIB, 2, 2, 1),
    ] {
        let totals = (0..volumes).fold(VolumeTotals::default(), |totals, _| totals.with(size));
        assert_eq!(totals.bundles(copies, nodes), shards, "{volumes} of {size} on {nodes}");
    }
}

#[test]
fn a_copy_moves_to_the_node_that_has_room_for_its_data() {
    let mut cluster = Cluster::new(3);
    cluster.import(1, alike(1));
    let (group, from) = (cluster.groups[0].clone(), cluster.groups[0].placements[0]);
    for roomy in [0, 2, 4].map(NodeId).into_iter().filter(|node| *node != from.node) {
        for info in &mut cluster.infos {
            info.free_bytes = if info.node == roomy { 50 * TIB } else { 20 * TIB };
        }
        let step = cluster.placer().relocate(&group, from, MoveReason::Repair, 30 * TIB, &[]);
        assert_eq!(step.unwrap().to, roomy);
    }
}
