//! Answers connections, plays out their handshake and hands them to the relay.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use rustix::net::sockopt;
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use crate::gate::Gate;
use crate::relay::{Direction, Flow, Relay};

/// When Linux gives up on a handshake that nobody answers.
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(127);
const RETRY: Duration = Duration::from_millis(20);

/// After a cut, everybody calls at once.
const BACKLOG: u32 = 4096;

/// Left to itself the kernel would hide tens of megabytes in front of the link's queue.
const RECEIVE_BUFFER_BYTES: u32 = 512 << 10;

/// All that is needed to put a caller through.
pub(crate) struct Line {
    pub(crate) target: SocketAddr,
    pub(crate) round_trip: Duration,
    pub(crate) relay: Arc<Relay>,
    pub(crate) out: Way,
    pub(crate) back: Way,
}

pub(crate) struct Way {
    pub(crate) direction: Arc<Direction>,
    pub(crate) gate: Gate,
}

impl Way {
    fn flow(&self, source: std::net::TcpStream, sink: std::net::TcpStream) -> Flow {
        Flow::new(source, sink, self.gate.clone(), self.direction.clone())
    }
}

/// Answers at every loopback address, and returns the port. `look_up` is given the address dialled.
pub(crate) fn open(
    port: u16,
    look_up: impl Fn(IpAddr) -> Option<Line> + Send + 'static,
) -> io::Result<u16> {
    let everywhere = (Ipv4Addr::UNSPECIFIED, port).into();
    let socket = new_socket(everywhere)?;
    socket.set_reuseaddr(true)?;
    // Before Linux 5.7 only root may do this. Other machines then connect, and are hung up on.
    let _ = socket.bind_device(Some(b"lo"));
    socket.bind(everywhere)?;
    let listener = socket.listen(BACKLOG)?;
    let port = listener.local_addr()?.port();
    tokio::spawn(answer(listener, look_up));
    Ok(port)
}

/// Accepted sockets inherit these options from their listener.
fn new_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    // Both only sharpen the timing: a default such as BBR would pace what the direction has timed.
    let _ = sockopt::set_tcp_congestion(&socket, "reno");
    let _ = crate::relay::stamp_arrivals(&socket);
    Ok(socket)
}

async fn answer(listener: TcpListener, look_up: impl Fn(IpAddr) -> Option<Line>) {
    loop {
        match listener.accept().await {
            Ok((caller, _)) => {
                // A caller that cannot be put through is hung up on, which is all it can be told.
                if let Some(line) = caller.local_addr().ok().and_then(|it| look_up(it.ip())) {
                    tokio::spawn(timeout(HANDSHAKE_PATIENCE, put_through(caller, line)));
                }
            }
            Err(error) => {
                eprintln!("cannot accept a connection: {error}");
                sleep(RETRY).await;
            }
        }
    }
}

async fn put_through(caller: TcpStream, line: Line) -> io::Result<()> {
    if !line.round_trip.is_zero() {
        sleep(line.round_trip).await;
    }
    // A handshake needs both directions. The target never hears of a caller that gives up.
    while !(line.out.gate.is_open() && line.back.gate.is_open()) {
        sleep(RETRY).await;
        if caller.ready(Interest::READABLE | Interest::WRITABLE).await?.is_read_closed() {
            return Ok(());
        }
    }
    let callee = new_socket(line.target)?.connect(line.target).await?;
    let (caller, callee) = (caller.into_std()?, callee.into_std()?);
    let out = line.out.flow(caller.try_clone()?, callee.try_clone()?);
    line.relay.carry([out, line.back.flow(callee, caller)]);
    Ok(())
}
