//! The node, gateway and witness processes.
//!
//! Each process connects one of the protocol's state machines to sockets, clocks and disks. A
//! state machine and all sockets that carry its I/O make one lane, which one thread runs at a time. Disk access and calls to the
//! manager may block, so they run on other threads.
//!
//! A write enters at [`gateway`], whose state machine sends it to a node. [`node`] describes its
//! way from there to the disk.

mod addresses;
mod checksummed;
mod format_12;
pub mod gateway;
mod joined;
mod mailbox;
mod monitor;
pub mod node;
mod one_stop;
mod process;
mod removals;
pub mod witness;

use std::path::PathBuf;

/// The command-line arguments of a node, gateway or witness.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The configuration file.
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
}
