//! How much of the link resync takes.
//!
//! Chunks for one node wait in a [`Path`]. The joiner sends a receipt for each as it arrives, before
//! its disk has any part in it, so the round trip above the least ever seen is time spent in a queue.
//! Every other round trip the window is scaled to bring that to a small target. Resync thus fills an
//! idle link and makes way for live writes, down to a floor that lets it end.

use std::collections::VecDeque;
use std::time::Duration;

use crate::extent::BLOCK;
use crate::ids::{GroupId, Peer};
use crate::message::{Note, PART_MAX};
use crate::session::Sessions;
use crate::time::Instant;

const WINDOW_MAX: u64 = 8 << 20;

/// Below this, scheduling noise hides the queue.
const TARGET_MIN: Duration = Duration::from_micros(150);

/// A delay that stays while we send next to nothing is not ours: the route has changed.
const REBASE_AFTER: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    Background,
    /// The group's own writes wait for it, so it stands in for mirrored traffic.
    Pressing,
    /// The shard stands still until it is done.
    Frozen,
}

impl Urgency {
    fn floor(self) -> u64 {
        match self {
            Urgency::Background => BLOCK,
            Urgency::Pressing => 32 << 10,
            Urgency::Frozen => 256 << 10,
        }
    }

    /// The queueing delay to aim for.
    fn target(self, base: Duration) -> Duration {
        TARGET_MIN.max(if self == Urgency::Background { base / 5 } else { base / 2 })
    }
}

pub(super) struct Parcel {
    pub(super) group: GroupId,
    pub(super) note: Note,
    pub(super) bytes: u64,
    pub(super) urgency: Urgency,
}

/// One connection's worth of resync traffic.
pub(super) struct Path {
    /// The node's resync window bounds it.
    waiting: VecDeque<Parcel>,
    sent: VecDeque<(u64, Instant)>,
    in_flight: u64,
    window: u64,
    base: Duration,
    round: Round,
    floored_since: Option<Instant>,
    /// The space that the joiner last said it has for staging.
    pub(super) room: u64,
}

#[derive(Default)]
struct Round {
    began: Instant,
    /// The shortest round trip shows a standing queue, and not a thread that was slow to wake.
    shortest: Option<Duration>,
    /// The most urgent parcel that the window has held back, if any.
    held_back: Option<Urgency>,
}

impl Default for Path {
    fn default() -> Path {
        Path {
            waiting: VecDeque::new(),
            sent: VecDeque::new(),
            in_flight: 0,
            window: Urgency::Background.floor(),
            base: Duration::MAX,
            round: Round::default(),
            floored_since: None,
            room: u64::MAX,
        }
    }
}

impl Path {
    /// Small enough that a live write behind one chunk hardly notices.
    pub(super) fn chunk_blocks(&self, urgency: Urgency) -> u64 {
        (self.window.max(urgency.floor()) / 16).clamp(BLOCK, PART_MAX) / BLOCK
    }

    /// What can be sent in a few tens of milliseconds.
    pub(super) fn short_burst(&self) -> u64 {
        (16 * self.window).clamp(256 << 10, 4 << 20)
    }

    pub(super) fn enqueue(&mut self, parcel: Parcel) {
        self.waiting.push_back(parcel);
    }

    pub(super) fn send(&mut self, now: Instant, to: Peer, sessions: &mut Sessions) {
        let Some(urgency) = self.waiting.iter().map(|parcel| parcel.urgency).max() else { return };
        let window = self.window.max(urgency.floor());
        while let Some(parcel) = self.waiting.pop_front_if(|_| self.in_flight < window) {
            self.in_flight += parcel.bytes;
            self.sent.push_back((parcel.bytes, now));
            sessions.send(to, parcel.group, parcel.note);
        }
        if !self.waiting.is_empty() {
            self.round.held_back = self.round.held_back.max(Some(urgency));
        }
    }

    pub(super) fn handle_receipt(&mut self, now: Instant) {
        let Some((bytes, sent)) = self.sent.pop_front() else { return };
        self.in_flight -= bytes;
        let round_trip = now.since(sent).max(Duration::from_micros(1));
        let shortest = round_trip.min(self.round.shortest.unwrap_or(Duration::MAX));
        (self.base, self.round.shortest) = (self.base.min(round_trip), Some(shortest));
        if sent >= self.round.began + self.base {
            self.adjust(now, shortest);
            self.round = Round { began: now, ..Round::default() };
        }
    }

    fn adjust(&mut self, now: Instant, round_trip: Duration) {
        let urgency = self.round.held_back.unwrap_or(Urgency::Background);
        let wanted = self.base + urgency.target(self.base);
        let most = if self.round.held_back.is_some() { 1.25 } else { 1.0 };
        let scale = wanted.div_duration_f64(round_trip).clamp(0.5, most);
        let floor = Urgency::Background.floor();
        self.window = ((self.window as f64 * scale) as u64).clamp(floor, WINDOW_MAX);

        if self.window > floor || scale >= 1.0 {
            self.floored_since = None;
        } else if now.since(*self.floored_since.get_or_insert(now)) > REBASE_AFTER {
            (self.base, self.floored_since) = (round_trip, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE: Duration = Duration::from_micros(1500);

    /// Runs a path that always has more to send over a link that carries `capacity` bytes per
    /// base round trip, and returns its window.
    fn settle(path: &mut Path, now: &mut Instant, capacity: u64, base: Duration) -> u64 {
        for _ in 0..200 {
            let round_trip = base.mul_f64((path.window as f64 / capacity as f64).max(1.0));
            path.round.held_back = Some(Urgency::Background);
            path.sent.push_back((0, *now));
            *now = *now + round_trip;
            path.handle_receipt(*now);
        }
        path.window
    }

    #[test]
    fn fills_the_link_with_a_short_queue_and_gives_way() {
        let (mut path, mut now) = (Path::default(), Instant(0));
        for capacity in [1_875_000, 340_000, 1_875_000] {
            let window = settle(&mut path, &mut now, capacity, BASE);
            assert!((capacity..capacity * 5 / 4).contains(&window), "{window} of {capacity}");
        }
    }

    #[test]
    fn one_late_wake_up_is_not_taken_for_a_queue() {
        let (mut path, mut now) = (Path::default(), Instant(0));
        let window = settle(&mut path, &mut now, 1_000_000, BASE);
        for round_trip in [4 * BASE, BASE] {
            path.sent.push_back((0, now));
            now = now + round_trip;
            path.handle_receipt(now);
        }
        assert!(path.window > window * 9 / 10);
    }

    #[test]
    fn recovers_from_a_longer_route() {
        let (mut path, mut now) = (Path::default(), Instant(0));
        settle(&mut path, &mut now, 1_000_000, BASE);
        assert_eq!(settle(&mut path, &mut now, 1_000_000, 4 * BASE), Urgency::Background.floor());
        let later = (0..3).map(|_| settle(&mut path, &mut now, 1_000_000, 4 * BASE)).last();
        assert!(later >= Some(1_000_000));
    }
}
