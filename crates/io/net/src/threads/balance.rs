//! Decides which lanes share a thread. It reads no clock.
//!
//! How busy a thread is says little, since its batches shrink until it is always busy. What counts is how
//! many requests wait for it: their rate times the length of its rounds. So a core is spent where it
//! shortens many requests, whatever the speed of the machine.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

fn knob(i: usize) -> f64 {
    static K: std::sync::LazyLock<Vec<f64>> = std::sync::LazyLock::new(|| {
        let s = std::env::var("KNOBS").unwrap_or("16,10,2".into());
        s.split(',').map(|it| it.parse().unwrap()).collect()
    });
    K[i]
}

/// Every thread counts as having this many more requests a second, so that long rounds overload it whatever
/// fills them.
const RATE_ADDED: f64 = 15_000.0;

/// A longer round counts as many of this length, since the thread may only have lost its core.
const ROUND_MAX: Duration = Duration::from_millis(2);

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
    /// The lanes need so many threads.
    Overloaded(usize),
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
    /// How many windows in a row have been overloaded.
    overloads: u32,
}

impl Meter {
    pub(super) fn new(now: Instant) -> Meter {
        Meter { window: Tally::new(now), span: Tally::new(now), overloads: 0 }
    }

    pub(super) fn note_round(
        &mut self,
        now: Instant,
        took: Duration,
        requests: usize,
    ) -> Option<Verdict> {
        let steady = self.span.add(now, took, requests, SPAN).map(Verdict::Steady);
        let Some(load) = self.window.add(now, took, requests, WINDOW) else { return steady };
        let threads = load.waiting() / knob(0);
        self.overloads = if threads > 1.0 { self.overloads.saturating_add(1) } else { 0 };
        let is_overloaded = self.overloads >= knob(2) as u32;
        is_overloaded.then(|| Verdict::Overloaded(threads.ceil() as usize)).or(steady)
    }
}

/// Divides lanes into at most so many parts of like heat, and returns the part of each. The hottest is in
/// part 0, and no part is empty.
pub(super) fn deal(heats: Vec<Duration>, parts: usize) -> Vec<usize> {
    let mut hottest_first = Vec::from_iter(0..heats.len());
    hottest_first.sort_by_key(|lane| Reverse(heats[*lane]));
    let mut sums = vec![(Duration::ZERO, 0); parts.min(heats.len())];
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
pub(super) struct Board<Door>(Vec<Place<Door>>);

struct Place<Door> {
    door: Door,
    /// Those that are on their way count too.
    lanes: usize,
    /// Set if the thread has been steady with these lanes.
    load: Option<Load>,
}

impl<Door> Default for Board<Door> {
    fn default() -> Self {
        Board(Vec::new())
    }
}

impl<Door: Clone> Board<Door> {
    /// Adds a thread that has one lane, and returns its number.
    pub(super) fn add(&mut self, door: Door) -> usize {
        self.0.push(Place { door, lanes: 1, load: None });
        self.0.len() - 1
    }

    /// Gives each part but the first to a thread that has no lane. There are as many threads as lanes.
    pub(super) fn split(&mut self, giver: usize, parts: &[usize]) -> Vec<Option<Door>> {
        let empty = (0..self.0.len()).filter(|it| self.0[*it].lanes == 0);
        let takers = Vec::from_iter([giver].into_iter().chain(empty));
        Vec::from_iter(parts.iter().map(|part| self.shift(giver, takers[*part])))
    }

    /// Notes a thread's load, and gives all its lanes to the busiest thread that has room for them. Only the
    /// quieter of two gives, so the hotter lanes keep their caches.
    pub(super) fn merge(&mut self, giver: usize, lanes: usize, load: Load) -> Vec<Option<Door>> {
        if self.0[giver].lanes != lanes {
            return Vec::new();
        }
        if std::env::var_os("LOADS").is_some() && load.rate > 1000.0 {
            tracing::info!(
                giver,
                lanes,
                round = (load.round * 1e6) as u64,
                rate = load.rate as u64,
                w = load.waiting() as u64,
                "load"
            );
        }
        self.0[giver].load = Some(load);
        let rank = |number: usize, load: Load| (load.rate as u64, Reverse(number));
        let steady = self.0.iter().enumerate().filter_map(|(number, it)| Some((number, it.load?)));
        let roomy = steady.filter(|(_, other)| other.and(load).waiting() < knob(1));
        let best = roomy.map(|(number, other)| rank(number, other)).max();
        let Some((_, Reverse(taker))) = best.filter(|it| *it > rank(giver, load)) else {
            return Vec::new();
        };
        Vec::from_iter((0..lanes).map(|_| self.shift(giver, taker)))
    }

    fn shift(&mut self, from: usize, to: usize) -> Option<Door> {
        self.0[from].lanes -= 1;
        self.0[to].lanes += 1;
        (self.0[from].load, self.0[to].load) = (None, None);
        (from != to).then(|| self.0[to].door.clone())
    }
}
