//! Waits for a request's permit, reads its payload and submits it to the backend.
//!
//! Every wait also watches for a hang-up. A host that has closed its socket may already have
//! rewritten the same blocks by another connection, so its remaining requests are dropped. They are
//! carried out only for a client that has sent `NBD_CMD_DISC` and still waits for the replies.
//! A close may also be stuck behind a write that the network has held up, so a write is taken only
//! from a client that has just been seen, unless the backend fences late writes.
//! The waits for capacity also end when the backend says that the request is overdue.

use std::future::{pending, ready};
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::AsyncRead;
use tokio::time::{Instant, sleep, timeout};

use super::inbox::Inbox;
use super::outbox::Outbox;
use super::probe::ClientProbe;
use super::request::{Action, ReplyContext};
use super::sightings::RECENT;
use crate::client_socket::ClientSocket;
use crate::{Backend, Command, ConnectionError, RequestInfo};

/// How often the backend is asked whether a waiting request is overdue.
const DEADLINE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Time spent receiving a payload beyond this is the client's delay, and does not count towards the
/// request's deadline.
const PAYLOAD_GRACE: Duration = Duration::from_millis(500);

/// A request whose header has been read, but which has not been submitted yet.
pub(super) struct PendingRequest<'a, B: Backend> {
    pub(super) backend: &'a B,
    pub(super) volume: &'a B::Volume,
    pub(super) info: RequestInfo,
    /// The number of payload bytes before the next header.
    pub(super) unread: usize,
}

/// Why a request does not reach the backend.
pub(super) enum Stop {
    Overdue { unread: usize },
    Closed(ConnectionError),
}

/// Reads a connection's requests, and tracks whether they are still valid after a hang-up.
pub(super) struct RequestReader<'a, R> {
    pub(super) inbox: Inbox<'a, R>,
    pub(super) outbox: &'a Rc<Outbox>,
    socket: Option<&'a ClientSocket>,
    /// Whether a write is taken only from a client that has just been seen.
    checks_writers: bool,
    /// Whether the client has stopped sending, has left `NBD_CMD_DISC` among its unread requests, and
    /// was then still there to take the replies.
    sent_disconnect: bool,
}

impl<'a, R: AsyncRead + Unpin> RequestReader<'a, R> {
    pub(super) fn new(
        inbox: Inbox<'a, R>,
        outbox: &'a Rc<Outbox>,
        socket: Option<&'a ClientSocket>,
        checks_writers: bool,
    ) -> Self {
        RequestReader { inbox, outbox, socket, checks_writers, sent_disconnect: false }
    }

    pub(super) async fn submit<B: Backend>(
        &mut self,
        mut request: PendingRequest<'_, B>,
        action: Action,
        context: ReplyContext,
    ) -> Result<(), Stop> {
        let permit = self.first_permit(request).await?;
        let (offset, len) = (context.header.offset, u64::from(context.header.len));
        let (command, permit) = match action {
            Action::Read => (Command::Read { offset, len }, permit),
            Action::Write => {
                let (data, permit) = self.payload(&mut request, permit).await?;
                (Command::Write { offset, data }, permit)
            }
            Action::Zero => (Command::Zero { offset, len }, permit),
            Action::Map => (Command::Map { offset, len }, permit),
            Action::Flush => unreachable!("a flush is answered on the spot"),
        };
        let reply =
            self.outbox.admit(ReplyContext { since: request.info(self.outbox).since, ..context });
        request.backend.submit(request.volume, command, reply, permit);
        Ok(())
    }

    /// Gets a permit at a moment when the slow-client buffer also has room. That buffer may fill
    /// during the wait, and the request must not hold a permit while it waits for the buffer.
    async fn first_permit<B: Backend>(
        &mut self,
        request: PendingRequest<'_, B>,
    ) -> Result<B::Permit, Stop> {
        let (share, mut full_since) = (&self.outbox.share, None);
        loop {
            let permit = self.permit(request).await?;
            if share.has_room(request.info.bytes) {
                return Ok(permit);
            }
            drop(permit);
            let since = *full_since.get_or_insert_with(Instant::now);
            self.wait_for(request, share.room_for(request.info.bytes, since)).await?;
        }
    }

    async fn permit<B: Backend>(
        &mut self,
        request: PendingRequest<'_, B>,
    ) -> Result<B::Permit, Stop> {
        let probe = self.probe();
        if request.info.writes
            && self.checks_writers
            && !probe.was_seen_lately()
            && !self.wait_for(request, probe.is_still_there_for_new_write()).await?
        {
            return Err(ConnectionError::Gone.into());
        }
        self.wait_for(request, request.backend.permit(request.volume, request.info(self.outbox)))
            .await
    }

    /// Reads a write's payload. If the client is slow, the permit is released so that other
    /// connections can proceed, and a new one is taken once the payload is complete.
    async fn payload<B: Backend>(
        &mut self,
        request: &mut PendingRequest<'_, B>,
        permit: B::Permit,
    ) -> Result<(Bytes, B::Permit), Stop> {
        let len = std::mem::take(&mut request.unread);
        let began = (!self.inbox.holds(len)).then(Instant::now);
        // Without reading ahead, only a permit shows a client's speed. A line of slow clients would
        // add up, so after one of them the others keep theirs only for what has arrived.
        let share = &self.outbox.share;
        let is_hurried = began.is_some() && self.inbox.read_ahead_ran_out() && share.was_held_up();
        let is_prompt = match is_hurried {
            true => self.inbox.has_arrived(len).await?,
            false => self.inbox.arrives_promptly(len).await?,
        };
        if is_prompt && self.is_there_after_payload(began).await {
            let data = self.inbox.payload(len).await?;
            request.info.since +=
                began.map_or(Duration::ZERO, |at| at.elapsed().saturating_sub(PAYLOAD_GRACE));
            // This call detects a client that hung up meanwhile, as the wait for a new permit does
            // below.
            return Ok((data, self.wait(0, ready(permit)).await?));
        }
        drop(permit);
        if !is_prompt && !is_hurried {
            share.note_hold_up();
        }
        let began = began.unwrap_or_else(Instant::now);
        share.add(request.info.bytes);
        while !self.inbox.holds(len) {
            share.wait_for_client(began, self.inbox.read_quarter_of(len)).await??;
        }
        let data = self.inbox.payload(len).await?;
        if !is_hurried || began.elapsed() > PAYLOAD_GRACE {
            request.info.since = Instant::now();
        }
        let permit = self.permit(*request).await;
        share.remove(request.info.bytes);
        Ok((data, permit?))
    }

    /// The network may have held up the end of a payload that `began` to arrive a while ago. The
    /// write keeps its permit during this check, so it cannot wait long.
    async fn is_there_after_payload(&self, began: Option<Instant>) -> bool {
        !self.checks_writers
            || began.is_none_or(|at| at.elapsed() < RECENT)
            || timeout(RECENT, self.probe().is_still_there_for_new_write()).await == Ok(true)
    }

    pub(super) async fn wait_for<T>(
        &mut self,
        request: PendingRequest<'_, impl Backend>,
        event: impl Future<Output = T>,
    ) -> Result<T, Stop> {
        let outbox = self.outbox;
        let in_time = async {
            tokio::select! {
                biased;
                value = event => Ok(value),
                () = request.overdue(outbox) => Err(Stop::Overdue { unread: request.unread }),
            }
        };
        self.wait(request.unread, in_time).await?
    }

    /// Awaits `event`, but fails as soon as the client is known to have gone. The next
    /// header starts `unread` bytes into the stream.
    async fn wait<T>(
        &mut self,
        unread: usize,
        event: impl Future<Output = T>,
    ) -> Result<T, ConnectionError> {
        let mut event = pin!(event);
        if self.sent_disconnect {
            return self.after_disconnect(event).await;
        }
        let (mut held, outbox) = (false, self.outbox);
        // A client that does not read its replies causes its own delay, so its requests need no
        // timestamps.
        let read_ahead_while = self.inbox.read_ahead_while(|| !outbox.is_send_blocked());
        let happened = tokio::select! {
            biased;
            () = hang_up(self.socket) => None,
            value = &mut event => Some(value),
            () = async { held = true; read_ahead_while.await } => None,
        };
        // Sending replies is what ends a wait, and it may also have caused an RST that the runtime
        // has not reported yet. So after a wait, ask the kernel directly.
        if happened.is_none() || held && self.socket.is_some_and(ClientSocket::has_hung_up) {
            self.inbox.find_disconnect(unread).await?;
            if !self.probe().is_present().await {
                return Err(ConnectionError::Gone);
            }
            self.sent_disconnect = true;
        }
        match happened {
            Some(value) => Ok(value),
            None => self.after_disconnect(event).await,
        }
    }

    /// Waits until every reply has been sent, once `NBD_CMD_DISC` has been read. Fails if the client
    /// does not wait for them, so that the backend abandons its requests.
    pub(super) async fn finish(&self) -> Result<(), ConnectionError> {
        let gone = async {
            hang_up(self.socket).await;
            let probe = self.probe();
            if !self.outbox.has_unanswered() || probe.is_present().await {
                probe.gone().await;
            }
        };
        tokio::select! {
            biased;
            () = self.outbox.drained() => Ok(()),
            () = gone => Err(ConnectionError::Gone),
        }
    }

    /// Awaits `event` for a client that has stopped sending, and fails if it closes its socket.
    async fn after_disconnect<T>(
        &self,
        event: impl Future<Output = T>,
    ) -> Result<T, ConnectionError> {
        let probe = self.probe();
        tokio::select! {
            biased;
            () = probe.gone() => Err(ConnectionError::Gone),
            value = event => Ok(value),
        }
    }

    fn probe(&self) -> ClientProbe {
        ClientProbe(self.outbox.clone())
    }
}

async fn hang_up(socket: Option<&ClientSocket>) {
    match socket {
        Some(socket) => socket.hang_up().await,
        None => pending().await,
    }
}

impl<B: Backend> PendingRequest<'_, B> {
    fn info(&self, outbox: &Outbox) -> RequestInfo {
        RequestInfo { since: outbox.waiting_since(self.info.since), ..self.info }
    }

    async fn overdue(&self, outbox: &Outbox) {
        let is_overdue = || self.backend.is_overdue(self.volume, self.info(outbox));
        loop {
            if is_overdue() {
                outbox.room_for_error_reply().await;
                if is_overdue() {
                    return;
                }
            }
            sleep(DEADLINE_POLL_INTERVAL).await;
        }
    }
}

impl<B: Backend> Clone for PendingRequest<'_, B> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<B: Backend> Copy for PendingRequest<'_, B> {}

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
