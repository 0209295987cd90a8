//! An NBD client that sends whatever it is told to. It shares no code with the server.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::os::fd::AsFd;

use socket2::SockRef;

use super::PATIENCE;

pub(crate) const READ: u16 = 0;
pub(crate) const WRITE: u16 = 1;
pub(crate) const DISCONNECT: u16 = 2;
pub(crate) const FLUSH: u16 = 3;
pub(crate) const TRIM: u16 = 4;

pub(crate) const EIO: u32 = 5;
pub(crate) const EINVAL: u32 = 22;
pub(crate) const ENOSPC: u32 = 28;

/// Fixed newstyle, and no zeros.
const FLAGS: [u8; 4] = 3u32.to_be_bytes();
const OPT_GO: u32 = 7;
const OPT_STRUCTURED_REPLY: u32 = 8;
const REP_ACK: u32 = 1;
const REP_INFO: u32 = 3;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    /// The server answered with this error.
    Refused(u32),
    Disconnected,
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Failure {
        assert_ne!(error.kind(), io::ErrorKind::WouldBlock, "the server never answered");
        Failure::Disconnected
    }
}

#[derive(Debug)]
pub(crate) struct Connection<S = TcpStream> {
    pub(crate) socket: S,
    pub(crate) size: u64,
    cookie: u64,
}

impl Connection {
    /// Stops just after the server's greeting.
    pub(crate) fn greeted(address: &str) -> Result<Connection, Failure> {
        let socket = TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        Connection::greeted_on(socket)
    }

    pub(crate) fn open(address: &str, export: &str) -> Result<Connection, Failure> {
        Connection::open_on(TcpStream::connect(address)?, export)
    }

    pub(crate) fn open_on(socket: TcpStream, export: &str) -> Result<Connection, Failure> {
        socket.set_nodelay(true)?;
        Connection::negotiate(socket, export).map_err(|(failure, _)| failure)
    }

    /// Whether the gateway says that no copy serves the volume there. Only a structured reply has a text.
    pub(crate) fn is_unserved(address: &str, volume: &str) -> bool {
        let mut text = String::new();
        let mut ask = || {
            let mut connection = Connection::greeted(address)?;
            let option = [OPT_STRUCTURED_REPLY, 0].map(u32::to_be_bytes);
            connection
                .socket
                .write_all(&[&FLAGS, &b"IHAVEOPT"[..], option.as_flattened()].concat())?;
            connection.take(20)?;
            let mut connection = connection.go(&[], volume, &mut text)?;
            connection.send(READ, 0, 512, &[])?;
            let header = connection.take(20)?;
            text = String::from_utf8_lossy(&connection.take(number(&header[16..]))?).into();
            Ok::<_, Failure>(())
        };
        let _ = ask();
        text.contains("no current copy serves")
    }

    /// For another thread to take the replies.
    pub(crate) fn duplicate(&self) -> Connection {
        Connection { socket: self.socket.try_clone().unwrap(), ..*self }
    }
}

impl<S: Read + Write + AsFd> Connection<S> {
    fn greeted_on(socket: S) -> Result<Self, Failure> {
        SockRef::from(&socket).set_read_timeout(Some(PATIENCE))?;
        SockRef::from(&socket).set_write_timeout(Some(PATIENCE))?;
        let mut connection = Connection { socket, size: 0, cookie: 0 };
        assert!(connection.take(18)?.starts_with(b"NBDMAGICIHAVEOPT"));
        Ok(connection)
    }

    /// A refusal comes with the server's text.
    pub(crate) fn negotiate(socket: S, export: &str) -> Result<Self, (Failure, String)> {
        let mut text = String::new();
        Connection::greeted_on(socket)
            .and_then(|it| it.go(&FLAGS, export, &mut text))
            .map_err(|failure| (failure, text))
    }

    fn go(self, flags: &[u8], export: &str, refusal: &mut String) -> Result<Self, Failure> {
        let mut connection = self;
        let len = export.len() as u32;
        let option = [OPT_GO, len + 6, len].map(u32::to_be_bytes);
        let go = [flags, &b"IHAVEOPT"[..], option.as_flattened(), export.as_bytes(), &[0, 0]];
        connection.socket.write_all(&go.concat())?;
        loop {
            let header = connection.take(20)?;
            let body = connection.take(number(&header[16..]))?;
            match number(&header[12..16]) as u32 {
                REP_ACK => return Ok(connection),
                REP_INFO if number(&body[..2]) == 0 => connection.size = number(&body[2..10]),
                REP_INFO => {}
                error => {
                    *refusal = String::from_utf8_lossy(&body).into();
                    return Err(Failure::Refused(error));
                }
            }
        }
    }

    pub(crate) fn read(&mut self, offset: u64, len: u64) -> Result<Vec<u8>, Failure> {
        self.call(READ, offset, len, &[])?;
        self.take(len)
    }

    pub(crate) fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), Failure> {
        self.call(WRITE, offset, data.len() as u64, data)
    }

    pub(crate) fn call(
        &mut self,
        kind: u16,
        at: u64,
        len: u64,
        data: &[u8],
    ) -> Result<(), Failure> {
        self.send(kind, at, len, data)?;
        let (cookie, error) = self.reply()?;
        assert_eq!(cookie, self.cookie);
        if error == 0 { Ok(()) } else { Err(Failure::Refused(error)) }
    }

    /// The next reply's cookie and error. Cookies count the requests, from 1.
    pub(crate) fn reply(&mut self) -> Result<(u64, u32), Failure> {
        let reply = self.take(16)?;
        assert_eq!(number(&reply[..4]), 0x6744_6698);
        Ok((number(&reply[8..]), number(&reply[4..8]) as u32))
    }

    pub(crate) fn send(&mut self, kind: u16, at: u64, len: u64, data: &[u8]) -> io::Result<()> {
        self.cookie += 1;
        let start = [0x2560_9513, u32::from(kind)].map(u32::to_be_bytes);
        let middle = [self.cookie, at].map(u64::to_be_bytes);
        let len = (len as u32).to_be_bytes();
        self.socket.write_all(&[start.as_flattened(), middle.as_flattened(), &len, data].concat())
    }

    /// Waits until the server hangs up.
    pub(crate) fn expect_hang_up(mut self) {
        while self.take(1).is_ok() {}
    }

    fn take(&mut self, len: u64) -> Result<Vec<u8>, Failure> {
        let mut bytes = vec![0; len as usize];
        self.socket.read_exact(&mut bytes)?;
        Ok(bytes)
    }
}

fn number(big_endian: &[u8]) -> u64 {
    big_endian.iter().fold(0, |number, byte| number << 8 | u64::from(*byte))
}
