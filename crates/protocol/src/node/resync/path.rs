//! One connection's worth of resync traffic.

use std::collections::VecDeque;

use super::throttle::{Throttle, Urgency};
use crate::ids::{GroupId, Peer};
use crate::message::Note;
use crate::session::Sessions;
use crate::time::Instant;

pub(super) struct Parcel {
    pub(super) group: GroupId,
    pub(super) note: Note,
    pub(super) bytes: u64,
    pub(super) urgency: Urgency,
}

pub(super) struct Path {
    /// The node's resync window bounds it.
    waiting: VecDeque<Parcel>,
    pub(super) throttle: Throttle,
    pub(super) crosses_link: bool,
    /// The space that the joiner last said it has for staging.
    pub(super) room: u64,
}

impl Default for Path {
    fn default() -> Path {
        Path {
            waiting: VecDeque::new(),
            throttle: Throttle::default(),
            crosses_link: true,
            room: u64::MAX,
        }
    }
}

impl Path {
    pub(super) fn enqueue(&mut self, parcel: Parcel) {
        self.waiting.push_back(parcel);
    }

    pub(super) fn send(&mut self, now: Instant, to: Peer, sessions: &mut Sessions) {
        let Some(urgency) = self.waiting.iter().map(|parcel| parcel.urgency).max() else { return };
        while let Some(parcel) =
            self.waiting.pop_front_if(|parcel| self.throttle.admit(now, parcel.bytes, urgency))
        {
            sessions.send(to, parcel.group, parcel.note);
        }
    }
}
