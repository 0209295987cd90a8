//! Answers connections, plays out their handshake and hands them to the relay.

use std::io;
use std::net::SocketAddr;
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

/// Left to itself the kernel would hide tens of megabytes in front of the link's queue.
const RECEIVE_BUFFER_BYTES: u32 = 512 << 10;

/// All that is needed to put a route's callers through.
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

pub(crate) fn open(listen: SocketAddr, line: Line) -> io::Result<SocketAddr> {
    let socket = new_socket(listen)?;
    socket.set_reuseaddr(true)?;
    socket.bind(listen)?;
    let listener = socket.listen(1024)?;
    let address = listener.local_addr()?;
    tokio::spawn(answer(listener, Arc::new(line)));
    Ok(address)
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

async fn answer(listener: TcpListener, line: Arc<Line>) {
    loop {
        match listener.accept().await {
            Ok((caller, _)) => {
                // A caller that cannot be put through is hung up on, which is all it can be told.
                tokio::spawn(timeout(HANDSHAKE_PATIENCE, put_through(caller, line.clone())));
            }
            Err(error) => {
                eprintln!("cannot accept a connection for {}: {error}", line.target);
                sleep(RETRY).await;
            }
        }
    }
}

async fn put_through(caller: TcpStream, line: Arc<Line>) -> io::Result<()> {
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
