//! The loop that reads a connection's requests and passes them to the backend, one at a time.

use std::rc::Rc;

use tokio::io::AsyncRead;

use super::inbox::Inbox;
use super::outbox::Outbox;
use super::read_ahead::{ReadAhead, ReadAheadBudget};
use super::request::{Action, Request};
use super::request_reader::{PendingRequest, RequestReader, Stop};
use super::shed::{fail, shed_backlog};
use super::slow_buffer::SlowClientBuffer;
use crate::client_socket::{ClientSocket, PriorConnection};
use crate::handshake::Session;
use crate::wire::command;
use crate::{Answer, Backend, ConnectionError};

/// A connection's socket, and the budgets that it shares with other connections.
pub(crate) struct Client<'a> {
    /// None if the stream is not a socket.
    pub(crate) socket: Option<&'a Rc<ClientSocket>>,
    /// The earlier connections to the export, which the first write must wait for.
    pub(crate) prior_connections: Vec<PriorConnection>,
    pub(crate) slow_buffer: Rc<SlowClientBuffer>,
    pub(crate) read_ahead_budget: ReadAheadBudget,
}

pub(super) struct Receiver<'a, R, B: Backend> {
    requests: RequestReader<'a, R>,
    backend: &'a B,
    session: Session<B::Volume>,
    prior_connections: Vec<PriorConnection>,
    has_received: bool,
    is_between_requests: bool,
}

impl<'a, R: AsyncRead + Unpin, B: Backend> Receiver<'a, R, B> {
    pub(super) fn new(
        reader: R,
        backend: &'a B,
        session: Session<B::Volume>,
        Client { socket, prior_connections, read_ahead_budget, .. }: Client<'a>,
        outbox: &'a Rc<Outbox>,
    ) -> Self {
        let socket = socket.map(|socket| &**socket);
        let inbox = Inbox::new(ReadAhead::new(reader, socket, read_ahead_budget));
        let requests = RequestReader::new(inbox, outbox, socket, !session.fences_late_writes);
        Receiver {
            requests,
            backend,
            session,
            prior_connections,
            has_received: false,
            is_between_requests: true,
        }
    }

    pub(super) fn volume(&self) -> &B::Volume {
        &self.session.volume
    }

    /// Whether the client has sent any request, including `NBD_CMD_DISC`. One that has not may have
    /// timed out in the handshake, and be about to try again.
    pub(super) fn has_received(&self) -> bool {
        self.has_received
    }

    /// Whether every request that the client has begun to send has had its reply.
    pub(super) fn is_idle(&self) -> bool {
        self.is_between_requests
            && !self.requests.inbox.holds(1)
            && self.requests.outbox.is_drained()
    }

    /// Returns `Ok` once the client has sent `NBD_CMD_DISC` and every earlier request has finished.
    pub(super) async fn run(&mut self) -> Result<(), ConnectionError> {
        let (outbox, negotiated) = (self.requests.outbox, self.session.negotiated);
        loop {
            self.is_between_requests = true;
            let (header, arrived) = self.requests.inbox.header().await?;
            self.is_between_requests = false;
            self.has_received = true;
            if header.command == command::DISCONNECT {
                return self.requests.finish().await;
            }
            let request = Request::check(&header, arrived, negotiated);
            match self.take(request).await {
                Ok(()) => {}
                Err(Stop::Overdue { unread }) => {
                    let answer = |request| fail(self.backend, outbox, request);
                    shed_backlog(&mut self.requests.inbox, negotiated, request, unread, answer)
                        .await?;
                }
                Err(Stop::Closed(error)) => return Err(error),
            }
            self.requests.inbox.note_taken();
        }
    }

    async fn take(&mut self, request: Request) -> Result<(), Stop> {
        let (Request { action, context }, info) = (request, request.info());
        let (outbox, unread) = (self.requests.outbox, context.header.payload());
        let pending =
            PendingRequest { backend: self.backend, volume: &self.session.volume, info, unread };
        self.requests.wait_for(pending, outbox.room_for(context.data_bytes)).await?;
        let answer = match action {
            // A flush covers only acknowledged writes, and those are durable already.
            Ok(Action::Flush) => Ok(Answer::Written),
            Ok(action) => {
                if info.writes && !self.prior_connections.is_empty() {
                    let taken = PriorConnection::wait_for_all(&mut self.prior_connections);
                    self.requests.wait_for(pending, taken).await?;
                }
                return self.requests.submit(pending, action, context).await;
            }
            Err(failure) => {
                self.requests.inbox.discard(unread).await?;
                Err(failure)
            }
        };
        outbox.admit(context).send(answer);
        Ok(())
    }
}

impl<R, B: Backend> Drop for Receiver<'_, R, B> {
    fn drop(&mut self) {
        self.requests.outbox.close();
    }
}
