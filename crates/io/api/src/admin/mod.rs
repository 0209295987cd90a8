//! The admin API, which operators use as JSON under `/v1`, and its client.

mod access;
mod bulk;
mod capacity;
mod client;
mod deleted;
mod host_sets;
mod limits;
mod maintenance;
mod metrics;
mod nodes;
mod promotion;
mod request;
mod resync;
mod schedules;
mod snapshots;
mod traffic;
mod versions;
mod view;

pub use access::{Access, AccessError};
pub use bulk::*;
pub use capacity::*;
pub use client::{Client, Error, OVERVIEW_PATH};
pub use deleted::*;
pub use host_sets::*;
pub use limits::*;
pub use maintenance::*;
pub use metrics::*;
pub use nodes::*;
pub use promotion::*;
pub use request::*;
pub use resync::*;
pub use schedules::*;
pub use snapshots::*;
pub use traffic::*;
pub use versions::*;
pub use view::*;
