//! The request and reply bodies for resync, and for the diverged extents that it saves after a
//! promotion.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::{NodeId, Site};
use twinsite_protocol::types::layout::Reads;

use super::Preference;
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
    /// Whether the copies are still being compared, in which case `remaining_bytes` may grow.
    pub comparing: bool,
    /// The copy rate over the last few seconds. Null until the resync has run for a moment.
    pub bytes_per_second: Option<u64>,
    /// The estimated time left, from the rate at which `remaining_bytes` falls. Null if it is not
    /// falling.
    pub seconds_left: Option<u64>,
    pub short_of_space: Vec<SpaceShortage>,
}

impl Resync {
    /// Whether it needs the operator, or has over a second of copying left and is not gaining on that.
    pub fn has_no_end_in_sight(&self) -> bool {
        let is_behind = self.bytes_per_second.is_some_and(|rate| self.remaining_bytes > rate);
        self.state.needs_the_operator() || is_behind && self.seconds_left.is_none()
    }
}

/// The phase of a resync. If a group's copies are in different phases, the one that is listed last
/// here is shown.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum ResyncPhase {
    /// The resync waits for those of other groups.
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

/// A node that lacks the space to stage the writes that its copy has missed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SpaceShortage {
    pub node: String,
    pub needed_bytes: u64,
    pub free_bytes: u64,
}

/// The operator's settings for all resyncs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ResyncControl {
    pub paused: bool,
    /// The limit on all resync traffic, in each direction of the link. Null if there is none.
    pub cap_bytes_per_second: Option<u64>,
    /// The part of the link that hosts are slowed to leave to resync. Absent if they are not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub share_percent: Option<u8>,
    /// What the link carries each way, if the operator has said. Only estimates use it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub link_bytes_per_second: Option<u64>,
}

/// How long a site that is away would take to catch up, if it returned now and the load stayed as it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct WayBack {
    pub to_site: Site,
    /// The data that it is known to have missed, without zeros.
    pub remaining_bytes: u64,
    pub link_bytes_per_second: u64,
    pub link_known: LinkKnown,
    /// With no host slowed. Null if their writes would fill the link.
    pub seconds: Option<u64>,
    /// The share that is set, or else an example.
    pub share_percent: u8,
    pub seconds_with_share: u64,
    /// How much of their present rate that share would leave to hosts' writes.
    pub writes_percent_with_share: u8,
}

/// Where the link's rate comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum LinkKnown {
    Set,
    /// By the last resync that filled the link, since the manager started.
    Measured,
    Assumed,
}

/// A request to change one of the settings for all resyncs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ControlResync {
    Paused(bool),
    CapBytesPerSecond(Option<u64>),
    /// From 1 to 90.
    SharePercent(Option<u8>),
    LinkBytesPerSecond(Option<u64>),
}

/// A request to change a group's settings. Those that are omitted stay as they are.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SetGroup {
    pub prefer: Option<Preference>,
    /// 1 or 2. New copies are filled in the background.
    pub copies_per_site: Option<u8>,
    pub priority: Option<i32>,
    pub resync_paused: Option<bool>,
    /// How long one pass of the background scrub is to take, from a second to ten years.
    pub scrub_period_seconds: Option<u64>,
    // The last release's manager refuses a field that it does not know.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reads: Option<Reads>,
}

/// The reply to a change of settings. The change is recorded, and every reachable node has applied
/// it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct OrderReceipt {
    /// The nodes that keep their old settings until they next reach the manager.
    pub unheard_by: Vec<String>,
    #[serde(flatten)]
    pub control: ResyncControl,
    /// The groups whose resync is paused individually.
    pub paused_groups: Vec<Name>,
}

/// The progress of every resync.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Resyncs {
    #[serde(flatten)]
    pub control: ResyncControl,
    /// The number of groups that are not in sync, whether or not they can resync yet.
    pub groups_behind: usize,
    pub groups: Vec<GroupResync>,
}

/// The resync of one named group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GroupResync {
    pub name: Name,
    #[serde(flatten)]
    pub resync: Resync,
}

/// A group's diverged extents: the old contents of the blocks in which a former survivor differed
/// from the promoted image.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Diverged {
    /// The total size of the extents. Blocks that two nodes have both saved count once.
    pub bytes: u64,
    /// Whether every copy is in sync and nothing is unsaved, so that no more extents will be added.
    pub complete: bool,
    pub volumes: Vec<DivergedVolume>,
    pub unsaved: Vec<UnsavedSectors>,
}

/// Sectors that a node should save as diverged extents, and keeps until its disk can read them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UnsavedSectors {
    pub node: String,
    pub bytes: u64,
}

/// The diverged extents that one node has saved of one volume, after one promotion.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DivergedVolume {
    pub volume: Name,
    pub node: String,
    /// A name that distinguishes one promotion from another.
    pub timeline: Name,
    pub bytes: u64,
    pub extents: u64,
    /// The path, on the node, of the file that lists the extents. The file with their data is
    /// beside it.
    pub path: String,
    /// Whether a finished export has all of these extents.
    pub exported: bool,
    /// Opaque. It changes whenever the node saves more of the group.
    pub revision: String,
    pub handle: DivergedSetHandle,
}

/// An opaque handle on one set of diverged extents, to be passed back when reading them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DivergedSetHandle {
    #[schemars(with = "u32")]
    pub node: NodeId,
    #[schemars(with = "serde_json::Value")]
    #[serde(rename = "parcel")]
    pub set: DivergedSetId,
}

/// A request to write one chunk of a set of diverged extents back, where its volume has lost sectors.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct WriteBackDiverged {
    pub handle: DivergedSetHandle,
    /// 0 for the first chunk, and then the `next` position of the previous chunk.
    pub from: u64,
    /// Only find the sectors.
    #[serde(default)]
    pub dry_run: bool,
}

/// The lost sectors that one chunk has supplied, or would.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct WrittenBack {
    /// The offset and the length of each run, in bytes.
    pub extents: Vec<(u64, u64)>,
    /// Null after the last chunk.
    pub next: Option<u64>,
}

/// A request for the next chunk of a set of diverged extents.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ReadDiverged {
    pub handle: DivergedSetHandle,
    /// 0 for the first chunk, and then the `next` position of the previous chunk.
    pub from: u64,
}
