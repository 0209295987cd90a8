//! Heartbeats, failure detection and leases between pairs of processes.
//!
//! Each end of a connection sends a [`Heartbeat`] ten times a second. It holds a reading of the
//! sender's clock, and echoes the latest reading that the sender has received. When a process gets
//! an echo of its own reading `t`, it holds a lease until `t + LEASE`: until then the peer does
//! nothing that contradicts what it has said. The holder counts from before the grantor received
//! the reading, and the grantor allows for clock drift, so the lease always ends at the holder
//! first. One lease covers every group that the pair shares.
//!
//! To take a statement back, the grantor sends a message with `Connections::revoke`. Its later
//! heartbeats extend the lease only once that message has arrived.
//!
//! A lease rests on the holder's clock, which stands still while a hypervisor pauses its machine. A
//! **lease check** does not. The holder numbers it and sends it in a heartbeat, and the peer echoes
//! the number at once. The echo shows that the lease held at some moment after the check began.
//!
//! Heartbeats and other messages travel on separate streams, called lanes. Two lost packets in a
//! row make TCP stall a stream for most of a lease. So while echoes are late, each heartbeat is
//! also sent on the data lane.
//!
//! A path that carries heartbeats may still fail to carry data. That is judged over all of a peer's
//! connections, by the rule in `pace`. Nothing else need cross a path once it has failed, so the
//! node that found the failure asks for [`Message::Padding`], to see when large messages pass again.
//! It also asks for that once after a stall has closed a connection.
//! A [`Message::Ping`] tests another path in the same way, to see at which end the fault lies.
//!
//! A process sends heartbeats to all its peers in one round. It starts a round early if it receives
//! a heartbeat when the round is nearly due. Processes thus synchronise their rounds, and an idle
//! one wakes for a few batches of heartbeats instead of for each.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::pace::PathPace;
use crate::types::ids::{GroupId, Incarnation, Peer, newtype};
use crate::types::time::{Instant, LEASE, with_drift};
use crate::util::rng::Rng;
use crate::window::cost;
use crate::wire::message::{GroupMessage, Message};
use crate::wire::validate::{Invalid, Validate};
use crate::{Effect, Event};

const HEARTBEAT_PERIOD: Duration = Duration::from_millis(100);

/// How early a round may start. With less than half a period, two sets of processes could stay out
/// of phase.
const ROUND_EARLY_MAX: Duration = Duration::from_millis(50);

/// An echo older than this is late. Without loss, one returns within two periods and a round trip.
const ECHO_LATE: Duration = Duration::from_millis(250);

/// A gap this long between ticks means that this process was paused, so it cannot blame its peers
/// for the silence.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(400);

/// A connection is closed if messages are outstanding on its data lane and none arrives for this
/// long.
const DATA_LANE_TIMEOUT: Duration = Duration::from_secs(3);

/// How long a connection stays open after its last user has released it, so that the last messages
/// arrive.
const LINGER: Duration = Duration::from_secs(5);

/// The length of a [`Message::Padding`], which is more than the largest packet.
const PADDING_LEN: usize = 16 << 10;

/// A path is not pinged again this soon after an answer, which counts for [`PING_VALID`].
const PING_PERIOD: Duration = Duration::from_secs(1);
const PING_VALID: Duration = Duration::from_secs(4);

newtype! {
    /// Numbers a process's lease checks.
    LeaseCheck(u64)
}

/// The periodic message that shows a process to be alive and renews its peer's lease.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The sender's clock at the time of sending.
    clock: Instant,
    /// The latest reading of the receiver's clock that the sender has received.
    echo: Option<Instant>,
    /// How long ago the sender received that reading. It is used only to measure the round trip.
    echo_held: Duration,
    /// How many group messages the sender has sent on this connection.
    sent: u64,
    /// How many of those messages must have arrived for the echo to count as a lease.
    barrier: u64,
    /// The sender's latest lease check, and the receiver's latest that the sender has received.
    check: LeaseCheck,
    check_echo: LeaseCheck,
    /// What the sender has itself found of the path from the receiver.
    verdict: PathVerdict,
    /// Whether that path is to be tested, and has delivered all that it was given.
    wants_padding: bool,
}

/// An event that is left for a machine to handle once `Connections` has handled the heartbeats.
pub(crate) enum Heard<Input> {
    Group(Peer, GroupId, GroupMessage),
    Tick,
    Local(Input),
}

/// An invalid message, which an honest deployment never has. See [`crate::wire::validate`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// The peer sent it, and its connection has been closed.
    Received(GroupId, Invalid),
    /// This process was about to send it to the peer, and has dropped it.
    Unsent(GroupId, Invalid),
}

/// A change in the state of a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Change {
    /// The connection has carried traffic both ways.
    Up(Peer),
    Down(Peer),
}

/// What the pace of a path means for the copies at its ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PathVerdict {
    /// Whether either end has found that the path has failed, so that the two cannot be members
    /// together.
    pub(crate) has_failed: bool,
    /// Whether either end has found that, so lately that neither may be admitted beside the other.
    pub(crate) holds_out: bool,
}

/// The state of one connection to a peer.
#[derive(Default)]
struct Connection {
    up: bool,
    /// The peer's latest reading of its clock, and when it reached us.
    peer_clock: Option<(Instant, Instant)>,
    /// The latest reading of our clock that the peer has echoed. It starts as the time at which the
    /// connection opened.
    echoed: Instant,
    lease_until: Instant,
    /// A number of messages, and a lease and a check that become valid once they have arrived.
    lease_deferred: Option<(u64, Instant, LeaseCheck)>,
    checks: Checks,
    round_trip: Option<Duration>,
    sent: u64,
    barrier: u64,
    received: u64,
    /// Since when messages have been outstanding on the data lane without any arriving.
    data_stalled_since: Option<Instant>,
    /// How many messages the peer had sent by its last heartbeat.
    announced: u64,
    owes_padding: bool,
    awaits_ping: bool,
    ping_answered: Option<Instant>,
}

/// The latest lease check on one connection that has got so far.
#[derive(Default)]
struct Checks {
    wanted: LeaseCheck,
    sent: LeaseCheck,
    echoed: LeaseCheck,
    /// Its echo counted as a lease.
    passed: LeaseCheck,
    /// The peer's own.
    received: LeaseCheck,
}

impl Connection {
    fn handle_heartbeat(&mut self, now: Instant, heartbeat: Heartbeat) {
        self.peer_clock = Some((heartbeat.clock, now));
        self.checks.received = self.checks.received.max(heartbeat.check);
        let check = heartbeat.check_echo.min(self.checks.sent);
        self.checks.echoed = self.checks.echoed.max(check);
        (self.announced, self.owes_padding) = (heartbeat.sent, heartbeat.wants_padding);
        if heartbeat.sent > self.received {
            self.data_stalled_since.get_or_insert(now);
        }
        let Some(echo) = heartbeat.echo.filter(|echo| *echo <= now) else { return };
        self.echoed = self.echoed.max(echo);
        self.round_trip = Some(now.since(echo).saturating_sub(heartbeat.echo_held));
        if heartbeat.barrier <= self.received {
            self.lease_until = self.lease_until.max(echo + LEASE);
            self.checks.passed = self.checks.passed.max(check);
        } else {
            self.lease_deferred.get_or_insert((heartbeat.barrier, echo + LEASE, check));
        }
    }

    fn count_message(&mut self) {
        self.received += 1;
        self.data_stalled_since = None;
        if let Some((_, until, check)) = self.lease_deferred.take_if(|it| it.0 <= self.received) {
            self.checks.passed = self.checks.passed.max(check);
            self.lease_until = self.lease_until.max(until);
        }
    }

    fn has_answered_ping(&self, now: Instant, within: Duration) -> bool {
        self.ping_answered.is_some_and(|at| now.since(at) < within)
    }

    fn has_failed(&self, now: Instant) -> bool {
        now.since(self.echoed) > LEASE || self.has_stalled(now)
    }

    fn has_stalled(&self, now: Instant) -> bool {
        self.data_stalled_since.is_some_and(|since| now.since(since) > DATA_LANE_TIMEOUT)
    }
}

/// What is remembered of a peer from one connection to the next.
#[derive(Default)]
struct PeerState {
    connection: Option<Connection>,
    dialling: Dialling,
    /// When a round trip to the peer last completed.
    last_heard: Instant,
    /// Whether the last connection went silent before it closed. That of a process that dies closes
    /// at once.
    went_silent: bool,
    granted_until: Instant,
    pace: PathPace,
    /// What the peer's last heartbeat said of the path towards it.
    peer_verdict: PathVerdict,
    verdict: PathVerdict,
}

/// Whether this process keeps dialling a peer.
#[derive(Clone, Copy, Default)]
enum Dialling {
    #[default]
    No,
    /// The connection has this many users, at least one.
    For(u32),
    /// The last user has released the connection, which lingers until this time.
    Until(Instant),
}

enum Outgoing {
    Dial(Peer),
    StopDialling(Peer),
    Close(Peer),
    Send(Peer, Message),
}

/// A process's connections to all its peers.
pub(crate) struct Connections {
    peers: BTreeMap<Peer, PeerState>,
    last_tick: Instant,
    next_round: Instant,
    last_check: LeaseCheck,
    /// When this process last started, resumed from a pause, withdrew or came back.
    awake_since: Instant,
    withdrawn: bool,
    changes: Vec<Change>,
    /// The latest rejection for each peer, until the driver takes it.
    rejections: BTreeMap<Peer, Rejection>,
    /// The peers whose [`PathVerdict`] changed at the last tick.
    new_verdicts: Vec<Peer>,
    /// Whether a path has passed a ping, and had not passed one lately.
    has_new_pass: bool,
    outgoing: Vec<Outgoing>,
}

impl Connections {
    pub(crate) fn new(now: Instant) -> Connections {
        Connections {
            peers: BTreeMap::new(),
            last_tick: now,
            next_round: now,
            last_check: LeaseCheck(0),
            awake_since: now,
            withdrawn: false,
            changes: Vec::new(),
            rejections: BTreeMap::new(),
            new_verdicts: Vec::new(),
            has_new_pass: false,
            outgoing: Vec::new(),
        }
    }

    /// Handles connection events and heartbeats, and returns any other event. The caller must
    /// handle [`Connections::take_changes`] before the returned event.
    pub(crate) fn handle<I>(&mut self, now: Instant, event: Event<I>) -> Option<Heard<I>> {
        if now.since(self.last_tick) > PAUSE_THRESHOLD {
            self.awake_since = now;
            self.last_tick = now;
        }
        match event {
            Event::Connected(peer) => self.open(now, peer),
            Event::Disconnected(peer) => self.drop_connection(peer),
            Event::Message(
                peer,
                Message::Heartbeat(heartbeat) | Message::RedundantHeartbeat(heartbeat),
            ) => {
                self.handle_heartbeat(now, peer, heartbeat);
            }
            Event::Message(peer, Message::Group(group, message)) => {
                self.connection_mut(peer)?.count_message();
                if let Err(invalid) = message.validate_from(peer) {
                    self.reject(peer, group, invalid);
                    return None;
                }
                self.peers.get_mut(&peer)?.pace.note_arrival(bytes_of(&message));
                // The peer sends messages only once it has heard us.
                self.mark_up(peer);
                return Some(Heard::Group(peer, group, message));
            }
            Event::Message(peer, Message::Padding(padding)) => {
                let state = self.peers.get_mut(&peer)?;
                let connection = state.connection.as_mut()?;
                connection.count_message();
                state.pace.note_padding(padding.len() as u64);
                if std::mem::take(&mut connection.awaits_ping) {
                    self.has_new_pass |= !connection.has_answered_ping(now, PING_VALID);
                    connection.ping_answered = Some(now);
                }
            }
            Event::Message(peer, Message::Ping(bytes)) => {
                let connection = self.connection_mut(peer)?;
                connection.count_message();
                // Only nodes send pings.
                if matches!(peer, Peer::Node(_)) && bytes.len() <= PADDING_LEN {
                    connection.sent += 1;
                    self.outgoing.push(Outgoing::Send(peer, Message::Padding(bytes)));
                }
            }
            Event::Tick => {
                self.tick(now);
                return Some(Heard::Tick);
            }
            Event::Local(input) => return Some(Heard::Local(input)),
        }
        None
    }

    pub(crate) fn take_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }

    /// Closes the connection to a peer that has sent an invalid message. The caller must then handle
    /// [`Connections::take_changes`].
    pub(crate) fn reject(&mut self, peer: Peer, group: GroupId, invalid: Invalid) {
        self.drop_connection(peer);
        self.outgoing.push(Outgoing::Close(peer));
        self.rejections.insert(peer, Rejection::Received(group, invalid));
    }

    pub(crate) fn take_rejections(&mut self) -> BTreeMap<Peer, Rejection> {
        std::mem::take(&mut self.rejections)
    }

    pub(crate) fn flush<O>(&mut self, effects: &mut Vec<Effect<O>>) {
        effects.extend(self.outgoing.drain(..).map(|outgoing| match outgoing {
            Outgoing::Dial(peer) => Effect::Dial(peer),
            Outgoing::StopDialling(peer) => Effect::StopDialling(peer),
            Outgoing::Close(peer) => Effect::Close(peer),
            Outgoing::Send(peer, message) => Effect::Send(peer, message),
        }));
    }

    /// Keeps a connection to `peer` until each call has been matched by [`Connections::release`].
    pub(crate) fn dial(&mut self, now: Instant, peer: Peer) {
        let state = self.peers.entry(peer).or_default();
        state.dialling = match state.dialling {
            Dialling::For(users) => Dialling::For(users + 1),
            Dialling::Until(_) => Dialling::For(1),
            Dialling::No => {
                state.last_heard = now;
                self.outgoing.push(Outgoing::Dial(peer));
                Dialling::For(1)
            }
        };
    }

    pub(crate) fn release(&mut self, now: Instant, peer: Peer) {
        let dialling = &mut self.peers.entry(peer).or_default().dialling;
        *dialling = match *dialling {
            Dialling::For(1) => Dialling::Until(now + LINGER),
            Dialling::For(users) => Dialling::For(users - 1),
            Dialling::No | Dialling::Until(_) => panic!("{peer:?} is released but not dialled"),
        };
    }

    /// Closes every connection and refuses new ones, so that peers treat this process as failed.
    /// Passing false ends that.
    pub(crate) fn withdraw(&mut self, now: Instant, withdrawn: bool) {
        self.withdrawn = withdrawn;
        self.awake_since = now;
        if withdrawn {
            self.close_where(|_| true);
        }
    }

    pub(crate) fn is_withdrawn(&self) -> bool {
        self.withdrawn
    }

    /// Sends a message if the peer is up, and drops it otherwise. The caller must resend what
    /// matters after [`Change::Up`].
    pub(crate) fn send(&mut self, peer: Peer, group: GroupId, message: GroupMessage) {
        if let Err(invalid) = message.validate() {
            self.rejections.insert(peer, Rejection::Unsent(group, invalid));
        } else if let Some(connection) = self.connection_mut(peer).filter(|it| it.up) {
            connection.sent += 1;
            self.outgoing.push(Outgoing::Send(peer, Message::Group(group, message)));
        }
    }

    /// Sends a message that the peer must receive before later heartbeats extend its lease.
    pub(crate) fn revoke(&mut self, peer: Peer, group: GroupId, message: GroupMessage) {
        self.send(peer, group, message);
        if let Some(connection) = self.connection_mut(peer) {
            connection.barrier = connection.sent;
        }
    }

    pub(crate) fn is_up(&self, peer: Peer) -> bool {
        self.connection(peer).is_some_and(|connection| connection.up)
    }

    /// Whether the last connection to the peer went silent before it closed.
    pub(crate) fn went_silent(&self, peer: Peer) -> bool {
        self.peers.get(&peer).is_some_and(|state| state.went_silent)
    }

    pub(crate) fn verdict(&self, peer: Peer) -> PathVerdict {
        self.peers.get(&peer).map(|state| state.verdict).unwrap_or_default()
    }

    /// The peers whose verdict changed at the last tick.
    pub(crate) fn new_verdicts(&self) -> &[Peer] {
        &self.new_verdicts
    }

    /// Whether large messages have lately gone to `peer` and back. It pings the peer if that is due.
    pub(crate) fn passes_ping(&mut self, now: Instant, peer: Peer) -> bool {
        let connection = self.peers.get_mut(&peer).and_then(|state| state.connection.as_mut());
        let Some(connection) = connection.filter(|it| it.up) else { return false };
        if !connection.awaits_ping && !connection.has_answered_ping(now, PING_PERIOD) {
            connection.awaits_ping = true;
            connection.sent += 1;
            self.outgoing.push(Outgoing::Send(peer, Message::Ping(padding(now))));
        }
        connection.has_answered_ping(now, PING_VALID)
    }

    /// Whether [`Connections::passes_ping`] has become true for some peer since the last call.
    pub(crate) fn take_new_pass(&mut self) -> bool {
        std::mem::take(&mut self.has_new_pass)
    }

    /// Notes that a log entry has been numbered and committed over the present connection.
    pub(crate) fn note_commit(&mut self, peer: Peer) {
        if let Some(state) = self.peers.get_mut(&peer) {
            state.pace.note_commit();
        }
    }

    pub(crate) fn note_incarnation(&mut self, peer: Peer, incarnation: Incarnation) {
        if let Some(state) = self.peers.get_mut(&peer) {
            state.pace.note_incarnation(incarnation);
        }
    }

    pub(crate) fn round_trip(&self, peer: Peer) -> Option<Duration> {
        self.connection(peer)?.round_trip
    }

    pub(crate) fn holds_lease(&self, now: Instant, peer: Peer) -> bool {
        self.connection(peer).is_some_and(|connection| now < connection.lease_until)
    }

    /// When the lease from `peer` ends unless it is renewed.
    pub(crate) fn leased_until(&self, peer: Peer) -> Instant {
        self.connection(peer).map_or(Instant(0), |connection| connection.lease_until)
    }

    /// Numbers a check that no heartbeat has carried yet.
    pub(crate) fn begin_check(&mut self) -> LeaseCheck {
        self.last_check.0 += 1;
        self.last_check
    }

    /// Sends `peer` the latest check, at once unless an earlier one is unanswered.
    pub(crate) fn send_check(&mut self, now: Instant, peer: Peer) {
        let Some(state) = self.peers.get_mut(&peer) else { return };
        let Some(Connection { checks, up: true, .. }) = &mut state.connection else { return };
        checks.wanted = self.last_check;
        if checks.echoed == checks.sent && checks.sent < checks.wanted {
            state.heartbeat(now, peer, &mut self.outgoing);
        }
    }

    pub(crate) fn has_passed_check(&self, peer: Peer, check: LeaseCheck) -> bool {
        self.connection(peer).is_some_and(|connection| connection.checks.passed >= check)
    }

    /// When every lease given to `peer` so far will have run out.
    pub(crate) fn granted_until(&self, peer: Peer) -> Instant {
        self.peers.get(&peer).map(|state| state.granted_until).unwrap_or_default()
    }

    /// When the peer was last heard, or when this process last began to listen if that is later.
    pub(crate) fn silent_since(&self, peer: Peer) -> Instant {
        let last_heard = self.peers.get(&peer).map(|state| state.last_heard).unwrap_or_default();
        last_heard.max(self.awake_since)
    }

    pub(crate) fn awake_since(&self) -> Instant {
        self.awake_since
    }

    /// A lower bound on the peer's clock: its latest reading.
    pub(crate) fn peer_clock(&self, peer: Peer) -> Instant {
        let reading = self.connection(peer).and_then(|connection| connection.peer_clock);
        reading.map(|(clock, _)| clock).unwrap_or_default()
    }

    /// An estimate of the peer's clock. It is behind by the one-way delay of a heartbeat.
    pub(crate) fn estimate_peer_clock(&self, now: Instant, peer: Peer) -> Option<Instant> {
        let (clock, arrived) = self.connection(peer)?.peer_clock?;
        Some(clock + now.since(arrived))
    }

    fn connection(&self, peer: Peer) -> Option<&Connection> {
        self.peers.get(&peer)?.connection.as_ref()
    }

    fn connection_mut(&mut self, peer: Peer) -> Option<&mut Connection> {
        self.peers.get_mut(&peer)?.connection.as_mut()
    }

    fn open(&mut self, now: Instant, peer: Peer) {
        self.drop_connection(peer);
        if self.withdrawn {
            return self.outgoing.push(Outgoing::Close(peer));
        }
        let state = self.peers.entry(peer).or_default();
        state.connection = Some(Connection { echoed: now, ..Connection::default() });
        state.heartbeat(now, peer, &mut self.outgoing);
    }

    fn drop_connection(&mut self, peer: Peer) {
        // Messages queued for this connection must not be sent on the next one.
        self.outgoing
            .retain(|it| !matches!(it, Outgoing::Send(to, _) | Outgoing::Close(to) if *to == peer));
        let Some(state) = self.peers.get_mut(&peer) else { return };
        let was_up = state.connection.take().is_some_and(|connection| connection.up);
        state.pace.note_close(self.last_tick, was_up && !self.withdrawn);
        if was_up {
            state.went_silent = self.last_tick.since(state.last_heard) > ECHO_LATE;
            self.changes.push(Change::Down(peer));
        }
    }

    fn mark_up(&mut self, peer: Peer) {
        if self
            .connection_mut(peer)
            .is_some_and(|connection| !std::mem::replace(&mut connection.up, true))
        {
            self.changes.push(Change::Up(peer));
        }
    }

    fn handle_heartbeat(&mut self, now: Instant, peer: Peer, heartbeat: Heartbeat) {
        let Some(state) = self.peers.get_mut(&peer) else { return };
        let Some(connection) = &mut state.connection else { return };
        // A newer heartbeat has already arrived on the other lane.
        if connection.peer_clock.is_some_and(|(latest, _)| heartbeat.clock < latest) {
            return;
        }
        let is_urgent =
            connection.peer_clock.is_none() || heartbeat.check > connection.checks.received;
        // Only a new echo counts as hearing the peer, because its heartbeats still arrive when the
        // link is cut in the other direction alone.
        if heartbeat.echo > Some(connection.echoed) || (heartbeat.echo.is_some() && !connection.up)
        {
            state.last_heard = now;
        }
        connection.handle_heartbeat(now, heartbeat);
        state.pace.note_announced(now, heartbeat.sent);
        state.peer_verdict = heartbeat.verdict;
        if now + ROUND_EARLY_MAX >= self.next_round {
            self.heartbeat_round(now);
        } else if is_urgent {
            state.heartbeat(now, peer, &mut self.outgoing);
        }
        if heartbeat.echo.is_some() {
            self.mark_up(peer);
        }
    }

    fn tick(&mut self, now: Instant) {
        let span = now.since(std::mem::replace(&mut self.last_tick, now));
        self.new_verdicts.clear();
        for (peer, state) in &mut self.peers {
            state.pace.tick(now, span, state.connection.as_ref().map(|it| it.received));
            if state.connection.as_ref().is_some_and(|it| it.has_stalled(now)) {
                state.pace.note_stall();
            }
            let mut verdict = own_verdict(&state.pace, now);
            if now.since(state.last_heard) < LINGER {
                verdict.has_failed |= state.peer_verdict.has_failed;
                verdict.holds_out |= state.peer_verdict.holds_out;
            }
            if std::mem::replace(&mut state.verdict, verdict) != verdict {
                self.new_verdicts.push(*peer);
            }
        }
        self.close_unused(now);
        self.close_where(|connection| connection.has_failed(now));
        if now >= self.next_round {
            self.heartbeat_round(now);
        }
    }

    fn heartbeat_round(&mut self, now: Instant) {
        self.next_round = now + HEARTBEAT_PERIOD;
        self.peers.iter_mut().for_each(|(peer, it)| it.heartbeat(now, *peer, &mut self.outgoing));
    }

    /// Closes the connections that have finished lingering. Their `PeerState` stays, because it
    /// records leases that may still be running.
    fn close_unused(&mut self, now: Instant) {
        let is_due = |state: &PeerState| matches!(state.dialling, Dialling::Until(at) if at <= now);
        while let Some((&peer, state)) = self.peers.iter_mut().find(|(_, it)| is_due(it)) {
            state.dialling = Dialling::No;
            self.drop_connection(peer);
            self.outgoing.extend([Outgoing::StopDialling(peer), Outgoing::Close(peer)]);
        }
    }

    fn close_where(&mut self, should_close: impl Fn(&Connection) -> bool) {
        let peers = self.peers.iter();
        let failed =
            peers.filter(|(_, state)| state.connection.as_ref().is_some_and(&should_close));
        for peer in failed.map(|(peer, _)| *peer).collect::<Vec<_>>() {
            self.drop_connection(peer);
            self.outgoing.push(Outgoing::Close(peer));
        }
    }
}

impl PeerState {
    fn heartbeat(&mut self, now: Instant, peer: Peer, outgoing: &mut Vec<Outgoing>) {
        let Some(connection) = &mut self.connection else { return };
        if std::mem::take(&mut connection.owes_padding) && self.pace.joins_nodes() {
            connection.sent += 1;
            outgoing.push(Outgoing::Send(peer, Message::Padding(padding(now))));
        }
        if let Some((_, arrived)) = connection.peer_clock {
            self.granted_until = self.granted_until.max(arrived + with_drift(LEASE));
        }
        let echo = connection.peer_clock.map(|(clock, _)| clock);
        let echo_held = connection.peer_clock.map_or(Duration::ZERO, |(_, at)| now.since(at));
        connection.checks.sent = connection.checks.wanted;
        let heartbeat = Heartbeat {
            clock: now,
            echo,
            echo_held,
            sent: connection.sent,
            barrier: connection.barrier,
            check: connection.checks.sent,
            check_echo: connection.checks.received,
            verdict: own_verdict(&self.pace, now),
            wants_padding: self.pace.wants_padding() && connection.received >= connection.announced,
        };
        outgoing.push(Outgoing::Send(peer, Message::Heartbeat(heartbeat)));
        if now.since(connection.echoed) > ECHO_LATE {
            outgoing.push(Outgoing::Send(peer, Message::RedundantHeartbeat(heartbeat)));
        }
    }
}

fn own_verdict(pace: &PathPace, now: Instant) -> PathVerdict {
    PathVerdict { has_failed: pace.has_failed(), holds_out: pace.holds_out(now) }
}

/// About how many bytes a path has carried for `message`. A resync's may be long with no data in it.
fn bytes_of(message: &GroupMessage) -> u64 {
    let len = match message {
        GroupMessage::Resync(..) => postcard::experimental::serialized_size(message).unwrap_or(0),
        _ => 0,
    };
    cost(message.payload()).max(len as u64)
}

/// Bytes that compression does not shorten.
fn padding(now: Instant) -> Bytes {
    let mut rng = Rng::new(now.0);
    (0..PADDING_LEN / 8).flat_map(|_| rng.next_u64().to_le_bytes()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::extent::{BLOCK, Content, Piece};
    use crate::types::ids::{NodeId, VolumeId};
    use crate::types::time::TICK;
    use crate::wire::message::{Attempt, ChunkId, ResyncMessage};

    fn heartbeat(now: Instant, sent: u64) -> Heartbeat {
        let (echo_held, barrier, check, check_echo) = Default::default();
        Heartbeat {
            clock: now,
            echo: Some(now),
            echo_held,
            sent,
            barrier,
            check,
            check_echo,
            verdict: PathVerdict::default(),
            wants_padding: false,
        }
    }

    /// Each chunk takes more than 20 KB, so the path carries three times the least that it must.
    #[test]
    fn a_path_that_is_busy_with_lists_of_ranges_has_not_failed() {
        let trim =
            |n: u64| Piece { offset: (1 << 30) + 2 * n * BLOCK, content: Content::Zero(BLOCK) };
        let pieces = (0..3000).map(trim).collect();
        let chunk = ResyncMessage::Chunk {
            id: ChunkId(1),
            volume: VolumeId(0),
            pieces,
            sums: Vec::new(),
            needs: 0,
        };
        let chunk = GroupMessage::Resync(Attempt(0), Box::new(chunk));

        let (peer, mut connections) = (Peer::Node(NodeId(1)), Connections::new(Instant(0)));
        connections.handle::<()>(Instant(0), Event::Connected(peer));
        for now in (1..400).map(|ticks| Instant(0) + TICK * ticks) {
            let heartbeat = heartbeat(now, 1000);
            for message in
                [Message::Heartbeat(heartbeat), Message::Group(GroupId(0), chunk.clone())]
            {
                connections.handle::<()>(now, Event::Message(peer, message));
            }
            connections.handle::<()>(now, Event::Tick);
            assert!(connections.is_up(peer) && !connections.verdict(peer).has_failed);
        }
    }

    #[test]
    fn the_connection_after_a_stall_is_tested_until_padding_has_arrived() {
        let (peer, mut connections) = (Peer::Node(NodeId(1)), Connections::new(Instant(0)));
        let mut now = Instant(0);
        // Whether the heartbeats of the next 200 ms ask for padding, once `sent` has been announced.
        let mut asks = |connections: &mut Connections, sent| {
            for _ in 0..8 {
                now = now + TICK;
                if connections.connection(peer).is_none() {
                    connections.handle::<()>(now, Event::Connected(peer));
                }
                let heartbeat = Message::Heartbeat(heartbeat(now, sent));
                connections.handle::<()>(now, Event::Message(peer, heartbeat));
                connections.handle::<()>(now, Event::Tick);
                connections.connection(peer)?;
            }
            let wants = |it: &Outgoing| matches!(it, Outgoing::Send(_, Message::Heartbeat(it)) if it.wants_padding);
            Some(std::mem::take(&mut connections.outgoing).iter().any(wants))
        };
        assert_eq!(asks(&mut connections, 0), Some(false));
        connections.peers.get_mut(&peer).unwrap().pace.note_incarnation(Incarnation(1));
        assert!((0..20).any(|_| asks(&mut connections, 1).is_none()));
        assert_eq!(asks(&mut connections, 0), Some(true));
        assert!(!connections.verdict(peer).has_failed);
        let (now, padding) = (connections.last_tick, Message::Padding(padding(Instant(0))));
        connections.handle::<()>(now, Event::Message(peer, padding));
        assert_eq!(asks(&mut connections, 1), Some(false));
    }
}
