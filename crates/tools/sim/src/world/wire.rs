//! Models the encoding of messages, and the bandwidth of the link between the sites.

use std::time::Duration;

use twinsite_protocol::wire::message::{Lane, Message};

use super::Route;
use crate::event_queue::Time;
use crate::topology::site_of;

/// How messages are carried. Most seeds pass them as values without encoding, which is much
/// cheaper.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Medium {
    Values,
    Bytes,
    /// Messages are encoded, and the link between the sites carries this many bytes a second each
    /// way.
    Narrow(u64),
}

pub(super) struct Wire {
    medium: Medium,
    /// When the link will have sent all that each site has given it.
    busy_until: [Time; 2],
}

impl Wire {
    pub(super) fn new(medium: Medium) -> Wire {
        Wire { medium, busy_until: [Time::ZERO; 2] }
    }

    /// Returns the message as the other end will see it, and when its last byte leaves.
    pub(super) fn carry(&mut self, now: Time, route: Route, message: Message) -> (Message, Time) {
        if matches!(self.medium, Medium::Values) {
            return (message, now);
        }
        let bytes = postcard::to_stdvec(&message).expect("a message can be encoded");
        assert!(bytes.len() <= Message::LEN_MAX, "a message is too long for a frame");
        let decoded = postcard::from_bytes(&bytes).expect("a message can be decoded");
        match (self.medium, message.lane(), site_of(route.from), site_of(route.to)) {
            (Medium::Narrow(rate), Lane::Data, Some(from), Some(to)) if from != to => {
                let sending = Duration::from_nanos(bytes.len() as u64 * 1_000_000_000 / rate);
                let busy_until = &mut self.busy_until[from.index()];
                *busy_until = now.max(*busy_until) + sending;
                (decoded, *busy_until)
            }
            _ => (decoded, now),
        }
    }
}
