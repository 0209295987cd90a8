//! Read-only summaries of the whole deployment, for Prometheus and for the web console.

mod digest;
mod map;
mod notices;
mod overview;
mod scrape;
mod snapshot;

pub(crate) use overview::{Overview, OverviewQuery};
pub(crate) use snapshot::SnapshotCache;
