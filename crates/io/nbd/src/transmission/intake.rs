//! Holds a request back until its turn comes, or its client has gone, or it is overdue.

use std::future::{pending, ready};
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::AsyncRead;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::inbox::Inbox;
use super::outbox::Outbox;
use super::request::{Action, Ticket};
use crate::line::Line;
use crate::{Backend, Command, ConnectionError, Need};

/// How often the backend is asked whether a waiting request is overdue.
const GLANCE: Duration = Duration::from_millis(100);

/// A payload that takes longer to arrive does so because its client is slow.
const PROMPT: Duration = Duration::from_millis(500);

/// A request that waits for its turn.
pub(super) struct Turn<'a, B: Backend> {
    pub(super) backend: &'a B,
    pub(super) volume: &'a B::Volume,
    pub(super) need: Need,
    /// The bytes before the next header.
    pub(super) unread: usize,
}

/// Why a request does not reach the backend.
pub(super) enum Stop {
    Overdue { unread: usize },
    Closed(ConnectionError),
}

/// The client's stream, and whether what is left in it still counts.
pub(super) struct Intake<'a, R> {
    pub(super) inbox: Inbox<'a, R>,
    pub(super) outbox: &'a Rc<Outbox>,
    line: Option<&'a Line>,
    waking: Option<watch::Receiver<bool>>,
    /// The client has hung up, but there is a goodbye among the requests that it left.
    said_goodbye: bool,
}

impl<'a, R: AsyncRead + Unpin> Intake<'a, R> {
    pub(super) fn new(
        inbox: Inbox<'a, R>,
        outbox: &'a Rc<Outbox>,
        line: Option<&'a Line>,
        waking: Option<watch::Receiver<bool>>,
    ) -> Self {
        Intake { inbox, outbox, line, waking, said_goodbye: false }
    }

    pub(super) async fn submit<B: Backend>(
        &mut self,
        mut turn: Turn<'_, B>,
        action: Action,
        ticket: Ticket,
    ) -> Result<(), Stop> {
        let permit = self.first_permit(turn).await?;
        let (offset, len) = (ticket.header.offset, u64::from(ticket.header.len));
        let (command, permit) = match action {
            Action::Read => (Command::Read { offset, len }, permit),
            Action::Write => {
                let (data, permit) = self.payload(&mut turn, permit).await?;
                (Command::Write { offset, data }, permit)
            }
            Action::Zero => (Command::Zero { offset, len }, permit),
            Action::Map => (Command::Map { offset, len }, permit),
            Action::Flush => unreachable!("a flush is answered on the spot"),
        };
        let reply = self.outbox.admit(Ticket { since: turn.need(self.outbox).since, ..ticket });
        turn.backend.submit(turn.volume, command, reply, permit);
        Ok(())
    }

    /// The hoard may fill while a request waits for its permit, which it then must not sit on.
    async fn first_permit<B: Backend>(&mut self, turn: Turn<'_, B>) -> Result<B::Permit, Stop> {
        let share = &self.outbox.share;
        loop {
            let permit = self.permit(turn).await?;
            if share.has_room(turn.need.bytes) {
                return Ok(permit);
            }
            drop(permit);
            self.wait_for(turn, share.room_for(turn.need.bytes)).await?;
        }
    }

    async fn permit<B: Backend>(&mut self, turn: Turn<'_, B>) -> Result<B::Permit, Stop> {
        self.wait_for(turn, turn.backend.permit(turn.volume, turn.need(self.outbox))).await
    }

    /// A client that stalls in the middle of a payload gives its permit up, so that others can go on.
    async fn payload<B: Backend>(
        &mut self,
        turn: &mut Turn<'_, B>,
        permit: B::Permit,
    ) -> Result<(Bytes, B::Permit), Stop> {
        let len = std::mem::take(&mut turn.unread);
        let began = (!self.inbox.holds(len)).then(Instant::now);
        if self.inbox.arrives_steadily(len).await? {
            let data = self.inbox.payload(len).await?;
            turn.need.since +=
                began.map_or(Duration::ZERO, |at| at.elapsed().saturating_sub(PROMPT));
            // Like the wait for a new permit below, this notices a client that has gone meanwhile.
            return Ok((data, self.wait(0, ready(permit)).await?));
        }
        drop(permit);
        let share = &self.outbox.share;
        share.add(turn.need.bytes);
        while !self.inbox.holds(len) {
            share.patiently(self.inbox.read_more()).await??;
        }
        let data = self.inbox.payload(len).await?;
        turn.need.since = Instant::now();
        let permit = self.permit(*turn).await;
        share.remove(turn.need.bytes);
        Ok((data, permit?))
    }

    pub(super) async fn wait_for<T>(
        &mut self,
        turn: Turn<'_, impl Backend>,
        event: impl Future<Output = T>,
    ) -> Result<T, Stop> {
        let outbox = self.outbox;
        let in_time = async {
            tokio::select! {
                biased;
                value = event => Ok(value),
                () = turn.overdue(outbox) => Err(Stop::Overdue { unread: turn.unread }),
            }
        };
        self.wait(turn.unread, in_time).await?
    }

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
        let (mut held, outbox) = (false, self.outbox);
        // Nothing need be known of a client that does not take its replies.
        let look_ahead = self.inbox.look_ahead(|| !outbox.is_clogged());
        let happened = tokio::select! {
            biased;
            () = hang_up(self.line, outbox) => None,
            value = &mut event => Some(value),
            () = async { held = true; look_ahead.await } => None,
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
    pub(super) async fn after_goodbye<T>(
        &self,
        event: impl Future<Output = T>,
    ) -> Result<T, ConnectionError> {
        let too_late = async {
            let mut waking = self.waking.clone()?;
            hang_up(self.line, self.outbox).await;
            waking.wait_for(|waking| *waking).await.ok().map(drop)
        };
        tokio::select! {
            biased;
            Some(()) = too_late => Err(ConnectionError::Gone),
            value = event => Ok(value),
        }
    }
}

async fn hang_up(line: Option<&Line>, outbox: &Outbox) {
    match line {
        _ if outbox.is_broken() => {}
        Some(line) => line.hang_up().await,
        None => pending().await,
    }
}

impl<B: Backend> Turn<'_, B> {
    fn need(&self, outbox: &Outbox) -> Need {
        Need { since: outbox.waiting_since(self.need.since), ..self.need }
    }

    async fn overdue(&self, outbox: &Outbox) {
        let is_overdue = || self.backend.is_overdue(self.volume, self.need(outbox));
        loop {
            if is_overdue() {
                outbox.room_for_refusal().await;
                if is_overdue() {
                    return;
                }
            }
            sleep(GLANCE).await;
        }
    }
}

impl<B: Backend> Clone for Turn<'_, B> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<B: Backend> Copy for Turn<'_, B> {}

impl From<ConnectionError> for Stop {
    fn from(error: ConnectionError) -> Stop {
        Stop::Closed(error)
    }
}

impl From<io::Error> for Stop {
    fn from(error: io::Error) -> Stop {
        Stop::Closed(error.into())
    }
}
