//! Opens connections.
//!
//! Each of two streams begins with mutual TLS. Then the dialler sends a hello, which must agree
//! with its certificate,
//! and the acceptor answers with its own. When
//! it has both answers, the dialler confirms on both. An attempt that the dialler gave up is
//! never confirmed, so however late its hellos arrive, it replaces nothing.

mod accept;
mod dial;
mod tls;

use std::time::Duration;

pub(crate) use accept::accept_forever;
pub(crate) use dial::dial_forever;
pub(crate) use tls::{AuthenticatedPeer, Socket, Tls};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot};
use twinsite_protocol::types::ids::Peer;

use crate::cuts::Mutes;
use crate::wire::Hello;
use crate::{Error, Revocations};

/// For a whole attempt. It is long because a machine that is short of CPU would otherwise spend
/// what it has on handshakes that are given up half done, and so never finish one.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);

const CONFIRMATION: u8 = b'!';

/// What the tasks that open connections know of their network.
#[derive(Clone)]
pub(crate) struct Endpoint {
    pub(crate) me: Peer,
    pub(crate) tls: Tls,
    pub(crate) mutes: Mutes,
    pub(crate) revocations: Revocations,
    pub(crate) opened: mpsc::Sender<Opened>,
}

/// A connection whose handshake is complete.
pub(crate) struct Opened {
    pub(crate) proven: AuthenticatedPeer,
    pub(crate) heartbeat: Socket,
    pub(crate) data: Socket,
    /// As in the dialler's hello.
    pub(crate) compress: bool,
    /// Dropped with the connection, which tells its dialler to dial again.
    pub(crate) in_use: Option<oneshot::Sender<()>>,
}

async fn send(socket: &mut Socket, bytes: &[u8]) -> Result<(), Error> {
    socket.write_all(bytes).await?;
    Ok(socket.flush().await?)
}

async fn read_hello(socket: &mut Socket) -> Result<Hello, Error> {
    let mut bytes = [0; Hello::LEN];
    socket.read_exact(&mut bytes).await?;
    Ok(Hello::decode(&bytes)?)
}

/// Keeps a failure that recurs with every attempt from flooding the log.
#[derive(Default)]
struct LastFailure(String);

impl LastFailure {
    fn is_new(&mut self, error: &Error) -> bool {
        std::mem::replace(&mut self.0, error.to_string()) != self.0
    }
}
