//! A storage node.

use serde::{Deserialize, Serialize};

use crate::ids::{GroupId, Lsn, NodeId, WitnessId};
use crate::layout::Layout;
use crate::status::CopyStatus;
use crate::store::{Answer, Change, QueryId, StoreOp};
use crate::time::Instant;
use crate::{Effect, Event, Machine};

/// One step of a node's durable state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// Recovery found that records which had been durable are gone.
    Damaged,
}

impl Record {
    /// Whether nothing waits for it, so that it may stay queued until another record needs a sync.
    pub fn is_lazy(&self) -> bool {
        false
    }
}

/// Everything that a node remembers apart from the volumes' contents: a fold over its journal.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {}

impl Ledger {
    /// Takes one step, and appends what it means for the store to `changes`.
    pub fn apply(&mut self, _record: &Record, _changes: &mut Vec<Change>) {}

    /// The writes that a copy's image has on top of the store: those of its unsettled log.
    pub fn unsettled(&self, _group: GroupId) -> Vec<Change> {
        Vec::new()
    }

    /// The ledger as a checkpoint holds it.
    pub fn decode(state: &[u8]) -> Result<Ledger, postcard::Error> {
        postcard::from_bytes(state)
    }
}

#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub id: NodeId,
    pub witnesses: Vec<WitnessId>,
    /// Fresh at every start. All of the node's randomness comes from it.
    pub seed: u64,
    /// The pause between two steps of the background scrub.
    pub scrub_pause: std::time::Duration,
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
}

#[derive(Debug)]
pub enum NodeOutput {
    /// Append to the journal. The numbers have no gaps, and a crash keeps a prefix.
    Journal(Lsn, Record),
    Store(StoreOp),
}

pub struct Node {}

impl Node {
    /// Starts from a recovered ledger, all of which is durable, and the last record in it.
    pub fn new(_options: NodeOptions, _ledger: Ledger, _last: Lsn, _now: Instant) -> Node {
        Node {}
    }

    pub fn status(&self, _now: Instant) -> Vec<CopyStatus> {
        Vec::new()
    }
}

impl Machine for Node {
    type Input = NodeInput;
    type Output = NodeOutput;

    fn handle(&mut self, _now: Instant, _event: Event<NodeInput>) {}

    fn poll(&mut self, _now: Instant, _effects: &mut Vec<Effect<NodeOutput>>) {}
}
