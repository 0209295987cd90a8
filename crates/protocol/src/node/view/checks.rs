//! The requests that wait for a [check](crate::connections) of the leases that began after they arrived.
//!
//! A read needs one, and so does a write that is refused or whose group needs both sites. A read goes
//! on meanwhile, and only its reply waits. So it takes the longer of a round trip and its local work.

use std::collections::VecDeque;

use super::OpenView;
use super::reads::ClientQuery;
use crate::node::shared::{Caller, Cx};
use crate::types::time::Instant;
use crate::wire::heartbeat::LeaseCheck;
use crate::wire::message::{Reply, Request};

/// The most bytes that a node reads ahead of their checks. Further reads begin once theirs has passed.
const READ_AHEAD_MAX: u64 = 32 << 20;

/// What a check holds up.
pub(super) enum Held {
    Write(Caller, Request),
    Read(ClientQuery),
    /// The read is under way.
    Nothing,
    Reply(Caller, Reply),
}

struct Unchecked {
    check: LeaseCheck,
    held: Held,
    since: Instant,
    /// What it counts towards [`READ_AHEAD_MAX`].
    bytes: u64,
}

/// The oldest first.
#[derive(Default)]
pub(super) struct Checks(VecDeque<Unchecked>);

impl Checks {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn begin(&mut self, cx: &mut Cx, held: Held, bytes: u64) -> LeaseCheck {
        let check = cx.shared.connections.begin_check();
        cx.shared.queries.read_ahead += bytes;
        self.0.push_back(Unchecked { check, held, since: cx.now, bytes });
        check
    }

    pub(super) fn may_read_ahead(cx: &Cx) -> bool {
        cx.shared.queries.read_ahead < READ_AHEAD_MAX
    }

    fn position(&self, check: LeaseCheck) -> Option<usize> {
        self.0.binary_search_by_key(&check, |it| it.check).ok()
    }

    pub(super) fn is_awaited(&self, check: LeaseCheck) -> bool {
        self.position(check).is_some()
    }

    /// Leaves what has become of a read with its check, which must be awaited.
    pub(super) fn hold(&mut self, now: Instant, check: LeaseCheck, held: Held) {
        let at = self.position(check).expect("the check is awaited");
        (self.0[at].held, self.0[at].since) = (held, now);
    }

    pub(super) fn close(self, cx: &mut Cx) {
        for Unchecked { held, bytes, .. } in self.0 {
            cx.shared.queries.read_ahead -= bytes;
            match held {
                Held::Write(caller, _)
                | Held::Read(ClientQuery { caller, .. })
                | Held::Reply(caller, _) => cx.reply(caller, Reply::Retry),
                Held::Nothing => {}
            }
        }
    }
}

impl OpenView {
    /// The lease checks that the oldest and the newest request wait for.
    pub(in crate::node) fn awaited_checks(&self) -> Option<(LeaseCheck, LeaseCheck)> {
        Some((self.checks.0.front()?.check, self.checks.0.back()?.check))
    }

    pub(in crate::node) fn pass_check(&mut self, cx: &mut Cx) {
        let Some(Unchecked { held, since, bytes, .. }) = self.checks.0.pop_front() else { return };
        cx.shared.queries.read_ahead -= bytes;
        let waited = cx.now.since(since);
        match held {
            Held::Write(mut caller, request) => {
                caller.times.peer_wait += waited;
                self.enqueue(cx, caller, request, true);
            }
            Held::Read(mut read) => {
                read.caller.times.peer_wait += waited;
                self.reads.begin(read, None);
            }
            Held::Nothing => {}
            Held::Reply(mut caller, reply) => {
                caller.times.peer_wait += waited;
                cx.reply(caller, reply);
            }
        }
    }
}
