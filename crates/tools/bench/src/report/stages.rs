//! Where the writes' time went, according to the gateways.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use super::{micros, ms};
use crate::engine::{self, Durations};
use crate::measurement::Phase;

/// The stages in the order in which a write passes them. The last is the sum of the others.
const STAGES: [&str; 7] =
    ["gateway_queue", "network", "node_queue", "journal", "peer", "save", "total"];

#[derive(Debug, Serialize)]
pub(super) struct WriteStages {
    /// How many writes the gateways timed.
    samples: u64,
    stages: Vec<StageRow>,
    /// The mean latency of the clients' writes.
    client_mean_us: f64,
    /// The part of that mean that lies outside the gateways' state machines: in the generator, the
    /// NBD connections and the gateways' NBD threads.
    outside_mean_us: f64,
}

#[derive(Debug, Serialize)]
struct StageRow {
    stage: &'static str,
    p50_us: f64,
    p99_us: f64,
    mean_us: f64,
}

impl WriteStages {
    pub(super) fn new(phase: &Phase) -> Option<WriteStages> {
        let total = phase.stages.0.get("total").filter(|total| total.count() > 0)?;
        let row = |stage| {
            let histogram = phase.stages.0.get(stage)?;
            let [p50_us, p99_us] = [0.5, 0.99].map(|share| histogram.quantile_us(share));
            Some(StageRow { stage, p50_us, p99_us, mean_us: histogram.mean_us() })
        };
        let mut client: Durations = Durations::default();
        let writes = engine::each(&phase.stats).filter(|(class, _)| !class.is_read());
        writes.for_each(|(_, stats)| client.add(&stats.latency));
        let client_mean_us = micros(client.mean());
        Some(WriteStages {
            samples: total.count(),
            stages: STAGES.into_iter().filter_map(row).collect(),
            client_mean_us,
            outside_mean_us: (client_mean_us - total.mean_us()).max(0.0),
        })
    }

    pub(super) fn brief(&self) -> String {
        let row = |it: &StageRow| format!("{} {}/{}", it.stage, ms(it.p50_us), ms(it.p99_us));
        let rows = Vec::from_iter(self.stages.iter().map(row)).join(", ");
        let [outside, client] = [self.outside_mean_us, self.client_mean_us].map(ms);
        format!("stages p50/p99: {rows}; outside them {outside} of mean {client}")
    }
}

impl Display for WriteStages {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let title = format!("{} writes by stage", self.samples);
        writeln!(f, "{title:<25} {:>9} {:>9} {:>9}", "p50 ms", "p99 ms", "mean ms")?;
        for row in &self.stages {
            let [p50, p99, mean] = [row.p50_us, row.p99_us, row.mean_us].map(ms);
            writeln!(f, "{:<25} {p50:>9} {p99:>9} {mean:>9}", row.stage)?;
        }
        let [outside, client] = [self.outside_mean_us, self.client_mean_us].map(ms);
        writeln!(f, "Of the clients' mean of {client} ms, {outside} ms lie outside these stages.")
    }
}
