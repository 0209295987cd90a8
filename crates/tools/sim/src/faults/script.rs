//! Carries out the actions of a [`Script`](crate::script::Script).

use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GroupId, NodeId, Peer, Site, WitnessId};
use twinsite_protocol::types::layout::{Placement, ResyncLimit};

use super::data_loss::{decay, swap_disk};
use super::{Nemesis, Step, network};
use crate::coverage::Mark;
use crate::event_queue::ms;
use crate::evidence::Evidence;
use crate::script::{Action, Disk, Outage};
use crate::topology::Topology;
use crate::trace::trace;
use crate::world::{Death, Input, Obstacle, Route, World};

impl Nemesis {
    pub(super) fn act(&mut self, world: &mut World, evidence: &mut Evidence, action: Action) {
        trace!(world, "fault", "{action:?}");
        match action {
            Action::Begin(outage) => self.begin_outage(world, evidence, outage),
            Action::End(outage) => self.end_outage(world, outage),
            Action::Reset(from, to) => {
                world.reset(Route { from: Peer::Node(from), to: Peer::Node(to) });
            }
            Action::Snapshot => self.take_snapshot(world),
            Action::ReplaceSpareDisk(node, disk) => {
                if evidence.groups().all(|group| is_spare(world, evidence, group, node)) {
                    world.coverage.count(Mark::new("script", "NodeDiskReplaced"));
                    world.stop(Peer::Node(node), Death::Kill);
                    let snapshot = self.snapshots.last().filter(|_| disk == Disk::Old);
                    swap_disk(world, evidence, node, snapshot);
                }
            }
            Action::Wipe(node) => swap_disk(world, evidence, node, None),
            Action::Decay(node) => decay(world, evidence, node),
            Action::WipeAndDecayOthers(wiped) => {
                swap_disk(world, evidence, wiped, None);
                let others = world.topology.nodes().filter(|node| *node != wiped);
                others.for_each(|node| decay(world, evidence, node));
            }
            Action::ReplaceWitnessDisk(disk) => {
                let snapshot = self.snapshots.len().checked_sub(1).filter(|_| disk == Disk::Old);
                self.swap_witness_disk(world, WitnessId(0), snapshot);
            }
            Action::PauseResync(node, paused) => {
                let limit = ResyncLimit { paused, bytes_per_second: None };
                world.send_input(Peer::Node(node), Input::Node(NodeInput::ResyncLimit(limit)));
            }
            Action::PromoteRegardless(site) => {
                for group in evidence.groups() {
                    self.promotions.order(world, evidence, group, site);
                }
            }
            Action::Promote(site) => {
                for group in evidence.groups() {
                    if lacks_a_shard(world, evidence, group) {
                        self.promotions.order(world, evidence, group, site);
                    }
                }
            }
        }
    }

    fn begin_outage(&mut self, world: &mut World, evidence: &mut Evidence, outage: Outage) {
        self.outages.push(outage);
        match outage {
            Outage::Stopped(peer, death) => world.stop(peer, death),
            Outage::ShutDown(node) => {
                evidence.shutdowns.begin(node, evidence.groups());
                world.send_input(Peer::Node(node), Input::Node(NodeInput::Shutdown));
                self.queue
                    .add(world.now, Step::FinishShutdown(node, world.now + ms(2000), world.now));
            }
            Outage::Paused(peer) => {
                let before_poll = world.rng.chance(0.5);
                world.pause(peer, before_poll);
            }
            _ => network::obstruct(world, &routes_cut_by(world.topology, outage), Obstacle::Cut),
        }
    }

    fn end_outage(&mut self, world: &mut World, outage: Outage) {
        let index = self.outages.iter().position(|open| *open == outage);
        self.outages.remove(index.expect("an outage begins before it ends"));
        match outage {
            Outage::Stopped(peer, _) => self.queue.add(world.now, Step::Start(peer)),
            Outage::ShutDown(node) => self.queue.add(world.now, Step::Start(Peer::Node(node))),
            Outage::Paused(peer) => world.resume(peer),
            _ => network::clear(world, &routes_cut_by(world.topology, outage), Obstacle::Cut),
        }
    }

    /// Whether an outage that has not ended keeps the process from starting.
    pub(super) fn is_kept_down(&self, peer: Peer) -> bool {
        self.outages.iter().any(|outage| match *outage {
            Outage::Stopped(stopped, _) => stopped == peer,
            Outage::ShutDown(node) => Peer::Node(node) == peer,
            _ => false,
        })
    }
}

fn routes_cut_by(topology: Topology, outage: Outage) -> Vec<Route> {
    network::both_ways(match outage {
        Outage::Isolated(from) => {
            topology.peers().filter(|to| *to != from).map(|to| Route { from, to }).collect()
        }
        Outage::PairCut(from, to) => vec![Route { from, to }],
        Outage::OneWayCut(from, to) => return vec![Route { from, to }],
        Outage::LinkCut => network::between(topology, Some(Site::A), Some(Site::B)),
        Outage::WitnessCut(site) => network::between(topology, Some(site), None),
        Outage::Stopped(..) | Outage::ShutDown(_) | Outage::Paused(_) => Vec::new(),
    })
}

/// Whether the node's shard has another member with a sound disk, as far as anybody has decided.
fn is_spare(world: &World, evidence: &Evidence, group: GroupId, node: NodeId) -> bool {
    let is_sound = |placement: Placement| {
        placement.node != node && !evidence.damaged.contains(&(placement.node, group))
    };
    let has_other =
        |config: &Config| config.members_of(evidence.placement(group, node).shard).any(is_sound);
    has_other(evidence.membership(group).newest())
        && world
            .latest_group_record(WitnessId(0), group)
            .is_none_or(|it| has_other(it.active_config()))
}

/// Whether some shard has no member that is running on a sound disk.
fn lacks_a_shard(world: &World, evidence: &Evidence, group: GroupId) -> bool {
    let config = evidence.membership(group).newest();
    let is_sound = |placement: Placement| {
        world.is_up(Peer::Node(placement.node))
            && !evidence.damaged.contains(&(placement.node, group))
    };
    config.members.iter().any(|member| !config.members_of(member.shard).any(is_sound))
}
