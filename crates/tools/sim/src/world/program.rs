//! The three machines behind one face, so that one driver serves them all.

use twinsite_protocol::gateway::{ConnectionId, GatewayInput, GatewayOutput, HostRequest, Tag};
use twinsite_protocol::node::{Node, NodeInput, NodeOutput};
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::witness::{WitnessInput, WitnessOutput};
use twinsite_protocol::{Effect, Event, Machine};

use super::server::{Server, ServerInput};
use super::witness::WitnessProcess;

pub(super) enum Program {
    Node(Box<Node>),
    Witness(Box<WitnessProcess>),
    Gateway(Box<Server>),
}

pub(crate) enum Input {
    Node(NodeInput),
    Witness(WitnessInput),
    Gateway(GatewayInput),
    /// A host's request arrives in a gateway's socket.
    Request(ConnectionId, Tag, HostRequest),
    /// So does the payload that a registered host has been asked for.
    Payload(ConnectionId, Tag),
}

pub(super) enum Output {
    Node(NodeOutput),
    Witness(WitnessOutput),
    Gateway(GatewayOutput),
}

impl Program {
    pub(super) fn rests(&self, now: Instant) -> bool {
        matches!(self, Program::Node(node) if now < node.rests_until())
    }

    pub(super) fn handle(&mut self, now: Instant, event: Event<Input>) {
        match (self, event) {
            (Program::Node(node), Event::Local(Input::Node(input))) => {
                node.handle(now, Event::Local(input));
            }
            (Program::Witness(witness), Event::Local(Input::Witness(input))) => {
                witness.handle(now, Event::Local(input));
            }
            (Program::Gateway(gateway), Event::Local(Input::Gateway(input))) => {
                gateway.handle(now, Event::Local(ServerInput::Gateway(input)));
            }
            (Program::Gateway(gateway), Event::Local(Input::Request(id, tag, request))) => {
                gateway.handle(now, Event::Local(ServerInput::Request(id, tag, request)));
            }
            (Program::Gateway(gateway), Event::Local(Input::Payload(id, tag))) => {
                gateway.handle(now, Event::Local(ServerInput::Payload(id, tag)));
            }
            (Program::Node(node), event) => node.handle(now, common(event)),
            (Program::Witness(witness), event) => witness.handle(now, common(event)),
            (Program::Gateway(gateway), event) => gateway.handle(now, common(event)),
        }
    }

    /// Polls once. A crowded turn has `room` for only that many groups.
    pub(super) fn poll(&mut self, now: Instant, room: Option<usize>) -> Vec<Effect<Output>> {
        match self {
            Program::Node(node) => poll(&mut **node, now, room, Output::Node),
            Program::Witness(witness) => poll(&mut **witness, now, room, Output::Witness),
            Program::Gateway(gateway) => poll(&mut **gateway, now, room, Output::Gateway),
        }
    }

    pub(super) fn due_heartbeats(&self, now: Instant) -> Vec<Peer> {
        let mut peers = Vec::new();
        match self {
            Program::Node(node) => node.due_heartbeats(now, &mut peers),
            Program::Witness(witness) => witness.due_heartbeats(now, &mut peers),
            Program::Gateway(gateway) => gateway.due_heartbeats(now, &mut peers),
        }
        peers
    }

    pub(super) fn has_backlog(&self) -> bool {
        match self {
            Program::Node(node) => node.has_backlog(),
            Program::Witness(witness) => witness.has_backlog(),
            Program::Gateway(gateway) => gateway.has_backlog(),
        }
    }
}

pub(super) fn common<From, To>(event: Event<From>) -> Event<To> {
    match event {
        Event::Connected(peer) => Event::Connected(peer),
        Event::Disconnected(peer) => Event::Disconnected(peer),
        Event::Receiving(peer, bytes) => Event::Receiving(peer, bytes),
        Event::Message(peer, message) => Event::Message(peer, message),
        Event::Starved(waited) => Event::Starved(waited),
        Event::Tick => Event::Tick,
        Event::Local(_) => unreachable!("an input went to a process of another role"),
    }
}

fn poll<M: Machine>(
    machine: &mut M,
    now: Instant,
    room: Option<usize>,
    wrap: fn(M::Output) -> Output,
) -> Vec<Effect<Output>> {
    let mut effects = Vec::new();
    match room {
        Some(most) => machine.poll_groups(now, most, &mut effects),
        None => machine.poll(now, &mut effects),
    }
    let rejections = machine.take_rejections();
    assert!(rejections.is_empty(), "an honest message is invalid: {rejections:?}");
    let widen = |effect| match effect {
        Effect::Dial(peer) => Effect::Dial(peer),
        Effect::Hurry(peer, hurries) => Effect::Hurry(peer, hurries),
        Effect::StopDialling(peer) => Effect::StopDialling(peer),
        Effect::Close(peer) => Effect::Close(peer),
        Effect::Send(peer, message) => Effect::Send(peer, message),
        Effect::Local(output) => Effect::Local(wrap(output)),
    };
    effects.into_iter().map(widen).collect()
}
