//! Runs the TLS handshake on a TCP stream, and identifies the peer.

use std::io;
use std::sync::LazyLock;

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use twinsite_identity::{Anonymous, Credential, Identity, server_name};
use twinsite_protocol::types::ids::{Peer, Site};

use crate::Error;

/// A lane's TLS stream, until its handshake is complete.
pub(crate) type Socket = TlsStream<TcpStream>;

/// The runtime for TLS handshakes. Signatures are slow and unauthenticated clients can trigger
/// them, so they are kept off the thread that carries writes and heartbeats. The sockets stay
/// registered with that thread's runtime.
static HANDSHAKER: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("handshakes").build();
    runtime.expect("a process that is starting can spawn a thread")
});

/// What the certificate of a peer says.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AuthenticatedPeer {
    pub(crate) peer: Peer,
    pub(crate) site: Option<Site>,
}

#[derive(Clone)]
pub(crate) struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Tls {
    pub(crate) fn new(credential: &Credential) -> Tls {
        let acceptor = credential.server(Anonymous::Refused).into();
        Tls { connector: credential.client().into(), acceptor }
    }

    pub(super) async fn connect(
        &self,
        stream: TcpStream,
    ) -> Result<(Socket, AuthenticatedPeer), Error> {
        stream.set_nodelay(true)?;
        shake_hands(self.connector.connect(server_name(), stream)).await
    }

    pub(super) async fn accept(
        &self,
        stream: TcpStream,
    ) -> Result<(Socket, AuthenticatedPeer), Error> {
        stream.set_nodelay(true)?;
        shake_hands(self.acceptor.accept(stream)).await
    }
}

async fn shake_hands<S: Into<Socket> + Send + 'static>(
    handshake: impl Future<Output = io::Result<S>> + Send + 'static,
) -> Result<(Socket, AuthenticatedPeer), Error> {
    // Dropping the set ends the handshake.
    let mut task = JoinSet::new();
    task.spawn_on(handshake, HANDSHAKER.handle());
    let socket: Socket = task.join_all().await.remove(0)?.into();
    let identity = Identity::of_peer(socket.get_ref().1)?;
    let role = identity.role();
    let peer = role.peer().ok_or(Error::NotAPeer(identity))?;
    Ok((socket, AuthenticatedPeer { peer, site: role.site() }))
}
