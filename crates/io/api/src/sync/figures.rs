//! What a node tells the manager about space besides the size of each volume and snapshot.

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::VolumeId;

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
        };
        VolumeId(id ^ (kind << 60))
    }
}
