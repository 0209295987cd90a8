//! The bodies of replies. Times are in RFC 3339.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::fence::Access;
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::status::Rule;

use super::{GroupOptions, PromotionPlan, Resync, ResyncControl};
use crate::Name;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Status {
    pub groups: Vec<GroupView>,
    pub resync: ResyncControl,
    /// Those that are down to their reserve of space, so that writes through them get `ENOSPC`.
    pub full_nodes: Vec<String>,
    #[serde(flatten)]
    pub roles: Roles,
}

/// Every configured node, and the gateways and witnesses that this run of the manager has met.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Roles {
    pub nodes: Vec<RoleView>,
    pub gateways: Vec<RoleView>,
    pub witnesses: Vec<RoleView>,
    pub catalog: CatalogState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum CatalogState {
    Up,
    /// Out of this manager's reach. It answers from memory, and can change nothing.
    Down,
}

/// What a backup had that the catalog lacked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Restored {
    pub groups: usize,
    pub volumes: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RoleView {
    pub name: String,
    /// None for a witness.
    pub site: Option<Site>,
    /// Whether it has reported just now.
    pub reachable: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CertificateView {
    /// Of its holder.
    pub name: String,
    pub expires: String,
    /// Set if the holder is a node that is listed in another site than its certificate says. The
    /// manager refuses such a node. The text says how to correct it.
    pub wrong_site: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GroupView {
    pub name: Name,
    pub state: GroupState,
    /// The sites that have a current copy of every shard in service. If no site has, the sites that
    /// have any shard in service.
    pub serving_sites: Vec<Site>,
    /// Each site has a current copy of only some shards, so the group serves only while the link works.
    pub needs_both_sites: bool,
    /// The volumes of an unavailable group that hosts can still read and write, because their own
    /// shard is in service. Null in every other state, in which all volumes are served.
    pub served_volumes: Option<Vec<Name>>,
    pub copies: Vec<CopyView>,
    pub at_risk: Option<AtRisk>,
    /// The share of `at_risk` that each site holds. Both have one only if the group needs both sites.
    pub at_risk_by_site: Vec<AtRisk>,
    pub resync: Option<Resync>,
    /// Why it is not in sync, or what is being rearranged, in words.
    pub reason: Option<String>,
    /// Who an unavailable group waits for: names of nodes, `witness`, `link` or `operator`.
    pub waiting_for: Vec<String>,
    /// For an unavailable group, what a promotion would do, for each site that could be promoted.
    pub promotions: Vec<PromotionPlan>,
    /// Whether a witness is heard that could arbitrate now. A new one first needs enough members.
    pub witness_ready: bool,
    /// Sites whose hosts are kept out until `group resume`.
    pub held_sites: Vec<Site>,
    /// Exclusive volumes that fence a client's new connections until `volume unfence`.
    pub fenced_volumes: Vec<Name>,
    /// What needs attention even if the group is in sync, in words.
    pub warnings: Vec<String>,
    /// What ex-survivors keep from before a promotion.
    pub diverged_bytes: u64,
    /// Higher resyncs first.
    pub priority: i32,
    /// On its own account, whether or not all resync is.
    pub resync_paused: bool,
    pub scrub: ScrubProgress,
    pub prefer: Site,
    #[serde(flatten)]
    pub options: GroupOptions,
    pub volumes: usize,
    pub size_bytes: u64,
}

impl GroupView {
    /// Whether `site` has a current copy of every shard in service.
    pub fn is_wholly_served_at(&self, site: Site) -> bool {
        self.state != GroupState::Unavailable
            && !self.needs_both_sites
            && self.serving_sites.contains(&site)
    }

    /// The writes that only `site` holds.
    pub fn at_risk_at(&self, site: Site) -> Option<&AtRisk> {
        self.at_risk_by_site.iter().find(|share| share.site == Some(site))
    }

    /// Whether its members could go on without any one of their number while there is no witness.
    pub fn survives_a_node_without_witness(&self) -> bool {
        self.state == GroupState::InSync && self.options.copies_per_site > 1
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum GroupState {
    InSync,
    /// Both sites are current, but a copy is missing.
    Degraded,
    /// As `single-site`, and a copy is catching up.
    Resyncing,
    /// Every volume is served, but some shard is current at one site only.
    SingleSite,
    Unavailable,
}

impl std::fmt::Display for GroupState {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            GroupState::InSync => "in-sync",
            GroupState::Degraded => "degraded",
            GroupState::Resyncing => "resyncing",
            GroupState::SingleSite => "single-site",
            GroupState::Unavailable => "unavailable",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CopyView {
    pub node: String,
    pub site: Site,
    pub shard: u16,
    /// A member of the newest configuration that has just said that it serves.
    pub in_sync: bool,
    pub condition: Condition,
    /// The witness in charge hears it as a member, whether or not the manager does.
    pub heard_by_witness: bool,
    /// It is being replaced, and goes once its replacement is in sync.
    pub leaving: bool,
    /// Bytes that failed their checksum and were mended from another copy, since the node started.
    pub repaired_bytes: u64,
    /// It carried on alone after a restart, and nobody could check that its disk was not older.
    pub possible_loss: bool,
    /// What the last complete pass of the scrub or of `group verify` found in its shard. Only the
    /// copy that sequences the shard reports it.
    pub scrub: Option<Scrub>,
}

/// Why a copy is in sync or is not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Condition {
    Serving,
    /// Its node does not report it to the manager.
    Silent,
    /// Its disk does not answer.
    Stalled,
    /// Current, and waiting for the witness or for other copies.
    Waiting,
    /// Its disk is old or damaged, or it may have been omitted, and no other copy can vouch for it.
    OldDisk,
    /// Behind, and in touch with a current copy.
    CatchingUp,
    /// Behind. It reports, and so does a current copy, which cannot reach it.
    CutOff,
    /// Behind, and no current copy offers to bring it up to date.
    Behind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Scrub {
    pub blocks_compared: u64,
    /// Bad at some copies and good at another: those repaired, and those not.
    pub blocks_damaged: u64,
    /// Still bad at some copy after an attempt to repair them.
    pub blocks_unrepaired: u64,
    pub blocks_lost: u64,
    pub blocks_different: u64,
}

/// How far the background scrub of a group has got. A `group verify` counts as a pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ScrubProgress {
    /// How long one pass is meant to take.
    pub period_seconds: u64,
    /// How much of the group's `size_bytes` the current pass has covered, in the shards that report.
    pub scrubbed_bytes: u64,
    /// How far the slowest shard is behind the schedule that the period sets.
    pub lag_seconds: u64,
    /// The fewest passes that any shard has completed.
    pub passes: u64,
}

/// Acknowledged writes that only one site holds; a lower bound. It is zero if that site has stopped
/// serving before it told of any.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AtRisk {
    pub since: String,
    pub writes: u64,
    pub bytes: u64,
    /// The site that holds them. Null if each site holds those of different shards.
    pub site: Option<Site>,
}

impl AtRisk {
    /// Where the writes are, in words.
    pub fn place(&self) -> String {
        self.site.map_or("one site or the other".to_owned(), |site| format!("site {site}"))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VolumeView {
    pub name: Name,
    pub group: Name,
    pub shard: u16,
    pub size_bytes: u64,
    /// Those that it is attached to.
    pub hosts: Vec<Name>,
    pub access: Access,
    /// The gateway through which an exclusive volume was last written.
    pub writer: Option<String>,
    /// The clients that have a fenced connection, each as `GATEWAY` or `HOST at GATEWAY`. One that
    /// loses it without closing it is fenced again when it reconnects, until `volume unfence`.
    pub fenced: Vec<String>,
    /// A change has been ordered and is not known to be committed.
    pub pending: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Imported {
    pub groups: usize,
    pub volumes: usize,
}

/// A comparison of a group's copies, summed over its shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Verification {
    /// The fewest copies that took part in any shard.
    pub copies_compared: u32,
    /// How many copies each shard should have.
    pub copies_wanted: u32,
    pub blocks_compared: u64,
    /// Bad at some copies and good at another: the sum of the next two.
    pub blocks_damaged: u64,
    /// Good at every copy when they were read again after their repair.
    pub blocks_repaired: u64,
    /// Still bad at some copy after an attempt to repair them.
    pub blocks_unrepaired: u64,
    /// Bad at every copy.
    pub blocks_lost: u64,
    pub blocks_different: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Event {
    pub at: String,
    pub kind: EventKind,
    pub group: Option<Name>,
    /// For an arbitration: why the witness chose as it did.
    pub rule: Option<Rule>,
    /// For an arbitration: the site that carries on alone, if one does.
    pub winner: Option<Site>,
    /// For an administrative act: the name in the operator's certificate, or `(token)`.
    pub by: Option<String>,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum EventKind {
    Arbitration,
    Administration,
    /// The manager has moved copies or added shards.
    Placement,
    /// Data has been lost or given up, or may have been.
    Warning,
}

/// The body of every reply whose status is not a success.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ErrorBody {
    pub error: String,
}
