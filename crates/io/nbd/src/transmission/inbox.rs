//! Reads many requests with one system call, and hands out large payloads without copying them.

use std::future::{pending, poll_fn};
use std::io;
use std::pin::pin;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::read_ahead::{ReadAhead, ReadAheadEnd};
use crate::ConnectionError;
use crate::wire::{RequestHeader, command};

/// Payloads share an allocation of this many bytes, which lives as long as any of them.
const SLAB: usize = 128 << 10;

/// The size of a connection's first allocation. Later ones double up to [`SLAB`], so idle
/// connections use little memory.
const FIRST_SLAB: usize = 8 << 10;

/// Shorter payloads are copied out, so that none keeps more than four times its size alive.
const SHARED_MIN: usize = SLAB / 4;

/// A client that sends nothing of a payload for this long has stalled.
const STALL: Duration = Duration::from_secs(1);

/// After reading this many bytes, a connection yields to the thread's other tasks.
const YIELD_AFTER_BYTES: usize = 256 << 10;

/// The most bytes read from a closed socket in search of `NBD_CMD_DISC`. This is more than the
/// kernel buffers for a socket.
const UNREAD_BYTES_MAX: u64 = 64 << 20;

/// Read-ahead starts only once a backlog has lasted this long, because it costs a copy.
const READ_AHEAD_DELAY: Duration = Duration::from_millis(100);

/// A connection's receive buffer.
pub(super) struct Inbox<'a, R> {
    reader: ReadAhead<'a, R>,
    /// When a header last arrived while the server was waiting for one, so that there was no
    /// backlog.
    caught_up: Instant,
    /// Whether the read-ahead budget has run out since `caught_up`.
    exhausted: bool,
    buffer: BytesMut,
    next_slab: usize,
    read_since_yield: usize,
}

impl<'a, R: AsyncRead + Unpin> Inbox<'a, R> {
    pub(super) fn new(reader: ReadAhead<'a, R>) -> Self {
        let (caught_up, buffer) = (reader.arrived(), BytesMut::new());
        Inbox {
            reader,
            caught_up,
            exhausted: false,
            buffer,
            next_slab: FIRST_SLAB,
            read_since_yield: 0,
        }
    }

    /// Returns the next header and the time at which it was first read from the socket. The buffer
    /// is refilled only when needed, so a header in it came with the latest read.
    pub(super) async fn header(&mut self) -> Result<(RequestHeader, Instant), ConnectionError> {
        let header = self.peek_header().await?;
        self.buffer.advance(RequestHeader::SIZE);
        Ok((header, self.reader.arrived()))
    }

    pub(super) async fn peek_header(&mut self) -> Result<RequestHeader, ConnectionError> {
        if self.buffer.len() < RequestHeader::SIZE {
            self.yield_if_due().await;
            let mut waits = 0;
            {
                let mut filled = pin!(self.fill(RequestHeader::SIZE));
                poll_fn(|cx| {
                    let poll = filled.as_mut().poll(cx);
                    waits += usize::from(poll.is_pending());
                    poll
                })
                .await?;
            }
            if waits > 0 {
                (self.caught_up, self.exhausted) = (self.reader.arrived(), false);
            }
        }
        RequestHeader::decode(self.buffer.first_chunk().expect("it has been filled"))
    }

    /// Reads ahead whenever `wanted` returns true. The caller runs this while a request waits, and
    /// drops it afterwards.
    pub(super) async fn read_ahead_while(&mut self, wanted: impl Fn() -> bool) -> ! {
        if self.caught_up.elapsed() < READ_AHEAD_DELAY {
            sleep_until(self.caught_up + READ_AHEAD_DELAY).await;
        }
        loop {
            if wanted() {
                match self.reader.read_ahead().await {
                    ReadAheadEnd::Exhausted => self.exhausted = true,
                    ReadAheadEnd::Ended => pending().await,
                }
            }
            sleep(READ_AHEAD_DELAY).await;
        }
    }

    /// Whether the read-ahead budget ran out during this backlog, in which case later requests may
    /// be older than their timestamps say.
    pub(super) fn read_ahead_ran_out(&self) -> bool {
        self.exhausted
    }

    /// Waits for the next `len` bytes. Returns false if the client stalls before they are all here.
    pub(super) async fn arrives_steadily(&mut self, len: usize) -> io::Result<bool> {
        while self.buffer.len() < len {
            let before = self.buffer.len();
            match timeout(STALL, self.fill(len)).await {
                Ok(filled) => filled?,
                Err(_) if self.buffer.len() == before => return Ok(false),
                Err(_) => {}
            }
        }
        Ok(true)
    }

    /// Records that every request before those in the buffer has been submitted or refused.
    pub(super) fn note_taken(&self) {
        self.reader.note_taken_but(self.buffer.len());
    }

    pub(super) fn holds(&self, len: usize) -> bool {
        self.buffer.len() >= len
    }

    pub(super) async fn read_more(&mut self) -> io::Result<()> {
        self.fill(self.buffer.len() + 1).await
    }

    pub(super) async fn payload(&mut self, len: usize) -> io::Result<Bytes> {
        self.fill(len).await?;
        let payload = self.buffer.split_to(len);
        Ok(if len < SHARED_MIN { Bytes::copy_from_slice(&payload) } else { payload.freeze() })
    }

    /// Skips the payload of a refused write, however long it is.
    pub(super) async fn discard(&mut self, mut len: usize) -> io::Result<()> {
        while len > 0 {
            self.fill(1).await?;
            let skipped = len.min(self.buffer.len());
            self.buffer.advance(skipped);
            len -= skipped;
        }
        Ok(())
    }

    /// Reads everything that a closed client left in its socket, and succeeds if that includes
    /// `NBD_CMD_DISC`. No request is consumed. The first header starts `at` bytes into the buffer.
    pub(super) async fn find_disconnect(&mut self, mut at: usize) -> Result<(), ConnectionError> {
        let most = UNREAD_BYTES_MAX + self.reader.borrowed() as u64;
        let mut unread = (&mut self.reader).take(most);
        while let Ok(1..) = unread.read_buf(&mut self.buffer).await {}
        while let Some(bytes) = self.buffer.get(at..).and_then(<[u8]>::first_chunk) {
            let header = RequestHeader::decode(bytes)?;
            if header.command == command::DISCONNECT {
                return Ok(());
            }
            at += RequestHeader::SIZE + header.payload();
        }
        Err(ConnectionError::Gone)
    }

    async fn fill(&mut self, len: usize) -> io::Result<()> {
        if self.buffer.capacity() < len {
            // `reserve` is avoided because it would keep a large payload's allocation for ever.
            let mut fresh = BytesMut::with_capacity(len.max(self.next_slab));
            self.next_slab = (2 * self.next_slab).min(SLAB);
            fresh.extend_from_slice(&self.buffer);
            self.buffer = fresh;
        }
        while self.buffer.len() < len {
            self.yield_if_due().await;
            match self.reader.read_buf(&mut (&mut self.buffer).limit(YIELD_AFTER_BYTES)).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                read => self.read_since_yield += read,
            }
        }
        Ok(())
    }

    async fn yield_if_due(&mut self) {
        if self.read_since_yield >= YIELD_AFTER_BYTES {
            self.read_since_yield = 0;
            tokio::task::yield_now().await;
        }
    }
}
