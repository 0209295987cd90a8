//! The messages that nodes, gateways and witnesses exchange.
//!
//! Most messages carry the sender's whole state for a group rather than a change to it. They are
//! sent whenever that state changes and on every new connection, so nothing needs a retry timer.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::membership::{Announcement, Report};
use crate::types::config::{Config, ConfigId, Seal, Term};
use crate::types::disk_state::DiskState;
use crate::types::extent::{Extent, Piece};
use crate::types::fence::FencePolicy;
use crate::types::ids::{GroupId, GroupKey, Incarnation, NodeId, Site, VolumeId};
use crate::types::layout::Placement;
use crate::types::log::{Entry, Index, Position, RequestId, SessionUpdate, Tail, View, Write};
use crate::types::outcome::{Failure, Outcome};
use crate::types::resync::{Attempt, Basis, ChunkId, ReplicaSnapshot, ResumePoint, StagingId};
use crate::types::stages::ReplicaTimes;
use crate::types::status::Exposure;
use crate::types::store::Digests;
use crate::types::time::Instant;
use crate::util::tables::SmallVec;

/// The two ordered streams of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lane {
    /// Heartbeats, which must never queue behind data.
    Heartbeat,
    Data,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Heartbeat(Heartbeat),
    Group(GroupId, GroupMessage),
    /// A duplicate of a heartbeat, for when the heartbeats' own lane may be stuck.
    RedundantHeartbeat(Heartbeat),
}

impl Message {
    /// No encoded message or journal record is longer than this.
    pub const LEN_MAX: usize = 48 << 20;

    pub fn lane(&self) -> Lane {
        match self {
            Message::Heartbeat(_) => Lane::Heartbeat,
            Message::Group(..) | Message::RedundantHeartbeat(_) => Lane::Data,
        }
    }
}

/// The periodic message that shows a process to be alive and renews its peer's lease.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The sender's clock at the time of sending.
    pub(crate) clock: Instant,
    /// The latest reading of the receiver's clock that the sender has received.
    pub(crate) echo: Option<Instant>,
    /// How long ago the sender received that reading. It is used only to measure the round trip.
    pub(crate) echo_held: Duration,
    /// How many group messages the sender has sent on this connection.
    pub(crate) sent: u64,
    /// How many of those messages must have arrived for the echo to count as a lease.
    pub(crate) last_revocation: u64,
    /// Whether the receiver should answer at once, instead of in its next round.
    pub(crate) wants_echo: bool,
}

/// A message about one group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GroupMessage {
    // Between a gateway and a node.
    /// Asks for a [`GroupMessage::Route`] now and whenever it changes.
    Watch {
        site: Site,
    },
    Route(Route),
    Request(RequestId, Request),
    Reply(RequestId, Reply),

    // Between a node and a witness. The key proves that the node has been given a placement.
    Report(GroupKey, Box<Report>),
    /// A member sends its active configuration to every witness, so that a standby is never far
    /// behind.
    Active {
        key: GroupKey,
        config: Config,
        promised: Option<Term>,
    },
    Progress(Progress),
    Announcement(Box<Announcement>),

    // Between the replicas of a shard.
    /// The sender's status. If `asks` is set, the receiver sends its own in return.
    PeerStatus {
        peer_status: Box<PeerStatus>,
        asks: bool,
    },
    Open(Box<Opening>),
    InView(View, ViewMessage),
    Resync(Attempt, Box<ResyncMessage>),
    /// Acknowledges the arrival of a resync chunk or a `Probe`, even if the receiver discards it.
    Receipt,
    /// Asks only for a receipt, to time the path.
    Probe,
}

impl GroupMessage {
    /// The key in a message that a witness takes from nodes that it has never heard of. A driver must
    /// not deliver the message unless this is the group's key. Every other message that can change a group
    /// is taken only from peers that the receiver's configuration or layout names.
    pub fn group_key(&self) -> Option<GroupKey> {
        match self {
            GroupMessage::Report(key, _) | GroupMessage::Active { key, .. } => Some(*key),
            _ => None,
        }
    }
}

/// Whether a replica takes a gateway's requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Route {
    Open(Preference),
    /// The replica cannot serve now but expects to, so the gateway should wait.
    Soon,
    Closed,
}

/// Which of a site's open replicas a gateway should use, the best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Preference {
    Leader,
    /// The site's other member. Its writes pass through the leader, which costs one more hop within
    /// the site.
    Sibling,
    /// The replica's disk is nearly full, so it takes reads and trims but refuses data.
    NearlyFull,
}

/// What a gateway asks of a replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Read(VolumeId, Extent),
    Map(VolumeId, Extent),
    /// A write, which must be numbered before `expires` on the receiver's clock, or not at all.
    Write {
        write: Write,
        expires: Instant,
    },
    /// The beginning or end of a connection to an exclusive volume. It expires as a write does.
    Session {
        update: Box<SessionUpdate>,
        expires: Instant,
    },
}

/// A replica's answer to a [`Request`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Done(Outcome),
    Failed(Failure),
    /// The gateway should send the request again. A write may or may not be in the log.
    Retry,
    /// A write or a session change has committed.
    Written(ReplicaTimes),
}

/// How far a shard has got. With it a witness can detect an old disk, and say what was at risk
/// after the last site has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub config: ConfigId,
    /// Left out by a member that is not yet trusted, which would be vouching for its own disk.
    pub committed: Option<Index>,
    pub at_risk: Exposure,
}

/// A replica's status, as sent to the other replicas of its shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    pub placement: Placement,
    pub view_nonce: ViewNonce,
    pub promised: Option<Term>,
    pub active_config: Option<Config>,
    /// Whether it has accepted a newer configuration, which may or may not have become active.
    pub has_accepted: bool,
    pub member_state: MemberState,
    /// Whether its disk has no room for more data.
    pub full: bool,
    /// Whether a witness that can decide is within its reach.
    pub has_witness: bool,
}

/// A token that is good for entering one view. A newer nonce says that its holder has left that
/// view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewNonce {
    pub incarnation: Incarnation,
    pub serial: u64,
}

impl ViewNonce {
    pub fn supersedes(self, other: ViewNonce) -> bool {
        self.incarnation != other.incarnation || self.serial > other.serial
    }
}

/// Whether a replica counts itself as a member, and if so what its peers need to open a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberState {
    /// The replica is not current, and knows of no reason why the members should not serve.
    Out,
    /// The replica's configuration has not been confirmed since it started, or it is being
    /// promoted.
    Unconfirmed,
    Member {
        readiness: Readiness,
        /// A member that needs a promotion gives `Unverified` or `Damaged`, since its peers must know
        /// whether its log is whole.
        disk_state: DiskState,
        log_end: Position,
        /// The last entry of that log, so that the next view's opener need not send what it has.
        last_entry: Position,
        quorum: QuorumState,
        /// The only member that it cannot work with, if the quorum allows it to go on without one.
        suspect: Option<NodeId>,
        /// The member that the view for which it offers its view nonce must omit.
        omits: Option<NodeId>,
        /// The number that this view must have, if the member may be omitted from others.
        next_view: Option<u32>,
    },
}

/// What a member's log says about how many members a view needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuorumState {
    All,
    /// A change is not known to be committed. The member may be omitted, but may omit no other.
    Changing,
    AllButOne,
}

/// Whether a member is ready to enter a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Readiness {
    Ready,
    /// The replica cannot reach some member.
    Blocked,
    /// A change of configuration is under way.
    Busy,
}

/// The message with which the member that has the newest log opens a view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Opening {
    pub view: View,
    pub view_nonces: Vec<(NodeId, ViewNonce)>,
    /// The members that may lack some of this log's committed entries, or will miss this view's.
    pub omitted: SmallVec<NodeId>,
    /// The opener's last committed entry.
    pub committed: Position,
    /// The opener's log after that entry, or after the recipient's last one if the opener has it too.
    pub suffix: Tail,
}

/// A message between the members of one view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ViewMessage {
    /// Passes a gateway's entry to the sender's upstream member, which answers each in order with
    /// `Numbered` or `Expired`.
    Forward {
        entry: Entry,
        expires: Instant,
    },
    /// The oldest unanswered forwarded entry has been given this index.
    Numbered(Index),
    /// The oldest unanswered forwarded entry had expired, and is not in the log.
    Expired,
    /// The next entry of the log, for a member that does not have its payload.
    Append(Index, Entry),
    /// How far the sender's log has got. Each member sends this to all the others.
    Reached(Reached),
    /// Asks for the sectors that failed their checksum at the sender.
    Fetch {
        volume: VolumeId,
        extents: Vec<Extent>,
    },
    Fetched(Vec<Piece>),
    /// Asks the sequencer to log the deletion of a volume that the sender freed while it was out.
    Deleted(VolumeId),
    /// Asks the sequencer, which may not hear the manager, to log a volume's fence policy.
    Fence(VolumeId, Box<FencePolicy>),
    /// A member's answer to the [`Entry::Compare`] at this index.
    Digests(Index, Digests),
    /// Asks the sequencer to log an [`Entry::Rescrub`] for the sender.
    Rescrub,
}

/// How far a member's log has got.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reached {
    pub durable: Index,
    /// The sender's commit index. It keeps the tail short at a member that does not hear from some
    /// third one.
    pub committed: Index,
}

/// A message between a source and its joiner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ResyncMessage {
    // From the source.
    /// Starts an attempt. The joiner resumes the layer `staging` if it holds every chunk up to
    /// `staged`. Otherwise it starts a new layer on `basis`, if that is given.
    Begin {
        config: ConfigId,
        staging: StagingId,
        staged: Option<ResumePoint>,
        basis: Option<Basis>,
        /// The volumes that the source's log has, or has deleted.
        volumes: BTreeSet<VolumeId>,
    },
    AskDigests {
        volume: VolumeId,
        from: u64,
    },
    /// `needs` is the space, in bytes, that the rest of the resync will take.
    Chunk {
        id: ChunkId,
        volume: VolumeId,
        pieces: Vec<Piece>,
        needs: u64,
    },
    AskFreeSpace,
    /// The volumes whose deletion is committed in the source's log.
    Deleted(BTreeSet<VolumeId>),
    /// The staged layer is complete. The snapshot replaces the joiner's log if it is admitted.
    Seal(Seal, Box<ReplicaSnapshot>),
    /// The joiner is a member that was omitted, and may take this sealed layer as its image at once.
    Readmit(Seal),

    // From the joiner, each once it is durable. `free_bytes` is its space for staging.
    Begun {
        reached: ChunkId,
        free_bytes: u64,
        exports_diverged: bool,
    },
    FreeSpace(u64),
    /// The source's dirty log is not relative to the joiner's image, so the two must compare
    /// digests.
    Unrelated,
    Digests(Digests),
    Staged {
        id: ChunkId,
        free_bytes: u64,
    },
    Sealed(Seal),
}
