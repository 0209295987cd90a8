//! How far messages lag behind the heartbeats, which take a channel of their own.

use super::Connections;
use crate::types::ids::Peer;
use crate::types::time::{Instant, TICK};

/// The messages that heartbeats have announced, and that have yet to arrive.
#[derive(Default)]
pub(super) struct Backlog(Option<Lag>);

struct Lag {
    /// No heartbeat before this time has announced any of them.
    since: Instant,
    /// How many messages the peer had sent by one heartbeat and by the latest, and when those came.
    next: (u64, Instant),
    latest: (u64, Instant),
}

impl Backlog {
    /// A heartbeat says that more have been `sent` than have arrived.
    pub(super) fn note_announced(&mut self, now: Instant, sent: u64) {
        let latest = (sent, now);
        self.0.get_or_insert(Lag { since: now, next: latest, latest }).latest = latest;
    }

    pub(super) fn note_received(&mut self, received: u64) {
        self.0.take_if(|lag| lag.latest.0 <= received);
        if let Some(lag) = self.0.as_mut().filter(|lag| lag.next.0 <= received) {
            (lag.since, lag.next) = (lag.next.1, lag.latest);
        }
    }
}

impl Connections {
    /// Whether messages that the peer may have sent before that `time` are still on their way. One alone
    /// can take seconds. If they stop coming, the connection closes.
    pub(crate) fn is_arriving_from_before(&self, peer: Peer, time: Instant) -> bool {
        let lag = self.connection(peer).and_then(|it| it.backlog.0.as_ref());
        lag.is_some_and(|lag| lag.since < time)
    }

    /// Whether the other nodes have all that was sent to them by that `time`, and nothing of theirs is
    /// held up either. The first call with a new time only notes what has been sent.
    pub(crate) fn is_delivered(&mut self, now: Instant, time: Instant) -> bool {
        let nodes = self.peers.iter_mut().filter(|(peer, _)| matches!(peer, Peer::Node(_)));
        let mut is_delivered = true;
        for it in nodes.filter_map(|(_, state)| state.connection.as_mut()) {
            if it.sent_by.0 <= time {
                it.sent_by = (now, it.sent);
            }
            let lags = it.backlog.0.as_ref().is_some_and(|lag| now.since(lag.since) >= TICK);
            is_delivered &= it.delivered >= it.sent_by.1 && !lags;
        }
        is_delivered
    }
}

#[test]
fn a_backlog_that_never_empties_still_moves_on() {
    let mut backlog = Backlog::default();
    for beat in 0..100 {
        backlog.note_announced(Instant(beat), beat + 5);
        backlog.note_received(beat);
        assert!(backlog.0.as_ref().is_some_and(|lag| beat - lag.since.0 <= 10));
    }
    backlog.note_received(104);
    assert!(backlog.0.is_none());
}
