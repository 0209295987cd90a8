//! How long a peer's messages have queued on their way here.
//!
//! A heartbeat's transit time is its arrival by our clock less its sending by the peer's. The clocks' offset
//! cancels when two transit times are compared, so the excess over a recent minimum is queueing.

use std::time::Duration;

use super::Connections;
use crate::types::ids::Peer;
use crate::types::time::Instant;
use crate::wire::message::Channel;

/// The minimum is that of one or two such periods. Each includes a moment at which the link's queues are
/// empty, and is too short for the clocks to drift far.
const PERIOD: Duration = Duration::from_millis(1500);

/// Transit times, in microseconds.
#[derive(Default)]
pub(super) struct InboundQueue {
    latest: i64,
    /// In this period, and in the one before.
    shortest: [i64; 2],
    period_began: Option<Instant>,
}

impl InboundQueue {
    pub(super) fn note(&mut self, now: Instant, sent: Instant) {
        self.latest = now.0.wrapping_sub(sent.0) as i64;
        match self.period_began {
            Some(began) if now.since(began) < PERIOD => {
                return self.shortest[0] = self.shortest[0].min(self.latest);
            }
            Some(_) => self.shortest = [self.latest, self.shortest[0]],
            None => self.shortest = [self.latest; 2],
        }
        self.period_began = Some(now);
    }

    fn delay(&self) -> Duration {
        Duration::from_micros(self.latest.abs_diff(self.shortest[0].min(self.shortest[1])))
    }
}

impl Connections {
    /// How long the peer's latest heartbeat queued.
    pub(crate) fn inbound_delay(&self, peer: Peer) -> Duration {
        self.connection(peer).map_or(Duration::ZERO, |it| it.inbound_queue.delay())
    }

    /// Puts a heartbeat before the next message, so that the peer can tell how long that has queued.
    pub(crate) fn date_next_message(&mut self, now: Instant, peer: Peer) {
        if let Some(state) = self.peers.get_mut(&peer)
            && let Some(connection) = state.connection.as_mut().filter(|it| it.up)
            && std::mem::replace(&mut connection.last_dated, now) != now
        {
            state.heartbeat_on(Channel::Data, now, peer, &mut self.outgoing);
        }
    }
}

#[test]
fn a_queue_shows_whatever_the_clocks_offset_and_drift() {
    for (ours, theirs) in [(0, 1 << 40), (1 << 40, 0)] {
        let mut queue = InboundQueue::default();
        for beat in 0..10_000 {
            let (sent, queued) = (beat * 100_000, beat % 10 * 500);
            queue.note(Instant(ours + sent + sent / 10_000 + queued), Instant(theirs + sent));
            let error = queue.delay().abs_diff(Duration::from_micros(queued));
            assert!(error < Duration::from_micros(400), "{error:?}");
        }
    }
}
