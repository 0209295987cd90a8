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

/// The size of a connection's first allocation. Later ones grow up to [`SLAB`] with the size of
/// its reads, so connections with short queues use little memory.
const FIRST_SLAB: usize = 8 << 10;

/// Shorter payloads are copied out, so that none keeps more than four times its size alive.
const SHARED_MIN: usize = SLAB / 4;

/// A connection that has sent no request for this long gives its buffer back.
const IDLE: Duration = Duration::from_secs(1);

/// A client is slow if a payload has not arrived after this long.
const PAYLOAD_TIME: Duration = Duration::from_secs(1);

/// It is also slow if fewer than this many bytes have arrived after a quarter of that time, so that
/// a line of slow clients delays the others less.
const PAYLOAD_START: usize = 32 << 10;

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
    /// Since when the latest request's wait has been spent reading ahead, and the longest earlier
    /// stretch of that. Nothing but the client holds its payload up at such times.
    reading_ahead_since: Option<Instant>,
    read_ahead_for: Duration,
    buffer: BytesMut,
    /// The size of the buffer's allocation, and the longest read into it.
    slab: usize,
    longest_read: usize,
    read_since_yield: usize,
}

impl<'a, R: AsyncRead + Unpin> Inbox<'a, R> {
    pub(super) fn new(reader: ReadAhead<'a, R>) -> Self {
        let (caught_up, buffer) = (reader.arrived(), BytesMut::new());
        Inbox {
            reader,
            caught_up,
            exhausted: false,
            reading_ahead_since: None,
            read_ahead_for: Duration::ZERO,
            buffer,
            slab: 0,
            longest_read: 0,
            read_since_yield: 0,
        }
    }

    /// Returns the next header and the time at which it was first read from the socket. The buffer
    /// is refilled only when needed, so a header in it came with the latest read.
    pub(super) async fn header(&mut self) -> Result<(RequestHeader, Instant), ConnectionError> {
        let header = self.peek_header().await?;
        self.buffer.advance(RequestHeader::SIZE);
        (self.reading_ahead_since, self.read_ahead_for) = (None, Duration::ZERO);
        Ok((header, self.reader.arrived()))
    }

    pub(super) async fn peek_header(&mut self) -> Result<RequestHeader, ConnectionError> {
        if self.buffer.len() < RequestHeader::SIZE {
            self.yield_if_due().await;
            let mut waits = 0;
            {
                let mut filled = pin!(self.fill_header());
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
                self.reading_ahead_since.get_or_insert_with(Instant::now);
                match self.reader.read_ahead().await {
                    ReadAheadEnd::Exhausted => self.exhausted = true,
                    ReadAheadEnd::Ended => pending().await,
                }
            }
            self.end_stretch();
            sleep(READ_AHEAD_DELAY).await;
        }
    }

    fn end_stretch(&mut self) {
        let stretch = self.reading_ahead_since.take().map(|since| since.elapsed());
        self.read_ahead_for = self.read_ahead_for.max(stretch.unwrap_or_default());
    }

    /// Whether the read-ahead budget ran out during this backlog, in which case later requests may
    /// be older than their timestamps say.
    pub(super) fn read_ahead_ran_out(&self) -> bool {
        self.exhausted
    }

    async fn fill_header(&mut self) -> io::Result<()> {
        if self.slab > FIRST_SLAB {
            if let Ok(filled) = timeout(IDLE, self.fill(RequestHeader::SIZE)).await {
                return filled;
            }
            (self.buffer, self.slab, self.longest_read) = (BytesMut::from(&self.buffer[..]), 0, 0);
        }
        self.fill(RequestHeader::SIZE).await
    }

    /// Waits for the next `len` bytes. Returns false if the client is slow to send them. One that
    /// has shown this while its request waited gets no more time, or a line of them would add up.
    pub(super) async fn arrives_promptly(&mut self, len: usize) -> io::Result<bool> {
        self.end_stretch();
        let arrived = self.buffer.len() + self.reader.held();
        if self.read_ahead_for >= PAYLOAD_TIME && arrived < len
            || self.read_ahead_for >= PAYLOAD_TIME / 4 && arrived < len.min(PAYLOAD_START)
        {
            return Ok(false);
        }
        for (wanted, time) in
            [(len.min(PAYLOAD_START), PAYLOAD_TIME / 4), (len, PAYLOAD_TIME * 3 / 4)]
        {
            if !self.holds(wanted) {
                self.make_room(len);
                let Ok(filled) = timeout(time, self.fill(wanted)).await else { return Ok(false) };
                filled?;
            }
        }
        Ok(true)
    }

    /// Whether the next `len` bytes can be read without waiting for the client.
    pub(super) async fn has_arrived(&mut self, len: usize) -> io::Result<bool> {
        Ok(timeout(Duration::from_millis(1), self.fill(len)).await.ok().transpose()?.is_some())
    }

    /// Records that every request before those in the buffer has been submitted or refused.
    pub(super) fn note_taken(&self) {
        self.reader.note_taken_but(self.buffer.len());
    }

    pub(super) fn holds(&self, len: usize) -> bool {
        self.buffer.len() >= len
    }

    /// Reads a further quarter of a payload of `len` bytes, or the rest of it.
    pub(super) async fn read_quarter_of(&mut self, len: usize) -> io::Result<()> {
        self.fill(len.min(self.buffer.len() + len.div_ceil(4))).await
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

    fn make_room(&mut self, len: usize) {
        if self.buffer.capacity() < len {
            // `reserve` is avoided because it would keep a large payload's allocation for ever.
            let longest_read = std::mem::take(&mut self.longest_read);
            self.slab = len.max((2 * longest_read).next_power_of_two().clamp(FIRST_SLAB, SLAB));
            let mut fresh = BytesMut::with_capacity(self.slab);
            fresh.extend_from_slice(&self.buffer);
            self.buffer = fresh;
        }
    }

    async fn fill(&mut self, len: usize) -> io::Result<()> {
        self.make_room(len);
        while self.buffer.len() < len {
            self.yield_if_due().await;
            match self.reader.read_buf(&mut (&mut self.buffer).limit(YIELD_AFTER_BYTES)).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                read => {
                    self.read_since_yield += read;
                    self.longest_read = self.longest_read.max(read);
                }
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

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_buffer_is_large_only_while_much_arrives_at_once() {
        let (mut client, socket) = tokio::io::duplex(1 << 20);
        let mut inbox = Inbox::new(ReadAhead::new(socket, None, Rc::default()));
        for _ in 0..100 {
            client.write_all(&[0; 4096]).await.unwrap();
            inbox.payload(4096).await.unwrap();
            assert!(inbox.buffer.capacity() <= 2 * FIRST_SLAB);
        }
        client.write_all(&[0; 65 * 4096]).await.unwrap();
        for _ in 0..65 {
            inbox.payload(4096).await.unwrap();
        }
        assert!(inbox.buffer.capacity() > 2 * FIRST_SLAB);
        assert!(timeout(2 * IDLE, inbox.header()).await.is_err());
        assert!(inbox.buffer.capacity() <= FIRST_SLAB);
    }
}
