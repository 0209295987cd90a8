//! Serves HTTP to callers that show a certificate of this cluster, and bounds what each can hold.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::extract::ConnectInfo;
use axum::http::Request;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tower_service::Service;
use twinsite_handshakes::{Handshakes, Slot};
use twinsite_identity::{Anonymous, Credential, Identity, Role};

use super::{Caller, HEAD_LEN_MAX};
use crate::caller::Socket;

/// The limit on a TLS handshake. It is longer than any client waits, so that a busy manager does
/// not abort a handshake that would still be used.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);

/// The most connections of one identity, other than an admin's. A further one closes the oldest.
const CONNECTIONS_MAX: usize = 128;

/// The bodies of one identity that are read at a time: a node's report and its upload.
const BODIES_MAX: usize = 2;

/// How often a connection's certificate is checked against the authorities that are trusted now.
const TRUST_CHECK_PERIOD: Duration = Duration::from_secs(1);

/// A token is checked only in the handshake, so its connection must not outlast it by long.
const JOINER_TIME_MAX: Duration = Duration::from_secs(60);

struct Server {
    credential: Credential,
    acceptor: TlsAcceptor,
    routes: Router,
    /// There is one for each certificate's name and role, so the authority bounds their number.
    allowances: Mutex<HashMap<String, Allowance>>,
}

/// What all the connections of one identity share.
struct Allowance {
    connections: Handshakes,
    bodies: Arc<Semaphore>,
}

pub(crate) async fn serve_tls(
    mut listener: TcpListener,
    credential: Credential,
    routes: Router,
) -> Infallible {
    let (acceptor, slots) = (credential.server(Anonymous::Refused).into(), Handshakes::default());
    let server = Arc::new(Server { credential, acceptor, routes, allowances: Mutex::default() });
    loop {
        let (stream, from) = Listener::accept(&mut listener).await;
        let (slot, server) = (slots.admit(Some(from.ip())), server.clone());
        tokio::spawn(async move {
            if let Err(error) = server.answer(stream, from, slot).await {
                tracing::debug!(%error, "closed a connection");
            }
        });
    }
}

impl Server {
    async fn answer(&self, stream: TcpStream, from: SocketAddr, slot: Slot) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let handshake = slot.run(async {
            slot.wait_until_started(&stream).await?;
            self.acceptor.accept(stream).await
        });
        let stream = timeout(HANDSHAKE_TIMEOUT, handshake).await?.map_err(io::Error::other)??;
        drop(slot);
        let mut certificate = self.credential.peer_certificate(stream.get_ref().1);
        let identity = Identity::of_peer(stream.get_ref().1).map_err(io::Error::other)?;
        let closes_at = (identity.role() == Role::Joiner).then(|| Instant::now() + JOINER_TIME_MAX);
        let may_change = matches!(identity.role(), Role::Admin | Role::Operator);
        let socket = may_change.then(|| Socket::of(stream.get_ref().0)).transpose()?;
        let shown = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let (caller, slot) = self.admit(identity, shown.expect("it has an identity"));
        let service = service_fn(|mut request: Request<_>| {
            request.extensions_mut().insert(ConnectInfo(caller.clone()));
            request.extensions_mut().insert(from);
            if let Some(socket) = &socket {
                request.extensions_mut().insert(socket.line());
            }
            self.routes.clone().call(request)
        });
        let mut http = http1::Builder::new();
        let exchanges =
            http.max_buf_size(HEAD_LEN_MAX).serve_connection(TokioIo::new(stream), service);
        let distrusted = async {
            loop {
                sleep(TRUST_CHECK_PERIOD).await;
                if closes_at.is_some_and(|at| at < Instant::now()) {
                    return io::Error::other("a token's connection has lasted too long");
                }
                if !certificate.is_trusted() {
                    return io::Error::other(
                        "its certificate is revoked, or from an old authority",
                    );
                }
            }
        };
        tokio::select! {
            outcome = slot.run(exchanges) => outcome.map_err(io::Error::other)?.map_err(io::Error::other),
            error = distrusted => Err(error),
        }
    }

    fn admit(&self, identity: Identity, certificate: &[u8]) -> (Caller, Slot) {
        let mut allowances = self.allowances.lock().expect("nothing panics while it holds them");
        let allowance = allowances.entry(identity.to_string()).or_insert_with(|| Allowance {
            connections: Handshakes::with_capacity(CONNECTIONS_MAX),
            bodies: Semaphore::new(BODIES_MAX).into(),
        });
        let slot = allowance.connections.admit(None);
        if identity.role() == Role::Admin {
            slot.release();
        }
        (
            Caller { identity, certificate: certificate.into(), bodies: allowance.bodies.clone() },
            slot,
        )
    }
}
