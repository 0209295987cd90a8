//! Carries the bytes of every connection.
//!
//! A `flow` is one direction of one connection. It belongs to one `pump`, a thread that reads its source,
//! learns each packet's time of arrival from the direction's `wire`, and writes it to the sink at that
//! time. Busy flows move between the pumps, so that only as many work as are needed: see `balance`.

mod alarm;
mod balance;
mod direction;
mod flow;
mod packet;
mod pump;
mod wire;

use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Sender, channel};
use std::thread::JoinHandle;

use mio::{Poll, Token, Waker};
use twinsite_busy_poll::{BusyPoll, wake_promptly};

use crate::settings::Shape;
use crate::switchboard::Duty;
use balance::Load;
pub(crate) use direction::Direction;
pub(crate) use flow::Flow;
use pump::{Order, Pump};
pub(crate) use wire::Wire;

const BELL: Token = Token(usize::MAX);
const ALARM: Token = Token(usize::MAX - 1);

/// So many flows begin at the first pump. More are a floor's or a large lab's, of which few are busy enough to move.
const FEW_FLOWS: usize = 512;

const PUMPS_MAX: usize = 12;

/// A smaller machine has no core to spare for polling.
const POLLING_CORES_MIN: usize = 16;

/// The pumps. Dropping it closes every flow.
pub(crate) struct Relay {
    shared: Arc<Shared>,
    /// Numbers are never reused, so the deadlines of a flow that is over find nobody.
    connections: AtomicUsize,
    threads: Vec<JoinHandle<()>>,
}

struct Shared {
    pumps: Vec<Post>,
    open_flows: AtomicUsize,
}

/// What the others have of one pump.
struct Post {
    /// The number of flows bounds it.
    orders: Sender<Order>,
    bell: Waker,
    load: Load,
}

impl Post {
    fn order(&self, order: Order) {
        if self.orders.send(order).is_ok() {
            self.bell.wake().expect("an eventfd can be written");
        }
    }
}

impl Relay {
    /// So many `relays` share the machine. Several mean a large lab, which has no time to spare for polling.
    pub(crate) fn start(shape: Shape, relays: usize, duty: Duty) -> io::Result<Relay> {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get) / relays;
        let (mut pumps, mut ends) = (Vec::new(), Vec::new());
        // An annex seldom has more than a third as many connections as the first process.
        let share = if duty == Duty::Annex { cores / 8 } else { cores * 3 / 8 };
        for _ in 0..share.clamp(if relays == 1 { 2 } else { 1 }, PUMPS_MAX) {
            let (poll, (orders, inbox)) = (Poll::new()?, channel());
            let bell = Waker::new(poll.registry(), BELL)?;
            pumps.push(Post { orders, bell, load: Load::default() });
            ends.push((poll, inbox));
        }
        let shared = Arc::new(Shared { pumps, open_flows: 0.into() });
        let mut relay = Relay { shared, connections: 0.into(), threads: Vec::new() };
        let doze = (relays > 1).then(|| shape.rtt.min(shape.witness_rtt) / 2);
        for (number, (poll, inbox)) in ends.into_iter().enumerate() {
            let busy_poll = BusyPoll::new(relays == 1 && cores >= POLLING_CORES_MIN);
            let (shared, bytes) = (relay.shared.clone(), wire::packet_bytes(shape.bandwidth));
            let pump = Pump::new(number, poll, inbox, shared, bytes, busy_poll, doze)?;
            let thread = std::thread::Builder::new().name(format!("pump-{number}"));
            relay.threads.push(thread.spawn(move || {
                wake_promptly();
                pump.run().expect("a pump's own poller and timer work");
            })?);
        }
        Ok(relay)
    }

    /// Takes the two flows of a connection.
    pub(crate) fn carry(&self, flows: [Flow; 2]) {
        let Shared { pumps, open_flows } = &*self.shared;
        let connection = self.connections.fetch_add(1, Relaxed);
        let is_among_many = open_flows.fetch_add(2, Relaxed) >= FEW_FLOWS;
        let pump = &pumps[if is_among_many { connection % pumps.len() } else { 0 }];
        for (id, flow) in (2 * connection..).zip(flows) {
            pump.order(Order::Carry(id, Box::new(flow)));
        }
    }

    /// Each holds one open file.
    pub(crate) fn open_flows(&self) -> usize {
        self.shared.open_flows.load(Relaxed)
    }

    pub(crate) fn review_gates(&self) {
        self.shared.pumps.iter().for_each(|pump| pump.order(Order::ReviewGates));
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.shared.pumps.iter().for_each(|pump| pump.order(Order::Stop));
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
