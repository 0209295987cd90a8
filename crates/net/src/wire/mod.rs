//! What a stream carries: a [`Hello`] each way, one byte of confirmation, and then frames.

mod frame;
mod hello;

pub use frame::{FrameError, Inbox, Outbox};
pub use hello::{ConnectionId, Hello, HelloError};
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinsite_protocol::message::{Lane, Message};

/// What frames are made of.
pub trait Payload: Serialize + DeserializeOwned {
    fn lane(&self) -> Lane;
}

impl Payload for Message {
    fn lane(&self) -> Lane {
        Message::lane(self)
    }
}

fn crc32c(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}
