//! Which writes a leader lets into the log, for all its shards together.
//!
//! The link and the disks are first-in, first-out, so a write waits behind all that was admitted
//! before it. Bulk writes therefore wait here for a [`Window`] that keeps those queues short, and
//! small writes overtake them. Small writes take no part of the window, unless they have built a
//! standing queue themselves. During such an overload they share the window like bulk, which slows
//! the groups that flood and no others.

use std::time::Duration;

use super::ProbeRtt;
use super::tuning::{INTERVAL, LEADER_WINDOW, OVERLOAD_DELAY};
use super::window::Window;
use crate::types::class::Class;
use crate::types::ids::GroupId;
use crate::types::time::Instant;
use crate::util::ready_queue::ReadyQueue;

/// The admission of the writes that take one kind of path: over the link, or within the site.
pub(crate) struct Admission {
    window: Window,
    /// The groups that wait for a turn, indexed by [`Class`].
    turns: [ReadyQueue<GroupId>; 2],
    /// When a commit last freed a part of the window.
    last_release: Instant,
    best_latency: Duration,
    /// Since when every small write has been late.
    late_since: Option<Instant>,
    overloaded_until: Instant,
}

/// An admitted write's part of the window.
pub(crate) struct Ticket {
    class: Class,
    bytes: u64,
    admitted: Instant,
    was_loaded: bool,
}

impl Default for Admission {
    fn default() -> Admission {
        let (turns, last_release, late_since, overloaded_until) = Default::default();
        let (window, best_latency) = (Window::new(&LEADER_WINDOW), Duration::MAX);
        Admission { window, turns, last_release, best_latency, late_since, overloaded_until }
    }
}

impl Admission {
    /// Begins the window's probe, if one is scheduled for now.
    pub(crate) fn follow(&mut self, now: Instant, schedule: ProbeRtt) {
        if schedule.leaders_probe(now) {
            self.window.probe(now);
        }
    }

    /// Asks for a turn for a group that has writes to admit.
    pub(crate) fn enqueue(&mut self, group: GroupId, class: Class) {
        self.turns[class].push(group);
    }

    /// Dequeues the next group whose turn it is. Small writes go first.
    pub(crate) fn next_turn(&mut self, now: Instant) -> Option<(GroupId, Class)> {
        Class::BOTH.into_iter().find_map(|class| {
            let group = self.has_room(now, class, 0).then(|| self.turns[class].pop());
            Some((group??, class))
        })
    }

    /// Whether a group with `held` bytes of this class in flight may admit another write. If not,
    /// and `held` is not zero, it asks for its next turn when one of those commits.
    pub(crate) fn has_room(&mut self, now: Instant, class: Class, held: u64) -> bool {
        match class {
            Class::Small if held == 0 || now >= self.overloaded_until => true,
            Class::Small if !self.window.has_room(held) => {
                self.overloaded_until = now + INTERVAL;
                false
            }
            // The window may be full of the writes of shards that have stalled.
            Class::Bulk if held == 0 && now.since(self.last_release) > INTERVAL => true,
            Class::Small | Class::Bulk => self.window.has_room(held),
        }
    }

    /// Admits a write of `cost` bytes. `held` is its group's bytes in flight, including these.
    pub(crate) fn admit(&mut self, now: Instant, class: Class, cost: u64, held: u64) -> Ticket {
        let is_counted = class == Class::Bulk || now < self.overloaded_until;
        let bytes = if is_counted { cost } else { 0 };
        self.window.take(bytes);
        Ticket { class, bytes, admitted: now, was_loaded: self.window.is_loaded(held) }
    }

    pub(crate) fn cancel(&mut self, ticket: Ticket) {
        self.window.cancel(ticket.bytes);
    }

    pub(crate) fn commit(&mut self, now: Instant, ticket: Ticket) {
        let latency = now.since(ticket.admitted);
        if ticket.bytes > 0 {
            self.last_release = now;
            match ticket.was_loaded {
                true => self.window.complete(now, ticket.bytes, latency),
                false => self.window.complete_unloaded(now, ticket.bytes, latency),
            }
        }
        self.best_latency = self.best_latency.min(latency);
        if latency < self.best_latency + OVERLOAD_DELAY {
            self.late_since = None;
        } else if ticket.class == Class::Small
            // The writes that one stall held up were all admitted before the first of them ended.
            && ticket.admitted.since(*self.late_since.get_or_insert(now)) > INTERVAL
        {
            self.overloaded_until = now + INTERVAL;
        }
    }
}
