//! Lasting faults and repairs, one at a time, in a deployment that has come through a storm.

use twinsite_protocol::types::ids::{Peer, Site};

use super::Nemesis;
use crate::evidence::Evidence;
use crate::script::{Action, Outage};
use crate::world::{Death, World};

impl Nemesis {
    /// Begins one fault or ends one. The more there are, the likelier it is that one ends.
    pub(crate) fn aftershock(&mut self, world: &mut World, evidence: &mut Evidence) {
        self.scenario.lone_lanes = None;
        if world.rng.chance(self.aftershocks.len() as f64 * 0.25) {
            let index = world.rng.within(0..=self.aftershocks.len() - 1);
            for outage in self.aftershocks.swap_remove(index) {
                self.act(world, evidence, Action::End(outage));
            }
            return;
        }
        let outages = draw(world);
        outages.iter().for_each(|outage| self.act(world, evidence, Action::Begin(*outage)));
        self.aftershocks.push(outages);
    }

    pub(crate) fn end_aftershocks(&mut self, world: &mut World, evidence: &mut Evidence) {
        for outage in std::mem::take(&mut self.aftershocks).concat() {
            self.act(world, evidence, Action::End(outage));
        }
    }
}

fn draw(world: &mut World) -> Vec<Outage> {
    let (topology, rng) = (world.topology, &mut world.rng);
    let node = Peer::Node(rng.pick(topology.nodes()).expect("there is a node"));
    let witness = Peer::Witness(rng.pick(topology.witnesses()).expect("there is a witness"));
    let (site, death) = (rng.one_of(&Site::BOTH), rng.one_of(&[Death::Kill, Death::PowerLoss]));
    let nodes_of_site = topology.nodes_at(site).filter(|it| *it == it.disk()).map(Peer::Node);
    match rng.within(0..=8) {
        0..2 => vec![Outage::Stopped(node, death)],
        2..4 => vec![Outage::Stopped(witness, death)],
        4..6 => vec![Outage::LinkCut],
        6 => vec![Outage::Isolated(witness)],
        7 => nodes_of_site.map(|node| Outage::PairCut(node, witness)).collect(),
        _ => nodes_of_site.map(|node| Outage::Stopped(node, death)).collect(),
    }
}
