//! The results at one rate. These types are the JSON that `--json` prints, so fields are only added.

mod brief;
mod cpu;
mod groups;
pub(crate) mod plot;
mod stages;
mod text;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::ensure;
use serde::Serialize;

use self::cpu::{Cost, Cpu};
use self::groups::WritesByGroup;
use self::stages::WriteStages;
use crate::engine::{self, Durations, EXAMPLES, Stats, StatsByClass};
use crate::load::Class;
use crate::measurement::{Load, Measurement};

/// The site of a row that adds up all sites.
const ALL_SITES: &str = "all";

/// The class of a row that adds up the writes to journals and the other writes.
const ALL_WRITES: &str = "all-writes";

#[derive(Debug, Serialize)]
pub struct Report {
    load: Load,
    /// The parts of a profile's load that the figures do not include.
    missing_parts: Vec<String>,
    #[serde(flatten)]
    by_site: Table,
    totals: Table,
    /// This is absent if only the floor was measured.
    verification: Option<Verification>,
    /// This is present only for a lab, and only if none of its processes ended.
    cost: Option<Cost>,
    /// This is present only for a profile.
    writes_by_group: Option<WritesByGroup>,
    /// This is present only if the gateways' metrics could be read.
    write_stages: Option<WriteStages>,
    /// Who used the cores while the mirror was measured, and while the floor was.
    mirror_cpu: Option<Cpu>,
    floor_cpu: Option<Cpu>,
}

#[derive(Debug, Serialize)]
struct Table {
    mirror: Vec<Row>,
    floor: Vec<Row>,
    /// The mirror's latency divided by the floor's.
    ratios: Vec<Ratio>,
}

#[derive(Debug, Serialize)]
struct Row {
    site: String,
    class: &'static str,
    /// The successful requests, from which the latencies are taken.
    requests: u64,
    offered_per_second: f64,
    /// The requests that were carried, which means that they succeeded in the measured time.
    per_second: f64,
    bytes_per_second: f64,
    /// The latency counts from when each request was due. It is absent if none succeeded.
    latency_us: Option<Quantiles>,
    /// The part of the latency that passed before the generator got to the request.
    send_lag_us: Option<Quantiles>,
    /// The requests that got an error, in the warm-up too.
    errors: u64,
    /// The requests that were dropped, because they had waited for 10 seconds to be sent.
    unsent: u64,
    longest_stall_us: f64,
    timeline: Vec<Second>,
}

/// The requests that were due in one second.
#[derive(Debug, Serialize)]
struct Second {
    /// The seconds since the first warm-up began, without the time between rounds.
    second: u64,
    unix_time: u64,
    warm_up: bool,
    /// How many succeeded, and how many got an error or were never sent.
    requests: u64,
    failed: u64,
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
    class: &'static str,
    p50: f64,
    p99: f64,
    p999: f64,
}

#[derive(Debug, Serialize)]
struct Verification {
    /// How many reads were checked under load, and how many afterwards.
    reads: u64,
    read_back: u64,
    read_back_errors: u64,
    unreachable: Vec<String>,
    wrong: u64,
    examples: Vec<String>,
}

impl Report {
    pub(crate) fn new(measurement: &Measurement) -> Report {
        let Measurement { load, mirror, floor, .. } = measurement;
        let table = |rows: fn(&StatsByClass, &Load) -> Vec<Row>| {
            let (mirror, floor) = (rows(&mirror.stats, load), rows(&floor.stats, load));
            let ratios = mirror.iter().filter_map(|row| Ratio::new(row, &floor)).collect();
            Table { mirror, floor, ratios }
        };
        Report {
            load: load.clone(),
            missing_parts: measurement.missing_parts(),
            by_site: table(site_rows),
            totals: table(total_rows),
            verification: (!mirror.stats.is_empty()).then(|| Verification::new(measurement)),
            cost: Cost::new(mirror, load),
            writes_by_group: WritesByGroup::new(mirror),
            write_stages: WriteStages::new(mirror),
            mirror_cpu: Cpu::new(mirror, load),
            floor_cpu: Cpu::new(floor, load),
        }
    }

    /// Fails unless the run was correct. The speed is only reported, and never causes a failure.
    pub fn verdict(&self, allow_errors: bool) -> anyhow::Result<()> {
        let rows = self.by_site.mirror.iter().chain(&self.by_site.floor);
        let mut errors: u64 = rows.map(|row| row.errors).sum();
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

fn site_rows(all: &StatsByClass, load: &Load) -> Vec<Row> {
    let mut rows = Vec::new();
    for (site, classes) in all {
        rows.extend(classes.iter().map(|(class, stats)| Row::new(site, class.name(), stats, load)));
    }
    rows
}

fn total_rows(all: &StatsByClass, load: &Load) -> Vec<Row> {
    let (mut classes, mut writes) = (BTreeMap::<Class, Stats>::new(), Stats::default());
    for (class, stats) in engine::each(all) {
        classes.entry(class).or_default().add(stats);
        if !class.is_read() {
            writes.add(stats);
        }
    }
    let has_both = classes.keys().filter(|class| !class.is_read()).count() > 1;
    let classes = classes.iter().map(|(class, stats)| (class.name(), stats));
    let rows = has_both.then_some((ALL_WRITES, &writes)).into_iter().chain(classes);
    rows.map(|(class, stats)| Row::new(ALL_SITES, class, stats, load)).collect()
}

impl Row {
    fn new(site: &str, class: &'static str, stats: &Stats, load: &Load) -> Row {
        let timeline = stats.timeline.iter().map(|(&index, second)| Second {
            second: index,
            unix_time: second.unix_time,
            warm_up: ((index % load.round_seconds()) as f64) < load.warm_up_seconds,
            requests: second.latency.count(),
            failed: second.failed,
            latency_us: Quantiles::of(&second.latency),
        });
        Row {
            site: site.to_owned(),
            class,
            requests: stats.latency.count(),
            offered_per_second: stats.offered as f64 / load.seconds,
            per_second: stats.carried as f64 / load.seconds,
            bytes_per_second: stats.carried_bytes as f64 / load.seconds,
            latency_us: Quantiles::of(&stats.latency),
            send_lag_us: Quantiles::of(&stats.lateness),
            errors: stats.errors,
            unsent: stats.unsent,
            longest_stall_us: micros(stats.longest_stall),
            timeline: timeline.collect(),
        }
    }
}

impl Quantiles {
    fn of<const FIGURES: u8>(durations: &Durations<FIGURES>) -> Option<Quantiles> {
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
    fn new(measurement: &Measurement) -> Verification {
        let mirror = || engine::each(&measurement.mirror.stats);
        let read_back = || engine::each(&measurement.read_back).map(|(_, stats)| stats);
        let all = || mirror().map(|(_, stats)| stats).chain(read_back());
        let reads = mirror().filter(|(class, _)| class.is_read());
        Verification {
            reads: reads.map(|(_, stats)| stats.answered).sum(),
            read_back: read_back().map(|stats| stats.answered).sum(),
            read_back_errors: read_back().map(|stats| stats.errors).sum(),
            unreachable: measurement.unreachable.clone(),
            wrong: all().map(|stats| stats.wrong).sum(),
            examples: all().flat_map(|stats| &stats.examples).take(EXAMPLES).cloned().collect(),
        }
    }
}

/// The median and the 99th percentile of the generator's lateness, in the worst of the rows.
fn lateness_us(rows: &[Row]) -> [f64; 2] {
    let all = rows.iter().filter_map(|row| row.send_lag_us);
    all.fold([0.0; 2], |[p50, p99], row| [p50.max(row.p50), p99.max(row.p99)])
}

fn micros(duration: Duration) -> f64 {
    duration.as_nanos() as f64 / 1000.0
}

/// Formats microseconds as milliseconds, to three figures or more.
fn ms(micros: f64) -> String {
    let decimals = match micros {
        ..10_000.0 => 2,
        ..100_000.0 => 1,
        _ => 0,
    };
    format!("{:.decimals$}", micros / 1000.0)
}
