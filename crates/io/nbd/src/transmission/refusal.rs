//! Answers requests that have waited too long, without the backend ever seeing them.
//!
//! If the connection has been blind, those behind such a request may be just as old. So they are
//! **swept** out with it. The errors are held back until that is over, or a client that sends a
//! request for each answer would never run out.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use tokio::io::AsyncRead;
use tokio::time::{Instant, timeout_at};

use super::inbox::Inbox;
use super::outbox::Outbox;
use super::request::{Action, Request, Ticket};
use crate::handshake::Terms;
use crate::wire::command;
use crate::{Answer, Backend, ConnectionError, Failure};

/// A client that sends no request for this long has no queue left. A shorter pause may only mean
/// that it is copying its next payload, or waiting for a CPU.
const QUIET: Duration = Duration::from_millis(500);

/// How long errors are held back, and how many.
const HOLD: Duration = Duration::from_secs(1);
const SWEEP_MAX: usize = 32_768;

/// Of `first`'s payload, `unread` bytes are still to come.
pub(super) async fn refuse(
    inbox: &mut Inbox<'_, impl AsyncRead + Unpin>,
    terms: Terms,
    first: Request,
    unread: usize,
    answer: impl Fn(Request),
) -> Result<(), ConnectionError> {
    if !inbox.has_been_blind() {
        inbox.discard(unread).await?;
        answer(first);
        return Ok(());
    }
    let end = Instant::now() + HOLD;
    let (mut swept, mut next) = (Vec::new(), Some((first, unread)));
    while let Some((request, unread)) = next.take() {
        {
            let mut discarded = pin!(inbox.discard(unread));
            if let Ok(in_time) = timeout_at(end, &mut discarded).await {
                in_time?;
            } else {
                swept.drain(..).for_each(&answer);
                discarded.await?;
            }
        }
        swept.push(request);
        let began = Instant::now();
        if began < end
            && swept.len() < SWEEP_MAX
            && let Ok(header) = timeout_at(end.min(began + QUIET), inbox.peek_header()).await
            && header?.command != command::DISCONNECT
        {
            let (header, arrived) = inbox.header().await?;
            next = Some((Request::check(&header, arrived, terms), header.payload()));
        }
    }
    swept.into_iter().for_each(&answer);
    Ok(())
}

/// A flush needs no turn, and a bad request keeps its own error.
pub(super) fn fail(backend: &impl Backend, outbox: &Rc<Outbox>, request: Request) {
    outbox.admit(Ticket { weight: 0, ..request.ticket }).send(match request.action {
        Ok(Action::Flush) => Ok(Answer::Written),
        Ok(_) => {
            backend.refused(request.need());
            Err(Failure::Io("the request waited too long for its turn"))
        }
        Err(failure) => Err(failure),
    });
}
