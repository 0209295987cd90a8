//! Where a write's time went. It is shown to operators and decides nothing.
//!
//! Each duration is measured on one process's clock, so no clocks need to agree.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The consecutive parts of a write's latency, from its arrival at the gateway until its answer is
/// known there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The wait in the gateway for a permit, a limit or a window, and any attempts that failed.
    GatewayQueue,
    /// The round trip to the replica, less the time in the replica's state machine. It includes
    /// the threads that read and write the sockets at both ends.
    Network,
    /// The wait at the replica for its leases and for admission.
    NodeQueue,
    /// The sync of the replica's own journal.
    Journal,
    /// The wait for the other members that the local sync does not overlap.
    Peer,
}

impl Stage {
    pub const ALL: [Stage; 5] =
        [Stage::GatewayQueue, Stage::Network, Stage::NodeQueue, Stage::Journal, Stage::Peer];

    pub fn name(self) -> &'static str {
        match self {
            Stage::GatewayQueue => "gateway_queue",
            Stage::Network => "network",
            Stage::NodeQueue => "node_queue",
            Stage::Journal => "journal",
            Stage::Peer => "peer",
        }
    }
}

/// The stages that a replica measures and puts into its reply, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaTimes {
    queue: u32,
    journal: u32,
    peer: u32,
}

impl ReplicaTimes {
    pub(crate) fn new(queue: Duration, journal: Duration, peer: Duration) -> ReplicaTimes {
        let micros = |it: Duration| u32::try_from(it.as_micros()).unwrap_or(u32::MAX);
        ReplicaTimes { queue: micros(queue), journal: micros(journal), peer: micros(peer) }
    }
}

/// The time that one write spent in each [`Stage`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteTimes {
    pub(crate) gateway_queue: Duration,
    pub(crate) round_trip: Duration,
    pub(crate) replica: ReplicaTimes,
}

impl WriteTimes {
    pub fn of(&self, stage: Stage) -> Duration {
        let ReplicaTimes { queue, journal, peer } = self.replica;
        let [queue, journal, peer] =
            [queue, journal, peer].map(|micros| Duration::from_micros(micros.into()));
        match stage {
            Stage::GatewayQueue => self.gateway_queue,
            Stage::Network => self.round_trip.saturating_sub(queue + journal + peer),
            Stage::NodeQueue => queue,
            Stage::Journal => journal,
            Stage::Peer => peer,
        }
    }

    pub fn total(&self) -> Duration {
        self.gateway_queue + self.round_trip
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_network_gets_the_rest_of_the_round_trip_and_never_less_than_nothing() {
        let ms = Duration::from_millis;
        let replica = ReplicaTimes::new(ms(2), ms(3), ms(4));
        let times = |round_trip| WriteTimes { gateway_queue: ms(1), round_trip, replica };
        assert_eq!(Stage::ALL.map(|stage| times(ms(14)).of(stage)), [1, 5, 2, 3, 4].map(ms));
        assert_eq!(times(ms(14)).total(), ms(15));
        assert_eq!(times(ms(8)).of(Stage::Network), Duration::ZERO);
    }
}
