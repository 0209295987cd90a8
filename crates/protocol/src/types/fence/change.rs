//! What a gateway asks of a volume's fences on behalf of a host.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{
    Attachment, Authority, ClaimTerms, ConnectionNonce, Ending, FencingToken, GrantId, GuestId,
    HostAttachment, NameHash, Plug, ReservationChange, RunId, SeatId, Source, StampHold, Taker,
    WriterStamp,
};
use crate::types::ids::Site;
use crate::types::position::Index;
use crate::types::validate::{Validate, Validity, at_most, host_name, seat_name};
use crate::util::since_21;

/// How long a contender for a seat waits for those ahead of it to leave.
pub const PATIENCE: Duration = Duration::from_secs(5);

/// How long a shared volume's writes wait for the members of a site that has been lost.
pub const MUSTER: Duration = Duration::from_millis(1500);

/// The same for a registered host that has a path open, and whose keep-alives are too rare for [`MUSTER`].
pub const SLOW_MUSTER: Duration = Duration::from_secs(3);

/// How long an anonymous writer must have written nothing before a process may take the volume.
pub const QUIET: Duration = Duration::from_secs(1);

/// The most writes that one [`AnswersStep::Failed`] names.
pub const WITHHELD_MAX: usize = 1024;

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

/// Those with an applicant are answered with a description, whose `now` names the new grant or path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FenceChange {
    /// Gives a local process a grant and its first path. It disturbs nobody. See
    /// [`ProcessRecord::born`](super::ProcessRecord::born).
    Issue { applicant: Applicant, born: Option<GrantId> },
    /// The form that `Acquire` had before version 19.
    Claim { applicant: Applicant, is_handover: bool, locks: bool },
    /// Gives a process a new path, and ends its earlier ones. One that has been replaced may still read.
    Reopen { applicant: Applicant, grant: GrantId },
    /// Gives a claimed grant a new path, which ends the earlier ones only when it asks for the seat.
    /// From then on the grant belongs to this gateway and host.
    Show { applicant: Applicant, grant: GrantId },
    /// The form that `Occupy` had before version 20.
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
    /// The form that `Acquire` had in version 19.
    DatedClaim { applicant: Applicant, is_handover: bool, locks: bool, since: GrantId },
    /// That of a handover, which may name its source.
    Migration { applicant: Applicant, locks: bool, since: GrantId, source: Source },
    /// Says which of a path's writes its host may still send again.
    Replies { token: FencingToken, step: RepliesStep },
    /// The same as `Issue` for a guest. If nobody is connected, that has a lock from now on. The guest's latest
    /// run also takes the seat from its former selves.
    Join {
        applicant: Applicant,
        born: Option<GrantId>,
        guest: GuestId,
        #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
        plug: Plug,
    },
    /// Issues a grant by a claim, whose caller was still there after the entry `since`. It is answered `Held`,
    /// and does nothing, if a later claim has the seat or is to have it. See also [`SeatRequest::waited_since`].
    Acquire { applicant: Applicant, terms: ClaimTerms, since: GrantId, waited_since: Option<Index> },
    /// Asks for the seat, before a path's first write. That ends the writes of all older grants.
    /// The answer `Shared` lets the path write too, but only with stamps.
    Occupy { token: FencingToken, request: SeatRequest },
    /// Answers a roll call: the grant's client is still there.
    Present { token: FencingToken, guest: Option<GuestId>, reach: Reach },
    /// The grant's guest has ended without having migrated, so its destinations must never write.
    EndHandovers { token: FencingToken, ending: Ending },
    /// Opens a path of a registered host, which disturbs no other. The attachment's first gets it its grant.
    Connect { applicant: Applicant, attached: HostAttachment },
    /// Changes the persistent reservations for a registered host.
    Reserve { token: FencingToken, host_id: [u8; 16], change: ReservationChange },
    /// Says which of a registered host's writes it may still send again. It is answered with a description.
    Answers { token: FencingToken, step: AnswersStep },
    /// Answers the call that the entry `loss` has made.
    Muster { loss: Index, answer: MusterAnswer },
}

/// See `gateway/hosts/musters.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MusterAnswer {
    /// The gateway has kept its path. It `has_clients` if one with a grant may write the volume there.
    Gateway { site: Site, has_clients: bool },
    /// A registered host has this path open. It `is_slow` if that may stay quiet for all of [`MUSTER`].
    PathOpen { token: FencingToken, is_slow: bool },
    /// The host has used it since the call.
    PathUsed { token: FencingToken },
}

/// See `gateway/hosts/repeats/answers.rs`. Writes are named by their serials on the token's path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AnswersStep {
    /// The host will never get a success for these.
    Failed { withheld: Vec<u64> },
    /// The host has left the path in good order, and has read the answers to those below `answered`.
    Read { answered: u64 },
    /// The path is open here, and its host's keep-alives will soon show that it has it too, or will end it.
    /// That settles only the writes with serials `below` this.
    Open { below: u64 },
    /// The host still had the path after the entry `since`, so it had sent none of those below `answered` again.
    Held { since: Index, answered: u64 },
    /// The gateways that have been silent since this entry, or longer, have had their time.
    GiveUp { asked: Index },
    /// The host has been served for so long since this entry that it has sent its repeats.
    Resent { up_to: Index },
}

/// See `gateway/hosts/repeats.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RepliesStep {
    /// The host has read the replies to the path's writes `up_to` that entry. If it `has_resent`, it is also
    /// taken to have sent again those that were only outlined then. It is answered with a description.
    Read { up_to: Index, has_resent: bool },
    /// The path has lost one of its connections, so its writes so far are in doubt.
    Lost,
    /// The same as `Read`, but nothing shows it, so the writes leave traces. Those up to the entry `expired` go.
    Presumed { up_to: Index, has_resent: bool, expired: Index },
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

/// See [`FenceChange::Occupy`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatRequest {
    /// A grant that has been claimed has none. The claim was the operator's word, so what it has read does not count.
    pub newcomer: Option<Newcomer>,
    /// Whether it has been answered `Held` for [`QUIET`].
    pub was_quiet: bool,
    /// The entry that first answered `Occupied`, once that has gone on for [`PATIENCE`].
    pub waited_since: Option<Index>,
    /// A gateway that has yet to hear of version 20 names none.
    pub reach: Option<Reach>,
}

/// A local process that has made no claim.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Newcomer {
    pub host: Option<String>,
    pub seat: Option<String>,
    pub guest: Option<GuestId>,
    pub locks: bool,
    /// It is refused if the seat has been written since this entry, or has changed hands since the next.
    pub first_use: Index,
    pub born: Option<Index>,
    pub is_inherited: bool,
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub run: Option<RunId>,
}

/// A client's site, and for the losses from before version 21, whether it has had a serving path to its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    pub site: Site,
    /// It has had one without a break since this entry.
    pub served_since: Option<Index>,
}

/// What a group's configuration says of its sites.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteRoll {
    /// See [`ConfigInner::last_unclean_exit`](crate::types::config::ConfigInner::last_unclean_exit).
    pub unclean_exits: [u32; 2],
}

impl FenceChange {
    /// Whether it is answered with a description.
    pub fn is_described(&self) -> bool {
        match self {
            FenceChange::Backlog { step, .. } => {
                matches!(step, BacklogStep::Await { .. } | BacklogStep::GiveUp)
            }
            FenceChange::Replies { step, .. } => *step != RepliesStep::Lost,
            FenceChange::Answers { .. } => true,
            _ => self.applicant().is_some(),
        }
    }

    /// A registered host may read only once it is listed, and while no reservation keeps it out.
    pub(crate) fn affects_reads(&self) -> bool {
        matches!(self, FenceChange::Connect { .. } | FenceChange::Reserve { .. })
    }

    pub(crate) fn is_reservation(&self) -> bool {
        matches!(self, FenceChange::Reserve { .. })
    }

    /// The seat that it contends for.
    pub(crate) fn seat(&self) -> SeatId {
        match self {
            FenceChange::Occupy { token, .. } | FenceChange::Take { token, .. } => {
                match token.authority {
                    Authority::Granted { seat, .. } => seat,
                    _ => SeatId::NONE,
                }
            }
            _ => SeatId::of(self.applicant().and_then(|it| it.seat.as_deref())),
        }
    }

    fn applicant(&self) -> Option<&Applicant> {
        match self {
            FenceChange::Issue { applicant, .. }
            | FenceChange::Claim { applicant, .. }
            | FenceChange::DatedClaim { applicant, .. }
            | FenceChange::Migration { applicant, .. }
            | FenceChange::Join { applicant, .. }
            | FenceChange::Connect { applicant, .. }
            | FenceChange::Acquire { applicant, .. }
            | FenceChange::Reopen { applicant, .. }
            | FenceChange::Show { applicant, .. } => Some(applicant),
            FenceChange::Take { .. }
            | FenceChange::Occupy { .. }
            | FenceChange::Present { .. }
            | FenceChange::Muster { .. }
            | FenceChange::Reserve { .. }
            | FenceChange::EndHandovers { .. }
            | FenceChange::Leave { .. }
            | FenceChange::StartWriting { .. }
            | FenceChange::HoldStamp { .. }
            | FenceChange::ReleaseStamp { .. }
            | FenceChange::Backlog { .. }
            | FenceChange::Answers { .. }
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
                }
                | FenceChange::Occupy {
                    request: SeatRequest { newcomer: Some(Newcomer { host, seat, .. }), .. },
                    ..
                },
                _,
            )
            | (_, Some(Applicant { attachment: _, host, seat })) => {
                host_name(host).and(seat_name(seat))
            }
            (FenceChange::Answers { step: AnswersStep::Failed { withheld, .. }, .. }, _) => {
                at_most(withheld.len(), WITHHELD_MAX)
            }
            _ => Ok(()),
        }
    }
}
