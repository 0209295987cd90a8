//! Previews what a promotion would do to an unavailable group.

use std::borrow::Cow;

use twinsite_api::admin::{Image, ImageKind, PromotionPlan, ShardPlan};
use twinsite_protocol::types::ids::{NodeId, ShardIndex, Site};
use twinsite_protocol::types::status::{
    ImageAge, PromotedImage, ReplicaState, ReplicaStatus, Wait,
};

use super::GroupHealth;
use crate::clock;
use crate::rules::{restores, snapshots};

impl GroupHealth<'_> {
    /// Returns a plan for each site that could be promoted.
    pub(crate) fn promotions(&self) -> Vec<PromotionPlan> {
        let plan = |site| {
            let images = self.images(site)?;
            let is_chosen =
                |copy: &&ReplicaStatus| images.iter().any(|it| it.placement == copy.placement);
            let chosen = Vec::from_iter(self.copies.iter().copied().filter(is_chosen));
            // A shard that has no image loses its volumes, and the snapshots go on without it.
            let mut group = Cow::Borrowed(self.group);
            for shard in self.shards_without_image(site) {
                let shared = group.to_mut().snapshots.iter_mut().filter(|it| it.shards.len() > 1);
                shared.for_each(|it| _ = it.shards.remove(&shard));
            }
            Some(PromotionPlan {
                site,
                shards: self.shard_plans(images),
                snapshots_given_up: snapshots::lacking_from(&group, &chosen),
                rollbacks_given_up: restores::rollbacks_lacking_from(&group, &chosen),
                clones_given_up: restores::clones_lacking_from(self.group, &chosen),
            })
        };
        Site::BOTH.into_iter().filter_map(plan).collect()
    }

    /// The shards that a promotion of `site` would lose.
    pub(crate) fn shards_without_image(&self, site: Site) -> Vec<ShardIndex> {
        let Some(images) = self.images(site) else { return Vec::new() };
        self.group
            .shards()
            .filter(|it| images.iter().all(|image| image.placement.shard != *it))
            .collect()
    }

    /// The images that a promotion of `site` would take. The witness is believed only if it knows the
    /// newest configuration, because otherwise it could report stale images as current.
    fn images(&self, site: Site) -> Option<&[PromotedImage]> {
        let newest = self.config().map(|config| config.id);
        let witness_status =
            self.witness_status.filter(|it| Some(it.config.id) == newest && !self.serves())?;
        Some(&witness_status.promoted_images[site.index()][..]).filter(|it| !it.is_empty())
    }

    /// Whether the group needs both sites, and a member says that it cannot reach the other.
    pub(crate) fn waits_for_link(&self) -> bool {
        self.copies.iter().any(|copy| copy.state == ReplicaState::Waiting(Wait::OtherSite))
    }

    /// Whether a node that the manager hears holds a volume of `shard`, whatever the witness hears.
    pub(crate) fn hears_an_image_of(&self, shard: ShardIndex) -> bool {
        self.copies.iter().any(|copy| copy.placement.shard == shard && !copy.volumes.is_empty())
    }

    /// The nodes on which `shard` could restart empty: they have a placement for it, no current
    /// image, and a layout of at least `revision`.
    pub(crate) fn copies_to_restart(&self, shard: ShardIndex, revision: u64) -> Vec<NodeId> {
        let copies = self.copies.iter().filter(|copy| {
            copy.placement.shard == shard
                && self.group.wants(copy.placement.node)
                && copy.state == ReplicaState::Out
                && copy.layout_revision >= revision
        });
        copies.map(|copy| copy.placement.node).collect()
    }

    /// One plan for each bundle, unless the images on its lanes differ.
    fn shard_plans(&self, images: &[PromotedImage]) -> Vec<ShardPlan> {
        let (bundles, mut plans) = (self.group.bundles(), Vec::new());
        let plan_of = Vec::from_iter(self.group.shards().map(|shard| {
            let image =
                images.iter().find(|it| it.placement.shard == shard).map(|it| self.image(it));
            let plan = ShardPlan { shard: bundles.of(shard), volumes: Vec::new(), image };
            plans.iter().position(|it| *it == plan).unwrap_or_else(|| {
                plans.push(plan);
                plans.len() - 1
            })
        }));
        for volume in &self.group.volumes {
            if let Some(plan) = plan_of.get(usize::from(volume.spec.shard.0)) {
                plans[*plan].volumes.push(volume.name.clone());
            }
        }
        plans
    }

    fn image(&self, image: &PromotedImage) -> Image {
        let (kind, as_of) = match image.age {
            ImageAge::Current => (ImageKind::Current, None),
            ImageAge::Unconfirmed => (ImageKind::Unconfirmed, None),
            ImageAge::LeftWithSite(at) => (ImageKind::FromSplit, Some(at)),
            ImageAge::LeftEarlier(at) => (ImageKind::Older, Some(at)),
            ImageAge::Unknown => (ImageKind::Older, None),
        };
        let (node, site) = (self.fleet.name(image.placement.node), image.placement.site);
        let has_lost = self.copy(image.placement.node).is_some_and(|copy| copy.lost_blocks > 0);
        let lacks_blocks = has_lost || !self.is_whole(image.placement.node);
        Image { node, site, kind, as_of: as_of.map(clock::rfc3339), lacks_blocks }
    }
}
