//! What passes between a node and the process that drives it.

use std::sync::Arc;

use super::{Diverged, LaneNews, Record};
use super::{WriteBack, WriteBackRefused};
use crate::types::extent::Extent;
use crate::types::ids::{GroupId, Lsn, NodeId, VolumeId, WitnessId, newtype};
use crate::types::layout::{InvalidLayout, Layout, ResyncLimit};
use crate::types::scope::Scopes;
use crate::types::store::{Answer, KeptId, QueryId, StoreOp};
use crate::types::time::WallTime;
use crate::types::version::Version;

/// What a node is told when it starts.
#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub id: NodeId,
    pub witnesses: Vec<WitnessId>,
    /// A random number that is fresh at every start. All of the node's randomness comes from it.
    /// The lanes of a process must be given the same one, by which they are known to be of one run.
    pub seed: u64,
}

newtype! {
    /// Counts the [`NodeOutput::GiveUp`]s of one run.
    GiveUpId(u64)
}

/// What the driver tells a node, apart from ticks and network events.
#[derive(Debug)]
pub enum NodeInput {
    /// A group's layout, from the manager. Repeats are harmless. The node journals it, so it
    /// outlives a restart.
    Layout(Box<Layout>),
    /// The manager's order to delete a group, with every volume of it that the operator has
    /// deleted.
    DeleteGroup(GroupId, Vec<VolumeId>),
    /// This version is in force. The driver repeats that after each start.
    InForce(Version),
    /// What the gateways may reach. The driver gives it before any connection, and again whenever it changes.
    Scopes(Scopes),
    /// The wall clock's reading. The driver gives it before the manager's orders, and once
    /// [`Node::awaited_date`](super::Node::awaited_date) has come.
    WallTime(WallTime),
    /// The records up to this one are durable.
    Synced(Lsn),
    Answer(QueryId, Answer),
    /// The journal is filling up. The node replies with one [`StoreOp::Checkpoint`].
    CheckpointDue,
    /// A checkpoint has found damage, and has recorded blocks of these groups as lost, in their
    /// images or in what is staged for them. Repeats are harmless.
    BlocksLost(Vec<GroupId>),
    /// Whether the disk is full or has been stuck for [`crate::types::time::DISK_TIMEOUT`].
    DiskStalled(bool),
    /// Whether a file that the node has open is one that a restart would not find.
    FileLost(bool),
    /// The process is about to stop. The other copies take over without waiting out any lease:
    /// see [`Node::has_handed_over`](super::Node::has_handed_over).
    Shutdown,
    /// The node's resync limit, from the manager. The node journals it.
    ResyncLimit(ResyncLimit),
    /// The latest [news](super::Node::lane_news) of each of the node's other lanes.
    OtherLanes(Vec<Arc<LaneNews>>),
    /// Keep dialling these nodes, instead of those of the last such input, so that their paths are measured.
    Probe(Vec<NodeId>),
    /// How many more bytes staging may take. Until it is told, the node assumes plenty.
    FreeSpace(u64),
    /// Whether the disk is nearly full. While it is, hosts may read and trim but not write. Mirrors
    /// fill together, and once both had stalled, nobody could delete anything.
    NearlyFull(bool),
    /// Whether the disk is full. While it is, the node takes no data from other sites either, so
    /// that it keeps the space that a deletion or a restart needs. It leaves the groups that can go
    /// on without it.
    Full(bool),
    /// The diverged blocks of this [`NodeOutput::GiveUp`] are durable. Earlier ones of other groups
    /// may not be.
    DivergedSaved(GiveUpId),
    /// The operator's order to give up the sectors that a copy has reported with this
    /// [`Unsaved::below`](crate::types::status::Unsaved::below).
    GiveUpUnsaved(GroupId, KeptId),
    /// It is answered by a [`NodeOutput::WrittenBack`], unless it repeats the one under way.
    WriteBack(GroupId, WriteBack),
}

/// What a node asks of its driver, apart from network operations.
#[derive(Debug)]
pub enum NodeOutput {
    /// Append to the journal. The numbers have no gaps, and a crash keeps a prefix.
    Journal(Lsn, Record),
    Store(StoreOp),
    /// Keep these diverged blocks for the operator. The same block may come twice.
    GiveUp(GiveUpId, Diverged),
    /// The order to delete this group was accepted, so the blocks kept from it can go too.
    GroupDeleted(GroupId),
    /// An order about this group has been ignored.
    Refused(GroupId, OrderRefused),
    /// The sectors of the [`WriteBack`] with this id that are still lost.
    WrittenBack(u64, Result<Vec<Extent>, WriteBackRefused>),
}

/// Why a node will not carry out an order of the manager.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrderRefused {
    #[error("the layout is invalid: {0}")]
    InvalidLayout(#[from] InvalidLayout),
    #[error("the group cannot be deleted, because its volume {:x} has not been", .0.0)]
    GroupNotEmpty(VolumeId),
    #[error("the group cannot be deleted, because it has a locked snapshot")]
    GroupLocked,
}
