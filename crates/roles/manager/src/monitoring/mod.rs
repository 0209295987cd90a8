//! The whole deployment at a glance, for Prometheus and for the console. Nothing here changes anything.

mod digest;
mod map;
mod notices;
mod overview;
mod scrape;
mod snapshot;

pub(crate) use overview::{Overview, OverviewQuery};
pub(crate) use snapshot::SnapshotCache;
