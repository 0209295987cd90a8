//! The end of a connection that is asked for it.

use std::collections::HashMap;
use std::time::Duration;

use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use twinsite_handshakes::{Handshakes, Slot};
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::wire::message::Lane;

use super::{
    CONFIRMATION, Endpoint, HANDSHAKE_PATIENCE, LastFailure, Opened, Proven, Socket, read_hello,
    send,
};
use crate::Error;
use crate::wire::{ConnectionId, Hello};

/// Longer than the dialler's patience, so that the dialler is the one to give up.
const PATIENCE: Duration = HANDSHAKE_PATIENCE.saturating_add(Duration::from_secs(1));

/// Of the confirmed lanes that wait for their connection's other lane.
const SINGLE_LANES_MAX: usize = 2048;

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
                    handshakes.spawn(timeout(PATIENCE, async move {
                        slot.run(answer(endpoint, stream, &slot)).await?
                    }));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept");
                    sleep(ACCEPT_PAUSE).await;
                }
            },
            Some(Ok(outcome)) = handshakes.join_next() => {
                match outcome.unwrap_or(Err(Error::TimedOut)).map(|half| pairing.add(half)) {
                    Ok(Some(opened)) => drop(endpoint.opened.send(opened).await),
                    Ok(None) => {}
                    Err(error) if error.is_routine() || !last_failure.is_news(&error) => {}
                    Err(error) => tracing::warn!(%error, "refused a connection"),
                }
            }
            () = pairing.expire() => {}
        }
    }
}

/// One confirmed lane.
struct Half {
    proven: Proven,
    hello: Hello,
    answered: Instant,
    socket: Socket,
}

async fn answer(endpoint: Endpoint, stream: TcpStream, slot: &Slot) -> Result<Half, Error> {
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
        CONFIRMATION => Ok(Half { proven, hello, answered, socket }),
        _ => Err(Error::Handshake),
    }
}

fn check(hello: &Hello, proven: Peer, me: Peer) -> Result<(), Error> {
    match (proven, me) {
        _ if hello.from != proven => Err(Error::Impostor { proven, claimed: hello.from }),
        _ if hello.to != me => Err(Error::Misdirected { expected: hello.to, found: me }),
        (Peer::Node(_), _) | (Peer::Gateway(_), Peer::Node(_)) => Ok(()),
        _ => Err(Error::Unwelcome(proven)),
    }
}

/// Joins lanes into connections, and drops those that were overtaken by newer ones.
///
/// A dialler confirms an attempt, if ever, before it starts the next. So confirmed attempts were
/// answered in the order they were made, even if their confirmations arrive in another.
#[derive(Default)]
struct Pairing {
    single: HashMap<(Peer, ConnectionId), Half>,
    newest_answered: HashMap<Peer, Instant>,
}

impl Pairing {
    fn add(&mut self, half: Half) -> Option<Opened> {
        let Hello { from: peer, connection, compress, .. } = half.hello;
        let Some(other) = self.single.remove(&(peer, connection)) else {
            if self.single.len() == SINGLE_LANES_MAX {
                self.drop_oldest();
            }
            self.single.insert((peer, connection), half);
            return None;
        };
        let (heartbeat, data) = match (half.hello.lane, other.hello.lane) {
            (Lane::Heartbeat, Lane::Data) => (half, other),
            (Lane::Data, Lane::Heartbeat) => (other, half),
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

    /// Waits until some lanes have been single for too long, and drops them.
    async fn expire(&mut self) {
        let Some(oldest) = self.single.values().map(|half| half.answered).min() else {
            return std::future::pending().await;
        };
        sleep_until(oldest + PATIENCE).await;
        self.drop_oldest();
    }

    fn drop_oldest(&mut self) {
        let oldest = self.single.values().map(|half| half.answered).min();
        self.single.retain(|_, half| Some(half.answered) > oldest);
    }
}
