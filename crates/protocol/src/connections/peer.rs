//! The state of one peer, and of the present connection to it.

use std::collections::VecDeque;
use std::time::Duration;

use super::backlog::Backlog;
use super::calm::Calm;
use super::heartbeats::ECHO_LATE;
use super::local_reads::{CheckedRuns, DatedChecks};
use super::queueing::OneWayQueue;
use crate::pace::PathPace;
use crate::types::time::{Instant, LEASE};
use crate::wire::heartbeat::{Heartbeat, LeaseCheck, PathVerdict};

/// A connection is closed if messages are outstanding on its data channel and none arrives for this
/// long.
const DATA_CHANNEL_TIMEOUT: Duration = Duration::from_secs(3);

/// The most lease checks that may be unanswered on a connection. It bounds their cost, and a read that
/// finds no room waits for an echo.
pub(super) const UNANSWERED_CHECKS_MAX: usize = 16;

/// A longer path may have as many for each such span of its round trip, up to a limit.
const CHECKS_SPAN: Duration = Duration::from_millis(2);
const CHECKS_SPANS_MAX: usize = 8;

/// The state of one connection to a peer.
#[derive(Default)]
pub(super) struct Connection {
    pub(super) up: bool,
    pub(super) calm: Calm,
    /// The peer's latest reading of its clock, and when we read it. It may have arrived earlier.
    pub(super) peer_clock: Option<(Instant, Instant)>,
    pub(super) clock_arrived: Instant,
    /// The latest reading of our clock that the peer has echoed. It starts as the time at which the
    /// connection opened.
    pub(super) echoed: Instant,
    pub(super) lease_until: Instant,
    /// A number of messages, and a lease and a check that become valid once they have arrived.
    pub(super) lease_deferred: Option<(u64, Instant, LeaseCheck)>,
    pub(super) checks: Checks,
    /// Set once a gateway has asked for a local read.
    pub(super) dated: Option<DatedChecks>,
    pub(super) round_trip: Option<Duration>,
    pub(super) sent: u64,
    /// What `sent` and `received` were at the last round of heartbeats, and whether the first had grown fast.
    pub(super) by_round: (u64, u64),
    pub(super) is_busy: bool,
    pub(super) barrier: u64,
    pub(super) received: u64,
    /// The bytes of the next message that have arrived, if it is long.
    pub(super) partly_received: u64,
    /// Since when messages have been outstanding on the data channel without any arriving.
    pub(super) data_stalled_since: Option<Instant>,
    /// How many messages the peer had sent by its last heartbeat.
    pub(super) announced: u64,
    pub(super) backlog: Backlog,
    /// How many of our messages the peer had received by its last heartbeat.
    pub(super) delivered: u64,
    /// A time, and what `sent` was then.
    pub(super) sent_by: (Instant, u64),
    pub(super) inbound_queue: OneWayQueue,
    pub(super) outbound_queue: OneWayQueue,
    /// When a heartbeat was last sent only to date the messages after it.
    pub(super) last_dated: Instant,
    pub(super) owes_padding: bool,
    pub(super) awaits_ping: bool,
    pub(super) ping_answered: Option<Instant>,
    pub(super) next_survey: Instant,
}

/// The latest lease check on one connection that has got so far.
#[derive(Default)]
pub(super) struct Checks {
    pub(super) wanted: LeaseCheck,
    pub(super) sent: LeaseCheck,
    /// Those that got a heartbeat of their own and have no echo yet, the oldest first.
    unanswered: VecDeque<LeaseCheck>,
    /// Its echo counted as a lease.
    pub(super) passed: LeaseCheck,
    /// The group that waited for it has been woken.
    pub(super) woken: LeaseCheck,
    /// The peer's own.
    pub(super) received: LeaseCheck,
}

impl Connection {
    /// Whether the caller must send a heartbeat now, for a check that is wanted and has room.
    pub(super) fn take_turn_to_check(&mut self) -> bool {
        let spans = self.round_trip.unwrap_or_default().div_duration_f64(CHECKS_SPAN) as usize;
        let (checks, most) =
            (&mut self.checks, UNANSWERED_CHECKS_MAX * (1 + spans).min(CHECKS_SPANS_MAX));
        let is_due = checks.sent < checks.wanted && checks.unanswered.len() < most;
        checks.unanswered.extend(is_due.then_some(checks.wanted));
        is_due
    }

    pub(super) fn handle_heartbeat(
        &mut self,
        now: Instant,
        arrived: Instant,
        heartbeat: Heartbeat,
    ) {
        (self.peer_clock, self.clock_arrived) = (Some((heartbeat.clock, now)), arrived);
        self.checks.received = self.checks.received.max(heartbeat.check);
        let check = heartbeat.check_echo.min(self.checks.sent);
        self.checks.unanswered.retain(|it| *it > check);
        (self.announced, self.owes_padding) = (heartbeat.sent, heartbeat.wants_padding);
        self.delivered = heartbeat.received;
        if heartbeat.sent > self.received {
            self.data_stalled_since.get_or_insert(now);
            self.backlog.note_announced(now, heartbeat.sent);
        }
        let Some(echo) = heartbeat.echo.filter(|echo| *echo <= now) else { return };
        if echo > self.echoed {
            let held = heartbeat.echo_held.as_micros() as u64;
            self.outbound_queue.note(now, echo, Instant(heartbeat.clock.0.wrapping_sub(held)));
        }
        self.echoed = self.echoed.max(echo);
        // Over a longer time, the clocks' drift would show.
        if heartbeat.echo_held <= ECHO_LATE || self.round_trip.is_none() {
            self.round_trip = Some(arrived.since(echo).saturating_sub(heartbeat.echo_held));
        }
        if heartbeat.barrier <= self.received {
            self.lease_until = self.lease_until.max(echo + LEASE);
            self.checks.passed = self.checks.passed.max(check);
        } else {
            self.lease_deferred.get_or_insert((heartbeat.barrier, echo + LEASE, check));
        }
    }

    pub(super) fn count_message(&mut self) {
        self.received += 1;
        self.data_stalled_since = None;
        self.backlog.note_received(self.received);
        if let Some((_, until, check)) = self.lease_deferred.take_if(|it| it.0 <= self.received) {
            self.checks.passed = self.checks.passed.max(check);
            self.lease_until = self.lease_until.max(until);
        }
    }

    pub(super) fn has_answered_ping(&self, now: Instant, within: Duration) -> bool {
        self.ping_answered.is_some_and(|at| now.since(at) < within)
    }

    pub(super) fn has_failed(&self, now: Instant, patience: Duration) -> bool {
        self.is_silent_for(now, LEASE + patience) || self.has_stalled(now)
    }

    pub(super) fn has_stalled(&self, now: Instant) -> bool {
        self.data_stalled_since.is_some_and(|since| now.since(since) > DATA_CHANNEL_TIMEOUT)
    }
}

/// What is remembered of a peer from one connection to the next.
#[derive(Default)]
pub(super) struct PeerState {
    pub(super) connection: Option<Connection>,
    pub(super) dialling: Dialling,
    /// How many users [attend](super::calm) the connection.
    pub(super) attendants: u32,
    pub(super) may_be_calm: bool,
    /// When a round trip to the peer last completed, or none was last awaited.
    pub(super) last_heard: Instant,
    /// Whether the last connection went silent before it closed. That of a process that dies closes
    /// at once.
    pub(super) went_silent: bool,
    pub(super) lost_at: Option<Instant>,
    /// Whether the last connection ended with a pause of this process.
    pub(super) follows_pause: bool,
    pub(super) granted_until: Instant,
    pub(super) runs: CheckedRuns,
    pub(super) pace: PathPace,
    /// What the peer's last heartbeat said of the path towards it.
    pub(super) peer_verdict: PathVerdict,
    pub(super) verdict: PathVerdict,
    /// The patience that each end asks of the other.
    pub(super) own_plea: Duration,
    pub(super) peer_plea: Duration,
}

/// Whether this process keeps dialling a peer.
#[derive(Clone, Copy, Default)]
pub(super) enum Dialling {
    #[default]
    No,
    /// The connection has this many users, at least one.
    For(u32),
    /// The last user has released the connection, which lingers until this time.
    Until(Instant),
}
