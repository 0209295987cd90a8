//! Takes a client's requests to the backend, for as long as the client is there.

use std::rc::Rc;

use tokio::io::AsyncRead;

use super::hoard::Hoard;
use super::inbox::Inbox;
use super::intake::{Intake, Stop, Turn};
use super::lookahead::{Allowance, Lookahead};
use super::outbox::Outbox;
use super::refusal::{fail, refuse};
use super::request::{Action, Request};
use crate::handshake::Session;
use crate::line::{Elder, Line};
use crate::wire::command;
use crate::{Answer, Backend, ConnectionError, ConnectionId};

/// Who is at the other end.
pub(crate) struct Caller<'a> {
    pub(crate) id: ConnectionId,
    /// None if the stream is not a socket.
    pub(crate) line: Option<&'a Line>,
    /// Those that the first write must wait for.
    pub(crate) elders: Vec<Elder>,
    pub(crate) hoard: Rc<Hoard>,
    pub(crate) allowance: Allowance,
}

pub(super) struct Receiver<'a, R, B: Backend> {
    intake: Intake<'a, R>,
    backend: &'a B,
    session: Session<B::Volume>,
    elders: Vec<Elder>,
    has_received: bool,
}

impl<'a, R: AsyncRead + Unpin, B: Backend> Receiver<'a, R, B> {
    pub(super) fn new(
        reader: R,
        backend: &'a B,
        session: Session<B::Volume>,
        Caller { line, elders, allowance, .. }: Caller<'a>,
        outbox: &'a Rc<Outbox>,
    ) -> Self {
        let inbox = Inbox::new(Lookahead::new(reader, line, allowance));
        let intake = Intake::new(inbox, outbox, line, backend.waking());
        Receiver { intake, backend, session, elders, has_received: false }
    }

    pub(super) fn volume(&self) -> &B::Volume {
        &self.session.volume
    }

    /// Whether the client has sent a request or a goodbye.
    pub(super) fn has_received(&self) -> bool {
        self.has_received
    }

    /// Ends well once the client has said goodbye and every request before that is finished.
    pub(super) async fn run(&mut self) -> Result<(), ConnectionError> {
        let (outbox, terms) = (self.intake.outbox, self.session.terms);
        loop {
            let (header, arrived) = self.intake.inbox.header().await?;
            self.has_received = true;
            if header.command == command::DISCONNECT {
                return self.intake.after_goodbye(outbox.drained()).await;
            }
            let request = Request::check(&header, arrived, terms);
            match self.take(request).await {
                Ok(()) => {}
                Err(Stop::Overdue { unread }) => {
                    let answer = |request| fail(self.backend, outbox, request);
                    refuse(&mut self.intake.inbox, terms, request, unread, answer).await?;
                }
                Err(Stop::Closed(error)) => return Err(error),
            }
        }
    }

    async fn take(&mut self, request: Request) -> Result<(), Stop> {
        let (Request { action, ticket }, need) = (request, request.need());
        let (outbox, unread) = (self.intake.outbox, ticket.header.payload());
        let turn = Turn { backend: self.backend, volume: &self.session.volume, need, unread };
        self.intake.wait_for(turn, outbox.room_for(ticket.weight)).await?;
        let answer = match action {
            // A flush covers only acknowledged writes, and those are durable already.
            Ok(Action::Flush) => Ok(Answer::Written),
            Ok(action) => {
                while need.writes
                    && let Some(elder) = self.elders.last()
                {
                    self.intake.wait_for(turn, elder.settled()).await?;
                    self.elders.pop();
                }
                return self.intake.submit(turn, action, ticket).await;
            }
            Err(failure) => {
                self.intake.inbox.discard(unread).await?;
                Err(failure)
            }
        };
        outbox.admit(ticket).send(answer);
        Ok(())
    }
}

impl<R, B: Backend> Drop for Receiver<'_, R, B> {
    fn drop(&mut self) {
        if self.intake.outbox.close() > 0 {
            self.backend.abandon(self.intake.outbox.connection);
        }
    }
}
