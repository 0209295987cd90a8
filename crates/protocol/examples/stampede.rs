//! Times a cut and its heal under many groups: `stampede GROUPS LANES`.
//!
//! One node a site and a witness with one lane run in one thread, and each group has a shard on every lane. Each
//! machine's clock advances by the CPU time that it uses, encoding included, so the times are those of a
//! deployment with a core for each. Sockets and TLS cost nothing here, and there are no gateways.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use twinsite_protocol::node::{Node, NodeInput, NodeOptions, NodeOutput};
use twinsite_protocol::types::ids::{
    GroupId, Lane, Lsn, NodeId, Peer, ShardIndex, Site, WitnessId,
};
use twinsite_protocol::types::layout::{Layout, Placement, Resume, WhenStale};
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};
use twinsite_protocol::types::time::{Instant, TICK};
use twinsite_protocol::util::codec;
use twinsite_protocol::wire::message::Channel;
use twinsite_protocol::witness::{SaveId, Witness, WitnessInput, WitnessOutput};
use twinsite_protocol::{Effect, Event, Machine};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WITNESS: Peer = Peer::Witness(WitnessId(0));
const TO_WITNESS: Duration = Duration::from_millis(5);
const ACROSS_LINK: Duration = Duration::from_micros(750);
const SYNC: Duration = Duration::from_millis(2);
const PATIENCE: Duration = Duration::from_secs(20);
const EVENTS_PER_TURN: usize = 1024;

/// A machine whose writes to its disk are numbered.
trait Saving: Machine {
    fn save_in(output: Self::Output) -> Option<u64>;
    fn saved(number: u64) -> Self::Input;
}

impl Saving for Node {
    fn save_in(output: NodeOutput) -> Option<u64> {
        if let NodeOutput::Journal(lsn, _) = output { Some(lsn.0) } else { None }
    }

    fn saved(number: u64) -> NodeInput {
        NodeInput::Synced(Lsn(number))
    }
}

impl Saving for Witness {
    fn save_in(output: WitnessOutput) -> Option<u64> {
        if let WitnessOutput::Save(id, ..) = output { Some(id.0) } else { None }
    }

    fn saved(number: u64) -> WitnessInput {
        WitnessInput::Saved(SaveId(number))
    }
}

enum Arrival {
    Tick,
    Saved(u64),
    Connected(Peer),
    Disconnected(Peer),
    Message(Peer, Vec<u8>),
}

#[derive(Clone, Copy, Default)]
struct Work {
    cpu: Duration,
    received: usize,
    sent: usize,
    bytes: usize,
}

#[derive(Default)]
struct Core {
    /// By time of arrival. Ticks and heartbeats are in the first, and overtake the rest.
    inboxes: [BTreeMap<(Instant, u64), Arrival>; 2],
    busy_until: Instant,
    work: Work,
}

impl Core {
    fn next_turn(&self) -> Option<Instant> {
        let firsts = self.inboxes.iter().filter_map(|inbox| Some(inbox.first_key_value()?.0.0));
        firsts.min().max(Some(self.busy_until))
    }
}

#[derive(Default)]
struct Network {
    now: Instant,
    cores: BTreeMap<Peer, Core>,
    posted: u64,
    dialled: BTreeSet<(Peer, Peer)>,
    is_cut: bool,
}

impl Network {
    fn post(&mut self, to: Peer, at: Instant, channel: Channel, arrival: Arrival) {
        self.posted += 1;
        let inbox =
            &mut self.cores.entry(to).or_default().inboxes[usize::from(channel == Channel::Data)];
        inbox.insert((at, self.posted), arrival);
    }

    fn connect(&mut self, one: Peer, other: Peer) {
        self.post(one, self.now, Channel::Heartbeat, Arrival::Connected(other));
        self.post(other, self.now, Channel::Heartbeat, Arrival::Connected(one));
    }

    fn turn<M: Saving>(&mut self, me: Peer, machine: &mut M) {
        let (now, core) = (self.now, self.cores.entry(me).or_default());
        let inboxes = core.inboxes.iter_mut();
        let due = inboxes.flat_map(|it| it.extract_if(..(now, u64::MAX), |_, _| true));
        let arrivals = Vec::from_iter(due.take(EVENTS_PER_TURN).map(|(_, arrival)| arrival));
        let began = cpu_time();
        for arrival in &arrivals {
            let event = match arrival {
                Arrival::Tick => Event::Tick,
                Arrival::Saved(number) => Event::Local(M::saved(*number)),
                Arrival::Connected(peer) => Event::Connected(*peer),
                Arrival::Disconnected(peer) => Event::Disconnected(*peer),
                Arrival::Message(from, bytes) => {
                    core.work.received += 1;
                    core.work.bytes += bytes.len();
                    Event::Message(*from, codec::from_bytes(bytes).expect("it was encoded here"))
                }
            };
            machine.handle(now, event);
        }
        let (mut effects, mut sent, mut dialled, mut saved) =
            (Vec::new(), Vec::new(), Vec::new(), None);
        machine.poll(now, &mut effects);
        for effect in effects {
            match effect {
                Effect::Send(to, message) => {
                    let mut bytes = Vec::with_capacity(512);
                    codec::append(&message, &mut bytes);
                    core.work.sent += 1;
                    core.work.bytes += bytes.len();
                    sent.push((to, message.channel(), Arrival::Message(me, bytes)));
                }
                Effect::Close(to) => sent.push((to, Channel::Heartbeat, Arrival::Disconnected(me))),
                Effect::Hurry(..) => {}
                Effect::Dial(to) => dialled.push(to),
                Effect::StopDialling(to) => _ = self.dialled.remove(&(me, to)),
                Effect::Local(output) => saved = M::save_in(output).or(saved),
            }
        }
        let took = cpu_time() - began;
        let end = now + took;
        (core.work.cpu, core.busy_until) = (core.work.cpu + took, end);
        let (is_cut, is_link) = (self.is_cut, |to| ![me, to].contains(&WITNESS));
        for (to, channel, arrival) in sent.into_iter().filter(|it| !(is_cut && is_link(it.0))) {
            self.post(
                to,
                end + if is_link(to) { ACROSS_LINK } else { TO_WITNESS },
                channel,
                arrival,
            );
        }
        for to in dialled {
            if self.dialled.insert((me, to)) && !(is_cut && is_link(to)) {
                self.connect(me, to);
            }
        }
        if let Some(number) = saved {
            self.post(me, end + SYNC, Channel::Heartbeat, Arrival::Saved(number));
        }
        if arrivals.iter().any(|it| matches!(it, Arrival::Tick)) {
            self.post(me, now + TICK, Channel::Heartbeat, Arrival::Tick);
        }
    }
}

struct Deployment {
    network: Network,
    witness: Witness,
    lanes: BTreeMap<NodeId, Node>,
}

impl Deployment {
    fn new(groups: u128, lanes: u8) -> Deployment {
        let placement = |lane: u8, site: Site| {
            let node = NodeId::new(1000 + 1000 * site.index() as u32, Lane(lane));
            Placement { shard: ShardIndex(lane.into()), site, node }
        };
        let placements =
            Vec::from_iter((0..lanes).flat_map(|it| Site::BOTH.map(|site| placement(it, site))));
        let now = Instant::default();
        let start = |id: NodeId| {
            let options =
                NodeOptions { id, witnesses: vec![WitnessId(0)], seed: id.number().into() };
            let mut node = Node::new(options, Default::default(), Lsn(0), now);
            for group in (0..groups).map(|it| GroupId(u128::MAX - it)) {
                node.handle(
                    now,
                    Event::Local(NodeInput::Layout(layout(group, &placements).into())),
                );
            }
            (id, node)
        };
        let lanes = BTreeMap::from_iter(placements.iter().map(|it| start(it.node)));
        let mut network = Network::default();
        for (peer, place) in lanes.keys().copied().map(Peer::Node).chain([WITNESS]).zip(0..) {
            network.post(peer, now + TICK * place / 9, Channel::Heartbeat, Arrival::Tick);
        }
        Deployment { network, witness: Witness::new(WitnessId(0), 0, Vec::new(), now), lanes }
    }

    fn run(&mut self, span: Duration) {
        let end = self.network.now + span;
        while self.network.now < end {
            let turns = self.network.cores.iter().map(|(peer, core)| (core.next_turn(), *peer));
            let Some((Some(at), peer)) = turns.min() else { return };
            self.network.now = at;
            match peer {
                Peer::Node(id) => {
                    self.network.turn(peer, self.lanes.get_mut(&id).expect("it runs"))
                }
                _ => self.network.turn(peer, &mut self.witness),
            }
        }
    }

    /// Runs until every lane of site a serves every group, with the other site or without it.
    fn time(&mut self, what: &str, sole_site: Option<Site>) {
        let is_done = |copy: &ReplicaStatus| {
            copy.state == ReplicaState::Serving
                && copy.config.as_ref().is_some_and(|it| it.sole_site() == sole_site)
        };
        self.network.cores.values_mut().for_each(|core| core.work = Work::default());
        let began = self.network.now;
        for lane in Vec::from_iter(self.lanes.keys().copied().take(self.lanes.len() / 2)) {
            while !self.lanes[&lane].status(self.network.now).iter().all(is_done) {
                if self.network.now.since(began) > PATIENCE {
                    let copies = self.lanes[&lane].status(self.network.now);
                    panic!("{what} never ends for {:?}", copies.iter().find(|it| !is_done(it)));
                }
                self.run(TICK.max(self.network.now.since(began) / 50));
            }
        }
        let Work { cpu, received, sent, bytes } = self.network.cores[&WITNESS].work;
        let busiest =
            self.lanes.keys().map(|it| self.network.cores[&Peer::Node(*it)].work.cpu).max();
        println!(
            "{what}: {:.2?}. The witness used {cpu:.2?} for {received} messages in and {sent} out, of \
             {} kB. A lane used up to {:.2?}.",
            self.network.now.since(began),
            bytes / 1000,
            busiest.unwrap_or_default(),
        );
        self.run(Duration::from_secs(3));
    }
}

fn layout(group: GroupId, placements: &[Placement]) -> Layout {
    Layout {
        group,
        key: Default::default(),
        revision: 1,
        prefer: Site::A,
        when_stale: WhenStale::Forward,
        resume: Resume::Auto,
        placements: placements.to_vec(),
        vacating: Vec::new(),
        founded: false,
        birth: None,
        volumes: Vec::new(),
        deleted_volumes: Vec::new(),
        given_up_volumes: Vec::new(),
        snapshots: Default::default(),
        fences: Vec::new(),
        verify: 0,
        reads: Default::default(),
        scrub_period: twinsite_protocol::types::scrub::DEFAULT_PERIOD,
        resync: Default::default(),
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, groups, lanes] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: stampede GROUPS LANES".into());
    };
    let mut deployment = Deployment::new(groups.parse()?, lanes.parse()?);
    deployment.time("founding", None);
    deployment.network.is_cut = true;
    deployment.time("cut", Some(Site::A));
    deployment.network.is_cut = false;
    for (from, to) in deployment.network.dialled.clone().into_iter().filter(|it| it.1 != WITNESS) {
        deployment.network.connect(from, to);
    }
    deployment.time("heal", None);
    Ok(())
}
