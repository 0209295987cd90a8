//! A lane's open connections, at most one to each peer.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::marker::PhantomData;
use std::mem::take;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::{AbortHandle, JoinSet};
use tracing::Instrument;
use twinsite_formats::InForce;
use twinsite_identity::Credential;
use twinsite_names::Names;
use twinsite_protocol::LONG_MESSAGE;
use twinsite_protocol::types::ids::{Peer, Site};
use twinsite_protocol::types::slab::Slab;
use twinsite_protocol::types::status::PathTrouble;
use twinsite_protocol::types::version::Version;
use twinsite_protocol::wire::message::Channel;

use crate::addresses::{AddressBook, Destination};
use crate::open::{AuthenticatedPeer, Endpoint, Opened, dial_forever, segments};
use crate::paths::Segments;
use crate::port::{Port, Process};
use crate::ready::Ready;
use crate::stream::Stream;
use crate::wire::Payload;
use crate::{Error, Revocations};

/// The bytes that one [`Network::receive`] reads from a channel, divided among the peers that are
/// ready. It bounds how long data can delay a heartbeat.
const READ_BUDGET: usize = 256 << 10;

/// The least that each ready peer may read, in bytes.
const READ_SHARE_MIN: usize = 32 << 10;

/// How often some of the peers' certificates are checked against the authorities that are trusted
/// now, and how many of them. A check is slow after a change, so they are spread over many turns.
const TRUST_CHECK_PERIOD: Duration = Duration::from_millis(250);
const TRUST_CHECKS: usize = 16;

/// How often a connection's lost packets are counted, which is done when its certificate is checked.
const LOSS_CHECK_PERIOD: Duration = Duration::from_secs(2);

/// The settings for [`Network::start`].
pub struct Options {
    /// The credential that identifies this node, gateway or witness.
    pub credential: Credential,
    /// `None` for a process that only dials.
    pub listener: Option<TcpListener>,
    /// Where to dial each process.
    pub addresses: BTreeMap<Peer, String>,
    /// See [`twinsite_settings::Cuts`].
    pub cuts_file: Option<PathBuf>,
    pub compression: Compression,
    pub revocations: Revocations,
    /// Peers that do not know the version in force are refused.
    pub in_force: InForce,
}

/// The connections on which a process compresses what it sends, while that saves enough. It accepts
/// compressed frames on any connection.
#[derive(Clone, Debug)]
pub enum Compression {
    Off,
    /// Compress on connections that this process dials to these peers, and on those whose dialler
    /// asks for it.
    Towards(BTreeSet<Peer>),
}

impl Compression {
    pub fn applies_to(&self, peer: Peer) -> bool {
        matches!(self, Compression::Towards(far) if far.contains(&peer.process()))
    }
}

/// An event that [`Network::receive`] delivers.
#[derive(Debug, PartialEq, Eq)]
pub enum Arrival<P> {
    /// A connection has opened. It replaces any earlier connection to that peer.
    Connected(Peer),
    Disconnected(Peer),
    Message(Peer, P),
}

/// A lane's connections to its peers.
///
/// Each turn of the event loop calls [`receive`](Network::receive), any number of
/// [`send`](Network::send)s, and then [`flush`](Network::flush). Messages are decoded only on
/// delivery, so none arrives from a connection after it has been closed or replaced.
pub struct Network<P> {
    endpoint: Endpoint,
    process: Arc<Process>,
    /// Each with whether it hurries.
    diallers: BTreeMap<Peer, (AbortHandle, watch::Sender<bool>)>,
    address_book: AddressBook,
    openers: JoinSet<()>,
    /// Where the lane began. It dials from there, so that lanes which share a thread do not wait for handshakes.
    home: Handle,
    opened: mpsc::Receiver<Opened>,
    connections: BTreeMap<Peer, Connection>,
    revoked: watch::Receiver<BTreeSet<Peer>>,
    next_trust_check: Instant,
    /// No connection has an older version.
    oldest: Version,
    /// The peers that the current round of those checks has yet to reach.
    unchecked: Vec<Peer>,
    ready: Ready,
    /// Scratch space for the peers that `ready` names.
    woken: Vec<Peer>,
    unflushed: Vec<Peer>,
    slab: Slab,
    payload: PhantomData<fn(P) -> P>,
}

struct Connection {
    site: Option<Site>,
    version: Version,
    heartbeat: Stream,
    data: Stream,
    /// When its segments were last counted, and how many there were.
    counted: (Instant, Segments),
    _in_use: Option<oneshot::Sender<()>>,
}

impl Connection {
    fn stream(&mut self, channel: Channel) -> &mut Stream {
        match channel {
            Channel::Heartbeat => &mut self.heartbeat,
            Channel::Data => &mut self.data,
        }
    }

    fn flush(&mut self) {
        self.heartbeat.flush();
        self.data.flush();
    }

    /// The segments that both channels have sent since the last count, if the next is due.
    fn count_segments(&mut self, now: Instant) -> Option<Segments> {
        if now - self.counted.0 < LOSS_CHECK_PERIOD {
            return None;
        }
        let [one, other] = [&self.heartbeat, &self.data].map(|it| segments(it.socket().tcp()));
        let (sent, resent) =
            (one.sent.wrapping_add(other.sent), one.resent.wrapping_add(other.resent));
        let (_, last) = std::mem::replace(&mut self.counted, (now, Segments { sent, resent }));
        let resent = resent.wrapping_sub(last.resent).cast_signed().max(0).cast_unsigned();
        Some(Segments { sent: sent.wrapping_sub(last.sent), resent })
    }
}

impl<P: Payload> Network<P> {
    /// Starts the network of a process with one lane, on the current runtime.
    pub fn start(options: Options) -> io::Result<Network<P>> {
        Network::start_with(options, Names::system())
    }

    /// Like [`Network::start`], with another source of addresses than the system's resolver.
    pub fn start_with(options: Options, names: Names) -> io::Result<Network<P>> {
        Ok(Network::on(Port::open_with(options, 1, names)?.remove(0)))
    }

    /// Starts one lane's network, on the current runtime.
    pub fn on(Port { endpoint, opened, process }: Port) -> Network<P> {
        endpoint.runs.store(true, Relaxed);
        let revoked = endpoint.revocations.subscribe();
        Network {
            endpoint,
            process,
            diallers: BTreeMap::new(),
            address_book: AddressBook::default(),
            openers: JoinSet::new(),
            home: Handle::current(),
            opened,
            connections: BTreeMap::new(),
            revoked,
            next_trust_check: Instant::now(),
            oldest: Version::OLDEST,
            unchecked: Vec::new(),
            ready: Ready::default(),
            woken: Vec::new(),
            unflushed: Vec::new(),
            slab: Slab::default(),
            payload: PhantomData,
        }
    }

    /// Uses `look_up` for peers that [`Options::addresses`] lacks, and for a witness that does not
    /// answer. `look_up` may block.
    pub fn with_address_book(
        self,
        look_up: impl Fn(Peer) -> Option<Destination> + Send + Sync + 'static,
    ) -> Network<P> {
        Network { address_book: AddressBook::new(look_up), ..self }
    }

    /// From now on keeps a connection open to `peer`. Repeats are harmless.
    pub fn dial(&mut self, peer: Peer) {
        if self.diallers.contains_key(&peer) {
            return;
        }
        let compress = self.process.compression.applies_to(peer);
        let known = self
            .process
            .addresses
            .get(&peer.process())
            .cloned()
            .map(|address| Destination { address, compress });
        let (endpoint, book) = (self.endpoint.clone(), self.address_book.clone());
        let (hurry, hurries) = watch::channel(true);
        let dialler = async move {
            let destination = match known {
                Some(known) => known,
                None => book.clone().find(peer).await,
            };
            dial_forever(endpoint, peer, destination, book, hurries).await;
        };
        let dialler = self.openers.spawn_on(dialler.in_current_span(), &self.home);
        self.diallers.insert(peer, (dialler, hurry));
    }

    /// Says whether anything depends on the connection to `peer`. If not, its dialler takes turns with others.
    pub fn hurry(&mut self, peer: Peer, hurries: bool) {
        self.diallers.get(&peer).inspect(|(_, hurry)| _ = hurry.send_replace(hurries));
    }

    /// Stops reconnecting to `peer`. An open connection stays open.
    pub fn stop_dialling(&mut self, peer: Peer) {
        self.diallers.remove(&peer).inspect(|(dialler, _)| dialler.abort());
        // Collect the tasks of diallers that were stopped earlier.
        while self.openers.try_join_next().is_some() {}
    }

    /// Delivers a bounded batch of arrivals, heartbeats first, and wakes `cx` when there may be more.
    ///
    /// Only the first of a batch can be [`Arrival::Connected`]. Whatever the owner decides during
    /// the batch therefore concerns the connection that it will be applied to.
    pub fn receive(&mut self, cx: &mut Context<'_>, mut deliver: impl FnMut(Arrival<P>)) {
        self.ready.register(cx.waker());
        if let Poll::Ready(Some(mut opened)) = self.opened.poll_recv(cx) {
            // Its dialler may have been stopped since, or its peer revoked or left behind.
            let peer = opened.proven.peer;
            let wanted = opened.in_use.is_none() || self.diallers.contains_key(&peer);
            let is_allowed =
                !self.endpoint.revocations.contains(peer) && opened.version >= self.oldest;
            if wanted && is_allowed && opened.move_here().is_ok() {
                deliver(Arrival::Connected(peer));
                self.adopt(opened);
            }
            cx.waker().wake_by_ref();
        }
        self.close_revoked(&mut deliver);
        self.close_left_behind(&mut deliver);
        self.receive_on(Channel::Heartbeat, &mut deliver);
        self.slab.swap_with_threads();
        self.receive_on(Channel::Data, &mut deliver);
        self.slab.swap_with_threads();
    }

    /// Delivers the messages of `peer` that [may wait](Payload::may_wait), and have woken nobody.
    pub fn receive_hushed(&mut self, peer: Peer, mut deliver: impl FnMut(Arrival<P>)) {
        let Some(connection) = self.connections.get_mut(&peer) else { return };
        let waited = connection.heartbeat.fetch_hushed();
        self.receive_from(peer, Channel::Heartbeat, READ_SHARE_MIN, &mut |mut arrival| {
            if let Arrival::Message(_, message) = &mut arrival {
                message.note_wait(waited);
            }
            deliver(arrival);
        });
    }

    /// Has the current runtime watch the sockets.
    pub(crate) fn move_here(&mut self) {
        for Connection { heartbeat, data, .. } in self.connections.values_mut() {
            heartbeat.move_here();
            data.move_here();
        }
    }

    /// The peers of whom a long message has arrived in part, each with its bytes so far.
    pub(crate) fn receiving(&self) -> impl Iterator<Item = (Peer, u64)> {
        let all = self.connections.iter().map(|(peer, it)| (*peer, it.data.undelivered() as u64));
        all.filter(|(_, bytes)| *bytes >= LONG_MESSAGE)
    }

    /// Queues a message. It is dropped if there is no connection.
    pub fn send(&mut self, peer: Peer, message: &P) {
        let Some(connection) = self.connections.get_mut(&peer) else { return };
        let stream = connection.stream(message.channel());
        if !stream.has_queued() {
            self.unflushed.push(peer);
        }
        stream.queue(message, self.oldest);
        if message.is_timed() && !self.endpoint.mutes.has(peer) {
            stream.flush();
        }
    }

    /// Writes the queued messages. Those for a muted peer are written by the first call after the
    /// cut heals.
    pub fn flush(&mut self) {
        self.unflushed.sort_unstable();
        self.unflushed.dedup();
        self.unflushed.retain(|&peer| {
            let muted = self.endpoint.mutes.has(peer);
            if !muted && let Some(connection) = self.connections.get_mut(&peer) {
                connection.flush();
            }
            muted
        });
    }

    /// Closes the connection to `peer`, if there is one, with no [`Arrival::Disconnected`].
    pub fn close(&mut self, peer: Peer) {
        if self.remove(peer) {
            tracing::info!(?peer, "closed the connection");
        }
    }

    /// Calls `visit` for each peer that is connected or being dialled, with the site in its
    /// certificate and the bytes sent to it since the last survey.
    pub fn survey(&mut self, mut visit: impl FnMut(Peer, Option<Site>, u64)) {
        for (&peer, Connection { site, heartbeat, data, .. }) in &mut self.connections {
            visit(peer, *site, take(&mut heartbeat.sent_bytes) + take(&mut data.sent_bytes));
        }
        let unanswered = self.diallers.keys().filter(|peer| !self.connections.contains_key(peer));
        // The dialler of a revoked peer only waits.
        let dialled = unanswered.filter(|peer| !self.endpoint.revocations.contains(**peer));
        dialled.for_each(|&peer| visit(peer, None, 0));
    }

    /// Some of the paths that any lane of this process has found to be in trouble. Version 19 cannot tell of any.
    pub fn troubled_paths(&self) -> Vec<(Peer, PathTrouble)> {
        let is_sayable = self.endpoint.in_force.get() >= Version::TAGGED;
        if is_sayable { self.endpoint.paths.troubles(Instant::now()) } else { Vec::new() }
    }

    fn adopt(&mut self, Opened { proven, heartbeat, data, version, compress, in_use }: Opened) {
        let AuthenticatedPeer { peer, site } = proven;
        let replacing = self.remove(peer);
        let compress = compress && !matches!(self.process.compression, Compression::Off);
        tracing::info!(?peer, replacing, compress, "connected");
        let mut heartbeat = Stream::new(
            heartbeat,
            Channel::Heartbeat,
            false,
            self.ready.waker(peer, Channel::Heartbeat),
        );
        if version >= Version::FACTS {
            heartbeat.hush();
        }
        let data =
            Stream::new(data, Channel::Data, compress, self.ready.waker(peer, Channel::Data));
        let counted = (Instant::now(), Segments::default());
        self.connections
            .insert(peer, Connection { site, version, heartbeat, data, counted, _in_use: in_use });
    }

    fn close_revoked(&mut self, deliver: &mut impl FnMut(Arrival<P>)) {
        if !self.revoked.has_changed().is_ok_and(|changed| changed) {
            return;
        }
        let revoked = self.revoked.borrow_and_update().clone();
        for peer in Vec::from_iter(self.connections.keys().copied()) {
            if revoked.contains(&peer.process()) && self.remove(peer) {
                log_loss(peer, &Error::Revoked(peer));
                deliver(Arrival::Disconnected(peer));
            }
        }
    }

    fn close_left_behind(&mut self, deliver: &mut impl FnMut(Arrival<P>)) {
        let in_force = self.endpoint.in_force.get();
        if std::mem::replace(&mut self.oldest, in_force) == in_force {
            return;
        }
        let all = Vec::from_iter(self.connections.iter().map(|(peer, it)| (*peer, it.version)));
        for (peer, version) in all {
            if version < in_force && self.remove(peer) {
                log_loss(peer, &Error::LeftBehind(version));
                deliver(Arrival::Disconnected(peer));
            }
        }
    }

    /// Checks some of the peers' certificates, if that is due.
    pub(crate) fn close_untrusted(&mut self, mut deliver: impl FnMut(Arrival<P>)) {
        let now = Instant::now();
        if now < self.next_trust_check {
            return;
        }
        self.next_trust_check = now + TRUST_CHECK_PERIOD;
        if self.unchecked.is_empty() {
            self.unchecked.extend(self.connections.keys());
        }
        for peer in self.unchecked.split_off(self.unchecked.len().saturating_sub(TRUST_CHECKS)) {
            let Some(connection) = self.connections.get_mut(&peer) else { continue };
            if let Some(segments) = connection.count_segments(now) {
                self.endpoint.paths.note_segments(now, peer, segments);
            }
            if !(connection.heartbeat.is_trusted() && connection.data.is_trusted()) {
                tracing::info!(
                    ?peer,
                    "closed a connection that was opened under an old authority, or with a revoked certificate"
                );
                self.remove(peer);
                deliver(Arrival::Disconnected(peer));
            }
        }
    }

    fn receive_on(&mut self, channel: Channel, deliver: &mut impl FnMut(Arrival<P>)) {
        let mut woken = take(&mut self.woken);
        self.ready.take(channel, &mut woken);
        let share = (READ_BUDGET / woken.len().max(1)).max(READ_SHARE_MIN);
        woken.iter().for_each(|peer| self.receive_from(*peer, channel, share, deliver));
        self.woken = woken;
    }

    fn receive_from(
        &mut self,
        peer: Peer,
        channel: Channel,
        share: usize,
        deliver: &mut impl FnMut(Arrival<P>),
    ) {
        let newest = self.endpoint.in_force.versions().newest;
        let Some(connection) = self.connections.get_mut(&peer) else { return };
        let (site, stream) = (connection.site, connection.stream(channel));
        match stream
            .receive(share, site, newest, |message| deliver(Arrival::Message(peer, message)))
        {
            Ok(()) if stream.has_unsent() => self.unflushed.push(peer),
            Ok(()) => {}
            Err(error) => {
                log_loss(peer, &error);
                self.remove(peer);
                deliver(Arrival::Disconnected(peer));
            }
        }
    }

    /// Removes the connection to `peer`, and returns whether there was one.
    fn remove(&mut self, peer: Peer) -> bool {
        let Some(mut connection) = self.connections.remove(&peer) else { return false };
        if self.endpoint.mutes.has(peer) {
            // A real partition would hide the close from the peer, so keep the sockets open until
            // it heals.
            let mutes = self.endpoint.mutes.clone();
            tokio::spawn(async move {
                mutes.lifted(peer).await;
                drop(connection);
            });
        } else {
            connection.flush();
        }
        true
    }
}

fn log_loss(peer: Peer, error: &Error) {
    if error.is_routine() {
        tracing::info!(?peer, %error, "lost the connection");
    } else {
        tracing::warn!(?peer, %error, "dropped the connection");
    }
}
