//! Read-only summaries of the whole deployment, for Prometheus and for the web console.

mod capture;
mod digest;
mod figures;
mod groups;
mod map;
mod notices;
mod overview;
mod scrape;
mod volumes;

pub(crate) use capture::CaptureCache;
pub(crate) use overview::{Overview, OverviewQuery};
