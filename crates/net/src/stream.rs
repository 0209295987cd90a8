//! One lane of an open connection.

use std::io::IoSlice;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};

use tokio::io::{AsyncReadExt, AsyncWrite};
use twinsite_protocol::message::Lane;

use crate::Error;
use crate::open::Socket;
use crate::wire::{Inbox, Outbox, Payload};

/// Far more than any window of the protocol, so only a peer that has stopped reading reaches it.
const BACKLOG_MAX: usize = 256 << 20;

/// How many times its budget a read may swell to by decompression. The rest waits for the next.
const SWELLING_MAX: usize = 4;

const FRAMES_PER_WRITE: usize = 32;

/// No call blocks, and each does a bounded amount of work. The waker is woken whenever another
/// call could do more.
pub(crate) struct Stream {
    socket: Socket,
    waker: Waker,
    inbox: Inbox,
    outbox: Outbox,
    /// Reported by the next [`Stream::receive`].
    send_failure: Option<Error>,
}

impl Stream {
    pub(crate) fn new(socket: Socket, lane: Lane, compress: bool, waker: Waker) -> Stream {
        waker.wake_by_ref();
        let outbox = if compress { Outbox::compressing() } else { Outbox::default() };
        Stream { socket, waker, inbox: Inbox::new(lane), outbox, send_failure: None }
    }

    /// Reads up to `budget` bytes, and delivers the messages that they complete.
    pub(crate) fn receive<P: Payload>(
        &mut self,
        mut budget: usize,
        mut deliver: impl FnMut(P),
    ) -> Result<(), Error> {
        if let Some(error) = self.send_failure.take() {
            return Err(error);
        }
        let mut allowance = budget * SWELLING_MAX;
        while allowance > 0 {
            if let Some(len) = self.inbox.deliver_frame(&mut deliver)? {
                allowance = allowance.saturating_sub(len);
                continue;
            }
            if budget == 0 {
                break;
            }
            let Poll::Ready(read) = self.poll_read(budget) else { return Ok(()) };
            match read? {
                0 => return Err(Error::Closed),
                len => budget -= len,
            }
        }
        self.waker.wake_by_ref();
        Ok(())
    }

    fn poll_read(&mut self, len: usize) -> Poll<std::io::Result<usize>> {
        let mut room = self.inbox.room(len);
        pin!(self.socket.read_buf(&mut room)).poll(&mut Context::from_waker(&self.waker))
    }

    pub(crate) fn queue(&mut self, message: &impl Payload) {
        if self.outbox.len() > BACKLOG_MAX {
            self.fail(Error::Backlog(self.outbox.len()));
        }
        // Nothing may follow a message that was dropped.
        if self.send_failure.is_none() {
            self.outbox.push(message);
        }
    }

    pub(crate) fn has_unsent(&self) -> bool {
        !self.outbox.is_empty()
    }

    /// Gives the kernel what one system call can.
    pub(crate) fn flush(&mut self) {
        if self.outbox.is_empty() {
            return;
        }
        let mut slices = [IoSlice::new(&[]); FRAMES_PER_WRITE];
        let mut count = 0;
        for chunk in self.outbox.chunks().take(FRAMES_PER_WRITE) {
            slices[count] = IoSlice::new(chunk);
            count += 1;
        }
        let mut cx = Context::from_waker(&self.waker);
        match Pin::new(&mut self.socket).poll_write_vectored(&mut cx, &slices[..count]) {
            Poll::Pending => {}
            Poll::Ready(Err(error)) => self.fail(error.into()),
            Poll::Ready(Ok(len)) => {
                self.outbox.advance(len);
                if self.has_unsent() {
                    self.waker.wake_by_ref();
                }
            }
        }
    }

    fn fail(&mut self, error: Error) {
        self.outbox = Outbox::default();
        self.send_failure = Some(error);
        self.waker.wake_by_ref();
    }
}
