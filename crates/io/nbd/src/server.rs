//! Accepts connections, runs the handshake on each, and hands it over.

use std::cell::RefCell;
use std::collections::HashMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncWriteExt, split};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio::time::Instant;
use tokio_rustls::rustls::ServerConnection;
use twinsite_handshakes::{Evicted, Handshakes, Slot};

use crate::handshake::{Ending, Handshake, Pace, Security, Session, within};
use crate::socket::{Accepted, Socket};
use crate::transmission::Transport;
use crate::{ConnectionError, Exports, Listener, Origin, PAYLOAD_MAX, Tls};

/// The pause after `accept` fails, as it does when file descriptors run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// The server's resource limits. A client that reaches one waits until there is room, or until its
/// request is [overdue](crate::Backend::is_overdue).
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most connections that have chosen an export. A further one is closed.
    pub connections: usize,
    /// The most connections of one host, or of all clients without a certificate together. A further
    /// one is closed, so that no host can use up `connections`.
    pub host_connections: usize,
    /// The most requests in flight on one connection. A request counts until its reply has been
    /// written to the socket.
    pub requests: usize,
    /// The most data bytes in flight on one connection. A single request may exceed this.
    pub bytes: u64,
    /// The most bytes held for slow clients, over all connections: replies that they have not read,
    /// and payloads that they have stopped sending. Beyond this, stalled clients are disconnected.
    pub slow_client_bytes: u64,
    /// The most bytes read ahead, over all connections, to learn how long queued requests have
    /// waited.
    pub read_ahead_bytes: usize,
    /// The time that a client is allowed for each step of the handshake. The backend bounds its own waits.
    pub handshake_timeout: Duration,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            connections: 32_768,
            host_connections: 16_384,
            requests: 1024,
            bytes: u64::from(PAYLOAD_MAX),
            slow_client_bytes: 512 << 20,
            read_ahead_bytes: 96 << 20,
            handshake_timeout: Duration::from_secs(10),
        }
    }
}

/// A connection whose handshake is complete, on its way to a [`Table`](crate::Table) on any thread.
/// Dropping it closes the connection.
pub struct Client {
    pub(crate) transport: Transport,
    pub(crate) tls: Option<Box<ServerConnection>>,
    pub(crate) session: Session,
    /// When the handshake ended.
    pub(crate) greeted: Instant,
    /// For log messages.
    pub(crate) address: String,
    pub(crate) places: Option<Places>,
}

impl Client {
    /// The ids of the bitmaps that it has selected, and whether it has selected `base:allocation` too.
    pub fn bitmaps(&self) -> (&[u64], bool) {
        (&self.session.bitmaps, self.session.negotiated.contexts.allocation)
    }
}

/// A connection's places among all connections, and among its host's.
pub(crate) type Places = (OwnedSemaphorePermit, Arc<()>);

impl Client {
    pub(crate) fn new(
        transport: Transport,
        tls: Option<Box<ServerConnection>>,
        session: Session,
        address: String,
        places: Option<Places>,
    ) -> Client {
        Client { transport, tls, session, greeted: Instant::now(), address, places }
    }
}

/// Accepts clients until it is dropped, and gives each to [`Exports::hand_over`]. It must run in a
/// [`tokio::task::LocalSet`].
pub async fn accept<E: Exports + 'static>(
    listener: Listener,
    tls: Option<Tls>,
    exports: Rc<E>,
    limits: Limits,
) -> Infallible {
    let ((pace, hosts), places) = (Default::default(), Semaphore::new(limits.connections).into());
    let server = Rc::new(Server { exports, tls, limits, pace, places, hosts });
    // After a loss of power a host opens all its connections at once.
    let (slots, mut handshakes) = (Handshakes::for_up_to(limits.host_connections), JoinSet::new());
    loop {
        tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok(accepted) => {
                    let slot = slots.admit(accepted.origin.address());
                    handshakes.spawn_local(server.clone().greet(accepted, slot));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an NBD connection");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            },
            Some(ended) = handshakes.join_next() => ended.expect("a handshake broke an invariant"),
        }
    }
}

pub(crate) fn log_ending(client: &str, ending: &Result<(), ConnectionError>) {
    match ending {
        Ok(()) | Err(ConnectionError::Gone | ConnectionError::Reset) => {
            tracing::debug!(%client, "an NBD client left")
        }
        Err(error) => tracing::warn!(%client, %error, "closed an NBD connection"),
    }
}

struct Server<E> {
    exports: Rc<E>,
    tls: Option<Tls>,
    limits: Limits,
    pace: Pace,
    places: Arc<Semaphore>,
    /// Each open connection holds a reference to its host's entry.
    hosts: RefCell<HashMap<Option<String>, Arc<()>>>,
}

/// A client that has chosen an export.
struct Chosen<V> {
    volume: V,
    session: Session,
    socket: Box<dyn Socket>,
    tls: Option<Box<ServerConnection>>,
    host: Option<String>,
}

impl<E: Exports> Server<E> {
    async fn greet(self: Rc<Self>, Accepted { socket, client, origin }: Accepted, slot: Slot) {
        match slot.run(self.negotiate(socket, origin, &slot)).await {
            Err(Evicted) => tracing::debug!(%client, "evicted an NBD client in its handshake"),
            Ok(Ok(Some(chosen))) => {
                if let failed @ Err(_) = self.hand_over(chosen, client.clone()) {
                    log_ending(&client, &failed);
                }
            }
            Ok(ending) => log_ending(&client, &ending.map(drop)),
        }
    }

    async fn negotiate(
        &self,
        socket: Box<dyn Socket>,
        origin: Origin,
        slot: &Slot,
    ) -> Result<Option<Chosen<E::Volume>>, ConnectionError> {
        let ((mut reader, mut writer), timeout) = (split(socket), self.limits.handshake_timeout);
        let security = match &self.tls {
            None => Security::Unavailable,
            Some(tls) if tls.terms(origin.address()).required => Security::Required,
            Some(_) => Security::Offered,
        };
        let handshake = Handshake::begin(&mut reader, &mut writer, origin, timeout).await?;
        slot.mark_started();
        let negotiation = handshake.negotiate(&mut reader, &mut writer, &*self.exports, security);
        match (self.pace.run(negotiation).await?, reader.unsplit(writer)) {
            (Ending::Leave, _) => Ok(None),
            (Ending::StartTls, socket) => self.negotiate_in_tls(handshake, socket).await,
            (Ending::Transmit(volume, session), socket) => {
                Ok(Some(Chosen { volume, session, socket, tls: None, host: None }))
            }
        }
    }

    async fn negotiate_in_tls(
        &self,
        handshake: Handshake,
        socket: Box<dyn Socket>,
    ) -> Result<Option<Chosen<E::Volume>>, ConnectionError> {
        let tls = self.tls.as_ref().expect("TLS starts only where it is offered");
        let (tls, timeout) = (tls.terms(handshake.origin.address()), self.limits.handshake_timeout);
        let (stream, host) = self.pace.run(within(timeout, tls.accept(socket))).await?;
        let (mut reader, mut writer) = split(stream);
        let security = Security::Started { host: host.as_deref() };
        let negotiation = handshake.negotiate(&mut reader, &mut writer, &*self.exports, security);
        let Ending::Transmit(volume, session) = self.pace.run(negotiation).await? else {
            return within(timeout, async { Ok(writer.shutdown().await?) }).await.map(|()| None);
        };
        let (socket, tls) = reader.unsplit(writer).into_inner();
        Ok(Some(Chosen { volume, session, socket, tls: Some(Box::new(tls)), host }))
    }

    fn hand_over(
        &self,
        Chosen { volume, session, socket, tls, host }: Chosen<E::Volume>,
        address: String,
    ) -> Result<(), ConnectionError> {
        let Ok(place) = self.places.clone().try_acquire_owned() else {
            return Err(ConnectionError::Refused("the server has too many connections".into()));
        };
        let of_host = self.hosts.borrow_mut().entry(host).or_default().clone();
        if Arc::strong_count(&of_host) - 1 > self.limits.host_connections {
            return Err(ConnectionError::Refused("its host has too many connections".into()));
        }
        let client = Client::new(socket.detach()?, tls, session, address, Some((place, of_host)));
        self.exports.hand_over(volume, client);
        Ok(())
    }
}
