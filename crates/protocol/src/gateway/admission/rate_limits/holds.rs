//! When a limit has held a volume back, and how far that puts off the deadlines of its requests.

use std::collections::VecDeque;
use std::time::Duration;

use crate::types::time::Instant;

/// A request that has been held back still counts as this old, so the host of a write is checked
/// as after any other wait.
const AGE_KEPT: Duration = Duration::from_secs(1);

/// Holds beyond this count twice. A limit can keep a request for minutes, and the gaps between its holds,
/// failovers among them, must not add up to an error.
const COUNTED_ONCE: Duration = Duration::from_secs(1);

/// The most that one admission prolongs a hold by.
const STEP_MAX: Duration = Duration::from_secs(1);

/// Holds that begin within this time share a span. Beyond so many spans, the oldest are joined.
const GRAIN: Duration = Duration::from_millis(500);
const SPANS_MAX: usize = 32;

/// Whether a request is as old as one of a queue that has been held back.
pub(super) fn is_late(now: Instant, since: Instant) -> bool {
    now.since(since) >= AGE_KEPT
}

#[derive(Clone, Copy)]
struct Span {
    start: Instant,
    end: Instant,
    held: Duration,
}

/// Only the last span can end in the future.
#[derive(Default)]
pub(super) struct Holds(VecDeque<Span>);

impl Holds {
    pub(super) fn end(&self) -> Instant {
        self.0.back().map_or(Instant(0), |last| last.end)
    }

    pub(super) fn add(&mut self, start: Instant, end: Instant) {
        match self.0.back_mut() {
            Some(last) if start <= last.end.max(last.start + GRAIN) => {
                last.held += end.since(start.max(last.end));
                last.end = end.max(last.end);
            }
            _ => self.0.push_back(Span { start, end, held: end.since(start) }),
        }
        if self.0.len() > SPANS_MAX
            && let Some(Span { start, held, .. }) = self.0.pop_front()
        {
            self.0[0] = Span { start, held: held + self.0[0].held, ..self.0[0] };
        }
    }

    /// Counts the time since the last hold as held.
    /// Of a longer gap only the end counts, so the requests that an outage stops still fail.
    pub(super) fn prolong(&mut self, now: Instant) {
        if self.end() < now {
            self.add(self.end().max(now.before(STEP_MAX)), now);
        }
    }

    pub(super) fn cut_short(&mut self, now: Instant) {
        if let Some(last) = self.0.back_mut() {
            last.held = last.held.saturating_sub(last.end.since(now));
            last.end = now.min(last.end);
        }
    }

    /// The time from which the deadline of a request runs that has waited `since`.
    pub(super) fn excuse(&self, now: Instant, since: Instant) -> Instant {
        let spans = self.0.iter().rev().take_while(|it| it.end > since);
        let held: Duration = spans.map(|it| it.held.min(it.end.since(since))).sum();
        let held = held.saturating_sub(self.end().since(now));
        let latest = now.min(self.end()).before(AGE_KEPT).max(since);
        latest.min(since + held + held.saturating_sub(COUNTED_ONCE))
    }
}
