//! TCP and Unix sockets behind one interface.

use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf, Ready};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream, tcp, unix};

use crate::client_socket::ClientSocket;

/// How long a connection may be silent before its host is probed, and the time between probes.
const KEEPALIVE: Duration = Duration::from_secs(10);

/// A socket on which the server accepts clients.
pub enum Listener {
    Tcp(TcpListener),
    Unix(UnixListener),
}

pub(crate) struct Accepted {
    pub(crate) socket: Socket,
    /// The client's address as text, for log messages.
    pub(crate) client: String,
    pub(crate) address: Option<IpAddr>,
}

impl Listener {
    pub(crate) async fn accept(&self) -> io::Result<Accepted> {
        Ok(match self {
            Listener::Tcp(listener) => {
                let (stream, client) = listener.accept().await?;
                if let Err(error) = tune(&stream) {
                    tracing::debug!(%client, %error, "cannot set socket options");
                }
                let socket = Socket::tcp(stream);
                Accepted { socket, client: client.to_string(), address: Some(client.ip()) }
            }
            Listener::Unix(listener) => {
                let socket = Socket::unix(listener.accept().await?.0);
                Accepted { socket, client: "local".into(), address: None }
            }
        })
    }
}

/// A client's socket, whose halves can be used at the same time.
pub(crate) struct Socket {
    pub(crate) reader: Box<dyn AsyncRead + Send + Unpin>,
    pub(crate) writer: Arc<ClientSocket>,
}

impl Socket {
    fn tcp(stream: TcpStream) -> Socket {
        let (reader, writer) = stream.into_split();
        Socket { reader: Box::new(reader), writer: ClientSocket::new(WriteHalf::Tcp(writer)) }
    }

    fn unix(stream: UnixStream) -> Socket {
        let (reader, writer) = stream.into_split();
        Socket { reader: Box::new(reader), writer: ClientSocket::new(WriteHalf::Unix(writer)) }
    }

    /// Moves the socket to the calling thread's runtime, so that its events wake no other thread.
    pub(crate) fn move_here(&mut self) -> io::Result<()> {
        let fd = self.writer.socket.as_fd().try_clone_to_owned()?;
        let moved = match self.writer.socket {
            WriteHalf::Tcp(_) => Socket::tcp(TcpStream::from_std(fd.into())?),
            WriteHalf::Unix(_) => Socket::unix(UnixStream::from_std(fd.into())?),
        };
        let old = Arc::into_inner(std::mem::replace(self, moved).writer);
        // Dropping a write half would shut the connection down.
        match old.expect("a socket is shared only once it transmits").socket {
            WriteHalf::Tcp(half) => half.forget(),
            WriteHalf::Unix(half) => half.forget(),
        }
        Ok(())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.reader).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut &*self.writer).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut &*self.writer).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// Does nothing. The socket is shut down when it is dropped.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    sockopt::set_tcp_keepidle(stream, KEEPALIVE)?;
    sockopt::set_tcp_keepintvl(stream, KEEPALIVE)?;
    Ok(sockopt::set_socket_keepalive(stream, true)?)
}

pub(crate) enum WriteHalf {
    Tcp(tcp::OwnedWriteHalf),
    Unix(unix::OwnedWriteHalf),
}

impl WriteHalf {
    pub(crate) async fn ready(&self, interest: Interest) -> io::Result<Ready> {
        match self {
            WriteHalf::Tcp(half) => half.ready(interest).await,
            WriteHalf::Unix(half) => half.ready(interest).await,
        }
    }

    pub(crate) fn poll_write_ready(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self {
            WriteHalf::Tcp(half) => half.as_ref().poll_write_ready(cx),
            WriteHalf::Unix(half) => half.as_ref().poll_write_ready(cx),
        }
    }

    pub(crate) fn try_write_vectored(&self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        match self {
            WriteHalf::Tcp(half) => half.try_write_vectored(slices),
            WriteHalf::Unix(half) => half.try_write_vectored(slices),
        }
    }
}

impl AsFd for WriteHalf {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            WriteHalf::Tcp(half) => half.as_ref().as_fd(),
            WriteHalf::Unix(half) => half.as_ref().as_fd(),
        }
    }
}
