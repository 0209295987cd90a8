//! The sync protocol, by which nodes, gateways and witnesses report to the manager and get its
//! orders.
//!
//! Each process calls [`node`], [`gateway`] or [`witness`] once. That starts a thread, which polls
//! the manager for as long as the returned handle lives, and runs the process's callbacks one at a
//! time. A callback may block, for example on a channel to the process's own thread. If it blocks
//! for long, the manager rightly sees the process as silent. [`wire`] describes the exchange.

mod directory;
mod discovery;
mod diverged;
mod exchange;
mod figures;
mod introduction;
mod metrics;
mod nvme;
mod removals;
mod roles;
mod tracker;
pub mod validate;
mod versions;
mod vouchers;
pub mod wire;

use std::time::Duration;

use twinsite_formats::InForce;
use twinsite_identity::{Credential, Role};
use twinsite_names::Names;

use crate::leader::split_list;
use crate::transport::tls_agent;

pub use directory::{Changed, Directory, Listing, SnapshotNames, follow_revocations};
pub use diverged::{
    DivergedSetId, DivergedSetStatus, DivergedStatus, ExportChunk, OrderId, Upload, Uploader,
};
pub use exchange::SyncThread;
pub use figures::Figure;
pub use introduction::{
    AnonymousWrites, INTRODUCTION_HEADER, Introducer, Introduction, RETURNING_HEADER,
};
pub use metrics::{Connectivity, MetricsCell, ProcessMetrics, Requests};
pub use nvme::*;
pub use removals::{KnownRemovals, REVOKED_MAX, Removal, Removals, SavedRemovals, SignedRemovals};
pub use roles::{LaneStatus, NodeStatus, WitnessSync, gateway, node, witness};
pub use tracker::Update;
pub use versions::{BUILD_HEADER, Build, DATE_HEADER, IN_FORCE_HEADER, VersionInquiry};
pub use vouchers::Vouchers;
pub use wire::GatewayStatus;
pub use wire::{CopyUsage, DiskUse, NodeOrder, WitnessOrder};

/// A cut link drops packets silently, so this timeout also bounds how soon a process reconnects
/// after a heal.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// The manager's address, and what a process sends with every call to it.
#[derive(Clone, Debug)]
pub struct Contact {
    /// `HOST:PORT`, or several with commas between them.
    pub address: String,
    pub credential: Credential,
    /// The latest metrics in this cell are sent with every call.
    pub metrics_cell: MetricsCell,
    pub removals: KnownRemovals,
    /// It learns from the manager's answers.
    pub in_force: InForce,
}

impl Contact {
    fn agent(&self) -> ureq::Agent {
        // A standby's name is needed only after a failure, which the name server may share.
        split_list(&self.address).for_each(|name| drop(Names::system().known(name)));
        tls_agent(&self.credential, Role::Manager, CONNECT_TIMEOUT)
    }
}
