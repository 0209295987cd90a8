//! What a node tells the manager about space besides the size of each volume and snapshot.

use twinsite_protocol::types::ids::VolumeId;
use twinsite_protocol::types::snapshot::SnapshotId;

/// An estimate in bytes, by which the manager judges what a deletion frees. Version 18 sends none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Figure {
    /// What resyncs have staged or set aside.
    Staged,
    /// What the snapshot and all older ones have between them. No write changes it.
    UpTo(SnapshotId),
    /// What the snapshot was the first to have, and the volumes have no longer.
    Replaced(SnapshotId),
    /// What the volume and its snapshots share with no clone. It is left out if it is the volume's size.
    Unshared(VolumeId),
    /// How much of what the snapshot is said to hold may be later writes to its holes.
    Doubtful(SnapshotId),
    /// What the lane has freed, and the file system has yet to get back. One copy says it for the lane.
    Returning,
    /// It is present while the figures of the snapshots have not been checked against the index, which a
    /// node does once it has no space free.
    Unchecked,
}

impl Figure {
    /// Its key in [`CopyUsage::volumes`](super::CopyUsage::volumes). Ids are random, so no volume has it.
    pub fn key(self) -> VolumeId {
        let (kind, id) = match self {
            Figure::Staged => (1, 0),
            Figure::UpTo(snapshot) => (2, snapshot.0),
            Figure::Replaced(snapshot) => (3, snapshot.0),
            Figure::Unshared(volume) => (4, volume.0),
            Figure::Doubtful(snapshot) => (5, snapshot.0),
            Figure::Returning => (14, 0),
            Figure::Unchecked => (15, 0),
        };
        VolumeId(id ^ (kind << 60))
    }
}
