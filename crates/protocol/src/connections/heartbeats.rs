//! Sending and receiving heartbeats.
//!
//! Heartbeats and other messages travel on separate streams, called channels. Two lost packets in a
//! row make TCP stall a stream for most of a lease. So while echoes are late, each heartbeat is
//! also sent on the data channel.
//!
//! A heartbeat between rounds carries a lease check or its echo, and there may be one in every turn. On
//! a busy connection it takes only the data channel, where it shares a packet and a system call. If
//! that channel is stuck, the next round repeats the check.
//!
//! A process sends heartbeats to all its peers in one round. It starts a round early if it receives
//! a heartbeat of another's round when its own is nearly due. Processes thus synchronise their rounds, and an
//! idle one wakes for a few batches of heartbeats instead of for each. That moves the phase, and hardly the
//! rate: see [`Rounds`].

use std::ops::Bound::{Excluded, Included};
use std::time::Duration;

use super::path_test::{own_verdict, padding};
use super::peer::{Connection, PeerState};
use super::starvation::PATIENCE_MAX;
use super::{Connections, Outgoing};
use crate::types::ids::Peer;
use crate::types::time::{Instant, LEASE, with_drift};
use crate::wire::heartbeat::Heartbeat;
use crate::wire::message::{Channel, Message};

pub(super) const HEARTBEAT_PERIOD: Duration = Duration::from_millis(100);

/// How early a round may start. With less than half a period, two sets of processes could stay out
/// of phase.
const ROUND_EARLY_MAX: Duration = Duration::from_millis(50);

/// The rounds may gain one part in so many of the time that passes.
const GAIN_ONE_IN: u32 = 50;

/// A connection is busy if it has sent so many messages between the last two rounds. It then has
/// something to send in most turns.
pub(super) const BUSY_MESSAGES: u64 = 500;

/// An echo older than this is late. Without loss, one returns within two periods and a round trip.
pub(super) const ECHO_LATE: Duration = Duration::from_millis(250);

/// When the rounds of heartbeats are due.
pub(super) struct Rounds {
    pub(super) next: Instant,
    /// By this time all that the early rounds have gained will have been earned.
    earned_at: Instant,
}

impl Rounds {
    pub(super) fn new(now: Instant) -> Rounds {
        Rounds { next: now, earned_at: now }
    }

    /// Whether the next round may begin now. Without a limit, early rounds would set one another off.
    fn take_early_start(&mut self, now: Instant) -> bool {
        let earned_at = self.earned_at.max(now) + self.next.since(now) * GAIN_ONE_IN;
        let is_allowed = earned_at <= now + ROUND_EARLY_MAX * GAIN_ONE_IN;
        if is_allowed {
            self.earned_at = earned_at;
        }
        is_allowed
    }
}

impl Connections {
    /// `calm` is given for a calm heartbeat, and says whether that asks.
    pub(super) fn handle_heartbeat(
        &mut self,
        now: Instant,
        peer: Peer,
        heartbeat: Heartbeat,
        channel: Channel,
        calm: Option<bool>,
    ) {
        let Some(state) = self.peers.get_mut(&peer) else { return };
        let Some(connection) = &mut state.connection else { return };
        connection.inbound_queue.note(now, heartbeat.clock, now);
        // A newer heartbeat has already arrived on the other channel.
        if connection.peer_clock.is_some_and(|(latest, _)| heartbeat.clock < latest) {
            return;
        }
        let is_new_check = heartbeat.check > connection.checks.received;
        let is_urgent = connection.peer_clock.is_none() || is_new_check || calm == Some(true);
        let is_of_round = channel == Channel::Heartbeat
            && !is_urgent
            && !connection.calm.is_quiet
            && heartbeat.check_echo <= connection.checks.passed;
        if is_new_check {
            state.runs.note_check(now);
        }
        // Only a new echo counts as hearing the peer, because its heartbeats still arrive when the
        // link is cut in the other direction alone.
        if heartbeat.echo > Some(connection.echoed) || (heartbeat.echo.is_some() && !connection.up)
        {
            state.last_heard = now;
        }
        connection.handle_heartbeat(now, heartbeat);
        self.has_new_answer |= connection.hear_calm(now, &heartbeat, calm.is_some());
        let checks = &mut connection.checks;
        let newly_passed = (Excluded(checks.woken), Included(checks.passed));
        self.woken.extend(self.awaiting_echo.extract_if(newly_passed, |_, _| true).map(|it| it.1));
        checks.woken = checks.passed;
        let is_urgent = connection.take_turn_to_check() || is_urgent;
        state.pace.note_announced(now, heartbeat.sent);
        if heartbeat.follows_pause || state.follows_pause {
            state.pace.excuse_close();
        }
        state.peer_verdict = heartbeat.verdict;
        state.peer_plea = heartbeat.plea.min(PATIENCE_MAX);
        let is_urgent = state.review_quiet(now) || is_urgent;
        if is_of_round && !is_urgent && self.rounds.take_early_start(now) {
            self.heartbeat_round(now);
        } else if is_urgent {
            state.extra_heartbeat(false, now, peer, &mut self.outgoing);
        }
        if heartbeat.echo.is_some() {
            self.mark_up(peer);
        }
    }

    pub(super) fn heartbeat_round(&mut self, now: Instant) {
        self.rounds.next = now + HEARTBEAT_PERIOD;
        self.begin_dated_check();
        self.beat_or_ask(now);
    }

    /// A lower bound on the peer's clock: its latest reading.
    pub(crate) fn peer_clock(&self, peer: Peer) -> Instant {
        let reading = self.connection(peer).and_then(|connection| connection.peer_clock);
        reading.map(|(clock, _)| clock).unwrap_or_default()
    }

    /// An estimate of the peer's clock. It is behind by the one-way delay of a heartbeat.
    pub(crate) fn estimate_peer_clock(&self, now: Instant, peer: Peer) -> Option<Instant> {
        let (clock, arrived) = self.connection(peer)?.peer_clock?;
        Some(clock + now.since(arrived))
    }

    /// The same for the connected node with the lowest number.
    pub(crate) fn estimate_first_clock(&self, now: Instant) -> Option<Instant> {
        let clocks = self.peers.keys().filter_map(|peer| match peer {
            Peer::Node(node) => Some((node.number(), self.estimate_peer_clock(now, *peer)?)),
            _ => None,
        });
        clocks.min_by_key(|(number, _)| *number).map(|(_, clock)| clock)
    }
}

impl Connection {
    pub(super) fn note_round(&mut self) {
        let since = self.sent - std::mem::replace(&mut self.sent_by_round, self.sent);
        self.is_busy = since >= BUSY_MESSAGES;
    }
}

impl PeerState {
    /// Sends a heartbeat between two rounds.
    pub(super) fn extra_heartbeat(
        &mut self,
        asks: bool,
        now: Instant,
        peer: Peer,
        outgoing: &mut Vec<Outgoing>,
    ) {
        let is_busy = self.connection.as_ref().is_some_and(|it| it.is_busy);
        self.heartbeat_on(
            if is_busy { Channel::Data } else { Channel::Heartbeat },
            asks,
            now,
            peer,
            outgoing,
        );
    }

    pub(super) fn heartbeat_on(
        &mut self,
        channel: Channel,
        asks: bool,
        now: Instant,
        peer: Peer,
        outgoing: &mut Vec<Outgoing>,
    ) {
        let calm = self.tell_calm(now, asks);
        let Some(connection) = &mut self.connection else { return };
        if std::mem::take(&mut connection.owes_padding) && self.pace.joins_nodes() {
            connection.sent += 1;
            outgoing.push(Outgoing::Send(peer, Message::Padding(padding(now))));
        }
        if let Some((_, arrived)) = connection.peer_clock {
            self.granted_until = self.granted_until.max(arrived + with_drift(LEASE));
        }
        let echo = connection.peer_clock.map(|(clock, _)| clock);
        let echo_held = connection.peer_clock.map_or(Duration::ZERO, |(_, at)| now.since(at));
        connection.checks.sent = connection.checks.wanted;
        let heartbeat = Heartbeat {
            clock: now,
            echo,
            echo_held,
            sent: connection.sent,
            received: connection.received,
            barrier: connection.barrier,
            check: connection.checks.sent,
            check_echo: connection.checks.received,
            plea: self.own_plea,
            follows_pause: self.follows_pause,
            verdict: own_verdict(&self.pace, now),
            wants_padding: self.pace.wants_padding() && connection.received >= connection.announced,
        };
        let is_late = connection.is_silent_for(now, ECHO_LATE);
        let channels = [Channel::Heartbeat, Channel::Data].into_iter();
        for channel in channels.filter(|it| *it == channel || is_late) {
            let message = match (calm, channel) {
                (Some(asks), _) => Message::CalmHeartbeat { heartbeat, asks, channel },
                (None, Channel::Heartbeat) => Message::Heartbeat(heartbeat),
                (None, Channel::Data) => Message::RedundantHeartbeat(heartbeat),
            };
            outgoing.push(Outgoing::Send(peer, message));
        }
    }
}
