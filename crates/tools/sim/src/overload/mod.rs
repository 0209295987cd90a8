//! Hosts that offer more than the link, a disk or an operator's limit lets through.
//!
//! It measures what flow control is for: throughput, recovery and the latency of other groups. Whether
//! the answers are right is for the seeds with a referee.

mod tests;

use std::ops::Range;
use std::time::Duration;

use twinsite_protocol::gateway::{
    ConnectionId, GatewayInput, Handshake, HostEffect, HostEvent, HostRequest, Identity, Tag,
    VolumeAddress,
};
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::extent::{Content, Piece};
use twinsite_protocol::types::ids::{GatewayId, GroupId, NodeId, Peer, ShardIndex, Site, VolumeId};
use twinsite_protocol::types::layout::{Placement, VolumeSpec};

use crate::agenda::{NEVER, Time, ms};
use crate::rng::Rng;
use crate::scenario::plain_layout;
use crate::topology::Topology;
use crate::trace::Trace;
use crate::world::{Input, Medium, Notice, World};

const GATEWAY: Peer = Peer::Gateway(GatewayId(0));
const GROUPS: u64 = 48;
const VOLUME_SIZE: u64 = 8 << 20;

/// Volume 23 is in group 2.
fn address(volume: u64) -> VolumeAddress {
    let group = GroupId((volume / 10).into());
    VolumeAddress { group, shard: ShardIndex(0), volume: VolumeId(volume) }
}

#[derive(Clone, Copy)]
enum Pace {
    /// So many bytes a second, whatever the answers do.
    Rate(u64),
    /// So many writes outstanding.
    Depth(usize),
}

/// It writes one volume from end to end, over and over. Its index is its connection's id.
struct Host {
    gateway: Peer,
    next: Piece,
    pace: Pace,
    next_at: Time,
    open: usize,
    checks: usize,
}

/// Its index is its tag.
struct Write {
    host: usize,
    issued: Time,
    /// When it was answered, and whether it succeeded.
    answer: Option<(Time, bool)>,
}

struct Overload {
    world: World,
    hosts: Vec<Host>,
    writes: Vec<Write>,
}

impl Overload {
    /// Returns once the groups serve. The link carries `link` bytes a second.
    fn new(seed: u64, link: u64) -> Overload {
        Overload::with(seed, Medium::Narrow(link), 1)
    }

    /// The same with a gateway at each site, and with the nodes' threads as the only limit.
    fn calm(seed: u64) -> Overload {
        let mut run = Overload::with(seed, Medium::Values, 2);
        run.world.turns = Some(Default::default());
        run
    }

    fn with(seed: u64, medium: Medium, gateways: u32) -> Overload {
        let topology = Topology { nodes: 2, lanes: 1, gateways, witnesses: 1 };
        let world = World::new(topology, medium, true, Rng::new(seed), Trace::new(false));
        let mut run = Overload { world, hosts: Vec::new(), writes: Vec::new() };
        topology.peers().for_each(|peer| run.world.start(peer));
        for founded in [false, true] {
            (0..GROUPS).for_each(|group| run.publish(group, founded));
            run.run_for(ms(1500));
        }
        run
    }

    fn publish(&mut self, group: u64, founded: bool) {
        let (mut layout, shard) = (plain_layout(GroupId(group.into())), ShardIndex(0));
        let place = |site: Site| Placement { shard, site, node: NodeId(site.index() as u64) };
        layout.placements.extend(Site::BOTH.map(place));
        layout.prefer = Site::BOTH[group as usize % 2];
        if founded {
            let spec = |n| VolumeSpec { id: VolumeId(10 * group + n), shard, size: VOLUME_SIZE };
            (layout.founded, layout.revision) = (true, layout.revision + 1);
            layout.volumes.extend((0..4).map(spec));
        }
        for placement in &layout.placements {
            let input = Input::Node(NodeInput::Layout(layout.clone().into()));
            self.world.tell(Peer::Node(placement.node), input);
        }
        for gateway in self.world.topology.peers().filter(|it| matches!(it, Peer::Gateway(_))) {
            let placements = GatewayInput::Placements(layout.group, layout.placements.clone());
            self.world.tell(gateway, Input::Gateway(placements));
        }
    }

    fn tell(&mut self, input: GatewayInput) {
        self.world.tell(GATEWAY, Input::Gateway(input));
    }

    /// Starts a host, and returns its index.
    fn start(&mut self, volume: u64, size: u64, pace: Pace) -> usize {
        self.start_at(GATEWAY, volume, size, pace)
    }

    fn start_at(&mut self, gateway: Peer, volume: u64, size: u64, pace: Pace) -> usize {
        let (address, identity, index) = (address(volume), Identity::Anonymous, self.hosts.len());
        let (host, is_certified, attachment) = Default::default();
        let handshake = Box::new(Handshake { address, host, is_certified, attachment, identity });
        let next = Piece { offset: 0, content: Content::Data(vec![7; size as usize].into()) };
        self.hosts.push(Host { gateway, next, pace, next_at: self.world.now, open: 0, checks: 0 });
        self.tell_of(ConnectionId(index as u64), HostEvent::Connected(handshake));
        index
    }

    fn tell_of(&mut self, id: ConnectionId, event: HostEvent) {
        let gateway = self.hosts[id.0 as usize].gateway;
        self.world.tell(gateway, Input::Gateway(GatewayInput::Host(id, event)));
    }

    /// Stops these hosts, and runs until they have all their answers.
    fn drain(&mut self, hosts: &[usize]) {
        hosts.iter().for_each(|host| self.hosts[*host].next_at = NEVER);
        let deadline = self.world.now + ms(10_000);
        while hosts.iter().any(|host| self.hosts[*host].open > 0) {
            assert!(self.world.now < deadline, "a write has had no answer for 10 s");
            self.run_for(ms(10));
        }
    }

    /// Returns the time for which it ran.
    fn run_for(&mut self, span: Duration) -> Range<Time> {
        let during = self.world.now..self.world.now + span;
        while self.world.now < during.end {
            let is_paced = |it: &&Host| matches!(it.pace, Pace::Rate(_));
            let due =
                self.hosts.iter().filter(is_paced).map(|it| it.next_at).fold(NEVER, Time::min);
            let next = self.world.next_at();
            self.world.advance(next.min(due));
            if next <= due {
                self.world.step();
            }
            while let Some(notice) = self.world.notices.pop_front() {
                self.take(notice);
            }
            (0..self.hosts.len()).for_each(|host| self.issue(host));
        }
        during
    }

    fn issue(&mut self, index: usize) {
        let (host, now) = (&mut self.hosts[index], self.world.now);
        while host.next_at <= now {
            let size = host.next.payload();
            match host.pace {
                Pace::Depth(depth) if host.open >= depth => return,
                Pace::Depth(_) => {}
                Pace::Rate(rate) => host.next_at += ms(1000) * size as u32 / rate as u32,
            }
            (host.open, host.next.offset) =
                (host.open + 1, (host.next.offset + size) % VOLUME_SIZE);
            let (id, tag) = (ConnectionId(index as u64), Tag(self.writes.len() as u64));
            self.writes.push(Write { host: index, issued: now, answer: None });
            self.world
                .tell(host.gateway, Input::Request(id, tag, HostRequest::Write(host.next.clone())));
        }
    }

    fn take(&mut self, notice: Notice) {
        match notice {
            Notice::Host { connection, effect: HostEffect::Check(check, _), .. } => {
                self.hosts[connection.0 as usize].checks += 1;
                let seen = HostEvent::Seen { check, is_there: true, checks: 0 };
                self.tell_of(connection, seen);
            }
            Notice::Host { effect: HostEffect::Done { tag, result, .. }, .. } => {
                let write = &mut self.writes[tag.0 as usize];
                write.answer = Some((self.world.now, result.is_ok()));
                self.hosts[write.host].open -= 1;
            }
            _ => {}
        }
    }

    fn writes_of(&self, hosts: &[usize]) -> impl Iterator<Item = &Write> {
        self.writes.iter().filter(|write| hosts.contains(&write.host))
    }

    fn errors(&self, hosts: &[usize]) -> usize {
        self.writes_of(hosts).filter(|write| matches!(write.answer, Some((_, false)))).count()
    }

    /// The bytes a second of the hosts' writes that succeeded in this time.
    fn carried(&self, hosts: &[usize], during: &Range<Time>) -> f64 {
        let is_good = |it: &&Write| it.answer.is_some_and(|(at, ok)| ok && during.contains(&at));
        let sizes =
            self.writes_of(hosts).filter(is_good).map(|it| self.hosts[it.host].next.payload());
        sizes.sum::<u64>() as f64 / (during.end - during.start).as_secs_f64()
    }

    /// Of the hosts' writes that were issued in this time.
    fn p99(&self, hosts: &[usize], during: &Range<Time>) -> Duration {
        let chosen = self.writes_of(hosts).filter(|write| during.contains(&write.issued));
        let took = |write: &Write| write.answer.map_or(self.world.now, |(at, _)| at) - write.issued;
        let mut times = Vec::from_iter(chosen.map(took));
        times.sort();
        times[times.len() * 99 / 100]
    }
}
