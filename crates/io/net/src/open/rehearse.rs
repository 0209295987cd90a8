//! Rehearses on each dialled path what a failover needs: a new connection, and a large message each way.
//!
//! Heartbeats are small, so they pass where full-sized packets are dropped. A rehearsal has a stream of
//! its own, because a message that is dropped would hold up all those behind it. It begins as a data
//! channel does, and sends [`REHEARSAL`] in place of the confirmation.

use std::net::SocketAddr;
use std::time::Duration;

use rand::RngCore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::version::Version;
use twinsite_protocol::wire::message::Channel;

use super::dial::greet;
use super::{Endpoint, Socket};
use crate::Error;
use crate::paths::Outcome;
use crate::wire::{ConnectionId, Hello};

pub(super) const REHEARSAL: u8 = b'?';

/// More than the largest packet.
const LEN: usize = 16 << 10;

const TIMEOUT: Duration = Duration::from_secs(4);

/// Each round tries the witnesses and some of the nodes. A round comes this often in a small fleet.
const PERIOD_MIN: Duration = Duration::from_secs(10);

/// In a large one, a witness is called about this often by all the nodes together.
const PERIOD_PER_PEER: Duration = Duration::from_millis(30);

/// A round tries so many nodes, divided by the size of the fleet, but at least one and at most [`NODES_MAX`].
const NODES_IN_FLEET: usize = 256;
const NODES_MAX: usize = 8;

/// One fault can stop many paths, so while any is in doubt the rounds are full and come this soon.
const PAUSE_IN_DOUBT: Duration = Duration::from_secs(1);

/// `fleet` is the number of processes whose addresses the settings have.
pub(crate) async fn rehearse_forever(endpoint: Endpoint, fleet: usize) {
    let period = PERIOD_MIN.max(PERIOD_PER_PEER * fleet as u32);
    // Processes that start together must not call together.
    sleep(period.mul_f64(rand::random())).await;
    loop {
        let usual = (NODES_IN_FLEET / fleet.max(1)).clamp(1, NODES_MAX);
        let nodes = if endpoint.paths.is_in_doubt() { NODES_MAX } else { usual };
        let mut round = JoinSet::new();
        if endpoint.in_force.get() >= Version::TAGGED {
            for (peer, address, openings) in endpoint.paths.take_turn(nodes) {
                let endpoint = endpoint.clone();
                round.spawn(async move {
                    let outcome = rehearse(&endpoint, peer, &address).await;
                    endpoint.paths.note_rehearsal(peer, openings, outcome);
                });
            }
        }
        round.join_all().await;
        sleep(if endpoint.paths.is_in_doubt() { PAUSE_IN_DOUBT } else { period }).await;
    }
}

async fn rehearse(endpoint: &Endpoint, to: Peer, address: &[SocketAddr]) -> Outcome {
    if endpoint.mutes.has(to) || endpoint.revocations.contains(to) {
        return Outcome::Unknown;
    }
    let (deadline, versions) = (Instant::now() + TIMEOUT, endpoint.in_force.versions());
    let (from, connection) = (endpoint.me, ConnectionId(rand::random()));
    let hello = Hello { versions, from, to, channel: Channel::Data, connection, compress: false };
    let mut socket = match timeout_at(deadline, greet(endpoint, address, hello, false)).await {
        Ok(Ok((socket, ..))) => socket,
        Ok(Err(Error::TimedOut)) | Err(_) => return Outcome::Unanswered,
        Ok(Err(_)) => return Outcome::Unknown,
    };
    let exchange = async {
        let mut message = vec![REHEARSAL; 1 + LEN];
        rand::rng().fill_bytes(&mut message[1..]);
        socket.send(&message).await?;
        socket.receive::<LEN>().await
    };
    match timeout_at(deadline, exchange).await {
        Ok(Ok(_)) => Outcome::Passed,
        Ok(Err(_)) => Outcome::Unknown,
        Err(_) => Outcome::Dropped,
    }
}

/// The acceptor's part, once it has read [`REHEARSAL`].
pub(super) async fn answer(mut socket: Socket) -> Result<(), Error> {
    let message = socket.receive::<LEN>().await?;
    socket.send(&message).await
}
