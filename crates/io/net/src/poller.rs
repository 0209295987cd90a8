//! The receiving side of a set of lanes: the system call, decryption and decoding.

use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::mpsc::{self, channel};
use std::task::{Wake, Waker};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use slab::Slab;
use twinsite_identity::group_id_of;
use twinsite_protocol::types::ids::{Peer, Site};
use twinsite_protocol::wire::message::Lane;

use crate::Error;
use crate::open::AuthenticatedPeer;
use crate::sender::Sender;
use crate::wire::{Inbox, Payload};

/// The bytes that one [`Poller::receive`] reads, divided among the lanes that are ready. It bounds
/// how long the batch keeps the state machine from other threads.
const READ_BUDGET: usize = 256 << 10;

/// The least that each ready lane may read, in bytes.
const READ_SHARE_MIN: usize = 32 << 10;

/// A lane delivers at most about this many times its share after decompression. The rest waits for
/// the next batch.
const EXPANSION_MAX: usize = 4;

const EVENTS_MAX: usize = 1024;
const WAKE: Token = Token(usize::MAX);

/// Tells one connection to a peer from those before and after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Serial(pub(crate) u64);

/// What one lane has received. Only [`Network::deliver`](crate::Network::deliver) can open it,
/// because the lane's connection may have been closed meanwhile.
pub struct Received<P> {
    pub(crate) peer: Peer,
    pub(crate) serial: Serial,
    pub(crate) messages: Vec<P>,
    /// The error that ended the lane after those messages.
    pub(crate) error: Option<Error>,
}

/// Waits for a set of lanes and reads them. One thread owns it.
pub struct Poller<P> {
    poll: Poll,
    events: Events,
    added: mpsc::Receiver<Receiver<P>>,
    receivers: Slab<Receiver<P>>,
    /// The keys of the lanes that may have more to deliver.
    ready: Vec<usize>,
    buffer: Box<[u8]>,
}

/// Adds lanes to a [`Poller`] from any thread.
pub(crate) struct PollerHandle<P> {
    added: mpsc::Sender<Receiver<P>>,
    /// Ends the wait of [`Poller::receive`].
    pub(crate) waker: Waker,
}

/// The receiving side of one lane.
pub(crate) struct Receiver<P> {
    from: AuthenticatedPeer,
    serial: Serial,
    lane: Lane,
    sender: Arc<Sender<P>>,
    inbox: Inbox,
    /// Whether the socket has reported its end. No further event comes then, so it is read until it
    /// fails.
    has_ended: bool,
}

struct PollWaker(mio::Waker);

impl Wake for PollWaker {
    fn wake(self: Arc<Self>) {
        self.0.wake().expect("an eventfd can be written");
    }
}

impl<P> PollerHandle<P> {
    pub(crate) fn add(&self, receiver: Receiver<P>) {
        // It fails only while the process is exiting.
        let _ = self.added.send(receiver);
        self.waker.wake_by_ref();
    }
}

impl<P: Payload> Poller<P> {
    pub(crate) fn new() -> io::Result<(Poller<P>, PollerHandle<P>)> {
        let (poll, (sender, added)) = (Poll::new()?, channel());
        let waker = Waker::from(Arc::new(PollWaker(mio::Waker::new(poll.registry(), WAKE)?)));
        let handle = PollerHandle { added: sender, waker };
        let poller = Poller {
            poll,
            events: Events::with_capacity(EVENTS_MAX),
            added,
            receivers: Slab::new(),
            ready: Vec::new(),
            buffer: vec![0; READ_BUDGET].into(),
        };
        Ok((poller, handle))
    }

    /// Waits up to `timeout` for a lane to be ready, and reads a bounded batch, heartbeats first.
    pub fn receive(&mut self, timeout: Option<Duration>) -> Vec<Received<P>> {
        self.wait(if self.ready.is_empty() { timeout } else { Some(Duration::ZERO) });
        let mut batch = Vec::new();
        while let Ok(receiver) = self.added.try_recv() {
            self.register(receiver, &mut batch);
        }
        self.ready.sort_unstable_by_key(|key| (self.receivers[*key].lane == Lane::Data, *key));
        self.ready.dedup();
        let share = (READ_BUDGET / self.ready.len().max(1)).max(READ_SHARE_MIN);
        self.ready.retain(|&key| {
            let receiver = &mut self.receivers[key];
            let mut messages = Vec::new();
            let result = receiver.receive(&mut self.buffer[..share], &mut messages);
            let has_more = matches!(result, Ok(true));
            let received = receiver.received(messages, result.err());
            if received.error.is_some() {
                let fd = receiver.sender.stream.socket.as_raw_fd();
                self.poll.registry().deregister(&mut SourceFd(&fd)).expect("it was registered");
                self.receivers.remove(key);
            } else if received.messages.is_empty() {
                return has_more;
            }
            batch.push(received);
            has_more
        });
        batch
    }

    fn wait(&mut self, timeout: Option<Duration>) {
        while let Err(error) = self.poll.poll(&mut self.events, timeout) {
            assert_eq!(error.kind(), ErrorKind::Interrupted, "epoll has failed: {error}");
        }
        for event in self.events.iter().filter(|event| event.token() != WAKE) {
            let Token(key) = event.token();
            let receiver = &mut self.receivers[key];
            receiver.has_ended |= event.is_read_closed() || event.is_error();
            if event.is_readable() || receiver.has_ended {
                self.ready.push(key);
            }
            if event.is_writable() {
                receiver.sender.handle_writable();
            }
        }
    }

    fn register(&mut self, receiver: Receiver<P>, batch: &mut Vec<Received<P>>) {
        let (fd, key) = (receiver.sender.stream.socket.as_raw_fd(), self.receivers.vacant_key());
        let interest = Interest::READABLE | Interest::WRITABLE;
        match self.poll.registry().register(&mut SourceFd(&fd), Token(key), interest) {
            Ok(()) => self.ready.push(self.receivers.insert(receiver)),
            Err(error) => batch.push(receiver.received(Vec::new(), Some(error.into()))),
        }
    }
}

impl<P: Payload> Receiver<P> {
    pub(crate) fn new(
        from: AuthenticatedPeer,
        serial: Serial,
        lane: Lane,
        sender: Arc<Sender<P>>,
    ) -> Self {
        Receiver { from, serial, lane, sender, inbox: Inbox::new(lane), has_ended: false }
    }

    fn received(&self, messages: Vec<P>, error: Option<Error>) -> Received<P> {
        Received { peer: self.from.peer, serial: self.serial, messages, error }
    }

    /// Reads at most once into `buffer`, and appends the messages that are complete. Returns whether
    /// there may be more.
    fn receive(&mut self, buffer: &mut [u8], messages: &mut Vec<P>) -> Result<bool, Error> {
        let mut allowance = buffer.len() * EXPANSION_MAX;
        if self.decode(&mut allowance, messages)? {
            return Ok(true);
        }
        let len = self.sender.stream.read(buffer)?;
        let decrypted = self.sender.stream.decrypt(&buffer[..len], &mut self.inbox);
        let has_more = self.decode(&mut allowance, messages)?;
        decrypted.map(|()| has_more || len == buffer.len() || self.has_ended)
    }

    /// Decodes frames until none is complete or `allowance` bytes are used up, and returns true in
    /// the second case. A message that fails [`check_claims`] is dropped with all later ones.
    fn decode(&mut self, allowance: &mut usize, messages: &mut Vec<P>) -> Result<bool, Error> {
        while *allowance > 0 {
            let mut false_claim = None;
            let len = self.inbox.deliver_frame(|message: P| {
                false_claim =
                    false_claim.take().or_else(|| check_claims(&message, self.from.site).err());
                messages.extend(false_claim.is_none().then_some(message));
            })?;
            match (false_claim, len) {
                (Some(error), _) => return Err(error),
                (None, Some(len)) => *allowance = allowance.saturating_sub(len),
                (None, None) => return Ok(false),
            }
        }
        Ok(true)
    }
}

/// Checks the site and the group that a message claims. `site` is the one in the sender's
/// certificate.
fn check_claims(message: &impl Payload, site: Option<Site>) -> Result<(), Error> {
    if let Some(claimed) = message.claimed_site().filter(|claimed| Some(*claimed) != site) {
        return Err(Error::FalseSite(claimed));
    }
    match message.claimed_group() {
        Some((group, key)) if group_id_of(key) != group => Err(Error::WrongGroupKey(group)),
        _ => Ok(()),
    }
}
