//! The catalog's records of volumes that a copy or a restore is filling.
//!
//! A **draft** is in no snapshot and no registered host's list. It becomes whole when it gets any other
//! name, since hosts then use it as they do any volume.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use twinsite_api::Name;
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
        self.draft.is_some() || in_force < Version::FACTS && is_draft_name(&self.name)
    }

    /// Whether it may be a draft that was adopted, or begun at version 20. One that has ever been renamed is
    /// not, so that nobody can take a volume out of its snapshots.
    pub(crate) fn may_be_unrecorded_draft(&self) -> bool {
        is_draft_name(&self.name) && self.fence.presence.named.is_none()
    }

    /// To be called before it is undeleted as `name`. A draft that gets its own name back can be resumed.
    pub(crate) fn make_whole_unless_resumable(&mut self, group: &Group, name: &Name) {
        if !(is_draft_name(name) && self.deleted.as_ref().is_some_and(|it| it.former_name == *name))
        {
            self.make_whole(group);
        }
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

/// Whether it has just the form that `volume copy` or `backup restore` gives a volume until that is whole.
fn is_draft_name(name: &Name) -> bool {
    let is_hash = |it: &str, len| it.len() == len && it.bytes().all(|it| it.is_ascii_hexdigit());
    match Vec::from_iter(name.as_str().split('-'))[..] {
        ["copying" | "restoring", task] => is_hash(task, 16),
        ["restoring", task, volume, number, point] => {
            is_hash(task, 8)
                && is_hash(volume, 16)
                && number.parse::<u64>().is_ok()
                && is_hash(point, 16)
        }
        _ => false,
    }
}

#[test]
fn only_the_names_that_a_copy_or_a_restore_makes_are_taken_for_a_drafts() {
    let is_draft = |it: &str| is_draft_name(&it.replace('#', "0123456789abcdef").parse().unwrap());
    assert_eq!(["copying-#", "restoring-#", "restoring-0123abcd-#-12-#"].map(is_draft), [true; 3]);
    let others = ["copying-20310131", "restoring-20310131-db", "copying-#-db"];
    assert_eq!(others.map(is_draft), [false; 3]);
}
