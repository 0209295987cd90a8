//! Load shedding: fails overdue requests without submitting them to the backend.
//!
//! A socket does not say how long its bytes have waited. The requests behind an overdue one may be
//! just as old, so the whole backlog is failed with it. The errors are held back until the backlog
//! has been read. Otherwise a client that sends a new request for each reply would keep the backlog
//! from ever ending.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use tokio::io::AsyncRead;
use tokio::time::{Instant, timeout_at};

use super::inbox::Inbox;
use super::outbox::Outbox;
use super::request::{Action, ReplyContext, Request};
use crate::handshake::Negotiated;
use crate::wire::command;
use crate::{Answer, Backend, ConnectionError, Failure};

/// A client that sends no request for this long has no queue left. A shorter pause may only mean
/// that it is copying its next payload, or waiting for a CPU.
const QUIET: Duration = Duration::from_millis(500);

/// The longest time for which errors are held back. [`SHED_MAX`] limits their number.
const HOLD: Duration = Duration::from_secs(1);
const SHED_MAX: usize = 32_768;

/// Fails `first` and the backlog behind it. `unread` bytes of its payload are still in the stream.
pub(super) async fn shed_backlog(
    inbox: &mut Inbox<'_, impl AsyncRead + Unpin>,
    negotiated: Negotiated,
    first: Request,
    unread: usize,
    answer: impl Fn(Request),
) -> Result<(), ConnectionError> {
    let end = Instant::now() + HOLD;
    let (mut to_fail, mut next) = (Vec::new(), Some((first, unread)));
    while let Some((request, unread)) = next.take() {
        {
            let mut discarded = pin!(inbox.discard(unread));
            if let Ok(in_time) = timeout_at(end, &mut discarded).await {
                in_time?;
            } else {
                to_fail.drain(..).for_each(&answer);
                discarded.await?;
            }
        }
        to_fail.push(request);
        let began = Instant::now();
        if began < end
            && to_fail.len() < SHED_MAX
            && let Ok(header) = timeout_at(end.min(began + QUIET), inbox.peek_header()).await
            && header?.command != command::DISCONNECT
        {
            let (header, arrived) = inbox.header().await?;
            next = Some((Request::check(&header, arrived, negotiated), header.payload()));
        }
    }
    to_fail.into_iter().for_each(&answer);
    Ok(())
}

/// Answers a shed request with `EIO`. A flush still succeeds, because it needs no work, and an
/// invalid request gets its own error.
pub(super) fn fail(backend: &impl Backend, outbox: &Rc<Outbox>, request: Request) {
    outbox.admit(ReplyContext { data_bytes: 0, ..request.context }).send(match request.action {
        Ok(Action::Flush) => Ok(Answer::Written),
        Ok(_) => {
            backend.refused(request.info());
            Err(Failure::Io("the request waited too long for admission"))
        }
        Err(failure) => Err(failure),
    });
}
