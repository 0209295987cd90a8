//! Queues and writes a connection's replies, and counts its requests in flight.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;
use std::{fmt, mem};

use bytes::BufMut;
use tokio::io::AsyncWrite;
use tokio::sync::{Mutex, Notify};
use tokio::time::Instant;

use super::encode;
use super::frames::Frames;
use super::request::ReplyContext;
use super::sightings::Sightings;
use super::slow_buffer::{BufferShare, SlowClientBuffer};
use crate::client_socket::ClientSocket;
use crate::wire::command;
use crate::{Answer, ConnectionError, Failure, Limits};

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
}

impl Reply {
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
        f.debug_tuple("Reply").field(&self.context).finish()
    }
}

/// One connection's queue of replies.
pub(super) struct Outbox {
    pub(super) share: BufferShare,
    pub(super) sightings: Sightings,
    /// Held while the client is checked for lack of a recent sighting, so that one byte serves all.
    /// It has the time at which such a check last failed.
    pub(super) checking: Mutex<Option<Instant>>,
    /// It leads nowhere if the stream is not a socket.
    socket: Weak<ClientSocket>,
    /// Whether the client takes structured replies.
    structured: bool,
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
    in_flight: Load,
    /// The data bytes of the requests in `in_flight` that have been answered.
    unsent_bytes: u64,
    unanswered: usize,
    has_last_write_failed: bool,
    /// How many bytes of the next reply have been queued ahead of it.
    sent_ahead: usize,
    /// Whether a batch of replies is being written, and so may be waiting for room in the socket.
    send_blocked: bool,
    /// When the last write that took longer than [`SLOW_CLIENT_AFTER`] ended.
    slow_until: Option<Instant>,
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
        socket: Weak<ClientSocket>,
        structured: bool,
        limits: Limits,
        slow_buffer: Rc<SlowClientBuffer>,
    ) -> Rc<Outbox> {
        let (posted, delivered) = (Notify::new(), Notify::new());
        let (share, state) = (BufferShare::new(slow_buffer), RefCell::default());
        let (sightings, checking) = (Sightings::new(), Mutex::default());
        Rc::new(Outbox {
            share,
            sightings,
            checking,
            socket,
            structured,
            limits,
            state,
            posted,
            delivered,
        })
    }

    pub(super) fn socket(&self) -> Option<Rc<ClientSocket>> {
        self.socket.upgrade()
    }

    /// Sees to it that the client is sent at least one more byte. Returns false if that has to wait
    /// for a reply, because all that is known of the next one has been sent.
    pub(super) fn send_something(&self) -> bool {
        let mut state = self.state.borrow_mut();
        if state.posted.requests == 0 {
            let start = encode::common_start(self.structured);
            let Some(byte) = start.get(state.sent_ahead) else { return false };
            state.frames.header().put_u8(*byte);
            state.sent_ahead += 1;
            self.posted.notify_one();
        }
        true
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

    /// Waits until an error reply can be queued. The limits on requests in flight do not apply.
    pub(super) async fn room_for_error_reply(&self) {
        self.until(|state| !state.send_blocked && state.posted.requests < self.limits.requests)
            .await;
    }

    /// The start of a request's wait, leaving out the time for which the client itself was slow.
    pub(super) fn waiting_since(&self, arrived: Instant) -> Instant {
        self.state.borrow().slow_until.map_or(arrived, |slow_until| slow_until.max(arrived))
    }

    /// Waits until the reply that has been begun is complete, if a submitted request can complete it.
    pub(super) async fn begun_reply_ended(&self) {
        self.until(|state| state.sent_ahead == 0 || state.unanswered == 0).await;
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
        let data = result.as_ref().map_or(0, |answer| encode::data_len(context, answer));
        if [command::WRITE, command::WRITE_ZEROES, command::TRIM].contains(&context.header.command)
        {
            state.has_last_write_failed = result.is_err();
        }
        state.buffered += data;
        self.share.add(data);
        match mem::take(&mut state.sent_ahead) {
            0 => encode::reply(&mut state.frames, context, result),
            sent => encode::rest_of_reply(&mut state.frames, context, result, sent),
        }
        state.unanswered -= 1;
        state.unsent_bytes += context.data_bytes;
        state.posted.add(context);
        if state.posted.requests == 1 {
            self.posted.notify_one();
        }
    }

    /// Writes replies as they are posted. Returns when the socket fails, or when the client has
    /// to be disconnected.
    pub(super) async fn deliver(&self, mut out: impl AsyncWrite + Unpin) -> ConnectionError {
        let mut frames = Frames::default();
        loop {
            self.posted.notified().await;
            mem::swap(&mut frames, &mut self.state.borrow_mut().frames);
            let batch = mem::take(&mut self.state.borrow_mut().posted);
            let buffered = mem::take(&mut self.state.borrow_mut().buffered);
            self.state.borrow_mut().send_blocked = true;
            let began = Instant::now();
            self.socket().inspect(|socket| self.sightings.note_sending(began, socket.sent()));
            if let Err(error) = frames.write_to(&mut out, &self.share, began).await {
                return error;
            }
            self.share.remove(buffered);
            let mut state = self.state.borrow_mut();
            state.send_blocked = false;
            if began.elapsed() > SLOW_CLIENT_AFTER {
                state.slow_until = Some(Instant::now());
            }
            state.in_flight.remove(batch);
            state.unsent_bytes -= batch.bytes;
            self.delivered.notify_waiters();
        }
    }

    pub(super) fn sent_ahead(&self) -> usize {
        self.state.borrow().sent_ahead
    }

    pub(super) fn is_drained(&self) -> bool {
        self.state.borrow().in_flight.requests == 0
    }

    pub(super) fn has_last_write_failed(&self) -> bool {
        self.state.borrow().has_last_write_failed
    }

    pub(super) fn has_unanswered(&self) -> bool {
        self.state.borrow().unanswered > 0
    }

    pub(super) fn has_unsent_replies(&self) -> bool {
        let state = self.state.borrow();
        state.in_flight.requests > state.unanswered
    }

    pub(super) fn has_ended(&self) -> bool {
        self.state.borrow().closed
    }

    /// Discards the queued replies.
    pub(super) fn close(&self) {
        self.share.clear();
        self.state.replace(State { closed: true, ..State::default() });
    }
}
