//! Accepts connections and takes each through its two phases.

use std::cell::RefCell;
use std::collections::HashMap;
use std::convert::Infallible;
use std::rc::{Rc, Weak};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::task::JoinSet;
use twinsite_handshakes::{Evicted, Handshakes, Slot};

use crate::handshake::{Ending, Handshake, Security, Session, within};
use crate::line::{Elder, Line};
use crate::socket::Accepted;
use crate::transmission::{Allowance, Caller, Hoard};
use crate::{Backend, ConnectionError, ConnectionId, Listener, PAYLOAD_MAX, Tls, transmission};

/// Accepting fails when descriptors run out, and trying again at once would only spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// A client that reaches a limit waits until there is room, or its request is
/// [overdue](Backend::is_overdue).
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// With those in their handshake, which are bounded far lower and so cannot fill it.
    pub connections: usize,
    /// Of one connection. A request counts until its reply has been written to the socket.
    pub requests: usize,
    /// The data that those requests read or write. One request alone may exceed it.
    pub bytes: u64,
    /// Of all connections: the replies that clients have not taken, and the payloads that they have
    /// stopped sending. Beyond it, those that stall are cut off.
    pub hoard: u64,
    /// Of all connections: what is read of those that are held back, to learn how long their
    /// requests have waited.
    pub lookahead: usize,
    /// For each step of the handshake.
    pub handshake_timeout: Duration,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            connections: 16_384,
            requests: 1024,
            bytes: u64::from(PAYLOAD_MAX),
            hoard: 512 << 20,
            lookahead: 96 << 20,
            handshake_timeout: Duration::from_secs(10),
        }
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
    let (hoard, allowance) = (Hoard::new(limits.hoard), Rc::new(limits.lookahead.into()));
    let lines = RefCell::default();
    let server = Rc::new(Server { backend, tls, limits, hoard, allowance, lines });
    let (slots, mut connections) = (Handshakes::default(), JoinSet::new());
    let mut id = ConnectionId(0);
    loop {
        tokio::select! {
            accepted = listener.accept(), if connections.len() < limits.connections => {
                match accepted {
                    Ok(accepted) => {
                        id.0 += 1;
                        let slot = slots.admit(accepted.address);
                        connections.spawn_local(server.clone().attend(accepted, id, slot));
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
    hoard: Rc<Hoard>,
    allowance: Allowance,
    /// The connections that have chosen an export, by its name.
    lines: RefCell<HashMap<String, Vec<Weak<Line>>>>,
}

impl<B: Backend> Server<B> {
    async fn attend(
        self: Rc<Self>,
        Accepted { reader, writer, client, .. }: Accepted,
        id: ConnectionId,
        slot: Slot,
    ) {
        match slot.run(self.converse(reader, &Line::new(writer), id, &slot)).await {
            Err(Evicted) => tracing::debug!(%client, "evicted an NBD client in its handshake"),
            Ok(Ok(()) | Err(ConnectionError::Gone)) => {
                tracing::debug!(%client, "an NBD client left")
            }
            Ok(Err(error)) => tracing::warn!(%client, %error, "closed an NBD connection"),
        }
    }

    async fn converse(
        &self,
        mut reader: impl AsyncRead + Unpin,
        line: &Rc<Line>,
        id: ConnectionId,
        slot: &Slot,
    ) -> Result<(), ConnectionError> {
        let (mut writer, timeout) = (&**line, self.limits.handshake_timeout);
        let security = match &self.tls {
            None => Security::Unavailable,
            Some(tls) if tls.required => Security::Required,
            Some(_) => Security::Offered,
        };
        let handshake = Handshake::begin(&mut reader, &mut writer, timeout).await?;
        slot.mark_started();
        match handshake.negotiate(&mut reader, &mut writer, &*self.backend, security).await? {
            Ending::Leave => Ok(()),
            Ending::StartTls => self.converse_in_tls(handshake, reader, line, id, slot).await,
            Ending::Transmit(session) => {
                slot.release();
                self.transmit(session, reader, writer, line, id).await
            }
        }
    }

    async fn converse_in_tls(
        &self,
        handshake: Handshake,
        reader: impl AsyncRead + Unpin,
        line: &Rc<Line>,
        id: ConnectionId,
        slot: &Slot,
    ) -> Result<(), ConnectionError> {
        let tls = self.tls.as_ref().expect("TLS starts only where it is offered");
        let timeout = self.limits.handshake_timeout;
        let (stream, host) = within(timeout, tls.accept(tokio::io::join(reader, &**line))).await?;
        let (mut reader, mut writer) = tokio::io::split(stream);
        let security = Security::Started { host: host.as_deref() };
        let ending =
            handshake.negotiate(&mut reader, &mut writer, &*self.backend, security).await?;
        if let Ending::Transmit(session) = ending {
            slot.release();
            self.transmit(session, reader, &mut writer, line, id).await?;
        }
        within(timeout, async { Ok(writer.shutdown().await?) }).await
    }

    async fn transmit(
        &self,
        session: Session<B::Volume>,
        reader: impl AsyncRead + Unpin,
        writer: impl AsyncWrite + Unpin,
        line: &Rc<Line>,
        id: ConnectionId,
    ) -> Result<(), ConnectionError> {
        let elders = self.enrol(&session.name, line);
        let (hoard, allowance) = (self.hoard.clone(), self.allowance.clone());
        let caller = Caller { id, line: Some(line), elders, hoard, allowance };
        transmission::run(reader, writer, &*self.backend, session, caller, self.limits).await
    }

    /// Returns the older connections to the export.
    fn enrol(&self, export: &str, line: &Rc<Line>) -> Vec<Elder> {
        let mut exports = self.lines.borrow_mut();
        let lines = exports.entry(export.into()).or_default();
        lines.retain(|line| line.strong_count() > 0);
        let elders = lines.iter().filter_map(Weak::upgrade).map(|line| Elder::new(&line)).collect();
        lines.push(Rc::downgrade(line));
        elders
    }
}

/// Serves one client over any byte stream, until it says goodbye or the connection fails. Unlike
/// [`serve`], it offers no TLS, and learns of a hang-up only by reading or writing.
pub async fn serve_connection<B: Backend>(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    backend: &B,
    id: ConnectionId,
    limits: Limits,
) -> Result<(), ConnectionError> {
    let (hoard, allowance) = (Hoard::new(limits.hoard), Rc::new(limits.lookahead.into()));
    let caller = Caller { id, line: None, elders: Vec::new(), hoard, allowance };
    let handshake = Handshake::begin(&mut reader, &mut writer, limits.handshake_timeout).await?;
    let ending =
        handshake.negotiate(&mut reader, &mut writer, backend, Security::Unavailable).await?;
    let Ending::Transmit(session) = ending else { return Ok(()) };
    transmission::run(reader, writer, backend, session, caller, limits).await
}
