//! What a promotion would do to each volume of a group.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::Site;

use super::{AtRisk, Promote};
use crate::Name;

/// A preview of the data that a promotion would lose.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Loss {
    /// The writes that only one site holds. The counts are a lower bound and may be zero. Null if
    /// no site is known to have run alone.
    pub exposure: Option<AtRisk>,
    /// While the group is unavailable, a plan for each site that has an image which the witness can
    /// reach. If only the other site's images keep the order of writes, it takes those.
    pub promotions: Vec<PromotionPlan>,
    /// The plan that `keep_newest_images` chooses instead, if it differs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub with_newest_images: Option<PromotionPlan>,
}

/// The images from which the group would continue if `site` were promoted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PromotionPlan {
    /// Differs for any other plan, or group. A request to promote can insist on it.
    #[serde(default)]
    pub id: String,
    pub site: Site,
    pub shards: Vec<ShardPlan>,
    /// Whether the images may hold a write without an earlier one to another volume.
    #[serde(default)]
    pub unordered: bool,
    /// Whether the hosts of both sites are then held. They are if it is `unordered`, except before the
    /// upgrade to 0.5 has been finalised.
    #[serde(default)]
    pub holds_hosts: bool,
    /// Whether the other site's images take the place of this site's, for the sake of that order.
    #[serde(default)]
    pub takes_other_site: bool,
    /// The newest snapshot that all the images have. A rollback to it restores the order of writes.
    #[serde(default)]
    pub newest_snapshot: Option<Name>,
    /// The snapshots that those images lack.
    #[serde(default)]
    pub snapshots_given_up: Vec<Name>,
    /// The rollbacks that they lack, each by the snapshot to which it returned.
    #[serde(default)]
    pub rollbacks_given_up: Vec<Name>,
    /// The clones that they lack, and cannot make again.
    #[serde(default)]
    pub clones_given_up: Vec<Name>,
}

/// What a promotion would do to one shard and its volumes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ShardPlan {
    pub shard: u16,
    pub volumes: Vec<Name>,
    /// Null if neither site has an image of the shard within the witness's reach.
    pub image: Option<Image>,
}

/// The contents of one copy of a shard, as of some moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Image {
    pub node: String,
    pub site: Site,
    pub kind: ImageKind,
    /// The image has every write that was acknowledged before this time. Null if it is current, or
    /// of unknown age.
    pub as_of: Option<String>,
    /// When the copy last left the group, if a manager saw that. An image of unknown age may be older,
    /// or newer.
    #[serde(default)]
    pub last_left: Option<String>,
    /// Whether the copy has found damage on its disk, so that it may be unable to read any number of
    /// blocks, however old they are.
    pub lacks_blocks: bool,
    /// Whether the other site's image, which is of unknown age too, has a longer log.
    #[serde(default)]
    pub has_shorter_log: bool,
}

/// How old an image is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum ImageKind {
    /// The image has every write that is known to have been acknowledged.
    Current,
    /// The image was current when its node last heard the other members. They may have gone on
    /// without it, through another witness or before this witness lost its records.
    Unconfirmed,
    /// The image is from the moment when its site dropped out, as are those of the site's other
    /// shards.
    FromSplit,
    /// The image is from some other moment, so promoting it needs `accept_older_image`.
    Older,
}

impl std::fmt::Display for Image {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the image on {} is ", self.node)?;
        match (self.kind, &self.as_of) {
            (ImageKind::Current, _) => f.write_str("current"),
            (ImageKind::Unconfirmed, _) => f.write_str(
                "from when that node last heard the others, which may have gone on without this \
                 witness's knowledge",
            ),
            (_, Some(time)) => write!(f, "from {time}"),
            (_, None) if self.has_shorter_log => write!(
                f,
                "of unknown age, and may lack writes that site {} has, whose log is longer",
                self.site.other()
            ),
            (_, None) => f.write_str("of unknown age, and may lack writes"),
        }?;
        match (self.kind, &self.as_of, &self.last_left) {
            (ImageKind::Older, None, Some(time)) => {
                write!(f, " (its copy last left the group at {time})")
            }
            _ => Ok(()),
        }
    }
}

/// The operator's word that a promotion may lose more than the writes at risk. It displays as its flag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Consent {
    OlderImage,
    UnorderedImages,
    LostVolumes,
}

impl Consent {
    pub fn is_given_by(self, request: &Promote) -> bool {
        match self {
            Consent::OlderImage => request.accept_older_image,
            Consent::UnorderedImages => request.accept_unordered_images,
            Consent::LostVolumes => request.give_up_lost_volumes,
        }
    }
}

impl std::fmt::Display for Consent {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Consent::OlderImage => "--accept-older-image",
            Consent::UnorderedImages => "--accept-unordered-images",
            Consent::LostVolumes => "--give-up-lost-volumes",
        })
    }
}

impl Loss {
    pub fn plan(&self, site: Site) -> Option<&PromotionPlan> {
        self.promotions.iter().find(|plan| plan.site == site)
    }

    /// Keeps only the plan that `request` would carry out.
    pub fn narrow_to(&mut self, request: &Promote) {
        if request.keep_newest_images
            && let Some(plan) = self.with_newest_images.take_if(|it| it.site == request.site)
        {
            self.promotions = vec![plan];
        }
        self.promotions.retain(|plan| plan.site == request.site);
        self.with_newest_images = None;
    }
}

impl PromotionPlan {
    pub fn images(&self) -> impl Iterator<Item = &Image> {
        self.shards.iter().filter_map(|shard| shard.image.as_ref())
    }

    pub fn older_images(&self) -> impl Iterator<Item = &Image> {
        self.images().filter(|image| image.kind == ImageKind::Older)
    }

    pub fn shards_without_image(&self) -> impl Iterator<Item = &ShardPlan> {
        self.shards.iter().filter(|shard| shard.image.is_none())
    }

    /// Whether any volume that has an image goes back in time, or may.
    pub fn goes_back(&self) -> bool {
        self.images().any(|image| image.kind != ImageKind::Current)
    }

    /// Whether any of the images may lack blocks that a copy elsewhere has.
    pub fn lacks_blocks(&self) -> bool {
        self.images().any(|image| image.lacks_blocks)
    }

    pub fn loses_nothing(&self) -> bool {
        !self.goes_back() && self.shards_without_image().next().is_none()
    }

    /// Whether the plan borrows an image from the other site, so that the promoted group would need the link.
    pub fn needs_link(&self) -> bool {
        !self.takes_other_site && self.images().any(|image| image.site != self.site)
    }

    /// Whether it gives up no more than a promotion must, and stays within its site.
    pub fn is_plain(&self) -> bool {
        self.consents().next().is_none() && !self.lacks_blocks() && !self.needs_link()
    }

    /// What the plan needs besides `accept_data_loss`.
    pub fn consents(&self) -> impl Iterator<Item = Consent> {
        let is_older = self.older_images().next().is_some() || self.takes_other_site;
        let all = [
            is_older.then_some(Consent::OlderImage),
            self.unordered.then_some(Consent::UnorderedImages),
            self.shards_without_image().next().map(|_| Consent::LostVolumes),
        ];
        all.into_iter().flatten()
    }

    /// Describes what happens to each volume, in clauses that fit a preview, an error message or an
    /// event.
    pub fn consequences(&self) -> Vec<String> {
        let mut clauses: Vec<_> = self.shards.iter().map(ShardPlan::consequence).collect();
        if self.takes_other_site {
            clauses.push(format!(
                "site {}'s image is taken whole, which keeps the order of writes. Site {} saves what \
                 it has beyond that as diverged data, and its hosts depend on the link until it has \
                 resynced. With --keep-newest-images it would go on from its own images, which may \
                 break that order",
                self.site.other(),
                self.site
            ));
        }
        if self.unordered {
            let order = "the order of writes is no longer promised between volumes that stand at \
                         different moments, so one may hold a write while another lacks an earlier one";
            clauses.push(order.to_owned());
            clauses.push(match self.holds_hosts {
                true => "the hosts of both sites are held until a rollback or `group resume`".to_owned(),
                false => "no host is held, since the upgrade has not been finalised, so stop them all first".to_owned(),
            });
            clauses.extend(self.newest_snapshot.iter().map(|name| {
                format!("to restore the order, roll back to snapshot {name} before you start hosts")
            }));
        }
        let damaged = self.images().filter(|image| image.lacks_blocks);
        clauses.extend(damaged.map(|Image { node, .. }| {
            format!("the disk of {node} is damaged, and any of its blocks may be gone")
        }));
        if !self.snapshots_given_up.is_empty() {
            let names = Vec::from_iter(self.snapshots_given_up.iter().map(Name::as_str));
            clauses.push(format!("these snapshots are given up: {}", names.join(", ")));
        }
        if !self.clones_given_up.is_empty() {
            let names = Vec::from_iter(self.clones_given_up.iter().map(Name::as_str));
            clauses.push(format!("these clones are given up: {}", names.join(", ")));
        }
        let exception = match self.older_images().next() {
            Some(_) => "but only in the volumes that go back to before it",
            None => "unless every image had begun it",
        };
        let rollbacks = self.rollbacks_given_up.iter();
        clauses.extend(rollbacks.map(|to| format!("the rollback to {to} is undone, {exception}")));
        if self.needs_link() {
            let link = "the group serves only while the link works, until one site has every shard";
            clauses.push(link.to_owned());
        }
        clauses
    }
}

impl ShardPlan {
    fn consequence(&self) -> String {
        let names = Vec::from_iter(self.volumes.iter().map(Name::as_str)).join(", ");
        let subject = match self.volumes.len() {
            0 => format!("shard {}, of which the catalog lists no volume,", self.shard),
            1 => format!("volume {names}"),
            _ => format!("each of the volumes {names}"),
        };
        match &self.image {
            None => format!("{subject} has no image at either site, and is lost"),
            Some(image) if image.kind == ImageKind::Current => {
                format!("{subject} stays current, on {}", image.node)
            }
            Some(image) if image.kind == ImageKind::Unconfirmed => {
                format!("{subject} may go back: {image}")
            }
            Some(image) => format!("{subject} goes back: {image}"),
        }
    }
}
