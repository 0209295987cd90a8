//! The whole deployment at a glance, for Prometheus and for the console. Nothing here changes anything.

mod census;
mod digest;
mod map;
mod notices;
mod overview;
mod scrape;

pub(crate) use census::Watcher;
pub(crate) use overview::{Overview, Wish};
