//! Thin groups that grow unevenly, on disks of unequal sizes.

use super::super::space::{FILLING, Forecast, Holding, Size};
use super::*;

struct Filling {
    cluster: Cluster,
    /// The size of each group, and what it gains in a step.
    sizes: Vec<(u64, u64)>,
    file_system: Option<u64>,
    overhead_percent: u64,
    moved_bytes: u64,
}

impl Filling {
    fn new(seed: u64, groups: usize) -> Filling {
        let (mut cluster, rng) = (Cluster::new(6), &mut SmallRng::seed_from_u64(seed));
        cluster.infos.iter_mut().for_each(|it| it.capacity_bytes = rng.random_range(2..=8) * TIB);
        cluster.import(1, vec![vec![TIB]; groups]);
        let sizes = (0..groups).map(|_| (0, GIB / 20 * rng.random_range(1..8u64).pow(2))).collect();
        Filling { cluster, sizes, file_system: None, overhead_percent: 0, moved_bytes: 0 }
    }

    fn size(&self, group: usize) -> Size {
        let (now, step) = self.sizes[group];
        Size { now, then: now + 10 * step }
    }

    fn forecast(&self, node: NodeId) -> Forecast {
        let here = (0..self.sizes.len()).filter(|it| self.cluster.groups[*it].is_placed_on(node));
        let taken: Size = here.map(|it| self.size(it)).sum();
        let overhead = taken.now / 100 * self.overhead_percent;
        Forecast {
            usable_bytes: self.cluster.infos[node.0 as usize].capacity_bytes - overhead,
            taken,
            file_system: self.file_system,
        }
    }

    fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.cluster.infos.iter().filter(|it| it.site == Site::A).map(|it| it.node)
    }

    /// Carries out one round of moves, and says whether there were any.
    fn relieve(&mut self) -> bool {
        for node in Vec::from_iter(self.nodes()) {
            let (Forecast { usable_bytes, taken, .. }, info) =
                (self.forecast(node), &mut self.cluster.infos[node.0 as usize]);
            (info.used_bytes, info.free_bytes) =
                (taken.now, usable_bytes.saturating_sub(taken.now));
        }
        let mut holdings = Vec::new();
        for node in self.nodes().filter(|it| self.forecast(*it).outlook() > FILLING) {
            for (index, group) in self.cluster.groups.iter().enumerate() {
                let shards =
                    Vec::from_iter(group.placements_on(node).map(|it| (it, self.size(index))));
                holdings.extend((!shards.is_empty()).then_some(Holding {
                    group,
                    shards,
                    former: Vec::new(),
                }));
            }
        }
        let moves = self.cluster.placer().make_room(&holdings, |node| self.forecast(node));
        for (id, steps) in &moves {
            let index = self.cluster.groups.iter().position(|it| it.id == *id).unwrap();
            self.cluster.groups[index].replace_placement(steps[0].from, steps[0].to);
            self.moved_bytes += self.sizes[index].0;
        }
        !moves.is_empty()
    }

    /// The bytes that are used when the first node is full, and the site's room.
    fn grow_until_full(&mut self) -> (u64, u64) {
        let forecasts = |site: &Filling| Vec::from_iter(site.nodes().map(|it| site.forecast(it)));
        while forecasts(self).iter().all(|it| it.taken.now < it.usable_bytes) {
            self.relieve();
            self.sizes.iter_mut().for_each(|(now, step)| *now += *step);
        }
        forecasts(self)
            .iter()
            .fold((0, 0), |sum, it| (sum.0 + it.taken.now, sum.1 + it.usable_bytes))
    }
}

#[test]
fn a_site_fills_evenly_and_copies_less_than_it_holds() {
    for seed in 0..10 {
        let mut site = Filling::new(seed, 40);
        let (used, room) = site.grow_until_full();
        assert!(used > room / 10 * 9, "seed {seed}: {used} of {room}");
        assert!(site.moved_bytes < used, "seed {seed}: {} moved for {used}", site.moved_bytes);
        assert!((0..100).any(|_| !site.relieve()), "seed {seed}: the moves do not end");
    }
}

#[test]
fn nodes_on_one_file_system_give_each_other_nothing() {
    let mut site = Filling { file_system: Some(1), ..Filling::new(0, 40) };
    site.grow_until_full();
    assert_eq!(site.moved_bytes, 0);
}

#[test]
fn a_large_copy_does_not_circle_among_equal_nodes() {
    for step in [0, TIB / 5] {
        let mut site = Filling { overhead_percent: 10, ..Filling::new(0, 1) };
        site.cluster.infos.iter_mut().for_each(|it| it.capacity_bytes = TIB);
        site.sizes = vec![(TIB / 10 * 8, step)];
        assert!(!site.relieve());
    }
}
