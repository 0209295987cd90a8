//! Flows that know nothing of each other share one queue, as those of different gateways do.

use std::collections::VecDeque;

use super::super::inflight_limit::InflightLimit;
use super::*;
use crate::types::extent::BLOCK;
use crate::util::rng::Rng;

/// The queue serves a request in so many microseconds, which is about what a lane takes.
const SERVICE: u64 = 14;
const SECOND: u64 = 1_000_000;

/// What happened from the fifth second to the tenth. Times are in microseconds.
#[derive(Debug)]
struct Outcome {
    used: f64,
    /// The p99 of the time that a request would have spent in the queue.
    queue: u64,
    /// The share of the time for which some flow was held back.
    held_back: f64,
    /// The mean number of requests that were held back, over that of those in flight.
    backlog: f64,
}

/// Flow `n` has been `offered(n, now)` requests in all. An answer takes `path(now)`, and up to a tenth more.
/// Each flow's gateway has a light group too.
fn share(flows: u64, path: impl Fn(u64) -> u64, offered: fn(u64, u64) -> u64) -> Outcome {
    let new = |_| (InflightLimit::new(false), 0);
    let (mut limits, mut rng) = (Vec::from_iter((0..flows).map(new)), Rng::new(flows));
    let (mut in_flight, mut busy_until) = (VecDeque::<(u64, u64, _)>::new(), 0);
    let (mut queues, mut answered, mut held_back) = (Vec::new(), 0, 0);
    let (mut waiting, mut running) = (0.0, 0.0);
    for now in (0..10 * SECOND).step_by(50) {
        let (counts, mut backlog) = (now >= 5 * SECOND, 0.0);
        while let Some((_, n, stamp)) = in_flight.pop_front_if(|(due, ..)| *due <= now) {
            // The readings of the common clock are up to 3 ms apart.
            let common_time = Instant(now + n % 4 * 1000);
            let surroundings = Some(Surroundings { common_time, ..Default::default() });
            limits[n as usize].0.release(Instant(now), surroundings, BLOCK, stamp);
            answered += u64::from(counts);
        }
        for (n, (limit, sent)) in (0..).zip(&mut limits) {
            while *sent < offered(n, now) && limit.has_room(Instant(now)) {
                (*sent, busy_until) = (*sent + 1, now.max(busy_until) + SERVICE);
                let due = busy_until + path(now) + rng.next_u64() % (path(now) / 10);
                in_flight.push_back((due, n, limit.take(Instant(now), BLOCK)));
            }
            backlog += (offered(n, now) - *sent) as f64;
        }
        if counts {
            held_back += u64::from(backlog > 0.0);
            (waiting, running) = (waiting + backlog, running + in_flight.len() as f64);
            queues.push(busy_until.saturating_sub(now));
        }
    }
    queues.sort();
    Outcome {
        used: (answered * SERVICE) as f64 / (5 * SECOND) as f64,
        queue: queues[queues.len() * 99 / 100],
        held_back: held_back as f64 / queues.len() as f64,
        backlog: waiting / running,
    }
}

/// They begin one after another.
fn floods(n: u64, now: u64) -> u64 {
    if now >= n * 137_000 { u64::MAX } else { 0 }
}

#[test]
fn floods_keep_the_queue_busy_and_short() {
    for flows in [1, 2, 3, 4, 8, 16] {
        let outcome = share(flows, |_| 1700, floods);
        println!("{flows} floods: {outcome:?}");
        assert!(outcome.used > 0.95 && outcome.queue < 1000 + 150 * flows);
    }
}

#[test]
fn a_path_that_becomes_slower_is_not_taken_for_a_queue() {
    let outcome = share(2, |now| if now < 2 * SECOND { 1700 } else { 12_000 }, floods);
    assert!(outcome.used > 0.9 && outcome.queue < 12_000, "{outcome:?}");
}

#[test]
fn a_busy_flow_whose_bursts_pass_is_never_held_back() {
    // 40,000 a second, and twice that for 20 ms in every 500.
    let bursts = |_, now: u64| (now + now / 500_000 * 20_000 + (now % 500_000).min(20_000)) / 25;
    for path in [|_| 1700, |_| 11_000] {
        let outcome = share(1, path, bursts);
        assert!(outcome.held_back < 0.02, "{outcome:?}");
    }
}

/// Each burst leaves a backlog that takes 24 ms to clear. A probe would make that much longer.
#[test]
fn a_burst_beyond_the_queues_pace_is_no_flood() {
    // 30,000 a second, and four times that for 20 ms in every 500.
    let bursts =
        |_, now: u64| (now + 3 * (now / 500_000 * 20_000 + (now % 500_000).min(20_000))) / 33;
    let outcome = share(1, |_| 1700, bursts);
    assert!(outcome.held_back < 0.078, "{outcome:?}");
}

/// A delay with a median of 12 ms and a p99 of 100, which is drawn anew in each `span`, and a stall of 0.4 s
/// every 3 s. No load changes it.
fn noisy(seed: u64, span: u64, now: u64) -> u64 {
    let mut rng = Rng::new(seed << 32 | (now / span));
    let normal = (0..12).map(|_| (rng.next_u64() % 1000) as f64 / 1000.0).sum::<f64>() - 6.0;
    let stall = 400_000_u64.saturating_sub((now + SECOND) % (3 * SECOND));
    1700 + (10_000.0 * normal.exp()) as u64 + stall
}

#[test]
fn delay_that_a_flow_does_not_cause_hardly_holds_it_back() {
    for span in [10_000, 50_000, 200_000] {
        let backlog = |seed| share(1, |now| noisy(seed, span, now), |_, now| now / 100).backlog;
        let backlogs = Vec::from_iter((0..20).map(backlog));
        println!("{span}: {backlogs:.1?}");
        assert!(backlogs.iter().all(|it| *it < 1.5) && backlogs.iter().sum::<f64>() < 20.0 * 0.4);
    }
}

#[test]
fn the_flows_that_wait_share_what_a_busy_lane_lets_them_queue() {
    for waiting_flows in [1, 4, 16] {
        let (mut limit, mut stamps) = (InflightLimit::new(false), Vec::new());
        for now in (0..450).map(|round| Instant(2000 * round)) {
            let (common_time, is_alone, unhindered) = (now, false, 1 << 20);
            let surroundings = Surroundings { common_time, is_alone, unhindered, waiting_flows };
            // The path serves eight in a round, so the rest are a queue.
            for stamp in stamps.drain(..stamps.len().min(8)) {
                limit.release(now, Some(surroundings), BLOCK, stamp);
            }
            while limit.has_room(now) {
                stamps.push(limit.take(now, BLOCK));
            }
        }
        let together = waiting_flows * stamps.len() as u64 * BLOCK;
        assert!((1 << 20..3 << 20).contains(&together), "{waiting_flows}: {together}");
    }
}
