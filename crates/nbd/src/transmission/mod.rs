//! The second phase: requests in, replies out, both at once on one task.

mod encode;
mod frames;
mod inbox;
mod outbox;
mod request;

use std::rc::Rc;

use tokio::io::{AsyncRead, AsyncWrite};

use self::inbox::Inbox;
use self::outbox::Outbox;
pub use self::outbox::Reply;
use self::request::{Action, Request};
use crate::handshake::Session;
use crate::wire::command;
use crate::{Answer, Backend, Command, ConnectionError, ConnectionId, Limits};

pub(crate) async fn run<B: Backend>(
    reader: impl AsyncRead + Unpin,
    writer: impl AsyncWrite + Unpin,
    backend: &B,
    session: Session<B::Volume>,
    id: ConnectionId,
    limits: Limits,
) -> Result<(), ConnectionError> {
    let connection = Connection { backend, session, outbox: Outbox::new(id, limits) };
    tokio::select! {
        // Replies first: somebody is waiting for them, and they make room for requests.
        biased;
        Err(error) = connection.outbox.deliver(writer) => Err(error.into()),
        ended = connection.receive(Inbox::new(reader)) => ended,
    }
}

struct Connection<'a, B: Backend> {
    backend: &'a B,
    session: Session<B::Volume>,
    outbox: Rc<Outbox>,
}

impl<B: Backend> Connection<'_, B> {
    /// Ends well once the client has said goodbye and has been sent every reply.
    async fn receive(
        &self,
        mut inbox: Inbox<impl AsyncRead + Unpin>,
    ) -> Result<(), ConnectionError> {
        loop {
            let header = inbox.header().await?;
            if header.command == command::DISCONNECT {
                self.outbox.drained().await;
                return Ok(());
            }
            let request = Request::check(&header, self.session.terms);
            self.outbox.room_for(request.ticket.weight).await;

            let (offset, len) = (header.offset, u64::from(header.len));
            let command = match request.action {
                Ok(Action::Read) => Command::Read { offset, len },
                Ok(Action::Write) => {
                    Command::Write { offset, data: inbox.payload(header.payload()).await? }
                }
                Ok(Action::Zero) => Command::Zero { offset, len },
                Ok(Action::Map) => Command::Map { offset, len },
                Ok(Action::Flush) => {
                    // A flush covers only acknowledged writes, and those are durable already.
                    self.outbox.admit(request.ticket).send(Ok(Answer::Written));
                    continue;
                }
                Err(failure) => {
                    inbox.discard(header.payload()).await?;
                    self.outbox.admit(request.ticket).send(Err(failure));
                    continue;
                }
            };
            self.backend.submit(&self.session.volume, command, self.outbox.admit(request.ticket));
        }
    }
}

impl<B: Backend> Drop for Connection<'_, B> {
    fn drop(&mut self) {
        if self.outbox.close() > 0 {
            self.backend.abandon(self.outbox.connection);
        }
    }
}
