//! The types and clients of the manager's HTTP interface.
//!
//! Operators use [`admin`], which speaks JSON. Nodes, gateways and witnesses use [`sync`], which
//! uses a compact binary encoding and sends only what has changed. The manager never opens a
//! connection to them, and no I/O or failover waits for it. [`advice`] turns a status into the
//! advice that the command line and the console show.

pub mod admin;
pub mod advice;
mod announcement;
mod export_name;
pub mod joining;
mod keeper;
mod leader;
mod manager_time;
mod name;
pub mod sync;
pub mod transport;
pub mod words;

pub use announcement::{Announcement, AnnouncementAnswer, GuestEnding, GuestStep};
pub use export_name::{BadExportName, ExportName};
pub use keeper::{GuestTrouble, KeeperCall, KnownGuest, Obstacle, TroubledGuest, Verdict};
pub use leader::LeaderState;
pub use manager_time::{TIME_HEADER, manager_time};
pub use name::{BadName, Name};

/// The largest body of any request or reply.
pub const BODY_BYTES_MAX: usize = 256 << 20;

fn read_body(response: &mut ureq::http::Response<ureq::Body>) -> Result<Vec<u8>, ureq::Error> {
    manager_time::note(response.headers());
    let announced = response.body().content_length().unwrap_or_default();
    let mut bytes = Vec::with_capacity(announced.min(BODY_BYTES_MAX as u64) as usize);
    let mut body = response.body_mut().with_config().limit(BODY_BYTES_MAX as u64).reader();
    std::io::Read::read_to_end(&mut body, &mut bytes)?;
    Ok(bytes)
}
