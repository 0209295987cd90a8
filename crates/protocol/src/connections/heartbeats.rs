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
//! A process sends heartbeats to all its peers in one round, and its lanes have their rounds together. On a
//! connection that is well and carries little, a round's heartbeat is **routine**: it may lie unread until just
//! before the receiver's own round, which is when it would be echoed anyway. Once an echo is late it is looked for at
//! every tick, so a silence is noticed no later. See `journal/fewer-wake-ups.md`.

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

/// A tick may come so long after its driver has asked which heartbeats are due.
const TICK_LAG: Duration = Duration::from_millis(2);

/// A round's heartbeat is routine only if no more messages than this have crossed since the last round.
const LIGHT_MESSAGES: u64 = 32;

/// A connection is busy if it has sent so many messages between the last two rounds. It then has
/// something to send in most turns.
pub(super) const BUSY_MESSAGES: u64 = 500;

/// An echo older than this is late. Without loss, one returns within two periods and a round trip.
pub(super) const ECHO_LATE: Duration = Duration::from_millis(250);

impl Connections {
    /// `calm` is given for a calm heartbeat, and says whether that asks.
    pub(super) fn handle_heartbeat(
        &mut self,
        now: Instant,
        peer: Peer,
        heartbeat: Heartbeat,
        calm: Option<bool>,
    ) {
        let Some(state) = self.peers.get_mut(&peer) else { return };
        let Some(connection) = &mut state.connection else { return };
        let arrived = now.before(Duration::from_micros(heartbeat.waited_micros.into()));
        connection.inbound_queue.note(now, heartbeat.clock, arrived);
        // A newer heartbeat has already arrived on the other channel.
        if connection.peer_clock.is_some_and(|(latest, _)| heartbeat.clock < latest) {
            return;
        }
        let is_new_check = heartbeat.check > connection.checks.received;
        let is_urgent = connection.peer_clock.is_none() || is_new_check || calm == Some(true);
        if is_new_check {
            state.runs.note_check(now);
        }
        // Only a new echo counts as hearing the peer, because its heartbeats still arrive when the
        // link is cut in the other direction alone.
        if heartbeat.echo > Some(connection.echoed) || (heartbeat.echo.is_some() && !connection.up)
        {
            state.last_heard = state.last_heard.max(arrived);
        }
        connection.handle_heartbeat(now, arrived, heartbeat);
        self.has_new_answer |= connection.hear_calm(arrived, &heartbeat, calm.is_some());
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
        if state.review_quiet(now) || is_urgent {
            state.extra_heartbeat(false, now, peer, &mut self.outgoing);
        }
        if heartbeat.echo.is_some() {
            self.mark_up(peer);
        }
    }

    pub(super) fn heartbeat_round(&mut self, now: Instant) {
        let periods = now.since(self.next_round).as_micros() / HEARTBEAT_PERIOD.as_micros();
        self.next_round.0 += ((periods + 1) * HEARTBEAT_PERIOD.as_micros()) as u64;
        self.begin_dated_check();
        self.beat_or_ask(now);
    }

    /// Those that have the same clock and `seed` have their rounds together.
    pub(crate) fn choose_phase(&mut self, seed: u64) {
        let period = HEARTBEAT_PERIOD.as_micros() as u64;
        self.next_round.0 = self.next_round.0 / period * period + seed % period;
    }

    /// See [`Machine::due_heartbeats`](crate::Machine::due_heartbeats).
    pub(crate) fn due_heartbeats(&self, now: Instant, peers: &mut Vec<Peer>) {
        let tick = now + TICK_LAG;
        let is_due = |it: &Connection| {
            it.awaits_echo() && tick >= self.next_round || it.is_silent_for(tick, ECHO_LATE)
        };
        let due = self.peers.iter().filter(|(_, it)| it.connection.as_ref().is_some_and(is_due));
        peers.extend(due.map(|(peer, _)| *peer));
    }

    /// A lower bound on the peer's clock: its latest reading.
    pub(crate) fn peer_clock(&self, peer: Peer) -> Instant {
        let reading = self.connection(peer).and_then(|connection| connection.peer_clock);
        reading.map(|(clock, _)| clock).unwrap_or_default()
    }

    /// An estimate of the peer's clock. It is behind by the one-way delay of a heartbeat.
    pub(crate) fn estimate_peer_clock(&self, now: Instant, peer: Peer) -> Option<Instant> {
        let connection = self.connection(peer)?;
        Some(connection.peer_clock?.0 + now.since(connection.clock_arrived))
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
    /// Returns whether it has carried little since the last round.
    pub(super) fn note_round(&mut self) -> bool {
        let (sent, received) = std::mem::replace(&mut self.by_round, (self.sent, self.received));
        self.is_busy = self.sent - sent >= BUSY_MESSAGES;
        (self.sent - sent) + (self.received - received) <= LIGHT_MESSAGES
    }
}

impl PeerState {
    pub(super) fn round_heartbeat(
        &mut self,
        is_light: bool,
        now: Instant,
        peer: Peer,
        outgoing: &mut Vec<Outgoing>,
    ) {
        let is_well = |it: &Connection| {
            it.up
                && it.checks.wanted <= it.checks.passed
                && it.announced <= it.received
                && !it.is_silent_for(now, ECHO_LATE)
        };
        let is_routine = is_light
            && self.connection.as_ref().is_some_and(is_well)
            && self.own_plea.is_zero()
            && !self.pace.wants_padding();
        self.heartbeat_on(Channel::Heartbeat, false, now, peer, outgoing);
        if let Some(Outgoing::Send(
            _,
            Message::Heartbeat(heartbeat) | Message::CalmHeartbeat { heartbeat, asks: false, .. },
        )) = outgoing.last_mut()
        {
            heartbeat.may_wait = is_routine;
        }
    }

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
        if let Some((_, read)) = connection.peer_clock {
            self.granted_until = self.granted_until.max(read + with_drift(LEASE));
        }
        let echo = connection.peer_clock.map(|(clock, _)| clock);
        let echo_held = echo.map_or(Duration::ZERO, |_| now.since(connection.clock_arrived));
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
            may_wait: false,
            waited_micros: 0,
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
