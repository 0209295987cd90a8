//! One connection in the table, and how it ends.
//!
//! A host that has closed its socket may already have rewritten the same blocks by another connection,
//! so its remaining requests are dropped. They are carried out only for a client that has sent
//! `NBD_CMD_DISC` and still waits for the replies.

use std::task::{Poll, ready};

use super::client_socket::{PriorConnection, SocketsByExport};
use super::inbox::Inbox;
use super::outbox::Outbox;
use super::probe::{Check, Probe};
use super::receiver::Step;
use super::shed::Shedding;
use super::stream::Stream;
use super::turn::Turn;
use super::{Budgets, Key};
use crate::handshake::Session;
use crate::server::{Places, log_ending};
use crate::{Backend, Client, ConnectionError};

pub(super) struct Connection<V> {
    pub(super) key: Key,
    pub(super) volume: V,
    pub(super) session: Session,
    pub(super) stream: Stream,
    pub(super) inbox: Inbox,
    pub(super) outbox: Outbox,
    pub(super) probe: Probe,
    pub(super) step: Step,
    pub(super) shedding: Option<Box<Shedding>>,
    /// The earlier connections to the export, which the first write must wait for.
    pub(super) prior_connections: Vec<PriorConnection>,
    /// Whether the client has sent any request. One that has not may have timed out in the handshake,
    /// and be about to try again.
    pub(super) has_received: bool,
    parting: Parting,
    address: String,
    _places: Option<Places>,
}

/// What is known of a client that has stopped sending.
enum Parting {
    Nothing,
    /// It has sent `NBD_CMD_DISC`.
    Checking(Box<Check>),
    /// It was then still there to take the replies.
    Waits,
}

impl<V> Connection<V> {
    pub(super) fn new(
        key: Key,
        Client { transport, tls, session, greeted, address, places }: Client,
        volume: V,
        budgets: &Budgets,
        sockets: &mut SocketsByExport,
    ) -> Connection<V> {
        let stream = Stream::new(transport, tls);
        Connection {
            key,
            volume,
            inbox: Inbox::new(budgets.read_ahead.clone()),
            outbox: Outbox::new(session.negotiated.structured, greeted, budgets),
            probe: Probe::default(),
            step: Step::Header,
            shedding: None,
            prior_connections: sockets.add(&session.name, &stream.socket),
            has_received: false,
            parting: Parting::Nothing,
            address,
            _places: places,
            session,
            stream,
        }
    }

    /// Does all that can be done now. It is ready when the connection has ended, with `Ok` if the
    /// client has sent `NBD_CMD_DISC` and every earlier request has finished.
    pub(super) fn advance(
        &mut self,
        turn: &mut Turn<'_>,
        backend: &mut impl Backend<Volume = V>,
    ) -> Poll<Result<(), ConnectionError>> {
        if self.receive(turn, backend)?.is_ready() {
            return Poll::Ready(Ok(()));
        }
        self.inbox.settle(turn);
        let Connection { probe, outbox, stream, volume, .. } = self;
        let in_flight = outbox.in_flight();
        probe.answer(turn, stream, outbox, |check, is_there, checks| {
            backend.seen(volume, check, is_there, checks);
        })?;
        // A check sends the replies that are ready, which makes room.
        if outbox.in_flight() < in_flight {
            turn.again_at(turn.now);
        }
        outbox.watch(turn)?;
        Poll::Pending
    }

    /// Whether it needs a turn after each attempt to write replies.
    pub(super) fn depends_on_replies(&self) -> bool {
        self.step.depends_on_replies() || self.outbox.is_send_blocked()
    }

    /// It is ready if the client still waits for the replies to its requests, for all that is known.
    /// `unread` bytes of a payload precede the next header, unless `NBD_CMD_DISC` has been read.
    pub(super) fn may_go_on(
        &mut self,
        turn: &mut Turn<'_>,
        unread: Option<usize>,
    ) -> Poll<Result<(), ConnectionError>> {
        while self.stream.has_hung_up() {
            if self.stream.is_closed() {
                return Poll::Ready(Err(ConnectionError::Gone));
            }
            self.parting = match &mut self.parting {
                Parting::Nothing => {
                    if let Some(unread) = unread {
                        self.inbox.find_disconnect(turn, &mut self.stream, unread)?;
                    }
                    Parting::Checking(Box::new(Check::begin(turn, &self.stream)))
                }
                Parting::Checking(check) => {
                    ready!(check.poll(turn, &mut self.stream, &mut self.outbox, true))?
                        .ok_or(ConnectionError::Gone)?;
                    Parting::Waits
                }
                Parting::Waits => break,
            };
        }
        Poll::Ready(Ok(()))
    }

    /// It is ready when every reply has been sent, once `NBD_CMD_DISC` has been read. It fails if the
    /// client does not wait for them, so that the backend abandons its requests.
    pub(super) fn finish(&mut self, turn: &mut Turn<'_>) -> Poll<Result<(), ConnectionError>> {
        if self.outbox.has_unanswered() {
            ready!(self.may_go_on(turn, None))?;
        }
        match self.outbox.in_flight() {
            0 => Poll::Ready(Ok(())),
            _ if self.stream.is_closed() => Poll::Ready(Err(ConnectionError::Gone)),
            _ => Poll::Pending,
        }
    }

    /// Whether the kernel shows what the client itself has read.
    pub(super) fn is_direct(&self) -> bool {
        !self.stream.socket.is_tcp() && !self.session.may_be_relayed
    }

    pub(super) fn is_idle(&self) -> bool {
        matches!(self.step, Step::Header)
            && self.shedding.is_none()
            && self.inbox.is_empty()
            && self.outbox.in_flight() == 0
    }

    pub(super) fn close(
        mut self,
        ending: Result<(), ConnectionError>,
        sockets: &mut SocketsByExport,
        backend: &mut impl Backend<Volume = V>,
    ) {
        let socket = &self.stream.socket;
        let has_closed_in_order = matches!(ending, Err(ConnectionError::Gone))
            && self.has_received
            && self.is_idle()
            && self.is_direct();
        let is_answered = (ending.is_ok() || has_closed_in_order)
            && !(socket.has_failed() || socket.has_unacknowledged())
            && !self.outbox.has_last_write_failed();
        let ending = match ending {
            Err(ConnectionError::Gone) if socket.was_reset() => Err(ConnectionError::Reset),
            ending => ending,
        };
        sockets.remove(&self.session.name, socket);
        self.stream.shut_down(ending.is_ok());
        log_ending(&self.address, &ending);
        backend.gone(self.volume, is_answered, ending);
    }
}
