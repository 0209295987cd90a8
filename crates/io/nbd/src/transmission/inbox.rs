//! Reads many requests with one system call, and hands out large payloads without copying them.

use std::io;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::{Instant, timeout};

use crate::ConnectionError;
use crate::client_socket::ClientSocket;
use crate::wire::{RequestHeader, command};

/// Payloads share an allocation of this many bytes, which lives as long as any of them.
const SLAB: usize = 128 << 10;

/// The size of a connection's first allocation. Later ones double up to [`SLAB`], so connections
/// that send one small request at a time use little memory.
const FIRST_SLAB: usize = 8 << 10;

/// Shorter payloads are copied out, so that none keeps more than four times its size alive.
const SHARED_MIN: usize = SLAB / 4;

/// A client that sends nothing of a payload for this long has stalled.
const STALL: Duration = Duration::from_secs(1);

/// After reading this many bytes, a connection yields to the thread's other tasks.
const YIELD_AFTER_BYTES: usize = 256 << 10;

/// The most bytes read from a closed socket in search of `NBD_CMD_DISC`. This is more than the
/// kernel buffers for a socket.
const UNREAD_BYTES_MAX: usize = 64 << 20;

/// A connection's receive buffer.
pub(super) struct Inbox<'a, R> {
    reader: R,
    socket: Option<&'a ClientSocket>,
    /// When bytes were last read from the socket.
    last_read: Instant,
    buffer: BytesMut,
    /// The size of the allocation that `buffer` is part of.
    allocated: usize,
    read_since_yield: usize,
}

impl<'a, R: AsyncRead + Unpin> Inbox<'a, R> {
    pub(super) fn new(reader: R, socket: Option<&'a ClientSocket>) -> Self {
        let (last_read, buffer) = (Instant::now(), BytesMut::new());
        Inbox { reader, socket, last_read, buffer, allocated: 0, read_since_yield: 0 }
    }

    /// Returns the next header and the time at which it was read from the socket. The buffer is
    /// refilled only when needed, so a header in it came with the latest read.
    pub(super) async fn header(&mut self) -> Result<(RequestHeader, Instant), ConnectionError> {
        let header = self.peek_header().await?;
        self.buffer.advance(RequestHeader::SIZE);
        Ok((header, self.last_read))
    }

    pub(super) async fn peek_header(&mut self) -> Result<RequestHeader, ConnectionError> {
        if self.buffer.len() < RequestHeader::SIZE {
            self.fill(RequestHeader::SIZE).await?;
        }
        RequestHeader::decode(self.buffer.first_chunk().expect("it has been filled"))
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

    pub(super) fn holds(&self, len: usize) -> bool {
        self.buffer.len() >= len
    }

    pub(super) async fn read_more(&mut self) -> io::Result<()> {
        self.fill(self.buffer.len() + 1).await
    }

    pub(super) async fn payload(&mut self, len: usize) -> io::Result<Bytes> {
        self.fill(len).await?;
        if len >= SHARED_MIN {
            return Ok(self.buffer.split_to(len).freeze());
        }
        let payload = Bytes::copy_from_slice(&self.buffer[..len]);
        self.buffer.advance(len);
        Ok(payload)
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
        let end = self.buffer.len() + UNREAD_BYTES_MAX;
        while self.buffer.len() < end && self.read().await.is_ok() {}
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
        if self.buffer.is_empty() && self.allocated <= SLAB {
            // Starting again at the front keeps to memory that is mapped and may still be cached.
            // This does nothing while a payload shares the allocation.
            let _ = self.buffer.try_reclaim(self.allocated);
        }
        if self.buffer.capacity() < len {
            // `reserve` is avoided because it would keep a large payload's allocation for ever.
            self.allocated = (2 * self.allocated).clamp(FIRST_SLAB, SLAB).max(len);
            let mut fresh = BytesMut::with_capacity(self.allocated);
            fresh.extend_from_slice(&self.buffer);
            self.buffer = fresh;
        }
        while self.buffer.len() < len {
            self.yield_if_due().await;
            self.socket.inspect(|socket| socket.note_all_taken());
            self.read().await?;
        }
        Ok(())
    }

    async fn read(&mut self) -> io::Result<()> {
        match self.reader.read_buf(&mut (&mut self.buffer).limit(YIELD_AFTER_BYTES)).await {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(read) => {
                self.read_since_yield += read;
                self.socket.inspect(|socket| socket.note_received(read));
            }
            Err(error) => {
                self.socket.inspect(|socket| socket.note_error(&error));
                return Err(error);
            }
        }
        self.last_read = Instant::now();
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
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn small_payloads_that_come_one_at_a_time_reuse_the_first_allocation() {
        let (mut client, server) = tokio::io::duplex(SLAB);
        let mut inbox = Inbox::new(server, None);
        for byte in 0..100 {
            client.write_all(&[byte; 4096]).await.unwrap();
            assert_eq!(inbox.payload(4096).await.unwrap(), [byte; 4096][..]);
        }
        assert_eq!(inbox.allocated, FIRST_SLAB);
    }

    #[tokio::test]
    async fn a_shared_payload_is_not_overwritten() {
        let bytes = [[1; SLAB], [2; SLAB]].concat();
        let mut inbox = Inbox::new(&bytes[..], None);
        let first = inbox.payload(SLAB).await.unwrap();
        assert_eq!(inbox.payload(SLAB).await.unwrap(), bytes[SLAB..]);
        assert_eq!(first, bytes[..SLAB]);
    }

    #[tokio::test]
    async fn the_allocation_of_a_large_payload_is_not_kept() {
        let mut inbox = Inbox::new(tokio::io::repeat(1), None);
        drop(inbox.payload(8 * SLAB).await.unwrap());
        inbox.payload(4096).await.unwrap();
        assert!(inbox.buffer.capacity() <= SLAB);
    }
}
