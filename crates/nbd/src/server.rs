//! Accepts connections and takes each through its two phases.

use std::cell::RefCell;
use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::rc::{Rc, Weak};
use std::time::Duration;

use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::line::{Elder, Line};
use crate::transmission::Caller;
use crate::{Backend, ConnectionError, ConnectionId, PAYLOAD_MAX, handshake, transmission};

/// Accepting fails when descriptors run out, and trying again at once would only spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// How long a connection may be silent before its host is probed, and the time between probes.
const KEEPALIVE: Duration = Duration::from_secs(10);

/// A client that reaches a limit is not refused: the server stops reading until there is room.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub connections: usize,
    /// Of one connection. A request counts until its reply has been written to the socket.
    pub requests: usize,
    /// The data that those requests read or write. One request alone may exceed it.
    pub bytes: u64,
    /// For each step of the handshake.
    pub handshake_timeout: Duration,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            connections: 16_384,
            requests: 1024,
            bytes: u64::from(PAYLOAD_MAX),
            handshake_timeout: Duration::from_secs(10),
        }
    }
}

/// Serves until it is dropped, which closes every connection. It must run in a
/// [`tokio::task::LocalSet`].
pub async fn serve<B>(listener: TcpListener, backend: Rc<B>, limits: Limits) -> Infallible
where
    B: Backend + 'static,
{
    let server = Rc::new(Server { backend, limits, lines: RefCell::default() });
    let mut connections = JoinSet::new();
    let mut id = ConnectionId(0);
    loop {
        tokio::select! {
            accepted = listener.accept(), if connections.len() < limits.connections => {
                match accepted {
                    Ok((stream, client)) => {
                        id.0 += 1;
                        connections.spawn_local(server.clone().attend(stream, client, id));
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
    limits: Limits,
    /// The connections that have chosen an export, by its name.
    lines: RefCell<HashMap<String, Vec<Weak<Line>>>>,
}

impl<B: Backend> Server<B> {
    async fn attend(self: Rc<Self>, stream: TcpStream, client: SocketAddr, id: ConnectionId) {
        if let Err(error) = tune(&stream) {
            tracing::debug!(%client, %error, "cannot set socket options");
        }
        match self.converse(stream, id).await {
            Ok(()) | Err(ConnectionError::Gone) => tracing::debug!(%client, "an NBD client left"),
            Err(error) => tracing::warn!(%client, %error, "closed an NBD connection"),
        }
    }

    async fn converse(&self, stream: TcpStream, id: ConnectionId) -> Result<(), ConnectionError> {
        let (mut reader, writer) = stream.into_split();
        let (line, backend, limits) = (Line::new(writer), &*self.backend, self.limits);
        let session =
            handshake::run(&mut reader, &mut &*line, backend, limits.handshake_timeout).await?;
        let Some(session) = session else { return Ok(()) };
        let caller = Caller { id, line: Some(&line), elders: self.enrol(&session.name, &line) };
        transmission::run(reader, &*line, backend, session, caller, limits).await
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

fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    sockopt::set_tcp_keepidle(stream, KEEPALIVE)?;
    sockopt::set_tcp_keepintvl(stream, KEEPALIVE)?;
    Ok(sockopt::set_socket_keepalive(stream, true)?)
}

/// Serves one client over any byte stream, until it says goodbye or the connection fails. Unlike
/// [`serve`], it learns of a hang-up only by reading or writing.
pub async fn serve_connection<B: Backend>(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    backend: &B,
    id: ConnectionId,
    limits: Limits,
) -> Result<(), ConnectionError> {
    let caller = Caller { id, line: None, elders: Vec::new() };
    match handshake::run(&mut reader, &mut writer, backend, limits.handshake_timeout).await? {
        Some(session) => transmission::run(reader, writer, backend, session, caller, limits).await,
        None => Ok(()),
    }
}
