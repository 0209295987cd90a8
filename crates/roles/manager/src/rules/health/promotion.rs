//! Previews what a promotion would do to an unavailable group.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::BTreeSet;

use twinsite_api::admin::{Image, ImageKind, PromotionPlan, ShardPlan};
use twinsite_protocol::types::ids::{NodeId, ShardIndex, Site};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::status::{
    ImageAge, PromotedImage, ReplicaState, ReplicaStatus, Wait,
};
use twinsite_protocol::types::version::Version;
use twox_hash::XxHash3_64;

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
            let snapshots_given_up = snapshots::lacking_from(&group, &chosen);
            let kept = self.group.kept_snapshots().filter(|it| {
                it.mark().is_some()
                    && !it.is_given_up
                    && !it.is_unordered
                    && !snapshots_given_up.contains(&it.name)
            });
            let unordered = !self.are_of_one_moment(images);
            Some(self.named(PromotionPlan {
                id: String::new(),
                site,
                shards: self.shard_plans(images),
                takes_other_site: false,
                unordered,
                holds_hosts: unordered && self.in_force >= Version::TAGGED,
                newest_snapshot: kept.max_by_key(|it| it.ordered_in).map(|it| it.name.clone()),
                snapshots_given_up,
                rollbacks_given_up: restores::rollbacks_lacking_from(&group, &chosen),
                clones_given_up: restores::clones_lacking_from(self.group, &chosen),
            }))
        };
        Site::BOTH.into_iter().filter_map(plan).collect()
    }

    /// Gives the plan an id that depends on all that it says.
    fn named(&self, mut plan: PromotionPlan) -> PromotionPlan {
        plan.id.clear();
        let said = serde_json::to_vec(&plan).expect("a plan has no map");
        plan.id = format!("{:016x}", XxHash3_64::oneshot_with_seed(self.group.id.0 as u64, &said));
        plan
    }

    /// Like [`Self::promotions`], but a site whose images may break the order of writes takes the other
    /// site's, if those keep it. Also returns the plan that has been passed over.
    pub(crate) fn ordered_promotions(&self) -> (Vec<PromotionPlan>, Option<PromotionPlan>) {
        let mut plans = self.promotions();
        let [a, b] = &mut plans[..] else { return (plans, None) };
        let (own, other) = if a.unordered { (a, b) } else { (b, a) };
        let is_better = own.unordered
            && !other.unordered
            && !other.needs_link()
            && !other.lacks_blocks()
            && other.shards.iter().all(|it| it.image.is_some());
        if !is_better {
            return (plans, None);
        }
        let mut whole = PromotionPlan { site: own.site, takes_other_site: true, ..other.clone() };
        let images = whole.shards.iter_mut().filter_map(|it| it.image.as_mut());
        images
            .filter(|it| it.kind == ImageKind::FromSplit)
            .for_each(|it| it.kind = ImageKind::Older);
        let passed_over = std::mem::replace(own, self.named(whole));
        (plans, Some(passed_over))
    }

    /// The node of one of `images` at the other site, if a copy of its shard at `site` says that it
    /// does not reach it. The hosts at `site` could not use that image.
    pub(crate) fn unreached_from(&self, site: Site, images: &[PromotedImage]) -> Option<NodeId> {
        let mut far = images.iter().map(|it| it.placement).filter(|it| it.site != site);
        let is_unreached = |image: &Placement| {
            let mut near = self.copies.iter().filter(|it| {
                (it.placement.shard, it.placement.site) == (image.shard, site)
                    // One that serves lists only the absent copies.
                    && (it.state != ReplicaState::Serving || !self.is_member(image.node))
            });
            near.any(|it| {
                it.within_reach.iter().chain(&it.connected_peers).all(|node| *node != image.node)
            })
        };
        far.find(is_unreached).map(|it| it.node)
    }

    /// Whether nothing more could turn up that would change the plan: it is plain, and has every copy
    /// of its site, each of which the manager has heard.
    pub(crate) fn has_settled(&self, plan: &PromotionPlan) -> bool {
        let images = self.images(plan.site).unwrap_or_default();
        let mut copies = self.group.placements.iter().filter(|it| it.site == plan.site);
        plan.is_plain()
            && copies.all(|copy| {
                self.copy(copy.node).is_some() && images.iter().any(|it| it.placement == *copy)
            })
    }

    /// Whether the images are known to keep the order of writes between their shards. The lanes of one
    /// disk may have gone back by different amounts. A shard that has no volume does not count.
    fn are_of_one_moment(&self, images: &[PromotedImage]) -> bool {
        let has_volumes = |PromotedImage { placement, .. }: &&PromotedImage| {
            self.group.volumes.iter().any(|it| it.spec.shard == placement.shard)
                || self.copy(placement.node).is_some_and(|it| !it.volumes.is_empty())
        };
        let images = || images.iter().filter(has_volumes);
        images().all(|image| {
            let mut others = images().filter(|it| it.placement.shard != image.placement.shard);
            match image.age {
                ImageAge::Current | ImageAge::Unconfirmed | ImageAge::LeftWithSite(_) => true,
                ImageAge::LeftEarlier(_) => others.all(|it| it.age == image.age),
                ImageAge::Unknown | ImageAge::Shorter => others.next().is_none(),
            }
        })
    }

    /// The shards that a promotion of `site` would lose.
    pub(crate) fn shards_without_image(&self, site: Site) -> Vec<ShardIndex> {
        let Some(images) = self.images(site) else { return Vec::new() };
        self.group
            .shards()
            .filter(|it| images.iter().all(|image| image.placement.shard != *it))
            .collect()
    }

    /// The images that a promotion of `site` would take. A witness is believed only if it knows the
    /// newest configuration, because otherwise it could report stale images as current. One that the
    /// copies have left for a standby hears of fewer images, or of older ones.
    pub(crate) fn images(&self, site: Site) -> Option<&[PromotedImage]> {
        let newest = self.config().filter(|_| !self.serves())?.id;
        let witnesses = self.witness_status.iter().chain(&self.other_witnesses);
        let offers = witnesses
            .filter(|it| it.config.id == newest)
            .map(|it| &it.promoted_images[site.index()][..]);
        offers.filter(|it| !it.is_empty()).min_by_key(|images| {
            let shards = BTreeSet::from_iter(images.iter().map(|it| it.placement.shard));
            (Reverse(shards.len()), images.iter().any(|it| it.age.is_older()))
        })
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
            ImageAge::Unknown | ImageAge::Shorter => (ImageKind::Older, None),
        };
        let (node, site) = (self.fleet.name(image.placement.node), image.placement.site);
        let has_lost = self.copy(image.placement.node).is_some_and(|copy| copy.lost_blocks > 0);
        let lacks_blocks = has_lost || !self.is_whole(image.placement.node);
        let has_shorter_log = image.age == ImageAge::Shorter;
        let mut departures = self.last_known.iter().flat_map(|it| &it.departures);
        let last_left =
            departures.find(|it| it.0 == image.placement.node).map(|it| clock::rfc3339(it.1));
        Image {
            node,
            site,
            kind,
            as_of: as_of.map(clock::rfc3339),
            last_left,
            lacks_blocks,
            has_shorter_log,
        }
    }
}
