//! What a stream carries inside TLS: a [`Hello`] each way, one byte of confirmation, and then frames.

mod compress;
mod cpu_budget;
mod frame;
mod hello;

use std::time::Duration;

pub use frame::{FrameError, Inbox, Outbox};
pub use hello::{ConnectionId, Hello, HelloError};
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinsite_protocol::types::ids::{GroupId, GroupKey, Site};
use twinsite_protocol::wire::message::{Channel, GroupMessage, Message, ResyncMessage};

/// A message that can be sent in a frame.
pub trait Payload: Serialize + DeserializeOwned {
    fn channel(&self) -> Channel;

    /// Whether it must be written at once and delivered as it arrives, without waiting for those sent after it.
    fn is_timed(&self) -> bool {
        false
    }

    /// See [`Message::may_wait`].
    fn may_wait(&self) -> bool {
        false
    }

    fn note_wait(&mut self, _waited: Duration) {}

    /// Where the sender says that it is. Its certificate must agree.
    fn claimed_site(&self) -> Option<Site> {
        None
    }

    /// The group in which the sender claims to have a placement, and the key that must prove it.
    fn claimed_group(&self) -> Option<(GroupId, GroupKey)> {
        None
    }
}

impl Payload for Message {
    /// Resync measures the delay of its chunks and probes. Waiting for the rest of a frame or of a
    /// turn would look like queueing on the link.
    fn is_timed(&self) -> bool {
        match self {
            Message::Group(_, GroupMessage::Resync(_, it)) => {
                matches!(**it, ResyncMessage::Chunk { .. })
            }
            _ => matches!(self, Message::Group(_, GroupMessage::Probe)),
        }
    }

    fn channel(&self) -> Channel {
        Message::channel(self)
    }

    fn may_wait(&self) -> bool {
        Message::may_wait(self)
    }

    fn note_wait(&mut self, waited: Duration) {
        Message::note_wait(self, waited);
    }

    fn claimed_site(&self) -> Option<Site> {
        if let Message::Group(_, GroupMessage::Watch { site, .. }) = self {
            Some(*site)
        } else {
            None
        }
    }

    fn claimed_group(&self) -> Option<(GroupId, GroupKey)> {
        let Message::Group(group, note) = self else { return None };
        Some((*group, note.group_key()?))
    }
}
