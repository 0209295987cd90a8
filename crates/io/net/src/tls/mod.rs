//! A TLS stream that copies no data: the cipher reads from one buffer and writes to the next.
//!
//! rustls runs the handshake and derives every key. Its own buffers would copy what is received three
//! times, and allocate for each record. See `journal/records-in-place.md`.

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

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use twinsite_identity::PeerCertificate;

pub(crate) use self::handshake::Configs;
use self::records::{Keys, first_record};
use crate::Error;

/// The size of a stream's first read, in bytes. Most streams carry only small control messages.
const INITIAL_READ_SIZE: usize = 1 << 10;

/// A buffer that has grown beyond this is freed once it is empty.
const BUFFER_KEPT_MAX: usize = 4 << 20;

/// One channel's stream, after its handshake. After an error it is useless.
pub(crate) struct Socket {
    tcp: TcpStream,
    keys: Box<Keys>,
    pub(crate) certificate: PeerCertificate,
    /// Whether the peer is of a release after 0.3.
    pub(crate) answers_every_version: bool,
    /// It holds the `unopened` records.
    incoming: Vec<u8>,
    unopened: Range<usize>,
    /// It holds the `opened` data that has not been consumed.
    plain: Vec<u8>,
    opened: Range<usize>,
    /// The most bytes that one read asks for. It doubles whenever a read returns that many.
    read_size: usize,
    /// Sealed records. The kernel has taken those before `written`.
    outgoing: Vec<u8>,
    written: usize,
}

impl Socket {
    fn new(tcp: TcpStream, keys: Keys, certificate: PeerCertificate, unopened: Vec<u8>) -> Socket {
        Socket {
            tcp,
            keys: Box::new(keys),
            certificate,
            answers_every_version: false,
            opened: 0..0,
            unopened: 0..unopened.len(),
            incoming: unopened,
            read_size: INITIAL_READ_SIZE,
            outgoing: Vec::new(),
            plain: Vec::new(),
            written: 0,
        }
    }

    /// Has the current runtime watch the socket, in place of the one that opened it.
    pub(crate) fn move_here(&mut self) -> io::Result<()> {
        self.tcp = TcpStream::from_std(self.tcp.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    /// The data that has been opened, and not consumed.
    pub(crate) fn data(&self) -> &[u8] {
        &self.plain[self.opened.clone()]
    }

    pub(crate) fn consume(&mut self, len: usize) {
        assert!(len <= self.opened.len(), "only opened data is consumed");
        self.opened.start += len;
        if self.opened.is_empty() && self.plain.len() > BUFFER_KEPT_MAX {
            (self.plain, self.opened) = Default::default();
        }
    }

    /// Adds the next record to the [`data`](Socket::data). Returns whether all of one had been read.
    pub(crate) fn open_record(&mut self) -> Result<bool, Error> {
        let at = self.unopened.start;
        let Some(len) = first_record(&self.incoming[self.unopened.clone()])? else {
            return Ok(false);
        };
        let room = make_room(&mut self.plain, &mut self.opened, len);
        self.opened.end += self.keys.open(&self.incoming[at..at + len], room)?;
        self.unopened.start += len;
        Ok(true)
    }

    /// Reads at least one byte of records and at most `limit`, and returns how many.
    pub(crate) fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        limit: usize,
    ) -> Poll<Result<usize, Error>> {
        let wanted = limit.min(self.read_size);
        let mut room = ReadBuf::new(make_room(&mut self.incoming, &mut self.unopened, wanted));
        ready!(Pin::new(&mut self.tcp).poll_read(cx, &mut room))?;
        let len = room.filled().len();
        self.unopened.end += len;
        self.read_size *= if len == self.read_size { 2 } else { 1 };
        Poll::Ready(if len == 0 { Err(Error::Closed) } else { Ok(len) })
    }

    /// Queues `data` in records of its own.
    pub(crate) fn seal(&mut self, data: &[u8]) -> Result<(), Error> {
        Ok(self.keys.seal(data, &mut self.outgoing)?)
    }

    /// The bytes of records that have been sealed since all were last written.
    pub(crate) fn sealed(&self) -> usize {
        self.outgoing.len()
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
        self.written = 0;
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

/// Moves what is `kept` to the start of `buffer`, which is in the processor's cache, and returns the
/// `len` bytes after it.
fn make_room<'a>(buffer: &'a mut Vec<u8>, kept: &mut Range<usize>, len: usize) -> &'a mut [u8] {
    if kept.start > 0 {
        buffer.copy_within(kept.clone(), 0);
        *kept = 0..kept.len();
    }
    if buffer.len() < kept.end + len {
        buffer.resize(kept.end + len, 0);
    }
    &mut buffer[kept.end..][..len]
}
