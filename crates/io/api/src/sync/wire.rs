//! The messages of the sync protocol.
//!
//! A process repeats one long poll. Its [`Call`] carries a report, and a [`Cursor`] that says which
//! orders it has applied. The manager holds the [`Reply`] until it has newer orders or wants the
//! next report. Reports are incremental, so the manager asks for a full one whenever it lacks their
//! base, such as after a restart. A lost reply is harmless, because the next call repeats the
//! cursor and the unacknowledged changes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use twinsite_protocol::node::WriteBack;
use twinsite_protocol::types::ids::{GroupId, NodeId, VolumeId};
use twinsite_protocol::types::layout::{Layout, ResyncLimit};
use twinsite_protocol::types::snapshot::SnapshotId;
pub use twinsite_protocol::types::status::Changes;
use twinsite_protocol::types::status::{Arbitration, GroupStatus, ReplicaStatus};
use twinsite_protocol::types::store::KeptId;
use twinsite_protocol::types::traffic::TrafficSample;
use twinsite_protocol::util::since_21;
use twinsite_protocol::witness::{Promotion, PromotionRefused, Recollection};

use super::{
    DivergedSetId, DivergedStatus, Listing, NamespaceIds, OrderId, Portals, ProcessMetrics,
    Registration, Removals, SignedRemovals, SnapshotNames,
};
use crate::Name;

// Bodies change only as `docs/dev/formats.md` says.
pub const NODE_PATH: &str = "/sync/node";
pub const EXPORT_CHUNK_PATH: &str = "/sync/excerpt";
pub const GATEWAY_PATH: &str = "/sync/gateway";
pub const VOUCHER_PATH: &str = "/sync/voucher";
pub const WITNESS_PATH: &str = "/sync/witness";

/// The longest time for which the manager holds a reply.
pub const LONG_POLL_MAX: Duration = Duration::from_millis(400);

/// For how long after its last call the manager takes a process to be in reach.
pub const REPORT_TTL: Duration = Duration::from_millis(1500);

/// A random id of one run of a process, from its start to its exit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunId(pub u64);

/// A moment on the clock of one run of the manager.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub manager: RunId,
    pub elapsed: Duration,
}

/// The version up to which a process has applied the orders of one run of the manager.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub manager: RunId,
    pub version: u64,
}

/// One request from a node, gateway or witness to the manager. In the body it is followed by the
/// caller's [`SignedRemovals`], if it has been given any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call<Id, Body> {
    pub id: Id,
    pub run: RunId,
    pub applied: Option<Cursor>,
    /// `None` if the caller has no stamp or no status yet. The manager answers such a call at once.
    pub report: Option<Report<Body>>,
    pub metrics: Option<ProcessMetrics>,
    /// When the certificate that the caller would use now expires. The connection may predate a
    /// renewal.
    pub certificate_expires: SystemTime,
    /// The node removals that the caller enforces and has made durable.
    pub removals: Removals,
}

/// The status of a process, with a bound on its age.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report<Body> {
    /// The stamp of the previous reply. It bounds the report's age, however long the network delays
    /// the call.
    pub gathered_after: Stamp,
    /// Whether the report is complete, rather than the changes since the last accepted one.
    pub full: bool,
    pub body: Body,
}

/// The manager's answer to a [`Call`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply<Order> {
    pub stamp: Stamp,
    /// Whether the next report must be full. If so, the manager has dropped the report in this
    /// call.
    pub wants_full: bool,
    pub orders: Vec<Order>,
    pub cursor: Cursor,
    /// The manager's whole list, if the caller lacks any of it, or this manager's signature of it.
    pub removals: Option<SignedRemovals>,
}

/// The body of a node's report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    /// Every lane that the node runs, in order. Any other lane holds nothing.
    pub lanes: Vec<LaneReport>,
    pub disk: Option<DiskUse>,
}

/// What one of a node's lanes holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaneReport {
    pub copies: Changes<ReplicaStatus>,
    pub diverged: Changes<DivergedStatus>,
    /// The requests that the lane has taken since its previous report. If a report is lost, so are they.
    pub traffic: TrafficSample,
    pub usage: Changes<CopyUsage>,
}

/// An estimate of the bytes of data in each volume that a lane has of one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyUsage {
    pub group: GroupId,
    pub volumes: BTreeMap<VolumeId, u64>,
    /// What each snapshot is the last to have. The volumes' figures leave that out.
    pub snapshots: BTreeMap<SnapshotId, u64>,
    /// Whether it has snapshots, and its lane has yet to free some space.
    pub is_freeing: bool,
    #[serde(default, with = "twinsite_protocol::util::since_20")]
    pub figures: BTreeMap<super::Figure, u64>,
}

/// The space in the file system that holds a node's folder.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUse {
    pub capacity_bytes: u64,
    /// The bytes that the node may still use.
    pub free_bytes: u64,
    /// Whether only the node's reserve is left, so that writes to it fail with `ENOSPC`.
    pub refuses_writes: bool,
    /// Whether small test writes or reads hang, fail, or take too long for the node to take over a group.
    pub is_slow: bool,
    /// It is the same for nodes that share their space.
    #[serde(default, with = "twinsite_protocol::util::since_20")]
    pub file_system: Option<u64>,
    /// The id of the master key that the folder needs, if it is encrypted.
    #[serde(default, with = "twinsite_protocol::util::since_20")]
    pub master_key: Option<u64>,
}

/// The body of a gateway's report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayReport {
    /// It is empty unless the report is full. The manager asks for a full one in order to learn of
    /// any names and detachments that its catalog has lost.
    pub directory: Vec<(Name, Listing)>,
    pub status: GatewayStatus,
    /// As the directory, for the ids that the catalog has lost.
    #[serde(default, with = "twinsite_protocol::util::since_20")]
    pub namespaces: NamespaceIds,
    /// The same for the hosts that have been registered anew.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub registrations: BTreeMap<Name, Registration>,
}

/// What a gateway offers its hosts, and what they use.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayStatus {
    /// The volumes to which a client is connected.
    pub open: BTreeSet<VolumeId>,
    /// Whether it listens on a Unix socket, where each process gets a grant.
    pub has_socket: bool,
    pub serves_unattached: bool,
    /// For the volumes that have had requests in the last few seconds. It is sent only when it is new.
    pub latencies: Option<BTreeMap<VolumeId, VolumeLatency>>,
    /// Where it listens for NVMe/TCP.
    #[serde(default, with = "twinsite_protocol::util::since_20")]
    pub nvme: Option<std::net::SocketAddr>,
    /// What the keeper of its machine's guests has last said.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub guests: Vec<crate::TroubledGuest>,
}

/// How long a volume's successful requests have taken at one gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeLatency {
    pub reads: Option<Quantiles>,
    pub writes: Option<Quantiles>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quantiles {
    pub p50_micros: u32,
    pub p99_micros: u32,
}

/// The body of a witness's report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WitnessReport {
    pub groups: Changes<GroupStatus>,
    /// The notices, numbered from 1 in each run of the witness. Each is repeated until a report
    /// with it is accepted.
    pub notices: Vec<(u64, Notice)>,
}

/// A decision that a witness has made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    Arbitration(Arbitration),
    /// The answer to the [`WitnessOrder::Promote`] with this id.
    Promotion(GroupId, OrderId, Result<(), PromotionRefused>),
}

/// An instruction from the manager to one of a node's lanes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeOrder {
    Layout(Layout),
    /// Deletes a group, and lists its deleted volumes. A node that knows of any other volume
    /// refuses.
    DeleteGroup(GroupId, Vec<VolumeId>),
    ResyncLimit(ResyncLimit),
    /// Asks for a chunk of diverged data, which the node sends through a [`super::Uploader`].
    ReadDiverged {
        order_id: OrderId,
        set: DivergedSetId,
        from: u64,
    },
    /// Deletes a group's diverged data, if [`DivergedStatus::revision`] is still this one.
    DiscardDiverged(GroupId, u64),
    /// Gives up the sectors that the copy of a group has reported as unsaved, with this `below`.
    GiveUpUnsaved(GroupId, KeptId),
    /// Marks a group's diverged data as exported, if [`DivergedStatus::revision`] is still this one.
    NoteExported(GroupId, u64),
    /// Keeps a connection to just these nodes, besides those that the groups need.
    Probe(Vec<NodeId>),
    /// Its id is an [`OrderId`]. The node uploads the sectors that are still lost, as a chunk of those.
    WriteBack(GroupId, WriteBack),
}

/// A change to a gateway's directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GatewayOrder {
    Publish(Name, Listing),
    Withdraw(Name, GroupId, VolumeId),
    /// Updates a volume that the gateway has, but attaches no host. It stands in for `Publish` while
    /// the manager cannot tell whether its catalog has forgotten a detachment.
    Refresh(Name, Listing),
    /// All of a group's snapshots that can be read.
    Snapshots(GroupId, SnapshotNames),
    /// Stands in for `Publish` once a volume has been undeleted or renamed. It undoes a `Withdraw`, but
    /// takes no name from another volume.
    Revive(Name, Listing),
    Host(Name, Registration),
    /// Those of all gateways.
    Portals(Portals),
    /// The bytes a second that each site's hosts may write to one volume. Each reply has it while it holds.
    LimitWrites([Option<std::num::NonZeroU64>; 2]),
}

/// An instruction from the manager to a witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WitnessOrder {
    Promote(GroupId, OrderId, Promotion),
    DeleteGroup(GroupId),
    /// The last known state of each group that has had a change. It is the first order that a
    /// witness gets from a manager, and is repeated after a restore, before a promotion, and for
    /// an unavailable group of which the witness has missed a change.
    Recall(Vec<Recollection>),
}

#[test]
fn the_format_is_pinned() {
    use twinsite_formats::pin_message;
    use twinsite_protocol::gateway::{VolumeAddress, Voucher};
    use twinsite_protocol::types::ids::{GatewayId, Lane, WitnessId};

    type Exchange<Id, Body, Order> = (Call<Id, Body>, Reply<Order>);
    pin_message::<Exchange<NodeId, NodeReport, (Lane, NodeOrder)>>("sync-node");
    pin_message::<Exchange<GatewayId, GatewayReport, GatewayOrder>>("sync-gateway");
    pin_message::<Exchange<WitnessId, WitnessReport, WitnessOrder>>("sync-witness");
    pin_message::<super::Upload>("sync-excerpt");
    pin_message::<(VolumeAddress, Option<Voucher>)>("sync-voucher");
}
