//! Detects whether a client is still alive, without reading from its socket.
//!
//! A client that dies leaves unread writes in its socket, and writes those blocks again after it
//! reconnects. The old writes must not be applied after the new ones.
//!
//! The kernel usually reports a hang-up at once. But if the socket's buffer is full, the FIN is
//! queued behind the unread data, and the hang-up shows only when our next reply causes an RST. A
//! new connection therefore does not write until every [`PriorConnection`] to the same export has
//! ended or is known to be alive.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::rc::{Rc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::{AsyncWrite, Interest};
use tokio::time::sleep;

use crate::ConnectionError;
use crate::socket::{WriteHalf, unacknowledged};

/// How long to wait for an RST, which is ample for a client on this machine or in this site.
const RESET_TIME: Duration = Duration::from_millis(5);

const HUNG_UP: PollFlags = PollFlags::RDHUP.union(PollFlags::HUP).union(PollFlags::ERR);

/// The sending half of a client's socket.
pub(crate) struct ClientSocket {
    socket: WriteHalf,
    /// How many bytes have been written to the socket.
    sent: Cell<u64>,
    sends: Cell<u64>,
    /// Whether requests have been read ahead. They are treated as still unread in the socket.
    read_ahead: Cell<bool>,
    failed: Cell<bool>,
}

impl ClientSocket {
    pub(crate) fn new(socket: WriteHalf) -> Rc<ClientSocket> {
        let (sent, sends, read_ahead, failed) = Default::default();
        Rc::new(ClientSocket { socket, sent, sends, read_ahead, failed })
    }

    /// Remembers a socket error that the client did not cause. The kernel reports a timeout only
    /// once, and afterwards the socket looks as if the client had closed it. Every read or write
    /// error must therefore be passed here, even if it is then discarded.
    pub(crate) fn note_error(&self, error: &io::Error) {
        if !matches!(ConnectionError::from(io::Error::from(error.kind())), ConnectionError::Gone) {
            self.failed.set(true);
        }
    }

    /// Whether the connection failed for a reason other than the client closing or resetting it.
    pub(crate) fn has_failed(&self) -> bool {
        self.failed.get()
    }

    pub(crate) fn set_read_ahead(&self, any: bool) {
        self.read_ahead.set(any);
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

    /// Polls the socket. If `poll` fails, the result is readable and writable, which never counts
    /// by itself as evidence that the client is alive.
    fn state(&self) -> PollFlags {
        let wanted = PollFlags::IN | PollFlags::OUT | PollFlags::RDHUP;
        let mut socket = [PollFd::new(&self.socket, wanted)];
        let polled = poll(&mut socket, Some(&Timespec::default()));
        let state = polled.map_or(PollFlags::IN | PollFlags::OUT, |_| socket[0].revents());
        if self.read_ahead.get() { state | PollFlags::IN } else { state }
    }
}

/// An earlier connection to the same export, with its count of sends at the time that a new
/// connection opened.
pub(crate) struct PriorConnection {
    socket: Weak<ClientSocket>,
    sends: u64,
}

impl PriorConnection {
    pub(crate) fn new(socket: &Rc<ClientSocket>) -> PriorConnection {
        PriorConnection { socket: Rc::downgrade(socket), sends: socket.sends.get() }
    }

    /// Waits until this connection has ended, or is known to have been alive after the new one
    /// opened.
    pub(crate) async fn ended_or_alive(&self) {
        let mut has_sent = false;
        while let Some((state, sends)) = self.look() {
            // A FIN queued behind unread requests is invisible to `poll`. Sending a reply makes a
            // dead peer answer with RST, so check again after the next send. A socket that is not
            // writable has unread replies, and closing it would already have caused an RST.
            let seems_alive = !state.contains(PollFlags::IN) || has_sent;
            if seems_alive && !state.intersects(HUNG_UP) || !state.contains(PollFlags::OUT) {
                return;
            }
            has_sent = sends != self.sends;
            sleep(RESET_TIME).await;
        }
    }

    fn look(&self) -> Option<(PollFlags, u64)> {
        self.socket.upgrade().map(|socket| (socket.state(), socket.sends.get()))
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
                    self.sends.update(|sends| sends + 1);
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
