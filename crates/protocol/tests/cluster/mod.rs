//! Real nodes, witnesses and gateways in one thread, with control over each connection and each disk.
//!
//! Time advances in steps of 5 ms. A message takes one step, and so does a write to a disk. Nothing
//! is random, so a test can arrange one exact history, which the simulator's scripts cannot.

#![allow(dead_code, reason = "each test that includes this module uses a part of it")]

pub(crate) mod store;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use twinsite_protocol::gateway::{Gateway, GatewayInput, GatewayOutput};
use twinsite_protocol::node::{DurableState, Node, NodeInput, NodeOptions, NodeOutput, Record};
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GatewayId, GroupId, Lsn, NodeId, Peer, Site, WitnessId};
use twinsite_protocol::types::layout::Layout;
use twinsite_protocol::types::status::ReplicaStatus;
use twinsite_protocol::types::store::StoreOp;
use twinsite_protocol::types::time::{Instant, TICK};
use twinsite_protocol::wire::message::Message;
use twinsite_protocol::witness::{GroupRecord, Witness, WitnessInput, WitnessOutput};
use twinsite_protocol::{Effect, Event, Machine};

use self::store::Store;
use crate::common::poll;

/// A node's disk is its whole journal.
pub(crate) type Disk = Vec<Record>;

/// A sender and a receiver.
type Path = (Peer, Peer);

/// Something that a process did.
pub(crate) enum Action {
    Send { to: Peer, message: Message, is_lost: bool },
    Close(Peer),
    Node(NodeOutput),
    Witness(WitnessOutput),
    Gateway(GatewayOutput),
}

/// A node's state machine, with what its driver would keep for it.
struct NodeProcess {
    node: Node,
    disk: Disk,
    store: Store,
}

pub(crate) struct Cluster {
    now: Instant,
    nodes: Vec<NodeProcess>,
    witnesses: Vec<Witness>,
    gateways: Vec<Gateway>,
    stopped: BTreeSet<Peer>,
    /// What is on its way over each open connection.
    in_flight: BTreeMap<Path, VecDeque<Message>>,
    cut: BTreeSet<Path>,
    /// The paths on which only heartbeats arrive.
    held: BTreeSet<Path>,
    actions: Vec<(Instant, Peer, Action)>,
}

impl Cluster {
    /// Starts a node for each placement of `layout`, whose nodes must be numbered from 0. It also
    /// starts that many `witnesses`, and a gateway at each of `gateway_sites`.
    pub(crate) fn new(layout: &Layout, witnesses: u8, gateway_sites: &[Site]) -> Cluster {
        let now = Instant(0);
        let node = |id| {
            NodeProcess::start(id, vec![Record::Layout(id, layout.clone().into())], witnesses, now)
        };
        let witness = |id| Witness::new(WitnessId(id), id.into(), Vec::new(), now);
        let gateway = |(id, site): (u32, &Site)| Gateway::new(GatewayId(id), *site, id.into(), now);
        Cluster {
            now,
            nodes: (0..layout.placements.len() as u32).map(NodeId).map(node).collect(),
            witnesses: (0..witnesses).map(witness).collect(),
            gateways: (0..).zip(gateway_sites).map(gateway).collect(),
            stopped: BTreeSet::new(),
            in_flight: BTreeMap::new(),
            cut: BTreeSet::new(),
            held: BTreeSet::new(),
            actions: Vec::new(),
        }
    }

    /// Neither end is told. Each finds out when its heartbeats go unanswered.
    pub(crate) fn cut(&mut self, these: &[Peer], those: &[Peer]) {
        for path in paths(these, those) {
            self.cut.insert(path);
            self.in_flight.remove(&path);
        }
    }

    pub(crate) fn heal(&mut self, these: &[Peer], those: &[Peer]) {
        paths(these, those).for_each(|path| _ = self.cut.remove(&path));
    }

    pub(crate) fn hold_notes(&mut self, from: Peer, to: Peer) {
        self.held.insert((from, to));
    }

    pub(crate) fn release_notes(&mut self, from: Peer, to: Peer) {
        self.held.remove(&(from, to));
    }

    pub(crate) fn disk(&self, node: Peer) -> Disk {
        self.nodes[index(node)].disk.clone()
    }

    /// The node loses power, and its peers are not told.
    pub(crate) fn stop(&mut self, node: Peer) {
        self.in_flight.retain(|(from, to), _| *from != node && *to != node);
        self.stopped.insert(node);
    }

    pub(crate) fn restart(&mut self, node: Peer, disk: Disk) {
        self.stop(node);
        self.stopped.remove(&node);
        let (id, witnesses) = (NodeId(index(node) as u32), self.witnesses.len() as u8);
        self.nodes[index(node)] = NodeProcess::start(id, disk, witnesses, self.now);
    }

    /// Restarts a witness on a disk that holds `records`.
    pub(crate) fn restart_witness(&mut self, witness: Peer, records: Vec<(GroupId, GroupRecord)>) {
        self.stop(witness);
        self.stopped.remove(&witness);
        let id = WitnessId(index(witness) as u8);
        self.witnesses[index(witness)] = Witness::new(id, self.now.0, records, self.now);
    }

    pub(crate) fn tell_node(&mut self, node: Peer, input: NodeInput) {
        self.nodes[index(node)].node.handle(self.now, Event::Local(input));
    }

    pub(crate) fn tell_witness(&mut self, witness: Peer, input: WitnessInput) {
        self.witnesses[index(witness)].handle(self.now, Event::Local(input));
    }

    pub(crate) fn tell_gateway(&mut self, gateway: Peer, input: GatewayInput) {
        self.gateways[index(gateway)].handle(self.now, Event::Local(input));
    }

    pub(crate) fn now(&self) -> Instant {
        self.now
    }

    /// What each process has done since the last call, in order.
    pub(crate) fn take_actions(&mut self) -> Vec<(Instant, Peer, Action)> {
        std::mem::take(&mut self.actions)
    }

    /// The messages that are on their way, each with its sender and its receiver.
    pub(crate) fn in_flight(&self) -> impl Iterator<Item = (Path, &Message)> {
        self.in_flight.iter().flat_map(|(path, queue)| queue.iter().map(|message| (*path, message)))
    }

    /// The status of the node's replica, unless the node is stopped.
    pub(crate) fn status(&self, node: Peer) -> Option<ReplicaStatus> {
        let is_running = !self.stopped.contains(&node);
        is_running.then(|| self.nodes[index(node)].node.status(self.now).remove(0))
    }

    pub(crate) fn store(&self, node: Peer) -> &Store {
        &self.nodes[index(node)].store
    }

    /// The newest configuration that a witness has made active.
    pub(crate) fn newest_config(&self) -> Config {
        let configs = self.witnesses.iter().flat_map(Witness::status).map(|status| status.config);
        configs.max_by_key(|config| config.id).expect("a witness knows of the group")
    }

    pub(crate) fn run_for(&mut self, millis: u64) {
        let end = self.now + Duration::from_millis(millis);
        self.run_until("the time has passed", |it| it.now >= end);
    }

    #[track_caller]
    pub(crate) fn run_until(&mut self, goal: &str, is_reached: impl Fn(&Cluster) -> bool) {
        let deadline = self.now + Duration::from_secs(20);
        while !is_reached(self) {
            assert!(self.now < deadline, "it never came about that {goal}");
            self.step();
        }
    }

    fn step(&mut self) {
        self.now = self.now + TICK / 5;
        self.connect();
        for (path, queue) in self.in_flight.clone() {
            let is_held =
                |it: &Message| self.held.contains(&path) && matches!(it, Message::Group(..));
            let (held, arrived): (VecDeque<_>, VecDeque<_>) = queue.into_iter().partition(is_held);
            self.in_flight.insert(path, held);
            for message in arrived {
                self.deliver(path, Some(message));
            }
        }
        for process in self.running() {
            match process {
                Peer::Node(_) => self.poll_node(process),
                Peer::Witness(_) => self.poll_witness(process),
                Peer::Gateway(_) => self.poll_gateway(process),
            }
        }
    }

    pub(crate) fn all_nodes(&self) -> Vec<Peer> {
        (0..self.nodes.len() as u32).map(|node| Peer::Node(NodeId(node))).collect()
    }

    fn running(&self) -> Vec<Peer> {
        let witnesses = (0..self.witnesses.len() as u8).map(WitnessId).map(Peer::Witness);
        let gateways = (0..self.gateways.len() as u32).map(GatewayId).map(Peer::Gateway);
        let all = self.all_nodes().into_iter().chain(witnesses).chain(gateways);
        all.filter(|process| !self.stopped.contains(process)).collect()
    }

    /// Connects each node to every other process that it can reach.
    fn connect(&mut self) {
        let (nodes, others): (Vec<_>, Vec<_>) =
            self.running().into_iter().partition(|process| matches!(process, Peer::Node(_)));
        for path in paths(&nodes, &nodes).chain(paths(&nodes, &others)) {
            if !self.cut.contains(&path) && !self.in_flight.contains_key(&path) {
                self.in_flight.insert(path, VecDeque::new());
                self.deliver(path, None);
            }
        }
    }

    /// Gives the receiver a message, or else the news of a connection.
    fn deliver(&mut self, (from, to): Path, message: Option<Message>) {
        fn event<I>(from: Peer, message: Option<Message>) -> Event<I> {
            message.map_or(Event::Connected(from), |message| Event::Message(from, message))
        }
        match to {
            Peer::Node(_) => self.nodes[index(to)].node.handle(self.now, event(from, message)),
            Peer::Witness(_) => self.witnesses[index(to)].handle(self.now, event(from, message)),
            Peer::Gateway(_) => self.gateways[index(to)].handle(self.now, event(from, message)),
        }
    }

    fn poll_node(&mut self, id: Peer) {
        for effect in poll(&mut self.nodes[index(id)].node, self.now) {
            let Some(output) = self.carry_out(id, effect) else { continue };
            if let Some(input) = self.nodes[index(id)].perform(&output) {
                self.tell_node(id, input);
            }
            self.actions.push((self.now, id, Action::Node(output)));
        }
    }

    fn poll_witness(&mut self, id: Peer) {
        for effect in poll(&mut self.witnesses[index(id)], self.now) {
            let Some(output) = self.carry_out(id, effect) else { continue };
            if let WitnessOutput::Save(save, ..) = output {
                self.tell_witness(id, WitnessInput::Saved(save));
            }
            self.actions.push((self.now, id, Action::Witness(output)));
        }
    }

    fn poll_gateway(&mut self, id: Peer) {
        for effect in poll(&mut self.gateways[index(id)], self.now) {
            let Some(output) = self.carry_out(id, effect) else { continue };
            self.actions.push((self.now, id, Action::Gateway(output)));
        }
    }

    /// Returns the effect if it does not concern the network.
    fn carry_out<O>(&mut self, from: Peer, effect: Effect<O>) -> Option<O> {
        let action = match effect {
            Effect::Send(to, message) => {
                let queue = self.in_flight.get_mut(&(from, to));
                let is_lost = queue.map(|queue| queue.push_back(message.clone())).is_none();
                Action::Send { to, message, is_lost }
            }
            Effect::Close(to) => {
                paths(&[from], &[to]).for_each(|it| _ = self.in_flight.remove(&it));
                Action::Close(to)
            }
            Effect::Dial(_) | Effect::StopDialling(_) => return None,
            Effect::Local(output) => return Some(output),
        };
        self.actions.push((self.now, from, action));
        None
    }
}

impl NodeProcess {
    /// Rebuilds the durable state and the store from the journal, as recovery does.
    fn start(id: NodeId, disk: Disk, witnesses: u8, now: Instant) -> NodeProcess {
        let (mut durable_state, mut changes) = (DurableState::default(), Vec::new());
        disk.iter().for_each(|record| durable_state.apply(record, &mut changes));
        let mut store = Store::default();
        changes.iter().for_each(|change| store.apply(change));
        let (witnesses, seed) = ((0..witnesses).map(WitnessId).collect(), now.0 + u64::from(id.0));
        let node = Node::new(NodeOptions { id, witnesses, seed }, durable_state, Lsn(0), now);
        NodeProcess { node, disk, store }
    }

    /// Does what the node asks of its disk, and returns the disk's answer if it has one.
    fn perform(&mut self, output: &NodeOutput) -> Option<NodeInput> {
        match output {
            NodeOutput::Journal(lsn, record) => {
                self.disk.push(record.clone());
                Some(NodeInput::Synced(*lsn))
            }
            NodeOutput::Store(StoreOp::Change(change)) => {
                self.store.apply(change);
                None
            }
            NodeOutput::Store(StoreOp::Query(id, query, _)) => {
                Some(NodeInput::Answer(*id, self.store.answer(query)))
            }
            NodeOutput::SaveDiverged(id, _) => Some(NodeInput::DivergedSaved(*id)),
            _ => None,
        }
    }
}

fn index(peer: Peer) -> usize {
    match peer {
        Peer::Node(node) => node.0 as usize,
        Peer::Witness(witness) => witness.0.into(),
        Peer::Gateway(gateway) => gateway.0 as usize,
    }
}

/// Both directions between each of `these` and each of `those`.
fn paths(these: &[Peer], those: &[Peer]) -> impl Iterator<Item = Path> {
    let pairs = these.iter().flat_map(|one| those.iter().map(|other| (*one, *other)));
    pairs.filter(|(one, other)| one != other).flat_map(|(one, other)| [(one, other), (other, one)])
}
