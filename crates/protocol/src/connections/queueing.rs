//! How long messages queue on their way to a peer, and on their way from it.
//!
//! A heartbeat's transit time is its arrival by one clock less its sending by the other. Its echo tells that to its
//! sender too. The clocks' offset cancels when two transit times are compared, so the excess over a recent minimum is queueing.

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
pub(super) struct OneWayQueue {
    latest: i64,
    /// In this period, and in the one before.
    shortest: [i64; 2],
    period_began: Option<Instant>,
}

impl OneWayQueue {
    pub(super) fn note(&mut self, now: Instant, sent: Instant, arrived: Instant) {
        self.latest = arrived.0.wrapping_sub(sent.0) as i64;
        match self.period_began {
            Some(began) if now.since(began) < PERIOD => {
                return self.shortest[0] = self.shortest[0].min(self.latest);
            }
            Some(_) => self.shortest = [self.latest, self.shortest[0]],
            None => self.shortest = [self.latest; 2],
        }
        self.period_began = Some(now);
    }

    fn minimum(&self) -> i64 {
        self.shortest[0].min(self.shortest[1])
    }

    fn delay(&self) -> Duration {
        Duration::from_micros(self.latest.abs_diff(self.minimum()))
    }

    /// The clocks' offset cancels in this sum too, once both directions have been measured.
    fn round_trip(&self, back: &OneWayQueue) -> Duration {
        let is_measured = self.period_began.and(back.period_began).is_some();
        let sum = if is_measured { self.minimum().wrapping_add(back.minimum()) } else { 0 };
        Duration::from_micros(sum.max(0) as u64)
    }
}

/// How long the latest heartbeat in each direction has queued.
#[derive(Clone, Copy, Default)]
pub(crate) struct Queueing {
    pub(crate) outbound: Duration,
    pub(crate) inbound: Duration,
    /// The recent minimum that those two exceed. It includes any queue that has not emptied meanwhile.
    pub(crate) round_trip: Duration,
}

impl Connections {
    /// The longest among these peers.
    pub(crate) fn queueing(&self, peers: impl Iterator<Item = Peer>) -> Queueing {
        peers.filter_map(|peer| self.connection(peer)).fold(Queueing::default(), |most, it| {
            Queueing {
                outbound: most.outbound.max(it.outbound_queue.delay()),
                inbound: most.inbound.max(it.inbound_queue.delay()),
                round_trip: most.round_trip.max(it.outbound_queue.round_trip(&it.inbound_queue)),
            }
        })
    }

    /// Puts a heartbeat before the next message, so that the peer can tell how long that has queued.
    pub(crate) fn date_next_message(&mut self, now: Instant, peer: Peer) {
        if let Some(state) = self.peers.get_mut(&peer)
            && let Some(connection) = state.connection.as_mut().filter(|it| it.up)
            && std::mem::replace(&mut connection.last_dated, now) != now
        {
            state.heartbeat_on(Channel::Data, false, now, peer, &mut self.outgoing);
        }
    }
}

#[test]
fn a_queue_shows_whatever_the_clocks_offset_and_drift() {
    for (ours, theirs) in [(0, 1 << 40), (1 << 40, 0)] {
        let mut queue = OneWayQueue::default();
        for beat in 0..10_000 {
            let (sent, queued) = (beat * 100_000, beat % 10 * 500);
            let arrived = Instant(ours + sent + sent / 10_000 + queued);
            queue.note(arrived, Instant(theirs + sent), arrived);
            let error = queue.delay().abs_diff(Duration::from_micros(queued));
            assert!(error < Duration::from_micros(400), "{error:?}");
        }
    }
}

#[test]
fn a_queue_that_never_empties_shows_in_the_round_trip() {
    let (mut out, mut back) = (OneWayQueue::default(), OneWayQueue::default());
    for beat in 0..50 {
        let (sent, transit) = (beat * 100_000, if beat == 0 { 1000 } else { 21_000 });
        let (arrived, now) = (Instant((1 << 40) + sent + transit), Instant(sent + transit + 1000));
        out.note(now, Instant(sent), arrived);
        assert_eq!(out.round_trip(&back).is_zero(), beat == 0);
        back.note(now, arrived, now);
    }
    assert_eq!((out.delay(), out.round_trip(&back)), (Duration::ZERO, Duration::from_millis(22)));
}
