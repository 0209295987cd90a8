//! The gateway's own requests to the shards.
//!
//! A volume's changes to grants are sent one at a time, in the order in which they were asked for. So
//! the opening of a path that its host has given up cannot end the path that followed it, and the log
//! hears that one writer has left before the next asks for its seat.

use std::collections::VecDeque;
use std::time::Duration;

use crate::gateway::interface::ConnectionId;
use crate::gateway::router::{Command, RouterInput};
use crate::gateway::{Tag, VolumeAddress};
use crate::types::fence::{Attachment, FenceChange, PathId};
use crate::types::ids::VolumeId;
use crate::types::time::Instant;
use crate::util::tables::Map;

/// The hosts' requests have the tags below this one.
pub(super) const FIRST_TAG: Tag = Tag(1 << 63);

/// Who waits for an answer.
#[derive(Clone, Copy)]
pub(super) enum Caller {
    Nobody,
    Connection(ConnectionId),
    /// A connection that opens this path, which must be left again if the connection has gone.
    Opener(ConnectionId, PathId, Attachment),
}

impl Caller {
    fn is(self, id: ConnectionId) -> bool {
        matches!(self, Caller::Connection(it) | Caller::Opener(it, ..) if it == id)
    }
}

/// A change that is under way, and those that wait for it. Each connection has at most one, and leaves
/// at most one behind, which fails within 10 seconds like any request.
struct Line {
    under_way: Tag,
    waiting: VecDeque<(Caller, FenceChange, Instant)>,
}

#[derive(Default)]
pub(super) struct Calls {
    count: u64,
    open: Map<Tag, (Caller, VolumeAddress)>,
    lines: Map<VolumeId, Line>,
}

impl Calls {
    fn register(&mut self, caller: Caller, address: VolumeAddress) -> Tag {
        let tag = Tag(FIRST_TAG.0 + self.count);
        self.count += 1;
        self.open.insert(tag, (caller, address));
        tag
    }

    /// Sends a request whose order does not matter.
    pub(super) fn start(
        &mut self,
        router: &mut Vec<RouterInput>,
        caller: Caller,
        address: VolumeAddress,
        command: Command,
    ) -> Tag {
        let tag = self.register(caller, address);
        router.push(RouterInput::Request(tag, address, command, Duration::ZERO));
        tag
    }

    /// Sends a change once the volume's earlier ones have been answered.
    pub(super) fn enqueue(
        &mut self,
        now: Instant,
        router: &mut Vec<RouterInput>,
        caller: Caller,
        address: VolumeAddress,
        change: FenceChange,
    ) {
        if let Some(line) = self.lines.get_mut(&address.volume) {
            return line.waiting.push_back((caller, change, now));
        }
        let under_way = self.start(router, caller, address, change.into());
        self.lines.insert(address.volume, Line { under_way, waiting: VecDeque::new() });
    }

    /// Returns who has made the call, or `None` if the tag is that of a host's request.
    pub(super) fn finish(
        &mut self,
        now: Instant,
        router: &mut Vec<RouterInput>,
        tag: Tag,
    ) -> Option<(Caller, VolumeAddress)> {
        let call @ (_, address) = self.open.swap_remove(&tag)?;
        if let Some(line) = self.lines.get_mut(&address.volume).filter(|it| it.under_way == tag) {
            match line.waiting.pop_front() {
                Some((caller, change, since)) => {
                    let tag = self.register(caller, address);
                    self.lines[&address.volume].under_way = tag;
                    let waited = now.since(since);
                    router.push(RouterInput::Request(tag, address, change.into(), waited));
                }
                None => _ = self.lines.swap_remove(&address.volume),
            }
        }
        Some(call)
    }

    /// Sends nothing more for a connection that has gone.
    pub(super) fn cancel(&mut self, router: &mut Vec<RouterInput>, id: ConnectionId, of: VolumeId) {
        if let Some(line) = self.lines.get_mut(&of) {
            line.waiting.retain(|(caller, ..)| !caller.is(id));
        }
        let open = self.open.iter().filter(|(_, (caller, _))| caller.is(id));
        router.extend(open.map(|(tag, _)| RouterInput::Abandon(*tag)));
    }
}
