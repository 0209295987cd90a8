//! What a node asks of the store behind its journal.
//!
//! The store holds an **image** of each volume, which is all zeros until it is written, and for
//! each group a **staged** layer that no host's read sees until it is admitted. Operations take effect
//! in the order given. They need not be durable until the next checkpoint, because recovery
//! replays the journal and so repeats every [`Change`] made since the last one.
//!
//! A snapshot of a volume is an image too, which shares its blocks with the volume. Any query can name
//! it. A write to it is a repair, and also reaches the later images that have not replaced those blocks.

use std::any::Any;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::types::extent::{Extent, Piece, Run};
use crate::types::ids::{GroupId, Lsn, VolumeId, newtype};
use crate::types::snapshot::Bitmaps;
use crate::types::summed::Summed;

newtype! {
    /// Pairs a [`Query`] with its [`Answer`].
    QueryId(u64)
}

impl From<QueryId> for u64 {
    fn from(QueryId(number): QueryId) -> u64 {
        number
    }
}

newtype! {
    /// Names the sectors of one [`Change::Keep`].
    KeptId(u64)
}

/// The store's name for a volume. It includes the group, so that a replica cannot reach the data of
/// another group, whichever volume its peers name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ImageId {
    pub group: GroupId,
    pub volume: VolumeId,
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
    /// The same, and in one order with those. It may be answered with [`Answer::ReadInPart`].
    Export,
    /// The same again, but it may be answered with [`Answer::ReadWithSums`], so that a resync can look
    /// for the lost blocks elsewhere.
    Source,
    /// A step of a scrub. Its answer may be overtaken, because it is given only while a restart would find
    /// all of the store's files.
    Scrub,
    /// The same, for a copy's first step of a pass that the operator has asked for. No later step ends an
    /// image until the files that only a restart needs have been read anew, and mended.
    Verify,
}

/// A piece of a durable state that never changes, and may be large. The store recognises it by its
/// [`Arc`], and saves it only once, however many checkpoints refer to it and however often.
pub trait Part: Any + Send + Sync {
    fn encode(&self) -> Vec<u8>;
}

/// A durable state, ready to be saved.
#[derive(Clone, Default)]
pub struct EncodedState {
    /// All but the parts. Every checkpoint saves this whole.
    pub rest: Bytes,
    pub parts: Vec<Arc<dyn Part>>,
}

/// A state that has no parts.
impl From<Vec<u8>> for EncodedState {
    fn from(whole: Vec<u8>) -> EncodedState {
        EncodedState { rest: whole.into(), parts: Vec::new() }
    }
}

/// A state that is encoded on demand, because encoding it takes too long for the node's own thread.
#[derive(Clone)]
pub struct Unencoded(Arc<dyn Fn() -> EncodedState + Send + Sync>);

impl Unencoded {
    pub fn new(encode: impl Fn() -> EncodedState + Send + Sync + 'static) -> Unencoded {
        Unencoded(Arc::new(encode))
    }

    pub fn encode(&self) -> EncodedState {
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
    Write { volume: ImageId, piece: Summed },
    /// Frees a volume's image and whatever is staged for it. Its snapshots must have been unpinned.
    DropVolume { volume: ImageId },
    /// Writes whole sectors to the staged layer. The rest of a block keeps what the layer has, or
    /// else what the image has.
    Stage { volume: ImageId, pieces: Vec<Piece> },
    /// The staged blocks become part of the image, and the staged layer is empty again. The layers
    /// that were set aside are freed.
    AdmitStaged { group: GroupId },
    /// Frees the staged layer, and those that were set aside.
    DiscardStaged { group: GroupId },
    /// Empties the staged layer, but keeps its blocks for [`Query::ReadStaged`]. They never become
    /// part of the image. Each is freed once the same block has been staged again.
    SetStagedAside { group: GroupId },
    /// Keeps these sectors as they are now for [`Query::ReadKept`], whatever then becomes of the
    /// volume. They need not be readable. They are those of the image, or else those that
    /// [`Query::ReadStaged`] would read. The extents ascend.
    Keep { volume: ImageId, id: KeptId, staged: bool, extents: Vec<Extent> },
    /// Frees what has been kept under this name.
    Release { volume: ImageId, id: KeptId },
    /// Makes `snapshot` an image of what the volume has now.
    Pin { volume: ImageId, snapshot: VolumeId },
    /// Frees what only this snapshot has.
    Unpin { snapshot: ImageId },
    /// Gives the volume the contents of a snapshot, which may be another volume's if this one is new.
    /// They share the blocks, whatever becomes of the snapshot. Nothing may be staged for the volume.
    Restore { volume: ImageId, snapshot: VolumeId },
    /// Puts another volume's snapshot beneath all that has been written to a volume, in place of zeros.
    Rebase { volume: ImageId, snapshot: VolumeId },
    /// Ends the volume's staged layer and begins another above it. Once admitted, `snapshot` is the
    /// image with all that has been staged up to here.
    PinStaged { volume: ImageId, snapshot: VolumeId },
    /// What has been staged for `snapshot` stays, but only for the images after it.
    UnpinStaged { volume: ImageId, snapshot: VolumeId },
    /// Like [`Change::Stage`], but to the layer that `snapshot` has ended.
    StageSnapshot { volume: ImageId, snapshot: VolumeId, pieces: Vec<Piece> },
}

/// A replica names a volume by its [`VolumeId`], and the node adds the replica's group.
#[derive(Clone, Debug)]
pub enum Query<Volume = ImageId> {
    /// Reads the image. The answer covers `extents` in order, and stops at a block boundary once
    /// it carries `budget` bytes of data. It may stop sooner, but not within the first `PART_MAX`.
    Read { volume: Volume, extents: Vec<Extent>, budget: u64 },
    /// The same for the staged layer, on top of those that were set aside. What none of them has
    /// reads as zeros.
    ReadStaged { volume: Volume, extents: Vec<Extent>, budget: u64 },
    /// The same for sectors that have been kept. `extents` must lie within those.
    ReadKept { volume: Volume, id: KeptId, extents: Vec<Extent>, budget: u64 },
    /// Finds the holes. The answer covers at least the first sector of `extent`.
    Map { volume: Volume, extent: Extent },
    /// Reads and fingerprints the blocks of the image, from block `from` on, that are not all
    /// zeros. It looks at about `limit` blocks that hold data, and always makes progress.
    Digest { volume: Volume, from: u64, limit: u32 },
    /// Lists those blocks as [`Query::Digest`] does, but from the index wherever it can. So the
    /// fingerprints mean nothing, and a block that has rotted may have one too.
    Inventory { volume: Volume, from: u64, limit: u32 },
    /// Like [`Query::Digest`], but only for the blocks that a repair of `since` would not reach. After a
    /// rollback those are all.
    DigestWritten { volume: Volume, since: VolumeId, from: u64, limit: u32 },
    /// Like [`Query::Map`], but also says which blocks have been written. It reads no data.
    Written { volume: Volume, extent: Extent, bitmaps: Bitmaps },
    /// Finds the blocks of which `extent` covers only a part, and whose data another image shares.
    /// [`Answer::Map`] has a run for each, less one for each block that zeroing `extent` would free.
    SplitsShared { volume: Volume, extent: Extent },
}

impl Query<VolumeId> {
    pub(crate) fn in_group(self, group: GroupId) -> Query {
        let image = |volume| ImageId { group, volume };
        match self {
            Query::Read { volume, extents, budget } => {
                Query::Read { volume: image(volume), extents, budget }
            }
            Query::ReadStaged { volume, extents, budget } => {
                Query::ReadStaged { volume: image(volume), extents, budget }
            }
            Query::ReadKept { volume, id, extents, budget } => {
                Query::ReadKept { volume: image(volume), id, extents, budget }
            }
            Query::Map { volume, extent } => Query::Map { volume: image(volume), extent },
            Query::Digest { volume, from, limit } => {
                Query::Digest { volume: image(volume), from, limit }
            }
            Query::Inventory { volume, from, limit } => {
                Query::Inventory { volume: image(volume), from, limit }
            }
            Query::DigestWritten { volume, since, from, limit } => {
                Query::DigestWritten { volume: image(volume), since, from, limit }
            }
            Query::Written { volume, extent, bitmaps } => {
                Query::Written { volume: image(volume), extent, bitmaps }
            }
            Query::SplitsShared { volume, extent } => {
                Query::SplitsShared { volume: image(volume), extent }
            }
        }
    }
}

#[derive(Clone, Debug)]
pub enum Answer {
    Read(Vec<Piece>),
    /// Some pieces are lost only because the disk failed to read them, which may not last.
    ReadInPart(Vec<Piece>),
    /// The checksums of some lost pieces are known. Each counts against the budget as a block.
    ReadWithSums(Vec<Piece>, Vec<LostSum>),
    Map(Vec<Run>),
    Digest(Digests),
}

impl Answer {
    /// The extent from the first lost sector to the last, if there is any.
    pub(crate) fn lost_span(&self) -> Option<Extent> {
        let span = |one: Extent, other: Extent| {
            let offset = one.offset.min(other.offset);
            Extent { offset, len: one.end().max(other.end()) - offset }
        };
        match self {
            Answer::Read(pieces) | Answer::ReadInPart(pieces) | Answer::ReadWithSums(pieces, _) => {
                pieces.iter().filter(|piece| piece.is_lost()).map(Piece::extent).reduce(span)
            }
            Answer::Digest(digests) => {
                let lost = digests.blocks.iter().filter(|(_, it)| it.is_none());
                lost.map(|(block, _)| Extent::of_blocks(*block..block + 1)).reduce(span)
            }
            Answer::Map(_) => None,
        }
    }
}

/// Lost sectors of one block. They have what the same sectors have in a block whose [`block_sum`] is
/// `sum`. The block's other sectors may have been written since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostSum {
    pub extent: Extent,
    pub sum: u64,
    /// What the disk gave for the whole block. Some of its sectors may be intact.
    pub rotten: Bytes,
}

/// The width of a block's checksum in bits, which is all that fits in an entry of the store's index.
pub const BLOCK_SUM_BITS: u32 = 56;

/// The checksum that the store keeps of each block, or of what a write has of a block.
pub fn block_sum(block: &[u8]) -> u64 {
    XxHash3_64::oneshot(block) >> (u64::BITS - BLOCK_SUM_BITS)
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
