//! One direction of one link.
//!
//! An `intake` thread reads a flow's source, gives each packet its time of arrival by the rules of the
//! one `wire`, and posts it to the flow's `outlet` thread, which writes it to the flow's sink at that
//! time. One thread for both could not carry 10 Gb/s, and one of each for very many flows makes them
//! all late.

mod alarm;
mod intake;
mod mailbox;
mod outlet;
mod packet;
mod stamp;
mod wire;

use std::io;
use std::net::TcpStream;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::Duration;

use mio::{Poll, Token, Waker};

use crate::gate::Gate;
use crate::settings::Bandwidth;
use intake::Intake;
use mailbox::Mailbox;
use outlet::Outlet;
use packet::{Packet, Spares};
pub(crate) use stamp::stamp_arrivals;
use wire::Wire;

const BELL: Token = Token(0);
const ALARM: Token = Token(1);
const FIRST_FLOW: Token = Token(2);

/// So many flows share one intake, which then seldom has to be woken.
const FEW_FLOWS: usize = 256;

/// One direction of one connection.
///
/// The two flows of a connection hold duplicates of its sockets, which close when both are over.
/// So an end learns of the other's death only through the flow towards it, subject to cuts.
pub(crate) struct Flow {
    pub(crate) source: TcpStream,
    pub(crate) sink: TcpStream,
    pub(crate) gate: Gate,
}

pub(crate) struct Direction {
    shared: Arc<Shared>,
    /// Tokens are never reused, so the packets of a flow that is over find nobody.
    next_token: AtomicUsize,
    threads: Vec<JoinHandle<()>>,
}

struct Shared {
    wire: Mutex<Wire>,
    open_flows: AtomicUsize,
    intakes: Vec<Mailbox<intake::Order>>,
    outlets: Vec<Post>,
    spares: Spares,
    delivered_bytes: AtomicU64,
}

/// What is on its way to one outlet.
struct Post {
    orders: Mailbox<outlet::Order>,
    /// In order of arrival. The wire's queue and delay bound it.
    in_flight: Mailbox<Packet>,
}

impl Post {
    fn new(outlet: &Poll) -> io::Result<Post> {
        let bell = Arc::new(Waker::new(outlet.registry(), BELL)?);
        Ok(Post { orders: Mailbox::new(bell.clone()), in_flight: Mailbox::new(bell) })
    }
}

impl Shared {
    fn wire(&self) -> MutexGuard<'_, Wire> {
        self.wire.lock().expect("nothing panics with the lock held")
    }

    /// Counts a new flow, and chooses its intake.
    fn open_flow(&self, flow: Token) -> usize {
        let is_among_many = self.open_flows.fetch_add(1, Ordering::Relaxed) >= FEW_FLOWS;
        if is_among_many { flow.0 % self.intakes.len() } else { 0 }
    }

    fn outlet_of(&self, flow: Token) -> &Post {
        &self.outlets[flow.0 % self.outlets.len()]
    }
}

/// An odd number, because flows come in pairs of a quiet one and a busy one.
fn outlet_count() -> usize {
    (std::thread::available_parallelism().map_or(1, usize::from) / 8).min(4) | 1
}

impl Direction {
    pub(crate) fn start(
        name: &str,
        delay: Duration,
        jitter: Duration,
        bandwidth: Bandwidth,
    ) -> io::Result<Direction> {
        let wire = Wire::new(delay, jitter, bandwidth);
        let intake_polls: Vec<_> =
            (0..outlet_count().div_ceil(2)).map(|_| Poll::new()).collect::<Result<_, _>>()?;
        let mailbox = |it: &Poll| Ok(Mailbox::new(Arc::new(Waker::new(it.registry(), BELL)?)));
        let outlet_polls: Vec<_> =
            (0..outlet_count()).map(|_| Poll::new()).collect::<Result<_, _>>()?;
        let shared = Arc::new(Shared {
            open_flows: AtomicUsize::new(0),
            intakes: intake_polls.iter().map(mailbox).collect::<io::Result<_>>()?,
            outlets: outlet_polls.iter().map(Post::new).collect::<Result<_, _>>()?,
            spares: Spares::new(wire.packet_bytes()),
            delivered_bytes: AtomicU64::new(0),
            wire: Mutex::new(wire),
        });
        let mut threads = Vec::new();
        for (number, poll) in intake_polls.into_iter().enumerate() {
            let intake = Intake::new(number, poll, shared.clone())?;
            threads.push(spawn(format!("{name} in"), || intake.run())?);
        }
        for (number, poll) in outlet_polls.into_iter().enumerate() {
            let outlet = Outlet::new(number, poll, shared.clone())?;
            threads.push(spawn(format!("{name} out"), || outlet.run())?);
        }
        Ok(Direction { shared, next_token: AtomicUsize::new(FIRST_FLOW.0), threads })
    }

    pub(crate) fn carry(&self, flow: Flow) {
        let token = Token(self.next_token.fetch_add(1, Ordering::Relaxed));
        self.shared.outlet_of(token).orders.post(outlet::Order::Carry(token, flow));
    }

    pub(crate) fn review_gates(&self) {
        self.shared.outlets.iter().for_each(|it| it.orders.post(outlet::Order::ReviewGates));
    }

    pub(crate) fn delivered_bytes(&self) -> u64 {
        self.shared.delivered_bytes.load(Ordering::Relaxed)
    }
}

impl Drop for Direction {
    fn drop(&mut self) {
        self.shared.intakes.iter().for_each(|it| it.post(intake::Order::Stop));
        self.shared.outlets.iter().for_each(|it| it.orders.post(outlet::Order::Stop));
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

fn spawn(
    name: String,
    run: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    std::thread::Builder::new().name(name).spawn(move || {
        alarm::ask_for_prompt_wakeups();
        run().expect("a direction's own poller and timer work");
    })
}
