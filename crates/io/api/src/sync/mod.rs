//! How nodes, gateways and witnesses keep in step with the manager.
//!
//! Each role calls its function once: [`node`], [`gateway`] or [`witness`]. That starts a thread
//! which dials the manager for as long as the returned handle lives, and calls the role back, one
//! call at a time. The callbacks may block, for example on a channel to the role's own thread.
//! A role that blocks for long looks silent, as it should.

mod directory;
mod discovery;
mod diverged;
mod exchange;
mod metrics;
mod removals;
mod roles;
mod tracker;
pub mod wire;

use std::time::Duration;

use twinsite_identity::{Credential, Role};

use crate::transport::tls_agent;

pub use directory::{Directory, Listing};
pub use diverged::{
    DivergedSetId, DivergedSetStatus, DivergedStatus, ExportChunk, OrderId, Upload, Uploader,
};
pub use exchange::SyncThread;
pub use metrics::{Connectivity, MetricsCell, ProcessMetrics, Requests};
pub use removals::{KnownRemovals, Removal, Removals};
pub use roles::{NodeStatus, WitnessSync, gateway, node, witness};
pub use tracker::Update;
pub use wire::{DiskUse, NodeOrder, WitnessOrder};

/// A cut link says nothing, so this is also how soon the manager hears of a heal.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// Where the manager is, and who is calling it.
#[derive(Clone, Debug)]
pub struct Contact {
    /// `HOST:PORT`, or several with commas between them.
    pub address: String,
    pub credential: Credential,
    /// Whatever is on it goes with every call.
    pub metrics_cell: MetricsCell,
    pub removals: KnownRemovals,
}

impl Contact {
    fn agent(&self) -> ureq::Agent {
        tls_agent(&self.credential, Role::Manager, CONNECT_TIMEOUT)
    }
}
