//! Runs the TLS handshake on a TCP stream, and identifies the peer.

use std::sync::LazyLock;

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use twinsite_identity::Identity;
use twinsite_protocol::types::ids::{Peer, Site};

use crate::Error;
use crate::tls::{Configs, Socket};

/// The runtime for TLS handshakes. Signatures are slow and unauthenticated clients can trigger
/// them, so they are kept off the thread that carries writes and heartbeats. The sockets stay
/// registered with that thread's runtime.
static HANDSHAKER: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("handshakes").build();
    runtime.expect("a process that is starting can spawn a thread")
});

/// What the certificate of a peer says. The hellos then add the peer's lane.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AuthenticatedPeer {
    pub(crate) peer: Peer,
    pub(crate) site: Option<Site>,
}

pub(super) async fn connect(
    tls: &Configs,
    stream: TcpStream,
) -> Result<(Socket, AuthenticatedPeer), Error> {
    super::tcp::tune(&stream)?;
    shake_hands(tls.clone().connect(stream)).await
}

pub(super) async fn accept(
    tls: &Configs,
    stream: TcpStream,
) -> Result<(Socket, AuthenticatedPeer), Error> {
    super::tcp::tune(&stream)?;
    shake_hands(tls.clone().accept(stream)).await
}

async fn shake_hands(
    handshake: impl Future<Output = Result<(Socket, Identity), Error>> + Send + 'static,
) -> Result<(Socket, AuthenticatedPeer), Error> {
    // Dropping the set ends the handshake.
    let mut task = JoinSet::new();
    task.spawn_on(handshake, HANDSHAKER.handle());
    let (socket, identity) = task.join_all().await.remove(0)?;
    let role = identity.role();
    let peer = role.peer().ok_or(Error::NotAPeer(identity))?;
    Ok((socket, AuthenticatedPeer { peer, site: role.site() }))
}
