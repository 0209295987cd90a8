//! Accepts connections, emulates the delay of their handshake, and passes them to the lanes.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustix::net::sockopt;
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use crate::gate::Gate;
use crate::lane::{Flow, Lane};

/// The time after which Linux gives up on a handshake that nobody answers.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(127);
const RETRY: Duration = Duration::from_millis(20);

/// The size of a socket's receive buffer. By default the kernel would buffer tens of megabytes in
/// front of the link's queue.
const RECEIVE_BUFFER_BYTES: u32 = 512 << 10;

/// Everything that is needed to relay one route's connections to its target.
pub(crate) struct Relay {
    pub(crate) target: SocketAddr,
    pub(crate) round_trip: Duration,
    pub(crate) out: Direction,
    pub(crate) back: Direction,
}

pub(crate) struct Direction {
    pub(crate) lane: Arc<Lane>,
    pub(crate) gate: Gate,
}

impl Direction {
    fn carry(&self, source: std::net::TcpStream, sink: std::net::TcpStream) {
        self.lane.carry(Flow { source, sink, gate: self.gate.clone() });
    }
}

pub(crate) fn open(listen: SocketAddr, relay: Relay) -> io::Result<SocketAddr> {
    let socket = new_socket(listen)?;
    socket.set_reuseaddr(true)?;
    socket.bind(listen)?;
    let listener = socket.listen(1024)?;
    let address = listener.local_addr()?;
    tokio::spawn(accept(listener, Arc::new(relay)));
    Ok(address)
}

/// Accepted sockets inherit these options from their listener.
fn new_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    // These two only improve the timing, so errors are ignored. A default such as BBR would pace
    // packets that the lane has already timed.
    let _ = sockopt::set_tcp_congestion(&socket, "reno");
    let _ = crate::lane::enable_timestamps(&socket);
    Ok(socket)
}

async fn accept(listener: TcpListener, relay: Arc<Relay>) {
    loop {
        match listener.accept().await {
            Ok((caller, _)) => {
                // If the target cannot be reached, the caller's connection is closed, since TCP
                // offers no other way to tell it.
                tokio::spawn(timeout(HANDSHAKE_TIMEOUT, connect_through(caller, relay.clone())));
            }
            Err(error) => {
                eprintln!("cannot accept a connection for {}: {error}", relay.target);
                sleep(RETRY).await;
            }
        }
    }
}

async fn connect_through(caller: TcpStream, relay: Arc<Relay>) -> io::Result<()> {
    if !relay.round_trip.is_zero() {
        sleep(relay.round_trip).await;
    }
    // A handshake needs both directions. The target never hears of a caller that gives up.
    while !(relay.out.gate.is_open() && relay.back.gate.is_open()) {
        sleep(RETRY).await;
        if caller.ready(Interest::READABLE | Interest::WRITABLE).await?.is_read_closed() {
            return Ok(());
        }
    }
    let callee = new_socket(relay.target)?.connect(relay.target).await?;
    let (caller, callee) = (caller.into_std()?, callee.into_std()?);
    relay.out.carry(caller.try_clone()?, callee.try_clone()?);
    relay.back.carry(callee, caller);
    Ok(())
}
