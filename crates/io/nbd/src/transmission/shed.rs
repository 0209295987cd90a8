//! Load shedding: fails overdue requests without submitting them to the backend.
//!
//! If the read-ahead budget ran out, the requests behind an overdue one have no reliable timestamps
//! and may be just as old, so the whole backlog is failed with it. The errors are held back until
//! the backlog has been read. Otherwise a client that sends a new request for each reply would keep
//! the backlog from ever ending.

use std::time::Duration;

use tokio::time::Instant;

use super::connection::Connection;
use super::receiver::{Pending, Step};
use super::request::{ReplyContext, Request};
use super::turn::Turn;
use crate::{Backend, Failure};

/// A client that sends no request for this long has no queue left. A shorter pause may only mean
/// that it is copying its next payload, or waiting for a CPU.
const QUIET: Duration = Duration::from_millis(500);

/// The longest time for which errors are held back. [`SHED_MAX`] limits their number.
const HOLD: Duration = Duration::from_secs(1);
const SHED_MAX: usize = 32_768;

/// A backlog that is being failed.
pub(super) struct Shedding {
    held: Vec<Request>,
    end: Instant,
    /// When the last of them had been read.
    last: Instant,
}

impl<V> Connection<V> {
    /// Begins to fail an overdue request and, if the read-ahead budget ran out, the backlog behind it.
    pub(super) fn shed(&mut self, turn: &Turn<'_>, first: &Pending) -> Step {
        let shedding = Shedding { held: Vec::new(), end: turn.now + HOLD, last: turn.now };
        self.shedding = self.inbox.read_ahead_ran_out().then(|| Box::new(shedding));
        Step::Skip(first.request, first.unread())
    }

    /// Fails a request whose payload has been skipped, now or with the rest of the backlog.
    pub(super) fn refuse(
        &mut self,
        turn: &Turn<'_>,
        backend: &mut impl Backend<Volume = V>,
        request: Request,
    ) {
        let Some(shedding) = &mut self.shedding else { return self.fail(backend, request) };
        shedding.held.push(request);
        shedding.last = turn.now;
        if turn.now >= shedding.end || shedding.held.len() >= SHED_MAX {
            self.stop_shedding(backend);
        }
    }

    /// Holds the errors back for no longer than they may be, while the client is awaited.
    pub(super) fn hold_errors(
        &mut self,
        turn: &mut Turn<'_>,
        backend: &mut impl Backend<Volume = V>,
        is_between_requests: bool,
    ) {
        if let Some(&Shedding { end, last, .. }) = self.shedding.as_deref()
            && turn.has_reached(if is_between_requests { end.min(last + QUIET) } else { end })
        {
            self.stop_shedding(backend);
        }
    }

    pub(super) fn stop_shedding(&mut self, backend: &mut impl Backend<Volume = V>) {
        for request in self.shedding.take().into_iter().flat_map(|shedding| shedding.held) {
            self.fail(backend, request);
        }
    }

    /// Answers with `EIO`. An invalid request gets its own error.
    fn fail(&mut self, backend: &mut impl Backend<Volume = V>, request: Request) {
        let context = ReplyContext { data_bytes: 0, ..request.context };
        let result = match request.action {
            Ok(_) => {
                backend.refused(request.info());
                Err(Failure::Io("the request waited too long for admission"))
            }
            Err(failure) => Err(failure),
        };
        self.outbox.admit(&context);
        self.outbox.post(&context, result);
    }
}
