//! One lane of an open connection: a TLS stream that one thread reads while another writes it.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};

use bytes::BufMut;
use parking_lot::Mutex;
use tokio_rustls::rustls;

use crate::Error;
use crate::open::Socket;
use crate::wire::{Inbox, Outbox};

/// A non-blocking socket and its TLS state. No system call is made while the TLS state is locked.
pub(crate) struct Stream {
    pub(crate) socket: TcpStream,
    tls: Mutex<rustls::Connection>,
    /// Why the sending side shut the socket down. The receiving side reports it.
    send_failure: Mutex<Option<Error>>,
}

impl Stream {
    /// Takes a socket away from the runtime that ran its handshake.
    pub(crate) fn new(socket: Socket) -> io::Result<Stream> {
        let (socket, mut tls): (_, rustls::Connection) = match socket {
            Socket::Client(client) => {
                let (socket, tls) = client.into_inner();
                (socket, tls.into())
            }
            Socket::Server(server) => {
                let (socket, tls) = server.into_inner();
                (socket, tls.into())
            }
        };
        tls.set_buffer_limit(None);
        Ok(Stream { socket: socket.into_std()?, tls: tls.into(), send_failure: None.into() })
    }

    /// Reads encrypted bytes, and returns how many. Zero means that there are none for now.
    pub(crate) fn read(&self, buffer: &mut [u8]) -> Result<usize, Error> {
        match (&self.socket).read(buffer) {
            Ok(len @ 1..) => Ok(len),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
            ended => {
                let error = ended.map_or_else(Error::from, |_| Error::Closed);
                Err(self.send_failure.lock().take().unwrap_or(error))
            }
        }
    }

    /// Decrypts `encrypted`, and appends whatever records that completes to `inbox`.
    pub(crate) fn decrypt(&self, mut encrypted: &[u8], inbox: &mut Inbox) -> Result<(), Error> {
        let mut tls = self.tls.lock();
        loop {
            let state = tls.process_new_packets().map_err(io::Error::other)?;
            let mut left = state.plaintext_bytes_to_read();
            while left > 0 {
                let mut reader = tls.reader();
                let plain = reader.fill_buf()?;
                let len = plain.len();
                inbox.room(len).put_slice(plain);
                reader.consume(len);
                left -= len;
            }
            if state.peer_has_closed() {
                return Err(Error::Closed);
            }
            if encrypted.is_empty() {
                return Ok(());
            }
            tls.read_tls(&mut encrypted)?;
        }
    }

    /// Encrypts frames from `outbox` until `encrypted` holds about `limit` bytes, and returns their
    /// length. A TLS record cannot be decrypted until all of it has arrived, so no record spans two
    /// frames.
    pub(crate) fn encrypt(
        &self,
        outbox: &mut Outbox,
        encrypted: &mut Vec<u8>,
        limit: usize,
    ) -> io::Result<usize> {
        let (frames, mut taken) = (outbox.chunks(), 0);
        let mut tls = self.tls.lock();
        for frame in frames {
            if encrypted.len() >= limit {
                break;
            }
            tls.writer().write_all(frame)?;
            taken += frame.len();
            while tls.wants_write() {
                tls.write_tls(encrypted)?;
            }
        }
        drop(tls);
        outbox.advance(taken);
        Ok(taken)
    }

    /// Writes encrypted bytes, and returns how many the socket took.
    pub(crate) fn write(&self, encrypted: &[u8]) -> io::Result<usize> {
        match (&self.socket).write(encrypted) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
            written => written,
        }
    }

    /// Ends the stream in both directions. Its reader then finds it closed.
    pub(crate) fn shut_down(&self, failure: Option<Error>) {
        *self.send_failure.lock() = failure;
        // It fails only if the connection has ended already.
        let _ = self.socket.shutdown(Shutdown::Both);
    }
}
