//! Queues and writes a connection's replies, and counts its requests in flight.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, mem};

use tokio::io::AsyncWrite;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::encode;
use super::frames::Frames;
use super::request::ReplyContext;
use super::slow_buffer::{BufferShare, SlowClientBuffer};
use crate::{Answer, ConnectionError, ConnectionId, Failure, Limits};

/// No further request is admitted while answered requests of more than this many bytes wait to be
/// written.
const UNSENT_BYTES_MAX: u64 = 4 << 20;

/// If writing a batch of replies takes this long, the client is slow, and the time until then does
/// not count towards its requests' deadlines.
const SLOW_CLIENT_AFTER: Duration = Duration::from_secs(1);

/// The handle through which the backend answers one request. Dropping it answers with `EIO`, so the
/// reply to a write must be kept for as long as that write might still be applied.
pub struct Reply {
    outbox: Rc<Outbox>,
    /// `None` once the reply has been sent.
    context: Option<ReplyContext>,
    /// How many requests the connection admitted before this one.
    serial: u64,
}

impl Reply {
    pub fn connection(&self) -> ConnectionId {
        self.outbox.connection
    }

    /// How long the request has waited for the server, including the known part of its time in the
    /// socket.
    pub fn waited(&self) -> Duration {
        self.context.map_or(Duration::ZERO, |context| context.since.elapsed())
    }

    /// Never blocks, and never calls the backend. Replies sent before the connection's task next
    /// runs share one write. If the connection has ended it does nothing.
    ///
    /// # Panics
    /// If the answer is not what the [`Command`](crate::Command) calls for.
    pub fn send(mut self, result: Result<Answer, Failure>) {
        self.finish(result);
    }

    fn finish(&mut self, result: Result<Answer, Failure>) {
        if let Some(context) = self.context.take() {
            self.outbox.post(self.serial, &context, result);
        }
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        self.finish(Err(Failure::Io("the server gave up on the request")));
    }
}

impl fmt::Debug for Reply {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Reply").field(&self.connection()).field(&self.context).finish()
    }
}

/// One connection's queue of replies.
pub(super) struct Outbox {
    pub(super) connection: ConnectionId,
    pub(super) share: BufferShare,
    limits: Limits,
    state: RefCell<State>,
    posted: Notify,
    delivered: Notify,
}

#[derive(Default)]
struct State {
    frames: Frames,
    /// The requests that `frames` answers.
    posted: Load,
    /// The number of data bytes in `frames`.
    buffered: u64,
    /// Every request whose reply has not been written to the socket. Counting these applies
    /// backpressure to a client that does not read its replies.
    in_flight: usize,
    /// The data bytes of the requests in `in_flight` that have been answered.
    unsent_bytes: u64,
    /// When each request began to wait, from the oldest that is unanswered on. The entries of those
    /// that have been answered are `None`.
    unanswered: VecDeque<Option<Instant>>,
    /// The serial number of the first of those.
    oldest_serial: u64,
    /// Whether a batch of replies is being written, and so may be waiting for room in the socket.
    send_blocked: bool,
    /// When the last write that took longer than [`SLOW_CLIENT_AFTER`] ended.
    slow_until: Option<Instant>,
    /// Whether a write has failed, so that no more replies can be sent.
    broken: bool,
    closed: bool,
}

#[derive(Clone, Copy, Default)]
struct Load {
    requests: usize,
    bytes: u64,
}

impl Outbox {
    pub(super) fn new(
        connection: ConnectionId,
        limits: Limits,
        slow_buffer: Arc<SlowClientBuffer>,
    ) -> Rc<Outbox> {
        let (posted, delivered) = (Notify::new(), Notify::new());
        let (share, state) =
            (BufferShare::new(slow_buffer, limits.slow_client_bytes), RefCell::default());
        Rc::new(Outbox { connection, share, limits, state, posted, delivered })
    }

    pub(super) async fn room(&self) {
        self.until(|it| it.in_flight < self.limits.requests && it.unsent_bytes <= UNSENT_BYTES_MAX)
            .await;
    }

    /// Waits until an error reply can be queued. The limits on requests in flight do not apply.
    pub(super) async fn room_for_error_reply(&self) {
        self.until(|state| !state.send_blocked && state.posted.requests < self.limits.requests)
            .await;
    }

    /// The start of a request's wait, leaving out the time for which the client itself was slow.
    pub(super) fn waiting_since(&self, arrived: Instant) -> Instant {
        self.state.borrow().slow_until.map_or(arrived, |slow_until| slow_until.max(arrived))
    }

    /// When the connection becomes overdue, if a request that began to wait at `since` is held
    /// back.
    pub(super) fn deadline(&self, since: Instant) -> Instant {
        let oldest = self.state.borrow().unanswered.front().copied().flatten();
        self.waiting_since(oldest.map_or(since, |oldest| oldest.min(since))) + self.limits.wait_max
    }

    pub(super) async fn drained(&self) {
        self.until(|state| state.in_flight == 0).await;
    }

    async fn until(&self, holds: impl Fn(&State) -> bool) {
        while !holds(&self.state.borrow()) {
            self.delivered.notified().await;
        }
    }

    pub(super) fn admit(self: &Rc<Self>, context: ReplyContext) -> Reply {
        let mut state = self.state.borrow_mut();
        let serial = state.oldest_serial + state.unanswered.len() as u64;
        state.in_flight += 1;
        state.unanswered.push_back(Some(context.since));
        Reply { outbox: self.clone(), context: Some(context), serial }
    }

    fn post(&self, serial: u64, context: &ReplyContext, result: Result<Answer, Failure>) {
        let mut state = self.state.borrow_mut();
        if state.closed {
            return;
        }
        let data = result.as_ref().map_or(0, Answer::data_len);
        state.buffered += data;
        self.share.add(data);
        encode::reply(&mut state.frames, context, result);
        let index = (serial - state.oldest_serial) as usize;
        state.unanswered[index] = None;
        while state.unanswered.pop_front_if(|since| since.is_none()).is_some() {
            state.oldest_serial += 1;
        }
        state.unsent_bytes += context.data_bytes;
        state.posted.requests += 1;
        state.posted.bytes += context.data_bytes;
        if state.posted.requests == 1 {
            self.posted.notify_one();
        }
    }

    /// Writes replies as they are posted. If the socket fails, later replies are discarded but the
    /// connection continues, because a client may send `NBD_CMD_DISC` and close without reading
    /// them. Returns only when a slow client has to be disconnected.
    pub(super) async fn deliver(&self, mut out: impl AsyncWrite + Unpin) -> ConnectionError {
        let mut frames = Frames::default();
        loop {
            self.posted.notified().await;
            mem::swap(&mut frames, &mut self.state.borrow_mut().frames);
            let batch = mem::take(&mut self.state.borrow_mut().posted);
            let buffered = mem::take(&mut self.state.borrow_mut().buffered);
            self.state.borrow_mut().send_blocked = true;
            let began = Instant::now();
            let broken = self.is_broken()
                || match frames.write_to(&mut out, &self.share).await {
                    Err(error @ ConnectionError::SlowClient) => return error,
                    written => written.is_err(),
                };
            if broken {
                frames = Frames::default();
            }
            self.share.remove(buffered);
            let mut state = self.state.borrow_mut();
            (state.broken, state.send_blocked) = (broken, false);
            if began.elapsed() > SLOW_CLIENT_AFTER {
                state.slow_until = Some(Instant::now());
            }
            state.in_flight -= batch.requests;
            state.unsent_bytes -= batch.bytes;
            self.delivered.notify_waiters();
        }
    }

    pub(super) fn is_broken(&self) -> bool {
        self.state.borrow().broken
    }

    /// Discards the queued replies, and returns whether the backend has any left to answer.
    pub(super) fn close(&self) -> bool {
        self.share.clear();
        !self.state.replace(State { closed: true, ..State::default() }).unanswered.is_empty()
    }
}
