//! The end of a connection that asks for it.

use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout};
use twinsite_protocol::ids::Peer;
use twinsite_protocol::message::Lane;

use super::{
    CONFIRMATION, Endpoint, HANDSHAKE_PATIENCE, LastFailure, Opened, Socket, prepare, read_hello,
};
use crate::Error;
use crate::wire::{ConnectionId, Hello};

/// The least time from the start of one attempt to the start of the next.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Opens a connection to `peer` whenever there is none, one attempt at a time.
pub(crate) async fn dial_forever(endpoint: Endpoint, peer: Peer, address: String, compress: bool) {
    let mut last_failure = LastFailure::default();
    loop {
        endpoint.mutes.lifted(peer).await;
        let retry_at = Instant::now() + RETRY_PAUSE;
        let attempt = timeout(HANDSHAKE_PATIENCE, dial(&endpoint, peer, &address, compress));
        match attempt.await.unwrap_or(Err(Error::TimedOut)) {
            Ok((beat, data)) => {
                last_failure = LastFailure::default();
                let (in_use, dropped) = oneshot::channel();
                let opened = Opened { peer, beat, data, compress, in_use: Some(in_use) };
                let _ = endpoint.opened.send(opened).await;
                let _ = dropped.await;
            }
            Err(error) if !last_failure.is_news(&error) => {}
            Err(error) if error.is_routine() => {
                tracing::info!(?peer, address, %error, "cannot dial")
            }
            Err(error) => tracing::warn!(?peer, address, %error, "cannot dial"),
        }
        sleep_until(retry_at).await;
    }
}

async fn dial(
    endpoint: &Endpoint,
    peer: Peer,
    address: &str,
    compress: bool,
) -> Result<(Socket, Socket), Error> {
    let (from, connection) = (endpoint.me, ConnectionId(rand::random()));
    let lane = |lane| greet(address, Hello { from, to: peer, lane, connection, compress });
    let (mut beat, mut data) = tokio::try_join!(lane(Lane::Beat), lane(Lane::Data))?;
    endpoint.mutes.lifted(peer).await;
    beat.write_u8(CONFIRMATION).await?;
    data.write_u8(CONFIRMATION).await?;
    Ok((beat, data))
}

async fn greet(address: &str, hello: Hello) -> Result<Socket, Error> {
    let mut socket = prepare(TcpStream::connect(address).await?)?;
    socket.write_all(&hello.encode()).await?;
    match read_hello(&mut socket).await? {
        answer if answer == hello.answer(hello.to) => Ok(socket),
        answer if answer.from == hello.to => Err(Error::Handshake),
        answer => Err(Error::Misdirected { expected: hello.to, found: answer.from }),
    }
}
