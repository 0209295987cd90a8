//! Real nodes with real stores, a witness and two gateways, which share two groups.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use twinsite_protocol::gateway::{Command, Router, RouterInput, RouterOutput, Tag, VolumeAddress};
use twinsite_protocol::machine::Rejection;
use twinsite_protocol::node::{Node, NodeInput, NodeOptions, NodeOutput};
use twinsite_protocol::types::extent::{Content, Extent, Piece};
use twinsite_protocol::types::ids::{
    GatewayId, GroupId, NodeId, Peer, ShardIndex, Site, VolumeId, WitnessId,
};
use twinsite_protocol::types::layout::{Layout, Placement, Resume, VolumeSpec, WhenStale};
use twinsite_protocol::types::outcome::{Failure, Outcome};
use twinsite_protocol::types::status::ReplicaStatus;
use twinsite_protocol::types::store::StoreOp;
use twinsite_protocol::types::time::{Instant, TICK};
use twinsite_protocol::wire::message::{GroupMessage, Message};
use twinsite_protocol::witness::{
    GroupRecord, RecordChange, SaveId, Witness, WitnessInput, WitnessOutput,
};
use twinsite_protocol::{Effect, Event, Machine};
use twinsite_storage::{Checkpoint, Geometry, Journal, Recovered, SimDisk, Store, recover};

/// The group that the hostile process is believed about.
pub(crate) const OWN: VolumeAddress =
    VolumeAddress { group: GroupId(1), shard: ShardIndex(0), volume: VolumeId(11) };
/// The group that must come to no harm. It is on nodes 1 and 2.
pub(crate) const OTHER: VolumeAddress =
    VolumeAddress { group: GroupId(2), shard: ShardIndex(0), volume: VolumeId(22) };

pub(crate) const NODES: [Peer; 4] = [node(0), node(1), node(2), node(3)];
pub(crate) const WITNESS: Peer = Peer::Witness(WitnessId(0));
/// The first is in site a, and the second in site b.
pub(crate) const GATEWAYS: [Peer; 2] = [Peer::Gateway(GatewayId(0)), Peer::Gateway(GatewayId(1))];

pub(crate) const VOLUME_SIZE: u64 = 1 << 20;

const GEOMETRY: Geometry = Geometry { journal_bytes: 256 << 10, ..Geometry::TINY };

const fn node(id: u32) -> Peer {
    Peer::Node(NodeId(id as u64))
}

/// Nodes 0 and 1 are in site a.
pub(crate) fn placement(shard: u16, node: u32) -> Placement {
    let site = if node < 2 { Site::A } else { Site::B };
    Placement { shard: ShardIndex(shard), site, node: NodeId(node.into()) }
}

pub(crate) fn layout(address: VolumeAddress, placements: Vec<Placement>) -> Layout {
    Layout {
        group: address.group,
        key: Default::default(),
        revision: 1,
        prefer: Site::A,
        when_stale: WhenStale::Forward,
        resume: Resume::Auto,
        placements,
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
        scrub_period: Duration::from_secs(2),
        resync: Default::default(),
    }
}

pub(crate) fn write(offset: u64, len: usize, byte: u8) -> Command {
    let content = Content::Data(vec![byte; len].into());
    Command::Write(Piece { offset, content }, Default::default())
}

struct RunningNode {
    machine: Node,
    journal: Journal,
    store: Store,
    disk: SimDisk,
}

/// A sender and a receiver.
pub(crate) type Path = (Peer, Peer);

pub(crate) struct Cluster {
    pub(crate) now: Instant,
    nodes: Vec<RunningNode>,
    witness: Witness,
    pub(crate) witness_disk: BTreeMap<GroupId, GroupRecord>,
    /// While this is set, the witness's disk finishes nothing.
    pub(crate) witness_disk_hangs: bool,
    witness_saves: Vec<(SaveId, GroupId, RecordChange)>,
    gateways: Vec<Router>,
    layouts: BTreeMap<GroupId, Layout>,
    /// What is on its way over each open connection.
    pub(crate) in_flight: BTreeMap<Path, VecDeque<Message>>,
    /// The processes that can reach no other.
    pub(crate) isolated: BTreeSet<Peer>,
    /// The paths on which a message has been rejected.
    pub(crate) rejected: BTreeSet<Path>,
    requests: BTreeMap<Tag, Command>,
    answers: BTreeMap<Tag, Result<Outcome, Failure>>,
    last_tag: Tag,
}

impl Cluster {
    /// Founds both groups, with the group [`OWN`] in these placements, and creates their volumes.
    pub(crate) fn serving(own: Vec<Placement>) -> Cluster {
        let now = Instant(0);
        let gateway = |site: Site| {
            Router::new(GatewayId(site.index() as u64), site, 0, now, Default::default())
        };
        let mut cluster = Cluster {
            now,
            nodes: (0..4).map(|id| RunningNode::start(NodeId(id), SimDisk::new(), now)).collect(),
            witness: Witness::new(WitnessId(0), 0, Vec::new(), now),
            witness_disk: BTreeMap::new(),
            witness_disk_hangs: false,
            witness_saves: Vec::new(),
            gateways: Site::BOTH.map(gateway).into(),
            layouts: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            isolated: BTreeSet::new(),
            rejected: BTreeSet::new(),
            requests: BTreeMap::new(),
            answers: BTreeMap::new(),
            last_tag: Tag(0),
        };
        for (address, placements) in [(OWN, own), (OTHER, vec![placement(0, 1), placement(0, 2)])] {
            cluster.layouts.insert(address.group, layout(address, placements));
            cluster.change_layout(address.group, |_| {});
            cluster.change_layout(address.group, |layout| {
                let VolumeAddress { volume: id, shard, .. } = address;
                layout.founded = true;
                layout.volumes.push(VolumeSpec { id, shard, size: VOLUME_SIZE });
            });
        }
        cluster.run_for(2000);
        cluster
    }

    pub(crate) fn change_layout(&mut self, group: GroupId, change: impl FnOnce(&mut Layout)) {
        let layout = self.layouts.get_mut(&group).expect("the group exists");
        change(layout);
        layout.revision += 1;
        for node in &mut self.nodes {
            node.machine.handle(self.now, Event::Local(NodeInput::Layout(layout.clone().into())));
        }
        for gateway in &mut self.gateways {
            let placements = RouterInput::Placements(group, layout.placements.clone());
            gateway.handle(self.now, Event::Local(placements));
        }
    }

    pub(crate) fn tell_nodes(&mut self, input: impl Fn() -> NodeInput) {
        self.nodes.iter_mut().for_each(|it| it.machine.handle(self.now, Event::Local(input())));
    }

    pub(crate) fn tell_gateway(&mut self, gateway: Peer, input: RouterInput) {
        self.gateways[index(gateway)].handle(self.now, Event::Local(input));
    }

    pub(crate) fn status(&self, node: Peer, group: GroupId) -> Option<ReplicaStatus> {
        let statuses = self.nodes[index(node)].machine.status(self.now);
        statuses.into_iter().find(|status| status.group == group)
    }

    pub(crate) fn submit(&mut self, gateway: Peer, to: VolumeAddress, command: Command) -> Tag {
        self.last_tag.0 += 1;
        self.requests.insert(self.last_tag, command.clone());
        let request = RouterInput::Request(self.last_tag, to, command, Duration::ZERO);
        self.gateways[index(gateway)].handle(self.now, Event::Local(request));
        self.last_tag
    }

    pub(crate) fn take_answer(&mut self, tag: Tag) -> Option<Result<Outcome, Failure>> {
        self.answers.remove(&tag)
    }

    pub(crate) fn call(
        &mut self,
        gateway: Peer,
        to: VolumeAddress,
        command: Command,
    ) -> Result<Outcome, Failure> {
        let (tag, began) = (self.submit(gateway, to, command), self.now);
        loop {
            if let Some(answer) = self.take_answer(tag) {
                return answer;
            }
            assert!(self.now.since(began) < Duration::from_secs(10), "a request has no answer");
            self.step();
        }
    }

    pub(crate) fn read(&mut self, gateway: Peer, from: VolumeAddress, extent: Extent) -> Vec<u8> {
        let answer = self.call(gateway, from, Command::Read(extent, <_>::default()));
        let Ok(Outcome::Read(pieces)) = answer else { panic!("a read gave {answer:?}") };
        let bytes = |piece: Piece| match piece.content {
            Content::Data(data) => data.to_vec(),
            Content::Zero(len) => vec![0; len as usize],
            Content::Lost(_) => panic!("a read gave lost sectors"),
        };
        pieces.into_iter().flat_map(bytes).collect()
    }

    /// Sends a message in the name of `from`, if it has a connection to `to`.
    pub(crate) fn forge(&mut self, path: Path, group: GroupId, message: GroupMessage) {
        if let Some(queue) = self.in_flight.get_mut(&path) {
            queue.push_back(Message::Group(group, message));
        }
    }

    pub(crate) fn isolate(&mut self, peer: Peer) {
        self.isolated.insert(peer);
        self.disconnect(peer);
    }

    /// Does what `node remove` does, if there is no node to move its copies to.
    pub(crate) fn remove(&mut self, node: Peer) {
        self.isolate(node);
        for gateway in &mut self.gateways {
            let removed = RouterInput::Removed([NodeId(index(node) as u64)].into());
            gateway.handle(self.now, Event::Local(removed));
        }
    }

    fn disconnect(&mut self, peer: Peer) {
        all_peers().for_each(|other| self.close((peer, other)));
    }

    pub(crate) fn close(&mut self, (one, other): Path) {
        for path @ (from, to) in [(one, other), (other, one)] {
            if self.in_flight.remove(&path).is_some() {
                self.deliver(to, Event::Disconnected(from));
            }
        }
    }

    pub(crate) fn checkpoint(&mut self, node: Peer) {
        self.nodes[index(node)].journal.want_checkpoint();
        self.poll(node);
    }

    /// Restarts a node or the witness from its disk.
    pub(crate) fn restart(&mut self, peer: Peer) {
        self.disconnect(peer);
        match peer {
            Peer::Node(id) => {
                let disk = self.nodes[index(peer)].disk.clone();
                self.nodes[index(peer)] = RunningNode::start(id, disk, self.now);
            }
            Peer::Witness(id) => {
                let records = self.witness_disk.clone().into_iter().collect();
                self.witness = Witness::new(id, self.now.0, records, self.now);
                // The nodes restart too, and there is no manager.
                for group in self.witness_disk.keys() {
                    self.witness.handle(self.now, Event::Local(WitnessInput::Vouch(*group)));
                }
            }
            Peer::Gateway(_) => unreachable!("a gateway has no disk"),
        }
    }

    pub(crate) fn wipe(&mut self, node: Peer) {
        self.nodes[index(node)].disk = SimDisk::new();
        self.restart(node);
        self.change_layout(OWN.group, |_| {});
    }

    pub(crate) fn run_for(&mut self, millis: u64) {
        let end = self.now + Duration::from_millis(millis);
        while self.now < end {
            self.step();
        }
    }

    /// Each message takes one step.
    pub(crate) fn step(&mut self) {
        self.now = self.now + TICK / 2;
        let arriving = self.in_flight.iter_mut().map(|(path, it)| (*path, std::mem::take(it)));
        for ((from, to), messages) in arriving.collect::<Vec<_>>() {
            messages.into_iter().for_each(|it| self.deliver(to, Event::Message(from, it)));
        }
        for (one, other) in NODES.into_iter().flat_map(|it| all_peers().map(move |to| (it, to))) {
            let is_cut = self.isolated.contains(&one) || self.isolated.contains(&other);
            if one != other && !is_cut && !self.in_flight.contains_key(&(one, other)) {
                for path @ (from, to) in [(one, other), (other, one)] {
                    self.in_flight.insert(path, VecDeque::new());
                    self.deliver(to, Event::Connected(from));
                }
            }
        }
        for peer in all_peers() {
            self.deliver(peer, Event::Tick);
            self.poll(peer);
        }
    }

    fn deliver(&mut self, to: Peer, event: Event<()>) {
        fn widen<I>(event: Event<()>) -> Event<I> {
            match event {
                Event::Connected(peer) => Event::Connected(peer),
                Event::Disconnected(peer) => Event::Disconnected(peer),
                Event::Receiving(peer, bytes) => Event::Receiving(peer, bytes),
                Event::Message(peer, message) => Event::Message(peer, message),
                Event::Starved(waited) => Event::Starved(waited),
                Event::Tick | Event::Local(()) => Event::Tick,
            }
        }
        match to {
            Peer::Node(_) => self.nodes[index(to)].machine.handle(self.now, widen(event)),
            Peer::Witness(_) => self.witness.handle(self.now, widen(event)),
            Peer::Gateway(_) => self.gateways[index(to)].handle(self.now, widen(event)),
        }
    }

    fn poll(&mut self, peer: Peer) {
        let now = self.now;
        match peer {
            Peer::Node(_) => {
                self.nodes[index(peer)].machine.take_changes(now);
                let polled = poll(&mut self.nodes[index(peer)].machine, now);
                let outputs = self.carry_out(peer, polled);
                self.nodes[index(peer)].perform(now, outputs);
            }
            Peer::Witness(_) => {
                self.witness.take_changes(self.now);
                let polled = poll(&mut self.witness, now);
                for output in self.carry_out(peer, polled) {
                    if let WitnessOutput::Save(save, group, change) = output {
                        self.witness_saves.push((save, group, change));
                    }
                }
                let hangs = self.witness_disk_hangs;
                for (save, group, change) in self.witness_saves.extract_if(.., |_| !hangs) {
                    change.apply(group, &mut self.witness_disk);
                    self.witness.handle(now, Event::Local(WitnessInput::Saved(save)));
                }
            }
            Peer::Gateway(_) => {
                let polled = poll(&mut self.gateways[index(peer)], now);
                for output in self.carry_out(peer, polled) {
                    let mut tell = |it| self.gateways[index(peer)].handle(now, Event::Local(it));
                    match output {
                        RouterOutput::CheckHost(tag) => tell(RouterInput::HostChecked(tag)),
                        RouterOutput::CheckCover(_, ref it) => {
                            tell(RouterInput::CoverChecked(it.clone(), true))
                        }
                        RouterOutput::SavePoints(_) => tell(RouterInput::PointsSaved),
                        _ => {}
                    }
                    let RouterOutput::Done(tag, answer, _) = output else { continue };
                    let command = self.requests.remove(&tag).expect("a request has one answer");
                    answer.iter().for_each(|outcome| assert_fits(&command, outcome));
                    self.answers.insert(tag, answer);
                }
            }
        }
    }

    /// Returns the effects that do not concern the network.
    fn carry_out<O>(&mut self, from: Peer, (effects, rejections): Polled<O>) -> Vec<O> {
        let received = rejections.iter().filter(|(_, it)| matches!(it, Rejection::Received(..)));
        self.rejected.extend(received.map(|(sender, _)| (*sender, from)));
        let mut outputs = Vec::new();
        for effect in effects {
            match effect {
                Effect::Send(to, message) => {
                    self.in_flight.entry((from, to)).and_modify(|it| it.push_back(message));
                }
                Effect::Close(to) => self.close((from, to)),
                Effect::Dial(_) | Effect::StopDialling(_) | Effect::Hurry(..) => {}
                Effect::Local(output) => outputs.push(output),
            }
        }
        outputs
    }
}

type Polled<O> = (Vec<Effect<O>>, BTreeMap<Peer, Rejection>);

fn poll<M: Machine>(machine: &mut M, now: Instant) -> Polled<M::Output> {
    let mut effects = Vec::new();
    machine.poll(now, &mut effects);
    (effects, machine.take_rejections())
}

/// Requires what the NBD server does of an answer, which otherwise ends the gateway.
fn assert_fits(command: &Command, outcome: &Outcome) {
    let fits = match (command, outcome) {
        (Command::Read(extent, _), Outcome::Read(pieces)) => {
            pieces.iter().map(|it| u128::from(it.content.len())).sum::<u128>() == extent.len.into()
        }
        (Command::Map(extent, _), Outcome::Map(runs)) => {
            (1..=u128::from(extent.len)).contains(&runs.iter().map(|it| u128::from(it.len)).sum())
        }
        (Command::Write(..), Outcome::Written) | (Command::Describe, Outcome::Described(_)) => true,
        (Command::Change(change), Outcome::Written) => !change.is_described(),
        (Command::Change(change), Outcome::Described(_)) => change.is_described(),
        _ => false,
    };
    assert!(fits, "{command:?} was answered with {outcome:?}");
}

impl RunningNode {
    fn start(id: NodeId, mut disk: SimDisk, now: Instant) -> RunningNode {
        let seed = now.0 + id.0;
        let Recovered { durable_state, last, journal, store, .. } =
            recover(&mut disk, GEOMETRY, id, seed).expect("the node can start");
        let options = NodeOptions { id, witnesses: vec![WitnessId(0)], seed };
        RunningNode { machine: Node::new(options, durable_state, last, now), journal, store, disk }
    }

    /// Does at once all that the storage threads would do.
    fn perform(&mut self, now: Instant, outputs: Vec<NodeOutput>) {
        let RunningNode { machine, journal, store, disk } = self;
        let mut tell = |input| machine.handle(now, Event::Local(input));
        for output in outputs {
            match output {
                NodeOutput::Journal(lsn, record) => journal.append(lsn, &record),
                NodeOutput::Store(StoreOp::Change(change)) => store.apply(change),
                NodeOutput::Store(StoreOp::Query(id, query, _)) => {
                    tell(NodeInput::Answer(id, store.read(query).answer(disk).unwrap()));
                }
                NodeOutput::Store(StoreOp::Checkpoint { lsn, state }) => {
                    let mut checkpoint = Checkpoint::begin(journal, store, lsn, state.encode());
                    checkpoint.save(disk).unwrap();
                    checkpoint.finish(journal, store, disk).unwrap();
                }
                NodeOutput::GiveUp(id, _) => tell(NodeInput::DivergedSaved(id)),
                _ => {}
            }
        }
        while let Some(batch) = journal.next_batch() {
            batch.write(disk).unwrap();
            batch.sync(disk).unwrap();
            tell(NodeInput::Synced(journal.synced(batch)));
        }
        if journal.take_checkpoint_due() {
            tell(NodeInput::CheckpointDue);
        }
    }
}

pub(crate) fn all_peers() -> impl Iterator<Item = Peer> {
    NODES.into_iter().chain([WITNESS]).chain(GATEWAYS)
}

fn index(peer: Peer) -> usize {
    match peer {
        Peer::Node(node) => node.0 as usize,
        Peer::Witness(witness) => witness.0.into(),
        Peer::Gateway(gateway) => gateway.0 as usize,
    }
}
