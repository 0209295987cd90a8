//! Divides the cap on one site's resyncs among those that send, so that none of it goes unused while
//! one of them is held back.

use std::collections::BTreeMap;

use twinsite_protocol::types::ids::NodeId;

use super::meter::Rate;

/// A sender that has nearly caught up is given enough to send the rest in this many seconds.
const CATCH_UP_SECONDS: u64 = 2;

/// A sender gets at least one part in this many of an equal share, however little it has used.
const LEAST_PARTS: u64 = 16;

/// What one node sends of one group.
#[derive(Clone, Copy)]
pub(super) struct Stream {
    pub sender: NodeId,
    pub crosses_link: bool,
    pub remaining_bytes: u64,
    /// It is unknown at first, and during a comparison.
    pub rate: Option<Rate>,
}

impl Stream {
    /// The most bytes a second that it can use, with a margin for writes that grow.
    fn demand(&self) -> u64 {
        let used = self.rate.map_or(u64::MAX, |it| it.bytes_per_second);
        used.saturating_add(used / 4).saturating_add(self.remaining_bytes / CATCH_UP_SECONDS)
    }
}

/// The senders' shares of `cap`. Copying within a site gets one only while nothing crosses the link.
pub(super) fn of(cap: u64, streams: &[Stream]) -> BTreeMap<NodeId, u64> {
    let is_link_used = streams.iter().any(|it| it.crosses_link);
    let mut demands = BTreeMap::<_, u64>::new();
    for stream in streams.iter().filter(|it| it.crosses_link == is_link_used) {
        let demand = demands.entry(stream.sender).or_default();
        *demand = demand.saturating_add(stream.demand());
    }
    divide(cap, demands)
}

/// Gives each an equal share, and what one cannot use to the others. What none can use is spread evenly.
fn divide(cap: u64, mut shares: BTreeMap<NodeId, u64>) -> BTreeMap<NodeId, u64> {
    let (count, mut rest) = (shares.len() as u64, cap);
    let mut smallest_first = Vec::from_iter(shares.values_mut());
    smallest_first.sort();
    for (share, unserved) in smallest_first.into_iter().zip((1..=count).rev()) {
        *share = (*share).max(cap / count / LEAST_PARTS).min(rest / unserved);
        rest -= *share;
    }
    shares.values_mut().for_each(|share| *share += rest / count);
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// Node `id` sends `rate` MiB/s across the link, and has `left` MiB to go.
    fn stream(id: u64, rate: u64, left: u64) -> Stream {
        let rate = Some(Rate { bytes_per_second: rate * MIB, seconds_left: None });
        Stream { sender: NodeId(id), crosses_link: true, remaining_bytes: left * MIB, rate }
    }

    fn of_100(streams: &[Stream]) -> Vec<(u64, u64)> {
        let shares = of(100 * MIB, streams);
        assert!(shares.values().sum::<u64>() <= 100 * MIB);
        shares.into_iter().map(|(node, share)| (node.0, share / MIB)).collect()
    }

    #[test]
    fn what_a_sender_that_has_caught_up_does_not_use_goes_to_the_others() {
        let streams = [stream(0, 33, 900), stream(1, 8, 0), stream(2, 33, 500)];
        assert_eq!(of_100(&streams), [(0, 45), (1, 10), (2, 45)]);
    }

    #[test]
    fn a_move_has_the_cap_only_while_nothing_crosses_the_link() {
        let within = Stream { crosses_link: false, ..stream(0, 100, 900) };
        assert_eq!(of_100(&[within]), [(0, 100)]);
        assert_eq!(of_100(&[within, stream(1, 5, 900)]), [(1, 100)]);
    }
}
