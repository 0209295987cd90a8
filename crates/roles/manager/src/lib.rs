//! The manager holds the wanted state of the cluster, places groups on nodes and serves the API. It
//! is never on the path of I/O or failover.
//!
//! The modules, from the bottom up:
//! - `catalog` stores the durable records, in an embedded database or in etcd.
//! - `state` holds everything that is in memory: the catalog's contents, the latest report of each
//!   node, gateway and witness, and the orders for them.
//! - `rules` are functions of that state that do no I/O: health, placement, and what to record
//!   next.
//! - `manager` shares the state between tasks, and is the only way to edit the catalog.
//! - `ops` are the operator's commands. Each edits the catalog and waits for reports that confirm
//!   the change.
//! - `monitoring` summarises the state for Prometheus and the web console.
//! - `leadership` elects one leader among the managers that share an etcd.
//! - `http` serves the operator's API and the sync protocol of the other processes.
//! - [`relay`] serves the web console on an operator's own machine.
//!
//! The manager *hears* a process while that process's latest report is fresh, and otherwise the
//! process is *silent*. A *copy* is one node's replica of one shard.

mod caller;
mod catalog;
mod clock;
mod command;
mod error;
mod http;
mod leadership;
mod manager;
mod monitoring;
mod ops;
pub mod relay;
mod request;
mod rules;
mod server;
mod state;

use std::path::PathBuf;
use std::time::Duration;

pub use server::Server;

/// How long a command waits for work that makes no progress.
pub const COMMAND_TIMEOUT: Duration = Duration::from_secs(20);

/// The command-line arguments of `twinsite manager`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The manager's settings, in TOML.
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
}

/// Serves until the process is told to stop.
pub fn run(args: &Args) -> anyhow::Result<()> {
    let server = Server::start(twinsite_settings::load(&args.config)?, COMMAND_TIMEOUT)?;
    tracing::info!(address = %server.address(), "the manager is serving");
    server.serve_until_signalled()
}
