//! What a run found. These types are the JSON that `--json` prints, so fields are only added.

mod brief;
mod text;

use std::num::NonZero;
use std::time::Duration;

use anyhow::ensure;
use serde::Serialize;

use crate::args::LoadArgs;
use crate::engine::{Durations, EXAMPLES, Tallies, Tally};
use crate::load::Class;
use crate::meter::Usage;
use crate::rig::Rig;

pub(crate) struct Findings {
    pub(crate) floor: Tallies,
    pub(crate) mirror: Tallies,
    pub(crate) read_back: Tallies,
    pub(crate) unreachable: Vec<String>,
    pub(crate) usage: Option<Usage>,
}

#[derive(Debug, Serialize)]
pub struct Report {
    load: Load,
    mirror: Vec<Row>,
    floor: Vec<Row>,
    /// The mirror's latency over the floor's.
    ratios: Vec<Ratio>,
    /// Absent if only the floor was measured.
    verification: Option<Verification>,
    /// Only for a lab, and only if none of its processes was lost.
    cost: Option<Cost>,
}

#[derive(Debug, Serialize)]
struct Cost {
    /// Summed over all nodes and gateways.
    cpu_us_per_request: f64,
    /// The bytes on the link, both ways, for each byte written.
    link_per_payload: Option<f64>,
    /// The most that any node or gateway has held.
    memory_max_bytes: u64,
}

#[derive(Debug, Serialize)]
struct Load {
    /// Exactly one of `rate` and `depth` is present.
    rate: Option<u32>,
    depth: Option<usize>,
    burst: f64,
    journal_rate: u32,
    /// Over all rounds.
    seconds: f64,
    rounds: u32,
    sizes: Vec<u32>,
    reads: f64,
    volumes: usize,
    volume_bytes: u64,
    volume_skew: f64,
    block_skew: f64,
    compressible: f64,
    prefill: bool,
    seed: u64,
}

#[derive(Debug, Serialize)]
struct Row {
    site: String,
    class: Class,
    /// The successes that the latencies are taken from.
    requests: u64,
    per_second: f64,
    bytes_per_second: f64,
    /// From when each request was due. Absent if none succeeded.
    latency_us: Option<Quantiles>,
    /// The part of the latency that passed before the request was sent.
    send_lag_us: Option<Quantiles>,
    errors: u64,
    /// Requests that fell due but were never sent, because so many others were waiting.
    unsent: u64,
    longest_stall_us: f64,
    timeline: Vec<Second>,
}

/// The requests that fell due in one second, and succeeded.
#[derive(Debug, Serialize)]
struct Second {
    unix_time: u64,
    requests: u64,
    latency_us: Option<Quantiles>,
}

#[derive(Clone, Copy, Debug, Serialize)]
struct Quantiles {
    p50: f64,
    p99: f64,
    p999: f64,
    max: f64,
}

#[derive(Debug, Serialize)]
struct Ratio {
    site: String,
    class: Class,
    p50: f64,
    p99: f64,
    p999: f64,
}

#[derive(Debug, Serialize)]
struct Verification {
    /// Reads checked under load, and afterwards.
    reads: u64,
    read_back: u64,
    read_back_errors: u64,
    unreachable: Vec<String>,
    wrong: u64,
    examples: Vec<String>,
}

impl Report {
    pub(crate) fn new(args: &LoadArgs, rig: &Rig, findings: &Findings) -> Report {
        let rows = |tallies: &Tallies| -> Vec<Row> {
            let row = |((site, class), tally): (&(String, Class), _)| {
                Row::new(site, *class, tally, args.measured())
            };
            tallies.iter().map(row).collect()
        };
        let (mirror, floor) = (rows(&findings.mirror), rows(&findings.floor));
        Report {
            load: Load::new(args, rig),
            ratios: mirror.iter().filter_map(|row| Ratio::new(row, &floor)).collect(),
            verification: (!rig.mirror.is_empty()).then(|| Verification::new(findings)),
            cost: findings.usage.and_then(|usage| Cost::new(usage, &findings.mirror)),
            mirror,
            floor,
        }
    }

    /// Whether the run was correct. Speed is reported, never judged.
    pub fn verdict(&self, allow_errors: bool) -> anyhow::Result<()> {
        let mut errors: u64 = self.mirror.iter().chain(&self.floor).map(|row| row.errors).sum();
        if let Some(verification) = &self.verification {
            let Verification { wrong, examples, unreachable, .. } = verification;
            ensure!(*wrong == 0, "{wrong} reads returned wrong data, such as {}", examples[0]);
            ensure!(allow_errors || unreachable.is_empty(), "no read-back at {}", unreachable[0]);
            errors += verification.read_back_errors;
        }
        ensure!(allow_errors || errors == 0, "{errors} requests failed");
        Ok(())
    }
}

impl Load {
    fn new(args: &LoadArgs, rig: &Rig) -> Load {
        Load {
            rate: args.depth.is_none().then_some(args.rate),
            depth: args.depth.map(NonZero::get),
            burst: args.burst,
            journal_rate: args.journal_rate,
            seconds: args.measured().as_secs_f64(),
            rounds: args.rounds.get(),
            sizes: args.sizes.iter().map(|size| size.bytes).collect(),
            reads: args.reads,
            volumes: rig.volumes.all.len(),
            volume_bytes: args.volume_size,
            volume_skew: args.volume_skew,
            block_skew: args.block_skew,
            compressible: args.compressible,
            prefill: args.prefill,
            seed: args.seed,
        }
    }
}

impl Row {
    fn new(site: &str, class: Class, tally: &Tally, duration: Duration) -> Row {
        Row {
            site: site.to_owned(),
            class,
            requests: tally.latency.count(),
            per_second: tally.completed as f64 / duration.as_secs_f64(),
            bytes_per_second: tally.bytes as f64 / duration.as_secs_f64(),
            latency_us: Quantiles::of(&tally.latency),
            send_lag_us: Quantiles::of(&tally.lag),
            errors: tally.errors,
            unsent: tally.unsent,
            longest_stall_us: micros(tally.longest_stall),
            timeline: (tally.timeline.iter())
                .map(|(unix_time, latency)| Second {
                    unix_time: *unix_time,
                    requests: latency.count(),
                    latency_us: Quantiles::of(latency),
                })
                .collect(),
        }
    }
}

impl Cost {
    fn new(usage: Usage, tallies: &Tallies) -> Option<Cost> {
        let requests: u64 = tallies.values().map(|tally| tally.answered).sum();
        let writes = tallies.iter().filter(|((_, class), _)| !class.is_read());
        let payload: u64 = writes.map(|(_, tally)| tally.answered_bytes).sum();
        (requests > 0).then(|| Cost {
            cpu_us_per_request: micros(usage.cpu) / requests as f64,
            link_per_payload: (payload > 0).then(|| usage.link_bytes as f64 / payload as f64),
            memory_max_bytes: usage.memory_max,
        })
    }
}

impl Quantiles {
    fn of(durations: &Durations) -> Option<Quantiles> {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|q| micros(durations.quantile(q)));
        (durations.count() > 0).then_some(Quantiles { p50, p99, p999, max })
    }
}

impl Ratio {
    fn new(row: &Row, floor: &[Row]) -> Option<Ratio> {
        let floor =
            floor.iter().find(|floor| (&floor.site, floor.class) == (&row.site, row.class))?;
        let (mirror, floor) = (row.latency_us?, floor.latency_us?);
        Some(Ratio {
            site: row.site.clone(),
            class: row.class,
            p50: mirror.p50 / floor.p50,
            p99: mirror.p99 / floor.p99,
            p999: mirror.p999 / floor.p999,
        })
    }
}

impl Verification {
    fn new(findings: &Findings) -> Verification {
        let reads = findings.mirror.iter().filter(|((_, class), _)| class.is_read());
        let all = || findings.mirror.values().chain(findings.read_back.values());
        Verification {
            reads: reads.map(|(_, tally)| tally.answered).sum(),
            read_back: findings.read_back.values().map(|tally| tally.answered).sum(),
            read_back_errors: findings.read_back.values().map(|tally| tally.errors).sum(),
            unreachable: findings.unreachable.clone(),
            wrong: all().map(|tally| tally.wrong).sum(),
            examples: all().flat_map(|tally| &tally.examples).take(EXAMPLES).cloned().collect(),
        }
    }
}

fn micros(duration: Duration) -> f64 {
    duration.as_nanos() as f64 / 1000.0
}
