//! What a promotion served, set against what clients knew before it.

use std::collections::BTreeMap;

use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GroupId, ShardIndex};
use twinsite_protocol::types::status::ReplicaStatus;

use super::{History, Image};
use crate::agenda::Time;
use crate::world::World;

pub(crate) struct Inquest {
    pub(crate) group: GroupId,
    pub(crate) config: Config,
    /// For each shard, when the first of its promoted copies had dropped out.
    pub(crate) splits: BTreeMap<ShardIndex, Time>,
    /// Whether some copy dropped out before the others.
    pub(crate) left_early: bool,
    /// As it was before the promotion forfeited anything.
    pub(crate) history: History,
    pub(crate) images: Vec<Image>,
}

impl Inquest {
    /// Takes a copy's image once it knows of the promotion, since only then does it know whether
    /// its staged layer counts. Says whether it took one.
    pub(crate) fn hear(&mut self, world: &mut World, copy: &ReplicaStatus) -> bool {
        let wanted = copy.group == self.group
            && copy.config.as_ref() == Some(&self.config)
            && self.config.has(copy.placement.node)
            && self.images.iter().all(|image| image.placement != copy.placement);
        if wanted {
            let mut salvage = world.salvage(copy.placement.node);
            self.images.push(Image::promoted(
                &mut salvage,
                self.group,
                copy.placement,
                &self.history,
            ));
        }
        wanted
    }
}
