//! What can be learnt about a client from its socket, without reading from it.
//!
//! A host that gives up on a connection leaves unread writes in its socket, and writes those blocks
//! again after it reconnects. Its close may be hidden behind those writes, or lost. A new connection
//! therefore does not write until the writes of every [`PriorConnection`] to the same export that
//! had reached this machine have been taken.

use std::cell::Cell;
use std::collections::HashMap;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::rc::{Rc, Weak};
use std::task::Poll;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::ioctl_fionread;
use tokio::time::Instant;

use super::turn::Turn;
use crate::socket::{PeerState, peer_state, unacknowledged};

/// How often a connection looks at the earlier ones that it waits for: after this time for each, up to a limit.
const POLL_INTERVAL: Duration = Duration::from_millis(1);
const POLL_INTERVALS_MAX: usize = 20;

/// More bytes than TLS can hold between a socket and the reader of its requests.
const TLS_BUFFERS: u64 = 128 << 10;

/// A client's socket.
#[derive(Default)]
pub(super) struct ClientSocket {
    /// None if the stream is not a socket.
    fd: Option<OwnedFd>,
    is_tcp: bool,
    /// How many bytes have been written to the socket.
    sent: Cell<u64>,
    /// How many bytes of requests have been read, and how many of those belong to requests that have
    /// been submitted or refused, or are known not to write.
    received: Cell<u64>,
    taken: Cell<u64>,
    /// A newer connection may wait until so many have been taken.
    awaited: Cell<u64>,
    /// Whether the connection has taken every complete request that it has read, and waits for more.
    is_starved: Cell<bool>,
    failed: Cell<bool>,
    /// When another connection to the same export last opened.
    followed_at: Cell<Option<Instant>>,
}

impl ClientSocket {
    pub(super) fn new(fd: Option<OwnedFd>, is_tcp: bool) -> Rc<ClientSocket> {
        Rc::new(ClientSocket { fd, is_tcp, ..ClientSocket::default() })
    }

    pub(super) fn fd(&self) -> Option<BorrowedFd<'_>> {
        self.fd.as_ref().map(AsFd::as_fd)
    }

    /// Remembers a socket error. The kernel reports a timeout or a reset only once, and afterwards
    /// the socket looks as if the client had closed it. Every read or write error must therefore be
    /// passed here, even if it is then discarded.
    pub(super) fn note_error(&self) {
        self.failed.set(true);
    }

    /// Whether the connection has failed or been reset.
    pub(super) fn has_failed(&self) -> bool {
        self.failed.get()
    }

    /// Whether it is a TCP connection that has ended other than by an orderly close.
    pub(super) fn was_reset(&self) -> bool {
        self.is_tcp() && (self.has_failed() || self.state().contains(PollFlags::ERR))
    }

    pub(super) fn note_newer_connection(&self) {
        self.followed_at.set(Some(Instant::now()));
    }

    pub(super) fn has_newer_connection_since(&self, time: Instant) -> bool {
        self.followed_at.get().is_some_and(|at| at >= time)
    }

    pub(super) fn received(&self) -> u64 {
        self.received.get()
    }

    pub(super) fn note_received(&self, bytes: usize) {
        self.received.update(|total| total + bytes as u64);
        self.is_starved.update(|was| was && bytes == 0);
    }

    pub(super) fn note_taken_but(&self, bytes: usize) {
        self.taken.update(|taken| taken.max(self.received.get() - bytes as u64));
    }

    /// How many of the last bytes that were read have not been taken, if a newer connection may wait for any.
    pub(super) fn awaited_bytes(&self) -> Option<usize> {
        let taken = self.taken.get();
        (taken < self.awaited.get()).then(|| (self.received.get() - taken) as usize)
    }

    pub(super) fn note_starved(&self) {
        self.is_starved.set(true);
    }

    /// How many bytes wait in the socket. If the kernel does not say, it counts as full.
    pub(super) fn unread(&self) -> u64 {
        self.fd().map_or(Ok(0), ioctl_fionread).unwrap_or(u32::MAX.into())
    }

    fn has_no_backlog(&self) -> bool {
        self.is_starved.get() && self.unread() == 0
    }

    /// Any other shows a close at once, and whatever is left unread.
    pub(super) fn is_tcp(&self) -> bool {
        self.is_tcp
    }

    pub(super) fn note_sent(&self, bytes: usize) {
        self.sent.update(|total| total + bytes as u64);
    }

    pub(super) fn sent(&self) -> u64 {
        self.sent.get()
    }

    /// How many of the bytes that were sent the client's machine has acknowledged.
    pub(super) fn acknowledged(&self) -> u64 {
        self.fd().map_or(Ok(0), unacknowledged).map_or(0, |bytes| self.sent().saturating_sub(bytes))
    }

    /// Whether some reply may not have reached a client that has hung up. Over TCP, a close acknowledges
    /// all that has. A Unix socket counts what is unread until a close discards it and sets an error.
    pub(super) fn has_unacknowledged(&self) -> bool {
        !self.fd().map_or(Ok(0), unacknowledged).is_ok_and(|bytes| bytes == 0)
            || self.state().contains(PollFlags::ERR)
    }

    /// At most so many bytes have yet to be read by a client on a Unix socket, or to reach the machine of one
    /// over TCP. There is no answer once it has closed, since that discards them.
    pub(super) fn undelivered(&self) -> Option<u64> {
        let bytes = unacknowledged(self.fd()?).ok()?;
        (!self.state().intersects(PollFlags::ERR | PollFlags::HUP)).then_some(bytes)
    }

    pub(super) fn peer(&self) -> PeerState {
        self.fd().and_then(|fd| peer_state(fd).ok()).unwrap_or_default()
    }

    /// Whether the client's machine has said, within that `time`, that it has no room for replies.
    pub(super) fn has_reported_no_room(&self, time: Duration) -> bool {
        let peer = self.peer();
        peer.is_window_closed && peer.silence < time
    }

    /// Polls the socket. If `poll` fails, the result is writable, which never counts
    /// by itself as evidence that the client is alive.
    fn state(&self) -> PollFlags {
        let Some(fd) = self.fd() else { return PollFlags::OUT };
        let mut socket = [PollFd::new(&fd, PollFlags::OUT)];
        let polled = poll(&mut socket, Some(&Timespec::default()));
        polled.map_or(PollFlags::OUT, |_| socket[0].revents())
    }
}

/// An earlier connection to the same export, which had a backlog when a new connection opened.
pub(super) struct PriorConnection {
    socket: Weak<ClientSocket>,
    /// A position in its stream of requests that is beyond all that had reached this machine.
    end_of_backlog: u64,
}

impl PriorConnection {
    pub(super) fn new(socket: &Rc<ClientSocket>) -> Option<PriorConnection> {
        (!socket.has_no_backlog()).then(|| {
            let end_of_backlog = socket.received.get() + socket.unread() + TLS_BUFFERS;
            socket.awaited.set(end_of_backlog);
            PriorConnection { socket: Rc::downgrade(socket), end_of_backlog }
        })
    }

    /// It is ready when each of `connections` has ended or has had its backlog taken, and removes it.
    pub(super) fn poll_all(
        turn: &mut Turn<'_>,
        connections: &mut Vec<PriorConnection>,
    ) -> Poll<()> {
        // The newest usually go last. To look at them all would make a line of connections cost its square.
        let mut remaining = 0;
        for place in (0..connections.len()).rev() {
            match connections[place].remains() {
                true if remaining == POLL_INTERVALS_MAX => break,
                true => remaining += 1,
                false => _ = connections.remove(place),
            }
        }
        // A client that takes no replies would hold the others up for ever. Only the last is
        // asked, because that takes a system call.
        while connections.pop_if(|prior| prior.takes_no_replies()).is_some() {}
        if connections.is_empty() {
            return Poll::Ready(());
        }
        turn.again_at(turn.now + POLL_INTERVAL * connections.len().min(POLL_INTERVALS_MAX) as u32);
        Poll::Pending
    }

    fn remains(&mut self) -> bool {
        let Some(socket) = self.socket.upgrade() else { return false };
        // The allowance for TLS is thousands of reads, so it is dropped as soon as that is possible.
        let received = socket.received.get();
        if received < self.end_of_backlog && socket.unread() == 0 {
            self.end_of_backlog = received;
        }
        socket.taken.get() < self.end_of_backlog && !socket.has_no_backlog()
    }

    fn takes_no_replies(&self) -> bool {
        self.socket.upgrade().is_some_and(|socket| !socket.state().contains(PollFlags::OUT))
    }
}

/// The open connections, by their export's name.
#[derive(Default)]
pub(super) struct SocketsByExport {
    all: HashMap<String, Vec<Rc<ClientSocket>>>,
    /// How many are not the only one of their export.
    further: usize,
}

impl SocketsByExport {
    /// Records a new connection to `export`, and returns the earlier ones that have a backlog.
    pub(super) fn add(&mut self, export: &str, socket: &Rc<ClientSocket>) -> Vec<PriorConnection> {
        let sockets = self.all.entry(export.into()).or_default();
        self.further += usize::from(!sockets.is_empty());
        sockets.iter().for_each(|socket| socket.note_newer_connection());
        let prior_connections = sockets.iter().filter_map(PriorConnection::new).collect();
        sockets.push(socket.clone());
        prior_connections
    }

    pub(super) fn remove(&mut self, export: &str, socket: &Rc<ClientSocket>) {
        let sockets = self.all.get_mut(export).expect("the connection has been added");
        sockets.retain(|other| !Rc::ptr_eq(other, socket));
        if sockets.is_empty() {
            self.all.remove(export);
        } else {
            self.further -= 1;
        }
    }

    /// Whether any export has several connections.
    pub(super) fn has_several(&self) -> bool {
        self.further > 0
    }
}
