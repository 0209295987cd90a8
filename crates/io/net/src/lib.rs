//! Connections between peers, and the event loop that runs a state machine on them.
//!
//! One task owns the state machine and every open socket, so a message goes from the kernel to the
//! state machine, and its answer back to the kernel, with no thread or channel in between. Only the
//! opening of connections happens in other tasks.
//!
//! A connection consists of two TLS streams, called **channels**. One carries heartbeats and the other
//! data, so that heartbeats never queue behind data.
//!
//! - [`wire`] is the format: a hello, then frames.
//! - `tls` encrypts a channel.
//! - `hush` keeps routine heartbeats from waking a thread.
//! - `open` dials, accepts, authenticates the peer, and pairs two channels into a connection.
//! - `paths` keeps what rehearsals and lost packets show of the paths to other processes.
//! - [`Network`] holds one lane's open connections, and a [`Port`] brings it those that are accepted.
//! - [`drive`] runs a [`Machine`](twinsite_protocol::Machine) on a network.
//! - [`Threads`] run the lanes of a process, and move them between each other.

mod addresses;
mod alarm;
pub mod clock;
mod cuts;
mod driver;
mod error;
mod hush;
mod listen;
mod network;
mod open;
mod paths;
mod port;
mod ready;
mod revocations;
mod run_queue;
pub mod stamp;
mod stream;
mod threads;
mod ticks;
mod tls;
pub mod wire;

pub use addresses::Destination;
pub use driver::{Environment, drive};
pub use error::Error;
pub use listen::listen;
pub use network::{Arrival, Compression, Network, Options};
pub use port::Port;
pub use revocations::Revocations;
pub use threads::Threads;
pub use threads::here::spawn_on_lane;
