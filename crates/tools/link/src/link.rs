//! The running link.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};

use crate::acceptor::{self, Direction, Relay};
use crate::gate::Gates;
use crate::lane::Lane;
use crate::settings::{Cut, End, Place, Route, Shape};

/// The links between all three sites. Dropping it closes every route and connection.
pub struct Link {
    shape: Shape,
    acceptor: Runtime,
    lanes: HashMap<(Place, Place), Arc<Lane>>,
    gates: Gates,
}

/// Bytes delivered since the link started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    pub a_to_b_bytes: u64,
    pub b_to_a_bytes: u64,
}

impl Link {
    pub fn start(shape: Shape) -> io::Result<Link> {
        let acceptor = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("acceptor")
            .enable_all()
            .build()?;
        Ok(Link { shape, acceptor, lanes: HashMap::new(), gates: Gates::default() })
    }

    /// Returns the address to connect to, which matters if `route.listen` has port 0.
    pub fn add_route(&mut self, route: &Route) -> io::Result<SocketAddr> {
        let relay = Relay {
            target: route.target,
            round_trip: self.shape.round_trip(route.from.place, route.to.place),
            out: self.direction(&route.from, &route.to)?,
            back: self.direction(&route.to, &route.from)?,
        };
        let _context = self.acceptor.enter();
        acceptor::open(route.listen, relay)
    }

    /// Puts these cuts in force and heals all others.
    pub fn set_cuts(&mut self, cuts: &BTreeSet<Cut>) {
        self.gates.close_only(cuts);
        self.lanes.values().for_each(|lane| lane.review_gates());
    }

    pub fn stats(&self) -> Stats {
        let delivered = |ends| self.lanes.get(&ends).map_or(0, |lane| lane.delivered_bytes());
        Stats {
            a_to_b_bytes: delivered((Place::A, Place::B)),
            b_to_a_bytes: delivered((Place::B, Place::A)),
        }
    }

    fn direction(&mut self, from: &End, to: &End) -> io::Result<Direction> {
        let lane = match self.lanes.entry((from.place, to.place)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let name = format!("{}>{}", from.place.name(), to.place.name());
                let delay = self.shape.round_trip(from.place, to.place) / 2;
                let jitter = self.shape.jitter(from.place, to.place) / 2;
                entry.insert(Arc::new(Lane::start(&name, delay, jitter, self.shape.bandwidth)?))
            }
        };
        Ok(Direction { lane: lane.clone(), gate: self.gates.between(from, to) })
    }
}
