//! The reply bodies of the admin API. Times are in RFC 3339.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinsite_protocol::types::fence::Access;
use twinsite_protocol::types::ids::Site;
use twinsite_protocol::types::layout::Reads;
use twinsite_protocol::types::limit::IoLimit;
use twinsite_protocol::types::status::Rule;

use super::{GroupOptions, MaintenanceView, PromotionPlan, Resync, ResyncControl, UpgradeStatus};
use crate::Name;

/// The state of every group and every process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Status {
    pub groups: Vec<GroupView>,
    pub resync: ResyncControl,
    #[serde(default)]
    pub ways_back: Vec<super::WayBack>,
    #[serde(default)]
    pub versions: Option<UpgradeStatus>,
    /// The nodes that have only their reserved space left, so that writes to them fail with
    /// `ENOSPC`.
    pub full_nodes: Vec<String>,
    /// The other nodes on which writes or a resync may soon find no room.
    #[serde(default)]
    pub filling_nodes: Vec<String>,
    /// The processes whose absence is planned.
    #[serde(default)]
    pub maintenance: Vec<MaintenanceView>,
    /// What is wrong with processes that report.
    #[serde(default)]
    pub faults: Vec<ProcessFault>,
    /// The processes whose certificates end soon, and have yet to.
    #[serde(default)]
    pub expiring_certificates: Vec<String>,
    /// Whether the nodes hold groups or volumes that the catalog does not list.
    #[serde(default)]
    pub catalog_is_incomplete: bool,
    /// A node that has yet to report, and that may hold a group which `groups` lacks.
    #[serde(default)]
    pub awaited_node: Option<String>,
    /// The volumes that are attached to gateways of one site, and to nothing else.
    #[serde(default)]
    pub attached_at_one_site: Vec<Name>,
    /// The volumes that may be: they have no gateway at some site, and a host whose site is unknown.
    #[serde(default)]
    pub attached_at_unknown_site: Vec<Name>,
    /// The other volumes whose guest no gateway of some site would serve as its present one does.
    #[serde(default)]
    pub served_at_one_site: Vec<Name>,
    /// The guests of libvirt that are paused, fenced or yet to be started, at the gateways that report.
    #[serde(default)]
    pub guests: Vec<super::GuestView>,
    /// The gateways whose settings let a client write over TCP without a grant.
    #[serde(default)]
    pub anonymous_writes_at: Vec<String>,
    /// The nodes that encrypt what they store. One that has never reported is in neither this list nor the next.
    #[serde(default)]
    pub encrypted_nodes: Vec<String>,
    /// The nodes that do not.
    #[serde(default)]
    pub plain_nodes: Vec<String>,
    #[serde(flatten)]
    pub roles: Roles,
}

/// One thing that is wrong with one process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ProcessFault {
    pub name: String,
    pub kind: FaultKind,
    /// The process at the other end, if the fault is that of a path.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peer: Option<String>,
}

/// What can be wrong with a process, although its groups are well.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// A gateway keeps failing its hosts' requests, while every group serves at both sites.
    RequestsFail,
    /// It needs a node that it has never reached, and that its settings did not list at its start.
    UnknownNode,
    /// Its certificate has expired, so that it can open no new connection.
    CertificateExpired,
    /// A gateway cannot connect to a node of its own site, although all of those work.
    OwnSiteUnreachable,
    /// A node's test writes or reads hang, fail or take over half a second, and it has not withdrawn.
    SlowDisk,
    /// It cannot connect to some node or witness that it needs.
    PeerUnreachable,
    /// A member of etcd, named by its address, takes no new connection or serves no read.
    CatalogMemberDown,
    /// The manager uses fewer than three members of etcd, so the loss of one site can stop it.
    CatalogTooSmall,
    /// The manager is not the one in the witness's site, and no other stands for election.
    NoOtherManager,
    /// Two processes run at once with its credential.
    RunsTwice,
    /// Heartbeats reach the peer, but a new connection or a large message does not, in one direction or both.
    PathWouldFail,
    /// At least one packet in twenty to the peer is lost.
    PathLosesPackets,
    /// A gateway has `serve_unattached`, and may not reach every volume.
    BeyondScope,
}

impl Status {
    pub fn is_under_maintenance(&self, process: &str) -> bool {
        self.maintenance.iter().any(|it| it.name == process)
    }

    /// Some of the paths that have this fault, in words.
    pub fn paths_with_fault(&self, kind: FaultKind) -> String {
        let faults = self.faults.iter().filter(|it| it.kind == kind);
        let paths =
            faults.filter_map(|it| Some(format!("from {} to {}", it.name, it.peer.as_ref()?)));
        crate::words::some_of(Vec::from_iter(paths).iter().map(String::as_str))
    }

    /// The names of the processes that have this fault.
    pub fn with_fault(&self, kind: FaultKind) -> impl Iterator<Item = &str> {
        self.faults.iter().filter(move |it| it.kind == kind).map(|it| &*it.name)
    }
}

/// Every configured node, and the gateways and witnesses that have reported since this manager
/// became the leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Roles {
    pub nodes: Vec<RoleView>,
    pub gateways: Vec<RoleView>,
    pub witnesses: Vec<RoleView>,
    pub catalog: CatalogState,
}

/// Whether the manager can reach its catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum CatalogState {
    Up,
    /// The manager cannot reach the catalog. It answers from memory, and cannot change the catalog.
    Down,
}

/// The numbers of groups and volumes that a restore brought back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Restored {
    pub groups: usize,
    pub volumes: usize,
    /// The groups that were stopped, because their serving copies had missed a promotion. It is left
    /// out if there are none.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub stopped_groups: usize,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

/// The options of an adoption.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct Adopt {
    /// Leaves unlisted the volumes that another group claims too, so that they block no command.
    #[serde(default)]
    pub ignore_contested: bool,
    /// Says that no gateway will return with the former name of a volume that is called by its id,
    /// so that new volumes may have any name.
    #[serde(default)]
    pub give_up_names: bool,
}

/// One node, gateway or witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RoleView {
    pub name: String,
    /// The site of the process. Null for a witness.
    pub site: Option<Site>,
    /// Whether the process has reported to the manager in the last 1.5 seconds.
    pub reachable: bool,
}

/// The certificate that one process uses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CertificateView {
    /// The name of the certificate's holder.
    pub name: String,
    pub expires: String,
    /// Set if the holder is a node that is listed in another site than its certificate says. The
    /// manager refuses such a node. The text says how to correct it.
    pub wrong_site: Option<String>,
}

/// The health and the settings of one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GroupView {
    pub name: Name,
    pub state: GroupState,
    /// The sites that have a current copy of every shard in service. If no site has, the sites that
    /// have any shard in service. A held site is left out, and the other is listed if its hosts use
    /// that site's copies.
    pub serving_sites: Vec<Site>,
    /// Whether each site has a current copy of only some shards, so that the group serves only
    /// while the link works.
    pub needs_both_sites: bool,
    /// The volumes of an unavailable group that hosts can still read and write, because their own
    /// shard is in service. Null in every other state, in which all volumes are served.
    pub served_volumes: Option<Vec<Name>>,
    pub copies: Vec<CopyView>,
    pub at_risk: Option<AtRisk>,
    /// The share of `at_risk` that each site holds. Both have one only if the group needs both sites.
    pub at_risk_by_site: Vec<AtRisk>,
    pub resync: Option<Resync>,
    /// A description of why the group is not in sync, or of what is being changed.
    pub reason: Option<String>,
    /// What an unavailable group waits for: names of nodes, `witness`, `catalog`, `link` or `operator`.
    pub waiting_for: Vec<String>,
    /// For how long this manager has seen it wait for just those.
    #[serde(default)]
    pub waited_seconds: u64,
    /// For an unavailable group, what a promotion would do, for each site that could be promoted.
    pub promotions: Vec<PromotionPlan>,
    /// Whether a reporting witness could arbitrate for the group now. A new witness must first hear
    /// from enough members. It must also hear every copy in service, and be able to save.
    pub witness_ready: bool,
    /// Whether it could arbitrate at least among the copies that it hears.
    pub witness_decides: bool,
    /// Whether the disk of the group's witness has hung, or takes seconds for each save.
    pub witness_disk_is_slow: bool,
    /// The sites whose hosts are refused until `group resume`.
    pub held_sites: Vec<Site>,
    /// Whether a site is held because a promotion has joined images of different moments.
    #[serde(default)]
    pub unordered: bool,
    /// The volumes of which a writer has been fenced since their holder or access was last set.
    pub fenced_volumes: Vec<Name>,
    /// Descriptions of problems that need attention even if the group is in sync.
    pub warnings: Vec<String>,
    /// The size of the diverged extents that former survivors have saved after a promotion.
    pub diverged_bytes: u64,
    /// Groups with a higher priority resync first.
    pub priority: i32,
    #[serde(default)]
    pub reads: Reads,
    /// Whether this group's resync is paused individually, regardless of the setting for all
    /// resyncs.
    pub resync_paused: bool,
    /// What its volumes may do together.
    pub limit: IoLimit,
    pub scrub: ScrubProgress,
    /// The site that continues when the two cannot reach each other.
    pub prefer: Site,
    /// Whether `prefer` follows the site that writes.
    pub prefer_auto: bool,
    /// Whether only the site that is not preferred has written the group, for a minute or more.
    pub written_elsewhere: bool,
    /// Whether a node that has one of its copies encrypts what it stores. Its backups then are encrypted.
    #[serde(default)]
    pub encrypted: bool,
    /// The nodes with a copy of which nobody knows whether they encrypt, as after the loss of the catalog.
    #[serde(default)]
    pub encryption_unknown_at: Vec<String>,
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
            && self.copies.iter().any(|it| {
                it.site == site
                    && (it.in_sync
                        || !self.held_sites.contains(&site.other())
                        || it.condition == Condition::Refilling)
            })
    }

    /// Whether some shard has only copies at `site` that may lack blocks.
    pub fn lacks_blocks_at(&self, site: Site) -> bool {
        let there = || self.copies.iter().filter(|copy| copy.site == site);
        let is_covered = |shard| there().any(|copy| copy.shard == shard && copy.in_sync);
        there().any(|copy| copy.condition == Condition::Refilling && !is_covered(copy.shard))
    }

    /// The writes that only `site` holds.
    pub fn at_risk_at(&self, site: Site) -> Option<&AtRisk> {
        self.at_risk_by_site.iter().find(|share| share.site == Some(site))
    }

    /// Whether the group could lose any one node and continue while there is no witness.
    pub fn survives_a_node_without_witness(&self) -> bool {
        self.state == GroupState::InSync && self.options.copies_per_site > 1
    }
}

/// The overall health of a group, from the best to the worst.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum GroupState {
    InSync,
    /// Both sites are current, but a copy is missing or is being refilled.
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

/// The copy of one shard on one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CopyView {
    pub node: String,
    pub site: Site,
    pub shard: u16,
    /// Whether the copy is a member of the newest configuration, and has just reported that it
    /// serves and lacks no block that another member may have.
    pub in_sync: bool,
    pub condition: Condition,
    /// Whether the group's witness hears the copy as a member, regardless of whether the manager
    /// hears it.
    pub heard_by_witness: bool,
    /// Whether only a backup places the copy here: its node reports, and no node reports the group.
    #[serde(default)]
    pub missing: bool,
    /// Whether its disk or a path is too slow for the copy to be a member. A member then asks to
    /// leave, and the witness does not wait for its answers.
    #[serde(default)]
    pub too_slow: bool,
    /// Whether the copy has never been in sync, so that it has no image to promote.
    #[serde(default)]
    pub is_new: bool,
    /// Whether the copy is being replaced. It is dropped once its replacement is in sync.
    pub leaving: bool,
    /// The bytes that failed their checksum and were repaired from another copy, since the node
    /// started.
    pub repaired_bytes: u64,
    /// Whether the copy continued alone after a restart, when nobody could check that its disk had
    /// not been rolled back.
    pub possible_loss: bool,
    /// What the last complete pass of the scrub or of `group verify` found in its shard. Only the
    /// copy that sequences the shard reports it.
    pub scrub: Option<Scrub>,
}

/// What a copy is doing, and why it is not in sync if it is not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Condition {
    Serving,
    /// The copy serves, but may lack blocks, which it is fetching from the other copies.
    Refilling,
    /// The copy's node does not report it to the manager.
    Silent,
    /// The copy's disk does not respond.
    Stalled,
    /// The copy is current, and waits for the witness or for other copies.
    Waiting,
    /// The copy's disk is old or damaged, or it may have been omitted, and no other copy can vouch for it.
    OldDisk,
    /// The copy is behind, and a current copy can reach it.
    CatchingUp,
    /// The copy is behind. It reports to the manager, but the current copy cannot reach it.
    CutOff,
    /// The copy is kept out, because its disk is too slow or was so lately.
    SlowDisk,
    /// The copy is kept out, because its path to a member carries too little data or did so lately.
    SlowPath,
    /// The copy is kept out, because its node has lately stood still again and again.
    Pausing,
    /// The copy is behind, and no current copy offers to resync it.
    Behind,
}

impl Condition {
    /// Whether the copy is out, and is not about to return.
    pub fn is_behind(self) -> bool {
        matches!(
            self,
            Self::CutOff | Self::SlowDisk | Self::SlowPath | Self::Pausing | Self::Behind
        )
    }
}

/// The results of one complete scrub of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Scrub {
    pub blocks_compared: u64,
    /// The blocks that were bad at some copy and good at another, whether or not they were
    /// repaired.
    pub blocks_damaged: u64,
    /// Of the damaged blocks, those that were still bad at some copy after an attempt to repair
    /// them.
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

/// A lower bound on the acknowledged writes that only one site holds. The counts are zero if that
/// site stopped before it reported any.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AtRisk {
    pub since: String,
    pub writes: u64,
    pub bytes: u64,
    /// The site that holds the writes. Null if each site holds those of different shards.
    pub site: Option<Site>,
}

impl AtRisk {
    /// Where the writes are, in words.
    pub fn place(&self) -> String {
        self.site.map_or("one site or the other".to_owned(), |site| format!("site {site}"))
    }
}

/// One volume, with its hosts and fences.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VolumeView {
    pub name: Name,
    /// It stays the same when the volume is renamed or undeleted, and no other volume has it.
    #[serde(default)]
    pub id: String,
    pub group: Name,
    pub shard: u16,
    pub size_bytes: u64,
    /// An estimate of its data, which lacks the writes of up to a minute. Null until a current copy has reported.
    pub used_bytes: Option<u64>,
    /// The gateways at which a client has it open.
    pub open_at: Vec<String>,
    /// The hosts to which the volume is attached.
    pub hosts: Vec<Name>,
    pub access: Access,
    /// Whether it is shared only because it is older than 0.4, and nobody has set its access.
    pub shared_by_default: bool,
    /// The gateway of the holder, if the volume is not shared.
    pub writer: Option<String>,
    /// The holder of the volume, or of each seat of a shared one.
    pub holders: Vec<Holder>,
    /// The writers that have been fenced, each as `GATEWAY: REASON` or `HOST at GATEWAY: REASON`.
    pub fenced: Vec<String>,
    /// For a clone, the `VOLUME@SNAPSHOT` that it was made from, for as long as that exists.
    #[serde(default)]
    pub clone_of: Option<String>,
    /// Its own limit. Its group's applies too.
    pub limit: IoLimit,
    /// Whether a change has been ordered and is not yet known to be committed.
    pub pending: bool,
    /// Whether it is a clone that a promotion has given up. It is not served, and can only be deleted.
    #[serde(default)]
    pub given_up: bool,
    /// Whether a copy or a restore is still filling it. It is then in no snapshot or backup.
    #[serde(default)]
    pub draft: bool,
    /// Null until an upgrade from 0.4 has been finalised.
    #[serde(default)]
    pub nvme: Option<super::NamespaceView>,
}

/// The client whose grant may write a volume, or one of its seats.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Holder {
    pub seat: Option<String>,
    /// Null if the grant has been claimed, and not yet used.
    pub gateway: Option<String>,
    /// The name in its certificate, or else its address. Null on the gateway's own machine.
    pub host: Option<String>,
    /// Whether it has yet to disconnect. This stays true if its gateway has crashed.
    pub connected: bool,
    /// A hash of the uuid of its libvirt guest, which is the same at every start. Null for other clients.
    #[serde(default)]
    pub guest: Option<String>,
    /// Whether it has been refused because its site lost a split. It stays so until `volume resume`.
    #[serde(default)]
    pub cut_off: bool,
}

/// The numbers of groups and volumes that an import created.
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
    /// The blocks that were bad at some copy and good at another: `blocks_repaired` plus
    /// `blocks_unrepaired`.
    pub blocks_damaged: u64,
    /// The damaged blocks that were good at every copy when they were read again after their
    /// repair.
    pub blocks_repaired: u64,
    /// The damaged blocks that were still bad at some copy after an attempt to repair them.
    pub blocks_unrepaired: u64,
    /// The blocks that are bad at every copy.
    pub blocks_lost: u64,
    pub blocks_different: u64,
}

/// One entry in the cluster's history.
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
    /// For an entry of the audit trail: the request and its outcome.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub call: Option<Box<super::Call>>,
}

impl Event {
    /// The message without the nodes of its own group, for when it stands for other groups' arbitrations too.
    pub fn message_for_many(&self) -> String {
        let parts = self.message.split_once(", on ").filter(|_| self.rule.is_some());
        let short = parts
            .and_then(|(outcome, rest)| Some(format!("{outcome}: {}", rest.split_once(": ")?.1)));
        short.unwrap_or_else(|| self.message.clone())
    }
}

/// The category of an event.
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
