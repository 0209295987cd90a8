//! The accepting side of the connection handshake.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use twinsite_handshakes::{Handshakes, Slot};
use twinsite_protocol::types::ids::{Lane, Peer};
use twinsite_protocol::types::version::Version;
use twinsite_protocol::wire::message::Channel;
use twinsite_protocol::witness::WitnessLanes;
use twinsite_settings::LANES_MAX;

use super::rehearse::{self, REHEARSAL};
use super::{
    AuthenticatedPeer, CONFIRMATION, Endpoint, HANDSHAKE_TIMEOUT, LastFailure, Opened, Socket,
    read_hello, tls,
};
use crate::Error;
use crate::wire::{ConnectionId, Hello, HelloError};

/// Longer than the dialler's timeout, so that the dialler gives up first.
const ACCEPT_TIMEOUT: Duration = HANDSHAKE_TIMEOUT.saturating_add(Duration::from_secs(1));

/// The most confirmed channels that may wait for their connection's other channel.
const UNPAIRED_CHANNELS_MAX: usize = 2048;

/// How long to stop accepting when the process is out of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub(crate) async fn accept_forever(lanes: Arc<[Endpoint]>, listener: TcpListener) {
    let (slots, mut handshakes) = (Handshakes::default(), JoinSet::new());
    let mut pairing = Pairing::default();
    let mut last_failure = LastFailure::default();
    loop {
        tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok((stream, from)) => {
                    let (lanes, slot) = (lanes.clone(), slots.admit(Some(from.ip())));
                    handshakes.spawn(timeout(ACCEPT_TIMEOUT, async move {
                        slot.run(answer(&lanes, stream, &slot)).await?
                    }));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept");
                    sleep(ACCEPT_PAUSE).await;
                }
            },
            Some(Ok(outcome)) = handshakes.join_next() => {
                match outcome.unwrap_or(Err(Error::TimedOut)).map(|confirmed| pairing.add(confirmed?)) {
                    Ok(Some((lane, opened))) => drop(lanes[lane].opened.send(opened).await),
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
    /// The lane of this process that it is for.
    lane: usize,
    proven: AuthenticatedPeer,
    hello: Hello,
    version: Version,
    answered: Instant,
    socket: Socket,
}

/// Returns nothing for a rehearsal.
async fn answer(
    lanes: &[Endpoint],
    stream: TcpStream,
    slot: &Slot,
) -> Result<Option<ConfirmedChannel>, Error> {
    let endpoint = &lanes[0];
    slot.wait_until_started(&stream).await?;
    let (mut socket, proven) = tls::accept(&endpoint.tls, stream).await?;
    if endpoint.revocations.contains(proven.peer) {
        return Err(Error::Revoked(proven.peer));
    }
    let (hello, versions) = (read_hello(&mut socket).await?, endpoint.in_force.versions());
    check(&hello, proven.peer, endpoint.me)?;
    let lane = lane_for(&hello, lanes).filter(|it| lanes[*it].runs.load(Relaxed));
    let lane = lane.ok_or(Error::NoSuchLane(hello.to))?;
    let proven = AuthenticatedPeer { peer: hello.from, ..proven };
    endpoint.mutes.lifted(hello.from).await;
    let answered = Instant::now();
    socket.send(&hello.answer(versions).encode()).await?;
    let version = versions.agree(hello.versions).map_err(HelloError::from)?;
    match socket.receive().await? {
        [CONFIRMATION] => {
            Ok(Some(ConfirmedChannel { lane, proven, hello, version, answered, socket }))
        }
        [REHEARSAL] => rehearse::answer(socket).await.map(|()| None),
        _ => Err(Error::Handshake),
    }
}

/// A dialler knows the lanes of a node, but not those of a witness.
fn lane_for(hello: &Hello, lanes: &[Endpoint]) -> Option<usize> {
    if let Peer::Witness(_) = hello.to {
        let count = u8::try_from(lanes.len()).ok()?.try_into().ok()?;
        return Some(WitnessLanes(count).of_peer(hello.from).0.into());
    }
    lanes.iter().position(|it| it.me == hello.to)
}

fn check(hello: &Hello, proven: Peer, me: Peer) -> Result<(), Error> {
    // Each lane has its own quotas at a witness or a node, so a certificate gets only so many.
    let is_proven = (0..LANES_MAX).any(|lane| hello.from == proven.with_lane(Lane(lane)));
    match (proven, me) {
        _ if !is_proven => Err(Error::WrongIdentity { proven, claimed: hello.from }),
        _ if hello.to.process() != me => Err(Error::Misdirected { expected: hello.to, found: me }),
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
    unpaired: HashMap<(usize, Peer, ConnectionId), ConfirmedChannel>,
    newest_answered: HashMap<(usize, Peer), Instant>,
}

impl Pairing {
    fn add(&mut self, confirmed: ConfirmedChannel) -> Option<(usize, Opened)> {
        let lane = confirmed.lane;
        let Hello { from: peer, connection, compress, .. } = confirmed.hello;
        let Some(other) = self.unpaired.remove(&(lane, peer, connection)) else {
            if self.unpaired.len() == UNPAIRED_CHANNELS_MAX {
                self.drop_oldest();
            }
            self.unpaired.insert((lane, peer, connection), confirmed);
            return None;
        };
        let (heartbeat, data) = match (confirmed.hello.channel, other.hello.channel) {
            (Channel::Heartbeat, Channel::Data) => (confirmed, other),
            (Channel::Data, Channel::Heartbeat) => (other, confirmed),
            _ => return None,
        };
        let newest = self.newest_answered.entry((lane, peer)).or_insert(heartbeat.answered);
        if heartbeat.answered < *newest {
            return None;
        }
        *newest = heartbeat.answered;
        let version = heartbeat.version.min(data.version);
        let (proven, heartbeat, data) = (data.proven, heartbeat.socket, data.socket);
        Some((lane, Opened { proven, heartbeat, data, version, compress, in_use: None }))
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
