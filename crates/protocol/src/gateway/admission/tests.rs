use super::memory_budget::SET_ASIDE_MAX;
use super::*;

/// Bytes, and whether it writes.
type Kind = (u64, bool);

const WRITE: Kind = (BLOCK, true);
const READ: Kind = (BLOCK, false);
const PART: Kind = (128 << 10, false);
const LARGE: Kind = (32 << 20, false);

const NEVER: Instant = Instant(0);
const NOW: Instant = Instant(60_000_000);

/// Volume 23 is in group 2.
fn request(volume: u64, (bytes, writes): Kind, seconds: u64) -> (VolumeAddress, Demand) {
    let demand = Demand {
        bytes,
        writes,
        is_glance: false,
        is_exempt: false,
        is_unseen: false,
        since: NOW.before(Duration::from_secs(seconds)),
    };
    let (group, volume) = (GroupId((volume / 10).into()), VolumeId(volume));
    let address = VolumeAddress { group, shard: ShardIndex(0), volume };
    (address, demand)
}

impl Admission {
    /// Leaves the queue again if it gets no permit.
    fn try_now(&mut self, volume: u64, kind: Kind) -> Option<Permit> {
        let permit = self.ask_aged(u64::MAX, volume, kind, 0, NEVER);
        self.give_up(u64::MAX, volume, kind);
        permit
    }

    fn ask_aged(
        &mut self,
        connection: u64,
        volume: u64,
        kind: Kind,
        seconds: u64,
        last_admitted: Instant,
    ) -> Option<Permit> {
        let (address, demand) = request(volume, kind, seconds);
        self.ask(NOW, ConnectionId(connection), address, demand, last_admitted)
    }

    fn give_up(&mut self, connection: u64, volume: u64, kind: Kind) {
        let (address, demand) = request(volume, kind, 0);
        self.leave(ConnectionId(connection), address, demand);
    }

    fn admitted(&mut self) -> Vec<(ConnectionId, Permit)> {
        let mut permits = Vec::new();
        self.advance(NOW, &mut permits);
        permits
    }

    fn finish(&mut self, permit: Permit) {
        self.release(NOW, permit, Some(Duration::ZERO));
    }
}

/// Both find the flow full. Says which of them goes once there is room for one.
fn first_to_go(askers: [(Kind, u64, Instant); 2]) -> u64 {
    let mut admission = Admission::default();
    let full = Vec::from_iter(std::iter::from_fn(|| admission.try_now(10, PART)));
    for (connection, (kind, age, last)) in (0..).zip(askers) {
        assert!(admission.ask_aged(connection, 10, kind, age, last).is_none());
    }
    // A fresh in-flight limit, with room for one.
    let mut inflight_limit = InflightLimit::new(true);
    inflight_limit.take(NOW, PART.0);
    admission.flow_of(full[0].request).inflight_limit = inflight_limit;
    let [(first, _)] = &admission.admitted()[..] else { panic!("there is room for one") };
    first.0
}

#[test]
fn a_host_with_a_long_queue_is_admitted_as_often_as_any_other() {
    let (light, heavy) = ((PART, 1, NEVER), (PART, 5, NOW));
    assert_eq!(first_to_go([heavy, light]), 1);
}

#[test]
fn a_request_that_was_held_up_elsewhere_keeps_its_place() {
    assert_eq!(first_to_go([(PART, 0, NEVER), (PART, 3, NEVER)]), 1);
}

#[test]
fn a_request_that_would_fill_the_limit_does_not_overtake_a_much_older_one() {
    assert_eq!(first_to_go([(LARGE, 1, NEVER), (PART, 5, NOW)]), 1);
}

#[test]
fn writes_wait_until_every_abandoned_write_of_their_volume_is_answered() {
    let mut admission = Admission::default();
    let mut abandoned = [WRITE, WRITE, READ].map(|kind| admission.try_now(10, kind).unwrap());
    abandoned.iter_mut().for_each(|permit| admission.mark_abandoned(permit));
    assert!(admission.try_now(10, READ).is_some());
    assert!(admission.try_now(11, WRITE).is_some());

    let [first, second, _read] = abandoned;
    assert!(admission.ask_aged(1, 10, WRITE, 0, NEVER).is_none());
    admission.finish(first);
    assert!(admission.admitted().is_empty());
    admission.finish(second);
    assert_eq!(admission.admitted().len(), 1);
}

#[test]
fn writes_that_have_used_up_their_limit_do_not_hold_up_reads() {
    let (mut admission, write) = (Admission::default(), (1 << 20, true));
    let _held = admission.try_now(10, write).unwrap();
    assert!(admission.try_now(11, write).is_none());
    assert!(admission.try_now(11, (1 << 20, false)).is_some());
}

#[test]
fn a_write_that_is_set_aside_leaves_its_room_to_others_up_to_a_bound() {
    let mut admission = Admission::default();
    let mut permits = vec![admission.try_now(10, (32 << 20, true)).unwrap()];
    let request = permits[0].request;
    admission.set_aside(&mut permits[0]);
    admission.take_back(&mut permits[0]);
    let another = |admission: &mut Admission| admission.try_now(10, (request.bytes, true));
    assert!(another(&mut admission).is_none());
    admission.set_aside(&mut permits[0]);
    while let Some(permit) = another(&mut admission) {
        permits.push(permit);
        permits.iter_mut().for_each(|permit| admission.set_aside(permit));
    }
    assert_eq!(permits.len() as u64, SET_ASIDE_MAX / request.bytes + 1);
    permits.into_iter().for_each(|permit| admission.finish(permit));
    for _ in 0..SET_ASIDE_MAX / request.bytes {
        let mut permit = another(&mut admission).unwrap();
        admission.set_aside(&mut permit);
        assert!(permit.is_set_aside);
    }
}

#[test]
fn a_stalled_group_delays_only_itself_and_its_waiters_go_in_order() {
    for writes in [false, true] {
        stall_a_group((LARGE.0, writes));
    }
}

fn stall_a_group(large: Kind) {
    let mut admission = Admission::default();
    // The in-flight limit then does not apply.
    let huge = admission.try_now(10, (1 << 40, large.1)).unwrap();
    let without_queue_limit = &mut admission.flow_of(huge.request).inflight_limit;
    *without_queue_limit = InflightLimit::new(true);
    without_queue_limit.take(NOW, huge.bytes());
    admission.finish(huge);
    let [mut running, _second] = [10, 10].map(|volume| admission.try_now(volume, large).unwrap());
    for (connection, volume) in [(0, 10), (1, 10), (2, 11)] {
        assert!(admission.ask_aged(connection, volume, large, 0, NEVER).is_none());
    }
    let of_another_group = admission.try_now(20, large).unwrap();
    admission.finish(of_another_group);

    admission.give_up(0, 10, large);
    for expected in [1, 2] {
        admission.finish(running);
        let Ok([(next, permit)]) = <[_; 1]>::try_from(admission.admitted()) else {
            panic!("there is room for one");
        };
        assert_eq!(next, ConnectionId(expected));
        running = permit;
    }
}

/// A few groups have used the pool up, and a thousand others wait for it in the order of their numbers.
fn crowd() -> (Admission, Vec<Permit>) {
    let mut admission = Admission::default();
    let holders = Vec::from_iter((0..).map_while(|group| admission.try_now(10 * group, LARGE)));
    for n in 100..1100 {
        assert!(admission.ask_aged(n, 10 * n, LARGE, 60, Instant(n)).is_none());
    }
    assert!(admission.admitted().is_empty());
    (admission, holders)
}

#[test]
fn a_crowd_that_waits_for_memory_gets_it_in_order_and_does_not_try_in_every_turn() {
    let (mut admission, mut holders) = crowd();
    let mut tried = BTreeSet::new();
    for _ in 0..4 {
        admission.tick(NOW);
        let flows = Vec::from_iter(std::iter::from_fn(|| admission.stirred.pop()));
        assert!(flows.len() <= FLOWS_PER_TICK);
        tried.extend(flows);
    }
    assert_eq!(tried.len(), 1000);
    admission.stirred.extend(tried.into_iter());
    assert!(admission.admitted().is_empty());
    let mut served = Vec::new();
    while let Some(permit) = holders.pop() {
        assert!(admission.stirred.is_empty());
        admission.finish(permit);
        for (ConnectionId(n), permit) in admission.admitted() {
            served.push(n);
            holders.push(permit);
        }
    }
    assert!(served.into_iter().eq(100..1100));
}
