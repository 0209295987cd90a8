//! The whole deployment at a glance, for Prometheus and for the console. Nothing here changes anything.

mod census;
mod scrape;

pub(crate) use census::{Census, Shelf};
