//! Connections between peers, and the driver that runs a machine on them.
//!
//! One task owns the machine and every open socket, so a message goes from the kernel to the
//! machine and its answer back to the kernel with no thread or channel in between. Only the
//! opening of connections happens in other tasks.
//!
//! - [`wire`] is the format: a hello, then frames.
//! - `open` dials, accepts, learns by TLS who is there, and pairs two streams into a connection.
//! - [`Network`] holds the open connections.
//! - [`drive`] runs a [`Machine`](twinsite_protocol::Machine) on a network.

mod addresses;
pub mod clock;
mod cuts;
mod driver;
mod error;
mod listen;
mod network;
mod open;
mod ready;
mod revocations;
mod stream;
pub mod wire;

pub use addresses::Destination;
pub use driver::{Environment, drive};
pub use error::Error;
pub use listen::listen;
pub use network::{Arrival, Compression, Network, Options};
pub use revocations::Revocations;
