//! Answers connections, plays out their handshake and hands them to the relay.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::net::sockopt;
use rustix::process::{Resource, getrlimit};
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use crate::gate::Gate;
use crate::ledger::Ledger;
use crate::relay::{Direction, Flow, Relay};

/// When Linux gives up on a handshake that nobody answers.
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(127);
const RETRY: Duration = Duration::from_millis(20);

/// After a cut, everybody calls at once.
const BACKLOG: i32 = 4096;

/// Left to itself the kernel would hide tens of megabytes in front of the link's queue.
const RECEIVE_BUFFER_BYTES: usize = 512 << 10;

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
    fn flow(&self, source: Arc<std::net::TcpStream>, sink: Arc<std::net::TcpStream>) -> Flow {
        Flow::new(source, sink, self.gate.clone(), self.direction.clone())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Duty {
    First,
    /// See [`crate::annex`].
    Annex,
}

/// Says when this process takes callers from the listener, which it may share with another.
pub(crate) struct Turns {
    duty: Duty,
    relay: Arc<Relay>,
    ledger: Arc<Ledger>,
    flows_max: usize,
    when_full: Option<Box<dyn FnOnce() + Send>>,
}

impl Turns {
    pub(crate) fn new(
        duty: Duty,
        relay: Arc<Relay>,
        ledger: Arc<Ledger>,
        when_full: impl FnOnce() + Send + 'static,
    ) -> Turns {
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize);
        // The rest are for handshakes, and for sinks that are full.
        let flows_max = files - files / 5;
        Turns { duty, relay, ledger, flows_max, when_full: Some(Box::new(when_full)) }
    }

    fn is_ours(&mut self) -> bool {
        let is_first_full = &self.ledger.counters().is_first_full;
        if self.duty == Duty::Annex {
            return is_first_full.load(Relaxed) != 0;
        }
        let is_full = self.relay.open_flows() >= self.flows_max;
        is_first_full.store(is_full.into(), Relaxed);
        if let Some(when_full) = self.when_full.take_if(|_| is_full) {
            when_full();
        }
        !is_full
    }
}

/// Listens at every loopback address.
pub(crate) fn listen(port: u16) -> io::Result<std::net::TcpListener> {
    let everywhere = SocketAddr::from((Ipv4Addr::UNSPECIFIED, port));
    let socket = new_socket(everywhere)?;
    socket.set_reuse_address(true)?;
    // Before Linux 5.7 only root may do this. Other machines then connect, and are hung up on.
    let _ = socket.bind_device(Some(b"lo"));
    socket.bind(&everywhere.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// `look_up` is given the address dialled.
pub(crate) fn open(
    listener: std::net::TcpListener,
    turns: Turns,
    look_up: impl Fn(IpAddr) -> Option<Line> + Send + 'static,
) -> io::Result<()> {
    tokio::spawn(answer(TcpListener::from_std(listener)?, turns, look_up));
    Ok(())
}

/// Accepted sockets inherit these options from their listener.
fn new_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    // Both only sharpen the timing: a default such as BBR would pace what the direction has timed.
    let _ = sockopt::set_tcp_congestion(&socket, "reno");
    let _ = twinsite_net::stamp::stamp_arrivals(&socket);
    Ok(socket)
}

async fn answer(listener: TcpListener, mut turns: Turns, look_up: impl Fn(IpAddr) -> Option<Line>) {
    loop {
        while !turns.is_ours() {
            sleep(RETRY).await;
        }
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
    let callee =
        TcpSocket::from_std_stream(new_socket(line.target)?.into()).connect(line.target).await?;
    let (caller, callee) = (Arc::new(caller.into_std()?), Arc::new(callee.into_std()?));
    let out = line.out.flow(caller.clone(), callee.clone());
    line.relay.carry([out, line.back.flow(callee, caller)]);
    Ok(())
}
