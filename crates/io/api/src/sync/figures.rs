//! What a node tells the manager about space besides the size of each volume and snapshot.

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::VolumeId;
use twinsite_protocol::types::snapshot::SnapshotId;

use super::CopyUsage;

/// An estimate in bytes, by which the manager judges what a deletion frees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Figure {
    /// What resyncs have staged or set aside.
    Staged,
    /// What the volume and its snapshots share with no clone. It is left out if it is the volume's size.
    Unshared(VolumeId),
    /// What the lane has freed, and the file system has yet to get back. One copy says it for the lane.
    Returning,
    /// What the snapshot and all older ones have between them. No write changes it. This figure and the next
    /// two come only from a node that has no space free, and that has checked them against its index.
    UpTo(SnapshotId),
    /// What the snapshot was the first to have, and the volumes have no longer.
    Replaced(SnapshotId),
    /// How much of what the snapshot is said to hold may be later writes to its holes.
    Doubtful(SnapshotId),
}

impl CopyUsage {
    pub fn figure(&self, figure: Figure) -> Option<u64> {
        self.figures.get(&figure).or_else(|| self.volumes.get(&figure.key_in_19())).copied()
    }

    /// Version 19 lists the figures among the volumes.
    pub fn convert_to_19(&mut self) {
        let figures = std::mem::take(&mut self.figures).into_iter();
        self.volumes.extend(figures.map(|(figure, bytes)| (figure.key_in_19(), bytes)));
    }
}

impl Figure {
    /// Ids are random, so no volume has it.
    fn key_in_19(self) -> VolumeId {
        let (kind, id) = match self {
            Figure::Staged => (1, 0),
            Figure::Unshared(volume) => (4, volume.0),
            Figure::Returning => (14, 0),
            Figure::UpTo(snapshot) => (2, snapshot.0),
            Figure::Replaced(snapshot) => (3, snapshot.0),
            Figure::Doubtful(snapshot) => (5, snapshot.0),
        };
        VolumeId(id ^ (kind << 60))
    }
}
