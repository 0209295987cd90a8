//! Collects the images of promoted replicas, to compare them with the history before the promotion.

use std::collections::BTreeMap;

use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GroupId, ShardIndex};
use twinsite_protocol::types::status::ReplicaStatus;

use super::{History, Image};
use crate::event_queue::Time;
use crate::world::World;

pub(crate) struct PromotionCheck {
    pub(crate) group: GroupId,
    pub(crate) config: Config,
    /// For each shard, when the first of its promoted replicas had dropped out.
    pub(crate) splits: BTreeMap<ShardIndex, Time>,
    /// Whether some replica dropped out before the others.
    pub(crate) left_early: bool,
    /// The history as it was before the promotion discarded any writes.
    pub(crate) history: History,
    pub(crate) images: Vec<Image>,
}

impl PromotionCheck {
    /// Takes a replica's image once the replica knows of the promotion, since only then does it
    /// know whether its staged layer counts. Returns whether an image was taken.
    pub(crate) fn take_image_if_promoted(
        &mut self,
        world: &mut World,
        replica: &ReplicaStatus,
    ) -> bool {
        let wanted = replica.group == self.group
            && replica.config.as_ref() == Some(&self.config)
            && self.config.has(replica.placement.node)
            && self.images.iter().all(|image| image.placement != replica.placement);
        if wanted {
            let mut offline_read = world.offline_read(replica.placement.node);
            self.images.push(Image::of(
                &mut offline_read,
                self.group,
                replica.placement,
                &self.history,
            ));
        }
        wanted
    }
}
