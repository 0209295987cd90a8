//! What can be learnt about a client from its socket, without reading from it.
//!
//! A host that gives up on a connection leaves unread writes in its socket, and writes those blocks
//! again after it reconnects. Its close may be hidden behind those writes, or lost. A new connection
//! therefore does not write until the requests of every [`PriorConnection`] to the same export that
//! had reached this machine have been taken.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::rc::{Rc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::ioctl_fionread;
use tokio::io::{AsyncWrite, Interest};
use tokio::time::{Instant, sleep};

use crate::socket::{PeerState, WriteHalf, peer_state, unacknowledged};

/// How often a connection looks at the earlier ones that it waits for.
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// More bytes than TLS can hold between a socket and the reader of its requests.
const TLS_BUFFERS: u64 = 128 << 10;

const HUNG_UP: PollFlags = PollFlags::RDHUP.union(PollFlags::HUP).union(PollFlags::ERR);

/// The sending half of a client's socket.
pub(crate) struct ClientSocket {
    socket: WriteHalf,
    /// How many bytes have been written to the socket.
    sent: Cell<u64>,
    /// How many bytes of requests have been read, and how many of those belong to requests that have
    /// been submitted or refused.
    received: Cell<u64>,
    taken: Cell<u64>,
    /// Whether the connection has taken every complete request that it has read, and waits for more.
    is_starved: Cell<bool>,
    /// Whether the last read found nothing, so that TLS holds no request either.
    is_read_out: Cell<bool>,
    failed: Cell<bool>,
    /// When another connection to the same export last opened.
    followed_at: Cell<Option<Instant>>,
}

impl ClientSocket {
    pub(crate) fn new(socket: WriteHalf) -> Rc<ClientSocket> {
        let (sent, received, taken, is_starved, is_read_out, failed, followed_at) =
            Default::default();
        Rc::new(ClientSocket {
            socket,
            sent,
            received,
            taken,
            is_starved,
            is_read_out,
            failed,
            followed_at,
        })
    }

    /// Remembers a socket error. The kernel reports a timeout or a reset only once, and afterwards
    /// the socket looks as if the client had closed it. Every read or write error must therefore be
    /// passed here, even if it is then discarded.
    pub(crate) fn note_error(&self, error: &io::Error) {
        // That is how TLS reports a close that it was not told of first.
        if error.kind() != io::ErrorKind::UnexpectedEof {
            self.failed.set(true);
        }
    }

    /// Whether the connection has failed or been reset.
    pub(crate) fn has_failed(&self) -> bool {
        self.failed.get()
    }

    pub(crate) fn note_newer_connection(&self) {
        self.followed_at.set(Some(Instant::now()));
    }

    pub(crate) fn has_newer_connection_since(&self, time: Instant) -> bool {
        self.followed_at.get().is_some_and(|at| at >= time)
    }

    pub(crate) fn note_received(&self, bytes: usize) {
        self.received.update(|total| total + bytes as u64);
    }

    pub(crate) fn note_taken_but(&self, bytes: usize) {
        self.taken.set(self.received.get() - bytes as u64);
    }

    pub(crate) fn set_starved(&self, is_starved: bool) {
        self.is_starved.set(is_starved);
    }

    pub(crate) fn set_read_out(&self, is_read_out: bool) {
        self.is_read_out.set(is_read_out);
    }

    /// How many bytes wait in the socket. If the kernel does not say, it counts as full.
    fn unread(&self) -> u64 {
        ioctl_fionread(&self.socket).unwrap_or(u32::MAX.into())
    }

    fn has_no_backlog(&self) -> bool {
        self.is_starved.get() && self.unread() == 0
    }

    /// Waits until the runtime reports that the client has closed its side. This makes no system
    /// call.
    pub(crate) async fn hang_up(&self) {
        // The socket is not registered for priority data, so only a close satisfies this interest.
        let _ = self.socket.ready(Interest::PRIORITY).await;
    }

    /// Asks the kernel whether the client has hung up. The runtime may not have noticed yet.
    pub(crate) fn has_hung_up(&self) -> bool {
        self.state().intersects(HUNG_UP)
    }

    /// Whether the client is known to take no more replies. One that has only shut down its sending
    /// side still takes them.
    pub(crate) fn is_closed(&self) -> bool {
        self.state().intersects(PollFlags::HUP | PollFlags::ERR)
    }

    /// Whether it is a Unix socket, which shows a close at once and whatever is left unread.
    pub(crate) fn is_local(&self) -> bool {
        matches!(self.socket, WriteHalf::Unix(_))
    }

    pub(crate) fn sent(&self) -> u64 {
        self.sent.get()
    }

    /// How many of the bytes that were sent the client's machine has acknowledged.
    pub(crate) fn acknowledged(&self) -> u64 {
        unacknowledged(&self.socket).map_or(0, |bytes| self.sent().saturating_sub(bytes))
    }

    /// Whether some reply may not have reached a client that has hung up. Over TCP, a close acknowledges
    /// all that has. A Unix socket counts what is unread until a close discards it and sets an error.
    pub(crate) fn has_unacknowledged(&self) -> bool {
        !unacknowledged(&self.socket).is_ok_and(|bytes| bytes == 0)
            || self.state().contains(PollFlags::ERR)
    }

    pub(crate) fn peer(&self) -> PeerState {
        peer_state(&self.socket).unwrap_or_default()
    }

    /// Whether the client's machine has said, within that `time`, that it has no room for replies.
    pub(crate) fn has_reported_no_room(&self, time: Duration) -> bool {
        peer_state(&self.socket).is_ok_and(|peer| peer.is_window_closed && peer.silence < time)
    }

    /// Polls the socket. If `poll` fails, the result is readable and writable, which never counts
    /// by itself as evidence that the client is alive.
    fn state(&self) -> PollFlags {
        let wanted = PollFlags::IN | PollFlags::OUT | PollFlags::RDHUP;
        let mut socket = [PollFd::new(&self.socket, wanted)];
        let polled = poll(&mut socket, Some(&Timespec::default()));
        polled.map_or(PollFlags::IN | PollFlags::OUT, |_| socket[0].revents())
    }
}

/// An earlier connection to the same export, which had a backlog when a new connection opened.
pub(crate) struct PriorConnection {
    socket: Weak<ClientSocket>,
    /// A position in its stream of requests that is beyond all that had reached this machine.
    end_of_backlog: u64,
}

impl PriorConnection {
    pub(crate) fn new(socket: &Rc<ClientSocket>) -> Option<PriorConnection> {
        (!socket.has_no_backlog()).then(|| PriorConnection {
            socket: Rc::downgrade(socket),
            end_of_backlog: socket.received.get() + socket.unread() + TLS_BUFFERS,
        })
    }

    /// Waits until each of `connections` has ended or has had its backlog taken, and removes it.
    pub(crate) async fn wait_for_all(connections: &mut Vec<PriorConnection>) {
        loop {
            connections.retain_mut(PriorConnection::remains);
            // A client that takes no replies would hold the others up for ever. Only the last is
            // asked, because that takes a system call.
            while connections.pop_if(|prior| prior.takes_no_replies()).is_some() {}
            if connections.is_empty() {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn remains(&mut self) -> bool {
        let Some(socket) = self.socket.upgrade() else { return false };
        // The allowance for TLS is thousands of reads, so it is dropped as soon as that is possible.
        let received = socket.received.get();
        if received < self.end_of_backlog && socket.is_read_out.get() && socket.unread() == 0 {
            self.end_of_backlog = received;
        }
        socket.taken.get() < self.end_of_backlog && !socket.has_no_backlog()
    }

    fn takes_no_replies(&self) -> bool {
        self.socket.upgrade().is_some_and(|socket| !socket.state().contains(PollFlags::OUT))
    }
}

impl AsyncWrite for &ClientSocket {
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.socket.poll_write_ready(cx))?;
            match self.socket.try_write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                sent => {
                    self.sent.update(|total| total + *sent.as_ref().unwrap_or(&0) as u64);
                    return Poll::Ready(sent.inspect_err(|error| self.note_error(error)));
                }
            }
        }
    }

    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// Does nothing. The socket is shut down when it is dropped.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
