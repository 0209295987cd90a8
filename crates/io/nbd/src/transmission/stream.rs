//! Reads and writes a connection without blocking, through TLS if it has that.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::os::fd::OwnedFd;
use std::rc::Rc;

use rustix::event::epoll::EventFlags;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::ioctl_fionread;
use rustix::net::{RecvFlags, SendFlags, Shutdown, recv, send, sendmsg, shutdown};
use tokio_rustls::rustls::ServerConnection;

use super::client_socket::ClientSocket;

/// A stream that stands in for a socket. It fails with `WouldBlock` as one does.
pub(crate) trait Pipe: Read + Write + Send {}

impl<T: Read + Write + Send> Pipe for T {}

/// What carries a connection's bytes.
pub(crate) enum Transport {
    Tcp(OwnedFd),
    Unix(OwnedFd),
    Pipe(Box<dyn Pipe>),
}

pub(super) struct Stream {
    pub(super) socket: Rc<ClientSocket>,
    raw: Raw,
    tls: Option<Box<ServerConnection>>,
    /// What epoll has reported, less what reads and writes have since used up.
    ready: EventFlags,
    writes: u64,
}

/// The bytes as they are on the wire.
enum Raw {
    Socket(Rc<ClientSocket>),
    Pipe(Box<dyn Pipe>),
}

const CLOSED: EventFlags = EventFlags::HUP.union(EventFlags::ERR);

impl Stream {
    pub(super) fn new(transport: Transport, tls: Option<Box<ServerConnection>>) -> Stream {
        let (socket, pipe) = match transport {
            Transport::Tcp(fd) => (ClientSocket::new(Some(fd), true), None),
            Transport::Unix(fd) => (ClientSocket::new(Some(fd), false), None),
            Transport::Pipe(pipe) => (ClientSocket::new(None, false), Some(pipe)),
        };
        let raw = pipe.map_or_else(|| Raw::Socket(socket.clone()), Raw::Pipe);
        Stream { socket, raw, tls, ready: EventFlags::IN | EventFlags::OUT, writes: 0 }
    }

    pub(super) fn note_event(&mut self, flags: EventFlags) {
        self.ready |= flags;
    }

    pub(super) fn is_readable(&self) -> bool {
        self.ready.contains(EventFlags::IN) || self.has_hung_up()
    }

    pub(super) fn is_writable(&self) -> bool {
        self.ready.intersects(EventFlags::OUT | CLOSED)
    }

    /// Whether the client has closed at least its sending side.
    pub(super) fn has_hung_up(&self) -> bool {
        self.ready.intersects(EventFlags::RDHUP | CLOSED)
    }

    /// Whether the client is known to take no more replies.
    pub(super) fn is_closed(&self) -> bool {
        self.ready.intersects(CLOSED) || self.socket.has_failed()
    }

    /// Whether this is a Unix socket that is open now. The table's events may be a turn old.
    pub(super) fn is_known_to_be_open(&self) -> bool {
        self.socket.fd().filter(|_| !self.socket.is_tcp()).is_some_and(|fd| {
            poll(&mut [PollFd::new(&fd, PollFlags::RDHUP)], Some(&Timespec::default())) == Ok(0)
        })
    }

    /// How many bytes of requests are known to have reached this machine.
    pub(super) fn end_of_arrivals(&self) -> u64 {
        let plain = self.socket.fd().filter(|_| self.tls.is_none());
        self.socket.received() + plain.map_or(0, |fd| ioctl_fionread(fd).unwrap_or(0))
    }

    /// Reads once, about `most` bytes, to the start of `buffer`. It returns 0 if nothing has come, and
    /// an error at the end of the stream. TLS is left with no whole record.
    pub(super) fn read(&mut self, buffer: &mut Vec<u8>, most: usize) -> io::Result<usize> {
        let read = self.raw.read(&mut buffer[..most]);
        let read = self.note_read(read, most);
        let len = match &mut self.tls {
            None => read?,
            Some(tls) => {
                let decrypted = decrypt(tls, buffer, *read.as_ref().unwrap_or(&0));
                let (len, has_ended) = decrypted.inspect_err(|_| self.socket.note_error())?;
                if has_ended {
                    self.ready |= EventFlags::IN;
                }
                match len {
                    0 if has_ended => return Err(ErrorKind::UnexpectedEof.into()),
                    0 => read.map(|_| 0)?,
                    len => len,
                }
            }
        };
        self.socket.note_received(len);
        Ok(len)
    }

    /// The same, straight to the end of a `payload` that has room for `most` more bytes. It returns
    /// `None` if this stream cannot do that.
    #[allow(unsafe_code)]
    pub(super) fn append(
        &mut self,
        payload: &mut Vec<u8>,
        most: usize,
    ) -> Option<io::Result<usize>> {
        let fd = self.socket.fd().filter(|_| self.tls.is_none())?;
        let read = recv(fd, &mut payload.spare_capacity_mut()[..most], RecvFlags::empty());
        let read = read.map(|((filled, _), _)| filled.len()).map_err(Into::into);
        Some(self.note_read(read, most).inspect(|len| {
            // SAFETY: `recv` has filled that many bytes at the start of the spare capacity.
            unsafe { payload.set_len(payload.len() + len) };
            self.socket.note_received(*len);
        }))
    }

    fn note_read(&mut self, read: io::Result<usize>, most: usize) -> io::Result<usize> {
        let len = match read {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            read => read.inspect_err(|_| self.socket.note_error())?,
        };
        // A short read has emptied a socket, so it need not be asked again.
        if len == 0 || len < most && matches!(self.raw, Raw::Socket(_)) {
            self.ready -= EventFlags::IN;
        }
        Ok(len)
    }

    /// Returns 0 if there is no room.
    pub(super) fn write(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        if !self.flush()? {
            return Ok(0);
        }
        let written = match &mut self.tls {
            Some(tls) => tls.writer().write_vectored(slices),
            None => self.raw.write_vectored(slices),
        };
        self.note_written(written)
    }

    /// Returns whether all that has been written is in the socket.
    pub(super) fn flush(&mut self) -> io::Result<bool> {
        while let Some(tls) = self.tls.as_mut().filter(|tls| tls.wants_write()) {
            let written = tls.write_tls(&mut self.raw);
            if self.note_written(written)? == 0 {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// A number that grows whenever bytes are written.
    pub(super) fn progress(&self) -> u64 {
        self.writes
    }

    fn note_written(&mut self, written: io::Result<usize>) -> io::Result<usize> {
        match written {
            Ok(0) => Err(ErrorKind::BrokenPipe.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.ready -= EventFlags::OUT;
                Ok(0)
            }
            written => {
                written.inspect(|_| self.writes += 1).inspect_err(|_| self.socket.note_error())
            }
        }
    }

    /// Tells the client that nothing more will come, as far as that needs no waiting.
    pub(super) fn shut_down(&mut self, is_in_order: bool) {
        if let Some(tls) = self.tls.as_mut().filter(|_| is_in_order) {
            tls.send_close_notify();
            _ = self.flush();
        }
        if let Some(fd) = self.socket.fd() {
            _ = shutdown(fd, Shutdown::Write);
        }
    }
}

/// Replaces the first `len` bytes of `buffer` with what they complete of the plaintext. Returns its
/// length, and whether the client has ended TLS.
fn decrypt(
    tls: &mut ServerConnection,
    buffer: &mut Vec<u8>,
    len: usize,
) -> io::Result<(usize, bool)> {
    let (mut taken, mut plain) = (0, 0);
    loop {
        let state = tls.process_new_packets().map_err(io::Error::other)?;
        let end = plain + state.plaintext_bytes_to_read();
        // It goes behind the ciphertext at first, because a record may have begun in an earlier read.
        buffer.resize(buffer.len().max(len + end), 0);
        tls.reader().read_exact(&mut buffer[len + plain..len + end])?;
        plain = end;
        if taken == len || state.peer_has_closed() {
            buffer.copy_within(len..len + plain, 0);
            return Ok((plain, state.peer_has_closed()));
        }
        taken += tls.read_tls(&mut &buffer[taken..len])?;
    }
}

impl Read for Raw {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Raw::Socket(socket) => {
                Ok(recv(socket.fd().expect("it is a socket"), buffer, RecvFlags::empty())?.0)
            }
            Raw::Pipe(pipe) => pipe.read(buffer),
        }
    }
}

impl Write for Raw {
    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        let socket = match self {
            Raw::Socket(socket) => socket,
            Raw::Pipe(pipe) => return pipe.write_vectored(slices),
        };
        let fd = socket.fd().expect("it is a socket");
        let len = match slices {
            [only] => send(fd, only, SendFlags::NOSIGNAL)?,
            _ => sendmsg(fd, slices, &mut Default::default(), SendFlags::NOSIGNAL)?,
        };
        socket.note_sent(len);
        Ok(len)
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
