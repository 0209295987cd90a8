//! What is said about who may write. The rules are in [`crate::log::fence`].
//!
//! - `grant` names a writer, and `change` is what a gateway asks of the log on its behalf.
//! - `host` is a registered host's attachment, and its persistent reservations.
//! - `owner` says whose a grant is, and what a claim asks for.
//! - `policy` is the part that the manager also keeps: revoked attachments and the access mode.
//! - `stamp` is the check on hosts that have gone without being fenced.
//! - `status` is what a node tells the manager.

mod change;
mod format_19;
mod grant;
mod host;
mod owner;
mod policy;
mod stamp;
mod status;

use serde::{Deserialize, Serialize};

pub use self::change::{
    AnswersStep, Applicant, BacklogStep, FenceChange, MUSTER, MusterAnswer, Newcomer, PATIENCE,
    QUIET, Reach, RepliesStep, SLOW_MUSTER, SeatRequest, SiteRoll, WITHHELD_MAX,
};
pub use self::format_19::{Source, Taker};
pub(crate) use self::grant::KEPT_WRITES_MAX;
pub use self::grant::{
    BadGrant, Grant, GrantId, ProcessRecord, Role, SEAT_NAME_MAX, SEATS_MAX, SeatId,
};
pub use self::host::{
    HostAttachment, Machine, Registrant, ReservationChange, ReservationKind, ReservationReport,
};
pub use self::owner::{
    ClaimKind, ClaimTerms, Ending, GuestId, Memory, Owner, Plug, Profile, RunId,
};
pub use self::policy::{
    Access, AccessEpoch, AccessSetting, Attachment, AttachmentEpoch, BarsVersion, Detachment,
    FencePolicy, NameHash, Presence, Release, Revocations,
};
pub use self::stamp::{ConnectionNonce, StampHold, WriterStamp};
pub use self::status::{FenceStatus, Refusal, SeatStatus, Tenant};
use crate::types::ids::GatewayId;
pub use crate::types::position::Era;
use crate::types::position::Index;

/// Says on what authority a request is made. All but the stamp and a mark is fixed when the host connects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FencingToken {
    pub attachment: Attachment,
    /// The hash of [`Client::host`].
    pub host: Option<NameHash>,
    /// The era that the indexes of `authority` belong to.
    pub era: Era,
    pub authority: Authority,
    pub stamp: WriterStamp,
}

impl FencingToken {
    pub(crate) fn is_of_host(self) -> bool {
        self.authority.path_and_mark().is_some()
    }

    /// The entry that opened its path, or that its anonymous handshake followed.
    pub(crate) fn path(self) -> Index {
        if let Authority::Granted { path, .. } = self.authority {
            path
        } else {
            self.authority.since()
        }
    }
}

/// How the log knows the sender of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Authority {
    /// Only by how far the log had got at its handshake, and by whether it has shown a certificate.
    Anonymous { since: Index, is_certified: bool },
    /// By the entry that issued its grant, and by the one that opened its path.
    Granted { seat: SeatId, grant: Index, path: Index },
    /// As release 0.3 did. Only a write that it had logged has this.
    Format12(Connection),
    /// As the registered host that the token names, by the entry that opened its path. A write's `mark` had been
    /// committed before the host sent its data.
    Host { path: Index, mark: Index },
    /// The same for a write, with its `serial` on that path. When the host sent the data, it had read the answers
    /// to all the path's writes but the last `unread` before this one.
    HostWrite { path: Index, mark: Index, serial: u64, unread: u32 },
}

/// How release 0.3 knew a connection: by the epoch of its shared volume, or by its session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Connection {
    Sessionless(AccessEpoch),
    Session(u64),
}

impl Authority {
    /// The entries after this one are news to the sender, and may end its authority.
    pub fn since(self) -> Index {
        match self {
            Authority::Anonymous { since, .. } | Authority::Granted { grant: since, .. } => since,
            Authority::Format12(_) => Index(0),
            Authority::Host { path, .. } | Authority::HostWrite { path, .. } => path,
        }
    }

    /// Only a registered host has them.
    pub(crate) fn path_and_mark(self) -> Option<(Index, Index)> {
        match self {
            Authority::Host { path, mark } | Authority::HostWrite { path, mark, .. } => {
                Some((path, mark))
            }
            _ => None,
        }
    }
}

impl Default for Authority {
    fn default() -> Authority {
        Authority::Anonymous { since: Index::default(), is_certified: false }
    }
}

/// Why the log refuses a host. The first two and `Ended` apply to reads too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{}", self.reason())]
pub enum Fenced {
    Detached,
    Promoted,
    Replaced,
    Outrun,
    OldPath,
    Bound,
    NeedsGrant,
    NeedsCertificate,
    NoSeats,
    Locked,
    Ended,
    Stale,
    CutOff,
    /// Unlike the others, it passes.
    Reserved,
}

impl Fenced {
    /// What a client is told.
    pub fn reason(self) -> &'static str {
        match self {
            Fenced::Detached => {
                "the volume has been detached from this host since the client began to use it"
            }
            Fenced::Promoted => {
                "a promotion may have given up writes that this client has seen; restart the client"
            }
            Fenced::Replaced => {
                "another writer has taken the volume, or it has been released; restart the client, or give it \
                 the disk anew by a name from `twinsite claim`"
            }
            Fenced::Outrun => {
                "another client has written since this one began to use the volume; stop that one or run \
                 `twinsite claim`, and restart this one; a migration's destination that reads its disk as it \
                 starts, as with qcow2 or LUKS, needs libvirt's hook or a name from `twinsite claim --handover`"
            }
            Fenced::OldPath => "another connection has written with the same grant",
            Fenced::Bound => {
                "the grant belongs to another host or gateway; get a new one with `twinsite claim`, or for a \
                 registered host whose NQN or host id has changed, with `twinsite volume attach`"
            }
            Fenced::NeedsGrant => {
                "the volume is exclusive or has a holder, so a writer needs a grant; use the gateway's Unix \
                 socket, or the export name that `twinsite claim` prints"
            }
            Fenced::NeedsCertificate => {
                "a host has been detached from the volume, so a writer must show a certificate or use the \
                 gateway's Unix socket, until `twinsite volume release`"
            }
            Fenced::Ended => {
                "the volume has been rolled back, renamed or undeleted since the client began to use it; restart the client"
            }
            Fenced::Stale => {
                "the volume has changed since this guest's memory was saved, or that may not be its last save; \
                 discard the saved memory and boot the guest, or run `twinsite volume release` if you know \
                 that nothing has written it since the save"
            }
            Fenced::CutOff => {
                "this member's site lost a split, and another member has gone on without it; restart it, and \
                 for an NVMe host then run `twinsite volume attach`, or run `twinsite volume resume` if its \
                 cluster has not taken it for dead"
            }
            Fenced::Reserved => "a host's persistent reservation keeps this client out",
            Fenced::NoSeats => "only a shared volume has seats",
            Fenced::Locked => {
                "another writer holds the volume, and is still connected or has locked it; stop that one, or \
                 if it is a frozen guest, kill it or run `twinsite claim` and restart this client"
            }
        }
    }
}

/// Where a connection comes from.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Client {
    pub gateway: GatewayId,
    /// The name in the client's certificate, or else its address, unless that is the gateway's own.
    pub host: Option<String>,
}

impl Client {
    /// These two stand for all in [`FencePolicy::barred`].
    pub const ANY_GATEWAY: GatewayId = GatewayId(u32::MAX as u64);
    pub const ANY_HOST: &str = "*";
}
