//! Takes a client's requests to the backend, for as long as the client is there.

use std::future::{pending, ready};
use std::pin::pin;
use std::rc::Rc;

use bytes::Bytes;
use tokio::io::AsyncRead;
use tokio::sync::watch;

use super::hoard::Hoard;
use super::inbox::Inbox;
use super::outbox::Outbox;
use super::request::{Action, Request, Ticket};
use crate::handshake::Session;
use crate::line::{Elder, Line};
use crate::wire::{RequestHeader, command};
use crate::{Answer, Backend, Command, ConnectionError, ConnectionId, Need};

/// Who is at the other end.
pub(crate) struct Caller<'a> {
    pub(crate) id: ConnectionId,
    /// None if the stream is not a socket.
    pub(crate) line: Option<&'a Line>,
    /// Those that the first write must wait for.
    pub(crate) elders: Vec<Elder>,
    pub(crate) hoard: Rc<Hoard>,
}

pub(super) struct Receiver<'a, R, B: Backend> {
    intake: Intake<'a, R>,
    backend: &'a B,
    session: Session<B::Volume>,
    elders: Vec<Elder>,
}

impl<'a, R: AsyncRead + Unpin, B: Backend> Receiver<'a, R, B> {
    pub(super) fn new(
        reader: R,
        backend: &'a B,
        session: Session<B::Volume>,
        Caller { line, elders, .. }: Caller<'a>,
        outbox: &'a Rc<Outbox>,
    ) -> Self {
        let (inbox, waking) = (Inbox::new(reader), backend.waking());
        let intake = Intake { inbox, outbox, line, waking, said_goodbye: false };
        Receiver { intake, backend, session, elders }
    }

    /// Ends well once the client has said goodbye and every request before that is finished.
    pub(super) async fn run(&mut self) -> Result<(), ConnectionError> {
        loop {
            let header = self.intake.inbox.header().await?;
            if header.command == command::DISCONNECT {
                return self.intake.after_goodbye(self.intake.outbox.drained()).await;
            }
            self.take(header).await?;
        }
    }

    async fn take(&mut self, header: RequestHeader) -> Result<(), ConnectionError> {
        let Request { action, ticket } = Request::check(&header, self.session.terms);
        let outbox = self.intake.outbox;
        self.intake.wait(header.payload(), outbox.room_for(ticket.weight)).await?;
        let answer = match action {
            // A flush covers only acknowledged writes, and those are durable already.
            Ok(Action::Flush) => Ok(Answer::Written),
            Ok(action) => {
                return self.submit(action, ticket).await;
            }
            Err(failure) => {
                self.intake.inbox.discard(header.payload()).await?;
                Err(failure)
            }
        };
        outbox.admit(ticket).send(answer);
        Ok(())
    }

    async fn submit(&mut self, action: Action, ticket: Ticket) -> Result<(), ConnectionError> {
        let header = ticket.header;
        let need = Need { bytes: ticket.weight, writes: action.writes() };
        while need.writes
            && let Some(elder) = self.elders.pop()
        {
            self.intake.wait(header.payload(), elder.settled()).await?;
        }
        let permit = self.first_permit(header.payload(), need).await?;
        let (offset, len) = (header.offset, u64::from(header.len));
        let (command, permit) = match action {
            Action::Read => (Command::Read { offset, len }, permit),
            Action::Write => {
                let (data, permit) = self.payload(header.payload(), need, permit).await?;
                (Command::Write { offset, data }, permit)
            }
            Action::Zero => (Command::Zero { offset, len }, permit),
            Action::Map => (Command::Map { offset, len }, permit),
            Action::Flush => unreachable!("a flush is answered on the spot"),
        };
        let reply = self.intake.outbox.admit(ticket);
        self.backend.submit(&self.session.volume, command, reply, permit);
        Ok(())
    }

    /// The hoard may fill while a request waits for its permit, which it then must not sit on.
    async fn first_permit(
        &mut self,
        unread: usize,
        need: Need,
    ) -> Result<B::Permit, ConnectionError> {
        let share = &self.intake.outbox.share;
        loop {
            let permit = self.permit(unread, need).await?;
            if share.has_room(need.bytes) {
                return Ok(permit);
            }
            drop(permit);
            self.intake.wait(unread, share.room_for(need.bytes)).await?;
        }
    }

    async fn permit(&mut self, unread: usize, need: Need) -> Result<B::Permit, ConnectionError> {
        self.intake.wait(unread, self.backend.permit(&self.session.volume, need)).await
    }

    /// A client that stalls in the middle of a payload gives its permit up, so that others can go on.
    async fn payload(
        &mut self,
        len: usize,
        need: Need,
        permit: B::Permit,
    ) -> Result<(Bytes, B::Permit), ConnectionError> {
        let Intake { inbox, outbox, .. } = &mut self.intake;
        if inbox.arrives_steadily(len).await? {
            let data = inbox.payload(len).await?;
            // Like the wait for a new permit below, this notices a client that has gone meanwhile.
            return Ok((data, self.intake.wait(0, ready(permit)).await?));
        }
        drop(permit);
        let share = &outbox.share;
        share.add(need.bytes);
        while !inbox.holds(len) {
            share.patiently(inbox.read_more()).await??;
        }
        let data = inbox.payload(len).await?;
        let permit = self.permit(0, need).await?;
        self.intake.outbox.share.remove(need.bytes);
        Ok((data, permit))
    }
}

impl<R, B: Backend> Drop for Receiver<'_, R, B> {
    fn drop(&mut self) {
        if self.intake.outbox.close() > 0 {
            self.backend.abandon(self.intake.outbox.connection);
        }
    }
}

/// The client's stream, and whether what is left in it still counts.
struct Intake<'a, R> {
    inbox: Inbox<R>,
    outbox: &'a Rc<Outbox>,
    line: Option<&'a Line>,
    waking: Option<watch::Receiver<bool>>,
    /// The client has hung up, but there is a goodbye among the requests that it left.
    said_goodbye: bool,
}

impl<R: AsyncRead + Unpin> Intake<'_, R> {
    /// Fails as soon as the client has gone without a goodbye. The next header is `unread` bytes on.
    async fn wait<T>(
        &mut self,
        unread: usize,
        event: impl Future<Output = T>,
    ) -> Result<T, ConnectionError> {
        let mut event = pin!(event);
        if self.said_goodbye {
            return self.after_goodbye(event).await;
        }
        let mut held = false;
        let happened = tokio::select! {
            biased;
            () = self.hang_up() => None,
            value = &mut event => Some(value),
            () = async { held = true; pending().await } => None,
        };
        // Room is made by sending replies, and the runtime has yet to hear of a reset they provoked.
        if happened.is_none() || held && self.line.is_some_and(Line::has_hung_up) {
            self.inbox.find_goodbye(unread).await?;
            self.said_goodbye = true;
        }
        match happened {
            Some(value) => Ok(value),
            None => self.after_goodbye(event).await,
        }
    }

    /// Fails if the client has gone and the backend is [waking](Backend::waking).
    async fn after_goodbye<T>(&self, event: impl Future<Output = T>) -> Result<T, ConnectionError> {
        let too_late = async {
            let mut waking = self.waking.clone()?;
            self.hang_up().await;
            waking.wait_for(|waking| *waking).await.ok().map(drop)
        };
        tokio::select! {
            biased;
            Some(()) = too_late => Err(ConnectionError::Gone),
            value = event => Ok(value),
        }
    }

    async fn hang_up(&self) {
        match self.line {
            _ if self.outbox.is_broken() => {}
            Some(line) => line.hang_up().await,
            None => pending().await,
        }
    }
}
