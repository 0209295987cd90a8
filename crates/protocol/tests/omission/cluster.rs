//! Real nodes and witnesses, with control over each connection and each disk.

#![allow(dead_code, reason = "each test that includes this module uses a part of it")]

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use twinsite_protocol::membership::AcceptorStep;
use twinsite_protocol::node::{
    DurableState, Node, NodeInput, NodeOptions, NodeOutput, Record, Step,
};
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{
    GatewayId, GroupId, Lsn, NodeId, Peer, ShardIndex, Site, WitnessId,
};
use twinsite_protocol::types::layout::{Layout, Placement};
use twinsite_protocol::types::position::RequestId;
use twinsite_protocol::types::status::{GroupStatus, ReplicaState, ReplicaStatus};
use twinsite_protocol::types::time::{Instant, TICK};
use twinsite_protocol::wire::message::{GroupMessage, Message, Opening, Reply, Request};
use twinsite_protocol::witness::{GroupRecord, Witness, WitnessInput, WitnessOutput};
use twinsite_protocol::{Effect, Event, Machine};

use crate::common::{layout, poll};

pub(crate) const A0: Peer = Peer::Node(NodeId(0));
pub(crate) const A1: Peer = Peer::Node(NodeId(1));
pub(crate) const B0: Peer = Peer::Node(NodeId(2));
pub(crate) const B1: Peer = Peer::Node(NodeId(3));
pub(crate) const NODES: [Peer; 4] = [A0, A1, B0, B1];
pub(crate) const WITNESS: Peer = Peer::Witness(WitnessId(0));
pub(crate) const STANDBY: Peer = Peer::Witness(WitnessId(1));

/// A node's disk is its whole journal.
pub(crate) type Disk = Vec<Record>;

pub(crate) type WitnessDisk = BTreeMap<GroupId, GroupRecord>;

/// A sender and a receiver.
type Path = (Peer, Peer);

pub(crate) struct Cluster {
    now: Instant,
    nodes: Vec<(Node, Disk)>,
    witnesses: Vec<(Witness, WitnessDisk)>,
    stopped: BTreeSet<Peer>,
    /// What is on its way over each open connection.
    in_flight: BTreeMap<Path, VecDeque<Message>>,
    cut: BTreeSet<Path>,
    /// The paths on which only heartbeats arrive.
    held: BTreeSet<Path>,
    /// The witnesses whose saves never end.
    hung: BTreeSet<Peer>,
    /// What the nodes have answered to gateways.
    pub(crate) replies: Vec<Reply>,
}

impl Cluster {
    /// Founds a group with two copies a site, and waits until it serves. [`NODES`] have the first shard.
    pub(crate) fn serving(shards: u32) -> Cluster {
        let placement = |node: u32| Placement {
            shard: ShardIndex(node as u16 / 4),
            site: if node % 4 < 2 { Site::A } else { Site::B },
            node: NodeId(node),
        };
        let placements = (0..4 * shards).map(placement).collect();
        let mut cluster = Cluster::new(&Layout { placements, ..layout() }, 2);
        cluster.run_until("the group serves", |it| it.serving_nodes() == NODES);
        cluster
    }

    /// Starts so many witnesses, and a node for each placement. The nodes are numbered from 0.
    pub(crate) fn new(layout: &Layout, witnesses: u8) -> Cluster {
        let now = Instant(0);
        let found = |id| start(id, vec![Record::Layout(id, layout.clone().into())], witnesses, now);
        let witness =
            |id| (Witness::new(WitnessId(id), id.into(), Vec::new(), now), WitnessDisk::new());
        Cluster {
            now,
            nodes: (0..layout.placements.len() as u32).map(NodeId).map(found).collect(),
            witnesses: (0..witnesses).map(witness).collect(),
            stopped: BTreeSet::new(),
            in_flight: BTreeMap::new(),
            cut: BTreeSet::new(),
            held: BTreeSet::new(),
            hung: BTreeSet::new(),
            replies: Vec::new(),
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

    pub(crate) fn hang_disk(&mut self, witness: Peer) {
        self.hung.insert(witness);
    }

    /// A gateway at site a connects to the node and sends the requests.
    pub(crate) fn request(&mut self, node: Peer, group: GroupId, requests: Vec<Request>) {
        let path = (Peer::Gateway(GatewayId(0)), node);
        let requests = (0..).zip(requests).map(|(id, it)| GroupMessage::Request(RequestId(id), it));
        self.deliver(path, None);
        for message in
            [GroupMessage::Watch { site: Site::A, cut_off_in: None }].into_iter().chain(requests)
        {
            self.deliver(path, Some(Message::Group(group, message)));
        }
    }

    /// Replaces the next answer that `recorder` gives to `node` with a refusal.
    pub(crate) fn forge_refusal(&mut self, recorder: Peer, node: Peer, rival: u64) {
        for _ in 0..4000 {
            self.step();
            for message in self.in_flight.get_mut(&(recorder, node)).into_iter().flatten() {
                if let Message::Group(_, GroupMessage::Watermark(answer)) = message {
                    return answer.rival = Some(rival);
                }
            }
        }
        panic!("the recorder has given no answer");
    }

    pub(crate) fn disk(&self, node: Peer) -> Disk {
        self.nodes[index(node)].1.clone()
    }

    pub(crate) fn witness_status(&self, witness: Peer) -> GroupStatus {
        self.witnesses[index(witness)].0.status().remove(0)
    }

    pub(crate) fn witness_disk(&self, witness: Peer) -> WitnessDisk {
        self.witnesses[index(witness)].1.clone()
    }

    /// The process loses power, and its peers are not told.
    pub(crate) fn stop(&mut self, process: Peer) {
        self.in_flight.retain(|(from, to), _| *from != process && *to != process);
        self.stopped.insert(process);
    }

    pub(crate) fn restart(&mut self, node: Peer, disk: Disk) {
        self.stop(node);
        self.stopped.remove(&node);
        let (id, witnesses) = (NodeId(index(node) as u32), self.witnesses.len() as u8);
        self.nodes[index(node)] = start(id, disk, witnesses, self.now);
    }

    /// Starts another process on a copy of the node's disk, and returns the first as it is.
    pub(crate) fn replace_by_clone(&mut self, node: Peer) -> (Node, Disk) {
        self.stop(node);
        self.stopped.remove(&node);
        let (id, witnesses) = (NodeId(index(node) as u32), self.witnesses.len() as u8);
        let clone = start(id, self.disk(node), witnesses, self.now);
        std::mem::replace(&mut self.nodes[index(node)], clone)
    }

    /// Lets a process that was replaced run again, in the place of its clone, which is returned.
    pub(crate) fn wake(&mut self, node: Peer, process: (Node, Disk)) -> (Node, Disk) {
        self.in_flight.retain(|(from, to), _| *from != node && *to != node);
        std::mem::replace(&mut self.nodes[index(node)], process)
    }

    pub(crate) fn restart_witness(&mut self, witness: Peer, disk: WitnessDisk) {
        self.stop(witness);
        self.stopped.remove(&witness);
        let (id, records) = (WitnessId(index(witness) as u8), disk.clone().into_iter().collect());
        self.witnesses[index(witness)] = (Witness::new(id, self.now.0, records, self.now), disk);
    }

    /// Restarts a witness as its daemon does, so that it waits for the manager.
    pub(crate) fn restart_managed_witness(&mut self, witness: Peer, disk: WitnessDisk) {
        self.restart_witness(witness, disk);
        let (fresh, disk) = self.witnesses.remove(index(witness));
        self.witnesses.insert(index(witness), (fresh.awaiting_recall(self.now), disk));
    }

    pub(crate) fn tell_node(&mut self, node: Peer, input: NodeInput) {
        self.nodes[index(node)].0.handle(self.now, Event::Local(input));
    }

    pub(crate) fn tell_witness(&mut self, witness: Peer, input: WitnessInput) {
        self.witnesses[index(witness)].0.handle(self.now, Event::Local(input));
    }

    /// The status of the node's copy, if it runs and has one.
    pub(crate) fn status(&self, node: Peer) -> Option<ReplicaStatus> {
        let (node, _) = self.nodes.get(index(node)).filter(|_| !self.stopped.contains(&node))?;
        node.status(self.now).pop()
    }

    pub(crate) fn has_pledged(&self, node: Peer, matches: impl Fn(&AcceptorStep) -> bool) -> bool {
        let mut records = self.nodes[index(node)].1.iter();
        records.any(|it| matches!(it, Record::Step(_, Step::Acceptor(step)) if matches(step)))
    }

    /// Whether the answer is on its way to `witness`.
    pub(crate) fn has_answered_a_poll(&self, node: Peer, witness: Peer) -> bool {
        self.in_flight.get(&(node, witness)).into_iter().flatten().any(|message| {
            matches!(message, Message::Group(_, GroupMessage::Report(_, report)) if report.answered.0 > 0)
        })
    }

    /// The openings of views that are on their way.
    pub(crate) fn openings(&self) -> Vec<&Opening> {
        let openings = self.in_flight.values().flatten().filter_map(|message| match message {
            Message::Group(_, GroupMessage::Open(opening)) => Some(&**opening),
            _ => None,
        });
        openings.collect()
    }

    /// Those of the first shard.
    pub(crate) fn serving_nodes(&self) -> Vec<Peer> {
        let serves = |node| self.status(node).is_some_and(|it| it.state == ReplicaState::Serving);
        NODES.into_iter().filter(|node| serves(*node)).collect()
    }

    /// The newest configuration that a witness has put in force.
    pub(crate) fn newest_config(&self) -> Config {
        let configs =
            self.witnesses.iter().flat_map(|(it, _)| it.status()).map(|status| status.config);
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

    /// Each message takes one step.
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
        self.running_nodes().into_iter().for_each(|node| self.poll_node(node));
        self.running_witnesses().into_iter().for_each(|witness| self.poll_witness(witness));
    }

    fn running_nodes(&self) -> Vec<Peer> {
        self.all_nodes().into_iter().filter(|it| !self.stopped.contains(it)).collect()
    }

    fn running_witnesses(&self) -> Vec<Peer> {
        let all = (0..self.witnesses.len() as u8).map(WitnessId).map(Peer::Witness);
        all.filter(|it| !self.stopped.contains(it)).collect()
    }

    pub(crate) fn all_nodes(&self) -> Vec<Peer> {
        (0..self.nodes.len() as u32).map(|node| Peer::Node(NodeId(node))).collect()
    }

    fn connect(&mut self) {
        let (nodes, witnesses) = (self.running_nodes(), self.running_witnesses());
        for path in paths(&nodes, &nodes).chain(paths(&nodes, &witnesses)) {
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
            Peer::Node(_) => self.nodes[index(to)].0.handle(self.now, event(from, message)),
            _ => self.witnesses[index(to)].0.handle(self.now, event(from, message)),
        }
    }

    fn poll_node(&mut self, id: Peer) {
        for effect in poll(&mut self.nodes[index(id)].0, self.now) {
            if let Some(NodeOutput::Journal(lsn, record)) = self.carry_out(id, effect) {
                let (node, disk) = &mut self.nodes[index(id)];
                disk.push(record);
                node.handle(self.now, Event::Local(NodeInput::Synced(lsn)));
            }
        }
    }

    fn poll_witness(&mut self, id: Peer) {
        for effect in poll(&mut self.witnesses[index(id)].0, self.now) {
            if let Some(WitnessOutput::Save(save, group, record)) = self.carry_out(id, effect)
                && !self.hung.contains(&id)
            {
                let disk = &mut self.witnesses[index(id)].1;
                disk.remove(&group);
                disk.extend(record.map(|record| (group, record)));
                self.tell_witness(id, WitnessInput::Saved(save));
            }
        }
    }

    /// Returns the effect if it does not concern the network.
    fn carry_out<O>(&mut self, from: Peer, effect: Effect<O>) -> Option<O> {
        match effect {
            Effect::Send(_, Message::Group(_, GroupMessage::Reply(_, reply, _))) => {
                self.replies.push(reply)
            }
            Effect::Send(to, message) => self.in_flight.get_mut(&(from, to))?.push_back(message),
            Effect::Close(to) => {
                paths(&[from], &[to]).for_each(|it| _ = self.in_flight.remove(&it))
            }
            Effect::Dial(_) | Effect::StopDialling(_) => {}
            Effect::Local(output) => return Some(output),
        }
        None
    }
}

fn start(id: NodeId, disk: Disk, witnesses: u8, now: Instant) -> (Node, Disk) {
    let mut durable_state = DurableState::default();
    disk.iter().for_each(|record| durable_state.apply(record, &mut Vec::new()));
    let (witnesses, seed) = ((0..witnesses).map(WitnessId).collect(), now.0 + u64::from(id.0));
    (Node::new(NodeOptions { id, witnesses, seed }, durable_state, Lsn(0), now), disk)
}

fn index(peer: Peer) -> usize {
    match peer {
        Peer::Node(node) => node.0 as usize,
        Peer::Witness(witness) => witness.0.into(),
        Peer::Gateway(_) => unreachable!("the cluster has no gateway"),
    }
}

/// Both directions between each of `these` and each of `those`.
fn paths(these: &[Peer], those: &[Peer]) -> impl Iterator<Item = Path> {
    let pairs = these.iter().flat_map(|one| those.iter().map(|other| (*one, *other)));
    pairs.filter(|(one, other)| one != other).flat_map(|(one, other)| [(one, other), (other, one)])
}
