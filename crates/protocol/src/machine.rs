//! The shape that the node, the witness and the gateway share.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::ids::{GroupId, Peer};
use crate::types::time::Instant;
use crate::types::validate::Invalid;
use crate::wire::message::Message;

/// The most groups that one poll advances.
pub(crate) const GROUPS_PER_POLL: usize = 256;

/// The bytes from which [`Event::Receiving`] is sent. A shorter message arrives well within a second,
/// on any path that counts as working.
pub const LONG_MESSAGE: u64 = 64 << 10;

/// A state machine with no I/O of its own.
///
/// A driver calls [`handle`](Machine::handle) for a batch of events, then
/// [`poll`](Machine::poll) once, and carries out the effects in order. `now` never goes back, and
/// is read after the event arrived: leases rely on that.
///
/// A **connection** to a peer has two [channels](crate::wire::message::Channel). Each delivers a prefix of
/// what was sent on it, in order. They open and close together, and nothing sent on one
/// connection is delivered on the next. The two ends may learn of a close at different times.
pub trait Machine {
    /// What the rest of the process tells the machine.
    type Input;
    /// What the machine asks of the rest of the process.
    type Output;

    /// Shows it a batch before it handles that, so that it can fetch its memory. It changes nothing.
    fn expect(&self, _events: &[Event<Self::Input>]) {}

    fn handle(&mut self, now: Instant, event: Event<Self::Input>);

    /// Does the work that the last events made possible and appends the effects to `effects`.
    fn poll(&mut self, now: Instant, effects: &mut Vec<Effect<Self::Output>>);

    /// Polls as if other groups had used up the turn, apart from `most`. The simulator, which has few
    /// groups, thus meets what only a stampede would show.
    fn poll_groups(&mut self, now: Instant, _most: usize, effects: &mut Vec<Effect<Self::Output>>) {
        self.poll(now, effects);
    }

    /// Whether it should be polled again even if nothing happens. One poll advances a bounded
    /// number of groups, so that heartbeats keep flowing through a stampede.
    fn has_backlog(&self) -> bool {
        false
    }

    /// It needs no tick before this time. Any event may change it.
    fn rests_until(&self) -> Instant {
        Instant(0)
    }

    /// Appends the peers whose heartbeats a tick at `now` must see. A driver may leave those that
    /// [may wait](Message::may_wait) unread until then.
    fn due_heartbeats(&self, now: Instant, peers: &mut Vec<Peer>);

    /// The last invalid message from or for each peer since the last call. It is only for the log.
    fn take_rejections(&mut self) -> BTreeMap<Peer, Rejection> {
        BTreeMap::new()
    }

    /// As the latest heartbeat measured it, if the peer is connected. It is only for show.
    fn round_trip(&self, _peer: Peer) -> Option<Duration> {
        None
    }
}

#[derive(Debug)]
pub enum Event<Input> {
    /// A connection opened. It replaces any earlier one to that peer.
    Connected(Peer),
    Disconnected(Peer),
    Message(Peer, Message),
    /// So many bytes of a long message have arrived, and the rest has not. A driver says so before a tick.
    Receiving(Peer, u64),
    /// About [`crate::types::time::TICK`] has passed, or the machine's [rest](Machine::rests_until).
    Tick,
    /// The driver was ready to run for this long, and had no core. It says so before a tick.
    Starved(Duration),
    Local(Input),
}

#[derive(Debug)]
pub enum Effect<Output> {
    /// From now on keep a connection open to this peer, dialling again whenever there is none.
    /// Only one end of a pair ever asks for this.
    Dial(Peer),
    /// Undoes [`Effect::Dial`]. No further connection comes of it.
    StopDialling(Peer),
    /// Whether anything depends on the connection that is dialled, as is taken to be so at first. If not,
    /// attempts to open it again may be put off for seconds.
    Hurry(Peer, bool),
    /// Close the connection. The machine has forgotten it already and expects no more of its
    /// events.
    Close(Peer),
    Send(Peer, Message),
    Local(Output),
}

/// An invalid message, which an honest deployment never has. See `wire/validate.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// The peer sent it, and its connection has been closed.
    Received(GroupId, Invalid),
    /// This process was about to send it to the peer, and has dropped it.
    Unsent(GroupId, Invalid),
}
