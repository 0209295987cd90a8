//! What a node tells the manager about space besides the size of each volume and snapshot.

use twinsite_protocol::types::ids::VolumeId;

/// An estimate in bytes, by which the manager judges what a deletion frees. Version 18 sends none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Figure {
    /// What resyncs have staged or set aside.
    Staged,
    /// What the volume and its snapshots share with no clone. It is left out if it is the volume's size.
    Unshared(VolumeId),
    /// What the lane has freed, and the file system has yet to get back. One copy says it for the lane.
    Returning,
}

impl Figure {
    /// Its key in [`CopyUsage::volumes`](super::CopyUsage::volumes). Ids are random, so no volume has it.
    pub fn key(self) -> VolumeId {
        let (kind, id) = match self {
            Figure::Staged => (1, 0),
            Figure::Unshared(volume) => (4, volume.0),
            Figure::Returning => (14, 0),
        };
        VolumeId(id ^ (kind << 60))
    }
}
