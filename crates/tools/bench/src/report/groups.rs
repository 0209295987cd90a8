//! The latency of writes to a profile's busiest groups, and of those to the other groups.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use super::{Quantiles, ms};
use crate::engine::{self, Durations};
use crate::measurement::Phase;

#[derive(Debug, Serialize)]
pub(super) struct WritesByGroup {
    /// The share of the successful writes that went to the busiest 1% of groups.
    busiest_share: f64,
    busiest_latency_us: Quantiles,
    other_latency_us: Quantiles,
}

impl WritesByGroup {
    pub(super) fn new(phase: &Phase) -> Option<WritesByGroup> {
        let [mut busiest, mut other]: [Durations; 2] = Default::default();
        for (_, stats) in engine::each(&phase.stats).filter(|(class, _)| !class.is_read()) {
            busiest.add(&stats.by_group[0]);
            other.add(&stats.by_group[1]);
        }
        Some(WritesByGroup {
            busiest_latency_us: Quantiles::of(&busiest)?,
            other_latency_us: Quantiles::of(&other)?,
            busiest_share: busiest.count() as f64 / (busiest.count() + other.count()) as f64,
        })
    }
}

impl Display for WritesByGroup {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let [busiest, other] = [self.busiest_latency_us, self.other_latency_us]
            .map(|it| [it.p50, it.p99, it.p999].map(ms).join("/"));
        let percent = self.busiest_share * 100.0;
        write!(f, "busiest 1% of groups ({percent:.0}% of writes) {busiest}, other groups {other}")
    }
}
