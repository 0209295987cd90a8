//! How resync is going, how it is steered, and what it set aside after a promotion.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::{NodeId, Site};

use crate::Name;
use crate::sync::DivergedSetId;

/// One group's resync, summed over its copies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Resync {
    pub state: ResyncPhase,
    /// The site whose copies are catching up.
    pub to_site: Site,
    pub remaining_bytes: u64,
    pub copied_bytes: u64,
    /// The copies are still being compared, so more may turn out to remain.
    pub comparing: bool,
    /// Over the last few seconds. None until it has been moving for a moment.
    pub bytes_per_second: Option<u64>,
    /// At the pace at which what remains has been shrinking, if it has.
    pub seconds_left: Option<u64>,
    pub short_of_space: Vec<SpaceShortage>,
}

/// A group is in the last of these that any of its copies is in.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum ResyncPhase {
    /// Other groups go first.
    Queued,
    Paused,
    Copying,
    Comparing,
    NoRoom,
}

impl ResyncPhase {
    pub fn needs_the_operator(self) -> bool {
        matches!(self, ResyncPhase::Paused | ResyncPhase::NoRoom)
    }
}

/// A node that cannot stage what its copy has missed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SpaceShortage {
    pub node: String,
    pub needed_bytes: u64,
    pub free_bytes: u64,
}

/// What the operator has said about all resyncs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ResyncControl {
    pub paused: bool,
    /// For each direction of the link.
    pub cap_bytes_per_second: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ControlResync {
    Paused(bool),
    CapBytesPerSecond(Option<u64>),
}

/// Changes what is given, and leaves the rest.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SetGroup {
    pub prefer: Option<Site>,
    pub priority: Option<i32>,
    pub resync_paused: Option<bool>,
    /// How long one pass of the background scrub is to take, from a second to ten years.
    pub scrub_period_seconds: Option<u64>,
}

/// An order is recorded, and the nodes in reach follow it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct OrderReceipt {
    /// Nodes that carry on as before until the manager reaches them.
    pub unheard_by: Vec<String>,
    #[serde(flatten)]
    pub control: ResyncControl,
    /// Those paused on their own account.
    pub paused_groups: Vec<Name>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Resyncs {
    #[serde(flatten)]
    pub control: ResyncControl,
    /// Those that are not in sync, whether or not they can resync yet.
    pub groups_behind: usize,
    pub groups: Vec<GroupResync>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GroupResync {
    pub name: Name,
    #[serde(flatten)]
    pub resync: Resync,
}

/// The old contents of the blocks in which an ex-survivor differed from the promoted image.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Diverged {
    /// What two nodes both keep counts once.
    pub bytes: u64,
    /// Every copy is in sync, so nothing more will be added.
    pub complete: bool,
    pub volumes: Vec<DivergedVolume>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DivergedVolume {
    pub volume: Name,
    pub node: String,
    /// Tells one promotion from another.
    pub timeline: Name,
    pub bytes: u64,
    pub extents: u64,
    /// Of its list of extents, on that node. The data is beside it.
    pub path: String,
    pub handle: DivergedSetHandle,
}

/// Means nothing to anybody but the manager.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DivergedSetHandle {
    #[schemars(with = "u32")]
    pub node: NodeId,
    #[schemars(with = "serde_json::Value")]
    #[serde(rename = "parcel")]
    pub set: DivergedSetId,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ReadDiverged {
    pub handle: DivergedSetHandle,
    /// 0, or where the last excerpt said to go on.
    pub from: u64,
}
