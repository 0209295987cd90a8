//! The transmission phase: one task reads requests and writes replies concurrently.
//!
//! A request takes these steps:
//!
//! 1. `inbox` buffers the socket's bytes, and `request` validates the header.
//! 2. `receiver` waits for room under the connection's limits. Before the first write, it also
//!    waits until earlier connections to the export have had their backlogs taken.
//! 3. `request_reader` waits for the backend's permit, reads the payload and submits the command.
//! 4. The backend answers through a [`Reply`], and `outbox` encodes and writes the answer.
//!
//! `probe` finds out whether a client still waits for its replies, and `sightings` when it last did.
//! The remaining modules handle overload. `read_ahead` timestamps the requests that queue behind a
//! waiting one, `shed` fails those that are overdue, and `slow_buffer` bounds the memory that slow
//! clients hold.

mod encode;
mod frames;
mod inbox;
mod outbox;
mod probe;
mod read_ahead;
mod receiver;
mod request;
mod request_reader;
mod shed;
mod sightings;
mod slow_buffer;

use std::rc::Rc;

use tokio::io::{AsyncRead, AsyncWrite};

use self::outbox::Outbox;
pub use self::outbox::Reply;
pub use self::probe::ClientProbe;
pub(crate) use self::read_ahead::ReadAheadBudget;
pub(crate) use self::receiver::Client;
use self::receiver::Receiver;
pub(crate) use self::slow_buffer::SlowClientBuffer;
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
    let (socket, structured) = (client.socket, session.negotiated.structured);
    let weak_socket = socket.map(Rc::downgrade).unwrap_or_default();
    let outbox = Outbox::new(weak_socket, structured, limits, client.slow_buffer.clone());
    backend.connected(&session.volume, ClientProbe(outbox.clone()));
    let mut receiver = Receiver::new(reader, backend, session, client, &outbox);
    let ended = tokio::select! {
        // Replies go first, because a client is waiting for them and they free room for requests.
        biased;
        cut_off = outbox.deliver(writer) => Err(cut_off),
        ended = receiver.run() => ended,
    };
    let has_closed_in_order = matches!(ended, Err(ConnectionError::Gone))
        && receiver.has_received()
        && receiver.is_idle()
        && socket.is_none_or(|it| it.is_local());
    let has_had_replies = !socket.is_some_and(|it| it.has_failed() || it.has_unacknowledged());
    if (ended.is_ok() || has_closed_in_order) && has_had_replies && !outbox.has_last_write_failed()
    {
        backend.closed(receiver.volume());
    }
    ended
}
