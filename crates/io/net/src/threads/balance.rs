//! Decides which lanes share a thread. It reads no clock.
//!
//! How busy a thread is says little, since its batches shrink until it is always busy. What counts is how
//! many requests wait for it: their rate times the length of its rounds. So a core is spent where it
//! shortens many requests, whatever the speed of the machine.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

/// A process's only thread is overloaded once so many requests wait for it. With more threads the limit is
/// divided by their number, since a further one then adds less to the process's cost.
const WAITING_MAX: f64 = 32.0;

/// Two threads become one only if that is expected to stay below this part of its limit.
const MERGE_BELOW: f64 = 0.5;

/// No lanes are gathered for a while after some were spread. A move delays requests, so that time doubles
/// whenever the last gathering has not outlasted it. The threads then follow a load's bursts, and not its mean.
const HOLD_MIN: Duration = Duration::from_secs(1);
const HOLD_MAX: Duration = Duration::from_secs(16);

/// A lane that takes so many times less than its thread's hottest is no reason for another thread.
const IDLE_BELOW: u32 = 64;

/// Every thread counts as having this many more requests a second, so that long rounds overload it whatever
/// fills them.
const RATE_ADDED: f64 = 15_000.0;

/// A longer round counts as many of this length, since the thread may only have lost its core.
const ROUND_MAX: Duration = Duration::from_millis(3);

/// A thread judges whether it is overloaded after each window, and whether it could share after each span.
const WINDOW: Duration = Duration::from_millis(4);
const SPAN: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Load {
    /// The mean length of the round that a request finds under way, in seconds. An idle moment counts as 0.
    round: f64,
    /// Requests a second.
    rate: f64,
}

impl Load {
    fn waiting(self) -> f64 {
        self.round * (self.rate + RATE_ADDED)
    }

    fn and(self, other: Load) -> Load {
        Load { round: self.round + other.round, rate: self.rate + other.rate }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Verdict {
    /// At least so many requests have waited in each of the last two windows, which one stall cannot cause.
    Waiting(f64),
    /// The mean of a span.
    Steady(Load),
}

/// The rounds since some time.
struct Tally {
    since: Instant,
    squares: f64,
    requests: usize,
}

impl Tally {
    fn new(since: Instant) -> Tally {
        Tally { since, squares: 0.0, requests: 0 }
    }

    /// Returns the load and begins again, once `period` has passed.
    fn add(
        &mut self,
        now: Instant,
        took: Duration,
        requests: usize,
        period: Duration,
    ) -> Option<Load> {
        self.squares += took.as_secs_f64() * took.min(ROUND_MAX).as_secs_f64();
        self.requests += requests;
        let elapsed = Some(now - self.since).filter(|it| *it >= period)?.as_secs_f64();
        let Tally { squares, requests, .. } = std::mem::replace(self, Tally::new(now));
        Some(Load { round: squares / elapsed, rate: requests as f64 / elapsed })
    }
}

/// Measures a thread for as long as it has the same lanes.
pub(super) struct Meter {
    window: Tally,
    span: Tally,
    last_waiting: f64,
}

impl Meter {
    pub(super) fn new(now: Instant) -> Meter {
        Meter { window: Tally::new(now), span: Tally::new(now), last_waiting: 0.0 }
    }

    pub(super) fn note_round(
        &mut self,
        now: Instant,
        took: Duration,
        requests: usize,
    ) -> Option<Verdict> {
        let steady = self.span.add(now, took, requests, SPAN).map(Verdict::Steady);
        let Some(load) = self.window.add(now, took, requests, WINDOW) else { return steady };
        let before = std::mem::replace(&mut self.last_waiting, load.waiting());
        steady.or(Some(Verdict::Waiting(before.min(load.waiting()))))
    }
}

/// Divides lanes into so many parts of like heat, and returns the part of each. The hottest is in
/// part 0, and no part is empty.
fn deal(heats: &[Duration], parts: usize) -> Vec<usize> {
    let mut hottest_first = Vec::from_iter(0..heats.len());
    hottest_first.sort_by_key(|lane| Reverse(heats[*lane]));
    let mut sums = vec![(Duration::ZERO, 0); parts];
    let mut dealt = vec![0; heats.len()];
    for lane in hottest_first {
        let part = (0..sums.len()).min_by_key(|part| sums[*part]).expect("there is a part");
        sums[part] = (sums[part].0 + heats[lane], sums[part].1 + 1);
        dealt[lane] = part;
    }
    dealt
}

/// What the threads know of each other. A lane reaches a thread through its `Door`.
///
/// A move is entered before it is made. It is a door for each lane that leaves, `None` for each that stays,
/// or empty if all stay.
pub(super) struct Board<Door> {
    places: Vec<Place<Door>>,
    hold: Duration,
    last_split: Option<Instant>,
    /// The last merge since then.
    last_merge: Option<Instant>,
}

struct Place<Door> {
    door: Door,
    /// Those that are on their way count too.
    lanes: usize,
    /// Set if the thread has been steady with these lanes.
    load: Option<Load>,
}

impl<Door> Default for Board<Door> {
    fn default() -> Self {
        Board { places: Vec::new(), hold: HOLD_MIN, last_split: None, last_merge: None }
    }
}

impl<Door: Clone> Board<Door> {
    /// Adds a thread that has one lane, and returns its number.
    pub(super) fn add(&mut self, door: Door) -> usize {
        self.places.push(Place { door, lanes: 1, load: None });
        self.places.len() - 1
    }

    /// Deals an overloaded thread's lanes out to threads that have none. There are as many threads as lanes.
    pub(super) fn split(
        &mut self,
        now: Instant,
        giver: usize,
        heats: &[Duration],
        waiting: f64,
    ) -> Vec<Option<Door>> {
        let parts = (waiting * self.in_use() as f64 / WAITING_MAX).ceil() as usize;
        let hottest = heats.iter().copied().max().unwrap_or_default();
        let parts = parts.min(heats.iter().filter(|heat| **heat >= hottest / IDLE_BELOW).count());
        if parts < 2 {
            return Vec::new();
        }
        if let Some(merged) = self.last_merge.take() {
            let has_lasted = now - merged > self.hold;
            self.hold = if has_lasted { HOLD_MIN } else { HOLD_MAX.min(2 * self.hold) };
        }
        self.last_split = Some(now);
        let empty = (0..self.places.len()).filter(|it| self.places[*it].lanes == 0);
        let takers = Vec::from_iter([giver].into_iter().chain(empty));
        Vec::from_iter(deal(heats, parts).into_iter().map(|part| self.shift(giver, takers[part])))
    }

    /// Notes a thread's load, and gives all its lanes to the busiest thread that has room for them. Only the
    /// quieter of two gives, so the hotter lanes keep their caches.
    pub(super) fn merge(
        &mut self,
        now: Instant,
        giver: usize,
        lanes: usize,
        load: Load,
    ) -> Vec<Option<Door>> {
        if self.places[giver].lanes != lanes {
            return Vec::new();
        }
        self.places[giver].load = Some(load);
        if self.last_split.is_some_and(|at| now < at + self.hold) {
            return Vec::new();
        }
        let rank = |number: usize, load: Load| (load.rate as u64, Reverse(number));
        let steady =
            self.places.iter().enumerate().filter_map(|(number, it)| Some((number, it.load?)));
        let limit = MERGE_BELOW * WAITING_MAX / (self.in_use() - 1).max(1) as f64;
        let roomy = steady.filter(|(_, other)| other.and(load).waiting() < limit);
        let best = roomy.map(|(number, other)| rank(number, other)).max();
        let Some((_, Reverse(taker))) = best.filter(|it| *it > rank(giver, load)) else {
            return Vec::new();
        };
        self.last_merge = Some(now);
        Vec::from_iter((0..lanes).map(|_| self.shift(giver, taker)))
    }

    fn in_use(&self) -> usize {
        self.places.iter().filter(|it| it.lanes > 0).count()
    }

    fn shift(&mut self, from: usize, to: usize) -> Option<Door> {
        self.places[from].lanes -= 1;
        self.places[to].lanes += 1;
        (self.places[from].load, self.places[to].load) = (None, None);
        (from != to).then(|| self.places[to].door.clone())
    }
}
