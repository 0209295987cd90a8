//! Scripts in which rot leaves no member able to read some sectors.

use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::scrub::DEFAULT_PERIOD;

use super::{Action, Demand, Writer};
use crate::rng::Rng;
use crate::scenario::Scenario;

pub(crate) fn draw(rng: &mut Rng) -> Scenario {
    let scripts: [fn(&mut Rng) -> Scenario; 2] = [good_replica_returns, three_rot_and_one_is_wiped];
    rng.one_of(&scripts)(rng)
}

/// A lone survivor rots, and rebuilds two empty replicas, which reads all of its blocks. The fourth
/// replica then returns with the sectors that the others have lost.
fn good_replica_returns(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 2);
    script.layout.scrub_period = DEFAULT_PERIOD;
    let mut nodes: Vec<_> = script.topology.nodes().collect();
    let survivor = nodes.swap_remove(script.rng.within(0..=3));
    let good = nodes.swap_remove(script.rng.within(0..=2));
    script.wait(1000..=4000);
    let absence = script.stop(Peer::Node(good));
    let mut outages = Vec::new();
    for node in &nodes {
        script.wait(2000..=2500);
        outages.push(script.stop(Peer::Node(*node)));
    }
    script.wait(2000..=2500);
    script.act(Action::Decay(survivor));
    nodes.iter().for_each(|node| script.act(Action::Wipe(*node)));
    script.end_each(outages);
    script.wait(2000..=3000);
    // Each of the three must remember what it lacks, even if it is away when the fourth returns.
    nodes.push(survivor);
    if script.rng.chance(0.7) {
        let node = script.rng.one_of(&nodes);
        let outage = script.stop(Peer::Node(node));
        script.wait(1..=2000);
        script.end(absence);
        script.wait(1..=2000);
        script.end(outage);
    }
    script.script.demands.push(Demand::RotIsRepaired);
    script.finish()
}

/// With no witness, one member loses its disk while the other three rot. It is omitted and rebuilt,
/// and the configuration does not change.
fn three_rot_and_one_is_wiped(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 2);
    script.lose_witness_until_noticed();
    let wiped = script.any_node();
    let outage = script.stop(Peer::Node(wiped));
    script.act(Action::WipeAndDecayOthers(wiped));
    script.wait(10..=1000);
    script.end(outage);
    script.wait(4000..=6000);
    script.finish()
}
