//! The transmission phase: one task reads requests and writes replies concurrently.
//!
//! A request takes these steps:
//!
//! 1. `inbox` buffers the socket's bytes, and `request` validates the header.
//! 2. `receiver` waits for room under the connection's limits. Before the first write, it also
//!    waits until earlier connections to the export have ended or are known to be alive.
//! 3. `request_reader` waits for the backend's permit, reads the payload and submits the command.
//! 4. The backend answers through a [`Reply`], and `outbox` encodes and writes the answer.
//!
//! Requests are read as soon as they arrive, for as long as the backend gives permits. If a
//! connection is held back for too long, `shed` fails what waits in its socket. `slow_buffer`
//! bounds the memory that slow clients hold.

mod encode;
mod frames;
mod inbox;
mod outbox;
mod receiver;
mod request;
mod request_reader;
mod shed;
mod slow_buffer;

use tokio::io::{AsyncRead, AsyncWrite};

use self::outbox::Outbox;
pub use self::outbox::Reply;
pub(crate) use self::receiver::Client;
use self::receiver::Receiver;
pub(crate) use self::slow_buffer::SlowClientBuffer;
use crate::client_socket::ClientSocket;
use crate::handshake::Session;
use crate::{Backend, ConnectionError, Limits};

pub(crate) async fn run<B: Backend>(
    reader: impl AsyncRead + Unpin,
    writer: impl AsyncWrite + Unpin,
    backend: &B,
    session: Session<B::Volume>,
    client: Client<'_>,
    limits: Limits,
) -> Result<(), ConnectionError> {
    let (outbox, socket) =
        (Outbox::new(client.id, limits, client.slow_buffer.clone()), client.socket);
    let mut receiver = Receiver::new(reader, backend, session, client, &outbox);
    let ended = tokio::select! {
        // Replies go first, because a client is waiting for them and they free room for requests.
        biased;
        cut_off = outbox.deliver(writer) => Err(cut_off),
        ended = receiver.run() => ended,
    };
    let by_client = matches!(ended, Ok(()) | Err(ConnectionError::Gone));
    if !by_client || socket.is_some_and(ClientSocket::has_failed) {
        backend.lost(receiver.volume());
    } else if receiver.has_received() {
        backend.closed(receiver.volume());
    }
    ended
}
