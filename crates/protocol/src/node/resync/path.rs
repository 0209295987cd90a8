//! The queue of chunks for one joiner node, and the throttle that paces them.

use std::collections::VecDeque;

use super::throttle::{Throttle, Urgency};
use crate::connections::Connections;
use crate::types::ids::{GroupId, Peer};
use crate::types::time::Instant;
use crate::wire::message::GroupMessage;

/// A chunk that has been read, and waits for the throttle.
pub(super) struct QueuedChunk {
    pub(super) group: GroupId,
    pub(super) message: GroupMessage,
    pub(super) bytes: u64,
    pub(super) urgency: Urgency,
}

/// The resync traffic from this node to one other node, for all groups.
pub(super) struct Path {
    /// The chunks of frozen shards come first. The node's resync window bounds the queue.
    waiting: VecDeque<QueuedChunk>,
    pub(super) throttle: Throttle,
    /// Whether the joiner is in the other site.
    pub(super) crosses_link: bool,
    /// The bytes that the joiner last reported as available for staging.
    pub(super) room: u64,
    pub(super) room_heard: Instant,
}

impl Default for Path {
    fn default() -> Path {
        Path {
            waiting: VecDeque::new(),
            throttle: Throttle::default(),
            crosses_link: true,
            room: u64::MAX,
            room_heard: Instant(0),
        }
    }
}

impl Path {
    pub(super) fn hear_room(&mut self, now: Instant, room: u64) {
        (self.room, self.room_heard) = (room, now);
    }

    pub(super) fn enqueue(&mut self, chunk: QueuedChunk) {
        let position = match chunk.urgency {
            Urgency::Frozen => self.waiting.partition_point(|it| it.urgency == Urgency::Frozen),
            _ => self.waiting.len(),
        };
        self.waiting.insert(position, chunk);
    }

    /// Moves the chunks of a shard that has just frozen to the front, since hosts now wait for
    /// them.
    pub(super) fn prioritize(&mut self, group: GroupId) {
        let chunks = self.waiting.make_contiguous();
        for chunk in chunks.iter_mut().filter(|chunk| chunk.group == group) {
            chunk.urgency = Urgency::Frozen;
        }
        chunks.sort_by_key(|chunk| chunk.urgency != Urgency::Frozen);
    }

    /// Sends the queued chunks as if writes waited for them, which they now do. Those chunks may fill
    /// the node's window, and no urgent chunk could then be read until they had gone.
    pub(super) fn hasten(&mut self) {
        if let Some(last) = self.waiting.back_mut() {
            last.urgency = last.urgency.max(Urgency::BlockingWrites);
        }
    }

    /// Drops the chunks of an attempt that has ended. The joiner would ignore them, and the window
    /// no longer counts them.
    pub(super) fn cancel(&mut self, group: GroupId) {
        self.waiting.retain(|chunk| chunk.group != group);
    }

    #[cfg(test)]
    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    #[cfg(test)]
    pub(super) fn take_message(&mut self) -> GroupMessage {
        self.waiting.pop_front().expect("a chunk is waiting").message
    }

    pub(super) fn is_on_link(&self) -> bool {
        self.crosses_link && (!self.waiting.is_empty() || self.throttle.awaits_receipts())
    }

    pub(super) fn send(&mut self, now: Instant, to: Peer, connections: &mut Connections) {
        let Some(urgency) = self.waiting.iter().map(|chunk| chunk.urgency).max() else { return };
        while let Some(chunk) =
            self.waiting.pop_front_if(|chunk| self.throttle.admit(now, chunk.bytes, urgency))
        {
            connections.send(to, chunk.group, chunk.message);
        }
        if let Some(chunk) = self.waiting.front()
            && urgency != Urgency::Frozen
            && self.throttle.admit_probe(now)
        {
            connections.send(to, chunk.group, GroupMessage::Probe);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frozen_shard_passes_the_others_and_each_keeps_its_own_order() {
        let mut path = Path::default();
        let chunk = |bytes: u64, urgency| {
            let group = GroupId((bytes / 10).into());
            QueuedChunk { group, message: GroupMessage::Receipt, bytes, urgency }
        };
        for bytes in [10, 20, 11, 21, 12] {
            path.enqueue(chunk(bytes, Urgency::Background));
        }
        path.prioritize(GroupId(2));
        path.enqueue(chunk(22, Urgency::Frozen));
        assert!(path.waiting.iter().map(|chunk| chunk.bytes).eq([20, 21, 22, 10, 11, 12]));
    }
}
