//! Carries out the actions of a [`Script`](crate::script::Script).

use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GroupId, NodeId, Peer, Site, WitnessId};
use twinsite_protocol::types::layout::{Placement, ResyncLimit};

use super::harm::swap_disk;
use super::{Nemesis, Step, freeze, network};
use crate::check::p9_last_copies;
use crate::coverage::Mark;
use crate::evidence::Evidence;
use crate::script::{Action, Disk, Outage};
use crate::topology::Topology;
use crate::trace::trace;
use crate::world::{Death, DiskHealth, Input, Obstacle, Route, World};

impl Nemesis {
    pub(super) fn act(&mut self, world: &mut World, evidence: &mut Evidence, action: Action) {
        trace!(world, "fault", "{action:?}");
        match action {
            Action::Begin(outage) => {
                let parts = self.parts_of(world, outage);
                parts.iter().for_each(|part| self.begin_outage(world, evidence, *part));
                self.outages.push((outage, parts));
            }
            Action::End(outage) => {
                let index = self.outages.iter().position(|(open, _)| *open == outage);
                let (_, parts) =
                    self.outages.remove(index.expect("an outage begins before it ends"));
                parts.into_iter().for_each(|part| self.end_outage(world, part));
            }
            Action::Reset(from, to) => {
                let route = Route { from: Peer::Node(from), to: Peer::Node(to) };
                self.struck_routes(world, route).into_iter().for_each(|it| world.reset(it));
            }
            Action::Capture => self.take_capture(world, evidence),
            Action::ReplaceSpareDisk(node, disk) => {
                let lanes = self.struck_lanes(world, node);
                let are_spare =
                    |group| lanes.iter().all(|it| is_spare(world, evidence, group, *it));
                if evidence.groups().all(are_spare) {
                    world.coverage.count(Mark::new("script", "NodeDiskReplaced"));
                    world.stop(Peer::Node(node), Death::Kill);
                    let capture = self.captures.last().filter(|_| disk == Disk::Old);
                    lanes.into_iter().for_each(|it| swap_disk(world, evidence, it, capture));
                }
            }
            Action::RollBack(node) | Action::Wipe(node) => {
                let capture = self.captures.last().filter(|_| action == Action::RollBack(node));
                for lane in self.struck_lanes(world, node) {
                    swap_disk(world, evidence, lane, capture);
                }
            }
            Action::SpoilData(node) => {
                for lane in world.topology.lanes_of(node) {
                    for group in evidence.groups() {
                        p9_last_copies::before_rot(world, evidence, group, lane);
                    }
                    evidence.rot.push((world.now, lane));
                    world.spoil_data(lane);
                }
            }
            Action::ReplaceWitnessDisk(disk) => {
                let capture = self.captures.len().checked_sub(1).filter(|_| disk == Disk::Old);
                self.swap_witness_disk(world, evidence, WitnessId(0), capture);
            }
            Action::PauseResync(node, paused) => {
                let limit = ResyncLimit { paused, bytes_per_second: None, has_share: false };
                for lane in world.topology.lanes_of(node) {
                    world.tell(Peer::Node(lane), Input::Node(NodeInput::ResyncLimit(limit)));
                }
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

    /// A script names whole nodes. This gives the outage for each lane that it takes.
    fn parts_of(&self, world: &mut World, outage: Outage) -> Vec<Outage> {
        let each =
            |lanes: Vec<Peer>, part: &dyn Fn(Peer) -> Outage| lanes.into_iter().map(part).collect();
        match outage {
            Outage::Paused(peer) => each(self.struck(world, peer), &Outage::Paused),
            Outage::Isolated(peer) => each(self.struck(world, peer), &Outage::Isolated),
            Outage::BadDisk(peer, health) => {
                each(self.struck(world, peer), &|lane| Outage::BadDisk(lane, health))
            }
            Outage::ClockStopped(peer) => {
                each(world.topology.process_of(peer), &Outage::ClockStopped)
            }
            Outage::PairCut(from, to)
            | Outage::OneWayCut(from, to)
            | Outage::BadPath(from, to, _) => {
                let part = |Route { from, to }| match outage {
                    Outage::OneWayCut(..) => Outage::OneWayCut(from, to),
                    _ => Outage::BadPath(from, to, obstacle(outage)),
                };
                self.struck_routes(world, Route { from, to }).into_iter().map(part).collect()
            }
            _ => vec![outage],
        }
    }

    fn begin_outage(&mut self, world: &mut World, evidence: &mut Evidence, outage: Outage) {
        match outage {
            Outage::Stopped(peer, death) => world.stop(peer, death),
            Outage::Departed(node) => self.shut_down(world, evidence, node, world.now),
            Outage::Paused(peer) => {
                let before_poll = world.rng.chance(0.5);
                world.pause(peer, before_poll);
            }
            Outage::ClockStopped(peer) => freeze(world, evidence, peer),
            Outage::BadDisk(peer, health) => world.set_disk_health(peer, health),
            _ => network::obstruct(world, &routes_cut_by(world.topology, outage), obstacle(outage)),
        }
    }

    fn end_outage(&mut self, world: &mut World, outage: Outage) {
        match outage {
            Outage::Stopped(peer, _) => self.agenda.add(world.now, Step::Start(peer)),
            Outage::Departed(node) => self.agenda.add(world.now, Step::Start(Peer::Node(node))),
            Outage::Paused(peer) | Outage::ClockStopped(peer) => world.resume(peer),
            Outage::BadDisk(peer, _) => world.set_disk_health(peer, DiskHealth::Good),
            _ => network::clear(world, &routes_cut_by(world.topology, outage), obstacle(outage)),
        }
    }

    /// Whether an outage that has not ended keeps the process from starting.
    pub(super) fn is_kept_down(&self, peer: Peer) -> bool {
        self.outages.iter().any(|(outage, _)| match *outage {
            Outage::Stopped(stopped, _) => stopped.process() == peer.process(),
            Outage::Departed(node) => Peer::Node(node.disk()) == peer.process(),
            _ => false,
        })
    }
}

fn obstacle(outage: Outage) -> Obstacle {
    match outage {
        Outage::BadLink(obstacle) | Outage::BadPath(.., obstacle) => obstacle,
        _ => Obstacle::Cut,
    }
}

fn routes_cut_by(topology: Topology, outage: Outage) -> Vec<Route> {
    network::both_ways(match outage {
        Outage::Isolated(from) => {
            topology.peers().filter(|to| *to != from).map(|to| Route { from, to }).collect()
        }
        Outage::PairCut(from, to) | Outage::BadPath(from, to, _) => vec![Route { from, to }],
        Outage::OneWayCut(from, to) => return vec![Route { from, to }],
        Outage::LinkCut | Outage::BadLink(_) => {
            network::between(topology, Some(Site::A), Some(Site::B))
        }
        Outage::WitnessCut(site) => network::between(topology, Some(site), None),
        Outage::Stopped(..)
        | Outage::Departed(_)
        | Outage::Paused(_)
        | Outage::ClockStopped(..)
        | Outage::BadDisk(..) => Vec::new(),
    })
}

/// Whether the node's shard has another member with a sound disk, as far as anybody has decided.
fn is_spare(world: &World, evidence: &Evidence, group: GroupId, node: NodeId) -> bool {
    let is_sound = |placement: Placement| {
        placement.node != node && !evidence.harmed.contains(&(placement.node, group))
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
            && !evidence.harmed.contains(&(placement.node, group))
    };
    config.members.iter().any(|member| !config.members_of(member.shard).any(is_sound))
}
