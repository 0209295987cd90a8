//! Testing the path to a peer.
//!
//! A path that carries heartbeats may still fail to carry data. That is judged over all of a peer's
//! connections, by the rule in `pace`. Nothing else need cross a path once it has failed, so the
//! node that found the failure asks for [`Message::Padding`], to see when large messages pass again.
//! It also asks for that once after a stall has closed a connection.
//! A [`Message::Ping`] tests another path in the same way, to see at which end the fault lies.
//!
//! One fault, such as a link's wrong MTU, can stop many paths. A write would meet them one after another,
//! so a node that has one **stuck** path pings the nodes of all its lanes. Those do the same in turn.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::{Connections, Outgoing};
use crate::pace::PathPace;
use crate::types::ids::{Incarnation, NodeId, Peer};
use crate::types::time::Instant;
use crate::util::codec;
use crate::util::rng::Rng;
use crate::window::cost;
use crate::wire::heartbeat::PathVerdict;
use crate::wire::message::{GroupMessage, Message};

/// The length of a [`Message::Padding`], which is more than the largest packet.
pub(super) const PADDING_LEN: usize = 16 << 10;

/// A path is not pinged again this soon after an answer, which counts for [`PING_VALID`].
const PING_PERIOD: Duration = Duration::from_secs(1);

pub(super) const PING_VALID: Duration = Duration::from_secs(4);

/// A path is stuck once only heartbeats have passed for this long, and it is as far behind its minimum rate.
const STUCK: Duration = Duration::from_millis(500);

/// A connection is pinged at most this often for the sake of other paths, which spares a narrow link.
const SURVEY_PERIOD: Duration = Duration::from_secs(30);

impl Connections {
    /// Whether any path is stuck, and has yet to be judged.
    pub(crate) fn has_stuck_path(&self) -> bool {
        self.peers.values().filter(|state| state.pace.is_failing_by(STUCK)).any(|state| {
            let times =
                state.connection.as_ref().and_then(|it| it.data_stalled_since.zip(it.peer_clock));
            times.is_some_and(|(since, (_, heard))| heard >= since.max(self.awake_since) + STUCK)
        })
    }

    /// Has a large message cross the path to each node, both ways, so that its pace judges it.
    pub(crate) fn survey_paths(&mut self, now: Instant) {
        for (peer, state) in self.peers.iter_mut().filter(|(_, it)| it.pace.joins_nodes()) {
            if let Some(it) = state.connection.as_mut().filter(|it| it.up && now >= it.next_survey)
            {
                it.next_survey = now + SURVEY_PERIOD;
                it.sent += 1;
                self.outgoing.push(Outgoing::Send(*peer, Message::Ping(padding(now))));
            }
        }
    }

    pub(crate) fn verdict(&self, peer: Peer) -> PathVerdict {
        self.peers.get(&peer).map(|state| state.verdict).unwrap_or_default()
    }

    /// The peers whose verdict changed at the last tick.
    pub(crate) fn new_verdicts(&self) -> &[Peer] {
        &self.new_verdicts
    }

    /// Whether large messages have lately gone to `peer` and back. It pings the peer if that is due.
    pub(crate) fn passes_ping(&mut self, now: Instant, peer: Peer) -> bool {
        let connection = self.peers.get_mut(&peer).and_then(|state| state.connection.as_mut());
        let Some(connection) = connection.filter(|it| it.up) else { return false };
        if !connection.awaits_ping && !connection.has_answered_ping(now, PING_PERIOD) {
            connection.awaits_ping = true;
            connection.sent += 1;
            self.outgoing.push(Outgoing::Send(peer, Message::Ping(padding(now))));
        }
        connection.has_answered_ping(now, PING_VALID)
    }

    /// Whether [`Connections::passes_ping`] has become true for some peer since the last call.
    pub(crate) fn take_new_pass(&mut self) -> bool {
        std::mem::take(&mut self.has_new_pass)
    }

    /// The bytes that have arrived from all the lanes of each node.
    pub(crate) fn arrived_by_node(&self) -> BTreeMap<NodeId, u64> {
        let mut arrived = BTreeMap::new();
        for (peer, state) in self.peers.iter() {
            if let Peer::Node(lane) = peer {
                *arrived.entry(lane.disk()).or_default() += state.pace.arrived();
            }
        }
        arrived
    }

    /// Takes in what has `arrived` from each node at this node's `others` lanes.
    pub(crate) fn hear_other_lanes(&mut self, others: u64, arrived: impl Fn(NodeId) -> u64) {
        for (peer, state) in self.peers.iter_mut() {
            if let Peer::Node(lane) = peer {
                state.pace.hear_other_lanes(others, || arrived(lane.disk()));
            }
        }
    }

    /// Notes that a log entry has been numbered and committed over the present connection.
    pub(crate) fn note_commit(&mut self, peer: Peer) {
        if let Some(state) = self.peers.get_mut(&peer) {
            state.pace.note_commit();
        }
    }

    pub(crate) fn note_incarnation(&mut self, peer: Peer, incarnation: Incarnation) {
        if let Some(state) = self.peers.get_mut(&peer) {
            state.pace.note_incarnation(incarnation);
            state.runs.note_incarnation(incarnation);
        }
    }
}

pub(super) fn own_verdict(pace: &PathPace, now: Instant) -> PathVerdict {
    PathVerdict { has_failed: pace.has_failed(), holds_out: pace.holds_out(now) }
}

/// About how many bytes a path has carried for `message`. A resync's may be long with no data in it.
pub(super) fn bytes_of(message: &GroupMessage) -> u64 {
    let len = match message {
        GroupMessage::Resync(..) => codec::len(message),
        _ => 0,
    };
    cost(message.payload()).max(len as u64)
}

/// Bytes that compression does not shorten.
pub(super) fn padding(now: Instant) -> Bytes {
    let mut rng = Rng::new(now.0);
    (0..PADDING_LEN / 8).flat_map(|_| rng.next_u64().to_le_bytes()).collect()
}
