//! Authenticates callers by certificate or by token, and checks what each may do.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::connect_info::Connected;
use axum::extract::{ConnectInfo, FromRequestParts, Request, State};
use axum::http::Method;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use axum::serve::{IncomingStream, Listener};
use subtle::ConstantTimeEq;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use twinsite_handshakes::{Handshakes, Slot};
use twinsite_identity::{Anonymous, Credential, Identity, Role};
use twinsite_protocol::types::ids::{NodeId, Peer};

use crate::error::Error;
use crate::manager::Manager;

/// The limit on a TLS handshake. It is longer than any client waits, so that a busy manager does
/// not abort a handshake that would still be used.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);

/// The operator's name in the history for a request that used a token. No certificate can have this
/// name.
const TOKEN_HOLDER: &str = "(token)";

/// The identity in the client certificate of a connection.
#[derive(Clone, Debug)]
pub(crate) struct Caller(pub(super) Identity);

impl Caller {
    pub(super) fn must_be(&self, peer: Peer) -> Result<(), Error> {
        self.require(self.0.role().peer() == Some(peer), "report as another")
    }

    pub(super) fn must_be_a_node(&self) -> Result<NodeId, Error> {
        match self.role() {
            Role::Node(_, id) => Ok(id),
            _ => Err(Error::Forbidden { caller: self.0.clone(), act: "speak for a node" }),
        }
    }

    fn require(&self, allowed: bool, act: &'static str) -> Result<(), Error> {
        if allowed { Ok(()) } else { Err(Error::Forbidden { caller: self.0.clone(), act }) }
    }

    fn role(&self) -> Role {
        self.0.role()
    }
}

pub(super) async fn operators_only(
    ConnectInfo(caller): ConnectInfo<Caller>,
    request: Request,
) -> Result<Request, Error> {
    let is_admin = caller.role() == Role::Admin;
    caller.require(is_admin || caller.role() == Role::Viewer, "administer the cluster")?;
    Operator { name: caller.0.name().into(), is_admin }.admit(request)
}

/// Admits only nodes, gateways and witnesses. It runs before the request's body is read.
pub(super) async fn peers_only(
    ConnectInfo(caller): ConnectInfo<Caller>,
    request: Request,
) -> Result<Request, Error> {
    caller.require(caller.role().peer().is_some(), "report as another").map(|()| request)
}

/// The bearer tokens that the plain listener accepts in place of certificates.
#[derive(Clone)]
pub(crate) struct Tokens {
    pub admin: Arc<str>,
    pub viewer: Option<Arc<str>>,
}

pub(super) async fn token_holders_only(
    State(tokens): State<Tokens>,
    request: Request,
) -> Result<Request, Error> {
    let header = request.headers().get(AUTHORIZATION);
    let shown = header.and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    let shows = |token: &str| shown.is_some_and(|shown| shown.ct_eq(token.as_bytes()).into());
    let is_admin = shows(&tokens.admin);
    if !is_admin && !tokens.viewer.as_deref().is_some_and(shows) {
        return Err(Error::NoToken);
    }
    if let Some(slot) = request.extensions().get::<Arc<Slot>>() {
        slot.release();
    }
    Operator { name: TOKEN_HOLDER.into(), is_admin }.admit(request)
}

/// A listener that yields only connections whose client has shown a certificate of this cluster.
pub(crate) struct TlsListener {
    listener: TcpListener,
    acceptor: TlsAcceptor,
    slots: Handshakes,
    handshakes: JoinSet<io::Result<(TlsStream<TcpStream>, SocketAddr)>>,
}

impl TlsListener {
    pub(crate) fn new(listener: TcpListener, credential: &Credential) -> TlsListener {
        let acceptor = credential.server(Anonymous::Refused).into();
        TlsListener { listener, acceptor, slots: Handshakes::default(), handshakes: JoinSet::new() }
    }
}

async fn accept_tls(
    acceptor: TlsAcceptor,
    stream: TcpStream,
    from: SocketAddr,
    slot: Slot,
) -> io::Result<(TlsStream<TcpStream>, SocketAddr)> {
    stream.set_nodelay(true)?;
    let handshake = slot.run(async {
        slot.wait_until_started(&stream).await?;
        acceptor.accept(stream).await
    });
    let stream =
        tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?.map_err(io::Error::other)??;
    Identity::of_peer(stream.get_ref().1).map_err(io::Error::other)?;
    Ok((stream, from))
}

impl Listener for TlsListener {
    type Io = TlsStream<TcpStream>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        loop {
            tokio::select! {
                (stream, from) = Listener::accept(&mut self.listener) => {
                    let slot = self.slots.admit(Some(from.ip()));
                    self.handshakes.spawn(accept_tls(self.acceptor.clone(), stream, from, slot));
                }
                Some(Ok(outcome)) = self.handshakes.join_next() => match outcome {
                    Ok(accepted) => return accepted,
                    Err(error) => tracing::debug!(%error, "refused a connection"),
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}

impl Connected<IncomingStream<'_, TlsListener>> for Caller {
    fn connect_info(stream: IncomingStream<'_, TlsListener>) -> Caller {
        Caller(Identity::of_peer(stream.io().get_ref().1).expect("the handshake found one"))
    }
}

/// An authenticated operator: an admin, or a viewer who has read-only access.
#[derive(Clone)]
pub(super) struct Operator {
    pub name: Arc<str>,
    pub is_admin: bool,
}

impl Operator {
    pub(super) fn admit(self, mut request: Request) -> Result<Request, Error> {
        if !self.is_admin && !is_open_to_viewers(request.method(), request.uri().path()) {
            return Err(Error::AdminRequired);
        }
        request.extensions_mut().insert(self);
        Ok(request)
    }
}

/// Viewers may use every `GET`, so a route that changes anything or returns a volume's data must
/// use another method. The catalog's backup is excluded because it holds the groups' keys.
pub(super) fn is_open_to_viewers(method: &Method, path: &str) -> bool {
    (method == Method::GET && path != "/v1/catalog") || path == "/v1/wait/in-sync"
}

/// Extracts a handle on the manager whose actions are attributed to the operator who made the
/// request.
pub(super) struct Acting(pub Manager);

impl FromRequestParts<Manager> for Acting {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, manager: &Manager) -> Result<Acting, Error> {
        let operator = parts.extensions.remove::<Operator>().ok_or(Error::NoToken)?;
        Ok(Acting(manager.acting_for(operator.name)))
    }
}
