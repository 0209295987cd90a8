//! Connections, as [`twinsite_protocol::Machine`] defines them.
//!
//! A cut holds traffic and releases it at the heal, as TCP's retransmission does. An end that
//! was never told of a close learns of it when something it sends reaches a live host.

use std::collections::VecDeque;
use std::time::Duration;

use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::wire::message::{Channel, Message};
use twinsite_protocol::{Event, LONG_MESSAGE};

use super::wire::{Medium, Wire};
use super::{Happening, Notice, World};
use crate::agenda::{Time, ms, us};
use crate::topology::{Name, Topology, site_of};
use crate::trace::trace;

const CHANNELS: [Channel; 2] = [Channel::Heartbeat, Channel::Data];

/// So many routine heartbeats can lie in a socket without waking its process.
const UNREAD_MAX: usize = 3;

/// One direction between two processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub(crate) from: Peer,
    pub(crate) to: Peer,
}

impl Route {
    pub(crate) fn back(self) -> Route {
        Route { from: self.to, to: self.from }
    }
}

/// Something wrong with a route. They add up, and each is lifted by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Obstacle {
    Cut,
    StuckDataChannel,
    /// A message with over a kilobyte of data never arrives, and nor does anything behind it on its
    /// channel, as when a path drops full-sized packets.
    DropsLarge,
    /// The data channel carries this many bytes a second.
    Trickle(u64),
    /// Each message takes up to this much longer.
    Lag(Duration),
}

pub(super) struct Network {
    topology: Topology,
    peers: Vec<Peer>,
    paths: Vec<Path>,
    connections: u64,
    /// When a large packet was first dropped on its way to a node.
    first_drop: Option<Time>,
    wire: Wire,
}

/// The state of a route, and of the end that it starts from.
#[derive(Default)]
struct Path {
    /// The connection that this end believes to be open.
    connection: Option<u64>,
    wants_connection: bool,
    dialling: bool,
    /// Whether attempts to connect again wait for a turn.
    is_leisurely: bool,
    obstacles: Vec<Obstacle>,
    /// When it last connected, or was last relieved of an obstacle or a pause.
    disturbed: Time,
    /// When the newest message to have arrived was sent.
    delivered: Time,
    channels: [Pipe; 2],
    /// The routine heartbeats that have come this way and have not been read, each with when it came.
    unread: Vec<(Time, Message)>,
}

#[derive(Default)]
struct Pipe {
    packets: VecDeque<Packet>,
    /// Whether an arrival is on the agenda.
    moving: bool,
    /// When a trickle will have carried all that has been sent.
    busy_until: Time,
    last_arrival: Time,
}

struct Packet {
    sent: Time,
    due: Time,
    connection: u64,
    /// A packet without a message closes the connection.
    message: Option<Message>,
    may_wait: bool,
}

impl Network {
    pub(super) fn new(topology: Topology, medium: Medium) -> Network {
        let peers = Vec::from_iter(topology.peers());
        let paths = (0..peers.len().pow(2)).map(|_| Path::default()).collect();
        Network {
            topology,
            peers,
            paths,
            connections: 0,
            first_drop: None,
            wire: Wire::new(medium),
        }
    }

    fn index(&self, route: Route) -> usize {
        self.topology.index(route.to) * self.peers.len() + self.topology.index(route.from)
    }

    /// The peers from which something is on its way on the data channel.
    pub(super) fn senders_of_data(&self, to: Peer) -> Vec<Peer> {
        let paths =
            self.peers.iter().zip(&self.paths[self.topology.index(to) * self.peers.len()..]);
        let busy = paths.filter(|(_, it)| !it.channels[Channel::Data as usize].packets.is_empty());
        busy.map(|(from, _)| *from).collect()
    }

    fn path(&mut self, route: Route) -> &mut Path {
        let index = self.index(route);
        &mut self.paths[index]
    }
}

impl Path {
    fn blocks(&self, channel: Channel) -> bool {
        self.obstacles.iter().any(|obstacle| match obstacle {
            Obstacle::Cut => true,
            Obstacle::StuckDataChannel => channel == Channel::Data,
            Obstacle::DropsLarge => {
                let first = self.channels[channel as usize].packets.front();
                first.is_some_and(|packet| payload(packet.message.as_ref()) > 1024)
            }
            Obstacle::Lag(_) | Obstacle::Trickle(_) => false,
        })
    }

    fn blocks_handshakes(&self) -> bool {
        self.obstacles.iter().any(|it| matches!(it, Obstacle::Cut | Obstacle::StuckDataChannel))
    }

    fn trickle(&self) -> Option<u64> {
        let rate =
            |it: &Obstacle| if let Obstacle::Trickle(rate) = it { Some(*rate) } else { None };
        self.obstacles.iter().filter_map(rate).min()
    }

    fn lag(&self) -> Option<Duration> {
        let lag = |obstacle: &Obstacle| match obstacle {
            Obstacle::Lag(lag) => Some(*lag),
            _ => None,
        };
        self.obstacles.iter().filter_map(lag).max()
    }
}

fn payload(message: Option<&Message>) -> u64 {
    match message {
        Some(Message::Group(_, message)) => message.payload(),
        Some(Message::Padding(padding) | Message::Ping(padding)) => padding.len() as u64,
        _ => 0,
    }
}

/// What faults do to the network.
impl World {
    pub(crate) fn obstruct(&mut self, route: Route, obstacle: Obstacle) {
        self.network.path(route).obstacles.push(obstacle);
        self.notices.push_back(Notice::Struck(route));
    }

    pub(crate) fn clear(&mut self, route: Route, obstacle: Obstacle) {
        self.network.path(route).disturbed = self.now;
        let obstacles = &mut self.network.path(route).obstacles;
        if let Some(index) = obstacles.iter().position(|other| *other == obstacle) {
            obstacles.remove(index);
        }
        // Only the packet of a handshake that is already on its way stays slow.
        if let Obstacle::Lag(lag) = obstacle
            && self.network.path(route).dialling
        {
            self.after(lag, Happening::Handshake(route));
        }
        // What has yet to trickle goes at the mended path's speed.
        if matches!(obstacle, Obstacle::Trickle(_)) && self.network.path(route).trickle().is_none()
        {
            let (now, due) = (self.now, self.now + self.latency(route));
            let pipe = &mut self.network.path(route).channels[Channel::Data as usize];
            pipe.packets.iter_mut().for_each(|packet| packet.due = packet.due.min(due));
            pipe.moving &= std::mem::take(&mut pipe.busy_until) <= now;
        }
        for channel in CHANNELS {
            let pipe = &mut self.network.path(route).channels[channel as usize];
            if !pipe.moving && !pipe.packets.is_empty() {
                pipe.moving = true;
                let retransmission = self.rng.spread(us(100)..=ms(200));
                self.after(retransmission, Happening::Arrival(route, channel));
            }
        }
    }

    pub(crate) fn is_cut(&self, route: Route) -> bool {
        self.network.paths[self.network.index(route)].blocks(Channel::Heartbeat)
    }

    pub(crate) fn first_drop(&self) -> Option<Time> {
        self.network.first_drop
    }

    /// When the newest message that has come this way was sent.
    pub(crate) fn last_delivered(&self, route: Route) -> Time {
        self.network.paths[self.network.index(route)].delivered
    }

    /// Whether the two ends have been free to talk ever since `time`.
    pub(crate) fn is_in_touch(&self, route: Route, time: Time) -> bool {
        [route, route.back()].into_iter().all(|way| {
            let path = &self.network.paths[self.network.index(way)];
            let open = path.connection.is_some() && path.obstacles.is_empty();
            open && path.disturbed <= time && self.is_awake(way.from)
        })
    }

    /// Breaks the connection at the end that `route` starts from.
    pub(crate) fn reset(&mut self, route: Route) {
        if self.network.path(route).connection.is_some() {
            let tell = self.rng.chance(0.8);
            self.hang_up(route, tell);
            self.deliver(route.from, Event::Disconnected(route.to));
        }
    }
}

/// What processes do with it.
impl World {
    pub(super) fn dial(&mut self, route: Route) {
        let path = self.network.path(route);
        (path.wants_connection, path.is_leisurely) = (true, false);
        let handshake = self.latency(route) * 3;
        self.dial_after(route, handshake);
    }

    pub(super) fn hurry(&mut self, route: Route, hurries: bool) {
        let path = self.network.path(route);
        if std::mem::replace(&mut path.is_leisurely, !hurries) && hurries && path.dialling {
            let handshake = self.latency(route) * 3;
            self.after(handshake, Happening::Handshake(route));
        }
    }

    pub(super) fn stop_dialling(&mut self, route: Route) {
        self.network.path(route).wants_connection = false;
    }

    pub(super) fn send(&mut self, route: Route, message: Message) {
        if let Some(connection) = self.network.path(route).connection {
            self.transmit(route, message.channel(), connection, Some(message));
        }
    }

    /// Closes one end. Part of what it has sent may never arrive.
    pub(super) fn hang_up(&mut self, route: Route, tell: bool) {
        self.take_unread(route.back());
        let path = self.network.path(route);
        let Some(connection) = path.connection.take() else { return };
        for pipe in &mut path.channels {
            pipe.packets.truncate(self.rng.within(0..=2 * pipe.packets.len()));
        }
        trace!(self, "net", "{} closes {}", Name(route.from), Name(route.to));
        self.notices.push_back(Notice::Struck(route));
        if tell {
            let channel = self.rng.one_of(&CHANNELS);
            self.transmit(route, channel, connection, None);
        }
        let pause = self.rng.spread(ms(2)..=ms(100));
        self.dial_after(route, pause);
    }

    /// Closes all the ends of a process that has died.
    pub(super) fn unplug(&mut self, from: Peer, tell: bool) {
        for to in self.topology.peers() {
            self.network.path(Route { from, to }).wants_connection = false;
            self.hang_up(Route { from, to }, tell);
        }
    }

    /// A process has woken from a pause.
    pub(super) fn unfreeze(&mut self, from: Peer) {
        for to in self.topology.peers() {
            self.network.path(Route { from, to }).disturbed = self.now;
        }
    }

    fn dial_after(&mut self, route: Route, pause: Duration) {
        let path = self.network.path(route);
        if path.wants_connection && path.connection.is_none() && !path.dialling {
            path.dialling = true;
            let turn = if path.is_leisurely { self.rng.spread(ms(1)..=ms(2000)) } else { ms(0) };
            self.after(pause + turn, Happening::Handshake(route));
        }
    }

    pub(super) fn handshake(&mut self, route: Route) {
        let path = self.network.path(route);
        path.dialling = false;
        if !path.wants_connection || path.connection.is_some() {
            return;
        }
        let ways = [route, route.back()];
        let open = |way: &Route| {
            let path = &self.network.paths[self.network.index(*way)];
            self.is_awake(way.from) && !path.blocks_handshakes()
        };
        if !ways.iter().all(open) {
            let pause = self.rng.within(ms(50)..=ms(200));
            return self.dial_after(route, pause);
        }
        self.network.connections += 1;
        let connection = Some(self.network.connections);
        trace!(self, "net", "{} connects {}", Name(route.from), Name(route.to));
        for way in ways {
            let path = self.network.path(way);
            (path.connection, path.disturbed) = (connection, self.now);
            path.unread.clear();
            for pipe in &mut path.channels {
                pipe.packets.clear();
                // The new connection does not wait for what the old one had yet to trickle.
                pipe.moving &= std::mem::take(&mut pipe.busy_until) <= self.now;
            }
        }
        for way in ways {
            self.deliver(way.from, Event::Connected(way.to));
        }
    }

    fn transmit(
        &mut self,
        route: Route,
        channel: Channel,
        connection: u64,
        message: Option<Message>,
    ) {
        let may_wait = message.as_ref().is_some_and(Message::may_wait);
        let carry = |message| self.network.wire.carry(self.now, route, message);
        let (message, sent) = message.map(carry).unzip();
        let mut sent = sent.unwrap_or(self.now);
        let path = self.network.path(route);
        if let Some(rate) = path.trickle().filter(|_| channel == Channel::Data) {
            let busy_until = &mut path.channels[channel as usize].busy_until;
            sent = sent.max(*busy_until) + us((64 + payload(message.as_ref())) * 1_000_000 / rate);
            *busy_until = sent;
        }
        let due = sent + self.latency(route);
        let pipe = &mut self.network.path(route).channels[channel as usize];
        pipe.packets.push_back(Packet { sent: self.now, due, connection, message, may_wait });
        if !std::mem::replace(&mut pipe.moving, true) {
            self.agenda.add(due, Happening::Arrival(route, channel));
        }
    }

    fn latency(&mut self, route: Route) -> Duration {
        let base = match (site_of(route.from), site_of(route.to)) {
            (None, _) | (_, None) => 5000,
            (from, to) if from == to => 50,
            _ => 750,
        };
        let hiccup = if self.turns.is_none() && self.rng.chance(0.02) { 15_000 } else { 0 };
        let lag = self.network.path(route).lag().map_or(0, |lag| lag.as_micros() as u64);
        us(self.rng.within(base..=base * 3 / 2 + hiccup + lag))
    }

    pub(super) fn arrive(&mut self, route: Route, channel: Channel) {
        let path = self.network.path(route);
        let blocked = path.blocks(channel);
        let pipe = &mut path.channels[channel as usize];
        let ready = !blocked && pipe.packets.front().is_some_and(|packet| packet.due <= self.now);
        let packet = if ready { pipe.packets.pop_front() } else { None };
        if ready {
            pipe.last_arrival = self.now;
        }
        let blocked = path.blocks(channel);
        let pipe = &mut path.channels[channel as usize];
        let next = pipe.packets.front().filter(|_| !blocked);
        pipe.moving = next.is_some();
        if let Some(next) = next {
            self.agenda.add(next.due, Happening::Arrival(route, channel));
        }
        if blocked
            && path.obstacles.contains(&Obstacle::DropsLarge)
            && matches!(route.to, Peer::Node(_))
        {
            self.network.first_drop.get_or_insert(self.now);
        }
        if let Some(packet) = packet {
            self.receive(route, channel, packet);
        }
    }

    /// How much of a long message has come this way, if the rest has not. Its bytes arrive evenly,
    /// once the message before it has.
    pub(super) fn partly_arrived(&self, route: Route) -> Option<u64> {
        let [path, back] =
            [route, route.back()].map(|it| &self.network.paths[self.network.index(it)]);
        let pipe = &path.channels[Channel::Data as usize];
        let packet = pipe.packets.front().filter(|it| back.connection == Some(it.connection))?;
        let began = packet.sent.max(pipe.last_arrival);
        if path.blocks(Channel::Data) || !(began..packet.due).contains(&self.now) {
            return None;
        }
        let len = u128::from(payload(packet.message.as_ref()));
        let bytes = (len * (self.now - began).as_nanos() / (packet.due - began).as_nanos()) as u64;
        // Few simulated messages are long, so any counts, except where that would favour a slow path.
        (bytes >= path.trickle().map_or(1, |_| LONG_MESSAGE)).then_some(bytes)
    }

    pub(super) fn take_unread(&mut self, route: Route) -> Vec<(Time, Message)> {
        std::mem::take(&mut self.network.path(route).unread)
    }

    /// As in a real process, those that are read for another's sake come with no time of arrival.
    fn read_unread(&mut self, route: Route) {
        while !self.network.path(route).unread.is_empty() {
            let (_, message) = self.network.path(route).unread.remove(0);
            self.deliver(route.to, Event::Message(route.from, message));
        }
    }

    fn receive(&mut self, route: Route, channel: Channel, packet: Packet) {
        let known = self.network.path(route.back()).connection == Some(packet.connection);
        match packet.message {
            Some(message) if known => {
                let delivered = &mut self.network.path(route).delivered;
                *delivered = packet.sent.max(*delivered);
                if channel == Channel::Data {
                    trace!(self, "recv", "{}>{} {message:?}", Name(route.from), Name(route.to));
                } else if self.trace_heartbeats {
                    trace!(
                        self,
                        "heartbeat",
                        "{}>{} {message:?}",
                        Name(route.from),
                        Name(route.to)
                    );
                }
                let unread = &mut self.network.path(route).unread;
                if packet.may_wait && unread.len() < UNREAD_MAX {
                    return unread.push((self.now, message));
                }
                if channel == Channel::Heartbeat {
                    self.read_unread(route);
                }
                if self.network.path(route.back()).connection == Some(packet.connection) {
                    self.deliver(route.to, Event::Message(route.from, message));
                }
            }
            Some(_) if self.is_up(route.to) => {
                self.transmit(route.back(), channel, packet.connection, None);
            }
            None if known => {
                self.hang_up(route.back(), false);
                self.deliver(route.to, Event::Disconnected(route.from));
            }
            Some(_) | None => {}
        }
    }
}
