//! Connections between peers, and the threads that run a state machine on them.
//!
//! A connection consists of two TLS streams, called **lanes**. One carries heartbeats and the other
//! data, so that heartbeats never queue behind data.
//!
//! - [`wire`] is the format: a hello, then frames.
//! - `open` dials, accepts, authenticates the peer, and pairs two lanes into a connection.
//! - [`Network`] holds the open connections.
//! - `poller` reads them and `sender` writes them, each through a `stream`.
//! - [`Driver`] runs a [`Machine`](twinsite_protocol::Machine) on a network.

mod addresses;
pub mod clock;
mod cuts;
mod driver;
mod error;
mod listen;
mod network;
mod open;
mod poller;
mod revocations;
mod sender;
mod stream;
pub mod wire;

pub use addresses::Destination;
pub use driver::{Driver, Environment};
pub use error::Error;
pub use listen::listen;
pub use network::{Arrival, Compression, Network, Options};
pub use poller::{Poller, Received};
pub use revocations::Revocations;
