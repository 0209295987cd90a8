//! The gateway's own requests to the shards.

use crate::gateway::Tag;
use crate::gateway::interface::ConnectionId;
use crate::types::fence::Grant;
use crate::util::tables::Map;

/// The hosts' requests have the tags below this one.
pub(super) const FIRST_TAG: Tag = Tag(1 << 63);

/// What a connection asks about. It has at most one question of each kind open.
#[derive(Clone, Copy)]
pub(super) enum Question {
    Handshake,
    FirstUse,
    Seat,
    Stamp,
    Mark,
    Backlog,
    /// It may have several of these.
    Replies,
}

/// Who waits for an answer.
#[derive(Clone, Copy, Default)]
pub(super) struct Call {
    pub(super) asker: Option<(ConnectionId, Question)>,
    /// The grant whose path the call opens or leaves.
    pub(super) turn_of: Option<Grant>,
    /// The grant whose roll call it answers.
    pub(super) answers_for: Option<Grant>,
}

#[derive(Default)]
pub(super) struct Calls {
    count: u64,
    open: Map<Tag, Call>,
}

impl Calls {
    pub(super) fn start(&mut self, call: Call) -> Tag {
        let tag = Tag(FIRST_TAG.0 + self.count);
        self.count += 1;
        self.open.insert(tag, call);
        tag
    }

    /// Returns `None` if the tag is that of a host's request.
    pub(super) fn finish(&mut self, tag: Tag) -> Option<Call> {
        (tag >= FIRST_TAG).then(|| self.open.swap_remove(&tag).expect("a call is answered once"))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub(super) fn of(&self, id: ConnectionId) -> impl Iterator<Item = Tag> {
        let is_its = move |call: &Call| call.asker.is_some_and(|(asker, _)| asker == id);
        self.open.iter().filter(move |(_, call)| is_its(call)).map(|(tag, _)| *tag)
    }
}
