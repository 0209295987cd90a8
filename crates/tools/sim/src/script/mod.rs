//! Scenarios whose faults are fixed before the run begins.
//!
//! Random faults seldom last long enough, or come in the right order, to test what a group must
//! still do while several of them hold. A [`Script`] names each fault and its time, and lists the
//! [`Demand`]s that the run must meet. The seed still draws the victims, the offsets and the load.

pub(crate) mod availability;
pub(crate) mod restores;
pub(crate) mod safety;
pub(crate) mod slowness;

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use twinsite_protocol::types::ids::{NodeId, Peer, ShardIndex, Site, WitnessId};
use twinsite_protocol::types::layout::{Layout, Resume, WhenStale};

use crate::agenda::{Time, ms};
use crate::rng::Rng;
use crate::scenario::{Scenario, Weather, draw_layout};
use crate::topology::{Topology, site_of};
use crate::world::{Death, DiskHealth, Obstacle};

const WITNESS: Peer = Peer::Witness(WitnessId(0));

/// By then the group has been founded, and its hosts have begun to write.
const START: Time = ms(3500);

#[derive(Clone, Debug, Default)]
pub(crate) struct Script {
    pub(crate) actions: Vec<(Time, Action)>,
    pub(crate) demands: Vec<Demand>,
    /// Whether the demands rest on each fault taking all the lanes of its node.
    pub(crate) takes_whole_nodes: bool,
    pub(crate) operator: Operator,
}

/// What the operator does several times a second, whatever the campaign's options are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Operator {
    #[default]
    Rests,
    TakesSnapshots,
    /// Also rolls back, clones, and purges the volumes that have been cloned.
    Restores,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Begin(Outage),
    End(Outage),
    /// Resets the connection between two nodes.
    Reset(NodeId, NodeId),
    /// Copies every disk, for a later action to roll one back to.
    Capture,
    /// Stops a node and gives it another disk, unless it holds a shard's only current copy.
    ReplaceSpareDisk(NodeId, Disk),
    /// Gives a stopped node its disk from the latest capture, whatever that loses.
    RollBack(NodeId),
    /// Stops a node and empties its disk, whatever that loses.
    Wipe(NodeId),
    /// Nearly every sector of a running node's data rots.
    SpoilData(NodeId),
    /// Stops the witness and gives it another disk.
    ReplaceWitnessDisk(Disk),
    /// Pauses or resumes the resyncs that a node is the source of.
    PauseResync(NodeId, bool),
    /// The operator promotes a site, if some shard has no sound member that is running.
    Promote(Site),
    /// The same, by an operator who takes a node that is only cut off for one that is down.
    PromoteRegardless(Site),
}

impl Action {
    pub(crate) fn replaces_a_disk(self) -> bool {
        matches!(
            self,
            Action::ReplaceSpareDisk(..)
                | Action::RollBack(_)
                | Action::Wipe(_)
                | Action::ReplaceWitnessDisk(_)
        )
    }
}

/// A fault that lasts until it is ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outage {
    Stopped(Peer, Death),
    /// The node was shut down cleanly.
    Departed(NodeId),
    Paused(Peer),
    /// It is paused, and its clock does not count that.
    ClockStopped(Peer),
    /// The process reaches no other.
    Isolated(Peer),
    PairCut(Peer, Peer),
    /// Nothing passes from the first to the second.
    OneWayCut(Peer, Peer),
    LinkCut,
    /// The site does not reach the witness.
    WitnessCut(Site),
    /// The link has this obstacle, both ways.
    BadLink(Obstacle),
    /// So has the path between two processes.
    BadPath(Peer, Peer, Obstacle),
    BadDisk(Peer, DiskHealth),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Disk {
    Empty,
    /// The latest capture.
    Old,
}

#[derive(Clone, Debug)]
pub(crate) enum Demand {
    /// A write that is issued in this time succeeds, at either site.
    OneSiteServes(Range<Time>),
    /// Every request that a running gateway takes in this time succeeds within `stall`.
    Serves { during: Range<Time>, stall: Duration },
    /// The same, for every request that is not a write.
    ServesReads { during: Range<Time>, stall: Duration },
    /// Every copy is a member at this time.
    AllMembers(Time),
    /// Every request that this site's gateway takes in this time succeeds within `stall`.
    SiteServes { site: Site, during: Range<Time>, stall: Duration },
    /// The members change no more often than this in this time.
    ChangesAtMost(usize, Range<Time>),
    /// The node is no member 9 s after its first large packet is dropped, or at this time if none
    /// is.
    Absent(NodeId, Time),
}

/// Writes a script from start to end.
struct Writer<'a> {
    rng: &'a mut Rng,
    topology: Topology,
    layout: Layout,
    now: Time,
    script: Script,
    /// The outages that have begun and not ended.
    open: Vec<Outage>,
}

impl<'a> Writer<'a> {
    /// One group with so many shards, and so many copies of each in a site.
    fn new(rng: &'a mut Rng, shards: u32, copies: u32) -> Writer<'a> {
        let topology = Topology { nodes: 2 * shards * copies, lanes: 1, gateways: 2, witnesses: 1 };
        let layout = draw_layout(rng, 0, topology, shards);
        let now = START + rng.within(ms(0)..=ms(1000));
        Writer { rng, topology, layout, now, script: Script::default(), open: Vec::new() }
    }

    /// Two copies a site, of one shard or of two.
    fn with_two_copies(rng: &'a mut Rng) -> Writer<'a> {
        let shards = rng.one_of(&[1, 1, 2]);
        Writer::new(rng, shards, 2)
    }

    fn wait(&mut self, millis: RangeInclusive<u64>) {
        self.now += self.rng.within(ms(*millis.start())..=ms(*millis.end()));
    }

    fn act(&mut self, action: Action) {
        self.script.actions.push((self.now, action));
    }

    fn begin(&mut self, outage: Outage) -> Outage {
        self.open.push(outage);
        self.act(Action::Begin(outage));
        outage
    }

    fn end(&mut self, outage: Outage) {
        if let Some(index) = self.open.iter().position(|open| *open == outage) {
            self.open.remove(index);
            self.act(Action::End(outage));
        }
    }

    fn end_each(&mut self, outages: Vec<Outage>) {
        outages.into_iter().for_each(|outage| self.end(outage));
    }

    fn any_site(&mut self) -> Site {
        self.rng.one_of(&Site::BOTH)
    }

    fn any_node(&mut self) -> NodeId {
        NodeId(self.rng.within(0..=self.topology.nodes - 1).into())
    }

    fn nodes_of(&self, shard: u16, site: Site) -> Vec<NodeId> {
        let placements = self.layout.placements_in(ShardIndex(shard));
        placements
            .filter(|placement| placement.site == site)
            .map(|placement| placement.node)
            .collect()
    }

    fn any_death(&mut self) -> Death {
        self.rng.one_of(&[Death::Kill, Death::PowerLoss])
    }

    fn stop(&mut self, peer: Peer) -> Outage {
        let death = self.any_death();
        self.begin(Outage::Stopped(peer, death))
    }

    /// Takes a process away in any of the ways in which one can be lost.
    fn lose(&mut self, peer: Peer) -> Outage {
        match (self.rng.within(0..=5), peer) {
            (0, _) => self.begin(Outage::Paused(peer)),
            (1, _) => self.begin(Outage::Isolated(peer)),
            (2, Peer::Node(node)) => self.begin(Outage::Departed(node)),
            _ => self.stop(peer),
        }
    }

    /// Loses the witness, and waits until the members have logged that three of them may commit. They
    /// learn at once of a process that has ended, and of silence only after a lease.
    fn lose_witness_until_noticed(&mut self) -> Outage {
        let outage = self.lose(WITNESS);
        match outage {
            Outage::Stopped(_, Death::Kill) => self.wait(400..=2000),
            _ => self.wait(1300..=3000),
        }
        outage
    }

    fn cut_power(&mut self, site: Site) -> Vec<Outage> {
        let peers = self.topology.peers().filter(|peer| site_of(*peer) == Some(site));
        peers.map(|peer| self.begin(Outage::Stopped(peer, Death::PowerLoss))).collect()
    }

    /// Demands service from `since` on. The last requests are given the time to be answered before
    /// the script goes on.
    fn demand_service(&mut self, since: Time, stall: Duration) {
        self.script.demands.push(Demand::Serves { during: since..self.now, stall });
        self.now += stall;
    }

    fn demand_a_winner(&mut self) {
        let since = self.now;
        self.wait(6000..=6000);
        self.script.demands.push(Demand::OneSiteServes(since..self.now - ms(2500)));
    }

    fn demand_all_members(&mut self) {
        self.script.demands.push(Demand::AllMembers(self.now));
    }

    /// Ends every outage. Where service is demanded, no setting of the group may refuse it.
    fn finish(mut self) -> Scenario {
        self.end_each(self.open.clone());
        let Writer { topology, mut layout, now, script, .. } = self;
        if !script.demands.is_empty() {
            (layout.when_stale, layout.resume) = (WhenStale::Forward, Resume::Auto);
        }
        Scenario::of_one_group(topology, layout, Weather::Scripted(script), START..now + ms(1))
    }
}
