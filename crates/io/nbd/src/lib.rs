//! An NBD server that is independent of the storage behind it.
//!
//! Run [`accept`] inside a [`tokio::task::LocalSet`]. It negotiates one of the [`Exports`] with each
//! [`Client`], which then moves to a [`Table`] on any thread. That thread's loop polls the table, which
//! validates each request, passes it to the [`Backend`], and writes the replies. A request usually
//! takes one `recv` and one `send`, and no task or timer.
//!
//! The backend must make every write durable and visible to all connections before it answers. That
//! is why FUA and flush cost nothing here, and why clients may open several connections.

mod backend;
mod error;
mod handshake;
pub mod memory;
mod process;
pub mod rig;
mod server;
mod socket;
mod tls;
mod transmission;
pub mod wire;

pub use backend::{
    Answer, Backend, Bitmap, Caller, Chunk, Command, Export, Exports, Failure, OVERDUE_MIN, Origin,
    Proof, Refusal, RequestInfo, Run, Terms,
};
pub use error::ConnectionError;
pub use process::Process;
pub use server::{Client, Limits, accept};
pub use socket::Listener;
pub use socket::send_promptly;
pub use tls::Tls;
pub use transmission::{Budgets, Key, Table, Ticket, UNSEEN_REPLIES};

/// The minimum block size in bytes. Offsets and lengths must be multiples of it.
pub const BLOCK_MIN: u32 = 512;

/// The block size in bytes that clients are asked to align to.
pub const BLOCK_PREFERRED: u32 = 4096;

/// The longest read or write, in bytes. Requests that carry no data may be longer.
pub const PAYLOAD_MAX: u32 = 32 << 20;
