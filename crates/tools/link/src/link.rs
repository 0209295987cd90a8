//! The running link.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};

use crate::gate::Gates;
use crate::relay::{Direction, Relay};
use crate::settings::{Cut, End, Place, Route, Shape};
use crate::switchboard::{self, Line, Way};

/// The links between all three sites. Dropping it closes every route and connection.
pub struct Link {
    shape: Shape,
    switchboard: Runtime,
    relay: Arc<Relay>,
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
    pub fn start(shape: Shape) -> io::Result<Link> {
        let switchboard = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("switchboard")
            .enable_all()
            .build()?;
        let relay = Arc::new(Relay::start(shape.bandwidth)?);
        Ok(Link { shape, switchboard, relay, directions: HashMap::new(), gates: Gates::default() })
    }

    /// Returns the address to connect to, which matters if `route.listen` has port 0.
    pub fn add_route(&mut self, route: &Route) -> io::Result<SocketAddr> {
        let line = Line {
            target: route.target,
            round_trip: self.shape.round_trip(route.from.place, route.to.place),
            relay: self.relay.clone(),
            out: self.way(&route.from, &route.to),
            back: self.way(&route.to, &route.from),
        };
        let _context = self.switchboard.enter();
        switchboard::open(route.listen, line)
    }

    /// Puts these cuts in force and heals all others.
    pub fn set_cuts(&mut self, cuts: &BTreeSet<Cut>) {
        self.gates.close_only(cuts);
        self.relay.review_gates();
    }

    pub fn stats(&self) -> Stats {
        let delivered =
            |ends| self.directions.get(&ends).map_or(0, |direction| direction.delivered_bytes());
        Stats {
            a_to_b_bytes: delivered((Place::A, Place::B)),
            b_to_a_bytes: delivered((Place::B, Place::A)),
        }
    }

    fn way(&mut self, from: &End, to: &End) -> Way {
        let direction = self.directions.entry((from.place, to.place)).or_insert_with(|| {
            let delay = self.shape.round_trip(from.place, to.place) / 2;
            let jitter = self.shape.jitter(from.place, to.place) / 2;
            Arc::new(Direction::new(delay, jitter, self.shape.bandwidth))
        });
        Way { direction: direction.clone(), gate: self.gates.between(from, to) }
    }
}
