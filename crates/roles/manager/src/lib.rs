//! The manager: it holds the wanted state, places groups and serves the API. It is never on the
//! path of I/O or failover.
//!
//! From the bottom up:
//! - `catalog` is what it keeps on disk.
//! - `state` is what it keeps in memory: the catalog, the roles' reports, and the orders for them.
//! - `rules` are pure functions of that state: health, placement, and what to record next.
//! - `manager` shares the state, and is the only way to edit the catalog.
//! - `ops` are the operator's commands. Each makes an edit and waits for reports to bear it out.
//! - `monitoring` sums everything up, for Prometheus and the console.
//! - `leadership` says whether this process is the active manager, of several that share an etcd.
//! - `http` puts those, and the roles' exchange, on the network.
//! - [`relay`] is the console again, for an operator's own machine.

mod catalog;
mod clock;
mod error;
mod http;
mod leadership;
mod manager;
mod monitoring;
mod ops;
pub mod relay;
mod rules;
mod server;
mod state;

use std::path::PathBuf;
use std::time::Duration;

pub use server::Server;

/// How long a command waits for work that makes no progress.
pub const COMMAND_TIMEOUT: Duration = Duration::from_secs(20);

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
