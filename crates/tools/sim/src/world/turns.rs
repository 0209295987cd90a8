//! A calm world, in which nothing is late by chance and a node's thread is the limit.
//!
//! A thread works in turns. It takes all that has arrived, and answers at the end. So its latency grows
//! with the load well before a queue stands in front of it.

use std::collections::BTreeMap;
use std::time::Duration;

use twinsite_protocol::Event;
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::wire::message::Message;

use super::program::Input;
use super::{Happening, World};
use crate::agenda::us;

/// With these a lane carries about 70,000 writes a second, as a real one does.
const TURN: Duration = us(40);
const BYTES_PER_MICROSECOND: u64 = 340;

/// What a disk in memory takes.
pub(super) const SYNC: Duration = us(5);

/// The nodes that are in a turn, each with what has arrived since that began.
pub(crate) type Turns = BTreeMap<Peer, Vec<Event<Input>>>;

impl World {
    pub(super) fn deliver_in_turns(&mut self, peer: Peer, event: Event<Input>) {
        match self.turns.as_mut().and_then(|it| it.get_mut(&peer)) {
            Some(arrived) => arrived.push(event),
            None => self.begin_turn(peer, vec![event]),
        }
    }

    fn begin_turn(&mut self, peer: Peer, events: Vec<Event<Input>>) {
        let mut bytes = 0;
        for event in events {
            if let Event::Message(_, Message::Group(_, message)) = &event {
                bytes += message.payload();
            }
            self.handle(peer, event);
        }
        self.turns.get_or_insert_default().insert(peer, Vec::new());
        self.after(TURN + us(bytes / BYTES_PER_MICROSECOND), Happening::TurnEnds(peer));
    }

    pub(super) fn end_turn(&mut self, peer: Peer) {
        self.poll(peer);
        let arrived = self.turns.as_mut().and_then(|it| it.remove(&peer));
        if let Some(arrived) = arrived.filter(|it| !it.is_empty() || self.has_backlog(peer)) {
            self.begin_turn(peer, arrived);
        }
    }
}
