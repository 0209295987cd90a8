//! The second phase: requests in, replies out, both at once on one task.

mod encode;
mod frames;
mod hoard;
mod inbox;
mod intake;
mod lookahead;
mod outbox;
mod receiver;
mod refusal;
mod request;

use tokio::io::{AsyncRead, AsyncWrite};

pub(crate) use self::hoard::Hoard;
pub(crate) use self::lookahead::Allowance;
use self::outbox::Outbox;
pub use self::outbox::Reply;
pub(crate) use self::receiver::Caller;
use self::receiver::Receiver;
use crate::handshake::Session;
use crate::line::Line;
use crate::{Backend, ConnectionError, Limits};

pub(crate) async fn run<B: Backend>(
    reader: impl AsyncRead + Unpin,
    writer: impl AsyncWrite + Unpin,
    backend: &B,
    session: Session<B::Volume>,
    caller: Caller<'_>,
    limits: Limits,
) -> Result<(), ConnectionError> {
    let (outbox, line) = (Outbox::new(caller.id, limits, caller.hoard.clone()), caller.line);
    let mut receiver = Receiver::new(reader, backend, session, caller, &outbox);
    let ended = tokio::select! {
        // Replies first: somebody is waiting for them, and they make room for requests.
        biased;
        cut_off = outbox.deliver(writer) => Err(cut_off),
        ended = receiver.run() => ended,
    };
    let by_client = matches!(ended, Ok(()) | Err(ConnectionError::Gone));
    if !by_client || line.is_some_and(Line::has_failed) {
        backend.lost(receiver.volume());
    } else if receiver.has_received() {
        backend.closed(receiver.volume());
    }
    ended
}
