//! The dialling side of the connection handshake.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use twinsite_names::Names;
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::version::Version;
use twinsite_protocol::wire::message::Channel;

use super::turns::Turn;
use super::{
    AuthenticatedPeer, CONFIRMATION, Endpoint, HANDSHAKE_TIMEOUT, LastFailure, Opened, Socket,
    read_hello, tls,
};
use crate::Error;
use crate::addresses::{AddressBook, Destination};
use crate::wire::{ConnectionId, Hello, HelloError};

/// The least time from the start of one attempt to the start of the next.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A node whose disk is full or has hung closes each connection as soon as it is open, for as long as that
/// lasts. Once this many in a row have lasted less than [`BRIEF`], the pause is [`REBUFFED_PAUSE`].
const REBUFFS_MAX: u32 = 10;
const BRIEF: Duration = Duration::from_millis(200);
const REBUFFED_PAUSE: Duration = Duration::from_secs(1);

/// The timeout for a TCP connect. A cut link returns no error, so this bounds how soon a healed
/// link is noticed.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// Most outages are brief, so for this long after losing a connection a dialler is **eager**: it
/// repeats its TCP connect every [`RETRY_PAUSE`].
const EAGER_FOR: Duration = Duration::from_secs(3);

/// Opens a connection to `peer` whenever there is none, one attempt at a time.
pub(crate) async fn dial_forever(
    endpoint: Endpoint,
    peer: Peer,
    destination: Destination,
    book: AddressBook,
    mut hurries: watch::Receiver<bool>,
) {
    let Destination { mut address, compress } = destination;
    let mut lookup = std::pin::pin!(book.look_up(peer));
    let mut last_failure = LastFailure::default();
    let mut path = endpoint.paths.enter(peer);
    let mut lost: Option<Instant> = None;
    // A name's addresses are tried in turn, so that one which drops packets cannot hide the others.
    let mut turn = 0;
    let (mut site, mut is_first, mut rebuffs) = (None, true, 0_u32);
    loop {
        endpoint.revocations.wait_until_accepted(peer).await;
        endpoint.mutes.lifted(peer).await;
        let paced = match std::mem::take(&mut is_first) {
            true => None,
            false => endpoint.turns.take(peer, site, &mut hurries).await,
        };
        let mut retry_at = Instant::now() + RETRY_PAUSE;
        let eager = paced.is_none() && lost.is_some_and(|at| at.elapsed() < EAGER_FOR);
        let attempt = async {
            let mut addresses = resolve(&endpoint.names, &address).await?;
            let first = turn % addresses.len();
            addresses.rotate_left(first);
            Ok((dial(&endpoint, peer, &addresses, compress, eager).await?, addresses))
        };
        let outcome = timeout(HANDSHAKE_TIMEOUT, attempt).await.unwrap_or(Err(Error::TimedOut));
        paced.into_iter().for_each(Turn::end);
        turn += usize::from(outcome.is_err());
        match outcome {
            Ok((opened, addresses)) => {
                site = opened.proven.site;
                path.note_opened(addresses);
                last_failure = LastFailure::default();
                let (in_use, dropped) = oneshot::channel();
                let opened = Opened { in_use: Some(in_use), ..opened };
                let _ = endpoint.opened.send(opened).await;
                let opened_at = Instant::now();
                let _ = dropped.await;
                rebuffs = if opened_at.elapsed() < BRIEF { rebuffs.saturating_add(1) } else { 0 };
                if rebuffs >= REBUFFS_MAX {
                    retry_at = opened_at + REBUFFED_PAUSE;
                }
                path.note_closed();
                lost = Some(Instant::now());
            }
            Err(error) if !last_failure.is_new(&error) => {}
            Err(error) if error.is_routine() => {
                tracing::info!(?peer, address, %error, "cannot dial")
            }
            Err(error) => tracing::warn!(?peer, address, %error, "cannot dial"),
        }
        // Follow a peer that has moved. A node that had to restart to learn the new address might
        // not serve until the other nodes had restarted too. A hung disk must not hold up the dialling.
        if let Ok(found) = timeout(RETRY_PAUSE, &mut lookup).await {
            address = found.map_or(address, |found| found.address);
            lookup.set(book.look_up(peer));
        }
        sleep_until(retry_at).await;
    }
}

/// Returns at least one address. It waits only for a name that has never been resolved.
async fn resolve(names: &Names, name: &str) -> io::Result<Vec<SocketAddr>> {
    let known = names.known(name);
    if !known.is_empty() {
        return Ok(known);
    }
    let (names, name) = (names.clone(), name.to_owned());
    tokio::task::spawn_blocking(move || names.resolve(&name, CONNECT_TIMEOUT)).await?
}

async fn dial(
    endpoint: &Endpoint,
    peer: Peer,
    address: &[SocketAddr],
    compress: bool,
    eager: bool,
) -> Result<Opened, Error> {
    let (from, connection) = (endpoint.me, ConnectionId(rand::random()));
    let versions = endpoint.in_force.versions();
    let hello = |channel| Hello { versions, from, to: peer, channel, connection, compress };
    let channel = |channel| greet(endpoint, address, hello(channel), eager);
    let ((mut heartbeat, proven, version), (mut data, ..)) =
        tokio::try_join!(channel(Channel::Heartbeat), channel(Channel::Data))?;
    endpoint.mutes.lifted(peer).await;
    heartbeat.send(&[CONFIRMATION]).await?;
    data.send(&[CONFIRMATION]).await?;
    Ok(Opened { proven, heartbeat, data, version, compress, in_use: None })
}

pub(super) async fn greet(
    endpoint: &Endpoint,
    address: &[SocketAddr],
    hello: Hello,
    eager: bool,
) -> Result<(Socket, AuthenticatedPeer, Version), Error> {
    let stream = timeout(CONNECT_TIMEOUT, connect(address, eager)).await;
    let (mut socket, proven) =
        tls::connect(&endpoint.tls, stream.map_err(|_| Error::TimedOut)??).await?;
    if proven.peer != hello.to.process() {
        return Err(Error::Misdirected { expected: hello.to, found: proven.peer });
    }
    socket.send(&hello.encode()).await?;
    let answer = read_hello(&mut socket).await?;
    if answer != hello.answer(answer.versions) {
        return Err(Error::Handshake);
    }
    let version = hello.versions.agree(answer.versions).map_err(HelloError::from)?;
    Ok((socket, AuthenticatedPeer { peer: hello.to, ..proven }, version))
}

/// Opens a TCP connection. The kernel retransmits a lost SYN only after a second, so an eager
/// dialler starts further attempts sooner. The first attempt stays open, in case the path is merely
/// slow.
async fn connect(address: &[SocketAddr], eager: bool) -> io::Result<TcpStream> {
    let afresh = async {
        sleep(RETRY_PAUSE).await;
        loop {
            if let Ok(answer) = timeout(RETRY_PAUSE, TcpStream::connect(address)).await {
                return answer;
            }
        }
    };
    tokio::select! {
        biased;
        answer = TcpStream::connect(address) => answer,
        answer = afresh, if eager => answer,
    }
}
