//! A TLS stream on rustls's own record layer.

use std::future::poll_fn;
use std::io::{self, BufRead, Write};
use std::ops::Range;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use rustls::{ClientConnection, Connection, ServerConnection};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use twinsite_identity::{Anonymous, Credential, Identity, PeerCertificate, server_name};

use crate::Error;

#[derive(Clone)]
pub(crate) struct Configs(Credential);

impl Configs {
    pub(crate) fn new(credential: &Credential) -> Configs {
        Configs(credential.clone())
    }

    pub(crate) async fn connect(self, tcp: TcpStream) -> Result<(Socket, Identity), Error> {
        self.run(ClientConnection::new(self.0.client(), server_name())?.into(), tcp).await
    }

    pub(crate) async fn accept(self, tcp: TcpStream) -> Result<(Socket, Identity), Error> {
        self.run(ServerConnection::new(self.0.server(Anonymous::Refused))?.into(), tcp).await
    }

    async fn run(&self, mut tls: Connection, tcp: TcpStream) -> Result<(Socket, Identity), Error> {
        tls.set_buffer_limit(None);
        let (certificate, incoming) = (self.0.peer_certificate(&tls), vec![0; 256 << 10]);
        let (unopened, opened, sealed) = Default::default();
        let mut socket = Socket { tcp, tls, certificate, incoming, unopened, opened, sealed };
        loop {
            poll_fn(|cx| socket.poll_flush(cx)).await?;
            if !socket.tls.is_handshaking() {
                break;
            }
            socket.advance().await?;
        }
        socket.certificate = self.0.peer_certificate(&socket.tls);
        let identity = Identity::of_peer(&socket.tls)?;
        Ok((socket, identity))
    }
}

pub(crate) struct Socket {
    tcp: TcpStream,
    tls: Connection,
    pub(crate) certificate: PeerCertificate,
    /// rustls would read 4 KiB at a time.
    incoming: Vec<u8>,
    unopened: Range<usize>,
    opened: BytesMut,
    sealed: usize,
}

struct Writer<'a, 'b>(&'a mut TcpStream, &'a mut Context<'b>);

impl Write for Writer<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[io::IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, all: &[io::IoSlice<'_>]) -> io::Result<usize> {
        match Pin::new(&mut *self.0).poll_write_vectored(self.1, all) {
            Poll::Ready(written) => written,
            Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Socket {
    pub(crate) fn move_here(&mut self) -> io::Result<()> {
        self.tcp = TcpStream::from_std(self.tcp.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    pub(crate) fn data(&self) -> &[u8] {
        &self.opened
    }

    pub(crate) fn consume(&mut self, len: usize) {
        self.opened.advance(len);
    }

    pub(crate) fn open_record(&mut self) -> Result<bool, Error> {
        if self.unopened.is_empty() {
            return Ok(false);
        }
        self.unopened.start += self.tls.read_tls(&mut &self.incoming[self.unopened.clone()])?;
        self.tls.process_new_packets()?;
        let mut reader = self.tls.reader();
        while let Ok(data @ [_, ..]) = reader.fill_buf() {
            self.opened.extend_from_slice(data);
            let len = data.len();
            reader.consume(len);
        }
        Ok(true)
    }

    pub(crate) fn poll_read(&mut self, cx: &mut Context<'_>, limit: usize) -> Poll<Result<usize, Error>> {
        let mut room = ReadBuf::new(&mut self.incoming[..limit]);
        ready!(Pin::new(&mut self.tcp).poll_read(cx, &mut room))?;
        self.unopened = 0..room.filled().len();
        Poll::Ready(if self.unopened.is_empty() { Err(Error::Closed) } else { Ok(self.unopened.end) })
    }

    pub(crate) fn seal(&mut self, data: &[u8]) -> Result<(), Error> {
        self.sealed += data.len();
        Ok(self.tls.writer().write_all(data)?)
    }

    pub(crate) fn sealed(&self) -> usize {
        self.sealed
    }

    pub(crate) fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Error>> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut Writer(&mut self.tcp, cx)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Poll::Pending,
                written => _ = written?,
            }
        }
        self.sealed = 0;
        Poll::Ready(Ok(()))
    }

    pub(crate) async fn send(&mut self, data: &[u8]) -> Result<(), Error> {
        self.seal(data)?;
        poll_fn(|cx| self.poll_flush(cx)).await
    }

    async fn advance(&mut self) -> Result<(), Error> {
        if !self.open_record()? {
            poll_fn(|cx| self.poll_read(cx, 1 << 10)).await?;
        }
        Ok(())
    }

    pub(crate) async fn receive<const LEN: usize>(&mut self) -> Result<[u8; LEN], Error> {
        loop {
            if let Some(&bytes) = self.data().first_chunk() {
                self.consume(LEN);
                return Ok(bytes);
            }
            self.advance().await?;
        }
    }
}
