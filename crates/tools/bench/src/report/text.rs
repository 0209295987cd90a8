//! The report for people. The totals and their ratios to the floor come last.

use std::fmt::{self, Display, Formatter};

use bytesize::ByteSize;
use indicatif::HumanCount;

use super::cpu::Cpu;
use super::{Ratio, Report, Row, Table, Verification, lateness_us, ms};
use crate::measurement::{Load, Shape};

/// How many processes are listed, and how many threads of each.
const PROCESSES_LISTED: usize = 10;
const THREADS_LISTED: usize = 4;

const COLUMNS: [&str; 9] = [
    "offered/s",
    "carried/s",
    "p50 ms",
    "p99 ms",
    "p99.9 ms",
    "max ms",
    "stall ms",
    "errors",
    "unsent",
];

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n", self.load)?;
        for (phase, cpu) in [("floor", &self.floor_cpu), ("mirror", &self.mirror_cpu)] {
            cpu.iter().try_for_each(|cpu| write_cpu(f, phase, cpu))?;
        }
        self.write_stages.iter().try_for_each(|stages| writeln!(f, "{stages}"))?;
        write_line(f, ["", "site", "class"], COLUMNS.map(String::from))?;
        writeln!(f, "{}\n{}", self.by_site, self.totals)?;
        for (phase, rows) in [("floor", &self.totals.floor), ("mirror", &self.totals.mirror)] {
            if !rows.is_empty() && self.load.rate.is_some() {
                let [p50, p99] = lateness_us(rows).map(ms);
                write!(f, "The {phase}'s latency includes the generator's lateness: ")?;
                writeln!(f, "p50 {p50}, p99 {p99} ms.")?;
            }
        }
        if let Some(by_group) = &self.writes_by_group {
            writeln!(f, "Write latency, p50/p99/p99.9 ms: {by_group}.")?;
        }
        if !self.missing_parts.is_empty() {
            writeln!(f, "These parts of the load are MISSING: {}.", self.missing_parts.join(", "))?;
        }
        self.verification.iter().try_for_each(|verification| write!(f, "{verification}"))?;
        self.cost.iter().try_for_each(|cost| writeln!(f, "Nodes and gateways: {cost}."))?;
        let by_site = self.by_site.ratios.iter();
        by_site.chain(&self.totals.ratios).try_for_each(|ratio| writeln!(f, "{ratio}"))
    }
}

impl Display for Table {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (phase, rows) in [("floor", &self.floor), ("mirror", &self.mirror)] {
            for row in rows {
                write_line(f, [phase, &row.site, row.class], row.cells())?;
            }
        }
        Ok(())
    }
}

impl Display for Ratio {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Ratio { site, class, p50, p99, p999 } = self;
        write!(
            f,
            "Over the floor, {site:<4}{class:<14}p50 {p50:.2}x, p99 {p99:.2}x, p99.9 {p999:.2}x"
        )
    }
}

impl Display for Load {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let rate = self.rate.map(|rate| HumanCount(rate.into()));
        match (&self.shape, rate) {
            (Shape::Profile { profile, cut, .. }, rate) => {
                let name = profile.name();
                match rate {
                    Some(rate) => write!(f, "Profile {name} at {rate} writes/s")?,
                    None => write!(f, "Profile {name} with one write in flight")?,
                }
                f.write_str(if *cut { ", link cut" } else { "" })?;
            }
            (Shape::Custom { journal_rate, sizes, reads, .. }, rate) => {
                match rate {
                    Some(rate) => write!(f, "{rate} requests/s")?,
                    None => write!(f, "Depth {} at each site", self.depth.unwrap_or_default())?,
                }
                if *journal_rate > 0 {
                    write!(f, " and {}/s to a shared journal", HumanCount((*journal_rate).into()))?;
                }
                let sizes: Vec<_> =
                    sizes.iter().map(|size| ByteSize((*size).into()).to_string()).collect();
                write!(f, ", {}, {:.0}% reads", sizes.join(" or "), reads * 100.0)?;
            }
        }
        let Load { seconds, volumes, volume_bytes, seed, .. } = self;
        write!(f, ", {seconds} s, {volumes} volumes of {}, seed {seed}", ByteSize(*volume_bytes))
    }
}

impl Display for Verification {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.examples.iter().try_for_each(|example| writeln!(f, "WRONG: {example}"))?;
        self.unreachable.iter().try_for_each(|why| writeln!(f, "No read-back at {why}"))?;
        if self.read_back_errors > 0 {
            writeln!(f, "{} reads of the read-back failed.", HumanCount(self.read_back_errors))?;
        }
        let [reads, read_back, wrong] = [self.reads, self.read_back, self.wrong].map(HumanCount);
        writeln!(f, "Verified {reads} reads under load and {read_back} afterwards: {wrong} wrong.")
    }
}

impl Row {
    fn cells(&self) -> [String; COLUMNS.len()] {
        let latency = self.latency_us.map(|q| [q.p50, q.p99, q.p999, q.max].map(ms));
        let [p50, p99, p999, max] = latency.unwrap_or_else(|| ["-"; 4].map(String::from));
        let [offered, carried] =
            [self.offered_per_second, self.per_second].map(|rate| rate.round() as u64);
        let [offered, carried, errors, unsent] =
            [offered, carried, self.errors, self.unsent].map(|n| HumanCount(n).to_string());
        [offered, carried, p50, p99, p999, max, ms(self.longest_stall_us), errors, unsent]
    }
}

fn write_line(
    f: &mut Formatter<'_>,
    [phase, site, class]: [&str; 3],
    cells: [String; COLUMNS.len()],
) -> fmt::Result {
    write!(f, "{phase:<7}{site:<5}{class:<13}")?;
    cells.iter().try_for_each(|cell| write!(f, " {cell:>9}"))?;
    writeln!(f)
}

fn write_cpu(f: &mut Formatter<'_>, phase: &str, cpu: &Cpu) -> fmt::Result {
    writeln!(
        f,
        "{:<25} {:>9} {:>9}  busiest threads",
        format!("CPU with the {phase}"),
        "cores",
        "us/write"
    )?;
    let busy = cpu.processes.iter().filter(|process| !process.threads.is_empty());
    for process in busy.take(PROCESSES_LISTED) {
        let per_write = process.cpu_us_per_write.map_or("-".to_owned(), |us| format!("{us:.1}"));
        let threads = process.threads.iter().take(THREADS_LISTED);
        let threads: Vec<_> = threads.map(|it| format!("{} {:.2}", it.name, it.cores)).collect();
        let (name, cores) = (&process.name, process.cores);
        writeln!(f, "{name:<25} {cores:>9.2} {per_write:>9}  {}", threads.join(", "))?;
    }
    let Cpu { machine_cores, stolen_cores, .. } = cpu;
    writeln!(f, "{:<25} {machine_cores:>9.2}, and {stolen_cores:.2} stolen\n", "the whole machine")
}
