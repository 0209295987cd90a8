//! An NBD server that is independent of the storage behind it.
//!
//! Implement [`Backend`] and run [`serve`] inside a [`tokio::task::LocalSet`]. Each connection is
//! one task on the backend's thread. The `handshake` module negotiates an export. The
//! `transmission` module then validates each request, passes it to the backend with a [`Reply`],
//! and writes the accumulated replies with one system call.
//!
//! The backend must make every write durable and visible to all connections before it answers. That
//! is why FUA and flush cost nothing here, and why clients may open several connections.

mod backend;
mod client_socket;
mod error;
mod handshake;
pub mod memory;
mod process;
mod server;
mod socket;
mod tls;
mod transmission;
pub mod wire;

pub use backend::{
    Answer, Backend, Caller, Chunk, Command, Export, Failure, Origin, Refusal, RequestInfo, Run,
};
pub use error::ConnectionError;
pub use process::Process;
pub use server::{Budgets, Limits, serve, serve_connection};
pub use socket::Listener;
pub use tls::Tls;
pub use transmission::{ClientProbe, Reply};

/// The minimum block size in bytes. Offsets and lengths must be multiples of it.
pub const BLOCK_MIN: u32 = 512;

/// The block size in bytes that clients are asked to align to.
pub const BLOCK_PREFERRED: u32 = 4096;

/// The longest read or write, in bytes. Requests that carry no data may be longer.
pub const PAYLOAD_MAX: u32 = 32 << 20;
