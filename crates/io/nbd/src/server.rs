//! Accepts connections, and runs the handshake and then the transmission phase on each.

use std::cell::RefCell;
use std::collections::HashMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio_rustls::server::TlsStream;
use twinsite_handshakes::{Evicted, Handshakes, Slot};

use crate::client_socket::{ClientSocket, PriorConnection};
use crate::handshake::{Ending, Handshake, Security, Session, within};
use crate::socket::{Accepted, Socket};
use crate::threads::{Router, ServerPart};
use crate::transmission::{Client, SlowClientBuffer};
use crate::{Backend, ConnectionError, ConnectionId, Listener, Tls, transmission};

/// The pause after `accept` fails, as it does when file descriptors run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// The server's resource limits. A client that reaches one waits until there is room.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most open connections. This includes those in their handshake, which have a much lower
    /// limit of their own and so cannot use this one up.
    pub connections: usize,
    /// The most requests in flight on one connection. A request counts until its reply has been
    /// written to the socket.
    pub requests: usize,
    /// The most bytes held for slow clients, over all connections and threads: replies that they
    /// have not read, and payloads that they have stopped sending. Beyond this, stalled clients are
    /// disconnected.
    pub slow_client_bytes: u64,
    /// A connection that is held back is overdue once its oldest unanswered request has waited this
    /// long. The requests that it has not yet submitted then fail.
    pub wait_max: Duration,
    /// The time allowed for each step of the handshake.
    pub handshake_timeout: Duration,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            connections: 16_384,
            requests: 16_384,
            slow_client_bytes: 512 << 20,
            wait_max: Duration::from_secs(8),
            handshake_timeout: Duration::from_secs(10),
        }
    }
}

/// A connection whose client has been greeted. It may move between threads until it transmits.
pub(crate) struct Connection {
    id: ConnectionId,
    /// The client's address as text, for log messages.
    client: String,
    transport: Transport,
    handshake: Handshake,
    slot: Arc<Slot>,
    _counted: OwnedSemaphorePermit,
}

enum Transport {
    Plain(Socket),
    /// The stream, and the host's name if it showed a certificate.
    Tls(Box<TlsStream<BufReader<Socket>>>, Option<String>),
}

/// Serves until it is dropped, which closes its connections. It must run in a
/// [`tokio::task::LocalSet`].
pub async fn serve<B>(
    ServerPart { listener, mut handed_over, router, slow_buffer }: ServerPart,
    tls: Option<Tls>,
    backend: Rc<B>,
    limits: Limits,
) -> Infallible
where
    B: Backend + 'static,
{
    let sockets = RefCell::default();
    let server = Rc::new(Server { backend, tls, limits, router, slow_buffer, sockets });
    let (slots, mut connections) = (Handshakes::default(), JoinSet::new());
    let (mut id, places) = (ConnectionId(0), Arc::new(Semaphore::new(limits.connections)));
    loop {
        tokio::select! {
            Some((accepted, place)) = accept(listener.as_ref(), &places) => {
                id.0 += 1;
                let slot = slots.admit(accepted.address);
                connections.spawn_local(server.clone().greet(accepted, id, slot, place));
            }
            Some(connection) = handed_over.recv() => {
                connections.spawn_local(server.clone().take_over(connection));
            }
            Some(ended) = connections.join_next() => ended.expect("a connection broke an invariant"),
        }
    }
}

/// Waits for a place under the limit on connections, and then for a client.
async fn accept(
    listener: Option<&Listener>,
    places: &Arc<Semaphore>,
) -> Option<(Accepted, OwnedSemaphorePermit)> {
    let (listener, place) = (listener?, places.clone().acquire_owned().await.ok()?);
    loop {
        match listener.accept().await {
            Ok(accepted) => return Some((accepted, place)),
            Err(error) => tracing::warn!(%error, "cannot accept an NBD connection"),
        }
        tokio::time::sleep(ACCEPT_PAUSE).await;
    }
}

/// Runs a connection's `work` until it ends or the connection is evicted, and logs which. The work
/// returns whether the connection has ended, as opposed to moving to another thread.
async fn supervise(
    client: &str,
    slot: &Slot,
    work: impl Future<Output = Result<bool, ConnectionError>>,
) {
    match slot.run(work).await {
        Err(Evicted) => tracing::debug!(%client, "evicted an NBD client in its handshake"),
        Ok(Ok(false)) => {}
        Ok(Ok(true) | Err(ConnectionError::Gone)) => tracing::debug!(%client, "an NBD client left"),
        Ok(Err(error)) => tracing::warn!(%client, %error, "closed an NBD connection"),
    }
}

struct Server<B> {
    backend: Rc<B>,
    tls: Option<Tls>,
    limits: Limits,
    router: Router,
    slow_buffer: Arc<SlowClientBuffer>,
    /// The connections that have chosen an export, by its name.
    sockets: RefCell<HashMap<String, Vec<Weak<ClientSocket>>>>,
}

impl<B: Backend> Server<B> {
    async fn greet(
        self: Rc<Self>,
        Accepted { mut socket, client, .. }: Accepted,
        id: ConnectionId,
        slot: Slot,
        place: OwnedSemaphorePermit,
    ) {
        let slot = Arc::new(slot);
        let work = async {
            let timeout = self.limits.handshake_timeout;
            let handshake =
                Handshake::begin(&mut socket.reader, &mut &*socket.writer, timeout).await?;
            slot.mark_started();
            let (client, slot, transport) =
                (client.clone(), slot.clone(), Transport::Plain(socket));
            self.run_phases(Connection { id, client, transport, handshake, slot, _counted: place })
                .await
        };
        supervise(&client, &slot, work).await;
    }

    async fn take_over(self: Rc<Self>, mut connection: Connection) {
        let (client, slot) = (connection.client.clone(), connection.slot.clone());
        let work = async {
            match &mut connection.transport {
                Transport::Plain(socket) => socket.move_here()?,
                Transport::Tls(stream, _) => stream.get_mut().0.get_mut().move_here()?,
            }
            self.run_phases(connection).await
        };
        supervise(&client, &slot, work).await;
    }

    /// Returns true when the connection has ended, and false if another thread has taken it.
    async fn run_phases(&self, mut connection: Connection) -> Result<bool, ConnectionError> {
        let timeout = self.limits.handshake_timeout;
        loop {
            match self.negotiate(&mut connection).await? {
                Ending::StartTls => {
                    let (Some(tls), Transport::Plain(socket)) = (&self.tls, connection.transport)
                    else {
                        unreachable!("TLS starts only once, and only where it is offered");
                    };
                    let (stream, host) = within(timeout, tls.accept(socket)).await?;
                    connection.transport = Transport::Tls(Box::new(stream), host);
                    continue;
                }
                Ending::Elsewhere(export) => {
                    self.router.hand_over(&export, connection);
                    return Ok(false);
                }
                Ending::Transmit(session) => {
                    connection.slot.release();
                    self.transmit_on(&mut connection.transport, session, connection.id).await?;
                }
                Ending::Leave => {}
            }
            if let Transport::Tls(stream, _) = &mut connection.transport {
                within(timeout, async { Ok(stream.shutdown().await?) }).await?;
            }
            return Ok(true);
        }
    }

    async fn negotiate(
        &self,
        Connection { transport, handshake, .. }: &mut Connection,
    ) -> Result<Ending<B::Volume>, ConnectionError> {
        let (backend, here) = (&*self.backend, |export: &str| self.router.is_served_here(export));
        match transport {
            Transport::Plain(Socket { reader, writer }) => {
                let security = match &self.tls {
                    None => Security::Unavailable,
                    Some(tls) if tls.required => Security::Required,
                    Some(_) => Security::Offered,
                };
                handshake.negotiate(reader, &mut &**writer, backend, security, here).await
            }
            Transport::Tls(stream, host) => {
                let (mut reader, mut writer) = tokio::io::split(stream);
                let security = Security::Started { host: host.as_deref() };
                handshake.negotiate(&mut reader, &mut writer, backend, security, here).await
            }
        }
    }

    async fn transmit_on(
        &self,
        transport: &mut Transport,
        session: Session<B::Volume>,
        id: ConnectionId,
    ) -> Result<(), ConnectionError> {
        match transport {
            Transport::Plain(Socket { reader, writer }) => {
                self.transmit(session, reader, &**writer, writer, id).await
            }
            Transport::Tls(stream, _) => {
                let socket = stream.get_ref().0.get_ref().writer.clone();
                socket.note_tls();
                let (reader, writer) = tokio::io::split(stream);
                self.transmit(session, reader, writer, &socket, id).await
            }
        }
    }

    async fn transmit(
        &self,
        session: Session<B::Volume>,
        reader: impl AsyncRead + Unpin,
        writer: impl AsyncWrite + Unpin,
        socket: &Arc<ClientSocket>,
        id: ConnectionId,
    ) -> Result<(), ConnectionError> {
        let prior_connections = self.register_connection(&session.name, socket);
        let slow_buffer = self.slow_buffer.clone();
        let client = Client { id, socket: Some(socket), prior_connections, slow_buffer };
        transmission::run(reader, writer, &*self.backend, session, client, self.limits).await
    }

    /// Records a new connection to `export`, and returns the earlier ones that are still open.
    fn register_connection(
        &self,
        export: &str,
        socket: &Arc<ClientSocket>,
    ) -> Vec<PriorConnection> {
        let mut exports = self.sockets.borrow_mut();
        let sockets = exports.entry(export.into()).or_default();
        sockets.retain(|socket| socket.strong_count() > 0);
        let prior_connections = sockets
            .iter()
            .filter_map(Weak::upgrade)
            .map(|socket| PriorConnection::new(&socket))
            .collect();
        sockets.push(Arc::downgrade(socket));
        prior_connections
    }
}

/// Serves one client over any byte stream, until it disconnects or the connection fails. Unlike
/// [`serve`], it offers no TLS, and learns of a hang-up only by reading or writing.
pub async fn serve_connection<B: Backend>(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    backend: &B,
    id: ConnectionId,
    limits: Limits,
) -> Result<(), ConnectionError> {
    let client =
        Client { id, socket: None, prior_connections: Vec::new(), slow_buffer: Arc::default() };
    let mut handshake =
        Handshake::begin(&mut reader, &mut writer, limits.handshake_timeout).await?;
    let ending = handshake
        .negotiate(&mut reader, &mut writer, backend, Security::Unavailable, |_| true)
        .await?;
    let Ending::Transmit(session) = ending else { return Ok(()) };
    transmission::run(reader, writer, backend, session, client, limits).await
}
