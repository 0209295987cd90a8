//! The request bodies of the admin API.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::fence::Access;
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::layout::WhenStale;

use crate::Name;

/// A request to create a group: a set of volumes that always fail over together.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct CreateGroup {
    pub name: Name,
    #[serde(default)]
    pub prefer: Preference,
    #[serde(flatten)]
    pub options: GroupOptions,
}

/// Which site continues when the two cannot reach each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Preference {
    A,
    B,
    /// The last site to have been the only writer for a minute, and at first site a.
    #[default]
    Auto,
}

impl Preference {
    pub fn fixed_site(self) -> Option<Site> {
        Site::BOTH.into_iter().find(|site| self == (*site).into())
    }
}

impl From<Site> for Preference {
    fn from(site: Site) -> Preference {
        [Preference::A, Preference::B][site.index()]
    }
}

impl std::fmt::Display for Preference {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.fixed_site() {
            Some(site) => write!(f, "site {site}"),
            None => f.write_str("the site that writes it"),
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the data sites are called a and b, and auto follows the one that writes")]
pub struct UnknownPreference;

impl std::str::FromStr for Preference {
    type Err = UnknownPreference;

    fn from_str(text: &str) -> Result<Preference, UnknownPreference> {
        match text {
            "auto" => Ok(Preference::Auto),
            site => site.parse::<Site>().map(Into::into).map_err(|_| UnknownPreference),
        }
    }
}

/// The settings that are chosen when a group is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct GroupOptions {
    pub copies_per_site: u8,
    pub shards: u16,
    pub when_stale: WhenStale,
    pub resume: ResumeMode,
}

impl Default for GroupOptions {
    fn default() -> GroupOptions {
        GroupOptions {
            // A second copy keeps a group in sync at both sites through the loss of a node. That
            // gain has no figure. It is off because it doubles the disk space, and a lone write's
            // p50 is 1.13 to 1.19 times the floor's instead of 1.05 to 1.08. Turn it on where one
            // failed node must not leave a group on one site. See `journal/two-faults.md`, and
            // `journal/keeping-vigil.md` for the figures.
            copies_per_site: 1,
            shards: 1,
            // `Refuse` keeps a stale site's requests off the link. That gain was not measured. It
            // is off because that site's hosts then get errors until it has caught up. Turn it on
            // if they should fail over rather than run across the link. See
            // `journal/holds-and-handovers.md`.
            when_stale: WhenStale::Forward,
            // `Manual` keeps the hosts of a site that lost from writing with stale caches. That
            // gain was not measured. It is off because an operator must then run `group resume`
            // after each split. Turn it on if guests are restarted at the survivor while the old
            // ones may still run. See `journal/holds-and-handovers.md`.
            resume: ResumeMode::Auto,
        }
    }
}

/// Whether the hosts of a site that lost an arbitration may use the group again automatically, or
/// only after `group resume`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum ResumeMode {
    Auto,
    Manual,
}

/// A request to create a volume in an existing group.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct CreateVolume {
    pub name: Name,
    pub group: Name,
    pub size_bytes: u64,
    #[serde(default = "new_volume_access")]
    pub access: Access,
    /// Keep it out of snapshots, backups and NVMe hosts' lists until it is renamed. The renaming is refused if
    /// the group has been promoted since the volume's access was last set.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub draft: bool,
}

fn new_volume_access() -> Access {
    Access::Auto
}

/// A request to change who may write a volume.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SetVolume {
    pub access: Access,
}

/// A request to take a volume from its holders.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct ReleaseVolume {
    /// The one seat of a shared volume to empty. Without it, all are emptied.
    pub seat: Option<String>,
}

/// A request to let members of a shared volume write again after a split that they lost.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct ResumeVolume {
    /// The one seat whose member may. Without it, all may.
    pub seat: Option<String>,
}

/// A request to give a volume another name. It ends the volume's grants.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct RenameVolume {
    pub name: Name,
}

/// The query string of a volume's deletion.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct DeleteVolume {
    /// Delete it even if it is attached, or a client is connected to it.
    #[serde(default)]
    pub force: bool,
    /// Erase it at once, so that it cannot be undeleted.
    #[serde(default)]
    pub purge: bool,
}

/// The query string of a purge, or of a snapshot's deletion.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct Erase {
    /// Erase it now, even if one site lacks a rollback or a clone that was made from it. A promotion of
    /// that site then loses data from before the split.
    #[serde(default)]
    pub accept_data_loss: bool,
}

/// The query string of an attachment.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct Attach {
    /// Accept a name that looks like a misspelling of a gateway's.
    #[serde(default)]
    pub unheard: bool,
}

/// A request to enlarge a volume to `size_bytes`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct GrowVolume {
    pub size_bytes: u64,
}

/// A request to create many volumes and any missing groups. Nothing is done unless every row is
/// valid.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Import {
    pub rows: Vec<ImportRow>,
    /// The options of the groups that the import creates.
    #[serde(flatten)]
    pub options: GroupOptions,
}

/// One volume of an import.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ImportRow {
    pub group: Name,
    pub volume: Name,
    pub size_bytes: u64,
    pub prefer_site: Preference,
    #[serde(default = "new_volume_access")]
    pub access: Access,
}

/// A request to continue from a site's old copies after the survivor has been lost.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Promote {
    pub site: Site,
    /// Must be true. It also gives the operator's assurance that the survivor is switched off.
    pub accept_data_loss: bool,
    /// Go on even from an image that lacks writes from while the site was in sync.
    #[serde(default)]
    pub accept_older_image: bool,
    /// Go on even from images of different moments. The hosts are then held until a rollback or a resume.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub accept_unordered_images: bool,
    /// Go on from the site's own images, even if only the other site's keep the order of writes.
    #[serde(default)]
    pub keep_newest_images: bool,
    /// Delete the volumes that have no image at either site, so that the others can go on.
    #[serde(default)]
    pub give_up_lost_volumes: bool,
    /// Change nothing unless the group's plan has one of these ids. If this is null, the manager
    /// previews the promotion once, and carries out that plan or none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub plans: Option<std::collections::BTreeSet<String>>,
}

/// The query string of a preview.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct PreviewFor {
    /// Wait a few seconds for better images, unless this site has all of its own.
    pub site: Option<Site>,
}

/// A request to let a held site's hosts use a group again.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ResumeSite {
    pub site: Site,
}

/// A request to wait until every group is in sync.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct WaitInSync {
    pub timeout_ms: u64,
}

/// The query string of a listing.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct GroupFilter {
    pub group: Option<Name>,
    /// List at most this many: the first groups or volumes, or the latest events.
    pub limit: Option<usize>,
}
