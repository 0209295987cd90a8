//! A process's connections to its peers: which are up, and what is sent and received on them.
//!
//! - `backlog` says how far behind the heartbeats a peer's messages are.
//! - `calm` stops the heartbeats that nobody depends on.
//! - `dialling` keeps a connection open while it has users.
//! - `heartbeats` detects failures.
//! - `inbound_queue` says how long a peer's messages have queued on their way.
//! - `leases` says what a process may rely on.
//! - `local_reads` says the same by a gateway's clock.
//! - `path_test` finds paths that carry heartbeats but no data.
//! - `peer` is the state that all these keep of one peer.
//! - `rest` spares an idle process its ticks.
//! - `starvation` gives peers longer while this process is short of CPU time.

mod backlog;
mod calm;
mod dialling;
mod heartbeats;
mod leases;
mod local_reads;
mod path_test;
mod peer;
pub(crate) mod queueing;
mod rest;
mod starvation;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use self::dialling::LINGER;
use self::heartbeats::ECHO_LATE;
use self::path_test::{PADDING_LEN, PING_VALID, bytes_of, own_verdict};
use self::peer::{Connection, PeerState};
use self::rest::Rest;
use self::starvation::Starvation;
use crate::machine::Rejection;
use crate::types::ids::{GroupId, Peer};
use crate::types::time::Instant;
use crate::types::validate::{Invalid, Validate};
use crate::util::sorted_map::SortedMap;
use crate::wire::heartbeat::LeaseCheck;
use crate::wire::message::{Channel, GroupMessage, Message};
use crate::{Effect, Event};

/// A gap this long between ticks means that this process was paused, so it cannot blame its peers
/// for the silence.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(400);

/// An event that is left for a machine to handle once `Connections` has handled the heartbeats.
pub(crate) enum Heard<Input> {
    Group(Peer, GroupId, GroupMessage),
    Tick,
    Local(Input),
}

/// A change in the state of a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Change {
    /// The connection has carried traffic both ways.
    Up(Peer),
    Down(Peer),
}

enum Outgoing {
    Dial(Peer),
    StopDialling(Peer),
    Hurry(Peer, bool),
    Close(Peer),
    Send(Peer, Message),
}

/// A process's connections to all its peers.
pub(crate) struct Connections {
    peers: SortedMap<Peer, PeerState>,
    started: Instant,
    last_tick: Instant,
    next_round: Instant,
    rest: Rest,
    last_check: LeaseCheck,
    /// The groups that wait for a check. An echo wakes only those whose check it answers.
    awaiting_echo: BTreeMap<LeaseCheck, GroupId>,
    woken: VecDeque<GroupId>,
    /// When this process last started, resumed from a pause, withdrew or came back.
    awake_since: Instant,
    /// Whether it had hardly run between its last two pauses.
    barely_ran: bool,
    starvation: Starvation,
    withdrawn: bool,
    changes: Vec<Change>,
    /// The latest rejection for each peer, until the driver takes it.
    rejections: BTreeMap<Peer, Rejection>,
    /// The peers whose [`PathVerdict`] changed at the last tick.
    new_verdicts: Vec<Peer>,
    /// Whether a path has passed a ping, and had not passed one lately.
    has_new_pass: bool,
    has_new_answer: bool,
    newly_late: Vec<(Peer, Duration)>,
    may_be_calm: bool,
    outgoing: Vec<Outgoing>,
}

impl Connections {
    pub(crate) fn new(now: Instant) -> Connections {
        Connections {
            peers: SortedMap::default(),
            started: now,
            last_tick: now,
            next_round: now,
            rest: Rest::default(),
            last_check: LeaseCheck(0),
            awaiting_echo: BTreeMap::new(),
            woken: VecDeque::new(),
            awake_since: now,
            barely_ran: false,
            starvation: Starvation::default(),
            withdrawn: false,
            changes: Vec::new(),
            rejections: BTreeMap::new(),
            new_verdicts: Vec::new(),
            has_new_pass: false,
            has_new_answer: false,
            newly_late: Vec::new(),
            may_be_calm: false,
            outgoing: Vec::new(),
        }
    }

    /// Handles connection events and heartbeats, and returns any other event. The caller must
    /// handle [`Connections::take_changes`] before the returned event.
    pub(crate) fn handle<I>(&mut self, now: Instant, event: Event<I>) -> Option<Heard<I>> {
        self.notice_pause(now);
        match event {
            Event::Connected(peer) => self.open(now, peer),
            Event::Disconnected(peer) => self.drop_connection(peer),
            Event::Message(
                peer,
                Message::Heartbeat(heartbeat) | Message::RedundantHeartbeat(heartbeat),
            ) => {
                self.handle_heartbeat(now, peer, heartbeat, None);
            }
            Event::Message(peer, Message::CalmHeartbeat { heartbeat, asks, .. }) => {
                self.handle_heartbeat(now, peer, heartbeat, Some(asks));
            }
            Event::Message(peer, Message::Group(group, message)) => {
                let is_heard = self.hear(peer, group, &message);
                return is_heard.then(|| Heard::Group(peer, group, message));
            }
            Event::Message(peer, Message::Padding(padding)) => {
                let state = self.peers.get_mut(&peer)?;
                let connection = state.connection.as_mut()?;
                connection.count_message();
                state.pace.note_padding(padding.len() as u64);
                if std::mem::take(&mut connection.awaits_ping) {
                    self.has_new_pass |= !connection.has_answered_ping(now, PING_VALID);
                    connection.ping_answered = Some(now);
                }
            }
            Event::Message(peer, Message::Ping(bytes)) => {
                let state = self.peers.get_mut(&peer)?;
                let connection = state.connection.as_mut()?;
                connection.count_message();
                state.pace.note_arrival(bytes.len() as u64);
                // Only nodes send pings.
                if matches!(peer, Peer::Node(_)) && bytes.len() <= PADDING_LEN {
                    connection.sent += 1;
                    self.outgoing.push(Outgoing::Send(peer, Message::Padding(bytes)));
                }
            }
            Event::Message(_, Message::Late(..)) => {}
            Event::Receiving(peer, bytes) => {
                let state = self.peers.get_mut(&peer)?;
                let it = state.connection.as_mut().filter(|it| it.partly_received < bytes)?;
                state.pace.note_arrival(bytes - std::mem::replace(&mut it.partly_received, bytes));
                it.data_stalled_since = None;
            }
            Event::Starved(waited) => self.starvation.note_wait(now, waited),
            Event::Tick => {
                self.tick(now);
                return Some(Heard::Tick);
            }
            Event::Local(input) => return Some(Heard::Local(input)),
        }
        None
    }

    /// Counts a message about a group, and says whether the machine is to handle it. The caller must
    /// [notice a pause](Connections::notice_pause) first, and then handle the changes.
    pub(crate) fn hear(&mut self, peer: Peer, group: GroupId, message: &GroupMessage) -> bool {
        let Some(state) = self.peers.get_mut(&peer) else { return false };
        let Some(connection) = &mut state.connection else { return false };
        connection.count_message();
        if let Err(invalid) = message.validate_from(peer) {
            self.reject(peer, group, invalid);
            return false;
        }
        let counted = std::mem::take(&mut connection.partly_received);
        state.pace.note_arrival(bytes_of(message).saturating_sub(counted));
        // The peer sends messages only once it has heard us.
        if !connection.up {
            self.mark_up(peer);
        }
        true
    }

    #[inline]
    pub(crate) fn notice_pause(&mut self, now: Instant) {
        self.rest.end(now);
        if now > self.last_tick + PAUSE_THRESHOLD {
            self.starvation.note_gap(now, self.unplanned_gap(now));
            // Its only heartbeats before the next pause may go out before the tick.
            let plea = self.starvation.plea();
            self.peers.values_mut().for_each(|it| it.own_plea = plea);
            self.barely_ran = self.has_just_woken();
            self.awake_since = now;
            self.last_tick = now;
        }
    }

    pub(crate) fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    pub(crate) fn take_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }

    /// Closes the connection to a peer that has sent an invalid message. The caller must then handle
    /// [`Connections::take_changes`].
    pub(crate) fn reject(&mut self, peer: Peer, group: GroupId, invalid: Invalid) {
        self.drop_connection(peer);
        self.outgoing.push(Outgoing::Close(peer));
        self.rejections.insert(peer, Rejection::Received(group, invalid));
    }

    pub(crate) fn take_rejections(&mut self) -> BTreeMap<Peer, Rejection> {
        std::mem::take(&mut self.rejections)
    }

    pub(crate) fn unflushed(&self) -> usize {
        self.outgoing.len()
    }

    pub(crate) fn flush<O>(&mut self, effects: &mut Vec<Effect<O>>) {
        effects.extend(self.outgoing.drain(..).map(|outgoing| match outgoing {
            Outgoing::Dial(peer) => Effect::Dial(peer),
            Outgoing::StopDialling(peer) => Effect::StopDialling(peer),
            Outgoing::Hurry(peer, hurries) => Effect::Hurry(peer, hurries),
            Outgoing::Close(peer) => Effect::Close(peer),
            Outgoing::Send(peer, message) => Effect::Send(peer, message),
        }));
    }

    /// Closes every connection and refuses new ones, so that peers treat this process as failed.
    /// Passing false ends that.
    pub(crate) fn withdraw(&mut self, now: Instant, withdrawn: bool) {
        self.withdrawn = withdrawn;
        self.awake_since = now;
        if withdrawn {
            self.close_where(|_, _| true);
        }
    }

    pub(crate) fn is_withdrawn(&self) -> bool {
        self.withdrawn
    }

    /// Sends a message if the peer is up, and drops it otherwise. The caller must resend what
    /// matters after [`Change::Up`].
    #[inline]
    pub(crate) fn send(&mut self, peer: Peer, group: GroupId, message: GroupMessage) {
        if self.count_sent(peer, group, &message) {
            self.outgoing.push(Outgoing::Send(peer, Message::Group(group, message)));
        }
    }

    /// Says whether the message can be sent.
    fn count_sent(&mut self, peer: Peer, group: GroupId, message: &GroupMessage) -> bool {
        if let Err(invalid) = message.validate() {
            self.rejections.insert(peer, Rejection::Unsent(group, invalid));
            return false;
        }
        let Some(connection) = self.connection_mut(peer).filter(|it| it.up) else { return false };
        connection.sent += 1;
        if !matches!(message, GroupMessage::Request(..) | GroupMessage::Reply(..)) {
            connection.calm.must_deliver = connection.sent;
        }
        true
    }

    pub(crate) fn is_up(&self, peer: Peer) -> bool {
        self.connection(peer).is_some_and(|connection| connection.up)
    }

    /// Whether the last connection to the peer went silent before it closed.
    pub(crate) fn went_silent(&self, peer: Peer) -> bool {
        self.peers.get(&peer).is_some_and(|state| state.went_silent)
    }

    /// How long ago a connection to the peer last closed, other than for a pause of this process.
    pub(crate) fn lost_ago(&self, peer: Peer) -> Option<Duration> {
        Some(self.last_tick.since(self.peers.get(&peer)?.lost_at?))
    }

    pub(crate) fn round_trip(&self, peer: Peer) -> Option<Duration> {
        self.connection(peer)?.round_trip
    }

    /// When the peer was last heard, or when this process last began to listen if that is later.
    pub(crate) fn silent_since(&self, peer: Peer) -> Instant {
        let last_heard = self.peers.get(&peer).map(|state| state.last_heard).unwrap_or_default();
        last_heard.max(self.awake_since)
    }

    /// How much longer than usual the peer may be silent, because one of the two is starved.
    pub(crate) fn patience(&self, peer: Peer) -> Duration {
        let is_recent = |it: &&PeerState| self.last_tick.since(it.last_heard) < starvation::SPAN;
        let plea =
            self.peers.get(&peer).filter(is_recent).map(|it| it.peer_plea).unwrap_or_default();
        self.starvation.patience().max(plea)
    }

    pub(crate) fn awake_since(&self) -> Instant {
        self.awake_since
    }

    fn has_just_woken(&self) -> bool {
        self.last_tick.since(self.awake_since) <= PAUSE_THRESHOLD
    }

    fn connection(&self, peer: Peer) -> Option<&Connection> {
        self.peers.get(&peer)?.connection.as_ref()
    }

    fn connection_mut(&mut self, peer: Peer) -> Option<&mut Connection> {
        self.peers.get_mut(&peer)?.connection.as_mut()
    }

    fn open(&mut self, now: Instant, peer: Peer) {
        self.drop_connection(peer);
        if self.withdrawn {
            return self.outgoing.push(Outgoing::Close(peer));
        }
        let state = self.peers.get_or_default(peer);
        state.connection = Some(Connection { echoed: now, ..Connection::default() });
        state.may_be_calm = self.may_be_calm;
        state.heartbeat_on(Channel::Heartbeat, false, now, peer, &mut self.outgoing);
    }

    fn drop_connection(&mut self, peer: Peer) {
        // Messages queued for this connection must not be sent on the next one.
        self.outgoing
            .retain(|it| !matches!(it, Outgoing::Send(to, _) | Outgoing::Close(to) if *to == peer));
        let has_just_woken = self.has_just_woken();
        let Some(state) = self.peers.get_mut(&peer) else { return };
        if state.connection.as_ref().is_some_and(|it| !it.awaits_echo()) {
            state.last_heard = state.last_heard.max(self.last_tick);
        }
        let was_up = state.connection.take().is_some_and(|connection| connection.up);
        state.runs.note_close();
        state.pace.note_close(self.last_tick, was_up && !self.withdrawn);
        if was_up {
            state.went_silent = self.last_tick.since(state.last_heard) > ECHO_LATE;
            // One that runs only long enough to connect is never suspected, so its paths must fail.
            state.follows_pause = has_just_woken && !self.barely_ran;
            if !has_just_woken {
                state.lost_at = Some(self.last_tick);
            }
            self.changes.push(Change::Down(peer));
        }
    }

    fn mark_up(&mut self, peer: Peer) {
        if self
            .connection_mut(peer)
            .is_some_and(|connection| !std::mem::replace(&mut connection.up, true))
        {
            self.changes.push(Change::Up(peer));
        }
    }

    fn tick(&mut self, now: Instant) {
        self.starvation.note_gap(now, self.unplanned_gap(now));
        let span = now.since(std::mem::replace(&mut self.last_tick, now));
        self.new_verdicts.clear();
        self.newly_late.clear();
        self.woken.extend(std::mem::take(&mut self.awaiting_echo).into_values());
        let plea = self.starvation.plea();
        for (peer, state) in self.peers.iter_mut() {
            state.own_plea = plea;
            state.pace.tick(now, span, state.connection.as_ref().map(|it| it.received));
            if state.connection.as_ref().is_some_and(|it| it.has_stalled(now)) {
                state.pace.note_stall();
            }
            let silence = state.connection.as_ref().and_then(Connection::silent_since);
            let silence = silence.map(|since| now.since(since));
            let is_new = |it: &Duration| *it > ECHO_LATE && it.saturating_sub(span) <= ECHO_LATE;
            self.newly_late.extend(silence.filter(is_new).map(|it| (*peer, it)));
            let mut verdict = own_verdict(&state.pace, now);
            if now.since(state.last_heard) < LINGER {
                verdict.has_failed |= state.peer_verdict.has_failed;
                verdict.holds_out |= state.peer_verdict.holds_out;
            }
            if std::mem::replace(&mut state.verdict, verdict) != verdict {
                self.new_verdicts.push(*peer);
            }
        }
        if self.has_stuck_path() {
            self.survey_paths(now);
        }
        self.close_unused(now);
        let patience = self.starvation.patience();
        self.close_where(|state, it| it.has_failed(now, patience.max(state.peer_plea)));
        if now >= self.next_round {
            self.heartbeat_round(now);
        }
    }

    fn close_where(&mut self, should_close: impl Fn(&PeerState, &Connection) -> bool) {
        let peers = self.peers.iter();
        let failed = peers.filter(|(_, state)| {
            state.connection.as_ref().is_some_and(|it| should_close(state, it))
        });
        for peer in failed.map(|(peer, _)| *peer).collect::<Vec<_>>() {
            self.drop_connection(peer);
            self.outgoing.push(Outgoing::Close(peer));
        }
    }
}
