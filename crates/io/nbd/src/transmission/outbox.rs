//! Where a connection's replies gather, and the count of what it has in flight.

use std::cell::RefCell;
use std::rc::Rc;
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

/// A client that leaves this much of its replies untaken is not read from.
const UNSENT_BYTES_MAX: u64 = 4 << 20;

/// A client that is this slow to take some replies is itself the reason why its requests wait.
const SLOW_CLIENT_AFTER: Duration = Duration::from_secs(1);

/// The duty to answer one request. Dropping it answers with `EIO`, so the reply to a write must be
/// kept for as long as that write might still land.
pub struct Reply {
    outbox: Rc<Outbox>,
    /// Taken when the reply is sent.
    context: Option<ReplyContext>,
}

impl Reply {
    pub fn connection(&self) -> ConnectionId {
        self.outbox.connection
    }

    /// How long the request has waited for the server, in its socket too, as far as is known.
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
            self.outbox.post(&context, result);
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
    /// The data in `frames`.
    buffered: u64,
    /// Every request whose reply has not reached the socket. So a client that does not read its
    /// replies is not read from either.
    in_flight: Load,
    /// The bytes of those in `in_flight` that have been answered.
    unsent_bytes: u64,
    unanswered: usize,
    /// Replies are waiting for room in the socket.
    send_blocked: bool,
    /// When the client last finished dawdling.
    slow_until: Option<Instant>,
    /// Replies cannot be sent any more.
    broken: bool,
    closed: bool,
}

#[derive(Clone, Copy, Default)]
struct Load {
    requests: usize,
    bytes: u64,
}

impl Load {
    fn add(&mut self, context: &ReplyContext) {
        self.requests += 1;
        self.bytes += context.data_bytes;
    }

    fn remove(&mut self, part: Load) {
        self.requests -= part.requests;
        self.bytes -= part.bytes;
    }
}

impl Outbox {
    pub(super) fn new(
        connection: ConnectionId,
        limits: Limits,
        slow_buffer: Rc<SlowClientBuffer>,
    ) -> Rc<Outbox> {
        let (posted, delivered) = (Notify::new(), Notify::new());
        let (share, state) = (BufferShare::new(slow_buffer), RefCell::default());
        Rc::new(Outbox { connection, share, limits, state, posted, delivered })
    }

    pub(super) async fn room_for(&self, data_bytes: u64) {
        let Limits { requests, bytes, .. } = self.limits;
        self.until(|State { in_flight, unsent_bytes, .. }| {
            let fits = in_flight.requests < requests && in_flight.bytes + data_bytes <= bytes;
            in_flight.requests == 0 || fits && *unsent_bytes <= UNSENT_BYTES_MAX
        })
        .await;
    }

    pub(super) fn is_send_blocked(&self) -> bool {
        self.state.borrow().send_blocked
    }

    /// A refusal needs no room but for its reply.
    pub(super) async fn room_for_error_reply(&self) {
        self.until(|state| !state.send_blocked && state.posted.requests < self.limits.requests)
            .await;
    }

    /// Since when a request has waited through no fault of its client.
    pub(super) fn waiting_since(&self, arrived: Instant) -> Instant {
        self.state.borrow().slow_until.map_or(arrived, |slow_until| slow_until.max(arrived))
    }

    pub(super) async fn drained(&self) {
        self.until(|state| state.in_flight.requests == 0).await;
    }

    async fn until(&self, holds: impl Fn(&State) -> bool) {
        while !holds(&self.state.borrow()) {
            self.delivered.notified().await;
        }
    }

    pub(super) fn admit(self: &Rc<Self>, context: ReplyContext) -> Reply {
        let mut state = self.state.borrow_mut();
        state.in_flight.add(&context);
        state.unanswered += 1;
        Reply { outbox: self.clone(), context: Some(context) }
    }

    fn post(&self, context: &ReplyContext, result: Result<Answer, Failure>) {
        let mut state = self.state.borrow_mut();
        if state.closed {
            return;
        }
        let data = result.as_ref().map_or(0, Answer::data_len);
        state.buffered += data;
        self.share.add(data);
        encode::reply(&mut state.frames, context, result);
        state.unanswered -= 1;
        state.unsent_bytes += context.data_bytes;
        state.posted.add(context);
        if state.posted.requests == 1 {
            self.posted.notify_one();
        }
    }

    /// Writes replies as they are posted, and drops them once the socket has failed. That does
    /// not end the connection, since a client may say goodbye and leave without its replies.
    /// Returns only to cut the client off.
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
            state.in_flight.remove(batch);
            state.unsent_bytes -= batch.bytes;
            self.delivered.notify_waiters();
        }
    }

    pub(super) fn is_broken(&self) -> bool {
        self.state.borrow().broken
    }

    /// Returns how many replies the backend still holds.
    pub(super) fn close(&self) -> usize {
        self.share.clear();
        self.state.replace(State { closed: true, ..State::default() }).unanswered
    }
}
