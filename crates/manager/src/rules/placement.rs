//! Chooses the nodes of new groups.
//!
//! Load comes first, counted in copies. Among nodes that are about as lightly loaded, those that
//! already work together are kept together: leases, commit notices and batches are all per pair of
//! nodes, so the fewer partners a node has the less each write costs.

use std::cmp::Reverse;
use std::collections::HashMap;

use twinsite_api::admin::GroupOptions;
use twinsite_protocol::ids::{NodeId, ShardIndex, Site};
use twinsite_protocol::layout::Seat;

/// A node may carry this fraction more than the least loaded one, to stay with its partners.
const SLACK_DIVISOR: u64 = 8;

pub(crate) struct Placer {
    candidates: Vec<(NodeId, Site)>,
    copies: HashMap<NodeId, u64>,
    /// How many groups each pair of nodes shares.
    shared: HashMap<(NodeId, NodeId), u64>,
}

pub(crate) fn nodes_per_site(options: GroupOptions) -> usize {
    usize::from(options.copies_per_site) * usize::from(options.shards)
}

impl Placer {
    pub(crate) fn new<'a>(
        candidates: Vec<(NodeId, Site)>,
        groups: impl Iterator<Item = &'a [Seat]>,
    ) -> Placer {
        let mut placer = Placer { candidates, copies: HashMap::new(), shared: HashMap::new() };
        groups.for_each(|seats| placer.count(seats));
        placer
    }

    /// None if a site has too few candidates.
    pub(crate) fn place(&mut self, options: GroupOptions) -> Option<Vec<Seat>> {
        let mut seats = Vec::new();
        for shard in (0..options.shards).map(ShardIndex) {
            for _ in 0..options.copies_per_site {
                for site in Site::BOTH {
                    seats.push(Seat { shard, site, node: self.choose(site, &seats)? });
                }
            }
        }
        seats.sort();
        self.count(&seats);
        Some(seats)
    }

    fn choose(&self, site: Site, chosen: &[Seat]) -> Option<NodeId> {
        let in_site = self.candidates.iter().filter(|(_, of)| *of == site).map(|(node, _)| *node);
        let free = in_site.filter(|node| chosen.iter().all(|seat| seat.node != *node));
        let load = |node: NodeId| self.copies.get(&node).copied().unwrap_or(0);
        let shared = |node: NodeId| -> u64 {
            chosen.iter().filter_map(|seat| self.shared.get(&(seat.node, node))).sum()
        };
        let least = free.clone().map(load).min()?;
        free.filter(|node| load(*node) <= least + least / SLACK_DIVISOR)
            .min_by_key(|node| (Reverse(shared(*node)), load(*node), *node))
    }

    fn count(&mut self, seats: &[Seat]) {
        for seat in seats {
            *self.copies.entry(seat.node).or_default() += 1;
            for partner in seats {
                *self.shared.entry((seat.node, partner.node)).or_default() += 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn placer(in_a: u32, in_b: u32, existing: &[Vec<Seat>]) -> Placer {
        let a = (0..in_a).map(|node| (NodeId(node), Site::A));
        let b = (0..in_b).map(|node| (NodeId(100 + node), Site::B));
        Placer::new(a.chain(b).collect(), existing.iter().map(Vec::as_slice))
    }

    fn shape(copies_per_site: u8, shards: u16) -> GroupOptions {
        GroupOptions { copies_per_site, shards, ..GroupOptions::default() }
    }

    #[test]
    fn load_is_even_and_partners_are_few() {
        for (in_a, in_b, options, partners_max) in [
            (8, 8, shape(1, 1), 1),
            (8, 8, shape(2, 1), 3),
            (8, 8, shape(1, 2), 3),
            (8, 4, shape(1, 1), 2),
            (1, 3, shape(1, 1), 3),
        ] {
            let mut placer = placer(in_a, in_b, &[]);
            for _ in 0..1200 {
                let seats = placer.place(options).unwrap();
                let nodes: BTreeSet<_> = seats.iter().map(|seat| seat.node).collect();
                assert_eq!(nodes.len(), 2 * nodes_per_site(options));
            }
            for &(node, site) in &placer.candidates {
                let fair =
                    1200 * nodes_per_site(options) as u64 / u64::from([in_a, in_b][site.index()]);
                assert!(placer.copies[&node].abs_diff(fair) <= fair / SLACK_DIVISOR);
                let partners = placer.shared.keys().filter(|(a, b)| *a == node && *b != node);
                assert!(partners.count() <= partners_max, "{in_a} {in_b} {options:?} {node:?}");
            }
        }
    }

    #[test]
    fn a_new_node_gets_the_next_groups() {
        let mut before = placer(1, 1, &[]);
        let existing: Vec<_> = (0..10).map(|_| before.place(shape(1, 1)).unwrap()).collect();
        let seats = placer(2, 2, &existing).place(shape(1, 1)).unwrap();
        assert_eq!([seats[0].node, seats[1].node], [NodeId(1), NodeId(101)]);
    }

    #[test]
    fn no_node_takes_two_seats() {
        assert_eq!(placer(2, 1, &[]).place(shape(2, 1)), None);
        assert_eq!(placer(3, 3, &[]).place(shape(2, 2)), None);
    }
}
