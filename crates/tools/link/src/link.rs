//! The running link.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::num::NonZeroU16;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};

use crate::address::{address, numbers};
use crate::gate::Gates;
use crate::ledger::Ledger;
use crate::relay::{Direction, Relay, Wire};
use crate::settings::{Cut, End, Place, Route, Shape};
use crate::switchboard::{self, Duty, Line, Turns, Way};

/// The links between all three sites. Dropping it closes every route and connection.
pub struct Link {
    port: u16,
    duty: Duty,
    switchboard: Runtime,
    table: Arc<Mutex<Table>>,
}

struct Table {
    shape: Shape,
    relay: Arc<Relay>,
    ledger: Arc<Ledger>,
    callers: HashMap<u16, End>,
    /// By the callers' site and the target's number.
    routes: HashMap<(Place, u16), Route>,
    directions: HashMap<(Place, Place), Arc<Direction>>,
    gates: Gates,
}

/// Bytes delivered since the link started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    pub a_to_b_bytes: u64,
    pub b_to_a_bytes: u64,
}

impl Link {
    /// A whole link, on any port.
    pub fn start(shape: Shape) -> io::Result<Link> {
        Link::start_part(shape, 0, NonZeroU16::MIN)
    }

    /// One of the `parts` that share the connections, and that have equal shares of the speed.
    pub fn start_part(shape: Shape, port: u16, parts: NonZeroU16) -> io::Result<Link> {
        let mut link = Link::new(shape, parts, Ledger::create()?, Duty::First)?;
        link.answer(switchboard::listen(port)?, || ())?;
        Ok(link)
    }

    pub(crate) fn new(
        shape: Shape,
        parts: NonZeroU16,
        ledger: Ledger,
        duty: Duty,
    ) -> io::Result<Link> {
        let shape = Shape { bandwidth: shape.bandwidth.divided_by(parts), ..shape };
        let relay = Arc::new(Relay::start(shape, parts.get().into(), duty)?);
        let (ledger, (callers, routes, directions, gates)) = (Arc::new(ledger), Default::default());
        let table = Table { shape, relay, ledger, callers, routes, directions, gates };
        let switchboard = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("switchboard")
            .enable_all()
            .build()?;
        Ok(Link { port: 0, duty, switchboard, table: Arc::new(Mutex::new(table)) })
    }

    /// Begins to put callers through. `when_full` is called the first time that files run short.
    pub(crate) fn answer(
        &mut self,
        listener: TcpListener,
        when_full: impl FnOnce() + Send + 'static,
    ) -> io::Result<()> {
        self.port = listener.local_addr()?.port();
        let (shared, table) = (self.table.clone(), lock(&self.table));
        let turns = Turns::new(self.duty, table.relay.clone(), table.ledger.clone(), when_full);
        let _context = self.switchboard.enter();
        switchboard::open(listener, turns, move |dialled| lock(&shared).line(dialled))
    }

    /// Each replaces any that has the same number.
    pub fn add(&mut self, callers: Vec<End>, routes: Vec<Route>) {
        let mut table = lock(&self.table);
        table.callers.extend(callers.into_iter().map(|it| (it.number, it)));
        table.routes.extend(routes.into_iter().map(|it| ((it.from_place, it.to.number), it)));
    }

    /// Adds one caller and its route, and returns the address that it must dial.
    pub fn add_pair(&mut self, from: End, to: End, target: SocketAddr) -> SocketAddr {
        let (via, from_place) = (address(self.port, from.number, to.number), from.place);
        self.add(vec![from], vec![Route { target, from_place, to }]);
        via
    }

    /// Puts these cuts in force and heals all others.
    pub fn set_cuts(&mut self, cuts: &[Cut]) {
        let mut table = lock(&self.table);
        table.gates.close_only(cuts);
        table.relay.review_gates();
    }

    pub fn stats(&self) -> Stats {
        let table = lock(&self.table);
        let delivered = |ends| table.ledger.account(ends).delivered_bytes.load(Relaxed);
        Stats {
            a_to_b_bytes: delivered((Place::A, Place::B)),
            b_to_a_bytes: delivered((Place::B, Place::A)),
        }
    }
}

fn lock(table: &Mutex<Table>) -> MutexGuard<'_, Table> {
    table.lock().expect("nothing panics with the lock held")
}

impl Table {
    fn line(&mut self, dialled: IpAddr) -> Option<Line> {
        let (from, to) = numbers(dialled)?;
        let from = self.callers.get(&from)?.clone();
        let Route { target, to, .. } = self.routes.get(&(from.place, to))?.clone();
        Some(Line {
            target,
            round_trip: self.shape.round_trip(from.place, to.place),
            relay: self.relay.clone(),
            out: self.way(&from, &to),
            back: self.way(&to, &from),
        })
    }

    fn way(&mut self, from: &End, to: &End) -> Way {
        let direction = self.directions.entry((from.place, to.place)).or_insert_with(|| {
            let delay = self.shape.round_trip(from.place, to.place) / 2;
            let jitter = self.shape.jitter(from.place, to.place) / 2;
            let wire = Wire::new(delay, jitter, self.shape.bandwidth);
            Arc::new(Direction::new(wire, self.ledger.clone(), (from.place, to.place)))
        });
        Way { direction: direction.clone(), gate: self.gates.between(from, to) }
    }
}
