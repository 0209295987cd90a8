//! Accepts connections, and runs the handshake and then the transmission phase on each.

use std::cell::RefCell;
use std::collections::HashMap;
use std::convert::Infallible;
use std::rc::{Rc, Weak};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::task::JoinSet;
use twinsite_handshakes::{Evicted, Handshakes, Slot};

use crate::client_socket::{ClientSocket, PriorConnection};
use crate::handshake::{Ending, Handshake, Pace, Security, Session, within};
use crate::socket::Accepted;
use crate::transmission::{Client, ReadAheadBudget, SlowClientBuffer};
use crate::{Backend, ConnectionError, Listener, Origin, PAYLOAD_MAX, Tls, transmission};

/// The pause after `accept` fails, as it does when file descriptors run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// The server's resource limits. A client that reaches one waits until there is room, or until its
/// request is [overdue](Backend::is_overdue).
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most open connections. This includes those in their handshake, which have a much lower
    /// limit of their own and so cannot use this one up.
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

/// The memory that [`Limits`] allow to all connections together. Clones share it.
#[derive(Clone)]
pub struct Budgets {
    limits: Limits,
    slow_buffer: Rc<SlowClientBuffer>,
    read_ahead_budget: ReadAheadBudget,
}

impl From<Limits> for Budgets {
    fn from(limits: Limits) -> Budgets {
        let slow_buffer = SlowClientBuffer::new(limits.slow_client_bytes);
        Budgets { limits, slow_buffer, read_ahead_budget: Rc::new(limits.read_ahead_bytes.into()) }
    }
}

/// Serves until it is dropped, which closes every connection. It must run in a
/// [`tokio::task::LocalSet`].
pub async fn serve<B>(
    listener: Listener,
    tls: Option<Tls>,
    backend: Rc<B>,
    limits: Limits,
) -> Infallible
where
    B: Backend + 'static,
{
    let Budgets { slow_buffer, read_ahead_budget, .. } = limits.into();
    let (sockets, pace, hosts) = Default::default();
    let server = Rc::new(Server {
        backend,
        tls,
        limits,
        slow_buffer,
        read_ahead_budget,
        sockets,
        pace,
        hosts,
    });
    let (slots, mut connections) = (Handshakes::default(), JoinSet::new());
    loop {
        tokio::select! {
            accepted = listener.accept(), if connections.len() < limits.connections => {
                match accepted {
                    Ok(accepted) => {
                        let slot = slots.admit(accepted.origin.address());
                        connections.spawn_local(server.clone().handle_connection(accepted, slot));
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept an NBD connection");
                        tokio::time::sleep(ACCEPT_PAUSE).await;
                    }
                }
            }
            Some(ended) = connections.join_next() => ended.expect("a connection broke an invariant"),
        }
    }
}

struct Server<B> {
    backend: Rc<B>,
    tls: Option<Tls>,
    limits: Limits,
    slow_buffer: Rc<SlowClientBuffer>,
    read_ahead_budget: ReadAheadBudget,
    pace: Pace,
    /// Each open connection holds a reference to its host's entry.
    hosts: RefCell<HashMap<Option<String>, Rc<()>>>,
    /// The connections that have chosen an export, by its name.
    sockets: RefCell<HashMap<String, Vec<Weak<ClientSocket>>>>,
}

impl<B: Backend> Server<B> {
    async fn handle_connection(
        self: Rc<Self>,
        Accepted { reader, writer, client, origin }: Accepted,
        slot: Slot,
    ) {
        match slot.run(self.run_phases(reader, &ClientSocket::new(writer), origin, &slot)).await {
            Err(Evicted) => tracing::debug!(%client, "evicted an NBD client in its handshake"),
            Ok(Ok(()) | Err(ConnectionError::Gone)) => {
                tracing::debug!(%client, "an NBD client left")
            }
            Ok(Err(error)) => tracing::warn!(%client, %error, "closed an NBD connection"),
        }
    }

    async fn run_phases(
        &self,
        mut reader: impl AsyncRead + Unpin,
        socket: &Rc<ClientSocket>,
        origin: Origin,
        slot: &Slot,
    ) -> Result<(), ConnectionError> {
        let (mut writer, timeout) = (&**socket, self.limits.handshake_timeout);
        let security = match &self.tls {
            None => Security::Unavailable,
            Some(tls) if tls.terms(origin.address()).required => Security::Required,
            Some(_) => Security::Offered,
        };
        let handshake = Handshake::begin(&mut reader, &mut writer, origin, timeout).await?;
        slot.mark_started();
        let negotiation = handshake.negotiate(&mut reader, &mut writer, &*self.backend, security);
        match self.pace.run(negotiation).await? {
            Ending::Leave => Ok(()),
            Ending::StartTls => self.run_phases_in_tls(handshake, reader, socket, slot).await,
            Ending::Transmit(session) => {
                let _counted = self.count_connection(None)?;
                slot.release();
                self.transmit(session, reader, writer, socket).await
            }
        }
    }

    async fn run_phases_in_tls(
        &self,
        handshake: Handshake,
        reader: impl AsyncRead + Unpin,
        socket: &Rc<ClientSocket>,
        slot: &Slot,
    ) -> Result<(), ConnectionError> {
        let tls = self.tls.as_ref().expect("TLS starts only where it is offered");
        let tls = tls.terms(handshake.origin.address());
        let timeout = self.limits.handshake_timeout;
        let accepting = within(timeout, tls.accept(tokio::io::join(reader, &**socket)));
        let (stream, host) = self.pace.run(accepting).await?;
        let (mut reader, mut writer) = tokio::io::split(stream);
        let security = Security::Started { host: host.as_deref() };
        let negotiation = handshake.negotiate(&mut reader, &mut writer, &*self.backend, security);
        if let Ending::Transmit(session) = self.pace.run(negotiation).await? {
            let _counted = self.count_connection(host.clone())?;
            slot.release();
            self.transmit(session, reader, &mut writer, socket).await?;
        }
        within(timeout, async { Ok(writer.shutdown().await?) }).await
    }

    async fn transmit(
        &self,
        session: Session<B::Volume>,
        reader: impl AsyncRead + Unpin,
        writer: impl AsyncWrite + Unpin,
        socket: &Rc<ClientSocket>,
    ) -> Result<(), ConnectionError> {
        let prior_connections = self.register_connection(&session.name, socket);
        let (slow_buffer, read_ahead_budget) =
            (self.slow_buffer.clone(), self.read_ahead_budget.clone());
        let client =
            Client { socket: Some(socket), prior_connections, slow_buffer, read_ahead_budget };
        transmission::run(reader, writer, &*self.backend, session, client, self.limits).await
    }

    fn count_connection(&self, host: Option<String>) -> Result<Rc<()>, ConnectionError> {
        let counted = self.hosts.borrow_mut().entry(host).or_default().clone();
        let is_allowed = Rc::strong_count(&counted) - 1 <= self.limits.host_connections;
        is_allowed
            .then_some(counted)
            .ok_or_else(|| ConnectionError::Refused("its host has too many connections".into()))
    }

    /// Records a new connection to `export`, and returns the earlier ones that have a backlog.
    fn register_connection(&self, export: &str, socket: &Rc<ClientSocket>) -> Vec<PriorConnection> {
        let mut exports = self.sockets.borrow_mut();
        let sockets = exports.entry(export.into()).or_default();
        sockets.retain(|socket| socket.strong_count() > 0);
        let prior_connections = sockets
            .iter()
            .filter_map(Weak::upgrade)
            .inspect(|socket| socket.note_newer_connection())
            .filter_map(|socket| PriorConnection::new(&socket))
            .collect();
        sockets.push(Rc::downgrade(socket));
        prior_connections
    }
}

/// Serves one client over any byte stream, until it disconnects or the connection fails. Unlike
/// [`serve`], it offers no TLS, and learns of a hang-up only by reading or writing.
pub async fn serve_connection<B: Backend>(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    backend: &B,
    budgets: impl Into<Budgets>,
) -> Result<(), ConnectionError> {
    let Budgets { limits, slow_buffer, read_ahead_budget } = budgets.into();
    let client =
        Client { socket: None, prior_connections: Vec::new(), slow_buffer, read_ahead_budget };
    let handshake =
        Handshake::begin(&mut reader, &mut writer, Origin::Stream, limits.handshake_timeout)
            .await?;
    let ending =
        handshake.negotiate(&mut reader, &mut writer, backend, Security::Unavailable).await?;
    let Ending::Transmit(session) = ending else { return Ok(()) };
    transmission::run(reader, writer, backend, session, client, limits).await
}
