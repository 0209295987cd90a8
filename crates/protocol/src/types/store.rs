//! What a node asks of the store behind its journal.
//!
//! The store holds an **image** of each volume, which is all zeros until it is written, and for
//! each group a **staged** layer that no read sees until it is admitted. Operations take effect
//! in the order given. They need not be durable until the next checkpoint, because recovery
//! replays the journal and so repeats every [`Change`] made since the last one.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::types::extent::{Extent, Piece, Run};
use crate::types::ids::{GroupId, Lsn, VolumeId, newtype};

newtype! {
    /// Pairs a [`Query`] with its [`Answer`].
    QueryId(u64)
}

#[derive(Clone, Debug)]
pub enum StoreOp {
    Change(Change),
    Query(QueryId, Query, Asker),
    /// The changes so far are exactly those of the records up to `lsn`, which are durable, and
    /// `state` is the [`crate::node::DurableState`] at that point. Once both are saved, the
    /// journal up to `lsn` may be reused.
    Checkpoint {
        lsn: Lsn,
        state: Unencoded,
    },
}

/// Whom a query is for. Either way it sees exactly the changes before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asker {
    /// Its answer may overtake any other.
    Host,
    /// These are answered in the order asked.
    Node,
}

/// Bytes that are encoded on demand, because encoding them takes too long for the node's own
/// thread.
#[derive(Clone)]
pub struct Unencoded(Arc<dyn Fn() -> Bytes + Send + Sync>);

impl Unencoded {
    pub fn new(encode: impl Fn() -> Bytes + Send + Sync + 'static) -> Unencoded {
        Unencoded(Arc::new(encode))
    }

    pub fn encode(&self) -> Bytes {
        self.0()
    }
}

impl std::fmt::Debug for Unencoded {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Unencoded")
    }
}

#[derive(Clone, Debug)]
pub enum Change {
    /// Writes whole sectors of the image. Zeros may cover terabytes.
    Write {
        volume: VolumeId,
        piece: Piece,
    },
    /// Frees a volume's image and whatever is staged for it.
    DropVolume {
        volume: VolumeId,
    },
    /// Writes to the staged layer. The pieces of one call together cover whole blocks.
    Stage {
        group: GroupId,
        volume: VolumeId,
        pieces: Vec<Piece>,
    },
    /// The staged blocks become part of the image, and the staged layer is empty again.
    AdmitStaged {
        group: GroupId,
    },
    DiscardStaged {
        group: GroupId,
    },
}

#[derive(Clone, Debug)]
pub enum Query {
    /// Reads the image. The answer covers `extents` in order, and stops at a block boundary once
    /// it carries `budget` bytes of data. It may stop sooner, but not within the first `PART_MAX`.
    Read { volume: VolumeId, extents: Vec<Extent>, budget: u64 },
    /// Finds the holes. The answer covers at least the first sector of `extent`.
    Map { volume: VolumeId, extent: Extent },
    /// Reads and fingerprints the blocks of the image, from block `from` on, that are not all
    /// zeros. It looks at about `limit` blocks that hold data, and always makes progress.
    Digest { volume: VolumeId, from: u64, limit: u32 },
}

#[derive(Clone, Debug)]
pub enum Answer {
    Read(Vec<Piece>),
    Map(Vec<Run>),
    Digest(Digests),
}

/// A collision-resistant hash of one block.
pub type Fingerprint = [u8; 16];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digests {
    /// Block numbers in ascending order. A block with a lost sector has no fingerprint.
    pub blocks: Vec<(u64, Option<Fingerprint>)>,
    /// The first block that was not looked at, or [`Digests::END`].
    pub next: u64,
}

impl Digests {
    /// The rest of the volume is all zeros.
    pub const END: u64 = u64::MAX;
}
