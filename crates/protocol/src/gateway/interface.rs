//! What a gateway's driver says about its hosts, and what the gateway asks of it in return.
//!
//! A connection begins with [`HostEvent::Connected`] and ends with [`HostEvent::Gone`], even if it
//! was refused. Once it has been accepted, its requests take three steps: each is announced, admitted
//! and sent. The next is announced only after that, so a host that must wait is slowed down by its
//! own socket. A driver that asks its host for a payload says [`HostEvent::Fetching`] before it sends
//! the request, and may announce others meanwhile. Nothing here depends on the protocol that the host speaks.
//!
//! A registered host's writes must all be fetched so, and it must be asked for the payload only afterwards.
//! That request must reach it behind the answers that the driver has been given so far.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Tag, VolumeAddress};
use crate::types::extent::{Extent, Piece, SECTOR};
use crate::types::fence::{
    Attachment, ClaimTerms, Ending, FencingToken, Grant, GrantId, GuestId, HostAttachment,
    ProcessRecord, Profile, ReservationChange, Role,
};
use crate::types::ids::{VolumeId, newtype};
use crate::types::outcome::{Failure, Outcome};
use crate::types::position::{Era, Index};
use crate::types::snapshot::Bitmaps;
use crate::types::time::Instant;

newtype! {
    /// The driver's id for a host's connection. It is never reused.
    ConnectionId(u64)
}
newtype! {
    /// The gateway's id for one check of a host.
    CheckId(u64)
}

/// Says who a host is, and which volume it wants. The driver has checked that it may use that.
#[derive(Clone, Debug)]
pub struct Handshake {
    pub address: VolumeAddress,
    /// The name in the host's certificate, or else its address. A local host has none.
    pub host: Option<String>,
    /// Whether that is the name in a certificate.
    pub is_certified: bool,
    pub attachment: Attachment,
    pub identity: Identity,
}

/// What tells a writer from the one that replaces it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Identity {
    /// Nothing does. This adds nothing to the log, so it also suits a question about the size.
    Anonymous,
    /// A process on the gateway's machine that has no grant yet. It `is_inherited` if it may have
    /// used the volume before there were grants.
    NewProcess { seat: Option<String>, is_inherited: bool, role: Role, profile: Profile },
    /// Such a process with its recorded grant. Its open connections are one path.
    Process { seat: Option<String>, record: ProcessRecord },
    /// A host that shows its grant. The connection is a new path, whose first write ends the earlier ones.
    Token { seat: Option<String>, grant: Grant },
    /// Asks for a grant that another connection will show, and sends no request. A caller that `is_remote` may die
    /// unnoticed, so after a wait it is answered `Held`, and has to ask again.
    Claim { seat: Option<String>, terms: ClaimTerms, is_remote: bool },
    /// Stands for a process that has ended, and only ends all the paths of its grant. The `ending` is
    /// given for a guest that is known not to have migrated.
    Ended { seat: Option<String>, grant: Grant, ending: Option<Ending> },
    /// Stands for a living process that has not reconnected since the gateway started. It sends no request, and
    /// lets the gateway say that the process is still there.
    Idle { seat: Option<String>, grant: Grant, guest: Option<GuestId> },
    /// One path of the registered host that the handshake names. The manager does not vouch for it, so the driver
    /// connects again until the shard serves. Its keep-alives answer its checks. They come within
    /// `keep_alive` of each other, unless that is zero.
    Host { attached: HostAttachment, host_id: [u8; 16], keep_alive: Duration },
}

impl Identity {
    pub(super) fn seat(&self) -> Option<&String> {
        match self {
            Identity::Anonymous | Identity::Host { .. } => None,
            Identity::NewProcess { seat, .. }
            | Identity::Process { seat, .. }
            | Identity::Token { seat, .. }
            | Identity::Ended { seat, .. }
            | Identity::Idle { seat, .. }
            | Identity::Claim { seat, .. } => seat.as_ref(),
        }
    }
}

/// What a host is told at the end of its handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Accepted {
    /// In bytes.
    pub size: u64,
    pub grant: Option<Grant>,
}

/// What the manager says of a volume whose shard is out of reach. It must have been asked after the
/// handshake began, because the volume may grow at any time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    /// In bytes.
    pub size: u64,
    /// Whether it leads, and has heard the shard serve. If not, it might have missed a growth.
    pub is_sure: bool,
    /// See [`FenceStatus::last_fence`](crate::types::fence::FenceStatus::last_fence). It may be old.
    pub last_fence: GrantId,
}

/// What is known of a request before its payload is read.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// The number of data bytes that it reads or writes.
    pub bytes: u64,
    pub writes: bool,
    /// Whether it reads no more than sector 0, as a migration's destination does when it starts.
    pub is_glance: bool,
    /// Whether it passes the operator's limits and the other connections' requests, as a flush does. The only
    /// write that is announced so is a change of reservations.
    pub is_exempt: bool,
    /// Whether it is a connection's first write, and the driver has left the check of its host to the gateway.
    pub is_unseen: bool,
    /// When it began to wait for the gateway.
    pub since: Instant,
}

/// A host's request, of any size.
#[derive(Clone, Debug)]
pub enum HostRequest {
    Read(Extent),
    /// Writes data or zeros. A registered host's must fit one entry of the log.
    Write(Piece),
    /// Asks which ranges of the extent hold data.
    Map(Extent),
    /// The same for a snapshot's image, with the blocks that have been written since older ones.
    MapWritten(Extent, Box<Bitmaps>),
    /// Fails if the host has been fenced, or if no copy can say.
    Flush,
    /// This and the next are a registered host's.
    Reserve(ReservationChange),
    /// Asks for a report of the persistent reservations.
    Reservations,
}

impl HostRequest {
    /// How it is announced, by a driver that has all of it already.
    pub fn demand(&self, since: Instant) -> Demand {
        let (bytes, writes, is_glance) = match self {
            HostRequest::Read(extent) => (extent.len, false, extent.end() <= SECTOR),
            HostRequest::Write(piece) => (piece.payload(), true, false),
            HostRequest::Map(extent) | HostRequest::MapWritten(extent, _) => {
                (0, false, extent.end() <= SECTOR)
            }
            HostRequest::Flush | HostRequest::Reservations => (0, false, true),
            HostRequest::Reserve(_) => (0, true, false),
        };
        let is_exempt = matches!(self, HostRequest::Flush | HostRequest::Reserve(_));
        Demand { bytes, writes, is_glance, is_exempt, is_unseen: false, since }
    }
}

/// A registered host's last paths by one socket, the newest first. Each has its token, and how many of its writes had
/// been answered. A host that still has that socket has sent none of those again.
///
/// The last mark of the newest comes with them, for the commands that wait until the next path is open.
#[derive(Clone, Debug, Default)]
pub struct FormerPaths(pub(super) Vec<(FencingToken, u64)>, pub(super) Option<(Era, Index)>);

/// A driver that cannot see what a host has read says that at least so many replies are unread.
pub const UNREAD_PRESUMED: u64 = 8192;

/// What the driver says about one connection.
#[derive(Debug)]
pub enum HostEvent {
    /// One [`HostEffect::Greet`] answers it within 10 seconds, plus the wait for a voucher.
    Connected(Box<Handshake>),
    /// It has been accepted for a snapshot's image of this volume, whose limits apply to it.
    ReadsSnapshotOf(VolumeId),
    /// The driver has opened it in place of [these](super::Gateway::paths_of), and the host has noticed nothing.
    Follows(FormerPaths),
    /// The next request has begun to arrive. [`HostEffect::Admitted`] follows, unless
    /// [`Gateway::is_admitted`](super::Gateway::is_admitted) holds at once. The host has been checked
    /// `checks` times since its last reply.
    Announced { demand: Demand, checks: usize },
    /// The announced request gives up its place or its admission. It may be announced again.
    Withdrawn,
    /// The host is being asked for the admitted request's payload. The request keeps its room until it
    /// is sent with this tag, and the next may be announced at once.
    Fetching(Tag),
    /// That payload will not come, so its request gives up its room. Nothing answers it.
    Unfetched(Tag),
    /// The admitted request, and how long it has waited. One [`HostEffect::Done`] answers it within
    /// 10 seconds, including that wait, less any for an operator's limit. The tag is below 2^63.
    Sent(Tag, HostRequest, Duration),
    /// Answers [`HostEffect::Check`]. `checks` is as above.
    Seen { check: CheckId, is_there: bool, checks: usize },
    /// Answers [`HostEffect::Record`] with the [updated](ProcessRecord::updated) record, unless it failed.
    /// At a first use it may have a grant that has been claimed since, under which the connection then goes on.
    Recorded(Option<ProcessRecord>),
    /// Answers [`HostEffect::AskManager`] within seconds.
    Vouched(Option<Voucher>),
    /// Why the directory no longer lets the host use the volume, if it does not. That fails requests
    /// early. The shard's log has the last word on the others.
    Barred(Option<Failure>),
    /// Answers [`HostEffect::CountUnread`], with its `of`. The host has read all but `at_most` the last replies.
    /// From [`UNREAD_PRESUMED`] on, that is only presumed.
    Unread { of: u64, at_most: u64 },
    /// The gateway is stopping, and the host has read the reply to every request that was begun.
    Settled,
    /// The connection has ended. It was `answered` if its host is known to have had every reply. Its
    /// requests are not sent again, and each is done once it can no longer land on a later write.
    Gone { answered: bool },
}

/// What the gateway asks of the driver for one connection, which may have gone meanwhile.
#[derive(Debug)]
pub enum HostEffect {
    /// End the handshake so.
    Greet(Result<Accepted, Failure>),
    /// Keep this for as long as the process lives, even if the gateway does not.
    Record(ProcessRecord),
    /// Get a [`Voucher`] for the volume.
    AskManager,
    /// The announced request has been admitted after a wait.
    Admitted,
    /// Find out whether the host still waits for its replies.
    Check(CheckId, Proof),
    /// Nothing waits for that check any more.
    DropCheck(CheckId),
    /// This path of a registered host has lapsed, so it no longer shows that the host has outlasted a split. Or it is
    /// older than version 21, and has not named its machine. Open another.
    /// It is said at each tick until the path has gone.
    Lapsed,
    /// Say how many of the replies so far the host may not have read. If nothing shows that, say nothing.
    CountUnread { of: u64 },
    /// A request `is_unserved` if the lack of a serving copy has failed it while its host waited.
    Done { tag: Tag, result: Result<Outcome, Failure>, is_unserved: bool },
}

/// What a check must show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// That the host is there at some moment after the check was asked for. It fails within seconds.
    Fresh,
    /// That the host was there a moment before the answer. It may wait for as long as the host is silent.
    Recent,
    /// The same as `Fresh`, but it fails at once if the host would have to be asked.
    Immediate,
    /// That a registered host has answered something which was sent after the check was asked for. It may wait for ever.
    Echo,
}
