//! Reads ahead on a blocked connection, to record when its queued requests arrived.
//!
//! A request's deadline runs from its arrival, but a socket does not say how long bytes have been
//! in it. So the bytes are read early and timestamped. All connections share one memory budget.
//! Once a connection has exhausted its part, later requests are timestamped late and seem younger
//! than they are. See `journal/answers-in-time.md`.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};
use tokio::time::Instant;

use crate::client_socket::ClientSocket;

const PIECE: usize = 128 << 10;

/// The bytes charged to the budget for each piece, in addition to its data.
const OVERHEAD: usize = 128;

/// The number of bytes that the server may still read ahead, shared by all connections.
pub(crate) type ReadAheadBudget = Rc<Cell<usize>>;

/// A reader that returns the bytes that were read ahead before it reads from the socket again.
pub(super) struct ReadAhead<'a, R> {
    reader: R,
    socket: Option<&'a ClientSocket>,
    read_ahead_budget: ReadAheadBudget,
    /// The bytes that were read ahead, each piece with the time at which it was read.
    pieces: VecDeque<(Instant, Bytes)>,
    borrowed: usize,
    /// The end of the stream or its error, which is reported after the last piece.
    end: Option<io::Result<()>>,
    arrived: Instant,
}

/// Why reading ahead has stopped.
#[derive(PartialEq, Eq)]
pub(super) enum ReadAheadEnd {
    Exhausted,
    Ended,
}

impl<'a, R: AsyncRead + Unpin> ReadAhead<'a, R> {
    pub(super) fn new(
        reader: R,
        socket: Option<&'a ClientSocket>,
        read_ahead_budget: ReadAheadBudget,
    ) -> Self {
        let (pieces, arrived) = (VecDeque::new(), Instant::now());
        ReadAhead { reader, socket, read_ahead_budget, pieces, borrowed: 0, end: None, arrived }
    }

    /// When the bytes most recently returned were read from the socket.
    pub(super) fn arrived(&self) -> Instant {
        self.arrived
    }

    /// Records that all the bytes which have been returned are dealt with, but the last `buffered`.
    pub(super) fn note_taken_but(&self, buffered: usize) {
        self.socket.inspect(|socket| socket.note_taken_but(buffered + self.held()));
    }

    /// How many bytes have been read ahead and not yet returned.
    pub(super) fn held(&self) -> usize {
        self.borrowed - self.pieces.len() * OVERHEAD
    }

    pub(super) fn borrowed(&self) -> usize {
        self.borrowed
    }

    /// Reads until the stream ends or the budget runs out. A connection may take more only while it
    /// holds less than remains in the budget, which leaves some for other connections.
    pub(super) async fn read_ahead(&mut self) -> ReadAheadEnd {
        while self.end.is_none() {
            if self.borrowed + PIECE + OVERHEAD > self.read_ahead_budget.get() {
                return ReadAheadEnd::Exhausted;
            }
            self.read_piece().await;
            tokio::task::yield_now().await;
        }
        ReadAheadEnd::Ended
    }

    async fn read_piece(&mut self) {
        let piece = std::future::poll_fn(|cx| {
            // No buffer is held while the client is silent, so the budget is checked again at each
            // poll.
            if PIECE + OVERHEAD > self.read_ahead_budget.get() {
                return Poll::Ready(None);
            }
            let mut piece = BytesMut::with_capacity(PIECE);
            let read = std::pin::pin!(self.reader.read_buf(&mut piece)).poll(cx);
            self.socket.inspect(|socket| socket.set_read_out(read.is_pending()));
            Poll::Ready(Some(ready!(read).map(|_| piece)))
        });
        match piece.await {
            None => {}
            Some(Ok(piece)) if piece.len() == PIECE => self.keep(piece.freeze()),
            Some(Ok(piece)) if !piece.is_empty() => self.keep(Bytes::copy_from_slice(&piece)),
            Some(end) => self.end = Some(end.map(drop).inspect_err(|it| self.note_error(it))),
        }
    }

    fn keep(&mut self, piece: Bytes) {
        self.socket.inspect(|socket| socket.note_received(piece.len()));
        self.set_borrowed(self.borrowed + piece.len() + OVERHEAD);
        self.pieces.push_back((Instant::now(), piece));
    }
}

impl<R> ReadAhead<'_, R> {
    fn note_error(&self, error: &io::Error) {
        self.socket.inspect(|socket| socket.note_error(error));
    }

    fn set_borrowed(&mut self, borrowed: usize) {
        self.read_ahead_budget.update(|left| left + self.borrowed - borrowed);
        self.borrowed = borrowed;
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for ReadAhead<'_, R> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let Some((arrived, piece)) = this.pieces.front_mut() else {
            if let Some(end) = &mut this.end {
                return Poll::Ready(std::mem::replace(end, Ok(())));
            }
            let before = out.filled().len();
            let read = Pin::new(&mut this.reader).poll_read(cx, out);
            if let Some(socket) = this.socket {
                socket.set_starved(read.is_pending());
                socket.set_read_out(read.is_pending());
                socket.note_received(out.filled().len() - before);
            }
            let read = ready!(read);
            this.arrived = Instant::now();
            return Poll::Ready(read.inspect_err(|error| this.note_error(error)));
        };
        this.arrived = *arrived;
        let mut repaid = piece.len().min(out.remaining());
        out.put_slice(&piece[..repaid]);
        piece.advance(repaid);
        if piece.is_empty() {
            this.pieces.pop_front();
            repaid += OVERHEAD;
        }
        if this.pieces.is_empty() {
            this.pieces.shrink_to_fit();
        }
        this.set_borrowed(this.borrowed - repaid);
        Poll::Ready(Ok(()))
    }
}

impl<R> Drop for ReadAhead<'_, R> {
    fn drop(&mut self) {
        self.set_borrowed(0);
    }
}
