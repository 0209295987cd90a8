//! The faults that `journal/two-faults.md` and `journal/crossed-shards.md` say cost only a stall.
//! Each script demands service while its faults last.

use std::ops::Range;
use std::time::Duration;

use twinsite_protocol::types::ids::{NodeId, Peer, Site, WitnessId};

use super::{Action, Demand, Disk, Outage, WITNESS, Writer};
use crate::agenda::{Time, ms};
use crate::rng::Rng;
use crate::scenario::Scenario;

/// The target for one lost node, which also holds for these faults.
const STALL: Duration = ms(2000);

/// A node that is back this soon after its loss may still be chosen as a member.
const UNSUSPECTED: Duration = ms(1400);

/// Such a member must first wait out the leases that its last run may have given. The rest of this
/// time is for the changes that follow if its disk turns out to be old.
const RESTART: Duration = ms(1100);

pub(crate) fn draw(rng: &mut Rng) -> Scenario {
    let scripts: [fn(&mut Rng) -> Scenario; 15] = [
        witness_then_nodes,
        witness_then_node_loses_the_link,
        node_then_witness,
        witness_partly_cut_then_node,
        node_dies_as_witness_restarts,
        both_fail_and_node_returns,
        both_pause_and_return_to_a_split,
        witness_returns_to_a_long_split,
        witness_loses_a_site_then_node_is_cut_off,
        witness_returns_to_one_site,
        witness_flaps_then_site,
        witness_returns_after_its_standby_has_failed,
        three_of_four_in_turn,
        shards_cross_at_once,
        shards_cross_during_rebuild,
    ];
    rng.one_of(&scripts)(rng)
}

/// The witness stays away while nodes are lost or restart, one at a time.
fn witness_then_nodes(rng: &mut Rng) -> Scenario {
    let mut script = Writer::with_two_copies(rng);
    let since = script.now;
    script.act(Action::Capture);
    script.lose_witness_until_noticed();
    for _ in 0..script.rng.within(1..=2) {
        // The first node opens a view when the logs are level.
        let node = if script.rng.chance(0.4) { NodeId(0) } else { script.any_node() };
        let outage = script.lose(Peer::Node(node));
        let length = script.rng.one_of(&[1..=300, 300..=2000, 3000..=4000].each_ref()).clone();
        script.wait(length);
        if matches!(outage, Outage::Stopped(..)) && script.rng.chance(0.3) {
            let disk = script.rng.one_of(&[Disk::Old, Disk::Empty]);
            script.act(Action::ReplaceSpareDisk(node, disk));
        }
        script.end(outage);
        script.wait(5000..=6000);
        script.demand_all_members();
    }
    script.demand_service(since, STALL);
    script.finish()
}

/// The witness stays away, and one node then reaches only its own site.
fn witness_then_node_loses_the_link(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 2);
    let (since, site) = (script.now, script.any_site());
    script.lose_witness_until_noticed();
    let nodes = script.nodes_of(0, site);
    let node = Peer::Node(script.rng.one_of(&nodes));
    for other in script.nodes_of(0, site.other()) {
        script.begin(Outage::PairCut(node, Peer::Node(other)));
    }
    script.wait(3000..=4000);
    script.demand_service(since, STALL);
    script.finish()
}

/// The node stays out until the witness is back. The witness then goes again, and so does another node.
fn node_then_witness(rng: &mut Rng) -> Scenario {
    let mut script = Writer::with_two_copies(rng);
    let (since, [first, second]) = (script.now, [script.any_node(), script.any_node()]);
    let outage = script.lose(Peer::Node(first));
    script.wait(1800..=3000);
    let witness = script.lose(WITNESS);
    script.wait(0..=3000);
    script.end(outage);
    script.wait(0..=3000);
    script.end(witness);
    script.wait(5000..=6000);
    script.demand_all_members();
    script.lose_witness_until_noticed();
    script.lose(Peer::Node(second));
    script.wait(2000..=3000);
    script.demand_service(since, STALL);
    script.finish()
}

/// The witness loses one node or one site, and any node is then lost.
fn witness_partly_cut_then_node(rng: &mut Rng) -> Scenario {
    let mut script = Writer::with_two_copies(rng);
    let (since, [first, second]) = (script.now, [script.any_node(), script.any_node()]);
    let site = script.any_site();
    let cuts = [Outage::PairCut(Peer::Node(first), WITNESS), Outage::WitnessCut(site)];
    let cut = script.rng.one_of(&cuts);
    script.begin(cut);
    script.wait(1300..=3000);
    script.stop(Peer::Node(second));
    script.wait(3000..=3000);
    script.demand_service(since, STALL);
    script.finish()
}

/// The node dies before, during or after the restart.
fn node_dies_as_witness_restarts(rng: &mut Rng) -> Scenario {
    let mut script = Writer::with_two_copies(rng);
    let (since, node) = (script.now, script.any_node());
    script.wait(1500..=1500);
    let stopped = script.now;
    let outage = script.stop(WITNESS);
    let downtime = script.rng.spread(ms(2)..=ms(3000));
    script.now += downtime;
    script.end(outage);
    let (restarted, jitter) = (script.now, script.rng.spread(ms(1)..=ms(1500)));
    let moment = script.rng.one_of(&[stopped, restarted]);
    script.now = script.rng.one_of(&[moment - jitter, moment + jitter]);
    script.stop(Peer::Node(node));
    script.now = restarted;
    script.wait(4000..=4000);
    // If both fail within the window that the journal states, hosts get errors after a second.
    let since = if downtime < ms(500) { since } else { restarted + ms(1000) };
    script.demand_service(since, STALL);
    script.finish()
}

/// The witness and a node fail too close together for the others to go on. The node's return is enough.
fn both_fail_and_node_returns(rng: &mut Rng) -> Scenario {
    let mut script = Writer::with_two_copies(rng);
    let node = script.any_node();
    let outage = script.stop(Peer::Node(node));
    script.wait(0..=300);
    script.stop(WITNESS);
    script.wait(0..=3000);
    script.end(outage);
    script.demand_service_after(3000);
    script.finish()
}

/// The witness and a node pause at about the same time, and the link is cut before they resume.
fn both_pause_and_return_to_a_split(rng: &mut Rng) -> Scenario {
    let mut script = Writer::with_two_copies(rng);
    let node = script.any_node();
    let witness = script.begin(Outage::Paused(WITNESS));
    script.wait(0..=1200);
    let node = script.begin(Outage::Paused(Peer::Node(node)));
    script.wait(3000..=4000);
    script.begin(Outage::LinkCut);
    script.end(witness);
    script.wait(0..=3000);
    script.end(node);
    script.wait(3000..=3000);
    script.demand_a_winner();
    script.finish()
}

/// The link is cut while the witness is away, for so long that every member suspects every other.
fn witness_returns_to_a_long_split(rng: &mut Rng) -> Scenario {
    let mut script = Writer::with_two_copies(rng);
    let witness = script.lose(WITNESS);
    script.wait(0..=3000);
    script.begin(Outage::LinkCut);
    if script.rng.chance(0.3) {
        let node = script.any_node();
        let outage = script.stop(Peer::Node(node));
        script.act(Action::ReplaceSpareDisk(node, Disk::Empty));
        script.end(outage);
    }
    script.wait(2000..=6000);
    script.end(witness);
    script.wait(3000..=3000);
    script.demand_a_winner();
    script.finish()
}

/// The witness hears only one site, and a node there then reaches nobody but the witness.
fn witness_loses_a_site_then_node_is_cut_off(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 2);
    let site = script.any_site();
    script.begin(Outage::WitnessCut(site.other()));
    script.wait(1300..=3000);
    let nodes = script.nodes_of(0, site);
    let node = Peer::Node(script.rng.one_of(&nodes));
    let peers = Site::BOTH.into_iter().flat_map(|site| script.topology.peers_at(Some(site)));
    for other in peers.filter(|peer| *peer != node).collect::<Vec<_>>() {
        script.begin(Outage::PairCut(node, other));
    }
    script.wait(3000..=3000);
    script.demand_a_winner();
    script.finish()
}

/// The witness is cut off or paused, a site is lost, and the witness returns.
fn witness_returns_to_one_site(rng: &mut Rng) -> Scenario {
    let mut script = Writer::with_two_copies(rng);
    let outage = script.rng.one_of(&[Outage::Isolated(WITNESS), Outage::Paused(WITNESS)]);
    script.begin(outage);
    // The members log the smaller quorum within the shorter span.
    let delay = script.rng.one_of(&[0..=3000, 650..=800].each_ref()).clone();
    script.wait(delay);
    let site = script.any_site();
    script.cut_power(site);
    script.wait(0..=3000);
    script.end(outage);
    script.demand_service_after(3000);
    script.finish()
}

/// The witness is cut off, and some nodes reach it again for a while. A site is then lost.
fn witness_flaps_then_site(rng: &mut Rng) -> Scenario {
    let mut script = Writer::with_two_copies(rng);
    let cuts: Vec<_> =
        script.topology.nodes().map(|node| Outage::PairCut(Peer::Node(node), WITNESS)).collect();
    cuts.iter().for_each(|cut| _ = script.begin(*cut));
    for _ in 0..script.rng.within(1..=3) {
        script.wait(1300..=2000);
        let healed: Vec<_> = cuts.iter().copied().filter(|_| script.rng.chance(0.4)).collect();
        script.end_each(healed.clone());
        script.wait(100..=2000);
        healed.into_iter().for_each(|cut| _ = script.begin(cut));
    }
    script.wait(1300..=2000);
    let site = script.any_site();
    script.cut_power(site);
    script.wait(0..=2000);
    script.end_each(cuts);
    script.demand_service_after(3000);
    script.finish()
}

/// A standby takes over and then fails. The first witness comes back within reach, and a site is lost.
fn witness_returns_after_its_standby_has_failed(rng: &mut Rng) -> Scenario {
    let copies = rng.one_of(&[1, 2]);
    let mut script = Writer::new(rng, 1, copies);
    script.topology.witnesses = 2;
    let outage = script.begin(Outage::Isolated(WITNESS));
    script.wait(3000..=4000);
    script.lose(Peer::Witness(WitnessId(1)));
    script.wait(0..=5000);
    script.end(outage);
    script.wait(3000..=3000);
    let site = script.any_site();
    script.cut_power(site);
    script.demand_a_winner();
    script.finish()
}

fn three_of_four_in_turn(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 2);
    let (since, mut nodes) = (script.now, script.topology.nodes().collect::<Vec<_>>());
    while nodes.len() > 1 {
        let node = nodes.swap_remove(script.rng.within(0..=nodes.len() - 1));
        script.lose(Peer::Node(node));
        script.wait(2000..=3000);
    }
    script.demand_service(since, STALL);
    script.finish()
}

/// Each site loses a different shard in the same moment. The nodes may return with other disks.
fn shards_cross_at_once(rng: &mut Rng) -> Scenario {
    let copies = rng.one_of(&[1, 1, 2]);
    let mut script = Writer::new(rng, 2, copies);
    script.act(Action::Capture);
    script.wait(0..=2000);
    let (since, site) = (script.now, script.any_site());
    let (mut outages, mut last_lost) = (Vec::new(), since);
    for node in [script.nodes_of(0, site), script.nodes_of(1, site.other())].concat() {
        last_lost = script.now;
        outages.push((node, script.stop(Peer::Node(node))));
        script.wait(0..=50);
    }
    let length = script.rng.one_of(&[1..=1500, 3000..=5000].each_ref()).clone();
    script.wait(length);
    let first_back = script.now;
    for (node, outage) in outages {
        if let Some(disk) = script.rng.one_of(&[None, Some(Disk::Old), Some(Disk::Empty)]) {
            script.act(Action::ReplaceSpareDisk(node, disk));
        }
        script.end(outage);
        script.wait(0..=50);
    }
    let returned = script.now;
    script.wait(6000..=6000);
    script.demand_all_members();
    let restarted = if first_back < last_lost + UNSUSPECTED { returned + RESTART } else { since };
    let due = restarted.max(last_lost + STALL);
    script.demand_reads(since..last_lost, due - since);
    script.demand_reads(last_lost..due - STALL, due - last_lost);
    script.demand_reads(due - STALL..script.now, STALL);
    script.demand_writes_only_from(since, returned);
    script.finish()
}

/// One shard's empty disk is still being rebuilt when the other shard fails at the other site.
fn shards_cross_during_rebuild(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 2, 1);
    let (since, site) = (script.now, script.any_site());
    let [first, source, second] = [(0, site), (0, site.other()), (1, site.other())]
        .map(|(shard, site)| script.nodes_of(shard, site)[0]);
    script.act(Action::PauseResync(source, true));
    let (mut lost, mut returned) = (since, since);
    for node in [first, second] {
        lost = script.now;
        let outage = script.stop(Peer::Node(node));
        script.act(Action::Wipe(node));
        script.wait(1..=4000);
        script.end(outage);
        returned = script.now;
        script.wait(4000..=5000);
    }
    script.script.demands.push(Demand::Serves { during: since..lost - STALL, stall: STALL });
    script.act(Action::PauseResync(source, false));
    script.wait(5000..=5000);
    script.demand_all_members();
    script.demand_reads(lost - STALL..script.now, STALL);
    script.demand_writes_only_from(lost - STALL, returned);
    script.finish()
}

impl Writer<'_> {
    fn demand_reads(&mut self, during: Range<Time>, stall: Duration) {
        self.script.demands.push(Demand::ServesReads { during, stall });
    }

    /// Writes wait for the nodes that have `returned`, but do not fail.
    fn demand_writes_only_from(&mut self, since: Time, returned: Time) {
        let during = since..self.now;
        self.script.demands.push(Demand::Serves { during, stall: returned - since + 2 * STALL });
        self.demand_service(returned + STALL, STALL);
    }

    fn demand_service_after(&mut self, millis: u64) {
        let since = self.now + ms(millis);
        self.now = since + ms(2000);
        self.demand_service(since, STALL);
    }
}
