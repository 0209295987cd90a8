//! The messages that nodes, gateways and witnesses exchange.
//!
//! Most messages carry the sender's whole state for a group rather than a change to it. They are
//! sent whenever that state changes and on every new connection, so nothing needs a retry timer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::dirty::{MapPart, SealedState};
use crate::log::fence::LastWritesEdit;
use crate::log::snapshots::Snapshots;
use crate::log::{Entry, FenceUpdate, Place, Tail, Write};
use crate::membership::{Announcement, Report};
use crate::types::claim::Claim;
use crate::types::config::{Config, ConfigId, LogPoint, Seal, TailLimit, Term, Timeline};
use crate::types::extent::{Extent, Piece};
use crate::types::fence::{FencePolicy, FencingToken, Grant};
use crate::types::ids::{
    GroupId, GroupKey, Incarnation, NodeId, ShardIndex, Site, VolumeId, newtype,
};
use crate::types::layout::Placement;
use crate::types::outcome::{Failure, Outcome};
use crate::types::position::{Index, Position, RequestId, View};
use crate::types::resync::{
    Attempt, Basis, ChunkId, Lineage, Need, ResumePoint, RoomVerdict, RoomWanted, StagingId, Turn,
    Unchanged,
};
use crate::types::scope::Pass;
use crate::types::scrub::LostSectors;
use crate::types::snapshot::{Bitmaps, SnapshotMark};
use crate::types::stages::NodeTimes;
use crate::types::status::Exposure;
use crate::types::store::{Digests, LostSum};
use crate::types::time::Instant;
use crate::types::validate::RECORD_LEN_MAX;
use crate::types::version::Version;
use crate::util::since_20;
use crate::util::tables::SmallVec;
use crate::wire::heartbeat::Heartbeat;
use crate::wire::named::Named;

/// The two ordered streams of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Channel {
    /// Heartbeats, which must never queue behind data.
    Heartbeat,
    Data,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Heartbeat(Heartbeat),
    Group(GroupId, GroupMessage),
    /// A heartbeat on the data channel: a copy for when the other channel may be stuck, or a lease
    /// check on a busy connection.
    RedundantHeartbeat(Heartbeat),
    /// Bytes with no meaning, which test a path that has failed.
    Padding(Bytes),
    /// Asks for these bytes back as padding, to test a path in both directions.
    Ping(Bytes),
    /// A heartbeat whose sender needs no others for now. One that asks is answered at once.
    CalmHeartbeat {
        heartbeat: Heartbeat,
        asks: bool,
        channel: Channel,
    },
    /// Tells a witness that a lane has been silent towards the sender for so long. It is only a hint to ask.
    Late(NodeId, Duration),
}

impl Message {
    /// No encoded message or journal record is longer than this.
    pub const LEN_MAX: usize = RECORD_LEN_MAX;

    pub fn channel(&self) -> Channel {
        match self {
            Message::Heartbeat(_) | Message::Late(..) => Channel::Heartbeat,
            Message::CalmHeartbeat { channel, .. } => *channel,
            Message::Group(..)
            | Message::RedundantHeartbeat(_)
            | Message::Padding(_)
            | Message::Ping(_) => Channel::Data,
        }
    }

    /// Whether it may lie unread until its receiver [looks for it](crate::Machine::due_heartbeats), or another
    /// message follows it on its channel. Only the sender knows that.
    pub fn may_wait(&self) -> bool {
        matches!(self, Message::Heartbeat(heartbeat) | Message::CalmHeartbeat { heartbeat, .. } if heartbeat.may_wait)
    }

    /// Notes that it has lain unread for so long.
    pub fn note_wait(&mut self, waited: Duration) {
        if let Message::Heartbeat(heartbeat) | Message::CalmHeartbeat { heartbeat, .. } = self {
            heartbeat.waited_micros = waited.as_micros().try_into().unwrap_or(u32::MAX);
        }
    }
}

/// A message about one group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GroupMessage {
    // Between a gateway and a node.
    /// Asks for a [`GroupMessage::Route`] now and whenever it changes.
    Watch {
        site: Site,
        /// Set if the gateway was cut off from the shard, and has had no open route since.
        cut_off_in: Option<CutOffIn>,
    },
    /// The furthest write of a shard that the gateway has had acknowledged. It goes before the `Watch`.
    Acknowledged(ShardIndex, LogPoint),
    /// The absence is given if the gateway's site has no member, and is not held.
    /// The shard is that of the node's copy, if it has one.
    Route(Route, Option<Absence>, Option<ShardIndex>),
    Request(RequestId, Request),
    Reply(RequestId, Reply, NodeTimes),
    /// The reading of the node's clock is a newer mark than the last heartbeat's.
    Ask(Question, Instant),
    /// The question as it was asked, and whether the answer is yes.
    Answer(Question, bool),

    // Between a node and a witness. The key proves that the node has been given a placement.
    Report(GroupKey, Box<Report>, Named),
    /// The copy's own witness decides, so this one should no longer try to take over.
    Withdraw,
    /// A member sends its active configuration to every witness, so that a standby is never far
    /// behind. So does an intact copy at a site that is out, which thereby vouches for the survivor.
    Active {
        key: GroupKey,
        config: Config,
        promised: Option<Term>,
    },
    /// A trusted member of an established view sends these to every witness, which keeps them for a
    /// promotion. They precede any [`Raise`] of that view, and so are saved with it.
    TailLimits(ConfigId, Vec<TailLimit>),
    Progress(Progress),
    Announcement(Box<Announcement>, Named),
    /// Asks for the last report or announcement again, in full. A gateway shows its passes again.
    Repeat,

    // Between a member and a witness or a stale copy. A request is answered once, unless a newer one replaces it.
    AskWatermark(GroupKey, Box<WatermarkRequest>),
    /// Only a witness is sent these.
    RaiseFurther(FurtherRaise),
    Watermark(Box<Watermark>),

    // Between the copies of a shard.
    /// The sender's status. If `asks` is set, the receiver sends its own in return.
    PeerStatus {
        peer_status: Box<PeerStatus>,
        asks: bool,
    },
    Open(Box<Opening>),
    InView(View, ViewMessage),
    Resync(Attempt, Box<ResyncMessage>),
    /// A resync chunk or a probe has arrived, whatever becomes of it.
    Receipt,
    /// Asks only for a receipt, to time the path.
    Probe,

    // Between the sequencers of a group's shards.
    Snapshot(Timeline, SnapshotMark, SnapshotMessage),

    /// A member asks a gateway to tell the log whether the client with this grant is still there.
    RollCall(Grant),

    /// A source tells its witness of all the resyncs that it feeds and that need a turn.
    Needs(Vec<Need>),
    /// The answer about this joiner, whenever it changes.
    Turn(NodeId, Turn),

    /// A member asks a gateway to tell the log whether a registered host still has this path after this entry.
    Inquiry(Grant, Index),

    /// A gateway shows those of a shard before it says anything else of that, and each new one as it gets it.
    Pass(Box<Pass>),

    /// A member asks a gateway to tell the log that it has outlasted the loss of a site at this entry.
    Muster(VolumeId, Index),

    /// A member tells a gateway that this entry has aborted the commands of the registered host with this path.
    Aborted(Grant, Index),
}

impl GroupMessage {
    /// The key in a message that a witness takes from nodes that it has never heard of. A driver must
    /// not deliver the message unless this is the group's key. Every other message that can change a group
    /// is taken only from peers that the receiver's configuration or layout names.
    pub fn group_key(&self) -> Option<GroupKey> {
        match self {
            GroupMessage::Report(key, ..)
            | GroupMessage::AskWatermark(key, _)
            | GroupMessage::Active { key, .. } => Some(*key),
            _ => None,
        }
    }

    /// The bytes of volumes' data that the message carries.
    pub fn payload(&self) -> u64 {
        let sum = |pieces: &[Piece]| pieces.iter().map(Piece::payload).sum();
        match self {
            GroupMessage::Request(_, Request::Write { write, .. }) => write.piece.payload(),
            GroupMessage::Open(opening) => opening.suffix.payload(),
            GroupMessage::InView(
                _,
                ViewMessage::Forward(Forward { entry, .. }) | ViewMessage::Append(_, entry),
            ) => entry.payload(),
            GroupMessage::InView(_, ViewMessage::Fetched(_, pieces))
            | GroupMessage::Reply(_, Reply::Done(Outcome::Read(pieces)), _) => sum(pieces),
            GroupMessage::Resync(_, message) => match &**message {
                ResyncMessage::Chunk { pieces, sums, .. } => {
                    sum(pieces) + sums.iter().map(|it| it.rotten.len() as u64).sum::<u64>()
                }
                _ => 0,
            },
            _ => 0,
        }
    }
}

newtype! {
    /// Pairs a fetch with its answer, within one view.
    FetchId(u32)
}

newtype! {
    /// Names a period in which a site has no member and is not held, by the count of its losses.
    Absence(u32)
}

/// When a gateway was cut off from a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutOffIn {
    Absence(Absence),
    /// It has never had an open route, so it cannot know. The member assumes the present absence, if any.
    Unknown,
}

/// Whether a copy takes a gateway's requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Route {
    Open(Preference),
    /// Not now, but it is worth waiting.
    Soon,
    Closed,
}

/// Which of a site's open copies a gateway should use, the best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Preference {
    Leader,
    /// Its writes pass through the leader, which costs one more hop within the site.
    Sibling,
    /// Its disk has lately been too slow to read, so even a copy at the other site is better.
    SlowToRead,
    /// It is too slow to read just now, so even a copy that has lately been so is better.
    BehindOnReads,
    /// Its disk is nearly full, so it takes reads and trims but refuses data.
    NearlyFull,
    /// The group takes no writes for now, so they should wait at the gateway.
    HoldsWrites,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Read(VolumeId, Extent, FencingToken),
    Map(VolumeId, Extent, FencingToken),
    Describe(VolumeId),
    /// It must be numbered before `expires` on the receiver's clock, or not at all.
    Write {
        #[serde(deserialize_with = "crate::util::codec::shared")]
        write: Arc<Write>,
        expires: Instant,
        /// A reading of that clock. The write lands on one that has arrived since only if its gateway agrees.
        mark: Instant,
        setbacks: Setbacks,
    },
    /// It expires as a write does.
    Change {
        update: Box<FenceUpdate>,
        expires: Instant,
    },
    /// Asks for a description whose index also follows every write that may have been acknowledged.
    /// It is answered `Held` while a gateway has reported a backlog for the volume.
    Date(VolumeId),
    /// A read that may do without a lease check of its own, with the gateway's clock as it is sent.
    LocalRead(VolumeId, Extent, FencingToken, Instant),
    /// A map of a snapshot's image.
    MapWritten(VolumeId, Extent, FencingToken, Box<Bitmaps>),
    /// Asks whether a host has been fenced. It is answered as written if not.
    Flush(VolumeId, FencingToken),
    /// Asks for a report of the persistent reservations. It is as fresh as a read.
    Reservations(VolumeId, FencingToken),
    /// A [`LocalRead`](Request::LocalRead) if the group's layout says so, and otherwise a plain read.
    DatedRead(VolumeId, Extent, FencingToken, Instant),
}

impl Request {
    /// It may be a snapshot's image.
    pub(crate) fn volume(&self) -> VolumeId {
        match self {
            Request::Write { write, .. } => write.volume,
            Request::Change { update, .. } => update.volume,
            Request::Read(volume, ..)
            | Request::Map(volume, ..)
            | Request::Describe(volume)
            | Request::Date(volume)
            | Request::LocalRead(volume, ..)
            | Request::MapWritten(volume, ..)
            | Request::Flush(volume, _)
            | Request::Reservations(volume, _)
            | Request::DatedRead(volume, ..) => *volume,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Done(Outcome),
    /// A write or a change of fences has committed at this point of the log.
    Committed(LogPoint),
    Failed(Failure),
    /// Send it again. A write may or may not be in the log.
    Retry,
    /// The write may have been about to land on a later one, and its gateway has not said in time that
    /// it still wants it. Send it again if it does.
    Overtaken,
}

/// What has become of a write's earlier sendings.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Setbacks {
    /// How often it has had [`Reply::Overtaken`].
    pub overtaken: u8,
    /// Whether it has had [`Failure::Uncovered`], so that it must leave nothing out.
    pub is_whole: bool,
}

newtype! {
    /// Counts the entries that a member forwards in one view. It wraps around.
    Serial(u32)
}

newtype! {
    /// Counts the writes that wait for their order at one member, in one view.
    Ticket(u64)
}

/// Asks a gateway whether a write may be ordered after every write that has been issued so far.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Question {
    pub view: View,
    pub write: RequestId,
    pub concern: Concern,
}

/// What waits for the answer to a [`Question`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Concern {
    /// The write itself, at the member that asks.
    Own(Ticket),
    /// The write itself, at the sequencer.
    Forwarded(Serial, Ticket),
    /// Another write, which would go beneath it.
    Cover(Ticket),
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

/// A member's request to a recorder. See `node/replica/watermark.rs`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatermarkRequest {
    /// Requests share it if they differ only in a rising position, and in the count.
    pub id: u32,
    pub config: ConfigId,
    /// It is given while the shard's members lie in one site.
    pub claim: Option<Claim>,
    /// What to save first, if anything.
    pub raise: Option<Raise>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Raise {
    /// The last entry that is durable at every member.
    pub position: Position,
    /// The stale copies that the member may ask to save later positions.
    pub recorders: SmallVec<NodeId>,
    /// The revision of the member's layout, which places those copies.
    pub layout_revision: u64,
    /// What is at risk up to that position, so that the count outlives the member.
    pub at_risk: Exposure,
}

/// Repeats the sender's last [`WatermarkRequest`] on this connection, with a later position.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FurtherRaise {
    pub id: u32,
    pub position: Position,
    pub at_risk: Exposure,
}

/// What a recorder knows of a shard's log, in the timeline of the request.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Watermark {
    pub id: u32,
    /// The index in the request's [`Raise`].
    pub asked: Option<Index>,
    /// Whether that has been saved.
    pub is_raised: bool,
    /// Whether it comes from a witness that has a record of the group.
    pub knows_group: bool,
    /// A witness's configuration, if it is newer than the request's.
    pub newer: Option<Config>,
    /// The number of another run's [`Claim`], if the request is refused because of it.
    pub rival: Option<u64>,
    /// How far every member's log must reach.
    pub index: Option<Index>,
    /// The last position that was saved by a [`Raise`].
    pub position: Option<Position>,
    /// The stale copies that may have saved a later one.
    pub recorders: SmallVec<NodeId>,
    /// A layout that is at least this new lacks such a copy only if that has lost its placement.
    pub layout_revision: u64,
}

impl Watermark {
    /// The answer of a recorder that knows nothing.
    pub(crate) fn empty_for(request: &WatermarkRequest) -> Watermark {
        let asked = request.raise.as_ref().map(|it| it.position.index);
        Watermark { id: request.id, asked, ..Watermark::default() }
    }

    /// What a witness sends unasked to a run that another has replaced. No answer looks like it, since a
    /// refusal never has `knows_group`.
    pub(crate) fn of_replacement() -> Watermark {
        Watermark { knows_group: true, rival: Some(0), ..Watermark::default() }
    }

    pub(crate) fn is_of_replacement(&self) -> bool {
        self.knows_group && self.rival.is_some()
    }
}

/// A copy's status, as sent to the other copies of its shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    pub placement: Placement,
    pub view_nonce: ViewNonce,
    pub promised: Option<Term>,
    pub active_config: Option<Config>,
    /// Whether it has accepted a newer configuration, which may or may not have become active.
    pub has_accepted: bool,
    /// The proposal that it has given up waiting for. A copy that is out can no longer be admitted by it.
    pub set_aside: Option<ConfigId>,
    pub member_state: MemberState,
    /// Whether its disk has no room for more data.
    pub full: bool,
    pub disk: DiskSpeed,
    /// Whether a witness that can decide is within its reach.
    pub has_witness: bool,
    /// Whether it is trusted, but does not know that of the other members on its disk.
    pub awaits_lanes: bool,
    /// Given only by a trusted member of an established view.
    pub tail_limits: Vec<TailLimit>,
    /// The last two runs that it has heard of each other copy, from which a run can tell that it has
    /// been replaced.
    pub heard_runs: Vec<HeardRun>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeardRun {
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// Counts how often that node's run has changed, since two runs may take turns.
    pub serial: u32,
}

/// Whether a copy's disk keeps up the least pace that is asked of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskSpeed {
    #[default]
    Normal,
    /// It has lately been too slow, or the copy lacks blocks or room, so no other copy leaves for being
    /// slow beside it.
    Slow,
    /// It has been too slow for seconds while other members' disks have not, so the copy leaves the
    /// shard, or stays out.
    TooSlow,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberState {
    /// The copy is not current, and knows of no reason why the members should not serve.
    Out,
    /// The copy's configuration has not been confirmed since it started, or it is being promoted.
    Unconfirmed,
    Member {
        readiness: Readiness,
        credit: Credit,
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

/// How far a member's log can be believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Credit {
    /// It is known to have lost records.
    Damaged,
    /// The node has restarted, and has yet to hear a witness or a stale copy that may know better.
    Unchecked,
    /// It looks whole, but the node has restarted and its disk may have been rolled back.
    Unvouched,
    Trusted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Readiness {
    Ready,
    /// It cannot reach some member.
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ViewMessage {
    /// To the member that the sender gets its entries from, which answers each with one of the next two.
    Forward(Forward),
    Numbered(Serial, Index, Option<Box<Place>>),
    Refused(Serial, Refusal),
    /// The sequencer has a [`Question`] for the gateway of a forwarded write.
    Ask(Serial, Ticket),
    Answer(Ticket, bool),
    Append(Index, Entry),
    /// From each member to all the others.
    Reached(Reached),
    /// Asks for a good copy of what failed its checksum.
    Fetch {
        id: FetchId,
        volume: VolumeId,
        extents: Vec<Extent>,
    },
    /// Answers need not come in the order of the fetches.
    Fetched(FetchId, Vec<Piece>),
    /// Asks the sequencer to log the deletion of a volume that the sender freed while it was out.
    Deleted(VolumeId),
    /// Asks the sequencer, which may not hear the manager, to log a volume's fence policy.
    Fence(VolumeId, Box<FencePolicy>),
    /// A member's answer to the [`Entry::Compare`] at this index, and whether it has lost a file. If so,
    /// the pass goes on with its repairs, but does not count that copy as compared.
    Digests(Index, Digests, #[serde(default, with = "since_20")] bool),
    /// Asks the sequencer to log an [`Entry::Rescrub`] for the sender.
    Rescrub,
    /// The bytes of writes that the receiver may admit while they outpace a resync that the sender
    /// feeds, or `None` for no limit.
    Allowance(Option<u64>),
    /// Asks the sequencer, which may not hear the manager, to log the version that is in force.
    Version(Version),
    /// Asks the sequencer to log an [`Entry::Cut`].
    Cut(Site),
    /// Asks for each [`Reached`] at once, for some seconds. See `node/view/acks.rs`.
    Await,
}

/// The steps by which shards agree on an instant, in order. See `node/view/snapshot.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotMessage {
    Ask,
    Ready,
    /// Number no write until told to take the snapshot, or for this long.
    Hold(Duration),
    Held,
    Take,
    /// I have prepared the rollback that keeps this snapshot. Have you? See `node/view/rollback.rs`.
    Poll,
    Vote(bool),
}

/// A gateway's entry on its way to the sequencer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forward {
    pub serial: Serial,
    pub entry: Entry,
    /// On the receiver's clock.
    pub expires: Instant,
    /// The member that took it from the gateway.
    pub entered_at: NodeId,
    /// The end of that member's log when it admitted the entry.
    pub mark: Index,
    pub setbacks: Setbacks,
}

/// Why an entry gets no index.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Refusal {
    Expired,
    /// See [`Reply::Overtaken`].
    Overtaken,
}

/// How far a member's log has got.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reached {
    pub durable: Index,
    /// The sender's commit index. It keeps the tail short at a member that does not hear from some
    /// third one.
    pub committed: Index,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ResyncMessage {
    // From the source.
    /// Go on with `staging` if it has passed `staged`; else start it afresh on `basis`, if given.
    Begin {
        config: ConfigId,
        staging: StagingId,
        staged: Option<ResumePoint>,
        basis: Option<Basis>,
        /// The volumes that the source's log has, or has deleted on the operator's order. One that was
        /// given up is not among them, so a joiner that has it saves it.
        volumes: BTreeSet<VolumeId>,
        /// What the source knows that it cannot read. A layer that is started afresh may have it.
        lost: LostSectors,
        /// The source's. The attempt ends when one is taken or deleted.
        snapshots: Snapshots,
        #[serde(default, with = "since_20")]
        lineage: Option<Lineage>,
    },
    Survey {
        volume: VolumeId,
        from: u64,
    },
    /// `needs` is the room that the rest will take. Nothing reads it.
    Chunk {
        id: ChunkId,
        volume: VolumeId,
        pieces: Vec<Piece>,
        /// What the source knows of the lost pieces, in ascending order.
        sums: Vec<LostSum>,
        needs: u64,
        #[serde(default, with = "since_20")]
        unchanged: Option<Unchanged>,
    },
    AskRoom,
    /// The volumes whose deletion is committed in the source's log.
    Deleted(BTreeSet<VolumeId>),
    /// Part of the dirty map of another absent copy.
    MapPart(Box<MapPart>),
    /// The staged layer is complete, and this goes with it.
    Seal(Seal, Box<SealedState>),
    /// The joiner is a member that was omitted, and may take this sealed layer as its image at once.
    Readmit(Seal),

    // From the joiner, each once it is durable. `room` is its free space.
    Begun {
        reached: ChunkId,
        room: u64,
        /// About how many bytes of earlier layers it frees as their blocks are staged again.
        set_aside: u64,
        gives_up: bool,
        /// The snapshots' images that it has already.
        shared: BTreeSet<VolumeId>,
        /// The clones that it lacks, and will put on top of their origins.
        new_clones: BTreeSet<VolumeId>,
        /// The last entry that its store has, if `Begin` had a lineage.
        #[serde(default, with = "since_20")]
        store_at: Option<LogPoint>,
    },
    Room(u64),
    /// The dirty map says nothing about my image.
    Unrelated,
    Surveyed(Digests),
    Staged {
        id: ChunkId,
        room: u64,
    },
    /// The next answer waits until diverged data has been saved, which is taking long.
    Delayed,
    MapPartStored,
    Sealed(Seal),

    /// From a source of version 19, which sends no data until it has the answer.
    Reserve(Option<RoomWanted>),
    Reserved(RoomVerdict),
    /// From the source, and answered like a `MapPart`. The attempt's seal then has no last writes.
    LastWrites(Vec<LastWritesEdit>),
    /// From the source, which waits for room. The joiner frees all that it can.
    LacksRoom,
    /// From the source. The joiner frees its staged layer, and answers `Unrelated`.
    GiveBack,
}
