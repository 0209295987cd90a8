//! The catalog's records of volumes that a copy or a restore is filling.
//!
//! A **draft** is in no snapshot and no registered host's list. It becomes whole when it is renamed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::VolumeId;
use twinsite_protocol::types::version::Version;

use super::{Group, Snapshot, Volume};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Draft {
    /// The group's promotions when the volume's access was last set. A copy or a restore sets that before it
    /// reads the volume back, and a later promotion may have taken back what it then read.
    pub promotions: u32,
}

impl Snapshot {
    /// Whether the volume existed, and was no draft, when this was ordered.
    pub(crate) fn finds_whole(&self, volume: &Volume) -> bool {
        self.is_newer_than(volume) && volume.draft.is_none() && volume.whole_in < self.ordered_in
    }
}

impl Volume {
    /// Whether a copy or a restore is filling it. At version 20 only its name says so.
    pub(crate) fn is_draft(&self, in_force: Version) -> bool {
        self.draft.is_some() || in_force < Version::FACTS && self.name.is_like_a_drafts()
    }

    /// Ends its time as a draft, if it is one. No snapshot that the group has now has it.
    pub(crate) fn make_whole(&mut self, group: &Group) {
        if self.draft.take().is_some() {
            self.whole_in =
                group.snapshots.iter().map(|it| it.ordered_in).fold(group.revision, u64::max);
        }
    }
}

impl Group {
    /// The images that the shards have taken of drafts.
    pub(super) fn unfinished_images(&self) -> BTreeSet<VolumeId> {
        let mut images = BTreeSet::new();
        for volume in self.volumes.iter().filter(|it| it.draft.is_some() || it.whole_in > 0) {
            let holders = self
                .snapshots
                .iter()
                .filter(|it| it.is_newer_than(volume) && !it.finds_whole(volume));
            images.extend(holders.filter_map(|it| Some(it.mark()?.id.image_of(volume.spec.id))));
        }
        images
    }
}
