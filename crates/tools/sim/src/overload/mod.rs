//! Hosts that offer more than the link or a disk can carry, without any fault.
//!
//! It measures what flow control promises: answers within 10 s, goodput, recovery and isolation.
//! Whether the answers are right is for the seeds with a checker.

mod tests;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use twinsite_protocol::flow::tuning::START_DEADLINE;
use twinsite_protocol::flow::{Account, Budget, Permit};
use twinsite_protocol::gateway::{Command, GatewayInput, Tag, VolumeAddress};
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::extent::{Content, Piece};
use twinsite_protocol::types::ids::{GatewayId, GroupId, NodeId, Peer, ShardIndex, Site, VolumeId};
use twinsite_protocol::types::layout::{Placement, VolumeSpec};

use crate::event_queue::{NEVER, Time, ms};
use crate::rng::Rng;
use crate::scenario::plain_layout;
use crate::topology::Topology;
use crate::trace::Trace;
use crate::world::{Input, Medium, Observation, World};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
const TOPOLOGY: Topology = Topology { nodes: 4, gateways: 2, witnesses: 1 };

/// The groups lie on two pairs of nodes in turn, and prefer the sites in turn. Volume 23 is in
/// group 2.
const GROUPS: u64 = 8;

/// How a host issues its writes.
#[derive(Clone, Copy)]
enum Pace {
    /// So many bytes a second, whatever the answers do.
    Rate(u64),
    /// So many writes outstanding.
    Depth(usize),
}

/// A host that writes the start of one volume over and over.
struct Host {
    site: Site,
    volume: u64,
    data: Piece,
    pace: Pace,
    next_at: Time,
    open: usize,
    /// The writes that wait for the gateway's budget.
    socket: VecDeque<Tag>,
}

struct Write {
    host: usize,
    issued: Time,
    permit: Option<Permit>,
    /// When it was answered, and whether it succeeded.
    answer: Option<(Time, bool)>,
}

struct Overload {
    world: World,
    accounts: Vec<Arc<Account>>,
    hosts: Vec<Host>,
    writes: Vec<Write>,
}

impl Overload {
    /// Returns once the groups serve. The link carries `link` bytes a second.
    fn new(seed: u64, link: u64) -> Overload {
        let world =
            World::new(TOPOLOGY, Medium::Narrow(link), true, Rng::new(seed), Trace::new(false));
        let budget = Budget::default();
        let accounts = (0..GROUPS).map(|_| budget.open_account()).collect();
        let mut run = Overload { world, accounts, hosts: Vec::new(), writes: Vec::new() };
        TOPOLOGY.peers().for_each(|peer| run.world.start(peer));
        for founded in [false, true] {
            (0..GROUPS).for_each(|group| run.publish(group, founded));
            run.run_for(ms(1500));
        }
        run
    }

    fn publish(&mut self, group: u64, founded: bool) {
        let (mut layout, shard) = (plain_layout(GroupId(group)), ShardIndex(0));
        let node = |site: Site| NodeId(2 * (group as u32 % 2) + site.index() as u32);
        layout.placements.extend(Site::BOTH.map(|site| Placement {
            shard,
            site,
            node: node(site),
        }));
        layout.prefer = Site::BOTH[group as usize / 2 % 2];
        if founded {
            let spec = |n| VolumeSpec { id: VolumeId(10 * group + n), shard, size: 32 * MIB };
            (layout.founded, layout.revision, layout.volumes) =
                (true, 2, (0..10).map(spec).collect());
        }
        for placement in &layout.placements {
            let input = Input::Node(NodeInput::Layout(layout.clone()));
            self.world.send_input(Peer::Node(placement.node), input);
        }
        for site in Site::BOTH {
            let placements = GatewayInput::Placements(layout.group, layout.placements.clone());
            self.tell_gateway_at(site, placements);
        }
    }

    fn tell_gateway(&mut self, input: GatewayInput) {
        self.tell_gateway_at(Site::A, input);
    }

    fn tell_gateway_at(&mut self, site: Site, input: GatewayInput) {
        self.world.send_input(Peer::Gateway(GatewayId(site.index() as _)), Input::Gateway(input));
    }

    /// Starts a host at site a, and returns its index.
    fn start(&mut self, volume: u64, size: u64, pace: Pace) -> usize {
        self.start_at(Site::A, volume, size, pace)
    }

    fn start_at(&mut self, site: Site, volume: u64, size: u64, pace: Pace) -> usize {
        let data = Piece { offset: 0, content: Content::Data(vec![7; size as usize].into()) };
        let (next_at, socket) = (self.world.now, VecDeque::new());
        self.hosts.push(Host { site, volume, data, pace, next_at, open: 0, socket });
        self.hosts.len() - 1
    }

    fn stop(&mut self, hosts: &[usize]) {
        hosts.iter().for_each(|host| self.hosts[*host].next_at = NEVER);
    }

    /// Runs until these hosts have all their answers.
    fn drain(&mut self, hosts: &[usize]) {
        self.stop(hosts);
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
            self.world.advance(self.world.next_at());
            self.world.step();
            while let Some(observation) = self.world.observations.pop_front() {
                if let Observation::Answer { tag, result, .. } = observation {
                    self.answer(tag, result.is_ok());
                }
            }
            for host in 0..self.hosts.len() {
                self.issue(host);
                self.read_socket(host);
            }
        }
        during
    }

    fn issue(&mut self, index: usize) {
        let (host, now) = (&mut self.hosts[index], self.world.now);
        while host.next_at <= now {
            match host.pace {
                Pace::Depth(depth) if host.open >= depth => return,
                Pace::Depth(_) => {}
                Pace::Rate(rate) => {
                    host.next_at += ms(1000) * host.data.payload() as u32 / rate as u32
                }
            }
            host.open += 1;
            host.socket.push_back(Tag(self.writes.len() as u64));
            self.writes.push(Write { host: index, issued: now, permit: None, answer: None });
        }
    }

    /// Stands in for the NBD server. Unlike that, it knows how long each write has been waiting.
    fn read_socket(&mut self, index: usize) {
        while let Some(&tag) = self.hosts[index].socket.front() {
            let (host, write) = (&self.hosts[index], &mut self.writes[tag.0 as usize]);
            let (group, waited) = (host.volume / 10, self.world.now - write.issued);
            write.permit = self.accounts[group as usize].try_take(host.data.payload());
            if write.permit.is_some() {
                let (group, volume) = (GroupId(group), VolumeId(host.volume));
                let address = VolumeAddress { group, shard: ShardIndex(0), volume };
                let command = Command::Write(host.data.clone(), Default::default());
                let request = GatewayInput::Request(tag, address, command, waited);
                self.tell_gateway_at(host.site, request);
            } else if waited > START_DEADLINE {
                self.answer(tag, false);
            } else {
                return;
            }
            self.hosts[index].socket.pop_front();
        }
    }

    fn answer(&mut self, tag: Tag, succeeded: bool) {
        let (write, now) = (&mut self.writes[tag.0 as usize], self.world.now);
        assert!(now - write.issued < ms(10_000), "an answer took {:?}", now - write.issued);
        (write.permit, write.answer) = (None, Some((now, succeeded)));
        self.hosts[write.host].open -= 1;
    }

    fn errors(&self, hosts: &[usize]) -> usize {
        let writes = self.writes.iter().filter(|write| hosts.contains(&write.host));
        writes.filter(|write| matches!(write.answer, Some((_, false)))).count()
    }

    /// The bytes a second of the hosts' writes that succeeded in this time.
    fn goodput(&self, hosts: &[usize], during: &Range<Time>) -> f64 {
        let writes = self.writes.iter().filter(|write| hosts.contains(&write.host));
        let good = writes.filter(|it| it.answer.is_some_and(|(at, ok)| ok && during.contains(&at)));
        let bytes: u64 = good.map(|write| self.hosts[write.host].data.payload()).sum();
        bytes as f64 / (during.end - during.start).as_secs_f64()
    }

    /// Of the hosts' writes that were issued in this time.
    fn p99(&self, hosts: &[usize], during: &Range<Time>) -> Duration {
        let chosen = |write: &&Write| hosts.contains(&write.host) && during.contains(&write.issued);
        let took = |write: &Write| write.answer.map_or(self.world.now, |(at, _)| at) - write.issued;
        let mut times = Vec::from_iter(self.writes.iter().filter(chosen).map(took));
        times.sort();
        times[times.len() * 99 / 100]
    }
}
