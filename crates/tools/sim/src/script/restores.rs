//! Long absences, during which the operator takes snapshots, restores them and deletes what was restored.

use twinsite_protocol::types::ids::Peer;

use super::{Action, Operator, Outage, Writer};
use crate::rng::Rng;
use crate::scenario::Scenario;

pub(crate) fn draw(rng: &mut Rng) -> Scenario {
    rng.one_of(&[
        lost_survivor,
        lost_survivor,
        crossed,
        rotten_survivor,
        rotten_source,
        lost_source,
    ])(rng)
}

/// Gives the operator time for some snapshots that both sites have.
fn begin(rng: &mut Rng, shards: u32, copies: u32) -> Writer<'_> {
    let mut script = Writer::new(rng, shards, copies);
    script.script.operator = Operator::Restores;
    script.wait(1000..=3000);
    script
}

/// The survivor is lost before the resync, or during it.
fn lost_survivor(rng: &mut Rng) -> Scenario {
    let (shards, copies) = rng.one_of(&[(1, 1), (1, 2), (2, 1)]);
    let mut script = begin(rng, shards, copies);
    let (survivor, cut) = (script.layout.prefer, script.begin(Outage::LinkCut));
    script.wait(4000..=8000);
    if script.rng.chance(0.5) {
        script.end(cut);
        script.wait(0..=1500);
    }
    script.cut_power(survivor);
    script.wait(2500..=3000);
    script.act(Action::Promote(survivor.other()));
    script.wait(2000..=4000);
    script.finish()
}

/// The survivor is lost in a resync that has gone on for long enough to tell the joiner what has been deleted.
fn lost_source(rng: &mut Rng) -> Scenario {
    let mut script = begin(rng, 1, 1);
    script.script.takes_whole_nodes = true;
    let (survivor, cut) = (script.layout.prefer, script.begin(Outage::LinkCut));
    let source = script.nodes_of(0, survivor)[0];
    script.wait(4000..=8000);
    script.act(Action::PauseResync(source, true));
    script.end(cut);
    script.wait(2000..=4000);
    script.cut_power(survivor);
    script.wait(2500..=3000);
    script.act(Action::Promote(survivor.other()));
    script.wait(2000..=4000);
    script.finish()
}

/// Each site loses a different shard, so that the group holds writes. One site is then lost altogether.
fn crossed(rng: &mut Rng) -> Scenario {
    let mut script = begin(rng, 2, 1);
    let site = script.any_site();
    let [first, second] = [(0, site), (1, site.other())]
        .map(|(shard, site)| Peer::Node(script.nodes_of(shard, site)[0]));
    let outage = script.stop(first);
    script.stop(second);
    script.wait(4000..=6000);
    script.cut_power(site.other());
    script.end(outage);
    script.wait(2500..=3000);
    script.act(Action::Promote(site));
    script.wait(2000..=4000);
    script.finish()
}

/// Nearly all the survivor's data rots just before the resync.
fn rotten_survivor(rng: &mut Rng) -> Scenario {
    let mut script = begin(rng, 1, 1);
    script.script.operator = script.rng.one_of(&[Operator::Restores, Operator::TakesSnapshots]);
    script.script.takes_whole_nodes = true;
    script.begin(Outage::LinkCut);
    script.wait(5000..=10_000);
    script.act(Action::SpoilData(script.nodes_of(0, script.layout.prefer)[0]));
    script.finish()
}

/// The same, once the resync has begun, and the operator has had time to make it begin again.
fn rotten_source(rng: &mut Rng) -> Scenario {
    let mut script = begin(rng, 1, 1);
    script.script.takes_whole_nodes = true;
    let (source, cut) =
        (script.nodes_of(0, script.layout.prefer)[0], script.begin(Outage::LinkCut));
    script.wait(3000..=5000);
    script.act(Action::PauseResync(source, true));
    script.end(cut);
    script.wait(3000..=6000);
    script.act(Action::SpoilData(source));
    script.act(Action::PauseResync(source, false));
    script.finish()
}
