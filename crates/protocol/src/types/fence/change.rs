//! What a gateway asks of a volume's fences on behalf of a host.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{
    Attachment, Authority, ConnectionNonce, FencingToken, GrantId, NameHash, SeatId, StampHold,
    WriterStamp,
};
use crate::types::position::Index;
use crate::types::validate::{Validate, Validity, host_name, seat_name};

/// How long a connected holder must have written nothing before a process may take its seat. The
/// source of a migration is that quiet, and a guest at work is not.
pub const QUIET: Duration = Duration::from_secs(1);

/// A host in its handshake.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applicant {
    pub attachment: Attachment,
    /// See [`Client::host`](super::Client::host).
    pub host: Option<String>,
    pub seat: Option<String>,
}

impl Applicant {
    pub fn token(&self, grant: GrantId, path: Index, stamp: WriterStamp) -> FencingToken {
        let seat = SeatId::of(self.seat.as_deref());
        FencingToken {
            attachment: self.attachment,
            host: self.host.as_deref().map(NameHash::of),
            era: grant.era,
            authority: Authority::Granted { seat, grant: grant.number, path },
            stamp,
        }
    }
}

/// The first four are answered with a description, whose `now` names the new grant or path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FenceChange {
    /// Gives a local process a grant and its first path. It disturbs nobody. See
    /// [`ProcessRecord::born`](super::ProcessRecord::born).
    Issue { applicant: Applicant, born: Option<GrantId> },
    /// Issues a grant for a host to show. It takes the seat at once or, for a handover, when it asks to.
    /// If it `locks`, only another claim takes the seat while its guest is connected. That guest shows the
    /// grant, or else is the first process to take the seat.
    Claim { applicant: Applicant, is_handover: bool, locks: bool },
    /// Gives a process a new path, and ends its earlier ones. One that has been replaced may still read.
    Reopen { applicant: Applicant, grant: GrantId },
    /// Gives a claimed grant a new path, which ends the earlier ones only when it asks for the seat.
    /// From then on the grant belongs to this gateway and host.
    Show { applicant: Applicant, grant: GrantId },
    /// Asks for the seat, before a path's first write. That ends the writes of all older grants.
    /// The answer `Shared` lets the path write too, but only with stamps.
    Take { token: FencingToken, taker: Taker },
    /// Ends a path whose last connection has gone. It `was_answered` if its host has had every reply.
    /// The paths that end are the grant's from `oldest` to this one, which may be none. Unless their process
    /// has ended, a gateway names none from before its own start, since an idle guest does not reconnect.
    Leave { token: FencingToken, was_answered: bool, oldest: Index },
    /// Gives the volume a new stamp, before a connection's first write. The connection may use `stamp`
    /// at once only if the one that it replaces is `known`, which is the one that the connection could
    /// use so far. Otherwise the answer is `OldStamp`. If `token` is fenced the stamp stays, so that a
    /// client which cannot write does not disturb those that can.
    ///
    /// If the stamp is held, the answer is `StampHeld`. The gateway then waits, and names that
    /// answer in `waited`. If another new writer has changed the stamp by then, that serves both.
    /// It names no hold if it asks early, in case that has been released.
    StartWriting {
        token: FencingToken,
        known: Option<WriterStamp>,
        stamp: WriterStamp,
        waited: Option<(WriterStamp, Option<StampHold>)>,
    },
    /// Holds the current stamp, unless `token` is fenced. The answer `OldStamp` names that stamp.
    HoldStamp { token: FencingToken, connection: ConnectionNonce, hold: StampHold },
    /// Ends the hold on the stamp, once every connection that has asked for it has released it.
    ReleaseStamp { connection: ConnectionNonce },
    /// Carries word between a writer whose requests wait in its gateway, and a newcomer to its seat.
    Backlog { token: FencingToken, step: BacklogStep },
    /// A claim whose caller was still there after the entry `since`. It is answered `Held`, and does
    /// nothing, if a later grant has the seat or is to have it.
    DatedClaim { applicant: Applicant, is_handover: bool, locks: bool, since: GrantId },
    /// The same for a handover whose `source` may be the last one's guest. Without that word there may be
    /// no migration, since a claim of a handover is also how the operator ends one.
    Migration { applicant: Applicant, locks: bool, since: GrantId, source: Source },
    /// Says which of a path's writes its host may still send again.
    Replies { token: FencingToken, step: RepliesStep },
}

/// See `gateway/hosts/repeats.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RepliesStep {
    /// The host has read the replies to the path's writes `up_to` that entry. If it `has_resent`, it has also
    /// sent again whatever it will of those that were in doubt then. It is answered with a description.
    Read { up_to: Index, has_resent: bool },
    /// The path has lost one of its connections, so its writes so far are in doubt.
    Lost,
}

/// What a claim says of the guest that is migrated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// libvirt's hook has announced a migration.
    Announced,
    /// The guest's name for the volume has this grant.
    Named(GrantId),
}

/// `Await` and `GiveUp` are a newcomer's, and are answered with a description. The others are a writer's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BacklogStep {
    /// The connection has a backlog. The answer `Held` says that a newcomer waits for it.
    Report(ConnectionNonce),
    Clear(ConnectionNonce),
    /// It is answered `Held` until the backlogs that the first such step found have been cleared.
    Await {
        is_first: bool,
    },
    /// Forgets those backlogs, since their gateways may have died.
    GiveUp,
    /// The same as `Clear`, for a host that goes on sending. For its seat that counts as a write.
    AtWork(ConnectionNonce),
}

/// Who asks for a seat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Taker {
    /// A host that has shown a claimed grant. The claim was the operator's word, so what it has read does not
    /// count. A handover waits as a process does if the holder has a lock, and is refused if that writes.
    Claimed { has_waited: bool },
    /// A local process. It is refused if the seat has been written since `first_use`, and is answered
    /// `Held` while the holder is connected, unless it `has_waited` for [`QUIET`].
    Process {
        host: Option<String>,
        seat: Option<String>,
        first_use: Index,
        has_waited: bool,
        is_inherited: bool,
        /// It is also refused if the seat has changed hands since this entry.
        born: Option<Index>,
    },
    /// The same, for a guest of libvirt's hook that has been given the disk since its start. It gets a lock.
    Guest {
        host: Option<String>,
        seat: Option<String>,
        first_use: Index,
        has_waited: bool,
        born: Option<Index>,
    },
}

impl FenceChange {
    /// Whether it is answered with a description.
    pub fn is_described(&self) -> bool {
        match self {
            FenceChange::Backlog { step, .. } => {
                matches!(step, BacklogStep::Await { .. } | BacklogStep::GiveUp)
            }
            FenceChange::Replies { step, .. } => matches!(step, RepliesStep::Read { .. }),
            _ => self.applicant().is_some(),
        }
    }

    fn applicant(&self) -> Option<&Applicant> {
        match self {
            FenceChange::Issue { applicant, .. }
            | FenceChange::Claim { applicant, .. }
            | FenceChange::DatedClaim { applicant, .. }
            | FenceChange::Migration { applicant, .. }
            | FenceChange::Reopen { applicant, .. }
            | FenceChange::Show { applicant, .. } => Some(applicant),
            FenceChange::Take { .. }
            | FenceChange::Leave { .. }
            | FenceChange::StartWriting { .. }
            | FenceChange::HoldStamp { .. }
            | FenceChange::ReleaseStamp { .. }
            | FenceChange::Backlog { .. }
            | FenceChange::Replies { .. } => None,
        }
    }
}

/// The log itself refuses an index that it has not reached.
impl Validate for FenceChange {
    fn validate(&self) -> Validity {
        match (self, self.applicant()) {
            (
                FenceChange::Take {
                    taker: Taker::Process { host, seat, .. } | Taker::Guest { host, seat, .. },
                    ..
                },
                _,
            )
            | (_, Some(Applicant { attachment: _, host, seat })) => {
                host_name(host).and(seat_name(seat))
            }
            _ => Ok(()),
        }
    }
}
