//! The one exchange that every role repeats: a [`Call`] with its news, and a [`Reply`] with the
//! manager's. The manager holds the reply until it has orders or wants the next report.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::ids::{GroupId, VolumeId};
use twinsite_protocol::types::layout::{Layout, ResyncLimit};
pub use twinsite_protocol::types::status::Changes;
use twinsite_protocol::types::status::{Arbitration, GroupStatus, ReplicaStatus};
use twinsite_protocol::witness::{Promotion, PromotionRefused};

use super::{DivergedSetId, DivergedStatus, Listing, OrderId, ProcessMetrics, Removals};
use crate::Name;

// Bodies are postcard, which cannot skip unknown fields, so any change needs a new version here.
pub const NODE_PATH: &str = "/sync/8/node";
pub const EXPORT_CHUNK_PATH: &str = "/sync/2/excerpt";
pub const GATEWAY_PATH: &str = "/sync/7/gateway";
pub const WITNESS_PATH: &str = "/sync/5/witness";

/// The longest that the manager holds a reply.
pub const LONG_POLL_MAX: Duration = Duration::from_millis(400);

/// One run of a process, drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunId(pub u64);

/// A moment on the clock of one run of the manager.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub manager: RunId,
    pub elapsed: Duration,
}

/// How far a role has got through the orders of one run of the manager.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub manager: RunId,
    pub version: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call<Id, Body> {
    pub id: Id,
    pub run: RunId,
    pub applied: Option<Cursor>,
    /// None in a greeting, which is answered at once.
    pub report: Option<Report<Body>>,
    pub metrics: Option<ProcessMetrics>,
    /// Of the certificate that it would use now. The connection may be older than a renewal.
    pub certificate_expires: SystemTime,
    /// Those that the caller enforces and has made durable.
    pub removals: Removals,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report<Body> {
    /// From the last reply. It dates the report however long the network keeps it.
    pub gathered_after: Stamp,
    /// Whether it says everything, rather than what changed since the last one taken.
    pub full: bool,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply<Order> {
    pub stamp: Stamp,
    /// The report, if there was one, has been dropped, and the next must be whole.
    pub wants_full: bool,
    pub orders: Vec<Order>,
    pub cursor: Cursor,
    /// The manager's whole list, if the caller lacks any of it.
    pub removals: Option<Removals>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub copies: Changes<ReplicaStatus>,
    pub diverged: Changes<DivergedStatus>,
    pub disk: Option<DiskUse>,
}

/// Of the file system that holds a node's folder.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUse {
    pub capacity_bytes: u64,
    /// What the node may yet take.
    pub free_bytes: u64,
    /// Only its reserve is left, so writes through it get `ENOSPC`.
    pub refuses_writes: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WitnessReport {
    pub groups: Changes<GroupStatus>,
    /// Numbered from 1 within the witness's run, and repeated until a report is taken.
    pub notices: Vec<(u64, Notice)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    Arbitration(Arbitration),
    Promotion(GroupId, Result<(), PromotionRefused>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeOrder {
    Layout(Layout),
    /// With the group's deleted volumes. A node that knows of any other volume refuses.
    DeleteGroup(GroupId, Vec<VolumeId>),
    ResyncLimit(ResyncLimit),
    /// To be answered through a [`super::Uploader`].
    ReadDiverged {
        order_id: OrderId,
        set: DivergedSetId,
        from: u64,
    },
    DiscardDiverged(GroupId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GatewayOrder {
    Publish(Name, Listing),
    Withdraw(Name, VolumeId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WitnessOrder {
    Promote(GroupId, Promotion),
    DeleteGroup(GroupId),
}
