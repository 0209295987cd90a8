//! Spares a connection its heartbeats while nobody depends on it.
//!
//! An end **attends** a connection while it needs a lease at any moment, or must notice a failure at once.
//! While either end does, both send a heartbeat in each round. An end that does not says so in its heartbeats,
//! and once both have, the connection is **quiet**. Its leases run out, and an end sends a heartbeat only to
//! **ask** for one, or to answer at once. It asks
//!
//! - when it is about to use the connection, and in each round while it does;
//! - until its messages have arrived, and those that the peer has told of;
//! - when another connection to the same lane or process is late;
//! - and otherwise every few seconds, so that a path which only stands by is known to work.
//!
//! Silence counts only while an echo is awaited. This decides when heartbeats are sent, and not what
//! they promise, so no lease is any longer for it. See `journal/quiet-connections.md`.

use std::time::Duration;

use super::heartbeats::{ECHO_LATE, HEARTBEAT_PERIOD};
use super::peer::{Connection, Dialling, PeerState};
use super::{Connections, Outgoing};
use crate::types::ids::{Lane, Peer};
use crate::types::time::{Instant, LEASE};
use crate::types::version::Version;
use crate::wire::heartbeat::Heartbeat;
use crate::wire::message::{Channel, Message};

/// For this long after an answer, its lease and its reading of the peer's clock are good for a write.
const FRESH: Duration = Duration::from_millis(300);

/// A dialler tries one of its quiet connections in each such span, as far as the next two limits allow.
const TRIAL_SPAN: Duration = Duration::from_millis(200);
const TRIAL_PERIOD_MIN: Duration = Duration::from_secs(1);
const TRIAL_PERIOD_MAX: Duration = Duration::from_secs(10);

/// An acceptor asks only once the dialler should have, so that it keeps no dead connection.
const ACCEPTORS_PERIOD: Duration = Duration::from_secs(15);

/// The most of another connection's silence that counts against this one.
const BORROWED_SILENCE_MAX: Duration = Duration::from_millis(LEASE.as_millis() as u64 / 2);

/// What one connection knows of who attends it.
#[derive(Default)]
pub(super) struct Calm {
    /// Whether the peer has ever been calm, which shows that version 20 is in force.
    is_known: bool,
    /// What the last heartbeat in each direction said.
    is_told: bool,
    is_heard: bool,
    pub(super) is_quiet: bool,
    /// When the last heartbeat went out that needs an echo.
    asked: Instant,
    /// Silence before this time does not count.
    awaited_since: Instant,
    /// When it was roused, if it had been idle and has yet to answer.
    roused: Option<Instant>,
    fresh_until: Instant,
    /// So many messages must be known to have arrived. Requests and replies see to that themselves.
    pub(super) must_deliver: u64,
    has_pleaded: bool,
}

impl Connection {
    pub(super) fn awaits_echo(&self) -> bool {
        !self.calm.is_quiet || self.echoed < self.calm.asked
    }

    /// Since when an echo has been awaited in vain, if one is.
    pub(super) fn silent_since(&self) -> Option<Instant> {
        self.awaits_echo().then(|| self.echoed.max(self.calm.awaited_since))
    }

    pub(super) fn is_silent_for(&self, now: Instant, span: Duration) -> bool {
        self.silent_since().is_some_and(|since| now.since(since) > span)
    }

    fn is_current(&self, now: Instant) -> bool {
        self.calm.roused.is_none() && (self.awaits_echo() || now < self.calm.fresh_until)
    }

    fn is_unsettled(&self) -> bool {
        self.awaits_echo()
            || self.awaits_ping
            || self.delivered < self.calm.must_deliver
            || self.received < self.announced
    }

    /// Takes in what a heartbeat says, once its echo has been. Returns whether it ends a rousing.
    pub(super) fn hear_calm(&mut self, now: Instant, heartbeat: &Heartbeat, is_calm: bool) -> bool {
        let calm = &mut self.calm;
        (calm.is_known, calm.is_heard) = (calm.is_known || is_calm, is_calm);
        calm.fresh_until = now + FRESH.saturating_sub(heartbeat.echo_held);
        calm.roused.take_if(|at| *at <= self.echoed).is_some()
    }
}

impl PeerState {
    /// Whether this end needs no heartbeats, and can say so.
    fn is_calm(&self) -> bool {
        // Local reads need a stream of the gateway's clock.
        let can_say =
            |it: &Connection| it.up && it.dated.is_none() && (it.calm.is_known || self.may_be_calm);
        self.attendants == 0
            && !self.pace.wants_padding()
            && self.connection.as_ref().is_some_and(can_say)
    }

    /// Must precede whatever makes an echo awaited.
    fn begin_to_wait(&mut self, now: Instant) {
        let Some(connection) = self.connection.as_mut().filter(|it| !it.awaits_echo()) else {
            return;
        };
        connection.calm.roused = (!connection.is_current(now)).then_some(now);
        (connection.calm.awaited_since, self.last_heard) = (now, now);
    }

    /// Returns whether the connection has just ceased to be quiet. The caller must then send a heartbeat.
    pub(super) fn review_quiet(&mut self, now: Instant) -> bool {
        let Some(Connection { calm, .. }) = &self.connection else { return false };
        let is_quiet = calm.is_told && calm.is_heard && self.is_calm();
        let wakes = calm.is_quiet && !is_quiet;
        if wakes {
            self.begin_to_wait(now);
        }
        self.connection.iter_mut().for_each(|it| it.calm.is_quiet = is_quiet);
        wakes
    }

    /// Notes a heartbeat that is about to go out. If it is a calm one, this returns whether it asks.
    pub(super) fn tell_calm(&mut self, now: Instant, asks: bool) -> Option<bool> {
        self.review_quiet(now);
        if asks {
            self.begin_to_wait(now);
        }
        let is_calm = self.is_calm();
        let connection = self.connection.as_mut()?;
        // Two heartbeats of one instant can cross, so the ends may differ on whether it is quiet.
        let is_late = !connection.calm.is_quiet && connection.is_silent_for(now, ECHO_LATE);
        let calm = &mut connection.calm;
        let asks = !std::mem::replace(&mut calm.is_told, is_calm) || is_late || asks;
        if asks || !calm.is_quiet {
            calm.asked = now;
        }
        calm.has_pleaded = !self.own_plea.is_zero();
        self.review_quiet(now);
        is_calm.then_some(asks)
    }

    fn ask(&mut self, now: Instant, peer: Peer, outgoing: &mut Vec<Outgoing>) {
        self.heartbeat_on(Channel::Heartbeat, true, now, peer, outgoing);
    }
}

impl Connections {
    /// Until version 20 is in force, a connection is quiet only if the peer shows that it is.
    pub(crate) fn set_version(&mut self, in_force: Version) {
        self.may_be_calm = in_force >= Version::TAGGED;
        self.peers.values_mut().for_each(|it| it.may_be_calm = self.may_be_calm);
    }

    /// Keeps the heartbeats going until each call with true has been matched by one with false. A connection
    /// that nobody attends is also dialled at leisure.
    pub(crate) fn attend(&mut self, now: Instant, peer: Peer, attends: bool) {
        let state = self.peers.get_or_default(peer);
        let before = state.attendants;
        state.attendants = before.strict_add_signed(if attends { 1 } else { -1 });
        if before.min(state.attendants) == 0 {
            self.outgoing.push(Outgoing::Hurry(peer, attends));
        }
        if state.review_quiet(now) {
            state.ask(now, peer, &mut self.outgoing);
        }
    }

    /// To be called before each use of a connection that may be quiet, and at each tick while a reply is
    /// awaited. Returns whether as much is known of the peer as if the connection had never been quiet.
    pub(crate) fn rouse(&mut self, now: Instant, peer: Peer) -> bool {
        let Some(state) = self.peers.get_mut(&peer) else { return false };
        let Some(connection) = &state.connection else { return false };
        let is_current = connection.is_current(now);
        let is_due = now.since(connection.calm.asked) >= HEARTBEAT_PERIOD || !is_current;
        if is_due && !connection.awaits_echo() {
            state.ask(now, peer, &mut self.outgoing);
        }
        is_current
    }

    /// Whether a connection has become current again since the last call.
    pub(crate) fn take_new_answer(&mut self) -> bool {
        std::mem::take(&mut self.has_new_answer)
    }

    /// Whether the peer is late in answering after an idle time, during which it may have failed.
    pub(crate) fn fails_to_wake(&self, peer: Peer) -> bool {
        let roused = self.connection(peer).and_then(|it| it.calm.roused);
        roused.is_some_and(|at| self.last_tick.since(at) > ECHO_LATE)
    }

    /// Whether the connection is up, and would not stay so if its path were cut.
    pub(crate) fn is_heard(&self, peer: Peer) -> bool {
        self.connection(peer).is_some_and(|it| it.up && !it.calm.is_quiet)
    }

    /// How long the peer has been silent, if that is too long or it is not connected.
    pub(crate) fn missed_for(&self, peer: Peer) -> Option<Duration> {
        match self.connection(peer).filter(|it| it.up) {
            Some(it) => Some(self.last_tick.since(it.silent_since()?)).filter(|it| *it > ECHO_LATE),
            None => Some(self.last_tick.since(self.silent_since(peer))),
        }
    }

    /// The peers whose echoes were first found to be late at the last tick, each with how late.
    pub(crate) fn newly_late(&self) -> &[(Peer, Duration)] {
        &self.newly_late
    }

    /// Has `witness` doubt the lanes that are newly late, in case its own connections to them are quiet. This
    /// lane may be the one that is cut off, so it doubts the witness too.
    pub(crate) fn tell_of_late_lanes(&mut self, now: Instant, witness: Peer) {
        for (peer, silence) in self.newly_late.clone() {
            let Peer::Node(node) = peer else { continue };
            self.doubt(now, witness, silence);
            if self.may_be_calm && node.lane() != Lane(0) && self.is_up(witness) {
                self.outgoing.push(Outgoing::Send(witness, Message::Late(node, silence)));
            }
        }
    }

    /// Another connection to `peer` has met with this `silence`. Unless ours answers, it closes as soon as if it
    /// had not been quiet. A first lane stands for its whole process.
    pub(crate) fn doubt(&mut self, now: Instant, peer: Peer, silence: Duration) {
        let last = if peer == peer.process() { peer.with_lane(Lane(u8::MAX)) } else { peer };
        for (peer, state) in self.peers.range_mut(peer..=last) {
            if state.connection.as_ref().is_some_and(|it| !it.awaits_echo()) {
                state.ask(now, *peer, &mut self.outgoing);
                let connection = state.connection.as_mut().expect("it has just asked");
                connection.calm.awaited_since = now.before(silence.min(BORROWED_SILENCE_MAX));
                state.last_heard = connection.echoed.max(connection.calm.awaited_since);
            }
        }
    }

    /// Sends each connection's part of a round.
    pub(super) fn beat_or_ask(&mut self, now: Instant) {
        let is_quiet = |it: &&PeerState| it.connection.as_ref().is_some_and(|it| it.calm.is_quiet);
        let quiet = self.peers.values().filter(is_quiet).count() as u32;
        let period = (TRIAL_SPAN * quiet).clamp(TRIAL_PERIOD_MIN, TRIAL_PERIOD_MAX);
        // Connections that were opened together would otherwise be tried together.
        let mut trials = 1 + (HEARTBEAT_PERIOD * quiet).div_duration_f32(period) as u32;
        for (peer, state) in self.peers.iter_mut() {
            state.review_quiet(now);
            let Some(connection) = &mut state.connection else { continue };
            let is_light = connection.note_round();
            if !connection.calm.is_quiet {
                state.round_heartbeat(is_light, now, *peer, &mut self.outgoing);
                continue;
            }
            let period = match (state.dialling, peer) {
                (Dialling::No, _) => ACCEPTORS_PERIOD,
                // The first lane attends the same path.
                (_, Peer::Witness(_)) => TRIAL_PERIOD_MAX,
                _ => period,
            };
            let (_, heard) = connection.peer_clock.unwrap_or_default();
            let has_trial = now.since(heard) >= period && trials > 0;
            let has_news = !state.own_plea.is_zero() && !connection.calm.has_pleaded;
            if connection.is_unsettled() || has_news {
                state.ask(now, *peer, &mut self.outgoing);
            } else if has_trial {
                trials -= 1;
                state.ask(now, *peer, &mut self.outgoing);
            }
        }
    }
}

#[cfg(test)]
mod tests;
