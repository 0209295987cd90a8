//! The snapshots of a joiner's staged layers.
//!
//! The joiner has a staged layer for each image in the source's [chains](crate::log::snapshots), except
//! for the **shared** ones, which it has already. At the admission they go on top of its old image,
//! and its other snapshots are deleted. Each attempt begins by telling the joiner the source's
//! snapshots, and the joiner moves its staged layers just as the source has moved its dirty blocks.
//!
//! A snapshot that the operator has deleted is **released** sooner, since the resync may need its room.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::log::snapshots::{Move, Snapshots};
use crate::node::lacking::Lacking;
use crate::types::extent::Piece;
use crate::types::ids::{GroupId, VolumeId};
use crate::types::position::Index;
use crate::types::store::{Change, ImageId};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StagedSnapshots {
    /// The source's, as last told.
    pub(super) followed: Snapshots,
    pub(super) shared: BTreeSet<VolumeId>,
    /// The version of the joiner's own snapshots when it began to stage.
    base: Index,
}

impl StagedSnapshots {
    pub(super) fn begin(own: &Snapshots) -> StagedSnapshots {
        StagedSnapshots {
            followed: own.clone(),
            shared: own.images().collect(),
            base: own.version(),
        }
    }

    /// No move can be undone, so a source that has yet to commit one cannot go on with these layers.
    pub(super) fn can_follow(&self, own: &Snapshots, source: &Snapshots) -> bool {
        self.base == own.version() && self.followed.lead_to(source)
    }

    pub(super) fn follow(
        &mut self,
        source: &Snapshots,
        group: GroupId,
        lacking: &mut Lacking,
        changes: &mut Vec<Change>,
    ) {
        for it @ Move { volume, from, to } in self.followed.moves_to(source) {
            lacking.move_layer(it);
            let image = ImageId { group, volume };
            if from == volume {
                changes.push(Change::PinStaged { volume: image, snapshot: to });
            } else if !self.shared.remove(&from) {
                changes.push(Change::UnpinStaged { volume: image, snapshot: from });
            }
        }
        self.followed = source.clone();
    }

    /// The change that stages pieces of any image which is not shared.
    pub(super) fn stage(&self, image: ImageId, pieces: Vec<Piece>) -> Change {
        match self.followed.find(image.volume) {
            None => Change::Stage { volume: image, pieces },
            Some((_, volume, _)) => Change::StageSnapshot {
                volume: ImageId { volume, ..image },
                snapshot: image.volume,
                pieces,
            },
        }
    }

    pub(super) fn remove_volume(&mut self, volume: VolumeId) {
        self.followed.remove_volume(volume).iter().for_each(|image| _ = self.shared.remove(image));
    }
}
