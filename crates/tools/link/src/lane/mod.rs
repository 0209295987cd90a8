//! One direction of one link.
//!
//! The `ingress` thread reads the flows' sources, gives each packet its time of arrival by the rules
//! of the `wire`, and posts it to the flow's `egress` thread, which writes it to the flow's sink at
//! that time. One thread for both could not carry 10 Gb/s, and one egress for the flows of many
//! nodes makes them all late.

mod egress;
mod ingress;
mod mailbox;
mod packet;
mod timer;
mod timestamp;
mod wire;

use std::io;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use mio::{Poll, Token, Waker};

use crate::gate::Gate;
use crate::settings::Bandwidth;
use egress::Egress;
use ingress::Ingress;
use mailbox::Mailbox;
use packet::{BufferPool, Packet};
pub(crate) use timestamp::enable_timestamps;
use wire::Wire;

const WAKER: Token = Token(0);
const TIMER: Token = Token(1);
const FIRST_FLOW: Token = Token(2);

/// One direction of one connection.
///
/// The two flows of a connection hold duplicates of its sockets, which close when both are over.
/// So an end learns of the other's death only through the flow towards it, subject to cuts.
pub(crate) struct Flow {
    pub(crate) source: TcpStream,
    pub(crate) sink: TcpStream,
    pub(crate) gate: Gate,
}

pub(crate) struct Lane {
    shared: Arc<Shared>,
    /// The next flow's token. Tokens are never reused, so late packets of a flow that has ended are
    /// dropped.
    next_token: AtomicUsize,
    threads: Vec<JoinHandle<()>>,
}

struct Shared {
    ingress: Mailbox<ingress::Command>,
    egresses: Vec<EgressQueue>,
    pool: BufferPool,
    delivered_bytes: AtomicU64,
}

/// The commands and packets that wait for one egress thread.
struct EgressQueue {
    commands: Mailbox<egress::Command>,
    /// In order of arrival. The wire's queue and delay bound it.
    in_flight: Mailbox<Packet>,
}

impl EgressQueue {
    fn new(egress: &Poll) -> io::Result<EgressQueue> {
        let waker = Arc::new(Waker::new(egress.registry(), WAKER)?);
        Ok(EgressQueue { commands: Mailbox::new(waker.clone()), in_flight: Mailbox::new(waker) })
    }
}

impl Shared {
    fn egress_of(&self, flow: Token) -> &EgressQueue {
        &self.egresses[flow.0 % self.egresses.len()]
    }
}

/// Returns the number of egress threads in a lane. It is odd, because flows come in pairs of a
/// quiet one and a busy one, and the busy ones must be spread out.
fn egress_count() -> usize {
    (std::thread::available_parallelism().map_or(1, usize::from) / 8).min(4) | 1
}

impl Lane {
    pub(crate) fn start(
        name: &str,
        delay: Duration,
        jitter: Duration,
        bandwidth: Bandwidth,
    ) -> io::Result<Lane> {
        let wire = Wire::new(delay, jitter, bandwidth);
        let ingress_poll = Poll::new()?;
        let egress_polls: Vec<_> =
            (0..egress_count()).map(|_| Poll::new()).collect::<Result<_, _>>()?;
        let shared = Arc::new(Shared {
            ingress: Mailbox::new(Arc::new(Waker::new(ingress_poll.registry(), WAKER)?)),
            egresses: egress_polls.iter().map(EgressQueue::new).collect::<Result<_, _>>()?,
            pool: BufferPool::new(wire.packet_bytes()),
            delivered_bytes: AtomicU64::new(0),
        });
        let ingress = Ingress::new(ingress_poll, wire, shared.clone())?;
        let mut threads = vec![spawn(format!("{name} in"), || ingress.run())?];
        for (number, poll) in egress_polls.into_iter().enumerate() {
            let egress = Egress::new(number, poll, shared.clone())?;
            threads.push(spawn(format!("{name} out"), || egress.run())?);
        }
        Ok(Lane { shared, next_token: AtomicUsize::new(FIRST_FLOW.0), threads })
    }

    pub(crate) fn carry(&self, flow: Flow) {
        let token = Token(self.next_token.fetch_add(1, Ordering::Relaxed));
        self.shared.egress_of(token).commands.post(egress::Command::Carry(token, flow));
    }

    pub(crate) fn review_gates(&self) {
        self.shared.egresses.iter().for_each(|it| it.commands.post(egress::Command::ReviewGates));
    }

    pub(crate) fn delivered_bytes(&self) -> u64 {
        self.shared.delivered_bytes.load(Ordering::Relaxed)
    }
}

impl Drop for Lane {
    fn drop(&mut self) {
        self.shared.ingress.post(ingress::Command::Stop);
        self.shared.egresses.iter().for_each(|it| it.commands.post(egress::Command::Stop));
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

fn spawn(
    name: String,
    run: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    std::thread::Builder::new().name(name).spawn(move || {
        timer::ask_for_prompt_wakeups();
        run().expect("a lane's own poller and timer work");
    })
}
