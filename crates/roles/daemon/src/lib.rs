//! The node, gateway and witness processes.
//!
//! Each joins one of the protocol's machines to the world. The machine and all sockets that carry
//! I/O share the main thread. Whatever may block, which is the disk and the manager, has threads
//! of its own.

mod checksummed;
pub mod gateway;
mod mailbox;
mod monitor;
pub mod node;
mod process;
mod removals;
pub mod witness;

use std::path::PathBuf;

/// The command line of any of the three.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The configuration file.
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
}
