//! Detects whether a client is still alive, without reading from its socket.
//!
//! A client that dies leaves unread writes in its socket, and writes those blocks again after it
//! reconnects. The old writes must not be applied after the new ones.
//!
//! The kernel usually reports a hang-up at once. But if the socket's buffer is full, the FIN is
//! queued behind the unread data, and the hang-up shows only when our next reply causes an RST. A
//! new connection therefore does not write until every [`PriorConnection`] to the same export has
//! ended or is known to be alive.
//!
//! A cut can lose the FIN and the RST too, and a dead client then seems alive. So the new connection
//! also waits until the requests that had already reached this machine have been taken.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::ioctl_fionread;
use tokio::io::{AsyncWrite, Interest};
use tokio::time::sleep;

use crate::ConnectionError;
use crate::socket::WriteHalf;

/// How long to wait for an RST, which is ample for a client on this machine or in this site.
const RESET_TIME: Duration = Duration::from_millis(5);

/// More bytes than TLS can hold between a socket and the reader of its requests.
const TLS_BUFFERS: u64 = 128 << 10;

const HUNG_UP: PollFlags = PollFlags::RDHUP.union(PollFlags::HUP).union(PollFlags::ERR);

/// The sending half of a client's socket. One thread uses it at a time.
pub(crate) struct ClientSocket {
    pub(crate) socket: WriteHalf,
    sends: AtomicU64,
    /// The most bytes that can lie between the socket and the reader of its requests.
    buffered_max: AtomicU64,
    /// The bytes of requests that have been read.
    received: AtomicU64,
    /// Every request that ends within this many bytes has been submitted or refused. Those that
    /// have been read but not taken count as unread.
    taken: AtomicU64,
    failed: AtomicBool,
}

impl ClientSocket {
    pub(crate) fn new(socket: WriteHalf) -> Arc<ClientSocket> {
        let (sends, buffered_max, received, taken, failed) = Default::default();
        Arc::new(ClientSocket { socket, sends, buffered_max, received, taken, failed })
    }

    /// Remembers a socket error that the client did not cause. The kernel reports a timeout only
    /// once, and afterwards the socket looks as if the client had closed it. Every read or write
    /// error must therefore be passed here, even if it is then discarded.
    pub(crate) fn note_error(&self, error: &io::Error) {
        if !matches!(ConnectionError::from(io::Error::from(error.kind())), ConnectionError::Gone) {
            self.failed.store(true, Relaxed);
        }
    }

    /// Whether the connection failed for a reason other than the client closing or resetting it.
    pub(crate) fn has_failed(&self) -> bool {
        self.failed.load(Relaxed)
    }

    pub(crate) fn note_received(&self, bytes: usize) {
        self.received.fetch_add(bytes as u64, Relaxed);
    }

    /// Records that the bytes which have been read hold no further complete request.
    pub(crate) fn note_all_taken(&self) {
        self.taken.store(self.received.load(Relaxed), Relaxed);
    }

    fn is_held_back(&self) -> bool {
        self.taken.load(Relaxed) < self.received.load(Relaxed)
    }

    pub(crate) fn note_tls(&self) {
        self.buffered_max.store(TLS_BUFFERS, Relaxed);
    }

    /// A position in the stream of requests that is beyond all that has reached this machine.
    fn end_of_backlog(&self) -> u64 {
        match ioctl_fionread(&self.socket) {
            Ok(0) if !self.is_held_back() => 0,
            Ok(unread) => self.received.load(Relaxed) + unread + self.buffered_max.load(Relaxed),
            Err(_) => u64::MAX,
        }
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

    /// Polls the socket. If `poll` fails, the result is readable and writable, which never counts
    /// by itself as evidence that the client is alive.
    fn state(&self) -> PollFlags {
        let wanted = PollFlags::IN | PollFlags::OUT | PollFlags::RDHUP;
        let mut socket = [PollFd::new(&self.socket, wanted)];
        let polled = poll(&mut socket, Some(&Timespec::default()));
        let state = polled.map_or(PollFlags::IN | PollFlags::OUT, |_| socket[0].revents());
        if self.is_held_back() { state | PollFlags::IN } else { state }
    }
}

/// An earlier connection to the same export, with its count of sends and the end of its backlog at
/// the time that a new connection opened.
pub(crate) struct PriorConnection {
    socket: Weak<ClientSocket>,
    sends: u64,
    end_of_backlog: u64,
}

impl PriorConnection {
    pub(crate) fn new(socket: &Arc<ClientSocket>) -> PriorConnection {
        let (sends, end_of_backlog) = (socket.sends.load(Relaxed), socket.end_of_backlog());
        PriorConnection { socket: Arc::downgrade(socket), sends, end_of_backlog }
    }

    /// Waits until this connection has ended, or is known to have been alive after the new one
    /// opened and has had its backlog taken.
    pub(crate) async fn ended_or_alive(&self) {
        let mut has_sent = false;
        while let Some((state, sends, taken)) = self.look() {
            // A FIN queued behind unread requests is invisible to `poll`. Sending a reply makes a
            // dead peer answer with RST, so check again after the next send. A socket that is not
            // writable has unread replies, and closing it would already have caused an RST.
            let may_pass =
                !state.contains(PollFlags::IN) || has_sent && taken >= self.end_of_backlog;
            if may_pass && !state.intersects(HUNG_UP) || !state.contains(PollFlags::OUT) {
                return;
            }
            has_sent = sends != self.sends;
            sleep(RESET_TIME).await;
        }
    }

    fn look(&self) -> Option<(PollFlags, u64, u64)> {
        let socket = self.socket.upgrade()?;
        Some((socket.state(), socket.sends.load(Relaxed), socket.taken.load(Relaxed)))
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
                    self.sends.fetch_add(1, Relaxed);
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
