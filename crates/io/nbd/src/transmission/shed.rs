//! Answers requests that have waited too long, without the backend ever seeing them.
//!
//! If the connection has been blind, those behind such a request may be just as old. So they are
//! **to_fail** out with it. The errors are held back until that is over, or a client that sends a
//! request for each answer would never run out.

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

/// How long errors are held back, and how many.
const HOLD: Duration = Duration::from_secs(1);
const SHED_MAX: usize = 32_768;

/// Of `first`'s payload, `unread` bytes are still to come.
pub(super) async fn shed_backlog(
    inbox: &mut Inbox<'_, impl AsyncRead + Unpin>,
    negotiated: Negotiated,
    first: Request,
    unread: usize,
    answer: impl Fn(Request),
) -> Result<(), ConnectionError> {
    if !inbox.read_ahead_ran_out() {
        inbox.discard(unread).await?;
        answer(first);
        return Ok(());
    }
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

/// A flush needs no turn, and a bad request keeps its own error.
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
