//! Chooses the nodes that hold copies. Nothing here knows of reports, time or the catalog's edits.
//!
//! One ranking serves new shards, repair, draining and rebalancing: see [`Rank`]. A node's
//! *partners* are those that it shares a shard with. Connections, leases and batches are all per
//! partner, so few are cheap; but a lost node is rebuilt from its partners, so several are quick.

pub(crate) mod moves;
mod rank;
pub(crate) mod shape;
#[cfg(test)]
mod tests;

use std::collections::HashMap;

use twinsite_protocol::types::ids::{NodeId, ShardIndex, Site};
use twinsite_protocol::types::layout::Placement;

use self::moves::Motive;
use self::rank::Rank;
use crate::catalog::Group;

/// A node may carry this many times its site's mean load, to stay with its partners.
const SLACK: f64 = 1.08;
/// What may be on its way to one node. The first move is allowed whatever it weighs.
const ARRIVALS_MAX: u32 = 32;
const ARRIVING_WEIGHT_MAX: f64 = (4u64 << 40) as f64;

/// What placement knows of a node.
#[derive(Clone, Debug)]
pub(crate) struct Offer<'a> {
    pub node: NodeId,
    pub site: Site,
    pub rack: Option<&'a str>,
    pub host: Option<&'a str>,
    pub capacity_bytes: u64,
    pub short_of_room: bool,
    /// Whether it may be given placements.
    pub open: bool,
}

/// The nodes, and what they have been given.
pub(crate) struct Placer {
    /// In order of id. Elsewhere a `usize` is an index into this.
    tallies: Vec<Tally>,
    /// How many shards each pair of nodes shares, row by row.
    shared: Vec<u32>,
    sites: [OpenNodes; 2],
}

struct Tally {
    node: NodeId,
    site: Site,
    rack: Option<usize>,
    host: Option<usize>,
    capacity: f64,
    short_of_room: bool,
    open: bool,
    weight: f64,
    partners: usize,
    arrivals: u32,
    arriving_weight: f64,
}

#[derive(Default)]
struct OpenNodes {
    all: Vec<usize>,
    capacity: f64,
    weight: f64,
}

/// A placement that needs a node.
struct Vacancy<'a> {
    site: Site,
    weight: f64,
    /// The shard's other placements.
    mates: &'a [usize],
    copies_per_site: u8,
    /// None in a new shard, to which no data has to be copied.
    motive: Option<Motive>,
}

impl Placer {
    pub(crate) fn new(mut offers: Vec<Offer>) -> Placer {
        offers.sort_by_key(|offer| offer.node);
        let mut labels = HashMap::new();
        let mut number = |label| {
            let next = labels.len();
            *labels.entry(label).or_insert(next)
        };
        let mut placer = Placer {
            tallies: Vec::new(),
            shared: vec![0; offers.len() * offers.len()],
            sites: Default::default(),
        };
        for (index, offer) in offers.into_iter().enumerate() {
            let capacity = offer.capacity_bytes.max(1) as f64;
            if offer.open {
                placer.sites[offer.site.index()].all.push(index);
                placer.sites[offer.site.index()].capacity += capacity;
            }
            placer.tallies.push(Tally {
                node: offer.node,
                site: offer.site,
                rack: offer.rack.map(&mut number),
                host: offer.host.map(&mut number),
                capacity,
                short_of_room: offer.short_of_room,
                open: offer.open,
                weight: 0.0,
                partners: 0,
                arrivals: 0,
                arriving_weight: 0.0,
            });
        }
        placer
    }

    /// Takes note of a group that has its placements. `is_arriving` picks those still to be filled.
    pub(crate) fn count(&mut self, group: &Group, is_arriving: impl Fn(Placement) -> bool) {
        let weights = shape::weights(group);
        for (index, placement) in group.placements.iter().enumerate() {
            let Some(node) = self.index(placement.node) else { continue };
            let weight = weights[usize::from(placement.shard.0)];
            self.placement(node, &self.mates_among(&group.placements[..index], *placement), weight);
            if is_arriving(*placement) {
                self.expect(node, weight);
            }
        }
    }

    /// Placements new shards, each expected to weigh `weight`, on nodes that are not `taken`.
    /// Stops at the first for which a site has too few nodes.
    pub(crate) fn place(
        &mut self,
        shards: impl Iterator<Item = ShardIndex>,
        copies_per_site: u8,
        weight: f64,
        taken: &[NodeId],
    ) -> Vec<Placement> {
        let mut taken: Vec<_> = taken.iter().filter_map(|node| self.index(*node)).collect();
        let mut placements = Vec::new();
        for shard in shards {
            let Some(team) = self.choose_team(copies_per_site, weight, &taken) else { break };
            for (index, &node) in team.iter().enumerate() {
                self.placement(node, &team[..index], weight);
                let Tally { node, site, .. } = self.tallies[node];
                placements.push(Placement { shard, site, node });
            }
            taken.extend(team);
        }
        placements.sort();
        placements
    }

    fn choose_team(&self, copies_per_site: u8, weight: f64, taken: &[usize]) -> Option<Vec<usize>> {
        let mut team = Vec::new();
        for site in (0..copies_per_site).flat_map(|_| Site::BOTH) {
            let vacancy = Vacancy { site, weight, mates: &team, copies_per_site, motive: None };
            team.push(self.choose(&vacancy, taken)?.0);
        }
        Some(team)
    }

    fn choose(&self, vacancy: &Vacancy, taken: &[usize]) -> Option<(usize, Rank)> {
        let open = self.sites[vacancy.site.index()].all.iter().copied();
        open.filter(|node| !taken.contains(node) && !vacancy.mates.contains(node))
            .map(|node| (node, self.rank(node, vacancy)))
            .reduce(|best, next| if next.1 < best.1 { next } else { best })
    }

    /// Its load, as a multiple of its site's mean.
    fn share(&self, node: usize) -> f64 {
        let tally = &self.tallies[node];
        let site = &self.sites[tally.site.index()];
        tally.weight * site.capacity / (site.weight.max(1.0) * tally.capacity)
    }

    fn is_overloaded(&self, node: usize) -> bool {
        self.share(node) > SLACK
    }

    fn is_idle(&self, node: usize) -> bool {
        self.share(node) * SLACK < 1.0
    }

    fn placement(&mut self, node: usize, mates: &[usize], weight: f64) {
        self.weigh(node, weight);
        for (one, other) in mates.iter().flat_map(|&mate| [(node, mate), (mate, node)]) {
            let pair = self.pair(one, other);
            self.tallies[one].partners += usize::from(self.shared[pair] == 0);
            self.shared[pair] += 1;
        }
    }

    fn unseat(&mut self, node: usize, mates: &[usize], weight: f64) {
        self.weigh(node, -weight);
        for (one, other) in mates.iter().flat_map(|&mate| [(node, mate), (mate, node)]) {
            let pair = self.pair(one, other);
            self.shared[pair] -= 1;
            self.tallies[one].partners -= usize::from(self.shared[pair] == 0);
        }
    }

    fn weigh(&mut self, node: usize, weight: f64) {
        let tally = &mut self.tallies[node];
        tally.weight += weight;
        if tally.open {
            self.sites[tally.site.index()].weight += weight;
        }
    }

    fn expect(&mut self, node: usize, weight: f64) {
        self.tallies[node].arrivals += 1;
        self.tallies[node].arriving_weight += weight;
    }

    fn mates_among(&self, placements: &[Placement], me: Placement) -> Vec<usize> {
        let mates =
            placements.iter().filter(|placement| placement.shard == me.shard && **placement != me);
        mates.filter_map(|placement| self.index(placement.node)).collect()
    }

    /// None for a node that the settings no longer list.
    fn index(&self, node: NodeId) -> Option<usize> {
        self.tallies.binary_search_by_key(&node, |tally| tally.node).ok()
    }

    fn pair(&self, one: usize, other: usize) -> usize {
        one * self.tallies.len() + other
    }
}

impl Tally {
    fn is_busy(&self) -> bool {
        self.arrivals >= ARRIVALS_MAX || self.arriving_weight >= ARRIVING_WEIGHT_MAX
    }
}
