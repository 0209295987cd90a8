//! A gateway whose two nodes are scripted by the test.

use std::collections::VecDeque;

use super::*;
use crate::log::{Applied, Entry, FenceUpdate, Log};
use crate::types::config::{LogPoint, Timeline};
use crate::types::extent::Content;
use crate::types::fence::{Applicant, SEATS_MAX};
use crate::types::ids::VolumeId;
use crate::types::position::{Origin, RequestId};
use crate::types::stages::NodeTimes;
use crate::types::time::TICK;
use crate::wire::message::{Concern, Message, Preference, Question, Request, Route, Ticket};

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
    gateway: Router,
    nodes: [Connections; 2],
    connected: [bool; 2],
    routes: Routes,
    /// Whether the nodes answer requests, and not only heartbeats.
    replies: bool,
    /// The last request that they have not answered.
    unanswered: Option<Request>,
    answer: Option<Result<Outcome, Failure>>,
    /// The log that both nodes apply writes to, and the offsets of the writes that it has applied.
    log: Log,
    applied: Vec<u64>,
    /// The stamp that the gateway has last asked to have a write confirmed for.
    to_confirm: Option<WriterStamp>,
    /// How often it has asked to have a write's host checked.
    host_checks: usize,
    /// How many promotions the timeline of each next commit has had. After these it has had none.
    promotions: Vec<u32>,
    saved: Acknowledged,
    /// The saves that the gateway has asked for, and whether they are kept waiting.
    saving: VecDeque<PointChanges>,
    holds_saves: bool,
    /// What the nodes' replies say of their time there. Each takes a tick in all.
    times: NodeTimes,
}

impl Fixture {
    /// A gateway that has answered one read.
    fn new(routes: Routes) -> Fixture {
        let now = Instant(0);
        let mut gateway = Router::new(GatewayId(0), Site::A, 0, now, Saved::default());
        let placement = |site, node| Placement { shard: ShardIndex(0), site, node: NodeId(node) };
        let placements = vec![placement(Site::A, 0), placement(Site::B, 1)];
        gateway.handle(now, Event::Local(RouterInput::Placements(GROUP, placements)));
        let nodes = [(); 2].map(|()| Connections::new(now));
        let mut fixture = Fixture {
            now,
            gateway,
            nodes,
            connected: [false; 2],
            routes,
            replies: true,
            unanswered: None,
            answer: None,
            log: Log::default(),
            applied: Vec::new(),
            to_confirm: None,
            host_checks: 0,
            promotions: Vec::new(),
            saved: Acknowledged::new(),
            saving: VecDeque::new(),
            holds_saves: false,
            times: NodeTimes::default(),
        };
        fixture.apply(Entry::Resize { volume: VolumeId(0), size: 1 << 20 });
        fixture.read();
        fixture.run(routes, 500);
        fixture
    }

    fn read(&mut self) {
        self.request(
            Command::Read(Extent { offset: 0, len: 512 }, FencingToken::default()),
            Duration::ZERO,
        );
    }

    fn write(&mut self, fill: u8, len: usize) {
        let piece = Piece { offset: 0, content: Content::Data(vec![fill; len].into()) };
        self.request(Command::Write(piece, FencingToken::default()), Duration::ZERO);
    }

    fn request(&mut self, command: Command, waited: Duration) {
        let address = VolumeAddress { group: GROUP, shard: ShardIndex(0), volume: VolumeId(0) };
        self.answer = None;
        self.gateway
            .handle(self.now, Event::Local(RouterInput::Request(Tag(0), address, command, waited)));
    }

    /// Returns whether the request has succeeded, once it is answered.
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
        let (connections, peer) = (&mut self.nodes[node], Peer::Node(NodeId(node as u64)));
        connections.handle::<()>(self.now, Event::Tick);
        if !std::mem::replace(&mut self.connected[node], true) {
            connections.handle::<()>(self.now, Event::Connected(GATEWAY));
            self.gateway.handle(self.now, Event::Connected(peer));
        }
        connections.send(GATEWAY, GROUP, GroupMessage::Route(route, None, Some(ShardIndex(0))));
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
                Effect::Local(RouterOutput::Done(_, answer, _)) => self.answer = Some(answer),
                Effect::Local(RouterOutput::Confirm(_, stamp)) => self.to_confirm = Some(stamp),
                Effect::Local(RouterOutput::CheckHost(_)) => self.host_checks += 1,
                Effect::Local(RouterOutput::SavePoints(changes)) => {
                    self.saving.push_back(changes);
                }
                Effect::Send(Peer::Node(NodeId(node)), message) => {
                    self.deliver(node as usize, Event::Message(GATEWAY, message));
                }
                Effect::Close(Peer::Node(NodeId(node))) => self.connected[node as usize] = false,
                _ => {}
            }
        }
        if !self.holds_saves && self.finish_save() {
            self.tick_gateway();
        }
    }

    /// Returns whether one was under way.
    fn finish_save(&mut self) -> bool {
        let Some(changes) = self.saving.pop_front() else { return false };
        for (id, point) in changes {
            match point {
                Some(point) => self.saved.insert(id, point),
                None => self.saved.remove(&id),
            };
        }
        self.tell(RouterInput::PointsSaved);
        true
    }

    fn deliver(&mut self, node: usize, event: Event<()>) {
        if self.routes[node].is_some()
            && let Some(Heard::Group(.., GroupMessage::Request(id, request))) =
                self.nodes[node].handle(self.now, event)
        {
            if !self.replies {
                self.unanswered = Some(request);
                return;
            }
            let is_full = self.routes[node] == Some(Route::Open(Preference::NearlyFull));
            let reply = match request {
                Request::Write { .. } if is_full => Reply::Failed(Failure::NoSpace),
                Request::Write { write, .. } => self.apply(Entry::Write(write)),
                Request::Change { update, .. } => self.apply(Entry::Change(update)),
                _ => Reply::Done(Outcome::Read(vec![Piece {
                    offset: 0,
                    content: Content::Zero(512),
                }])),
            };
            self.nodes[node].send(GATEWAY, GROUP, GroupMessage::Reply(id, reply, self.times));
        }
    }

    /// What the gateway says of a write when it is asked for its own sake, and as a cover.
    fn ask(&mut self, write: RequestId) -> [bool; 2] {
        [Concern::Own, Concern::Cover].map(|concern| {
            let question = Question { view: <_>::default(), write, concern: concern(Ticket(0)) };
            let ask = Message::Group(GROUP, GroupMessage::Ask(question, self.now));
            self.gateway.handle(self.now, Event::Message(Peer::Node(NodeId(0)), ask));
            let mut effects = Vec::new();
            self.gateway.poll(self.now, &mut effects);
            effects.iter().any(|it| match it {
                Effect::Send(_, Message::Group(_, GroupMessage::Answer(asked, true))) => {
                    assert!(matches!(asked.concern, Concern::Own(_)), "no host was checked");
                    true
                }
                _ => matches!(it, Effect::Local(RouterOutput::CheckCover(..))),
            })
        })
    }

    /// A connection through another gateway begins to write.
    fn start_another_writer(&mut self, stamp: u32) {
        let origin = Origin {
            gateway: GatewayId(1),
            incarnation: Incarnation(0),
            id: RequestId(stamp.into()),
            low_water: RequestId(0),
            fingerprint: Default::default(),
        };
        let (token, stamp) = (FencingToken::default(), WriterStamp(stamp));
        let change = FenceChange::StartWriting { token, known: None, stamp, waited: None };
        let update = FenceUpdate { origin, volume: VolumeId(0), change };
        self.apply(Entry::Change(update.into()));
    }

    fn tell(&mut self, input: RouterInput) {
        self.gateway.handle(self.now, Event::Local(input));
    }

    fn apply(&mut self, entry: Entry) -> Reply {
        self.log.append(entry);
        match self.log.apply_next() {
            Some(Applied::Refused(failure)) => return Reply::Failed(failure),
            Some(Applied::Described(it)) => return Reply::Done(Outcome::Described(it)),
            Some(Applied::Write(_, write, _)) => self.applied.push(write.piece.offset),
            _ => {}
        }
        let promotions = self.promotions.drain(..self.promotions.len().min(1)).sum();
        let timeline = Timeline { promotions, ..Timeline::default() };
        Reply::Committed(LogPoint { timeline, index: self.log.committed().index })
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

/// A copy is retired just as its move is cancelled, and the gateway has yet to be told of the other.
#[test]
fn a_replica_that_has_long_been_silent_does_not_shorten_the_grace_period() {
    let surviving = [IN_SYNC[0], None];
    for (millis, answer) in [(1700, true), (2100, false)] {
        let mut fixture = Fixture::new(IN_SYNC);
        fixture.run(surviving, 2000);
        fixture.run(CUT_OFF, 100);
        fixture.read();
        fixture.run(CUT_OFF, millis);
        assert_eq!(fixture.run(surviving, 100), Some(answer), "after {millis} ms");
    }
}

/// The gateway at site a has been told to drop node 2, whose move was cancelled too late. The copy
/// that it has replaced is retired 1.3 s after the other site's has fallen silent.
fn after_a_cancelled_move() -> Fixture {
    let mut fixture = Fixture::new(IN_SYNC);
    let placement = |site, node| Placement { shard: ShardIndex(0), site, node: NodeId(node) };
    let placements = [placement(Site::A, 0), placement(Site::B, 1), placement(Site::A, 2)];
    fixture.tell(RouterInput::Placements(GROUP, placements.into()));
    fixture.run([IN_SYNC[0], None], 1200);
    fixture.tell(RouterInput::Placements(GROUP, placements[..2].into()));
    fixture.run([IN_SYNC[0], None], 100);
    fixture.run(CUT_OFF, 50);
    fixture.read();
    fixture
}

#[test]
fn a_route_that_closes_as_a_replica_is_dropped_has_its_whole_grace_period() {
    assert_eq!(after_a_cancelled_move().run(CUT_OFF, 1800), None);
    assert_eq!(after_a_cancelled_move().run(CUT_OFF, 2100), Some(false));
}

#[test]
fn a_shard_that_was_never_open_has_no_grace_period() {
    assert_eq!(Fixture::new(REFUSED).run(REFUSED, 0), Some(false));
}

/// The wait in the driver's queue counts, and the driver admits no request that has waited over 8 s.
#[test]
fn a_request_that_no_node_answers_fails_within_ten_seconds_of_its_arrival() {
    let read = || Command::Read(Extent { offset: 0, len: 512 }, FencingToken::default());
    let write = || {
        Command::Write(Piece { offset: 0, content: Content::Zero(512) }, FencingToken::default())
    };
    for waited_millis in (0..=8000).step_by(500) {
        for command in [read(), write()] {
            let mut fixture = Fixture::new(IN_SYNC);
            // The clock starts at zero, and the request must not have arrived before that.
            fixture.run(IN_SYNC, waited_millis);
            fixture.replies = false;
            fixture.request(command, Duration::from_millis(waited_millis));
            let answer = fixture.run(IN_SYNC, 10_000 - waited_millis);
            assert_eq!(answer, Some(false), "after a wait of {waited_millis} ms");
        }
    }
}

/// A fixture whose gateway has run for long enough to send writes.
fn writable() -> Fixture {
    let mut fixture = Fixture::new(IN_SYNC);
    fixture.run(IN_SYNC, 2000);
    fixture
}

#[test]
fn a_run_says_that_no_write_lives_only_if_none_of_its_own_or_of_the_last_runs_can() {
    let seal = |mut fixture: Fixture| fixture.gateway.seal(fixture.now);
    let written = |replies| {
        let mut fixture = writable();
        fixture.replies = replies;
        fixture.write(1, 512);
        fixture.run(IN_SYNC, 50);
        fixture
    };
    assert_eq!(seal(written(true)), Duration::ZERO);
    assert!(seal(written(false)) > LEASE, "it has not been answered");
    let mut resent = written(false);
    resent.replies = true;
    assert_eq!(resent.run([IN_SYNC[1], IN_SYNC[0]], 200), Some(true));
    assert!(seal(resent) > LEASE, "its first copy may still be on its way");
    assert!(seal(Fixture::new(IN_SYNC)) > LEASE, "the last run has crashed");
}

#[test]
fn a_successor_holds_writes_for_as_long_as_it_is_told_and_a_sealed_run_for_good() {
    let mut fixture = Fixture::new(IN_SYNC);
    fixture.gateway.succeed(fixture.now, 2 * TICK);
    fixture.write(1, 512);
    assert_eq!([25, 75].map(|millis| fixture.run(IN_SYNC, millis)), [None, Some(true)]);
    fixture.gateway.seal(fixture.now);
    fixture.write(2, 512);
    assert_eq!((fixture.run(IN_SYNC, 9900), fixture.applied.len()), (Some(false), 1));
}

#[test]
fn a_write_does_not_wait_for_a_replica_that_has_closed_its_route() {
    let mut fixture = writable();
    fixture.replies = false;
    fixture.write(1, 512);
    assert_eq!(fixture.run(IN_SYNC, 50), None);
    fixture.replies = true;
    assert_eq!(fixture.run([IN_SYNC[1], IN_SYNC[0]], 200), Some(true));
}

#[test]
fn a_copy_that_is_slow_to_read_is_not_left_for_one_that_refuses_data() {
    let routes = [Preference::SlowToRead, Preference::NearlyFull].map(|it| Some(Route::Open(it)));
    let mut fixture = writable();
    fixture.run(routes, 100);
    fixture.write(1, 512);
    assert_eq!(fixture.run(routes, 3000), Some(true));
}

/// Two fixtures have the same gateway, so the second stands for a snapshot of the first.
#[test]
fn a_gateway_whose_memory_has_gone_back_acknowledges_no_write_that_is_not_applied() {
    for (writes_since, fill, delay) in [(3, 2, 0), (1, 2, 0), (1, 1, 500)] {
        let (mut original, mut snapshot) = (writable(), writable());
        for _ in 0..writes_since {
            original.write(1, 512);
            assert_eq!(original.run(IN_SYNC, 100), Some(true));
        }
        snapshot.log = original.log;
        snapshot.run(IN_SYNC, delay);
        snapshot.write(fill, 512);
        snapshot.run(IN_SYNC, 2000);
        assert!(matches!(snapshot.answer, Some(Err(Failure::IdReused))), "{:?}", snapshot.answer);
        snapshot.write(fill, 512);
        assert_eq!((snapshot.run(IN_SYNC, 100), snapshot.applied.len()), (Some(true), 1));
    }
}

#[test]
fn a_write_that_a_new_writer_has_overtaken_lands_only_if_its_host_is_confirmed() {
    for (input, lands) in [
        (Some(RouterInput::Confirmed(Tag(0), WriterStamp(7))), true),
        (Some(RouterInput::Abandon(Tag(0))), false),
        (None, false),
    ] {
        let mut fixture = writable();
        fixture.write(1, 64 << 10);
        fixture.start_another_writer(7);
        assert_eq!(fixture.run(IN_SYNC, 500), None);
        assert_eq!((fixture.to_confirm, fixture.applied.len()), (Some(WriterStamp(7)), 0));
        input.into_iter().for_each(|input| fixture.tell(input));
        assert_eq!(fixture.run(IN_SYNC, 9500), Some(lands));
        assert_eq!(fixture.applied, if lands { vec![0, 32 << 10] } else { vec![] });
    }
}

#[test]
fn the_repeat_of_a_write_that_was_applied_before_a_new_writer_needs_no_confirmation() {
    let mut fixture = writable();
    fixture.write(1, 512);
    fixture.run(IN_SYNC, 25);
    assert_eq!(fixture.applied, [0]);
    fixture.start_another_writer(7);
    // The reply is lost with the connection.
    fixture.gateway.handle(fixture.now, Event::Disconnected(Peer::Node(NodeId(0))));
    fixture.connected[0] = false;
    assert_eq!(fixture.run(IN_SYNC, 1000), Some(true));
    assert_eq!((fixture.to_confirm, fixture.applied.len()), (None, 1));
}

#[test]
fn a_write_that_has_waited_through_an_outage_is_sent_only_if_its_host_is_still_there() {
    for outage in [REFUSED, OWN_NODE_SILENT] {
        for (input, lands) in [
            (Some(RouterInput::HostChecked(Tag(0))), true),
            (Some(RouterInput::Abandon(Tag(0))), false),
            (None, false),
        ] {
            let mut fixture = writable();
            fixture.run(outage, 50);
            fixture.write(1, 64 << 10);
            fixture.run(outage, 1200);
            assert_eq!(fixture.run(IN_SYNC, 500), None);
            assert_eq!((fixture.host_checks, fixture.applied.len()), (1, 0));
            input.into_iter().for_each(|input| fixture.tell(input));
            assert_eq!(fixture.run(IN_SYNC, 8300), Some(lands));
            assert_eq!(fixture.applied, if lands { vec![0, 32 << 10] } else { vec![] });
        }
    }
}

#[test]
fn a_write_fails_if_a_promotion_falls_between_its_parts() {
    for (promotions, succeeds) in [([0, 1], false), ([1, 0], false), ([1, 1], true)] {
        let mut fixture = writable();
        fixture.promotions = promotions.into();
        fixture.write(1, 64 << 10);
        assert_eq!(fixture.run(IN_SYNC, 2000), Some(succeeds));
    }
}

#[test]
fn a_gateway_that_knows_of_a_promotion_acknowledges_no_write_of_an_older_timeline() {
    let mut fixture = writable();
    fixture.promotions = vec![1, 0];
    for succeeds in [true, false] {
        fixture.write(1, 512);
        assert_eq!(fixture.run(IN_SYNC, 2000), Some(succeeds));
    }
}

#[test]
fn no_lane_acknowledges_a_write_from_before_a_promotion_that_another_has_seen() {
    let (mut seer, mut fresh, mut holding) = (writable(), writable(), with_held_commit());
    for other in [&mut fresh, &mut holding] {
        other.gateway.context.timelines = seer.gateway.context.timelines.clone();
    }
    seer.promotions = vec![1];
    seer.write(1, 512);
    assert_eq!(seer.run(IN_SYNC, 100), Some(true));
    fresh.write(1, 512);
    holding.holds_saves = false;
    assert_eq!([fresh, holding].map(|mut it| it.run(IN_SYNC, 2000)), [Some(false); 2]);
}

#[test]
fn a_timeline_is_forgotten_only_with_the_removal_of_the_node_that_named_it() {
    let mut fixture = writable();
    fixture.promotions = vec![1];
    fixture.write(1, 512);
    fixture.run(IN_SYNC, 100);
    let placement = Placement { shard: ShardIndex(0), site: Site::B, node: NodeId(1) };
    fixture.tell(RouterInput::Placements(GROUP, vec![placement]));
    for (removed, succeeds) in [(2, false), (0, true)] {
        fixture.tell(RouterInput::Removed([NodeId(removed)].into()));
        fixture.run([None, IN_SYNC[0]], 100);
        fixture.write(1, 512);
        assert_eq!(fixture.run([None, IN_SYNC[0]], 2000), Some(succeeds));
    }
}

/// A gateway that has saved a point of another group, which node 5 gave it, and has made a write since.
fn with_saved_point() -> (Fixture, ShardId) {
    let (mut fixture, other) = (writable(), (GroupId(1), ShardIndex(0)));
    fixture.gateway.points.all.insert(other, (LogPoint::default(), NodeId(5)));
    fixture.saved = fixture.gateway.points.all.clone().into_iter().collect();
    fixture.write(1, 512);
    fixture.run(IN_SYNC, 1200);
    (fixture, other)
}

#[test]
fn the_saved_point_of_a_group_that_no_host_has_used_since_a_restart_is_kept() {
    let (fixture, other) = with_saved_point();
    assert_eq!(Vec::from_iter(fixture.saved.into_keys()), [(GROUP, ShardIndex(0)), other]);
}

#[test]
fn the_point_of_an_emptied_group_goes_with_the_next_save() {
    let (mut fixture, other) = with_saved_point();
    fixture.tell(RouterInput::Placements(other.0, Vec::new()));
    fixture.write(1, 512);
    fixture.run(IN_SYNC, 100);
    assert_eq!(Vec::from_iter(fixture.saved.into_keys()), [(GROUP, ShardIndex(0))]);
}

/// A gateway whose write has committed, and waits for a save.
fn with_held_commit() -> Fixture {
    let mut fixture = writable();
    fixture.holds_saves = true;
    fixture.write(1, 512);
    assert_eq!((fixture.run(IN_SYNC, 100), fixture.applied.len()), (None, 1));
    fixture
}

impl Fixture {
    /// Makes a write with another tag than that of [`Fixture::write`].
    fn write_another(&mut self) {
        let address = VolumeAddress { group: GROUP, shard: ShardIndex(0), volume: VolumeId(0) };
        let piece = Piece { offset: 4096, content: Content::Zero(512) };
        let command = Command::Write(piece, FencingToken::default());
        self.tell(RouterInput::Request(Tag(1), address, command, Duration::ZERO));
    }
}

#[test]
fn a_write_is_acknowledged_only_after_a_save_that_began_after_its_commit() {
    let mut fixture = with_held_commit();
    fixture.write_another();
    assert_eq!((fixture.run(IN_SYNC, 100), fixture.applied.len()), (None, 2));
    assert_eq!(fixture.saving.len(), 2, "the second save does not wait for the first");
    for later_writes in [1, 0] {
        fixture.finish_save();
        assert_eq!(fixture.run(IN_SYNC, 100), Some(true));
        let (point, _) = fixture.saved[&(GROUP, ShardIndex(0))];
        assert_eq!(point.index.0 + later_writes, fixture.log.committed().index.0);
        fixture.answer = None;
    }
    assert!(fixture.saving.is_empty());
}

#[test]
fn a_read_does_not_wait_for_a_save() {
    let mut fixture = writable();
    (fixture.answer, fixture.holds_saves) = (None, true);
    fixture.write_another();
    assert_eq!(fixture.run(IN_SYNC, 100), None);
    fixture.read();
    assert_eq!(fixture.run(IN_SYNC, 100), Some(true));
}

/// A promotion may have given the write up, even if the node has renewed the lease since.
#[test]
fn a_commit_that_is_held_beyond_its_lease_is_asked_for_again() {
    for routes in [IN_SYNC, REFUSED, OWN_NODE_SILENT] {
        let mut fixture = with_held_commit();
        fixture.replies = false;
        fixture.run(routes, 800);
        fixture.holds_saves = false;
        assert_ne!(fixture.run(routes, 10_000), Some(true));
        assert!(fixture.answer.is_some());
    }
    let mut fixture = with_held_commit();
    fixture.run(IN_SYNC, 800);
    fixture.holds_saves = false;
    assert_eq!((fixture.run(IN_SYNC, 200), fixture.applied.len()), (Some(true), 1));
}

#[test]
fn a_held_commit_outlasts_its_connection_for_as_long_as_the_lease() {
    let mut fixture = with_held_commit();
    fixture.tell(RouterInput::Placements(GROUP, Vec::new()));
    fixture.holds_saves = false;
    assert_eq!(fixture.run([None, None], 100), Some(true));
}

#[test]
fn a_held_commit_fails_if_the_gateway_hears_of_a_promotion_meanwhile() {
    let mut fixture = with_held_commit();
    fixture.promotions = vec![1];
    fixture.write_another();
    fixture.run(IN_SYNC, 100);
    fixture.finish_save();
    assert_eq!(fixture.run(IN_SYNC, 2000), Some(false));
}

#[test]
fn a_held_commit_is_answered_once_and_in_time_although_its_save_is_not() {
    let mut fixture = with_held_commit();
    assert_eq!(fixture.run(IN_SYNC, 9800), Some(false));
    (fixture.answer, fixture.holds_saves) = (None, false);
    assert_eq!((fixture.run(IN_SYNC, 2000), fixture.applied.len()), (None, 1));
}

#[test]
fn the_point_of_a_removed_node_stays_on_the_disk_until_the_next_commit() {
    let mut fixture = writable();
    let saved = |it: &Fixture| Vec::from_iter(it.saved.values().map(|(_, node)| node.0));
    fixture.promotions = vec![1];
    fixture.write(1, 512);
    fixture.run(IN_SYNC, 1200);
    fixture.tell(RouterInput::Removed([NodeId(0)].into()));
    fixture.run([None, IN_SYNC[0]], 3000);
    assert_eq!(saved(&fixture), [0]);
    fixture.write(1, 512);
    fixture.run([None, IN_SYNC[0]], 1200);
    assert_eq!(saved(&fixture), [1]);
}

/// Its host may have closed unnoticed, and have made the other write by another connection.
#[test]
fn a_write_that_was_overtaken_while_it_was_held_up_is_sent_again_only_if_its_host_is_still_there() {
    for reply in [Reply::Overtaken, Reply::Failed(Failure::Uncovered)] {
        for (held_up, host_checks) in [(25, 0), (300, 1)] {
            let mut fixture = writable();
            fixture.replies = false;
            fixture.write(1, 512);
            fixture.run(IN_SYNC, held_up);
            let Some(Request::Write { write, .. }) = fixture.unanswered.take() else { panic!() };
            let reply = GroupMessage::Reply(write.origin.id, reply.clone(), Default::default());
            fixture.nodes[0].send(GATEWAY, GROUP, reply);
            fixture.run(IN_SYNC, 200);
            assert_eq!(fixture.host_checks, host_checks);
            assert_eq!(fixture.unanswered.is_some(), host_checks == 0);
            fixture.tell(RouterInput::HostChecked(Tag(0)));
            fixture.run(IN_SYNC, 25);
            assert!(fixture.unanswered.is_some());
        }
    }
}

#[test]
fn a_gateway_vouches_for_a_write_only_while_its_host_is_known_to_wait() {
    let mut fixture = writable();
    fixture.replies = false;
    fixture.write(1, 512);
    fixture.run(IN_SYNC, 25);
    let Some(Request::Write { write, .. }) = fixture.unanswered.take() else { panic!() };
    let id = write.origin.id;
    assert_eq!([id, RequestId(id.0 + 1)].map(|it| fixture.ask(it)), [[true; 2], [false; 2]]);
    for _ in 0..2 {
        fixture.run(IN_SYNC, 200);
        assert_eq!(fixture.ask(id), [false; 2]);
        fixture.tell(RouterInput::HostChecked(Tag(0)));
        assert_eq!(fixture.ask(id), [true; 2]);
    }
    fixture.run(IN_SYNC, 200);
    assert_eq!(fixture.ask(id), [true, false], "it has no check left");
    fixture.tell(RouterInput::Abandon(Tag(0)));
    assert_eq!(fixture.ask(id), [false; 2]);
}

#[test]
fn a_gateway_vouches_for_a_write_that_has_ended_only_if_it_committed_while_its_host_waited() {
    let commit = Reply::Committed(LogPoint::default());
    let failure = Reply::Failed(Failure::Fenced(crate::types::fence::Fenced::Replaced));
    for (reply, after, is_yes) in
        [(&commit, 25, true), (&commit, 300, false), (&failure, 25, false)]
    {
        let mut fixture = writable();
        fixture.replies = false;
        fixture.write(1, 512);
        fixture.run(IN_SYNC, after);
        let Some(Request::Write { write, .. }) = fixture.unanswered.take() else { panic!() };
        let reply = GroupMessage::Reply(write.origin.id, reply.clone(), Default::default());
        fixture.nodes[0].send(GATEWAY, GROUP, reply);
        fixture.run(IN_SYNC, 500);
        assert_eq!(fixture.ask(write.origin.id), [is_yes, false]);
    }
}

/// No close has reached the gateway, and the node has logged another connection's write of the block
/// before it gave the mark.
#[test]
fn a_write_that_has_waited_in_its_gateway_is_sent_only_if_its_host_is_still_there() {
    for (input, lands) in
        [(RouterInput::HostChecked(Tag(0)), true), (RouterInput::Abandon(Tag(0)), false)]
    {
        let mut fixture = writable();
        let piece = Piece { offset: 0, content: Content::Data(vec![1; 64 << 10].into()) };
        fixture.request(Command::Write(piece, FencingToken::default()), Duration::from_millis(500));
        fixture.run(IN_SYNC, 100);
        assert!(fixture.applied.is_empty(), "its host has not been checked");
        fixture.tell(input);
        assert_eq!(fixture.run(IN_SYNC, 2000), Some(lands));
        assert_eq!((fixture.host_checks, fixture.applied.len()), (1, 2 * usize::from(lands)));
    }
}

#[test]
fn a_window_of_small_writes_grows_large_for_a_slow_disk_and_not_for_a_queue_in_the_sockets() {
    let (mut fixture, mut tags) = (writable(), (1..).map(Tag));
    let address = VolumeAddress { group: GROUP, shard: ShardIndex(0), volume: VolumeId(0) };
    let piece = Piece { offset: 0, content: Content::Data(vec![1; 4096].into()) };
    let write = Command::Write(piece, FencingToken::default());
    let mut mib_after_load = |at_disk: Duration| {
        fixture.times.journal_micros = at_disk.as_micros() as u32;
        let limit = |it: &Fixture| {
            it.gateway.context.windows.get(&(NodeId(0), Class::Small)).map_or(0, |it| it.limit())
        };
        for _ in 0..16 {
            for tag in tags.by_ref().take((limit(&fixture) / crate::window::cost(4096)) as usize) {
                fixture.tell(RouterInput::Request(tag, address, write.clone(), Duration::ZERO));
            }
            fixture.run(IN_SYNC, 2 * TICK.as_millis() as u64);
        }
        limit(&fixture) >> 20
    };
    assert_eq!([Duration::ZERO, TICK, Duration::ZERO].map(&mut mib_after_load), [4, 32, 4]);
}

/// See `journal/bugs/L7-closed-connection.md`. The same, for the parts that wait for a window.
#[test]
#[should_panic(expected = "its host has not been checked")]
fn known_issue_the_rest_of_a_write_that_has_begun_is_sent_without_a_check() {
    let mut fixture = writable();
    fixture.apply(Entry::Resize { volume: VolumeId(0), size: 32 << 20 });
    fixture.write(1, 32 << 20);
    assert_eq!(fixture.run(IN_SYNC, 125), None);
    let sent_in_time = fixture.applied.len();
    fixture.run(IN_SYNC, 500);
    assert!(fixture.applied.len() == sent_in_time, "its host has not been checked");
}

/// See `journal/bugs/new-rolling-restart-uses-up-checks.md`. The write is larger than the window, so
/// it has parts left to send throughout, and none is answered. Each node is restarted twice, which stands for four nodes.
#[test]
#[should_panic(expected = "a host can answer only six")]
fn known_issue_a_rolling_restart_needs_more_checks_than_a_host_can_answer() {
    let open = [IN_SYNC[0]; 2];
    let mut fixture = writable();
    fixture.run(open, 100);
    fixture.replies = false;
    fixture.write(1, 32 << 20);
    fixture.run_and_pass_check(open);
    for node in [0, 1, 0, 1] {
        fixture.restart(node);
    }
    let checks = fixture.host_checks;
    assert!(checks <= 6, "it needs {checks} checks, and a host can answer only six");
}

#[test]
fn a_route_that_opens_has_a_host_checked_only_if_its_write_has_stood_still() {
    let open = [IN_SYNC[0]; 2];
    for stall in [0, 150] {
        let mut fixture = writable();
        fixture.apply(Entry::Resize { volume: VolumeId(0), size: 32 << 20 });
        fixture.write(1, 32 << 20);
        fixture.run(IN_SYNC, 100);
        fixture.now = fixture.now + Duration::from_millis(stall);
        assert_eq!(fixture.run(IN_SYNC, 50), None);
        assert_eq!(fixture.run(open, 50), None);
        assert_eq!(fixture.host_checks, usize::from(stall > 0));
    }
}

/// The server has checked the host once before it took the write.
#[test]
fn a_queued_write_outlasts_two_restarts_of_its_node() {
    let open = [IN_SYNC[0]; 2];
    let mut fixture = writable();
    fixture.run(open, 1000);
    fixture.replies = false;
    let piece = Piece { offset: 0, content: Content::Data(vec![1; 32 << 20].into()) };
    fixture.request(Command::Write(piece, FencingToken::default()), Duration::from_millis(500));
    fixture.run_and_pass_check(open);
    for _ in 0..2 {
        fixture.restart(0);
    }
    assert_eq!(1 + fixture.host_checks, 6, "a host can answer only six checks");
}

impl Fixture {
    /// Passes the check of its host that the write may need, and leaves the write unanswered.
    fn run_and_pass_check(&mut self, routes: Routes) {
        let before = self.host_checks;
        self.run(routes, 100);
        if self.host_checks > before {
            self.tell(RouterInput::HostChecked(Tag(0)));
        }
        assert_eq!(self.run(routes, 300), None);
    }

    fn restart(&mut self, node: usize) {
        let (open, mut stopped) = (self.routes, self.routes);
        stopped[node] = None;
        self.gateway.handle(self.now, Event::Disconnected(Peer::Node(NodeId(node as u64))));
        self.connected[node] = false;
        self.run_and_pass_check(stopped);
        self.run_and_pass_check(open);
    }
}

/// A grant's changes are sent one at a time, so a late answer would delay all the others.
#[test]
fn a_change_that_the_log_refuses_is_answered_at_once() {
    let mut fixture = writable();
    for seat in 0..=SEATS_MAX {
        let applicant =
            Applicant { attachment: Default::default(), host: None, seat: Some(seat.to_string()) };
        fixture.request(
            FenceChange::Claim { applicant, is_handover: false, locks: false }.into(),
            Duration::ZERO,
        );
        assert!(fixture.run(IN_SYNC, 500).is_some(), "claim {seat} has no answer");
    }
    assert!(matches!(fixture.answer, Some(Err(Failure::TooManySeats))));
}

#[test]
fn bulk_waits_briefly_for_a_near_copy_that_is_changing_its_view() {
    let (soon, open) = (Some(Route::Soon), Some(Route::Open(Preference::Leader)));
    let mut fixture = Fixture::new(IN_SYNC);
    fixture.run([open, open], 3000);
    fixture.run([soon, open], 50);
    fixture.replies = false;
    fixture.write(1, 32 << 10);
    fixture.run([soon, open], 150);
    assert!(fixture.unanswered.is_none(), "it has crossed the link");
    fixture.run([soon, open], 150);
    assert!(fixture.unanswered.is_some() || fixture.host_checks > 0, "it still waits");
}
