//! What can be told about a client without reading from it.
//!
//! A client that dies leaves writes in its socket, and will write those blocks again once it has
//! reconnected. The old writes must not follow the new. Usually the kernel reports the hang-up at
//! once. But if the socket is full, the close is stuck behind the data, and only the reset that our
//! next reply provokes gives it away. So a new connection does not write until each older one to
//! its export has ended or shown that it is alive.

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
use crate::socket::WriteHalf;

/// Ample for a reset to come back from this machine or this site.
const RESET_TIME: Duration = Duration::from_millis(5);

const HUNG_UP: PollFlags = PollFlags::RDHUP.union(PollFlags::HUP).union(PollFlags::ERR);

/// The sending half of a client's socket.
pub(crate) struct ClientSocket {
    socket: WriteHalf,
    sends: Cell<u64>,
    /// Requests have been read ahead, and count as if they were still in the socket.
    read_ahead: Cell<bool>,
    failed: Cell<bool>,
}

impl ClientSocket {
    pub(crate) fn new(socket: WriteHalf) -> Rc<ClientSocket> {
        let (sends, read_ahead, failed) = Default::default();
        Rc::new(ClientSocket { socket, sends, read_ahead, failed })
    }

    /// The kernel reports a timeout only once, and after that the socket looks as if its client
    /// had closed it. So every error is noted here, as it may not be passed on.
    pub(crate) fn note_error(&self, error: &io::Error) {
        if !matches!(ConnectionError::from(io::Error::from(error.kind())), ConnectionError::Gone) {
            self.failed.set(true);
        }
    }

    /// Whether the connection has broken in some way that was not its client's doing.
    pub(crate) fn has_failed(&self) -> bool {
        self.failed.get()
    }

    pub(crate) fn set_read_ahead(&self, any: bool) {
        self.read_ahead.set(any);
    }

    /// Waits until the runtime has heard that the client will send no more. It costs no system call.
    pub(crate) async fn hang_up(&self) {
        // The socket is not registered for priority data, so only a close satisfies this interest.
        let _ = self.socket.ready(Interest::PRIORITY).await;
    }

    /// Asks the kernel, which may know more than the runtime.
    pub(crate) fn has_hung_up(&self) -> bool {
        self.state().intersects(HUNG_UP)
    }

    /// A failure counts as a socket about which nothing good is known.
    fn state(&self) -> PollFlags {
        let wanted = PollFlags::IN | PollFlags::OUT | PollFlags::RDHUP;
        let mut socket = [PollFd::new(&self.socket, wanted)];
        let polled = poll(&mut socket, Some(&Timespec::default()));
        let state = polled.map_or(PollFlags::IN | PollFlags::OUT, |_| socket[0].revents());
        if self.read_ahead.get() { state | PollFlags::IN } else { state }
    }
}

/// An older connection to the same export, as it was when a new one opened.
pub(crate) struct PriorConnection {
    socket: Weak<ClientSocket>,
    sends: u64,
}

impl PriorConnection {
    pub(crate) fn new(socket: &Rc<ClientSocket>) -> PriorConnection {
        PriorConnection { socket: Rc::downgrade(socket), sends: socket.sends.get() }
    }

    /// Waits until it has ended, or is known to have outlived the opening of the new connection.
    pub(crate) async fn ended_or_alive(&self) {
        let mut has_sent = false;
        while let Some((state, sends)) = self.look() {
            // A close hides only behind unread requests, and is a reset if replies are unread.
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

    /// Dropping the line does it.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
