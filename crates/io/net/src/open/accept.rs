//! The accepting side of the connection handshake.

use std::collections::HashMap;
use std::time::Duration;

use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use twinsite_handshakes::{Handshakes, Slot};
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::wire::message::Channel;

use super::{
    AuthenticatedPeer, CONFIRMATION, Endpoint, HANDSHAKE_TIMEOUT, LastFailure, Opened, Socket,
    read_hello, send,
};
use crate::Error;
use crate::wire::{ConnectionId, Hello};

/// Longer than the dialler's timeout, so that the dialler gives up first.
const ACCEPT_TIMEOUT: Duration = HANDSHAKE_TIMEOUT.saturating_add(Duration::from_secs(1));

/// The most confirmed channels that may wait for their connection's other channel.
const UNPAIRED_CHANNELS_MAX: usize = 2048;

/// How long to stop accepting when the process is out of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub(crate) async fn accept_forever(endpoint: Endpoint, listener: TcpListener) {
    let (slots, mut handshakes) = (Handshakes::default(), JoinSet::new());
    let mut pairing = Pairing::default();
    let mut last_failure = LastFailure::default();
    loop {
        tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok((stream, from)) => {
                    let (endpoint, slot) = (endpoint.clone(), slots.admit(Some(from.ip())));
                    handshakes.spawn(timeout(ACCEPT_TIMEOUT, async move {
                        slot.run(answer(endpoint, stream, &slot)).await?
                    }));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept");
                    sleep(ACCEPT_PAUSE).await;
                }
            },
            Some(Ok(outcome)) = handshakes.join_next() => {
                match outcome.unwrap_or(Err(Error::TimedOut)).map(|confirmed| pairing.add(confirmed)) {
                    Ok(Some(opened)) => drop(endpoint.opened.send(opened).await),
                    Ok(None) => {}
                    Err(error) if error.is_routine() || !last_failure.is_new(&error) => {}
                    Err(error) => tracing::warn!(%error, "refused a connection"),
                }
            }
            () = pairing.expire() => {}
        }
    }
}

/// A channel whose handshake is complete, but which is not yet part of a connection.
struct ConfirmedChannel {
    proven: AuthenticatedPeer,
    hello: Hello,
    answered: Instant,
    socket: Socket,
}

async fn answer(
    endpoint: Endpoint,
    stream: TcpStream,
    slot: &Slot,
) -> Result<ConfirmedChannel, Error> {
    slot.wait_until_started(&stream).await?;
    let (mut socket, proven) = endpoint.tls.accept(stream).await?;
    if endpoint.revocations.contains(proven.peer) {
        return Err(Error::Revoked(proven.peer));
    }
    let hello = read_hello(&mut socket).await?;
    check(&hello, proven.peer, endpoint.me)?;
    endpoint.mutes.lifted(hello.from).await;
    let answered = Instant::now();
    send(&mut socket, &hello.answer(endpoint.me).encode()).await?;
    match socket.read_u8().await? {
        CONFIRMATION => Ok(ConfirmedChannel { proven, hello, answered, socket }),
        _ => Err(Error::Handshake),
    }
}

fn check(hello: &Hello, proven: Peer, me: Peer) -> Result<(), Error> {
    match (proven, me) {
        _ if hello.from != proven => Err(Error::WrongIdentity { proven, claimed: hello.from }),
        _ if hello.to != me => Err(Error::Misdirected { expected: hello.to, found: me }),
        (Peer::Node(_), _) | (Peer::Gateway(_), Peer::Node(_)) => Ok(()),
        _ => Err(Error::NotAllowed(proven)),
    }
}

/// Joins channels into connections, and drops those that were overtaken by newer ones.
///
/// A dialler confirms an attempt, if ever, before it starts the next. So confirmed attempts were
/// answered in the order they were made, even if their confirmations arrive in another.
#[derive(Default)]
struct Pairing {
    unpaired: HashMap<(Peer, ConnectionId), ConfirmedChannel>,
    newest_answered: HashMap<Peer, Instant>,
}

impl Pairing {
    fn add(&mut self, confirmed: ConfirmedChannel) -> Option<Opened> {
        let Hello { from: peer, connection, compress, .. } = confirmed.hello;
        let Some(other) = self.unpaired.remove(&(peer, connection)) else {
            if self.unpaired.len() == UNPAIRED_CHANNELS_MAX {
                self.drop_oldest();
            }
            self.unpaired.insert((peer, connection), confirmed);
            return None;
        };
        let (heartbeat, data) = match (confirmed.hello.channel, other.hello.channel) {
            (Channel::Heartbeat, Channel::Data) => (confirmed, other),
            (Channel::Data, Channel::Heartbeat) => (other, confirmed),
            _ => return None,
        };
        let newest = self.newest_answered.entry(peer).or_insert(heartbeat.answered);
        if heartbeat.answered < *newest {
            return None;
        }
        *newest = heartbeat.answered;
        let (proven, heartbeat, data) = (data.proven, heartbeat.socket, data.socket);
        Some(Opened { proven, heartbeat, data, compress, in_use: None })
    }

    /// Waits until the oldest unpaired channel times out, and drops it.
    async fn expire(&mut self) {
        let Some(oldest) = self.unpaired.values().map(|confirmed| confirmed.answered).min() else {
            return std::future::pending().await;
        };
        sleep_until(oldest + ACCEPT_TIMEOUT).await;
        self.drop_oldest();
    }

    fn drop_oldest(&mut self) {
        let oldest = self.unpaired.values().map(|confirmed| confirmed.answered).min();
        self.unpaired.retain(|_, confirmed| Some(confirmed.answered) > oldest);
    }
}
