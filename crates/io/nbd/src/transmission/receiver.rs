//! Takes a connection's requests to the backend, one at a time.
//!
//! Each passes a row of [`Gate`]s, usually all at once. While it waits at one, the connection watches
//! for a hang-up, reads ahead, and fails the request when the backend says that it is overdue.
//!
//! A close may be stuck behind a write that the network has held up, so a write is taken only from a
//! client that has just been seen, unless the backend fences late writes.

use std::task::{Poll, ready};
use std::time::Duration;

use tokio::time::Instant;

use super::Ticket;
use super::client_socket::PriorConnection;
use super::connection::Connection;
use super::payload::Arrival;
use super::probe::was_seen_lately;
use super::request::{Action, Request};
use super::turn::Turn;
use crate::wire::command;
use crate::{Backend, Command, ConnectionError, OVERDUE_MIN, RequestInfo};

/// How often the backend is asked whether a request is overdue, once it may be: near its deadline, and before that.
const DEADLINE_POLL_INTERVAL: Duration = Duration::from_millis(100);
const EARLY_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// How often a read that waits finds out whether a newer connection waits for it.
const NEWCOMER_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// How long the payload of a write is read ahead for a check that waits. It then goes to the slow-client
/// buffer, or if that is full the check waits no longer.
const WHOLE_REQUEST_WAIT: Duration = Duration::from_secs(1);

/// What a connection does next.
pub(super) enum Step {
    Header,
    Take(Pending),
    /// Refuses a request, after skipping so many bytes of its payload.
    Skip(Request, usize),
    /// `NBD_CMD_DISC` has been read.
    Finish,
}

/// A request whose header has been read, but which has not been submitted yet.
pub(super) struct Pending {
    pub(super) request: Request,
    /// As much as has been read. The rest precedes the next header.
    pub(super) payload: Vec<u8>,
    pub(super) gate: Gate,
    /// Whether the backend has been told of it, and has queued or admitted it.
    pub(super) is_announced: bool,
    /// See [`RequestInfo::is_unseen`].
    is_unseen: bool,
    /// When it first found the slow-client buffer full.
    full_since: Option<Instant>,
}

/// What a request waits for, in order.
#[derive(Clone, Copy)]
pub(super) enum Gate {
    /// Room under the connection's limits.
    Room,
    PriorConnections,
    /// A sighting of the client, since that time if its checks have begun.
    Sighting(Option<Instant>),
    Admission,
    /// Room in the slow-client buffer. The request gives its admission up meanwhile.
    SlowBuffer,
    Payload(Arrival),
    Open,
}

impl Step {
    pub(super) fn depends_on_replies(&self) -> bool {
        !matches!(self, Step::Header | Step::Take(Pending { gate: Gate::Admission, .. }))
    }
}

impl Pending {
    pub(super) fn unread(&self) -> usize {
        self.request.context.header.payload() - self.payload.len()
    }
}

impl<V> Connection<V> {
    /// It is ready when the connection has ended.
    pub(super) fn receive(
        &mut self,
        turn: &mut Turn<'_>,
        backend: &mut impl Backend<Volume = V>,
    ) -> Poll<Result<(), ConnectionError>> {
        loop {
            match &mut self.step {
                Step::Header => self.step = ready!(self.begin(turn, backend))?,
                Step::Finish => return self.finish(turn),
                Step::Skip(request, left) => {
                    let (request, skipped) =
                        (*request, self.inbox.discard(turn, &mut self.stream, left));
                    if skipped?.is_pending() {
                        self.hold_errors(turn, backend, false);
                        return Poll::Pending;
                    }
                    self.refuse(turn, backend, request);
                    self.step = self.next_request();
                }
                step => {
                    // A connection that fails here is not idle.
                    let Step::Take(mut pending) = std::mem::replace(step, Step::Finish) else {
                        unreachable!("the other steps have been matched")
                    };
                    let Poll::Ready(next) = self.take(turn, backend, &mut pending)? else {
                        self.step = Step::Take(pending);
                        return Poll::Pending;
                    };
                    self.step = next;
                }
            }
        }
    }

    fn begin(
        &mut self,
        turn: &mut Turn<'_>,
        backend: &mut impl Backend<Volume = V>,
    ) -> Poll<Result<Step, ConnectionError>> {
        let Poll::Ready((header, arrived)) = self.inbox.header(turn, &mut self.stream)? else {
            self.hold_errors(turn, backend, true);
            return Poll::Pending;
        };
        self.has_received = true;
        self.outbox.receipts.note_request(header.cookie);
        if header.command == command::DISCONNECT {
            self.stop_shedding(backend);
            return Poll::Ready(Ok(Step::Finish));
        }
        let mut request = Request::check(&header, arrived, self.session.negotiated);
        // The backend may have forgotten a refusal that this connection has had.
        if let (Ok(Action::Flush), Some(fence)) = (request.action, self.outbox.fence()) {
            request.action = Err(fence);
        }
        let (payload, is_announced, is_unseen, full_since) = Default::default();
        Poll::Ready(Ok(match self.shedding {
            Some(_) => Step::Skip(request, header.payload()),
            None => Step::Take(Pending {
                request,
                payload,
                gate: Gate::Room,
                is_announced,
                is_unseen,
                full_since,
            }),
        }))
    }

    fn next_request(&self) -> Step {
        self.stream.socket.note_taken_but(self.inbox.held());
        Step::Header
    }

    fn take(
        &mut self,
        turn: &mut Turn<'_>,
        backend: &mut impl Backend<Volume = V>,
        pending: &mut Pending,
    ) -> Poll<Result<Step, ConnectionError>> {
        ready!(self.may_go_on(turn, Some(pending.unread())))?;
        self.put_off_checks(turn, backend, pending);
        loop {
            pending.gate = match pending.gate {
                Gate::Open => return Poll::Ready(Ok(self.submit(backend, pending))),
                Gate::Payload(arrival) => {
                    ready!(self.await_payload(turn, backend, pending, arrival))?
                }
                _ => match self.pass(turn, backend, pending)? {
                    Poll::Ready(gate) => gate,
                    Poll::Pending => return self.wait(turn, backend, pending).map(Ok),
                },
            };
        }
    }

    /// A client may stop sending to read a reply that has begun, so checks wait until its request is whole.
    fn put_off_checks(
        &mut self,
        turn: &mut Turn<'_>,
        backend: &mut impl Backend<Volume = V>,
        pending: &mut Pending,
    ) {
        let lacking = pending.unread().saturating_sub(self.inbox.held());
        let lacking = if self.inbox.read_ahead_ran_out() { 0 } else { lacking };
        let context = &pending.request.context;
        let can_wait = lacking > 0
            && !matches!(pending.gate, Gate::Payload(_))
            && self.outbox.share.has_room(context.data_bytes);
        let from = if can_wait { turn.now } else { context.since };
        self.outbox.note_lacking(lacking, from + WHOLE_REQUEST_WAIT);
        if can_wait
            && self.outbox.awaits_payload
            && matches!(pending.gate, Gate::Sighting(_) | Gate::Admission)
            && turn.has_reached(context.since + WHOLE_REQUEST_WAIT)
        {
            pending.gate = self.way_to_slow_payload(turn, backend, pending);
        }
    }

    /// Returns the next gate, if the request can pass the one at which it stands.
    fn pass(
        &mut self,
        turn: &mut Turn<'_>,
        backend: &mut impl Backend<Volume = V>,
        pending: &mut Pending,
    ) -> Poll<Result<Gate, ConnectionError>> {
        let Request { action, context } = &pending.request;
        let (bytes, writes) = (context.data_bytes, action.is_ok_and(Action::writes));
        Poll::Ready(Ok(match &mut pending.gate {
            Gate::Room if !self.outbox.has_room_for(bytes) => return Poll::Pending,
            Gate::Room if writes => Gate::PriorConnections,
            Gate::Room if action.is_err() => Gate::Open,
            Gate::Room => Gate::Admission,
            Gate::PriorConnections => {
                let has_waited = !self.prior_connections.is_empty();
                let is_turn =
                    PriorConnection::poll_all(turn, &mut self.prior_connections).is_ready();
                let gate = self.way_to_admission(turn, writes);
                if !has_waited || matches!(gate, Gate::Admission) {
                    return if is_turn { Poll::Ready(Ok(gate)) } else { Poll::Pending };
                }
                // A client delays the first acknowledgement after its handshake by 40 ms. Connections
                // that wait for each other get that over with together, and not each in its turn.
                let is_asked = self.outbox.sent_ahead() > 0;
                if !is_turn {
                    if !is_asked && !self.outbox.has_unanswered() {
                        self.outbox.send_something(&mut self.stream)?;
                    }
                    return Poll::Pending;
                }
                pending.is_unseen = is_asked && !self.stream.socket.has_unacknowledged();
                if pending.is_unseen { Gate::Admission } else { gate }
            }
            Gate::Sighting(since) => {
                let is_there = ready!(self.see_writer(turn, since))?;
                is_there.then_some(Gate::Admission).ok_or(ConnectionError::Gone)?
            }
            Gate::Admission => {
                if !std::mem::replace(&mut pending.is_announced, true) {
                    backend.announce(&self.volume, self.info(pending), self.outbox.sent_ahead());
                }
                if !backend.is_admitted(&self.volume) {
                    return Poll::Pending;
                }
                if !pending.payload.is_empty() {
                    Gate::Open
                } else if self.outbox.share.has_room(bytes) {
                    self.way_to_payload(turn, pending)?
                } else {
                    self.withdraw(backend, pending);
                    Gate::SlowBuffer
                }
            }
            Gate::SlowBuffer => {
                let since = *pending.full_since.get_or_insert(turn.now);
                ready!(self.outbox.share.poll_room(turn, bytes, since));
                self.way_to_admission(turn, writes)
            }
            Gate::Payload(_) | Gate::Open => unreachable!("a request is not overdue at those"),
        }))
    }

    pub(super) fn checks_writers(&self) -> bool {
        !self.session.fences_late_writes && self.stream.socket.is_tcp()
    }

    pub(super) fn way_to_admission(&mut self, turn: &Turn<'_>, writes: bool) -> Gate {
        let must_be_seen = writes
            && self.checks_writers()
            && !was_seen_lately(turn, &self.stream, &mut self.outbox.sightings);
        if must_be_seen { Gate::Sighting(None) } else { Gate::Admission }
    }

    /// Whether the client of a new write is there. It leaves the next reply's bytes to the writes that
    /// have been submitted. A failure closes the connection, so it takes a check of its own.
    pub(super) fn see_writer(
        &mut self,
        turn: &mut Turn<'_>,
        since: &mut Option<Instant>,
    ) -> Poll<std::io::Result<bool>> {
        if since.is_none() && self.outbox.sent_ahead() > 0 && self.outbox.has_unanswered() {
            return Poll::Pending;
        }
        let since = *since.get_or_insert(turn.now);
        self.probe.see_writer(turn, &mut self.stream, &mut self.outbox, since)
    }

    pub(super) fn withdraw(&self, backend: &mut impl Backend<Volume = V>, pending: &mut Pending) {
        if std::mem::take(&mut pending.is_announced) {
            backend.withdraw(&self.volume);
        }
    }

    fn info(&self, &Pending { ref request, is_unseen, .. }: &Pending) -> RequestInfo {
        let since = self.outbox.waiting_since(request.context.since);
        RequestInfo { since, is_unseen, ..request.info() }
    }

    /// It is ready if the request is overdue.
    fn wait(
        &mut self,
        turn: &mut Turn<'_>,
        backend: &mut impl Backend<Volume = V>,
        pending: &mut Pending,
    ) -> Poll<Step> {
        // A client that does not read its replies causes its own delay, so its requests need no
        // timestamps.
        self.inbox.read_ahead(
            turn,
            &mut self.stream,
            !self.outbox.is_send_blocked(),
            self.outbox.awaits_payload,
        );
        let info = self.info(pending);
        if !info.writes && pending.unread() == 0 {
            self.inbox.look_past_reads(turn, &self.stream);
            turn.again_at(turn.now + NEWCOMER_POLL_INTERVAL);
        }
        if turn.has_reached(info.since + OVERDUE_MIN) {
            if self.outbox.has_room_for_error() && backend.is_overdue(&self.volume, info) {
                self.withdraw(backend, pending);
                self.outbox.share.set_payload(0);
                return Poll::Ready(self.shed(turn, pending));
            }
            let left = info.since + backend.deadline() - turn.now;
            turn.again_at(turn.now + left.clamp(DEADLINE_POLL_INTERVAL, EARLY_POLL_INTERVAL));
        }
        Poll::Pending
    }

    fn submit(&mut self, backend: &mut impl Backend<Volume = V>, pending: &mut Pending) -> Step {
        let Request { action, mut context } = pending.request;
        let (offset, len) = (context.header.offset, u64::from(context.header.len));
        let command = match action {
            Err(_) => return Step::Skip(pending.request, pending.unread()),
            Ok(Action::Read) => Command::Read { offset, len },
            Ok(Action::Write) => {
                Command::Write { offset, data: std::mem::take(&mut pending.payload).into() }
            }
            Ok(Action::Zero) => Command::Zero { offset, len },
            Ok(Action::Map) => Command::Map { offset, len },
            Ok(Action::Flush) => Command::Flush,
        };
        context.since = self.outbox.waiting_since(context.since);
        self.outbox.share.set_payload(0);
        self.outbox.admit(&context);
        backend.submit(&self.volume, command, Ticket { key: self.key, context });
        self.next_request()
    }
}
