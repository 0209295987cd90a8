//! A process's open connections, at most one to each peer.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::mem::take;
use std::path::PathBuf;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use smallvec::SmallVec;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::{AbortHandle, JoinSet};
use twinsite_identity::Credential;
use twinsite_protocol::types::ids::{Peer, Site};
use twinsite_protocol::wire::message::Lane;

use crate::addresses::{AddressBook, Destination};
use crate::cuts::Mutes;
use crate::open::{Endpoint, Opened, Tls, accept_forever, dial_forever};
use crate::poller::{Poller, PollerHandle, Received, Receiver, Serial};
use crate::sender::{Sender, Writer, start_writer};
use crate::stream::Stream;
use crate::wire::Payload;
use crate::{Error, Revocations};

const OPENED_QUEUE_LEN: usize = 64;

/// The most messages for which a lane's queue is allocated in advance.
const QUEUE_CAPACITY_MAX: usize = 64;

/// The index of the poller and the writer that carry heartbeats.
const CONTROL: usize = 0;

/// The settings for [`Network::start`].
pub struct Options {
    /// The credential that identifies this node, gateway or witness.
    pub credential: Credential,
    /// `None` for a process that only dials.
    pub listener: Option<TcpListener>,
    /// Where to dial each peer.
    pub addresses: BTreeMap<Peer, String>,
    /// See [`twinsite_settings::Cuts`].
    pub cuts_file: Option<PathBuf>,
    pub compression: Compression,
    pub revocations: Revocations,
    /// How many threads read the data lanes, and how many write them. With none, the threads that
    /// carry heartbeats do that too.
    pub data_threads: usize,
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
        matches!(self, Compression::Towards(far) if far.contains(&peer))
    }
}

/// An event that a [`Network`] delivers.
#[derive(Debug, PartialEq, Eq)]
pub enum Arrival<P> {
    /// A connection has opened. It replaces any earlier connection to that peer.
    Connected(Peer),
    Disconnected(Peer),
    Message(Peer, P),
}

/// A process's connections to its peers.
///
/// It does no I/O itself, so it can be used under the state machine's lock. [`Poller`]s read the
/// sockets, and [`deliver`](Network::deliver) discards what they read from a connection that has
/// since been closed or replaced. [`send`](Network::send) only queues a message, until the next
/// [`flush`](Network::flush).
pub struct Network<P> {
    endpoint: Endpoint,
    runtime: Handle,
    addresses: BTreeMap<Peer, String>,
    diallers: BTreeMap<Peer, AbortHandle>,
    compression: Compression,
    address_book: AddressBook,
    openers: JoinSet<()>,
    opened: mpsc::Receiver<Opened>,
    connections: BTreeMap<Peer, Connection<P>>,
    last_serial: Serial,
    revoked: watch::Receiver<BTreeSet<Peer>>,
    threads: Vec<ThreadPair<P>>,
    /// The pollers of `threads`, until their threads have taken them.
    pollers: Vec<Poller<P>>,
    /// The lanes that have queued messages.
    unflushed: Vec<(Peer, Lane)>,
}

/// The poller and the writer that serve one set of lanes.
struct ThreadPair<P> {
    poller: PollerHandle<P>,
    writer: Writer<P>,
    lanes: usize,
    /// Whether the writer has been given jobs since the last flush.
    must_run: bool,
}

struct Connection<P> {
    serial: Serial,
    site: Option<Site>,
    heartbeat: OpenLane<P>,
    data: OpenLane<P>,
    _in_use: Option<oneshot::Sender<()>>,
}

struct OpenLane<P> {
    sender: Arc<Sender<P>>,
    /// An index into [`Network::threads`].
    thread: usize,
    queued: Vec<P>,
}

impl<P> Connection<P> {
    fn lane(&mut self, lane: Lane) -> &mut OpenLane<P> {
        match lane {
            Lane::Heartbeat => &mut self.heartbeat,
            Lane::Data => &mut self.data,
        }
    }
}

impl<P: Payload> OpenLane<P> {
    fn flush(&mut self, threads: &mut [ThreadPair<P>], closes: bool) {
        let next = Vec::with_capacity(self.queued.len().min(QUEUE_CAPACITY_MAX));
        self.sender.queue(std::mem::replace(&mut self.queued, next), closes);
        threads[self.thread].must_run = true;
    }
}

impl<P: Payload> Network<P> {
    /// Starts to accept. Connections are opened on the current runtime.
    pub fn start(options: Options) -> io::Result<Network<P>> {
        let (sender, opened) = mpsc::channel(OPENED_QUEUE_LEN);
        let mutes = Mutes::follow(options.cuts_file)?;
        let (mut pollers, mut threads) = (Vec::new(), Vec::new());
        for index in 0..=options.data_threads {
            let name = if index == CONTROL { "control-writer" } else { "net-writer" };
            let ((poller, handle), writer) = (Poller::new()?, start_writer(name, mutes.clone())?);
            pollers.push(poller);
            threads.push(ThreadPair { poller: handle, writer, lanes: 0, must_run: false });
        }
        let me = options.credential.identity().role().peer().expect("only peers have a network");
        let (tls, revocations) = (Tls::new(&options.credential), options.revocations);
        let revoked = revocations.subscribe();
        let endpoint = Endpoint { me, tls, mutes, revocations, opened: sender };
        let mut openers = JoinSet::new();
        if let Some(listener) = options.listener {
            openers.spawn(accept_forever(endpoint.clone(), listener));
        }
        Ok(Network {
            endpoint,
            runtime: Handle::current(),
            addresses: options.addresses,
            diallers: BTreeMap::new(),
            compression: options.compression,
            address_book: AddressBook::default(),
            openers,
            opened,
            connections: BTreeMap::new(),
            last_serial: Serial(0),
            revoked,
            threads,
            pollers,
            unflushed: Vec::new(),
        })
    }

    /// Returns the poller of the heartbeat lanes, and those of the data lanes. It can be called once.
    pub fn take_pollers(&mut self) -> (Poller<P>, Vec<Poller<P>>) {
        let mut pollers = take(&mut self.pollers);
        (pollers.remove(CONTROL), pollers)
    }

    /// Wakes the poller of the heartbeat lanes.
    pub(crate) fn control_waker(&self) -> &Waker {
        &self.threads[CONTROL].poller.waker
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
        let compress = self.compression.applies_to(peer);
        let known =
            self.addresses.get(&peer).cloned().map(|address| Destination { address, compress });
        let (endpoint, book) = (self.endpoint.clone(), self.address_book.clone());
        let dialler = async move {
            let destination = match known {
                Some(known) => known,
                None => book.clone().find(peer).await,
            };
            dial_forever(endpoint, peer, destination, book).await;
        };
        self.diallers.insert(peer, self.openers.spawn_on(dialler, &self.runtime));
    }

    /// Stops reconnecting to `peer`. An open connection stays open.
    pub fn stop_dialling(&mut self, peer: Peer) {
        self.diallers.remove(&peer).inspect(|dialler| dialler.abort());
        // Collect the tasks of diallers that were stopped earlier.
        while self.openers.try_join_next().is_some() {}
    }

    /// Delivers at most one new connection, and the end of those that have been revoked. It wakes
    /// `cx` when there may be another connection.
    ///
    /// This must come first in a turn. Whatever the state machine decides during the turn then
    /// concerns the connection that it will be applied to.
    pub fn poll_changes(&mut self, cx: &mut Context<'_>, mut deliver: impl FnMut(Arrival<P>)) {
        if let Poll::Ready(Some(opened)) = self.opened.poll_recv(cx) {
            // Its dialler may have been stopped since, or its peer revoked.
            let peer = opened.proven.peer;
            let wanted = opened.in_use.is_none() || self.diallers.contains_key(&peer);
            if wanted && !self.endpoint.revocations.contains(peer) {
                match self.adopt(opened) {
                    Ok(()) => deliver(Arrival::Connected(peer)),
                    Err(error) => log_loss(peer, &error.into()),
                }
            }
            cx.waker().wake_by_ref();
        }
        self.close_revoked(&mut deliver);
    }

    /// Delivers what a [`Poller`] has received, if its connection is still open.
    pub fn deliver(&mut self, received: Received<P>, mut deliver: impl FnMut(Arrival<P>)) {
        let Received { peer, serial, messages, error } = received;
        if self.connections.get(&peer).is_none_or(|connection| connection.serial != serial) {
            return;
        }
        messages.into_iter().for_each(|message| deliver(Arrival::Message(peer, message)));
        if let Some(error) = error {
            log_loss(peer, &error);
            self.remove(peer);
            deliver(Arrival::Disconnected(peer));
        }
    }

    /// Queues a message. It is dropped if there is no connection.
    pub fn send(&mut self, peer: Peer, message: P) {
        let Some(connection) = self.connections.get_mut(&peer) else { return };
        let lane = message.lane();
        let queued = &mut connection.lane(lane).queued;
        if queued.is_empty() {
            self.unflushed.push((peer, lane));
        }
        queued.push(message);
    }

    /// Fixes the order of the queued messages, and returns the work of writing them, which needs no
    /// access to the network. Messages for a muted peer are written when the cut heals.
    pub fn flush(&mut self) -> impl FnOnce() + use<P> {
        for (peer, lane) in self.unflushed.drain(..) {
            if let Some(connection) = self.connections.get_mut(&peer) {
                connection.lane(lane).flush(&mut self.threads, false);
            }
        }
        let due = |pair: &mut ThreadPair<P>| take(&mut pair.must_run).then(|| pair.writer.clone());
        let writers: SmallVec<[_; 8]> = self.threads.iter_mut().filter_map(due).collect();
        move || writers.iter().for_each(Writer::run)
    }

    /// Closes the connection to `peer`, if there is one, with no [`Arrival::Disconnected`]. The peer
    /// learns of it after the next flush.
    pub fn close(&mut self, peer: Peer) {
        if self.remove(peer) {
            tracing::info!(?peer, "closed the connection");
        }
    }

    /// Calls `visit` for each peer that is connected or being dialled, with the site in its
    /// certificate and the bytes sent to it since the last call.
    pub fn sample_peers(&mut self, mut visit: impl FnMut(Peer, Option<Site>, u64)) {
        for (&peer, Connection { site, heartbeat, data, .. }) in &mut self.connections {
            visit(peer, *site, heartbeat.sender.take_sent_bytes() + data.sender.take_sent_bytes());
        }
        let unanswered = self.diallers.keys().filter(|peer| !self.connections.contains_key(peer));
        unanswered.for_each(|&peer| visit(peer, None, 0));
    }

    fn adopt(&mut self, opened: Opened) -> io::Result<()> {
        let Opened { proven, heartbeat, data, compress, in_use } = opened;
        let (heartbeat, data) = (Stream::new(heartbeat)?, Stream::new(data)?);
        let (peer, replacing) = (proven.peer, self.remove(proven.peer));
        let compress = compress && !matches!(self.compression, Compression::Off);
        tracing::info!(?peer, replacing, compress, "connected");
        self.last_serial.0 += 1;
        let (serial, data_thread) = (self.last_serial, self.data_thread_for(peer));
        let mut open = |lane, stream, thread: usize, compress| {
            let pair = &mut self.threads[thread];
            let sender = Arc::new(Sender::new(stream, peer, pair.writer.clone(), compress));
            pair.poller.add(Receiver::new(proven, serial, lane, sender.clone()));
            pair.lanes += 1;
            OpenLane { sender, thread, queued: Vec::new() }
        };
        let heartbeat = open(Lane::Heartbeat, heartbeat, CONTROL, false);
        let data = open(Lane::Data, data, data_thread, compress);
        let connection = Connection { serial, site: proven.site, heartbeat, data, _in_use: in_use };
        self.connections.insert(peer, connection);
        Ok(())
    }

    /// The pair of threads with the fewest lanes. A witness's messages are small and urgent, so they
    /// go with the heartbeats.
    fn data_thread_for(&self, peer: Peer) -> usize {
        let least_used = (1..self.threads.len()).min_by_key(|index| self.threads[*index].lanes);
        least_used.filter(|_| !matches!(peer, Peer::Witness(_))).unwrap_or(CONTROL)
    }

    fn close_revoked(&mut self, deliver: &mut impl FnMut(Arrival<P>)) {
        if !self.revoked.has_changed().is_ok_and(|changed| changed) {
            return;
        }
        let revoked = self.revoked.borrow_and_update().clone();
        for peer in revoked {
            if self.remove(peer) {
                log_loss(peer, &Error::Revoked(peer));
                deliver(Arrival::Disconnected(peer));
            }
        }
    }

    /// Removes the connection to `peer`, and returns whether there was one.
    fn remove(&mut self, peer: Peer) -> bool {
        let Some(connection) = self.connections.remove(&peer) else { return false };
        for mut lane in [connection.heartbeat, connection.data] {
            lane.flush(&mut self.threads, true);
            self.threads[lane.thread].lanes -= 1;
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
