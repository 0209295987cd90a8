//! Runs the TLS handshake on a TCP stream, and identifies the peer.

use std::io;
use std::sync::LazyLock;

use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use twinsite_identity::{Anonymous, Credential, Identity, Role, server_name};
use twinsite_protocol::types::ids::{Peer, Site};

use crate::Error;

/// A channel's TLS stream. Encryption and decryption run on the thread that polls it.
pub(crate) type Socket = TlsStream<BufReader<TcpStream>>;

/// The size of the read buffer in bytes. Without it, rustls reads only 4 KiB per system call.
const READ_AHEAD: usize = 64 << 10;

/// A witness uses a smaller buffer, because it receives no data and has two sockets for every node.
const WITNESS_READ_AHEAD: usize = 8 << 10;

/// The most encrypted bytes that wait for the socket, and so the most that one system call writes.
const WRITE_BATCH: usize = 256 << 10;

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

#[derive(Clone)]
pub(crate) struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    read_ahead: usize,
    pub(crate) credential: Credential,
}

impl Tls {
    pub(crate) fn new(credential: &Credential) -> Tls {
        let acceptor = credential.server(Anonymous::Refused).into();
        let read_ahead = match credential.identity().role() {
            Role::Witness(_) => WITNESS_READ_AHEAD,
            _ => READ_AHEAD,
        };
        Tls {
            connector: credential.client().into(),
            acceptor,
            read_ahead,
            credential: credential.clone(),
        }
    }

    pub(super) async fn connect(
        &self,
        stream: TcpStream,
    ) -> Result<(Socket, AuthenticatedPeer), Error> {
        shake_hands(self.connector.connect(server_name(), self.prepare(stream)?)).await
    }

    pub(super) async fn accept(
        &self,
        stream: TcpStream,
    ) -> Result<(Socket, AuthenticatedPeer), Error> {
        shake_hands(self.acceptor.accept(self.prepare(stream)?)).await
    }

    fn prepare(&self, stream: TcpStream) -> io::Result<BufReader<TcpStream>> {
        super::tcp::tune(&stream)?;
        Ok(BufReader::with_capacity(self.read_ahead, stream))
    }
}

async fn shake_hands<S: Into<Socket> + Send + 'static>(
    handshake: impl Future<Output = io::Result<S>> + Send + 'static,
) -> Result<(Socket, AuthenticatedPeer), Error> {
    // Dropping the set ends the handshake.
    let mut task = JoinSet::new();
    task.spawn_on(handshake, HANDSHAKER.handle());
    let mut socket: Socket = task.join_all().await.remove(0)?.into();
    match &mut socket {
        TlsStream::Client(client) => client.get_mut().1.set_buffer_limit(Some(WRITE_BATCH)),
        TlsStream::Server(server) => server.get_mut().1.set_buffer_limit(Some(WRITE_BATCH)),
    }
    let identity = Identity::of_peer(socket.get_ref().1)?;
    let role = identity.role();
    let peer = role.peer().ok_or(Error::NotAPeer(identity))?;
    Ok((socket, AuthenticatedPeer { peer, site: role.site() }))
}
