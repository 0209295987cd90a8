//! Opens connections.
//!
//! Each of the two channels begins with mutual TLS. The dialler then sends a hello, which must agree
//! with its certificate, and the acceptor answers with its own. Once it has both answers, the
//! dialler sends a confirmation on both channels. An attempt that the dialler gave up is never
//! confirmed, so however late its hellos arrive, it cannot replace a newer connection.
//!
//! Each hello has a range of versions. If the two share none, the acceptor still answers, so that both
//! ends can say why they close the connection.

mod accept;
mod dial;
mod rehearse;
mod tcp;
mod tls;
mod turns;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

pub(crate) use accept::accept_forever;
pub(crate) use dial::dial_forever;
pub(crate) use rehearse::rehearse_forever;
pub(crate) use tcp::segments;
pub(crate) use tls::AuthenticatedPeer;
use tokio::sync::{mpsc, oneshot};
pub(crate) use turns::Turns;
use twinsite_formats::InForce;
use twinsite_names::Names;
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::version::Version;

use crate::cuts::Mutes;
use crate::paths::Paths;
use crate::tls::{Configs, Socket};
use crate::wire::Hello;
use crate::{Error, Revocations};

/// The timeout for a whole attempt. It is long because a process that is short of CPU would
/// otherwise abandon every handshake halfway, and never complete one.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);

const CONFIRMATION: u8 = b'!';

/// What the tasks that open connections know of their network.
#[derive(Clone)]
pub(crate) struct Endpoint {
    pub(crate) me: Peer,
    pub(crate) tls: Configs,
    pub(crate) mutes: Mutes,
    pub(crate) revocations: Revocations,
    pub(crate) in_force: InForce,
    pub(crate) names: Names,
    pub(crate) paths: Paths,
    pub(crate) turns: Turns,
    pub(crate) opened: mpsc::Sender<Opened>,
    /// Whether the lane has started.
    pub(crate) runs: Arc<AtomicBool>,
}

/// A connection whose handshake is complete.
pub(crate) struct Opened {
    pub(crate) proven: AuthenticatedPeer,
    pub(crate) heartbeat: Socket,
    pub(crate) data: Socket,
    /// The newest version that both ends know.
    pub(crate) version: Version,
    /// Whether the dialler's hello asked for compression.
    pub(crate) compress: bool,
    /// Dropped with the connection, which tells its dialler to dial again.
    pub(crate) in_use: Option<oneshot::Sender<()>>,
}

impl Opened {
    /// Has the current runtime watch the sockets, in place of the one that accepted them.
    pub(crate) fn move_here(&mut self) -> io::Result<()> {
        self.heartbeat.move_here()?;
        self.data.move_here()
    }
}

async fn read_hello(socket: &mut Socket) -> Result<Hello, Error> {
    Ok(Hello::decode(&socket.receive().await?)?)
}

/// Keeps a failure that recurs with every attempt from flooding the log.
#[derive(Default)]
struct LastFailure(String);

impl LastFailure {
    fn is_new(&mut self, error: &Error) -> bool {
        std::mem::replace(&mut self.0, error.to_string()) != self.0
    }
}
