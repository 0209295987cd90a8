//! How a request ends.

use serde::{Deserialize, Serialize};

use crate::types::extent::{Extent, Piece, Run, SECTOR};
use crate::types::fence::{Fenced, ReservationReport, StampHold, WriterStamp};
use crate::types::position::{Era, Index};
use crate::types::validate::{Invalid, Validity, require};

/// The result of a request that succeeded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    /// Data and zeros that cover the extent, in order.
    Read(Vec<Piece>),
    /// The write is durable at every member.
    Written,
    /// Runs that cover a prefix of the extent.
    Map(Vec<Run>),
    Described(Description),
    Reservations(Box<ReservationReport>),
}

/// A volume as its shard has committed it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Description {
    /// In bytes.
    pub size: u64,
    pub stamp: WriterStamp,
    pub era: Era,
    /// The last committed entry or, in the answer to a change of fences, that of the change.
    pub now: Index,
}

/// Why a request failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    #[error("no current copy serves this site")]
    Unavailable,
    #[error("the data failed its checksum and no other copy has it")]
    Lost,
    #[error("the volume has been deleted, or the request lies outside it")]
    OutOfRange,
    #[error("the node's disk is nearly full")]
    NoSpace,
    #[error(transparent)]
    Fenced(#[from] Fenced),
    #[error("the volume has too many seats; empty one with `twinsite volume release`")]
    TooManySeats,
    #[error("the gateway has used this request's id before, so its memory has gone back")]
    IdReused,
    /// It names the current stamp. A host's write never fails so: see [`crate::gateway::GatewayOutput::Confirm`].
    #[error("another connection has begun to write to the volume")]
    OldStamp(WriterStamp),
    /// Only `FenceChange::StartWriting` is answered so.
    #[error("another connection holds the volume's stamp")]
    StampHeld(WriterStamp, StampHold),
    /// A host's write never fails so, because it is sent again to be logged whole.
    #[error("the write has left out sectors for another, which may not have taken effect")]
    Uncovered,
    /// Only a change of fences is answered so, and the gateway asks again.
    #[error("the volume's holder is still connected")]
    Held,
    #[error("the volume is shared, so only a named seat of it can be claimed")]
    Shared,
    /// The gateway asks for the seat, and sends the write again.
    #[error("the grant has not taken its seat")]
    NotSeated,
    #[error("the write may have been applied already, and another host has written there since")]
    InDoubt,
    /// Only a gateway says so.
    #[error("the gateway cannot record this process's grant in its runtime folder")]
    Unrecorded,
    /// Only a gateway says so.
    #[error("the volume is larger than this connection was told during an outage")]
    Outgrown,
    /// Only a contender for a seat is answered so, and its gateway asks again. It names the entry.
    #[error("another writer is still connected")]
    Occupied(Index),
    /// It names the entry. The host is told `Bounced`.
    #[error("the host may have sent this again by another path")]
    Late(Index),
    /// Only a gateway says so, to a registered host. The request has not taken effect in full, and never will.
    #[error("the host must send this again")]
    Bounced,
    /// Only a registered host's new path is answered so.
    #[error("the host's site is held until `twinsite group resume`")]
    SiteHeld,
    #[error("the change of reservations names a key or a kind that it must not")]
    BadReservation,
    /// It names the entry since which that path's gateway has been silent. The host is told `Bounced`.
    #[error("the host may have sent this before by another path")]
    Unsettled(Index),
    #[error("the gateway may not reach this volume")]
    OutOfScope,
    /// A host's write never fails so, because the gateway sends it again.
    #[error("a site has been lost, and the volume's members have yet to answer")]
    Mustering,
}

impl Failure {
    /// Whether the log refuses a registered host's write only so that the host sends it again. That needs no fault.
    pub(crate) fn is_bounce(self) -> bool {
        use Failure::*;
        matches!(self, Late(_) | OldStamp(_) | NotSeated | Unsettled(_))
    }

    /// Whether a registered host takes it for the end of its write. After any other it sends the write again.
    pub fn ends_retries(self) -> bool {
        use Failure::*;
        matches!(
            self,
            Fenced(_) | TooManySeats | BadReservation | Lost | NoSpace | OutOfRange | InDoubt
        )
    }
}

impl Outcome {
    /// Requires data and zeros that cover exactly `extent`, in order.
    pub(crate) fn validate_read(&self, extent: Extent) -> Validity {
        let Outcome::Read(pieces) = self else { return Err(UNFITTING_REPLY) };
        let end = pieces.iter().try_fold(extent.offset, |offset, piece| {
            (piece.offset == offset && !piece.is_lost()).then(|| piece.extent().end())
        });
        require(end == Some(extent.end()), UNFITTING_REPLY.0)
    }

    /// Requires runs of whole sectors that cover a prefix of `extent`, which is not empty.
    pub(crate) fn validate_map(&self, extent: Extent) -> Validity {
        let Outcome::Map(runs) = self else { return Err(UNFITTING_REPLY) };
        let covered = runs.iter().try_fold(0, |covered: u64, run| {
            covered.checked_add(run.len).filter(|_| run.len.is_multiple_of(SECTOR))
        });
        require(covered.is_some_and(|it| (1..=extent.len).contains(&it)), UNFITTING_REPLY.0)
    }

    pub(crate) fn validate_written(&self) -> Validity {
        require(matches!(self, Outcome::Written), UNFITTING_REPLY.0)
    }
}

const UNFITTING_REPLY: Invalid = Invalid("a reply does not fit its request");
