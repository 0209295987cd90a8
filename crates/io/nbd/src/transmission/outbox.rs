//! Queues and writes a connection's replies, and counts its requests in flight.

use std::time::Duration;
use std::{io, mem};

use tokio::time::Instant;

use super::frames::Frames;
use super::receipts::Receipts;
use super::request::ReplyContext;
use super::sightings::Sightings;
use super::slow_buffer::{BufferShare, Transfer};
use super::stream::Stream;
use super::turn::Turn;
use super::{Budgets, encode};
use crate::wire::command;
use crate::{Answer, ConnectionError, Failure};

/// No further request is admitted while answered requests of more than this many bytes wait to be
/// written.
const UNSENT_BYTES_MAX: u64 = 4 << 20;

/// If writing a batch of replies takes this long, the client is slow, and the time until then does
/// not count towards its requests' deadlines.
const SLOW_CLIENT_AFTER: Duration = Duration::from_secs(1);

/// One connection's queue of replies.
pub(super) struct Outbox {
    pub(super) share: BufferShare,
    pub(super) sightings: Sightings,
    pub(super) receipts: Receipts,
    /// Whether the client takes structured replies.
    structured: bool,
    limit: Load,
    /// Every request whose reply has not been written to the socket. Counting these applies
    /// backpressure to a client that does not read its replies.
    in_flight: Load,
    unanswered: usize,
    /// The replies for which the socket had no room, and those that follow them.
    blocked: Option<Box<(Batch, Transfer)>>,
    posted: Batch,
    has_last_write_failed: bool,
    /// The last [`Failure::Fenced`] of a write, unless one has succeeded since.
    fence: Option<Failure>,
    /// How many bytes of the next reply have been queued ahead of it.
    sent_ahead: usize,
    /// How many bytes of the next request have yet to be read, and until when they are waited for.
    lacking: Option<(usize, Instant)>,
    /// Whether a check has had to wait for those.
    pub(super) awaits_payload: bool,
    /// When the last write that took longer than [`SLOW_CLIENT_AFTER`] ended.
    slow_until: Option<Instant>,
}

#[derive(Default)]
struct Batch {
    frames: Frames,
    /// The requests that it answers.
    load: Load,
    /// The number of data bytes that it holds.
    buffered: u64,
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
        structured: bool,
        greeted: Instant,
        Budgets { limits, slow_buffer, .. }: &Budgets,
    ) -> Outbox {
        Outbox {
            share: BufferShare::new(slow_buffer.clone()),
            sightings: Sightings::new(greeted),
            receipts: Receipts::default(),
            structured,
            limit: Load { requests: limits.requests, bytes: limits.bytes },
            in_flight: Load::default(),
            unanswered: 0,
            blocked: None,
            posted: Batch::default(),
            has_last_write_failed: false,
            fence: None,
            sent_ahead: 0,
            lacking: None,
            awaits_payload: false,
            slow_until: None,
        }
    }

    pub(super) fn note_lacking(&mut self, bytes: usize, until: Instant) {
        self.lacking = (bytes > 0).then_some((bytes, until));
        self.awaits_payload &= bytes > 0;
    }

    /// Sees to it that the client is sent at least one more byte. Returns false if that has to wait
    /// for a reply, because all that is known of the next one has been sent. It also waits for a whole
    /// request, since a client may stop sending to read the reply that has begun.
    pub(super) fn send_something(&mut self, stream: &mut Stream) -> io::Result<bool> {
        if self.posted.load.requests == 0 {
            let is_awaited =
                |(bytes, until)| Instant::now() < until && stream.socket.unread() < bytes as u64;
            self.awaits_payload = self.unanswered == 0 && self.lacking.is_some_and(is_awaited);
            if self.awaits_payload {
                return Ok(false);
            }
            let Some(byte) = encode::common_start(self.structured).nth(self.sent_ahead) else {
                return Ok(false);
            };
            self.posted.frames.header().push(byte);
            self.sent_ahead += 1;
        }
        self.deliver(stream).map(|()| true)
    }

    pub(super) fn has_room_for(&self, data_bytes: u64) -> bool {
        let Load { requests, bytes } = self.in_flight;
        let unsent = self.posted.load.bytes + self.blocked.as_ref().map_or(0, |it| it.0.load.bytes);
        let fits = requests < self.limit.requests && bytes + data_bytes <= self.limit.bytes;
        requests == 0 || fits && unsent <= UNSENT_BYTES_MAX
    }

    /// The limits on requests in flight do not apply to an error.
    pub(super) fn has_room_for_error(&self) -> bool {
        !self.is_send_blocked() && self.posted.load.requests < self.limit.requests
    }

    pub(super) fn is_send_blocked(&self) -> bool {
        self.blocked.is_some()
    }

    pub(super) fn has_unsent(&self) -> bool {
        self.is_send_blocked() || !self.posted.frames.is_empty()
    }

    /// The start of a request's wait, leaving out the time for which the client itself was slow.
    pub(super) fn waiting_since(&self, arrived: Instant) -> Instant {
        self.slow_until.map_or(arrived, |slow_until| slow_until.max(arrived))
    }

    pub(super) fn admit(&mut self, context: &ReplyContext) {
        self.in_flight.add(context);
        self.unanswered += 1;
    }

    pub(super) fn post(&mut self, context: &ReplyContext, result: Result<Answer, Failure>) {
        if [command::WRITE, command::WRITE_ZEROES, command::TRIM].contains(&context.header.command)
        {
            self.has_last_write_failed = result.is_err();
            self.fence = match result {
                Ok(_) => None,
                Err(failure @ Failure::Fenced(_)) => Some(failure),
                Err(_) => self.fence,
            };
        }
        let Batch { frames, load, buffered } = &mut self.posted;
        *buffered += result.as_ref().map_or(0, |answer| encode::data_len(context, answer));
        match mem::take(&mut self.sent_ahead) {
            0 => encode::reply(frames, context, result),
            sent => encode::rest_of_reply(frames, context, result, sent),
        }
        load.add(context);
        self.receipts.note_reply(context.header.cookie);
        self.unanswered -= 1;
        self.count_unread();
    }

    /// Writes as many replies as the socket takes.
    pub(super) fn deliver(&mut self, stream: &mut Stream) -> io::Result<()> {
        if let Some((batch, transfer)) = self.blocked.as_deref_mut() {
            let (now, before) = (Instant::now(), stream.progress());
            if !stream.is_writable() || !batch.frames.write_to(stream)? {
                if stream.progress() > before {
                    transfer.note_progress(now);
                }
                return Ok(());
            }
            if now - transfer.began > SLOW_CLIENT_AFTER {
                self.slow_until = Some(now);
            }
            self.in_flight.remove(batch.load);
            self.blocked = None;
        }
        if !self.posted.frames.is_empty() {
            if stream.socket.is_tcp() {
                self.sightings.note_sending(Instant::now(), stream.socket.sent());
            }
            if self.posted.frames.write_to(stream)? {
                self.in_flight.remove(mem::take(&mut self.posted.load));
                self.posted.buffered = 0;
            } else {
                self.blocked =
                    Some(Box::new((mem::take(&mut self.posted), Transfer::new(Instant::now()))));
            }
        }
        self.count_unread();
        Ok(())
    }

    /// Replies count as a slow client's only once its socket is full.
    fn count_unread(&mut self) {
        let unread = self.blocked.as_ref().map_or(0, |it| it.0.buffered + self.posted.buffered);
        self.share.set_replies(unread);
    }

    /// Fails if the client takes its replies too slowly.
    pub(super) fn watch(&self, turn: &mut Turn<'_>) -> Result<(), ConnectionError> {
        self.blocked.as_ref().map_or(Ok(()), |blocked| self.share.watch(turn, blocked.1))
    }

    /// How many checks have used up a byte of the next reply. There are six or seven such bytes, and
    /// after those a check succeeds only if a reply is sent meanwhile.
    pub(super) fn sent_ahead(&self) -> usize {
        self.sent_ahead
    }

    pub(super) fn in_flight(&self) -> usize {
        self.in_flight.requests
    }

    /// How many of the last replies the client may not have read.
    pub(super) fn unread_replies(&self, stream: &Stream, is_direct: bool) -> u64 {
        self.receipts.unread(stream, is_direct, self.in_flight.requests - self.unanswered)
    }

    pub(super) fn fence(&self) -> Option<Failure> {
        self.fence
    }

    pub(super) fn has_last_write_failed(&self) -> bool {
        self.has_last_write_failed
    }

    pub(super) fn has_unanswered(&self) -> bool {
        self.unanswered > 0
    }
}
