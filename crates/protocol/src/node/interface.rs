//! What passes between a node and the process that drives it.

use super::{GivenUp, Record};
use crate::ids::{GroupId, Lsn, NodeId, WitnessId, newtype};
use crate::layout::{Layout, ResyncLimit};
use crate::store::{Answer, QueryId, StoreOp};
use crate::time::WallTime;

#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub id: NodeId,
    pub witnesses: Vec<WitnessId>,
    /// Fresh at every start. All of the node's randomness comes from it.
    pub seed: u64,
    /// The time of day at the start. It is only for reports.
    pub wall: WallTime,
}

newtype! {
    /// Counts the [`NodeOutput::GiveUp`]s of one run.
    GiveUpId(u64)
}

#[derive(Debug)]
pub enum NodeInput {
    /// From the manager. Repeats are harmless. The node journals it, so it outlives a restart.
    Layout(Layout),
    DeleteGroup(GroupId),
    /// The records up to this one are durable.
    Synced(Lsn),
    Answer(QueryId, Answer),
    /// The journal is filling up. The node replies with one [`StoreOp::Checkpoint`].
    CheckpointDue,
    /// Whether the disk is full or has been stuck for [`crate::time::DISK_PATIENCE`].
    DiskStalled(bool),
    /// The process is about to stop. The other copies take over without waiting out any lease:
    /// see [`Node::has_departed`](super::Node::has_departed).
    Depart,
    /// From the manager. It too is journaled.
    ResyncLimit(ResyncLimit),
    /// How many more bytes staging may take. Until it is told, the node assumes plenty.
    FreeSpace(u64),
    /// While this is so, hosts may read and trim but not write. Mirrors fill together, and once
    /// both had stalled, nobody could delete anything.
    NearlyFull(bool),
    /// What was given up, up to this one, is durable.
    GivenUpSaved(GiveUpId),
}

#[derive(Debug)]
pub enum NodeOutput {
    /// Append to the journal. The numbers have no gaps, and a crash keeps a prefix.
    Journal(Lsn, Record),
    Store(StoreOp),
    /// Keep these blocks for the operator. The same block may come twice.
    GiveUp(GiveUpId, GivenUp),
}
