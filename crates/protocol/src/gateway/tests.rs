//! When a read fails, and when a write is sent, at a gateway whose two nodes are scripted by the
//! test.

use super::*;
use crate::types::extent::Content;
use crate::types::log::RequestId;
use crate::types::time::TICK;
use crate::wire::message::{Preference, Reply, Request, Route};

const GROUP: GroupId = GroupId(0);
const GATEWAY: Peer = Peer::Gateway(GatewayId(0));

/// What the nodes at the gateway's own site and at the other say, or `None` for a silent one.
type Routes = [Option<Route>; 2];

const IN_SYNC: Routes = [Some(Route::Open(Preference::Leader)), Some(Route::Closed)];
const REFUSED: Routes = [Some(Route::Closed), Some(Route::Closed)];
const OWN_NODE_SILENT: Routes = [None, Some(Route::Closed)];
const CUT_OFF: Routes = [Some(Route::Closed), None];

struct Fixture {
    now: Instant,
    gateway: Gateway,
    nodes: [Connections; 2],
    connected: [bool; 2],
    routes: Routes,
    answer: Option<Result<Outcome, Failure>>,
    /// The writes that the nodes have received, each with the tag in its offset.
    writes: Vec<(u64, RequestId)>,
}

impl Fixture {
    /// A gateway that has answered one read.
    fn new(routes: Routes) -> Fixture {
        let now = Instant(0);
        let mut gateway = Gateway::new(GatewayId(0), Site::A, 0, now);
        let placement = |site, node| Placement { shard: ShardIndex(0), site, node: NodeId(node) };
        let placements = vec![placement(Site::A, 0), placement(Site::B, 1)];
        gateway.handle(now, Event::Local(GatewayInput::Placements(GROUP, placements)));
        let nodes = [(); 2].map(|()| Connections::new(now));
        let mut fixture = Fixture {
            now,
            gateway,
            nodes,
            connected: [false; 2],
            routes,
            answer: None,
            writes: Vec::new(),
        };
        fixture.read();
        fixture.run(routes, 500);
        fixture
    }

    fn read(&mut self) {
        let address = VolumeAddress { group: GROUP, shard: ShardIndex(0), volume: VolumeId(0) };
        let command = Command::Read(Extent { offset: 0, len: 512 });
        self.answer = None;
        self.gateway.handle(
            self.now,
            Event::Local(GatewayInput::Request(Tag(0), address, command, Duration::ZERO)),
        );
    }

    /// Returns whether the read has succeeded, once it is answered.
    fn run(&mut self, routes: Routes, millis: u64) -> Option<bool> {
        self.routes = routes;
        let end = self.now + Duration::from_millis(millis);
        while self.now < end {
            self.now = self.now + TICK;
            (0..2).for_each(|node| self.tick_node(node));
            self.tick_gateway();
        }
        self.answer.as_ref().map(Result::is_ok)
    }

    fn tick_node(&mut self, node: usize) {
        let Some(route) = self.routes[node] else { return };
        let (connections, peer) = (&mut self.nodes[node], Peer::Node(NodeId(node as u32)));
        connections.handle::<()>(self.now, Event::Tick);
        if !std::mem::replace(&mut self.connected[node], true) {
            connections.handle::<()>(self.now, Event::Connected(GATEWAY));
            self.gateway.handle(self.now, Event::Connected(peer));
        }
        connections.send(GATEWAY, GROUP, GroupMessage::Route(route));
        let mut effects = Vec::<Effect<()>>::new();
        connections.flush(&mut effects);
        for effect in effects {
            if let Effect::Send(_, message) = effect {
                self.gateway.handle(self.now, Event::Message(peer, message));
            }
        }
    }

    fn tick_gateway(&mut self) {
        let mut effects = Vec::new();
        self.gateway.handle(self.now, Event::Tick);
        self.gateway.poll(self.now, &mut effects);
        for effect in effects {
            match effect {
                Effect::Local(GatewayOutput::Done(_, answer)) => self.answer = Some(answer),
                Effect::Send(Peer::Node(NodeId(node)), message) => {
                    self.deliver(node as usize, Event::Message(GATEWAY, message));
                }
                Effect::Close(Peer::Node(NodeId(node))) => self.connected[node as usize] = false,
                _ => {}
            }
        }
    }

    fn deliver(&mut self, node: usize, event: Event<()>) {
        if self.routes[node].is_some()
            && let Some(Heard::Group(.., GroupMessage::Request(id, request))) =
                self.nodes[node].handle(self.now, event)
        {
            if let Request::Write { write, .. } = request {
                return self.writes.push((write.piece.offset, id));
            }
            let reply = Reply::Done(Outcome::Read(Vec::new()));
            self.nodes[node].send(GATEWAY, GROUP, GroupMessage::Reply(id, reply));
        }
    }
}

/// A fixture 1.2 s into an outage, with a read waiting.
fn during_outage(outage: Routes) -> Fixture {
    let mut fixture = Fixture::new(IN_SYNC);
    assert_eq!(fixture.run(outage, 100), Some(true));
    fixture.read();
    assert_eq!(fixture.run(outage, 1100), None);
    fixture
}

#[test]
fn a_briefly_closed_or_silent_replica_causes_no_error() {
    for outage in [REFUSED, OWN_NODE_SILENT, CUT_OFF] {
        assert_eq!(during_outage(outage).run(IN_SYNC, 500), Some(true));
    }
}

#[test]
fn a_long_outage_fails_a_read_and_then_fails_new_ones_at_once() {
    for (outage, millis) in [(REFUSED, 900), (OWN_NODE_SILENT, 400), (CUT_OFF, 400)] {
        let mut fixture = during_outage(outage);
        assert_eq!(fixture.run(outage, millis), Some(false));
        fixture.read();
        assert_eq!(fixture.run(outage, 25), Some(false));
    }
}

#[test]
fn a_shard_that_was_never_open_has_no_grace_period() {
    assert_eq!(Fixture::new(REFUSED).run(REFUSED, 0), Some(false));
}

impl Fixture {
    fn writable() -> Fixture {
        let mut fixture = Fixture::new(IN_SYNC);
        fixture.run(IN_SYNC, 1500);
        fixture
    }

    fn input(&mut self, input: GatewayInput) {
        self.gateway.handle(self.now, Event::Local(input));
    }

    /// Write 23 is to volume 2.
    fn write(&mut self, tag: u64) {
        let address =
            VolumeAddress { group: GROUP, shard: ShardIndex(0), volume: VolumeId(tag / 10) };
        let piece = Piece { offset: tag, content: Content::Zero(512) };
        let command = Command::Write(piece, FencingToken::default());
        self.input(GatewayInput::Request(Tag(tag), address, command, Duration::ZERO));
    }

    fn commit(&mut self, tag: u64) {
        let (_, id) = self.writes.remove(self.writes.iter().position(|it| it.0 == tag).unwrap());
        self.nodes[0].send(
            GATEWAY,
            GROUP,
            GroupMessage::Reply(id, Reply::Written(Default::default())),
        );
    }

    fn uncommitted(&mut self) -> Vec<u64> {
        self.run(IN_SYNC, 200);
        self.writes.iter().map(|(tag, _)| *tag).collect()
    }
}

#[test]
fn writes_wait_until_every_abandoned_write_of_their_volume_is_answered() {
    let mut fixture = Fixture::writable();
    [1, 2].into_iter().for_each(|tag| fixture.write(tag));
    assert_eq!(fixture.uncommitted(), [1, 2]);
    [3, 4, 10].into_iter().for_each(|tag| fixture.write(tag));
    [1, 2, 3].into_iter().for_each(|tag| fixture.input(GatewayInput::Abandon(Tag(tag))));
    assert_eq!(fixture.uncommitted(), [1, 2, 10]);
    fixture.read();
    assert_eq!(fixture.run(IN_SYNC, 100), Some(true), "a read has waited too");

    fixture.commit(1);
    assert_eq!(fixture.uncommitted(), [2, 10]);
    fixture.commit(2);
    assert_eq!(fixture.uncommitted(), [10, 4]);
}

#[test]
fn writes_after_a_barrier_wait_for_all_those_before_it_even_if_they_are_unsent() {
    let mut fixture = Fixture::writable();
    for tags in [&[1, 2][..], &[3], &[4, 5, 10]] {
        fixture.input(GatewayInput::Barrier(VolumeId(0)));
        tags.iter().for_each(|tag| fixture.write(*tag));
    }
    assert_eq!(fixture.uncommitted(), [1, 2, 10]);
    for (tag, uncommitted) in [(2, &[1, 10][..]), (1, &[10, 3]), (3, &[10, 4, 5])] {
        fixture.commit(tag);
        assert_eq!(fixture.uncommitted(), uncommitted);
    }
}

#[test]
fn shedding_fails_only_a_request_that_has_not_started() {
    let mut fixture = Fixture::writable();
    fixture.write(1);
    assert_eq!(fixture.uncommitted(), [1]);
    [2, 3].into_iter().for_each(|tag| fixture.write(tag));
    [1, 2].into_iter().for_each(|tag| fixture.input(GatewayInput::Shed(Tag(tag))));
    assert_eq!(fixture.uncommitted(), [1, 3]);
    assert!(matches!(fixture.answer, Some(Err(Failure::Unavailable))));
}

/// Write 1 waits for a route when thread 1 stalls, and write 2 is what that thread had read before.
#[test]
fn no_write_is_sent_while_a_stalled_thread_may_have_missed_that_its_host_left() {
    let run = |fixture: &mut Fixture, routes, awake: &[usize], millis: u64| {
        for _ in 0..millis / 100 {
            awake
                .iter()
                .for_each(|thread| fixture.input(GatewayInput::Awake(*thread, fixture.now)));
            fixture.run(routes, 100);
        }
    };
    let mut fixture = Fixture::writable();
    run(&mut fixture, REFUSED, &[0, 1], 100);
    fixture.write(1);
    run(&mut fixture, REFUSED, &[0], 900);
    run(&mut fixture, IN_SYNC, &[0], 2000);
    assert!(fixture.writes.is_empty() && fixture.gateway.is_resuming(fixture.now));

    [2, 10].into_iter().for_each(|tag| fixture.write(tag));
    run(&mut fixture, IN_SYNC, &[0, 1], 200);
    assert!(fixture.writes.is_empty());
    [1, 2].into_iter().for_each(|tag| fixture.input(GatewayInput::Abandon(Tag(tag))));
    run(&mut fixture, IN_SYNC, &[0, 1], 200);
    assert_eq!(fixture.uncommitted(), [10]);
}
