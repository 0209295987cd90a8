//! What the bytes of a message cost: encoding, and room on the link between the sites.

use std::time::Duration;

use twinsite_protocol::util::codec;
use twinsite_protocol::wire::message::{Channel, Message};

use super::Route;
use crate::agenda::Time;
use crate::topology::site_of;

/// Most seeds hand messages over as they are, which is much cheaper.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Medium {
    Values,
    Bytes,
    /// Bytes, and only this many a second in each direction between the sites.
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
        let bytes = codec::to_vec(&message);
        assert!(bytes.len() <= Message::LEN_MAX, "a message is too long for a frame");
        let (decoded, _) = codec::take_message(&bytes).expect("a message can be decoded");
        match (self.medium, message.channel(), site_of(route.from), site_of(route.to)) {
            (Medium::Narrow(rate), Channel::Data, Some(from), Some(to)) if from != to => {
                let sending = Duration::from_nanos(bytes.len() as u64 * 1_000_000_000 / rate);
                let busy_until = &mut self.busy_until[from.index()];
                *busy_until = now.max(*busy_until) + sending;
                (decoded, *busy_until)
            }
            _ => (decoded, now),
        }
    }
}
