//! Many groups of uneven rates share one queue, which is offered more than it can carry for a while.

use super::*;
use crate::types::deadlines::ADMISSION_DEADLINE;
use crate::types::time::TICK;

/// The queue serves a request in so many microseconds, and its path takes so many more.
const SERVICE: u64 = 40;
const PATH: u64 = 1700;
const SECOND: u64 = 1_000_000;

/// A lane's share of 12,000 volumes. The first makes 40% of the requests, and the last hardly any.
const GROUPS: u64 = 75;

#[derive(Debug)]
struct Outcome {
    /// The longest wait for admission, and the longest that a request of the last group took in all.
    longest: Duration,
    quiet: Duration,
    /// The longest wait if all were served in the order of their arrival.
    in_order: Duration,
}

/// The load is `usual` times what the queue carries, and from the second second on `surge` times, for that `span`.
fn carry((usual, surge, span): (f64, f64, f64), has_relief: bool) -> Outcome {
    let (mut admission, mut running) = (Admission::default(), VecDeque::new());
    let mut queues = vec![VecDeque::new(); GROUPS as usize];
    let (mut offered, mut arrived, mut busy_until, mut ideal) = (0.0, 0_u64, 0, 0);
    let (mut outcome, mut permits) = (
        Outcome { longest: Duration::ZERO, quiet: Duration::ZERO, in_order: Duration::ZERO },
        Vec::new(),
    );
    let ask = |admission: &mut Admission, now, group: u64, since| {
        let (shard, volume) = (ShardIndex(0), VolumeId(group));
        let address = VolumeAddress { group: GroupId(group.into()), shard, volume };
        let (is_glance, is_exempt, is_unseen) = Default::default();
        let demand = Demand { bytes: BLOCK, writes: true, is_glance, is_exempt, is_unseen, since };
        admission
            .ask(now, ConnectionId(group), address, demand, now)
            .map(|it| (ConnectionId(group), it))
    };
    for now in (0..30 * SECOND).step_by(200).map(Instant) {
        let is_surge = (2.0..2.0 + span).contains(&(now.0 as f64 / SECOND as f64));
        offered += if is_surge { surge } else { usual } * 200.0 / SERVICE as f64;
        while (arrived as f64) < offered {
            arrived += 1;
            let group = match arrived % 5 {
                _ if arrived % 1000 == 2 => GROUPS - 1,
                0 | 1 => 0,
                _ => 1 + arrived / 5 % (GROUPS - 2),
            };
            queues[group as usize].push_back(now);
            if queues[group as usize].len() == 1 {
                permits.extend(ask(&mut admission, now, group, now));
            }
            ideal = now.0.max(ideal) + SERVICE;
            outcome.in_order = outcome.in_order.max(Instant(ideal).since(now));
        }
        while let Some((_, permit)) =
            running.pop_front_if(|(due, _): &mut (_, Permit)| *due <= now.0)
        {
            if permit.volume() == VolumeId(GROUPS - 1) {
                outcome.quiet = outcome.quiet.max(now.since(permit.since()));
            }
            admission.release(now, permit, Some(Duration::ZERO));
        }
        if now.0.is_multiple_of(TICK.as_micros() as u64) {
            admission.tick(now);
            admission.flows.values_mut().for_each(|it| it.relief *= u64::from(has_relief));
        }
        admission.advance(now, &mut permits);
        while let Some((ConnectionId(group), permit)) = permits.pop() {
            outcome.longest = outcome.longest.max(now.since(permit.since()));
            busy_until = now.0.max(busy_until) + SERVICE;
            running.push_back((busy_until + PATH, permit));
            queues[group as usize].pop_front();
            let next = queues[group as usize].front();
            permits.extend(next.and_then(|since| ask(&mut admission, now, group, *since)));
        }
    }
    outcome
}

#[test]
fn the_busiest_group_is_served_in_time_if_a_surge_can_be() {
    let cases =
        [(0.0, 2.0, 6.0), (0.0, 5.0, 1.5), (0.6, 2.0, 5.0), (0.6, 5.0, 1.25), (0.8, 2.0, 5.0)];
    let outcomes = cases.map(|case| [true, false].map(|has_relief| carry(case, has_relief)));
    cases.iter().zip(&outcomes).for_each(|(case, outcome)| println!("{case:?}: {outcome:?}"));
    for [Outcome { longest, quiet, in_order }, equal_shares] in &outcomes {
        assert!(*in_order > ADMISSION_DEADLINE / 2 && *longest < ADMISSION_DEADLINE);
        assert!(*quiet < 2 * equal_shares.quiet);
    }
    assert!(outcomes.iter().any(|[_, equal_shares]| equal_shares.longest > ADMISSION_DEADLINE));
}
