//! A connection's part in the path of a grant.
//!
//! The handshake has the log issue the grant or switch its path. Before its first write, the
//! connection asks for the grant's seat. The log decides all the rest, so the gateway remembers no
//! refusal, and a grant needs neither a stamp nor a probe.

use super::calls::Caller;
use super::shared::{Link, Shared};
use crate::gateway::interface::Identity;
use crate::gateway::{Failure, Outcome};
use crate::types::fence::{
    Applicant, Attachment, Authority, Client, FenceChange, FencingToken, Grant, PathId, QUIET,
    WriterStamp,
};
use crate::types::time::Instant;

/// How far a connection has got with taking its grant's seat.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Seat {
    Unasked,
    Asking,
    /// A holder is connected, and has until this time to show that it still writes.
    Waiting(Instant),
    Taken,
}

pub(super) struct Path {
    id: PathId,
    /// `None` until the log has issued it.
    grant: Option<Grant>,
    attachment: Attachment,
    is_of_process: bool,
    /// Whether the log is known to have opened the path, for this connection or an earlier one.
    is_open: bool,
    /// Whether the path's earlier connections had all their replies.
    was_answered: bool,
    seat: Seat,
}

impl Path {
    /// Asks the log to open a path, which is `open_path` if the same process has that already.
    pub(super) fn open(
        now: Instant,
        shared: &mut Shared,
        link: Link,
        (host, identity): (Option<String>, Identity),
        open_path: Option<PathId>,
    ) -> Result<Path, Failure> {
        let id = open_path.unwrap_or_else(|| PathId(shared.rng.next_u32()));
        let (client, attachment) = (Client { gateway: shared.gateway, host }, link.attachment);
        let is_of_process = matches!(identity, Identity::NewProcess { .. } | Identity::Process(_));
        let (mut caller, mut shown) = (Caller::Opener(link.id, id, attachment), None);
        let nonce = shared.rng.next_u64();
        let change = match identity {
            Identity::NewProcess { seat, is_inherited } => {
                let applicant =
                    if is_inherited { Applicant::Inherited(id) } else { Applicant::Process(id) };
                FenceChange::Issue { applicant, seat, nonce, client, attachment }
            }
            Identity::Claim { seat, is_handover } => {
                let applicant = if is_handover { Applicant::Handover } else { Applicant::Claim };
                caller = Caller::Connection(link.id);
                FenceChange::Issue { applicant, seat, nonce, client, attachment }
            }
            // Its volume has been deleted, and the name has passed to another.
            Identity::Process(grant) | Identity::Token(grant)
                if grant.volume != link.address.volume =>
            {
                return Err(Failure::OutOfRange);
            }
            Identity::Process(grant) | Identity::Token(grant) => {
                shown = Some(grant);
                FenceChange::Open { grant, path: id, client, attachment }
            }
            Identity::Anonymous => unreachable!("an anonymous connection has no path"),
        };
        shared.calls.enqueue(now, &mut shared.to_router, caller, link.address, change);
        Ok(Path {
            id,
            grant: shown,
            attachment,
            is_of_process,
            is_open: false,
            was_answered: true,
            seat: Seat::Unasked,
        })
    }

    pub(super) fn note_opened(&mut self, grant: Grant) {
        (self.grant, self.is_open) = (self.grant.or(Some(grant)), true);
    }

    pub(super) fn is_of_process(&self) -> bool {
        self.is_of_process
    }

    /// The path's id, if a further connection of the process that has `grant` belongs to it.
    pub(super) fn of_process(&self, grant: Grant) -> Option<PathId> {
        (self.is_of_process && self.grant == Some(grant)).then_some(self.id)
    }

    pub(super) fn has(&self, authority: Authority) -> bool {
        self.grant.is_some_and(|grant| Authority::Granted(grant, self.id) == authority)
    }

    pub(super) fn token(&self) -> FencingToken {
        let authority = Authority::Granted(self.grant.expect("the path is open"), self.id);
        FencingToken { attachment: self.attachment, authority, stamp: WriterStamp::default() }
    }

    /// Takes over from a connection of the same path that has gone.
    pub(super) fn inherit(&mut self, answered: bool) {
        (self.is_open, self.was_answered) = (true, self.was_answered && answered);
    }

    /// The token with which to leave the path, and whether its earlier connections were answered.
    pub(super) fn to_leave(&self) -> Option<(FencingToken, bool)> {
        self.is_open.then(|| (self.token(), self.was_answered))
    }

    /// Whether a write may be sent. If not, this sees to it that the seat is asked for.
    pub(super) fn prepare_write(&mut self, now: Instant, shared: &mut Shared, link: Link) -> bool {
        let waited = match self.seat {
            Seat::Taken => return true,
            Seat::Unasked => false,
            Seat::Waiting(until) if now >= until => true,
            Seat::Asking | Seat::Waiting(_) => return false,
        };
        self.seat = Seat::Asking;
        let (caller, token) = (Caller::Connection(link.id), self.token());
        let change = FenceChange::Take { token, waited };
        shared.calls.enqueue(now, &mut shared.to_router, caller, link.address, change);
        false
    }

    /// Takes the log's verdict on the seat. An error is that of the write which waits.
    pub(super) fn take_answer(
        &mut self,
        now: Instant,
        shared: &mut Shared,
        link: Link,
        answer: Result<Outcome, Failure>,
    ) -> Result<(), Failure> {
        assert!(self.seat == Seat::Asking, "nothing else is asked once the path is open");
        self.seat = Seat::Unasked;
        match answer {
            Ok(_) => self.seat = Seat::Taken,
            Err(Failure::Held) => {
                self.seat = Seat::Waiting(now + QUIET);
                shared.wake_at(now + QUIET, link);
            }
            Err(failure) => return Err(failure),
        }
        Ok(())
    }
}
