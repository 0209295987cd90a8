//! TCP and Unix sockets behind one interface.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};

use crate::transmission::Transport;
use crate::{Origin, Process};

/// How long a connection may be silent before its host is probed, and the time between probes.
const KEEPALIVE: Duration = Duration::from_secs(10);

/// A socket on which the server accepts clients.
pub enum Listener {
    Tcp(TcpListener),
    Unix(UnixListener),
    /// Several sockets. Clients that wait at an earlier one are accepted first.
    Several(Vec<Listener>),
}

pub(crate) struct Accepted {
    pub(crate) socket: Box<dyn Socket>,
    /// The client's address as text, for log messages.
    pub(crate) client: String,
    pub(crate) origin: Origin,
}

impl Listener {
    pub(crate) async fn accept(&self) -> io::Result<Accepted> {
        std::future::poll_fn(|cx| self.poll_accept(cx)).await
    }

    fn poll_accept(&self, cx: &mut Context<'_>) -> Poll<io::Result<Accepted>> {
        Poll::Ready(Ok(match self {
            Listener::Several(listeners) => {
                let mut polls = listeners.iter().map(|listener| listener.poll_accept(cx));
                return polls.find(Poll::is_ready).unwrap_or(Poll::Pending);
            }
            Listener::Tcp(listener) => {
                let (stream, client) = ready!(listener.poll_accept(cx))?;
                if let Err(error) = tune(&stream) {
                    tracing::debug!(%client, %error, "cannot set socket options");
                }
                Accepted {
                    socket: Box::new(stream),
                    client: client.to_string(),
                    origin: Origin::Tcp(client.ip()),
                }
            }
            Listener::Unix(listener) => {
                let (stream, _) = ready!(listener.poll_accept(cx))?;
                let origin = Origin::Unix(Process::of_peer(&stream));
                Accepted { socket: Box::new(stream), client: "local".into(), origin }
            }
        }))
    }
}

impl From<TcpListener> for Listener {
    fn from(listener: TcpListener) -> Listener {
        Listener::Tcp(listener)
    }
}

/// Makes either end of a TCP connection send at once. Within one machine BBR would hold data back for
/// milliseconds, and there is no congestion to avoid.
pub fn send_promptly(stream: &impl AsFd) -> io::Result<()> {
    sockopt::set_tcp_nodelay(stream, true)?;
    let peer = rustix::net::getpeername(stream)?.and_then(|it| SocketAddr::try_from(it).ok());
    if peer.is_some_and(|it| it.ip().to_canonical().is_loopback()) {
        // The administrator may have forbidden it.
        _ = sockopt::set_tcp_congestion(stream, "reno");
    }
    Ok(())
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    send_promptly(stream)?;
    sockopt::set_tcp_keepidle(stream, KEEPALIVE)?;
    sockopt::set_tcp_keepintvl(stream, KEEPALIVE)?;
    Ok(sockopt::set_socket_keepalive(stream, true)?)
}

/// A client's socket during its handshake.
pub(crate) trait Socket: AsyncRead + AsyncWrite + Unpin {
    /// Takes it out of the runtime.
    fn detach(self: Box<Self>) -> io::Result<Transport>;
}

impl Socket for TcpStream {
    fn detach(self: Box<Self>) -> io::Result<Transport> {
        Ok(Transport::Tcp(self.into_std()?.into()))
    }
}

impl Socket for UnixStream {
    fn detach(self: Box<Self>) -> io::Result<Transport> {
        Ok(Transport::Unix(self.into_std()?.into()))
    }
}

/// How many of the bytes that were written to a TCP socket its peer has yet to acknowledge.
#[allow(unsafe_code)]
pub(crate) fn unacknowledged(socket: impl AsFd) -> io::Result<u64> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the descriptor is open, and this request writes one `int` to the given address.
    match unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) } {
        0 => u64::try_from(bytes).map_err(io::Error::other),
        _ => Err(io::Error::last_os_error()),
    }
}

/// What the kernel knows of a TCP socket's peer.
#[derive(Default)]
pub(crate) struct PeerState {
    /// For how long nothing has come from it.
    pub(crate) silence: Duration,
    /// Whether data waits for room at the peer, which therefore has some that it has not read.
    pub(crate) is_window_closed: bool,
    pub(crate) shortest_round_trip: Duration,
}

#[allow(unsafe_code)]
pub(crate) fn peer_state(socket: impl AsFd) -> io::Result<PeerState> {
    // SAFETY: the structure holds only integers, for which zero is a valid value.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (fd, mut len) = (socket.as_fd().as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the descriptor is open, and the kernel writes at most `len` bytes to `info`.
    let result = unsafe {
        libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut len)
    };
    if result != 0 {
        return Err(io::Error::last_os_error());
    }
    let silence = info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv);
    Ok(PeerState {
        silence: Duration::from_millis(silence.into()),
        is_window_closed: info.tcpi_unacked == 0
            && unacknowledged(socket)? > info.tcpi_snd_wnd.into(),
        // The former is `u32::MAX` until there has been a measurement.
        shortest_round_trip: Duration::from_micros(info.tcpi_min_rtt.min(info.tcpi_rtt).into()),
    })
}
