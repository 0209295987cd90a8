//! Where a request's time goes. Each stage is timed on one clock, so no two clocks need agree.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The stages of a write, in order. The last is the sum of the others.
pub const WRITE_STAGES: [&str; 7] =
    ["gateway_queue", "network", "node_queue", "journal", "peer", "save", "total"];

/// The time of one write in each of the [`WRITE_STAGES`].
pub type WriteTimes = [Duration; WRITE_STAGES.len()];

/// What a node's reply says about a request's time there. Only a write has the three stages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeTimes {
    /// The wait for a lease check or a recorder. Fewer requests in flight would not shorten it, so it
    /// is no sign of a queue.
    pub peer_wait: Duration,
    /// Until it was admitted.
    pub queue_micros: u32,
    /// From being numbered until it was durable at this node.
    pub journal_micros: u32,
    /// The rest, which is the wait for its index and for the other members.
    pub peer_micros: u32,
}

impl NodeTimes {
    /// All the stages of a write that was `queued` in its gateway, `took` so long to be answered, and
    /// then waited for a `save`. The node cannot claim more time than there was.
    pub(crate) fn of_write(self, queued: Duration, took: Duration, save: Duration) -> WriteTimes {
        let mut network = took;
        let [queue, journal, peer] = [self.queue_micros, self.journal_micros, self.peer_micros]
            .map(|micros| {
                let stage = Duration::from_micros(micros.into()).min(network);
                network -= stage;
                stage
            });
        [queued, network, queue, journal, peer, save, queued + took + save]
    }

    /// The stage `network` of a write that `took` so long to be answered.
    pub(crate) fn transit(self, took: Duration) -> Duration {
        let [_, network, ..] = self.of_write(Duration::ZERO, took, Duration::ZERO);
        network
    }
}

#[test]
fn the_stages_add_up_whatever_the_node_claims() {
    let ms = Duration::from_millis;
    let honest = NodeTimes { queue_micros: 1000, peer_micros: 2000, ..NodeTimes::default() };
    assert_eq!(honest.of_write(ms(5), ms(7), ms(1)), [5, 4, 1, 0, 2, 1, 13].map(ms));
    let false_claim = NodeTimes { journal_micros: u32::MAX, ..honest };
    assert_eq!(false_claim.of_write(ms(5), ms(7), ms(1)), [5, 0, 1, 6, 0, 1, 13].map(ms));
}
