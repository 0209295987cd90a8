//! Heartbeats and leases between a pair of processes.
//!
//! Each end of a connection sends a [`Heartbeat`] ten times a second, with a reading of its own clock
//! and an echo of the other's. An echo of my reading `t` is a lease until `t + LEASE`: until then
//! the peer will act on nothing that contradicts what it has told me. One lease covers every group
//! that the pair shares. To take something back the peer says so with `Connections::revoke`, and its
//! later heartbeats are void until I have received that message.
//!
//! Two lost packets in a row make TCP hold a stream back for most of a lease. So while echoes are
//! late, each heartbeat also goes as a **spare** on the data lane, which is a stream of its own.
//!
//! A process heartbeats to all its peers in one **round**, and starts a round early if it hears a heartbeat
//! when one is nearly due. So processes fall into step, and an idle one wakes for a few bunches of
//! heartbeats instead of for each.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::types::ids::{GroupId, Peer};
use crate::types::time::{Instant, LEASE, with_drift};
use crate::wire::message::{GroupMessage, Message};
use crate::{Effect, Event};

const HEARTBEAT_PERIOD: Duration = Duration::from_millis(100);

/// How early a round may be. With any less, two sets of processes could stay out of step.
const HASTE: Duration = Duration::from_millis(50);

/// An echo comes back within two periods and a round trip, unless something is lost.
const ECHO_LATE: Duration = Duration::from_millis(250);

/// A gap between ticks this long means that we were paused, so others' silence proves nothing.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(400);

/// How long the data lane may deliver nothing of what the peer has sent on it.
const DATA_PATIENCE: Duration = Duration::from_secs(3);

/// How long a connection outlives its last use, so that parting words arrive.
const LINGER: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    clock: Instant,
    echo: Option<Instant>,
    /// How long the sender had kept the echo. It serves only to measure the round trip.
    echo_held: Duration,
    /// How many messages the sender has sent on this connection.
    sent: u64,
    /// How many of them must have arrived for the echo to count as a lease.
    barrier: u64,
}

/// What a machine hears once the heartbeats are taken out.
pub(crate) enum Heard<Input> {
    Group(Peer, GroupId, GroupMessage),
    Tick,
    Local(Input),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Change {
    /// The connection has carried traffic both ways.
    Up(Peer),
    Down(Peer),
}

#[derive(Default)]
struct Connection {
    up: bool,
    /// The peer's latest reading of its clock, and when it reached us.
    peer_clock: Option<(Instant, Instant)>,
    /// Our latest reading that came back; at first, when the connection opened.
    echoed: Instant,
    lease_until: Instant,
    /// A lease that starts to count once this many messages have arrived.
    lease_deferred: Option<(u64, Instant)>,
    round_trip: Option<Duration>,
    sent: u64,
    barrier: u64,
    received: u64,
    /// Since when messages are known to be on their way while none arrives.
    starved_since: Option<Instant>,
}

impl Connection {
    fn hear_heartbeat(&mut self, now: Instant, heartbeat: Heartbeat) {
        self.peer_clock = Some((heartbeat.clock, now));
        if heartbeat.sent > self.received {
            self.starved_since.get_or_insert(now);
        }
        let Some(echo) = heartbeat.echo.filter(|echo| *echo <= now) else { return };
        self.echoed = self.echoed.max(echo);
        self.round_trip = Some(now.since(echo).saturating_sub(heartbeat.echo_held));
        if heartbeat.barrier <= self.received {
            self.lease_until = self.lease_until.max(echo + LEASE);
        } else {
            self.lease_deferred.get_or_insert((heartbeat.barrier, echo + LEASE));
        }
    }

    fn hear_message(&mut self) {
        self.received += 1;
        self.starved_since = None;
        if let Some((_, until)) = self.lease_deferred.take_if(|(due, _)| *due <= self.received) {
            self.lease_until = self.lease_until.max(until);
        }
    }

    fn has_failed(&self, now: Instant) -> bool {
        now.since(self.echoed) > LEASE
            || self.starved_since.is_some_and(|since| now.since(since) > DATA_PATIENCE)
    }
}

/// What is remembered of a peer across connections.
#[derive(Default)]
struct Contact {
    connection: Option<Connection>,
    dialling: Dialling,
    heard: Instant,
    /// Whether its last connection fell silent before it ended, unlike that of a process that dies.
    faded: bool,
    granted_until: Instant,
}

#[derive(Clone, Copy, Default)]
enum Dialling {
    #[default]
    No,
    /// For this many shards, at least one.
    For(u32),
    Until(Instant),
}

enum Outgoing {
    Dial(Peer),
    StopDialling(Peer),
    Close(Peer),
    Send(Peer, Message),
}

pub(crate) struct Connections {
    contacts: BTreeMap<Peer, Contact>,
    last_tick: Instant,
    next_round: Instant,
    awake_since: Instant,
    withdrawn: bool,
    changes: Vec<Change>,
    outgoing: Vec<Outgoing>,
}

impl Connections {
    pub(crate) fn new(now: Instant) -> Connections {
        Connections {
            contacts: BTreeMap::new(),
            last_tick: now,
            next_round: now,
            awake_since: now,
            withdrawn: false,
            changes: Vec::new(),
            outgoing: Vec::new(),
        }
    }

    /// The caller deals with [`Connections::take_changes`] first, and then with what is returned.
    pub(crate) fn handle<I>(&mut self, now: Instant, event: Event<I>) -> Option<Heard<I>> {
        if now.since(self.last_tick) > PAUSE_THRESHOLD {
            self.awake_since = now;
            self.last_tick = now;
        }
        match event {
            Event::Connected(peer) => self.open(now, peer),
            Event::Disconnected(peer) => self.forget(peer),
            Event::Message(
                peer,
                Message::Heartbeat(heartbeat) | Message::RedundantHeartbeat(heartbeat),
            ) => {
                self.hear_heartbeat(now, peer, heartbeat);
            }
            Event::Message(peer, Message::Group(group, message)) => {
                self.contacts.get_mut(&peer)?.connection.as_mut()?.hear_message();
                // The peer sends messages only once it has heard us.
                self.come_up(peer);
                return Some(Heard::Group(peer, group, message));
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
        let contact = self.contacts.entry(peer).or_default();
        contact.dialling = match contact.dialling {
            Dialling::For(users) => Dialling::For(users + 1),
            Dialling::Until(_) => Dialling::For(1),
            Dialling::No => {
                contact.heard = now;
                self.outgoing.push(Outgoing::Dial(peer));
                Dialling::For(1)
            }
        };
    }

    pub(crate) fn release(&mut self, now: Instant, peer: Peer) {
        let dialling = &mut self.contacts.entry(peer).or_default().dialling;
        *dialling = match *dialling {
            Dialling::For(1) => Dialling::Until(now + LINGER),
            Dialling::For(users) => Dialling::For(users - 1),
            Dialling::No | Dialling::Until(_) => panic!("{peer:?} is released but not dialled"),
        };
    }

    /// Falls silent towards everybody, or comes back.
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

    /// Sends a message if the peer is up. Whoever cares sends it again after [`Change::Up`].
    pub(crate) fn send(&mut self, peer: Peer, group: GroupId, message: GroupMessage) {
        if let Some(connection) = self.connection_mut(peer).filter(|connection| connection.up) {
            connection.sent += 1;
            self.outgoing.push(Outgoing::Send(peer, Message::Group(group, message)));
        }
    }

    /// Sends a message that the peer must have read before any later lease counts.
    pub(crate) fn revoke(&mut self, peer: Peer, group: GroupId, message: GroupMessage) {
        self.send(peer, group, message);
        if let Some(connection) = self.connection_mut(peer) {
            connection.barrier = connection.sent;
        }
    }

    pub(crate) fn is_up(&self, peer: Peer) -> bool {
        self.connection(peer).is_some_and(|connection| connection.up)
    }

    pub(crate) fn has_faded(&self, peer: Peer) -> bool {
        self.contacts.get(&peer).is_some_and(|contact| contact.faded)
    }

    pub(crate) fn round_trip(&self, peer: Peer) -> Option<Duration> {
        self.connection(peer)?.round_trip
    }

    pub(crate) fn holds_lease(&self, now: Instant, peer: Peer) -> bool {
        self.connection(peer).is_some_and(|connection| now < connection.lease_until)
    }

    /// When every lease given to `peer` so far will have run out.
    pub(crate) fn granted_until(&self, peer: Peer) -> Instant {
        self.contacts.get(&peer).map(|contact| contact.granted_until).unwrap_or_default()
    }

    /// The start of the peer's silence, counting only time in which we were listening.
    pub(crate) fn silent_since(&self, peer: Peer) -> Instant {
        let heard = self.contacts.get(&peer).map(|contact| contact.heard).unwrap_or_default();
        heard.max(self.awake_since)
    }

    pub(crate) fn awake_since(&self) -> Instant {
        self.awake_since
    }

    /// A reading that the peer's clock has already passed.
    pub(crate) fn peer_clock(&self, peer: Peer) -> Instant {
        let reading = self.connection(peer).and_then(|connection| connection.peer_clock);
        reading.map(|(clock, _)| clock).unwrap_or_default()
    }

    /// About what the peer's clock reads now. It is late by the time that a heartbeat takes.
    pub(crate) fn guess_peer_clock(&self, now: Instant, peer: Peer) -> Option<Instant> {
        let (clock, arrived) = self.connection(peer)?.peer_clock?;
        Some(clock + now.since(arrived))
    }

    fn connection(&self, peer: Peer) -> Option<&Connection> {
        self.contacts.get(&peer)?.connection.as_ref()
    }

    fn connection_mut(&mut self, peer: Peer) -> Option<&mut Connection> {
        self.contacts.get_mut(&peer)?.connection.as_mut()
    }

    fn open(&mut self, now: Instant, peer: Peer) {
        self.forget(peer);
        if self.withdrawn {
            return self.outgoing.push(Outgoing::Close(peer));
        }
        let contact = self.contacts.entry(peer).or_default();
        contact.connection = Some(Connection { echoed: now, ..Connection::default() });
        contact.heartbeat(now, peer, &mut self.outgoing);
    }

    fn forget(&mut self, peer: Peer) {
        // What was meant for this connection must not reach the next.
        self.outgoing
            .retain(|it| !matches!(it, Outgoing::Send(to, _) | Outgoing::Close(to) if *to == peer));
        let Some(contact) = self.contacts.get_mut(&peer) else { return };
        if contact.connection.take().is_some_and(|connection| connection.up) {
            contact.faded = self.last_tick.since(contact.heard) > ECHO_LATE;
            self.changes.push(Change::Down(peer));
        }
    }

    fn come_up(&mut self, peer: Peer) {
        if self
            .connection_mut(peer)
            .is_some_and(|connection| !std::mem::replace(&mut connection.up, true))
        {
            self.changes.push(Change::Up(peer));
        }
    }

    fn hear_heartbeat(&mut self, now: Instant, peer: Peer, heartbeat: Heartbeat) {
        let Some(contact) = self.contacts.get_mut(&peer) else { return };
        let Some(connection) = &mut contact.connection else { return };
        // The other lane has brought a later one.
        if connection.peer_clock.is_some_and(|(latest, _)| heartbeat.clock < latest) {
            return;
        }
        let first = connection.peer_clock.is_none();
        // Only a round trip counts as hearing: a peer behind a one-way cut still heartbeats.
        if heartbeat.echo > Some(connection.echoed) || (heartbeat.echo.is_some() && !connection.up)
        {
            contact.heard = now;
        }
        connection.hear_heartbeat(now, heartbeat);
        if now + HASTE >= self.next_round {
            self.heartbeat_round(now);
        } else if first {
            contact.heartbeat(now, peer, &mut self.outgoing);
        }
        if heartbeat.echo.is_some() {
            self.come_up(peer);
        }
    }

    fn tick(&mut self, now: Instant) {
        self.last_tick = now;
        self.hang_up_on_the_unused(now);
        self.close_where(|connection| connection.has_failed(now));
        if now >= self.next_round {
            self.heartbeat_round(now);
        }
    }

    fn heartbeat_round(&mut self, now: Instant) {
        self.next_round = now + HEARTBEAT_PERIOD;
        self.contacts
            .iter_mut()
            .for_each(|(peer, it)| it.heartbeat(now, *peer, &mut self.outgoing));
    }

    /// The contact stays, since it knows of leases that may still run.
    fn hang_up_on_the_unused(&mut self, now: Instant) {
        let is_due =
            |contact: &Contact| matches!(contact.dialling, Dialling::Until(at) if at <= now);
        while let Some((&peer, contact)) = self.contacts.iter_mut().find(|(_, it)| is_due(it)) {
            contact.dialling = Dialling::No;
            self.forget(peer);
            self.outgoing.extend([Outgoing::StopDialling(peer), Outgoing::Close(peer)]);
        }
    }

    fn close_where(&mut self, doomed: impl Fn(&Connection) -> bool) {
        let contacts = self.contacts.iter();
        let failed =
            contacts.filter(|(_, contact)| contact.connection.as_ref().is_some_and(&doomed));
        for peer in failed.map(|(peer, _)| *peer).collect::<Vec<_>>() {
            self.forget(peer);
            self.outgoing.push(Outgoing::Close(peer));
        }
    }
}

impl Contact {
    fn heartbeat(&mut self, now: Instant, peer: Peer, outgoing: &mut Vec<Outgoing>) {
        let Some(connection) = &self.connection else { return };
        if let Some((_, arrived)) = connection.peer_clock {
            self.granted_until = self.granted_until.max(arrived + with_drift(LEASE));
        }
        let echo = connection.peer_clock.map(|(clock, _)| clock);
        let echo_held = connection.peer_clock.map_or(Duration::ZERO, |(_, at)| now.since(at));
        let heartbeat = Heartbeat {
            clock: now,
            echo,
            echo_held,
            sent: connection.sent,
            barrier: connection.barrier,
        };
        outgoing.push(Outgoing::Send(peer, Message::Heartbeat(heartbeat)));
        if now.since(connection.echoed) > ECHO_LATE {
            outgoing.push(Outgoing::Send(peer, Message::RedundantHeartbeat(heartbeat)));
        }
    }
}
