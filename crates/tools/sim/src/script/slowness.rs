//! Paths and disks that are up, but do too little. The rest must go on without them, and must not
//! take them back while the fault lasts.

use std::time::Duration;

use twinsite_protocol::types::ids::{NodeId, Peer, Site};

use super::{Action, Demand, Outage, WITNESS, Writer};
use crate::agenda::{Time, ms};
use crate::rng::Rng;
use crate::scenario::{Load, Scenario};
use crate::world::{DiskHealth, Obstacle};

/// The promise, for the requests that meet the fault.
const PROMISED: Duration = ms(10_000);

/// The longest wait once the rest have gone on.
const STALL: Duration = ms(2000);

pub(crate) fn draw(rng: &mut Rng) -> Scenario {
    let scripts: [fn(&mut Rng) -> Scenario; 10] = [
        link_drops_large_packets,
        one_path_drops_large_packets,
        one_node_drops_large_packets,
        link_trickles,
        link_is_overloaded,
        distant_link_is_reset,
        one_disk_is_slow,
        all_disks_are_slow,
        witness_disk_hangs_then_link_blips,
        witness_disk_hangs_then_node_is_lost,
    ];
    rng.one_of(&scripts)(rng)
}

impl<'a> Writer<'a> {
    fn with_any_shape(rng: &'a mut Rng) -> Writer<'a> {
        let (shards, copies) = rng.one_of(&[(1, 1), (1, 1), (1, 2), (2, 1)]);
        Writer::new(rng, shards, copies)
    }

    /// Demands that `site` serve from ten seconds after `since` until now, with at most so many
    /// changes of members in all that time.
    fn demand_to_go_on(&mut self, site: Site, since: Time, changes: usize) {
        let during = since + PROMISED..self.now - STALL;
        self.script.demands.push(Demand::SiteServes { site, during, stall: STALL });
        self.script.demands.push(Demand::ChangesAtMost(changes, since..self.now));
    }

    /// One change for each shard may be needed, since each has paths of its own.
    fn lose_the_link_to(mut self, obstacle: Obstacle) -> Scenario {
        let since = self.now;
        self.begin(Outage::BadLink(obstacle));
        self.wait(25_000..=30_000);
        self.demand_to_go_on(self.layout.prefer, since, self.topology.nodes as usize / 2);
        self.finish()
    }
}

fn link_drops_large_packets(rng: &mut Rng) -> Scenario {
    Writer::with_any_shape(rng).lose_the_link_to(Obstacle::DropsLarge)
}

/// The hosts write several times as much as the link carries.
fn link_trickles(rng: &mut Rng) -> Scenario {
    Writer::new(rng, 1, 1).lose_the_link_to(Obstacle::Trickle(1500))
}

/// Long writes queue for seconds, but the link keeps up twice the minimum rate.
fn link_is_overloaded(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 1);
    let since = script.now;
    script.begin(Outage::BadLink(Obstacle::Trickle(512 << 10)));
    script.wait(20_000..=20_000);
    script.script.demands.push(Demand::ChangesAtMost(0, since..script.now));
    Scenario { load: Load::Bulk, ..script.finish() }
}

/// With two copies a site, one node has the fault on its paths across the link.
fn one_path_drops_large_packets(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 2);
    let (since, site) = (script.now, script.any_site());
    let nodes = script.nodes_of(0, site);
    let node = Peer::Node(script.rng.one_of(&nodes));
    for other in script.nodes_of(0, site.other()) {
        script.begin(Outage::BadPath(node, Peer::Node(other), Obstacle::DropsLarge));
    }
    script.wait(25_000..=30_000);
    script.demand_to_go_on(script.layout.prefer, since, 3);
    script.finish()
}

/// The node may be at the preferred site. Its path to the witness may have smaller packets, which pass.
fn one_node_drops_large_packets(rng: &mut Rng) -> Scenario {
    let mut script = Writer::with_any_shape(rng);
    let (since, node) = (script.now, script.any_node());
    let spared = script.rng.chance(0.5).then_some(WITNESS);
    for other in script.topology.peers() {
        if other != Peer::Node(node) && Some(other) != spared {
            script.begin(Outage::BadPath(Peer::Node(node), other, Obstacle::DropsLarge));
        }
    }
    script.wait(25_000..=30_000);
    script.script.demands.push(Demand::Absent(node, since + PROMISED));
    script.demand_to_go_on(Site::BOTH[1 - node.0 as usize % 2], since, 2);
    script.finish()
}

/// No connection lasts long enough for a view to open and commit, and no gap between two is long
/// enough for a suspicion.
fn distant_link_is_reset(rng: &mut Rng) -> Scenario {
    let mut script = Writer::new(rng, 1, 1);
    let since = script.now;
    script.begin(Outage::BadLink(Obstacle::Lag(ms(150))));
    while script.now < since + ms(25_000) {
        script.act(Action::Reset(NodeId(0), NodeId(1)));
        script.wait(550..=650);
    }
    let (site, during) = (script.layout.prefer, since + PROMISED..script.now - STALL);
    script.script.demands.push(Demand::SiteServes { site, during, stall: PROMISED });
    script.finish()
}

/// The disk may be at the preferred site, whose hosts are then served by the other.
fn one_disk_is_slow(rng: &mut Rng) -> Scenario {
    let mut script = Writer::with_any_shape(rng);
    let (since, node) = (script.now, script.any_node());
    let longest = script.rng.within(ms(1500)..=ms(3000));
    script.begin(Outage::BadDisk(Peer::Node(node), DiskHealth::Slow(longest)));
    script.wait(25_000..=30_000);
    script.script.demands.push(Demand::Absent(node, since + PROMISED));
    script.demand_to_go_on(Site::BOTH[1 - node.0 as usize % 2], since, 2);
    script.finish()
}

fn all_disks_are_slow(rng: &mut Rng) -> Scenario {
    let mut script = Writer::with_any_shape(rng);
    let since = script.now;
    let longest = script.rng.within(ms(400)..=ms(2000));
    script.script.takes_whole_nodes = true;
    for node in script.topology.nodes() {
        script.begin(Outage::BadDisk(Peer::Node(node), DiskHealth::Slow(longest)));
    }
    script.wait(25_000..=30_000);
    script.end_each(script.open.clone());
    script.wait(5000..=5000);
    script.script.demands.push(Demand::ChangesAtMost(0, since..script.now));
    script.finish()
}

/// The witness must start no change that it cannot save, so the sites go on once they meet again.
fn witness_disk_hangs_then_link_blips(rng: &mut Rng) -> Scenario {
    let mut script = Writer::with_any_shape(rng);
    script.begin(Outage::BadDisk(WITNESS, DiskHealth::Hung));
    script.wait(2500..=8000);
    let cut = script.begin(Outage::LinkCut);
    script.wait(1500..=3000);
    script.end(cut);
    script.wait(2000..=2000);
    let since = script.now;
    script.wait(5000..=5000);
    script.demand_service(since, STALL);
    script.finish()
}

/// The witness must step aside in time for three members of four to go on without it.
fn witness_disk_hangs_then_node_is_lost(rng: &mut Rng) -> Scenario {
    let mut script = Writer::with_two_copies(rng);
    let (since, node) = (script.now, script.any_node());
    script.begin(Outage::BadDisk(WITNESS, DiskHealth::Hung));
    script.wait(6000..=8000);
    script.lose(Peer::Node(node));
    script.wait(5000..=5000);
    script.demand_service(since, STALL);
    script.finish()
}
