//! The manager's HTTP interface, seen from outside.
//!
//! Operators use [`admin`], which speaks JSON. Nodes, gateways and witnesses use [`sync`], which
//! speaks a compact encoding and sends only what changed. Everybody dials the manager, and no I/O
//! or failover waits for it. [`advice`] is what the command line and the console make of a status.

pub mod admin;
pub mod advice;
mod leader;
mod name;
pub mod sync;
pub mod transport;
pub mod words;

pub use leader::LeaderState;
pub use name::{BadName, Name};

/// The largest body of any request or reply.
pub const BODY_BYTES_MAX: usize = 256 << 20;

fn read_body(response: &mut ureq::http::Response<ureq::Body>) -> Result<Vec<u8>, ureq::Error> {
    let announced = response.body().content_length().unwrap_or_default();
    let mut bytes = Vec::with_capacity(announced.min(BODY_BYTES_MAX as u64) as usize);
    let mut body = response.body_mut().with_config().limit(BODY_BYTES_MAX as u64).reader();
    std::io::Read::read_to_end(&mut body, &mut bytes)?;
    Ok(bytes)
}
