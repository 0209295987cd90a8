//! Resyncs against hosts that write as fast as they are answered, on a narrow link.
//!
//! Site a goes on alone through a cut, and then the race is on. It measures only what resync costs.
//! Whether the copies are right is for the seeds with a referee.

mod limits;
mod long_cut;
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinsite_protocol::gateway::{
    ConnectionId, GatewayInput, Handshake, HostEffect, HostEvent, HostRequest, Identity, Tag,
    VolumeAddress,
};
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece};
use twinsite_protocol::types::ids::{
    GatewayId, GroupId, Lane, NodeId, Peer, ShardIndex, Site, VolumeId,
};
use twinsite_protocol::types::layout::{Layout, Placement, VolumeSpec};
use twinsite_protocol::types::status::{ReplicaStatus, ResyncStatus};

use crate::agenda::{Time, ms};
use crate::evidence::sector;
use crate::rng::Rng;
use crate::scenario::plain_layout;
use crate::topology::Topology;
use crate::trace::Trace;
use crate::world::{Input, Medium, Notice, Obstacle, Route, World};

const MIB: u64 = 1 << 20;
const LINK: u64 = 16 * MIB;
const WRITE: u64 = 8 * BLOCK;
const TOPOLOGY: Topology = Topology { nodes: 6, lanes: 1, gateways: 1, witnesses: 1 };
const GATEWAY: Peer = Peer::Gateway(GatewayId(0));

/// A survivor's writes wait for a recorder, which takes a dozen times as long as its disk. So a
/// host has this many writes open until its group is in sync, or it would not outrun a resync.
const SURVIVOR_DEPTH: usize = 16;

/// One of a host's open writes, which is followed by another when it is answered.
#[derive(Clone, Copy)]
struct Stream {
    address: VolumeAddress,
    size: u64,
    ends_in_sync: bool,
}

/// Each has one volume, to which two hosts write at random.
#[derive(Clone, Copy)]
struct Shard {
    group: u64,
    /// Which node of each site has it, and in which lane.
    nodes: [u32; 2],
    lane: Lane,
    mib: u64,
}

impl Shard {
    fn placement(self, index: ShardIndex, site: Site) -> Placement {
        Placement {
            shard: index,
            site,
            node: NodeId(2 * u64::from(self.nodes[site.index()]) + site.index() as u64)
                .with_lane(self.lane),
        }
    }
}

struct Race {
    world: World,
    layouts: BTreeMap<GroupId, Layout>,
    /// The writes that have not been answered.
    open: BTreeMap<Tag, Stream>,
    /// The groups that a node has last reported to have one site.
    exposed: BTreeSet<GroupId>,
    writes: u64,
    /// When each write was answered, until somebody takes that.
    answered: Vec<(Tag, Time)>,
    connections: BTreeSet<ConnectionId>,
    /// What each shard's source last said while it had a resync.
    resyncs: BTreeMap<(GroupId, NodeId), ResyncStatus>,
    /// The blocks that each joiner has staged and not yet admitted.
    staged: BTreeMap<(GroupId, NodeId), BTreeSet<u64>>,
}

impl Race {
    /// Returns just as the link has been healed.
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
        let lanes = shards.iter().map(|shard| shard.lane.0 + 1).fold(1, u8::max);
        let topology = Topology { lanes, ..TOPOLOGY };
        let world =
            World::new(topology, Medium::Narrow(LINK), true, Rng::new(seed), Trace::new(false));
        Race::begin_in(world, shards, |race, volumes| {
            during_cut(race, volumes);
            race.run_for(ms(2000));
        })
    }

    fn begin_in(
        world: World,
        shards: &[Shard],
        during_cut: impl FnOnce(&mut Race, &[(VolumeAddress, u64)]),
    ) -> Race {
        let topology = world.topology;
        let (layouts, open, exposed, resyncs) = Default::default();
        let mut race = Race {
            world,
            layouts,
            open,
            exposed,
            writes: 0,
            answered: Vec::new(),
            connections: BTreeSet::new(),
            resyncs,
            staged: BTreeMap::new(),
        };
        let volumes: Vec<_> =
            (0..).zip(shards).map(|(id, it)| race.add(VolumeId(id), *it)).collect();
        topology.peers().for_each(|peer| race.world.start(peer));
        while !topology.peers().all(|peer| race.world.is_up(peer)) {
            race.run_for(ms(20));
        }
        for node in topology.nodes() {
            race.tell(node, NodeInput::FreeSpace(u64::MAX));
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

        routes_between_sites(topology).for_each(|route| race.world.obstruct(route, Obstacle::Cut));
        race.run_for(ms(3000));
        during_cut(&mut race, &volumes);
        routes_between_sites(topology).for_each(|route| race.world.clear(route, Obstacle::Cut));
        race
    }

    fn add(&mut self, volume: VolumeId, shard: Shard) -> (VolumeAddress, u64) {
        let group = GroupId(shard.group.into());
        let layout = self.layouts.entry(group).or_insert_with(|| plain_layout(group));
        let index = ShardIndex(layout.placements.len() as u16 / 2);
        layout.placements.extend(Site::BOTH.map(|site| shard.placement(index, site)));
        (VolumeAddress { group, shard: index, volume }, shard.mib * MIB)
    }

    fn set_priority(&mut self, group: u64, priority: i32) {
        self.layouts.get_mut(&GroupId(group.into())).unwrap().resync.priority = priority;
        self.publish();
    }

    fn publish(&mut self) {
        for layout in self.layouts.values_mut() {
            layout.revision += 1;
            for placement in &layout.placements {
                let input = Input::Node(NodeInput::Layout(layout.clone().into()));
                self.world.tell(Peer::Node(placement.node), input);
            }
            let placements = GatewayInput::Placements(layout.group, layout.placements.clone());
            self.world.tell(GATEWAY, Input::Gateway(placements));
        }
    }

    fn tell(&mut self, node: NodeId, input: NodeInput) {
        self.world.tell(Peer::Node(node), Input::Node(input));
    }

    /// Starts a host that writes to the first `size` bytes of a volume for ever.
    fn write(&mut self, address: VolumeAddress, size: u64) {
        for nth in 0..SURVIVOR_DEPTH {
            self.write_next(Stream { address, size, ends_in_sync: nth > 0 });
        }
    }

    fn write_next(&mut self, stream: Stream) {
        let Stream { address, size, .. } = stream;
        let offset = self.world.rng.below(size / WRITE) * WRITE;
        let data = |tag| sector::fill(tag, Extent { offset, len: WRITE }, sector::Pattern::Plain);
        let tag = self.request(address, data);
        self.open.insert(tag, stream);
    }

    fn trim(&mut self, address: VolumeAddress, Extent { offset, len }: Extent) {
        self.request(address, |_| Piece { offset, content: Content::Zero(len) });
    }

    fn request(&mut self, address: VolumeAddress, piece: impl FnOnce(Tag) -> Piece) -> Tag {
        self.writes += 1;
        let tag = Tag(self.writes);
        let id = ConnectionId(address.volume.0);
        if self.connections.insert(id) {
            let (host, is_certified, attachment) = Default::default();
            let identity = Identity::Anonymous;
            let handshake =
                Box::new(Handshake { address, host, is_certified, attachment, identity });
            let connected = GatewayInput::Host(id, HostEvent::Connected(handshake));
            self.world.tell(GATEWAY, Input::Gateway(connected));
        }
        self.world.tell(GATEWAY, Input::Request(id, tag, HostRequest::Write(piece(tag))));
        tag
    }

    fn run_for(&mut self, span: Duration) {
        let end = self.world.now + span;
        while self.world.now < end {
            self.next_event();
        }
    }

    /// Unlike that, it does not go beyond the time.
    fn run_until(&mut self, time: Time) {
        while self.world.next_at() <= time {
            self.next_event();
        }
        self.world.advance(time);
    }

    fn next_event(&mut self) {
        self.world.advance(self.world.next_at());
        self.world.step();
        while let Some(notice) = self.world.notices.pop_front() {
            self.take(notice);
        }
    }

    fn take(&mut self, notice: Notice) {
        match notice {
            Notice::Host { connection, effect: HostEffect::Check(check, _), .. } => {
                let seen = HostEvent::Seen { check, is_there: true, checks: 0 };
                self.world.tell(GATEWAY, Input::Gateway(GatewayInput::Host(connection, seen)));
            }
            Notice::Host { effect: HostEffect::Done { tag, result, .. }, .. } => {
                assert!(result.is_ok(), "a write failed: {result:?}");
                self.answered.push((tag, self.world.now));
                if let Some(stream) = self.open.remove(&tag)
                    && (!stream.ends_in_sync || self.exposed.contains(&stream.address.group))
                {
                    self.write_next(stream);
                }
            }
            Notice::Copies(node, copies) => {
                for ReplicaStatus { group, resyncs, config, placement, .. } in copies {
                    match config.and_then(|config| config.sole_site()) {
                        _ if placement.site != Site::A => {}
                        Some(_) => _ = self.exposed.insert(group),
                        None => _ = self.exposed.remove(&group),
                    }
                    self.resyncs.extend(resyncs.into_iter().map(|it| ((group, node), it)));
                }
            }
            Notice::Staged(node, image, pieces) => {
                let blocks =
                    pieces.iter().filter(|it| it.payload() > 0).flat_map(|it| it.extent().blocks());
                self.staged.entry((image.group, node)).or_default().extend(blocks);
            }
            Notice::Admitted(node, group) | Notice::Discarded(node, group) => {
                _ = self.staged.remove(&(group, node))
            }
            _ => {}
        }
    }

    fn resyncs(&self, group: u64) -> impl Iterator<Item = &ResyncStatus> {
        self.resyncs
            .iter()
            .filter(move |((of, _), _)| of.0 == group.into())
            .map(|(_, resync)| resync)
    }

    fn copied(&self, group: u64) -> u64 {
        self.resyncs(group).map(|resync| resync.copied_bytes).sum()
    }

    fn is_in_sync(&self, group: u64) -> bool {
        let layout = &self.layouts[&GroupId(group.into())];
        let copies = self.world.copies(layout.placements[0].node);
        let config = copies.into_iter().find(|copy| copy.group == layout.group).unwrap().config;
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

fn routes_between_sites(topology: Topology) -> impl Iterator<Item = Route> {
    let at = move |site| topology.peers_at(Some(site));
    let routes = at(Site::A).flat_map(move |from| at(Site::B).map(move |to| Route { from, to }));
    routes.flat_map(|route| [route, route.back()])
}
