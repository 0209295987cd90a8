//! Tests of resyncs that race against hosts which write as fast as they can, on a narrow link.
//!
//! Site a continues alone during a cut, and the resync begins when the cut heals. These tests
//! measure only the cost of the resync. The ordinary seeds check that the replicas are right.

mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use twinsite_protocol::gateway::{Command, GatewayInput, Tag, VolumeAddress};
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece};
use twinsite_protocol::types::ids::{GatewayId, GroupId, NodeId, Peer, ShardIndex, Site, VolumeId};
use twinsite_protocol::types::layout::{Layout, Placement, VolumeSpec};
use twinsite_protocol::types::status::{ReplicaStatus, ResyncStatus};

use crate::event_queue::ms;
use crate::evidence::sector;
use crate::rng::Rng;
use crate::scenario::plain_layout;
use crate::topology::Topology;
use crate::trace::Trace;
use crate::world::{Input, Medium, Observation, Obstacle, Route, World};

const MIB: u64 = 1 << 20;
const LINK: u64 = 16 * MIB;
const WRITE: u64 = 8 * BLOCK;
const TOPOLOGY: Topology = Topology { nodes: 6, gateways: 1, witnesses: 1 };
const GATEWAY: Peer = Peer::Gateway(GatewayId(0));

/// A shard in a test. It has one volume, to which one host writes at random with two writes in
/// flight.
#[derive(Clone, Copy)]
struct Shard {
    group: u64,
    /// Which node of each site has it.
    pair: u32,
    mib: u64,
}

impl Shard {
    fn placement(self, index: ShardIndex, site: Site) -> Placement {
        Placement { shard: index, site, node: NodeId(2 * self.pair + site.index() as u32) }
    }
}

struct Race {
    world: World,
    layouts: BTreeMap<GroupId, Layout>,
    /// The volume of each write that has not been answered, and its size.
    open: BTreeMap<Tag, (VolumeAddress, u64)>,
    writes: u64,
    /// What each shard's source last said while it had a resync.
    resyncs: BTreeMap<(GroupId, NodeId), ResyncStatus>,
}

impl Race {
    /// Sets up the shards, cuts the link and starts the hosts. Returns just after the link is
    /// healed.
    fn begin(seed: u64, shards: &[Shard]) -> Race {
        Race::begin_with(seed, shards, |race, volumes| {
            for (address, size) in volumes.iter().flat_map(|volume| [*volume; 2]) {
                race.write(address, size);
            }
        })
    }

    /// The same, but the hosts do only what `during_cut` starts. It gets the volumes and their sizes.
    fn begin_with(
        seed: u64,
        shards: &[Shard],
        during_cut: impl FnOnce(&mut Race, &[(VolumeAddress, u64)]),
    ) -> Race {
        let world =
            World::new(TOPOLOGY, Medium::Narrow(LINK), true, Rng::new(seed), Trace::new(false));
        let (layouts, open, resyncs) = Default::default();
        let mut race = Race { world, layouts, open, writes: 0, resyncs };
        let volumes: Vec<_> =
            (0..).zip(shards).map(|(id, it)| race.add(VolumeId(id), *it)).collect();
        TOPOLOGY.peers().for_each(|peer| race.world.start(peer));
        for node in TOPOLOGY.nodes() {
            race.send_input(node, NodeInput::FreeSpace(u64::MAX));
        }
        race.publish();
        race.run_for(ms(2000));
        for (address, size) in &volumes {
            let layout = race.layouts.get_mut(&address.group).unwrap();
            layout.founded = true;
            layout.volumes.push(VolumeSpec {
                id: address.volume,
                shard: address.shard,
                size: *size,
            });
        }
        race.publish();
        race.run_for(ms(2000));

        routes_between_sites().for_each(|route| race.world.obstruct(route, Obstacle::Cut));
        race.run_for(ms(3000));
        during_cut(&mut race, &volumes);
        race.run_for(ms(2000));
        routes_between_sites().for_each(|route| race.world.clear(route, Obstacle::Cut));
        race
    }

    fn add(&mut self, volume: VolumeId, shard: Shard) -> (VolumeAddress, u64) {
        let group = GroupId(shard.group);
        let layout = self.layouts.entry(group).or_insert_with(|| plain_layout(group));
        let index = ShardIndex(layout.placements.len() as u16 / 2);
        layout.placements.extend(Site::BOTH.map(|site| shard.placement(index, site)));
        (VolumeAddress { group, shard: index, volume }, shard.mib * MIB)
    }

    fn set_priority(&mut self, group: u64, priority: i32) {
        self.layouts.get_mut(&GroupId(group)).unwrap().resync.priority = priority;
        self.publish();
    }

    fn publish(&mut self) {
        for layout in self.layouts.values_mut() {
            layout.revision += 1;
            for placement in &layout.placements {
                let input = Input::Node(NodeInput::Layout(layout.clone()));
                self.world.send_input(Peer::Node(placement.node), input);
            }
            let placements = GatewayInput::Placements(layout.group, layout.placements.clone());
            self.world.send_input(GATEWAY, Input::Gateway(placements));
        }
    }

    fn send_input(&mut self, node: NodeId, input: NodeInput) {
        self.world.send_input(Peer::Node(node), Input::Node(input));
    }

    /// Starts a host that writes to the first `size` bytes of a volume for ever.
    fn write(&mut self, address: VolumeAddress, size: u64) {
        let offset = self.world.rng.below(size / WRITE) * WRITE;
        let data = |tag| sector::fill(tag, Extent { offset, len: WRITE }, sector::Pattern::Plain);
        let tag = self.request(address, data);
        self.open.insert(tag, (address, size));
    }

    fn trim(&mut self, address: VolumeAddress, Extent { offset, len }: Extent) {
        self.request(address, |_| Piece { offset, content: Content::Zero(len) });
    }

    fn request(&mut self, address: VolumeAddress, piece: impl FnOnce(Tag) -> Piece) -> Tag {
        self.writes += 1;
        let tag = Tag(self.writes);
        let input = GatewayInput::Request(
            tag,
            address,
            Command::Write(piece(tag), Default::default()),
            Duration::ZERO,
        );
        self.world.send_input(GATEWAY, Input::Gateway(input));
        tag
    }

    fn run_for(&mut self, span: Duration) {
        let end = self.world.now + span;
        while self.world.now < end {
            self.world.advance(self.world.next_at());
            self.world.step();
            while let Some(observation) = self.world.observations.pop_front() {
                self.take(observation);
            }
        }
    }

    fn take(&mut self, observation: Observation) {
        match observation {
            Observation::Answer { tag, result, .. } => {
                assert!(result.is_ok(), "a write failed: {result:?}");
                if let Some((address, size)) = self.open.remove(&tag) {
                    self.write(address, size);
                }
            }
            Observation::Replicas(node, replicas) => {
                for ReplicaStatus { group, resyncs, .. } in replicas {
                    self.resyncs.extend(resyncs.into_iter().map(|it| ((group, node), it)));
                }
            }
            _ => {}
        }
    }

    fn resyncs(&self, group: u64) -> impl Iterator<Item = &ResyncStatus> {
        self.resyncs.iter().filter(move |((of, _), _)| of.0 == group).map(|(_, resync)| resync)
    }

    fn copied(&self, group: u64) -> u64 {
        self.resyncs(group).map(|resync| resync.copied_bytes).sum()
    }

    fn is_in_sync(&self, group: u64) -> bool {
        let layout = &self.layouts[&GroupId(group)];
        let replicas = self.world.replicas(layout.placements[0].node);
        let config =
            replicas.into_iter().find(|replica| replica.group == layout.group).unwrap().config;
        config.is_some_and(|config| config.sole_site().is_none())
    }

    fn finish(&mut self, group: u64) {
        let deadline = self.world.now + ms(120_000);
        while !self.is_in_sync(group) {
            assert!(self.world.now < deadline, "group {group} never ended: {:?}", self.resyncs);
            self.run_for(ms(20));
        }
    }
}

fn routes_between_sites() -> impl Iterator<Item = Route> {
    let at = |site| TOPOLOGY.peers_at(Some(site));
    let routes = at(Site::A).flat_map(move |from| at(Site::B).map(move |to| Route { from, to }));
    routes.flat_map(|route| [route, route.back()])
}
