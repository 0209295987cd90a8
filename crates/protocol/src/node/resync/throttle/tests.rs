//! The throttle on a model of the link, which can be as fast, and have as many nodes, as Halden's.
//!
//! The link is one queue. Live writes of 4 KiB arrive at random, and every round trip gets a little
//! noise. The delay may also wander, as in the lab. There are no disks. `--nocapture` shows the
//! figures.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::*;
use crate::types::time::TICK;
use crate::util::rng::Rng;

const BASE: Duration = Duration::from_micros(1500);
const NOISE: Duration = Duration::from_micros(100);

/// What the gateway and the journals add to a live write.
const OVERHEAD: Duration = Duration::from_micros(400);
const WRITE_BYTES: u64 = 4150;
const PROBE_BYTES: u64 = 100;

/// How long a delay that wanders keeps one value, on average.
const JITTER_HOLD: Duration = Duration::from_millis(4);

/// Live writes wait rather than have more in flight than the link carries in this time.
const LIVE_WINDOW: Duration = Duration::from_millis(20);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Write,
    Receipt(usize),
    Tick(usize),
}

struct Link {
    bytes_per_second: f64,
    base: Duration,
    noise: Duration,
    /// The mean of a further delay, which changes from time to time.
    jitter: Duration,
    /// That delay now, and until when.
    wander: (Duration, Duration),
    /// The share of the link that live writes take.
    live: f64,
    /// Each node's throttle, and when its last receipt is due.
    nodes: Vec<(Throttle, Duration)>,
    urgency: Urgency,
    /// One chunk in so many is a trim, or compresses to nearly nothing.
    tiny_one_in: Option<u32>,
    /// Since the start. An [`Instant`] is too coarse for one block at 10 Gb/s.
    now: Duration,
    free_at: Duration,
    /// When each of the last window of live writes is answered.
    answers: VecDeque<Duration>,
    events: BinaryHeap<Reverse<(Duration, Event)>>,
    rng: Rng,
}

struct Outcome {
    bytes_per_second: f64,
    share_of_spare: f64,
    /// What the slowest node copied, as a share of the mean.
    fairness: f64,
    live_p99: Duration,
}

/// The nodes' clocks differ by up to half a millisecond, and the first probe pause is most of a
/// second away.
fn throttle(node: usize, live: f64) -> Throttle {
    let mut throttle = Throttle { no_foreground: live == 0.0, ..Throttle::default() };
    throttle.probe_rtt.sync_clock(Instant(0), Some(Instant(200_000 + node as u64 * 197 % 500)));
    throttle
}

impl Link {
    fn new(gigabits: f64, live: f64, nodes: usize) -> Link {
        let events = (0..nodes).map(Event::Tick).chain((live > 0.0).then_some(Event::Write));
        Link {
            bytes_per_second: gigabits * 1e9 / 8.0,
            base: BASE,
            noise: NOISE,
            jitter: Duration::ZERO,
            wander: Default::default(),
            live,
            nodes: (0..nodes).map(|node| (throttle(node, live), Duration::ZERO)).collect(),
            urgency: Urgency::Background,
            tiny_one_in: None,
            now: Duration::ZERO,
            free_at: Duration::ZERO,
            answers: VecDeque::new(),
            events: events.map(|event| Reverse((Duration::ZERO, event))).collect(),
            rng: Rng::new(1),
        }
    }

    fn exponential(&mut self, mean: Duration) -> Duration {
        mean.mul_f64(-((f64::from(self.rng.next_u32()) + 1.0) / 2f64.powi(32)).ln())
    }

    fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_second)
    }

    /// Returns when the answer is back.
    fn carry(&mut self, bytes: u64) -> Duration {
        self.free_at = self.free_at.max(self.now) + self.time_for(bytes);
        if self.free_at > self.wander.1 {
            self.wander =
                (self.exponential(self.jitter), self.free_at + self.exponential(JITTER_HOLD));
        }
        self.free_at + self.base + self.wander.0 + self.exponential(self.noise)
    }

    fn write(&mut self) -> Duration {
        let gap = self.exponential(self.time_for(WRITE_BYTES).div_f64(self.live));
        let took = self.carry(WRITE_BYTES) - self.now + OVERHEAD + self.exponential(self.noise);
        self.answers.push_back(self.now + took);
        let window = LIVE_WINDOW.div_duration_f64(self.time_for(WRITE_BYTES)) as usize;
        let room_at = (self.answers.len() > window).then(|| self.answers.pop_front()).flatten();
        self.events
            .push(Reverse(((self.now + gap).max(room_at.unwrap_or_default()), Event::Write)));
        if let Some(node) = (self.rng.next_u32() as usize).checked_rem(self.nodes.len()) {
            self.send(node, WRITE_BYTES);
        }
        took
    }

    fn send(&mut self, node: usize, live_bytes: u64) {
        let now = Instant(0) + self.now;
        self.nodes[node].0.note_live(now, live_bytes);
        let bytes = self.nodes[node].0.chunk_blocks(self.urgency) * BLOCK;
        while self.nodes[node].0.admit(now, bytes, self.urgency) {
            let is_tiny = self.tiny_one_in.is_some_and(|it| self.rng.next_u32().is_multiple_of(it));
            self.await_receipt(node, if is_tiny { PROBE_BYTES } else { bytes });
        }
        if self.nodes[node].0.admit_probe(now) {
            self.await_receipt(node, PROBE_BYTES);
        }
    }

    fn await_receipt(&mut self, node: usize, bytes: u64) {
        let due = self.carry(bytes).max(self.nodes[node].1);
        self.nodes[node].1 = due;
        self.events.push(Reverse((due, Event::Receipt(node))));
    }

    fn run(&mut self, seconds: f64) -> Outcome {
        let end = self.now + Duration::from_secs_f64(seconds);
        let (mut copied, mut latencies) = (vec![0; self.nodes.len()], Vec::new());
        while self.now < end {
            let Reverse((now, event)) = self.events.pop().expect("the model runs for ever");
            self.now = now;
            match event {
                Event::Write => latencies.push(self.write()),
                Event::Receipt(node) => {
                    if let (Sent::Chunk { bytes }, _) = self.nodes[node].0.sent[0] {
                        copied[node] += bytes;
                    }
                    self.nodes[node].0.handle_receipt(Instant(0) + now);
                    self.send(node, 0);
                }
                Event::Tick(node) => {
                    self.send(node, 0);
                    let next = now + TICK + self.exponential(TICK / 25);
                    self.events.push(Reverse((next, Event::Tick(node))));
                }
            }
        }
        latencies.sort();
        let (total, least) = (copied.iter().sum::<u64>() as f64, copied.iter().min());
        let bytes_per_second = total / seconds;
        Outcome {
            bytes_per_second,
            share_of_spare: bytes_per_second / self.bytes_per_second / (1.0 - self.live),
            fairness: least.map_or(1.0, |least| (least * copied.len() as u64) as f64 / total),
            live_p99: latencies.get(latencies.len() * 99 / 100).copied().unwrap_or(BASE),
        }
    }

    fn warm_up_and_run(&mut self) -> Outcome {
        self.run(1.5);
        self.run(2.0)
    }
}

/// The share of the spare link that resync takes, and what that multiplies the live p99 by.
fn measure(gigabits: f64, live: f64, nodes: usize) -> (f64, f64) {
    let running = Link::new(gigabits, live, nodes).warm_up_and_run();
    let paused = (live > 0.0).then(|| Link::new(gigabits, live, 0).warm_up_and_run());
    let ratio = paused.map_or(1.0, |paused| running.live_p99.div_duration_f64(paused.live_p99));
    let share = running.share_of_spare;
    println!("{gigabits} Gb/s, {nodes} nodes, live {live}: {share:.2} of spare, p99 x{ratio:.2}");
    (share, ratio)
}

#[test]
fn fills_an_idle_link() {
    for (gigabits, nodes) in [(0.3, 3), (10.0, 1), (10.0, 50), (10.0, 500)] {
        assert!(measure(gigabits, 0.0, nodes).0 >= 0.9);
    }
}

#[test]
fn takes_what_is_spare_at_full_size_and_spares_live_writes() {
    let cases = [3, 50].map(|nodes| [0.5, 0.82].map(|live| measure(10.0, live, nodes)));
    assert!(cases.as_flattened().iter().all(|(share, ratio)| *share >= 0.8 && *ratio <= 1.25));
}

#[test]
fn five_hundred_nodes_do_not_swamp_live_writes() {
    for live in [0.5, 0.82] {
        let (share, ratio) = measure(10.0, live, 500);
        assert!(share >= 0.8 && ratio <= 1.5);
    }
}

/// Each write is a larger part of the queue there, so it matters that nodes react to their own
/// bursts.
#[test]
fn does_the_same_on_a_slower_link() {
    for live in [0.5, 0.82] {
        let (share, ratio) = measure(1.0, live, 3);
        assert!(share >= 0.8 && ratio <= 1.25);
    }
}

/// Every point of the link that stays unused there adds a twentieth to the way back from a long cut.
#[test]
fn takes_most_of_what_is_spare_on_a_link_of_200_megabits() {
    let mut link = Link::new(0.2, 0.82, 3);
    link.run(3.0);
    let share = link.run(20.0).share_of_spare;
    println!("0.2 Gb/s, 3 nodes, live 0.82: {share:.2} of spare");
    assert!(share >= 0.9);
}

#[test]
fn delays_that_wander_do_not_starve_it() {
    for (live, jitter) in [(0.5, NOISE * 2), (0.5, NOISE * 10), (0.82, NOISE * 10)] {
        let [running, paused] = [3, 0].map(|nodes| {
            let mut link = Link { jitter, ..Link::new(1.0, live, nodes) };
            link.run(3.0);
            link.run(20.0)
        });
        let ratio = running.live_p99.div_duration_f64(paused.live_p99);
        let share = running.share_of_spare;
        println!("jitter {jitter:?}, live {live}: {share:.2} of spare, p99 x{ratio:.2}");
        assert!(share >= 0.8 && ratio <= 1.25);
    }
}

#[test]
fn a_best_time_that_never_comes_again_does_not_starve_it() {
    let mut link = Link::new(1.0, 0.5, 3);
    link.run(0.2);
    link.base += 6 * NOISE;
    link.run(3.0);
    assert!(link.run(2.0).share_of_spare >= 0.8);
}

#[test]
fn chunks_that_are_tiny_on_the_wire_do_not_starve_it() {
    for (gigabits, later) in [(0.1, None), (0.1, Some(300)), (0.02, None)] {
        let mut link =
            Link { noise: NOISE / 10, tiny_one_in: Some(1), ..Link::new(gigabits, 0.03, 1) };
        link.run(0.05);
        link.tiny_one_in = later;
        link.run(12.0);
        let share = link.run(3.0).share_of_spare;
        assert!(share >= 0.7, "{gigabits} Gb/s, {later:?}: {share}");
    }
}

#[test]
fn no_node_is_starved() {
    assert!(Link::new(10.0, 0.5, 3).warm_up_and_run().fairness >= 0.5);
}

#[test]
fn the_queue_of_an_overload_is_not_kept_up_after_it() {
    let mut link = Link::new(1.0, 0.82, 3);
    let before = link.warm_up_and_run().live_p99;
    link.live = 1.25;
    assert!(link.run(10.0).live_p99 > LIVE_WINDOW);
    link.live = 0.82;
    link.run(0.5);
    let after = link.run(5.0);
    assert!(after.live_p99 < before * 5 / 4 && after.share_of_spare >= 0.8);
}

#[test]
fn gives_way_when_live_writes_grow_and_comes_back() {
    let mut link = Link::new(10.0, 0.1, 3);
    let calm = link.warm_up_and_run().live_p99;
    link.live = 0.82;
    link.run(0.05);
    assert!(link.run(1.0).live_p99 < calm * 5 / 4);
    link.live = 0.1;
    link.run(0.5);
    assert!(link.run(1.0).share_of_spare >= 0.8);
}

#[test]
fn busy_hosts_are_not_taken_for_a_full_link() {
    let mut link = Link::new(1.0, 0.0, 3);
    link.noise = BASE / 2;
    let share = link.warm_up_and_run().share_of_spare;
    println!("1 Gb/s, 3 busy nodes: {share:.2} of the link");
    assert!(share >= 0.8);
}

#[test]
fn recovers_from_a_longer_route() {
    let mut link = Link::new(1.0, 0.0, 1);
    link.warm_up_and_run();
    link.base *= 4;
    assert!(link.run(2.0).share_of_spare < 0.1);
    link.run(5.0);
    assert!(link.run(1.0).share_of_spare >= 0.9);
}

#[test]
fn a_resync_that_writes_wait_for_gets_through_a_long_queue() {
    let mut link = Link::new(1.0, 0.0, 1);
    link.urgency = Urgency::BlockingWrites;
    link.warm_up_and_run();
    link.base *= 30;
    link.run(0.5);
    assert!(link.run(2.0).bytes_per_second >= 0.9 * BLOCKING_WRITES_RATE);
}

#[test]
fn one_late_wake_up_is_not_taken_for_a_queue() {
    let mut link = Link::new(10.0, 0.0, 1);
    link.warm_up_and_run();
    let (throttle, mut now) = (&mut link.nodes[0].0, Instant(0) + link.now);
    let window = throttle.window;
    (throttle.round, throttle.sent) = (Round { began: now, ..Round::default() }, VecDeque::new());
    for round_trip in std::iter::once(4 * BASE).chain([BASE; ROUND_RECEIPTS as usize]) {
        throttle.sent.push_back((Sent::Chunk { bytes: 0 }, now));
        now = now + round_trip;
        throttle.handle_receipt(now);
    }
    assert!(throttle.window > window * 9 / 10);
}
