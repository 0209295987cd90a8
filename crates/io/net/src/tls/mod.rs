//! A TLS stream whose records are opened in the buffer that the kernel fills, and sealed in the one
//! that it is given.
//!
//! rustls runs the handshake and derives every key. Its own buffers would copy what is received three
//! more times, and allocate for each record. See `journal/records-in-place.md`.

mod handshake;
mod records;
#[cfg(test)]
mod tests;

use std::future::poll_fn;
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use twinsite_identity::PeerCertificate;

pub(crate) use self::handshake::Configs;
use self::records::{Keys, first_record};
use crate::{Error, stamp};

/// The size of a stream's first read, in bytes. Most streams carry only small control messages.
const INITIAL_READ_SIZE: usize = 1 << 10;

/// A buffer that has grown beyond this is freed once it is empty.
const BUFFER_KEPT_MAX: usize = 4 << 20;

const PAGE: usize = 4 << 10;

/// One channel's stream, after its handshake. After an error it is useless.
pub(crate) struct Socket {
    tcp: TcpStream,
    keys: Box<Keys>,
    pub(crate) certificate: PeerCertificate,
    /// It holds the `opened` data that has not been consumed, and after that the `unopened` records.
    incoming: Vec<u8>,
    opened: Range<usize>,
    unopened: Range<usize>,
    /// The most bytes that one read asks for. It doubles whenever a read returns that many.
    read_size: usize,
    /// Sealed records after a `gap`. The kernel has taken those before `written`.
    outgoing: Vec<u8>,
    gap: usize,
    written: usize,
}

impl Socket {
    fn new(tcp: TcpStream, keys: Keys, certificate: PeerCertificate, unopened: Vec<u8>) -> Socket {
        Socket {
            tcp,
            keys: Box::new(keys),
            certificate,
            opened: 0..0,
            unopened: 0..unopened.len(),
            incoming: unopened,
            read_size: INITIAL_READ_SIZE,
            outgoing: Vec::new(),
            gap: 0,
            written: 0,
        }
    }

    /// Has the current runtime watch the socket, in place of the one that opened it.
    pub(crate) fn move_here(&mut self) -> io::Result<()> {
        self.tcp = TcpStream::from_std(self.tcp.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    pub(crate) fn tcp(&self) -> &TcpStream {
        &self.tcp
    }

    /// The data that has been opened, and not consumed.
    pub(crate) fn data(&self) -> &[u8] {
        &self.incoming[self.opened.clone()]
    }

    pub(crate) fn consume(&mut self, len: usize) {
        assert!(len <= self.opened.len(), "only opened data is consumed");
        self.opened.start += len;
    }

    /// Adds the next record to the [`data`](Socket::data). Returns whether all of one had been read.
    pub(crate) fn open_record(&mut self) -> Result<bool, Error> {
        let at = self.unopened.start;
        let Some(len) = first_record(&self.incoming[self.unopened.clone()])? else {
            return Ok(false);
        };
        if self.opened.is_empty() {
            self.opened = at..at;
        }
        let to = self.opened.end;
        self.opened.end += self.keys.open(&mut self.incoming[to..at + len], at - to)?;
        self.unopened.start += len;
        Ok(true)
    }

    /// Reads at least one byte of records and at most `limit`, and returns how many.
    pub(crate) fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        limit: usize,
    ) -> Poll<Result<usize, Error>> {
        self.drop_consumed();
        let (start, wanted) = (self.unopened.end, limit.min(self.read_size));
        if self.incoming.len() < start + wanted {
            self.incoming.resize(start + wanted, 0);
        }
        let mut room = ReadBuf::new(&mut self.incoming[start..start + wanted]);
        ready!(Pin::new(&mut self.tcp).poll_read(cx, &mut room))?;
        let len = room.filled().len();
        self.unopened.end += len;
        self.read_size *= if len == self.read_size { 2 } else { 1 };
        Poll::Ready(if len == 0 { Err(Error::Closed) } else { Ok(len) })
    }

    /// Reads up to `limit` bytes that the kernel has not reported. Returns how long the last of them have waited,
    /// if there were fewer. The end of the stream and its errors are left to [`poll_read`](Socket::poll_read).
    pub(crate) fn read_unreported(&mut self, limit: usize) -> Option<Duration> {
        self.drop_consumed();
        let start = self.unopened.end;
        if self.incoming.len() < start + limit {
            self.incoming.resize(start + limit, 0);
        }
        let (len, waited) =
            stamp::receive(&self.tcp, &mut self.incoming[start..start + limit]).ok()?;
        self.unopened.end += len;
        (len < limit).then_some(waited)
    }

    /// Whether whatever is urgent will come padded. The rest of a record that has arrived in part may be short.
    pub(crate) fn expects_padding(&self) -> bool {
        self.keys.peer_pads && self.unopened.is_empty()
    }

    /// Makes what has just been sealed at least `len` bytes long.
    pub(crate) fn pad_to(&mut self, len: usize) -> Result<(), Error> {
        match len.saturating_sub(self.outgoing.len() - self.written) {
            0 => Ok(()),
            lacking => Ok(self.keys.pad(lacking, &mut self.outgoing)?),
        }
    }

    /// Going back to the start of the buffer keeps to memory that is in the processor's cache.
    fn drop_consumed(&mut self) {
        if self.opened.start > 0 {
            self.incoming.copy_within(self.opened.clone(), 0);
            self.opened = 0..self.opened.len();
        }
        if self.unopened.start > self.opened.end {
            self.incoming.copy_within(self.unopened.clone(), self.opened.end);
            self.unopened = self.opened.end..self.opened.end + self.unopened.len();
        }
        if self.unopened.end == 0 && self.incoming.len() > BUFFER_KEPT_MAX {
            self.incoming = Vec::new();
        }
    }

    /// Queues `data` in records of its own.
    pub(crate) fn seal(&mut self, data: &[u8]) -> Result<(), Error> {
        if self.outgoing.is_empty() && data.len() >= PAGE {
            // Some processors copy several times slower to just after the same place in another
            // page. Both buffers begin with a page, so only a record's header would lie between.
            self.outgoing.reserve(data.len() + 2 * PAGE);
            let distance = data.as_ptr().addr().wrapping_sub(self.outgoing.as_ptr().addr());
            self.gap = distance.wrapping_add(PAGE / 2) % PAGE;
            self.outgoing.resize(self.gap, 0);
            self.written = self.gap;
        }
        Ok(self.keys.seal(data, &mut self.outgoing)?)
    }

    /// The bytes of records that have been sealed since all were last written.
    pub(crate) fn sealed(&self) -> usize {
        self.outgoing.len() - self.gap
    }

    pub(crate) fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Error>> {
        while self.written < self.outgoing.len() {
            let rest = &self.outgoing[self.written..];
            match ready!(Pin::new(&mut self.tcp).poll_write(cx, rest))? {
                0 => return Poll::Ready(Err(Error::Closed)),
                len => self.written += len,
            }
        }
        self.outgoing.clear();
        (self.gap, self.written) = (0, 0);
        Poll::Ready(Ok(()))
    }

    pub(crate) async fn send(&mut self, data: &[u8]) -> Result<(), Error> {
        self.seal(data)?;
        poll_fn(|cx| self.poll_flush(cx)).await
    }

    pub(crate) async fn receive<const LEN: usize>(&mut self) -> Result<[u8; LEN], Error> {
        loop {
            if let Some(&bytes) = self.data().first_chunk() {
                self.consume(LEN);
                return Ok(bytes);
            }
            if !self.open_record()? {
                poll_fn(|cx| self.poll_read(cx, INITIAL_READ_SIZE)).await?;
            }
        }
    }
}
