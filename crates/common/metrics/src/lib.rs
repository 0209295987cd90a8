//! Measuring, and showing the measurements to Prometheus.
//!
//! A role counts in plain memory that it shares with nobody. Only a scrape, on a thread of the
//! [listener](serve), turns a copy of those counts into a [`Page`].

mod histogram;
mod listener;
mod page;

pub use histogram::Histogram;
pub use listener::{Health, MetricsSource, serve};
pub use page::{Family, Page};
