//! Divides the cap on one site's resyncs among those that send, so that none of it goes unused while
//! one of them is held back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinsite_protocol::types::ids::{GroupId, NodeId};

use super::Moment;
use super::meter::Rate;

/// A sender that has nearly caught up is given enough to send the rest in this many seconds.
const CATCH_UP_SECONDS: u64 = 2;

/// A sender gets at least one part in this many of an equal share, however little it has used.
const LEAST_PARTS: u64 = 16;

/// A group's turn lasts this long, and then for as long as it gains.
const TURN: Duration = Duration::from_secs(10);

/// With less than this left, a resync has nothing to gain.
const CAUGHT_UP_BYTES: u64 = 4 << 20;

/// What one node sends of one group.
#[derive(Clone, Copy)]
pub(super) struct Stream {
    pub group: GroupId,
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

    fn is_behind(&self, is_so: impl Fn(Rate) -> bool) -> bool {
        self.remaining_bytes > CAUGHT_UP_BYTES && self.rate.is_some_and(is_so)
    }
}

/// Groups that each write more than an equal share would never end side by side. So while none
/// advances, they take turns with the whole cap.
#[derive(Default)]
pub(super) struct CapShares {
    /// The group that had the last turn, and when that began if it still lasts.
    turn: Option<(GroupId, Option<Moment>)>,
}

impl CapShares {
    /// The senders' shares of `cap`. Copying within a site gets one only while nothing crosses the link.
    pub(super) fn of(
        &mut self,
        now: Moment,
        cap: u64,
        streams: &[Stream],
    ) -> BTreeMap<NodeId, u64> {
        let stalled = streams.iter().filter(|it| it.is_behind(|rate| rate.seconds_left.is_none()));
        let stalled = BTreeSet::from_iter(stalled.map(|it| it.group));
        let turn = self.next_turn(now, cap, streams, &stalled);
        let is_link_used = streams.iter().any(|it| it.crosses_link);
        let is_served = |it: &Stream| match turn {
            Some(group) => it.group == group || it.crosses_link && !stalled.contains(&it.group),
            None => it.crosses_link == is_link_used,
        };
        let mut demands = BTreeMap::<_, u64>::new();
        // One that waits for its turn still sends a little across the link, and that counts too.
        for stream in streams.iter().filter(|it| is_served(it) || it.crosses_link) {
            let demand = demands.entry(stream.sender).or_default();
            *demand = demand.saturating_add(if is_served(stream) { stream.demand() } else { 0 });
        }
        divide(cap, demands)
    }

    fn next_turn(
        &mut self,
        now: Moment,
        cap: u64,
        streams: &[Stream],
        stalled: &BTreeSet<GroupId>,
    ) -> Option<GroupId> {
        if let Some((group, began)) = &mut self.turn {
            let own = || streams.iter().filter(|it| it.group == *group);
            let gains = !own().any(|it| it.is_behind(|rate| !rate.is_gaining));
            began.take_if(|began| own().count() == 0 || now - *began >= TURN && !gains);
            if began.is_some() {
                return Some(*group);
            }
        }
        let rates = streams.iter().filter_map(|it| Some(it.rate?.bytes_per_second));
        let is_cap_reached = rates.fold(0, u64::saturating_add) >= cap / 2;
        if !is_cap_reached || !streams.iter().all(|it| stalled.contains(&it.group)) {
            return None;
        }
        let last = self.turn.map(|(group, _)| group);
        let next = *stalled.iter().find(|it| Some(**it) > last).or(stalled.first())?;
        self.turn = Some((next, Some(now)));
        Some(next)
    }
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

    /// Group `id` on node `id`, which sends `rate` MiB/s across the link and has `left` MiB to go.
    fn stream(id: u64, rate: u64, left: u64, is_gaining: bool) -> Stream {
        let seconds_left = is_gaining.then_some(1);
        Stream {
            group: GroupId(id.into()),
            sender: NodeId(id),
            crosses_link: true,
            remaining_bytes: left * MIB,
            rate: Some(Rate { bytes_per_second: rate * MIB, is_gaining, seconds_left }),
        }
    }

    fn of_100(shares: &mut CapShares, second: u64, streams: &[Stream]) -> Vec<(u64, u64)> {
        let shares = shares.of(Duration::from_secs(second), 100 * MIB, streams);
        assert!(shares.values().sum::<u64>() <= 100 * MIB);
        shares.into_iter().map(|(node, share)| (node.0, share / MIB)).collect()
    }

    #[test]
    fn what_a_sender_that_has_caught_up_does_not_use_goes_to_the_others() {
        let streams = [stream(0, 33, 900, true), stream(1, 8, 0, false), stream(2, 33, 500, true)];
        assert_eq!(of_100(&mut CapShares::default(), 0, &streams), [(0, 45), (1, 10), (2, 45)]);
    }

    #[test]
    fn a_move_has_the_cap_while_nothing_crosses_the_link() {
        let (shares, at_risk) = (&mut CapShares::default(), stream(1, 5, 900, true));
        let within = Stream { crosses_link: false, ..stream(0, 5, 900, true) };
        assert_eq!(of_100(shares, 0, &[within]), [(0, 100)]);
        assert_eq!(of_100(shares, 1, &[within, at_risk]), [(1, 100)]);
    }

    #[test]
    fn groups_that_cannot_end_side_by_side_take_turns_until_one_gains() {
        let shares = &mut CapShares::default();
        let stalled = [stream(0, 50, 900, false), stream(1, 50, 900, false)];
        assert_eq!(of_100(shares, 0, &stalled), [(0, 96), (1, 3)]);
        assert_eq!(of_100(shares, 9, &stalled), [(0, 96), (1, 3)]);
        assert_eq!(of_100(shares, 10, &stalled), [(0, 3), (1, 96)]);
        assert_eq!(of_100(shares, 99, &[stalled[0], stream(1, 100, 500, true)]), [(0, 3), (1, 96)]);
        assert_eq!(of_100(shares, 100, &stalled[..1]), [(0, 100)]);
    }
}
