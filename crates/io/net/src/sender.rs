//! The sending side of a lane: encoding, compression, encryption and the system call.
//!
//! The state machine only queues messages. A writer, which is a [`Stage`] that several lanes share,
//! does the rest. It runs on the thread that queued them while there is little to send, and
//! otherwise on its own.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use tokio::runtime::Handle;
use twinsite_protocol::types::ids::Peer;
use twinsite_stage::Stage;

use crate::Error;
use crate::cuts::Mutes;
use crate::stream::Stream;
use crate::wire::{Outbox, Payload};

/// About the most bytes that one system call writes.
const WRITE_BATCH: usize = 512 << 10;

/// The most unsent bytes before the connection fails. This is far more than any window of the
/// protocol, so only a peer that has stopped reading reaches it.
const BACKLOG_MAX: usize = 256 << 20;

pub(crate) type Writer<P> = Stage<Job<P>>;

/// What a writer is asked to do for one lane.
pub(crate) struct Job<P> {
    sender: Arc<Sender<P>>,
    messages: Vec<P>,
    /// Whether to shut the lane down after one more attempt to write.
    closes: bool,
}

pub(crate) struct Sender<P> {
    pub(crate) stream: Stream,
    peer: Peer,
    writer: Writer<P>,
    unsent: Mutex<Unsent<P>>,
    /// Set while the socket is full, so that the lane's reader knows to report when it has room.
    awaits_room: AtomicBool,
    /// The bytes sent since they were last [taken](Sender::take_sent_bytes).
    sent_bytes: AtomicU64,
}

/// What the socket has not yet taken, from the newest to the oldest.
struct Unsent<P> {
    messages: VecDeque<P>,
    frames: Outbox,
    encrypted: Vec<u8>,
    state: State,
    /// Whether a task waits for a simulated cut to heal.
    awaits_heal: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Open,
    Closing,
    Closed,
}

pub(crate) fn start_writer<P: Payload>(name: &str, mutes: Mutes) -> io::Result<Writer<P>> {
    let (runtime, mut senders) = (Handle::current(), Vec::new());
    Stage::start(name, move |jobs: &mut Vec<Job<P>>| {
        for Job { sender, messages, closes } in jobs.drain(..) {
            sender.unsent.lock().add(messages, closes);
            senders.push(sender);
        }
        senders.sort_unstable_by_key(Arc::as_ptr);
        senders.dedup_by_key(|sender| Arc::as_ptr(sender));
        for sender in senders.drain(..) {
            if mutes.has(sender.peer) {
                sender.hold(&mutes, &runtime);
            } else if sender.flush() {
                jobs.push(Job { sender, messages: Vec::new(), closes: false });
            }
        }
    })
}

impl<P: Payload> Sender<P> {
    pub(crate) fn new(stream: Stream, peer: Peer, writer: Writer<P>, compress: bool) -> Self {
        let unsent = Unsent {
            messages: VecDeque::new(),
            frames: if compress { Outbox::compressing() } else { Outbox::default() },
            encrypted: Vec::new(),
            state: State::Open,
            awaits_heal: false,
        };
        let (awaits_room, sent_bytes) = Default::default();
        Sender { stream, peer, writer, unsent: unsent.into(), awaits_room, sent_bytes }
    }

    /// Passes messages to the writer, which the caller must then run.
    pub(crate) fn queue(self: &Arc<Self>, messages: Vec<P>, closes: bool) {
        let weight = messages.len();
        self.writer.push([Job { sender: self.clone(), messages, closes }], weight);
    }

    /// Called when the socket may have room.
    pub(crate) fn handle_writable(self: &Arc<Self>) {
        if self.awaits_room.load(SeqCst) && self.awaits_room.swap(false, SeqCst) {
            self.resume();
        }
    }

    pub(crate) fn take_sent_bytes(&self) -> u64 {
        self.sent_bytes.swap(0, Relaxed)
    }

    fn resume(self: &Arc<Self>) {
        self.queue(Vec::new(), false);
        self.writer.run();
    }

    /// Sends nothing, not even a close, until a simulated cut heals.
    fn hold(self: Arc<Self>, mutes: &Mutes, runtime: &Handle) {
        let mut unsent = self.unsent.lock();
        if let Err(error) = unsent.encode_backlog() {
            unsent.close(&self.stream, Some(error));
        } else if !std::mem::replace(&mut unsent.awaits_heal, true) {
            let (sender, mutes) = (self.clone(), mutes.clone());
            runtime.spawn(async move {
                mutes.lifted(sender.peer).await;
                sender.unsent.lock().awaits_heal = false;
                sender.resume();
            });
        }
    }

    /// Writes one batch, and returns whether another could follow at once.
    fn flush(&self) -> bool {
        let mut unsent = self.unsent.lock();
        match (self.write_batch(&mut unsent), unsent.state) {
            (_, State::Closed) => {}
            (Ok(more), State::Open) => return more,
            (result, _) => unsent.close(&self.stream, result.err()),
        }
        false
    }

    fn write_batch(&self, unsent: &mut Unsent<P>) -> Result<bool, Error> {
        unsent.encode(WRITE_BATCH);
        let len = self.stream.encrypt(&mut unsent.frames, &mut unsent.encrypted, WRITE_BATCH)?;
        self.sent_bytes.fetch_add(len as u64, Relaxed);
        if !unsent.write(&self.stream)? {
            self.awaits_room.store(true, SeqCst);
            // The socket may have drained before the flag was set, and then no event would come.
            if !unsent.write(&self.stream)? {
                return unsent.encode_backlog().map(|()| false);
            }
        }
        Ok(!unsent.frames.is_empty() || !unsent.messages.is_empty())
    }
}

impl<P: Payload> Unsent<P> {
    fn add(&mut self, messages: Vec<P>, closes: bool) {
        if self.state == State::Open {
            self.messages.extend(messages);
            self.state = if closes { State::Closing } else { State::Open };
        }
    }

    /// Encodes messages until the frames hold `limit` bytes.
    fn encode(&mut self, limit: usize) {
        while self.frames.len() < limit
            && let Some(message) = self.messages.pop_front()
        {
            self.frames.push(&message);
        }
    }

    /// Encodes the messages that cannot be sent for now, which is how their size is known.
    fn encode_backlog(&mut self) -> Result<(), Error> {
        self.encode(BACKLOG_MAX);
        if self.messages.is_empty() { Ok(()) } else { Err(Error::Backlog(self.frames.len())) }
    }

    /// Returns whether the socket has taken all the encrypted bytes.
    fn write(&mut self, stream: &Stream) -> io::Result<bool> {
        if !self.encrypted.is_empty() {
            let written = stream.write(&self.encrypted)?;
            self.encrypted.drain(..written);
        }
        Ok(self.encrypted.is_empty())
    }

    fn close(&mut self, stream: &Stream, failure: Option<Error>) {
        (self.messages, self.frames, self.encrypted) = Default::default();
        self.state = State::Closed;
        stream.shut_down(failure);
    }
}
