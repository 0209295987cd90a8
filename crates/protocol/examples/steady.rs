//! What a write costs the state machines and their encoding: `steady VOLUMES WRITES`.
//!
//! One lane of a gateway and of a node at each site run in one thread, under a load like `peak`. Sockets, TLS and
//! the store cost nothing here. The clock is simulated, so every run does the same work, and this counts the
//! instructions and the misses of a lane's cache on a machine that is too busy to time anything:
//!
//!     valgrind --tool=callgrind --cache-sim=yes --LL=1310720,20,64 --toggle-collect='*measured*' steady 3000 20000
//!
//! Set `GLIBC_TUNABLES=glibc.cpu.x86_rep_movsb_threshold=1000000`, or each byte of a payload's copy may count as one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use twinsite_protocol::gateway::{
    ConnectionId, Gateway, GatewayInput, GatewayOutput, Handshake, HostEffect, HostEvent,
    HostRequest, Identity, Tag, VolumeAddress,
};
use twinsite_protocol::node::{Node, NodeInput, NodeOptions, NodeOutput};
use twinsite_protocol::types::extent::{BLOCK, Content, Extent, Piece};
use twinsite_protocol::types::fence::{Access, Attachment, FencePolicy, NameHash, Profile, Role};
use twinsite_protocol::types::ids::{
    GatewayId, GroupId, Lsn, NodeId, Peer, ShardIndex, Site, VolumeId, WitnessId,
};
use twinsite_protocol::types::layout::{Layout, Placement, Resume, VolumeSpec, WhenStale};
use twinsite_protocol::types::store::{Answer, Change, Digests, Query, StoreOp};
use twinsite_protocol::types::time::{Instant, TICK};
use twinsite_protocol::types::version::Version;
use twinsite_protocol::util::codec;
use twinsite_protocol::witness::{Witness, WitnessInput, WitnessOutput};
use twinsite_protocol::{Effect, Event, Machine};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WITNESS: Peer = Peer::Witness(WitnessId(0));
/// A group of 20 volumes has a shard on each of four lanes.
const GROUP_VOLUMES: u64 = 5;
const BLOCKS: u64 = 1 << 20;

/// In each step every machine takes a turn, and each site's hosts send so many requests, a fifth of them reads.
const STEP: Duration = Duration::from_micros(125);
const REQUESTS_PER_STEP: usize = 8;
const ACROSS_LINK: Duration = Duration::from_micros(750);

/// The writes between two checkpoints, for which the store keeps their data.
const CHECKPOINT_WRITES: usize = 30_000;

fn node_of(site: Site) -> NodeId {
    NodeId(site.index() as u64 + 1)
}

fn gateway_of(site: Site) -> GatewayId {
    GatewayId(site.index() as u64 + 1)
}

/// Ids are drawn at random, and so take the most bytes.
fn address_of(volume: u64) -> VolumeAddress {
    let group = u128::from(volume / GROUP_VOLUMES + 1).wrapping_mul(u128::MAX / 1_000_003);
    let volume = VolumeId((volume + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    VolumeAddress { group: GroupId(group), shard: ShardIndex(0), volume }
}

fn placements() -> Vec<Placement> {
    Site::BOTH.map(|site| Placement { shard: ShardIndex(0), site, node: node_of(site) }).into()
}

/// The hosts of even groups are at site a. One group in four prefers the other site.
fn layout(group: u64, founded: bool) -> Layout {
    let spec = |volume| VolumeSpec {
        id: address_of(group * GROUP_VOLUMES + volume).volume,
        shard: ShardIndex(0),
        size: BLOCKS * BLOCK,
    };
    let mut auto = FencePolicy::default();
    auto.access = auto.access.changed_to(Access::Auto);
    Layout {
        group: address_of(group * GROUP_VOLUMES).group,
        key: Default::default(),
        revision: 1 + u64::from(founded),
        prefer: Site::BOTH[(group as usize + usize::from(group / 2 % 4 == 3)) % 2],
        when_stale: WhenStale::Forward,
        resume: Resume::Auto,
        placements: placements(),
        vacating: Vec::new(),
        founded,
        volumes: (0..GROUP_VOLUMES).filter(|_| founded).map(spec).collect(),
        deleted_volumes: Vec::new(),
        given_up_volumes: Vec::new(),
        snapshots: Default::default(),
        fences: (0..GROUP_VOLUMES)
            .filter(|_| founded)
            .map(|it| (spec(it).id, auto.clone()))
            .collect(),
        verify: 0,
        birth: None,
        reads: Default::default(),
        scrub_period: twinsite_protocol::types::scrub::DEFAULT_PERIOD,
        resync: Default::default(),
    }
}

/// Frames on their way, and when each arrives.
type Path = VecDeque<(Instant, Vec<u8>)>;

#[derive(Default)]
struct Network {
    now: Instant,
    ticks: bool,
    /// By receiver and sender, with the times at which they arrive.
    paths: BTreeMap<(Peer, Peer), Path>,
    opened: Vec<(Peer, Peer)>,
    spare: Vec<Vec<u8>>,
    messages: u64,
    bytes: u64,
}

impl Network {
    /// Like a driver, it decodes all of a turn's messages before the machine has the first.
    fn receive<M: Machine>(&mut self, me: Peer, machine: &mut M) {
        let mut events = Vec::with_capacity(64);
        for (_, peer) in self.opened.extract_if(.., |(to, _)| *to == me) {
            machine.handle(self.now, Event::Connected(peer));
        }
        for ((_, from), path) in self.paths.iter_mut().filter(|((to, _), _)| *to == me) {
            while let Some((_, mut bytes)) = path.pop_front_if(|(at, _)| *at <= self.now) {
                let mut rest = &bytes[..];
                while !rest.is_empty() {
                    let message;
                    (message, rest) = codec::take_message(rest).expect("it was encoded here");
                    events.push(Event::Message(*from, message));
                    self.messages += 1;
                }
                self.bytes += bytes.len() as u64;
                bytes.clear();
                self.spare.push(bytes);
            }
        }
        machine.expect(&events);
        events.into_iter().for_each(|it| machine.handle(self.now, it));
        if self.ticks {
            machine.handle(self.now, Event::Tick);
        }
    }

    /// Returns the effect's output, if it is one.
    fn carry_out<O>(&mut self, me: Peer, effect: Effect<O>) -> Option<O> {
        match effect {
            Effect::Local(output) => return Some(output),
            Effect::Dial(to) => self.opened.extend([(me, to), (to, me)]),
            Effect::StopDialling(_) | Effect::Hurry(..) | Effect::Close(_) => {}
            Effect::Send(to, message) => {
                let is_far = matches!((me, to), (Peer::Node(_), Peer::Node(_)));
                let at = self.now + if is_far { ACROSS_LINK } else { Duration::ZERO };
                let path = self.paths.entry((to, me)).or_default();
                if path.back().is_none_or(|(last, _)| *last != at) {
                    path.push_back((at, self.spare.pop().unwrap_or_default()));
                }
                codec::append(&message, &mut path.back_mut().expect("it has one").1);
            }
        }
        None
    }
}

struct NodeLane {
    me: Peer,
    node: Node,
    effects: Vec<Effect<NodeOutput>>,
    inputs: Vec<NodeInput>,
    journal: Vec<u8>,
    store: Vec<Change>,
}

impl NodeLane {
    /// As in memory, the journal is written within the turn.
    #[inline(never)]
    fn turn(&mut self, network: &mut Network) {
        network.receive(self.me, &mut self.node);
        for _ in 0..2 {
            self.inputs.drain(..).for_each(|it| self.node.handle(network.now, Event::Local(it)));
            self.node.poll(network.now, &mut self.effects);
            let mut synced = None;
            for output in self.effects.drain(..).filter_map(|it| network.carry_out(self.me, it)) {
                match output {
                    NodeOutput::Journal(lsn, record) => {
                        codec::append(&record, &mut self.journal);
                        synced = Some(lsn);
                    }
                    NodeOutput::Store(StoreOp::Change(change)) => self.store.push(change),
                    NodeOutput::Store(StoreOp::Query(id, Query::Read { extents, .. }, _)) => {
                        let content = Content::Data((&[7; BLOCK as usize][..]).into());
                        let piece = Piece { offset: extents[0].offset, content };
                        self.inputs.push(NodeInput::Answer(id, Answer::Read(vec![piece])));
                    }
                    NodeOutput::Store(StoreOp::Query(id, ..)) => {
                        let digests = Digests { blocks: Vec::new(), next: Digests::END };
                        self.inputs.push(NodeInput::Answer(id, Answer::Digest(digests)));
                    }
                    _ => {}
                }
            }
            self.journal.clear();
            self.inputs.extend(synced.map(NodeInput::Synced));
        }
        if self.store.len() >= CHECKPOINT_WRITES {
            self.store.clear();
            self.inputs.push(NodeInput::CheckpointDue);
        }
    }
}

struct GatewayLane {
    me: Peer,
    gateway: Gateway,
    effects: Vec<Effect<GatewayOutput>>,
    /// Each host's requests that have yet to be admitted. The first has been announced.
    queues: BTreeMap<ConnectionId, VecDeque<HostRequest>>,
    sent: u64,
    answered: u64,
}

impl GatewayLane {
    fn tell(&mut self, now: Instant, host: ConnectionId, event: HostEvent) {
        self.gateway.handle(now, Event::Local(GatewayInput::Host(host, event)));
    }

    fn request(&mut self, now: Instant, host: ConnectionId, request: HostRequest) {
        if let Some(queue) = self.queues.get_mut(&host) {
            return queue.push_back(request);
        }
        self.tell(now, host, HostEvent::Announced { demand: request.demand(now), checks: 0 });
        match self.gateway.is_admitted(host) {
            true => self.send(now, host, request),
            false => _ = self.queues.insert(host, [request].into()),
        }
    }

    fn send(&mut self, now: Instant, host: ConnectionId, request: HostRequest) {
        self.sent += 1;
        self.tell(now, host, HostEvent::Sent(Tag(self.sent), request, Duration::ZERO));
    }

    #[inline(never)]
    fn turn(&mut self, network: &mut Network, requests: &mut Vec<(ConnectionId, HostRequest)>) {
        let (now, mut effects) = (network.now, std::mem::take(&mut self.effects));
        requests.drain(..).for_each(|(host, request)| self.request(now, host, request));
        network.receive(self.me, &mut self.gateway);
        for _ in 0..2 {
            self.gateway.poll(now, &mut effects);
            let me = self.me;
            for output in effects.drain(..).filter_map(|it| network.carry_out(me, it)) {
                match output {
                    GatewayOutput::SavePoints(_) => {
                        self.gateway.handle(now, Event::Local(GatewayInput::PointsSaved))
                    }
                    GatewayOutput::Host(host, effect) => self.affect(now, host, effect),
                    GatewayOutput::Timed(_) | GatewayOutput::SaveCuts(_) => {}
                }
            }
        }
        self.effects = effects;
    }

    fn affect(&mut self, now: Instant, host: ConnectionId, effect: HostEffect) {
        match effect {
            HostEffect::Record(record) => self.tell(now, host, HostEvent::Recorded(Some(record))),
            HostEffect::Greet(greeting) => _ = greeting.expect("every host is accepted"),
            HostEffect::Admitted => {
                let mut queue = self.queues.remove(&host).expect("it has announced a request");
                self.send(now, host, queue.pop_front().expect("no queue is empty"));
                queue.into_iter().for_each(|it| self.request(now, host, it));
            }
            HostEffect::Done { result, .. } => {
                result.expect("no request fails");
                self.answered += 1;
            }
            HostEffect::Check(check, _) => {
                self.tell(now, host, HostEvent::Seen { check, is_there: true, checks: 1 })
            }
            HostEffect::DropCheck(_) | HostEffect::Lapsed => {}
            other => panic!("a steady host is asked {other:?}"),
        }
    }
}

struct Deployment {
    groups: u64,
    rng: SmallRng,
    network: Network,
    witness: Witness,
    nodes: [NodeLane; 2],
    gateways: [GatewayLane; 2],
    /// Of the gateways, and of the nodes.
    took: [Duration; 2],
}

impl Deployment {
    fn new(groups: u64) -> Deployment {
        let now = Instant::default();
        let nodes = Site::BOTH.map(node_of).map(|id| {
            let options = NodeOptions { id, witnesses: vec![WitnessId(0)], seed: id.0 };
            let node = Node::new(options, Default::default(), Lsn(0), now);
            let (effects, journal, store) = Default::default();
            let inputs = vec![NodeInput::InForce(Version::NEWEST)];
            NodeLane { me: Peer::Node(id), node, effects, inputs, journal, store }
        });
        let gateways = Site::BOTH.map(|site| {
            let (id, (saved, commons, effects, queues)) = (gateway_of(site), Default::default());
            let mut gateway = Gateway::new(id, site, id.0, now, saved, commons);
            gateway.set_version(Version::NEWEST);
            GatewayLane { me: Peer::Gateway(id), gateway, effects, queues, sent: 0, answered: 0 }
        });
        let (witness, rng) =
            (Witness::new(WitnessId(0), 0, Vec::new(), now), SmallRng::seed_from_u64(1));
        let (network, took) = Default::default();
        Deployment { groups, rng, network, witness, nodes, gateways, took }
    }

    fn start(&mut self) {
        for founded in [false, true] {
            for lane in &mut self.nodes {
                lane.inputs.extend(
                    (0..self.groups).map(|it| NodeInput::Layout(layout(it, founded).into())),
                );
            }
            self.settle();
        }
        for volume in 0..self.groups * GROUP_VOLUMES {
            let (address, now) = (address_of(volume), self.network.now);
            let (role, profile) = (Role::Plain, Profile::PLAIN);
            let identity = Identity::NewProcess { seat: None, is_inherited: false, role, profile };
            let attachment = Attachment::Unattached(NameHash::of("gateway"));
            let handshake =
                Handshake { address, host: None, is_certified: false, attachment, identity };
            let lane = &mut self.gateways[(volume / GROUP_VOLUMES % 2) as usize];
            let placements = GatewayInput::Placements(address.group, placements());
            lane.gateway.handle(now, Event::Local(placements));
            lane.tell(now, ConnectionId(volume), HostEvent::Connected(handshake.into()));
        }
        self.settle();
        for volume in 0..self.groups * GROUP_VOLUMES {
            let request = self.draw_request(false);
            let lane = &mut self.gateways[(volume / GROUP_VOLUMES % 2) as usize];
            lane.request(self.network.now, ConnectionId(volume), request);
        }
        self.settle();
    }

    fn settle(&mut self) {
        (0..300).for_each(|_| self.step(TICK, 0));
    }

    fn draw_request(&mut self, is_read: bool) -> HostRequest {
        let offset = self.rng.random_range(0..BLOCKS) * BLOCK;
        let data = || Content::Data(vec![1; BLOCK as usize].into());
        match is_read {
            true => HostRequest::Read(Extent { offset, len: BLOCK }),
            false => HostRequest::Write(Piece { offset, content: data() }),
        }
    }

    /// The groups follow Zipf's law. Of 300 at a site, the busiest three make a quarter of its requests.
    fn draw_host(&mut self, site: Site) -> ConnectionId {
        let pair = ((self.groups / 2 + 1) as f64).powf(self.rng.random()) as u64 - 1;
        let group = 2 * pair + site.index() as u64;
        ConnectionId(group * GROUP_VOLUMES + self.rng.random_range(0..GROUP_VOLUMES))
    }

    fn step(&mut self, span: Duration, requests: usize) {
        let tick = |time: Instant| time.0 / TICK.as_micros() as u64;
        let now = self.network.now + span;
        (self.network.ticks, self.network.now) = (tick(now) != tick(self.network.now), now);
        for site in Site::BOTH {
            let mut requests = Vec::from_iter((0..requests).map(|_| {
                let is_read = self.rng.random_bool(0.2);
                (self.draw_host(site), self.draw_request(is_read))
            }));
            let began = std::time::Instant::now();
            self.gateways[site.index()].turn(&mut self.network, &mut requests);
            let between = std::time::Instant::now();
            self.nodes[site.index()].turn(&mut self.network);
            self.took = [self.took[0] + (between - began), self.took[1] + between.elapsed()];
        }
        let mut effects = Vec::new();
        self.network.receive(WITNESS, &mut self.witness);
        self.witness.poll(now, &mut effects);
        for output in effects.into_iter().filter_map(|it| self.network.carry_out(WITNESS, it)) {
            if let WitnessOutput::Save(id, ..) = output {
                self.witness.handle(now, Event::Local(WitnessInput::Saved(id)));
            }
        }
    }

    fn load(&mut self, writes: usize) {
        (0..writes * 5 / 4 / (2 * REQUESTS_PER_STEP))
            .for_each(|_| self.step(STEP, REQUESTS_PER_STEP));
    }

    #[inline(never)]
    fn measured(&mut self, writes: usize) {
        (self.took, self.network.messages, self.network.bytes) = Default::default();
        self.load(writes);
        let [gateways, nodes] = self.took.map(|it| it / writes as u32);
        let (messages, bytes) = (self.network.messages as f64 / writes as f64, self.network.bytes);
        println!(
            "A write takes {gateways:.2?} at the gateways and {nodes:.2?} at the nodes, and {messages:.2} \
             messages of {} bytes in all.",
            bytes / writes as u64
        );
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, volumes, writes] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: steady VOLUMES WRITES".into());
    };
    let (volumes, writes): (u64, usize) = (volumes.parse()?, writes.parse()?);
    let mut deployment = Deployment::new((volumes / GROUP_VOLUMES).max(2));
    deployment.start();
    println!("The hosts are connected.");
    deployment.load(writes.max(60_000));
    deployment.measured(writes);
    deployment.settle();
    assert!(deployment.gateways.iter().all(|it| it.queues.is_empty() && it.answered == it.sent));
    Ok(())
}
